//! Nodes that start take up a time, which may have stood still.

use std::collections::VecDeque;
use std::time::Duration;

use super::*;

#[test]
fn a_write_that_waited_before_a_clock_was_set_is_refused() -> Checked {
    for seed in 0..24 {
        let (mut ring, key) = ring(seed, 0..6)?;
        let gateway = add_gateway(&mut ring);
        ring.world.screen([gateway], is!(Time(_)));
        ring.run_for(3 * SECOND)?;
        ring.world.lift_snares();
        freeze_with_a_put(&mut ring, &[gateway], &key)?;
        ring.run_for(15 * SECOND)?;
        assert!(ring.version(ORDERER, &key)?.is_none() && ring.put(gateway, &key)?.is_ok(), "seed {seed}");
    }
    Ok(())
}

/// The machines restart behind a cut. On some seeds their wall clocks are ahead of the ring's by more than the pause.
fn restart_and_pause_behind_a_cut(side: &[usize]) -> Checked {
    for seed in 0..24 {
        let (mut ring, key) = ring(seed, 0..6)?;
        side.iter().for_each(|&m| ring.world.crash(m));
        ring.world.cuts.push(Cut::Apart(side.to_vec()));
        side.iter().for_each(|&m| ring.world.start(m));
        ring.run_for(if seed % 4 == 0 { MS } else { 10 * SECOND })?;
        side.iter().for_each(|&m| ring.world.freeze(m));
        ring.begin_write(ENTRY, &key, true);
        ring.run_for(15 * SECOND)?;
        assert!(ring.put(ORDERER, &key)?.is_ok());
        let newer = ring.version(ORDERER, &key)?;
        ring.world.cuts.clear();
        side.iter().for_each(|&m| ring.world.resume(m));
        ring.run_for(20 * SECOND)?;
        assert_eq!(ring.version(ORDERER, &key)?, newer, "a write began after its deadline, on seed {seed}");
        assert_eq!(ring.put(ENTRY, &key)?.err(), None, "seed {seed}");
    }
    Ok(())
}

#[test]
fn a_restarted_member_dates_no_write_by_its_wall_clock() -> Checked {
    restart_and_pause_behind_a_cut(&[ENTRY])
}

#[test]
fn a_side_of_a_cut_that_restarts_whole_begins_no_write_from_before_its_pause() -> Checked {
    restart_and_pause_behind_a_cut(&[ENTRY, ENTRY + 1])
}

/// A put waits at a frozen node while a newer one is saved. All other nodes restart, before that or as it wakes.
fn restart_around_a_pause(is_before: bool) -> Checked {
    for seed in 0..12 {
        let (mut ring, key) = ring(seed, 0..6)?;
        let entry = if is_before && seed % 2 == 0 { add_gateway(&mut ring) } else { ENTRY };
        let others = Vec::from_iter((0..6).filter(|m| *m != entry));
        ring.run_for(10 * SECOND)?;
        ring.world.freeze(entry);
        ring.begin_write(entry, &key, true);
        if is_before {
            others.iter().for_each(|&m| ring.world.crash(m));
            others.iter().for_each(|&m| ring.world.start(m));
        }
        ring.run_for(20 * SECOND)?;
        assert_eq!(ring.put(ORDERER, &key)?.err(), None, "seed {seed}");
        let newer = ring.version(ORDERER, &key)?;
        if !is_before {
            others.iter().for_each(|&m| ring.world.crash(m));
            ring.world.screen([entry], is!(Time(_)));
        }
        ring.world.resume(entry);
        ring.run_for(300 * MS)?;
        ring.world.lift_snares();
        for &m in others.iter().filter(|_| !is_before) {
            ring.world.start(m);
            ring.run_for(300 * MS)?;
        }
        ring.run_for(20 * SECOND)?;
        assert_eq!(ring.version(ORDERER, &key)?, newer, "seed {seed}");
        assert_eq!(ring.put(entry, &key)?.err(), None, "seed {seed}");
    }
    Ok(())
}

#[test]
fn members_that_restart_and_take_a_thawed_nodes_time_begin_none_of_its_writes() -> Checked {
    restart_around_a_pause(false)
}

#[test]
fn a_ring_that_sets_its_time_anew_begins_no_write_of_the_old_time() -> Checked {
    restart_around_a_pause(true)
}

