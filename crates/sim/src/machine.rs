//! One node's surroundings: its key, address, disk and clock, and its process if that is running.

use bytes::Bytes;
use ringkeep_core::relays::Switchboard;
use ringkeep_core::wire::Lie;
use ringkeep_core::{
    Boot, Contact, Fetch, Id, Intake, Node, Packet, Release, Request, Sender, Status, Ticket, Time,
};
use rustc_hash::FxHashMap;

use crate::uplink::Uplink;
use crate::world::Nat;
use crate::{Clocks, Disk, Line, Micros, Rows};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// Running, or down and able to start again.
    Present,
    Left,
    Destroyed,
    /// Stopped on finding another copy of its folder running.
    Duplicate,
}

pub struct Machine {
    pub contact: Contact,
    pub host: usize,
    /// It has no label, even where the others have.
    pub is_unlabelled: bool,
    pub gateway: bool,
    /// When it starts.
    pub wall_clock_lag: Micros,
    /// What its next run says that it is.
    pub release: Release,
    /// The notices of the switch don't reach it.
    pub misses_switch: bool,
    pub disk: Disk,
    pub fate: Fate,
    /// No sync ends before this.
    pub stalled_until: Micros,
    /// No fetch of a cold record ends before this.
    pub reads_stalled_until: Micros,
    /// Added to every sync.
    pub sync_extra: Micros,
    /// And so much for each KiB of its batch.
    pub sync_per_kib: Micros,
    pub line: Line,
    /// What its program is changed to say.
    pub lie: Option<Lie>,
    /// How many messages that has changed.
    pub lies_told: usize,
    /// Whether it spares new orderers. One that can't do without its copy has to believe it.
    pub fetches_truly: bool,
    pub(crate) line_free_at: [Micros; 2],
    pub(crate) uplink: Option<Uplink>,
    pub(crate) nat: Option<Nat>,
    pub(crate) starts: u64,
    /// Every boot that it has had.
    pub(crate) runs: Vec<Boot>,
    /// When its latest run began to shut down.
    pub(crate) shut_down_at: Option<Micros>,
    /// When it was last seen to be out of touch, starting or short of room.
    pub(crate) unwell_at: Micros,
    /// The runs since its disk was last replaced, or found to be old.
    pub(crate) boots_on_disk: Vec<Boot>,
    /// Whether the disk that it was last given had been in use. An empty or a salvaged one starts afresh.
    pub(crate) has_old_disk: bool,
    /// Whether its disk or its memory has ever changed a record.
    pub(crate) was_altered: bool,
    pub(crate) has_edited_slots: bool,
    /// The exact names of the records that a liar has forged for its copies.
    pub(crate) forged_copies: std::collections::BTreeSet<ringkeep_core::Version>,
    /// Whether one of those has looked to it like its own disk's doing.
    pub(crate) may_be_named: bool,
    /// What a run in quarantine does to its own disk is undone too.
    pub(crate) disk_before_quarantine: Option<Rows>,
    pub(crate) clock: Clock,
    pub(crate) process: Option<Process>,
}

impl Machine {
    pub fn new(contact: Contact, host: usize) -> Machine {
        Machine {
            contact,
            host,
            is_unlabelled: false,
            gateway: false,
            wall_clock_lag: 0,
            release: Release::CURRENT,
            disk: Disk::default(),
            fate: Fate::Present,
            stalled_until: 0,
            reads_stalled_until: 0,
            sync_extra: 0,
            sync_per_kib: 0,
            line: Line::Good,
            misses_switch: false,
            lie: None,
            lies_told: 0,
            fetches_truly: false,
            line_free_at: [0; 2],
            uplink: None,
            nat: None,
            starts: 0,
            runs: Vec::new(),
            shut_down_at: None,
            unwell_at: 0,
            disk_before_quarantine: None,
            boots_on_disk: Vec::new(),
            has_old_disk: false,
            was_altered: false,
            forged_copies: Default::default(),
            may_be_named: false,
            has_edited_slots: false,
            clock: Clock::starting_at(0, Time(0)),
            process: None,
        }
    }

    pub fn id(&self) -> Id {
        self.contact.id()
    }

    pub fn is_running(&self) -> bool {
        self.process.is_some()
    }

    pub fn is_paused(&self) -> bool {
        self.process.as_ref().is_some_and(|process| process.paused.is_some())
    }

    pub fn is_ready(&self) -> bool {
        self.process.as_ref().is_some_and(|process| process.node.is_ready())
    }

    pub fn is_catching_up(&self) -> bool {
        self.process.as_ref().is_some_and(|process| process.node.is_catching_up())
    }

    pub fn ring_time(&self) -> Option<ringkeep_core::wire::RingTime> {
        Some(self.process.as_ref()?.node.ring_time()?.time)
    }

