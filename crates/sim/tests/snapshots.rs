//! A node goes back to a snapshot of its disk and memory. It is still the run that its seats name, so its votes
//! would count in full.

use ringkeep_core::wire::{RingTime, TimeCheck};
use ringkeep_core::{Message, Response};
use ringkeep_sim::{Checked, Clocks, Cut, MS, Plight, Ring, SECOND, Settings, Snapshot, Snared, is};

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
    // Postmarks may be lost.
    [true, false].into_iter().try_for_each(revert_beside_a_paused_laggard)
}

fn revert_beside_a_paused_laggard(has_postmarks: bool) -> Checked {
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
    if !has_postmarks {
        ring.world.screen([1, REVERTED], is!(Postmark(_)));
    }
    ring.world.resume(1);
    ring.await_snared(REVERTED)?;
    if !has_postmarks {
        ring.world.screen([1, REVERTED], is!(Postmark(_)));
    }
    let _unavailable = ring.get(1, &key)?;
    ring.world.lift_snares();
    finish_with_a_new_run(ring)
}

#[test]
fn a_reverted_node_whose_wall_clock_leaps_gives_out_no_version_twice() -> Checked {
    let (mut ring, key, snapshot) = ring_key_and_snapshot()?;
    for _ in 0..20 {
        assert!(ring.put(REVERTED, &key)?.is_ok());
    }
    ring.world.crash(REVERTED);
    ring.run_for(30 * SECOND)?;
    // Its peers have restarted, and so neither knows anything of its clock.
    for m in [0, 1] {
        ring.world.crash(m);
        ring.world.start(m);
    }
    ring.world.revert(snapshot, Clocks::WallLeaps);
    for _ in 0..5 {
        let _unknown = ring.put(REVERTED, &key)?;
    }
    finish_with_a_new_run(ring)
}

#[test]
fn wall_clocks_that_are_only_set_end_no_run_and_fail_no_request() -> Checked {
    let mut ring = Ring::formed(1, Settings { replicas: 7, ..Settings::default() }, 0..7)?;
    ring.start_clients(40);
    ring.forbid_failures(true);
    ring.run_for(5 * SECOND)?;
    let boots = |ring: &mut Ring| [0, 1, 2, 3].map(|m| ring.world.machines[m].status().unwrap().me.boot);
    let before = boots(&mut ring);
    (0..4).for_each(|m| ring.world.leap_wall_clock(m, 3_600 * SECOND));
    ring.run_for(5 * SECOND)?;
    assert_eq!(boots(&mut ring), before);
    ring.finish()
}

#[test]
fn a_step_of_the_wall_clock_beside_a_dead_minority_ends_no_run() -> Checked {
    for (replicas, step) in [(3, 3 * SECOND), (3, 3_600 * SECOND), (7, 5 * SECOND)] {
        let nodes = usize::from(replicas);
        let mut ring = Ring::formed(1, Settings { replicas, ..Settings::default() }, 0..nodes)?;
        let key = ring.keys_of(0).next().unwrap();
        ring.run_for(20 * SECOND)?;
        (nodes / 2 + 1..nodes).for_each(|m| ring.world.crash(m));
        ring.run_for(SECOND)?;
        ring.world.leap_wall_clock(1, step);
        ring.run_for(3 * SECOND)?;
        assert!(ring.put(0, &key)?.is_ok(), "{replicas} replicas, {step} microseconds");
        ring.finish()?;
    }
    Ok(())
}

#[test]
fn a_short_leap_gives_a_reverted_node_away() -> Checked {
    let (mut ring, key, snapshot) = ring_key_and_snapshot()?;
    ring.world.cuts = vec![Cut::Apart(vec![1])];
    assert!(ring.put(0, &key)?.is_ok());
    ring.world.crash(REVERTED);
    ring.run_for(3 * SECOND)?;
    ring.world.cuts = vec![Cut::Apart(vec![0])];
    ring.world.revert(snapshot, Clocks::WallLeaps);
    let _unavailable = ring.get(1, &key)?;
    finish_with_a_new_run(ring)
}

