//! A leaver's farewell can be taken back, and its folder can start again. So only its last word, which follows a mark on
//! its disk, strikes it from its neighbours' [registers](super::register).
//!
//! Nobody answers that. A node whose last word is lost is called away, which errs on the safe side.

use std::time::Duration;

use super::Node;
use crate::replica::leave::Departure;
use crate::types::{Contact, Event, Peer, Release, Stop, Time, ms};

const TELLINGS: u8 = 3;
const TELL_GAP: Duration = ms(200);
/// On each side. One is enough while it remembers, and the rest spare their registers an entry.
const LISTENERS: usize = 12;

#[derive(Default)]
pub(super) struct LastWord {
    told: u8,
    tell_at: Time,
}

impl Node {
    /// Whether it is ending a leave, which may have been an earlier run's.
    pub fn has_left(&self) -> bool {
        self.replica.has_left()
    }

    /// Ends with [`Stop::Left`].
    pub(super) fn say_last_word(&mut self) {
        let Some(Departure::Left { saved, .. }) = self.replica.departure() else { return };
        if !self.replica.disk().is_synced(*saved) || self.cx.now < self.last_word.tell_at {
            return;
        } else if self.last_word.told == TELLINGS {
            return self.cx.events.push_back(Event::Stop(Stop::Left));
        }
        self.last_word = LastWord { told: self.last_word.told + 1, tell_at: self.cx.now + TELL_GAP };
        let word = self.register.bequeath(&self.cx, &self.ring);
        self.listeners().iter().for_each(|listener| self.cx.send(listener, word.clone()));
    }

    fn listeners(&self) -> Vec<Contact> {
        let mut peers = self.ring.known_peers();
        peers.retain(|peer| !self.cx.is_me(peer));
        // A run that only ends a leave may have no table yet.
        if peers.is_empty() && self.cx.config.requires_0_5_1 {
            return self.ring.remembered_peers();
        }
        peers.sort_by_key(|peer| self.cx.me.id().distance_to(peer.id()));
        if peers.len() > 2 * LISTENERS {
            peers.drain(LISTENERS..peers.len() - LISTENERS);
        }
        let understands = |peer: &&Peer| peer.release() >= Release::SWITCH_0_5_1;
        peers.iter().filter(understands).map(|peer| peer.contact).collect()
    }
}
