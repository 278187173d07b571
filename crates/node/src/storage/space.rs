//! How much room is left, and whether the node should take ranges.

use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};

use bytesize::ByteSize;
use ringkeep_core::Intake;
use ringkeep_store::{Reader, Usage};

use crate::pinned::Pinned;

/// Journals, and the room to flush them, can take half of this.
pub const DISK_CAP_MIN: u64 = 256 << 20;
/// The most that is left free for other programs and for compaction. A small disk keeps a twentieth.
const RESERVE_MAX: u64 = 512 << 20;
/// For writes that were taken before the node closed.
const IN_FLIGHT_BYTES: u64 = 16 << 20;
/// The folder is measured whenever this share of the cap has been written, so speed can't carry it past.
const MEASUREMENTS_A_CAP: u64 = 256;
const HOLD_MIN: Duration = Duration::from_secs(10);
const HOLD_MAX: Duration = Duration::from_secs(24 * 3600);

#[derive(Clone, Copy, Debug, Default)]
pub struct Space {
    /// Blocks in use by the data folder.
    pub used: u64,
    /// What it may grow by with no further write, since a compaction frees old tables only after writing new ones.
    pub reserved: u64,
    pub free: u64,
    pub total: u64,
    /// The data folder is no longer at its path.
    pub is_displaced: bool,
}

impl Space {
    pub fn measure(data: &Pinned, store: Usage) -> io::Result<Space> {
        let disk = rustix::fs::fstatvfs(&*data.folder)?;
        Ok(Space {
            used: blocks_used(data).max(store.table_bytes + store.journal_bytes),
            // What is in the journal, or on its way there, will be written again as tables.
            reserved: 2 * IN_FLIGHT_BYTES + store.journal_bytes + store.merge_bytes,
            free: disk.f_bavail * disk.f_frsize,
            total: disk.f_blocks * disk.f_frsize,
            is_displaced: data.is_displaced(),
        })
    }
}

/// Measures by bytes written. The upkeep measures by time.
pub(super) struct Meter {
    reader: Reader,
    data: Pinned,
    interval: u64,
    written: u64,
}

impl Meter {
    pub fn new(reader: Reader, data: Pinned, cap: u64) -> Meter {
        Meter { reader, data, interval: cap / MEASUREMENTS_A_CAP, written: 0 }
    }

    pub fn note(&mut self, written: u64) -> Option<Space> {
        self.written += written;
        if self.written < self.interval {
            return None;
        }
        self.written = 0;
        // The upkeep reports a disk that can't be measured.
        Space::measure(&self.data, self.reader.usage()).ok()
    }
}

/// Files that vanish meanwhile count for nothing.
fn blocks_used(folder: &Path) -> u64 {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    entries
        .filter_map(|entry| {
            let metadata = entry.metadata().ok()?;
            Some(if metadata.is_dir() { blocks_used(&entry.path()) } else { metadata.blocks() * 512 })
        })
        .sum()
}

/// Decides the node's [`Intake`] from its room.
///
/// Shedding frees the very room whose lack caused it, so thresholds alone would take and shed the same ranges
/// for ever. Each time that the node closes, it stays closed four times as long.
pub struct IntakePolicy {
    cap: u64,
    intake: Intake,
    closed_until: Option<Instant>,
    hold: Duration,
}

impl IntakePolicy {
    pub fn new(cap: u64) -> IntakePolicy {
        IntakePolicy { cap, intake: Intake::Open, closed_until: None, hold: HOLD_MIN }
    }

    pub fn decide(&mut self, now: Instant, space: Space) -> Intake {
        let reserve = (space.total / 20).min(RESERVE_MAX);
        let is_past = |percent: u64, reserves: u64| {
            space.used + space.reserved > self.cap / 100 * percent || space.free < reserve * reserves
        };
        let is_held = self.closed_until.is_some_and(|until| now < until);
        let intake = match self.intake {
            _ if is_past(95, 0) => Intake::Spent,
            Intake::Spent if is_past(90, 0) => Intake::Spent,
            _ if is_past(90, 1) => Intake::Closed,
            Intake::Closed | Intake::Spent if is_held || is_past(70, 2) => Intake::Closed,
            _ if is_past(70, 2) => Intake::Full,
            Intake::Full if is_past(60, 3) => Intake::Full,
            _ => Intake::Open,
        };
        if intake.is_closed() && !self.intake.is_closed() {
            let is_relapse = self.closed_until.is_some_and(|until| now < until + HOLD_MAX);
            self.hold = if is_relapse { (self.hold * 4).min(HOLD_MAX) } else { HOLD_MIN };
        }
        // The hold runs from when there is room again, since making room can take longer than the hold.
        if intake.is_closed() && is_past(70, 2) {
            self.closed_until = Some(now + self.hold);
        }
        self.intake = intake;
        intake
    }

    pub fn problem(&self, space: Space) -> Option<String> {
        let effect = match self.intake {
            Intake::Open => return None,
            Intake::Full => "takes no new ranges",
            Intake::Closed => "is handing its ranges to others",
            Intake::Spent => "refuses puts to the ranges that no other node has room for",
        };
        let [used, reserved, cap, free] =
            [space.used, space.reserved, self.cap, space.free].map(|bytes| ByteSize(bytes).display().si());
        Some(format!(
            "disk space is low ({used} used and {reserved} kept for compaction, of the {cap} allowed; {free} free), \
             so this node {effect}; free some space or raise --max-disk"
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GB: u64 = 1_000_000_000;

    fn using(percent: u64) -> Space {
        Space { used: GB / 100 * percent, free: 100 * GB, total: 200 * GB, ..Space::default() }
    }

    #[test]
    fn a_node_near_its_cap_declines_ranges_until_it_is_well_below() {
        let (mut policy, now) = (IntakePolicy::new(GB), Instant::now());
        let decisions = [65, 71, 69, 61, 59].map(|percent| policy.decide(now, using(percent)));
        assert_eq!(decisions, [Intake::Open, Intake::Full, Intake::Full, Intake::Full, Intake::Open]);
    }

    #[test]
    fn a_node_at_its_cap_stops_growing_until_it_has_shed_some() {
        let (mut policy, now) = (IntakePolicy::new(GB), Instant::now());
        let decisions = [94, 96, 91, 89].map(|percent| policy.decide(now, using(percent)));
        assert_eq!(decisions, [Intake::Closed, Intake::Spent, Intake::Spent, Intake::Closed]);
    }

    #[test]
    fn room_for_a_compaction_counts_against_the_cap() {
        let space = Space { reserved: GB / 4, ..using(71) };
        assert_eq!(IntakePolicy::new(GB).decide(Instant::now(), space), Intake::Spent);
    }

    #[test]
    fn a_filling_disk_closes_the_node_whatever_its_cap() {
        let space = Space { free: 100 << 20, ..using(1) };
        assert_eq!(IntakePolicy::new(GB).decide(Instant::now(), space), Intake::Closed);
    }

    #[test]
    fn a_node_that_overfills_again_and_again_tries_ever_more_rarely() {
        let (mut policy, start) = (IntakePolicy::new(GB), Instant::now());
        let (mut intake, mut openings) = (Intake::Closed, 0);
        for second in 0..24 * 3600 {
            let space = using(if intake == Intake::Closed { 0 } else { 95 });
            intake = policy.decide(start + Duration::from_secs(second), space);
            openings += u32::from(intake == Intake::Open);
        }
        assert_eq!(openings, 8);
    }
}
