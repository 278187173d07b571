//! Members that come back with an empty, a damaged or an old disk.

use ringkeep_core::{Failure, Id, RangePhase, Span};
use ringkeep_sim::luck::{Measured, assert_every_seed, demand_no_worse};
use ringkeep_sim::{Checked, Cut, Fate, MS, Micros, Plight, Ring, Rows, SECOND, Settings, is};

/// A ring, and a key that is on machines 1 to `replicas`, written once.
fn ring_and_key(seed: u64, replicas: u8, nodes: usize) -> Checked<(Ring, String)> {
    let mut ring = Ring::formed(seed, Settings { replicas, ..Settings::default() }, 0..nodes)?;
    let key = ring.keys_of(1).next().unwrap();
    assert!(ring.put(1, &key)?.is_ok());
    ring.clear_away()?;
    Ok((ring, key))
}

#[derive(Clone, Copy)]
enum Loss {
    Emptied,
    Damaged,
}

fn lose_disk(ring: &mut Ring, m: usize, loss: Loss) {
    let rows = match loss {
        Loss::Emptied => Rows::new(),
        Loss::Damaged => ring.world.machines[m].disk.salvage(),
    };
    ring.world.replace_disk(m, rows);
}

fn start(ring: &mut Ring, machines: impl IntoIterator<Item = usize>) {
    for m in machines {
        ring.world.start(m);
        ring.world.offer_seed(m, 0);
    }
}

#[test]
fn blank_disks_do_not_complete_a_quorum_of_laggards() -> Checked {
    for (blanks, loss, puts) in [
        (2, Loss::Emptied, true),
        (2, Loss::Damaged, false),
        (3, Loss::Emptied, false),
        (3, Loss::Damaged, true),
    ] {
        let (mut ring, key) = ring_and_key(1, 7, 10)?;
        (5..=7).for_each(|m| ring.world.crash(m));
        assert!(if puts { ring.put(1, &key)? } else { ring.delete(1, &key)? }.is_ok());
        (1..=4).for_each(|m| ring.world.crash(m));
        (1..=blanks).for_each(|m| lose_disk(&mut ring, m, loss));
        start(&mut ring, (1..=blanks).chain(5..=7));
        ring.run_for(10 * SECOND)?;
        let answer = ring.get(0, &key)?;
        if blanks == 3 {
            ring.refuse_until_recovered()?;
        }
        ring.finish()?;
        assert_eq!(answer, Err(Failure::Unavailable));
    }
    Ok(())
}

/// A power cut of a busy ring, which costs the first members of one range their disks.
fn black_out(replicas: u8, blanks: u8, loss: Loss) -> Checked<Ring> {
    let (mut ring, _) = ring_and_key(1, replicas, 10)?;
    ring.start_clients(40);
    ring.run_for(3 * SECOND)?;
    (0..10).for_each(|m| ring.world.crash(m));
    (1..=usize::from(blanks)).for_each(|m| lose_disk(&mut ring, m, loss));
    start(&mut ring, 0..10);
    Ok(ring)
}

const BLACKOUTS: [(u8, Loss); 4] =
    [(3, Loss::Damaged), (5, Loss::Emptied), (7, Loss::Damaged), (7, Loss::Emptied)];

#[test]
fn a_power_cut_that_leaves_an_intact_disk_to_spare_needs_no_operator() -> Checked {
    BLACKOUTS
        .into_iter()
        .try_for_each(|(replicas, loss)| black_out(replicas, replicas / 2 - 1, loss)?.finish())
}

#[test]
fn a_power_cut_that_leaves_a_bare_majority_intact_is_refused_and_then_recovered_whole() -> Checked {
    for (replicas, loss) in BLACKOUTS {
        let mut ring = black_out(replicas, replicas / 2, loss)?;
        ring.refuse_until_recovered()?;
        ring.finish()?;
    }
    Ok(())
}

