//! `verify`: whether some exports make a whole backup.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::Context;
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
        lines.extend(problems.is_empty().then(|| "The backup is whole.".into()));
        print_lines(&lines)?;
    }
    Ok(if problems.is_empty() { Exit::Done } else { Exit::Problems })
}

fn check(file: &Path) -> anyhow::Result<Manifest> {
    let backup = Backup::open(file, Trust { ignore_manifest: false })?;
    backup.manifest.with_context(|| format!("{} is missing", Manifest::path(file).display()))
}

fn describe(file: &Path, manifest: &Manifest) -> String {
    let contents = match &manifest.since {
        Some(earlier) => format!("{} since {}", count(manifest.records, "change"), earlier.file.display()),
        None if manifest.keys_only => format!("{} with no values", count(manifest.records, "key")),
        None => words::records(manifest.records, manifest.bytes),
    };
    format!("{}: {contents}, {}, begun at {}", file.display(), manifest.scope, manifest.began)
}

fn gaps(manifests: &[Manifest]) -> Vec<String> {
    let series = |it: &Manifest| (it.ring.clone(), it.scope.prefix.0.clone(), it.keys_only, it.scope.part.of);
    let all: BTreeSet<_> = manifests.iter().map(series).collect();
    let gap = |one: (_, _, _, u32)| {
        let members = manifests.iter().filter(|it| series(it) == one);
        let present: BTreeSet<u32> = members.map(|it| it.scope.part.number).collect();
        let missing = (1..=one.3).filter(|number| !present.contains(number));
        let named: Vec<String> = missing.take(NAMED_MAX).map(|number| number.to_string()).collect();
        let lacking = one.3 as usize - present.len();
        let more = if lacking > NAMED_MAX { ", ..." } else { "" };
        (lacking > 0).then(|| format!("{lacking} of {} parts missing: {}{more}", one.3, named.join(", ")))
    };
    all.into_iter().filter_map(gap).collect()
}
