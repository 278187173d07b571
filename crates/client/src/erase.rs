//! `erase`: deletes keys, and has their values removed from every node and from followers' archives.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, bail};
use hyper::Method;
use ringkeep_core::ERASED_KEYS_MAX;
use ringkeep_json::{Blob, Erase, Erased, Holder, Peer, RingId};
use serde::Serialize;

use crate::Exit;
use crate::feed::scrub;
use crate::http::{Client, HttpError, Request};
use crate::progress::Progress;
use crate::record::Key;
use crate::words::{self, count, describe_peer, print_json, print_lines};

/// The node waits four minutes for each of the others, and a large ring's take turns. This is for each order's keys.
const ERASING_TIME_MAX: Duration = Duration::from_secs(3600);
/// Of each kind of node.
const LINES_MAX: usize = 20;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Each of 1 to 1,024 bytes. Put `--` before one that starts with a dash
    #[arg(required = true, value_name = "KEY")]
    keys: Vec<OsString>,
    /// Also take their values out of this folder of `ringkeep follow --out`, which may be running. Repeat it for more
    #[arg(long, value_name = "DIR")]
    archive: Vec<PathBuf>,
    /// Do only that, and leave the ring alone; needs no node
    #[arg(long, requires = "archive")]
    archive_only: bool,
}

#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    ring: Option<Erased>,
    archives: Vec<Archive>,
}

#[derive(Serialize)]
struct Archive {
    folder: String,
    values: u64,
}

async fn ask(client: &Client, keys: &[Blob]) -> Result<Erased, HttpError> {
    let request = Request::post("/v1/erase", &Erase { keys: keys.into() });
    let patience = ERASING_TIME_MAX * keys.len().div_ceil(ERASED_KEYS_MAX).max(1) as u32;
    client.send(&Request { is_write: false, patience, ..request }).await?.json()
}

pub async fn run(client: Client, args: Args, json: bool) -> anyhow::Result<Exit> {
    let keys = Vec::from_iter(BTreeSet::from_iter(args.keys).into_iter().map(|key| Key { key }));
    let deletes =
        keys.iter().map(|key| key.request(Method::DELETE, "keys")).collect::<anyhow::Result<Vec<_>>>()?;
    let keys = Vec::from_iter(keys.iter().map(Key::blob));
    args.archive.iter().try_for_each(|folder| scrub::check(folder))?;
    let ring = if args.archive_only { None } else { Some(erase_in_ring(&client, &keys, deletes).await?) };

    // Last, since no node has a value left to send a follower.
    let mut archives = Vec::new();
    let scrubbed = args.archive.iter().try_for_each(|folder| {
        let values = tokio::task::block_in_place(|| scrub::scrub(folder, &keys))?;
        archives.push(Archive { folder: folder.display().to_string(), values });
        anyhow::Ok(())
    });
    let report = Report { ring, archives };
    if json { print_json(&report) } else { print_lines(&describe(&report, keys.len())) }?;
    scrubbed?;
    Ok(if report.ring.as_ref().is_none_or(is_complete) { Exit::Done } else { Exit::Problems })
}

fn is_complete(erased: &Erased) -> bool {
    erased.present.is_empty()
        && erased.unfinished.is_empty()
        && erased.away.is_empty()
        && erased.others_away == 0
}

async fn erase_in_ring(client: &Client, keys: &[Blob], deletes: Vec<Request>) -> anyhow::Result<Erased> {
    // Nothing is deleted for a token or a ring that can't erase.
    match ask(client, &[]).await {
        Err(error) if error.has_code("no_such_route") => {
            bail!("that node runs a release before 0.5.0, which can't erase")
        }
        asked => asked?,
    };
    let mut progress = Progress::spinner();
    progress.update(None, "deleting".into());
    for delete in &deletes {
        client
            .write_once(delete)
            .await
            .context("some keys may be deleted, and none is erased; run the command again")?;
    }
    // Each request walks the ring twice.
    let (mut parts, mut done, mut part_len) = (Vec::new(), 0, Erase::KEYS_MAX);
    while let Some(part) = keys[done..].chunks(part_len).next() {
        progress.update(None, format!("erasing on every node: {done} of {} keys are done", keys.len()));
        match ask(client, part).await {
            Err(error) if error.has_code("too_large") && part.len() > ERASED_KEYS_MAX => {
                part_len = ERASED_KEYS_MAX.max(part.len() / 4)
            }
            erased => {
                parts
                    .push(erased.context("the keys are deleted, but not all erased; run the command again")?);
                done += part.len();
            }
        }
    }
    progress.finish();
    Ok(joined(parts))
}

