//! Gets that allow an age, and the vouches behind them.

use std::time::Duration;

use ringkeep_core::wire::{self, Glimpse, ToEntry, ToMember};
use ringkeep_core::{Id, Request, Response, Version};
use ringkeep_sim::{Alteration, Checked, Cover, Cut, MS, Ring, SECOND, Settings, is};

const ORDERER: usize = 1;
const MEMBERS: std::ops::Range<usize> = 1..6;
const READER: usize = 0;

/// A ring of seven, and a key that is on five of them. Its range is vouched for, and no node has cached it.
fn vouched_ring() -> Checked<(Ring, String)> {
    vouched_ring_of(10)
}

fn vouched_ring_of(value_len: usize) -> Checked<(Ring, String)> {
    let mut ring =
        Ring::formed(1, Settings { replicas: 5, table_capacity: usize::MAX, ..Settings::default() }, 0..7)?;
    ring.set_value_len(value_len);
    let [key, other] = <[String; 2]>::try_from(Vec::from_iter(ring.keys_of(ORDERER).take(2))).unwrap();
    assert!(ring.put(ORDERER, &key)?.is_ok());
    ring.clear_away()?;
    read(&mut ring, READER, &other, 10)?;
    ring.run_for(SECOND)?;
    Ok((ring, key))
}

fn read(
    ring: &mut Ring,
    entry: usize,
    key: &str,
    max_age_s: u64,
) -> Checked<(Option<Version>, Option<Duration>)> {
    match ring.aged_get(entry, key, max_age_s)?.map(Response::split_age) {
        Ok((Response::Value(record), age)) => Ok((record.map(|it| it.version), age)),
        other => panic!("{other:?}"),
    }
}

/// `None` if a quorum answered.
fn age_of(ring: &mut Ring, entry: usize, key: &str, max_age_s: u64) -> Checked<Option<Duration>> {
    Ok(read(ring, entry, key, max_age_s)?.1)
}

#[test]
fn one_member_answers_and_then_the_cache() -> Checked {
    let (mut ring, key) = vouched_ring()?;
    ring.world.screen(0..7, is!(Member(Read(_))));
    assert!(age_of(&mut ring, READER, &key, 10)?.is_some());
    ring.world.screen(0..7, is!(Member(ToMember::Peek(_))));
    assert!(age_of(&mut ring, READER, &key, 10)?.is_some());
    assert!(ring.world.lift_snares().is_empty());
    ring.finish()
}

#[test]
fn a_replaced_value_shows_until_its_age_is_up_and_never_to_a_plain_get() -> Checked {
    let (mut ring, key) = vouched_ring()?;
    ring.world.screen(MEMBERS, is!(Member(ToMember::Vouch(_))));
    let old = ring.version(READER, &key)?;
    assert!(ring.delete(ORDERER, &key)?.is_ok());
    assert_eq!((read(&mut ring, READER, &key, 10)?.0, ring.version(READER, &key)?), (old, None));
    ring.run_for(10 * SECOND)?;
    assert_eq!(read(&mut ring, READER, &key, 10)?.0, None);
    assert_eq!(read(&mut ring, 2, &key, 60)?.0, old);
    ring.world.lift_snares();
    ring.finish()
}

#[test]
fn nothing_is_vouched_once_nobody_asks() -> Checked {
    let (mut ring, _) = vouched_ring()?;
    ring.run_for(61 * SECOND)?;
    ring.world.screen(0..7, is!(Member(ToMember::Vouch(_))));
    ring.run_for(30 * SECOND)?;
    assert!(ring.world.lift_snares().is_empty());
    Ok(())
}

#[test]
fn where_no_range_is_vouched_for_an_age_costs_no_time() -> Checked {
    let (mut ring, _) = vouched_ring()?;
    let keys = Vec::from_iter(ring.keys_of(ORDERER).skip(2).take(12));
    let mut waits = Vec::new();
    for key in keys {
        ring.run_for(75 * SECOND)?;
        let asked_at = ring.world.now;
        assert_eq!(age_of(&mut ring, READER, &key, 10)?, None);
        waits.push(ring.world.now - asked_at);
    }
    assert!(3 * waits[11] < 2 * waits[0], "{waits:?}");
    Ok(())
}

