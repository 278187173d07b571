//! `verify`: whether some exports make a whole backup.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use serde_json::json;

use super::{Backup, Manifest, Trust};
use crate::Exit;
use crate::words::{self, count, print_json, print_lines};

const NAMED_MAX: usize = 20;
/// Parts are of different nights if no part was being exported for longer than this.
const PAUSE_MAX: Duration = Duration::from_secs(8 * 3600);
/// With no name, only an unbroken run shows that they belong together. A manifest's times are in whole seconds.
const UNNAMED_PAUSE_MAX: Duration = Duration::from_secs(1);

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Every part of the backup
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
    /// Take parts for one backup however far apart they were made
    #[arg(long)]
    ignore_times: bool,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> anyhow::Result<Exit> {
    // A pattern such as `backup*` matches the manifests too.
    let without_suffix = |file: &PathBuf| match file.extension().is_some_and(|it| it == "manifest") {
        true => file.with_extension(""),
        false => file.clone(),
    };
    let files: BTreeSet<PathBuf> = args.files.iter().map(without_suffix).collect();
    let (mut lines, mut problems, mut manifests) = (Vec::new(), Vec::new(), Vec::new());
    for file in &files {
        match check(file) {
            Ok(manifest) => {
                lines.push(describe(file, &manifest));
                if !manifest.missing.is_empty() {
                    problems.push(format!("{} lacks {}", file.display(), manifest.missing));
                }
                manifests.push(manifest);
            }
            Err(error) => problems.push(format!("{error:#}")),
        }
    }
    for (of, parts) in series(&manifests) {
        problems.extend(gap(of, &parts));
        problems.extend(mixture(&parts));
        lines.extend(unnamed(&parts));
        problems.extend(pause(&parts).filter(|_| !args.ignore_times));
    }
    if args.json {
        print_json(&json!({ "ok": problems.is_empty(), "problems": problems, "manifests": manifests }))?;
    } else {
        lines.extend(problems.iter().map(|problem| format!("PROBLEM: {problem}")));
        let verdict = match manifests.iter().any(|it| it.scope.prefix.0.is_empty()) {
            true => "The backup is whole.",
            false => "The backup is whole, but only of the keys under the prefixes above.",
        };
        lines.extend(problems.is_empty().then(|| verdict.into()));
        print_lines(&lines)?;
    }
    Ok(if problems.is_empty() { Exit::Done } else { Exit::Problems })
}

fn check(file: &Path) -> anyhow::Result<Manifest> {
    let backup = Backup::open(file, Trust { ignore_manifest: false })?;
    let missing = || format!("{} is missing", Manifest::path(file).display());
    let manifest = backup.newest().manifest.clone().with_context(missing)?;
    ensure!(!manifest.keys_only, "{} holds only keys, so it restores nothing", file.display());
    // A file may match its manifest and still be unreadable, or lack a file that it builds on.
    backup.lines()?.try_for_each(|line| line.map(drop))?;
    Ok(manifest)
}

fn describe(file: &Path, manifest: &Manifest) -> String {
    let contents = match &manifest.since {
        Some(earlier) => format!("{} since {}", count(manifest.records, "change"), earlier.file.display()),
        None => words::records(manifest.records, manifest.bytes),
    };
    let name = manifest.name.as_ref().map(|name| format!(" of {name:?}")).unwrap_or_default();
    format!("{}: {contents}, {}{name}, begun at {}", file.display(), manifest.scope, manifest.began)
}

/// The files of each part, by its number.
type Parts<'a> = BTreeMap<u32, Vec<&'a Manifest>>;

/// The files that split the same records in the same way, and into how many parts.
fn series(manifests: &[Manifest]) -> impl Iterator<Item = (u32, Parts<'_>)> {
    let mut series = BTreeMap::<_, Parts>::new();
    for manifest @ Manifest { ring, scope, .. } in manifests {
        let parts = series.entry((ring, &scope.prefix.0, scope.part.of)).or_default();
        parts.entry(scope.part.number).or_default().push(manifest);
    }
    series.into_iter().map(|((_, _, of), parts)| (of, parts))
}

/// Every part must have as many files as any other, or one night's gap would hide behind another night's part.
fn gap(of: u32, parts: &Parts) -> Option<String> {
    let most = parts.values().map(Vec::len).max();
    let missing = (1..=of).filter(|number| parts.get(number).map(Vec::len) < most);
    let named: Vec<String> = missing.take(NAMED_MAX).map(|number| number.to_string()).collect();
    let lacking = of as usize - parts.values().filter(|files| Some(files.len()) == most).count();
    let more = if lacking > NAMED_MAX { ", ..." } else { "" };
    (lacking > 0).then(|| format!("{lacking} of {of} parts missing: {}{more}", named.join(", ")))
}

/// An export that fails leaves an earlier backup's file in place.
fn mixture(parts: &Parts) -> Option<String> {
    let names = |files: &[&Manifest]| {
        let name = |it: &&Manifest| it.name.as_ref().map_or("no name".into(), |name| format!("{name:?}"));
        Vec::from_iter(BTreeSet::from_iter(files.iter().map(name))).join(" and ")
    };
    let mut named = parts.iter().map(|(number, files)| (number, names(files)));
    let (one, its) = named.next()?;
    let (other, theirs) = named.find(|(_, theirs)| *theirs != its)?;
    Some(format!(
        "the parts are of different backups: part {one} has {its}, and part {other} has {theirs}. Export the older ones again"
    ))
}

/// Each part's, the earliest first.
fn newest<'a>(parts: &Parts<'a>) -> Vec<&'a Manifest> {
    let newest = parts.values().filter_map(|files| files.iter().copied().max_by_key(|it| &it.began));
    let mut newest = Vec::from_iter(newest);
    newest.sort_by_key(|it| &it.began);
    newest
}

/// Says just what such parts are known to hold.
fn unnamed(parts: &Parts) -> Option<String> {
    let newest = newest(parts);
    let (began, finished) = (&newest.first()?.began, newest.iter().map(|it| &it.finished).max()?);
    (newest.len() > 1 && newest.iter().all(|it| it.name.is_none())).then(|| {
        format!(
            "The parts were exported with no --name, so they may be of several runs. Each record is as it was at some time \
             from {began} to {finished}."
        )
    })
}

/// For parts with no name, or with the same one every night.
fn pause(parts: &Parts) -> Option<String> {
    let newest = newest(parts);
    let (mut last_done, time) = (*newest.first()?, |text| humantime::parse_rfc3339(text).ok());
    let (pause_max, verdict) = match newest.iter().all(|it| it.name.is_some()) {
        true => (PAUSE_MAX, "are of"),
        false => (UNNAMED_PAUSE_MAX, "have no --name, and may be of"),
    };
    for next in newest {
        if time(&next.began)? > time(&last_done.finished)? + pause_max {
            return Some(format!(
                "the parts {verdict} different backups: part {} was finished at {}, and the next, part {}, begun at {}. \
                 Export the older ones again, or pass --ignore-times",
                last_done.scope.part, last_done.finished, next.scope.part, next.began
            ));
        }
        last_done = std::cmp::max_by_key(last_done, next, |it| &it.finished);
    }
    None
}
