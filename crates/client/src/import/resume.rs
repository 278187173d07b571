//! Where an import notes how far it has got.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use anyhow::Context;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use super::ledger::Mark;
use super::pile::{Plan, Sorted};
use super::{Job, Mode, SAVE_INTERVAL};
use crate::backup::dependents::files_in;
use crate::feed::Moment;
use crate::http::{Client, Since};
use crate::progress::Progress;
use crate::{checkpoint, words};

/// The least that a checkpoint allows a write. It is above the default deadline.
const DOUBT_TIME: Duration = Duration::from_secs(15);
/// A longer save was most likely a pause of the process, which the next run need not sit out.
const SAVE_TIME_MAX: Duration = Duration::from_secs(120);

/// An import that gets no cursor in this time goes on. If it is killed, the next run has more keys to leave.
const CURSOR_WAIT: Duration = Duration::from_secs(5);

/// Which records are done, by their places in the order of sending.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Done {
    /// All before this.
    mark: Mark,
    /// And all before this, but for the gaps.
    #[serde(default)]
    read: Mark,
    #[serde(default)]
    gaps: BTreeSet<u64>,
    /// The others before this may have been stored too. Releases up to 0.4.0 did not note it.
    #[serde(default)]
    reach: Option<u64>,
    /// The feed's cursor from before any of those was sent.
    #[serde(default)]
    cursor: Option<String>,
    /// Where that order is not the input's, from `mark` on.
    #[serde(default)]
    sorted: Vec<Sorted>,
}

impl Done {
    pub fn has(&self, record: Mark) -> bool {
        record.records < self.end() && !self.gaps.contains(&record.records)
    }

    pub fn doubts(&self, record: Mark) -> bool {
        Some(record.records) < self.reach && !self.has(record)
    }

    pub fn reaching(self, reach: u64) -> Done {
        Done { reach: Some(reach).max(self.reach), ..self }
    }

    pub fn moment(&self) -> Option<Moment> {
        Moment::of(self.cursor.as_ref()?)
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
        let is_in_pile = self.sorted.iter().any(|it| (it.start..it.end.records).contains(&place.records));
        self.sorted.iter().all(|it| agrees(it.end))
            && (is_in_pile || agrees(self.mark) && agrees(self.read))
            && !(is_the_end && (is_in_pile || place.records < self.end()))
    }

    /// How a pile that begins at this place must be made, unless the interrupted run never came to it.
    pub fn plan_at(&self, place: Mark) -> Option<Plan> {
        match self.sorted.iter().find(|it| place.records <= it.start) {
            Some(next) if place.records == next.start => Some(Plan::Again(*next)),
            Some(next) => Some(Plan::InOrder { end: next.start }),
            None => {
                let end = self.end().max(self.reach.unwrap_or_default());
                (place.records < end).then_some(Plan::InOrder { end })
            }
        }
    }

    /// Returns whether it is news, and so must be saved before any of its records is sent.
    pub fn note_sorted(&mut self, pile: Sorted, oldest_unstored: Mark) -> bool {
        let is_news = !self.sorted.contains(&pile);
        if is_news {
            self.sorted.retain(|it| oldest_unstored.records < it.end.records);
            self.sorted.push(pile);
        }
        is_news
    }

    /// With the work of a later run. Should its input turn out to differ, the next run's comparison names those lines.
    pub fn and(&self, read: Mark, unstored: impl Iterator<Item = Mark>) -> Done {
        let mut gaps = unstored.filter(|&record| !self.has(record)).peekable();
        if read.records < self.end() {
            let unread = self.gaps.range(read.records..).copied();
            return Done { gaps: gaps.map(|gap| gap.records).chain(unread).collect(), ..self.clone() };
        }
        let mark = *gaps.peek().unwrap_or(&read);
        Done {
            mark,
            sorted: self.sorted.iter().copied().filter(|it| mark.records < it.end.records).collect(),
            read,
            gaps: gaps.map(|gap| gap.records).collect(),
            reach: self.reach,
            cursor: self.cursor.clone(),
        }
    }
}

