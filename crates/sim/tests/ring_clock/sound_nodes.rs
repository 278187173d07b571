//! What befalls a sound node's clock or line ends no run, and refuses no other node's writes.

use ringkeep_core::Boot;
use ringkeep_sim::Line;

use super::*;

fn boots(ring: &mut Ring) -> Vec<Option<Boot>> {
    ring.world.machines.iter_mut().map(|it| it.status().map(|status| status.me.boot)).collect()
}

/// One member dies while another sleeps, so a new run of either survivor would stop the range.
#[test]
fn a_suspend_that_the_kernel_mistimes_is_no_restart() -> Checked {
    for (seed, error) in (0..).zip([-950, -800, -600, 600, 800, 950]) {
        let (mut ring, key) = ring_with(seed, 0..3, Settings { latency: Latency::Flat(MS), ..settings() })?;
        ring.world.pause(1);
        ring.run_for(3 * SECOND)?;
        ring.world.crash(2);
        let before = boots(&mut ring);
        // Errors of one sign add up, unless the clocks are measured again in between.
        for _ in 0..3 {
            ring.world.pause(1);
            ring.run_for(3 * SECOND)?;
            ring.world.wake_from_suspend(1, error * MS as i64);
            ring.run_for(20 * SECOND)?;
            assert_eq!(boots(&mut ring), before, "{error} ms");
            assert_eq!(ring.put(0, &key)?.err(), None, "{error} ms");
        }
    }
    Ok(())
}

#[test]
fn a_suspend_excuses_no_later_freeze() -> Checked {
    let (mut ring, _) = ring_with(0, 0..3, Settings { latency: Latency::Flat(MS), ..settings() })?;
    let before = boots(&mut ring);
    ring.world.pause(1);
    ring.run_for(6 * SECOND)?;
    ring.world.wake_from_suspend(1, 0);
    ring.run_for(5 * SECOND)?;
    ring.world.freeze(1);
    ring.run_for(900 * MS)?;
    ring.world.resume(1);
    ring.world.screen([1], is!(Time(_)));
    ring.run_for(5 * SECOND)?;
    assert_ne!(boots(&mut ring)[1], before[1]);
    Ok(())
}

#[test]
fn a_step_of_a_gateways_wall_clock_ends_no_run_and_no_write() -> Checked {
    for (seed, step) in (0..).zip([3, 5, 90, 3600]) {
        let (mut ring, key) = ring(seed, 0..6)?;
        let gateway = add_gateway(&mut ring);
        ring.run_for(10 * SECOND)?;
        let before = boots(&mut ring);
        let put = ring.begin_write(gateway, &key, true);
        ring.run_for(MS)?;
        ring.world.leap_wall_clock(gateway, step * SECOND);
        assert_eq!(ring.wait_for(&[put])?.remove(0).err(), None, "{step} s");
        ring.run_for(5 * SECOND)?;
        assert_eq!(boots(&mut ring), before, "{step} s");
    }
    Ok(())
}

/// No postmark gets through meanwhile, so only its successors' steady clocks can tell.
#[test]
fn a_gateway_whose_wall_clock_is_put_right_after_a_freeze_begins_a_new_run() -> Checked {
    let (mut ring, _) = ring(0, 0..6)?;
    let gateway = add_gateway(&mut ring);
    ring.run_for(10 * SECOND)?;
    let before = boots(&mut ring);
    ring.world.freeze(gateway);
    ring.run_for(3 * SECOND)?;
    ring.world.leap_wall_clock(gateway, 3 * SECOND);
    ring.world.resume(gateway);
    ring.run_for(300 * MS)?;
    assert_ne!(boots(&mut ring)[gateway], before[gateway]);
    Ok(())
}

