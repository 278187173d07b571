//! Changes restore a backup only on top of the state that they were made from.

use std::iter::Peekable;

use anyhow::{bail, ensure};
use ringkeep_core::Id;

use super::Job;
use crate::backup::{Backup, Change, Line, Lines, Scope};
use crate::compression::Packing;
use crate::export::{Form, Source, Walk};
use crate::http::Client;
use crate::progress::Progress;
use crate::words;

/// Each key that the earlier files name must be as they leave it, or as the changes do: their import may have
/// been interrupted. Other keys are the ring's own affair, as in the import of a whole export.
pub async fn check(client: &Client, job: &Job, scope: Scope) -> anyhow::Result<()> {
    ensure!(job.input.key_prefix.is_none(), "under --key-prefix, the ring can't be compared with a backup");
    let (changes, base) = Backup::open(&job.file, job.trust)?.split_newest();
    let (mut changes, mut earlier_changes) = (changes.lines(true)?.peekable(), base.changes()?.peekable());
    let prefix = if job.prefix.0.starts_with(&scope.prefix.0) { job.prefix.clone() } else { scope.prefix };
    let retry_for = job.patience.limit();
    let source =
        Source { client: client.clone(), prefix, form: Form::Changes, packing: Packing::Plain, retry_for };
    let mut walk = Walk::new(source, Some(scope.part.span()), Some(&base))?;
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
            let order: Vec<_> = base.files.iter().rev().map(|file| file.path.display().to_string()).collect();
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
    Ok(())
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