#[derive(Serialize, Deserialize)]
struct Saved {
    /// The ring, the options and the file's size and date. If any differs, the import starts over.
    job: String,
    #[serde(flatten)]
    done: Done,
    at: SystemTime,
    /// The same moment by a clock that nobody sets. Releases up to 0.5.0 did not note it.
    uptime: Option<Duration>,
    /// For how long after that the run's writes may be begun.
    #[serde(default = "doubt_time")]
    doubt: Duration,
}

impl Saved {
    /// The least that has passed since it was saved, though the wall clock be set ahead or the machine restarted.
    fn age(&self) -> Duration {
        let by_uptime = self.uptime.map(|then| uptime().checked_sub(then).unwrap_or_else(uptime));
        self.at.elapsed().unwrap_or_default().min(by_uptime.unwrap_or(Duration::MAX))
    }

    /// A run that noted no reach may have stored any line, unless it stopped with every write answered.
    fn into_done(self) -> Done {
        let is_unbounded = self.done.reach.is_none() && !self.doubt.is_zero();
        self.done.reaching(if is_unbounded { u64::MAX } else { 0 })
    }
}

fn uptime() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::Monotonic).try_into().unwrap_or_default()
}

fn doubt_time() -> Duration {
    DOUBT_TIME
}

pub struct Resume {
    path: PathBuf,
    job: String,
    pub start: Done,
    /// How long the last save took.
    save_nanos: AtomicU64,
    _lock: checkpoint::Lock,
}

impl Resume {
    /// `None` if there is nowhere to note progress. Returns once no write of an interrupted run can begin.
    pub async fn open(
        client: &Client,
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
        let subject = format!("ring {ring}, file {stamp:?}, ");
        let options = format!(
            "({}, {:?}, {:?})",
            args.input.text(),
            args.mode,
            args.prefix.clone().unwrap_or_default()
        );
        let (mut path, of_this_file) = match &args.checkpoint {
            Some(path) => (path.clone(), vec![path.clone()]),
            None if !is_regular_file => return Ok(None),
            None => match usual_paths(&args.file, ring, &options) {
                Ok(paths) => paths,
                Err(error) => {
                    progress.note(&format!("This import can't resume without --checkpoint: {error:#}"));
                    return Ok(None);
                }
            },
        };
        let _lock = checkpoint::Lock::take(&path)?;
        let load = if args.restart { checkpoint::load_if_sound::<Saved> } else { checkpoint::load };
        let (job, mut start, mut doubt) = (format!("{subject}{options}"), None, Duration::ZERO);
        let mut outdated = Vec::new();
        let mut was_interrupted = false;
        for found in of_this_file {
            let saved = load(&found)?;
            if let Some(saved) = &saved {
                was_interrupted = true;
                doubt = doubt.max(saved.doubt.saturating_sub(saved.age()));
            }
            match saved {
                Some(saved) if saved.job == job => (path, start) = (found, Some(saved.into_done())),
                Some(saved) if saved.job.starts_with(&subject) => {}
                _ => outdated.push(found),
            }
        }
        let start = start.filter(|_| !args.restart);
        if let Some(done) = &start {
            progress.note(&format!("Carrying on after {}.", words::count(done.count(), "record")));
            if done.reach == Some(u64::MAX) {
                progress.note("An earlier release did not note how far it got, so the rest is only compared. --if-absent stores the missing keys.");
            }
        } else if was_interrupted && !args.restart {
            progress.note(
                "Starting over: the file, the options or the ring differ from the interrupted import's.",
            );
        }
        // That run may have had other lines, which would then undo these.
        if !doubt.is_zero() {
            progress.note("Waiting until no write of the interrupted import can still begin.");
            tokio::time::sleep(doubt).await;
        }
        outdated.iter().filter(|&it| *it != path).try_for_each(|it| checkpoint::remove(it))?;
        let mut start = start.unwrap_or_default().reaching(0);
        if start.reach <= Some(start.mark.records) {
            let key_prefix = args.input.key_prefix.as_deref().unwrap_or_default().as_bytes();
            let asking = Moment::ask(client, args.prefix.as_ref().map_or(key_prefix, |it| &it.0));
            start.cursor = tokio::time::timeout(CURSOR_WAIT, asking).await.ok().and_then(Result::ok);
        }
        Ok(Some(Resume { path, job, start, _lock, save_nanos: 0.into() }))
    }

