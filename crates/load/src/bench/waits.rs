//! How long requests take across an emulated internet.

use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Args;
use rand::seq::IndexedRandom;
use serde_json::{Value, json};

use super::trial::{Network, Setup, Shape, WARM_UP};
use crate::churn::{Churn, Style};
use crate::cli::values::{self, NetworkFile, WorkloadName};
use crate::clock::{self, Micros, SECOND};
use crate::ring::{self, Cost, Reading, Ring};
use crate::summary::Figures;
use crate::{LoadOptions, Workload};

const ARCHIVE_KEYS: f64 = 2e9;
const ARCHIVE_RATE: f64 = 68_000.0;

#[derive(Args)]
pub struct Wan {
    #[arg(long, value_enum, default_value = "steady")]
    churn: Style,
    #[arg(long, value_enum, default_value = "catalog")]
    workload: WorkloadName,
    /// Then kill the first gateway under load, and measure the others for as long again
    #[arg(long, requires = "gateways")]
    kill_gateway: bool,
    #[command(flatten)]
    network: NetworkFile,
    #[command(flatten)]
    setup: Setup,
}

impl Wan {
    pub fn run(self) -> Result<Value> {
        let mut emulation = self.network.emulation();
        self.churn.impair(&mut emulation);
        self.setup.run(
            Shape { network: Network::Emulated(emulation), seconds: 150, ..Shape::default() },
            |trial| {
                let is_spared = trial.ring.gateways.len() > 1;
                ensure!(!self.kill_gateway || is_spared, "--kill-gateway needs two gateways or more");
                let load =
                    trial.start(LoadOptions { workload: self.workload.into(), ..trial.options.clone() });
                trial.watch(WARM_UP, None)?;
                let from = trial.note("measuring");
                let before = Reading::take(trial.ring.meters());
                let read_gateways = |ring: &Ring| Reading::take(ring.meters_of(&ring.gateways));
                let gateways_before = read_gateways(&trial.ring);
                let mut churn = Churn::new(self.churn, trial.options.dataset.seed);
                trial.watch(trial.seconds / 2, Some(&mut churn))?;
                // Steady churn takes one of 500 nodes every 144 s, and a short run must not miss it.
                if churn.departures == 0 && self.churn != Style::None {
                    churn.depart(&mut trial.ring).map(|event| trial.note(&event));
                }
                trial.watch(trial.seconds / 2, Some(&mut churn))?;
                let costs = Cost::between(&before, &Reading::take(trial.ring.meters()));
                let gateways = Cost::between(&gateways_before, &read_gateways(&trial.ring));
                let (cost, cores) =
                    (Cost::spreads(&costs), costs.iter().map(|it| it.cpu_percent / 100.0).sum::<f64>());
                let share = costs.len() as f64 / trial.ring.members().len() as f64;
                let (mut killed, mut survivors) = (Micros::MAX, Vec::new());
                if self.kill_gateway {
                    killed = trial.note("kill a gateway");
                    let victim = trial.ring.gateways.remove(0);
                    trial.ring.kill(victim);
                    let before = read_gateways(&trial.ring);
                    trial.watch(trial.seconds, Some(&mut churn))?;
                    survivors = Cost::between(&before, &read_gateways(&trial.ring));
                }
                let records = trial.stop(load).records;
                let after_kill =
                    || json!({ "waits": Figures::of(&records, killed..), "each_gateway": survivors });
                Ok(json!({
                    "addresses_met_in_30s": cost["addresses_met_in_30s"],
                    "each_node": cost,
                    "each_gateway": gateways,
                    "server_cpu_us_per_request": (1e6 * cores / share / trial.options.rate).round(),
                    "churn": self.churn,
                    "departures": churn.departures,
                    "workload": self.workload,
                    "waits": Figures::of(&records, from..killed),
                    "warm_up": Figures::of(&records, ..from),
                    "after_gateway_kill": self.kill_gateway.then(after_kill),
                }))
            },
        )
    }
}

#[derive(Args)]
pub struct Flat {
    #[command(flatten)]
    setup: Setup,
}

