//! `verify`: whether some exports make a whole backup.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use serde_json::json;

use super::{Backup, Manifest, Trust};
use crate::Exit;
use crate::words::{self, count, print_json, print_lines};

const NAMED_MAX: usize = 20;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Every part of the backup
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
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
                manifests.push(manifest);
            }
            Err(error) => problems.push(format!("{error:#}")),
        }
    }
    problems.extend(gaps(&manifests));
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
    format!("{}: {contents}, {}, begun at {}", file.display(), manifest.scope, manifest.began)
}

/// Every part must have as many files as any other, or one night's gap would hide behind another night's part.
fn gaps(manifests: &[Manifest]) -> Vec<String> {
    let mut series = BTreeMap::<_, BTreeMap<u32, usize>>::new();
    for Manifest { ring, scope, .. } in manifests {
        let files_of_parts = series.entry((ring, &scope.prefix.0, scope.part.of)).or_default();
        *files_of_parts.entry(scope.part.number).or_default() += 1;
    }
    let gap = |((_, _, of), files_of_parts): ((_, _, u32), BTreeMap<u32, usize>)| {
        let most = files_of_parts.values().max();
        let missing = (1..=of).filter(|number| files_of_parts.get(number) < most);
        let named: Vec<String> = missing.take(NAMED_MAX).map(|number| number.to_string()).collect();
        let lacking = of as usize - files_of_parts.values().filter(|&files| Some(files) == most).count();
        let more = if lacking > NAMED_MAX { ", ..." } else { "" };
        (lacking > 0).then(|| format!("{lacking} of {of} parts missing: {}{more}", named.join(", ")))
    };
    series.into_iter().filter_map(gap).collect()
}
