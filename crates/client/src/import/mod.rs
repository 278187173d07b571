//! `import`: a [`feed`] reads records, a [`sorter`] groups them by range, a [`ledger`] keeps each key's in order,
//! and a [`pump`] stores them.

mod altered;
mod audit;
mod base;
mod brake;
mod earlier;
mod extent;
mod feed;
mod flight;
mod key_set;
mod ledger;
mod pile;
mod pump;
mod repeats;
mod rerun;
mod resume;
mod returned;
mod sorter;
mod window;

use std::io::{self, BufWriter, IsTerminal, Write};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::bail;
use futures_util::FutureExt;
use indicatif::HumanCount;
use ringkeep_json::{Blob, FeedPlace, Value};
use serde_json::json;
use tokio::sync::mpsc::Receiver;
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, interval};

use crate::Exit;
use crate::backup::{Change, Line, Manifest, Part, Pinned, Seen, Trust, prefix_parser};
use crate::http::Client;
use crate::input::{Format, InputOptions};
use crate::progress::Progress;
use crate::retry::{Interrupts, Patience};
use crate::words::{self, count, print_json, print_lines};
use audit::Findings;
use earlier::Earlier;
use feed::Feed;
pub use feed::{Source, Tally};
use ledger::{Entry, Mark};
use pile::Plan;
use pump::Pump;
use rerun::Rerun;
use resume::{Done, Resume};
use sorter::Fed;

const FLUSH_INTERVAL: Duration = Duration::from_millis(20);
const SAVE_INTERVAL: Duration = Duration::from_secs(1);
/// How many records a run may read beyond its checkpoint. A kill leaves them in doubt.
const UNSAVED_RECORDS_MAX: u64 = 10_000;
const TROUBLE_INTERVAL: Duration = Duration::from_secs(30);
const UNSURE: &str = "either it was deleted again meanwhile, or the ring can no longer tell";

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    job: Job,
    /// Store only the records whose keys are missing, and overwrite or delete nothing
    #[arg(long)]
    if_absent: bool,
    /// Add each value to the set at its key, as for an index in which records share keys
    #[arg(long, conflicts_with = "if_absent")]
    collect: bool,
    /// Apply a file of changes without checking that the ring holds what it builds on
    #[arg(long)]
    ignore_base: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Mode {
    #[default]
    Overwrite,
    IfAbsent,
    /// Each value is added to the set at its key.
    Collect,
    /// Every key of the input is deleted.
    Delete,
    /// The input is what `revert` has planned.
    Revert,
}

#[derive(Debug, clap::Args)]
pub struct Job {
    /// The file, or `-` for standard input
    #[arg(default_value = "-")]
    pub file: PathBuf,
    #[arg(skip)]
    pub mode: Mode,
    /// Take only the keys that start with P
    #[arg(long, value_name = "P", value_parser = prefix_parser())]
    pub prefix: Option<Blob>,
    /// Store nothing: report bad lines, and print the records as `export` would
    #[arg(long)]
    pub dry_run: bool,
    /// Note progress in this file, which lets a pipe resume too [default: in ~/.local/state/ringkeep]
    #[arg(long, value_name = "FILE")]
    pub checkpoint: Option<PathBuf>,
    /// Start over, even if an interrupted import could carry on
    #[arg(long)]
    pub restart: bool,
    #[command(flatten)]
    pub trust: Trust,
    #[command(flatten)]
    pub patience: Patience,
    #[command(flatten)]
    pub input: InputOptions,
}

pub async fn run(client: Client, args: Args, json: bool) -> anyhow::Result<Exit> {
    let mode = match args {
        Args { collect: true, .. } => Mode::Collect,
        Args { if_absent: true, .. } => Mode::IfAbsent,
        _ => Mode::Overwrite,
    };
    apply_file(client, Job { mode, ..args.job }, args.ignore_base, json).await
}