#[test]
fn nothing_new_is_sent_before_the_switch() -> Checked {
    let mut ring = Ring::formed(1, Settings { switch_from: None, ..Settings::default() }, 0..4)?;
    ring.world.screen(0..4, is!(Member(ToMember::Peek(_) | ToMember::Vouch(_))));
    for _ in 0..3 {
        assert_eq!(age_of(&mut ring, READER, "k", 10)?, None);
        ring.run_for(SECOND)?;
    }
    assert!(ring.world.lift_snares().is_empty());
    Ok(())
}

/// The orderer and one member have the write, and the other three go on without it.
#[test]
fn no_write_is_vouched_for_until_it_is_chosen() -> Checked {
    let (mut ring, key) = vouched_ring()?;
    let old = ring.version(READER, &key)?;
    ring.world.snare(3..6, is!(Member(Accept(_) | Sweep(_))));
    ring.begin_write(ORDERER, &key, true);
    ring.run_for(5500 * MS)?;
    assert_eq!(read(&mut ring, 2, &key, 60)?.0, old);
    [ORDERER, 2].into_iter().for_each(|m| ring.world.destroy(m));
    ring.world.lift_snares();
    ring.finish()
}

/// For all that the orderer can tell, it may have been deposed just before it read its copy.
#[test]
fn nothing_is_vouched_for_until_a_quorum_has_answered() -> Checked {
    let (mut ring, _) = vouched_ring()?;
    ring.world.snare([2], is!(Member(ToMember::Vouch(_))));
    let notice = ring.await_snared(2)?;
    assert!(
        matches!(notice[..], [ref only] if is!(Member(ToMember::Vouch(it)) if it.as_of.is_none())(only.message()))
    );
    ring.world.snare([ORDERER], is!(Orderer(Reply { .. })));
    ring.world.screen([2], is!(Member(ToMember::Vouch(wire::Vouch { as_of: Some(_), .. }))));
    ring.run_for(500 * MS)?;
    let held = ring.world.lift_snares();
    assert!(held.iter().all(|it| it.to == ORDERER));
    ring.world.snare([2], is!(Member(ToMember::Vouch(wire::Vouch { as_of: Some(_), .. }))));
    ring.world.deliver(held);
    ring.run_for(100 * MS)?;
    ring.world.lift_snares();
    ring.finish()
}

#[test]
fn the_side_of_a_deposed_orderer_answers_only_while_its_last_vouch_is_young() -> Checked {
    let (mut ring, key) = vouched_ring()?;
    ring.world.cuts = vec![Cut::Apart(vec![ORDERER, 2])];
    ring.run_for(6 * SECOND)?;
    assert!(ring.put(3, &key)?.is_ok() || ring.put(3, &key)?.is_ok());
    for _ in 0..3 {
        assert!(ring.aged_get(2, &key, 5)?.is_err() && ring.aged_get(2, &key, 600)?.is_ok());
    }
    ring.finish()
}

#[test]
fn a_member_that_lacks_a_write_keeps_no_state() -> Checked {
    let (mut ring, key) = vouched_ring()?;
    ring.world.snare([2], is!(Member(Accept(_) | Sweep(_))));
    assert!(ring.put(ORDERER, &key)?.is_ok());
    ring.run_for(11 * SECOND)?;
    assert_eq!(read(&mut ring, 2, &key, 10)?.0, ring.version(READER, &key)?);
    ring.world.lift_snares();
    ring.finish()
}

#[test]
fn a_range_with_no_quorum_answers_for_a_day_from_its_last_member() -> Checked {
    let (mut ring, key) = vouched_ring()?;
    let old = ring.version(READER, &key)?;
    (1..5).for_each(|m| ring.world.crash(m));
    for (entry, wait) in [(READER, 0), (6, 600 * SECOND)] {
        ring.run_for(wait)?;
        let asked_at = ring.world.now;
        assert_eq!(read(&mut ring, entry, &key, 86_400)?.0, old);
        assert!(ring.world.now - asked_at < SECOND, "{}", ring.world.now - asked_at);
    }
    assert!(ring.aged_get(6, &key, 500)?.is_err() && ring.get(6, &key)?.is_err());
    (1..5).for_each(|m| ring.world.start(m));
    ring.finish()
}

