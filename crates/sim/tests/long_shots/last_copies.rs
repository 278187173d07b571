//! A node destroys a record only on proof that its span has it elsewhere.

use std::time::Duration;

use ringkeep_core::{Doubtful, Id, Intake, RecoveryOrder, Row, Span, Table, TrailTuning, Tuning, Version};
use ringkeep_sim::{Checked, Cut, Fate, Micros, Ring, Rows, SECOND, Settings};

/// Six machines, and twenty keys of the range that machines 1 to 3 hold.
fn filled() -> Checked<(Ring, Span, Vec<String>)> {
    filled_with(Settings::default())
}

fn filled_with(settings: Settings) -> Checked<(Ring, Span, Vec<String>)> {
    let mut ring = Ring::formed(1, settings, 0..6)?;
    ring.clear_away()?;
    let span = Span::new(ring.world.machines[0].id().next(), ring.world.machines[1].id());
    let keys: Vec<String> = ring.keys_of(1).take(20).collect();
    write(&mut ring, &keys)?;
    Ok((ring, span, keys))
}

fn write(ring: &mut Ring, keys: &[String]) -> Checked {
    for key in keys {
        assert!(ring.put(0, key)?.is_ok());
    }
    ring.run_for(SECOND)
}

fn salvage(ring: &mut Ring, m: usize) {
    ring.world.crash(m);
    ring.world.replace_disk(m, ring.world.machines[m].disk.salvage());
    ring.world.start(m);
    ring.world.offer_seed(m, 0);
}

fn count(ring: &Ring, m: usize, table: Table) -> usize {
    ring.world.machines[m].disk.ids(table).len()
}

#[test]
fn salvaged_records_of_a_lost_range_wait_for_the_operator() -> Checked {
    let (mut ring, span, keys) = filled()?;
    (1..3).for_each(|m| ring.world.destroy(m));
    salvage(&mut ring, 3);
    ring.run_for(120 * SECOND)?;
    assert_eq!(count(&ring, 3, Table::Records), keys.len());
    assert!(ring.recover(0, span)?);
    for key in keys {
        assert!(ring.version(0, &key)?.is_some());
    }
    Ok(())
}

/// A bucket of machine 3 reaches into the next range, and is cut while the operator reads the plan. Returns whether that
/// range is recovered.
fn recover_once_a_listed_copy_has_gone(meanwhile: fn(&mut Ring)) -> Checked<bool> {
    let (mut ring, ..) = filled()?;
    let next = Span::new(ring.world.machines[3].id().next(), ring.world.machines[4].id());
    [1, 2, 4, 5].into_iter().for_each(|m| ring.world.destroy(m));
    salvage(&mut ring, 3);
    let newcomers = [6, 7].map(|host| ring.join_at(Id(ring.world.machines[0].id().0 - host as u128), host));
    newcomers.into_iter().for_each(|m| ring.world.offer_seed(m, 0));
    ring.run_for(15 * SECOND)?;
    let agreed = ring.draft_orders(0, &[next])?;
    assert_eq!(agreed[0].plan.others, [ring.world.machines[3].contact]);
    ring.allow_loss();
    assert!(ring.recover(0, Span::new(ring.world.machines[0].id().next(), ring.world.machines[3].id()))?);
    assert_eq!(ring.draft_orders(0, &[next])?[0].plan.others, []);
    meanwhile(&mut ring);
    ring.carry_out(0, &agreed)
}

#[test]
fn a_recovery_does_without_a_listed_copy_only_if_the_run_that_was_listed_answers_and_has_none() -> Checked {
    assert!(recover_once_a_listed_copy_has_gone(|_| ())?);
    assert!(!recover_once_a_listed_copy_has_gone(|ring| ring.world.crash(3))?);
    assert!(!recover_once_a_listed_copy_has_gone(|ring| {
        ring.world.crash(3);
        ring.world.replace_disk(3, Rows::new());
        ring.world.start(3);
        ring.world.offer_seed(3, 0);
    })?);
    Ok(())
}

