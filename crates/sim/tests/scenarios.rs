//! Situations that the design must meet, each as a short story. `finish` checks every promise.

use ringkeep_core::wire::ToMember;
use ringkeep_core::{Failure, Id, Intake, Message, RangePhase, Span, Table};
use ringkeep_sim::{Checked, Cut, Fate, Latency, MS, Ring, SECOND, Settings};

fn settings(replicas: u8) -> Settings {
    Settings { replicas, ..Settings::default() }
}

#[test]
fn a_join_storm_through_one_seed_fails_no_request_and_outlives_the_seed() -> Checked {
    let mut ring = Ring::formed(1, Settings { latency: Latency::Wan, ..settings(7) }, 0..12)?;
    ring.start_clients(100);
    ring.forbid_failures(true);
    for host in 12..72 {
        let id = Id(ring.world.rng.u128(..));
        let m = ring.world.add(id, host);
        ring.world.start(m);
        ring.world.offer_seed(m, 0);
        ring.run_for(100 * MS)?;
    }
    ring.run_for(10 * SECOND)?;
    ring.forbid_failures(false);
    ring.world.destroy(0);
    ring.finish()
}

#[test]
fn a_slow_handoff_under_puts_and_deletes_survives_its_sender_or_its_receiver() -> Checked {
    let victims = [None, Some(2), Some(4)].into_iter().enumerate();
    for ((seed, victim), is_seated) in victims.flat_map(|victim| [(victim, false), (victim, true)]) {
        let mut ring = Ring::formed(seed as u64, Settings { copy_rate: Some(2_000), ..settings(3) }, 0..4)?;
        ring.fill(600)?;
        let key = ring.keys_of(2).next().unwrap();
        ring.start_clients(600);
        ring.forbid_failures(victim.is_none());
        let newcomer = ring.join_at(ring.world.machines[2].id().previous(), 4);
        let id = Id::of_key(key.as_bytes());
        // Or the newcomer might be seated and swept between two looks.
        ring.world.screen([newcomer], move |message| {
            matches!(message, Message::Member(ToMember::Sweep(sweep)) if sweep.order.span.contains(id))
        });
        let has_begun = |ring: &mut Ring| match is_seated {
            true => ring.range_at(newcomer, &key).is_some_and(|range| range.keys > 0),
            false => ring.world.machines[newcomer].status().unwrap().counters.copied_bytes_received > 0,
        };
        while !has_begun(&mut ring) {
            assert!(ring.world.now < 60 * SECOND, "the handoff never began");
            ring.run_for(10 * MS)?;
        }
        let phase = ring.range_at(newcomer, &key).map(|range| range.phase);
        assert_eq!(phase, is_seated.then_some(RangePhase::Copying));
        victim.into_iter().for_each(|m| ring.world.crash(m));
        let late = ring.world.lift_snares();
        ring.world.deliver(late);
        ring.run_for(10 * SECOND)?;
        ring.finish()?;
    }
    Ok(())
}

#[test]
fn a_host_that_runs_a_row_of_neighbours_is_destroyed_and_nothing_is_lost() -> Checked {
    let mut ring = Ring::formed(1, settings(3), [0, 0, 0, 1, 2, 3, 0, 0, 0])?;
    ring.fill(100)?;
    ring.start_clients(100);
    ring.run_for(2 * SECOND)?;
    ring.world.select(|machine| machine.host == 0).into_iter().for_each(|m| ring.world.destroy(m));
    ring.run_for(5 * SECOND)?;
    ring.finish()
}

#[test]
fn every_original_node_is_replaced_and_no_request_fails() -> Checked {
    let mut ring = Ring::formed(1, Settings { table_capacity: 100, ..settings(5) }, 0..6)?;
    ring.start_clients(40);
    ring.forbid_failures(true);
    for original in 0..6 {
        ring.join();
        ring.run_for(2 * SECOND)?;
        ring.world.leave(original);
    }
    ring.finish()?;
    assert_eq!(ring.world.select(|machine| machine.fate == Fate::Left), [0, 1, 2, 3, 4, 5]);
    Ok(())
}

#[test]
fn neighbours_that_cannot_talk_keep_serving_and_do_not_flap() -> Checked {
    let mut ring = Ring::formed(1, settings(3), 0..6)?;
    let before = ring.world.totals();
    ring.start_clients(40);
    ring.forbid_failures(true);
    ring.world.cuts.push(Cut::Pair(2, 3));
    ring.run_for(20 * SECOND)?;
    let adjusted = ring.world.totals();
    ring.run_for(100 * SECOND)?;
    let after = ring.world.totals();
    assert_eq!((after.roster_changes, after.claims), (before.roster_changes, adjusted.claims));
    ring.finish()
}

