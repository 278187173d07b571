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

use super::replacing::shortfall;
use crate::backup::{Backup, Counts, LineSum, Manifest, Missing, Pinned, Seam, dependents};
use crate::{checkpoint, words};

/// An export may always have stood still for this long, and a longer one for as long as it has run. Past that,
/// its first records are too old to pass for part of today's backup.
const IDLE_ALLOWED: Duration = Duration::from_secs(3600);
/// The rest of a longer wait for the next records, as under Ctrl-Z, is no work.
const STEP_MAX: Duration = Duration::from_secs(900);

#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub struct Safeguards {
    /// Start over, even if an interrupted export could carry on
    #[arg(long, requires = "out")]
    pub restart: bool,
    /// Carry on with an interrupted export, however long ago it stopped
    #[arg(long, requires = "out", conflicts_with = "restart")]
    resume: bool,
    /// Replace FILE even with an export that is empty, under half its size, of only keys or changes, or lacks its part or prefix
    #[arg(long, requires = "out")]
    allow_shrink: bool,
    /// Leave out the ranges that can't be read, name them in the manifest, and exit 4. A later run fills them in
    #[arg(long)]
    pub skip_unavailable: bool,
    /// Replace FILE even if files of changes build on it, which can then never be restored; or make changes to a file that
    /// can't be marked as needed
    #[arg(long, requires = "out")]
    pub allow_orphans: bool,
}

impl Safeguards {
    /// These files are renamed together, which one on another disk can't be.
    pub fn refuse_links(self, name: &Path) -> anyhow::Result<()> {
        if name.is_symlink() {
            // An export to its target would not see the changes that lie beside the link.
            self.check_dependents(name)?;
            bail!(
                "{} is a symbolic link, and not a regular file; name the file that it leads to",
                name.display()
            );
        }
        match [partial(name), Manifest::path(name)].into_iter().find(|it| it.is_symlink()) {
            Some(link) => bail!(
                "{} is a symbolic link. To use another disk, move all of {}* there, and name that place with --out",
                link.display(),
                name.display()
            ),
            None => Ok(()),
        }
    }

