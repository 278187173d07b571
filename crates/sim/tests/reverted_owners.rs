//! An owner goes back to a snapshot of its memory, from before a put. It still holds its ballot, and while nobody hears
//! it, it stamps the value before the put ever higher on its own disk. Then it restarts.

use ringkeep_core::{Id, Response, Version};
use ringkeep_sim::{Checked, Clocks, Cut, MS, Ring, SECOND, Settings, is};

/// Returns a ring of three with machine 0 down, a key of that machine, and the put's version. `laggards` miss the put.
fn forked(laggards: &[usize]) -> Checked<(Ring, String, Option<Version>)> {
    let story = || {
        let mut ring = Ring::formed(1, Settings { replicas: 7, ..Settings::default() }, 0..3)?;
        let [key, other] = [0, 1].map(|n| ring.keys_of(0).nth(n).unwrap());
        assert!(ring.put(0, &key)?.is_ok());
        ring.run_for(40 * SECOND)?;
        // A sweep follows a delete by 5 s.
        assert!(ring.delete(0, &other)?.is_ok());
        ring.run_for(4_500 * MS)?;
        Ok((ring, key, other))
    };
    let ((mut ring, key, other), snapshot) = (story()?, story()?.0.world.into_snapshot(0));
    ring.world.cuts = vec![Cut::Apart(laggards.to_vec())];
    assert!(ring.put(0, &key)?.is_ok());
    let version = ring.version(0, &key)?;
    let floor = |ring: &Ring| {
        let holdings = ring.world.machines[0].disk.holdings();
        holdings.iter().find(|(span, _)| span.contains(Id::of_key(key.as_bytes()))).unwrap().1.floor
    };
    ring.world.cuts = (0..3).map(|m| Cut::Apart(vec![m])).collect();
    ring.world.revert(snapshot, Clocks::GoBack);
    let before = floor(&ring);
    for _ in 0..10 {
        ring.begin_write(0, &other, true);
    }
    ring.wait(|ring| floor(ring) > before)?;
    ring.run_for(500 * MS)?;
    ring.world.crash(0);
    Ok((ring, key, version))
}

fn bring_it_back(ring: &mut Ring) -> Checked {
    ring.world.start(0);
    ring.world.cuts.clear();
    ring.run_for(10 * SECOND)
}

#[test]
fn a_reverted_owner_does_not_outrank_a_quorum_of_the_others() -> Checked {
    for laggards in [&[][..], &[2]] {
        let (mut ring, key, version) = forked(laggards)?;
        bring_it_back(&mut ring)?;
        assert_eq!(ring.version(1, &key)?, version, "{laggards:?} behind");
        ring.finish()?;
    }
    Ok(())
}

#[test]
fn a_reverted_owner_and_a_laggard_prove_no_stale_value() -> Checked {
    let (mut ring, key, version) = forked(&[2])?;
    ring.world.snare([0, 1, 2], is!(Member(Prepare { .. })));
    ring.world.start(0);
    ring.world.cuts.clear();
    ring.run_for(2 * SECOND)?;
    if let Ok(Response::Value(record)) = ring.get(2, &key)? {
        assert_eq!(record.map(|record| record.version), version);
    }
    ring.world.lift_snares();
    ring.finish()
}

/// The others are then no quorum without it, and one of them may be the old disk.
#[test]
#[should_panic(expected = "the put is undone")]
fn known_issue_a_reverted_owner_that_the_quorum_needs_undoes_a_write() {
    let story = || -> Checked {
        let (mut ring, key, version) = forked(&[])?;
        ring.world.crash(2);
        ring.world.start(2);
        bring_it_back(&mut ring)?;
        assert!(ring.version(1, &key)? == version, "the put is undone");
        Ok(())
    };
    story().expect("the set-up failed");
}
