//! An owner goes back to a snapshot of its memory, from before a put. It still holds its ballot, and while nobody hears
//! it, it may stamp the value before the put ever higher on its own disk. Then it restarts.

use ringkeep_core::{Id, Response, Version};
use ringkeep_sim::{Checked, Clocks, Cut, MS, Ring, SECOND, Settings, is};

/// Returns a ring of three with machine 0 down, a key of that machine, and the put's version. `laggards` miss the put.
///
/// The reverted owner has a sweep due, and takes writes: to another key, or else to this one, on a condition that fails.
fn forked(laggards: &[usize], rewrites_key: bool) -> Checked<(Ring, String, Option<Version>)> {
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
    ring.world.cuts = (0..3).map(|m| Cut::Apart(vec![m])).collect();
    ring.world.revert(snapshot, Clocks::GoBack);
    for _ in 0..10 {
        match rewrites_key {
            true => ring.begin_put_if_absent(0, &key),
            false => ring.begin_write(0, &other, true),
        };
    }
    ring.run_for(1_500 * MS)?;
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
    for (laggards, rewrites_key) in [(&[][..], true), (&[2], true), (&[], false), (&[2], false)] {
        let (mut ring, key, version) = forked(laggards, rewrites_key)?;
        bring_it_back(&mut ring)?;
        assert_eq!(ring.version(1, &key)?, version, "{laggards:?} behind");
        ring.finish()?;
    }
    Ok(())
}

#[test]
fn a_reverted_owner_and_a_laggard_prove_no_stale_value() -> Checked {
    [true, false].into_iter().try_for_each(read_beside_a_laggard)
}