#[test]
fn a_member_that_was_seated_after_the_last_read_answers_in_an_outage() -> Checked {
    for dead in [ORDERER, 3] {
        let (mut ring, key) = vouched_ring()?;
        ring.run_for(70 * SECOND)?;
        ring.world.destroy(dead);
        ring.settle()?;
        ring.run_for(5 * SECOND)?;
        ring.world.screen(0..7, is!(Member(ToMember::Vouch(_))));
        ring.run_for(60 * SECOND)?;
        assert!(ring.world.lift_snares().is_empty(), "the vouches go on");
        let heir = MEMBERS.end;
        assert!(ring.range_at(heir, &key).is_some());
        MEMBERS.filter(|m| *m != dead).for_each(|m| ring.world.crash(m));
        ring.run_for(10 * SECOND)?;
        assert!(matches!(read(&mut ring, heir, &key, 86_400)?, (Some(_), Some(_))));
    }
    Ok(())
}

#[test]
#[should_panic(expected = "NotJoined")]
fn known_issue_a_last_replica_whose_clock_is_stepped_answers_no_get_that_allows_an_age() {
    let (mut ring, key) = vouched_ring().unwrap();
    (0..7).filter(|m| *m != 5).for_each(|m| ring.world.crash(m));
    ring.run_for(3 * SECOND).unwrap();
    ring.world.leap_wall_clock(5, 3 * SECOND);
    ring.run_for(5 * SECOND).unwrap();
    read(&mut ring, 5, &key, 86_400).unwrap();
}

#[test]
fn a_member_that_is_cut_off_alone_answers_its_own_clients() -> Checked {
    let (mut ring, key) = vouched_ring()?;
    ring.world.cuts = vec![Cut::Apart(vec![2])];
    ring.run_for(100 * SECOND)?;
    assert!(age_of(&mut ring, 2, &key, 600)? > Some(Duration::from_secs(100)));
    assert!(ring.aged_get(2, &key, 100)?.is_err());
    ring.finish()
}

#[test]
fn a_frozen_member_passes_no_old_state_for_young() -> Checked {
    let (mut ring, key) = vouched_ring()?;
    ring.world.freeze(2);
    assert!(ring.put(ORDERER, &key)?.is_ok());
    ring.world.cuts = vec![Cut::Apart(vec![2])];
    ring.run_for(20 * SECOND)?;
    ring.world.resume(2);
    ring.world.cuts.clear();
    let latest = ring.version(READER, &key)?;
    assert_eq!(read(&mut ring, READER, &key, 10)?.0, latest);
    ring.finish()
}

#[test]
fn a_frozen_reader_drops_its_cache_as_soon_as_it_hears_a_later_time() -> Checked {
    let (mut ring, key) = vouched_ring()?;
    assert!(age_of(&mut ring, READER, &key, 10)?.is_some());
    ring.world.freeze(READER);
    assert!(ring.put(ORDERER, &key)?.is_ok());
    ring.run_for(20 * SECOND)?;
    let latest = ring.version(6, &key)?;
    ring.world.resume(READER);
    // What waited for it was sent early in its freeze. No poll sets its clock, so only the reports show the time.
    ring.world.screen([READER], is!(Time(_)));
    _ = ring.get(READER, "another")?;
    let answer = ring.aged_get(READER, &key, 10)?.map(|it| it.split_age().0);
    assert!(!matches!(answer, Ok(Response::Value(record)) if record.as_ref().map(|it| it.version) != latest));
    ring.world.lift_snares();
    ring.finish()
}

#[test]
fn a_frozen_gateway_gives_nothing_old_once_it_has_heard_a_later_time() -> Checked {
    let (mut ring, key) = vouched_ring()?;
    let gateway = ring.world.add(Id(7), 7);
    ring.world.machines[gateway].gateway = true;
    ring.world.start(gateway);
    ring.introduce(gateway);
    ring.run_for(10 * SECOND)?;
    assert!(age_of(&mut ring, gateway, &key, 10)?.is_some());
    ring.world.freeze(gateway);
    assert!(ring.put(ORDERER, &key)?.is_ok());
    ring.run_for(20 * SECOND)?;
    let latest = ring.version(READER, &key)?;
    // No poll sets its clock, so only postmarks show the time.
    ring.world.screen([gateway], is!(Time(_)));
    ring.world.resume(gateway);
    ring.begin_get(gateway, "another");
    ring.run_for(100 * MS)?;
    let answer = ring.aged_get(gateway, &key, 10)?.map(|it| it.split_age().0);
    assert!(!matches!(answer, Ok(Response::Value(record)) if record.as_ref().map(|it| it.version) != latest));
    ring.world.lift_snares();
    ring.finish()
}