/// Of those that acknowledged a write, one comes back on an older disk and the rest empty.
#[test]
fn an_old_disk_beside_blank_ones_undoes_no_write() -> Checked {
    for (replicas, puts) in [(3, true), (3, false), (5, true), (7, false)] {
        let (mut ring, key) = ring_and_key(1, replicas, 10)?;
        let (last, half) = (usize::from(replicas), usize::from(replicas / 2));
        ring.world.cuts = vec![Cut::Apart((half + 1..last).collect())];
        let backup = ring.world.machines[last].disk.copy();
        assert!(if puts { ring.put(1, &key)? } else { ring.delete(1, &key)? }.is_ok());
        (1..=half).for_each(|m| lose_disk(&mut ring, m, Loss::Emptied));
        ring.world.replace_disk(last, backup);
        ring.world.cuts.clear();
        start(&mut ring, (1..=half).chain([last]));
        ring.run_for(30 * SECOND)?;
        let answer = ring.get(0, &key)?;
        assert_eq!(answer, Err(Failure::Unavailable));
        ring.allow_loss();
        ring.refuse_until_recovered()?;
        ring.finish()?;
    }
    Ok(())
}

/// A minority of a roster is switched off, and one more member is backed up. The range moves on, and the others
/// lose their fences with their disks, one at a time. Long after, the backup and the minority return together.
#[test]
fn a_roster_that_has_ended_stays_ended_when_wipes_have_erased_its_fences() -> Checked {
    for (replicas, puts) in [(3, false), (3, true), (7, false), (7, true)] {
        let (last, old) = (usize::from(replicas), usize::from(replicas / 2 + 1));
        let (mut ring, key) = ring_and_key(1, replicas, last + 3)?;
        (old + 1..=last).for_each(|m| ring.world.crash(m));
        let backup = ring.world.machines[old].disk.copy();
        ring.run_for(40 * SECOND)?;
        for n in 1..=last {
            ring.join_at(Id(ring.world.machines[1].id().0 - n as u128), 20 + n);
            ring.run_for(20 * SECOND)?;
        }
        assert!(ring.delete(0, &key)?.is_ok());
        // From here on, no wiped node hears how far its disk had come.
        ring.world.crash(old);
        ring.run_for(60 * SECOND)?;
        for m in 1..old {
            lose_disk(&mut ring, m, Loss::Emptied);
            start(&mut ring, [m]);
            ring.run_for(120 * SECOND)?;
        }
        ring.world.replace_disk(old, backup);
        (old..=last).for_each(|m| ring.world.start(m));
        ring.world.cuts = vec![Cut::Apart((1..=last).collect())];
        ring.run_for(2500 * MS)?;
        let answer = if puts { ring.put(last, &key)? } else { ring.get(last, &key)? };
        ring.finish()?;
        assert_eq!(answer, Err(Failure::Unavailable));
    }
    Ok(())
}

#[test]
fn the_replacement_of_a_dead_member_votes_before_it_has_the_records() -> Checked {
    let mut ring = Ring::formed(1, Settings { copy_rate: Some(2_000), ..Settings::default() }, 0..5)?;
    ring.fill(600)?;
    let key = ring.keys_of(1).next().unwrap();
    ring.world.destroy(3);
    ring.wait(|ring| ring.range_at(4, &key).is_some_and(|range| range.phase == RangePhase::Copying))?;
    // Machine 2's own range would lose its quorum, if it had yet to replace the dead member too.
    let own_key = ring.keys_of(2).next().unwrap();
    ring.wait(|ring| ring.range_at(0, &own_key).is_some())?;
    ring.world.crash(2);
    assert!(ring.put(0, &key)?.is_ok());
    ring.version(0, &key)?;
    assert_eq!(ring.range_at(4, &key).unwrap().phase, RangePhase::Copying);
    ring.finish()
}