fn versions(ring: &mut Ring, keys: &[String]) -> Checked<Vec<Option<Version>>> {
    keys.iter().map(|key| ring.version(0, key)).collect()
}

/// Machine 1 misses a write of each key, and is full when it returns. Machine 3 has salvaged those writes.
fn stale_member_beside_a_salvage(ring: &mut Ring, keys: &[String]) -> Checked<Vec<Option<Version>>> {
    ring.world.crash(1);
    write(ring, keys)?;
    let written = versions(ring, keys)?;
    ring.world.destroy(2);
    salvage(ring, 3);
    ring.world.start(1);
    ring.run_for(15 * SECOND)?;
    Ok(written)
}

#[test]
fn salvaged_writes_are_taken_over_what_a_full_member_had_before_them() -> Checked {
    let (mut ring, _, keys) = filled()?;
    let written = stale_member_beside_a_salvage(&mut ring, &keys)?;
    assert!(ring.recover(0, Span::ALL)?);
    assert_eq!(versions(&mut ring, &keys)?, written);
    Ok(())
}

#[test]
fn salvaged_writes_are_taken_from_a_node_that_a_stale_member_never_heard_of() -> Checked {
    let (mut ring, span, keys) = filled()?;
    ring.world.crash(1);
    ring.wait(|ring| ring.range_at(4, &keys[0]).is_some_and(|range| range.settled))?;
    write(&mut ring, &keys)?;
    let written = versions(&mut ring, &keys)?;
    (2..4).for_each(|m| ring.world.destroy(m));
    salvage(&mut ring, 4);
    ring.world.start(1);
    ring.run_for(15 * SECOND)?;
    assert!(ring.recover(0, span)?);
    assert_eq!(versions(&mut ring, &keys)?, written);
    Ok(())
}

#[test]
fn salvaged_records_undo_no_later_put_or_delete_that_a_full_member_has() -> Checked {
    let (mut ring, _, keys) = filled()?;
    ring.world.crash(3);
    assert!(ring.delete(0, &keys[0])?.is_ok());
    write(&mut ring, &keys[1..])?;
    let written = versions(&mut ring, &keys)?;
    ring.world.destroy(2);
    salvage(&mut ring, 3);
    ring.run_for(15 * SECOND)?;
    assert!(ring.recover(0, Span::ALL)?);
    assert_eq!(versions(&mut ring, &keys)?, written);
    Ok(())
}

/// The stale copy is the fuller, as it also misses a delete.
#[test]
fn the_newer_of_two_salvaged_copies_is_taken_whether_each_was_written_or_copied() -> Checked {
    // Machine 4 copies the range when it replaces a member.
    for (stale, fresh, is_copied_last) in [(1, 3, false), (3, 1, false), (4, 3, false), (3, 4, true)] {
        let (mut ring, span, keys) = filled()?;
        if stale == 4 {
            ring.world.destroy(2);
            ring.settle()?;
        }
        ring.world.crash(stale);
        assert!(ring.delete(0, &keys[0])?.is_ok());
        write(&mut ring, &keys[1..])?;
        let written = versions(&mut ring, &keys[1..])?;
        if is_copied_last {
            ring.wait(|ring| ring.range_at(4, &keys[0]).is_some_and(|range| range.keys == 19))?;
        }
        (1..5).filter(|m| ![stale, fresh].contains(m)).for_each(|m| ring.world.destroy(m));
        [stale, fresh].into_iter().for_each(|m| salvage(&mut ring, m));
        ring.run_for(15 * SECOND)?;
        ring.allow_loss();
        assert!(ring.recover(0, span)?);
        assert_eq!(versions(&mut ring, &keys[1..])?, written, "{stale} is stale, and {fresh} fresh");
    }
    Ok(())
}