fn read_beside_a_laggard(rewrites_key: bool) -> Checked {
    let (mut ring, key, version) = forked(&[2], rewrites_key)?;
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
fn return_beside_a_restarted_member(rewrites_key: bool) -> Checked {
    let (mut ring, key, version) = forked(&[], rewrites_key)?;
    ring.world.crash(2);
    ring.world.start(2);
    bring_it_back(&mut ring)?;
    assert!(ring.version(1, &key)? == version, "the put is undone");
    ring.finish()
}

#[test]
fn a_reverted_owner_that_the_quorum_needs_sweeps_no_write_away() -> Checked {
    return_beside_a_restarted_member(false)
}

#[test]
#[should_panic(expected = "the put is undone")]
fn known_issue_a_reverted_owner_that_the_quorum_needs_undoes_a_write_to_a_key_that_it_took() {
    return_beside_a_restarted_member(true).expect("the set-up failed");
}

const HOSTS: usize = 14;

/// A settled ring in which machine 0 owns a stored key, and that key's other members.
fn with_a_key(seed: u64, replicas: u8) -> Checked<(Ring, String, Vec<usize>)> {
    let mut ring = Ring::formed(seed, Settings { replicas, ..Settings::default() }, 0..HOSTS)?;
    let key = ring.keys_of(0).next().unwrap();
    assert!(ring.put(0, &key)?.is_ok());
    ring.run_for(40 * SECOND)?;
    let members = ring.range_at(0, &key).unwrap().members;
    let is_member = |m: &usize| members.iter().any(|it| it.id() == ring.world.machines[*m].id());
    let others = (1..HOSTS).filter(is_member).collect();
    Ok((ring, key, others))
}

/// Restarts machine 0 and so many of the others, with all seven in reach, and reads the key.
fn version_after_restarts(ring: &mut Ring, key: &str, restarted: &[usize]) -> Checked<Option<Version>> {
    // A cut loses a packet as it lands. The reverted run's last ones must, or it would be heard.
    ring.world.crash(0);
    ring.run_for(50 * MS)?;
    for &m in restarted {
        ring.world.crash(m);
        ring.world.start(m);
    }
    ring.world.start(0);
    ring.world.cuts.clear();
    ring.run_for(15 * SECOND)?;
    ring.version(0, key)
}

#[test]
fn a_reverted_owner_undoes_no_write_while_six_others_are_up() -> Checked {
    for (seed, restarts) in (1..=24).zip([1, 2, 6].into_iter().cycle()) {
        let (mut ring, key, others) = with_a_key(seed, 7)?;
        let snapshot = with_a_key(seed, 7)?.0.world.into_snapshot(0);
        assert!(ring.put(0, &key)?.is_ok());
        let version = ring.version(0, &key)?;
        ring.world.cuts = vec![Cut::Apart(vec![0])];
        ring.world.revert(snapshot, Clocks::GoBack);
        (0..10).for_each(|_| _ = ring.begin_put_if_absent(0, &key));
        ring.run_for(500 * MS)?;
        assert_eq!(version_after_restarts(&mut ring, &key, &others[..restarts])?, version, "seed {seed}");
    }
    Ok(())
}

/// Its writes carry the ballot that the members have promised, and rising serials, so they look like any others.
fn act_before_a_pulse_comes(seed: u64) -> Checked {
    let (mut ring, key, _) = with_a_key(seed, 7)?;
    let snapshot = with_a_key(seed, 7)?.0.world.into_snapshot(0);
    assert!(ring.put(0, &key)?.is_ok());
    let version = ring.version(0, &key)?;
    ring.world.revert(snapshot, Clocks::GoBack);
    (0..10).for_each(|_| _ = ring.begin_put_if_absent(0, &key));
    ring.run_for(500 * MS)?;
    assert!(version_after_restarts(&mut ring, &key, &[])? == version, "the put is undone");
    ring.finish()
}

#[test]
#[should_panic(expected = "the put is undone")]
fn known_issue_a_reverted_owner_that_is_heard_before_it_is_found_out_undoes_a_write() {
    (1..=24).try_for_each(act_before_a_pulse_comes).expect("the set-up failed");
}

#[test]
fn a_reverted_owner_undoes_no_write_under_a_seal_that_it_forgot() -> Checked {
    for (seed, restarts) in (1..=24).zip([1, 2, 6].into_iter().cycle()) {
        let (mut ring, key, others) = with_a_key(seed, 7)?;
        let snapshot = with_a_key(seed, 7)?.0.world.into_snapshot(0);
        assert!(ring.put(0, &key)?.is_ok());
        let version = ring.version(0, &key)?;
        // The others take the seal that seats a restarted member again, and never hear that it is installed.
        let id = Id::of_key(key.as_bytes());
        let is_installed = is!(Member(Installed { span, .. }) if span.contains(id));
        ring.world.snare(1..HOSTS, is_installed);
        ring.world.crash(others[0]);
        ring.world.start(others[0]);
        ring.await_snared(others[5])?;
        ring.world.screen(1..HOSTS, is_installed);
        ring.world.cuts = vec![Cut::Apart(vec![0])];
        ring.world.revert(snapshot, Clocks::GoBack);
        (0..400).for_each(|_| _ = ring.begin_put_if_absent(0, &key));
        ring.run_for(150 * MS)?;
        ring.world.lift_snares();
        assert_eq!(version_after_restarts(&mut ring, &key, &others[..restarts])?, version, "seed {seed}");
    }
    Ok(())
}

/// The disks are then those that a reverted owner leaves, and the silent members never answer.
#[test]
fn a_power_cut_while_only_the_owner_has_a_put_stops_no_range() -> Checked {
    for (seed, (replicas, dead)) in (1..=12).zip([(3, 0), (7, 0), (7, 1), (7, 2)].into_iter().cycle()) {
        let (mut ring, key, others) = with_a_key(seed, replicas)?;
        ring.world.cuts = vec![Cut::Apart(vec![0])];
        ring.begin_write(0, &key, true);
        ring.run_for(100 * MS)?;
        (0..HOSTS).for_each(|m| ring.world.crash(m));
        ring.world.cuts.clear();
        (0..HOSTS).filter(|m| !others[..dead].contains(m)).for_each(|m| ring.world.start(m));
        ring.run_for(20 * SECOND)?;
        assert!(ring.put(0, &key)?.is_ok(), "seed {seed}");
    }
    Ok(())
}
