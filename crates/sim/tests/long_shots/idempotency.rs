//! Fresh idempotency keys are taken wherever a ring has had no reason to forget.

use std::time::Duration;

use ringkeep_core::{
    Answer, Change, Edit, Failure, Id, Request, Response, Span, TAG_LIFE, Table, Tag, TagRefusal,
    TrailTuning, Write, reserved_key,
};
use ringkeep_sim::{Checked, Latency, MS, Ring, SECOND, Settings, is};

fn ring(seed: u64, nodes: usize) -> Checked<Ring> {
    Ring::formed(seed, Settings::default(), 0..nodes)
}

/// Puts under fresh keys through node 0, one after another. Each must be applied.
fn put_for(ring: &mut Ring, key: &str, seconds: u64, gap: u64) -> Checked {
    let until = ring.world.now + seconds * SECOND;
    while ring.world.now < until {
        let tag = ring.begin_keyed_put(0, key);
        let answer = ring.wait_for(&[tag])?.remove(0);
        assert!(answer.is_ok(), "{answer:?}");
        ring.run_for(gap)?;
    }
    Ok(())
}

#[test]
fn a_busy_key_takes_them_in_calm_and_through_a_death_a_join_and_a_leave() -> Checked {
    (0..3).try_for_each(|seed| {
        let mut ring = ring(seed, 5)?;
        let key = ring.keys_of(1).next().unwrap();
        // Longer than the members remember dropped notes.
        put_for(&mut ring, &key, 120, 200 * MS)?;
        ring.world.destroy(1);
        put_for(&mut ring, &key, 20, 200 * MS)?;
        let heir = ring.join_at(ring.world.machines[1].id(), 9);
        put_for(&mut ring, &key, 30, 200 * MS)?;
        assert!(ring.range_at(heir, &key).unwrap().ordering);
        ring.world.leave(heir);
        put_for(&mut ring, &key, 50, 200 * MS)?;
        ring.finish()
    })
}

#[test]
fn a_key_that_has_dropped_old_notes_takes_them_straight_after_a_power_cut() -> Checked {
    (0..3).try_for_each(|seed| {
        let mut ring = ring(seed, 3)?;
        put_for(&mut ring, "k0", 900, 70 * SECOND)?;
        (0..3).for_each(|m| ring.world.crash(m));
        (0..3).for_each(|m| ring.world.start(m));
        ring.wait(|ring| ring.put(0, "k1").unwrap().is_ok() && ring.version(0, "k0").is_ok())?;
        put_for(&mut ring, "k0", 1, SECOND)?;
        ring.finish()
    })
}

#[test]
fn a_recovered_range_takes_none_until_it_would_know_of_an_earlier_try() -> Checked {
    let mut ring = ring(0, 5)?;
    let key = ring.keys_of(1).next().unwrap();
    put_for(&mut ring, &key, 400, 100 * SECOND)?;
    ring.allow_loss();
    [1, 2].into_iter().for_each(|m| ring.world.destroy(m));
    ring.run_for(5 * SECOND)?;
    ring.recover(0, Span::ALL)?;
    ring.wait(|ring| ring.put(0, &key).unwrap().is_ok())?;
    let tag = ring.begin_keyed_put(0, &key);
    assert_eq!(ring.wait_for(&[tag])?, [Err(Failure::Tag(TagRefusal::CannotTell))]);
    ring.run_for(65 * SECOND)?;
    put_for(&mut ring, &key, 1, SECOND)?;
    let running = ring.running();
    running.iter().for_each(|m| ring.world.crash(*m));
    running.iter().for_each(|m| ring.world.start(*m));
    ring.wait(|ring| ring.put(0, &key).unwrap().is_ok())?;
    put_for(&mut ring, &key, 1, SECOND)?;
    ring.finish()
}