/// The members take up the time of the machine that was paused first, and the put arrived later than that.
fn pause_one_after_the_other(apart: u64, start_gap: u64, in_between: impl Fn(&mut Ring)) -> Checked {
    for seed in 0..8 {
        let (mut ring, key) = ring(seed, 0..6)?;
        let gateway = add_gateway(&mut ring);
        ring.run_for(10 * SECOND)?;
        ring.world.freeze(ENTRY);
        in_between(&mut ring);
        ring.run_for(apart)?;
        ring.world.freeze(gateway);
        ring.begin_write(gateway, &key, true);
        ring.run_for(14 * SECOND)?;
        assert!(ring.put(ORDERER, &key)?.is_ok());
        (1..6).for_each(|m| ring.world.crash(m));
        ring.world.cuts.clear();
        ring.world.screen([ENTRY, gateway], is!(Time(_)));
        ring.world.resume(ENTRY);
        ring.run_for(300 * MS)?;
        ring.world.lift_snares();
        for m in 1..6 {
            ring.world.start(m);
            ring.run_for(start_gap)?;
        }
        ring.run_for(apart - 5 * SECOND)?;
        ring.world.resume(gateway);
        ring.run_for(20 * SECOND)?;
        assert_eq!(ring.put(gateway, &key)?.err(), None, "seed {seed}");
    }
    Ok(())
}

#[test]
fn a_second_paused_machines_write_outlives_no_break() -> Checked {
    pause_one_after_the_other(12 * SECOND, 0, |_| ())
}

/// The gateway knows of a break that the ring then forgets, and the wall clocks are set back to before it.
#[test]
fn a_forgotten_break_stands_for_no_later_one() -> Checked {
    pause_one_after_the_other(80 * SECOND, SECOND, |ring| {
        ring.world.cuts.push(Cut::Apart(vec![ENTRY]));
        (3..5).for_each(|m| ring.world.crash(m));
        (3..5).for_each(|m| ring.world.start(m));
        ring.world.settings.wall_clock_error = 0;
        ring.world.set_wall_clock(ENTRY, 0);
    })
}

#[test]
fn an_entry_node_that_has_missed_a_break_hears_of_it_with_its_first_refusal() -> Checked {
    let (mut ring, key) = ring(0, 0..6)?;
    let gateway = add_gateway(&mut ring);
    ring.run_for(10 * SECOND)?;
    ring.world.screen([gateway], is!(Time(_)));
    (ORDERER..ORDERER + 2).for_each(|m| ring.world.crash(m));
    (ORDERER..ORDERER + 2).for_each(|m| ring.world.start(m));
    ring.run_for(10 * SECOND)?;
    ring.world.lift_snares();
    ring.world.screen([gateway], is!(Time(wire::TimeCheck::Tell { nonce: 1.., .. })));
    assert!(ring.put(gateway, &key)?.is_err());
    ring.run_for(SECOND)?;
    assert_eq!(ring.put(gateway, &key)?.err(), None);
    Ok(())
}

/// All members restart, or most. The gateway is idle meanwhile.
#[test]
fn a_gateway_serves_fresh_writes_once_the_restarted_members_do() -> Checked {
    for seed in 0..48 {
        let settings = Settings { latency: Latency::Flat(MS), ..settings() };
        let (mut ring, key) = ring_with(seed, 0..3, settings)?;
        let gateway = add_gateway(&mut ring);
        ring.run_for(10 * SECOND)?;
        let restarted = seed as usize % 2..3;
        restarted.clone().for_each(|m| ring.world.crash(m));
        ring.run_for([0, 300 * MS, 2 * SECOND, 20 * SECOND][seed as usize / 2 % 4])?;
        restarted.for_each(|m| ring.world.start(m));
        while ring.put(ORDERER, &key)?.is_err() {
            ring.run_for(20 * MS)?;
        }
        assert_eq!(ring.put(gateway, &key)?.err(), None, "seed {seed}");
    }
    Ok(())
}

#[test]
fn a_stopped_ring_can_be_started_one_ready_node_after_another() -> Checked {
    for seed in 0..4 {
        let (mut ring, key) = ring(seed, 0..6)?;
        (0..6).for_each(|m| ring.world.crash(m));
        for m in 0..6 {
            ring.world.start(m);
            ring.run_for(6 * SECOND)?;
            assert!(ring.world.machines[..=m].iter().all(|it| it.is_ready()), "seed {seed}, after {m}");
        }
        assert_eq!(ring.put(ENTRY, &key)?.err(), None, "seed {seed}");
    }
    Ok(())
}

