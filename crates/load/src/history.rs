//! What clients sent and got, and its form in a file or on a stream.
//!
//! A file is a header line, the data set, and then batches of records. The data set and each batch are
//! frames: a little-endian `u32` length, then postcard's encoding, gzipped.

use std::fs::File;
use std::io::{self, BufReader, BufWriter, Read, Write};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::clock::Micros;
use crate::dataset::{Dataset, Key, WriteId};

const HEADER: &[u8] = b"ringkeep-history 1\n";
const BATCH_RECORDS_MAX: usize = 1 << 16;
const FRAME_LEN_MAX: u64 = 1 << 24;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    Get,
    Put(WriteId),
    Delete,
    PutIfAbsent(WriteId),
    PutIfValue { expected: WriteId, write: WriteId },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Found(WriteId),
    Absent,
    /// A get returned bytes that nobody wrote to this key.
    Garbled,
    Applied,
    ConditionFailed,
    Failed(Failure),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Failure {
    /// 503 or `-TRYAGAIN`.
    Refused,
    /// 504 or `-UNKNOWN`.
    Unknown,
    /// No answer came, although the node's deadline had long passed.
    TimedOut,
    Disconnected,
    /// No node was ready, or the connection could not be made.
    Unreachable,
    /// The generator had too many requests in flight to send this one.
    Shed,
    /// An answer that the interface does not allow.
    Unexpected,
}

impl Failure {
    pub fn may_have_applied(self) -> bool {
        !matches!(self, Failure::Refused | Failure::Unreachable | Failure::Shed)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub key: Key,
    pub action: Action,
    pub outcome: Outcome,
    pub sent: Micros,
    /// Microseconds from when the request was due until it was sent.
    pub late: u32,
    /// Microseconds from when it was sent until its outcome.
    pub took: u32,
    /// The entry node's HTTP port, whichever protocol was used.
    pub entry: u16,
    pub generator: u16,
    /// It failed, and its entry node had been killed on purpose.
    pub entry_killed: bool,
}

impl Record {
    pub fn due(&self) -> Micros {
        self.sent.saturating_sub(self.late.into())
    }

    pub fn done(&self) -> Micros {
        self.sent.saturating_add(self.took.into())
    }

    /// From when it was due.
    pub fn wait(&self) -> Micros {
        self.done() - self.due()
    }

    pub fn is_get(&self) -> bool {
        self.action == Action::Get
    }

    pub fn failure(&self) -> Option<Failure> {
        match self.outcome {
            Outcome::Failed(failure) => Some(failure),
            _ => None,
        }
    }
}

/// Records in any order, of a data set whose preloading ended before them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct History {
    pub dataset: Dataset,
    pub records: Vec<Record>,
}

impl History {
    pub fn new(dataset: Dataset) -> History {
        History { dataset, records: Vec::new() }
    }

    pub fn extend(&mut self, other: History) {
        assert_eq!(self.dataset, other.dataset, "histories of different data sets");
        self.records.extend(other.records);
    }

    /// Every key that a write was sent for.
    pub fn keys_written(&self) -> Vec<Key> {
        let mut keys: Vec<Key> = self.records.iter().filter(|r| !r.is_get()).map(|r| r.key).collect();
        keys.sort_unstable();
        keys.dedup();
        keys
    }

    /// Every key that was preloaded or written.
    pub fn keys_held(&self) -> Vec<Key> {
        let new = self.keys_written().into_iter().filter(|&key| key >= self.dataset.keys);
        (0..self.dataset.keys).chain(new).collect()
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        let save = || Writer::new(BufWriter::new(File::create(path)?), &self.dataset)?.write(&self.records);
        save().with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn load(path: &Path) -> Result<History> {
        let load = || {
            let mut reader = Reader::new(BufReader::new(File::open(path)?))?;
            let mut history = History::new(reader.dataset);
            while let Some(batch) = reader.next_batch()? {
                history.records.extend(batch);
            }
            anyhow::Ok(history)
        };
        load().with_context(|| format!("cannot read {}", path.display()))
    }
}

pub struct Writer<W>(W);

impl<W: Write> Writer<W> {
    pub fn new(mut sink: W, dataset: &Dataset) -> Result<Writer<W>> {
        sink.write_all(HEADER)?;
        write_frame(&mut sink, dataset)?;
        Ok(Writer(sink))
    }

    pub fn write(&mut self, records: &[Record]) -> Result<()> {
        for batch in records.chunks(BATCH_RECORDS_MAX) {
            write_frame(&mut self.0, batch)?;
        }
        Ok(self.0.flush()?)
    }
}

pub struct Reader<R> {
    pub dataset: Dataset,
    source: R,
}

impl<R: Read> Reader<R> {
    pub fn new(mut source: R) -> Result<Reader<R>> {
        let mut header = Vec::new();
        source.by_ref().take(HEADER.len() as u64).read_to_end(&mut header)?;
        ensure!(header == HEADER, "not a history in this version's format");
        let dataset = read_frame(&mut source)?.context("the history ends before its data set")?;
        Ok(Reader { dataset, source })
    }

    pub fn next_batch(&mut self) -> Result<Option<Vec<Record>>> {
        read_frame(&mut self.source)
    }
}

fn write_frame<T: Serialize + ?Sized>(sink: &mut impl Write, item: &T) -> Result<()> {
    let mut encoder = GzEncoder::new(Vec::new(), Compression::fast());
    encoder.write_all(&postcard::to_stdvec(item)?)?;
    let body = encoder.finish()?;
    Ok(sink.write_all(&[&(body.len() as u32).to_le_bytes()[..], &body].concat())?)
}

fn read_frame<T: DeserializeOwned>(source: &mut impl Read) -> Result<Option<T>> {
    let mut len = [0; 4];
    match source.read_exact(&mut len) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => return Ok(None),
        other => other?,
    }
    let len = u32::from_le_bytes(len);
    ensure!(u64::from(len) <= FRAME_LEN_MAX, "a frame is damaged");
    let mut body = vec![0; len as usize];
    source.read_exact(&mut body).context("the last frame is cut short")?;
    let mut plain = Vec::new();
    GzDecoder::new(&body[..]).take(FRAME_LEN_MAX).read_to_end(&mut plain).context("a frame is damaged")?;
    Ok(Some(postcard::from_bytes(&plain).context("a frame is damaged")?))
}
