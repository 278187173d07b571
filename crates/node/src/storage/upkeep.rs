//! Background care of the store: flushing, merging, cleaning, measuring and scrubbing it.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use bytes::Bytes;
use ringkeep_core::{Row, Table, Wipe};
use ringkeep_store::{Erasure, Keeper, Progress, Reader, Scrub, Usage};
use tokio::sync::mpsc;

use super::forgetting::{Forgetting, Terms};
use super::meter::Meter;
use super::space::Space;
use super::wiping::Chosen;
use super::{DiskEvent, Result, to_core};
use crate::trim;

const INTERVAL: Duration = Duration::from_secs(2);
/// A folder that little was written to is walked this often, for files that others have added or removed.
const IDLE_WALK_INTERVAL: Duration = Duration::from_secs(30);
/// A walk is a hundred system calls, and a journal's file grows by no less than this.
const UNWALKED_MAX: u64 = 256 << 10;
const SCRUB_BYTES_A_STEP: u64 = 4 << 20;
/// After a pass the scrub rests long enough to average this many bytes a second: a gigabyte in three hours.
const SCRUB_RATE: u64 = 100_000;
const SCRUB_REST_MIN: Duration = Duration::from_secs(10);
const SCRUB_REST_MAX: Duration = Duration::from_secs(7 * 24 * 3600);
/// An interval in which more than this is written or removed is part of a burst.
const BUSY_BYTES: u64 = 16 << 10;
/// The end of a burst this large is worth a flush, which frees the journal's index and what the burst removed.
const BURST_BYTES: u64 = 64 << 10;

/// What other threads tell the upkeep.
#[derive(Default)]
pub struct Gauges {
    /// The bytes of the values that were written since the upkeep last looked.
    pub written: AtomicU64,
    /// What the records take now.
    pub record_bytes: AtomicU64,
    /// A batch lacks room. The upkeep lets it go once there is none left to free.
    pub is_batch_waiting: AtomicBool,
    pub terms: Mutex<Terms>,
    pub wipes: Mutex<VecDeque<Wipe>>,
}

impl Gauges {
    /// Returns the bytes of the values. Cached and drafted rows are not among the records' bytes, and a removal doesn't
    /// say how long its row was. So any such removal counts as a burst.
    pub fn note_written<'a>(&self, rows: impl IntoIterator<Item = (&'a Row, &'a Option<Bytes>)>) -> u64 {
        let (mut len, mut frees_unseen) = (0, false);
        for (row, value) in rows {
            len += value.as_ref().map_or(0, |value| value.len() as u64);
            frees_unseen |= matches!(row.table, Table::Cache | Table::Drafts) && value.is_none();
        }
        self.written.fetch_add(len + u64::from(frees_unseen) * (BURST_BYTES + 1), Ordering::Relaxed);
        len
    }
}

pub struct Upkeep {
    keeper: Keeper,
    reader: Reader,
    meter: Arc<Meter>,
    space: Space,
    /// The store as it was at the last walk of the folder.
    walked: Usage,
    /// And when its files were last found to be there.
    listed: Usage,
    walk_at: Instant,
    gauges: Arc<Gauges>,
    record_bytes: u64,
    burst_bytes: u64,
    is_quiet: bool,
    scrub: Scrub,
    scrub_at: Instant,
    forgetting: Forgetting,
    wiping: Option<(Erasure, Chosen)>,
    /// It has yet to go to the damaged stores.
    wiped: Option<Chosen>,
}

impl Upkeep {
    pub fn new(keeper: Keeper, reader: Reader, meter: Arc<Meter>, gauges: Arc<Gauges>) -> Upkeep {
        let (scrub, scrub_at) = (Scrub::default(), Instant::now());
        Upkeep {
            forgetting: Forgetting::new(keeper.clean_as_of(), Instant::now()),
            wiping: None,
            wiped: None,
            keeper,
            reader,
            meter,
            space: Space::default(),
            walked: Usage::default(),
            listed: Usage::default(),
            walk_at: Instant::now(),
            gauges,
            record_bytes: 0,
            burst_bytes: 0,
            is_quiet: false,
            scrub,
            scrub_at,
        }
    }