#[test]
fn an_answer_that_was_held_on_its_way_has_aged() -> Checked {
    let (mut ring, key) = vouched_ring()?;
    ring.world
        .snare([READER], is!(Entry(ToEntry::Peeked(wire::Peeked { glimpse: Glimpse::Vouched { .. }, .. }))));
    ring.world.screen([READER], is!(Entry(Report(_))));
    let tag = ring.begin(READER, Request::read(key.clone().into(), Duration::from_secs(5), true));
    ring.watch(tag);
    ring.run_for(6 * SECOND)?;
    let held = ring.world.lift_snares();
    ring.world.deliver(held.into_iter().take(1).collect());
    ring.run_for(MS)?;
    assert_eq!(ring.take_watched(tag), None);
    ring.finish()
}

#[test]
fn a_long_value_is_fetched_from_one_member_and_measured_without_it() -> Checked {
    let (mut ring, key) = vouched_ring_of(100_000)?;
    ring.world.screen(0..7, is!(Member(Read(_))));
    let measured = ring.ask(READER, Request::read(key.clone().into(), Duration::from_secs(10), false))?;
    assert!(matches!(measured.map(Response::split_age), Ok((Response::Long { len: 100_000, .. }, Some(_)))));
    assert!(age_of(&mut ring, READER, &key, 10)?.is_some());
    assert!(ring.world.lift_snares().is_empty());
    Ok(())
}

/// The history's judge knows every byte that was written.
#[test]
fn altered_rows_and_memory_are_never_served() -> Checked {
    for cover in Cover::ALL {
        let (mut ring, key) = vouched_ring()?;
        ring.world.crash(2);
        assert_eq!(ring.world.alter_disk(2, &[Id::of_key(key.as_bytes())], Alteration::Value, cover), 1);
        ring.world.start(2);
        for _ in 0..20 {
            ring.run_for(500 * MS)?;
            if ring.world.machines[2].is_ready() {
                _ = ring.aged_get(2, &key, 3)?;
            }
        }
        assert!(age_of(&mut ring, READER, &key, 60)?.is_some());
        assert!(ring.world.alter_memory(READER, Alteration::Value) > 0);
        read(&mut ring, READER, &key, 60)?;
    }
    Ok(())
}

#[test]
fn a_reader_that_restarts_beside_a_thawed_member_counts_no_age_by_its_time() -> Checked {
    [0, 10 * SECOND, 35 * SECOND].into_iter().try_for_each(restart_beside_a_thawed_member)
}

/// The reader takes its time from the one member in reach, which has missed 30 s.
fn restart_beside_a_thawed_member(wall_clock_lag: ringkeep_sim::Micros) -> Checked {
    let (mut ring, key) = vouched_ring()?;
    ring.world.machines[READER].wall_clock_lag = wall_clock_lag;
    let old = ring.version(READER, &key)?;
    ring.world.cuts = vec![Cut::Apart(vec![READER, 2])];
    ring.world.freeze(2);
    ring.world.crash(READER);
    assert!(ring.put(ORDERER, &key)?.is_ok());
    ring.run_for(30 * SECOND)?;
    ring.world.resume(2);
    ring.world.start(READER);
    for _ in 0..3 {
        ring.run_for(2 * SECOND)?;
        let answer = ring.aged_get(READER, &key, 25)?.map(|it| it.split_age().0);
        assert!(!matches!(answer, Ok(Response::Value(Some(record))) if Some(record.version) == old));
    }
    ring.world.cuts.clear();
    ring.run_for(30 * SECOND)?;
    read(&mut ring, READER, &key, 10)?;
    ring.run_for(5 * SECOND)?;
    assert!(age_of(&mut ring, READER, &key, 10)?.is_some());
    ring.finish()
}
