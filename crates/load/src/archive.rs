//! Histories in files and on streams.
//!
//! One is a header line and then frames, the first of which is the data set. A frame is a little-endian
//! `u32` length, then postcard's encoding, gzipped.

use std::collections::HashSet;
use std::fs::File;
use std::io::{BufReader, Read, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use rayon::slice::ParallelSliceMut;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::clock::{Micros, SECOND};
use crate::dataset::{Dataset, Key, mix};
use crate::history::{Action, Failure, History, Outcome, Record};
use crate::load::Plan;
use crate::workload::Intent;

const HEADER: &[u8] = b"ringkeep-history 1\n";
const BATCH_RECORDS_MAX: usize = 1 << 16;
const FRAME_LEN_MAX: u64 = 1 << 26;
/// How long a generator may have lived on after the last of its records that were saved.
const UNSAVED_MAX: Micros = 10 * SECOND;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Frame {
    /// Comes before the records of open-loop load.
    Plan(Plan),
    Records(Vec<Record>),
    /// Every request of the plan that was sent has its record.
    End,
    /// Only the records of these keys follow.
    Shard(Shard),
}

/// One of several even shares of the keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shard {
    pub index: u64,
    pub count: u64,
}

impl Shard {
    pub const ALL: Shard = Shard { index: 0, count: 1 };

    pub fn holds(self, key: Key) -> bool {
        mix(&[key]).checked_rem(self.count) == Some(self.index)
    }
}

pub struct Writer<W>(W);

impl<W: Write> Writer<W> {
    pub fn new(mut sink: W, dataset: &Dataset) -> Result<Writer<W>> {
        sink.write_all(HEADER)?;
        write_frame(&mut sink, dataset)?;
        Ok(Writer(sink))
    }

    pub fn write(&mut self, frame: &Frame) -> Result<()> {
        write_frame(&mut self.0, frame)
    }

    pub fn write_records(&mut self, records: &[Record]) -> Result<()> {
        records.chunks(BATCH_RECORDS_MAX).try_for_each(|batch| self.write(&Frame::Records(batch.to_vec())))
    }
}

impl Writer<File> {
    /// Refuses a file that exists, since it may be the only record of a run.
    pub fn create(path: &Path, dataset: &Dataset) -> Result<Writer<File>> {
        let file = File::create_new(path).with_context(|| format!("cannot create {}", path.display()))?;
        Writer::new(file, dataset)
    }
}

pub struct Reader<R> {
    pub dataset: Dataset,
    /// Whether the input ended in the middle of a frame.
    pub torn: bool,
    source: R,
}

impl<R: Read> Reader<R> {
    pub fn new(mut source: R) -> Result<Reader<R>> {
        ensure!(
            read_up_to(&mut source, HEADER.len() as u64)? == HEADER,
            "not a history in this version's format"
        );
        let dataset = read_frame(&mut source, &mut false)?.context("the history ends before its data set")?;
        Ok(Reader { dataset, torn: false, source })
    }

    pub fn next_frame(&mut self) -> Result<Option<Frame>> {
        read_frame(&mut self.source, &mut self.torn)
    }
}

pub(crate) fn write_frame(sink: &mut impl Write, item: &impl Serialize) -> Result<()> {
    let mut encoder = GzEncoder::new(Vec::new(), Compression::new(3));
    encoder.write_all(&postcard::to_stdvec(item)?)?;
    let body = encoder.finish()?;
    Ok(sink.write_all(&[&(body.len() as u32).to_le_bytes()[..], &body].concat())?)
}

pub(crate) fn read_frame<T: DeserializeOwned>(source: &mut impl Read, torn: &mut bool) -> Result<Option<T>> {
    let prefix = read_up_to(source, 4)?;
    *torn = !prefix.is_empty();
    let Some(len) = prefix.first_chunk().map(|len| u64::from(u32::from_le_bytes(*len))) else {
        return Ok(None);
    };
    ensure!(len <= FRAME_LEN_MAX, "a frame is damaged");
    let body = read_up_to(source, len)?;
    *torn = (body.len() as u64) < len;
    if *torn {
        return Ok(None);
    }
    let plain = read_up_to(&mut GzDecoder::new(&body[..]), FRAME_LEN_MAX).context("a frame is damaged")?;
    postcard::from_bytes(&plain).map(Some).context("a frame is damaged")
}

fn read_up_to(source: &mut impl Read, len: u64) -> std::io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    source.take(len).read_to_end(&mut bytes)?;
    Ok(bytes)
}

pub fn save(history: &History, path: &Path) -> Result<()> {
    let save = || Writer::new(File::create(path)?, &history.dataset)?.write_records(&history.records);
    save().with_context(|| format!("cannot write {}", path.display()))
}

