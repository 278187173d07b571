//! No way by which records come fills a disk.

use ringkeep_core::wire::{Errand, ToRecovery};
use ringkeep_core::{Failure, Id, Intake, RangePhase, Span, Table, Tuning};
use ringkeep_sim::{Checked, MS, Ring, SECOND, Settings, is};

const VALUE_LEN: usize = 1_000;
const RESERVE_RECORDS: usize = 20;

fn three_nodes(seed: u64) -> Checked<Ring> {
    let spent_reserve = (RESERVE_RECORDS * VALUE_LEN) as u64;
    let tuning = Tuning { spent_reserve, fetches_in_flight_max: 4, ..Settings::default().tuning };
    let mut ring = Ring::formed(seed, Settings { tuning, ..Settings::default() }, 0..3)?;
    ring.pad_values_to(VALUE_LEN);
    Ok(ring)
}

fn held(ring: &Ring, m: usize) -> usize {
    ring.world.machines[m].disk.ids(Table::Records).len()
}

fn intake(ring: &mut Ring, m: usize) -> Intake {
    ring.world.machines[m].status().unwrap().me.intake
}

#[test]
fn a_range_that_would_not_fit_goes_to_another_node_until_there_is_room() -> Checked {
    for seed in 0..8 {
        let mut ring = three_nodes(seed)?;
        ring.fill(300)?;
        let [small, large] =
            [3, 4].map(|host| ring.join_at(Id(ring.world.machines[2].id().0 + host as u128), host));
        ring.world.machines[small].set_room(10 * VALUE_LEN as u64);
        ring.world.destroy(2);
        ring.run_for(30 * SECOND)?;
        assert_eq!(
            (intake(&mut ring, small), held(&ring, small), held(&ring, large)),
            (Intake::Full, 0, 300)
        );
        ring.world.machines[small].set_room(400 * VALUE_LEN as u64);
        ring.wait(|ring| held(ring, small) > 0)?;
        ring.finish()?;
    }
    Ok(())
}

/// The ring then keeps 10 records, and the graves of so many other keys.
fn leave_graves(ring: &mut Ring, graves: usize) -> Checked {
    ring.fill(10)?;
    let tags = Vec::from_iter((0..graves).map(|n| ring.begin_write(0, &format!("{n:0>200}"), false)));
    assert!(ring.wait_for(&tags)?.iter().all(Result::is_ok));
    ring.run_for(400 * SECOND)?;
    assert_eq!(held(ring, 0), 10 + graves);
    Ok(())
}

#[test]
fn graves_that_keep_a_range_from_its_third_copy_are_purged() -> Checked {
    for seed in 0..4 {
        let mut ring = three_nodes(seed)?;
        leave_graves(&mut ring, 200)?;
        let grave_bytes = |ring: &mut Ring| -> u64 {
            ring.world.machines[0].status().unwrap().ranges.iter().map(|it| it.grave_bytes).sum()
        };
        assert_eq!(grave_bytes(&mut ring), 200 * 300);
        let small = ring.join_at(Id(ring.world.machines[2].id().0 + 1), 3);
        ring.world.machines[small].set_room(16 * VALUE_LEN as u64);
        ring.world.destroy(2);
        ring.run_for(60 * SECOND)?;
        let keys: u64 = ring.world.machines[small].status().unwrap().ranges.iter().map(|it| it.keys).sum();
        assert_eq!(keys, 10, "seed {seed}");
        assert!(grave_bytes(&mut ring) < 200 * 300 / 2);
        ring.finish()?;
    }
    Ok(())
}

#[test]
fn many_graves_keep_a_range_from_its_third_copy_hardly_longer_than_a_few() -> Checked {
    let tuning = Tuning { spent_reserve: 20_000, ..Tuning::default() };
    let mut ring = Ring::formed(1, Settings { tuning, ..Settings::default() }, 0..3)?;
    ring.fill(10)?;
    let names = Vec::from_iter(ring.keys_of(1).take(12_000));
    for names in names.chunks(500) {
        let tags = Vec::from_iter(names.iter().map(|name| ring.begin_write(0, name, false)));
        assert!(ring.wait_for(&tags)?.iter().all(Result::is_ok));
    }
    ring.run_for(400 * SECOND)?;
    let small = ring.join_at(Id(ring.world.machines[2].id().0 + 1), 3);
    ring.world.machines[small].set_room(16 * VALUE_LEN as u64);
    ring.world.destroy(2);
    ring.wait(|ring| held(ring, 0) < names.len())?;
    ring.run_for(10 * SECOND)?;
    assert!(held(&ring, 0) < 1_000, "{} graves are left", held(&ring, 0));
    Ok(())
}