/// For a file or pipe that the user has named, which may be an export that is not whole.
pub async fn apply_file(client: Client, mut job: Job, ignore_base: bool, json: bool) -> anyhow::Result<Exit> {
    let mut source = Source::open(&job.file)?;
    let file = source.size.map(|_| Pinned::open(&job.file)).transpose()?;
    let manifest =
        file.as_ref().and_then(|file| Manifest::checked(file, job.trust).transpose()).transpose()?;
    let name = job.file.display().to_string();
    let is_restore = !(job.dry_run || job.mode != Mode::Overwrite || job.input.key_field.is_some());
    let wants_base = is_restore && !ignore_base;
    source.lacks_base = manifest.is_none() && wants_base;
    source.may_end_early = manifest.is_none() && !job.trust.ignore_manifest;
    // A quiet night's changes are empty, and `--ignore-base` asks after no missing ones.
    source.wants_lines = job.input.may_read_an_export() && !ignore_base;
    if let Some(file) = file.as_ref().filter(|_| job.mode == Mode::Delete && source.may_end_early) {
        ensure_whole(file, &job)?;
    }
    if let Some((file, manifest)) = file.clone().zip(manifest.as_ref()) {
        // Whatever its name says.
        job.input.format.get_or_insert(Format::Jsonl);
        let is_in_order = job.dry_run || job.trust.ignore_manifest || job.input.key_field.is_some();
        source = Source::checked(file, if is_in_order { &[] } else { manifest.finest_seams() });
        source.tally.is_incomplete.store(!manifest.missing.is_empty(), Relaxed);
        if manifest.scope.part != Part::WHOLE {
            let part = manifest.scope.part;
            words::note(&format!("{name} is part {part}; `ringkeep verify` says whether any is missing."));
        }
    }
    let tally = Arc::clone(&source.tally);
    let changes = manifest.as_ref().filter(|manifest| wants_base && manifest.since.is_some());
    let mut exit = apply(client, source, job, changes, json).await?;
    if exit != Exit::Interrupted && file.is_some_and(|file| file.has_changed()) {
        words::note(&format!(
            "{name} was changed while it was read, so lines may be missing or mixed. Run this again."
        ));
        exit = Exit::Problems;
    }
    if let Some(Manifest { missing, .. }) = manifest.as_ref().filter(|it| !it.missing.is_empty()) {
        words::note(&format!("{name} is no whole backup: it lacks {missing}."));
    }
    if let (None, bare @ 1..) = (manifest, tally.bare_changes.load(Relaxed))
        && wants_base
    {
        words::note(&format!(
            "{} had neither a manifest nor a condition, and applied whatever the ring held. Nothing shows whether a file \
             of changes was missing or out of order: import each by its name, or pass --ignore-base.",
            count(bare, "change")
        ));
        return Ok(if exit == Exit::Done { Exit::Problems } else { exit });
    }
    Ok(exit)
}

/// Part of a backup is worth storing, but a damaged list may name other keys than those that are meant to go.
fn ensure_whole(file: &Pinned, job: &Job) -> anyhow::Result<()> {
    let mut source = Source::piped(file.whole());
    source.may_end_early = true;
    // The next reading reports whatever stops this one.
    let Ok(mut rehearsal) = Feed::new(source, job, Progress::silent()) else { return Ok(()) };
    while let Ok(Some(_)) = rehearsal.next() {}
    match rehearsal.doubt {
        Some(doubt) => bail!(
            "nothing was deleted by {}. {doubt} To use it all the same, pass --ignore-manifest",
            job.file.display()
        ),
        None => Ok(()),
    }
}