#[test]
fn a_range_with_most_of_its_disks_blank_says_so_and_can_be_recovered() -> Checked {
    let (mut ring, key) = ring_and_key(1, 3, 5)?;
    let written = ring.version(0, &key)?;
    [2, 3].into_iter().for_each(|m| lose_disk(&mut ring, m, Loss::Emptied));
    start(&mut ring, [2, 3]);
    ring.run_for(20 * SECOND)?;
    assert_eq!(ring.range_at(1, &key).unwrap().phase, RangePhase::NoQuorum);
    assert_eq!(ring.get(0, &key)?, Err(Failure::Unavailable));
    assert!(ring.recover(0, Span::ALL)?);
    ring.settle()?;
    assert_eq!(ring.version(0, &key)?, written);
    ring.finish()
}

/// Machine 2 loses its disk, and its orderer hears so only after it has been seated again.
fn deliver_a_blank_vote_late(ring: &mut Ring) -> Checked {
    lose_disk(ring, 2, Loss::Emptied);
    ring.world.snare([1], is!(Orderer(Reply { reply: Alive { vote, .. }, .. }) if vote.blank));
    start(ring, [2]);
    let late = ring.await_snared(1)?;
    ring.settle()?;
    ring.world.deliver(late);
    Ok(())
}

#[test]
fn a_late_blank_vote_is_not_held_against_a_member_that_has_been_seated_again() -> Checked {
    let (mut ring, _) = ring_and_key(1, 5, 6)?;
    deliver_a_blank_vote_late(&mut ring)?;
    [2, 4].into_iter().for_each(|m| ring.world.crash(m));
    lose_disk(&mut ring, 3, Loss::Emptied);
    start(&mut ring, [2, 3, 4]);
    ring.finish()
}

/// Quorums survive only one old disk. Members that have seen the others' future must give those away.
#[test]
fn laggards_give_away_several_old_disks() -> Checked {
    let (mut ring, key) = ring_and_key(1, 7, 10)?;
    let backups = [1, 2].map(|m| (m, ring.world.machines[m].disk.copy()));
    for _ in 0..10 {
        assert!(ring.put(1, &key)?.is_ok());
        ring.run_for(SECOND)?;
    }
    ring.world.cuts = vec![Cut::Apart(vec![5, 6, 7])];
    assert!(ring.put(1, &key)?.is_ok());
    (1..=4).for_each(|m| ring.world.crash(m));
    ring.world.cuts.clear();
    backups.into_iter().for_each(|(m, rows)| ring.world.replace_disk(m, rows));
    start(&mut ring, [1, 2]);
    ring.run_for(10 * SECOND)?;
    let answer = ring.get(0, &key)?;
    ring.finish()?;
    assert_eq!(answer, Err(Failure::Unavailable));
    assert!(ring.world.totals().plights.has(Plight::OldDiskFoundOut));
    Ok(())
}

#[test]
fn an_old_disk_is_given_away_long_after_its_node_was_replaced() -> Checked {
    let (mut ring, key) = ring_and_key(1, 3, 6)?;
    let backup = ring.world.machines[3].disk.copy();
    for _ in 0..10 {
        assert!(ring.put(1, &key)?.is_ok());
        ring.run_for(SECOND)?;
    }
    ring.world.crash(3);
    ring.run_for(60 * SECOND)?;
    for m in [0, 1, 2, 4, 5] {
        ring.world.crash(m);
        ring.world.start(m);
        ring.run_for(10 * SECOND)?;
    }
    ring.run_for(3_600 * SECOND)?;
    ring.world.replace_disk(3, backup);
    ring.world.start(3);
    ring.run_for(500 * MS)?;
    assert!(ring.world.totals().plights.has(Plight::OldDiskFoundOut));
    ring.finish()
}

