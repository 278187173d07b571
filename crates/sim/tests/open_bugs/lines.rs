//! Long values and narrow uplinks.

use ringkeep_sim::{Checked, Latency, MS, Ring, SECOND, Settings, Stream};

use crate::assert_behaves;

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
#[should_panic(expected = "the stand-in still has the range")]
fn known_issue_a_stand_in_keeps_a_range_after_its_owners_line_has_mended() {
    assert_behaves("the stand-in still has the range", |seed| {
        let mut ring = ring_on(seed, 10.0)?;
        let (entries, keys) = (Vec::from_iter(1..NODES), Vec::from_iter(ring.keys_of(0).take(200)));
        ring.pad_values_to(1_000);
        ring.world.set_uplink(0, 1.0);
        ring.stream(&Stream::of_puts(&entries, &keys, 15 * MS), 20 * SECOND)?;
        assert!(!ring.range_at(0, &keys[0]).unwrap().owning);
        ring.world.set_uplink(0, 10.0);
        let other_keys = Vec::from_iter(ring.keys_of(4).take(20));
        ring.stream(&Stream::of_puts(&entries, &other_keys, 300 * MS), 60 * SECOND)?;
        Ok(ring.range_at(0, &keys[0]).unwrap().owning)
    });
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
