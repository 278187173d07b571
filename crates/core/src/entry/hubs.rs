//! Gets of hot keys go through a nearby *hub*, which makes one round of reads for all that have arrived.
//!
//! A hub is any node that succeeds one of a few evenly spaced IDs, so all agree on them without a word.
//! It answers only from reads that began after the question came, so its answers are as fresh as any.

use std::time::Duration;

use crate::id::Id;
use crate::local::Local;
use crate::message::ToEntry;
use crate::peer::Contact;
use crate::recent::Recent;
use crate::time::{Time, secs};

/// In a smaller ring, each node's own combining is enough.
const RING_SIZE_MIN: usize = 64;
const NODES_PER_HUB: usize = 400;
const HUBS_MIN: usize = 16;
/// How many hubs are hailed. The first to answer is the nearest.
const HAILS: usize = 16;
const HAIL_INTERVAL: Duration = secs(5);
const CHOICE_LIFE: Duration = secs(600);
const HOT_LIFE: Duration = secs(900);

#[derive(Default)]
pub(super) struct Hubs {
    /// When each key was last said to be hot.
    hot: Recent<Id, Time, 256>,
    nearest: Option<Contact>,
    hail: Option<u64>,
    hail_at: Time,
}

impl Hubs {
    pub fn note_heat(&mut self, local: &mut Local, id: Id, is_hot: bool) {
        if !is_hot {
            return self.hot.remove(&id);
        }
        *self.hot.touch(id, Time::default, |_| 1) = local.cx.now;
        let ring_size = local.overlay.known_peer_count();
        if local.cx.now >= self.hail_at && ring_size >= RING_SIZE_MIN {
            let tag = local.cx.next_serial();
            (self.hail, self.hail_at) = (Some(tag), local.cx.now + HAIL_INTERVAL);
            let count = (ring_size / NODES_PER_HUB).max(HUBS_MIN).next_power_of_two();
            for index in local.cx.rng.choose_multiple(0..count as u128, HAILS) {
                if let Some(around) =
                    local.overlay.guess(&local.cx, Id(index << (u128::BITS - count.ilog2())))
                {
                    local.cx.send(&around.successors[0].contact, ToEntry::Hail { tag });
                }
            }
        }
    }

    pub fn handle_hailed(&mut self, local: &mut Local, from: &Contact, tag: u64) {
        if self.hail.take_if(|awaited| *awaited == tag).is_some() {
            self.nearest = Some(*from).filter(|hub| hub.key != local.cx.me.contact.key);
            self.hail_at = local.cx.now + local.cx.jitter(CHOICE_LIFE);
        }
    }

    /// The hub to ask for a key, if the key is hot.
    pub fn choose(&mut self, local: &Local, id: Id) -> Option<Contact> {
        self.hot.peek(&id).filter(|at| local.cx.now - **at < HOT_LIFE)?;
        if self.nearest.take_if(|hub| local.cx.links.is_unresponsive(hub.id(), local.cx.now)).is_some() {
            self.hail_at = local.cx.now;
        }
        self.nearest
    }
}
