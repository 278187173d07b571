//! What a node costs a volunteer.

use anyhow::Result;
use clap::Args;
use serde_json::{Value, json};

use super::spread;
use super::trial::{Setup, Shape};
use crate::ring::{Cost, Reading};
use crate::{LoadOptions, Workload};

/// The ring rests for `--seconds`, and is then measured for as long.
#[derive(Args)]
pub struct Idle {
    #[command(flatten)]
    setup: Setup,
}

impl Idle {
    pub fn run(self) -> Result<Value> {
        self.setup.run(Shape { keys: 1000, seconds: 30, ..Shape::default() }, |trial| {
            trial.watch(trial.seconds, None)?;
            let before = Reading::take(trial.ring.meters());
            trial.watch(trial.seconds, None)?;
            Ok(Cost::spreads(&Cost::between(&before, &Reading::take(trial.ring.meters()))))
        })
    }
}

/// Three nodes with three copies, so that each holds every record.
#[derive(Args)]
pub struct Memory {
    #[command(flatten)]
    setup: Setup,
}

impl Memory {
    pub fn run(self) -> Result<Value> {
        self.setup.run(Shape { nodes: 3, replicas: 3, keys: 700_000, ..Shape::default() }, |trial| {
            let loaded = trial.ring.usage()?;
            let load = trial.start(LoadOptions { workload: Workload::uniform(), ..trial.options.clone() });
            trial.watch(trial.seconds, None)?;
            trial.stop(load);
            let serving = trial.ring.usage()?;
            let held = |node| Ok(trial.ring.status(node)?.ranges.iter().map(|range| range.keys as f64).sum());
            Ok(json!({
                "records_held": spread(trial.ring.members().into_iter().map(held).collect::<Result<Vec<_>>>()?),
                "rss_mib": spread(serving.iter().map(|usage| usage.rss_mib)),
                "rss_just_after_preload_mib": spread(loaded.iter().map(|usage| usage.rss_mib)),
                "rss_peak_mib": spread(serving.iter().map(|usage| usage.rss_peak_mib)),
            }))
        })
    }
}
