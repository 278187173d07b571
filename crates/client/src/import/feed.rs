//! Reads the input, reports bad lines, and passes records on.

use std::collections::HashSet;
use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, IsTerminal, Read, Seek, SeekFrom};
use std::os::fd::AsFd;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use bytes::Bytes;
use minicbor::{Decode, Encode};
use ringkeep_core::Since;
use ringkeep_json::FeedPlace;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::audit::Audit;
use super::extent::Extent;
use super::ledger::Mark;
use super::{Job, Mode, base};
use crate::backup::{COARSE_STRETCHES_MAX, Pinned, STRETCHES_MEMORY, Seam, Seen, is_vouched_for};
use crate::compression::{self, WINDOW_MAX, unpacked};
use crate::input::{Pair, Parsed, Reader};
use crate::progress::Progress;

/// A dump may have millions of records with no key.
const KEYLESS_NAMED_MAX: u64 = 3;
/// Ctrl-C ends a pipe's writer too, perhaps in the middle of a line. The interrupt must be seen before that end.
const PIPE_END_DELAY: Duration = Duration::from_millis(250);
const UNENDED: &str = "it has no line end, so the program that wrote to the pipe may have stopped in the middle of it; \
     if it is whole, import it with a line end, or from a file";
const NO_BASE: &str = "the input holds changes, and has no manifest to say what they build on; \
     import them by their file's name, with its manifest beside it";

/// Counts that the reading thread keeps up to date.
#[derive(Default)]
pub struct Tally {
    pub bytes: AtomicU64,
    pub records: AtomicU64,
    /// For a listing, how many millionths of the ring it has covered.
    pub listed: AtomicU64,
    pub bad_lines: AtomicU64,
    /// Rows that are stored as their quotes have them, though those may be stray ones.
    pub doubtful_rows: AtomicU64,
    pub skipped_lines: AtomicU64,
    pub keyless_lines: AtomicU64,
    /// Records that are not under `--prefix`.
    pub passed_over: AtomicU64,
    pub deletions: AtomicU64,
    /// Lines of changes that don't say what they replace.
    pub bare_changes: AtomicU64,
    pub is_incomplete: AtomicBool,
    /// The keys that a `revert` has written, once it has stopped.
    pub reverted: OnceLock<HashSet<Bytes>>,
}

pub struct Source {
    bytes: Box<dyn Read + Send>,
    /// Unknown for a pipe.
    pub size: Option<u64>,
    /// Whether another program writes it, and may stop at any byte.
    pub is_pipe: bool,
    /// What `bytes` reads, if no checksum vouches for that yet.
    unchecked: Option<File>,
    pub tally: Arc<Tally>,
    /// Should it be an export, nothing says that it is whole.
    pub may_end_early: bool,
    /// Whether to take it for such an export if it is empty.
    pub wants_lines: bool,
    /// Should it hold changes, nothing says what they build on.
    pub lacks_base: bool,
    /// Given for an export, whose keys don't repeat. It is in ID order, so read from the top even a long pile of it
    /// may have few ranges.
    seams: Option<(Pinned, Vec<Seam>)>,
}

impl Source {
    pub fn open(name: &Path) -> anyhow::Result<Source> {
        if name.as_os_str() == "-" {
            ensure!(!io::stdin().is_terminal(), "name a file to import, or pipe records in");
            let file = File::from(io::stdin().as_fd().try_clone_to_owned()?);
            return Ok(Source {
                is_pipe: !file.metadata()?.is_file(),
                unchecked: Some(file.try_clone()?),
                ..Source::piped(file)
            });
        }
        let file = File::open(name).with_context(|| format!("can't open {}", name.display()))?;
        let metadata = file.metadata()?;
        ensure!(!metadata.is_dir(), "{} is a folder; import its files one at a time", name.display());
        let size = metadata.is_file().then_some(metadata.len());
        Ok(Source {
            size,
            is_pipe: size.is_none(),
            unchecked: Some(file.try_clone()?),
            ..Source::piped(file)
        })
    }

