//! What every part of a node shares: the time, randomness, and the way out.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::codec;
use crate::config::Config;
use crate::event::Event;
use crate::id::Id;
use crate::links::Links;
use crate::pace::Pace;
use crate::packet::Message;
use crate::peer::{Contact, Peer};
use crate::status::Counters;
use crate::time::Time;

pub(crate) struct Context {
    /// By the protocol's own clock.
    pub now: Time,
    pub pace: Pace,
    /// This node as it is now. Only the overlay replaces it.
    pub me: Peer,
    pub config: Config,
    pub rng: fastrand::Rng,
    pub links: Links,
    pub counters: Counters,
    pub events: VecDeque<Event>,
    /// Messages to this node itself.
    pub loopback: VecDeque<Message>,
    /// Messages by destination, and whether they are bulk.
    pub outbox: FxHashMap<(Contact, bool), Vec<Message>>,
    serial: u64,
}

impl Context {
    pub fn new(config: Config, now: Time) -> Context {
        let mut rng = fastrand::Rng::with_seed(config.seed);
        Context {
            now,
            pace: Pace::new(now),
            me: Peer::new(config.me.clone()),
            // A random start keeps a late reply to an earlier run from matching a request of this one.
            serial: rng.u64(..1 << 62),
            rng,
            config,
            links: Links::default(),
            counters: Counters::default(),
            events: VecDeque::new(),
            loopback: VecDeque::new(),
            outbox: FxHashMap::default(),
        }
    }

    /// A number above all that this run has used, to match replies to requests.
    pub fn next_serial(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }

    /// Measures a round trip that began at `since`. Its reply must belong to no other request.
    pub fn note_round_trip(&mut self, id: Id, since: Time) {
        self.links.note_round_trip(id, self.pace.stretch(self.now - since));
    }

    /// Between three quarters and five quarters of `wait`, so that nodes fall out of step.
    pub fn jitter(&mut self, wait: Duration) -> Duration {
        wait * self.rng.u32(750..=1250) / 1000
    }

    /// Sends directly, and also by the detour to that node if there is one.
    pub fn send(&mut self, to: &Contact, message: impl Into<Message>) {
        self.route(to, message.into(), false);
    }

    pub fn send_bulk(&mut self, to: &Contact, message: impl Into<Message>) {
        self.route(to, message.into(), true);
    }

    /// Sends to that very address, even if the key is this node's own.
    pub fn send_direct(&mut self, to: &Contact, message: impl Into<Message>) {
        self.outbox.entry((*to, false)).or_default().push(message.into());
    }

    /// Sends through another node only. Replies come back the same way.
    pub fn send_via(&mut self, via: &Contact, to: &Contact, message: impl Into<Message>) {
        self.send_direct(via, Message::Relay { to: *to, message: codec::encode(&message.into()) });
    }

    fn route(&mut self, to: &Contact, message: Message, bulk: bool) {
        if to.key == self.me.contact.key {
            return self.loopback.push_back(message);
        }
        if let Some(via) = self.links.detour(to.id(), self.now) {
            let relay = Message::Relay { to: *to, message: codec::encode(&message) };
            self.outbox.entry((via, bulk)).or_default().push(relay);
        }
        self.outbox.entry((*to, bulk)).or_default().push(message);
    }
}