#[test]
fn salvaged_writes_that_a_recovery_replaces_with_older_ones_are_set_aside() -> Checked {
    let (mut ring, _, keys) = filled()?;
    stale_member_beside_a_salvage(&mut ring, &keys)?;
    ring.allow_loss();
    let mut orders = ring.draft_orders(0, &[Span::ALL])?;
    orders.iter_mut().for_each(|order| order.plan.merges = false);
    assert_eq!(ring.give_orders(0, &orders)?, orders.len());
    ring.run_for(15 * SECOND)?;
    ring.finish()?;
    assert_eq!(count(&ring, 3, Table::SetAside), keys.len());
    Ok(())
}

#[test]
fn salvaged_records_that_missed_a_recovery_are_set_aside_whether_or_not_their_node_is_seated() -> Checked {
    for newcomers in [0, 3] {
        let (mut ring, span, keys) = filled()?;
        (1..3).for_each(|m| ring.world.destroy(m));
        ring.world.cuts.push(Cut::Apart(vec![3]));
        salvage(&mut ring, 3);
        for n in 0..newcomers {
            ring.join_at(Id(span.last.0 + 1 + n as u128), 6 + n);
        }
        ring.run_for(20 * SECOND)?;
        ring.allow_loss();
        assert!(ring.recover(0, Span::ALL)?);
        ring.stop_faults();
        ring.world.offer_seed(3, 0);
        ring.finish()?;
        assert_eq!(count(&ring, 3, Table::SetAside), keys.len(), "{newcomers} newcomers");
    }
    Ok(())
}

#[test]
fn a_node_that_is_not_seated_leaves_only_once_its_salvaged_records_are_spare_or_set_aside() -> Checked {
    let (mut ring, _, keys) = filled()?;
    (1..3).for_each(|m| ring.world.destroy(m));
    ring.world.crash(3);
    ring.run_for(20 * SECOND)?;
    ring.allow_loss();
    assert!(ring.recover(0, Span::ALL)?);
    ring.run_for(20 * SECOND)?;
    salvage(&mut ring, 3);
    ring.world.set_intake(3, Intake::Full);
    ring.run_for(2 * SECOND)?;
    ring.world.leave(3);
    ring.run_for(40 * SECOND)?;
    assert_eq!((ring.world.machines[3].fate, count(&ring, 3, Table::SetAside)), (Fate::Left, keys.len()));
    Ok(())
}

#[test]
fn records_that_miss_two_recoveries_are_moved_aside_in_order() -> Checked {
    let mut ring = Ring::formed(1, Settings::default(), 0..6)?;
    ring.clear_away()?;
    let (keys, mut written): (Vec<String>, _) = (ring.keys_of(1).take(20).collect(), Vec::new());
    ring.allow_loss();
    for round in 1..=2 {
        write(&mut ring, &keys)?;
        written.push(versions(&mut ring, &keys)?);
        (1..4).for_each(|m| ring.world.crash(m));
        ring.run_for(20 * SECOND)?;
        assert!(ring.recover(0, Span::ALL)?);
        (1..4).for_each(|m| ring.world.start(m));
        ring.wait(|ring| count(ring, 1, Table::SetAside) == round * keys.len())?;
        assert_eq!(count(&ring, 1, Table::Records), 0);
        ring.settle()?;
    }
    let rows = ring.world.machines[1].disk.copy().into_iter().filter(|(row, _)| row.table == Table::SetAside);
    let mut records: Vec<_> = rows.map(|(_, row)| ringkeep_core::decode_set_aside(&row).unwrap()).collect();
    records.sort_by_key(|(turn, _)| *turn);
    for (records, versions) in records.chunks(keys.len()).zip(written) {
        assert!(records.iter().all(|(_, record)| versions.contains(&Some(record.version))));
    }
    Ok(())
}

