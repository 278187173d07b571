//! `delete`: one key, those that a file names, or all under a prefix.

use std::ffi::OsString;
use std::io::{self, IsTerminal};
use std::path::PathBuf;

use anyhow::ensure;
use ringkeep_core::{Span, Version};
use ringkeep_json::Blob;

use crate::backup::{Trust, prefix_parser};
use crate::export::{Form, Source, Walk};
use crate::http::Client;
use crate::import::{self, Job, Mode};
use crate::input::InputOptions;
use crate::record::{self, Key};
use crate::retry::Patience;
use crate::{Exit, words};

#[derive(Debug, clap::Args)]
#[command(group = clap::ArgGroup::new("many").args(["prefix", "from"]).multiple(true))]
pub struct Args {
    /// 1 to 1,024 bytes. Put `--` before one that starts with a dash
    #[arg(required_unless_present = "many", conflicts_with_all = ["many", "dry_run", "InputOptions"])]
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
    patience: Patience,
    #[command(flatten)]
    input: InputOptions,
}

pub async fn run(client: Client, args: Args, json: bool) -> anyhow::Result<Exit> {
    if let Some(key) = args.key {
        return record::delete(client, Key { key }, args.if_version, json).await;
    }
    let mut job = Job {
        file: args.from.clone().unwrap_or_else(|| "the listing".into()),
        mode: Mode::Delete,
        prefix: args.prefix,
        dry_run: args.dry_run,
        checkpoint: None,
        restart: true,
        trust: Trust { ignore_manifest: true },
        patience: args.patience,
        input: InputOptions { wants_keys: true, ..args.input },
    };
    if args.from.is_some() {
        return import::apply(client, import::Source::open(&job.file)?, job, None, json).await;
    }
    let prefix = job.prefix.clone().expect("clap asks for a key, --from or --prefix");
    if !(args.yes || args.dry_run) {
        confirm(&prefix)?;
    }
    job.input = InputOptions { wants_keys: true, ..InputOptions::default() };
    let source = Source::new(client.clone(), prefix, Form::Keys, args.patience);
    let listing = Listing {
        walk: Walk::new(source, Some(Span::ALL), None)?,
        unread: Default::default(),
        runtime: tokio::runtime::Handle::current(),
    };
    import::apply(client, import::Source::piped(listing), job, None, json).await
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
    unread: io::Cursor<Vec<u8>>,
    runtime: tokio::runtime::Handle,
}

impl io::Read for Listing {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.unread.position() == self.unread.get_ref().len() as u64 {
            let chunk = tokio::task::block_in_place(|| self.runtime.block_on(self.walk.next()));
            let Some(chunk) = chunk.map_err(io::Error::other)? else { break };
            self.unread = io::Cursor::new(chunk.bytes);
        }
        self.unread.read(buffer)
    }
}
