//! The highest rate that a few cores sustain.

use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use rustix::thread::{CpuSet, sched_getaffinity};
use serde_json::{Value, json};

use super::trial::{SETTLE_LIMIT, Setup, Shape, Trial};
use crate::cli::values::WorkloadName;
use crate::clock::{self, SECOND};
use crate::summary::Figures;
use crate::{LoadOptions, Protocol};

const CORES: usize = 6;
/// The search ends when the best rate and the lowest failed one are this close.
const PRECISION: f64 = 1.1;
const RATE_MIN: f64 = 1.0;
const RESTING_CORES: f64 = 0.3;
const REST_SECONDS_MAX: usize = 30;

/// `--rate` is where the search begins.
#[derive(Args)]
pub struct Throughput {
    #[arg(long, value_enum, default_value = "rivals")]
    workload: WorkloadName,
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
    #[command(flatten)]
    setup: Setup,
}

impl Throughput {
    pub fn run(self) -> Result<Value> {
        let allowed = sched_getaffinity(None)?;
        let cpus: Vec<String> =
            (0..CpuSet::MAX_CPU).filter(|&cpu| allowed.is_set(cpu)).map(|cpu| cpu.to_string()).collect();
        let mut halves = cpus.chunks((cpus.len() / 2).clamp(1, CORES)).cycle().map(|half| half.join(","));
        let [server_cpus, load_cpus] = [&self.server_cpus, &self.load_cpus]
            .map(|given| given.clone().or(halves.next()).unwrap_or_default());
        let mut pin = Command::new("taskset");
        pin.args(["-apc", &load_cpus, &std::process::id().to_string()]).stdout(Stdio::null());
        ensure!(pin.status().context("cannot run taskset")?.success(), "cannot use the CPUs {load_cpus}");

        let shape = Shape {
            nodes: CORES,
            replicas: 3,
            keys: 100_000,
            value_len: Some(500),
            rate: Some(10_000.0),
            seconds: 5,
            protocol: Protocol::Resp,
            cpus: Some(server_cpus.clone()),
            ..Shape::default()
        };
        self.setup.run(shape, |trial| {
            let (mut passed, mut failed, mut rate) = (0.0, f64::INFINITY, trial.options.rate);
            let (mut steps, mut best) = (Vec::new(), Value::Null);
            while failed / passed > PRECISION && rate >= RATE_MIN && !(self.fixed && steps.len() == 1) {
                let (step, waits) = self.step(trial, rate.round())?;
                trial.note(&step.to_string());
                if waits.all.failed == 0 && waits.all.p99_ms < self.p99_ms {
                    (passed, best) =
                        (rate, json!({ "step": step, "gets": waits.gets, "writes": waits.writes }));
                } else {
                    failed = rate;
                    trial.ring.wait_whole(SETTLE_LIMIT)?;
                }
                steps.push(step);
                rate = if passed == 0.0 { failed / 4.0 } else { (passed * failed).sqrt().min(2.0 * passed) };
            }
            Ok(json!({
                "requests_per_second": passed.round(),
                "best": best,
                "steps": steps,
                "workload": self.workload,
                "server_cpus": server_cpus,
                "load_cpus": load_cpus,
            }))
        })
    }

    /// A second of warm-up, then the measured time.
    fn step(&self, trial: &mut Trial, rate: f64) -> Result<(Value, Figures)> {
        rest(trial)?;
        let duration = trial.seconds + Duration::from_secs(1);
        let options = LoadOptions {
            workload: self.workload.into(),
            rate,
            threads: std::thread::available_parallelism()?.get().min(CORES),
            duration: Some(duration),
            connections: 4,
            start: Some(clock::now() + SECOND / 2),
            ..trial.options.clone()
        };
        let (before, load) = (cpu(trial)?, trial.start(options));
        let from = load.started() + SECOND;
        let history = trial.measuring(|_| load.finish());
        let (used, waits) = (cpu(trial)? - before, Figures::of(&history.records, from..));
        let answered = history.records.iter().filter(|record| record.failure().is_none()).count();
        let measured = from..from + clock::micros(trial.seconds);
        let successes = history.records.iter().filter(|record| record.failure().is_none());
        let answered_in_time =
            successes.filter(|record| measured.contains(&(record.sent + u64::from(record.took)))).count();
        trial.history.extend(history);
        let step = json!({
            "rate": rate,
            "p50_ms": waits.all.p50_ms,
            "p99_ms": waits.all.p99_ms,
            "failed": waits.all.failed,
            "answered_per_second": (answered_in_time as f64 / trial.seconds.as_secs_f64()).round(),
            "server_cpu_us_per_request": (used * 1e7 / answered as f64).round() / 10.0,
            "generator_late_max_ms": waits.generator_late_max_ms,
        });
        Ok((step, waits))
    }
}

/// Seconds, over all nodes.
fn cpu(trial: &Trial) -> Result<f64> {
    Ok(trial.ring.usage()?.iter().map(|usage| usage.cpu_seconds).sum())
}

/// Lets the last step's backlog drain, so that it isn't charged to the next.
fn rest(trial: &Trial) -> Result<()> {
    for _ in 0..REST_SECONDS_MAX {
        let before = cpu(trial)?;
        std::thread::sleep(Duration::from_secs(1));
        if cpu(trial)? - before < RESTING_CORES {
            break;
        }
    }
    Ok(())
}
