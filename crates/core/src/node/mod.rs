//! One node's protocol state, and the calls that drive it.

mod dispatch;

use std::net::SocketAddr;
use std::time::Duration;

use crate::config::Config;
use crate::context::Context;
use crate::departure::{CannotLeave, Departure};
use crate::disk::{Disk, Meta};
use crate::entry::Entry;
use crate::estates::Mark;
use crate::event::{Event, Notice, Stop};
use crate::id::Span;
use crate::local::Local;
use crate::owner::Owner;
use crate::packet::{Message, Packet, Transmit};
use crate::peer::{Contact, Intake, Peer, Sender};
use crate::request::{Failure, Request, Response, Ticket};
use crate::status::{Counters, Status};
use crate::steward::Steward;
use crate::store::{Batch, Store, StoreError};
use crate::time::{Time, ms, secs};
use crate::{member, ranges};

/// The roles look over their work this often, and sooner when one of them has set the alarm.
const TICK_MAX: Duration = ms(500);
const TICK_MIN: Duration = ms(5);
/// A timer this late means that the process was not running, for long enough to have been replaced.
const PAUSE_MIN: Duration = ms(120);
const TIDY_INTERVAL: Duration = secs(15);
/// A sync that takes longer than this makes the node give up its ranges.
const SYNC_TIME_MAX: Duration = secs(8);

/// A driver passes inputs to the `handle_*` methods, any number at a time, and then calls
/// [`Node::flush`]. After that it drains [`Node::poll_transmits`], [`Node::poll_event`] and
/// [`Node::poll_batch`], and sleeps until the next input or [`Node::next_timer`].
pub struct Node {
    local: Local,
    owner: Owner,
    steward: Steward,
    entry: Entry,
    departure: Option<Departure>,
    /// What the driver has asked for. Leaving, or a stalled disk, overrides it.
    intake: Intake,
    syncing_since: Option<Time>,
    is_disk_stalled: bool,
    has_stopped: bool,
    tickets: u64,
    ticked_at: Time,
    tidy_at: Time,
    complain_at: Time,
}

impl Node {
    /// The rows that make an empty store the first node of a new ring.
    pub fn found(config: &Config) -> Batch {
        crate::founding::found_ring(config)
    }

    pub fn new(config: Config, store: Box<dyn Store>, now: Time) -> Result<Node, StoreError> {
        let (intake, disk) = (config.me.intake, Disk::open(store, &config));
        let local = Local::new(Context::new(config, now), disk);
        if let Some(fault) = local.disk.fault() {
            return Err(fault.clone());
        }
        Ok(Node {
            local,
            owner: Owner::default(),
            steward: Steward::new(now),
            entry: Entry::default(),
            departure: None,
            intake,
            syncing_since: None,
            is_disk_stalled: false,
            has_stopped: false,
            tickets: 0,
            ticked_at: now,
            tidy_at: now + TIDY_INTERVAL,
            complain_at: now,
        })
    }

    /// Takes the driver's time, and gives the protocol's.
    fn set_time(&mut self, real: Time) -> Time {
        let has_pace_changed = self.local.cx.pace.advance(real);
        let now = self.local.cx.pace.now();
        if now > self.local.cx.now.max(self.next_tick()) + PAUSE_MIN {
            self.owner.note_pause();
        }
        self.local.cx.now = now;
        if has_pace_changed {
            // The alarms for clients' deadlines were set by the old pace.
            self.local.wake_after(Duration::ZERO);
        }
        now
    }

    /// Gives the time since 1970. If it is wrong, more writes to a dying owner end as unknown; no answer is wrong.
    pub fn set_wall_clock(&mut self, now: Time, since_1970: Duration) {
        self.set_time(now);
        self.local.estates.set_wall_clock(self.local.cx.pace.real_now(), Mark(since_1970.as_micros() as u64));
    }

    /// Offers a node to join through. It may be offered again at any time, which also mends a split ring.
    pub fn handle_seed(&mut self, now: Time, seed: Contact) {
        self.set_time(now);
        self.local.overlay.add_seed(&mut self.local.cx, seed);
    }