    /// Until the first fault, or until nobody is left to nudge it.
    pub fn run(mut self, nudges: &Receiver<()>, report: &mpsc::Sender<DiskEvent>) {
        let mut review_at = Instant::now();
        let fault = loop {
            if Instant::now() >= review_at {
                match self.review() {
                    Ok(space) => _ = report.blocking_send(DiskEvent::Measured(space)),
                    Err(fault) => break fault,
                }
                review_at = Instant::now() + INTERVAL;
            }
            let is_batch_waiting = self.gauges.is_batch_waiting.load(Ordering::SeqCst);
            let wait = match self.work() {
                Ok(true) => Duration::ZERO,
                Ok(false) if is_batch_waiting => {
                    self.gauges.is_batch_waiting.store(false, Ordering::SeqCst);
                    Duration::ZERO
                }
                Ok(false) => review_at.saturating_duration_since(Instant::now()),
                Err(fault) => break fault,
            };
            if let Some(chosen) = self.wiped.take()
                && let Err(fault) = self.wipe_damaged_stores(chosen, report.clone())
            {
                break fault;
            }
            if nudges.recv_timeout(wait) == Err(RecvTimeoutError::Disconnected) {
                return;
            }
        };
        let _ = report.blocking_send(DiskEvent::Fault(to_core(fault)));
    }

    /// Takes one step of flushing, cleaning or merging, if any is due.
    pub fn work(&mut self) -> Result<bool> {
        let terms = *self.gauges.terms.lock().unwrap_or_else(PoisonError::into_inner);
        let has_worked = self.keeper.flush_if_due()?
            || self.wipe(terms)?
            || self.forgetting.work(&mut self.keeper, self.walked.table_bytes, terms, Instant::now())?
            || self.keeper.merge_if_due(self.is_quiet)?;
        if has_worked {
            // What the next step needs has changed.
            self.space = self.meter.measure()?;
        }
        Ok(has_worked)
    }

    /// An order's steps follow each other at once.
    fn wipe(&mut self, terms: Terms) -> Result<bool> {
        if self.wiping.is_none() {
            let wipe = self.gauges.wipes.lock().unwrap_or_else(PoisonError::into_inner).pop_front();
            self.wiping = wipe.map(Chosen::new).map(|chosen| (chosen.erasure(terms.may_wipe), chosen));
        }
        let Some((erasure, _)) = &mut self.wiping else { return Ok(false) };
        let progress = erasure.step(&mut self.keeper, SCRUB_BYTES_A_STEP)?;
        self.wiped = self.wiping.take_if(|_| progress == Progress::Done).map(|(_, chosen)| chosen);
        Ok(progress != Progress::Waiting)
    }

    /// On a thread of its own, as no flush may wait for that long.
    fn wipe_damaged_stores(&self, chosen: Chosen, report: mpsc::Sender<DiskEvent>) -> Result<()> {
        let data = self.meter.data.clone();
        let wipe = move || {
            report.blocking_send(DiskEvent::Wiped(chosen.wipe.number, chosen.wipe_damaged_stores(&data)))
        };
        Ok(std::thread::Builder::new().name("wipe".into()).spawn(wipe).map(drop)?)
    }

    pub fn review(&mut self) -> Result<Space> {
        self.keeper.close_retired()?;
        self.follow_bursts()?;
        let usage = self.reader.usage();
        let must_walk = usage.table_bytes != self.walked.table_bytes
            || usage.journal_bytes.abs_diff(self.walked.journal_bytes) >= UNWALKED_MAX
            || Instant::now() >= self.walk_at
            || self.meter.has_changed_since(self.space)?;
        if std::mem::replace(&mut self.listed, usage) != usage || must_walk {
            self.keeper.check_files_exist()?;
        }
        if must_walk {
            self.space = self.meter.measure()?;
            self.walked = usage;
            self.walk_at = Instant::now() + IDLE_WALK_INTERVAL;
        }
        if Instant::now() >= self.scrub_at && self.scrub.step(&self.keeper, SCRUB_BYTES_A_STEP)? {
            let rest = Duration::from_secs((usage.table_bytes + usage.journal_bytes) / SCRUB_RATE);
            (self.scrub, self.scrub_at) =
                (Scrub::default(), Instant::now() + rest.clamp(SCRUB_REST_MIN, SCRUB_REST_MAX));
        }
        trim::now_and_then();
        Ok(self.space)
    }

    fn follow_bursts(&mut self) -> Result<()> {
        let before =
            std::mem::replace(&mut self.record_bytes, self.gauges.record_bytes.load(Ordering::Relaxed));
        let change =
            self.gauges.written.swap(0, Ordering::Relaxed) + before.saturating_sub(self.record_bytes);
        self.is_quiet = change <= BUSY_BYTES;
        if !self.is_quiet {
            self.burst_bytes += change;
        } else if std::mem::take(&mut self.burst_bytes) > BURST_BYTES {
            self.keeper.flush()?;
            trim::now();
        }
        Ok(())
    }
}