#[test]
fn graves_go_for_a_node_that_has_closed_for_want_of_room_and_not_for_a_leaver() -> Checked {
    for is_leaver in [false, true] {
        let tuning = Tuning { spent_reserve: 20_000, ..Settings::default().tuning };
        let mut ring = Ring::formed(1, Settings { replicas: 7, tuning, ..Settings::default() }, 0..4)?;
        leave_graves(&mut ring, 200)?;
        if is_leaver {
            ring.world.leave(3)
        } else {
            ring.world.set_intake(3, Intake::Closed)
        }
        ring.run_for(90 * SECOND)?;
        assert_eq!(held(&ring, 0), if is_leaver { 210 } else { 10 });
    }
    Ok(())
}

#[test]
fn a_full_member_has_its_graves_purged_unless_they_would_free_little() -> Checked {
    for (graves, left) in [(200, 0), (2, 2)] {
        let mut ring = three_nodes(1)?;
        leave_graves(&mut ring, graves)?;
        ring.world.set_intake(1, Intake::Full);
        ring.run_for(50 * SECOND)?;
        assert_eq!(held(&ring, 1), 10 + left);
    }
    Ok(())
}

#[test]
fn a_spent_member_that_is_hollow_does_not_copy_its_ranges() -> Checked {
    for seed in 0..8 {
        let mut ring = three_nodes(seed)?;
        ring.fill(300)?;
        ring.world.replace_disk(2, Default::default());
        ring.world.start(2);
        ring.world.set_intake(2, Intake::Spent);
        ring.run_for(30 * SECOND)?;
        assert!(held(&ring, 2) <= RESERVE_RECORDS);
        ring.finish()?;
    }
    Ok(())
}

#[test]
fn a_spent_member_is_mended_only_within_its_reserve_and_fetches_no_more_as_an_orderer() -> Checked {
    for seed in 0..8 {
        let mut ring = three_nodes(seed)?;
        let keys = Vec::from_iter(ring.keys_of(1).take(200));
        ring.world.screen([2], is!(Member(Accept(_) | Sweep(_))));
        let tags = Vec::from_iter(keys.iter().map(|key| ring.begin_write(0, key, true)));
        ring.wait_for(&tags)?;
        ring.run_for(4 * SECOND)?;
        ring.world.set_intake(2, Intake::Spent);
        ring.world.lift_snares();
        ring.run_for(20 * SECOND)?;
        assert!((1..=RESERVE_RECORDS).contains(&held(&ring, 2)));
        assert!(ring.delete(0, &keys[0])?.is_ok());
        ring.world.screen([2], is!(Member(Prepare { .. })));
        ring.world.crash(1);
        ring.run_for(15 * SECOND)?;
        assert!(held(&ring, 2) <= RESERVE_RECORDS + 4);
        ring.finish()?;
    }
    Ok(())
}

#[test]
fn a_recovery_seats_no_newcomer_that_its_draft_would_not_fit() -> Checked {
    for seed in 0..8 {
        let mut ring = three_nodes(seed)?;
        ring.fill(300)?;
        ring.run_for(60 * SECOND)?;
        (1..3).for_each(|m| ring.world.destroy(m));
        let [small, ..] =
            [3, 4, 5].map(|host| ring.join_at(Id(ring.world.machines[2].id().0 + host as u128), host));
        ring.world.machines[small].set_room(10 * VALUE_LEN as u64);
        ring.run_for(15 * SECOND)?;
        assert!(ring.recover(0, Span::ALL)?);
        assert_eq!((intake(&mut ring, small), held(&ring, small)), (Intake::Full, 0));
        ring.world.machines[small].set_room(400 * VALUE_LEN as u64);
        ring.finish()?;
    }
    Ok(())
}