/// With the manifest of `changes`, the ring must hold what they build on.
pub async fn apply(
    client: Client,
    source: Source,
    args: Job,
    changes: Option<&Manifest>,
    json: bool,
) -> anyhow::Result<Exit> {
    if args.dry_run {
        return dry_run(source, &args);
    }
    let (size, is_pipe, tally) = (source.size, source.is_pipe, Arc::clone(&source.tally));
    let ring = client.ring().await?;
    client.watch_readiness().await;
    let progress = if size.is_some() { Progress::bar() } else { Progress::spinner() };
    let base = changes.and_then(|manifest| manifest.find_base(&args.file, |_| false));
    let rerun = Rerun::new(&args, base.as_deref(), &ring);
    let resume = Resume::open(&client, &args, &ring, size.is_some(), &progress).await?;
    // That may have waited for a killed run, so the ring is compared only now.
    let mut returned = None;
    if let Some(manifest) = changes {
        let found = base::check(&client, &args, manifest).await.map_err(base::refusal)?;
        returned = rerun.has_base_run_again().then_some(found);
    }
    let plan = Plan::for_ring_of(client.reach().nodes);
    let feed = Feed::new(source, &args, progress.clone())?;
    let start = resume.as_ref().map(|resume| resume.start.clone()).unwrap_or_default();
    resume.as_ref().map(|resume| resume.save_running(start.clone(), &client)).transpose()?;
    rerun.watch_base();
    let earlier = Earlier::new(start.clone(), returned, args.mode);
    let mut pump = Pump::new(client, args.patience.limit(), args.mode);
    pump.ledger.barrier = resume.as_ref().map(|_| 0);

    let mut import = Import {
        mode: args.mode,
        pump,
        resume: resume.map(Arc::new),
        saving: JoinSet::new(),
        next_barrier: 0,
        progress,
        tally,
        size,
        start,
        read: Mark::default(),
        reach: 0,
        began: Instant::now(),
        outdated: 0,
        has_unsure_lines: false,
    };
    let (fed, reading) = sorter::spawn(feed, import.start.clone(), earlier, plan, size.is_some());
    let result = import.drive(fed).await;
    import.pump.stop().await;
    // It must not land on top of the last save, which then shows whether the disk still fails.
    import.saving.join_next().await;
    import.tally.reverted.get_or_init(|| std::mem::take(&mut import.pump.reverted));
    import.report_outdated();
    import.progress.finish();
    if !matches!(result, Ok(Exit::Done)) {
        import.report_stop();
        return result;
    }
    import.pump.client.note_all_answered();
    let altered = import.pump.altered.report()?;
    import.resume.iter().try_for_each(|resume| resume.save(import.stored(), Duration::ZERO))?;
    rerun.finish();
    let findings = reading.join().expect("the reader has ended well").report();
    if import.outdated > 0 && import.mode != Mode::Revert {
        let lines = count(import.outdated, "line");
        words::note(&format!("Left out {lines}, named above. `diff` shows what those records hold now."));
    }
    if import.has_unsure_lines {
        let cure = match import.mode {
            Mode::Revert => "pipe --dry-run into `ringkeep import --if-absent`",
            _ => "make a new undo file, or pass --if-absent",
        };
        words::note(&format!("To bring back those that are missing, {cure}."));
    }
    import.outdated += altered;
    // A failure would call for another run, which would start from the top.
    if let Err(error) = import.report(json, &findings) {
        words::note(&format!("The writes are done, but their summary can't be printed: {error}"));
    }
    // A pipe also ends when its writer fails, and the same command is then run again.
    import.resume.iter().filter(|_| !is_pipe).try_for_each(|resume| resume.finish())?;
    let exit = verdict(&import.tally, import.read.records);
    Ok(if import.outdated > 0 { Exit::Problems } else { exit })
}

fn dry_run(source: Source, args: &Job) -> anyhow::Result<Exit> {
    let tally = Arc::clone(&source.tally);
    let progress = Progress::spinner();
    progress.finish();
    let mut feed = Feed::new(source, args, progress)?;
    let (mut stdout, mut line) = (BufWriter::new(io::stdout().lock()), Vec::new());
    let (mut records, is_shown) = (0, io::stdout().is_terminal());
    while let Some(row) = feed.next()? {
        records += 1;
        line.clear();
        let change = match (&row.value, &row.seen) {
            (None, _) => Some(Change::Deleted),
            (_, Some(Seen::AbsentSince(_))) => Some(Change::Added),
            (_, Some(Seen::Version(_))) => Some(Change::Changed),
            (_, None) => None,
        };
        let value = row.value.map(|bytes| Value { bytes: bytes.into(), is_set: row.is_set });
        Line::new(Blob(row.key.into()), value, change, row.seen)
            .if_unwritten_since(row.unwritten_since.map(FeedPlace))
            .write(&mut line);
        words::print_json_lines(&mut stdout, is_shown, &line)?;
    }
    stdout.flush()?;
    feed.audit.report();
    Ok(verdict(&tally, records))
}

fn verdict(tally: &Tally, records: u64) -> Exit {
    let (keyless, passed_over) = (tally.keyless_lines.load(Relaxed), tally.passed_over.load(Relaxed));
    if keyless > 0 {
        words::note(&format!("Skipped {} with no key.", count(keyless, "record")));
    }
    if passed_over > 0 {
        words::note(&format!(
            "Passed over {}: outside --prefix, or deletions under --if-absent.",
            count(passed_over, "record")
        ));
    } else if records == 0 {
        words::note("The input holds no records.");
    }
    let doubtful = tally.doubtful_rows.load(Relaxed);
    if doubtful > 0 {
        words::note(&format!("Took {} that may each be several, named above.", count(doubtful, "row")));
    }
    match tally.bad_lines.load(Relaxed) {
        0 if doubtful > 0 || tally.is_incomplete.load(Relaxed) => Exit::Problems,
        // Most likely --key-field is misspelt.
        0 if keyless > 0 && records + passed_over == 0 => Exit::Problems,
        0 => Exit::Done,
        bad => {
            words::note(&format!("Left out {}, named above.", count(bad, "bad line")));
            Exit::Problems
        }
    }
}