    pub fn piped(bytes: impl Read + Send + 'static) -> Source {
        Source {
            bytes: Box::new(bytes),
            size: None,
            is_pipe: false,
            tally: Arc::default(),
            may_end_early: false,
            wants_lines: false,
            lacks_base: false,
            unchecked: None,
            seams: None,
        }
    }

    /// Reads the very bytes that were checked against a manifest.
    pub fn checked(file: Pinned, seams: &[Seam]) -> Source {
        let (size, whole) = (Some(file.len()), Source::piped(file.whole()));
        Source { size, seams: (!seams.is_empty()).then(|| (file, seams.into())), ..whole }
    }

    /// Tests compressed input before any of it is used. That of a pipe waits in a temporary file.
    fn check(&mut self) -> io::Result<()> {
        let Some(mut file) = self.unchecked.take() else { return Ok(()) };
        if !self.is_pipe {
            let start = file.stream_position()?;
            compression::check(file.try_clone()?)?;
            return file.seek(SeekFrom::Start(start)).map(drop);
        }
        let is_packed;
        (self.bytes, is_packed) = compression::open(file, WINDOW_MAX)?;
        if is_packed {
            let mut spool = tempfile::tempfile()
                .map_err(|error| io::Error::other(format!("TMPDIR takes no file: {error}")))?;
            zstd::stream::copy_encode(&mut self.bytes, &mut spool, 1)?;
            spool.rewind()?;
            self.bytes = Box::new(spool);
        }
        Ok(())
    }

    fn readers(mut self, job: &Job) -> anyhow::Result<VecDeque<(u64, Reader)>> {
        self.check().context("it can't be unpacked to its end, so none of it was used")?;
        let Some((file, seams)) = &self.seams else {
            return Ok([(0, Reader::new(self, &job.file, &job.input)?)].into());
        };
        let open = |(lines, stretch)| {
            let stretch = Source { tally: Arc::clone(&self.tally), ..Source::piped(stretch) };
            let text = unpacked(
                stretch,
                (STRETCHES_MEMORY / (seams.len() as u64 + 1)).min(WINDOW_MAX / COARSE_STRETCHES_MAX as u64),
            )?;
            Ok((lines, Reader::of_unpacked(text, &job.file, &job.input)?))
        };
        file.stretches(seams)?.into_iter().map(open).collect()
    }
}

impl Read for Source {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.bytes.read(buffer)?;
        self.tally.bytes.fetch_add(count as u64, Ordering::Relaxed);
        if count == 0 && !buffer.is_empty() && std::mem::take(&mut self.is_pipe) {
            std::thread::sleep(PIPE_END_DELAY);
        }
        Ok(count)
    }
}

/// A record as the input has it.
#[derive(Default, Encode, Decode)]
#[rustfmt::skip]
pub struct Row {
    #[cbor(n(0), with = "minicbor::bytes")] pub key: Vec<u8>,
    /// `None` deletes the key.
    #[cbor(n(1), with = "minicbor::bytes")] pub value: Option<Vec<u8>>,
    #[n(2)] pub is_set: bool,
    /// The line's own condition.
    #[n(3)] pub seen: Option<Seen>,
    #[n(4)] pub unwritten_since: Option<Since>,
    /// Whether it changes or deletes a record, by its own word.
    #[n(5)] pub is_replacement: bool,
    #[n(6)] pub line: u64,
    /// The place just before it.
    #[n(7)] pub mark: Mark,
}

pub struct Feed {
    /// They take turns. Each has the number of lines before its first.
    readers: VecDeque<(u64, Reader)>,
    tally: Arc<Tally>,
    progress: Progress,
    mode: Mode,
    is_pipe: bool,
    prefix: Bytes,
    /// The latest line's number, and those of its writes that have yet to be passed on.
    line: u64,
    writes: VecDeque<(Vec<u8>, Option<Vec<u8>>)>,
    /// The latest line's condition.
    seen: Option<Seen>,
    unwritten_since: Option<FeedPlace>,
    /// Whether it changes or deletes a record, by its own word.
    is_replacement: bool,
    /// Whether the latest line's value is a set.
    is_set: bool,
    may_end_early: bool,
    /// The file or pipe, if it may be an export and has had no line yet.
    silent_input: Option<File>,
    extent: Option<Extent>,
    key_prefix_len: usize,
    /// Until the first record has shown that this is no file of changes.
    lacks_base: bool,
    /// The place after the latest record.
    pub mark: Mark,
    pub audit: Audit,
    /// At the input's end: why it is no whole export.
    pub doubt: Option<String>,
}