#[test]
fn a_recovered_range_takes_them_after_a_minute_though_its_orderers_come_and_go() -> Checked {
    for dies in [false, true] {
        let mut ring = ring(0, 5)?;
        let key = ring.keys_of(1).next().unwrap();
        ring.allow_loss();
        [1, 2].into_iter().for_each(|m| ring.world.destroy(m));
        ring.run_for(5 * SECOND)?;
        ring.recover(0, Span::ALL)?;
        for host in [8, 9] {
            ring.run_for(15 * SECOND)?;
            let heir = ring.join_at(Id(ring.world.machines[1].id().0 + host as u128), host);
            ring.run_for(15 * SECOND)?;
            assert!(ring.range_at(heir, &key).unwrap().ordering);
            if host == 8 {
                let tag = ring.begin_keyed_put(0, &key);
                assert_eq!(ring.wait_for(&[tag])?, [Err(Failure::Tag(TagRefusal::CannotTell))]);
            }
            if dies { ring.world.destroy(heir) } else { ring.world.leave(heir) }
        }
        ring.run_for(3 * SECOND)?;
        put_for(&mut ring, &key, 1, SECOND)?;
        ring.finish()?;
    }
    Ok(())
}

/// Its orderer's restart makes one range's ticks leap, so the other's dates say nothing of them.
#[test]
fn keys_take_them_as_their_range_merges_with_one_whose_ticks_are_behind() -> Checked {
    (0..3).try_for_each(|seed| {
        let mut ring = ring(seed, 5)?;
        let [busy, quiet, resting] = [0, 1, 2].map(|n| ring.keys_of(1).nth(n).unwrap());
        ring.world.crash(1);
        ring.world.start(1);
        ring.settle()?;
        put_for(&mut ring, &resting, 5, 100 * MS)?;
        for round in 0..50 {
            if round == 40 {
                ring.world.leave(1);
            }
            put_for(&mut ring, &busy, 4, 200 * MS)?;
            put_for(&mut ring, &quiet, 1, SECOND)?;
            put_for(&mut ring, &resting, u64::from(round == 42), SECOND)?;
        }
        ring.finish()
    })
}

/// One range has had its orderer for a minute, and the other has no dates yet.
#[test]
fn new_keys_take_them_as_ranges_with_graves_merge_in_a_young_ring() -> Checked {
    (0..3).try_for_each(|seed| {
        let mut ring = ring(seed, 5)?;
        // From 1970, a horizon would stay at zero for three days.
        (0..5).for_each(|m| ring.world.set_wall_clock(m, 1_000_000 * SECOND));
        let keys = Vec::from_iter(ring.keys_of(1).take(12));
        assert!(ring.put(0, &keys[0])?.is_ok() && ring.delete(0, &keys[0])?.is_ok());
        for _ in 0..3 {
            ring.run_for(25 * SECOND)?;
            ring.world.crash(2);
            ring.world.start(2);
        }
        ring.settle()?;
        ring.world.destroy(1);
        keys[1..].iter().try_for_each(|key| put_for(&mut ring, key, 1, 3 * SECOND))?;
        ring.finish()
    })
}

#[test]
fn busy_keys_take_them_straight_after_a_power_cut_and_know_a_second_try() -> Checked {
    for (seed, seconds) in [(0, 10), (1, 70), (2, 200)] {
        let mut ring = ring(seed, 3)?;
        let increment = |ring: &mut Ring, name: u64| {
            let write = Write::new(reserved_key(0), Change::Edit(Edit::Increment(1)), Vec::new());
            let tag = Some(Tag::new(&name.to_be_bytes(), &write, TAG_LIFE));
            ring.ask(0, Request::Write(Write { tag, ..write }))
        };
        let mut answers = Vec::new();
        for name in 0..seconds * 5 {
            answers.push(increment(&mut ring, name)?);
            assert!(ring.put(0, "k0")?.is_ok());
            ring.run_for(200 * MS)?;
        }
        (0..3).for_each(|m| ring.world.crash(m));
        (0..3).for_each(|m| ring.world.start(m));
        ring.settle()?;
        put_for(&mut ring, "k0", 1, SECOND)?;
        assert!(increment(&mut ring, u64::MAX)?.is_ok(), "seed {seed}");
        let dropped = answers.len() - 30;
        assert_eq!(increment(&mut ring, dropped as u64)?, answers[dropped]);
        ring.run_for(200 * SECOND)?;
        assert!(ring.world.machines.iter().all(|machine| machine.disk.ids(Table::Notes).is_empty()));
    }
    Ok(())
}