#[test]
fn a_spent_survivor_takes_a_draft_only_within_its_reserve_though_it_has_records_as_long() -> Checked {
    for seed in 0..8 {
        let mut ring = three_nodes(seed)?;
        ring.fill(300)?;
        ring.run_for(SECOND)?;
        ring.world.screen([2], is!(Member(Accept(_) | Sweep(_))));
        let keys = Vec::from_iter(ring.keys_of(0).take(60));
        let tags = Vec::from_iter(keys.iter().map(|key| ring.begin_write(0, key, true)));
        ring.wait_for(&tags)?;
        (0..3).for_each(|m| ring.world.crash(m));
        ring.world.lift_snares();
        [0, 2].into_iter().for_each(|m| ring.world.start(m));
        ring.world.set_intake(2, Intake::Spent);
        ring.run_for(15 * SECOND)?;
        let orders = ring.draft_orders(0, &[Span::ALL])?;
        ring.give_orders(0, &orders)?;
        ring.run_for(3800 * MS)?;
        assert!(ring.world.machines[2].disk.ids(Table::Drafts).len() <= RESERVE_RECORDS);
        ring.world.set_intake(2, Intake::Open);
        assert!(ring.recover_intact(0, Span::ALL)?);
        ring.finish()?;
    }
    Ok(())
}

#[test]
fn a_seat_that_is_spent_by_the_decision_adopts_its_draft_once_it_has_room() -> Checked {
    for seed in 0..8 {
        let mut ring = three_nodes(seed)?;
        ring.fill(300)?;
        ring.run_for(60 * SECOND)?;
        (1..3).for_each(|m| ring.world.destroy(m));
        let [spent, _] = [ring.join(), ring.join()];
        ring.run_for(15 * SECOND)?;
        let orders = ring.draft_orders(0, &[Span::ALL])?;
        ring.give_orders(0, &orders)?;
        ring.world.snare([spent], is!(Recovery(ToRecovery::Errand { errand: Errand::Pledge, .. })));
        ring.run_for(9 * SECOND)?;
        // The survivor may have begun to fill it, as an orderer.
        let before = held(&ring, spent);
        assert!(ring.world.machines[spent].disk.ids(Table::Drafts).len() > 2 * RESERVE_RECORDS);
        ring.world.set_intake(spent, Intake::Spent);
        ring.world.lift_snares();
        ring.run_for(15 * SECOND)?;
        assert!(held(&ring, spent) <= before + RESERVE_RECORDS && ring.version(0, "k0")?.is_some());
        ring.finish()?;
    }
    Ok(())
}

#[test]
fn a_full_ring_takes_only_so_many_deletes_of_absent_keys_until_their_graves_go() -> Checked {
    for seed in 0..8 {
        let tuning = Tuning { spent_reserve: 20_000, ..Settings::default().tuning };
        let mut ring = Ring::formed(seed, Settings { tuning, ..Settings::default() }, 0..3)?;
        ring.fill(10)?;
        (0..3).for_each(|m| ring.world.set_intake(m, Intake::Spent));
        for round in 0..2 {
            ring.run_for(150 * SECOND)?;
            let tags = Vec::from_iter((0..200).map(|n| ring.begin_write(0, &format!("{round}/{n}"), false)));
            let refusals = Vec::from_iter(ring.wait_for(&tags)?.into_iter().filter_map(Result::err));
            assert!(refusals.iter().all(|refusal| *refusal == Failure::NoRoom), "{refusals:?}");
            // Three nodes make four spans, each with an eighth of the reserve, and a grave counts over 100 bytes.
            assert!((20..=10 + 4 * 25).contains(&held(&ring, 0)), "{} rows", held(&ring, 0));
            assert!(ring.delete(0, &format!("k{round}"))?.is_ok());
        }
        (0..3).for_each(|m| ring.world.set_intake(m, Intake::Open));
        ring.run_for(5 * SECOND)?;
        assert!(ring.delete(0, "absent")?.is_ok());
        ring.read_back()?;
    }
    Ok(())
}

#[test]
fn a_full_node_takes_back_the_ranges_whose_records_it_still_has() -> Checked {
    for (seed, replicas) in (0..8).zip([3, 7].into_iter().cycle()) {
        let mut ring = Ring::formed(seed, Settings { replicas, ..Settings::default() }, 0..4)?;
        ring.fill(300)?;
        ring.world.set_intake(2, Intake::Full);
        ring.run_for(10 * SECOND)?;
        let (before, key) = (held(&ring, 2), ring.keys_of(0).next().unwrap());
        ring.world.crash(2);
        ring.run_for(15 * SECOND)?;
        ring.world.start(2);
        ring.world.set_intake(2, Intake::Full);
        for _ in 0..60 {
            ring.run_for(SECOND)?;
            assert_eq!(held(&ring, 2), before, "seed {seed}");
        }
        assert!(ring.range_at(2, &key).is_some());
        ring.world.set_intake(2, Intake::Open);
        ring.finish()?;
    }
    Ok(())
}

