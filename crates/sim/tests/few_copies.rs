//! A lone node, and rings that 0.3.0 stored with one or two copies, on their way to three.

use rayon::prelude::*;
use ringkeep_core::rules::Slot;
use ringkeep_core::{Failure, Id, Roster, RosterInfo, Row, Span, Table, codec};
use ringkeep_sim::luck::{Measured, demand_no_worse};
use ringkeep_sim::{Checked, Cut, Disk, Latency, MS, Ring, Rows, SECOND, Settings, Violation, is};

const KEYS: usize = 30;
/// From this seed on, a lone node keeps trails from its start.
const WITH_TRAILS: u64 = 600;

fn on_seeds(seeds: u64, story: impl Fn(u64) -> Checked + Sync) -> Checked {
    let on = |seed, Violation { kind, detail }| Violation::new(kind, format!("seed {seed}: {detail}"));
    (0..seeds).into_par_iter().try_for_each(|seed| story(seed).map_err(|violation| on(seed, violation)))
}

fn settings(seed: u64, replicas: u8) -> Settings {
    let latency = Latency::Flat([100, 20 * MS, 80 * MS][seed as usize % 3]);
    Settings { replicas, latency, sync: [MS, 30 * MS][seed as usize / 3 % 2], ..Settings::default() }
}

/// Without trails, as 0.3.0 founded a lone node, and with them, as this release does.
fn on_both_kinds(seeds: u64, story: impl Fn(u64) -> Checked + Sync) -> Checked {
    on_seeds(seeds, |seed| story(seed).and_then(|()| story(WITH_TRAILS + seed)))
}

fn lone_node(seed: u64) -> Checked<Ring> {
    let mut ring = Ring::formed(seed % WITH_TRAILS, settings(seed, 1), [0])?;
    ring.fill(KEYS)?;
    if seed < WITH_TRAILS {
        ring.store_without_trails();
        ring.world.start(0);
        ring.settle()?;
    }
    Ok(ring)
}

/// Its nodes are off.
fn stored_ring(seed: u64, copies: u8, hosts: impl IntoIterator<Item = usize>) -> Checked<Ring> {
    let mut ring = Ring::formed(seed, settings(seed, 3), hosts)?;
    ring.fill(KEYS)?;
    ring.clear_away()?;
    ring.store_with_copies(copies);
    Ok(ring)
}

fn start_all(ring: &mut Ring) {
    (0..ring.world.machines.len()).for_each(|m| ring.world.start(m));
}

/// In the middle of some change of members, crashes its writer, any one node, or all of them.
fn crash_and_restart(ring: &mut Ring) -> Checked {
    let (changes, all) = (ring.world.rng.u32(1..25), 0..ring.world.machines.len());
    let writer = ring.run_for_changes(changes, 8 * SECOND)?;
    match ring.world.rng.u8(..3) {
        0 => writer.into_iter().for_each(|m| ring.world.crash(m)),
        1 => ring.world.rng.choice(all).into_iter().for_each(|m| ring.world.crash(m)),
        _ => all.for_each(|m| ring.world.crash(m)),
    }
    let absence = [10 * MS, SECOND, 10 * SECOND][ring.world.rng.usize(..3)];
    ring.run_for(absence)?;
    start_all(ring);
    Ok(())
}

fn assert_answers_nothing(ring: &mut Ring, m: usize, keys: impl IntoIterator<Item = String>) -> Checked {
    ring.run_for(20 * SECOND)?;
    let gets: Vec<u64> = keys.into_iter().map(|key| ring.begin_get(m, &key)).collect();
    assert!(ring.wait_for(&gets)?.iter().all(Result::is_err), "an old disk answered");
    Ok(())
}

fn all_keys() -> impl Iterator<Item = String> {
    (0..KEYS).map(|n| format!("k{n}"))
}

#[test]
fn a_lone_node_serves_after_each_crash() -> Checked {
    on_both_kinds(12, |seed| {
        let mut ring = lone_node(seed)?;
        ring.start_clients(KEYS);
        (0..4).try_for_each(|_| crash_and_restart(&mut ring))?;
        ring.finish()
    })
}