impl Flat {
    pub fn run(self) -> Result<Value> {
        let network = Network::Emulated(ring::emulation_of(ring::Wan::flat(80.0)));
        self.setup.run(Shape { nodes: 1000, seconds: 30, network, ..Shape::default() }, |trial| {
            let load = trial.start(trial.options.clone());
            trial.watch(WARM_UP, None)?;
            let from = trial.note("measuring");
            trial.watch(trial.seconds, None)?;
            let members = trial.ring.members();
            let victims: Vec<usize> =
                members.sample(&mut rand::rng(), members.len().div_ceil(20)).copied().collect();
            let killed = trial.note(&format!("kill {} nodes", victims.len()));
            trial.ring.kill_all(&victims);
            trial.watch(trial.seconds, None)?;
            let records = trial.stop(load).records;
            let alive = Figures::of(&records, from..killed - SECOND);
            Ok(json!({
                "all_alive": { "gets": alive.gets, "writes": alive.writes },
                "after_deaths": {
                    "gets": Figures::of(&records, killed..).gets,
                    "writes_from_3s": Figures::of(&records, killed + 3 * SECOND..).writes,
                },
            }))
        })
    }
}

/// A ring of 500 can't take a whole archive's requests, but a hot key's few replicas get the same traffic in
/// a ring of any size. So the hottest keys run at their full rates, over cold load scaled to the ring.
#[derive(Args)]
pub struct Hot {
    #[arg(long, value_enum, default_value = "contended")]
    workload: WorkloadName,
    /// How many of the archive's hottest keys run at their full rates
    #[arg(long, default_value = "3", value_parser = values::count)]
    hot_keys: usize,
    #[command(flatten)]
    network: NetworkFile,
    #[command(flatten)]
    setup: Setup,
}

impl Hot {
    pub fn run(self) -> Result<Value> {
        self.setup.run(
            Shape { network: Network::Emulated(self.network.emulation()), seconds: 30, ..Shape::default() },
            |trial| {
                let (whole, hot_keys): (Workload, _) = (self.workload.into(), self.hot_keys as u64);
                let gets = (1.0 - whole.write_share)
                    * (1.0 - whole.missing_share)
                    * head_share(hot_keys, whole.get_skew);
                let writes =
                    whole.write_share * (1.0 - whole.new_share) * head_share(hot_keys, whole.write_skew);
                let hot = Workload {
                    write_share: writes / (gets + writes),
                    missing_share: 0.0,
                    new_share: 0.0,
                    // A deleted key is answered without a value, which would be the easy case.
                    delete_share: 0.0,
                    ranking: Some((0..hot_keys).collect()),
                    ..whole.clone()
                };
                let rest = Some((hot_keys..trial.options.dataset.keys).collect());
                let cold = Workload { get_skew: 0.0, write_skew: 0.0, ranking: rest, ..whole };
                let rate = ARCHIVE_RATE * (gets + writes);
                let cold = trial.start(LoadOptions { workload: cold, ..trial.options.clone() });
                let hot = trial.start(LoadOptions {
                    workload: hot,
                    rate,
                    threads: 4,
                    generator: 1,
                    ..trial.options.clone()
                });
                trial.watch(WARM_UP.min(trial.seconds).max(Duration::from_secs(1)), None)?;
                let from = clock::now();
                trial.watch(trial.seconds, None)?;
                cold.cease();
                let (hot, cold) = (trial.figures(hot, from), trial.figures(cold, from));
                Ok(json!({
                    "workload": self.workload,
                    "hot_rate": rate.round(),
                    "hot": { "gets": hot.gets, "writes": hot.writes, "failures": hot.failures },
                    "cold": { "gets": cold.gets, "writes": cold.writes, "failures": cold.failures },
                }))
            },
        )
    }
}

/// The share of an archive's Zipf draws that go to its first `ranks` keys.
fn head_share(ranks: u64, skew: f64) -> f64 {
    let sum = |ranks: u64| (1..=ranks).map(|rank| (rank as f64).powf(-skew)).sum::<f64>();
    let tail = (ARCHIVE_KEYS.powf(1.0 - skew) - 1000.5_f64.powf(1.0 - skew)) / (1.0 - skew);
    sum(ranks) / (sum(1000) + tail)
}
