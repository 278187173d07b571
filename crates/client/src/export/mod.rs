//! `export`: the ring's records, or what has changed since an earlier export, as JSON Lines in ID order.

pub mod diff;
mod frame;
mod lane;
mod outages;
mod output;
mod pace;
mod replacing;
mod slice;
mod spool;
mod walk;

use std::fs::File;
use std::io::{self, IsTerminal};
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, ensure};
use ringkeep_core::{Id, Span};
use ringkeep_json::RingId;
use serde_json::json;
use sha2::{Digest, Sha256};

use crate::Exit;
use crate::backup::{
    Backup, COARSE_STRETCHES_MAX, Earlier, Manifest, Part, STRETCHES_MAX, STRETCHES_MEMORY, Scope,
    ScopeOptions, Seam, Trust, dependents,
};
use crate::checkpoint::folder_of;
use crate::compression::Packing;
use crate::http::{Client, HttpError};
use crate::progress::Progress;
use crate::retry::{Interrupts, Patience};
use crate::words::{self, count, print_json};
use frame::Frame;
use outages::Outages;
use output::{Output, Position, Safeguards};
pub use slice::{Form, Source};
pub use spool::{Piece, Shelf, Spool};
pub use walk::{Order, Walk};

const SAVE_INTERVAL: Duration = Duration::from_secs(1);
const PROGRESS_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Write this file and FILE.manifest, compressed if it ends in .gz or .zst [default: standard output,
    /// which can't resume]
    #[arg(long, short, value_name = "FILE")]
    out: Option<PathBuf>,
    /// Write only what differs from the export EARLIER, deletions included
    #[arg(long, value_name = "EARLIER", conflicts_with = "keys_only")]
    since: Option<PathBuf>,
    /// Write a whole export, but fetch only what differs from the export EARLIER
    #[arg(long, value_name = "EARLIER", conflicts_with_all = ["keys_only", "since"])]
    reuse: Option<PathBuf>,
    #[command(flatten)]
    scope: ScopeOptions,
    /// Give every --part of one backup the same name, such as the time it began, so that `verify` refuses parts of two
    #[arg(long = "name", value_name = "NAME", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    backup_name: Option<String>,
    /// Leave the values out
    #[arg(long)]
    keys_only: bool,
    /// Write the manifest of an export to standard output here
    #[arg(long, value_name = "FILE", conflicts_with = "out")]
    manifest: Option<PathBuf>,
    #[command(flatten)]
    safeguards: Safeguards,
    #[command(flatten)]
    trust: Trust,
    #[command(flatten)]
    patience: Patience,
}

impl Args {
    pub fn prints_records(&self) -> bool {
        self.out.as_ref().is_none_or(|name| name.as_os_str() == "-")
    }
}