/// The last member promises one ballot twice, before and after it restarts on another disk. The first promise,
/// which shows a seal, is late.
fn hear_two_runs_promise(seed: u64, replicas: u8, puts: bool, loss: Option<Loss>) -> Checked {
    let last = usize::from(replicas);
    let (mut ring, key) = ring_and_key(seed, replicas, last + 1)?;
    let (laggards, start) = (2..=last / 2 + 1, ring.world.machines[0].id().next());
    let backup = ring.world.machines[last].disk.copy();
    ring.world.snare(laggards.clone(), is!(Member(Accept(_))));
    ring.world.screen(laggards.clone(), is!(Member(Sweep(sweep)) if sweep.order.span.first == start));
    assert!(if puts { ring.put(1, &key)? } else { ring.delete(1, &key)? }.is_ok());

    // A join has machine 1 seal the range. The others that have the write are cut off before they hear that it did.
    ring.join_at(ring.world.machines[last].id().previous(), last + 1);
    ring.world
        .snare([last], is!(Member(Sweep(sweep)) if sweep.order.span.first == start && sweep.seal.is_some()));
    let seal = ring.await_snared(last)?;
    ring.world.cuts = vec![Cut::Apart((1..last).filter(|m| !laggards.contains(m)).collect())];
    ring.world.deliver(seal);

    // Machine 2 must be the one that bids.
    ring.world.screen(3..=last, is!(Election(Opinion { .. })));
    ring.world.snare(
        [2],
        is!(Orderer(Reply { at, reply: Promised { vote, .. }, .. }) if *at == start && usize::from(vote.seat) == last - 1),
    );
    let late = ring.await_snared(2)?;

    match loss {
        Some(loss) => lose_disk(&mut ring, last, loss),
        None => ring.world.replace_disk(last, backup),
    }
    ring.world.start(last);
    ring.run_for(500 * MS)?;
    ring.world.deliver(late);
    ring.run_for(200 * MS)?;
    ring.finish()
}

#[test]
fn one_run_does_not_give_the_promise_and_the_next_the_contents() -> Checked {
    for seed in 0..4 {
        hear_two_runs_promise(seed, 3, true, None)?;
        hear_two_runs_promise(seed, 3, false, None)?;
        hear_two_runs_promise(seed, 3, true, Some(Loss::Damaged))?;
        hear_two_runs_promise(seed, 7, true, None)?;
    }
    Ok(())
}

#[test]
fn a_run_that_its_disk_has_not_recorded_is_not_given_its_seat() -> Checked {
    let (mut ring, key) = ring_and_key(1, 5, 6)?;
    ring.world.crash(5);
    ring.world.machines[5].stalled_until = ring.world.now + 60 * SECOND;
    ring.world.start(5);
    let unrecorded = ring.world.machines[5].status().unwrap().me.boot;
    ring.run_for(2 * SECOND)?;
    // Another member's restart brings on a new roster.
    let epoch = ring.range_at(1, &key).unwrap().epoch;
    ring.world.crash(4);
    ring.world.start(4);
    ring.wait(|ring| ring.range_at(1, &key).unwrap().epoch > epoch)?;
    assert!(ring.range_at(1, &key).unwrap().members.iter().all(|member| member.boot != unrecorded));
    ring.finish()
}

#[test]
fn an_orderer_whose_disk_has_not_recorded_its_run_does_not_seat_it() -> Checked {
    let (mut ring, key) = ring_and_key(1, 5, 6)?;
    // The others' turns would come first, if they knew that a quorum missed the orderer.
    ring.world.screen(2..6, is!(Election(Opinion { .. } | Probe { canvass: true, .. })));
    ring.begin_write(0, &key, true);
    ring.world.crash(1);
    ring.world.machines[1].stalled_until = ring.world.now + 60 * SECOND;
    ring.world.start(1);
    let unrecorded = ring.world.machines[1].status().unwrap().me.boot;
    ring.wait(|ring| ring.range_at(1, &key).is_some_and(|range| range.ordering))?;
    ring.run_for(100 * MS)?;
    ring.world.lift_snares();
    ring.world.crash(4);
    ring.world.start(4);
    ring.run_for(3 * SECOND)?;
    assert!(ring.range_at(1, &key).unwrap().ordering);
    assert!(ring.range_at(2, &key).unwrap().members.iter().all(|member| member.boot != unrecorded));
    ring.finish()
}

