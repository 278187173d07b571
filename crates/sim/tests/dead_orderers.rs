//! Requests that meet the death of their key's orderer.

use ringkeep_core::{Answer, Failure, Id, RangePhase, RangeStatus, Response, Span, TrailTuning, Version};
use ringkeep_sim::{Checked, Cut, Latency, MS, Ring, SECOND, Settings, Snared, is};

const ORDERER: usize = 2;
/// Holds none of the orderer's keys, knows its clock, and trusts its table that the orderer is alive.
const ENTRY: usize = 0;

fn ring(seed: u64, settings: Settings) -> Checked<(Ring, String)> {
    let settings = Settings { replicas: 5, table_capacity: 100, latency: Latency::Flat(80 * MS), ..settings };
    let mut ring = Ring::formed(seed, settings, 0..9)?;
    let key = ring.keys_of(ORDERER).next().unwrap();
    assert!(ring.put(ENTRY, &key)?.is_ok());
    ring.run_for(10 * SECOND)?;
    Ok((ring, key))
}

/// The entry node's neighbour has never learned the orderer's clock.
#[test]
fn a_write_is_finished_whenever_between_two_beats_an_idle_orderer_dies() -> Checked {
    for (rest, entry) in (0..16).flat_map(|rest| [(rest, ENTRY), (rest, ENTRY + 1)]) {
        let (mut ring, key) = ring(0, Settings::default())?;
        ring.run_for(rest * SECOND)?;
        ring.world.destroy(ORDERER);
        ring.run_for(500 * MS)?;
        assert!(ring.delete(entry, &key)?.is_ok(), "after {rest} s, through {entry}");
    }
    Ok(())
}

#[test]
fn an_orderer_that_comes_back_empty_takes_no_turn_ahead_of_its_heir() -> Checked {
    for seed in 0..8 {
        let [dead, emptied] = [false, true].map(|is_back| {
            let (mut ring, key) = ring(seed, Settings::default())?;
            ring.world.crash(ORDERER);
            if is_back {
                ring.world.replace_disk(ORDERER, ringkeep_sim::Rows::new());
                ring.world.start(ORDERER);
                ring.world.offer_seed(ORDERER, ENTRY);
            }
            let began = ring.world.now;
            assert!(ring.put(ENTRY, &key)?.is_ok());
            Checked::Ok(ring.world.now - began)
        });
        assert!(emptied? < dead?, "seed {seed}");
    }
    Ok(())
}

#[test]
fn an_orderer_that_restarts_at_once_leaves_its_range_to_its_heir_until_it_is_in_step() -> Checked {
    (0..8).try_for_each(|seed| {
        let (mut ring, key) = ring(seed, Settings::default())?;
        let orders = |ring: &mut Ring, m| ring.range_at(m, &key).is_some_and(|range| range.ordering);
        ring.world.crash(ORDERER);
        ring.world.start(ORDERER);
        let put = ring.begin_write(ENTRY, &key, true);
        ring.wait(|ring| (0..9).any(|m| orders(ring, m)))?;
        assert!(orders(&mut ring, ORDERER + 1), "seed {seed}");
        assert!(ring.waits(&[put])?.longest() < SECOND, "seed {seed}");
        ring.wait(|ring| orders(ring, ORDERER))?;
        ring.finish()
    })
}

#[test]
fn puts_and_deletes_that_go_to_a_dead_orderer_are_finished_by_the_next() -> Checked {
    assert_eq!(write_to_a_dead_orderer(Settings::default())?, []);
    Ok(())
}

fn write_to_a_dead_orderer(settings: Settings) -> Checked<Vec<Failure>> {
    let mut failures = Vec::new();
    for seed in 0..5 {
        let (mut ring, key) = ring(seed, settings.clone())?;
        let new_keys: Vec<String> = ring.keys_of(ORDERER).skip(1).take(10).collect();
        ring.world.destroy(ORDERER);
        ring.run_for(30 * MS)?;
        let mut writes = Vec::new();
        for (n, new_key) in new_keys.iter().enumerate() {
            for write in [ring.begin_write(ENTRY, &key, n % 2 == 0), ring.begin_write(ENTRY, new_key, true)] {
                ring.watch(write);
                writes.push(write);
            }
            ring.run_for(100 * MS)?;
        }
        ring.run_for(10 * SECOND)?;
        ring.forbid_failures(true);
        ring.finish()?;
        failures.extend(writes.into_iter().filter_map(|write| ring.take_watched(write).unwrap().err()));
    }
    Ok(failures)
}