/// A node is done only if it is done with every part.
fn joined(parts: Vec<Erased>) -> Erased {
    let (mut whole, mut holders, mut away) =
        (Erased::default(), BTreeMap::<RingId, Holder>::new(), BTreeMap::new());
    let (mut answered, mut silent) = (u64::MAX, 0);
    for part in parts {
        answered = answered.min(part.others_done + (part.done.len() + part.unfinished.len()) as u64);
        silent = silent.max(part.others_away + part.away.len() as u64);
        whole.present.extend(part.present);
        away.extend(part.away.into_iter().map(|node| (node.id, node)));
        for mut holder in part.done.into_iter().chain(part.unfinished) {
            if let Some(earlier) = holders.remove(&holder.node.id) {
                holder.cached += earlier.cached;
                holder.set_aside += earlier.set_aside;
                holder.in_damaged_stores += earlier.in_damaged_stores;
                holder.problem = holder.problem.or(earlier.problem);
            }
            holders.insert(holder.node.id, holder);
        }
    }
    holders.retain(|id, _| !away.contains_key(id));
    whole.others_done = answered.saturating_sub(holders.len() as u64);
    whole.others_away = silent.saturating_sub(away.len() as u64);
    (whole.done, whole.unfinished) = holders.into_values().partition(|holder| holder.problem.is_none());
    Erased { away: away.into_values().collect(), ..whole }
}

fn describe_holder(holder: &Holder) -> String {
    let counts = [
        (holder.cached, "cached"),
        (holder.set_aside, "set aside"),
        (holder.in_damaged_stores, "in a damaged store"),
    ];
    let found =
        counts.iter().filter(|(count, _)| *count > 0).map(|(count, place)| format!("{count} {place}"));
    let notes = Vec::from_iter(found.chain(holder.problem.clone()));
    describe_peer(&holder.node) + if notes.is_empty() { "" } else { ": " } + &notes.join(", ")
}

/// The first few of `total` lines.
fn listed(kind: &str, total: u64, lines: impl Iterator<Item = String>) -> Vec<String> {
    let more = total.saturating_sub(LINES_MAX as u64);
    let lines = lines.take(LINES_MAX).chain((more > 0).then(|| format!("and {more} more")));
    lines.map(|line| format!("{kind:<12}{line}")).collect()
}

fn describe_ring(erased: &Erased, keys: usize) -> Vec<String> {
    let Erased { present, done, unfinished, away, others_done, others_away } = erased;
    let (clean, absent) = (others_done + done.len() as u64, others_away + away.len() as u64);
    let verdict = match (unfinished.len() as u64, present.len() as u64) {
        (0, 0) => format!("Every node that answers is clean: {clean}, counting gateways."),
        (0, keys) => format!("The running nodes are not clean: they hold {} again.", count(keys, "key")),
        (nodes, _) => format!("The running nodes are not clean: {} may have a copy.", count(nodes, "node")),
    };
    let mut lines = vec![format!("Deleted {}. {verdict}", count(keys as u64, "key"))];
    for (kind, holders) in [("done", done), ("unfinished", unfinished)] {
        lines.extend(listed(kind, holders.len() as u64, holders.iter().map(describe_holder)));
    }
    let describe_away = |node: &Peer| match node.is_stand_in() {
        true if node.awaits_recovery() => "any node that the ring forgot when a range lost its quorum".into(),
        true => "any node that the ring forgot before its latest recovery".into(),
        false => describe_peer(node),
    };
    lines.extend(listed("away", absent, away.iter().map(describe_away)));
    let rewritten = |key: &Blob| {
        format!("{} was written again, and is not erased. Stop its writer.", words::quoted(&key.0))
    };
    lines.extend(present.iter().map(rewritten));
    if absent > 0 {
        lines.push(format!(
            "Away, and may have a copy: {}. Revoke any that is gone for good.",
            count(absent, "node")
        ));
    }
    lines.extend(away.iter().filter(|node| node.is_stand_in()).map(|node @ Peer { id, .. }| {
        if node.awaits_recovery() {
            return "A range has no quorum, so a node that is off may have been forgotten. `ringkeep check` names the \
                    range. Bring its nodes back, or recover it, first."
                .into();
        }
        format!(
            "A recovery can't tell whether a node that is off has been forgotten. Once each that you have invited is \
             back or revoked, say so: ringkeep revoke node {id} --now --unseen"
        )
    }));
    if !is_complete(erased) {
        lines.push("Run this again to see that the rest is done.".into());
    }
    lines
}

fn describe(report: &Report, keys: usize) -> Vec<String> {
    let mut lines = Vec::from_iter(report.ring.iter().flat_map(|erased| describe_ring(erased, keys)));
    let archives = report.archives.iter();
    lines.extend(archives.map(|it| format!("Took {} out of {}.", count(it.values, "value"), it.folder)));
    lines
}