/// Two members restart onto the time of a third, which was paused. A gateway that ran on hears of their break, and is
/// paused for as long with a put in hand, before it has told them its later time.
#[test]
fn a_node_that_is_paused_ahead_of_a_broken_time_begins_no_write_late() -> Checked {
    for seed in 0..4 {
        let (mut ring, key) = ring(seed, 0..3)?;
        let gateway = add_gateway(&mut ring);
        ring.run_for(10 * SECOND)?;
        assert!(ring.put(gateway, &key)?.is_ok());
        ring.world.freeze(0);
        ring.run_for(15 * SECOND)?;
        (1..3).for_each(|m| ring.world.crash(m));
        ring.world.pause(gateway);
        ring.world.screen([0], is!(Time(_)));
        ring.world.resume(0);
        ring.run_for(300 * MS)?;
        ring.world.lift_snares();
        (1..3).for_each(|m| ring.world.start(m));
        ring.run_for(3 * SECOND)?;
        ring.world.screen(0..3, is!(Time(wire::TimeCheck::Ask { standing: Some(_), .. })));
        ring.world.resume(gateway);
        ring.begin_write(gateway, &key, true);
        ring.run_for(SECOND)?;
        ring.world.freeze(gateway);
        ring.run_for(200 * MS)?;
        ring.world.lift_snares();
        freeze_with_a_put(&mut ring, &[gateway], &key)?;
        ring.run_for(20 * SECOND)?;
        assert_eq!(ring.put(gateway, &key)?.err(), None, "seed {seed}");
    }
    Ok(())
}

/// Four members of seven save a newer put. One is then wiped and three restart, onto the time of the three that were paused.
/// The deadline is short, so that those keep their seats.
fn wipe_one_and_restart_three(while_they_start: fn(&mut Ring) -> Checked) -> Checked {
    for seed in 0..7 {
        let deadline = Duration::from_secs(3);
        let settings = Settings { replicas: 7, deadline, latency: Latency::Flat(MS), ..settings() };
        let (mut ring, key) = ring_with(seed, 0..7, settings)?;
        let gateway = add_gateway(&mut ring);
        ring.run_for(10 * SECOND)?;
        assert!(ring.put(gateway, &key)?.is_ok());
        let members = Vec::from_iter((0..7).map(|m| (m + seed as usize) % 7));
        let (paused, wiped, kept) = (&members[..3], members[3], &members[4..]);
        // What was sent to them would tell the time as they woke.
        ring.world.cuts.push(Cut::Apart(paused.to_vec()));
        paused.iter().chain([&gateway]).for_each(|&m| ring.world.freeze(m));
        ring.begin_write(gateway, &key, true);
        ring.run_for(4100 * MS)?;
        assert!(ring.put(wiped, &key)?.is_ok());
        let newer = ring.version(wiped, &key)?;
        kept.iter().for_each(|&m| ring.world.crash(m));
        ring.world.replace_disk(wiped, Default::default());
        ring.run_for(50 * MS)?;
        ring.world.cuts.clear();
        paused.iter().for_each(|&m| ring.world.resume(m));
        ring.world.screen([wiped], is!(Member(_) | Election(_) | Pulse(_) | Entry(_)));
        ring.world.start(wiped);
        ring.world.offer_seed(wiped, paused[0]);
        ring.run_for(400 * MS)?;
        kept.iter().for_each(|&m| ring.world.start(m));
        while_they_start(&mut ring)?;
        ring.world.screen([gateway], is!(Time(_) | Postmark(_)));
        ring.world.resume(gateway);
        ring.run_for(MS)?;
        ring.world.lift_snares();
        ring.run_for(20 * SECOND)?;
        assert_eq!(ring.version(kept[0], &key)?, newer, "a late write undid a newer one, on seed {seed}");
        assert_eq!(ring.put(gateway, &key)?.err(), None, "seed {seed}");
    }
    Ok(())
}

#[test]
fn a_wiped_member_vouches_for_no_time() -> Checked {
    wipe_one_and_restart_three(|ring| ring.run_for(900 * MS))
}

/// Only word of the time is lost, so the range could seat the wiped member again before any clock is proven.
#[test]
fn a_wiped_member_is_not_seated_again_before_the_time_is_broken() -> Checked {
    wipe_one_and_restart_three(|ring| {
        ring.world.lift_snares();
        ring.world.screen(0..7, is!(Time(_)));
        ring.run_for(1500 * MS)?;
        ring.world.lift_snares();
        ring.run_for(100 * MS)
    })
}

