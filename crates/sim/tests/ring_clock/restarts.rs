//! Nodes that start take up a time, which may have stood still.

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