    /// Exactly one [`Event::Answer`] follows, by the deadline.
    pub fn handle_request(&mut self, now: Time, request: Request) -> Ticket {
        let now = self.set_time(now);
        self.tickets += 1;
        let ticket = Ticket(self.tickets);
        let answer = match request {
            Request::Inspect(None) => Some(Ok(Response::Status(Box::new(self.status())))),
            _ if self.departure.as_ref().is_some_and(|departure| departure.refuses_clients(now)) => {
                Some(Err(Failure::Stopping))
            }
            request => self.entry.submit(&mut self.local, ticket, request).err().map(Err),
        };
        self.local.cx.events.extend(answer.map(|answer| Event::Answer(ticket, answer)));
        ticket
    }

    /// The batch from [`Node::poll_batch`] is on the disk. If it failed instead, drop the node.
    pub fn handle_synced(&mut self, now: Time) {
        self.set_time(now);
        self.local.note_synced();
        self.syncing_since = None;
        if self.is_disk_stalled {
            self.is_disk_stalled = false;
            self.local.notify(Notice::DiskRecovered);
            self.publish_intake();
        }
    }

    pub fn handle_timer(&mut self, now: Time) {
        let now = self.set_time(now);
        if now >= self.local.overlay.next_timer() {
            self.local.overlay.handle_timer(&mut self.local.cx);
        }
        if now < self.next_tick() {
            return;
        }
        (self.ticked_at, self.local.alarm) = (now, now + TICK_MAX);
        if now >= self.tidy_at {
            self.tidy_at = now + TIDY_INTERVAL;
            self.local.disk.tidy();
            self.local.estates.tidy(&self.local.disk.slots, now);
            self.local.announced.tidy(now);
            self.local.mentioned.tidy(now);
            self.owner.tidy(&mut self.local);
        }
        if !self.is_disk_stalled && self.syncing_since.is_some_and(|since| now - since > SYNC_TIME_MAX) {
            self.is_disk_stalled = true;
            self.local.notify(Notice::DiskStalled);
            self.publish_intake();
        }
        if let Some(peers) = self.local.overlay.poll_remembered() {
            self.local.disk.set_meta(Meta::RememberedPeers, &peers);
        }
        self.entry.handle_timer(&mut self.local);
        self.owner.handle_timer(&mut self.local);
        self.steward.handle_timer(&mut self.local);
        let has_clients = !self.entry.is_idle();
        if let Some(stop) =
            self.departure.as_mut().and_then(|going| going.advance(&mut self.local, &self.owner, has_clients))
        {
            self.local.cx.events.push_back(Event::Stop(stop));
        }
    }

    /// Finishes the work that the inputs began.
    pub fn flush(&mut self, now: Time) {
        self.set_time(now);
        let me = Sender { contact: self.local.cx.me.contact, boot: self.local.cx.me.boot };
        while self.local.disk.fault().is_none() {
            self.steward.follow_disturbances(&mut self.local, &mut self.owner);
            if let Some(message) = self.local.cx.loopback.pop_front() {
                self.handle_message(&me, message);
            } else if let Some(event) = self.local.overlay.poll_event() {
                self.handle_overlay_event(event);
            } else if self.owner.advance_stirred(&mut self.local) {
                continue;
            } else if self.steward.is_stirred {
                self.steward.advance(&mut self.local, &mut self.owner);
            } else if !member::reread(&mut self.local) && !self.entry.admit(&mut self.local) {
                break;
            }
        }
        let timer = self.next_paced_timer();
        self.local.cx.pace.sleep_until(timer);
    }

    pub fn poll_transmits(&mut self) -> Vec<Transmit> {
        if let Some(Departure::Lingering { stop: Stop::Left, .. }) = self.departure {
            // Whoever hears from this node would otherwise trust it with a write just after it has stopped.
            let farewell = Message::Overlay(self.local.overlay.farewell());
            self.local.cx.outbox.values_mut().for_each(|messages| messages.push(farewell.clone()));
        }
        // After a failed read, whatever was prepared may rest on a row that only seemed missing.
        let (lineage, is_sound) = (self.local.shown_lineage(), self.local.disk.fault().is_none());
        let transmit = |((to, bulk), messages)| Transmit { to, bulk, packet: Packet { lineage, messages } };
        self.local.cx.outbox.drain().filter(|_| is_sound).map(transmit).collect()
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        if self.has_stopped {
            return None;
        }
        let event = match self.local.disk.fault() {
            Some(fault) => Event::Stop(Stop::Disk(fault.clone())),
            None => self.local.cx.events.pop_front()?,
        };
        self.has_stopped = matches!(event, Event::Stop(_));
        Some(event)
    }

