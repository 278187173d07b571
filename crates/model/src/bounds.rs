//! How much may happen in one exploration. The states multiply with each bound, so each scenario spends on a few.

use std::time::Duration;

use crate::trails::Resent::{self, Create, Delete, Put};

/// How many times each thing may yet happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Bounds {
    pub replicas: u8,
    /// For a range that was stored with one or two copies. It takes writes while it grows.
    pub first_seats: Option<u8>,
    /// Whether the ring gives an only copy its vote back after a restart. No old disk may be among them.
    pub vouches: bool,
    /// Nodes beyond that many.
    pub spares: u8,
    pub puts: u8,
    /// At most one, as an absent key doesn't say which delete it is.
    pub deletes: u8,
    pub sweeps: u8,
    /// Sweeps or seals that a write of the same state goes ahead of.
    pub rewrites: u8,
    /// New orderers' bids.
    pub bids: u8,
    /// Whether bids wait until every disk has been wiped or put back, which leaves far fewer states. One that follows
    /// a withdrawal never does.
    pub bids_come_last: bool,
    /// Next rosters drawn up.
    pub moves: u8,
    /// Those of them that may excuse a seat.
    pub excuses: u8,
    /// Seals that their drawers take back.
    pub withdrawals: u8,
    /// Copies dropped by former members.
    pub retirements: u8,
    pub restarts: u8,
    /// Restarts on a disk that keeps nothing but the record.
    pub wipes: u8,
    /// Whether only a node that has dropped its copy is wiped, so that all it loses is its fence.
    pub wipes_fences_only: bool,
    /// Restarts on a copy of the disk from any earlier moment, which nothing gives away. The promises allow one.
    pub old_disks: u8,
    /// Whether such a copy may be of an orderer's memory too, which stamps its own disk before the restart.
    pub old_disks_run_on: bool,
    /// How many writes it may take meanwhile. With any, the rosters keep trails.
    pub forked_writes: u8,
    /// Whether it is heard instead, and goes on as the same run. Those that lag must then be no quorum with it.
    pub is_fork_heard: bool,
    /// If any, the copy is only of an orderer that has a seal to withdraw, or only of one that has none, and is always heard.
    pub is_copy_sealing: Option<bool>,
    /// If any, whether such an orderer always goes on from a far higher sequence number, or never.
    pub runs_on: Option<bool>,
    /// Restarts under another node's host label.
    pub relabellings: u8,
    /// Gets that hear from one member at a time. Gets that take no time are made in every state.
    pub slow_gets: u8,
    /// Gets and scans that an orderer answers from its own copy.
    pub own_reads: u8,
    /// The writes that may be sent again. With any, the rosters keep trails.
    pub resent: &'static [Resent],
    /// How often one of those reaches an orderer.
    pub attempts: u8,
    /// Whether one may be born ahead of its first orderer's tick.
    pub has_early_births: bool,
    /// How far the ticks have leapt ahead of the clocks that births follow.
    pub birth_lag: Duration,
    /// Whether their clients send them again, each time under a new ID.
    pub has_tags: bool,
    /// Of a grave. At most one, and with no plain delete.
    pub purges: u8,
    /// Of a record's notes.
    pub trims: u8,
    /// At most one. An orderer's clock leaps, and it closes a tick.
    pub closings: u8,
}

pub struct Scenario {
    pub name: &'static str,
    pub bounds: Bounds,
    /// Whether it is small enough for the tests.
    pub is_quick: bool,
}

const ONE_PUT: Bounds = Bounds {
    replicas: 3,
    first_seats: None,
    vouches: false,
    spares: 0,
    puts: 1,
    deletes: 0,
    sweeps: 0,
    rewrites: 0,
    bids: 0,
    bids_come_last: false,
    moves: 0,
    excuses: 0,
    withdrawals: 0,
    retirements: 0,
    restarts: 0,
    wipes: 0,
    wipes_fences_only: false,
    old_disks: 0,
    old_disks_run_on: false,
    forked_writes: 0,
    is_fork_heard: false,
    is_copy_sealing: None,
    runs_on: None,
    relabellings: 0,
    slow_gets: 0,
    own_reads: 0,
    resent: &[],
    attempts: 0,
    has_early_births: false,
    birth_lag: Duration::ZERO,
    has_tags: false,
    purges: 0,
    trims: 0,
    closings: 0,
};