#[test]
fn a_node_with_no_room_keeps_its_records_in_place_until_it_can_set_them_aside() -> Checked {
    let (mut ring, _, keys) = filled()?;
    ring.world.cuts.push(Cut::Apart(vec![1, 2]));
    ring.run_for(20 * SECOND)?;
    assert!(ring.recover(0, Span::ALL)?);
    ring.world.set_intake(1, ringkeep_core::Intake::Spent);
    ring.world.cuts.clear();
    ring.run_for(60 * SECOND)?;
    assert_eq!([count(&ring, 1, Table::Records), count(&ring, 1, Table::SetAside)], [keys.len(), 0]);
    let awaits_room = |ring: &mut Ring, m: usize| ring.world.machines[m].status().unwrap().awaits_room();
    assert!(awaits_room(&mut ring, 1) && !awaits_room(&mut ring, 2));
    ring.finish()?;
    assert!(!awaits_room(&mut ring, 1));
    assert_eq!(count(&ring, 1, Table::SetAside), keys.len());
    Ok(())
}

/// Where damage has left no trace of either, the two look the same.
#[test]
fn a_row_that_salvage_lacks_is_taken_from_a_stale_member_whether_it_was_lost_or_deleted() -> Checked {
    let (mut ring, span, keys) = filled()?;
    let first = versions(&mut ring, &keys[..2])?;
    ring.world.crash(1);
    write(&mut ring, &keys[2..])?;
    assert!(ring.delete(0, &keys[0])?.is_ok());
    let later = versions(&mut ring, &keys[2..])?;
    ring.world.destroy(2);
    ring.world.crash(3);
    let mut rows = ring.world.machines[3].disk.salvage();
    rows.retain(|row, _| keys[..2].iter().all(|key| row.id != Id::of_key(key.as_bytes())));
    rows.retain(|row, _| row.table != Table::SalvagedBuckets);
    ring.world.replace_disk(3, rows);
    [1, 3].into_iter().for_each(|m| ring.world.start(m));
    ring.run_for(15 * SECOND)?;
    ring.allow_loss();
    assert!(ring.recover(0, span)?);
    assert_eq!(versions(&mut ring, &keys)?, [first, later].concat());
    Ok(())
}

/// Machine 1 misses the deletion of each of `deleted`, and is full when it returns. `holder` has salvaged what `harm`
/// leaves of a disk that ran for a `time` more. Returns whether each key is there after a recovery.
fn recover_from_salvaged_deletions(
    holder: usize,
    (deleted, time): (usize, Micros),
    harm: impl Fn(&mut Rows, &[Id]),
) -> Checked<Vec<bool>> {
    let trails = TrailTuning { grave_life: Duration::from_secs(30), ..TrailTuning::default() };
    let (mut ring, span, keys) = filled_with(Settings { trails, ..Settings::default() })?;
    ring.world.crash(1);
    if holder != 3 {
        ring.world.crash(holder);
    }
    for key in &keys[..deleted] {
        // The write that finds an orderer dead may end unknown.
        assert!(ring.delete(0, key)?.is_ok() || ring.delete(0, key)?.is_ok());
    }
    ring.run_for(time)?;
    if holder != 3 {
        ring.world.start(holder);
        ring.wait(|ring| ring.range_at(holder, &keys[0]).is_some_and(|range| range.settled))?;
    }
    (2..6).filter(|m| *m != holder).for_each(|m| ring.world.destroy(m));
    ring.world.crash(holder);
    let mut rows = ring.world.machines[holder].disk.salvage();
    harm(&mut rows, &Vec::from_iter(keys.iter().map(|key| Id::of_key(key.as_bytes()))));
    ring.world.replace_disk(holder, rows);
    // What salvage has proven must outlast a restart.
    for _ in 0..2 {
        ring.world.crash(holder);
        [1, holder].into_iter().for_each(|m| ring.world.start(m));
        ring.world.offer_seed(holder, 0);
        ring.run_for(15 * SECOND)?;
    }
    ring.allow_loss();
    assert!(ring.recover(0, span)?);
    Ok(versions(&mut ring, &keys)?.iter().map(Option::is_some).collect())
}

fn all_but_the_first(deleted: usize) -> Vec<bool> {
    (0..20).map(|key| key >= deleted).collect()
}

/// As a grave, and once that is gone.
#[test]
fn a_key_that_only_a_salvaged_copy_saw_deleted_stays_deleted() -> Checked {
    for time in [0, 8, 120] {
        let found = recover_from_salvaged_deletions(3, (5, time * SECOND), |_, _| ())?;
        assert_eq!(found, all_but_the_first(5), "after {time} s");
    }
    Ok(())
}

