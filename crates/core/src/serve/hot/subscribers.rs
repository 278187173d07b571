//! A hub's side of hot keys: the nodes that have chosen it, and telling them all when a key turns hot.
//!
//! If each had to hear that from the key's members, those would meet the whole ring after all.

use std::collections::BTreeMap;
use std::time::Duration;

use super::choice::CHOICE_LIFE;
use crate::serve::Env;
use crate::types::{Contact, Id, Mode, Time, ms, secs};
use crate::wire::ToEntry;

const KEYS_MAX: usize = 128;
/// As many as fit a datagram.
const KEYS_PER_MESSAGE: usize = 56;
/// A key that hovers at the threshold is announced at most once in this time.
const HEAT_LIFE: Duration = secs(60);
const KEYS_PER_ANNOUNCEMENT: usize = 8;
/// Announcements are this far apart for each listener, which keeps them to a fifth of a home uplink.
const GAP_PER_LISTENER: Duration = ms(1);

#[derive(Default)]
pub(super) struct Subscribers {
    /// With when each last enlisted.
    listeners: BTreeMap<Id, (Contact, Time)>,
    /// When each key was last said to be hot.
    hot: BTreeMap<Id, Time>,
    unannounced: Vec<Id>,
    announce_at: Time,
    tidy_at: Time,
}

impl Subscribers {
    pub fn has_room_for(&self, env: &Env, node: &Contact) -> bool {
        self.listeners.len() < env.cx.config.tuning.hub_listeners_max
            || self.listeners.contains_key(&node.id())
    }

    pub fn handle_enlist(&mut self, env: &mut Env, from: &Contact) {
        if self.has_room_for(env, from) {
            self.listeners.insert(from.id(), (*from, env.cx.now));
        } else {
            env.cx.modes.note(Mode::HubFull);
            env.cx.send(from, ToEntry::HubFull);
        }
        announce(env, from, &self.hot.keys().copied().collect::<Vec<_>>());
    }

    pub fn note_hot(&mut self, env: &mut Env, id: Id) {
        if let Some(at) = self.hot.get_mut(&id) {
            *at = env.cx.now;
        } else if self.hot.len() < KEYS_MAX {
            self.hot.insert(id, env.cx.now);
            self.unannounced.push(id);
            env.cx.wake_after(self.announce_at - env.cx.now);
        }
    }

    pub fn is_hot(&self, id: Id) -> bool {
        self.hot.contains_key(&id)
    }

    pub fn handle_tick(&mut self, env: &mut Env) {
        let now = env.cx.now;
        if now >= self.tidy_at {
            self.tidy_at = now + HEAT_LIFE / 4;
            self.hot.retain(|_, at| now - *at < HEAT_LIFE);
            self.listeners.retain(|_, (_, at)| now - *at < CHOICE_LIFE * 3 / 2);
        }
        if !self.unannounced.is_empty() && env.cx.is_due(self.announce_at) {
            self.announce_at = now + GAP_PER_LISTENER * self.listeners.len() as u32;
            let ids: Vec<Id> =
                self.unannounced.drain(..self.unannounced.len().min(KEYS_PER_ANNOUNCEMENT)).collect();
            self.listeners.values().for_each(|(listener, _)| announce(env, listener, &ids));
            env.cx.is_due(self.announce_at);
        }
    }
}

fn announce(env: &mut Env, to: &Contact, ids: &[Id]) {
    ids.chunks(KEYS_PER_MESSAGE).for_each(|ids| env.cx.send(to, ToEntry::HotKeys(ids.to_vec())));
}
