//! An orderer that lacks a hot key's notes needs longer to fetch them than a write may wait. Meanwhile it asks the members
//! about each tag. An answer covers the writes up to a salt, and counts only beside a second, and if the orderer knows
//! all from there on.

use std::cmp::Reverse;

use rustc_hash::FxHashMap;

use super::{Chain, DroppedNotes, EXCERPT_NOTES};
use crate::rules::seconding::Seconded;
use crate::types::{Id, Record, Tick, Time};
use crate::wire::{TagQuestion, ToOrderer};

const OPEN_MAX: usize = 1 << 17;

#[derive(Clone, Copy)]
struct Inquiry {
    salt: u64,
    /// As in [`crate::rules::apply::Recalled`].
    floor: Seconded<Reverse<Tick>>,
    is_floor_old: Seconded<bool>,
    until: Time,
}

impl Inquiry {
    fn answer(&self) -> (Tick, bool) {
        (self.floor.believed().0, self.is_floor_old.believed())
    }

    /// Whether the first `len` links of a chain have all the writes that it leaves out.
    fn fits(&self, chain: &Chain, len: usize) -> bool {
        chain.len_at(self.salt).is_some_and(|at| at <= len)
    }
}

/// By key and tag name.
#[derive(Default)]
pub(super) struct Inquiries(FxHashMap<(Id, u64), Inquiry>);

impl Inquiries {
    /// The floor for a tag before the first `len` links of a chain, and whether it is old.
    pub fn floor(&self, now: Time, (id, name): (Id, Option<u64>), chain: &Chain, len: usize) -> (Tick, bool) {
        let own = (chain.floor, chain.has_only_old_tags(0, now));
        let told = name.and_then(|name| self.0.get(&(id, name)));
        let told = told.filter(|told| told.fits(chain, len)).map(Inquiry::answer);
        told.map_or(own, |told| (own.0.min(told.0), own.1 || told.1))
    }

    pub fn tidy(&mut self, now: Time) {
        self.0.retain(|_, inquiry| now < inquiry.until);
        self.0.shrink_to(2 * self.0.len());
    }
}

impl DroppedNotes {
    /// Until when the answers about a tag are awaited, if it has been asked about.
    pub fn inquiry_ends_at(&self, id: Id, name: u64) -> Option<Time> {
        self.inquiries.0.get(&(id, name)).map(|inquiry| inquiry.until)
    }

    /// `None` if no answer could help.
    pub fn inquire(&mut self, (id, tip): (Id, &Record), name: u64, until: Time) -> Option<TagQuestion> {
        let (chain, len) = self.chain_to(id, tip).filter(|_| self.inquiries.0.len() < OPEN_MAX)?;
        // The members may not have the latest writes yet.
        let salt = len.checked_sub(EXCERPT_NOTES).map_or(chain.salt, |at| chain.links[at].salt);
        // Every life of a key that is purged begins at zero.
        (chain.salt != 0).then_some(())?;
        // The answer to an earlier question may be only late.
        let earlier = self.inquiries.0.get(&(id, name)).copied().filter(|it| it.fits(chain, len));
        let (floor, is_floor_old) = (Seconded::new(Reverse(Tick(u64::MAX))), Seconded::new(false));
        let inquiry = earlier.unwrap_or(Inquiry { salt, floor, is_floor_old, until });
        self.inquiries.0.insert((id, name), Inquiry { until, ..inquiry });
        Some(TagQuestion { id, name, salt: inquiry.salt })
    }

    /// `None` if this node has seen the tag. The asker then needs the note itself, from an excerpt.
    pub fn deny_tag(&mut self, now: Time, question: TagQuestion) -> Option<ToOrderer> {
        self.revive(question.id);
        let (chain, _) = self.chain_at(question.id, question.salt)?;
        let (floor, is_floor_old) = (chain.floor, chain.has_only_old_tags(0, now));
        (!chain.index.contains_key(&question.name)).then_some(ToOrderer::Untried {
            question,
            floor,
            is_floor_old,
        })
    }

    /// Returns whether that was news.
    pub fn take_denial(
        &mut self,
        speaker: Option<Id>,
        question: TagQuestion,
        floor: Tick,
        is_floor_old: bool,
    ) -> bool {
        let asked = self.inquiries.0.get_mut(&(question.id, question.name));
        let Some(inquiry) = asked.filter(|inquiry| inquiry.salt == question.salt) else { return false };
        let before = inquiry.answer();
        inquiry.floor.hear(speaker, Reverse(floor));
        inquiry.is_floor_old.hear(speaker, is_floor_old);
        inquiry.answer() != before
    }
}