#[test]
fn a_salvaged_copy_that_was_made_after_the_deletions_shows_them_even_if_it_has_no_record() -> Checked {
    for deleted in [5, 20] {
        let found = recover_from_salvaged_deletions(4, (deleted, 120 * SECOND), |_, _| ())?;
        assert_eq!(found, all_but_the_first(deleted));
    }
    Ok(())
}

#[test]
fn a_grave_shows_its_deletion_though_every_other_row_is_lost() -> Checked {
    let harm =
        |rows: &mut Rows, keys: &[Id]| rows.retain(|row, _| row.table == Table::Meta || row.id == keys[0]);
    assert_eq!(recover_from_salvaged_deletions(3, (1, 0), harm)?, all_but_the_first(1));
    Ok(())
}

/// Any key of its bucket could be the one whose row was lost.
#[test]
fn a_digest_that_misses_a_row_denies_no_key_of_its_bucket_and_leaves_the_others_their_say() -> Checked {
    let harm = |rows: &mut Rows, keys: &[Id]| rows.retain(|row, _| row.id != keys[19]);
    let found = recover_from_salvaged_deletions(3, (10, 120 * SECOND), harm)?;
    assert!(found[10..].iter().all(|it| *it) && found[..10].contains(&false), "{found:?}");
    Ok(())
}

/// The stale member has that row unchanged. With it, the digest is whole again.
#[test]
fn no_deleted_key_comes_back_beside_a_lost_row_that_another_copy_has() {
    for lost in 10..20 {
        let harm = |rows: &mut Rows, keys: &[Id]| rows.retain(|row, _| row.id != keys[lost]);
        let found = recover_from_salvaged_deletions(3, (10, 120 * SECOND), harm).unwrap();
        assert!(found[10..].iter().all(|it| *it), "a live key is lost");
        assert!(!found[..10].contains(&true), "a deleted key is back");
    }
}

/// The digests are lost too, or are those of 0.3.0.
#[test]
fn a_deleted_key_stays_deleted_if_the_bad_pages_could_not_have_held_it() -> Checked {
    let harm = |rows: &mut Rows, keys: &[Id]| {
        let [low, high] = [keys[0].min(keys[19]).0, keys[0].max(keys[19]).0];
        rows.retain(|row, _| row.id != keys[19] && row.table != Table::SalvagedBuckets);
        rows.extend([Row::of_unharmed(|table| match table {
            Table::Records => vec![0..=low - 1, low + 1..=high - 1, high + 1..=u128::MAX],
            Table::Buckets => Vec::new(),
            _ => vec![0..=u128::MAX],
        })]);
    };
    let found = recover_from_salvaged_deletions(3, (10, 120 * SECOND), harm)?;
    assert!(found[0] && found[1..] == all_but_the_first(10)[1..], "{found:?}");
    Ok(())
}

/// The stale member's records are no ancestors of the salvaged copy, so they are not known to be older.
#[test]
fn records_that_a_salvaged_copy_of_a_later_recovery_denies_are_set_aside() -> Checked {
    let (mut ring, span, keys) = filled()?;
    ring.world.crash(1);
    (2..4).for_each(|m| ring.world.destroy(m));
    ring.run_for(20 * SECOND)?;
    ring.allow_loss();
    assert!(ring.recover(0, Span::ALL)?);
    ring.run_for(20 * SECOND)?;
    [0, 5].into_iter().for_each(|m| ring.world.destroy(m));
    ring.world.crash(4);
    ring.world.replace_disk(4, ring.world.machines[4].disk.salvage());
    [1, 4].into_iter().for_each(|m| ring.world.start(m));
    let newcomer = ring.join_at(ring.world.machines[4].id().next(), 6);
    [1, newcomer].into_iter().for_each(|m| ring.world.offer_seed(m, 4));
    ring.run_for(20 * SECOND)?;
    assert!(ring.recover(4, span)?);
    assert_eq!(count(&ring, 1, Table::SetAside), keys.len());
    Ok(())
}

