//! More requests than the ring can serve.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use ringkeep_load::{Failure, Generator, Load, LoadOptions, Protocol, Workload, run_script};

use crate::audit::{FLOOD, Service};
use crate::trial::Trial;

const MEMORY_MIB_MAX: u64 = 512;
/// From this age on, the Redis port refuses a write for its deadline alone, which is no quick refusal.
const REFUSAL_MICROS_MAX: u32 = 3_000_000;
const FLOOD_TIME: Duration = Duration::from_secs(12);

/// Mostly on keys that don't exist yet, so that writes of unknown outcome don't pile up on any one.
fn flood_options(trial: &Trial, rate: f64) -> LoadOptions {
    let workload = Workload { new_share: 0.98, ..Workload::uniform() };
    let options = LoadOptions { reasons: None, ..trial.load_options(workload, rate) };
    LoadOptions { protocol: Protocol::Resp, generator: FLOOD, threads: 2, connections: 32, ..options }
}

/// Requests a second, with the ring kept busy but not flooded.
fn measure_capacity(trial: &mut Trial) -> f64 {
    let options = flood_options(trial, 0.0);
    let mut generator = Generator::new(options.workload.clone(), options.dataset.keys, rand::random());
    let requests: Vec<_> = (0..30_000).map(|_| generator.next_request()).collect();
    let start = Instant::now();
    trial.history.extend(run_script(&trial.ring.targets(), &options, &requests));
    requests.len() as f64 / start.elapsed().as_secs_f64()
}

fn flood(trial: &mut Trial) -> Result<()> {
    trial.expect(Service::Honest);
    let (capacity, before) = (measure_capacity(trial), trial.counters()?);
    trial.note(format!("flood, at five times {capacity:.0} requests a second"));
    let options = LoadOptions { duration: Some(FLOOD_TIME), ..flood_options(trial, 5.0 * capacity) };
    let flood = Load::start(&trial.ring.targets(), options).finish();
    let served = flood.records.iter().filter(|record| record.failure().is_none()).count();
    trial.note(format!("{served} of {} served", flood.records.len()));
    let refused = flood.records.iter().filter(|record| record.failure() == Some(Failure::Refused));
    let mut waits: Vec<u32> = refused.map(|record| record.took).collect();
    waits.sort_unstable();
    let median = waits.get(waits.len() / 2).copied().unwrap_or(0);
    trial.history.extend(flood);
    ensure!(
        median < REFUSAL_MICROS_MAX,
        "promise 11: half of the refusals took {} ms or more",
        median / 1000
    );
    let floor = capacity * FLOOD_TIME.as_secs_f64() / 4.0;
    ensure!(
        served as f64 >= floor,
        "the ring collapsed: it served {served} requests, and can do {capacity:.0} a second"
    );
    // What the nodes had taken on ends within a deadline.
    trial.run_for(10);
    trial.expect(Service::Flawless);
    trial.run_for(3);
    let changes = trial.counters()?.roster_changes - before.roster_changes;
    ensure!(changes == 0, "overload made {changes} roster changes");
    for node in trial.members() {
        let peak = trial.peak_memory_mib(node)?;
        ensure!(peak <= MEMORY_MIB_MAX, "node {node} took {peak} MiB");
    }
    Ok(())
}

pub fn of_the_processor(trial: &mut Trial) -> Result<()> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let allowed = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:"));
    let core =
        allowed.and_then(|list| list.trim().rsplit([',', '-']).next()).context("no core is allowed")?;
    trial.ring.options.cpus = vec![core.into()];
    trial.spec(0).cpus = Some(core.into());
    trial.start(0)?;
    trial.begin(5)?;
    flood(trial)
}

pub fn of_the_network(trial: &mut Trial) -> Result<()> {
    trial.begin(5)?;
    trial.set_network(20.0, 10.0)?;
    flood(trial)
}

/// Only the hot key may fail.
pub fn hot_key(trial: &mut Trial) -> Result<()> {
    trial.begin(8)?;
    trial.set_network(20.0, 10.0)?;
    let order = trial.ring_order_from_longest()?;
    let (start, end) = trial.range_of(order[0])?;
    let keys = trial.new_keys(&start, &end, 1);
    trial.put_all(&order, &keys)?;
    let workload = Workload { write_share: 0.01, ranking: Some(keys.into()), ..Workload::uniform() };
    trial.add_load(LoadOptions { workload, ..flood_options(trial, 20_000.0) });
    trial.run_for(5);
    trial.kill(&order[1..2]);
    trial.await_healed()?;
    trial.run_for(5);
    Ok(())
}