/// The power fails as machine 1 seals its range, and its disk is lost. Only machine 2 has the seal.
#[test]
fn a_seal_puts_a_recovery_at_risk_only_if_its_roster_could_have_gone_on_without_the_survivors() -> Checked {
    for has_newcomer in [false, true] {
        let (mut ring, key) = ring_and_key(1, 3, 5)?;
        let start = ring.world.machines[0].id().next();
        ring.world.snare([2, 3], is!(Member(Sweep(it)) if it.order.span.first == start && it.seal.is_some()));
        if has_newcomer {
            ring.join_at(ring.world.machines[3].id().previous(), 5);
        } else {
            ring.world.crash(3);
            ring.world.start(3);
        }
        let seal = ring.await_snared(2)?;
        ring.world.crash(1);
        ring.world.deliver(seal);
        ring.run_for(50 * MS)?;
        ring.running().into_iter().for_each(|m| ring.world.crash(m));
        lose_disk(&mut ring, 1, Loss::Emptied);
        ring.stop_faults();
        ring.world.offer_seed(1, 0);
        ring.run_for(10 * SECOND)?;
        assert_eq!(ring.range_at(2, &key).unwrap().stall.unwrap().has_every_write, !has_newcomer);
        ring.refuse_until_recovered()?;
        ring.finish()?;
    }
    Ok(())
}

#[derive(Clone, Copy, PartialEq)]
enum Backup {
    FirstDay,
    MidCopy,
}

#[derive(Clone, Copy, PartialEq)]
enum Welcome {
    Seats,
    NoSeat,
    /// And a range near it has no quorum.
    NoSeatAndALostRange,
}

/// One member goes back to before it held anything, when nobody is left who knew it, and so loses its fence unseen.
/// After `wait` machine 1 goes back too, and returns with machine 2, which has been off all along.
fn restore_two_disks_in_turn(seed: u64, taken: Backup, wait: Micros, welcome: Welcome) -> Checked {
    let mut ring = Ring::formed(seed, Settings::default(), 0..3)?;
    if taken == Backup::MidCopy {
        ring.fill(20)?;
    }
    let places: Vec<Id> = (0..20).map(|n| Id(ring.world.machines[1].id().0 + n)).collect();
    let early = ring.world.add(places[15], 3);
    ring.world.start(early);
    ring.run_for(SECOND)?;
    if taken == Backup::MidCopy {
        ring.world.snare([0, 1, 2], is!(Transfer(_)));
        ring.world.offer_seed(early, 0);
        ring.run_for(2 * SECOND)?;
    }
    let early_backup = ring.world.machines[early].disk.copy();
    ring.world.lift_snares();
    ring.world.offer_seed(early, 0);
    ring.settle()?;
    let key = ring.keys_of(1).next().unwrap();
    assert!(ring.put(1, &key)?.is_ok());
    ring.world.crash(2);
    let backup = ring.world.machines[1].disk.copy();
    ring.run_for(40 * SECOND)?;
    let mut newcomers = Vec::new();
    for (n, gone) in [None, None, None, Some(early), Some(1), Some(0)].into_iter().enumerate() {
        gone.into_iter().for_each(|m| ring.world.crash(m));
        ring.run_for(20 * SECOND)?;
        newcomers.push(ring.join_at(places[1 + n], 10 + n));
        ring.run_for(20 * SECOND)?;
    }
    for (n, gone) in newcomers.into_iter().enumerate() {
        ring.join_at(places[7 + n], 20 + n);
        ring.run_for(20 * SECOND)?;
        ring.world.destroy(gone);
        ring.run_for(20 * SECOND)?;
    }
    let entry = *ring.running().last().unwrap();
    assert!(ring.delete(entry, &key)?.is_ok());
    ring.world.replace_disk(early, early_backup);
    if welcome != Welcome::Seats {
        ring.world.snare([early], is!(Member(Invite)));
    }
    if welcome == Welcome::NoSeatAndALostRange {
        [entry - 1, entry - 2].into_iter().for_each(|m| ring.world.crash(m));
        ring.run_for(10 * SECOND)?;
        assert!(ring.get(entry, &key)?.is_ok(), "the set-up has stopped the key's own range");
    }
    ring.world.start(early);
    ring.world.offer_seed(early, entry);
    ring.run_for(wait)?;
    ring.world.lift_snares();
    ring.world.replace_disk(1, backup);
    ring.world.cuts = vec![Cut::Apart(vec![1, 2, early])];
    (1..3).for_each(|m| ring.world.start(m));
    ring.run_for(5 * SECOND)?;
    let answer = ring.get(2, &key)?;
    ring.finish()?;
    assert_eq!(answer, Err(Failure::Unavailable));
    Ok(())
}