/// Machine 3 alone saw every other one of 120 keys deleted, and has lost the rows of them all, which is more than any
/// search makes up for. A recovery must name them, and wait for a choice. Returns them too.
fn recover_in_doubt(has_digests: bool, choice: Doubtful) -> Checked<(Ring, Vec<String>)> {
    let (mut ring, span, spared) =
        filled_with(Settings { tuning: Tuning::default(), ..Settings::default() })?;
    // Their names take two pages.
    let names = (0..).map(|number| format!("{number:0>400}"));
    let keys = Vec::from_iter(names.filter(|key| span.contains(Id::of_key(key.as_bytes()))).take(120));
    write(&mut ring, &keys)?;
    ring.world.crash(1);
    for key in keys.iter().step_by(2) {
        assert!(ring.delete(0, key)?.is_ok() || ring.delete(0, key)?.is_ok());
    }
    ring.run_for(8 * SECOND)?;
    [2, 4, 5].into_iter().for_each(|m| ring.world.destroy(m));
    ring.world.crash(3);
    let mut rows = ring.world.machines[3].disk.salvage();
    rows.retain(|row, _| keys.iter().all(|key| row.id != Id::of_key(key.as_bytes())));
    rows.retain(|row, _| has_digests || row.table != Table::SalvagedBuckets);
    let found =
        Vec::from_iter(rows.keys().filter(|row| row.table == Table::Records).map(|row| row.id.0..=row.id.0));
    rows.extend([Row::of_unharmed(|table| {
        if table == Table::Records { found.clone() } else { vec![0..=u128::MAX] }
    })]);
    ring.world.replace_disk(3, rows);
    [1, 3].into_iter().for_each(|m| ring.world.start(m));
    ring.world.offer_seed(3, 0);
    ring.run_for(15 * SECOND)?;
    ring.allow_loss();

    let order = RecoveryOrder { doubtful: None, ..ring.draft_orders(0, &[span])?.remove(0) };
    assert!(!ring.carry_out(0, std::slice::from_ref(&order))?, "deleted keys are back");
    let doubts = ring.doubts_about(0, &order)?;
    let mut named = Vec::from_iter(doubts.keys.iter().map(|key| String::from_utf8_lossy(key)));
    named.sort();
    assert_eq!((doubts.count, doubts.deleted), (120, if has_digests { 60 } else { 0 }));
    assert!(named == keys);
    assert_eq!([Table::Records, Table::SetAside].map(|table| count(&ring, 1, table)), [140, 0]);

    assert!(ring.carry_out(0, &[RecoveryOrder { doubtful: Some(choice), ..order }])?);
    assert!(versions(&mut ring, &spared)?.iter().all(Option::is_some));
    Ok((ring, keys))
}

#[test]
fn keys_in_doubt_are_named_and_served_only_on_the_operators_word() -> Checked {
    for has_digests in [true, false] {
        let (mut ring, keys) = recover_in_doubt(has_digests, Doubtful::Keep)?;
        assert!(versions(&mut ring, &keys)?.iter().all(Option::is_some));
    }
    Ok(())
}

#[test]
fn keys_in_doubt_can_be_set_aside_at_every_seat() -> Checked {
    let (mut ring, keys) = recover_in_doubt(true, Doubtful::SetAside)?;
    assert!(versions(&mut ring, &keys)?.iter().all(Option::is_none));
    assert_eq!([0, 1, 3].map(|m| count(&ring, m, Table::SetAside)), [keys.len(); 3]);
    Ok(())
}