/// The seal names a run that is gone. The next takes its seat within the epoch, and then finds that seal.
#[test]
fn a_lone_node_keeps_its_vote_in_a_seal_that_an_earlier_run_left() -> Checked {
    on_both_kinds(6, |seed| {
        let mut ring = lone_node(seed)?;
        ring.world.crash(0);
        let disk = &mut ring.world.machines[0].disk;
        let mut rows = disk.copy();
        for (span, mut held) in disk.holdings() {
            let next =
                RosterInfo { epoch: held.roster.epoch + 1, nonce: 1, ..RosterInfo::clone(&held.roster) };
            held.seal_state.seal = Some(Roster::new(next));
            let value = codec::encode(&(span.last, Slot::Held(held)));
            rows.insert(Row { table: Table::Slots, id: span.first }, value.into());
        }
        *disk = Disk::holding(rows);
        ring.finish()
    })
}

#[test]
fn a_lone_node_that_was_recovered_serves_after_a_crash() -> Checked {
    let mut ring = lone_node(1)?;
    ring.world.replace_disk(0, ring.world.machines[0].disk.salvage());
    ring.world.start(0);
    ring.run_for(20 * SECOND)?;
    assert!(ring.recover(0, Span::ALL)?);
    ring.world.crash(0);
    ring.finish()
}

/// It may be a backup of the founder of the ring that it is told to join.
#[test]
fn a_lone_node_refuses_for_as_long_as_it_is_told_to_join() -> Checked {
    let mut ring = lone_node(1)?;
    ring.world.crash(0);
    ring.world.start_with_silent_seeds(0);
    assert_answers_nothing(&mut ring, 0, all_keys())?;
    ring.world.crash(0);
    ring.finish()
}

#[test]
fn a_lone_node_that_is_raised_grows_to_three_hosts_whenever_it_crashes() -> Checked {
    on_both_kinds(120, |seed| {
        let mut ring = lone_node(seed)?;
        ring.start_clients(KEYS);
        ring.raise_copies(3);
        for step in 0..6 {
            if (1..3 + seed % 2).contains(&step) {
                ring.join();
            }
            if ring.world.rng.bool() {
                crash_and_restart(&mut ring)?;
            }
        }
        ring.finish()
    })
}

#[test]
fn a_lone_node_that_has_restarted_answers_gets_while_its_first_members_join() -> Checked {
    on_both_kinds(60, |seed| {
        let mut ring = lone_node(seed)?;
        ring.world.crash(0);
        ring.world.start(0);
        ring.run_for(3 * SECOND)?;
        ring.raise_copies(3);
        (0..2).for_each(|_| _ = ring.join());
        for key in all_keys() {
            assert!(ring.version(0, &key)?.is_some());
            ring.run_for(100 * MS)?;
        }
        ring.finish()
    })
}

#[test]
fn a_lone_node_that_is_raised_answers_gets_and_takes_no_write_until_it_has_three_hosts() -> Checked {
    on_both_kinds(6, |seed| {
        let mut ring = lone_node(seed)?;
        ring.raise_copies(3);
        for _ in 0..2 {
            assert_eq!(ring.put(0, "k0")?, Err(Failure::TooFewHosts));
            assert!(ring.version(0, "k0")?.is_some());
            ring.join();
            ring.run_for(10 * SECOND)?;
        }
        ring.finish()
    })
}

#[test]
fn a_stored_ring_of_one_or_two_copies_grows_to_three_whenever_it_crashes() -> Checked {
    on_seeds(120, |seed| {
        let hosts = (0..3 + seed as usize % 5).map(|n| n % 5);
        let mut ring = stored_ring(seed, 1 + (seed / 6 % 2) as u8, hosts)?;
        ring.start_clients(KEYS);
        for m in 0..ring.world.machines.len() {
            ring.world.start(m);
            let gap = [1, 100 * MS, 7 * SECOND][ring.world.rng.usize(..3)];
            ring.run_for(gap)?;
        }
        (0..ring.world.rng.u8(..4)).try_for_each(|_| crash_and_restart(&mut ring))?;
        ring.finish()
    })
}