#[test]
fn a_swap_that_reached_only_its_orderers_disk_is_answered_after_a_restart() -> Checked {
    (0..4).try_for_each(|seed| {
        let settings = Settings { latency: Latency::Flat(40 * MS), ..Settings::default() };
        let mut ring = Ring::formed(seed, settings, 0..3)?;
        let id = ringkeep_core::Id::of_key(&reserved_key(0));
        let orderer = (0..3).min_by_key(|m| ring.world.machines[*m].id().0.wrapping_sub(id.0)).unwrap();
        let swap = |value: &'static str| {
            let put = Write::new(reserved_key(0), Change::Put(value.into()), Vec::new());
            Request::Write(Write { wants_previous: true, ..put })
        };
        let [entry, third] = [1, 2].map(|after| (orderer + after) % 3);
        assert!(ring.ask(entry, swap("old"))?.is_ok());
        ring.world.screen([entry, third], is!(Member(Accept(_))));
        let second = ring.begin(entry, swap("new"));
        ring.run_for(100 * MS)?;
        // The next quorum needs the orderer's disk.
        [orderer, third].into_iter().for_each(|m| ring.world.crash(m));
        ring.run_for(100 * MS)?;
        ring.world.lift_snares();
        [orderer, third].into_iter().for_each(|m| ring.world.start(m));
        let answer = ring.wait_for(&[second])?.remove(0);
        let Ok(Response::Written(written)) = answer else { panic!("seed {seed}: {answer:?}") };
        assert_eq!(written.previous.unwrap().value, "old");
        Ok(())
    })
}

/// The vote for the last of them counts for all, so the rest are never sent again.
fn put_after_a_missed_burst(seconds_until_orderer_dies: u64, settings: Settings) -> Checked<Answer> {
    miss_a_burst(seconds_until_orderer_dies, settings, |ring, orderer| ring.world.destroy(orderer))
}

fn miss_a_burst(
    seconds_until_orderer_goes: u64,
    settings: Settings,
    go: fn(&mut Ring, usize),
) -> Checked<Answer> {
    let mut ring = Ring::formed(0, Settings { latency: Latency::Flat(40 * MS), ..settings }, 0..5)?;
    let key = ring.keys_of(1).next().unwrap();
    put_for(&mut ring, &key, 5, 0)?;
    let orderer = (0..5).find(|m| ring.range_at(*m, &key).is_some_and(|range| range.ordering)).unwrap();
    ring.world.screen((0..5).filter(|m| *m != orderer), is!(Member(Accept(_))));
    let mut burst = Vec::from_iter((0..60).map(|_| ring.begin_keyed_put(orderer, &key)));
    ring.run_for(100 * MS)?;
    ring.world.lift_snares();
    burst.push(ring.begin_keyed_put(orderer, &key));
    assert!(ring.wait_for(&burst)?.iter().all(Result::is_ok));
    put_for(&mut ring, &key, seconds_until_orderer_goes, 0)?;
    go(&mut ring, orderer);
    ring.run_for(3 * SECOND)?;
    let put = ring.begin_keyed_put((orderer + 1) % 5, &key);
    Ok(ring.wait_for(&[put])?.remove(0))
}

#[test]
fn a_key_takes_them_from_its_next_orderer_though_every_member_missed_a_burst() -> Checked {
    assert_eq!(put_after_a_missed_burst(4, Settings::default())?.err(), None);
    Ok(())
}

