//! Where an import notes how far it has got.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use anyhow::Context;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use super::ledger::Mark;
use super::{Job, Mode};
use crate::http::DOUBT_TIME;
use crate::{checkpoint, words};

#[derive(Serialize, Deserialize)]
struct Saved {
    /// The ring, the options and the file's size and date. If any differs, the import starts over.
    job: String,
    mark: Mark,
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
    pub start: Mark,
    /// Until when the interrupted run's last writes may land.
    pub doubt: Option<Instant>,
}

impl Resume {
    /// `None` if there is nowhere to note progress.
    pub fn open(args: &Job, ring: &str, is_regular_file: bool) -> anyhow::Result<Option<Resume>> {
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
                    words::note(&format!("This import can't resume without --checkpoint: {error:#}"));
                    return Ok(None);
                }
            },
        };
        let mut resume = Resume { path, job, start: Mark::default(), doubt: None };
        let saved: Option<Saved> = if args.restart {
            checkpoint::load_if_sound(&resume.path)?
        } else {
            checkpoint::load(&resume.path)?
        };
        if let Some(saved) = saved {
            let age = saved.at.elapsed().unwrap_or_default();
            resume.doubt = saved.doubt.checked_sub(age).map(|left| Instant::now() + left);
            if saved.job == resume.job && !args.restart {
                resume.start = saved.mark;
                words::note(&format!(
                    "Carrying on after {}, and writing again any of those that the ring no longer holds.",
                    words::count(saved.mark.records, "record")
                ));
            } else if !args.restart {
                words::note(
                    "Starting over: the file, the options or the ring differ from the interrupted import's.",
                );
            }
        }
        resume.save_running(resume.start, Duration::ZERO)?;
        Ok(Some(resume))
    }

    /// For a run that may yet be killed, with writes that stay in doubt for the `longest` time.
    pub fn save_running(&self, mark: Mark, longest: Duration) -> anyhow::Result<()> {
        let inherited = self.doubt.map_or(Duration::ZERO, |until| until - Instant::now());
        self.save(mark, longest.max(inherited).max(DOUBT_TIME))
    }

    pub fn save(&self, mark: Mark, doubt: Duration) -> anyhow::Result<()> {
        checkpoint::save(&self.path, &Saved { job: self.job.clone(), mark, at: SystemTime::now(), doubt })
    }

    pub fn finish(&self) -> anyhow::Result<()> {
        checkpoint::remove(&self.path)
    }
}

/// In the user's own folder, since the input's may be read-only.
fn usual_path(file: &Path, ring: &str) -> anyhow::Result<PathBuf> {
    let folder =
        dirs::state_dir().or_else(dirs::data_local_dir).context("there is no home folder")?.join("ringkeep");
    fs::create_dir_all(&folder).with_context(|| format!("can't create {}", folder.display()))?;
    let name = xxh3_128(&[file.canonicalize()?.as_os_str().as_encoded_bytes(), ring.as_bytes()].concat());
    Ok(folder.join(format!("import-{name:032x}.json")))
}