    fn check_dependents(self, name: &Path) -> anyhow::Result<()> {
        if self.allow_orphans {
            return Ok(());
        }
        let kept = || format!("{} was kept", name.display());
        let dependents = dependents::of(name)
            .and_then(|found| match found.is_empty() {
                true => dependents::ensure_none_listed(name).map(|()| found),
                false => Ok(found),
            })
            .context("changes may build on it; if none do, pass --allow-orphans")
            .with_context(kept)?;
        let dependents: Vec<_> = dependents.iter().map(|file| file.display().to_string()).collect();
        ensure!(
            dependents.is_empty(),
            "{}: the changes in {} can't be restored without it. Choose another --out, or if they are \
             no longer wanted, delete them or pass --allow-orphans",
            kept(),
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
    pub counts: Counts,
    pub missing: Missing,
    pub seams: Vec<Seam>,
    /// Before compression.
    pub longest_chunk: u64,
    /// `None` before the first record, and if release 0.5.0 wrote some.
    pub sum: Option<LineSum>,
}

#[derive(Serialize, Deserialize)]
struct Saved {
    /// Which ring and which part, so that two exports never mix in one file.
    subject: String,
    position: Position,
    began: SystemTime,
    worked: Duration,
    /// Of the bytes before `position`.
    sha256: String,
}

impl Saved {
    /// A file that a release up to 0.4.1 began has no opening mark. Their progress has a `job`, and no `subject`.
    fn load(path: &Path) -> anyhow::Result<Option<Saved>> {
        if checkpoint::load::<serde_json::Value>(path)?.is_some_and(|it| it.get("job").is_some()) {
            words::note("Starting over: the interrupted export was begun by an earlier release.");
            return Ok(None);
        }
        checkpoint::load(path)
    }

    fn idle_time(&self, last_written: SystemTime) -> Duration {
        let since = |time: SystemTime| time.elapsed().unwrap_or_default();
        since(last_written).max(since(self.began).saturating_sub(self.worked))
    }
}

pub struct Output {
    file: File,
    name: PathBuf,
    job: String,
    safeguards: Safeguards,
    pub began: SystemTime,
    /// By all runs, up to `stepped`.
    worked: Duration,
    stepped: Instant,
    /// Linux reports a failed write to the disk once. A later sync succeeds, with those bytes only in memory.
    has_failed: bool,
}

fn partial(name: &Path) -> PathBuf {
    name.with_added_extension("partial")
}

fn progress(name: &Path) -> PathBuf {
    name.with_added_extension("progress")
}

fn leaving(name: &Path) -> PathBuf {
    name.with_added_extension("leaving")
}

/// That of the file which has this name, even if a crash left it with none.
fn present_manifest(name: &Path) -> Option<Manifest> {
    let left_at = |path: PathBuf| {
        let manifest: Manifest = serde_json::from_slice(&fs::read(path).ok()?).ok()?;
        manifest.check(&Pinned::open(name).ok()?).is_ok().then_some(manifest)
    };
    let places = [leaving, partial].map(|place| place(&Manifest::path(name)));
    Manifest::load(name).ok().flatten().or_else(|| places.into_iter().find_map(left_at))
}

fn lock(file: &File, partial: &Path) -> anyhow::Result<()> {
    let is_taken = || format!("is another export writing {}?", partial.display());
    file.try_lock().with_context(is_taken)?;
    // If that one has just ended, this is its finished backup.
    ensure!(dependents::is_named(file, partial), is_taken());
    Ok(())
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
        lock(&file, &path)?;

        let (length, last_written) = (file.metadata()?.len(), file.metadata()?.modified()?);
        let mut saved = if safeguards.restart || length == 0 { None } else { Saved::load(&progress(name))? };
        let is_stale = |saved: &mut Saved| saved.idle_time(last_written) > saved.worked.max(IDLE_ALLOWED);
        if let Some(stale) = saved.take_if(|saved| !safeguards.resume && is_stale(saved)) {
            let idle = HumanDuration(stale.idle_time(last_written));
            words::note(&format!("Starting over: the interrupted export has stood still for {idle}."));
        }
        if saved.take_if(|it| !safeguards.skip_unavailable && !it.position.missing.is_empty()).is_some() {
            words::note("Starting over: the interrupted export has left ranges out.");
        }
        let (began, worked) =
            saved.as_ref().map_or((SystemTime::now(), Duration::ZERO), |saved| (saved.began, saved.worked));
        let expected = saved.as_ref().map(|saved| saved.sha256.clone());
        let position = match saved {
            None => {
                checkpoint::remove(&progress(name))?;
                Position::default()
            }
            Some(saved) => {
                let path = path.display();
                ensure!(
                    saved.subject == job,
                    "{path} is another export ({}); pass --restart, or another --out",
                    saved.subject
                );
                ensure!(saved.position.bytes <= length, "{path} has been cut short; pass --restart");
                saved.position
            }
        };
        file.set_len(position.bytes)?;
        io::copy(&mut BufReader::with_capacity(1 << 20, &file), hash)?;
        let is_intact = expected.is_none_or(|expected| expected == hex(hash));
        ensure!(is_intact, "{} is damaged; pass --restart", path.display());
        let stepped = Instant::now();
        Ok((
            Output { file, name: name.into(), job, safeguards, began, worked, stepped, has_failed: false },
            position,
        ))
    }

    pub fn folder(&self) -> PathBuf {
        checkpoint::folder_of(&self.name).into()
    }

    pub fn write(&mut self, bytes: &[u8]) -> anyhow::Result<()> {
        let written = self.file.write_all(bytes);
        self.note_failure(written)
    }

    fn sync(&mut self) -> anyhow::Result<()> {
        let synced = self.file.sync_data();
        self.note_failure(synced)
    }

    fn note_failure(&mut self, result: io::Result<()>) -> anyhow::Result<()> {
        self.has_failed |= result.is_err();
        result.with_context(|| format!("can't write {}", partial(&self.name).display()))
    }

    /// After a failure the earlier progress stands, so that the next run writes the later bytes again.
    pub fn save(&mut self, position: &Position, hash: &Sha256) -> anyhow::Result<()> {
        if self.has_failed {
            return Ok(());
        }
        self.sync()?;
        self.worked += std::mem::replace(&mut self.stepped, Instant::now()).elapsed().min(STEP_MAX);
        let (began, worked) = (self.began, self.worked);
        checkpoint::save(
            &progress(&self.name),
            &Saved {
                subject: self.job.clone(),
                position: position.clone(),
                began,
                worked,
                sha256: hex(hash),
            },
        )
    }

    /// `base` has the files that the changes build on.
    pub fn finish(mut self, manifest: &Manifest, base: Option<&Backup>) -> anyhow::Result<()> {
        self.sync()?;
        if let Err(error) = Pinned::open(&partial(&self.name)).and_then(|written| manifest.check(&written)) {
            checkpoint::remove(&progress(&self.name))?;
            return Err(error.context("the export did not read back as it was written; check the disk"));
        }
        base.map(Backup::check_in_place).transpose()?;
        // Changes may have been exported while this ran.
        let _lock = (!self.safeguards.allow_orphans).then(|| dependents::shut_out(&self.name)).transpose()?;
        self.safeguards.check_dependents(&self.name)?;
        let old = present_manifest(&self.name);
        if !self.safeguards.allow_shrink
            && let Some(shortfall) = shortfall(&self.name, old.clone(), manifest)?
        {
            checkpoint::remove(&progress(&self.name))?;
            let advice = match manifest.missing.is_empty() {
                true if old.is_some_and(|old| old.scope != manifest.scope) => "Is --out the right name?",
                true => "Is --node in the right ring?",
                false => "Choose another --out, as it may have the last copy of what is unavailable.",
            };
            bail!(
                "{} was kept: it has {}, and this export only {shortfall}, left in {}. {advice} \
                 To replace the file all the same, pass --allow-shrink",
                self.name.display(),
                HumanBytes(fs::metadata(&self.name)?.len()),
                partial(&self.name).display()
            );
        }
        // A crash in between leaves a whole file with no manifest, never with another file's.
        let manifest_name = Manifest::path(&self.name);
        old.iter().try_for_each(|old| old.save(&leaving(&manifest_name)))?;
        manifest.save(&partial(&manifest_name))?;
        checkpoint::remove(&manifest_name)?;
        fs::rename(partial(&self.name), &self.name)?;
        fs::rename(partial(&manifest_name), &manifest_name)?;
        checkpoint::remove(&leaving(&manifest_name))?;
        checkpoint::remove(&progress(&self.name))?;
        Ok(File::open(checkpoint::folder_of(&self.name))?.sync_all()?)
    }
}

#[test]
fn no_progress_is_saved_past_a_failed_sync() {
    let folder = tempfile::tempdir().unwrap();
    let (name, mut hash) = (folder.path().join("all"), Sha256::new());
    let safeguards = Safeguards::default();
    let (mut output, _) = Output::open(&name, String::new(), safeguards, &mut hash).unwrap();
    output.write(b"only in memory").unwrap();
    let position = Position { bytes: 14, ..Position::default() };

    // It can't be synced, and stands for a disk that fails once.
    let file = std::mem::replace(&mut output.file, File::open("/dev/null").unwrap());
    output.save(&position, &hash).unwrap_err();
    output.file = file;
    output.save(&position, &hash).unwrap();
    assert!(!progress(&name).exists());
}

#[test]
fn an_export_that_was_suspended_for_hours_starts_over() {
    let folder = tempfile::tempdir().unwrap();
    let (name, hours) = (folder.path().join("all"), 2 * IDLE_ALLOWED);
    let safeguards = Safeguards::default();
    let open = || Output::open(&name, String::new(), safeguards, &mut Sha256::new()).unwrap();
    let (mut output, _) = open();
    output.write(b"old").unwrap();
    (output.began, output.stepped) = (output.began - hours, output.stepped - hours);
    output.save(&Position { bytes: 3, ..Position::default() }, &Sha256::new_with_prefix(b"old")).unwrap();
    drop(output);
    assert_eq!(open().1.bytes, 0);
}

#[test]
fn a_file_that_another_export_has_just_finished_is_not_taken() {
    let folder = tempfile::tempdir().unwrap();
    let name = folder.path().join("all");
    let file = File::create(partial(&name)).unwrap();
    lock(&file, &partial(&name)).unwrap();
    fs::rename(partial(&name), &name).unwrap();
    lock(&file, &partial(&name)).unwrap_err();
}
