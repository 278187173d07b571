//! What the ring held when an export was made: that file, merged with those that it builds on.

use std::fs::File;
use std::io::{BufRead, BufReader, Read};
use std::iter::Peekable;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use ringkeep_core::{Checksum, Id, Span};
use tokio::sync::mpsc;

use super::manifest::sha256;
use super::{Change, Line, Manifest, Scope, Trust};
use crate::compression::unpacked;
use crate::input::LINE_LEN_MAX;

const BATCH_BYTES_MAX: usize = 256 << 10;
const BATCHES_AHEAD: usize = 8;

/// A record of the backup.
pub struct Known {
    pub id: Id,
    pub checksum: Checksum,
    pub key: Bytes,
    pub value: Bytes,
}

impl Known {
    pub fn len(&self) -> usize {
        size_of::<Known>() + self.key.len() + self.value.len()
    }
}

pub struct Backup {
    /// The newest first. All but the last hold changes.
    pub files: Vec<PathBuf>,
    /// The newest file's.
    pub manifest: Option<Manifest>,
    pub sha256: String,
}

type Lines = Box<dyn Iterator<Item = anyhow::Result<(Id, Line)>> + Send>;

impl Backup {
    /// Checks every file against its manifest, and against what the next one says of it.
    pub fn open(newest: &Path, trust: Trust) -> anyhow::Result<Backup> {
        let check = |file: &Path| {
            let metadata =
                std::fs::metadata(file).with_context(|| format!("can't open {}", file.display()))?;
            ensure!(metadata.is_file(), "{} is not a regular file", file.display());
            let manifest = Manifest::checked(file, trust)?;
            ensure!(
                manifest.is_some() || metadata.len() > 0,
                "{} is empty, and has no manifest",
                file.display()
            );
            let checked = manifest.as_ref().filter(|_| !trust.ignore_manifest);
            Ok((checked.map_or_else(|| sha256(file), |it| Ok(it.sha256.clone()))?, manifest))
        };
        let (sha256, manifest) = check(newest)?;
        let (mut files, mut since) =
            (vec![newest.to_owned()], manifest.as_ref().and_then(|it| it.since.clone()));
        while let Some(earlier) = since {
            let later = &files[files.len() - 1];
            let file = earlier.find(later);
            let needs = || format!("{} holds only changes, and needs {}", later.display(), file.display());
            let (sha256, manifest) = check(&file).with_context(needs)?;
            let is_same = !files.contains(&file) && (sha256 == earlier.sha256 || trust.ignore_manifest);
            ensure!(is_same, "{} as it was then; it has been replaced", needs());
            since = manifest.and_then(|it| it.since);
            files.push(file);
        }
        Ok(Backup { files, manifest, sha256 })
    }

    pub fn scope(&self) -> Option<&Scope> {
        self.manifest.as_ref().map(|manifest| &manifest.scope)
    }

    /// Refuses a comparison that would take the records which the backup never had for new ones.
    pub fn check_fit(&self, scope: &Scope) -> anyhow::Result<()> {
        let name = self.files[0].display();
        ensure!(
            self.manifest.as_ref().is_none_or(|it| !it.keys_only),
            "{name} holds no values to compare with"
        );
        match self.scope().filter(|own| !own.covers(scope)) {
            Some(own) => bail!("{name} holds only {own}, and this asks for {scope}"),
            None => Ok(()),
        }
    }

    /// The records of `span` under `prefix`, in ID order, from a thread of their own.
    pub fn read(
        &self,
        span: Span,
        prefix: Bytes,
    ) -> anyhow::Result<mpsc::Receiver<anyhow::Result<Vec<Known>>>> {
        // The long file is merged last, so that its records pass through one comparison.
        let mut merged: Lines = Box::new(std::iter::empty());
        for (depth, file) in self.files.iter().enumerate() {
            merged = overlay(merged.peekable(), lines(file, depth + 1 < self.files.len())?.peekable());
        }
        let (sender, receiver) = mpsc::channel(BATCHES_AHEAD);
        std::thread::spawn(move || {
            let (mut batch, mut len) = (Vec::new(), 0);
            // Reading goes on past the span, since a later line that is out of order may belong in it.
            for line in merged {
                match line {
                    Err(error) => return drop(sender.blocking_send(Err(error))),
                    Ok((id, Line { key, value: Some(value), .. }))
                        if span.contains(id) && key.0.starts_with(&prefix) =>
                    {
                        let known =
                            Known { id, checksum: Checksum::of(id, &value.0), key: key.0, value: value.0 };
                        len += known.len();
                        batch.push(known);
                    }
                    Ok(_) => {}
                }
                if len >= BATCH_BYTES_MAX {
                    let Ok(()) = sender.blocking_send(Ok(std::mem::take(&mut batch))) else { return };
                    len = 0;
                }
            }
            let _ = sender.blocking_send(Ok(batch));
        });
        Ok(receiver)
    }
}

fn overlay(mut newer: Peekable<Lines>, mut older: Peekable<Lines>) -> Lines {
    Box::new(std::iter::from_fn(move || match (newer.peek(), older.peek()) {
        (None, _) | (_, Some(Err(_))) => older.next(),
        (Some(Ok((new, _))), Some(Ok((old, _)))) if old < new => older.next(),
        (Some(Ok((new, _))), Some(Ok((old, _)))) if old == new => older.next().and(newer.next()),
        _ => newer.next(),
    }))
}

fn lines(file: &Path, holds_changes: bool) -> anyhow::Result<Lines> {
    let name = file.display().to_string();
    let source = File::open(file).and_then(unpacked).with_context(|| format!("can't read {name}"))?;
    let mut reader = BufReader::with_capacity(1 << 16, source);
    let (mut text, mut previous) = (Vec::new(), None);
    let mut next = move || {
        text.clear();
        if reader.by_ref().take(LINE_LEN_MAX as u64).read_until(b'\n', &mut text)? == 0 {
            return Ok(None);
        }
        let line: Line = serde_json::from_slice(&text).context("this is not a line that `export` wrote")?;
        let id = Id::of_key(&line.key.0);
        ensure!(previous.replace(id) < Some(id), "it is out of order, so `export` did not write this file");
        ensure!(
            holds_changes || line.change.is_none(),
            "this file holds only changes, and its manifest is missing"
        );
        ensure!(
            line.value.is_some() != (line.change == Some(Change::Deleted)),
            "it has no value to compare with"
        );
        Ok(Some((id, line)))
    };
    let numbered =
        (1_u64..).map_while(move |line| next().with_context(|| format!("{name}, line {line}")).transpose());
    Ok(Box::new(numbered))
}
