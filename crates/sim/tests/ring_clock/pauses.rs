//! Machines whose clocks stand still, or that are put back with their memory.

use super::*;

#[test]
fn a_first_write_to_a_stranger_asks_nothing_whoever_has_died() -> Checked {
    for dead in 0..9 {
        let (mut ring, _) = ring(dead as u64, 0..9)?;
        ring.world.destroy(dead);
        ring.run_for(5 * SECOND)?;
        assert!(is_put_direct(&mut ring, (dead + 8) % 9, (dead + 3) % 9)?, "without {dead}");
    }
    Ok(())
}

fn write_at_a_frozen_machine(settings: &Settings) -> Checked {
    for seed in 0..12 {
        // The entry node's host may have most of the ring's nodes.
        let housemates = if seed % 3 == 0 { 7 } else { 0 };
        let (mut ring, key) = ring_with(seed, (0..6).chain(vec![ENTRY; housemates]), settings.clone())?;
        if seed % 2 == 0 {
            assert!(ring.put(ENTRY, &key)?.is_ok());
        }
        let frozen = ring.world.select(|machine| machine.host == ENTRY);
        frozen.iter().for_each(|&m| ring.world.freeze(m));
        let late = ring.begin_write(ENTRY, &key, true);
        ring.run_for(12 * SECOND)?;
        assert!(ring.put(ORDERER, &key)?.is_ok());
        let newer = ring.version(ORDERER, &key)?;
        frozen.iter().for_each(|&m| ring.world.resume(m));
        assert!(ring.wait_for(&[late])?[0].is_err(), "seed {seed}");
        ring.run_for(15 * SECOND)?;
        assert_eq!(ring.version(ORDERER, &key)?, newer, "seed {seed}");
        assert!(ring.put(ENTRY, &key)?.is_ok(), "seed {seed}");
        ring.finish()?;
    }
    Ok(())
}

#[test]
fn a_write_that_waited_at_a_frozen_machine_is_refused() -> Checked {
    [settings(), settings_with_lanes()].iter().try_for_each(write_at_a_frozen_machine)
}

/// Its time checks are slow. On odd seeds it is out of touch as it freezes, so its old ballot takes no write.
#[test]
fn a_thawed_orderer_that_wins_its_range_back_undoes_no_write() -> Checked {
    for seed in 1..=12 {
        let (ring, key) = ring(seed, 0..6)?;
        win_back_and_write(ring, &key, seed)?;
    }
    Ok(())
}

/// The answer to a poll that it has forgotten comes only now, and would bear out the time that it has gone back to.
#[test]
fn a_reverted_node_heeds_no_answer_to_a_forgotten_poll() -> Checked {
    let next_answer = |ring: &mut Ring, gateway| {
        ring.world.screen([gateway], is!(Postmark(_) | Pulse(_)));
        ring.world.snare([gateway], is!(Time(wire::TimeCheck::Tell { .. })));
        let mut held = ring.await_snared(gateway)?;
        held.retain(|it| matches!(it.message(), Message::Time(_)));
        Checked::Ok(held)
    };
    let nonce_of = |held: &[ringkeep_sim::Snared]| match held[0].message() {
        Message::Time(wire::TimeCheck::Tell { nonce, .. }) => *nonce,
        other => panic!("{other:?} is no answer"),
    };
    for seed in 0..4 {
        let story = || {
            let (mut ring, _) = ring(seed, 0..6)?;
            let gateway = add_gateway(&mut ring);
            ring.run_for(30 * SECOND).map(|()| (ring, gateway))
        };
        let (mut ring, gateway) = story()?;
        let forgotten = next_answer(&mut ring, gateway)?;
        ring.world.revert(story()?.0.world.into_snapshot(gateway).heard(), Clocks::GoBack);
        let poll = nonce_of(&next_answer(&mut ring, gateway)?);
        ring.world.deliver(forgotten);
        // A poll that has had no answer goes on to other peers.
        assert_eq!(nonce_of(&next_answer(&mut ring, gateway)?), poll, "seed {seed}");
    }
    Ok(())
}