/// No seed may fail a request, or stay short of copies. One misses if it ends late: the time to copy leaves out the trails
/// that these writes add, and one chunk of those can take this cap most of a minute.
#[test]
fn a_stored_ring_fails_no_request_while_it_grows() -> Checked {
    demand_no_worse(30, Measured { misses: 1, seeds: 240 }, |seed| {
        let mut ring = stored_ring(seed, 1 + (seed / 6 % 2) as u8, 0..5)?;
        ring.world.settings.copy_rate = Some(50);
        start_all(&mut ring);
        ring.run_for(5 * SECOND)?;
        ring.start_clients(KEYS);
        ring.forbid_failures(true);
        ring.run_for(20 * SECOND)?;
        match ring.finish() {
            Err(late) if late.kind.starts_with("promise 8: a range is not") => {
                ring.run_for(300 * SECOND)?;
                ring.finish().map(|()| false)
            }
            ending => ending.map(|()| true),
        }
    })
}

#[test]
fn an_only_copy_that_is_off_or_cut_off_while_its_ring_migrates_follows_later() -> Checked {
    on_seeds(6, |seed| {
        let mut ring = stored_ring(seed, 1, 0..5)?;
        (1..5).for_each(|m| ring.world.start(m));
        ring.run_for(60 * SECOND)?;
        ring.world.cuts = vec![Cut::Apart(vec![0])];
        ring.world.start(0);
        assert_answers_nothing(&mut ring, 0, all_keys())?;
        ring.finish()
    })
}

#[test]
fn one_dead_node_of_a_stored_ring_stops_no_other_range() -> Checked {
    on_seeds(6, |seed| {
        let mut ring = stored_ring(seed, 1, 0..5)?;
        (1..5).for_each(|m| ring.world.start(m));
        ring.run_for(60 * SECOND)?;
        for m in 2..5 {
            let key = ring.keys_of(m).next().unwrap();
            assert!(ring.put(m, &key)?.is_ok());
        }
        Ok(())
    })
}

/// The authority signs that no range has under three seats, at some moment of their growth.
#[test]
fn ranges_that_the_ring_has_outgrown_are_lost_and_are_recovered_whole() -> Checked {
    on_seeds(12, |seed| {
        let is_lone = seed % 3 == 0;
        let mut ring =
            if is_lone { lone_node(WITH_TRAILS + seed)? } else { stored_ring(seed, seed as u8 % 3, 0..5)? };
        if is_lone {
            ring.raise_copies(3);
            (1..3).for_each(|host| _ = ring.join_at(Id(host as u128 * (u128::MAX / 3)), host));
        } else {
            start_all(&mut ring);
        }
        let is_early = seed < 6;
        if !is_early {
            ring.run_for_changes(seed as u32, 8 * SECOND)?;
        }
        ring.running().into_iter().for_each(|m| ring.world.crash(m));
        ring.world.settings.declares_growth_early = true;
        start_all(&mut ring);
        (1..ring.world.machines.len()).for_each(|m| ring.world.offer_seed(m, 0));
        ring.run_for(30 * SECOND)?;
        let orders = ring.draft_orders(0, &[Span::ALL])?;
        if is_lone && is_early {
            assert!(!orders.is_empty() && orders.iter().all(|order| order.is_intact), "seed {seed}");
        }
        assert!(ring.carry_out(0, &orders)?, "seed {seed}");
        ring.finish()
    })
}

/// The lone node is backed up just after its raise. The ring grows and writes every key again.
fn grown_ring_and_backup(seed: u64) -> Checked<(Ring, Rows)> {
    let mut ring = lone_node(seed)?;
    ring.raise_copies(3);
    let backup = ring.world.machines[0].disk.copy();
    (0..2).for_each(|_| _ = ring.join());
    ring.settle()?;
    ring.fill(KEYS)?;
    Ok((ring, backup))
}

/// Puts machine 0 back, in reach of just one node, with which it has never shared a roster.
fn restore_beside_a_stranger(ring: &mut Ring, backup: Rows, stranger: usize) {
    ring.world.cuts = vec![Cut::Apart(vec![0, stranger])];
    ring.start_on_backup(0, backup);
    ring.world.offer_seed(0, stranger);
}

