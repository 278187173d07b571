//! Writes that share their messages, and what comes between them.

use ringkeep_core::{Id, Message, Mode, Tuning};
use ringkeep_sim::{Checked, Cut, Latency, MS, Ring, SECOND, Settings, is};

const ORDERER: usize = 2;
/// Holds none of the orderer's keys.
const ENTRY: usize = 0;
const KEYS: usize = 60;

fn ring(seed: u64, settings: Settings) -> Checked<(Ring, Vec<String>)> {
    let settings = Settings { replicas: 5, table_capacity: 100, latency: Latency::Flat(80 * MS), ..settings };
    let mut ring = Ring::formed(seed, settings, 0..9)?;
    let keys = Vec::from_iter(ring.keys_of(ORDERER).take(KEYS));
    assert!(ring.put(ENTRY, &keys[0])?.is_ok());
    ring.run_for(10 * SECOND)?;
    Ok((ring, keys))
}

/// The history then judges every key's state too.
fn assert_all_written(mut ring: Ring, puts: &[u64], keys: &[String]) -> Checked {
    let answers = ring.wait_for(puts)?;
    assert!(answers.iter().all(Result::is_ok), "{answers:?}");
    keys.iter().try_for_each(|key| ring.version(1, key).map(|found| assert!(found.is_some())))?;
    ring.finish().map(drop)
}

#[test]
fn no_write_of_a_bundle_has_a_submit_an_accept_or_an_answer_to_itself() -> Checked {
    let (mut ring, keys) = ring(0, Settings::default())?;
    ring.world.screen(0..9, is!(Member(Accept(_)) | Entry(Receipt { .. } | Outcome { .. })));
    let is_alone = |it: &ringkeep_core::wire::Submit| it.command.writes().count() == 1;
    ring.world.screen(0..9, is!(Orderer(Submit(submit)) if is_alone(submit)));
    let puts = ring.begin_bundle(ENTRY, &keys);
    assert!(ring.wait_for(&puts)?.iter().all(Result::is_ok));
    assert_eq!(ring.world.lift_snares().len(), 0);
    ring.finish().map(drop)
}

#[test]
fn a_ring_before_the_switch_is_sent_no_bundle() -> Checked {
    let (mut ring, keys) = ring(0, Settings { switch_from: None, ..Settings::default() })?;
    let puts = ring.begin_bundle(ENTRY, &keys);
    assert!(ring.wait_for(&puts)?.iter().all(Result::is_ok));
    assert!(!ring.world.totals().modes.has(Mode::Bundle));
    ring.finish().map(drop)
}

#[test]
fn a_bundle_is_finished_whenever_its_orderer_dies() -> Checked {
    for delay in (0..400).step_by(25) {
        let (mut ring, keys) = ring(delay, Settings::default())?;
        let puts = ring.begin_bundle(ENTRY, &keys);
        puts.iter().for_each(|put| ring.watch(*put));
        ring.run_for(delay * MS)?;
        ring.world.destroy(ORDERER);
        ring.run_for(10 * SECOND)?;
        assert!(puts.iter().all(|put| ring.take_watched(*put).unwrap().is_ok()), "after {delay} ms");
        assert_all_written(ring, &[], &keys)?;
    }
    Ok(())
}

#[test]
fn a_bundle_that_is_sent_to_the_next_orderer_undoes_no_later_delete() -> Checked {
    let (mut ring, keys) = ring(0, Settings::default())?;
    ring.world.cuts.push(Cut::Deaf(vec![ENTRY]));
    let puts = ring.begin_bundle(ENTRY, &keys);
    ring.run_for(400 * MS)?;
    assert!(ring.version(1, &keys[1])?.is_some() && ring.delete(1, &keys[1])?.is_ok());
    ring.world.destroy(ORDERER);
    ring.run_for(100 * MS)?;
    ring.world.cuts.clear();
    assert!(ring.wait_for(&puts)?.iter().all(Result::is_ok));
    assert!(ring.world.totals().modes.has(Mode::WriteResent));
    assert_eq!(ring.version(1, &keys[1])?, None);
    ring.finish().map(drop)
}

#[test]
fn a_bundle_parts_when_a_newcomer_has_split_its_range() -> Checked {
    // It is sent to the orderer of its first key.
    for goes_to_newcomer in [false, true] {
        let (mut ring, mut keys) = ring(0, Settings::default())?;
        keys.sort_by_key(|key| Id::of_key(key.as_bytes()));
        let newcomer = ring.world.add(Id::of_key(keys[KEYS / 2].as_bytes()), 9);
        ring.world.start(newcomer);
        ring.wait(|ring| ring.range_at(newcomer, &keys[0]).is_some_and(|it| it.ordering))?;
        if !goes_to_newcomer {
            keys.reverse();
        }
        let puts = ring.begin_bundle(ENTRY, &keys);
        assert!(ring.wait_for(&puts)?.iter().all(Result::is_ok));
        assert!(ring.world.totals().modes.has(Mode::BundleRefused));
        assert_all_written(ring, &[], &keys)?;
    }
    Ok(())
}

#[test]
fn a_seal_that_overtakes_a_bundles_accepts_loses_none_of_its_writes() -> Checked {
    let (mut ring, keys) = ring(0, Settings::default())?;
    ring.world.snare(0..9, is!(Member(Accepts(_))));
    let puts = ring.begin_bundle(ENTRY, &keys);
    ring.run_for(100 * MS)?;
    ring.world.leave(ORDERER + 2);
    assert!(ring.wait_for(&puts)?.iter().all(Result::is_ok));
    ring.world.lift_snares();
    assert_all_written(ring, &[], &keys)
}

