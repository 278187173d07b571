//! How much room is left, and whether the node should take ranges.

use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};

use bytesize::ByteSize;
use ringkeep_core::Intake;

/// Journals, and the room to flush them, can take half of this.
pub const DISK_CAP_MIN: u64 = 256 << 20;
/// The most that is always left free for other programs. A small disk keeps a fortieth.
const MARGIN_MAX: u64 = 256 << 20;
const HOLD_MIN: Duration = Duration::from_secs(10);
const HOLD_MAX: Duration = Duration::from_secs(24 * 3600);

#[derive(Clone, Copy, Debug, Default)]
pub struct Space {
    /// Blocks in use by the data folder.
    pub used: u64,
    /// What it may grow by with no further write, since a compaction frees old tables only after writing new ones.
    pub reserved: u64,
    /// The part of that which the reserve's file holds already, and so is in `used` too.
    pub held: u64,
    pub free: u64,
    pub total: u64,
    /// The disk refuses even an empty file, as when it has no inode left.
    pub lacks_files: bool,
    /// The data folder is no longer at its path.
    pub is_displaced: bool,
}

impl Space {
    /// With only `free` and `total`.
    pub fn of_disk(folder: &Path) -> io::Result<Space> {
        let disk = rustix::fs::statvfs(folder)?;
        Ok(Space {
            free: disk.f_bavail * disk.f_frsize,
            total: disk.f_blocks * disk.f_frsize,
            ..Space::default()
        })
    }

    pub fn margin(self) -> u64 {
        (self.total / 40).min(MARGIN_MAX)
    }

    fn left_of_share(self, cap: u64, percent: u64) -> Option<u64> {
        (cap / 100 * percent).checked_sub(self.used - self.held + self.reserved)
    }

    fn left_over_margins(self, margins: u64) -> Option<u64> {
        let kept = self.reserved.saturating_sub(self.held) + self.margin() * margins;
        self.free.checked_sub(kept).filter(|_| !self.lacks_files)
    }

    fn is_past(self, cap: u64, percent: u64, margins: u64) -> bool {
        self.left_of_share(cap, percent).and(self.left_over_margins(margins)).is_none()
    }

    /// What the data folder could come to, whatever it holds now.
    fn room(self, cap: u64) -> u64 {
        (self.used + self.free).saturating_sub(self.margin() * 2).min(cap)
    }

    /// Whether a node that refuses puts would go on doing so.
    pub fn is_cramped(self, cap: u64) -> bool {
        self.is_past(cap, 90, 2)
    }
}

/// Files that vanish meanwhile count for nothing. Nor do blocks past a file's end, which XFS lends to a growing
/// file and takes back when room is short.
pub fn blocks_used(folder: &Path) -> u64 {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    entries
        .filter_map(|entry| {
            let file = entry.metadata().ok()?;
            Some(match file.is_dir() {
                true => blocks_used(&entry.path()),
                false => (file.blocks() * 512).min(file.len().next_multiple_of(file.blksize().max(1))),
            })
        })
        .sum()
}

/// Decides the node's [`Intake`] from its room.
///
/// Shedding frees the very room whose lack caused it, so thresholds alone would take and shed the same ranges
/// for ever. Each time that the node closes, it stays closed four times as long, unless other programs give it room.
pub struct IntakePolicy {
    cap: u64,
    intake: Intake,
    /// When it was last both closed and short of room.
    short_at: Option<Instant>,
    hold: Duration,
    room_at_closing: u64,
}

impl IntakePolicy {
    pub fn new(cap: u64) -> IntakePolicy {
        IntakePolicy { cap, intake: Intake::Open, short_at: None, hold: HOLD_MIN, room_at_closing: cap }
    }

    pub fn decide(&mut self, now: Instant, space: Space) -> Intake {
        let is_past = |percent, margins| space.is_past(self.cap, percent, margins);
        if space.room(self.cap) > self.room_at_closing.saturating_add(self.room_at_closing / 10) {
            self.hold = HOLD_MIN;
        }
        let is_held = self.short_at.is_some_and(|at| now < at + self.hold);
        let intake = match self.intake {
            _ if is_past(95, 1) => Intake::Spent,
            Intake::Spent if space.is_cramped(self.cap) => Intake::Spent,
            _ if space.is_cramped(self.cap) => Intake::Closed,
            Intake::Closed | Intake::Spent if is_held || is_past(70, 4) => Intake::Closed,
            _ if is_past(70, 4) => Intake::Full,
            Intake::Full if is_past(60, 6) => Intake::Full,
            _ => Intake::Open,
        };
        if intake.is_closed() && !self.intake.is_closed() {
            let is_relapse = self.short_at.is_some_and(|at| now < at + self.hold + HOLD_MAX);
            self.hold = if is_relapse { (self.hold * 4).min(HOLD_MAX) } else { HOLD_MIN };
            self.room_at_closing = space.room(self.cap);
        }
        // The hold runs from when there is room again, since making room can take longer than the hold.
        if intake.is_closed() && is_past(70, 4) {
            self.short_at = Some(now);
        }
        self.intake = intake;
        intake
    }