const OLD_AND_BLANK: Bounds = Bounds { bids: 1, bids_come_last: true, wipes: 1, old_disks: 1, ..ONE_PUT };
const DROPPED_COPY: Bounds = Bounds { spares: 1, moves: 1, retirements: 1, ..OLD_AND_BLANK };
const EXCUSED: Bounds = Bounds { moves: 1, excuses: 1, bids: 1, old_disks: 1, ..ONE_PUT };
const WITHDRAWN: Bounds = Bounds { moves: 1, withdrawals: 1, bids: 1, ..ONE_PUT };
const REVERTED: Bounds = Bounds { bids: 1, old_disks: 1, old_disks_run_on: true, ..ONE_PUT };
const REVERTED_OF_FIVE: Bounds = Bounds { replicas: 5, bids_come_last: true, ..REVERTED };
const FORKED: Bounds = Bounds { forked_writes: 3, restarts: 1, bids_come_last: true, ..REVERTED };
const HEARD: Bounds = Bounds { is_fork_heard: true, forked_writes: 2, restarts: 0, ..FORKED };
/// A restarted member's report of the fork has the same run bid again.
const REPORTED: Bounds = Bounds { restarts: 1, forked_writes: 1, ..HEARD };
const UNWITHDRAWN: Bounds = Bounds { moves: 1, withdrawals: 1, forked_writes: 1, ..HEARD };

/// One of four parts, as the whole takes too long.
const fn with_rival(is_copy_sealing: bool, runs_on: bool) -> Bounds {
    Bounds { bids: 2, is_copy_sealing: Some(is_copy_sealing), runs_on: Some(runs_on), ..UNWITHDRAWN }
}

const PAIR: Bounds = Bounds { first_seats: Some(2), ..ONE_PUT };
const LONE_DISK: Bounds =
    Bounds { first_seats: Some(1), spares: 1, moves: 1, bids: 1, old_disks: 1, ..ONE_PUT };
const GROWS: Bounds = Bounds { vouches: true, spares: 2, moves: 2, restarts: 1, old_disks: 0, ..LONE_DISK };

const RESENT: Bounds = Bounds { puts: 0, resent: &[Delete, Create, Put], attempts: 3, ..ONE_PUT };
const PURGED: Bounds = Bounds { resent: &[Delete], attempts: 2, sweeps: 1, purges: 1, ..RESENT };
const CLOSED: Bounds = Bounds { resent: &[Put], attempts: 1, sweeps: 1, closings: 1, ..RESENT };
const PURGED_AND_BID: Bounds = Bounds { bids: 1, bids_come_last: true, ..PURGED };
const CLOSED_AND_BID: Bounds = Bounds { bids: 1, bids_come_last: true, ..CLOSED };
const LEAPT: Bounds = Bounds { has_early_births: true, birth_lag: Duration::from_secs(600), ..RESENT };
const TAGGED: Bounds = Bounds { has_tags: true, ..RESENT };
const DATED: Bounds = Bounds { has_tags: true, attempts: 2, trims: 1, ..CLOSED_AND_BID };

const fn quick(name: &'static str, bounds: Bounds) -> Scenario {
    Scenario { name, bounds, is_quick: true }
}

const fn long(name: &'static str, bounds: Bounds) -> Scenario {
    Scenario { name, bounds, is_quick: false }
}

