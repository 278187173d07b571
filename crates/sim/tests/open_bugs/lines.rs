//! Long values and narrow uplinks.

use std::time::Duration;

use ringkeep_core::Failure;
use ringkeep_sim::luck::assert_every_seed;
use ringkeep_sim::{Checked, Latency, MS, Ring, SECOND, Settings};

use super::assert_behaves;

const NODES: usize = 8;
const MIB: usize = 1 << 20;

fn ring_on(seed: u64, mbit_s: f64) -> Checked<Ring> {
    let (latency, uplink_mbit_s) = (Latency::Flat(40 * MS), Some(mbit_s));
    let settings =
        Settings { replicas: 7, table_capacity: 100, latency, uplink_mbit_s, ..Settings::default() };
    let mut ring = Ring::formed(seed, settings, 0..NODES)?;
    ring.run_for(10 * SECOND)?;
    Ok(ring)
}

#[test]
#[should_panic(expected = "a put fails")]
fn known_issue_long_puts_that_meet_on_narrow_lines_fail() {
    assert_behaves("a put fails", |seed| {
        let mut ring = ring_on(seed, 2.0)?;
        let keys = [0, 1, 2, 3].map(|m| ring.keys_of(m).next().unwrap());
        ring.pad_values_to(MIB);
        assert!(ring.put(0, &keys[0])?.is_ok());
        ring.run_for(20 * SECOND)?;
        let puts = [1, 2, 3].map(|m| ring.begin_write(m, &keys[m], true));
        Ok(ring.wait_for(&puts)?.iter().all(Result::is_ok))
    });
}

/// Four nodes that are a little short of processor time get 20,000 puts a second, for three seconds, with the Redis port's deadline.
#[test]
#[should_panic(expected = "misses its figures")]
fn known_issue_a_flood_across_an_internet_leaves_writes_unknown() {
    assert_every_seed(20, |seed| {
        let (latency, uplink_mbit_s) = (Latency::Flat(65 * MS), Some(10.0));
        let deadline = Duration::from_secs(4);
        let settings =
            Settings { table_capacity: 100, latency, uplink_mbit_s, deadline, ..Settings::default() };
        let mut ring = Ring::formed(seed, settings, 0..4)?;
        ring.pad_values_to(500);
        ring.world.machines.iter_mut().for_each(|machine| machine.set_strain(2 * MS));
        let mut puts = Vec::new();
        for _ in 0..3 * SECOND / MS {
            for entry in (0..4).cycle().take(20) {
                let put = ring.begin_write(entry, &format!("k{}", puts.len()), true);
                ring.watch(put);
                puts.push(put);
            }
            ring.run_for(MS)?;
        }
        ring.run_for(5 * SECOND)?;
        let unknown =
            puts.into_iter().filter(|put| ring.take_watched(*put) == Some(Err(Failure::OutcomeUnknown)));
        Ok(unknown.count() == 0)
    });
}