/// The entry node hears nothing until the put has been read and deleted, `later` more writes have followed, and the
/// orderer is dead.
fn put_unheard(seed: u64, settings: Settings, later: usize) -> Checked<Answer> {
    let (mut ring, key) = ring(seed, settings)?;
    let before = ring.version(1, &key)?;
    ring.world.cuts.push(Cut::Deaf(vec![ENTRY]));
    let put = ring.begin_write(ENTRY, &key, true);
    ring.run_for(130 * MS)?;
    let version = ring.version(1, &key)?;
    assert_ne!(version, before, "seed {seed}");
    let deletes = Vec::from_iter((0..=later).map(|_| ring.begin_write(1, &key, false)));
    assert!(ring.wait_for(&deletes)?.iter().all(Result::is_ok));
    ring.world.destroy(ORDERER);
    // Its last answer may still be with a relay.
    ring.run_for(100 * MS)?;
    ring.world.cuts.clear();
    let answer = ring.wait_for(&[put])?.remove(0);
    assert!(!matches!(&answer, Ok(Response::Written(it)) if it.version != version), "{answer:?}");
    assert_eq!(ring.version(1, &key)?, None);
    ring.finish().map(|()| answer)
}

#[test]
fn a_write_that_was_applied_and_deleted_unheard_gets_its_answer_whatever_the_clocks_say() -> Checked {
    for seed in 0..12 {
        let settings = Settings { wall_clock_error: seed % 3 * 3 * SECOND, ..Settings::default() };
        assert!(put_unheard(seed, settings, seed as usize % 2 * 40)?.is_ok(), "seed {seed}");
    }
    Ok(())
}

#[test]
fn a_write_that_the_next_orderer_cannot_know_of_ends_unknown_and_is_not_applied_again() -> Checked {
    let trails = TrailTuning { dropped_max: 0, notes_max: 4, ..TrailTuning::default() };
    let settings = Settings { trails, ..Settings::default() };
    assert_eq!(put_unheard(0, settings, 4)?, Err(Failure::OutcomeUnknown));
    Ok(())
}

/// The orderer never gets it, and takes a later write before it dies.
#[test]
fn a_write_on_its_way_to_an_orderer_that_dies_is_finished() -> Checked {
    for (seed, latency) in [(0, Latency::Flat(200)), (1, Latency::Wan), (2, Latency::Wan)] {
        let mut ring =
            Ring::formed(seed, Settings { table_capacity: 100, latency, ..Settings::default() }, 0..6)?;
        let key = ring.keys_of(ORDERER).next().unwrap();
        assert!(ring.put(ENTRY, &key)?.is_ok());
        ring.world.snare([ORDERER], is!(Orderer(Submit(_))));
        let put = ring.begin_write(ENTRY, &key, true);
        ring.run_for(100 * MS)?;
        assert!(ring.put(ORDERER, &key)?.is_ok());
        ring.world.destroy(ORDERER);
        ring.world.lift_snares();
        assert!(ring.wait_for(&[put])?[0].is_ok(), "seed {seed}");
        ring.finish()?;
    }
    Ok(())
}

#[test]
fn a_write_through_a_clock_that_is_wrong_neither_ends_in_doubt_nor_leaves_others_there() -> Checked {
    for error in [-24, 24].map(|hours| hours * 3_600 * SECOND as i64) {
        let (mut ring, key) = ring(0, Settings::default())?;
        let all_wrong = |m| if error > 0 { m == ENTRY } else { m != ENTRY };
        (0..9).filter(|m| all_wrong(*m)).for_each(|m| ring.world.set_wall_clock(m, error.unsigned_abs()));
        ring.run_for(200 * SECOND)?;
        for entry in [ENTRY, ENTRY + 1].repeat(20) {
            assert!(ring.put(entry, &key)?.is_ok());
        }
        ring.world.destroy(ORDERER);
        let puts = [ENTRY, ENTRY + 1].map(|entry| ring.begin_write(entry, &key, true));
        assert!(ring.wait_for(&puts)?.iter().all(Result::is_ok), "{error}");
        ring.finish()?;
    }
    Ok(())
}

