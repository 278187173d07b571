//! A busy entry node serves its keys in lanes, which share one run.

use ringkeep_core::{Id, Mode};
use ringkeep_sim::{Checked, MS, Ring, SECOND, Settings, is};

fn ring_with_lanes(open_at: usize) -> Checked<Ring> {
    let mut settings = Settings::default();
    (settings.tuning.lanes, settings.tuning.lanes_open_at) = (7, open_at);
    Ring::formed(1, settings, 0..3)
}

#[test]
fn a_write_of_one_lane_is_not_dropped_because_anothers_overtook_it() -> Checked {
    let mut ring = ring_with_lanes(0)?;
    let mut keys: Vec<String> = ring.keys_of(1).take(50).collect();
    keys.sort_by_key(|key| Id::of_key(key.as_bytes()));
    let (slow, id) = (&keys[0], Id::of_key(keys[0].as_bytes()));
    ring.world.snare([0, 1, 2], is!(Orderer(Submit(submit)) if submit.command.id() == id));
    let write = ring.begin_write(0, slow, true);
    ring.run_for(100 * MS)?;
    assert!(ring.put(0, &keys[49])?.is_ok());
    let held = ring.world.lift_snares();
    ring.world.deliver(held);
    assert!(ring.wait_for(&[write])?[0].is_ok());
    ring.finish()
}

#[test]
fn lanes_open_only_under_load_and_serve_each_burst() -> Checked {
    let mut ring = ring_with_lanes(20)?;
    assert!(ring.put(0, "k0")?.is_ok());
    assert!(!ring.world.totals().modes.has(Mode::Lanes));
    for _ in 0..3 {
        let mut burst: Vec<u64> = (0..40).map(|n| ring.begin_write(0, &format!("k{n}"), true)).collect();
        burst.extend((0..40).map(|n| ring.begin_get(0, &format!("k{n}"))));
        assert!(ring.wait_for(&burst)?.iter().all(Result::is_ok));
        ring.run_for(12 * SECOND)?;
    }
    assert!(ring.world.totals().modes.has(Mode::Lanes));
    ring.finish()
}
