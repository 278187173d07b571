//! How long full-sized ranges take to move, after a leave and after a crash.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use serde_json::{Value, json};

use super::spread;
use super::trial::{Network, SETTLE_LIMIT, Setup, Shape, Trial};
use crate::cli::values::{self, NetworkFile};
use crate::clock::{self, Micros};
use crate::ring::Emulation;
use crate::ring::status::Range;
use crate::{Key, LoadOptions, Workload};

/// Loopback has no cap unless one is given.
const USUAL_UPLOAD: &[&str] = &["--max-upload", "8"];
const COPY_LIMIT: Duration = Duration::from_secs(3600);

/// Filling ranges through 10 Mbit/s uplinks would take far longer than the measurement.
fn liftable(wan: bool, network: &NetworkFile) -> Network {
    match wan || network.is_given() {
        true => Network::Emulated(Emulation { watch: true, ..network.emulation() }),
        false => Network::Loopback,
    }
}

/// Half gets and half writes, spread evenly over these keys.
pub fn writes_to(keys: &[Key]) -> Workload {
    Workload { ranking: Some(keys.into()), ..Workload::half() }
}

/// One range is filled, and its owner leaves. `--seconds` of load come before that.
#[derive(Args)]
pub struct Handoff {
    #[arg(long, default_value = "100000", value_parser = values::count)]
    range_keys: usize,
    /// Run on the emulated internet, but preload without it
    #[arg(long)]
    wan: bool,
    #[command(flatten)]
    network: NetworkFile,
    #[command(flatten)]
    setup: Setup,
}

impl Handoff {
    pub fn run(self) -> Result<Value> {
        let network = liftable(self.wan, &self.network);
        let shape = Shape {
            nodes: 16,
            keys: 1,
            rate: Some(100.0),
            seconds: 5,
            node_args: USUAL_UPLOAD,
            network,
            ..Shape::default()
        };
        self.setup.run(shape, |trial| {
            let owner = trial.ring.any_member()?;
            let keys = trial.fill(&trial.range_of(owner)?, self.range_keys)?;
            trial.ring.wait_whole(SETTLE_LIMIT)?;
            let range = trial.range_of(owner)?;
            let load = trial.start(LoadOptions { workload: writes_to(&keys), ..trial.options.clone() });
            trial.watch(trial.seconds, None)?;
            let left = trial.note(&format!("leave node {owner}"));
            trial.ring.leave(owner)?;
            let moves = follow(trial, owner, std::slice::from_ref(&range), left, COPY_LIMIT)?;
            trial.ring.wait_exit(owner, COPY_LIMIT)?;
            let exited = trial.note("exited");
            let waits = trial.figures(load, left);
            trial.read_back(keys)?;
            Ok(json!({
                "keys": range.keys,
                "bytes": range.bytes,
                "handoff_s": moves[0].full_copy_s,
                "exited_after_s": clock::seconds(exited - left),
                "waits": waits,
            }))
        })
    }
}

/// The owner of the longest range is killed. The default records make 100,000 in the mean range.
#[derive(Args)]
pub struct Repair {
    /// Run on the emulated internet, but preload without it
    #[arg(long)]
    wan: bool,
    /// Each after the first is of a random node, once the last is repaired
    #[arg(long, default_value = "1", value_parser = values::count)]
    kills: usize,
    #[command(flatten)]
    network: NetworkFile,
    #[command(flatten)]
    setup: Setup,
}

