//! Nodes that are restarted in turn, each as soon as the last is ready.

use ringkeep_core::Tuning;
use ringkeep_sim::luck::{Measured, demand_no_worse};
use ringkeep_sim::{Checked, Latency, MS, Ring, SECOND, Settings, Stream};

const NODES: usize = 9;

/// Sends puts through every node but one, until it is time to stop.
fn write_until(ring: &mut Ring, but: usize, is_over: impl Fn(&Ring) -> bool) -> Checked<Vec<u64>> {
    let entries = Vec::from_iter((0..NODES).filter(|it| *it != but));
    let stream = Stream::of_puts(&entries, &Vec::from_iter((0..2000).map(|n| format!("k{n}"))), 7 * MS);
    let mut tags = Vec::new();
    while !is_over(ring) {
        tags.extend(ring.stream(&stream, stream.gap)?);
    }
    Ok(tags)
}

/// A write through the Redis port has under 3 s to begin.
fn are_writes_prompt(seed: u64) -> Checked<bool> {
    let (latency, uplink_mbit_s, tuning) = (Latency::Wan, Some(10.0), Tuning::default());
    let settings = Settings { replicas: 7, latency, uplink_mbit_s, tuning, ..Settings::default() };
    let mut ring = Ring::new(seed, settings);
    let mut machines = Vec::from_iter((0..NODES).map(|_| ring.join()));
    machines.sort_by_key(|m| ring.world.machines[*m].id());
    ring.settle()?;
    ring.world.noise.loss = 0.005;
    ring.fill(300)?;
    ring.run_for(7 * SECOND)?;
    let mut tags = Vec::new();
    for m in machines {
        ring.world.shut_down(m);
        tags.extend(write_until(&mut ring, m, |ring| !ring.world.machines[m].is_running())?);
        ring.world.start(m);
        tags.extend(write_until(&mut ring, m, |ring| ring.world.machines[m].is_ready())?);
    }
    let longest = ring.waits(&tags)?.longest();
    ring.finish_quietly()?;
    Ok(longest < 1500 * MS)
}

#[test]
fn no_write_meets_stop_after_stop_while_nodes_restart_in_turn() -> Checked {
    demand_no_worse(32, Measured { misses: 10, seeds: 128 }, are_writes_prompt)
}