#[test]
fn a_lone_nodes_backup_answers_nothing_beside_emptied_disks() -> Checked {
    on_both_kinds(6, |seed| {
        let (mut ring, backup) = grown_ring_and_backup(seed)?;
        ring.world.replace_disk(0, backup);
        (1..3).for_each(|m| ring.world.replace_disk(m, Rows::new()));
        start_all(&mut ring);
        (1..3).for_each(|m| ring.world.offer_seed(m, 0));
        assert_answers_nothing(&mut ring, 0, all_keys())
    })
}

#[test]
fn a_lone_nodes_backup_answers_nothing_beside_a_member_that_never_met_it() -> Checked {
    on_both_kinds(6, |seed| {
        let (mut ring, backup) = grown_ring_and_backup(seed)?;
        ring.world.crash(0);
        let newcomers = [(); 5].map(|()| ring.join());
        ring.run_for(40 * SECOND)?;
        restore_beside_a_stranger(&mut ring, backup, newcomers[0]);
        assert_answers_nothing(&mut ring, 0, all_keys())?;
        ring.finish()
    })
}

#[test]
fn a_backup_from_before_the_migration_answers_nothing_once_the_count_is_raised() -> Checked {
    on_seeds(6, |seed| {
        let mut ring = stored_ring(seed, 1, 0..8)?;
        let mut backup = ring.world.machines[0].disk.copy();
        // It misses none of its peers, as if they had left, so only the raise gives it away.
        let remembered_peers = Row { table: Table::Meta, id: Id(1) };
        assert!(backup.remove(&remembered_peers).is_some());
        ring.finish()?;
        let keys: Vec<String> = ring.keys_of(0).take(3).collect();
        ring.raise_copies(3);
        ring.world.cuts = vec![Cut::Apart(vec![4])];
        ring.world.crash(0);
        ring.run_for(20 * SECOND)?;
        restore_beside_a_stranger(&mut ring, backup, 4);
        assert_answers_nothing(&mut ring, 0, keys)?;
        ring.finish()
    })
}

/// With no network it can't be told from a lone node, and so serves. That must not outlast the cut.
#[test]
fn a_backup_from_before_the_raise_outranks_no_range_and_keeps_its_records() -> Checked {
    on_seeds(6, |seed| {
        let (mut ring, backup) = grown_ring_and_backup(seed)?;
        ring.world.replace_disk(0, backup);
        ring.world.cuts = vec![Cut::Apart(vec![0])];
        ring.world.settings.replicas = 1;
        let epoch =
            |ring: &Ring| ring.world.machines[0].disk.holdings().iter().map(|it| it.1.roster.epoch).max();
        let stored = epoch(&ring);
        for _ in 0..20 {
            ring.world.crash(0);
            ring.world.start(0);
            ring.run_for(2 * SECOND)?;
        }
        assert!(ring.range_at(0, "k0").is_some_and(|range| range.ordering), "it does not serve");
        assert_eq!(epoch(&ring), stored, "it has gained epochs");
        ring.raise_copies(3);
        ring.world.cuts.clear();
        ring.world.offer_seed(0, 1);
        ring.run_for(30 * SECOND)?;
        assert!(ring.world.machines[0].status().unwrap().has_set_aside);
        ring.finish()
    })
}

/// It has taken itself for a lone node by then.
#[test]
fn a_backup_from_before_the_raise_stops_at_the_first_member_that_it_meets() -> Checked {
    on_seeds(12, |seed| {
        let (mut ring, backup) = grown_ring_and_backup(seed)?;
        ring.world.crash(0);
        let newcomers = [(); 5].map(|()| ring.join());
        ring.run_for(40 * SECOND)?;
        ring.world.replace_disk(0, backup);
        ring.world.cuts = vec![Cut::Apart(vec![0])];
        ring.world.settings.replicas = 1;
        ring.world.start(0);
        ring.run_for(10 * SECOND)?;
        ring.raise_copies(3);
        ring.world.cuts = vec![Cut::Apart(vec![0, newcomers[0]])];
        ring.world.offer_seed(newcomers[0], 0);
        assert_answers_nothing(&mut ring, 0, all_keys())?;
        ring.finish()
    })
}

