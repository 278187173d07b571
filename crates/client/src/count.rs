//! `count`: how many records there are.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::ensure;
use ringkeep_core::{Id, Span};
use ringkeep_json::{Blob, RingId};
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::backup::prefix_parser;
use crate::export::{Form, Order, Source, Spool, Walk};
use crate::http::Client;
use crate::progress::Progress;
use crate::retry::Patience;
use crate::words::{count, note, print_json, print_lines};
use crate::{Exit, checkpoint};

const SAVE_GAP: Duration = Duration::from_secs(1);

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Only keys that start with P
    #[arg(long, value_name = "P", value_parser = prefix_parser())]
    prefix: Option<Blob>,
    /// Save progress in FILE, and resume from it
    #[arg(long, value_name = "FILE")]
    checkpoint: Option<PathBuf>,
    /// Start over, whatever the checkpoint says
    #[arg(long, requires = "checkpoint")]
    restart: bool,
    #[command(flatten)]
    patience: Patience,
}

#[derive(Serialize, Deserialize)]
struct Tally {
    ring: String,
    prefix: Blob,
    /// The first ID that has yet to be counted.
    next: Option<RingId>,
    records: u64,
}

impl Tally {
    fn resume(args: &Args, ring: String) -> anyhow::Result<Tally> {
        let prefix = args.prefix.clone().unwrap_or_default();
        let fresh = Tally { ring, prefix, next: Some(RingId(Id::MIN)), records: 0 };
        let Some(path) = &args.checkpoint else { return Ok(fresh) };
        if args.restart {
            return checkpoint::load_if_sound::<Tally>(path).map(|_| fresh);
        }
        let Some(saved) = checkpoint::load::<Tally>(path)? else { return Ok(fresh) };
        ensure!(
            (&saved.ring, &saved.prefix) == (&fresh.ring, &fresh.prefix),
            "{} is from a count of another ring or prefix (--restart starts over)",
            path.display()
        );
        note(&format!("Resuming after {}.", count(saved.records, "record")));
        Ok(saved)
    }
}

pub async fn run(client: Client, args: Args, json: bool) -> anyhow::Result<Exit> {
    let _lock = args.checkpoint.as_deref().map(checkpoint::Lock::take).transpose()?;
    let mut tally = Tally::resume(&args, client.ring().await?)?;
    let save = |tally: &Tally| args.checkpoint.iter().try_for_each(|path| checkpoint::save(path, tally));
    save(&tally)?;
    let source = Source::new(client, tally.prefix.clone(), Form::Keys, args.patience);
    let rest = tally.next.map(|RingId(next)| Span::new(next, Id::MAX));
    let order = if args.checkpoint.is_some() { Order::ById } else { Order::Any };
    let mut walk = Walk::new(source, rest, None, Spool::in_memory(), order)?;
    let (mut progress, mut saved_at) = (Progress::bar(), Instant::now());
    while let Some(chunk) = walk.next().await.or_else(|error| save(&tally).and(Err(error)))? {
        tally.records += chunk.lines;
        tally.next = (chunk.covered.last < Id::MAX).then(|| RingId(chunk.covered.last.next()));
        if saved_at.elapsed() >= SAVE_GAP {
            save(&tally)?;
            saved_at = Instant::now();
        }
        progress.update(Some(walk.fetched().0), count(tally.records, "record"));
    }
    progress.finish();
    let records = tally.records;
    if json { print_json(&json!({ "records": records })) } else { print_lines(&[records.to_string()]) }?;
    args.checkpoint.iter().try_for_each(|path| checkpoint::remove(path))?;
    Ok(Exit::Done)
}