pub async fn run(client: Client, args: Args, json: bool) -> anyhow::Result<Exit> {
    let started = Instant::now();
    let name = args.out.clone().filter(|_| !args.prints_records());
    name.iter().try_for_each(|name| args.safeguards.refuse_links(name))?;
    let packing = name.as_deref().map(Packing::of).transpose()?.unwrap_or_default();
    let ring = client.ring().await?;
    let _base_lock = args.since.as_deref().and_then(dependents::build_on);
    let backup =
        args.since.as_ref().or(args.reuse.as_ref()).map(|file| Backup::open(file, args.trust)).transpose()?;
    let scope = args.scope.or(backup.as_ref().and_then(Backup::scope));
    let backup = backup.or_else(|| to_fill_in(name.as_deref()?, &scope, &args));
    backup.iter().try_for_each(|backup| backup.check_fit(&scope))?;
    let base = backup.as_ref().filter(|_| args.since.is_some());
    let earlier = base.map(|base| refer_to(base, name.as_deref())).transpose()?;
    args.manifest.iter().try_for_each(|manifest| spare_others(manifest, backup.as_ref()))?;
    if let Some(base) = base {
        let can_be_found = |manifest: &PathBuf| manifest.extension().is_some_and(|it| it == "manifest");
        if name.is_none() && !args.manifest.as_ref().is_some_and(can_be_found) {
            let base = base.newest().path().display();
            words::note(&format!(
                "Take care not to replace {base}: only a --manifest NAME.manifest keeps it."
            ));
        }
        let may_go_unmarked = args.safeguards.allow_orphans || name.is_none();
        protect(base, name.as_deref().or(args.manifest.as_deref()), may_go_unmarked)?;
    }
    let (form, contents) = match base {
        Some(base) => (Form::Changes, format!("changes since {}", base.newest().chain)),
        None if args.keys_only => (Form::Keys, "keys".into()),
        None => (Form::Records, "records".into()),
    };
    let named = args.backup_name.as_ref().map(|name| format!(", named {name:?}")).unwrap_or_default();
    let job = format!("{contents} of ring {ring}, {scope}{named}");
    let mut export = Export::new(scope.part);
    if let Some(name) = &name {
        let (output, position) = Output::open(name, job, args.safeguards, &mut export.hash)?;
        (export.began, export.output, export.position) = (output.began, Some(output), position);
    }
    if export.position.through.is_some() {
        words::note(&format!("Carrying on after {}.", count(export.position.records, "record")));
    }

    let mut source = Source { packing, ..Source::new(client, scope.prefix.clone(), form, args.patience) };
    if args.safeguards.skip_unavailable {
        source.outages = Arc::new(Outages::as_found());
    }
    let result = export.copy(source, backup.as_ref()).await;
    let Export { mut output, position, hash, began, .. } = export;
    if let Some(output) = output.as_mut().filter(|_| !matches!(result, Ok(Exit::Done))) {
        match output.save(&position, &hash) {
            Ok(()) => words::note("The export is not complete. The same command carries on from here."),
            Err(error) => words::note(&format!("The export is not complete: {error:#}")),
        }
    }
    let is_unavailable = |error: &anyhow::Error| error.downcast_ref().is_some_and(HttpError::is_unavailable);
    if result.as_ref().is_err_and(is_unavailable) {
        words::note("To save the ranges that can be read, pass --skip-unavailable.");
    }
    if result.context("the export is not complete")? == Exit::Interrupted {
        return Ok(Exit::Interrupted);
    }

    let Position { records, bytes, counts, missing, seams, longest_chunk, .. } = position;
    let fitting = (STRETCHES_MEMORY / longest_chunk.next_power_of_two()) as usize;
    let mut fine_seams = thinned(&seams, fitting.clamp(COARSE_STRETCHES_MAX, STRETCHES_MAX));
    let seams = thinned(&fine_seams, COARSE_STRETCHES_MAX);
    if fine_seams == seams {
        fine_seams.clear();
    }
    let [began, finished] =
        [began, SystemTime::now()].map(|at| humantime::format_rfc3339_seconds(at).to_string());
    let (sha256, since) =
        (format!("{:x}", hash.finalize()), earlier.map(|earlier| Earlier { counts, ..earlier }));
    let (format, keys_only) = (Manifest::format_with(&missing), args.keys_only);
    let manifest = Manifest {
        format,
        ring,
        scope,
        keys_only,
        name: args.backup_name,
        began,
        finished,
        records,
        bytes,
        sha256,
        since,
        missing,
        seams,
        fine_seams,
        piped: name.is_none(),
    };
    match output {
        Some(output) => output.finish(&manifest, base)?,
        None => base.into_iter().try_for_each(Backup::check_in_place)?,
    }
    args.manifest.iter().try_for_each(|path| manifest.save(path))?;
    // A disk that was cloned meanwhile has the first token, and not these changes.
    base.into_iter()
        .try_for_each(|base| protect(base, name.as_deref().or(args.manifest.as_deref()), true))?;

    let (seconds, counts) = (started.elapsed().as_secs_f64(), backup.map(|_| counts));
    if json && name.is_some() {
        print_json(
            &json!({ "records": records, "bytes": bytes, "seconds": seconds, "changes": counts, "missing": manifest.missing }),
        )?;
    } else {
        let counts = counts.map(|counts| format!(": {counts}")).unwrap_or_default();
        words::note(&format!("Exported {} in {seconds:.1} s{counts}.", words::records(records, bytes)));
    }
    if manifest.missing.is_empty() {
        return Ok(Exit::Done);
    }
    words::note(&format!(
        "It is no whole backup: it lacks {}. Once those ranges are back, the same command fills them in.",
        manifest.missing
    ));
    Ok(Exit::Problems)
}

