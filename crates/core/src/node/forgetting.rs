//! Rids the node's memory of values that may have been deleted or replaced, and takes orders to erase keys.

use std::time::Duration;

use super::Node;
use crate::replica::leave::Departure;
use crate::types::{
    Contact, ERASED_KEYS_MAX, Erasure, ErasureState, Neighbour, Sender, Status, TOUCH_LIFE, Time, Wipe,
    Wiped, secs,
};
use crate::wire::{ErasureNews, ToEntry};

/// The caches that only spare bytes make room by size, which in a quiet ring is never.
pub(super) const SPARE_VALUES_LIFE: Duration = secs(3600);

impl Node {
    pub(super) fn forget_if_out_of_touch(&mut self) {
        if self.cx.pace.real_now() - self.heard_at > TOUCH_LIFE {
            self.cx.cache_era = self.cx.cache_era.wrapping_add(1);
        }
    }

    pub(super) fn drop_spare_values(&mut self) {
        self.spare_values_expire_at = self.cx.now + SPARE_VALUES_LIFE;
        self.cx.erased.tidy(self.cx.pace.real_now());
        self.entry.drop_values(None);
        self.lanes.drop_values(None);
        self.replica.drop_spare_values(&[]);
    }

    pub(super) fn handle_erasure(&mut self, from: &Sender, tag: u64, erasure: Erasure) {
        let state = match from.is_read_only || erasure.ids.len() > ERASED_KEYS_MAX {
            true => ErasureState::Refused,
            false => self.erasures.handle(&mut self.cx, self.replica.disk_mut(), erasure),
        };
        self.forget_erased();
        self.cx.send(&from.contact, ToEntry::Erasing { tag, state });
    }

    pub(super) fn handle_erasure_news(&mut self, from: &Sender, news: ErasureNews) {
        match news {
            ErasureNews::Gone(gone) => self.register.share(&self.cx, &self.ring, gone),
            ErasureNews::Left { host, away, unregistered } => {
                let leaver = Neighbour { contact: from.contact, host, turn: 1 };
                self.register.inherit(&self.cx, &self.ring, leaver, away, unregistered)
            }
            news => self.erasures.handle_news(&mut self.cx, self.replica.disk_mut(), from, news),
        }
        self.forget_erased();
    }

    pub(super) fn pursue_erasures(&mut self) {
        if !self.cx.config.gateway {
            self.register.follow(&self.cx, &self.ring, self.replica.disk_mut());
            let is_leaving = self.replica.departure().is_some_and(Departure::is_leave);
            self.register.pass_on(&mut self.cx, &self.ring, is_leaving);
        }
        self.erasures.pursue(&mut self.cx, self.replica.disk_mut());
        self.forget_erased();
    }

    /// Makes room in its status for the nodes that are away and may return.
    pub fn forget_shut_out(&mut self, is_shut_out: impl Fn(&Contact) -> bool) {
        self.register.forget_shut_out(is_shut_out);
    }

    fn forget_erased(&mut self) {
        while let Some(ids) = self.erasures.forgotten.pop_front() {
            self.cx.erased.note(&ids, self.cx.pace.real_now());
            self.entry.drop_values(Some(&ids));
            self.lanes.drop_values(Some(&ids));
            self.feed.drop_values(&ids, self.cx.now);
            self.replica.drop_spare_values(&ids);
        }
    }

    /// Every batch that it depends on has been synced.
    pub fn poll_wipe(&mut self) -> Option<Wipe> {
        self.erasures.wipes.pop_front()
    }

    /// The [`Wipe`] of that number is done. If the store failed instead, drop the node.
    pub fn handle_wiped(&mut self, now: Time, number: u64, wiped: Wiped) {
        let now = self.set_time(now);
        self.erasures.handle_wiped(now, number, wiped);
    }

    /// Takes the node's own status, every few seconds. Returns a time since 1970 by which it has now been shown to have
    /// had every change to its records.
    pub fn note_status(&mut self, status: &Status) -> Option<Duration> {
        self.replica.disk_mut().note_status(status, self.cx.mark()).map(|at| Duration::from_micros(at.0))
    }
}