    /// All that was written since the last batch, once that one has been synced.
    pub fn poll_batch(&mut self) -> Option<Batch> {
        self.local.disk.take_batch().inspect(|_| self.syncing_since = Some(self.local.cx.now))
    }

    fn next_tick(&self) -> Time {
        self.local.alarm.max(self.ticked_at + TICK_MIN)
    }

    fn next_paced_timer(&self) -> Time {
        self.next_tick().min(self.local.overlay.next_timer())
    }

    pub fn next_timer(&self) -> Time {
        self.local.cx.pace.wake_for(self.next_paced_timer())
    }

    /// Whether the node takes requests for any key.
    pub fn is_ready(&self) -> bool {
        self.local.overlay.is_joined() && self.local.lineage().is_some() && self.departure.is_none()
    }

    pub fn status(&mut self) -> Status {
        let ranges = ranges::report(&mut self.local, &self.owner, &self.steward);
        let local = &self.local;
        Status {
            me: local.cx.me.clone(),
            lineage: local.lineage(),
            replicas: local.cx.config.replicas,
            ready: self.is_ready(),
            predecessor: local.overlay.predecessor(),
            successors: local.overlay.successors(),
            ranges,
            leaving: self.departure.as_ref().is_some_and(Departure::is_leave),
            leave_waits: matches!(self.departure, Some(Departure::Leaving { .. })),
            disk_stalled: self.is_disk_stalled,
            has_set_aside: local.disk.has_set_aside,
            known_peers: local.overlay.known_peer_count() as u32,
            counters: Counters { slowed_ms: local.cx.pace.lost().as_millis() as u64, ..local.cx.counters },
        }
    }

    /// The node's slots, claims and doubts, for a person who is debugging.
    pub fn describe(&self) -> String {
        let slots: String =
            self.local.disk.slots.parts(Span::ALL).iter().map(|slot| format!("  {slot:?}\n")).collect();
        slots + &self.owner.describe() + &self.steward.describe()
    }

    /// The keys and values of all the records on the disk, so that a driver can tell when room is to be had.
    pub fn record_bytes(&self) -> u64 {
        self.local.disk.record_bytes()
    }

    /// Every live peer that this node knows of, in ID order. With a full table, that is the ring.
    pub fn known_peers(&self) -> Vec<Peer> {
        self.local.overlay.known_peers()
    }

    /// Hands every range over, and ends with [`Stop::Left`].
    pub fn leave(&mut self, now: Time) -> Result<(), CannotLeave> {
        self.set_time(now);
        if self.departure.is_none() {
            self.departure = Some(Departure::leave(&self.local)?);
            self.publish_intake();
        }
        Ok(())
    }

    /// Hands over the ordering of writes but keeps the data, and soon ends with [`Stop::ShutDown`].
    pub fn shut_down(&mut self, now: Time) {
        self.set_time(now);
        if !matches!(self.departure, Some(Departure::Lingering { .. })) {
            self.departure = Some(Departure::shut_down(&mut self.local));
            self.publish_intake();
        }
    }

    pub fn set_intake(&mut self, now: Time, intake: Intake) {
        self.set_time(now);
        self.intake = intake;
        self.publish_intake();
    }

    fn publish_intake(&mut self) {
        let local = &mut self.local;
        let is_leaving = self.departure.as_ref().map(Departure::is_leave);
        self.owner.is_resigning = self.is_disk_stalled || is_leaving == Some(false);
        let is_closing = self.is_disk_stalled || is_leaving == Some(true);
        let intake = if is_closing { self.intake.max(Intake::Closed) } else { self.intake };
        let addr = local.cx.me.contact.addr;
        if intake != local.cx.me.intake {
            local.overlay.republish(&mut local.cx, addr, intake);
        }
        local.wake_after(Duration::ZERO);
    }

    pub fn set_address(&mut self, now: Time, addr: SocketAddr) {
        self.set_time(now);
        let (intake, local) = (self.local.cx.me.intake, &mut self.local);
        if addr != local.cx.me.contact.addr {
            local.overlay.republish(&mut local.cx, addr, intake);
        }
    }

    pub fn set_replicas(&mut self, now: Time, replicas: u8) {
        self.set_time(now);
        self.local.cx.config.replicas = replicas;
    }
}
