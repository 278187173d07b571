//! What every part of a node shares: the time, randomness, and the way out.

mod activity;
pub(crate) mod budget;
mod bundler;
pub(crate) mod clocks;
pub(crate) mod config;
mod demand;
mod erased;
pub(crate) mod inflow;
mod lending;
pub(crate) mod links;
pub(crate) mod pace;
pub(crate) mod parcels;
pub(crate) mod placements;
mod policy;
pub(crate) mod ring_clock;
pub(crate) mod routes;
pub(crate) mod uplink;

use std::collections::VecDeque;
use std::hash::Hash;
use std::time::Duration;

use rustc_hash::FxHashMap;

use self::activity::Activity;
use self::budget::Budget;
use self::bundler::Bundler;
use self::clocks::Clocks;
use self::demand::Demand;
use self::pace::RealTime;
use self::parcels::Parcels;
use self::ring_clock::RingClock;
use crate::context::config::Config;
use crate::context::links::Links;
use crate::context::pace::Pace;
use crate::types::{
    Contact, Counters, Delays, Event, Id, Mark, Modes, Notice, Peer, Sender, Serials, Time, codec,
};
use crate::wire::{Class, Message, ToMember};

const DIRECT_PATH_LIFE: Duration = Duration::from_secs(3);
const RESEND_WAIT_MAX: Duration = Duration::from_millis(150);

/// Messages by destination, and whether they are bulk.
pub(crate) type Outbox = FxHashMap<(Contact, bool), Vec<Message>>;

pub(crate) struct Context {
    /// By the protocol's own clock.
    pub now: Time,
    pub pace: Pace,
    /// This node as it is now. Only the overlay replaces it.
    pub me: Peer,
    pub config: Config,
    /// The count that the driver gave. That in `config` is what the ring keeps.
    pub signed_replicas: u8,
    pub rng: fastrand::Rng,
    pub links: Links,
    pub clocks: Clocks,
    pub demand: Demand,
    pub ring_clock: RingClock,
    pub counters: Counters,
    pub delays: Delays,
    pub activity: Activity,
    pub modes: Modes,
    pub events: VecDeque<Event>,
    /// Messages to this node itself.
    pub loopback: VecDeque<Message>,
    pub outbox: Outbox,
    pub budget: Budget,
    pub parcels: Parcels,
    bundler: Bundler,
    /// Only a lane keeps them.
    pub placements: Option<placements::Placements>,
    /// The bytes of values in answers that the driver has yet to pass on.
    pub undelivered_len: usize,
    /// In a lane, how many more requests may begin in this shift.
    pub starts_left: Option<usize>,
    pub uplink: uplink::Uplink,
    /// Whether hidden nodes are called through this one.
    pub has_tenants: bool,
    /// The earliest time for which a role has asked to be woken.
    pub alarm: Time,
    /// What an orderer has shown the wall clock to be behind by, in microseconds.
    pub birth_skew: i64,
    /// A reading of the wall clock, and when it was taken.
    wall_clock: (Mark, RealTime),
    serials: Serials,
    /// See [`crate::Node::set_noise`].
    pub noise: u64,
    /// No write of the node's other lanes has a lower serial, or will have.
    pub open_elsewhere_from: u64,
    /// Rises whenever the answers that this node has cached may no longer be given.
    pub cache_era: u32,
    pub erased: erased::ErasedKeys,
}

impl Context {
    pub fn new(mut config: Config, now: Time) -> Context {
        let signed_replicas = config.replicas;
        if signed_replicas < config::REPLICAS_MIN {
            config.replicas = 1;
        }
        let mut rng = fastrand::Rng::with_seed(config.seed);
        Context {
            now,
            pace: Pace::new(now),
            me: Peer::new(config.me.clone()),
            serials: Serials::new(rng.u64(..Serials::FIRST_MAX), now),
            rng,
            links: Links::new(&config.tuning),
            clocks: Clocks::default(),
            demand: Demand::default(),
            ring_clock: RingClock::new(&config),
            config,
            signed_replicas,
            modes: Modes::default(),
            counters: Counters::default(),
            delays: Delays::default(),
            activity: Activity::new(Pace::new(now).real_now()),
            events: VecDeque::new(),
            loopback: VecDeque::new(),
            outbox: FxHashMap::default(),
            budget: Budget::default(),
            parcels: Parcels::default(),
            bundler: Bundler::default(),
            placements: None,
            undelivered_len: 0,
            starts_left: None,
            uplink: uplink::Uplink::default(),
            has_tenants: false,
            alarm: now,
            birth_skew: 0,
            noise: 0,
            open_elsewhere_from: u64::MAX,
            cache_era: 0,
            erased: Default::default(),
            wall_clock: Default::default(),
        }
    }

    /// A number above all that this run has used, to match replies to requests.
    pub fn next_serial(&mut self) -> u64 {
        self.serials.draw()
    }

    /// The first of so many in a row.
    pub fn next_serials(&mut self, count: u32) -> u64 {
        self.serials.draw_many(count)
    }

    /// Keeps the serials that follow a request apart from those of any history that this run has forgotten.
    pub fn part_serials(&mut self, request: impl Hash) {
        self.serials.note_request((self.noise, request), Time(self.pace.real_now().as_micros()));
    }

    /// Measures a round trip that began at `since`. Its reply must belong to no other request.
    pub fn note_round_trip(&mut self, id: Id, since: Time) {
        self.links.note_round_trip(id, self.pace.stretch(self.now - since));
    }

