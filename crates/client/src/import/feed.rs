//! Reads the input on its own thread, reports bad lines, and passes records on.

use std::fs::File;
use std::io::{self, IsTerminal, Read};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread::JoinHandle;

use anyhow::{Context, ensure};
use tokio::sync::mpsc;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::audit::Audit;
use super::ledger::{Entry, Mark, Trouble};
use crate::input::{InputOptions, Pair, Parsed, Reader};
use crate::progress::Progress;

/// With the record limit of 1 MiB, this bounds what waits between the two threads.
const QUEUED_RECORDS_MAX: usize = 64;

/// Counts that the reading thread keeps up to date.
#[derive(Default)]
pub struct Tally {
    pub bytes: AtomicU64,
    pub bad_lines: AtomicU64,
    pub skipped_lines: AtomicU64,
}

pub struct Source {
    bytes: Box<dyn Read + Send>,
    /// Unknown for a pipe.
    pub size: Option<u64>,
    pub tally: Arc<Tally>,
}

impl Source {
    pub fn open(name: &Path) -> anyhow::Result<Source> {
        let tally = Arc::default();
        if name.as_os_str() == "-" {
            ensure!(!io::stdin().is_terminal(), "name a file to import, or pipe records in");
            return Ok(Source { bytes: Box::new(io::stdin()), size: None, tally });
        }
        let file = File::open(name).with_context(|| format!("can't open {}", name.display()))?;
        let metadata = file.metadata()?;
        ensure!(!metadata.is_dir(), "{} is a folder; import its files one at a time", name.display());
        Ok(Source { bytes: Box::new(file), size: metadata.is_file().then_some(metadata.len()), tally })
    }
}

impl Read for Source {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.bytes.read(buffer)?;
        self.tally.bytes.fetch_add(count as u64, Ordering::Relaxed);
        Ok(count)
    }
}

pub struct Feed {
    reader: Reader,
    tally: Arc<Tally>,
    progress: Progress,
    mark: Mark,
    pub audit: Audit,
}

impl Feed {
    pub fn new(
        source: Source,
        name: &Path,
        options: &InputOptions,
        progress: Progress,
    ) -> anyhow::Result<Feed> {
        let tally = Arc::clone(&source.tally);
        let reader =
            Reader::new(source, name, options).with_context(|| format!("can't import {}", name.display()))?;
        Ok(Feed { reader, tally, progress, mark: Mark::default(), audit: Audit::new() })
    }

    pub fn next(&mut self) -> anyhow::Result<Option<Entry>> {
        while let Some((line, parsed)) = self.reader.next_line()? {
            let (counter, verdict, why) = match parsed {
                Parsed::Record(Pair { key, value }) => {
                    self.audit.add(line, &key, xxh3_64(&value), &self.progress);
                    let mark = self.mark;
                    let hash = xxh3_64_with_seed(&value, xxh3_64_with_seed(&key, mark.hash));
                    self.mark = Mark { records: mark.records + 1, hash };
                    let (key, value) = (key.into(), value.into());
                    return Ok(Some(Entry { key, value, line, mark, trouble: Trouble::default() }));
                }
                Parsed::Nothing => continue,
                Parsed::Bad(why) => (&self.tally.bad_lines, "is bad", why),
                Parsed::Skipped(why) => (&self.tally.skipped_lines, "is skipped", why),
            };
            counter.fetch_add(1, Ordering::Relaxed);
            self.progress.note(&format!("line {line} {verdict}: {why}"));
        }
        if self.mark.records == 0 {
            self.progress.note("The input holds no records.");
        }
        Ok(None)
    }

    /// Passes on the records after `start`, having checked that those before it are the ones stored.
    pub fn spawn(mut self, start: Mark) -> (mpsc::Receiver<anyhow::Result<Fed>>, JoinHandle<Audit>) {
        let (sender, receiver) = mpsc::channel(QUEUED_RECORDS_MAX);
        let reading = std::thread::spawn(move || {
            let mut feed = || {
                while self.mark.records < start.records && self.next()?.is_some() {}
                ensure!(
                    self.mark == start,
                    "this input does not begin like the one whose import was interrupted; pass --restart"
                );
                while let Some(entry) = self.next()? {
                    let after = self.mark;
                    if sender.blocking_send(Ok(Fed { entry, after })).is_err() {
                        break;
                    }
                }
                Ok(())
            };
            if let Err(error) = feed() {
                let _ = sender.blocking_send(Err(error));
            }
            self.audit
        });
        (receiver, reading)
    }
}

pub struct Fed {
    pub entry: Entry,
    pub after: Mark,
}