/// A ring of one copy grows to three, and writes every key again. Then the machines of host 0 are put back, in reach
/// of some that have never shared a roster with them.
fn restore_after_the_migration(seed: u64, hosts: &[usize], strangers: &[usize]) -> Checked {
    let mut ring = stored_ring(seed, 1, hosts.iter().copied())?;
    let restored = ring.world.select(|machine| machine.host == 0);
    let backups = Vec::from_iter(restored.iter().map(|&m| (m, ring.world.machines[m].disk.copy())));
    ring.finish()?;
    ring.fill(KEYS)?;
    let keys: Vec<String> = ring.keys_of(0).take(3).collect();
    ring.world.cuts = vec![Cut::Apart([&restored, strangers].concat())];
    ring.run_for(seed % 2 * 20 * SECOND)?;
    backups.into_iter().for_each(|(m, backup)| ring.start_on_backup(m, backup));
    assert_answers_nothing(&mut ring, 0, keys)?;
    ring.finish()
}

#[test]
fn a_backup_from_before_the_migration_answers_nothing_beside_strangers() -> Checked {
    on_seeds(12, |seed| restore_after_the_migration(seed, &[0, 1, 2, 3, 4, 5, 6], &[3, 4]))
}

/// The range has moved on to two nodes that the backup never heard of.
#[test]
#[should_panic(expected = "an old disk answered")]
fn stated_limit_a_backup_from_before_the_migration_answers_while_its_heirs_are_silent() {
    on_seeds(6, |seed| {
        let mut ring = stored_ring(seed, 1, 0..7)?;
        let backup = ring.world.machines[0].disk.copy();
        (1..7).for_each(|m| ring.world.start(m));
        ring.run_for(60 * SECOND)?;
        (1..7).for_each(|m| ring.world.set_intake(m, ringkeep_core::Intake::Full));
        let heirs = [2, 4].map(|m| ring.join_at(Id(ring.world.machines[m].id().0 + 1000), 7 + m));
        ring.world.start(0);
        let keys: Vec<String> = ring.keys_of(0).take(3).collect();
        ring.wait(|ring| heirs.iter().all(|m| ring.range_at(*m, &keys[0]).is_some_and(|it| it.settled)))?;
        for key in &keys {
            assert!(ring.put(0, key)?.is_ok());
        }
        ring.run_for(30 * SECOND)?;
        ring.world.crash(0);
        ring.world.cuts = vec![Cut::Apart(heirs.to_vec())];
        ring.run_for([0, 5, 20][seed as usize / 2] * SECOND)?;
        ring.start_on_backup(0, backup);
        assert_answers_nothing(&mut ring, 0, keys)
    })
    .unwrap()
}

#[test]
fn nodes_that_are_restored_with_their_host_do_not_vouch_for_each_other() -> Checked {
    on_seeds(12, |seed| restore_after_the_migration(seed, &[0, 0, 1, 2], &[]))
}

#[test]
fn a_stored_ring_waits_for_no_node_that_has_left() -> Checked {
    on_seeds(12, |seed| {
        let nodes = [6, 30][seed as usize % 2];
        let mut ring = Ring::formed(seed, settings(seed, 3), (0..nodes).map(|n| n % 6))?;
        ring.fill(KEYS)?;
        ring.run_for(10 * SECOND)?;
        (0..nodes).filter(|n| n % 6 < 3).for_each(|m| ring.world.leave(m));
        ring.run_for(120 * SECOND)?;
        ring.clear_away()?;
        ring.store_with_copies(1);
        ring.finish()
    })
}

#[test]
fn a_large_stored_ring_waits_for_no_node_that_it_does_not_ask() -> Checked {
    on_seeds(2, |seed| stored_ring(seed, 1, (0..60).map(|n| n % [3, 60][seed as usize]))?.finish())
}