    pub fn last_return(&self) -> Option<Time> {
        self.process.as_ref()?.node.last_return().0
    }

    pub fn hear_of_shut_out(&mut self, nodes: &[Id]) {
        self.process.iter_mut().for_each(|it| it.node.forget_shut_out(|peer| nodes.contains(&peer.id())));
    }

    /// It may still be saying so.
    pub fn has_left(&self) -> bool {
        self.fate == Fate::Left || self.process.as_ref().is_some_and(|process| process.node.has_left())
    }

    pub fn is_leaving(&self) -> bool {
        self.process.as_ref().is_some_and(|process| process.leaving)
    }

    /// Whether it is meant to have a place on the ring from now on.
    pub fn is_staying(&self) -> bool {
        self.fate == Fate::Present && !self.gateway && !self.is_leaving()
    }

    /// It lasts for this run, and nothing that the node stores takes from it.
    pub fn set_room(&mut self, for_copies: u64) {
        self.process.iter_mut().for_each(|process| process.node.set_room(for_copies));
    }

    pub fn allow_cache(&mut self, has_room: bool) {
        self.process.iter_mut().for_each(|process| process.node.allow_cache(has_room));
    }

    pub fn set_wall_clock_to(&mut self, now: Micros, reading: Micros) {
        let (now, reading) = (self.clock.read(now), std::time::Duration::from_micros(reading));
        self.process.iter_mut().for_each(|process| process.node.set_wall_clock(now, reading));
    }

    pub fn status(&mut self) -> Option<Status> {
        self.process.as_mut().map(|process| process.node.status())
    }

    /// Tells this run that its rounds take so long, as the driver does on a busy machine.
    pub fn set_strain(&mut self, round: Micros) {
        self.process.iter_mut().for_each(|it| it.node.set_strain(std::time::Duration::from_micros(round)));
    }
}

pub(crate) enum Input {
    Packet(Sender, Packet),
    /// With its tag, and when it arrived by the machine's clock.
    Request(u64, Request, Time),
    Seed(Contact),
    Synced,
    Fetched(Fetch),
    ShiftEnded,
    Timer,
    Leave,
    ShutDown,
    Intake(Intake),
    Replicas,
    Moved,
    Port,
}

pub(crate) struct Process {
    pub node: Node,
    /// Those that other threads would be running.
    pub shifts: Vec<ringkeep_core::Shift>,
    pub switchboard: Switchboard,
    pub counters: crate::world::replay::Counters,
    pub boot: Boot,
    /// The inputs that wait for a paused process.
    pub paused: Option<Vec<Input>>,
    /// The inputs that wait for a processor.
    pub backlog: Vec<Input>,
    pub leaving: bool,
    pub shutting_down: bool,
    /// What its disk has room for.
    pub intake: Intake,
    pub flush_due: bool,
    /// The earliest timer event in the queue.
    pub timer_at: Micros,
    /// How many times in a row the node has asked to be woken at once.
    pub spins: u32,
    /// Each open request's tag, and its deadline by the node's clock.
    pub open: FxHashMap<Ticket, (u64, Time)>,
    /// By value. No pause excuses these.
    pub put_deadlines: FxHashMap<Bytes, Time>,
    /// Whether it has heard from a copy of its folder since it last flushed.
    pub hears_copy: bool,
    /// Set if this run has gone back to a snapshot.
    pub reverted: Option<Clocks>,
    pub was_found_old: bool,
}

impl Process {
    /// It could not answer while it wasn't running.
    pub fn excuse_lateness(&mut self, now: Time) {
        self.open.values_mut().for_each(|(_, deadline)| *deadline = now.max(*deadline));
    }
}

/// A monotonic clock with its own origin and rate.
#[derive(Clone, Copy)]
pub(crate) struct Clock {
    pub has_been_wrong: bool,
    since: Micros,
    reading: Time,
    percent: u64,
}

impl Clock {
    pub fn starting_at(now: Micros, reading: Time) -> Clock {
        Clock { has_been_wrong: false, since: now, reading, percent: 100 }
    }

    pub fn set_rate(&mut self, now: Micros, percent: u64) {
        let has_been_wrong = self.has_been_wrong || percent != 100;
        *self = Clock { has_been_wrong, since: now, reading: self.read(now), percent };
    }

    pub fn read(&self, now: Micros) -> Time {
        Time(self.reading.0 + (now - self.since) * self.percent / 100)
    }

    /// When the clock will first show `time`.
    pub fn when(&self, time: Time) -> Micros {
        let ahead = time.0.saturating_sub(self.reading.0);
        match self.percent {
            0 => Micros::MAX,
            percent => self.since.saturating_add(ahead.saturating_mul(100).div_ceil(percent)),
        }
    }
}