/// The files of one run, put together. A record that was sent to a collector twice counts once.
pub struct Archive {
    pub history: History,
    /// How many generators' plans were found.
    pub generators: usize,
    /// Plans whose records stop short, as when a machine is lost.
    pub unfinished: Vec<(Plan, Shard)>,
}

impl Archive {
    /// A folder stands for every file in it.
    pub fn load(paths: &[PathBuf]) -> Result<Archive> {
        let mut history = None;
        let (mut begun, mut ended) = (Vec::new(), Vec::new());
        for path in list_files(paths)? {
            let read =
                read_file(&path, &mut history).with_context(|| format!("cannot read {}", path.display()))?;
            if let Some((plan, is_ended)) = read {
                if is_ended { &mut ended } else { &mut begun }.push(plan);
            }
        }
        let mut history = history.context("no history files were given")?;
        history.records.par_sort_unstable();
        history.records.dedup();
        let generators: HashSet<u16> = begun.iter().chain(&ended).map(|(plan, _)| plan.generator).collect();
        let mut unfinished = Vec::new();
        for plan in begun {
            if !ended.contains(&plan) && !unfinished.contains(&plan) {
                unfinished.push(plan);
            }
        }
        Ok(Archive { history, generators: generators.len(), unfinished })
    }

    /// Adds, with unknown outcomes, the writes that lost generators may have sent without leaving a record.
    /// Other clients may have read those. Returns how many.
    pub fn presume_lost_writes(&mut self) -> usize {
        let before = self.history.records.len();
        for (plan, shard) in &self.unfinished {
            let lost = lost_writes(&self.history, plan, *shard);
            self.history.records.extend(lost);
        }
        self.history.records.len() - before
    }
}

pub(crate) fn list_files(paths: &[PathBuf]) -> Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for path in paths {
        if path.is_dir() {
            for entry in path.read_dir().with_context(|| format!("cannot read {}", path.display()))? {
                files.push(entry?.path());
            }
        } else {
            files.push(path.clone());
        }
    }
    Ok(files)
}

/// Returns the file's plan, if it has one, and whether that ended.
fn read_file(path: &Path, history: &mut Option<History>) -> Result<Option<((Plan, Shard), bool)>> {
    let mut reader = Reader::new(BufReader::new(File::open(path)?))?;
    let history = history.get_or_insert_with(|| History::new(reader.dataset));
    if history.dataset != reader.dataset {
        bail!("it is from another run: {:?}, not {:?}", reader.dataset, history.dataset);
    }
    let (mut plan, mut shard, mut ended) = (None, Shard::ALL, false);
    while let Some(frame) = reader.next_frame()? {
        match frame {
            Frame::Plan(found) => plan = Some(found),
            Frame::Shard(found) => shard = found,
            Frame::Records(records) => history.records.extend(records),
            Frame::End => ended = true,
        }
    }
    ensure!(plan.is_some() || !reader.torn, "its last frame is cut short");
    Ok(plan.map(|plan| ((plan, shard), ended)))
}

fn lost_writes(history: &History, plan: &Plan, shard: Shard) -> Vec<Record> {
    let Plan { generator, start, end, timeout, .. } = *plan;
    let own =
        || history.records.iter().filter(|r| r.generator == generator && (start..end).contains(&r.due()));
    let last = own().map(Record::done).max().unwrap_or(start);
    // A swap is two requests in a row, and each may take the whole timeout.
    let window = last.saturating_sub(2 * timeout + UNSAVED_MAX)..last + UNSAVED_MAX;
    let name = |key, action, due| match action {
        Action::Put(write) | Action::PutIfAbsent(write) | Action::PutIfValue { write, .. } => (key, write),
        Action::Get | Action::AgedGet { .. } | Action::Delete => (key, due),
    };
    let recorded: HashSet<_> =
        own().filter(|r| !r.is_get()).map(|r| name(r.key, r.action, r.due())).collect();
    (0..plan.threads)
        .flat_map(|thread| plan.schedule(&history.dataset, thread).take_while(|(due, _)| *due < window.end))
        .filter(|(due, request)| window.contains(due) && shard.holds(request.key))
        .filter_map(|(sent, request)| {
            let action = match request.intent {
                Intent::Get => return None,
                Intent::Delete => Action::Delete,
                Intent::Put(write) | Intent::Create(write) | Intent::Swap(write) => Action::Put(write),
            };
            let (key, outcome) = (request.key, Outcome::Failed(Failure::Disconnected));
            let record = Record {
                key,
                action,
                outcome,
                sent,
                late: 0,
                took: 0,
                entry: 0,
                generator,
                entry_killed: true,
            };
            (!recorded.contains(&name(key, action, sent))).then_some(record)
        })
        .collect()
}
