//! Where an import notes how far it has got.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use anyhow::Context;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use super::ledger::Mark;
use super::{Job, Mode, SAVE_INTERVAL};
use crate::http::{Client, DOUBT_TIME};
use crate::progress::Progress;
use crate::{checkpoint, words};

/// Which records of the input are done.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Done {
    /// All before this.
    mark: Mark,
    /// And all before this, but for the gaps.
    #[serde(default)]
    read: Mark,
    #[serde(default)]
    gaps: BTreeSet<u64>,
}

impl Done {
    pub fn has(&self, record: Mark) -> bool {
        record.records < self.end() && !self.gaps.contains(&record.records)
    }

    pub fn count(&self) -> u64 {
        self.end() - self.gaps.len() as u64
    }

    fn end(&self) -> u64 {
        self.mark.records.max(self.read.records)
    }

    /// Whether an input that comes to this place, and perhaps ends there, can be the interrupted one.
    pub fn fits(&self, place: Mark, is_the_end: bool) -> bool {
        let agrees = |known: Mark| known.records != place.records || known == place;
        agrees(self.mark) && agrees(self.read) && !(is_the_end && place.records < self.end())
    }

    /// With the work of a later run. Should its input turn out to differ, the next run's comparison names those lines.
    pub fn and(&self, read: Mark, unstored: impl Iterator<Item = Mark>) -> Done {
        let mut gaps = unstored.filter(|&record| !self.has(record)).peekable();
        if read.records < self.end() {
            let unread = self.gaps.range(read.records..).copied();
            return Done { gaps: gaps.map(|gap| gap.records).chain(unread).collect(), ..*self };
        }
        Done { mark: *gaps.peek().unwrap_or(&read), read, gaps: gaps.map(|gap| gap.records).collect() }
    }
}

#[derive(Serialize, Deserialize)]
struct Saved {
    /// The ring, the options and the file's size and date. If any differs, the import starts over.
    job: String,
    #[serde(flatten)]
    done: Done,
    at: SystemTime,
    /// For how long after that the run's writes may be begun.
    #[serde(default = "doubt_time")]
    doubt: Duration,
}

fn doubt_time() -> Duration {
    DOUBT_TIME
}

pub struct Resume {
    path: PathBuf,
    job: String,
    pub start: Done,
}

impl Resume {
    /// `None` if there is nowhere to note progress. Returns once no write of an interrupted run can begin.
    pub async fn open(
        args: &Job,
        ring: &str,
        is_regular_file: bool,
        progress: &Progress,
    ) -> anyhow::Result<Option<Resume>> {
        let stamp = is_regular_file.then(|| fs::metadata(&args.file)).transpose()?;
        let stamp = stamp.map(|file| (file.len(), file.modified().ok()));
        if args.mode == Mode::Delete {
            return Ok(None);
        }
        let job = format!(
            "ring {ring}, file {stamp:?}, {:?}",
            (&args.input, args.mode, args.prefix.clone().unwrap_or_default())
        );
        let path = match &args.checkpoint {
            Some(path) => path.clone(),
            None if !is_regular_file => return Ok(None),
            None => match usual_path(&args.file, ring) {
                Ok(path) => path,
                Err(error) => {
                    progress.note(&format!("This import can't resume without --checkpoint: {error:#}"));
                    return Ok(None);
                }
            },
        };
        let mut resume = Resume { path, job, start: Done::default() };
        let saved: Option<Saved> = if args.restart {
            checkpoint::load_if_sound(&resume.path)?
        } else {
            checkpoint::load(&resume.path)?
        };
        if let Some(saved) = saved {
            if saved.job == resume.job && !args.restart {
                progress.note(&format!("Carrying on after {}.", words::count(saved.done.count(), "record")));
                resume.start = saved.done;
            } else if !args.restart {
                progress.note(
                    "Starting over: the file, the options or the ring differ from the interrupted import's.",
                );
            }
            // That run may have had other lines, which would then undo these.
            if let Some(left) = saved.doubt.checked_sub(saved.at.elapsed().unwrap_or_default()) {
                progress.note("Waiting until no write of the interrupted import can still begin.");
                tokio::time::sleep(left).await;
            }
        }
        Ok(Some(resume))
    }

    /// For a run that may yet be killed. Its `client` then sends only writes that the next run would outwait.
    pub fn save_running(&self, done: Done, client: &Client) -> anyhow::Result<()> {
        // With time to spare, so that writes need not wait for the next save.
        let doubt = client.longest_doubt().max(DOUBT_TIME) + 2 * SAVE_INTERVAL;
        let until = Instant::now() + doubt;
        self.save(done, doubt)?;
        client.allow_writes(until);
        Ok(())
    }

    pub fn save(&self, done: Done, doubt: Duration) -> anyhow::Result<()> {
        checkpoint::save(&self.path, &Saved { job: self.job.clone(), done, at: SystemTime::now(), doubt })
    }

    pub fn finish(&self) -> anyhow::Result<()> {
        checkpoint::remove(&self.path)
    }
}

/// In the user's own folder, since the input's may be read-only.
pub fn usual_path(file: &Path, ring: &str) -> anyhow::Result<PathBuf> {
    let folder =
        dirs::state_dir().or_else(dirs::data_local_dir).context("there is no home folder")?.join("ringkeep");
    fs::create_dir_all(&folder).with_context(|| format!("can't create {}", folder.display()))?;
    let name = xxh3_128(&[file.canonicalize()?.as_os_str().as_encoded_bytes(), ring.as_bytes()].concat());
    Ok(folder.join(format!("import-{name:032x}.json")))
}