impl Feed {
    pub fn new(source: Source, job: &Job, progress: Progress) -> anyhow::Result<Feed> {
        let tally = Arc::clone(&source.tally);
        let Source { is_pipe, may_end_early, lacks_base, .. } = source;
        let silent_input = source.unchecked.as_ref().filter(|_| source.wants_lines);
        let silent_input = silent_input.map(File::try_clone).transpose()?;
        let readers = source.readers(job).with_context(|| format!("can't read {}", job.file.display()))?;
        let (mode, prefix, audit) = (job.mode, job.prefix.clone().unwrap_or_default().0, Audit::new(job));
        Ok(Feed {
            readers,
            tally,
            progress,
            mode,
            is_pipe,
            prefix,
            line: 0,
            writes: VecDeque::new(),
            seen: None,
            unwritten_since: None,
            is_replacement: false,
            is_set: false,
            may_end_early,
            silent_input,
            extent: may_end_early.then(Extent::default),
            key_prefix_len: job.input.key_prefix.as_ref().map_or(0, String::len),
            lacks_base,
            mark: Mark::default(),
            audit,
            doubt: None,
        })
    }

    pub fn next(&mut self) -> anyhow::Result<Option<Row>> {
        loop {
            let Some((key, value)) = self.writes.pop_front() else {
                let Some((before, reader)) = self.readers.front_mut() else { return Ok(None) };
                let (before, next) = (*before, reader.next_line()?);
                let may_be_cut = self.is_pipe && reader.may_be_cut_short();
                self.silent_input.take_if(|_| reader.has_had_a_line());
                match next {
                    Some((line, _)) if may_be_cut => {
                        self.take_line(before + line, Parsed::Bad(UNENDED.into()));
                    }
                    Some((line, parsed)) => {
                        self.take_line(before + line, parsed);
                        self.readers.rotate_left(1);
                    }
                    None => {
                        let (fault, has_sums) = (reader.export_fault(), reader.has_sums());
                        self.readers.pop_front();
                        self.report_early_end(fault, has_sums);
                    }
                }
                continue;
            };
            if std::mem::take(&mut self.lacks_base) && self.tally.bare_changes.load(Ordering::Relaxed) > 0 {
                return Err(base::refusal(anyhow!(NO_BASE)));
            }
            self.extent = self.extent.take().and_then(|extent| extent.with(&key[self.key_prefix_len..]));
            let value = value.filter(|_| self.mode != Mode::Delete);
            if !key.starts_with(&self.prefix) || self.mode == Mode::IfAbsent && value.is_none() {
                self.tally.passed_over.fetch_add(1, Ordering::Relaxed);
                continue;
            }
            self.tally.deletions.fetch_add(value.is_none().into(), Ordering::Relaxed);
            let (line, mark, value_hash) = (self.line, self.mark, value.as_deref().map_or(0, xxh3_64));
            // Where values are collected, none gives way to another.
            self.audit.add(
                line,
                &key,
                if self.mode == Mode::Collect { 0 } else { value_hash },
                &self.progress,
            );
            // Checkpoints hold this hash, so it can't change between releases.
            let hash =
                xxh3_64_with_seed(value.as_deref().unwrap_or_default(), xxh3_64_with_seed(&key, mark.hash));
            self.mark = Mark { records: mark.records + 1, hash };
            self.tally.records.store(self.mark.records, Ordering::Relaxed);
            let Feed { is_set, is_replacement, .. } = *self;
            let (seen, place) = (self.seen.take(), self.unwritten_since.take());
            let unwritten_since = place.filter(|_| seen.is_some()).map(|place| place.0);
            return Ok(Some(Row { key, value, is_set, seen, unwritten_since, is_replacement, line, mark }));
        }
    }