    /// What would make the node close, less what journals and merges take as that is written.
    pub fn room_for_copies(&self, space: Space) -> u64 {
        let left = space.left_of_share(self.cap, 90).min(space.left_over_margins(2)).unwrap_or(0);
        left - (left / 3).min(DISK_CAP_MIN / 2 + left / 32)
    }

    /// It ends well before the node is full, as deleted rows take room until they are merged.
    pub fn has_room_for_cache(&self, space: Space) -> bool {
        !space.is_past(self.cap, 50, 8)
    }

    pub fn problem(&self, space: Space) -> Option<String> {
        let effect = match self.intake {
            Intake::Open => return None,
            Intake::Full => "takes no new ranges",
            Intake::Closed => "takes no ranges, and hands over any that it has",
            Intake::Spent => "is full, and refuses puts to the ranges that no other node has room for",
        };
        if space.lacks_files && space.free > space.margin() {
            return Some(format!(
                "the disk has no inode left, so this node {effect}; delete some files on it"
            ));
        }
        let [used, reserved, cap, free] =
            [space.used, space.reserved, self.cap, space.free].map(|bytes| ByteSize(bytes).display().si());
        Some(format!(
            "disk space is low ({used} used of the {cap} allowed, which must leave {reserved} for compaction; {free} free), \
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
    fn a_cache_goes_before_the_node_is_full() {
        let mut policy = IntakePolicy::new(GB);
        assert!(policy.has_room_for_cache(using(49)));
        for space in [using(51), Space { free: 2 * GB, ..using(20) }] {
            assert!(
                !policy.has_room_for_cache(space) && policy.decide(Instant::now(), space) == Intake::Open
            );
        }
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
    fn a_filling_disk_closes_the_node_and_then_refuses_puts_whatever_its_cap() {
        let decide = |free: u64, held: u64| {
            let space = Space { free: free << 20, reserved: 100 << 20, held: held << 20, ..using(20) };
            IntakePolicy::new(GB).decide(Instant::now(), space)
        };
        let decisions =
            [decide(1100, 100), decide(600, 100), decide(300, 100), decide(300, 0), decide(100, 100)];
        assert_eq!(decisions, [Intake::Open, Intake::Full, Intake::Closed, Intake::Spent, Intake::Spent]);
    }

    #[test]
    fn a_node_that_overfills_again_and_again_tries_ever_more_rarely() {
        // The first fills its cap, and the second its disk. Other programs' files come and go meanwhile.
        for (cap, filled, disk) in [(GB, GB / 100 * 95, 100 * GB), (1000 * GB, 100 * GB, 100 * GB)] {
            let (mut policy, start) = (IntakePolicy::new(cap), Instant::now());
            let (mut intake, mut openings) = (Intake::Closed, 0);
            for second in 0..24 * 3600 {
                let (used, freed) = if intake.is_closed() { (0, second % 5 * GB) } else { (filled, 0) };
                let space = Space { used, free: disk - used + freed, ..using(0) };
                intake = policy.decide(start + Duration::from_secs(second), space);
                openings += u32::from(intake == Intake::Open);
            }
            assert_eq!(openings, 8);
        }
    }

    #[test]
    fn a_disk_that_another_program_filled_again_and_again_takes_ranges_soon_after_it_has_room() {
        let (mut policy, mut now) = (IntakePolicy::new(GB), Instant::now());
        for _ in 0..7 {
            now += Duration::from_secs(23 * 3600);
            assert_eq!(policy.decide(now, using(20)), Intake::Open);
            assert_eq!(policy.decide(now, Space { free: 0, ..using(20) }), Intake::Spent);
        }
        assert_eq!(policy.decide(now + HOLD_MIN / 2, using(20)), Intake::Closed);
        assert_eq!(policy.decide(now + HOLD_MIN, using(20)), Intake::Open);
    }
}