/// Each orderer but the first has ticks that are minutes ahead of the births.
fn strike_a_busy_keys_orderers(seed: u64, is_counter: bool) -> Checked {
    const NODES: usize = 14;
    let settings =
        Settings { replicas: 7, table_capacity: 100, latency: Latency::Wan, ..Settings::default() };
    let mut ring = Ring::formed(seed, settings, 0..NODES)?;
    let key = ring.keys_of(ORDERER).next().unwrap();
    let id = if is_counter { Ring::counters_id() } else { Id::of_key(key.as_bytes()) };
    let first = (0..NODES).min_by_key(|m| id.distance_to(ring.world.machines[*m].id())).unwrap();
    let mut entries = [12, 13, 11].map(|places| (first + places) % NODES).to_vec();
    let write_for = |ring: &mut Ring, entries: &[usize], time| {
        (0..time / (5 * MS)).try_for_each(|_| {
            let (entry, percent) = (entries[ring.world.rng.usize(..entries.len())], ring.world.rng.u8(..100));
            match is_counter {
                true => ring.begin_count(entry, percent >= 5),
                false => ring.begin_write(entry, &key, true),
            };
            ring.run_for(5 * MS)
        })
    };
    ring.forbid_failures(true);
    write_for(&mut ring, &entries, 2 * SECOND)?;
    for blow in 0..4 {
        let orders_it = |range: &RangeStatus| {
            range.ordering && Span::of_arc(range.start, range.end).into_iter().any(|it| it.contains(id))
        };
        let orderer = |ring: &mut Ring| {
            let owns = |m: &usize| {
                ring.world.machines[*m].status().is_some_and(|it| it.ranges.iter().any(orders_it))
            };
            (0..NODES).map(|places| (first + places) % NODES).find(owns)
        };
        // A handover may be under way.
        ring.wait(|ring| orderer(ring).is_some())?;
        let orderer = orderer(&mut ring).unwrap();
        if entries.contains(&orderer) {
            // Its own clients' requests would die with it.
            entries.retain(|entry| *entry != orderer);
            write_for(&mut ring, &entries, 3 * SECOND)?;
        }
        match blow {
            0 => ring.world.pause(orderer),
            1 => ring.world.crash(orderer),
            2 => ring.world.leave(orderer),
            _ => ring.world.destroy(orderer),
        }
        write_for(&mut ring, &entries, [1_500, 200, 0, 0][blow] * MS)?;
        match blow {
            0 => ring.world.resume(orderer),
            1 => ring.world.start(orderer),
            _ => {}
        }
        write_for(&mut ring, &entries, 4 * SECOND)?;
    }
    ring.run_for(10 * SECOND)?;
    let last_count = ring.begin_count(entries[0], false);
    ring.wait_for(&[last_count])?;
    ring.check_busy_keys(&key)
}

#[test]
fn no_write_to_a_busy_key_fails_as_its_orderers_die_restart_stall_and_leave() -> Checked {
    (0..3).try_for_each(|seed| strike_a_busy_keys_orderers(seed, false))
}

#[test]
fn a_busy_counter_counts_each_increment_once_as_its_orderers_die_restart_stall_and_leave() -> Checked {
    (0..3).try_for_each(|seed| strike_a_busy_keys_orderers(seed, true))
}

#[test]
fn an_orderer_that_comes_back_does_not_apply_a_late_copy_of_a_write_that_went_elsewhere() -> Checked {
    const RELAY: usize = 6;
    let mut finished = 0;
    for seed in 0..12 {
        let (mut ring, key) = ring(seed, Settings::default())?;
        ring.world.cuts.push(Cut::Apart(vec![ORDERER]));
        ring.run_for(30 * MS)?;
        let put = ring.begin_write(ENTRY, &key, true);
        // It has answered the canvass by now, so it may be asked to pass a copy on, and sleeps on that.
        ring.run_for(300 * MS)?;
        ring.world.pause(RELAY);
        finished += usize::from(ring.wait_for(&[put])?[0].is_ok());
        ring.version(1, &key)?;
        assert!(ring.delete(1, &key)?.is_ok());
        ring.world.cuts.clear();
        ring.run_for(25 * SECOND)?;
        assert_eq!(ring.range_at(ORDERER, &key).unwrap().phase, RangePhase::Settled);
        ring.world.resume(RELAY);
        ring.run_for(SECOND)?;
        assert_eq!(ring.version(1, &key)?, None, "seed {seed}");
        ring.finish()?;
    }
    assert!(finished > 0);
    Ok(())
}