#[test]
fn an_old_disk_that_has_been_healed_does_not_help_the_next_to_revive_a_roster() -> Checked {
    restore_two_disks_in_turn(1, Backup::FirstDay, 30 * SECOND, Welcome::Seats)
}

#[test]
fn a_backup_from_the_middle_of_a_copy_revives_no_roster() -> Checked {
    (0..5).try_for_each(|seed| restore_two_disks_in_turn(seed, Backup::MidCopy, 15 * SECOND, Welcome::Seats))
}

#[test]
fn a_backup_from_the_middle_of_a_copy_revives_no_roster_after_ten_minutes() -> Checked {
    (0..5).try_for_each(|seed| restore_two_disks_in_turn(seed, Backup::MidCopy, 660 * SECOND, Welcome::Seats))
}

#[test]
fn an_old_disk_that_is_given_no_seat_revives_no_roster() -> Checked {
    restore_two_disks_in_turn(1, Backup::FirstDay, 15 * SECOND, Welcome::NoSeat)
}

#[test]
fn an_old_disk_that_waits_for_one_range_revives_no_roster_of_another() -> Checked {
    restore_two_disks_in_turn(1, Backup::FirstDay, 15 * SECOND, Welcome::NoSeatAndALostRange)
}

/// The last holder goes back to before it held anything, or loses its disk like the rest.
#[test]
fn nodes_that_all_hold_nothing_form_one_ring_that_refuses_until_it_is_recovered() -> Checked {
    for (seed, loss) in (0..12).zip([None, Some(Loss::Emptied), Some(Loss::Damaged)].into_iter().cycle()) {
        let mut ring = Ring::formed(seed, Settings::default(), 0..4)?;
        let last = ring.world.add(Id(1), 4);
        ring.world.start(last);
        ring.run_for(SECOND)?;
        let first_day = ring.world.machines[last].disk.copy();
        ring.settle()?;
        ring.fill(20)?;
        (0..=last).for_each(|m| lose_disk(&mut ring, m, loss.unwrap_or(Loss::Emptied)));
        if loss.is_none() {
            ring.world.replace_disk(last, first_day);
        }
        start(&mut ring, 0..=last);
        ring.find_one_ring()?;
        for m in 0..=last {
            assert_eq!(ring.get(m, "k0")?, Err(Failure::Unavailable));
            assert!(ring.put(m, "k1")?.is_err());
        }
        assert!(!ring.recover_intact(0, Span::ALL)?);
        ring.allow_loss();
        assert!(ring.recover(0, Span::ALL)?);
        ring.finish()?;
    }
    Ok(())
}