    pub fn note_requests_in_hand(&mut self, count: usize) {
        self.demand.note(self.now, count);
        (self.links.demand, self.clocks.demand) = (self.demand, self.demand);
    }

    pub fn notify(&mut self, notice: Notice) {
        self.events.push_back(Event::Notice(notice));
    }

    pub fn set_wall_clock(&mut self, reading: Mark) {
        self.wall_clock = (reading, self.pace.real_now());
        self.ring_clock.start_from(reading, self.pace.real_now());
    }

    /// The wall clock.
    pub fn mark(&self) -> Mark {
        let (reading, at) = self.wall_clock;
        Mark(reading.0.saturating_add((self.pace.real_now() - at).as_micros() as u64))
    }

    /// Sets the alarm for after `wait`, and returns that time.
    pub fn wake_after(&mut self, wait: Duration) -> Time {
        let at = self.now + wait;
        self.alarm = self.alarm.min(at);
        at
    }

    /// Whether a time has come. If not, the alarm is set for it.
    pub fn is_due(&mut self, at: Time) -> bool {
        if at > self.now {
            self.alarm = self.alarm.min(at);
        }
        at <= self.now
    }

    /// As [`Context::is_due`], by the clock that clients keep.
    pub fn has_passed(&mut self, deadline: RealTime) -> bool {
        self.is_due(self.pace.paced(deadline))
    }

    /// Measures a round trip from a reply to a request that was first sent at `asked_at`.
    pub fn note_reply(&mut self, from: &Sender, asked_at: Time) {
        if from.contact.key != self.me.contact.key {
            self.links.note_reply(from.id(), self.pace.stretch(self.now - asked_at));
        }
    }

    /// Whether to send something again now. While the first copy may still wait here, `retry_at` is put off instead.
    pub fn has_room_or_defers(&mut self, class: Class, retry_at: &mut Time) -> bool {
        let wait = self.budget.wait(class);
        if wait > RESEND_WAIT_MAX {
            *retry_at = self.wake_after(wait);
        }
        wait <= RESEND_WAIT_MAX
    }

    /// Whether the ring is one node with one copy, as far as this node knows.
    pub fn is_lone(&self) -> bool {
        self.config.replicas == 1
    }

    pub fn has_signed_for_three(&self) -> bool {
        self.signed_replicas >= config::REPLICAS_MIN
    }

    pub fn is_me(&self, peer: &Peer) -> bool {
        peer.contact.key == self.me.contact.key
    }

    /// Between three quarters and five quarters of `wait`, so that nodes fall out of step.
    pub fn jitter(&mut self, wait: Duration) -> Duration {
        wait * self.rng.u32(750..=1250) / 1000
    }

    /// Sends directly, and also by the detour to that node if there is one.
    pub fn send(&mut self, to: &Contact, message: impl Into<Message>) {
        match message.into() {
            Message::Member(ToMember::Accept(accept)) if accept.is_bundled => self.bundle_accept(to, accept),
            message => self.route(to, message, false),
        }
    }

    /// For a message that carries so many bytes of a value.
    pub fn send_value(&mut self, to: &Contact, len: usize, message: impl Into<Message>) {
        self.note_value(to, len);
        self.send(to, message);
    }

    pub fn note_value(&mut self, to: &Contact, len: usize) {
        if to.key != self.me.contact.key {
            self.uplink.note(to, len);
            self.links.detour(to.id(), self.now).iter().for_each(|via| self.uplink.note(via, len));
        }
    }

    /// How long a message of that length would wait in the transport, by the quicker of the ways that it would take. A
    /// direct path that is cut holds all that it was given.
    pub fn wait_before(&self, to: &Contact, len: usize) -> Duration {
        let by_detour = self.links.detour(to.id(), self.now).map(|via| self.uplink.wait_before(&via, len));
        self.uplink.wait_before(to, len).min(by_detour.unwrap_or(Duration::MAX))
    }

    /// Whether an answer may carry so many bytes of a value. If not, it would come too late, and make others late.
    /// Answers fill only half of the queue, so that a key that many read leaves room for writes.
    pub fn has_room_for_value(&self, to: &Contact, len: usize) -> bool {
        to.key == self.me.contact.key || self.wait_before(to, len) <= uplink::QUEUE_TIME_MAX / 2
    }

    /// What to allow, before sending them again, for copies of a message that have just been sent.
    pub fn time_to_send(&self, each_len: usize, copies: usize) -> Duration {
        // The budget assumes a slow line, and would leave no time on a fast one to make good a lost answer.
        let queued =
            if each_len > uplink::DATAGRAMS_LEN_MAX { self.uplink.wait_for(0) } else { Duration::ZERO };
        self.budget
            .transfer_time(each_len * copies)
            .min(uplink::QUEUE_TIME_MAX)
            .max(queued.min(2 * uplink::QUEUE_TIME_MAX))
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
        // A full line begins detours, and their copies would keep it full.
        let is_spare =
            || self.budget.is_full() && self.links.heard_directly_within(to.id(), self.now, DIRECT_PATH_LIFE);
        if let Some(via) = self.links.detour(to.id(), self.now).filter(|_| !is_spare()) {
            let relay = Message::Relay { to: *to, message: codec::encode(&message) };
            self.outbox.entry((via, bulk)).or_default().push(relay);
        }
        // Most packets are a postmark and one message.
        self.outbox.entry((*to, bulk)).or_insert_with(|| Vec::with_capacity(2)).push(message);
    }
}
