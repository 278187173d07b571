//! Changes restore a backup only on top of the state that they were made from.

use std::iter::Peekable;

use anyhow::{anyhow, bail, ensure};
use ringkeep_core::Id;

use super::Job;
use super::returned::Returned;
use crate::backup::{Backup, Change, Line, Lines, Manifest};
use crate::export::{Form, Order, Source, Spool, Walk};
use crate::http::Client;
use crate::progress::Progress;
use crate::words;

/// Each key that the earlier files name must be as they leave it, or as the changes do: their import may have
/// been interrupted. Other keys are the ring's own affair, as in the import of a whole export.
pub async fn check(client: &Client, job: &Job, manifest: &Manifest) -> anyhow::Result<Returned> {
    ensure!(job.input.key_prefix.is_none(), "under --key-prefix, the ring can't be compared with a backup");
    let (newest, base) = Backup::open(&job.file, job.trust)?.split_newest();
    ensure!(newest.manifest.as_ref() == Some(manifest), "{} has just been replaced", job.file.display());
    let (mut changes, mut earlier_changes) = (newest.lines(true)?.peekable(), base.changes()?.peekable());
    let scope = &manifest.scope;
    let prefix = job.prefix.as_ref().filter(|it| it.0.starts_with(&scope.prefix.0)).unwrap_or(&scope.prefix);
    let source = Source::new(client.clone(), prefix.clone(), Form::Changes, job.patience);
    let mut walk = Walk::new(source, Some(scope.part.span()), Some(&base), Spool::temporary(), Order::ById)?;
    let (mut progress, mut compared) = (Progress::spinner(), 0);
    while let Some(chunk) = walk.next().await? {
        for held in serde_json::Deserializer::from_slice(&chunk.bytes).into_iter::<Line>() {
            let held = held?;
            let id = Id::of_key(&held.key.0);
            let is_applied = seek(&mut changes, id)?.is_some_and(|line| line.value == held.value);
            let fault = match held.change {
                _ if is_applied => continue,
                Some(Change::Added) if seek(&mut earlier_changes, id)?.is_none() => continue,
                Some(Change::Added) => "should have been deleted",
                Some(Change::Deleted) => "is missing",
                _ => "has another value",
            };
            let order: Vec<_> =
                base.files.iter().rev().map(|file| file.path().display().to_string()).collect();
            bail!(
                "the ring does not hold what {} builds on: {} {fault}. First import {}",
                job.file.display(),
                words::quoted(&held.key.0),
                order.join(", then ")
            );
        }
        compared += chunk.counts.unchanged + chunk.counts.differences();
        progress.update(None, format!("{} compared with the base", words::count(compared, "record")));
    }
    let mut changes = newest.lines(true)?.peekable();
    let returned = |earlier: anyhow::Result<(Id, Line)>| {
        let (id, _) = earlier?;
        Ok(seek(&mut changes, id)?.filter(|line| line.change == Some(Change::Added)).map(|_| id))
    };
    Returned::of(base.changes()?.map(returned).filter_map(Result::transpose))
}

pub fn refusal(error: anyhow::Error) -> anyhow::Error {
    anyhow!("{error:#}. Nothing was stored. To apply the changes all the same, pass --ignore-base")
}

/// IDs must be sought in order.
fn seek(lines: &mut Peekable<Lines>, id: Id) -> anyhow::Result<Option<Line>> {
    while let Some(next) = lines.next_if(|next| !matches!(next, Ok((at, _)) if *at > id)) {
        let (at, line) = next?;
        if at == id {
            return Ok(Some(line));
        }
    }
    Ok(None)
}
