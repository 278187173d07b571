//! No write is begun after its deadline, wherever it was held up.

use std::time::Duration;

use ringkeep_core::Failure;
use ringkeep_sim::{Checked, Cut, Latency, Line, MS, Ring, SECOND, Settings, Stream, Violation, is};

/// Deadlines alone must keep late writes out.
fn settings() -> Settings {
    Settings { refuses_overtaken_writes: false, ..Settings::default() }
}

/// Lets a put through machine 0 run out of time between `hold` and `release`. Machine 1 owns its key.
fn abandon_a_put(mut ring: Ring, hold: impl Fn(&mut Ring), release: impl Fn(&mut Ring)) -> Checked {
    let key = ring.keys_of(1).next().unwrap();
    assert!(ring.put(0, &key)?.is_ok());
    let before = ring.version(0, &key)?;
    hold(&mut ring);
    assert_eq!(ring.put(0, &key)?.err(), Some(Failure::OutcomeUnknown));
    // The entry node may have given up sooner than it had to.
    ring.run_for(ring.world.settings.deadline.as_micros() as u64)?;
    release(&mut ring);
    ring.run_for(5 * SECOND)?;
    if ring.version(0, &key)? != before {
        return Err(Violation::new("promise 4: a write began after its deadline", key));
    }
    ring.finish()
}

/// No member hears another's doubt of an orderer, so only the deadline stands in a late write's way.
fn ring_with_no_takeover(seed: u64, settings: Settings, nodes: usize) -> Checked<Ring> {
    let mut ring = Ring::formed(seed, settings, 0..nodes)?;
    // An orderer whose beats went unanswered would refuse the write for that.
    ring.world.screen(0..nodes, is!(Election(it) if !matches!(it, Beat { .. })));
    Ok(ring)
}

fn deliver_snared(ring: &mut Ring) {
    let held = ring.world.lift_snares();
    ring.world.deliver(held);
}

#[test]
fn a_write_that_was_held_up_on_the_way_is_not_begun() -> Checked {
    let ring = Ring::formed(1, settings(), 0..4)?;
    abandon_a_put(ring, |ring| ring.world.snare([1], is!(Orderer(Submit(_)))), deliver_snared)
}

/// The world judges each packet that leaves.
#[test]
fn a_node_on_a_throttled_line_sends_no_copy_of_a_write_after_its_deadline() -> Checked {
    (0..10).try_for_each(|seed| {
        let (deadline, latency) = (Duration::from_secs(2), Latency::Flat(40 * MS));
        let settings = Settings { deadline, latency, uplink_mbit_s: Some(10.0), ..settings() };
        let mut ring = Ring::formed(seed, settings, 0..5)?;
        let puts = Stream::of_puts(&[0], &Vec::from_iter(ring.keys_of(1).take(50)), 20 * MS);
        ring.pad_values_to(500);
        ring.world.set_line(0, Line::Throttled(16_000));
        ring.stream(&puts, 10 * SECOND)?;
        // From now on each is sent again until its time is up.
        ring.world.screen(1..5, is!(Orderer(Submit(_))));
        ring.stream(&puts, 10 * SECOND)?;
        ring.world.lift_snares();
        ring.finish_quietly()
    })
}

#[test]
fn a_woken_orderer_begins_no_abandoned_write_however_wrong_its_wall_clock() -> Checked {
    for seed in 0..8 {
        let settings = Settings { wall_clock_error: 600 * SECOND, ..settings() };
        let ring = ring_with_no_takeover(seed, settings, 4)?;
        abandon_a_put(ring, |ring| ring.world.pause(1), |ring| ring.world.resume(1))?;
    }
    Ok(())
}

#[test]
fn a_write_that_waited_for_its_orderers_disk_is_not_begun_however_wrong_its_wall_clock() -> Checked {
    let mut abandoned = 0;
    for seed in 0..48 {
        let settings = Settings { cold_reads: true, wall_clock_error: 600 * SECOND, ..settings() };
        let mut ring = ring_with_no_takeover(seed, settings, 4)?;
        if seed >= 32 {
            // Behind by about as long as the stall, so that it hides it.
            [(0, 25 * SECOND), (1, 0)].into_iter().for_each(|(m, ahead)| ring.world.set_wall_clock(m, ahead));
        }
        let key = ring.keys_of(1).nth(seed as usize % 4).unwrap();
        ring.world.machines[1].reads_stalled_until = ring.world.now + 30 * SECOND;
        if ring.put(0, &key)?.is_err() {
            ring.run_for(35 * SECOND)?;
            assert_eq!(ring.version(0, &key)?, None, "seed {seed}");
            abandoned += 1;
        }
        ring.finish()?;
    }
    assert!(abandoned > 4);
    Ok(())
}

