//! `delete`: one key, those that a file names, or all under a prefix.

use std::collections::VecDeque;
use std::ffi::OsString;
use std::io::{self, IsTerminal};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::ensure;
use bytes::{Buf, Bytes};
use futures_util::FutureExt;
use ringkeep_core::{Span, Version};
use ringkeep_json::Blob;

use crate::backup::{Trust, prefix_parser};
use crate::export::{Form, Order, Source, Spool, Walk};
use crate::http::Client;
use crate::import::{self, Job, Mode, Tally};
use crate::input::InputOptions;
use crate::record::{self, Key};
use crate::retry::Patience;
use crate::{Exit, words};

const CHUNKS_MAX: usize = 256;

#[derive(Debug, clap::Args)]
#[command(group = clap::ArgGroup::new("many").args(["prefix", "from"]).multiple(true))]
pub struct Args {
    /// 1 to 1,024 bytes. Put `--` before one that starts with a dash
    #[arg(required_unless_present = "many", conflicts_with_all = ["many", "dry_run", "Trust", "InputOptions"])]
    key: Option<OsString>,
    /// Remove only this version, from `get --json`; exits 5 if it has changed
    #[arg(long, value_name = "VERSION", conflicts_with = "many")]
    if_version: Option<Version>,
    /// Remove every key that starts with P, or with --from, every such key in the file
    #[arg(long, value_name = "P", value_parser = prefix_parser())]
    prefix: Option<Blob>,
    /// Remove the keys in this file, or `-`: one a line, as `export` writes them, or under --key-field
    #[arg(long, value_name = "FILE")]
    from: Option<PathBuf>,
    /// Remove nothing, and print the deletions as `import` would read them
    #[arg(long)]
    dry_run: bool,
    /// Don't ask before removing a prefix
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    trust: Trust,
    #[command(flatten)]
    patience: Patience,
    #[command(flatten)]
    input: InputOptions,
}

pub async fn run(client: Client, args: Args, json: bool) -> anyhow::Result<Exit> {
    if let Some(key) = args.key {
        return record::delete(client, Key { key }, args.if_version, json).await;
    }
    ensure!(
        args.from.is_some() || args.input == InputOptions::default(),
        "flags such as --key-prefix and --key-field say how to read a file; pass --from FILE, or only the whole --prefix"
    );
    let job = Job {
        file: args.from.clone().unwrap_or_else(|| "the listing".into()),
        mode: Mode::Delete,
        prefix: args.prefix,
        dry_run: args.dry_run,
        checkpoint: None,
        restart: true,
        trust: args.trust,
        patience: args.patience,
        input: InputOptions { wants_keys: true, ..args.input },
    };
    if args.from.is_some() {
        return import::apply_file(client, job, false, json).await;
    }
    let prefix = job.prefix.clone().expect("clap asks for a key, --from or --prefix");
    if !(args.yes || args.dry_run) {
        confirm(&prefix)?;
    }
    client.ring().await?;
    let source = Source::new(client.clone(), prefix, Form::Keys, args.patience);
    let (spool, order) =
        if args.dry_run { (Spool::temporary(), Order::ById) } else { (Spool::in_memory(), Order::Any) };
    let (walk, tally) = (Walk::new(source, Some(Span::ALL), None, spool, order)?, Arc::<Tally>::default());
    let (chunks, line, runtime) = (VecDeque::new(), Bytes::new(), tokio::runtime::Handle::current());
    let mut source =
        import::Source::piped(Listing { walk, order, chunks, line, runtime, tally: Arc::clone(&tally) });
    source.tally = tally;
    import::apply(client, source, job, None, json).await
}

fn confirm(prefix: &Blob) -> anyhow::Result<()> {
    ensure!(
        io::stdin().is_terminal(),
        "pass --yes to remove every key under that prefix, or --dry-run to see them"
    );
    words::note(&format!(
        "This removes every key that starts with {}. Type `delete` to go on:",
        words::quoted(&prefix.0)
    ));
    let mut answer = String::new();
    io::stdin().read_line(&mut answer)?;
    ensure!(answer.trim() == "delete", "nothing was removed");
    Ok(())
}

/// A walk as a file of keys, for a thread outside the runtime.
struct Listing {
    walk: Walk,
    order: Order,
    /// They take turns, as each has the keys of one orderer.
    chunks: VecDeque<Bytes>,
    line: Bytes,
    runtime: tokio::runtime::Handle,
    tally: Arc<Tally>,
}

impl Listing {
    /// Waits only if there is no chunk.
    fn take_chunks(&mut self) -> anyhow::Result<()> {
        while self.chunks.len() < if self.order == Order::Any { CHUNKS_MAX } else { 1 } {
            let next = match self.chunks.is_empty() {
                true => tokio::task::block_in_place(|| self.runtime.block_on(self.walk.next())),
                false => self.walk.next().now_or_never().unwrap_or(Ok(None)),
            };
            let Some(chunk) = next? else { break };
            self.tally.listed.store((self.walk.fetched().0 * 1e6) as u64, Relaxed);
            self.chunks.extend(Some(Bytes::from(chunk.bytes)).filter(|it| !it.is_empty()));
        }
        Ok(())
    }
}

impl io::Read for Listing {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.line.is_empty() {
            self.take_chunks().map_err(io::Error::other)?;
            let Some(mut chunk) = self.chunks.pop_front() else { return Ok(0) };
            self.line = chunk.split_to(memchr::memchr(b'\n', &chunk).map_or(chunk.len(), |end| end + 1));
            self.chunks.extend(Some(chunk).filter(|it| !it.is_empty()));
        }
        (&mut self.line).reader().read(buffer)
    }
}
