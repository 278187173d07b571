//! Requests, long values and copying on real links.

mod copying;
mod span;
mod values;

use std::time::Duration;

use anyhow::Result;
use clap::{Args, ValueEnum};
use serde_json::{Value, json};

use super::trial::{Network, SETTLE_LIMIT, Setup, Shape, Trial};
use crate::cli::values::{self as parse, NetworkFile};
use crate::links::Conditions;
use span::Span;

const NODES: usize = 16;
const KEYS: u64 = 20_000;
/// When the whole ring's ranges are copied, and not one that was filled for the purpose.
const KEYS_PER_NODE: u64 = 25_000;
/// Of the preloaded keys that were not written again.
const READ_BACK_SAMPLE: u64 = 20_000;
const REST_LIMIT: Duration = Duration::from_secs(100);

/// In the order in which they run.
#[derive(Clone, Copy, PartialEq, Eq, ValueEnum, serde::Serialize)]
#[serde(rename_all = "snake_case")]
enum Phase {
    /// Waits with nothing else going on
    #[value(alias = "t2")]
    Calm,
    /// Puts of 64 KiB, then of 1 MiB, and other keys' waits meanwhile
    #[value(alias = "t16")]
    Long,
    /// The owner of a range of --range-keys leaves, under writes to that range
    #[value(alias = "t11")]
    Handoff,
    /// A new node joins
    Join,
    /// A node is killed
    #[value(alias = "t12")]
    Crash,
}

#[derive(Args)]
pub struct Links {
    #[arg(long, value_enum, value_delimiter = ',', default_value = "calm,long,handoff")]
    measure: Vec<Phase>,
    #[command(flatten)]
    network: NetworkFile,
    /// Mbit/s, or 0 for no cap [default: the network's]
    #[arg(long, value_name = "MBIT", value_parser = parse::mbit_s)]
    uplink: Option<f64>,
    /// Mbit/s, or 0 for no cap [default: five times the uplink]
    #[arg(long, value_name = "MBIT", value_parser = parse::mbit_s)]
    downlink: Option<f64>,
    /// How much each uplink and downlink queues before it drops
    #[arg(long, value_name = "MS", default_value_t = 100)]
    buffer_ms: u32,
    /// Percent of packets, each way [default: the network's]
    #[arg(long, value_name = "PERCENT")]
    loss: Option<f64>,
    #[arg(long, default_value = "100000", value_parser = parse::count)]
    range_keys: usize,
    /// Long puts a second [default: one for every 48 nodes]
    #[arg(long, value_parser = parse::rate)]
    long_rate: Option<f64>,
    /// A copy that takes longer is reported as null, and ends the run
    #[arg(long, value_name = "SECONDS", default_value = "600", value_parser = parse::seconds)]
    give_up: Duration,
    #[command(flatten)]
    setup: Setup,
}

impl Links {
    pub fn run(self) -> Result<Value> {
        let conditions = self.conditions()?;
        let (nodes, network) = (self.setup.nodes.unwrap_or(NODES), Network::Links(conditions.clone()));
        let copies_all = self.measure.contains(&Phase::Join) || self.measure.contains(&Phase::Crash);
        let keys = if copies_all { KEYS_PER_NODE * nodes as u64 } else { KEYS };
        self.setup.run(Shape { nodes, keys, network, ..Shape::default() }, |trial| {
            let mut report = self.measure(trial, &conditions)?;
            let (preloaded, mut keys) = (trial.options.dataset.keys, trial.history.keys_written());
            keys.extend((0..preloaded).step_by(preloaded.div_ceil(READ_BACK_SAMPLE) as usize));
            keys.sort_unstable();
            keys.dedup();
            trial.lift_links();
            trial.read_back(keys)?;
            report["links"] = json!({
                "uplink_mbit_s": conditions.wan.uplink_mbit_s,
                "downlink_mbit_s": conditions.downlink_mbit_s,
                "buffer_ms": self.buffer_ms,
                "loss_percent": conditions.wan.loss_percent,
            });
            Ok(report)
        })
    }

    fn conditions(&self) -> Result<Conditions> {
        let mut wan = self.network.wan();
        self.uplink.into_iter().for_each(|mbit_s| wan.set_uplink(mbit_s));
        wan.loss_percent = self.loss.unwrap_or(wan.loss_percent);
        wan.check().map_err(anyhow::Error::msg)?;
        let downlink_mbit_s = self.downlink.unwrap_or(5.0 * wan.uplink_mbit_s);
        Ok(Conditions { wan, downlink_mbit_s, buffer: Duration::from_millis(self.buffer_ms.into()) })
    }

    fn measure(&self, trial: &mut Trial, conditions: &Conditions) -> Result<Value> {
        let filled = self.measure.contains(&Phase::Handoff).then(|| copying::fill(trial, self.range_keys));
        let mut filled = filled.transpose()?;
        trial.ring.wait_whole(SETTLE_LIMIT)?;
        impose(trial, conditions)?;
        let mut report = json!({});
        for phase in Phase::value_variants().iter().filter(|phase| self.measure.contains(phase)) {
            // A gentle move of a long range takes minutes, so the report only says whether one was under way.
            let was_at_rest = matches!(phase, Phase::Handoff | Phase::Join | Phase::Crash)
                .then(|| trial.ring.wait_at_rest(REST_LIMIT).is_ok());
            let mut figures = match phase {
                Phase::Calm => {
                    let span = Span::begin(trial, "calm");
                    trial.watch(trial.seconds, None)?;
                    span.end(trial, json!({}))
                }
                Phase::Long => values::measure(trial, self.long_rate)?,
                Phase::Handoff => {
                    copying::handoff(trial, filled.take().expect("it was filled"), self.give_up)?
                }
                Phase::Join => copying::join(trial, self.give_up)?,
                Phase::Crash => copying::crash(trial, conditions, self.give_up)?,
            };
            if let Some(was_at_rest) = was_at_rest {
                figures["was_at_rest"] = was_at_rest.into();
            }
            let name = phase.to_possible_value().expect("no phase is hidden").get_name().to_owned();
            trial.note(&format!("{name}: {figures}"));
            let gave_up = figures.get("all_copies_s").is_some_and(Value::is_null);
            if figures["passed"] == false {
                report["passed"] = false.into();
            }
            report[name] = figures;
            if gave_up {
                break;
            }
        }
        Ok(report)
    }
}

/// Ends the preload's easy conditions, and lets the nodes get used to the real ones.
fn impose(trial: &mut Trial, conditions: &Conditions) -> Result<()> {
    if let Some(links) = &trial.ring.links {
        links.internet.set(conditions.clone());
    }
    let load = trial.start(trial.options.clone());
    trial.watch(super::trial::WARM_UP, None)?;
    trial.stop(load);
    Ok(())
}
