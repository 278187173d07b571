//! Commits batches.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::journal::{Batch, Journal, PAGE};
use crate::key::Key;
use crate::witness::{COPY_LEN_MAX, Witness};
use crate::{Error, Result};

/// Zeros written ahead of short batches. A sync within them changes no metadata, so it is one write to the device
/// instead of three.
static ZEROS: [u8; 64 * PAGE] = [0; 64 * PAGE];
const SHORT_BATCH: usize = ZEROS.len() / 4;
const KEPT_BUFFER_MAX: usize = 256 << 10;

/// The end of the newest journal.
pub(crate) struct Tail {
    journal: Arc<Journal>,
    zeroed_to: u64,
    last_batch: u64,
    /// After a failed write nobody knows what the file holds.
    failure: Option<Error>,
}

impl Tail {
    pub fn new(journal: Arc<Journal>, last_batch: u64) -> Tail {
        Tail { journal, zeroed_to: 0, last_batch, failure: None }
    }

    pub fn last_synced(&self) -> Result<u64> {
        self.failure.clone().map_or(Ok(self.last_batch), Err)
    }

    /// Goes on in a new journal.
    pub fn switch_to(&mut self, journal: Arc<Journal>) -> Result<()> {
        self.failure.clone().map_or(Ok(()), Err)?;
        *self = Tail::new(journal, self.last_batch);
        Ok(())
    }

    pub fn append<'a>(
        &mut self,
        batch: &mut Batch,
        rows: impl Iterator<Item = (Key, Option<&'a [u8]>)>,
    ) -> Result<()> {
        self.encode(batch, rows)?;
        self.commit(batch)
    }

    fn encode<'a>(
        &self,
        batch: &mut Batch,
        rows: impl Iterator<Item = (Key, Option<&'a [u8]>)>,
    ) -> Result<()> {
        self.failure.clone().map_or(Ok(()), Err)?;
        (batch.number, batch.offset) = (self.last_batch + 1, self.journal.index.read().len);
        batch.encode(self.journal.file.name.salt, rows);
        Ok(())
    }

    fn commit(&mut self, batch: &Batch) -> Result<()> {
        self.write(batch).inspect_err(|error| self.failure = Some(error.clone()))?;
        self.last_batch = batch.number;
        self.journal.apply(batch);
        Ok(())
    }

    fn write(&mut self, batch: &Batch) -> Result<()> {
        if batch.end() > u32::MAX.into() {
            return Err(Error::Failed("the journal is too long".into()));
        }
        let file = &self.journal.file.file;
        file.append(&batch.bytes)?;
        if batch.end() > self.zeroed_to && batch.bytes.len() <= SHORT_BATCH {
            file.write(batch.end(), &ZEROS)?;
            self.zeroed_to = batch.end() + ZEROS.len() as u64;
        }
        Ok(file.sync()?)
    }
}

pub struct Writer {
    pub(crate) tail: Arc<Mutex<Tail>>,
    witness: Witness,
    buffer: Batch,
    slow_sync: Duration,
    /// The quicker of the last commit's two.
    last_sync: Duration,
}

fn timed(sync: impl FnOnce() -> Result<()>) -> Result<Duration> {
    let began = Instant::now();
    sync().map(|()| began.elapsed())
}

impl Writer {
    pub(crate) fn new(tail: Arc<Mutex<Tail>>, witness: Witness, slow_sync: Duration) -> Writer {
        Writer { tail, witness, buffer: Batch::default(), slow_sync, last_sync: Duration::ZERO }
    }

    /// Writes or (`None`) removes all the rows or none, and syncs them. Readers see no row before it is synced.
    /// If they are sorted, a salvage can tell which keys damage may have hit.
    pub fn commit<'a>(&mut self, rows: impl IntoIterator<Item = (Key, Option<&'a [u8]>)>) -> Result<()> {
        let (mut tail, witness) = (self.tail.lock(), &self.witness);
        tail.encode(&mut self.buffer, rows.into_iter())?;
        let batch = &self.buffer;
        // A full disk may have no room for the copy.
        let has_copy = self.last_sync >= self.slow_sync
            && batch.bytes.len() <= COPY_LEN_MAX
            && witness.write_copy(batch.number, batch.values(tail.journal.file.name.salt)).is_ok();
        self.last_sync = thread::scope(|scope| {
            let sync_witness = || timed(|| witness.sync());
            let beside = has_copy.then(|| thread::Builder::new().spawn_scoped(scope, sync_witness));
            let journal_time = timed(move || tail.commit(batch))?;
            let witness_time = match beside {
                Some(Ok(thread)) => thread.join().expect("a sync does not panic"),
                _ => witness.write_number(batch.number).and_then(|()| sync_witness()),
            };
            witness_time.map(|time| time.min(journal_time))
        })?;
        if self.buffer.bytes.len() < self.buffer.bytes.capacity() / 8 {
            self.buffer.bytes.shrink_to(KEPT_BUFFER_MAX);
        }
        Ok(())
    }
}