#[test]
fn gets_of_a_quiet_key_wait_out_no_timeout_while_its_orderer_is_replaced() -> Checked {
    for seed in 0..10 {
        let settings =
            Settings { replicas: 7, table_capacity: 100, latency: Latency::Wan, ..Settings::default() };
        let mut ring = Ring::formed(seed, settings, 0..12)?;
        let key = ring.keys_of(ORDERER).next().unwrap();
        assert!(ring.put(ENTRY, &key)?.is_ok());
        ring.run_for(10 * SECOND)?;
        ring.world.destroy(ORDERER);
        let until = ring.world.now + 10 * SECOND;
        while ring.world.now < until {
            let asked_at = ring.world.now;
            assert!(ring.version(ENTRY, &key)?.is_some());
            // The longest round trip is 320 ms.
            assert!(ring.world.now - asked_at < 640 * MS, "seed {seed}: {} µs", ring.world.now - asked_at);
        }
        ring.finish()?;
    }
    Ok(())
}

/// The orderer is cut off just as it stores a put. No other attempt is made in time.
#[test]
fn a_write_that_a_recovery_brings_back_was_not_reported_as_refused() -> Checked {
    let settings = Settings { table_capacity: 100, latency: Latency::Flat(80 * MS), ..Settings::default() };
    let mut ring = Ring::formed(1, settings, 0..7)?;
    ring.clear_away()?;
    let key = ring.keys_of(ORDERER).next().unwrap();
    // An entry node that is not sure of the ring's time sends an orderer no write before it has read that one's clock.
    ring.world.screen([ENTRY], is!(Time(_)));
    ring.run_for(10 * SECOND)?;
    assert!(ring.put(ENTRY, &key)?.is_ok());
    let before = ring.version(ENTRY, &key)?;
    ring.world.snare([ORDERER], is!(Orderer(Submit(_))));
    let put = ring.begin_write(ENTRY, &key, true);
    let attempt = ring.await_snared(ORDERER)?;
    ring.world.cuts = vec![Cut::Apart(vec![ORDERER])];
    ring.world.deliver(attempt);
    ring.world.screen([ENTRY], is!(Time(_)));
    // The next orderer is never heard to say what its clock reads.
    ring.world.snare([ENTRY], is!(Entry(Outcome { .. })));
    // A copy from that orderer would outrank the attempt.
    ring.world.screen([0, 1, 5, 6], is!(Member(Invite) | Transfer(Fill(_))));
    let answer = ring.wait_for(&[put])?.remove(0);
    ring.world.crash(ORDERER);
    (ORDERER + 1..ORDERER + 3).for_each(|m| ring.world.destroy(m));
    ring.stop_faults();
    assert!(ring.recover(ENTRY, Span::point(Id::of_key(key.as_bytes())))?);
    assert_ne!(ring.version(ENTRY, &key)?, before);
    assert_eq!(answer, Err(Failure::OutcomeUnknown));
    Ok(())
}

/// Gives a conditional put's tag, and its first attempt, which is held back while the orderer hands over.
fn put_beside_a_leaver() -> Checked<(Ring, u64, Vec<Snared>)> {
    let (mut ring, key) = ring(0, Settings::default())?;
    ring.world.snare([ORDERER], is!(Orderer(Submit(_))));
    ring.world.leave(ORDERER);
    let put = ring.begin_put_if_absent(ENTRY, &key);
    let attempt = ring.await_snared(ORDERER)?;
    Ok((ring, put, attempt))
}