/// The file that this export replaces, if that lacks some spans, so that the rest need not be fetched again.
fn to_fill_in(name: &Path, scope: &Scope, args: &Args) -> Option<Backup> {
    let old = Manifest::load(name).ok()??;
    let is_alike = old.scope == *scope && old.since.is_none() && !old.keys_only && !args.keys_only;
    let is_wanted = is_alike && !old.missing.is_empty() && !args.safeguards.restart;
    let backup = is_wanted.then(|| Backup::open(name, Trust { ignore_manifest: false }))?.ok()?;
    words::note(&format!("Filling in {}, and bringing the rest of it up to date.", name.display()));
    Some(backup)
}

/// How the manifest of `later` names the export that it builds on.
fn refer_to(base: &Backup, later: Option<&Path>) -> anyhow::Result<Earlier> {
    let mut file = base.newest().path().canonicalize()?;
    if let Some(later) = later {
        let is_later = |file: &Path| file.canonicalize().ok() == later.canonicalize().ok();
        ensure!(
            !base.files.iter().any(|file| is_later(file.path())),
            "the changes are of no use without {}, which they would replace; choose another --out, or pass --reuse for a whole export",
            later.display()
        );
        if let Some(name) =
            file.file_name().filter(|_| folder_of(later).canonicalize().ok().as_deref() == file.parent())
        {
            file = name.into();
        }
    }
    let (sha256, chain) = (base.newest().sha256.clone(), Some(base.newest().chain.clone()));
    Ok(Earlier { file, sha256, chain, counts: Default::default() })
}

/// `--manifest` replaces only a manifest, and none of a backup that is being read or that changes build on.
fn spare_others(manifest: &Path, backup: Option<&Backup>) -> anyhow::Result<()> {
    let Ok(target) = manifest.canonicalize() else { return Ok(()) };
    let is_replaceable =
        target.metadata().is_ok_and(|it| !it.is_file() || it.len() == 0) || Manifest::is_at(&target);
    ensure!(is_replaceable, "{} is not a manifest; choose another --manifest", manifest.display());
    let described = target.extension().is_some_and(|it| it == "manifest").then(|| target.with_extension(""));
    let files = backup.iter().flat_map(|backup| &backup.files).flat_map(|file| file.path().canonicalize());
    let is_read = { files }.any(|file| Some(&file) == described.as_ref());
    ensure!(
        !is_read && described.map(|file| dependents::of(&file)).transpose()?.is_none_or(|it| it.is_empty()),
        "{} belongs to a backup that is still needed; choose another --manifest",
        manifest.display()
    );
    Ok(())
}

/// Lets a later export see what would be lost if it replaced one of the files of `base`.
fn protect(base: &Backup, later: Option<&Path>, may_go_unmarked: bool) -> anyhow::Result<()> {
    let mut folder = later.map(|later| folder_of(later).to_owned());
    for (file, sha256) in base.files.iter().map(|link| (link.path(), &link.sha256)) {
        if let Some(Err(error)) = folder.map(|folder| dependents::register(&folder, file, sha256)) {
            let name = file.display();
            // The older files were marked on their own nights.
            ensure!(
                may_go_unmarked || file != base.newest().path(),
                "{name} can't be marked as needed by these changes: {error:#}. If nobody will replace it, pass --allow-orphans"
            );
            words::note(&format!("Take care not to replace {name}, which can't be marked: {error:#}"));
        }
        folder = file.canonicalize().ok().map(|file| folder_of(&file).to_owned());
    }
    Ok(())
}

/// As many of the seams as make at most so many stretches.
fn thinned(seams: &[Seam], stretches: usize) -> Vec<Seam> {
    let step = (seams.len() + 1).div_ceil(stretches);
    seams.iter().copied().skip(step - 1).step_by(step).collect()
}

struct Export {
    part: Part,
    output: Option<Output>,
    position: Position,
    /// Of all that has been written.
    hash: Sha256,
    began: SystemTime,
}

impl Export {
    fn new(part: Part) -> Export {
        Export {
            part,
            output: None,
            position: Position::default(),
            hash: Sha256::new(),
            began: SystemTime::now(),
        }
    }