#[test]
#[should_panic(expected = "CannotTell")]
fn known_issue_an_heir_lacks_the_notes_that_only_its_orderer_had() {
    let settings = Settings { drain_time: Duration::from_secs(2), ..Settings::default() };
    assert_eq!(miss_a_burst(0, settings, |ring, orderer| ring.world.shut_down(orderer)).unwrap().err(), None);
}

#[test]
#[should_panic(expected = "CannotTell")]
fn known_issue_a_missed_bursts_notes_die_with_its_orderer() {
    assert_eq!(put_after_a_missed_burst(0, Settings::default()).unwrap().err(), None);
}

#[test]
fn a_write_with_little_time_hears_that_the_members_cannot_tell_before_it_expires() -> Checked {
    let settings = Settings { deadline: Duration::from_millis(1500), ..Settings::default() };
    assert_eq!(put_after_a_missed_burst(0, settings)?, Err(Failure::Tag(TagRefusal::CannotTell)));
    Ok(())
}

fn replace_all_members_after_a_burst(is_written_between: bool) -> Checked {
    let mut ring = ring(0, 8)?;
    let key = ring.keys_of(1).next().unwrap();
    put_for(&mut ring, &key, 3, 50 * MS)?;
    for leaver in 1..=3 {
        ring.world.leave(leaver);
        ring.run_for(6 * SECOND)?;
        put_for(&mut ring, &key, u64::from(is_written_between && leaver == 1), SECOND)?;
    }
    put_for(&mut ring, &key, 1, SECOND)
}

#[test]
fn a_newcomer_that_sees_one_write_takes_them_once_the_older_members_have_left() -> Checked {
    replace_all_members_after_a_burst(true)
}

#[test]
fn a_key_takes_them_once_all_its_members_are_replaced_while_it_rests() -> Checked {
    replace_all_members_after_a_burst(false)
}

/// The newcomers take longer to ask for all the notes than to take every seat.
fn replace_all_members_of_many_busy_keys(seed: u64, do_they_leave: bool) -> Checked {
    let settings = Settings { latency: Latency::Flat(2 * MS), copy_rate: None, ..Settings::default() };
    let mut ring = Ring::formed(seed, Settings { tuning: Default::default(), ..settings }, 0..6)?;
    let keys = Vec::from_iter(ring.keys_of(1).take(400));
    let put_all = |ring: &mut Ring| {
        let puts = Vec::from_iter(keys.iter().map(|key| ring.begin_keyed_put(0, key)));
        let failures = Vec::from_iter(ring.wait_for(&puts)?.into_iter().filter_map(Result::err));
        assert!(failures.is_empty(), "seed {seed}: {} failed, such as {:?}", failures.len(), failures[0]);
        Checked::Ok(())
    };
    (0..20).try_for_each(|_| put_all(&mut ring))?;
    for nth in 1..=3 {
        ring.join_at(ringkeep_core::Id(ring.world.machines[1].id().0 - nth as u128), 6 + nth);
    }
    ring.wait(|ring| (1..=3).all(|m| ring.range_at(m, &keys[0]).is_none()))?;
    (1..=3).filter(|_| do_they_leave).for_each(|m| ring.world.leave(m));
    ring.run_for(if do_they_leave { 15 * SECOND } else { 0 })?;
    put_all(&mut ring)
}

#[test]
fn many_busy_keys_take_them_as_newcomers_take_every_seat_at_once() -> Checked {
    (0..3).try_for_each(|seed| replace_all_members_of_many_busy_keys(seed, false))
}

#[test]
fn many_busy_keys_take_them_once_the_members_that_newcomers_replaced_have_left() -> Checked {
    (0..3).try_for_each(|seed| replace_all_members_of_many_busy_keys(seed, true))
}