/// The put stands for one that its socket held in the snapshot. The driver ends the run once time is seen to be missed.
#[test]
fn a_gateway_that_is_put_back_begins_no_write_before_it_has_checked_its_clock() -> Checked {
    for seed in 0..4 {
        let story = || -> Checked<(Ring, String, usize)> {
            let (mut ring, key) = ring(seed, 0..6)?;
            let gateway = add_gateway(&mut ring);
            ring.run_for(20 * SECOND)?;
            assert!(ring.put(gateway, &key)?.is_ok());
            Ok((ring, key, gateway))
        };
        let (mut ring, key, gateway) = story()?;
        let before = ring.version(ORDERER, &key)?;
        ring.run_for(2 * SECOND)?;
        ring.world.revert(story()?.0.world.into_snapshot(gateway), Clocks::GoBack);
        ring.world.screen([gateway], is!(Time(_)));
        ring.begin_write(gateway, &key, true);
        ring.run_for(3 * SECOND)?;
        assert_eq!(ring.version(ORDERER, &key)?, before, "seed {seed}");
        ring.world.lift_snares();
    }
    Ok(())
}

/// Only the orderer and the next two hosts run on, or the next one.
#[test]
fn two_hosts_show_a_pause_of_all_the_others() -> Checked {
    for seed in 0..36 {
        let (mut ring, key) = ring(seed, 0..12)?;
        let rest = if seed < 24 { 5..12 } else { 4..12 };
        let frozen: Vec<usize> = [add_gateway(&mut ring), 0, 1].into_iter().chain(rest).collect();
        ring.run_for(10 * SECOND)?;
        freeze_with_a_put(&mut ring, &frozen, &key)?;
        ring.run_for(15 * SECOND)?;
        assert!(ring.version(ORDERER, &key)?.is_none(), "seed {seed}");
        ring.run_for(20 * SECOND)?;
        assert!(is_put_direct(&mut ring, frozen[0], ORDERER)?, "seed {seed}");
    }
    Ok(())
}

/// Their checks are lost during the pause, so neither knows that another host has its time.
#[test]
fn members_that_ran_ask_each_other_before_they_step_back() -> Checked {
    for seed in 0..8 {
        let (mut ring, key) = ring(seed, 0..24)?;
        let frozen: Vec<usize> = [add_gateway(&mut ring), 0, 1].into_iter().chain(4..24).collect();
        ring.run_for(10 * SECOND)?;
        ring.world.screen([ORDERER, ORDERER + 1], is!(Time(_)));
        freeze_with_a_put(&mut ring, &frozen, &key)?;
        ring.world.lift_snares();
        ring.run_for(15 * SECOND)?;
        assert!(ring.version(ORDERER, &key)?.is_none(), "seed {seed}");
    }
    Ok(())
}

/// As above. A step back would cost them their proof, and their range the writes that are under way.
#[test]
fn members_that_ran_refuse_no_write_as_the_rest_thaw() -> Checked {
    for seed in 0..8 {
        let (mut ring, key) = ring(seed, 0..24)?;
        let frozen: Vec<usize> = [add_gateway(&mut ring), 0, 1].into_iter().chain(4..24).collect();
        ring.run_for(10 * SECOND)?;
        ring.world.screen([ORDERER, ORDERER + 1], is!(Time(_)));
        freeze_with_a_put(&mut ring, &frozen, &key)?;
        ring.world.lift_snares();
        for _ in 0..14 {
            assert_eq!(ring.put(ORDERER, &key)?.err(), None, "seed {seed}");
            ring.run_for(300 * MS)?;
        }
    }
    Ok(())
}

/// That looks like one clock that leaps. No range has a quorum meanwhile, so nothing newer can be saved.
#[test]
fn a_pause_of_all_hosts_but_one_saves_no_write_to_undo() -> Checked {
    let (mut ring, key) = ring(1, 0..6)?;
    let frozen = ring.world.select(|machine| machine.host != ORDERER);
    frozen.iter().for_each(|&m| ring.world.freeze(m));
    assert!(ring.put(ORDERER, &key)?.is_err());
    ring.run_for(10 * SECOND)?;
    frozen.iter().for_each(|&m| ring.world.resume(m));
    ring.run_for(20 * SECOND)?;
    assert!(ring.put(ORDERER, &key)?.is_ok());
    ring.finish()
}