#[test]
fn a_bundled_write_of_a_value_that_travels_in_pieces_has_a_plain_cover() -> Checked {
    let tuning = Tuning { piece_len: 1_024, ..Tuning::default() };
    let (mut ring, keys) = ring(0, Settings { datagram_len: Some(1_200), tuning, ..Settings::default() })?;
    ring.set_value_len(4_000);
    let puts = ring.begin_bundle(ENTRY, &keys[..2]);
    assert!(ring.wait_for(&puts)?.iter().all(Result::is_ok));
    assert!(ring.world.totals().modes.has(Mode::Parcel));
    assert_all_written(ring, &[], &keys[..2])
}

#[derive(Clone, Copy, Debug)]
enum Upset {
    Nothing,
    OrdererDies,
    MemberLeaves,
    RangeSplits,
}

/// The kinds of messages in `held`, a bit set, come again after all else, and after a rival's delete.
fn hold_back(held: u8, upset: Upset) -> Checked {
    let (mut ring, mut keys) = ring(held.into(), Settings::default())?;
    keys.truncate(6);
    keys.sort_by_key(|key| Id::of_key(key.as_bytes()));
    let kinds: [fn(&Message) -> bool; 4] = [
        is!(Orderer(Submit(_))),
        is!(Member(Accepts(_))),
        is!(Orderer(Accepted { .. })),
        is!(Entry(Outcomes { .. })),
    ];
    (0..kinds.len()).filter(|nth| held >> nth & 1 == 1).for_each(|nth| ring.world.screen(0..10, kinds[nth]));
    let puts = ring.begin_bundle(ENTRY, &keys);
    puts.iter().for_each(|put| ring.watch(*put));
    ring.run_for(60 * MS)?;
    match upset {
        Upset::Nothing => {}
        Upset::OrdererDies => ring.world.destroy(ORDERER),
        Upset::MemberLeaves => ring.world.leave(ORDERER + 2),
        Upset::RangeSplits => {
            let newcomer = ring.world.add(Id::of_key(keys[2].as_bytes()), 9);
            ring.world.start(newcomer);
        }
    }
    ring.run_for(2 * SECOND)?;
    let late = ring.world.lift_snares();
    let rivals = [0, 5].map(|nth| ring.begin_write(1, &keys[nth], false));
    rivals.iter().for_each(|delete| ring.watch(*delete));
    ring.run_for(10 * SECOND)?;
    let answers = Vec::from_iter(puts.iter().chain(&rivals).map(|write| ring.take_watched(*write).unwrap()));
    assert!(answers.iter().all(Result::is_ok), "{held:04b}, {upset:?}: {answers:?}");
    assert!(ring.delete(1, &keys[1])?.is_ok());
    ring.world.deliver(late);
    ring.run_for(SECOND)?;
    assert_eq!(ring.version(1, &keys[1])?, None);
    assert_all_written(ring, &[], &keys[2..5])
}

#[test]
fn each_write_of_a_bundle_takes_effect_once_whichever_messages_are_late_in_whichever_upset() -> Checked {
    let upsets = [Upset::Nothing, Upset::OrdererDies, Upset::MemberLeaves, Upset::RangeSplits];
    upsets.into_iter().try_for_each(|upset| (0..16).try_for_each(|held| hold_back(held, upset)))
}

/// Two neighbours of eight have died, at three copies. Returns keys of the range that they have stopped, and of the one
/// that follows it.
fn beside_a_dead_range(keys: usize) -> Checked<(Ring, Vec<String>, Vec<String>)> {
    let settings =
        Settings { replicas: 3, table_capacity: 100, latency: Latency::Flat(MS), ..Settings::default() };
    let mut ring = Ring::formed(0, settings, 0..8)?;
    let [lost, sound] = [3, 4].map(|m| Vec::from_iter(ring.keys_of(m).take(keys)));
    (3..5).for_each(|m| ring.world.destroy(m));
    ring.run_for(30 * SECOND)?;
    assert!(ring.put(ENTRY, &lost[0])?.is_err() && ring.put(ENTRY, &sound[0])?.is_ok());
    ring.run_for(10 * SECOND)?;
    Ok((ring, lost, sound))
}

#[test]
fn a_bundle_that_begins_in_a_dead_range_fails_no_key_of_the_next() -> Checked {
    let (mut ring, lost, sound) = beside_a_dead_range(20)?;
    // The table takes both for one range, and its survivor would take a bundle apart.
    ring.world.screen(5..6, is!(Orderer(Submit(submit)) if submit.command.writes().count() > 20));
    let puts = ring.begin_bundle(ENTRY, &[lost, sound].concat());
    let served = Vec::from_iter(ring.wait_for(&puts)?.iter().map(Result::is_ok));
    assert_eq!(served, [[false; 20], [true; 20]].concat());
    Ok(())
}

#[test]
fn bundles_for_a_dead_range_count_as_their_writes_and_the_excess_is_refused_at_once() -> Checked {
    let (mut ring, lost, sound) = beside_a_dead_range(200)?;
    let (keys, mut puts) = ([lost, sound[..5].to_vec()].concat(), Vec::new());
    for _ in 0..40 {
        puts.extend(ring.begin_bundle(ENTRY, &keys));
        puts.iter().rev().take(keys.len()).for_each(|put| ring.watch(*put));
        ring.run_for(100 * MS)?;
    }
    let answers = Vec::from_iter(puts.iter().map(|put| ring.take_watched(*put)));
    let waiting = answers.iter().filter(|it| it.is_none()).count();
    assert!((3000..4500).contains(&waiting), "{waiting}");
    let last = &answers[answers.len() - keys.len()..];
    assert_eq!(last.iter().flatten().filter(|it| it.is_ok()).count(), 5);
    Ok(())
}
