//! The store, with one thread that syncs batches and one that looks after it.

mod chain;
mod engine;
mod salvage;
mod scrub;
mod space;
#[cfg(test)]
mod tests;
mod upkeep;

use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, mpsc as std_mpsc};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use fjall::AbstractTree;
use ringkeep_core::{Batch, StoreError};
use tokio::sync::mpsc;

pub use engine::{Engine, Writer};
pub use salvage::{damaged_path, remove_if_present, set_aside};
use scrub::Scrub;
use space::Meter;
pub use space::{DISK_CAP_MIN, IntakePolicy, Space};
use upkeep::{Gauges, Upkeep};

use crate::trim;

/// With less than this, a reopened store would fail again at its first flush.
const FREE_BYTES_MIN: u64 = 4 << 20;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Fault {
    /// What is stored is wrong, and will stay so.
    #[error("stored data is damaged: {0}")]
    Damaged(String),
    /// The disk refused, and may work later.
    #[error("the disk failed: {0}")]
    Failed(String),
}

impl From<Fault> for StoreError {
    fn from(fault: Fault) -> StoreError {
        match fault {
            Fault::Damaged(what) => StoreError::Damaged(what),
            Fault::Failed(what) => StoreError::Unreadable(what),
        }
    }
}

impl From<StoreError> for Fault {
    fn from(error: StoreError) -> Fault {
        match error {
            StoreError::Damaged(what) => Fault::Damaged(what),
            StoreError::Unreadable(what) => Fault::Failed(what),
        }
    }
}

#[derive(Debug)]
pub enum DiskEvent {
    /// The batch is on the disk, and took this long.
    Synced(Duration),
    Measured(Space),
    Fault(Fault),
}

/// Opens the store at `path`, or creates it. Nothing is written before it is known to be whole.
pub fn open(path: &Path, is_after_fault: bool) -> Result<(Engine, Writer), Fault> {
    if is_after_fault {
        let space = Space::measure(path.parent().unwrap_or(path));
        if space.map_err(|error| Fault::Failed(error.to_string()))?.free < FREE_BYTES_MIN {
            return Err(Fault::Failed("it is full".into()));
        }
    }
    // A boot that is stopped leaves its opening running, and the next must not make the same store beside it.
    static CREATING: Mutex<()> = Mutex::new(());
    let turn = CREATING.lock();
    if !path.try_exists()? {
        // Whatever goes wrong with the new store, it must not displace the damaged one.
        salvage::create(path).map_err(|(Fault::Damaged(what) | Fault::Failed(what))| Fault::Failed(what))?;
    }
    drop(turn);
    let engine = Engine::open(path)?;
    let mut writer = Writer::new(engine.clone())?;
    if is_after_fault {
        // A compaction that meets damage reports only that it failed.
        Scrub::new(&engine).step(&engine, u64::MAX)?;
        writer.commit([])?;
        // After a failed sync the journal may be right in the page cache alone, so write its rows anew.
        engine.flush()?;
    }
    Ok((engine, writer))
}

pub struct Disk {
    pub events: mpsc::Receiver<DiskEvent>,
    batches: std_mpsc::SyncSender<Batch>,
    /// Dropping this stops the upkeep.
    stop: std_mpsc::Sender<()>,
    threads: [JoinHandle<()>; 2],
    gauges: Arc<Gauges>,
}

impl Disk {
    pub fn start(engine: Engine, writer: Writer, cap: u64) -> io::Result<Disk> {
        let (report, events) = mpsc::channel(4);
        let (batches, queued) = std_mpsc::sync_channel(1);
        let (stop, stopped) = std_mpsc::channel();
        let removals = AtomicU64::new(engine.rows.tree.tombstone_count());
        let gauges = Arc::new(Gauges { removals, record_bytes: AtomicU64::new(u64::MAX) });
        let writer_gauges = Arc::clone(&gauges);
        let meter = Meter::new(engine.clone(), cap);
        let (upkeep, report_upkeep) = (Upkeep::new(engine, Arc::clone(&gauges), cap), report.clone());
        let spawn = |name: &str| thread::Builder::new().name(name.into());
        let threads = [
            spawn("sync")
                .spawn(move || write_batches(writer, meter, &queued, &writer_gauges.removals, &report))?,
            spawn("upkeep").spawn(move || keep_up(upkeep, &stopped, &report_upkeep))?,
        ];
        Ok(Disk { events, batches, stop, threads, gauges })
    }

    pub fn note_record_bytes(&self, bytes: u64) {
        self.gauges.record_bytes.store(bytes, Ordering::Relaxed);
    }

    /// One batch at a time: the next may follow its [`DiskEvent::Synced`].
    pub fn commit(&self, batch: Batch) {
        // A writer that has gone has reported its fault.
        let _ = self.batches.send(batch);
    }

    /// Blocks until the disk has answered all that was asked of it.
    pub fn close(self) {
        drop((self.events, self.batches, self.stop));
        for thread in self.threads {
            thread.join().expect("a storage thread panicked");
        }
    }
}

fn write_batches(
    mut writer: Writer,
    mut meter: Meter,
    batches: &std_mpsc::Receiver<Batch>,
    removals: &AtomicU64,
    report: &mpsc::Sender<DiskEvent>,
) {
    for batch in batches {
        let started = Instant::now();
        if let Err(fault) = writer.commit(batch.iter()) {
            let _ = report.blocking_send(DiskEvent::Fault(fault));
            return;
        }
        let _ = report.blocking_send(DiskEvent::Synced(started.elapsed()));
        if let Some(space) = meter.note(&batch) {
            let _ = report.blocking_send(DiskEvent::Measured(space));
        }
        removals.fetch_add(batch.values().filter(|value| value.is_none()).count() as u64, Ordering::Relaxed);
        trim::now_and_then();
    }
}

fn keep_up(mut upkeep: Upkeep, stopped: &std_mpsc::Receiver<()>, report: &mpsc::Sender<DiskEvent>) {
    while report.blocking_send(upkeep.step().map_or_else(DiskEvent::Fault, DiskEvent::Measured)).is_ok()
        && stopped.recv_timeout(upkeep::INTERVAL) == Err(std_mpsc::RecvTimeoutError::Timeout)
    {}
}
