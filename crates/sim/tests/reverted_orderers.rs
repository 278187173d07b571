//! An orderer goes back to a snapshot of its memory, from before a put. It still holds its ballot, and while nobody hears
//! it, it may stamp the value before the put ever higher on its own disk. Then it restarts, or is heard.

use ringkeep_core::{Id, Response, Version};
use ringkeep_sim::{Checked, Clocks, Cut, MS, Ring, SECOND, Settings, is};

fn settings(replicas: u8) -> Settings {
    Settings { replicas, ..Settings::default() }
}

type Forked = (Ring, String, Option<Version>);

fn forked(laggards: &[usize], rewrites_key: bool) -> Checked<Forked> {
    forked_in(settings(7), laggards, (10, rewrites_key))
}

/// Returns a ring of three with machine 0 down, a key of that machine, and the put's version. `laggards` miss the put.
///
/// The reverted orderer has a sweep due, and takes writes: to another key, or else to this one, on a condition that fails.
fn forked_in(
    settings: Settings,
    laggards: &[usize],
    (writes, rewrites_key): (usize, bool),
) -> Checked<Forked> {
    let story = || {
        let mut ring = Ring::formed(1, settings.clone(), 0..3)?;
        let [key, other] = [0, 1].map(|n| ring.keys_of(0).nth(n).unwrap());
        assert!(ring.put(0, &key)?.is_ok());
        ring.run_for(40 * SECOND)?;
        // A sweep follows a delete by 5 s.
        assert!(ring.delete(0, &other)?.is_ok());
        ring.run_for(4_500 * MS)?;
        Ok((ring, key, other))
    };
    let ((mut ring, key, other), snapshot) = (story()?, story()?.0.world.into_snapshot(0).heard());
    ring.world.cuts = vec![Cut::Apart(laggards.to_vec())];
    assert!(ring.put(0, &key)?.is_ok());
    let version = ring.version(0, &key)?;
    ring.world.cuts = (0..3).map(|m| Cut::Apart(vec![m])).collect();
    ring.world.revert(snapshot, Clocks::GoBack);
    for _ in 0..writes {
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
fn a_reverted_orderer_does_not_outrank_a_quorum_of_the_others() -> Checked {
    for (laggards, rewrites_key) in [(&[][..], true), (&[2], true), (&[], false), (&[2], false)] {
        let (mut ring, key, version) = forked_in(settings(7), laggards, (10, rewrites_key))?;
        bring_it_back(&mut ring)?;
        assert_eq!(ring.version(1, &key)?, version, "{laggards:?} behind");
        ring.finish()?;
    }
    Ok(())
}

#[test]
fn a_reverted_orderer_and_a_laggard_prove_no_stale_value() -> Checked {
    [true, false].into_iter().try_for_each(read_beside_a_laggard)
}

fn read_beside_a_laggard(rewrites_key: bool) -> Checked {
    let (mut ring, key, version) = forked_in(settings(7), &[2], (10, rewrites_key))?;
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
fn return_beside_a_restarted_member((mut ring, key, version): Forked) -> Checked {
    ring.world.crash(2);
    ring.world.start(2);
    bring_it_back(&mut ring)?;
    assert!(ring.version(1, &key)? == version, "the put is undone");
    ring.finish()
}

#[test]
fn a_reverted_orderer_that_the_quorum_needs_sweeps_no_write_away() -> Checked {
    return_beside_a_restarted_member(forked(&[], false)?)
}

/// With 40 writes, its record has no note from before the snapshot.
#[test]
fn a_reverted_orderer_that_the_quorum_needs_undoes_no_write_to_a_key_that_it_took() -> Checked {
    for laggards in [&[][..], &[2]] {
        for writes in [(10, true), (40, true), (10, false)] {
            return_beside_a_restarted_member(forked_in(settings(7), laggards, writes)?)?;
        }
    }
    Ok(())
}

const HOSTS: usize = 14;

/// A settled ring in which machine 0 owns a stored key, and that key's other members.
fn with_a_key(seed: u64, replicas: u8) -> Checked<(Ring, String, Vec<usize>)> {
    let mut ring = Ring::formed(seed, settings(replicas), 0..HOSTS)?;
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
fn a_reverted_orderer_undoes_no_write_while_six_others_are_up() -> Checked {
    for (seed, restarts) in (1..=36).zip([1, 2, 6].into_iter().cycle()) {
        let (mut ring, key, others) = with_a_key(seed, 7)?;
        let snapshot = with_a_key(seed, 7)?.0.world.into_snapshot(0).heard();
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

/// Its writes carry the ballot that the members have promised, and rising serials, so only their trails are amiss.
#[test]
fn a_reverted_orderer_that_is_heard_before_it_is_found_out_undoes_no_write() -> Checked {
    for seed in 1..=24 {
        let (mut ring, key, _) = with_a_key(seed, 7)?;
        let snapshot = with_a_key(seed, 7)?.0.world.into_snapshot(0).heard();
        assert!(ring.put(0, &key)?.is_ok());
        let version = ring.version(0, &key)?;
        ring.world.revert(snapshot, Clocks::GoBack);
        (0..10).for_each(|_| _ = ring.begin_put_if_absent(0, &key));
        ring.run_for(500 * MS)?;
        assert!(version_after_restarts(&mut ring, &key, &[])? == version, "seed {seed}: the put is undone");
        ring.finish()?;
    }
    Ok(())
}

#[test]
fn a_reverted_orderer_that_the_quorum_needs_undoes_no_write() -> Checked {
    return_beside_a_restarted_member(forked(&[], true)?)
}

/// Machine 0 goes back to before so many puts of its key, which `laggards` of the other six miss. No pulse reaches it.
fn put_back(seed: u64, puts: usize, laggards: usize) -> Checked<(Forked, Vec<usize>)> {
    let (mut ring, key, others) = with_a_key(seed, 7)?;
    let snapshot = with_a_key(seed, 7)?.0.world.into_snapshot(0).heard();
    ring.world.screen(others[..laggards].to_vec(), is!(Member(Accept(_))));
    // Its own would have the versions that it will give out again.
    for _ in 0..puts {
        assert!(ring.put(1, &key)?.is_ok());
    }
    let version = ring.version(0, &key)?;
    ring.run_for(20 * MS)?;
    ring.world.lift_snares();
    ring.world.screen([0], is!(Pulse(_)));
    ring.world.revert(snapshot, Clocks::GoBack);
    Ok(((ring, key, version), others))
}

/// Its stamps are below the forgotten ones or above them, and its first writes are lost on the way. Then it repairs the members.
#[test]
fn a_reverted_orderer_gets_no_vote_for_a_write_and_repairs_nobody() -> Checked {
    for (seed, (puts, writes)) in (1..).zip([(30, 1), (1, 1), (1, 40), (1, 0), (30, 0)].repeat(2)) {
        let ((mut ring, key, version), others) = put_back(seed, puts, 0)?;
        let other_keys = Vec::from_iter(ring.keys_of(0).skip(1).take(200));
        ring.world.screen(others, is!(Member(Accept(_))));
        let mut sent: Vec<u64> = (1..writes).map(|_| ring.begin_write(0, &key, true)).collect();
        sent.iter().for_each(|tag| ring.watch(*tag));
        ring.run_for(20 * MS)?;
        ring.world.lift_snares();
        ring.world.screen([0], is!(Pulse(_)));
        sent.extend((writes > 0).then(|| ring.begin_write(0, &key, true)));
        // Its serials pass the forgotten ones.
        for other_key in other_keys.iter().filter(|_| writes == 0) {
            ring.begin_write(0, other_key, true);
        }
        assert!(
            ring.wait_for(&sent)?.iter().all(Result::is_err) || ring.version(1, &key)? != version,
            "seed {seed}"
        );
        // A member that restarts is swept.
        ring.world.crash(1);
        ring.world.start(1);
        ring.run_for(15 * SECOND)?;
        ring.world.lift_snares();
        assert!(writes > 0 || ring.version(1, &key)? == version, "seed {seed}: the put is undone");
        // Only now can a pulse end its run, so the fault is not yet over.
        let last = ring.version(1, &key)?;
        assert!(version_after_restarts(&mut ring, &key, &[])? == last || writes > 0, "seed {seed}");
        ring.finish()?;
    }
    Ok(())
}

/// Two members that missed the put take its writes, under higher stamps. With the orderer they are three of seven.
#[test]
fn a_reverted_orderer_and_too_few_laggards_undo_no_write() -> Checked {
    for seed in 1..=12 {
        let ((mut ring, key, version), others) = put_back(seed, 1, 2)?;
        (0..10).for_each(|_| _ = ring.begin_put_if_absent(0, &key));
        ring.run_for(50 * MS)?;
        // The next orderer's first quorum has as many of one history as of the other.
        ring.world.crash(0);
        ring.world.lift_snares();
        ring.world.cuts = vec![Cut::Apart(others[4..].to_vec())];
        ring.run_for(4 * SECOND)?;
        assert!(version_after_restarts(&mut ring, &key, &[])? == version, "seed {seed}: the put is undone");
        ring.finish()?;
    }
    Ok(())
}

/// Three that missed the put are a quorum with the orderer, so either history may stand. One does, everywhere.
#[test]
fn a_reverted_orderer_and_a_quorum_of_laggards_leave_one_history() -> Checked {
    for seed in 1..=4 {
        let ((mut ring, key, _), others) = put_back(seed, 1, 3)?;
        ring.world.screen(others[3..].to_vec(), is!(Member(Accept(_))));
        assert!(ring.put(0, &key)?.is_ok(), "seed {seed}");
        ring.world.lift_snares();
        let version = version_after_restarts(&mut ring, &key, &[])?;
        for m in others {
            assert_eq!(ring.version(m, &key)?, version, "seed {seed}");
        }
        assert!(ring.put(1, &key)?.is_ok(), "seed {seed}");
    }
    Ok(())
}

#[test]
fn a_reverted_orderer_undoes_no_write_under_a_seal_that_it_forgot() -> Checked {
    for (seed, restarts) in (1..=36).zip([1, 2, 6].into_iter().cycle()) {
        let (mut ring, key, others) = with_a_key(seed, 7)?;
        let snapshot = with_a_key(seed, 7)?.0.world.into_snapshot(0).heard();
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

/// The disks are then those that a reverted orderer leaves, and the silent members never answer.
#[test]
fn a_power_cut_while_only_the_orderer_has_a_put_stops_no_range() -> Checked {
    for (seed, (replicas, dead)) in (1..=20).zip([(3, 0), (7, 0), (7, 1), (7, 2)].into_iter().cycle()) {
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

/// Machine 0 orders the key, and is put back to before a put that only the holder has besides. That one has restarted.
/// The orderer writes another key, and maybe this one, with the laggard before it hears the holder.
fn report_after_a_restart(seed: u64, rewrites_key: bool) -> Checked {
    let (mut ring, key, others) = with_a_key(seed, 3)?;
    let snapshot = with_a_key(seed, 3)?.0.world.into_snapshot(0).heard();
    let (holder, laggard) = (others[seed as usize % 2], others[1 - seed as usize % 2]);
    ring.world.screen([laggard], is!(Member(Accept(_))));
    assert!(ring.put(holder, &key)?.is_ok());
    let version = ring.version(holder, &key)?;
    ring.run_for(20 * MS)?;
    ring.world.lift_snares();
    ring.world.crash(holder);
    ring.world.screen([0], is!(Pulse(_)));
    ring.world.revert(snapshot, Clocks::GoBack);
    let other = ring.keys_of(0).nth(1).unwrap();
    for key in [&other; 40].into_iter().chain(rewrites_key.then_some(&key)) {
        assert!(ring.put(laggard, key)?.is_ok());
    }
    ring.world.start(holder);
    ring.run_for(15 * SECOND)?;
    ring.world.lift_snares();
    let status = ring.world.machines[holder].status().unwrap();
    assert_eq!(status.altered, 0, "seed {seed}: an honest member is named");
    if !rewrites_key {
        assert_eq!(ring.version(laggard, &key)?, version, "seed {seed}: the put is undone");
    }
    Ok(())
}

#[test]
fn a_restarted_members_report_saves_the_put_that_its_orderer_forgot() -> Checked {
    (1..=6).try_for_each(|seed| report_after_a_restart(seed, false))
}

#[test]
fn a_member_is_not_named_for_a_put_that_its_orderer_forgot_and_overwrote() -> Checked {
    (1..=6).try_for_each(|seed| report_after_a_restart(seed, true))
}