/// The leaver hears of the write late, or never.
#[test]
fn a_condition_that_fails_beside_a_slow_leaver_is_reported_as_failed() -> Checked {
    let ways = [(0, false), (1_500 * MS, false), (1_500 * MS, true), (0, true)];
    for (delay, is_lost) in ways {
        let (mut ring, put, attempt) = put_beside_a_leaver()?;
        ring.forbid_failures(true);
        ring.world.screen([ORDERER], is!(Orderer(Submit(_))));
        ring.world.screen([ENTRY], is!(Entry(Outcome { .. } | Receipt { .. })));
        ring.run_for(delay)?;
        ring.world.lift_snares();
        if !is_lost {
            ring.world.deliver(attempt);
        }
        let answer = ring.wait_for(&[put])?.remove(0);
        assert!(matches!(&answer, Ok(Response::Written(it)) if !it.applied), "{answer:?}");
        ring.finish()?;
    }
    Ok(())
}

#[test]
fn a_condition_that_holds_is_finished_by_the_next_orderer() -> Checked {
    let (mut ring, _) = ring(0, Settings::default())?;
    let new_key = ring.keys_of(ORDERER).nth(1).unwrap();
    ring.world.destroy(ORDERER);
    ring.run_for(30 * MS)?;
    let (sent_at, put) = (ring.world.now, ring.begin_put_if_absent(ENTRY, &new_key));
    assert!(matches!(&ring.wait_for(&[put])?[0], Ok(Response::Written(it)) if it.applied));
    assert!(ring.world.now - sent_at < 1_200 * MS);
    ring.finish()
}

#[test]
fn a_condition_that_fails_at_a_slow_orderer_is_reported_as_failed_though_its_heir_is_deaf() -> Checked {
    let (mut ring, key) = ring(0, Settings::default())?;
    ring.world.cuts.push(Cut::Deaf(vec![ORDERER + 1]));
    ring.world.screen([ORDERER], is!(Orderer(Submit(_))));
    let put = ring.begin_put_if_absent(ENTRY, &key);
    ring.watch(put);
    ring.run_for(300 * MS)?;
    ring.world.lift_snares();
    let answer = ring.wait_for(&[put])?.remove(0);
    assert!(matches!(&answer, Ok(Response::Written(it)) if !it.applied), "{answer:?}");
    ring.finish()
}

/// It is still heard, so tables go on naming it after the entry node's route has lapsed.
#[test]
fn no_write_goes_back_to_a_deaf_orderer() -> Checked {
    for seed in 0..4 {
        let (mut ring, key) = ring(seed, Settings::default())?;
        ring.world.cuts.push(Cut::Deaf(vec![ORDERER]));
        ring.begin_write(ORDERER, &key, true);
        assert!(ring.put(ENTRY, &key)?.is_ok());
        let mut puts = Vec::new();
        for _ in 0..60 {
            puts.push(ring.begin_put_if_absent(ENTRY, &key));
            ring.run_for(100 * MS)?;
        }
        assert!(ring.waits(&puts)?.longest() < 2 * SECOND, "seed {seed}");
        ring.finish()?;
    }
    Ok(())
}

/// The first goes to the dead orderer. The second is sent once the first has met its silence.
#[test]
fn a_condition_that_fails_beside_a_dead_orderer_is_reported_as_failed_and_soon() -> Checked {
    let (mut ring, key) = ring(0, Settings::default())?;
    ring.world.destroy(ORDERER);
    ring.run_for(30 * MS)?;
    let (sent_at, first) = (ring.world.now, ring.begin_put_if_absent(ENTRY, &key));
    ring.watch(first);
    ring.run_for(600 * MS)?;
    let second = ring.begin_put_if_absent(ENTRY, &key);
    assert!(matches!(&ring.wait_for(&[second])?[0], Ok(Response::Written(it)) if !it.applied));
    assert!(ring.world.now - sent_at < 1_200 * MS);
    ring.run_for((sent_at + 1_200 * MS) - ring.world.now)?;
    assert!(matches!(ring.take_watched(first), Some(Ok(Response::Written(it))) if !it.applied));
    ring.finish()
}

