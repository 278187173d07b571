//! Finds the highest rate that a store sustains, by doubling and then bisecting.

use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use rustix::thread::{CpuSet, sched_getaffinity};
use serde_json::{Value, json};

use crate::clock::{self, SECOND};
use crate::summary::Figures;
use crate::{History, LoadOptions};

pub const CORES: usize = 6;
/// The search ends when the best rate and the lowest failed one are this close.
const PRECISION: f64 = 1.1;
const RATE_MIN: f64 = 1.0;
const RESTING_CORES: f64 = 0.3;
const REST_SECONDS_MAX: usize = 30;

/// A cluster that is running and preloaded.
pub trait Store {
    /// Runs a load to its end, and keeps a copy of its records for the check.
    fn serve(&mut self, options: LoadOptions) -> History;
    /// Over all its processes.
    fn cpu_seconds(&self) -> Result<f64>;
    /// After a rate that was too high.
    fn recover(&mut self) -> Result<()>;
}

#[derive(Args)]
pub struct Search {
    #[arg(long, default_value_t = 100.0)]
    p99_ms: f64,
    /// Measure at --rate alone, with no search
    #[arg(long)]
    fixed: bool,
    /// A list for taskset [default: the first six CPUs, or half of them]
    #[arg(long, value_name = "LIST")]
    server_cpus: Option<String>,
    /// A list for taskset [default: as many again]
    #[arg(long, value_name = "LIST")]
    load_cpus: Option<String>,
}

#[derive(serde::Serialize)]
pub struct Cpus {
    pub server_cpus: String,
    pub load_cpus: String,
}

impl Search {
    /// Moves this process to the generator's CPUs.
    pub fn pin(&self) -> Result<Cpus> {
        let allowed = sched_getaffinity(None)?;
        let cpus: Vec<String> =
            (0..CpuSet::MAX_CPU).filter(|&cpu| allowed.is_set(cpu)).map(|cpu| cpu.to_string()).collect();
        let mut halves = cpus.chunks((cpus.len() / 2).clamp(1, CORES)).cycle().map(|half| half.join(","));
        let [server_cpus, load_cpus] = [&self.server_cpus, &self.load_cpus]
            .map(|given| given.clone().or(halves.next()).unwrap_or_default());
        let mut pin = Command::new("taskset");
        pin.args(["-apc", &load_cpus, &std::process::id().to_string()]).stdout(Stdio::null());
        ensure!(pin.status().context("cannot run taskset")?.success(), "cannot use the CPUs {load_cpus}");
        Ok(Cpus { server_cpus, load_cpus })
    }

    /// Begins at the rate of `options`, and measures each rate for `time`.
    pub fn run(&self, store: &mut impl Store, options: &LoadOptions, time: Duration) -> Result<Value> {
        let (mut passed, mut failed, mut rate) = (0.0, f64::INFINITY, options.rate);
        let (mut steps, mut best) = (Vec::new(), Value::Null);
        while failed / passed > PRECISION && rate >= RATE_MIN && !(self.fixed && steps.len() == 1) {
            let (step, waits) = step(store, LoadOptions { rate: rate.round(), ..options.clone() }, time)?;
            eprintln!("{step}");
            if waits.all.failed == 0 && waits.all.p99_ms < self.p99_ms {
                (passed, best) = (rate, json!({ "step": step, "gets": waits.gets, "writes": waits.writes }));
            } else {
                failed = rate;
                store.recover()?;
            }
            steps.push(step);
            rate = if passed == 0.0 { failed / 4.0 } else { (passed * failed).sqrt().min(2.0 * passed) };
        }
        Ok(json!({ "requests_per_second": passed.round(), "best": best, "steps": steps }))
    }
}

/// A second of warm-up, then the measured time.
fn step(store: &mut impl Store, options: LoadOptions, time: Duration) -> Result<(Value, Figures)> {
    rest(store)?;
    let (rate, start) = (options.rate, clock::now() + SECOND / 2);
    let options = LoadOptions {
        threads: std::thread::available_parallelism()?.get().min(CORES),
        duration: Some(time + Duration::from_secs(1)),
        connections: 4,
        start: Some(start),
        ..options
    };
    let (before, history) = (store.cpu_seconds()?, store.serve(options));
    let (used, from) = (store.cpu_seconds()? - before, start + SECOND);
    let waits = Figures::of(&history.records, from..);
    let successes = || history.records.iter().filter(|record| record.failure().is_none());
    let measured = from..from + clock::micros(time);
    let answered_in_time = successes().filter(|record| measured.contains(&record.done())).count();
    let step = json!({
        "rate": rate,
        "p50_ms": waits.all.p50_ms,
        "p99_ms": waits.all.p99_ms,
        "failed": waits.all.failed,
        "failures": waits.failures,
        "answered_per_second": (answered_in_time as f64 / time.as_secs_f64()).round(),
        "server_cpu_us_per_request": (used * 1e7 / successes().count() as f64).round() / 10.0,
        "generator_late_max_ms": waits.generator_late_max_ms,
    });
    Ok((step, waits))
}

/// Lets the last step's backlog drain, so that it isn't charged to the next.
fn rest(store: &impl Store) -> Result<()> {
    for _ in 0..REST_SECONDS_MAX {
        let before = store.cpu_seconds()?;
        std::thread::sleep(Duration::from_secs(1));
        if store.cpu_seconds()? - before < RESTING_CORES {
            break;
        }
    }
    Ok(())
}