#[test]
fn halves_that_a_long_cut_kept_apart_join_again_without_the_founder() -> Checked {
    let mut ring = Ring::formed(1, settings(5), 0..10)?;
    ring.fill(40)?;
    ring.world.destroy(0);
    ring.settle()?;
    ring.world.cuts.push(Cut::Apart(vec![1, 3, 4, 8]));
    ring.run_for(3_600 * SECOND)?;
    ring.finish()
}

#[test]
fn an_orderer_that_wakes_after_its_replacement_serves_nothing_stale() -> Checked {
    let mut ring = Ring::formed(1, settings(3), 0..5)?;
    let key = ring.keys_of(2).next().unwrap();
    assert!(ring.put(2, &key)?.is_ok());
    ring.world.pause(2);
    ring.run_for(60 * SECOND)?;
    assert!(ring.put(0, &key)?.is_ok());
    let newest = ring.version(0, &key)?;
    ring.world.resume(2);
    assert_eq!(ring.version(2, &key)?, newest);
    ring.finish()
}

#[test]
fn an_old_disk_and_a_member_that_missed_the_write_cannot_deny_it() -> Checked {
    let mut ring = Ring::formed(1, settings(3), 0..3)?;
    let key = ring.keys_of(0).next().unwrap();
    let backup = ring.world.machines[1].disk.copy();
    ring.world.cuts = vec![Cut::Apart(vec![2])];
    assert!(ring.put(0, &key)?.is_ok());
    ring.world.cuts = vec![Cut::Apart(vec![0])];
    ring.world.replace_disk(1, backup);
    ring.world.start(1);
    ring.run_for(10 * SECOND)?;
    assert_eq!(ring.get(2, &key)?, Err(Failure::Unavailable));
    ring.finish()
}

#[test]
fn a_delete_outlasts_its_grave_and_a_disk_from_before_it() -> Checked {
    let mut ring = Ring::formed(1, settings(3), 0..4)?;
    let key = ring.keys_of(1).next().unwrap();
    assert!(ring.put(0, &key)?.is_ok());
    ring.run_for(SECOND)?;
    ring.world.crash(1);
    ring.settle()?;
    assert!(ring.delete(0, &key)?.is_ok());
    ring.clear_away()?;
    ring.world.start(1);
    ring.settle()?;
    assert_eq!(ring.version(1, &key)?, None);
    ring.finish()
}

#[test]
fn members_that_return_after_a_recovery_set_their_records_aside() -> Checked {
    let mut ring = Ring::formed(1, settings(3), 0..6)?;
    let key = ring.keys_of(1).next().unwrap();
    assert!(ring.put(0, &key)?.is_ok());
    let older = ring.version(0, &key)?;
    ring.run_for(SECOND)?;
    ring.world.cuts = vec![Cut::Apart(vec![1, 2])];
    assert!(ring.put(1, &key)?.is_ok());
    ring.run_for(20 * SECOND)?;
    let lost = ring.range_at(3, &key).unwrap();
    assert_eq!((lost.phase, lost.waiting_for.len()), (RangePhase::NoQuorum, 2));
    assert_eq!(ring.get(0, &key)?, Err(Failure::Unavailable));

    ring.allow_loss();
    assert!(ring.recover(0, Span::new(lost.start.next(), lost.end))?);
    assert_eq!(ring.version(0, &key)?, older);
    ring.stop_faults();
    ring.settle()?;
    assert_eq!(ring.version(1, &key)?, older);
    ring.finish()?;
    for m in [1, 2] {
        assert_eq!(ring.world.machines[m].disk.ids(Table::SetAside).len(), 1);
    }
    Ok(())
}

#[test]
fn a_member_at_its_disk_cap_stops_only_puts_and_only_until_a_host_is_added() -> Checked {
    let mut ring = Ring::formed(1, settings(3), 0..3)?;
    ring.fill(20)?;
    ring.world.set_intake(1, Intake::Spent);
    ring.run_for(5 * SECOND)?;
    let before = ring.version(0, "k0")?;
    assert_eq!(ring.put(0, "k0")?, Err(Failure::NoRoom));
    assert_eq!(ring.version(0, "k0")?, before);
    assert!(ring.delete(0, "k1")?.is_ok());
    ring.join();
    ring.run_for(5 * SECOND)?;
    ring.fill(20)?;
    ring.finish()
}

#[test]
fn a_disk_that_fills_at_once_fails_no_put_while_another_host_has_room() -> Checked {
    for spent in 0..5 {
        let mut ring = Ring::formed(1, settings(3), 0..5)?;
        ring.fill(20)?;
        ring.world.set_intake(spent, Intake::Spent);
        for key in 0..200 {
            assert!(ring.put(key % 5, &format!("k{}", key % 20))?.is_ok(), "put {key}, with {spent} spent");
        }
        ring.finish()?;
    }
    Ok(())
}
