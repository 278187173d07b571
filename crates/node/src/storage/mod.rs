//! The store, with one thread that syncs batches and one that looks after it.

mod damaged;
mod engine;
mod fetcher;
mod filling;
mod folders;
mod forgetting;
mod format1;
mod meter;
mod opening;
mod space;
#[cfg(test)]
mod tests;
mod upkeep;
mod wiping;

use std::io;
use std::sync::atomic::Ordering;
use std::sync::{Arc, PoisonError, mpsc as std_mpsc};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use ringkeep_core::{Batch, Fetch, StoreError, Wipe, Wiped};
use ringkeep_store::{Reader, Store, Writer};
use tokio::sync::mpsc;

pub use damaged::{
    Contents, DAMAGED, damaged_stores, discard_salvaged, earlier_stores, may_be_removed, set_aside,
};
pub use engine::{Engine, commit, to_core};
use fetcher::Fetcher;
pub use folders::place;
use meter::Meter;
pub use meter::reserve_in;
pub use opening::{UpgradeRoom, exists, open, prepare_upgrade};
pub use space::{DISK_CAP_MIN, IntakePolicy, Space};
use upkeep::{Gauges, Upkeep};

use crate::pinned::Pinned;
use crate::trim;

/// Writes wait for the upkeep once the journal has this many percent of its limits.
const JOURNAL_FILL_MAX: u64 = 200;
/// The ballast is looked at once this much has been written, as a look costs a third of a short batch.
const UNWATCHED_MAX: u64 = 64 << 10;
const BATCH_OVERHEAD: u64 = 4 << 10;
const ROW_OVERHEAD: u64 = 32;
const EVENTS_MAX: usize = 128;
const ROOM_POLL: Duration = Duration::from_millis(2);
const BUSY_REPORT_GAP: Duration = Duration::from_millis(250);

type Result<T> = std::result::Result<T, ringkeep_store::Error>;

#[derive(Debug)]
pub enum DiskEvent {
    /// The batch is on the disk, and took this long.
    Synced(Duration),
    /// The batch waits for a flush or a merge, which has got further.
    Busy,
    Fetched(Fetch),
    Measured(Space),
    /// With the number of the [`Wipe`].
    Wiped(u64, Wiped),
    Fault(StoreError),
}

pub struct Disk {
    pub events: mpsc::Receiver<DiskEvent>,
    batches: std_mpsc::SyncSender<Batch>,
    threads: [JoinHandle<()>; 2],
    fetcher: Fetcher,
    gauges: Arc<Gauges>,
    nudge: std_mpsc::SyncSender<()>,
}

impl Disk {
    pub fn start(store: Store, data: Pinned, cap: u64) -> io::Result<Disk> {
        let Store { reader, writer, keeper } = store;
        let (report, events) = mpsc::channel(EVENTS_MAX);
        let (batches, queued) = std_mpsc::sync_channel(1);
        let (nudge, nudges) = std_mpsc::sync_channel(1);
        let gauges = Arc::<Gauges>::default();
        let meter = Arc::new(Meter::new(reader.clone(), data, cap));
        let upkeep = Upkeep::new(keeper, reader.clone(), Arc::clone(&meter), Arc::clone(&gauges));
        let engine = Engine(reader.clone());
        let syncer = Syncer {
            writer,
            reader,
            meter,
            gauges: Arc::clone(&gauges),
            nudge: nudge.clone(),
            report: report.clone(),
        };
        let upkeep_report = report.clone();
        let spawn = |name: &str| thread::Builder::new().name(name.into());
        let threads = [
            spawn("sync").spawn(move || syncer.run(queued))?,
            spawn("upkeep").spawn(move || upkeep.run(&nudges, &upkeep_report))?,
        ];
        Ok(Disk { events, batches, threads, fetcher: Fetcher::new(engine, report), gauges, nudge })
    }

    pub fn note_record_bytes(&self, bytes: u64) {
        self.gauges.record_bytes.store(bytes, Ordering::Relaxed);
    }