impl Repair {
    pub fn run(self) -> Result<Value> {
        let network = liftable(self.wan, &self.network);
        let shape = Shape {
            nodes: 16,
            keys: 1_600_000,
            seconds: 5,
            node_args: USUAL_UPLOAD,
            network,
            ..Shape::default()
        };
        self.setup.run(shape, |trial| {
            let spare_hosts = trial.hosts.saturating_sub(trial.ring.options.replicas.into());
            ensure!(self.kills <= spare_hosts, "each kill needs a host beyond the replicas; add --nodes");
            trial.ring.wait_whole(SETTLE_LIMIT)?;
            let sized = |node| Ok((trial.range_of(node)?.keys, node));
            let sizes = trial.ring.members().into_iter().map(sized).collect::<Result<Vec<_>>>()?;
            let (longest, owner) = sizes.into_iter().max().context("no node is running")?;
            let load = trial.start(trial.options.clone());
            let (from, mut moves) = (clock::now(), Vec::new());
            for kill in 0..self.kills {
                trial.watch(trial.seconds, None)?;
                let victim = if kill == 0 { owner } else { trial.ring.any_member()? };
                let ranges = trial.ring.status(victim)?.ranges;
                let killed = trial.note(&format!("kill node {victim}"));
                trial.ring.kill(victim);
                moves.extend(follow(trial, victim, &ranges, killed, COPY_LIMIT)?);
            }
            let waits = trial.figures(load, from);
            trial.read_back(trial.history.keys_written())?;
            trial.ring.wait_whole(SETTLE_LIMIT)?;
            Ok(json!({
                "new_roster_s": spread(moves.iter().filter_map(|range| range.new_roster_s)),
                "all_seated_s": spread(moves.iter().filter_map(|range| range.all_seated_s)),
                "full_copy_s": spread(moves.iter().filter_map(|range| range.full_copy_s)),
                "longest_range_keys": longest,
                "ranges": moves,
                "waits": waits,
            }))
        })
    }
}

#[derive(Default, serde::Serialize)]
pub struct Move {
    keys: u64,
    bytes: u64,
    /// Until some member has a roster without the node that went.
    new_roster_s: Option<f64>,
    /// Until the full count of nodes have such a roster, so that the replacement votes.
    all_seated_s: Option<f64>,
    /// Until the full count of nodes have the range settled, on such a roster.
    pub full_copy_s: Option<f64>,
}

/// Polls every node until each of the ranges that `gone` held is whole without it, or `limit` has passed.
pub fn follow(
    trial: &mut Trial,
    gone: usize,
    ranges: &[Range],
    since: Micros,
    limit: Duration,
) -> Result<Vec<Move>> {
    let (gone, replicas) = (trial.ring.nodes[gone].spec.peer, usize::from(trial.ring.options.replicas));
    ensure!(
        trial.hosts > replicas,
        "the ring needs more hosts than replicas, or there is nowhere to copy to"
    );
    let begin = |range: &Range| Move { keys: range.keys, bytes: range.bytes, ..Move::default() };
    let mut moves: Vec<Move> = ranges.iter().map(begin).collect();
    trial.measuring(|trial| {
        trial.ring.wait_until(Duration::MAX, |ring| {
            let statuses = ring.statuses().into_iter();
            let mut held: Vec<Range> = statuses.flat_map(|status| status.ranges).collect();
            held.retain(|copy| {
                !copy.members.is_empty() && copy.members.iter().all(|member| member.addr != gone)
            });
            let elapsed = clock::seconds(clock::now() - since);
            for (range, times) in ranges.iter().zip(&mut moves) {
                let copies = || held.iter().filter(|copy| copy.contains(&range.end));
                if copies().next().is_some() {
                    times.new_roster_s.get_or_insert(elapsed);
                }
                if copies().count() >= replicas {
                    times.all_seated_s.get_or_insert(elapsed);
                }
                if times.full_copy_s.is_none() && copies().filter(|copy| copy.settled).count() >= replicas {
                    times.full_copy_s = Some(elapsed);
                    eprintln!("{}", json!(times));
                }
            }
            let left = moves.iter().filter(|times| times.full_copy_s.is_none()).count();
            ensure!(left == 0 || elapsed > limit.as_secs_f64(), "{left} ranges lack a copy");
            Ok(())
        })
    })?;
    trial.note("copied");
    Ok(moves)
}