    /// For a run that may yet be killed. Its `client` then sends only writes that the next run would outwait.
    pub fn save_running(&self, done: Done, client: &Client) -> anyhow::Result<()> {
        // With time to spare, so that writes need not wait for the next save.
        let save_time = Duration::from_nanos(self.save_nanos.load(Relaxed));
        let doubt = client.longest_doubt().max(DOUBT_TIME) + 2 * SAVE_INTERVAL + save_time;
        let began = Since::now();
        self.save(done, doubt)?;
        self.save_nanos.store(began.instant.elapsed().min(SAVE_TIME_MAX).as_nanos() as u64, Relaxed);
        client.allow_writes(began, doubt);
        Ok(())
    }

    pub fn save(&self, done: Done, doubt: Duration) -> anyhow::Result<()> {
        checkpoint::save(
            &self.path,
            &Saved { job: self.job.clone(), done, at: SystemTime::now(), uptime: Some(uptime()), doubt },
        )
    }

    pub fn finish(&self) -> anyhow::Result<()> {
        checkpoint::remove(&self.path)
    }
}

/// The checkpoint for these options, and all that the file has. Release 0.2.0 named no options.
fn usual_paths(file: &Path, ring: &str, options: &str) -> anyhow::Result<(PathBuf, Vec<PathBuf>)> {
    let stem = usual_stem(file, ring)?;
    let mut found = files_in(checkpoint::folder_of(&stem))?;
    found.retain(|it| it.file_prefix() == stem.file_name() && it.extension().is_some_and(|it| it == "json"));
    Ok((stem.with_extension(format!("{:032x}.json", xxh3_128(options.as_bytes()))), found))
}

/// In the user's own folder, since the input's may be read-only.
pub fn usual_stem(file: &Path, ring: &str) -> anyhow::Result<PathBuf> {
    let folder =
        dirs::state_dir().or_else(dirs::data_local_dir).context("there is no home folder")?.join("ringkeep");
    checkpoint::create_folder(&folder).with_context(|| format!("can't create {}", folder.display()))?;
    let name = xxh3_128(&[file.canonicalize()?.as_os_str().as_encoded_bytes(), ring.as_bytes()].concat());
    Ok(folder.join(format!("import-{name:032x}")))
}

#[test]
fn the_time_that_a_save_takes_is_not_taken_from_the_writes() {
    let (folder, slow) = (tempfile::tempdir().unwrap(), Duration::from_secs(10));
    let client = Client::at(([127, 0, 0, 1], 1).into(), None).unwrap();
    let path = folder.path().join("mark");
    let _lock = checkpoint::Lock::take(&path).unwrap();
    let resume = Resume { path, _lock, job: String::new(), start: Done::default(), save_nanos: 0.into() };
    let noted_doubt = || {
        resume.save_running(Done::default(), &client).unwrap();
        checkpoint::load::<Saved>(&resume.path).unwrap().unwrap().doubt
    };
    let first = noted_doubt();
    assert!(noted_doubt() > first);
    resume.save_nanos.store(slow.as_nanos() as u64, Relaxed);
    assert_eq!(noted_doubt(), first + slow);
}

#[test]
fn a_clock_that_is_set_ahead_does_not_shorten_the_wait_for_a_killed_run() {
    let (at, uptime) = (SystemTime::now() - Duration::from_secs(7200), Some(uptime()));
    let saved = Saved { job: String::new(), done: Done::default(), at, uptime, doubt: DOUBT_TIME };
    assert!(saved.age() < DOUBT_TIME);
}