/// On odd seeds the put waits at a gateway, whose own wall clock shows nothing. On some it has been sent once already.
#[test]
fn a_ring_that_wakes_with_leapt_wall_clocks_begins_no_write_from_before() -> Checked {
    for seed in 0..12 {
        let (mut ring, key) = ring(seed, 0..6)?;
        let gateway = add_gateway(&mut ring);
        let entry = [ENTRY, gateway, ORDERER, gateway][seed as usize % 4];
        ring.run_for(10 * SECOND)?;
        if seed % 3 == 0 && entry != ORDERER {
            ring.world.screen([ORDERER], is!(Orderer(Submit(_))));
            ring.begin_write(entry, &key, true);
            ring.run_for(MS)?;
        }
        (0..=gateway).for_each(|m| ring.world.freeze(m));
        ring.begin_write(entry, &key, true);
        ring.run_for(15 * SECOND)?;
        ring.world.lift_snares();
        (0..6).for_each(|m| ring.world.leap_wall_clock(m, 15 * SECOND));
        (0..=gateway).for_each(|m| ring.world.resume(m));
        ring.run_for(15 * SECOND)?;
        assert_eq!(ring.version(ORDERER, &key)?, None, "seed {seed}");
        assert_eq!(ring.put(entry, &key)?.err(), None, "seed {seed}");
    }
    Ok(())
}

/// No clock shows this pause.
#[test]
#[should_panic(expected = "a late write undid a newer one")]
fn stated_limit_a_write_that_is_paused_with_its_whole_quorum_begins_late() {
    let (mut ring, key) = ring(0, 0..6).unwrap();
    (0..6).for_each(|m| ring.world.freeze(m));
    ring.begin_write(ENTRY, &key, true);
    ring.run_for(15 * SECOND).unwrap();
    (0..6).for_each(|m| ring.world.resume(m));
    let Ok(ringkeep_core::Response::Written(newer)) = ring.put(ORDERER, &key).unwrap() else { return };
    ring.run_for(SECOND).unwrap();
    assert_eq!(ring.version(ORDERER, &key).unwrap(), newer.version, "a late write undid a newer one");
}

/// The node that ran is ahead of the rest as they wake. It takes a put, and is paused for longer than its deadline.
fn pause_as_the_rest_wake(first_pause: u64) -> Checked {
    pause_twice(settings(), first_pause, 12 * SECOND)
}

fn pause_twice(settings: Settings, first_pause: u64, second_pause: u64) -> Checked {
    pause_hosts_in_turn(settings, 0, |ring, _| ring.run_for(first_pause), second_pause)
}

/// The entry node's host has `housemates`, unless it is a gateway's. `first_pause` is given the nodes that are not frozen.
fn pause_hosts_in_turn(
    settings: Settings,
    housemates: usize,
    first_pause: impl Fn(&mut Ring, &[usize]) -> Checked,
    second_pause: u64,
) -> Checked {
    for seed in 0..16 {
        let (mut ring, key) = ring_with(seed, (0..6).chain(vec![ENTRY; housemates]), settings.clone())?;
        let gateway = add_gateway(&mut ring);
        let entry = [ENTRY, gateway][seed as usize % 2];
        ring.run_for(10 * SECOND)?;
        assert!(ring.put(entry, &key)?.is_ok());
        let host = ring.world.machines[entry].host;
        let (own, rest) = (ring.world.select(|it| it.host == host), ring.world.select(|it| it.host != host));
        rest.iter().for_each(|&m| ring.world.freeze(m));
        first_pause(&mut ring, &own)?;
        rest.iter().for_each(|&m| ring.world.resume(m));
        ring.run_for(seed / 2 * 30 * MS)?;
        own.iter().for_each(|&m| ring.world.freeze(m));
        ring.begin_write(entry, &key, true);
        ring.run_for(second_pause)?;
        assert!(ring.put(ORDERER, &key)?.is_ok());
        let newer = ring.version(ORDERER, &key)?;
        own.iter().for_each(|&m| ring.world.resume(m));
        ring.run_for(20 * SECOND)?;
        assert_eq!(ring.version(ORDERER, &key)?, newer, "a late write undid a newer one, on seed {seed}");
        assert_eq!(ring.put(entry, &key)?.err(), None, "seed {seed}");
    }
    Ok(())
}