/// The orderer restarts, and its clock is set to a time that has passed, as what it is sent is held up: all of it, or only
/// the time. A put reaches a gateway that is frozen from then on, and can't reach the members until after its deadline.
fn restart_behind_a_delay(delay: u64, frozen_for: u64) -> Checked {
    const STEP: u64 = 100 * MS;
    for seed in 0..12 {
        let (mut ring, key) = ring(seed, 0..3)?;
        let gateway = add_gateway(&mut ring);
        ring.run_for(10 * SECOND)?;
        assert!(ring.put(gateway, &key)?.is_ok());
        ring.world.crash(ORDERER);
        ring.world.start(ORDERER);
        let sent_at = ring.world.now + seed / 2 * 2 * SECOND;
        let mut on_the_way = VecDeque::from(vec![Vec::new(); (delay / STEP) as usize]);
        while ring.world.now < sent_at + 15 * SECOND {
            let now = ring.world.now;
            if now == sent_at {
                ring.world.freeze(gateway);
                ring.begin_write(gateway, &key, true);
            } else if now == sent_at + frozen_for {
                ring.world.resume(gateway);
            }
            let is_write = is!(Orderer(Submit(_)));
            let is_lost = move |it: &Message| now < sent_at + 11 * SECOND && is_write(it);
            ring.world.screen(0..3, is_lost);
            // So it can't find out that it has missed time.
            ring.world.screen([gateway], is!(Time(_) if frozen_for == delay));
            ring.world.screen([ORDERER], move |it| seed % 2 == 0 || matches!(it, Message::Time(_)));
            ring.run_for(STEP)?;
            let held = ring.world.lift_snares().into_iter();
            on_the_way.push_back(held.filter(|it| it.to == ORDERER && !is_lost(it.message())).collect());
            ring.world.deliver(on_the_way.pop_front().unwrap());
        }
        ring.run_for(20 * SECOND)?;
        assert_eq!(ring.put(gateway, &key)?.err(), None, "seed {seed}");
    }
    Ok(())
}

#[test]
fn a_clock_that_is_set_by_delayed_answers_begins_no_write_late() -> Checked {
    for delay in [900 * MS, 3 * SECOND] {
        restart_behind_a_delay(delay, delay)?;
        restart_behind_a_delay(delay, 11_100 * MS)?;
    }
    Ok(())
}

/// Puts a member back to its disk from before `meanwhile`, under puts of one of its keys. None may be refused.
fn restore_under_puts(meanwhile: fn(&mut Ring) -> Checked) -> Checked {
    for (seed, round_trip) in (0..8).zip([MS, 30 * MS].into_iter().cycle()) {
        let (mut ring, _) =
            ring_with(seed, 0..7, Settings { latency: Latency::Flat(round_trip), ..settings() })?;
        let (restored, old_disk) = (3, ring.world.machines[3].disk.copy());
        let key = ring.keys_of(restored).next().unwrap();
        meanwhile(&mut ring)?;
        assert!(ring.put(ENTRY, &key)?.is_ok());
        ring.run_for(10 * SECOND)?;
        ring.world.crash(restored);
        ring.world.replace_disk(restored, old_disk);
        ring.world.start(restored);
        for step in 0..600 {
            let (began, put) = (ring.world.now, ring.put(ENTRY, &key)?);
            assert!(matches!(put, Ok(_) | Err(Failure::OutcomeUnknown)), "seed {seed}, put {step}: {put:?}");
            assert!(
                ring.world.now - began < 2 * SECOND,
                "seed {seed}, put {step}: {}",
                ring.world.now - began
            );
            ring.run_for(10 * MS)?;
        }
    }
    Ok(())
}

#[test]
fn an_old_disk_that_names_dead_members_voids_no_write() -> Checked {
    restore_under_puts(|ring| {
        (1..3).try_for_each(|gone| {
            ring.world.destroy(gone);
            ring.run_for(30 * SECOND)
        })
    })
}

#[test]
fn an_old_disk_that_names_its_fellows_forgotten_runs_voids_no_write() -> Checked {
    restore_under_puts(|ring| {
        [4, 5].into_iter().try_for_each(|fellow| {
            ring.world.crash(fellow);
            ring.world.start(fellow);
            ring.run_for(30 * SECOND)
        })
    })
}

/// Whether any node has told the entry node of a break since the snares were last lifted. It then hears the time again.
fn is_time_broken(ring: &mut Ring) -> Checked<bool> {
    ring.world.lift_snares();
    let is_break = is!(Time(wire::TimeCheck::Tell { timeline: Some(it), .. }) if it.ranks().next().is_some());
    ring.world.screen([ENTRY], is_break);
    ring.run_for(10 * SECOND)?;
    Ok(!ring.world.lift_snares().is_empty())
}