/// The founder has no seed, and is the only one that the others have.
#[test]
fn emptied_nodes_meet_through_a_founder_that_remembers_none_of_them() -> Checked {
    let mut ring = Ring::formed(1, Settings::default(), 0..5)?;
    (0..5).for_each(|m| lose_disk(&mut ring, m, Loss::Emptied));
    start(&mut ring, 0..5);
    // The world alone has no operator to offer other seeds.
    ring.world.next_answer(ring.world.now + 30 * SECOND)?;
    assert!(ring.world.machines.iter_mut().all(|it| it.status().unwrap().successors.len() == 4));
    Ok(())
}

#[test]
fn a_ring_that_emptied_nodes_start_while_the_rest_are_off_joins_theirs_and_loses_nothing() -> Checked {
    let (mut ring, key) = ring_and_key(1, 7, 9)?;
    (0..9).for_each(|m| ring.world.crash(m));
    (0..2).for_each(|m| lose_disk(&mut ring, m, Loss::Emptied));
    start(&mut ring, 0..2);
    ring.find_one_ring()?;
    assert_eq!(ring.get(0, &key)?, Err(Failure::Unavailable));
    ring.finish()
}

/// It has synced more batches than the right disk, but none of them held a vote.
fn is_the_right_disk_believed_after_an_old_one_ran(seed: u64) -> Checked<bool> {
    for is_outrun in [false, true] {
        let (mut ring, key) = ring_and_key(seed, 3, 3)?;
        let (blank, old, laggard) = (0, 1, 2);
        ring.world.cuts = vec![Cut::Apart(vec![laggard])];
        let before = ring.world.machines[old].disk.copy();
        assert!(ring.put(old, &key)?.is_ok());
        let (written, after) = (ring.version(old, &key)?, ring.world.machines[old].disk.copy());
        ring.world.replace_disk(old, before);
        lose_disk(&mut ring, blank, Loss::Emptied);
        ring.world.cuts.clear();
        // Each run syncs a batch at least.
        for _ in 0..if is_outrun { 30 } else { 0 } {
            ring.world.start(old);
            ring.run_for(100 * MS)?;
            ring.world.crash(old);
        }
        start(&mut ring, [blank, old].into_iter().filter(|_| is_outrun));
        assert_eq!(ring.get(laggard, &key)?, Err(Failure::Unavailable));
        ring.world.replace_disk(old, after);
        start(&mut ring, [blank, old]);
        ring.run_for(20 * SECOND)?;
        assert_eq!(ring.get(laggard, &key)?, Err(Failure::Unavailable));
        if ring.world.totals().plights.has(Plight::OldDiskFoundOut) {
            assert!(is_outrun);
            assert!(ring.recover(laggard, Span::ALL)?);
            ring.settle()?;
            assert_eq!(ring.version(laggard, &key)?, written);
            return ring.finish().map(|()| false);
        }
        assert!(ring.recover_intact(laggard, Span::ALL)?);
        ring.settle()?;
        assert_eq!(ring.version(laggard, &key)?, written);
        ring.finish()?;
    }
    Ok(true)
}

#[test]
fn an_old_disk_that_ran_without_a_quorum_does_not_discredit_the_right_one() -> Checked {
    demand_no_worse(60, Measured { misses: 117, seeds: 200 }, is_the_right_disk_believed_after_an_old_one_ran)
}

#[test]
#[should_panic(expected = "misses its figures")]
fn known_issue_an_old_disk_that_ran_beside_a_laggard_may_discredit_the_right_one() {
    assert_every_seed(100, is_the_right_disk_believed_after_an_old_one_ran);
}

/// Among three seats that leaves a bare majority, one of it restarted.
#[test]
fn a_restart_beside_an_emptied_disk_is_refused_and_then_recovered_whole_after_a_late_blank_vote() -> Checked {
    let (mut ring, _) = ring_and_key(1, 3, 4)?;
    deliver_a_blank_vote_late(&mut ring)?;
    ring.world.crash(2);
    lose_disk(&mut ring, 3, Loss::Emptied);
    start(&mut ring, [2, 3]);
    ring.refuse_until_recovered_intact()?;
    ring.finish()
}