/// They share a hypervisor, which set both wall clocks as it restored them. The third node could tell, but is cut off.
#[test]
fn two_nodes_whose_clocks_leap_together_do_not_vouch_for_each_other() -> Checked {
    let (mut ring, ..) = ring_key_and_snapshot()?;
    let boots = |ring: &mut Ring| [1, 2].map(|m| ring.world.machines[m].status().unwrap().me.boot);
    let before = boots(&mut ring);
    ring.world.cuts = vec![Cut::Apart(vec![0])];
    [1, 2].into_iter().for_each(|m| ring.world.leap_wall_clock(m, 60 * SECOND));
    ring.run_for(2 * SECOND)?;
    assert!(boots(&mut ring).iter().all(|boot| !before.contains(boot)));
    ring.finish()
}

#[test]
fn a_run_that_ends_on_waking_leaves_none_of_its_inputs_to_the_next() -> Checked {
    let (mut ring, key, snapshot) = ring_key_and_snapshot()?;
    ring.run_for(20 * SECOND)?;
    assert!(ring.put(0, &key)?.is_ok());
    ring.run_for(5 * SECOND)?;
    ring.world.snare([REVERTED], is!(Pulse(_)));
    ring.world.revert(snapshot, Clocks::GoBack);
    ring.world.machines[REVERTED].stalled_until = ring.world.now + 20 * SECOND;
    assert!(ring.put(0, &key)?.is_ok());
    // The pulse that gives it away waits ahead of the word that its batch is synced.
    let pulses = ring.await_snared(REVERTED)?;
    ring.world.pause(REVERTED);
    ring.world.deliver(pulses);
    ring.run_for(25 * SECOND)?;
    ring.world.resume(REVERTED);
    finish_with_a_new_run(ring)
}

/// No pulse reaches it, so it stays the run that it was.
fn put_back_unnoticed(ring: &mut Ring, snapshot: Snapshot) {
    ring.world.screen([REVERTED], is!(Pulse(_)));
    ring.world.revert(snapshot.heard(), Clocks::GoBack);
}

#[test]
fn a_write_through_a_reverted_node_is_not_taken_for_one_that_it_forgot() -> Checked {
    for is_same_key in [true, false] {
        let story = || {
            let mut ring = Ring::formed(1, Settings::default(), 0..3)?;
            ring.run_for(40 * SECOND)?;
            Checked::Ok(ring)
        };
        let (mut ring, snapshot) = (story()?, story()?.world.into_snapshot(REVERTED));
        let [first, second] = [0, usize::from(!is_same_key)].map(|n| ring.keys_of(0).nth(n).unwrap());
        assert!(ring.put(REVERTED, &first)?.is_ok());
        let forgotten = ring.version(0, &first)?;
        put_back_unnoticed(&mut ring, snapshot);
        // One whose number is below the forgotten put's is dropped, and ends as unknown.
        let mut tries = 1;
        while ring.put(REVERTED, &second)?.is_err() {
            tries += 1;
            assert!(tries < 10, "its numbers never pass the forgotten one");
        }
        let version = ring.version(0, &second)?;
        assert!(version.is_some() && version != forgotten, "the put was not applied, or shares an ETag");
    }
    Ok(())
}

#[test]
#[should_panic(expected = "OutcomeUnknown")]
fn known_issue_a_write_through_a_reverted_node_ends_unknown() {
    let (mut ring, key, snapshot) = ring_key_and_snapshot().expect("the set-up failed");
    assert!((0..20).all(|_| ring.put(REVERTED, &key).is_ok_and(|answer| answer.is_ok())));
    put_back_unnoticed(&mut ring, snapshot);
    ring.put(REVERTED, &key).expect("a promise broke").unwrap();
}

