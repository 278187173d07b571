//! An export's file, which gets its name only once it is complete.

use std::fs::{self, File};
use std::io::{self, BufReader, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, bail, ensure};
use indicatif::{HumanBytes, HumanDuration};
use ringkeep_json::RingId;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::backup::{Counts, Manifest, Seam, dependents};
use crate::{checkpoint, words};

/// An export may always have stood still for this long, and a longer one for as long as it has run. Past that,
/// its first records are too old to pass for part of today's backup.
const IDLE_ALLOWED: Duration = Duration::from_secs(3600);

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Safeguards {
    /// Start over, even if an interrupted export could carry on
    #[arg(long, requires = "out")]
    restart: bool,
    /// Carry on with an interrupted export, however long ago it stopped
    #[arg(long, requires = "out", conflicts_with = "restart")]
    resume: bool,
    /// Replace FILE even with an export that is empty, or under half its size
    #[arg(long, requires = "out")]
    allow_shrink: bool,
    /// Replace FILE even if files of changes build on it, which can then never be restored
    #[arg(long, requires = "out")]
    allow_orphans: bool,
}

impl Safeguards {
    fn check_dependents(self, name: &Path) -> anyhow::Result<()> {
        if self.allow_orphans {
            return Ok(());
        }
        let dependents: Vec<_> =
            dependents::of(name)?.iter().map(|file| file.display().to_string()).collect();
        ensure!(
            dependents.is_empty(),
            "{} was kept: the changes in {} can't be restored without it. Choose another --out, or if they are \
             no longer wanted, delete them or pass --allow-orphans",
            name.display(),
            dependents.join(" and ")
        );
        Ok(())
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Position {
    /// The last ID written, if any.
    pub through: Option<RingId>,
    pub records: u64,
    pub bytes: u64,
    #[serde(default)]
    pub counts: Counts,
    #[serde(default)]
    pub seams: Vec<Seam>,
}

#[derive(Serialize, Deserialize)]
struct Saved {
    /// Which ring and which part, so that two exports never mix in one file.
    job: String,
    position: Position,
    /// Missing in the files of release 0.1.0.
    began: Option<SystemTime>,
    #[serde(default)]
    worked: Duration,
    /// Of the bytes before `position`. Missing in the files of release 0.2.0.
    sha256: Option<String>,
}

impl Saved {
    fn idle_time(&self, last_written: SystemTime) -> Duration {
        let since = |time: SystemTime| time.elapsed().unwrap_or_default();
        since(last_written).max(self.began.map(since).unwrap_or_default().saturating_sub(self.worked))
    }
}

pub struct Output {
    file: File,
    name: PathBuf,
    job: String,
    safeguards: Safeguards,
    pub began: SystemTime,
    /// By earlier runs.
    worked: Duration,
    opened: Instant,
}

fn partial(name: &Path) -> PathBuf {
    name.with_added_extension("partial")
}

fn progress(name: &Path) -> PathBuf {
    name.with_added_extension("progress")
}

fn hex(hash: &Sha256) -> String {
    format!("{:x}", hash.clone().finalize())
}

impl Output {
    /// Gives `hash` what an interrupted run has written.
    pub fn open(
        name: &Path,
        job: String,
        safeguards: Safeguards,
        hash: &mut Sha256,
    ) -> anyhow::Result<(Output, Position)> {
        ensure!(
            fs::metadata(name).map_or(true, |existing| existing.is_file()),
            "--out {} is not a regular file; leave --out off to write to standard output",
            name.display()
        );
        safeguards.check_dependents(name)?;
        let path = partial(name);
        let file = File::options()
            .create(true)
            .read(true)
            .write(true)
            .truncate(false)
            .open(&path)
            .with_context(|| format!("can't write {}", path.display()))?;
        file.try_lock().with_context(|| format!("is another export writing {}?", path.display()))?;

        let (length, last_written) = (file.metadata()?.len(), file.metadata()?.modified()?);
        let mut saved = if safeguards.restart || length == 0 {
            None
        } else {
            checkpoint::load::<Saved>(&progress(name))?
        };
        let is_stale = |saved: &mut Saved| saved.idle_time(last_written) > saved.worked.max(IDLE_ALLOWED);
        if let Some(stale) = saved.take_if(|saved| !safeguards.resume && is_stale(saved)) {
            let idle = HumanDuration(stale.idle_time(last_written));
            words::note(&format!("Starting over: the interrupted export has stood still for {idle}."));
        }
        let (began, worked) = saved.as_ref().map_or((SystemTime::now(), Duration::ZERO), |saved| {
            (saved.began.unwrap_or(last_written), saved.worked)
        });
        let expected = saved.as_ref().and_then(|saved| saved.sha256.clone());
        let position = match saved {
            None => {
                checkpoint::remove(&progress(name))?;
                Position::default()
            }
            Some(saved) => {
                let path = path.display();
                ensure!(
                    saved.job == job,
                    "{path} is another export ({}); pass --restart, or another --out",
                    saved.job
                );
                ensure!(saved.position.bytes <= length, "{path} has been cut short; pass --restart");
                saved.position
            }
        };
        file.set_len(position.bytes)?;
        io::copy(&mut BufReader::with_capacity(1 << 20, &file), hash)?;
        let is_intact = expected.is_none_or(|expected| expected == hex(hash));
        ensure!(is_intact, "{} is damaged; pass --restart", path.display());
        let opened = Instant::now();
        Ok((Output { file, name: name.into(), job, safeguards, began, worked, opened }, position))
    }

    pub fn folder(&self) -> PathBuf {
        checkpoint::folder_of(&self.name).into()
    }

    pub fn write(&mut self, bytes: &[u8]) -> anyhow::Result<()> {
        self.file.write_all(bytes).with_context(|| format!("can't write {}", partial(&self.name).display()))
    }

    pub fn save(&self, position: &Position, hash: &Sha256) -> anyhow::Result<()> {
        self.file.sync_data()?;
        let (began, worked) = (Some(self.began), self.worked + self.opened.elapsed());
        checkpoint::save(
            &progress(&self.name),
            &Saved {
                job: self.job.clone(),
                position: position.clone(),
                began,
                worked,
                sha256: Some(hex(hash)),
            },
        )
    }

    pub fn finish(self, manifest: &Manifest) -> anyhow::Result<()> {
        // Changes may have been exported while this ran.
        self.safeguards.check_dependents(&self.name)?;
        if !self.safeguards.allow_shrink && self.would_shrink(manifest) {
            checkpoint::remove(&progress(&self.name))?;
            bail!(
                "{} was kept: it has {}, and this export only {}, left in {}. Is --node in the right ring? \
                 To replace the file all the same, pass --allow-shrink",
                self.name.display(),
                HumanBytes(fs::metadata(&self.name)?.len()),
                match manifest.keys_only {
                    true => "keys".into(),
                    false => words::records(manifest.records, manifest.bytes),
                },
                partial(&self.name).display()
            );
        }
        // A crash in between leaves a whole file with no manifest, never with another file's.
        let manifest_name = Manifest::path(&self.name);
        self.file.sync_data()?;
        manifest.save(&partial(&manifest_name))?;
        checkpoint::remove(&manifest_name)?;
        fs::rename(partial(&self.name), &self.name)?;
        fs::rename(partial(&manifest_name), manifest_name)?;
        checkpoint::remove(&progress(&self.name))?;
        Ok(File::open(checkpoint::folder_of(&self.name))?.sync_all()?)
    }

    fn would_shrink(&self, new: &Manifest) -> bool {
        let Ok(old_len) = fs::metadata(&self.name).map(|old| old.len()) else { return false };
        match Manifest::load(&self.name).ok().flatten().filter(|old| old.bytes == old_len) {
            // Some days see few changes.
            Some(old) if old.since.is_some() => false,
            Some(old) if new.keys_only && !old.keys_only => old.records > 0,
            Some(old) if new.since.is_some() || new.records < old.records.div_ceil(2) => old.records > 0,
            _ => new.bytes < old_len / 2 || new.records == 0 && new.bytes < old_len,
        }
    }
}