/// The member has restarted behind a cut, and goes by a wall clock that is minutes off.
#[test]
fn a_gateway_that_hears_only_an_unset_clock_keeps_its_time() -> Checked {
    for seed in 0..8 {
        let (mut ring, _) = ring(seed, 0..3)?;
        let gateway = add_gateway(&mut ring);
        ring.run_for(10 * SECOND)?;
        let (time, began) = (ring.world.machines[gateway].ring_time().unwrap(), ring.world.now);
        ring.world.cuts.push(Cut::Apart(vec![ORDERER, gateway]));
        ring.world.crash(ORDERER);
        ring.world.start(ORDERER);
        ring.run_for(4 * SECOND)?;
        let passed = ring.world.machines[gateway].ring_time().unwrap().lead_over(time);
        assert!(passed.abs_diff((ring.world.now - began) as i64) < SECOND, "seed {seed}: {passed}");
    }
    Ok(())
}

fn fill_modems(ring: &mut Ring, seed: u64, slow: &[usize]) {
    slow.iter().for_each(|&m| ring.world.set_line(m, Line::Bloated([1200, 2000][seed as usize % 2] * MS)));
}

fn ring_with_full_modems(seed: u64, slow: &[usize]) -> Checked<Ring> {
    let settings = Settings {
        replicas: 7,
        latency: Latency::Flat(10 * MS),
        refuses_overtaken_writes: true,
        ..settings()
    };
    let (mut ring, _) = ring_with(seed, 0..8, settings)?;
    fill_modems(&mut ring, seed, slow);
    ring.run_for(10 * SECOND)?;
    Ok(ring)
}

/// Of the puts through nodes with good lines, in so many seconds.
fn count_refusals(ring: &mut Ring, seconds: usize) -> Checked<usize> {
    let keys = Vec::from_iter((0..7).map(|orderer| ring.keys_of(orderer).next().unwrap()));
    let mut puts = Vec::new();
    for turn in 0..5 * seconds {
        puts.push(ring.begin_write(turn % 6, &keys[turn % 7], true));
        ring.watch(puts[turn]);
        ring.run_for(200 * MS)?;
    }
    Ok(ring.wait_for(&puts)?.iter().filter(|it| it.is_err()).count())
}

#[test]
fn a_node_that_restarts_behind_a_full_modem_breaks_no_time() -> Checked {
    for seed in 0..12 {
        let mut ring = ring_with_full_modems(seed, &[7])?;
        ring.world.screen(0..8, |it| {
            matches!(it, Message::Time(wire::TimeCheck::Tell { timeline: Some(it), .. }) if !it.breaks.is_empty())
        });
        ring.world.crash(7);
        ring.world.start(7);
        assert_eq!((count_refusals(&mut ring, 30)?, ring.world.lift_snares().len()), (0, 0), "seed {seed}");
    }
    Ok(())
}

/// The node restarts behind a cut, so it must break the time. Later a range moves back to it, which is slow.
#[test]
fn news_of_a_break_that_waits_in_a_modem_stops_no_write() -> Checked {
    for seed in 0..12 {
        let mut ring = ring_with_full_modems(seed, &[])?;
        ring.world.cuts.push(Cut::Apart(vec![6, 7]));
        ring.world.crash(7);
        ring.world.start(7);
        ring.run_for(20 * SECOND)?;
        fill_modems(&mut ring, seed, &[6, 7]);
        ring.world.cuts.clear();
        assert_eq!(count_refusals(&mut ring, 12)?, 0, "seed {seed}");
    }
    Ok(())
}

#[test]
fn a_ring_with_one_full_modem_soon_takes_writes_after_a_power_cut() -> Checked {
    for seed in 0..12 {
        let mut ring = ring_with_full_modems(seed, &[7])?;
        (0..8).for_each(|m| ring.world.crash(m));
        ring.run_for(3 * SECOND)?;
        (0..8).for_each(|m| ring.world.start(m));
        ring.run_for(8 * SECOND)?;
        assert_eq!(count_refusals(&mut ring, 30)?, 0, "seed {seed}");
    }
    Ok(())
}