struct Import {
    mode: Mode,
    pump: Pump,
    resume: Option<Arc<Resume>>,
    /// One save at most. It has its own thread, or a slow disk would hold up the answers, and pass for a queue in the ring.
    saving: JoinSet<anyhow::Result<()>>,
    /// Where the ledger's barrier goes once that is done.
    next_barrier: u64,
    progress: Progress,
    tally: Arc<Tally>,
    size: Option<u64>,
    start: Done,
    read: Mark,
    /// The checkpoint allows for the records before this to be sent, once it is saved.
    reach: u64,
    began: Instant,
    /// Lines whose records have changed since their diff or an interrupted run.
    outdated: u64,
    /// Whether some of those were left out only as the ring could not vouch for their missing keys.
    has_unsure_lines: bool,
}

impl Import {
    async fn drive(&mut self, mut feed: Receiver<anyhow::Result<Fed>>) -> anyhow::Result<Exit> {
        let mut interrupts = Interrupts::catch()?;
        let mut ticks = interval(FLUSH_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        let (mut saved, mut complained) = (Instant::now(), None::<Instant>);
        // Set once reading has ended. What was read before an error is still stored.
        let mut ending = None;
        loop {
            if let Some(ending) = ending.take_if(|_| self.pump.ledger.unstored().len() == 0) {
                return ending;
            }
            tokio::select! {
                fed = feed.recv(), if ending.is_none() && self.pump.wants_records() => {
                    // What was read after an interrupt may be cut short.
                    if interrupts.next().now_or_never().is_some() {
                        return Ok(Exit::Interrupted);
                    }
                    match fed {
                        Some(Ok(fed)) => self.admit(fed),
                        end => ending = Some(end.transpose().map(|_| Exit::Done)),
                    }
                }
                Some(flight) = self.pump.flights.join_next() => {
                    let landed = self.pump.handle_landed(flight?);
                    self.report_outdated();
                    landed?;
                }
                Some(result) = self.saving.join_next() => {
                    result??;
                    (self.pump.ledger.barrier, saved) = (Some(self.next_barrier), Instant::now());
                }
                () = interrupts.next() => return Ok(Exit::Interrupted),
                _ = ticks.tick() => {
                    self.pump.ledger.handle_time(Instant::now());
                    self.pump.send(true)?;
                    self.show_progress();
                    let is_due = complained.is_none_or(|at| at.elapsed() >= TROUBLE_INTERVAL);
                    if let Some(trouble) = self.pump.trouble.take().filter(|_| is_due) {
                        self.progress.note(&format!("Still trying: {trouble}"));
                        complained = Some(Instant::now());
                    }
                    if saved.elapsed() >= SAVE_INTERVAL {
                        self.begin_saving();
                    }
                }
            }
            self.pump.send(ending.is_some())?;
            if self.pump.ledger.nears_barrier() {
                self.begin_saving();
            }
        }
    }

    fn admit(&mut self, Fed { entries, after, sorted }: Fed) {
        let ledger = &mut self.pump.ledger;
        let oldest = ledger.unstored().next().unwrap_or(self.read);
        if let Some(pile) = sorted.filter(|pile| self.start.note_sorted(*pile, oldest)) {
            ledger.barrier = ledger.barrier.map(|barrier| barrier.min(pile.start));
            self.next_barrier = self.next_barrier.min(pile.start);
        }
        self.read = after;
        entries.into_iter().for_each(|entry| ledger.admit(entry));
    }

    fn begin_saving(&mut self) {
        let Some(resume) = self.resume.as_ref().filter(|_| self.saving.is_empty()).cloned() else { return };
        if self.read.records > self.reach {
            self.reach = self.read.records + UNSAVED_RECORDS_MAX;
        }
        self.next_barrier = self.reach;
        let (done, client) = (self.stored().reaching(self.reach), self.pump.client.clone());
        self.saving.spawn_blocking(move || resume.save_running(done, &client));
    }

    fn report_outdated(&mut self) {
        for (lines, why) in self.pump.bad.drain(..) {
            self.tally.bad_lines.fetch_add(lines, Relaxed);
            self.progress.note(&why);
        }
        for (Entry { key, line, unwritten_since, .. }, is_unsure) in self.pump.outdated.drain(..) {
            let key = words::quoted(&key);
            self.progress.note(&match self.mode {
                Mode::Revert if is_unsure => format!("{key} is left missing: {UNSURE}"),
                _ if is_unsure => format!("line {line} is left out: {key} is missing, but {UNSURE}"),
                Mode::Revert => format!("{key} is left as it is: it has just changed"),
                _ if unwritten_since.is_some() => {
                    format!("line {line} is left out: {key} has changed since the diff, or may have had a write that changed nothing")
                }
                _ => format!("line {line} is left out: {key} has changed since the diff"),
            });
            self.outdated += 1;
            self.has_unsure_lines |= is_unsure;
        }
    }

    fn stored(&self) -> Done {
        self.start.and(self.read, self.pump.ledger.unstored())
    }

    fn doubt(&self) -> Duration {
        self.pump.client.doubt_at_exit().map_or(Duration::ZERO, |until| until - Instant::now())
    }

    fn rate(&self, records: u64) -> HumanCount {
        HumanCount((records as f64 / self.began.elapsed().as_secs_f64()) as u64)
    }

    fn show_progress(&mut self) {
        let records = self.read.records - self.pump.ledger.unstored().len() as u64;
        let share = self.size.map(|size| self.tally.bytes.load(Relaxed) as f64 / size.max(1) as f64);
        // Reading runs ahead by up to two piles.
        let share =
            share.map(|it| it * self.read.records as f64 / self.tally.records.load(Relaxed).max(1) as f64);
        let share = share.or(Some(self.tally.listed.load(Relaxed) as f64 / 1e6).filter(|it| *it > 0.0));
        self.progress.update(share, format!("{}, {} a second", count(records, "record"), self.rate(records)));
    }

    fn report_stop(&self) {
        let stored =
            self.stored().reaching(self.pump.client.doubt_at_exit().map_or(0, |_| self.read.records));
        let done = count(stored.count(), "record");
        let advice = match self.resume.as_ref().map(|resume| resume.save(stored, self.doubt())) {
            Some(Ok(())) => "The same command carries on from there.".into(),
            Some(Err(error)) => format!("{error:#}"),
            None => "Run it again to do the rest.".into(),
        };
        words::note(&format!("Stopped with {done} done. {advice}"));
    }

    fn report(&self, json: bool, findings: &Findings) -> io::Result<()> {
        let (records, seconds) = (self.read.records, self.began.elapsed().as_secs_f64());
        let keys = findings.repeats.as_ref().map(|found| records - found.replaced);
        let (deletions, kept) = (self.tally.deletions.load(Relaxed), self.pump.kept);
        if self.mode == Mode::Revert {
            let records = records - self.outdated;
            return match json {
                true => {
                    print_json(&json!({ "reverted": records, "outdated": self.outdated, "seconds": seconds }))
                }
                false => print_lines(&[format!("Reverted {} in {seconds:.1} s.", count(records, "key"))]),
            };
        } else if self.mode == Mode::Delete {
            let records = records - self.outdated;
            return match json {
                true => print_json(
                    &json!({ "deleted": records, "bad_lines": self.tally.bad_lines.load(Relaxed), "seconds": seconds }),
                ),
                false => print_lines(&[format!("Deleted {} in {seconds:.1} s.", count(records, "key"))]),
            };
        }
        if !json {
            let remark = match (deletions, kept) {
                _ if self.outdated > 0 => {
                    format!(" That includes {} left out.", count(self.outdated, "line"))
                }
                (0, 0) => String::new(),
                (_, 0) => format!(" That includes {}.", count(deletions, "deletion")),
                _ => format!(" That includes {} that existed, left as found.", count(kept, "key")),
            };
            let rate = self.rate(records);
            let fewer_keys = keys.filter(|&keys| keys < records);
            let under = fewer_keys.map_or(String::new(), |keys| format!(" under {}", count(keys, "key")));
            return print_lines(&[format!(
                "Imported {}{under} in {seconds:.1} s, {rate} a second.{remark}",
                count(records, "record")
            )]);
        }
        print_json(&json!({
            "records": records,
            "keys": keys,
            "deletions": deletions,
            "existing": kept,
            "outdated": self.outdated,
            "passed_over": self.tally.passed_over.load(Relaxed),
            "collisions": findings.repeats.as_ref().map(|found| found.lost),
            "odd_keys": findings.odd_keys,
            "resumed_after": self.start.count(),
            "bad_lines": self.tally.bad_lines.load(Relaxed),
            "skipped_lines": self.tally.skipped_lines.load(Relaxed) + self.tally.keyless_lines.load(Relaxed),
            // Scripts may read it. Every write has a fence, so no line is at risk.
            "line_at_risk": null,
            "seconds": seconds,
        }))
    }
}
