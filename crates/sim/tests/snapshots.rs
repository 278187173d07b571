//! A node goes back to a snapshot of its disk and memory. It is still the run that its seats name, so its votes
//! would count in full.

use ringkeep_sim::{Checked, Clocks, Cut, Plight, Ring, SECOND, Settings, Snapshot, is};

const REVERTED: usize = 2;

/// A ring of three, a key that machine 0 owns, and a snapshot of [`REVERTED`] as it is now.
fn ring_key_and_snapshot() -> Checked<(Ring, String, Snapshot)> {
    let story = || {
        let mut ring = Ring::formed(1, Settings::default(), 0..3)?;
        let key = ring.keys_of(0).next().unwrap();
        assert!(ring.put(0, &key)?.is_ok());
        ring.run_for(40 * SECOND)?;
        Ok((ring, key))
    };
    let (ring, key) = story()?;
    Ok((ring, key, story()?.0.world.into_snapshot(REVERTED)))
}

fn finish_with_a_new_run(mut ring: Ring) -> Checked {
    ring.finish()?;
    assert!(ring.world.totals().plights.has(Plight::RevertFoundOut));
    Ok(())
}

#[test]
fn a_laggard_that_has_seen_a_nodes_future_gives_it_away_before_they_make_a_quorum() -> Checked {
    let (mut ring, key, snapshot) = ring_key_and_snapshot()?;
    for _ in 0..10 {
        assert!(ring.put(0, &key)?.is_ok());
        ring.run_for(SECOND)?;
    }
    ring.world.cuts = vec![Cut::Apart(vec![1])];
    assert!(ring.put(0, &key)?.is_ok());
    ring.world.crash(REVERTED);
    ring.world.pause(1);
    ring.run_for(20 * SECOND)?;
    ring.world.cuts = vec![Cut::Apart(vec![0])];
    ring.world.revert(snapshot, Clocks::GoBack);
    ring.world.resume(1);
    let _unavailable = ring.get(1, &key)?;
    finish_with_a_new_run(ring)
}

#[test]
fn a_laggard_whose_clock_has_run_on_gives_away_a_node_whose_clock_has_not() -> Checked {
    let (mut ring, key, snapshot) = ring_key_and_snapshot()?;
    ring.world.cuts = vec![Cut::Apart(vec![1])];
    assert!(ring.put(0, &key)?.is_ok());
    ring.world.crash(REVERTED);
    ring.world.pause(1);
    ring.run_for(20 * SECOND)?;
    ring.world.cuts = vec![Cut::Apart(vec![0])];
    ring.world.revert(snapshot, Clocks::GoBack);
    // The first pulse is lost.
    ring.world.snare([REVERTED], is!(Pulse(_)));
    ring.world.resume(1);
    ring.await_snared(REVERTED)?;
    let _unavailable = ring.get(1, &key)?;
    finish_with_a_new_run(ring)
}