/// So many puts a second under fresh keys, none waiting for another. Each must be applied.
fn pour(ring: &mut Ring, key: &str, seconds: u64, rate: u64) -> Checked {
    let mut puts = Vec::new();
    for _ in 0..seconds * rate {
        let put = ring.begin_keyed_put(0, key);
        ring.watch(put);
        puts.push(put);
        ring.run_for(SECOND / rate)?;
    }
    ring.run_for(3 * SECOND)?;
    let failures = Vec::from_iter(puts.into_iter().filter_map(|put| ring.take_watched(put).unwrap().err()));
    assert!(failures.is_empty(), "{} failed, such as {:?}", failures.len(), failures[0]);
    Ok(())
}

#[test]
fn a_hot_key_takes_them_as_all_its_members_leave_together_and_the_new_ones_restart() -> Checked {
    let mut ring = ring(0, 8)?;
    let key = ring.keys_of(1).next().unwrap();
    pour(&mut ring, &key, 50, 100)?;
    (1..=3).for_each(|leaver| ring.world.leave(leaver));
    pour(&mut ring, &key, 20, 100)?;
    assert_eq!(ring.running(), [0, 4, 5, 6, 7]);
    (4..8).for_each(|m| ring.world.crash(m));
    (4..8).for_each(|m| ring.world.start(m));
    ring.settle()?;
    pour(&mut ring, &key, 5, 100)
}

#[test]
fn a_hot_key_takes_them_as_a_distant_node_joins_and_comes_to_order_it() -> Checked {
    let settings = Settings { latency: Latency::Flat(200 * MS), ..Settings::default() };
    let mut ring = Ring::formed(0, settings, 0..4)?;
    let key = ring.keys_of(1).next().unwrap();
    pour(&mut ring, &key, 50, 300)?;
    let heir = ring.join_at(ringkeep_core::Id::of_key(key.as_bytes()), 9);
    pour(&mut ring, &key, 25, 300)?;
    assert!(ring.range_at(heir, &key).unwrap().ordering);
    Ok(())
}

#[test]
fn a_key_takes_them_after_plain_writes_to_others_have_pushed_out_its_notes() -> Checked {
    let trails = TrailTuning { dropped_max: 200, ..TrailTuning::default() };
    let mut ring = Ring::formed(0, Settings { trails, ..Settings::default() }, 0..3)?;
    for put in 0..600 {
        assert!(ring.put(0, &format!("k{}", put / 20))?.is_ok());
    }
    put_for(&mut ring, "k0", 1, SECOND)
}

#[test]
fn a_quiet_key_takes_them_under_the_longest_deadline() -> Checked {
    let deadline = std::time::Duration::from_secs(600);
    let mut ring = Ring::formed(0, Settings { deadline, ..Settings::default() }, 0..3)?;
    let [quiet, busy] = [0, 1].map(|n| ring.keys_of(1).nth(n).unwrap());
    for _ in 0..40 {
        put_for(&mut ring, &quiet, 1, SECOND)?;
        put_for(&mut ring, &busy, 5, SECOND)?;
    }
    Ok(())
}

/// No orderer lasts long enough to store a past. So the trail stays full, and only a saved row shows that its floor is old.
#[test]
fn a_resting_key_takes_them_after_many_short_lived_orderers_and_a_power_cut() -> Checked {
    let mut ring = ring(0, 3)?;
    let key = ring.keys_of(1).next().unwrap();
    put_for(&mut ring, &key, 5, 200 * MS)?;
    for _ in 0..8 {
        ring.run_for(15 * SECOND)?;
        ring.world.pause(1);
        ring.run_for(5 * SECOND)?;
        ring.world.resume(1);
        ring.settle()?;
    }
    (0..3).for_each(|m| ring.world.crash(m));
    (0..3).for_each(|m| ring.world.start(m));
    ring.settle()?;
    put_for(&mut ring, &key, 1, SECOND)?;
    ring.run_for(200 * SECOND)?;
    assert!(ring.world.machines.iter().all(|machine| machine.disk.ids(Table::Notes).is_empty()));
    ring.finish()
}