/// The other members of one of its ranges are gone for good, and it hears of their successors only after three seconds.
#[test]
fn a_blank_member_waits_to_hear_of_a_newer_roster_before_it_breaks_the_time() -> Checked {
    for seed in 0..4 {
        let (mut ring, _) = ring_with(seed, 0..7, Settings { latency: Latency::Flat(MS), ..settings() })?;
        let (restored, old_disk) = (3, ring.world.machines[3].disk.copy());
        ring.world.crash(restored);
        ring.world.start(restored);
        for gone in 1..3 {
            ring.run_for(30 * SECOND)?;
            ring.world.destroy(gone);
        }
        ring.run_for(90 * SECOND)?;
        ring.world.crash(restored);
        ring.world.replace_disk(restored, old_disk);
        ring.world.screen([restored], is!(Member(_) | Election(_) | Entry(_)));
        ring.world.start(restored);
        ring.run_for(3 * SECOND)?;
        assert!(!is_time_broken(&mut ring)?, "seed {seed}");
    }
    Ok(())
}

/// The orderer has restarted and been vouched for. Its polls are slow, as one member ignores them. During one it wins its
/// range back, with a promise from a fellow that has yet to learn the time.
#[test]
fn a_doubt_that_comes_during_a_poll_waits_for_the_next() -> Checked {
    for seed in 0..8 {
        let settings = Settings { replicas: 7, latency: Latency::Flat(MS), ..settings() };
        let (mut ring, _) = ring_with(seed, 0..7, settings)?;
        let (timeless, deaf) = (ORDERER + 1, ORDERER + 2);
        let screen_time = |ring: &mut Ring| {
            ring.world.screen([timeless], is!(Time(wire::TimeCheck::Tell { .. })));
            ring.world.screen([deaf], is!(Time(wire::TimeCheck::Ask { .. })));
        };
        [ORDERER, timeless].into_iter().for_each(|m| ring.world.crash(m));
        [ORDERER, timeless].into_iter().for_each(|m| ring.world.start(m));
        screen_time(&mut ring);
        ring.world.screen([ORDERER], is!(Orderer(Reply { reply: Promised { .. }, .. })));
        ring.run_for(2 * SECOND + seed * 100 * MS)?;
        let mut promises = ring.world.lift_snares();
        promises.retain(|it| matches!(it.message(), Message::Orderer(_)));
        promises
            .sort_by_key(|it| !is!(Orderer(Reply { reply: Promised { time: None, .. }, .. }))(it.message()));
        screen_time(&mut ring);
        ring.world.deliver(promises);
        ring.run_for(2 * SECOND)?;
        ring.world.crash(timeless);
        assert!(!is_time_broken(&mut ring)?, "seed {seed}");
    }
    Ok(())
}

/// Two newcomers would be a majority that had saved no write, and would vouch for any time.
#[test]
fn a_range_moves_onto_newcomers_only_once_they_know_of_its_break() -> Checked {
    for seed in 0..4 {
        let (mut ring, key) = ring(seed, 0..3)?;
        (1..3).for_each(|m| ring.world.crash(m));
        (1..3).for_each(|m| ring.world.start(m));
        ring.run_for(5 * SECOND)?;
        let after = ring.world.machines[ORDERER].id().next();
        let newcomers = [ring.join_at(after, 3), ring.join_at(after.next(), 4)];
        ring.world.screen(newcomers, is!(Time(_)));
        let seated_after = |ring: &mut Ring, time| {
            ring.run_for(time)?;
            let members = ring.range_at(ORDERER, &key).unwrap().members;
            let is_seated = |m: &&usize| members.iter().any(|it| it.id() == ring.world.machines[**m].id());
            Checked::Ok(newcomers.iter().filter(is_seated).count())
        };
        assert!(seated_after(&mut ring, 25 * SECOND)? < 2, "seed {seed}");
        ring.world.lift_snares();
        assert_eq!(seated_after(&mut ring, 5 * SECOND)?, 2, "seed {seed}");
        ring.finish()?;
    }
    Ok(())
}

/// The orderer's part of the table changes as its own lane takes a write. That may be a restart, so the date must name an
/// epoch. Members send no route to a node that has guessed their orderer, and a lane can't see its node's rosters.
#[test]
fn a_lanes_write_that_must_name_an_epoch_asks_for_the_route() -> Checked {
    for seed in 0..8 {
        let (mut ring, key) =
            ring_with(seed, 0..8, Settings { latency: Latency::Flat(MS), ..settings_with_lanes() })?;
        ring.world.pause(ORDERER);
        // It shares the orderer's host, and so changes none of its seats.
        ring.join_at(ring.world.machines[ORDERER].id().next(), ORDERER);
        ring.run_for((1 + seed) * 50 * MS)?;
        let put = ring.begin_write(ORDERER, &key, true);
        ring.world.resume(ORDERER);
        assert_eq!(ring.wait_for(&[put])?.remove(0).err(), None, "seed {seed}");
    }
    Ok(())
}
