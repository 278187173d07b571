//! `count`: how many records there are.

use ringkeep_core::Span;
use ringkeep_json::Blob;
use serde_json::json;

use crate::Exit;
use crate::backup::prefix_parser;
use crate::export::{Form, Order, Source, Spool, Walk};
use crate::http::Client;
use crate::progress::Progress;
use crate::retry::Patience;
use crate::words::{count, print_json, print_lines};

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Only keys that start with P
    #[arg(long, value_name = "P", value_parser = prefix_parser())]
    prefix: Option<Blob>,
    #[command(flatten)]
    patience: Patience,
}

pub async fn run(client: Client, args: Args, json: bool) -> anyhow::Result<Exit> {
    client.ring().await?;
    let source = Source::new(client, args.prefix.unwrap_or_default(), Form::Keys, args.patience);
    let mut walk = Walk::new(source, Some(Span::ALL), None, Spool::in_memory(), Order::Any)?;
    let (mut progress, mut records) = (Progress::bar(), 0);
    while let Some(chunk) = walk.next().await? {
        records += chunk.lines;
        progress.update(Some(walk.fetched().0), count(records, "record"));
    }
    progress.finish();
    if json { print_json(&json!({ "records": records })) } else { print_lines(&[records.to_string()]) }?;
    Ok(Exit::Done)
}