    fn is_shown(&self) -> bool {
        self.output.is_none() && io::stdout().is_terminal()
    }

    async fn copy(&mut self, mut source: Source, backup: Option<&Backup>) -> anyhow::Result<Exit> {
        let (span @ Span { first, last }, packing) = (self.part.span(), source.packing);
        let frame = if self.is_shown() { Frame::default() } else { Frame::of(source.form, packing)? };
        source.is_framed = !frame.joint.is_empty();
        let rest = match self.position.through {
            Some(RingId(through)) => span.without(Span::new(Id::MIN, through)).next(),
            None => Some(span),
        };
        let spool =
            self.output.as_ref().map_or_else(Spool::temporary, |output| Spool::within(output.folder()));
        let mut walk = Walk::new(source, rest, backup, spool, Order::ById)?;
        let share_left = rest.map_or(0.0, walk::width) / walk::width(span);
        let mut ticks = tokio::time::interval(PROGRESS_INTERVAL);
        // With nothing to save, the signals keep their usual effect, even on a blocked pipe.
        let mut interrupts = self.output.as_ref().map(|_| Interrupts::catch()).transpose()?;
        let mut progress = if self.is_shown() { None } else { Some(Progress::bar()) };
        let mut saved = Instant::now();
        loop {
            let chunk = tokio::select! {
                chunk = walk.next() => chunk?,
                _ = ticks.tick() => {
                    let (share, records) = walk.fetched();
                    let (share, words) = (1.0 - share_left * (1.0 - share), count(records, "record") + " read");
                    progress.as_mut().into_iter().for_each(|it| it.update(Some(share), words.clone()));
                    continue;
                }
                Some(()) = async { interrupts.as_mut()?.next().await; Some(()) } => return Ok(Exit::Interrupted),
            };
            let Some(chunk) = chunk else { break };
            let stretch = first.distance_to(chunk.covered.first)
                / (first.distance_to(last) / STRETCHES_MAX as u128 + 1);
            if chunk.lines > 0 {
                let Position { seams, bytes, records, sum, .. } = &mut self.position;
                let lead = if *records == 0 { &frame.opening } else { &frame.joint };
                if stretch > seams.len() as u128 && *records > 0 {
                    seams.push(Seam(*bytes + lead.len() as u64, *records));
                }
                let sum = if *records == 0 { Some(chunk.sum) } else { sum.map(|it| it.plus(chunk.sum)) };
                self.write(&[&lead[..], &chunk.bytes].concat())?;
                self.position.sum = sum;
            }
            if chunk.is_missing {
                self.position.missing.push(chunk.covered);
            }
            self.position.through = Some(RingId(chunk.covered.last));
            self.position.longest_chunk = self.position.longest_chunk.max(chunk.plain_len);
            self.position.records += chunk.lines;
            self.position.counts.add(chunk.counts);
            if let Some(output) = self.output.as_mut().filter(|_| saved.elapsed() >= SAVE_INTERVAL) {
                output.save(&self.position, &self.hash)?;
                saved = Instant::now();
            }
        }
        // An export that lacks some span is opened and not closed, as a cut one is.
        let end = match (self.position.records, self.position.missing.is_empty()) {
            (1.., true) => frame.closing(self.position.sum, self.part, packing)?,
            (1.., false) => frame.joint,
            (0, false) if !frame.opening.is_empty() => frame.opening,
            // No bytes at all are not a compressed file.
            (0, _) => packing.pack(Vec::new())?,
        };
        self.write(&end)?;
        Ok(Exit::Done)
    }

    fn write(&mut self, bytes: &[u8]) -> anyhow::Result<()> {
        let is_shown = self.is_shown();
        match &mut self.output {
            Some(output) => output.write(bytes)?,
            None => {
                // Not through the buffer of standard output, which writes whole lines first.
                let mut stdout = File::from(io::stdout().as_fd().try_clone_to_owned()?);
                words::print_json_lines(&mut stdout, is_shown, bytes)?;
            }
        }
        self.hash.update(bytes);
        self.position.bytes += bytes.len() as u64;
        Ok(())
    }
}