#[test]
fn orders_for_several_parts_of_one_range_are_all_carried_out() -> Checked {
    let mut ring = Ring::formed(1, Settings::default(), 0..5)?;
    ring.allow_loss();
    (2..4).for_each(|m| ring.world.destroy(m));
    ring.run_for(20 * SECOND)?;
    let lost = ring.draft_orders(0, &[Span::ALL])?;
    let halves =
        |span: Span| [Span::new(span.first, span.middle()), Span::new(span.middle().next(), span.last)];
    let parts: Vec<Span> = lost.iter().flat_map(|order| halves(order.span)).collect();
    let orders = ring.draft_orders(0, &parts)?;
    assert!(orders.len() >= 4);
    assert_eq!(ring.give_orders(0, &orders)?, orders.len());
    ring.run_for(10 * SECOND)?;
    assert_eq!(ring.draft_orders(0, &[Span::ALL])?.len(), 0, "orders were taken and dropped");
    ring.allow_no_more_loss();
    ring.finish()
}

#[test]
fn an_emptied_leaver_waits_for_a_far_roster_behind_a_cut() -> Checked {
    an_emptied_node_leaves_beside_a_cut(12)
}

#[test]
fn an_emptied_leaver_waits_for_a_roster_behind_a_cut_and_a_crowd() -> Checked {
    an_emptied_node_leaves_beside_a_cut(80)
}

#[test]
fn an_emptied_leaver_asks_a_ring_of_200_within_half_a_minute() -> Checked {
    const NODES: usize = 200;
    let settings = Settings {
        replicas: 7,
        latency: ringkeep_sim::Latency::Wan,
        table_capacity: NODES,
        ..Settings::default()
    };
    let mut ring = Ring::formed(1, settings, 0..NODES)?;
    ring.world.replace_disk(2, Rows::default());
    ring.world.start(2);
    ring.introduce(2);
    ring.run_for(30 * SECOND)?;
    ring.world.leave(2);
    let began = ring.world.now;
    ring.wait(|ring| ring.world.machines[2].fate == Fate::Left)?;
    println!("it left in {} µs", ring.world.now - began);
    assert!(ring.world.now - began < 30 * SECOND);
    Ok(())
}

fn an_emptied_node_leaves_beside_a_cut(newcomers: u128) -> Checked {
    let mut ring = Ring::formed(1, Settings::default(), 0..7)?;
    ring.fill(20)?;
    ring.run_for(10 * SECOND)?;
    let (key, leaver) = (ring.keys_of(0).next().unwrap(), ring.world.machines[2].id());
    let is_named =
        |ring: &mut Ring| ring.range_at(0, &key).unwrap().members.iter().any(|it| it.id() == leaver);
    ring.world.cuts = vec![Cut::Apart(vec![0, 1])];
    ring.run_for(10 * SECOND)?;
    for n in 1..=newcomers {
        let newcomer = ring.join_at(Id(leaver.0 - (n << 100)), 7 + n as usize);
        ring.world.offer_seed(newcomer, 3);
    }
    ring.run_for(60 * SECOND)?;
    ring.world.replace_disk(2, Rows::default());
    // The second run finds a disk that is no longer empty.
    for _ in 0..2 {
        ring.world.crash(2);
        ring.world.start(2);
        ring.world.offer_seed(2, 3);
        ring.run_for(10 * SECOND)?;
    }
    ring.world.leave(2);
    ring.run_for(60 * SECOND)?;
    assert!(is_named(&mut ring));
    assert!(ring.world.machines[2].fate != Fate::Left, "it has left a roster behind a cut");
    ring.world.cuts.clear();
    ring.finish()?;
    assert!(ring.world.machines[2].fate == Fate::Left);
    Ok(())
}
