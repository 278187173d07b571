//! A key's owner is killed under load, several times over.

use std::time::Duration;

use anyhow::{Context, Result};
use clap::Args;
use serde_json::{Value, json};

use super::spread;
use super::trial::{Network, SETTLE_LIMIT, Setup, Shape, Trial};
use crate::cli::values::{self, NetworkFile};
use crate::clock::{self, Micros, SECOND};
use crate::summary::Figures;
use crate::{Key, LoadOptions, Record, Workload};

const PROBE_KEYS: usize = 50;
const BEFORE_KILL: Duration = Duration::from_secs(4);

#[derive(Args)]
pub struct Failover {
    /// 500 nodes on the emulated internet, and not 16 on loopback at 10,000 requests a second
    #[arg(long)]
    wan: bool,
    #[arg(long, default_value = "5", value_parser = values::count)]
    kills: usize,
    /// Gets a second on the owner's keys, and as many writes [default: 200, or 25 with --wan, where 200
    /// would fill the owner's uplink]
    #[arg(long, value_parser = values::rate)]
    probe_rate: Option<f64>,
    #[command(flatten)]
    network: NetworkFile,
    #[command(flatten)]
    setup: Setup,
}

impl Failover {
    pub fn run(self) -> Result<Value> {
        let wan = self.wan || self.network.is_given();
        let shape = match wan {
            true => Shape {
                network: Network::Emulated(self.network.emulation()),
                seconds: 12,
                ..Shape::default()
            },
            false => Shape { nodes: 16, rate: Some(10_000.0), seconds: 8, ..Shape::default() },
        };
        let probe_rate = self.probe_rate.unwrap_or(if wan { 25.0 } else { 200.0 });
        self.setup.run(shape, |trial| {
            let kills =
                (0..self.kills).map(|_| kill_an_owner(trial, probe_rate)).collect::<Result<Vec<_>>>()?;
            let over_kills =
                |name: &str| spread(kills.iter().map(|kill| kill[name].as_f64().unwrap_or(f64::INFINITY)));
            Ok(json!({
                "wan": wan,
            "probe_rate": probe_rate,
                "writes_resumed_ms": over_kills("writes_resumed_ms"),
                "get_wait_max_ms": over_kills("get_wait_max_ms"),
                "get_wait_max_before_ms": over_kills("get_wait_max_before_ms"),
                "kills": kills,
            }))
        })
    }
}

/// Some of the owner's keys are only read, and others only written.
fn kill_an_owner(trial: &mut Trial, rate: f64) -> Result<Value> {
    let range = trial.range_of(trial.ring.any_member()?)?;
    let keys = trial.fill(&range, 2 * PROBE_KEYS)?;
    let orders_it = |node: &usize| {
        trial.ring.status(*node).is_ok_and(|it| it.ranges.iter().any(|it| it.owning && it.end == range.end))
    };
    let victim = (0..trial.ring.nodes.len()).find(orders_it).context("a range has no orderer")?;
    let probe = |keys: &[Key], write_share, generator| {
        let workload = Workload { write_share, ranking: Some(keys.into()), ..Workload::uniform() };
        trial.start(LoadOptions { workload, rate, threads: 1, generator, ..trial.options.clone() })
    };
    let (gets, writes) = (probe(&keys[..PROBE_KEYS], 0.0, 1), probe(&keys[PROBE_KEYS..], 1.0, 2));
    let background = trial.start(trial.options.clone());
    trial.watch(BEFORE_KILL, None)?;
    let killed = trial.note(&format!("kill node {victim}"));
    trial.ring.kill(victim);
    let dead = clock::now();
    trial.watch(trial.seconds, None)?;
    [&gets, &writes, &background].iter().for_each(|load| load.cease());
    let (gets, writes) = (trial.stop(gets).records, trial.stop(writes).records);
    let background = trial.figures(background, killed);

    let host = trial.ring.nodes[victim].spec.host.clone();
    trial.ring.add(&host)?;
    trial.ring.wait_ready(SETTLE_LIMIT)?;
    trial.ring.wait_whole(SETTLE_LIMIT)?;
    trial.read_back(keys)?;

    let resumed =
        writes.iter().filter(|write| write.sent > dead && write.failure().is_none()).map(Record::done).min();
    let in_flight_from: Micros = killed - SECOND;
    let (after, writes) = (Figures::of(&gets, in_flight_from..).gets, Figures::of(&writes, in_flight_from..));
    Ok(json!({
        "writes_resumed_ms": resumed.map(|done| (done - killed) / 1000),
        "write_wait_max_ms": writes.writes.max_ms,
        "write_failures": writes.failures,
        "get_wait_max_ms": after.max_ms,
        "get_wait_max_before_ms": Figures::of(&gets, ..in_flight_from).gets.max_ms,
        "gets_failed": after.failed,
        "other_keys": background.all,
    }))
}