/// A page of the journal had a grave and a new key, so the count of live keys is right. The grave's key has its old row.
#[test]
fn a_key_whose_grave_was_lost_with_a_batch_is_named_though_its_old_row_is_unharmed() -> Checked {
    let settings = Settings { tuning: Tuning::default(), ..Settings::default() };
    let (mut ring, span, keys) = filled_with(settings)?;
    let (before, new) = (ring.world.machines[3].disk.salvage(), ring.keys_of(1).nth(keys.len()).unwrap());
    assert!(ring.delete(0, &keys[0])?.is_ok());
    write(&mut ring, std::slice::from_ref(&new))?;
    (1..3).for_each(|m| ring.world.destroy(m));
    ring.world.crash(3);
    let mut rows = ring.world.machines[3].disk.salvage();
    rows.retain(|row, _| row.table != Table::Records);
    rows.extend(before.into_iter().filter(|(row, _)| row.table == Table::Records));
    rows.extend([Row::of_unharmed(|table| {
        Vec::from_iter((table != Table::Buckets).then_some(0..=u128::MAX))
    })]);
    ring.world.replace_disk(3, rows);
    ring.world.start(3);
    ring.world.offer_seed(3, 0);
    ring.run_for(15 * SECOND)?;
    ring.allow_loss();
    let order = RecoveryOrder { doubtful: None, ..ring.draft_orders(0, &[span])?.remove(0) };
    assert!(!ring.carry_out(0, std::slice::from_ref(&order))?, "the deleted key is back");
    let doubts = ring.doubts_about(0, &order)?;
    assert!(doubts.deleted == 1 && doubts.keys.iter().any(|key| key[..] == *keys[0].as_bytes()));
    Ok(())
}

/// A table has lost its digests and its first records. An older table has both, and they match.
#[test]
fn a_key_whose_deletion_was_lost_together_with_its_digest_is_named() -> Checked {
    let settings = Settings { tuning: Tuning::default(), ..Settings::default() };
    let (mut ring, span, keys) = filled_with(settings)?;
    let (mut rows, id) = (ring.world.machines[3].disk.salvage(), Id::of_key(keys[0].as_bytes()));
    assert!(ring.delete(0, &keys[0])?.is_ok());
    (1..3).for_each(|m| ring.world.destroy(m));
    ring.world.crash(3);
    let spared = |table| match table {
        Table::Records => vec![0..=id.0 - 1, id.0 + 1..=u128::MAX],
        _ => Vec::new(),
    };
    rows.extend([Row::of_unharmed(spared), Row::of_current(spared)]);
    ring.world.replace_disk(3, rows);
    ring.world.start(3);
    ring.world.offer_seed(3, 0);
    ring.run_for(15 * SECOND)?;
    ring.allow_loss();
    let order = RecoveryOrder { doubtful: None, ..ring.draft_orders(0, &[span])?.remove(0) };
    assert!(!ring.carry_out(0, std::slice::from_ref(&order))?, "the deleted key is back");
    assert_eq!(ring.doubts_about(0, &order)?.keys, [keys[0].as_bytes().to_vec().into()]);
    Ok(())
}

/// The range moves to three newcomers, which are cut off. If they are back for a while, its former members purge their copies.
#[test]
fn a_recovery_does_not_go_on_once_the_loose_copies_that_it_listed_have_expired() -> Checked {
    for (wait, is_recovered) in [(0, true), (40 * SECOND, false)] {
        let (mut ring, span, keys) = filled()?;
        let newcomers = [1, 2, 3].map(|n| ring.join_at(Id(span.last.0 - n as u128), 5 + n));
        let span = Span::new(span.first, Id(span.last.0 - 3));
        ring.wait(|ring| (1..4).all(|m| ring.range_at(m, &keys[0]).is_none()))?;
        ring.allow_loss();
        ring.world.cuts = vec![Cut::Apart(newcomers.to_vec())];
        ring.run_for(8 * SECOND)?;
        let orders = ring.draft_orders(0, &[span])?;
        assert!(!orders[0].plan.others.is_empty());
        ring.world.cuts.clear();
        ring.run_for(wait)?;
        newcomers.into_iter().for_each(|m| ring.world.destroy(m));
        assert_eq!(ring.carry_out(0, &orders)?, is_recovered);
        for key in keys.iter().filter(|_| is_recovered) {
            assert!(ring.version(0, key)?.is_some());
        }
    }
    Ok(())
}
