//! `follow`: prints the ring's changes, and keeps them.

use std::io::{self, IsTerminal, Write};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::ensure;
use ringkeep_json::{Blob, CURSOR_ALL, Changes, ChangesRequest};

use super::archive::{Place, Writer};
use super::source::Source;
use super::{Line, TROUBLE_INTERVAL, describe_lag, sums};
use crate::backup::prefix_parser;
use crate::http::Client;
use crate::retry::Interrupts;
use crate::{Exit, words};

/// Under the idle limits of the usual proxies.
const WAIT_SECONDS: f64 = 10.0;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Only keys that start with P [default: every key, or the prefix that DIR was begun with]
    #[arg(long, value_name = "P", value_parser = prefix_parser())]
    prefix: Option<Blob>,
    /// Also keep the changes and the cursor in this folder, and resume from it
    #[arg(long, short, value_name = "DIR")]
    out: Option<PathBuf>,
    /// Begin with every record, and not with the next change. A folder that is resumed goes on where it was
    #[arg(long)]
    all: bool,
    /// Leave the values out
    #[arg(long, conflicts_with = "out")]
    keys_only: bool,
    /// End once the changes so far have come; exits 4 if some range's changes are held up
    #[arg(long)]
    once: bool,
    /// Print no changes
    #[arg(long, short, requires = "out")]
    quiet: bool,
}

pub async fn run(client: Client, args: Args, _: bool) -> anyhow::Result<Exit> {
    let mut interrupts = Interrupts::catch()?;
    // On a task of its own, so that an interrupt ends it even while a pipe is full.
    let following = tokio::spawn(follow(client, args));
    tokio::select! {
        ended = following => ended?,
        () = interrupts.next() => Ok(Exit::Interrupted),
    }
}

async fn follow(client: Client, args: Args) -> anyhow::Result<Exit> {
    let mut archive = args.out.as_deref().map(Writer::open).transpose()?;
    let (mut prefix, mut cursor) = (args.prefix, args.all.then(|| CURSOR_ALL.to_owned()));
    if let Some(Place { prefix: kept, cursor: saved, .. }) = archive.as_ref().and_then(Writer::place) {
        let kept_keys =
            kept.as_ref().map_or("every key".into(), |it| format!("the prefix {}", words::quoted(&it.0)));
        ensure!(
            prefix.is_none() || prefix == *kept,
            "that folder follows {kept_keys}; name another with --out"
        );
        (prefix, cursor) = (kept.clone(), Some(saved.clone()));
    }
    let (mut has_begun, mut complain_at, mut is_lagging) = (false, Instant::now(), false);
    let (mut source, mut continues) = (Source::new(&client), false);
    loop {
        let wait = (has_begun && !args.once).then_some(WAIT_SECONDS);
        let request = ChangesRequest {
            cursor: cursor.clone(),
            prefix: prefix.clone(),
            values: Some(!args.keys_only),
            limit: None,
            wait,
            continues: Some(continues),
        };
        // A wrong address should show at once.
        let patience = if has_begun && !args.once { Duration::MAX } else { client.timeout() };
        let (mut reply, mut lines, mut shown) =
            (source.next(request, patience).await?, Vec::new(), Vec::new());
        let is_last = args.once && reply.caught_up;
        for line in Line::take_from(&mut reply) {
            if archive.is_some() {
                sums::write(&line, &mut lines);
            }
            // In what is printed, a key only moves forward.
            if !args.quiet && !matches!(&line, Line::Change(change) if change.replaced) {
                line.write(&mut shown);
            }
        }
        let Changes { cursor: next, lagging, .. } = reply;
        continues = tokio::task::block_in_place(|| {
            if !args.quiet {
                let mut stdout = io::stdout().lock();
                words::print_json_lines(&mut stdout, io::stdout().is_terminal(), &shown)?;
                stdout.flush()?;
            }
            archive.as_mut().map_or(Ok(true), |archive| archive.append(&lines, &prefix, &next))
        })?;
        if !continues {
            continue;
        }
        if !std::mem::replace(&mut has_begun, true) && !args.once {
            words::note("Following changes. Ctrl-C stops.");
        }
        if !lagging.is_empty() && (is_last || Instant::now() >= complain_at) {
            words::note(&describe_lag(&lagging));
            (complain_at, is_lagging) = (Instant::now() + 6 * TROUBLE_INTERVAL, true);
        } else if lagging.is_empty() && std::mem::take(&mut is_lagging) {
            words::note("Every range answers again.");
        }
        if is_last {
            return Ok(if lagging.is_empty() { Exit::Done } else { Exit::Problems });
        }
        cursor = Some(next);
    }
}