#[test]
fn a_short_pause_of_the_rest_hides_no_part_of_an_entry_nodes() -> Checked {
    [3, 4, 5, 6].into_iter().try_for_each(|seconds| pause_as_the_rest_wake(seconds * SECOND))
}

#[test]
fn an_entry_nodes_pause_that_is_as_long_as_that_of_the_rest_begins_no_write_late() -> Checked {
    [10, 12, 14].into_iter().try_for_each(|seconds| pause_as_the_rest_wake(seconds * SECOND))
}

/// The deadline is the Redis port's.
#[test]
fn two_equal_pauses_just_past_a_short_deadline_begin_no_write_late() -> Checked {
    [4300, 5000, 6000, 7000]
        .into_iter()
        .try_for_each(|pause| pause_twice(with_deadline(4000), pause * MS, pause * MS + 300 * MS))
}

fn with_deadline(millis: u64) -> Settings {
    Settings { deadline: std::time::Duration::from_millis(millis), ..settings() }
}

/// The deadline is as short as the time that the Redis port gives a write to begin.
#[test]
fn two_equal_pauses_too_short_for_a_question_to_be_missed_begin_no_write_late() -> Checked {
    pause_twice(with_deadline(3100), 3200 * MS, 3300 * MS)
}

/// Every node sees what it would if the write had been sent as the process woke, and nothing had been frozen.
#[test]
fn two_equal_pauses_begin_no_write_late_though_its_process_was_stopped_in_the_first() -> Checked {
    let first_pause = |ring: &mut Ring, own: &[usize]| {
        own.iter().for_each(|&m| ring.world.pause(m));
        ring.run_for(12 * SECOND)?;
        own.iter().for_each(|&m| ring.world.resume(m));
        Ok(())
    };
    pause_hosts_in_turn(settings(), 0, first_pause, 12 * SECOND)
}

#[test]
fn nodes_of_one_host_that_agree_hide_no_pause_of_the_rest() -> Checked {
    let first_pause = |ring: &mut Ring, own: &[usize]| {
        let keys =
            Vec::from_iter(own.iter().filter(|_| own.len() > 1).map(|&m| ring.keys_of(m).next().unwrap()));
        (0..15).try_for_each(|_| {
            keys.iter().for_each(|key| _ = ring.begin_write(ENTRY, key, true));
            ring.run_for(300 * MS)
        })
    };
    pause_hosts_in_turn(with_deadline(4000), 2, first_pause, 4700 * MS)
}

/// Members, housemates and a gateway, each after a silence.
#[test]
fn an_idle_ring_refuses_no_write_however_short_its_deadline() -> Checked {
    for (seed, deadline) in (0..).zip([1000, 2000, 3100, 4000]) {
        let (mut ring, key) = ring_with(seed, [0, 0, 0, 1, 2, 3], with_deadline(deadline))?;
        let gateway = add_gateway(&mut ring);
        ring.run_for(10 * SECOND)?;
        for entry in (0..=gateway).cycle().take(70) {
            ring.run_for(4130 * MS)?;
            assert_eq!(ring.put(entry, &key)?.err(), None, "through {entry}, with {deadline} ms");
        }
    }
    Ok(())
}

/// No member tells the gateway who orders the key.
#[test]
fn a_write_that_is_known_to_be_late_waits_for_no_orderer() -> Checked {
    let (mut ring, key) = ring_with(0, 0..6, Settings { latency: Latency::Flat(MS), ..settings() })?;
    let gateway = add_gateway(&mut ring);
    ring.run_for(10 * SECOND)?;
    ring.world.screen([gateway], is!(Entry(_)));
    ring.world.screen(0..6, is!(Orderer(Submit(_))));
    ring.world.freeze(gateway);
    let late = ring.begin_write(gateway, &key, true);
    ring.run_for(15 * SECOND)?;
    ring.world.resume(gateway);
    let woke_at = ring.world.now;
    let answer = ring.wait_for(&[late])?.remove(0);
    assert!(matches!(answer, Err(Failure::Overdue | Failure::Unavailable)), "{answer:?}");
    assert!(ring.world.now - woke_at < 5 * SECOND, "it was held for its whole deadline");
    Ok(())
}