/// The second time, the snapshot holds a round that has its tag and has yet to begin.
fn get_beside_forgotten_reports(reseeds: bool) -> Checked {
    for gets_before in [0, 2] {
        let story = || {
            let mut settings = Settings::default();
            settings.tuning.near = std::time::Duration::ZERO;
            let mut ring = Ring::formed(1, settings, 0..3)?;
            let key = ring.keys_of(0).next().unwrap();
            assert!(ring.put(0, &key)?.is_ok());
            ring.run_for(40 * SECOND)?;
            ring.world.snare([REVERTED], is!(Entry(Report(_))));
            for _ in 0..gets_before {
                ring.begin_get(REVERTED, &key);
                ring.run_for(MS / 10)?;
            }
            Checked::Ok((ring, key))
        };
        let ((mut ring, key), mut snapshot) = (story()?, story()?.0.world.into_snapshot(REVERTED));
        snapshot.reseeds = reseeds;
        ring.begin_get(REVERTED, &key);
        ring.run_for(200 * MS)?;
        let reports = ring.world.lift_snares();
        ring.world.deliver(reports.clone());
        assert!(ring.put(0, &key)?.is_ok());
        let version = ring.version(0, &key)?;

        put_back_unnoticed(&mut ring, snapshot);
        ring.world.snare([0, 1], is!(Member(Read(_))));
        let get = ring.begin_get(REVERTED, &key);
        ring.run_for(200 * MS)?;
        ring.watch(get);
        ring.world.deliver(reports);
        ring.world.lift_snares();
        ring.world.screen([REVERTED], is!(Pulse(_)));
        ring.run_for(3 * SECOND)?;
        let Some(Ok(Response::Value(record))) = ring.take_watched(get) else { panic!("the get failed") };
        assert_eq!(record.map(|record| record.version), version, "a get took an old reply");
    }
    Ok(())
}

#[test]
fn a_get_through_a_reverted_node_takes_no_reports_that_were_meant_for_one_that_it_forgot() -> Checked {
    get_beside_forgotten_reports(true)
}

/// The same get comes in the same microsecond of both histories, with the same random bytes.
#[test]
#[should_panic(expected = "a get took an old reply")]
fn stated_limit_a_reverted_node_whose_history_repeats_takes_an_old_reply() {
    get_beside_forgotten_reports(false).unwrap();
}

/// Its wall clock may be ahead by less than its questions are late, so the answers show it no lead.
#[test]
fn a_newcomer_that_takes_the_time_from_slow_answers_sends_no_postmark_from_the_future() -> Checked {
    let is_question = |it: &Message| matches!(it, Message::Time(TimeCheck::Ask { .. }));
    for seed in 0..24 {
        let mut ring = Ring::formed(seed, Settings { wall_clock_error: 0, ..Settings::default() }, 0..3)?;
        ring.run_for(10 * SECOND)?;
        ring.world.snare(0..3, is_question);
        ring.world.settings.wall_clock_error = 900 * MS;
        ring.join();
        ring.run_for(950 * MS)?;
        let late = ring.world.lift_snares();
        ring.world.screen(0..3, is_question);
        ring.world.deliver(late);
        for _ in 0..10 {
            ring.world.screen(0..3, is!(Postmark(_)));
            ring.run_for(100 * MS)?;
            let now = RingTime(ring.world.now);
            let is_early = |it: &Snared| matches!(it.message(), Message::Postmark(it) if it.is_after(now));
            assert!(!ring.world.lift_snares().iter().any(is_early), "seed {seed}");
            ring.world.screen(0..3, is_question);
        }
        ring.finish()?;
    }
    Ok(())
}

/// Two nodes restart behind a cut, and take their time from wall clocks that may be ahead. A third fellow is down.
/// But for their timeline, machine 1 then hears just what it would if it had been put back.
#[test]
fn neighbours_that_start_on_a_later_time_restart_no_sound_node() {
    let boots_differ = |seed| {
        let mut ring =
            Ring::formed(seed, Settings { wall_clock_error: 600 * SECOND, ..Settings::default() }, 0..5)?;
        ring.run_for(10 * SECOND)?;
        let boot = |ring: &mut Ring| ring.world.machines[1].status().unwrap().me.boot;
        let before = boot(&mut ring);
        (2..5).for_each(|m| ring.world.crash(m));
        ring.world.cuts = vec![Cut::Apart(vec![3, 4])];
        (3..5).for_each(|m| ring.world.start(m));
        ring.world.offer_seed(3, 4);
        ring.run_for(10 * SECOND)?;
        ring.world.cuts.clear();
        ring.world.offer_seed(3, 1);
        ring.run_for(10 * SECOND)?;
        Checked::Ok(boot(&mut ring) != before)
    };
    assert!(!(0..12).any(|seed| boots_differ(seed).expect("a promise broke")), "a sound node has restarted");
}
