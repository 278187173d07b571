//! Background care of the store: measuring it, scrubbing it, and giving back the room of deleted rows.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use super::Fault;
use super::engine::Engine;
use super::scrub::Scrub;
use super::space::Space;
use crate::trim;

pub const INTERVAL: Duration = Duration::from_secs(2);
const SCRUB_BYTES_A_STEP: u64 = 4 << 20;
/// After a pass the scrub rests long enough to average this many bytes a second: a gigabyte in three hours.
const SCRUB_RATE: u64 = 100_000;
const SCRUB_REST_MAX: Duration = Duration::from_secs(7 * 24 * 3600);
/// A step in which more than this is written is part of a burst.
const BUSY_BYTES: u64 = 16 << 10;
/// The end of a burst this large is worth a flush. Flushing at every lull would rewrite a level every few minutes.
const BURST_BYTES: u64 = 64 << 10;
const REMOVALS_MIN: u64 = 256;
const REMOVED_BYTES_MIN: u64 = 16 << 20;

/// What other threads tell the upkeep.
pub struct Gauges {
    /// Rows that the writer has removed since the last compaction.
    pub removals: AtomicU64,
    /// What the records take now. `u64::MAX` until the core has said.
    pub record_bytes: AtomicU64,
}

/// One is done at each step. A list ends with a flush, which frees what the chores before it made obsolete.
enum Chore {
    Flush,
    Compact,
}

pub struct Upkeep {
    engine: Engine,
    gauges: Arc<Gauges>,
    /// The most that the records have taken since the last compaction.
    record_bytes_peak: u64,
    removals_seen: u64,
    cap: u64,
    scrub: Option<Scrub>,
    scrubbed_at: Option<Instant>,
    memtable_bytes: u64,
    burst_bytes: u64,
    chores: &'static [Chore],
}

impl Upkeep {
    pub fn new(engine: Engine, gauges: Arc<Gauges>, cap: u64) -> Upkeep {
        Upkeep {
            // An earlier run may have stopped before it compacted.
            record_bytes_peak: engine.rows.disk_space() / 2,
            engine,
            gauges,
            removals_seen: 0,
            cap,
            scrub: None,
            scrubbed_at: None,
            memtable_bytes: 0,
            burst_bytes: 0,
            chores: &[],
        }
    }

    pub fn step(&mut self) -> Result<Space, Fault> {
        // Writes to an unlinked journal succeed, and would be acknowledged.
        if !self.engine.path.join("witness").try_exists()? {
            return Err(Fault::Damaged("the store's files were removed".into()));
        }
        self.engine.check_health()?;
        let space = Space::of_store(&self.engine)?;
        self.scrub()?;
        self.tidy(space)?;
        if self.chores.is_empty() {
            trim::now_and_then();
        } else {
            trim::now();
        }
        Ok(space)
    }

    fn scrub(&mut self) -> Result<(), Fault> {
        let rest = Duration::from_secs(self.engine.rows.disk_space() / SCRUB_RATE).min(SCRUB_REST_MAX);
        if self.scrub.is_none() && self.scrubbed_at.is_none_or(|at| at.elapsed() >= rest) {
            self.scrub = Some(Scrub::new(&self.engine));
        }
        if let Some(scrub) = &mut self.scrub
            && scrub.step(&self.engine, SCRUB_BYTES_A_STEP)?
        {
            (self.scrub, self.scrubbed_at) = (None, Some(Instant::now()));
        }
        Ok(())
    }

    /// A compaction writes all that remains before it frees anything. So it waits until a run of removals has
    /// ended, and until there is room for what remains.
    fn is_compaction_due(&mut self, space: Space) -> bool {
        let removals = self.gauges.removals.load(Ordering::Relaxed);
        let has_paused =
            removals.abs_diff(std::mem::replace(&mut self.removals_seen, removals)) < REMOVALS_MIN;
        // The count takes in each removal, and the row that it hides.
        let rows = (self.engine.rows.approximate_len() as u64).saturating_sub(removals).max(1);
        let share = rows.saturating_sub(removals) as f64 / rows as f64;
        let remaining = (self.engine.rows.disk_space() as f64 * share) as u64;
        let room = space.free.min(self.cap.saturating_sub(space.used).max(self.cap / 20));
        let has_lost_rows = removals > (rows / 4).max(REMOVALS_MIN) && remaining < room;
        // A few long records can be most of the bytes.
        let bytes = self.gauges.record_bytes.load(Ordering::Relaxed);
        if bytes != u64::MAX {
            self.record_bytes_peak = self.record_bytes_peak.max(bytes);
        }
        let has_lost_bytes = self.record_bytes_peak.saturating_sub(bytes)
            > (bytes / 3).max(REMOVED_BYTES_MIN)
            && bytes < room / 2;
        has_paused && (has_lost_rows || has_lost_bytes)
    }

    fn tidy(&mut self, space: Space) -> Result<(), Fault> {
        let before = std::mem::replace(&mut self.memtable_bytes, self.engine.memtable_bytes());
        if self.chores.is_empty() {
            let change = before.abs_diff(self.memtable_bytes);
            if self.is_compaction_due(space) {
                self.gauges.removals.store(0, Ordering::Relaxed);
                self.record_bytes_peak = 0;
                self.chores = &[Chore::Flush, Chore::Compact, Chore::Flush];
            } else if change > BUSY_BYTES {
                self.burst_bytes += change;
            } else if std::mem::take(&mut self.burst_bytes) > BURST_BYTES {
                self.chores = &[Chore::Flush, Chore::Flush];
            }
        }
        let rows = &self.engine.rows;
        if rows.sealed_memtable_count() == 0 && self.engine.db.active_compactions() == 0 {
            match self.chores.split_off_first() {
                Some(Chore::Flush) => self.engine.flush()?,
                Some(Chore::Compact) => {
                    // It only saves room, so a lack of room for it is no reason to stop the node.
                    if let Err(fault @ Fault::Damaged(_)) = rows.major_compact().map_err(Fault::from) {
                        return Err(fault);
                    }
                }
                None => {}
            }
        }
        Ok(())
    }
}
