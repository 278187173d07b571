//! `diff`: how the ring differs from a backup.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use anyhow::Context;
use ringkeep_json::Blob;

use super::outages::Outages;
use super::{Export, Form, Source};
use crate::backup::{Backup, ScopeOptions, Trust};
use crate::feed::Moment;
use crate::http::Client;
use crate::retry::{Patience, backoff};
use crate::{Exit, words};

#[derive(Debug, clap::Args)]
pub struct Args {
    /// An export. One of changes stands for the state that it leads to
    backup: PathBuf,
    /// Print the lines that `import` needs to make the ring as the backup has it, deletions included. Each applies
    /// only while its record is as it is now
    #[arg(long)]
    pub undo: bool,
    #[command(flatten)]
    scope: ScopeOptions,
    #[command(flatten)]
    trust: Trust,
    #[command(flatten)]
    patience: Patience,
}

pub async fn run(client: Client, args: Args, json: bool) -> anyhow::Result<Exit> {
    client.ring().await?;
    let backup = Backup::open(&args.backup, args.trust)?;
    // Were it a part, or cut short, undoing would delete every record that it lacks.
    anyhow::ensure!(
        !args.undo || backup.newest().manifest.is_some() || args.trust.ignore_manifest,
        "{} has no manifest to show that it is whole; if it is, pass --ignore-manifest",
        args.backup.display()
    );
    let scope = args.scope.or(backup.scope());
    backup.check_fit(&scope)?;
    let form = match (args.undo, json) {
        (true, _) => Form::Undoing,
        (false, true) => Form::ChangedKeys,
        (false, false) => Form::Report,
    };
    let mut export = Export::new(scope.part);
    let moment = if args.undo { now(&client, &scope.prefix, args.patience).await? } else { None };
    // Every record there would pass for an added one, and undoing would delete it.
    let outages = Arc::new(Outages::given(backup.missing().spans().collect()));
    let source = Source {
        moment: moment.map(Arc::new),
        outages,
        ..Source::new(client, scope.prefix, form, args.patience)
    };
    export.copy(source, Some(&backup)).await?;
    let counts = export.position.counts;
    words::note(&format!("Since {}: {counts}.", args.backup.display()));
    let missing = export.position.missing;
    if !missing.is_empty() {
        words::note(&format!("It is no whole backup, so this leaves out {missing}."));
    }
    Ok(if missing.is_empty() && (args.undo || counts.differences() == 0) {
        Exit::Done
    } else {
        Exit::Problems
    })
}

/// `None` if the ring has yet to begin its feed.
async fn now(client: &Client, prefix: &Blob, patience: Patience) -> anyhow::Result<Option<Moment>> {
    let (began, mut failures) = (Instant::now(), 0);
    loop {
        match Moment::ask(client, &prefix.0).await {
            Err(error) if error.has_code("mixed_ring") => {
                words::note(
                    "Until the ring requires 0.4.0, it can't tell whether a record is deleted again, so only `import --if-absent` brings deleted ones back.",
                );
                return Ok(None);
            }
            Err(error) if error.is_passing() && began.elapsed() < patience.limit() => {
                tokio::time::sleep(backoff(failures)).await;
                failures += 1;
            }
            cursor => {
                let mut moment = Moment::of(&cursor?).context("the node's cursor can't be read")?;
                moment.catch_up(client, prefix, patience.limit()).await?;
                return Ok(Some(moment));
            }
        }
    }
}