/// Machine 1's wall clock is ten minutes behind the others'.
fn ring_with_a_slow_orderer() -> Checked<Ring> {
    let mut ring = ring_with_no_takeover(1, settings(), 4)?;
    [0, 2, 3].into_iter().for_each(|m| ring.world.set_wall_clock(m, 600 * SECOND));
    Ok(ring)
}

#[test]
fn a_write_that_was_held_up_on_the_way_is_not_begun_by_an_orderer_whose_wall_clock_is_far_behind() -> Checked
{
    abandon_a_put(
        ring_with_a_slow_orderer()?,
        |ring| ring.world.snare([1], is!(Orderer(Submit(_)))),
        deliver_snared,
    )
}

/// The orderer's wall clock is behind by just as long as the write is held up, so the write looks new by that clock.
#[test]
fn a_write_is_not_begun_after_a_delay_on_the_way_that_its_orderers_wall_clock_hides() -> Checked {
    let ring = ring_with_no_takeover(1, settings(), 4)?;
    let hold = |ring: &mut Ring| {
        ring.world.set_wall_clock(0, 15 * SECOND);
        ring.world.snare([1], is!(Orderer(Submit(_))));
    };
    abandon_a_put(ring, hold, deliver_snared)
}

/// The orderer's wall clock is behind by just as long as the relay sleeps, so the write looks new by that clock.
#[test]
fn a_write_that_waited_at_a_paused_relay_is_not_begun() -> Checked {
    // The orderer keeps a quorum without the relay.
    let mut ring = Ring::formed(1, settings(), 0..4)?;
    ring.world.cuts = vec![Cut::Pair(0, 1), Cut::Pair(0, 3)];
    ring.run_for(10 * SECOND)?;
    ring.world.screen(0..4, is!(Election(it) if !matches!(it, Beat { .. })));
    let hold = |ring: &mut Ring| {
        ring.world.set_wall_clock(0, 15 * SECOND);
        ring.world.pause(2);
    };
    abandon_a_put(ring, hold, |ring| ring.world.resume(2))
}

/// By a wall clock that is behind by about as long as the write waits, nothing seems amiss.
#[test]
fn a_write_is_not_begun_after_a_pause_that_its_orderers_wall_clock_hides() -> Checked {
    let ring = ring_with_no_takeover(1, settings(), 4)?;
    let pause = |ring: &mut Ring| {
        ring.world.set_wall_clock(0, 15 * SECOND);
        ring.world.pause(1);
    };
    abandon_a_put(ring, pause, |ring| ring.world.resume(1))
}

/// No fellow's pulse tells a gateway that it has lost time. On even seeds it has written to the orderer before.
#[test]
fn a_write_that_waited_at_a_frozen_gateway_is_refused() -> Checked {
    for seed in 0..8 {
        let mut ring = Ring::formed(seed, settings(), 0..3)?;
        let key = ring.keys_of(1).next().unwrap();
        let gateway = ring.world.add(ring.world.machines[seed as usize % 3].id().next(), 3);
        ring.world.machines[gateway].gateway = true;
        ring.world.start(gateway);
        ring.world.offer_seed(gateway, 0);
        ring.run_for(10 * SECOND + seed * SECOND / 5)?;
        assert!(seed % 2 == 1 || ring.put(gateway, &key)?.is_ok());
        ring.world.freeze(gateway);
        let late = ring.begin_write(gateway, &key, true);
        ring.run_for(12 * SECOND)?;
        assert!(ring.put(0, &key)?.is_ok());
        let newer = ring.version(0, &key)?;
        ring.world.resume(gateway);
        let answer = ring.wait_for(&[late])?.remove(0);
        assert!(matches!(answer, Err(Failure::Overdue | Failure::Unavailable)), "seed {seed}: {answer:?}");
        assert_eq!(ring.version(0, &key)?, newer, "seed {seed}");
        assert!(ring.put(gateway, &key)?.is_ok(), "seed {seed}");
    }
    Ok(())
}
