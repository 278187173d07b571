//! How long copying takes after a leave, a join and a crash.

use std::collections::HashSet;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};

use super::span::Span;
use crate::bench::handoff::{follow, writes_to};
use crate::bench::trial::{SETTLE_LIMIT, Trial};
use crate::clock;
use crate::links::Conditions;
use crate::ring::status::Range;
use crate::{Key, LoadOptions, Ring};

/// Enough to spread the writes, if the range is full already.
const FILL_MIN: usize = 1000;
const RANGE_RATE: f64 = 100.0;
/// The default of `ringkeep node --max-upload`.
const COPY_CAP_MBIT_S: f64 = 8.0;

pub struct Filled {
    owner: usize,
    keys: Vec<Key>,
}

pub fn fill(trial: &mut Trial, range_keys: usize) -> Result<Filled> {
    // Finding keys for a very short range would take long, so take the one of median length.
    let ranges = trial.ring.members().into_iter().map(|node| Ok((trial.range_of(node)?, node)));
    let mut ranges = ranges.collect::<Result<Vec<_>>>()?;
    ranges.sort_by_key(|(range, _)| range.keys);
    let (range, owner) = &ranges[ranges.len() / 2];
    let keys = trial.fill(range, range_keys.saturating_sub(range.keys as usize).max(FILL_MIN))?;
    trial.note("filled a range");
    Ok(Filled { owner: *owner, keys })
}

pub fn handoff(trial: &mut Trial, Filled { owner, keys }: Filled, give_up: Duration) -> Result<Value> {
    let (range, held) = (trial.range_of(owner)?, trial.ring.status(owner)?.ranges);
    let place = held.iter().position(|held| held.end == range.end).context("the owner lost its range")?;
    let options = LoadOptions { workload: writes_to(&keys), rate: RANGE_RATE, ..trial.options.clone() };
    let load = trial.start(LoadOptions { generator: 1, ..options });
    let span = Span::begin(trial, &format!("leave node {owner}"));
    trial.ring.leave(owner)?;
    let moves = follow(trial, owner, &held, span.began, give_up)?;
    let waits = trial.figures(load, span.began);
    let figures = json!({
        "range_keys": range.keys,
        "range_bytes": range.bytes,
        "range_s": moves[place].full_copy_s,
        "range_failed": waits.all.failed,
        "range_longest_wait_ms": waits.all.max_ms,
        "range_gets": waits.gets,
        "range_writes": waits.writes,
        "regions_before": regions(&trial.ring, &range),
        "regions_after": successor_of(&trial.ring, &range).map(|range| regions(&trial.ring, &range)),
        "all_bytes": bytes(&held),
        "all_copies_s": last(moves.iter().map(|times| times.full_copy_s)),
    });
    Ok(span.end(trial, figures))
}

pub fn join(trial: &mut Trial, give_up: Duration) -> Result<Value> {
    trial.ring.wait_whole(SETTLE_LIMIT)?;
    let node = trial.ring.add("newcomer")?;
    let span = Span::begin(trial, &format!("join node {node}"));
    let held = trial.measuring(|trial| {
        trial.ring.wait_until(give_up, |ring| {
            let status = ring.status(node)?;
            ensure!(status.ranges.iter().any(|range| range.end == status.id), "it has no range of its own");
            ensure!(status.ranges.iter().all(|range| range.settled), "it is still copying");
            let seen = clock::now();
            ring.run(&["check", "--node", &ring.url(node)])?;
            Ok((status.ranges, seen))
        })
    });
    let figures = json!({
        "all_bytes": held.as_ref().ok().map(|(ranges, _)| bytes(ranges)),
        "all_copies_s": held.ok().map(|(_, seen)| clock::seconds(seen - span.began)),
    });
    Ok(span.end(trial, figures))
}

pub fn crash(trial: &mut Trial, conditions: &Conditions, give_up: Duration) -> Result<Value> {
    trial.ring.wait_whole(SETTLE_LIMIT)?;
    let held = trial.ring.members().into_iter().map(|node| Ok((node, trial.ring.status(node)?.ranges)));
    let mut held = held.collect::<Result<Vec<_>>>()?;
    held.sort_by_key(|(_, ranges)| bytes(ranges));
    let (victim, held) = held.swap_remove(held.len() / 2);
    let killed = clock::now();
    trial.ring.kill(victim);
    let span = Span::begin(trial, &format!("kill node {victim}"));
    let moves = follow(trial, victim, &held, killed, give_up)?;
    let floor = floor(&held, conditions);
    let figures = json!({
        "all_bytes": bytes(&held),
        "all_copies_s": last(moves.iter().map(|times| times.full_copy_s)),
        "floor_s": floor.round(),
        "target_s": (10.0 + 1.5 * floor).round(),
        "ranges": moves,
    });
    Ok(span.end(trial, figures))
}

/// The lost bytes over the caps of all who hold them. With downlinks under five times the uplinks, it is no
/// less than the time that one receiver needs for the largest range.
fn floor(lost: &[Range], Conditions { wan, downlink_mbit_s: downlink, .. }: &Conditions) -> f64 {
    let holders: HashSet<_> = lost.iter().flat_map(|range| &range.members).map(|peer| peer.addr).collect();
    let uplink = if wan.uplink_mbit_s > 0.0 { wan.uplink_mbit_s } else { f64::INFINITY };
    let seconds = |bytes: u64, mbit_s: f64| 8.0 * bytes as f64 / mbit_s / 1e6;
    let senders = seconds(bytes(lost), (holders.len() - 1) as f64 * uplink.min(COPY_CAP_MBIT_S));
    let largest = lost.iter().map(|range| range.bytes).max().unwrap_or(0);
    if *downlink > 0.0 && *downlink < 5.0 * uplink {
        senders.max(seconds(largest, *downlink))
    } else {
        senders
    }
}

fn bytes(ranges: &[Range]) -> u64 {
    ranges.iter().map(|range| range.bytes).sum()
}

/// `None` unless all came to pass.
fn last(mut times: impl Iterator<Item = Option<f64>>) -> Option<f64> {
    times.try_fold(0.0, |last: f64, time| Some(last.max(time?)))
}

/// The range that now holds the keys of `old`.
fn successor_of(ring: &Ring, old: &Range) -> Option<Range> {
    ring.statuses().into_iter().flat_map(|status| status.ranges).find(|range| range.contains(&old.end))
}

/// Of the members, which explains much of the spread between runs.
fn regions(ring: &Ring, range: &Range) -> Option<Vec<usize>> {
    range.members.iter().map(|member| ring.links.as_ref()?.internet.region(member.addr.ip())).collect()
}