    /// `fault` is what its marks show. Releases up to 0.4.1 wrote none, and none shows that later parts are missing.
    fn report_early_end(&mut self, fault: Option<String>, has_sums: bool) {
        let extent = self.extent.take().unwrap_or_default();
        let missing = extent.missing_share();
        let doubt = match (fault, missing) {
            _ if !self.may_end_early => return,
            (Some(fault), _) => format!("The input is an export that {fault}."),
            (_, Some(missing)) => format!(
                "The input is an export that ends after line {}, without the last {}% of the ring: it was cut short, or is \
                 a first part.",
                self.line,
                (missing * 1e4).ceil() / 100.0
            ),
            _ if !has_sums && extent.has_gap() => {
                "The input is an export with no keys in a stretch of the ring: lines or parts are missing."
                    .into()
            }
            _ if self.silent_input.as_ref().is_some_and(|input| !is_vouched_for(input)) => {
                "The input is empty, as an export is that was cut short at once.".into()
            }
            _ => return,
        };
        self.tally.is_incomplete.store(true, Ordering::Relaxed);
        self.progress.note(&format!(
            "{doubt} If that is meant, keep an export's manifest beside it, or pass --ignore-manifest."
        ));
        self.doubt = Some(doubt);
    }

    fn take_line(&mut self, line: u64, parsed: Parsed) {
        (self.line, self.seen, self.is_replacement, self.is_set) = (line, None, false, false);
        let (counter, named_max, verdict, why) = match parsed {
            Parsed::OfSet(inner) => {
                self.take_line(line, *inner);
                self.is_set = true;
                return;
            }
            Parsed::Deletion(_) | Parsed::Change { .. } if self.mode == Mode::Collect => {
                (&self.tally.bad_lines, u64::MAX, "is bad", "--collect takes no changes or deletions".into())
            }
            Parsed::Records(pairs) => {
                return self.writes.extend(pairs.into_iter().map(|Pair { key, value }| (key, Some(value))));
            }
            Parsed::Totals(Pair { key, value }) => {
                self.audit.note_oddity(
                    line,
                    &key,
                    "is in a row that looks like totals; if so, delete it",
                    &self.progress,
                );
                return self.writes.push_back((key, Some(value)));
            }
            Parsed::Title(Pair { key, value }) => {
                self.audit.note_oddity(
                    line,
                    &key,
                    "is alone in the first row, which may be a title; if so, delete it",
                    &self.progress,
                );
                return self.writes.push_back((key, Some(value)));
            }
            Parsed::Spanning(Pair { key, value }, last) => {
                self.tally.doubtful_rows.fetch_add(1, Ordering::Relaxed);
                self.progress.note(&format!(
                    "lines {line} to {last} are one row, by their quotes; if that is right, pass --trust-rows. If they are several, mend the quotes or pass --no-quotes"
                ));
                return self.writes.push_back((key, Some(value)));
            }
            Parsed::Change { seen: Some(Seen::AbsentSince(_)), .. } if self.mode == Mode::Delete => (
                &self.tally.skipped_lines,
                u64::MAX,
                "is skipped",
                "it applies only while its record is missing".into(),
            ),
            Parsed::Deletion(key) => return self.writes.push_back((key, None)),
            Parsed::Change { key, value, seen, place, is_addition } => {
                self.unwritten_since = place;
                self.is_replacement = !is_addition;
                // An undo file is meant to have lines dropped.
                self.extent.take_if(|_| seen.is_some());
                self.tally.bare_changes.fetch_add(seen.is_none().into(), Ordering::Relaxed);
                // Under `--if-absent`, all that matters is whether the record is missing now.
                self.seen = seen.filter(|_| self.mode != Mode::IfAbsent);
                return self.writes.push_back((key, value));
            }
            Parsed::Nothing => return,
            Parsed::Bad(why) => (&self.tally.bad_lines, u64::MAX, "is bad", why),
            Parsed::Skipped(why) => (&self.tally.skipped_lines, u64::MAX, "is skipped", why),
            Parsed::Keyless(why) => (&self.tally.keyless_lines, KEYLESS_NAMED_MAX, "is skipped", why),
        };
        if counter.fetch_add(1, Ordering::Relaxed) < named_max {
            self.progress.note(&format!("line {line} {verdict}: {why}"));
        }
    }
}