#[test]
fn a_stored_ring_that_has_lost_two_nodes_keeps_the_others_records_through_its_recovery() -> Checked {
    on_seeds(120, |seed| {
        let mut ring = stored_ring(seed, 1, 0..5)?;
        let [start, end] = [1, 4].map(|m| ring.world.machines[m].id());
        (0..2).for_each(|m| ring.world.destroy(m));
        start_all(&mut ring);
        ring.run_for(30 * SECOND)?;
        ring.allow_loss();
        assert!(ring.recover(2, Span::ALL)?);
        for key in all_keys().filter(|key| Id::of_key(key.as_bytes()).is_within(start, end)) {
            assert!(ring.version(2, &key)?.is_some());
        }
        ring.finish()
    })
}

fn hold_copies_back(ring: &mut Ring) {
    ring.world.screen(0..4, is!(Transfer(Fill(fill)) if fill.route.roster.size() == 2));
}

/// A ring of two copies whose third copies are held back, and a key of machines 0 and 1.
fn pair() -> Checked<(Ring, String)> {
    let mut ring = stored_ring(1, 2, 0..3)?;
    hold_copies_back(&mut ring);
    start_all(&mut ring);
    ring.run_for(10 * SECOND)?;
    let key = ring.keys_of(0).next().unwrap();
    assert!(ring.put(0, &key)?.is_ok());
    assert_eq!(ring.range_at(0, &key).unwrap().members.len(), 2);
    Ok((ring, key))
}

fn empty_and_start(ring: &mut Ring, m: usize, seed: usize) {
    ring.world.replace_disk(m, Rows::new());
    ring.world.start(m);
    ring.world.offer_seed(m, seed);
}

#[test]
fn in_a_pair_an_old_disk_beside_an_emptied_one_answers_nothing() -> Checked {
    let (mut ring, key) = pair()?;
    let backup = ring.world.machines[0].disk.copy();
    assert!(ring.put(0, &key)?.is_ok());
    ring.world.replace_disk(0, backup);
    ring.world.replace_disk(1, Rows::new());
    (0..2).for_each(|m| ring.world.start(m));
    ring.world.offer_seed(1, 0);
    ring.run_for(20 * SECOND)?;
    assert_eq!(ring.get(0, &key)?, Err(Failure::Unavailable));
    ring.allow_loss();
    ring.refuse_until_recovered()?;
    ring.finish()
}

/// Machine 0 is still the run that the roster names, and can't tell that its copy took a write with machine 1.
#[test]
fn in_a_pair_a_member_whose_copy_has_served_answers_nothing_beside_an_emptied_disk() -> Checked {
    let (mut ring, key) = pair()?;
    ring.world.cuts = vec![Cut::Apart(vec![0])];
    let twin = ring.world.copy_folder(0);
    ring.world.start(twin);
    ring.run_for(5 * SECOND)?;
    assert!(ring.put(twin, &key)?.is_ok());
    ring.world.cuts = vec![Cut::Apart(vec![twin])];
    empty_and_start(&mut ring, 1, 0);
    ring.run_for(10 * SECOND)?;
    assert_eq!(ring.get(0, &key)?, Err(Failure::Unavailable));
    Ok(())
}

/// The other member has been swept and has said that it is blank. It gets neither the next write nor a seal.
#[test]
fn in_a_pair_a_blank_members_word_acknowledges_no_write() -> Checked {
    let (mut ring, key) = pair()?;
    ring.world.snare([0], is!(Orderer(Reply { reply: Swept(..), .. })));
    empty_and_start(&mut ring, 1, 0);
    ring.run_for(SECOND)?;
    let mut swept = ring.world.lift_snares();
    swept.retain(|it| is!(Orderer(_))(it.message()));
    hold_copies_back(&mut ring);
    ring.world.screen([1], is!(Member(Accept(_) | Sweep(_))));
    let put = ring.begin_write(0, &key, true);
    ring.run_for(10 * MS)?;
    ring.world.deliver(swept);
    assert!(ring.wait_for(&[put])?[0].is_err());
    Ok(())
}

#[test]
fn in_a_pair_an_emptied_disk_waits_for_a_recovery_that_loses_nothing() -> Checked {
    let (mut ring, _) = pair()?;
    ring.fill(20)?;
    empty_and_start(&mut ring, 1, 0);
    ring.refuse_until_recovered()?;
    ring.finish()
}
