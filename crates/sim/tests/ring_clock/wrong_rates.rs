//! Clocks that run fast or slowly.

use super::*;

#[test]
fn a_wild_time_in_a_promise_holds_writes_up_only_until_a_poll() -> Checked {
    for seed in 0..4 {
        let (mut ring, key) = ring(seed, 0..6)?;
        let promise = is!(Orderer(Reply { reply: Promised { .. }, .. }));
        ring.world.snare([ORDERER + 1], promise);
        ring.world.destroy(ORDERER);
        let mut promises = ring.await_snared(ORDERER + 1)?;
        for promise in &mut promises {
            if let Message::Orderer(ToOrderer::Reply {
                reply: Reply::Promised { time: Some(time), .. },
                ..
            }) = promise.message_mut()
            {
                time.0 += 3600 * SECOND;
            }
        }
        ring.world.deliver(promises);
        assert!(ring.put(ENTRY, &key)?.is_ok(), "seed {seed}");
    }
    Ok(())
}

/// One member's clock runs at that rate, and a write to a busy key is tried again after 20 s.
fn try_again_beside_a_clock_at(percent: u64) -> Checked {
    for (fast, pause) in (0..3).flat_map(|m| [(m, 20 * MS), (m, SECOND)]) {
        let mut ring = Ring::formed(
            0,
            Settings { latency: Latency::Flat(MS), refuses_overtaken_writes: false, ..Settings::default() },
            0..3,
        )?;
        ring.run_for(100 * SECOND)?;
        let increment = |ring: &mut Ring, name: u64| {
            let write = Write::new(reserved_key(0), Change::Edit(Edit::Increment(1)), Vec::new());
            let tag = Some(Tag::new(&name.to_be_bytes(), &write, TAG_LIFE));
            ring.ask((fast + 1) % 3, Request::Write(Write { tag, ..write }))
        };
        let (until, first) = (ring.world.now + 20 * SECOND, increment(&mut ring, 0)?);
        assert!(first.is_ok());
        ring.world.set_clock_rate(fast, percent);
        while ring.world.now < until {
            let name = ring.world.now;
            increment(&mut ring, name)?.ok();
            ring.run_for(pause)?;
        }
        let second = increment(&mut ring, 0)?;
        assert!(second.is_err() || second == first, "a keyed write was applied twice");
    }
    Ok(())
}

#[test]
fn a_slewed_clock_forgets_no_idempotency_key() -> Checked {
    try_again_beside_a_clock_at(108)
}

#[test]
fn a_clock_at_ten_times_its_rate_forgets_no_idempotency_key() -> Checked {
    try_again_beside_a_clock_at(1000)
}

/// The put is held on its way until a newer one has been saved, which was sent after its deadline.
fn hold_a_put_beside_a_clock_at(wild: usize, percent: u64) -> Checked {
    for seed in 0..12 {
        let (mut ring, key) = ring(seed, 0..6)?;
        assert!(ring.put(ENTRY, &key)?.is_ok());
        ring.world.set_clock_rate(wild, percent);
        ring.run_for(seed * 100 * MS)?;
        ring.world.screen(0..6, is!(Orderer(Submit(_))));
        ring.begin_write(ENTRY, &key, true);
        ring.run_for(11 * SECOND)?;
        let held = ring.world.lift_snares();
        // An entry node that has lost half a second may have ended its run, and so refuse the put.
        let lost_ms = if wild == ENTRY { seed * 100u64.saturating_sub(percent) } else { 0 };
        assert!(!held.is_empty() || lost_ms >= 500, "seed {seed}, node {wild} at {percent}%");
        let newer = ring.put([ORDERER, ORDERER + 3][seed as usize % 2], &key)?;
        ring.world.deliver(held);
        ring.run_for(5 * SECOND)?;
        ring.world.set_clock_rate(wild, 100);
        ring.run_for(15 * SECOND)?;
        if let Ok(ringkeep_core::Response::Written(newer)) = newer {
            assert_eq!(
                ring.version(1, &key)?,
                newer.version,
                "a late write undid a newer one: seed {seed}, node {wild} at {percent}%"
            );
        } else {
            assert_eq!(wild, ORDERER, "seed {seed}: {newer:?}");
        }
    }
    Ok(())
}

#[test]
fn a_clock_far_off_its_rate_lets_no_held_write_undo_a_newer_one() -> Checked {
    [1, 10, 50, 200, 1000]
        .into_iter()
        .try_for_each(|percent| hold_a_put_beside_a_clock_at(ENTRY, percent))?;
    [50, 200, 1000].into_iter().try_for_each(|percent| hold_a_put_beside_a_clock_at(ORDERER, percent))
}

#[test]
fn an_orderer_whose_clock_all_but_stops_lets_no_held_write_undo_a_newer_one() -> Checked {
    [1, 3, 10].into_iter().try_for_each(|percent| hold_a_put_beside_a_clock_at(ORDERER, percent))
}

/// The write arrives a second after its client was told that its time was up, which is the margin that the ports leave.
#[test]
fn a_held_write_is_not_begun_between_two_slewed_clocks() -> Checked {
    for seed in 0..12 {
        let (mut ring, key) = ring(seed, 0..6)?;
        let rates = [[108, 92], [92, 108], [92, 92]][seed as usize % 3];
        [ENTRY, ORDERER]
            .into_iter()
            .zip(rates)
            .for_each(|(m, percent)| ring.world.set_clock_rate(m, percent));
        assert!(ring.put(ENTRY, &key)?.is_ok());
        ring.run_for(25 * SECOND)?;
        assert!(is_put_direct(&mut ring, ENTRY, ORDERER)?, "seed {seed}");
        let before = ring.version(ORDERER, &key)?;
        ring.world.snare([ORDERER], is!(Orderer(Submit(_))));
        let (sent_at, put) = (ring.world.now, ring.begin_write(ENTRY, &key, true));
        assert_eq!(ring.wait_for(&[put])?, [Err(Failure::OutcomeUnknown)]);
        ring.run_for(SECOND.min(sent_at + 11 * SECOND - ring.world.now))?;
        let held = ring.world.lift_snares();
        ring.world.deliver(held);
        ring.run_for(SECOND)?;
        assert_eq!(ring.version(ORDERER, &key)?, before, "seed {seed}");
    }
    Ok(())
}

#[test]
fn one_wild_clock_hurries_no_other_nodes_writes() -> Checked {
    for wild in [1, 5, 6] {
        let (mut ring, key) = ring(wild as u64, 0..7)?;
        let its_key = ring.keys_of(wild).next().unwrap();
        ring.world.set_clock_rate(wild, 300);
        for _ in 0..10 {
            ring.run_for(7 * SECOND)?;
            assert!(is_put_direct(&mut ring, ENTRY, ORDERER)?, "beside {wild}");
            assert_eq!([ring.put(wild, &key)?.err(), ring.put(ENTRY, &its_key)?.err()], [None; 2], "{wild}");
        }
    }
    Ok(())
}
