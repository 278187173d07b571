//! The highest rate that a few cores sustain.

mod compare;
mod rival;
mod search;

use anyhow::Result;
use clap::Args;
use serde_json::{Value, json};

use super::trial::{SETTLE_LIMIT, Setup, Shape, Trial};
use crate::cli::values::WorkloadName;
use crate::{History, LoadOptions, Protocol};
pub use compare::Rivals;
use search::{CORES, Cpus, Search, Store};

const KEYS: u64 = 100_000;
const VALUE_LEN: usize = 500;
const STEP_SECONDS: u64 = 5;

/// `--rate` is where the search begins.
#[derive(Args)]
pub struct Throughput {
    #[arg(long, value_enum, default_value = "rivals")]
    workload: WorkloadName,
    #[command(flatten)]
    search: Search,
    #[command(flatten)]
    setup: Setup,
}

impl Throughput {
    pub fn run(self) -> Result<Value> {
        let cpus = self.search.pin()?;
        let mut report = of_ringkeep(&self.setup, shape(&cpus), &self.search, self.workload)?;
        report["workload"] = json!(self.workload);
        report["server_cpus"] = cpus.server_cpus.into();
        report["load_cpus"] = cpus.load_cpus.into();
        Ok(report)
    }
}

fn shape(cpus: &Cpus) -> Shape {
    Shape {
        nodes: CORES,
        replicas: 3,
        keys: KEYS,
        value_len: Some(VALUE_LEN),
        rate: Some(10_000.0),
        seconds: STEP_SECONDS,
        protocol: Protocol::Resp,
        cpus: Some(cpus.server_cpus.clone()),
        ..Shape::default()
    }
}

fn of_ringkeep(setup: &Setup, shape: Shape, search: &Search, workload: WorkloadName) -> Result<Value> {
    setup.run(shape, |trial| {
        let options = LoadOptions { workload: workload.into(), ..trial.options.clone() };
        search.run(trial, &options, trial.seconds)
    })
}

impl Store for Trial {
    fn serve(&mut self, options: LoadOptions) -> History {
        let history = self.measuring(|trial| trial.start(options).finish());
        self.history.extend(history.clone());
        history
    }

    fn cpu_seconds(&self) -> Result<f64> {
        Ok(self.ring.usage()?.iter().map(|usage| usage.cpu_seconds).sum())
    }

    fn recover(&mut self) -> Result<()> {
        self.ring.wait_whole(SETTLE_LIMIT)
    }
}