    pub fn wipe(&self, wipe: Wipe) {
        self.gauges.wipes.lock().unwrap_or_else(PoisonError::into_inner).push_back(wipe);
        let _ = self.nudge.try_send(());
    }

    /// `in_step_at` is since 1970. Without it, the last one stands.
    pub fn set_terms(&self, in_step_at: Option<Duration>, is_past_switch: bool) {
        let mut terms = self.gauges.terms.lock().unwrap_or_else(PoisonError::into_inner);
        terms.in_step_at = in_step_at.map(|at| at.as_secs()).or(terms.in_step_at);
        terms.may_wipe = is_past_switch;
    }

    /// One batch at a time: the next may follow its [`DiskEvent::Synced`].
    pub fn commit(&self, batch: Batch) {
        // A writer that has gone has reported its fault.
        let _ = self.batches.send(batch);
    }

    pub fn fetch(&self, fetch: Fetch) {
        self.fetcher.fetch(fetch);
    }

    /// Blocks until the disk has answered all that was asked of it.
    pub fn close(self) {
        drop((self.events, self.batches, self.nudge));
        for thread in self.threads {
            thread.join().expect("a storage thread panicked");
        }
    }
}

struct Syncer {
    writer: Writer,
    reader: Reader,
    meter: Arc<Meter>,
    gauges: Arc<Gauges>,
    /// Wakes the upkeep, which ends when this is dropped.
    nudge: std_mpsc::SyncSender<()>,
    report: mpsc::Sender<DiskEvent>,
}

impl Syncer {
    /// Replaced rows take room until they are merged, so writes that outran the merges would fill the disk.
    fn wait_for_upkeep(&self, batch_len: u64) {
        let lacks_room = || !self.meter.has_room_for(batch_len);
        self.gauges.is_batch_waiting.store(lacks_room(), Ordering::SeqCst);
        let awaits_room = || lacks_room() && self.gauges.is_batch_waiting.load(Ordering::SeqCst);
        let (mut rows_moved, mut report_at) = (0, Instant::now());
        while (self.reader.journal_fill() >= JOURNAL_FILL_MAX || awaits_room()) && !self.report.is_closed() {
            let _ = self.nudge.try_send(());
            thread::sleep(ROOM_POLL);
            if Instant::now() >= report_at && self.reader.rows_moved() != rows_moved {
                (rows_moved, report_at) = (self.reader.rows_moved(), Instant::now() + BUSY_REPORT_GAP);
                let _ = self.report.blocking_send(DiskEvent::Busy);
            }
        }
    }

    fn run(mut self, batches: std_mpsc::Receiver<Batch>) {
        let (mut unmeasured, mut unwatched, mut ballast) = (0, 0, self.meter.reserve.ballast());
        for batch in batches {
            let started = Instant::now();
            let values = batch.values().map(|value| value.as_ref().map_or(0, |value| value.len() as u64));
            let stored_len = BATCH_OVERHEAD + values.map(|len| len + ROW_OVERHEAD).sum::<u64>();
            self.wait_for_upkeep(stored_len);
            if let Err(fault) = commit(&mut self.writer, batch.iter()) {
                let _ = self.report.blocking_send(DiskEvent::Fault(to_core(fault)));
                return;
            }
            let _ = self.report.blocking_send(DiskEvent::Synced(started.elapsed()));
            self.meter.note_committed(stored_len);
            let len = self.gauges.note_written(batch.iter());
            (unmeasured, unwatched) = (unmeasured + len, unwatched + len + BATCH_OVERHEAD);
            let ballast_before = ballast;
            if unwatched >= UNWATCHED_MAX {
                (unwatched, ballast) = (0, self.meter.reserve.ballast());
            }
            // The upkeep reports a disk that can't be measured.
            if (unmeasured >= self.meter.interval() || ballast < ballast_before)
                && let Ok(space) = self.meter.measure()
            {
                unmeasured = 0;
                let _ = self.report.blocking_send(DiskEvent::Measured(space));
            }
            if self.reader.journal_fill() >= 100 {
                let _ = self.nudge.try_send(());
            }
            trim::now_and_then();
        }
    }
}