/// Clients race to create keys and delete them, through every node but the orderer.
#[test]
fn no_conditional_write_fails_as_its_orderer_dies() -> Checked {
    let mut failures = Vec::new();
    for seed in 0..12 {
        let settings =
            Settings { replicas: 7, table_capacity: 100, latency: Latency::Wan, ..Settings::default() };
        let mut ring = Ring::formed(seed, settings, 0..12)?;
        let keys = Vec::from_iter(ring.keys_of(ORDERER).take(5));
        ring.run_for(10 * SECOND)?;
        let orders = |m: &usize| ring.range_at(*m, &keys[0]).is_some_and(|range| range.ordering);
        let orderer = Vec::from_iter((0..12).filter(orders))[0];
        let mut writes = Vec::new();
        for n in 0..200 {
            if n == 80 {
                ring.world.crash(orderer);
            }
            let (entry, key) = ((orderer + 1 + n % 11) % 12, &keys[n % keys.len()]);
            let deletes = n % 4 == 0;
            writes.push(if deletes {
                ring.begin_write(entry, key, false)
            } else {
                ring.begin_put_if_absent(entry, key)
            });
            ring.watch(writes[n]);
            ring.run_for(25 * MS)?;
        }
        ring.run_for(10 * SECOND)?;
        failures.extend(writes.into_iter().filter_map(|write| ring.take_watched(write).unwrap().err()));
        ring.finish()?;
    }
    assert_eq!(failures, [], "{} of 2,400", failures.len());
    Ok(())
}

/// The orderer is cut off just as it stores the put, and a rival creates the key at its heir. Gives the ring, the key and
/// the rival's version.
fn fail_a_condition_that_held_at_a_former_orderer() -> Checked<(Ring, String, Option<Version>)> {
    let settings = Settings { table_capacity: 100, latency: Latency::Flat(80 * MS), ..Settings::default() };
    let mut ring = Ring::formed(1, settings, 0..7)?;
    ring.clear_away()?;
    let [key, other] = [0, 1].map(|n| ring.keys_of(ORDERER).nth(n).unwrap());
    assert!(ring.put(ENTRY, &other)?.is_ok());
    ring.world.snare([ORDERER], is!(Orderer(Submit(_))));
    let put = ring.begin_put_if_absent(ENTRY, &key);
    let attempt = ring.await_snared(ORDERER)?;
    ring.world.cuts = vec![Cut::Apart(vec![ORDERER]), Cut::Apart(vec![ENTRY])];
    ring.world.deliver(attempt);
    // A copy from the next orderer would outrank the attempt.
    ring.world.screen([0, 1, 5, 6], is!(Member(Invite) | Transfer(Fill(_))));
    assert!(ring.put(ORDERER + 1, &key)?.is_ok());
    let rivals = ring.version(ORDERER + 1, &key)?;
    ring.world.cuts.pop();
    let answer = ring.wait_for(&[put])?.remove(0);
    assert!(
        matches!(&answer, Ok(Response::Written(it)) if !it.applied && it.version == rivals),
        "{answer:?}"
    );
    Ok((ring, key, rivals))
}

#[test]
fn a_condition_that_failed_at_the_heir_stays_failed_when_the_orderer_that_applied_it_returns() -> Checked {
    for heir_dies in [false, true] {
        let (mut ring, key, rivals) = fail_a_condition_that_held_at_a_former_orderer()?;
        if heir_dies {
            ring.world.crash(ORDERER + 1);
        }
        ring.world.cuts.clear();
        ring.world.lift_snares();
        ring.run_for(20 * SECOND)?;
        assert_eq!(ring.version(ORDERER, &key)?, rivals);
        ring.finish()?;
    }
    Ok(())
}

/// That disk is all that is left, and the rival's put is lost too.
#[test]
fn a_recovery_from_the_orderer_that_applied_a_write_keeps_it_though_its_condition_failed_later() -> Checked {
    let (mut ring, key, rivals) = fail_a_condition_that_held_at_a_former_orderer()?;
    ring.world.crash(ORDERER);
    (ORDERER + 1..ORDERER + 3).for_each(|m| ring.world.destroy(m));
    ring.stop_faults();
    ring.allow_loss();
    assert!(ring.recover(ENTRY, Span::point(Id::of_key(key.as_bytes())))?);
    assert!(ring.version(ENTRY, &key)?.is_some_and(|version| Some(version) != rivals));
    Ok(())
}