#[test]
fn a_node_that_has_declined_a_large_range_takes_a_small_one() -> Checked {
    for seed in 0..8 {
        let mut ring = Ring::formed(seed, Settings::default(), 0..5)?;
        ring.pad_values_to(VALUE_LEN);
        for (orderer, count) in [(0, 3), (1, 100)] {
            for key in Vec::from_iter(ring.keys_of(orderer).take(count)) {
                assert!(ring.put(0, &key)?.is_ok());
            }
        }
        ring.world.machines[4].set_room(20 * VALUE_LEN as u64);
        ring.world.destroy(3);
        ring.run_for(30 * SECOND)?;
        assert_eq!((intake(&mut ring, 4), held(&ring, 4)), (Intake::Full, 0));
        ring.world.crash(2);
        ring.run_for(20 * SECOND)?;
        assert_eq!(held(&ring, 4), 3, "seed {seed}");
    }
    Ok(())
}

#[test]
fn puts_go_on_without_a_spent_member_that_keeps_its_seat_until_a_copy_ends() -> Checked {
    for seed in 1..=60 {
        let mut ring = Ring::formed(seed, Settings { copy_rate: Some(100), ..Settings::default() }, 0..5)?;
        ring.fill(3_000)?;
        ring.run_for(10 * SECOND)?;
        let keys = Vec::from_iter(ring.keys_of(0).skip(3_000).take(20));
        (1..3).for_each(|m| ring.world.set_intake(m, Intake::Spent));
        ring.wait(|ring| {
            (3..5).any(|m| ring.range_at(m, &keys[0]).is_some_and(|it| it.phase == RangePhase::Copying))
        })?;
        let stored = ring.keys_of(0).next().unwrap();
        assert!(ring.put(0, &stored)?.is_ok(), "seed {seed}: the first put waits for the copy");
        ring.run_for(4 * SECOND)?;
        for key in [&stored].into_iter().chain(&keys) {
            assert!(ring.put(0, key)?.is_ok(), "seed {seed}: the put waits for the copy");
        }
        ring.run_for(15 * SECOND)?;
        for key in &keys {
            let has_it = |m: usize| {
                ring.world.machines[m].disk.ids(Table::Records).contains(&Id::of_key(key.as_bytes()))
            };
            assert!(!has_it(1) && !has_it(2), "seed {seed}: a reserve is used up");
            assert!(ring.version(4, key)?.is_some());
        }
    }
    Ok(())
}

#[test]
fn an_orderer_whose_quorum_needs_a_spent_member_serves_gets_of_what_that_lacks() -> Checked {
    get_what_a_spent_member_lacks(1)
}

/// Neither value is safe to show.
#[test]
#[should_panic(expected = "a get needs a write that the full member drops")]
fn known_issue_a_new_orderer_beside_a_full_member_serves_no_get_of_what_that_lacks() {
    get_what_a_spent_member_lacks(0).unwrap()
}

fn get_what_a_spent_member_lacks(dead: usize) -> Checked {
    for seed in 1..=60 {
        let mut ring = three_nodes(seed)?;
        let keys = Vec::from_iter(ring.keys_of(0).take(60));
        ring.world.screen([2], is!(Member(Accept(_) | Sweep(_))));
        let tags = Vec::from_iter(keys.iter().map(|key| ring.begin_write(0, key, true)));
        assert!(ring.wait_for(&tags)?.iter().all(Result::is_ok));
        ring.world.set_intake(2, Intake::Spent);
        ring.world.crash(dead);
        ring.world.lift_snares();
        ring.run_for(20 * SECOND)?;
        assert!(ring.delete(1 - dead, &keys[0])?.is_ok());
        for (key, entry) in keys.iter().zip([1 - dead, 2].into_iter().cycle()) {
            assert!(
                ring.get(entry, key)?.is_ok(),
                "seed {seed}: a get needs a write that the full member drops"
            );
        }
    }
    Ok(())
}