pub const SCENARIOS: &[Scenario] = &[
    quick("late-messages", Bounds { puts: 2, deletes: 1, sweeps: 1, ..ONE_PUT }),
    quick("slow-get", Bounds { deletes: 1, sweeps: 1, slow_gets: 1, ..ONE_PUT }),
    quick("rival-orderers", Bounds { puts: 2, bids: 1, sweeps: 1, ..ONE_PUT }),
    quick("delete-and-bid", Bounds { deletes: 1, bids: 1, sweeps: 1, ..ONE_PUT }),
    quick("blank-disks", Bounds { puts: 2, bids: 1, wipes: 2, ..ONE_PUT }),
    quick("old-beside-blank", Bounds { puts: 2, bids: 1, wipes: 1, old_disks: 1, ..ONE_PUT }),
    quick("restart-and-old-disk", Bounds { puts: 2, restarts: 1, wipes: 0, ..OLD_AND_BLANK }),
    quick("excused-and-old-disk", EXCUSED),
    quick("two-moves", Bounds { spares: 1, moves: 2, retirements: 1, ..ONE_PUT }),
    quick("move-and-old-disk", Bounds { moves: 1, bids: 1, old_disks: 1, ..ONE_PUT }),
    quick("move-and-bid", Bounds { spares: 1, moves: 1, bids: 1, ..ONE_PUT }),
    quick("own-read", Bounds { bids: 1, sweeps: 1, own_reads: 1, ..ONE_PUT }),
    quick("two-own-reads", Bounds { bids: 1, own_reads: 2, ..ONE_PUT }),
    quick("changed-labels", Bounds { spares: 1, moves: 1, relabellings: 1, ..ONE_PUT }),
    quick("all-on-one-host", Bounds { relabellings: 2, ..ONE_PUT }),
    quick("two-of-five-on-one-host", Bounds { replicas: 5, relabellings: 1, ..ONE_PUT }),
    quick("lone-disk", LONE_DISK),
    quick("lone-disk-restarts", Bounds { moves: 2, restarts: 1, bids_come_last: true, ..LONE_DISK }),
    quick("lone-node-grows", GROWS),
    long(
        "lone-node-grows-and-restarts",
        Bounds { spares: 1, moves: 1, puts: 2, bids: 2, restarts: 2, ..GROWS },
    ),
    quick("pair-old-beside-blank", Bounds { puts: 2, bids: 1, wipes: 1, old_disks: 1, ..PAIR }),
    quick("pair-grows-on-one-host", Bounds { spares: 1, moves: 1, relabellings: 1, ..PAIR }),
    quick("withdrawn-seal", Bounds { spares: 1, ..WITHDRAWN }),
    quick("reverted-orderer", Bounds { puts: 2, ..REVERTED }),
    quick("fork", FORKED),
    quick("heard-fork", HEARD),
    quick("heard-fork-and-seal", Bounds { puts: 0, moves: 1, sweeps: 1, bids: 0, forked_writes: 1, ..HEARD }),
    quick("heard-fork-and-move", Bounds { moves: 1, bids: 0, forked_writes: 1, ..HEARD }),
    quick("heard-fork-seal-and-bid", Bounds { puts: 0, moves: 1, forked_writes: 1, ..HEARD }),
    quick("reported-fork", REPORTED),
    long("reported-fork-and-seal", Bounds { puts: 0, moves: 1, ..REPORTED }),
    long("reported-fork-and-move", Bounds { moves: 1, ..REPORTED }),
    quick("fork-and-seal", Bounds { puts: 0, moves: 1, forked_writes: 1, ..FORKED }),
    long("heard-fork-seal-and-newcomer", Bounds { moves: 1, spares: 1, forked_writes: 1, ..HEARD }),
    long("heard-fork-and-withdrawn-seal", UNWITHDRAWN),
    long("heard-fork-withdrawn-seal-and-another", Bounds { moves: 2, ..UNWITHDRAWN }),
    long("rival-of-a-fork-in-mid-seal", with_rival(true, false)),
    long("rival-of-a-fork-in-mid-seal-that-runs-on", with_rival(true, true)),
    long("rival-of-a-fork-beside-a-withdrawn-seal", with_rival(false, false)),
    long("rival-of-a-fork-beside-a-withdrawn-seal-that-runs-on", with_rival(false, true)),
    long("heard-fork-withdrawn-seal-and-newcomer", Bounds { spares: 1, ..UNWITHDRAWN }),
    long("fork-of-long-runs", Bounds { puts: 3, ..FORKED }),
    long("fork-and-move", Bounds { moves: 1, forked_writes: 1, ..FORKED }),
    long("fork-and-rival", Bounds { bids: 2, bids_come_last: false, forked_writes: 1, ..FORKED }),
    long("fork-of-five", Bounds { replicas: 5, forked_writes: 1, ..FORKED }),
    long("heard-fork-and-sweep", Bounds { sweeps: 1, restarts: 1, forked_writes: 1, ..HEARD }),
    long("heard-fork-and-moves", Bounds { moves: 2, forked_writes: 1, ..HEARD }),
    long("heard-fork-of-five", Bounds { replicas: 5, forked_writes: 1, ..HEARD }),
    quick("resends", Bounds { has_early_births: true, trims: 1, ..RESENT }),
    quick("resend-and-bid", Bounds { attempts: 2, bids: 1, ..RESENT }),
    quick("purge-and-bid", PURGED_AND_BID),
    quick("purge-and-move", Bounds { spares: 1, moves: 1, ..PURGED }),
    quick("closed-tick-and-bid", CLOSED_AND_BID),
    quick("leapt-ticks", Bounds { trims: 1, ..LEAPT }),
    long("leapt-ticks-and-bid", Bounds { resent: &[Delete, Put], bids: 1, ..LEAPT }),
    long("leapt-ticks-and-purge", Bounds { resent: &[Delete, Put], sweeps: 1, purges: 1, ..LEAPT }),
    quick("tags", Bounds { trims: 1, ..TAGGED }),
    long("dated-tag-and-bid", DATED),
    long("tags-and-bid", Bounds { resent: &[Delete, Put], bids: 1, ..TAGGED }),
    long("dated-tag-and-purge", Bounds { has_tags: true, closings: 1, ..PURGED_AND_BID }),
    long("dated-tag-and-move", Bounds { spares: 1, moves: 1, bids: 0, ..DATED }),
    long("dated-tag-and-old-disk", Bounds { old_disks: 1, ..DATED }),
    long("resends-and-purge", Bounds { sweeps: 1, purges: 1, ..RESENT }),
    long("resends-and-old-disk", Bounds { resent: &[Delete, Create], bids: 1, old_disks: 1, ..RESENT }),
    long(
        "resend-move-and-bid",
        Bounds { resent: &[Delete, Create], attempts: 2, spares: 1, moves: 1, bids: 1, ..RESENT },
    ),
    long("purge-and-old-disk", Bounds { old_disks: 1, ..PURGED_AND_BID }),
    long("purge-and-blank-disk", Bounds { wipes: 1, ..PURGED_AND_BID }),
    long("purge-and-reverted-orderer", Bounds { old_disks: 1, old_disks_run_on: true, ..PURGED_AND_BID }),
    long("purge-move-and-bid", Bounds { spares: 1, moves: 1, ..PURGED_AND_BID }),
    long("closed-tick-and-old-disk", Bounds { old_disks: 1, ..CLOSED_AND_BID }),
    long("closed-tick-move-and-bid", Bounds { spares: 1, moves: 1, ..CLOSED_AND_BID }),
    long("closed-tick-and-withdrawn-seal", Bounds { moves: 1, withdrawals: 1, ..CLOSED_AND_BID }),
    quick("rewrite-and-bid", Bounds { bids: 1, rewrites: 1, ..ONE_PUT }),
    long("rewrite-and-slow-get", Bounds { deletes: 1, rewrites: 1, slow_gets: 1, ..ONE_PUT }),
    long("rewrite-move-and-bid", Bounds { spares: 1, moves: 1, bids: 1, rewrites: 1, ..ONE_PUT }),
    long("rewrite-and-withdrawn-seal", Bounds { rewrites: 1, ..WITHDRAWN }),
    long("rewrite-and-reverted-orderer", Bounds { rewrites: 1, ..REVERTED }),
    long("reverted-orderer-and-move", Bounds { moves: 1, ..REVERTED }),
    long("reverted-orderer-and-rival", Bounds { bids: 2, ..REVERTED }),
    long("reverted-orderer-of-five", REVERTED_OF_FIVE),
    long("withdrawn-seal-and-rival", Bounds { bids: 2, ..WITHDRAWN }),
    long("withdrawn-seal-and-old-disk", Bounds { old_disks: 1, ..WITHDRAWN }),
    long("withdrawn-seal-and-another", Bounds { moves: 2, ..WITHDRAWN }),
    long("withdrawn-seal-of-a-pair", Bounds { first_seats: Some(2), bids: 2, old_disks: 1, ..WITHDRAWN }),
    long("own-read-move-and-bid", Bounds { spares: 1, moves: 1, bids: 1, own_reads: 1, ..ONE_PUT }),
    long("own-read-move-and-restart", Bounds { spares: 1, moves: 1, restarts: 1, own_reads: 1, ..ONE_PUT }),
    long("own-read-and-old-disk", Bounds { bids: 1, old_disks: 1, own_reads: 1, ..ONE_PUT }),
    long("two-bids", Bounds { puts: 2, bids: 2, sweeps: 1, ..ONE_PUT }),
    long("two-bids-and-old-disk", Bounds { puts: 2, bids: 2, old_disks: 1, ..ONE_PUT }),
    long("two-moves-and-bid", Bounds { spares: 1, moves: 2, bids: 1, ..ONE_PUT }),
    long("two-moves-and-old-disk", Bounds { spares: 1, moves: 2, old_disks: 1, restarts: 1, ..ONE_PUT }),
    long("two-moves-and-blank-disks", Bounds { spares: 1, moves: 2, wipes: 2, ..ONE_PUT }),
    long("ended-roster", Bounds { puts: 2, wipes_fences_only: true, ..DROPPED_COPY }),
    long("dropped-old-and-blank", DROPPED_COPY),
    long("excused-old-and-blank", Bounds { moves: 1, excuses: 1, ..OLD_AND_BLANK }),
    long("excused-and-restart", Bounds { restarts: 1, bids_come_last: true, ..EXCUSED }),
    long("excused-and-back", Bounds { moves: 2, bids_come_last: true, ..EXCUSED }),
    long("four-with-old-and-blank", Bounds { replicas: 4, puts: 2, bids_come_last: false, ..OLD_AND_BLANK }),
    long("five-with-old-and-blank", Bounds { replicas: 5, puts: 2, old_disks: 1, wipes: 1, ..ONE_PUT }),
];
