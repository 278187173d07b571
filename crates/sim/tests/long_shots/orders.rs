//! A recovery does what the operator was shown, once.

use std::collections::BTreeSet;
use std::time::Duration;

use ringkeep_core::census::{Census, Service};
use ringkeep_core::wire::ToRecovery;
use ringkeep_core::{
    Failure, Id, Intake, RangePhase, RecoveryOrder, Risk, Span, Table, Version, decode_set_aside,
};
use ringkeep_sim::{Checked, Cut, Latency, MS, Micros, Ring, Rows, SECOND, Settings, World, is};

/// The keys of machine 1, and their versions.
struct Range {
    span: Span,
    keys: Vec<String>,
    versions: Vec<Option<Version>>,
}

impl Range {
    fn filled(replicas: u8, machines: usize) -> Checked<(Ring, Range)> {
        Range::filled_with(Settings { replicas, ..Settings::default() }, machines)
    }

    fn filled_with(settings: Settings, machines: usize) -> Checked<(Ring, Range)> {
        Range::filled_on(1, settings, machines)
    }

    fn filled_on(seed: u64, settings: Settings, machines: usize) -> Checked<(Ring, Range)> {
        let mut ring = Ring::formed(seed, settings, 0..machines)?;
        ring.clear_away()?;
        let span = Span::new(ring.world.machines[0].id().next(), ring.world.machines[1].id());
        let mut range = Range { span, keys: ring.keys_of(1).take(20).collect(), versions: Vec::new() };
        range.write(&mut ring)?;
        Ok((ring, range))
    }

    fn write(&mut self, ring: &mut Ring) -> Checked {
        for key in &self.keys {
            assert!(ring.put(0, key)?.is_ok());
        }
        self.versions = self.read(ring)?;
        ring.run_for(SECOND)
    }

    fn read(&self, ring: &mut Ring) -> Checked<Vec<Option<Version>>> {
        self.keys.iter().map(|key| ring.version(0, key)).collect()
    }

    fn assert_whole(&self, ring: &mut Ring) -> Checked {
        assert_eq!(self.read(ring)?, self.versions);
        Ok(())
    }

    fn service(&self, ring: &mut Ring) -> Checked<Service> {
        let statuses = ring.walk(0)?;
        let stretches = Census::take(&statuses).stretches;
        Ok(stretches.iter().find(|it| self.span.last.is_within(it.start, it.end)).unwrap().service)
    }
}

#[test]
fn an_order_that_comes_again_after_its_agent_has_let_the_range_go_does_nothing() -> Checked {
    let (mut ring, mut range) = Range::filled(3, 7)?;
    (1..3).for_each(|m| ring.world.destroy(m));
    let orders = ring.draft_orders(0, &[range.span])?;
    assert!(ring.carry_out(0, &orders)?);
    for n in 1..4 {
        ring.join_at(Id(range.span.last.0 + n), 6 + n as usize);
    }
    ring.wait(|ring| ring.range_at(3, &range.keys[0]).is_none())?;
    range.write(&mut ring)?;
    assert_eq!(ring.give_orders(0, &orders)?, 0);
    range.assert_whole(&mut ring)
}

#[test]
fn an_order_to_start_empty_is_obeyed_once() -> Checked {
    let (mut ring, mut range) = Range::filled(3, 7)?;
    (1..4).for_each(|m| ring.world.destroy(m));
    ring.run_for(10 * SECOND)?;
    ring.allow_loss();
    let orders = ring.draft_orders(0, &[range.span])?;
    assert_eq!((orders[0].plan.risk, ring.give_orders(0, &orders)?), (Risk::AllRecords, 1));
    assert!(ring.carry_out(0, &orders)?);
    ring.allow_no_more_loss();
    range.write(&mut ring)?;
    assert_eq!(ring.give_orders(0, &orders)?, 0);
    range.assert_whole(&mut ring)
}

#[test]
fn an_order_to_start_empty_that_comes_after_the_members_are_back_does_nothing() -> Checked {
    let (mut ring, range) = Range::filled(3, 7)?;
    (1..4).for_each(|m| ring.world.crash(m));
    ring.run_for(10 * SECOND)?;
    let orders = ring.draft_orders(0, &[range.span])?;
    (1..4).for_each(|m| ring.world.start(m));
    ring.run_for(100 * SECOND)?;
    assert_eq!(ring.give_orders(0, &orders)?, 0);
    range.assert_whole(&mut ring)
}

#[test]
fn a_copy_that_was_listed_is_waited_for_and_never_done_without() -> Checked {
    for (replicas, dead) in [(3, 1..3), (5, 1..4)] {
        let (mut ring, range) = Range::filled(replicas, 8)?;
        dead.for_each(|m| ring.world.destroy(m));
        let orders = ring.draft_orders(0, &[range.span])?;
        let is_listed = |m: &usize| orders[0].plan.members.contains(&ring.world.machines[*m].id());
        let is_agent = |m: &usize| orders[0].plan.agent.id() == ring.world.machines[*m].id();
        let listed = (0..8).filter(is_listed).min_by_key(is_agent).unwrap();
        ring.world.crash(listed);
        ring.give_orders(0, &orders)?;
        assert!(!ring.carry_out(0, &orders)?);
        assert_eq!(ring.get(0, &range.keys[0])?, Err(Failure::Unavailable));
        ring.world.start(listed);
        assert!(ring.carry_out(0, &orders)?);
        range.assert_whole(&mut ring)?;
    }
    Ok(())
}

/// Machine 3 is away, and machine 4 has its seat but not the records, when the other two are destroyed.
fn replaced_member_returns() -> Checked<(Ring, Range)> {
    let (mut ring, mut range) = Range::filled(3, 7)?;
    ring.world.snare([4], is!(Transfer(Chunk(_)) | Member(Sweep(_))));
    ring.world.crash(3);
    ring.wait(|ring| ring.range_at(4, &range.keys[0]).is_some())?;
    assert!(ring.put(0, &range.keys[0])?.is_ok() && ring.delete(0, &range.keys[1])?.is_ok());
    range.versions = range.read(&mut ring)?;
    (1..3).for_each(|m| ring.world.destroy(m));
    ring.world.lift_snares();
    ring.world.start(3);
    ring.wait(|ring| ring.range_at(3, &range.keys[0]).unwrap().phase == RangePhase::HandingOver)?;
    Ok((ring, range))
}

#[test]
fn a_whole_older_copy_is_joined_with_the_writes_that_a_hollow_member_took() -> Checked {
    let (mut ring, range) = replaced_member_returns()?;
    assert!(ring.recover(0, range.span)?);
    range.assert_whole(&mut ring)
}

#[test]
fn a_range_that_only_a_replaced_member_has_is_lost_and_is_recovered_from_it() -> Checked {
    let (mut ring, range) = replaced_member_returns()?;
    ring.world.destroy(4);
    assert_eq!(range.service(&mut ring)?, Service::Lost);
    ring.allow_loss();
    assert!(ring.recover(0, range.span)?);
    assert_eq!(range.read(&mut ring)?[2..], range.versions[2..]);
    Ok(())
}

#[test]
fn salvaged_records_are_gathered_from_every_node_that_has_some() -> Checked {
    let (mut ring, range) = Range::filled(3, 7)?;
    (1..4).for_each(|m| ring.world.crash(m));
    ring.world.replace_disk(1, Rows::new());
    for m in [2, 3] {
        let mut rows = ring.world.machines[m].disk.salvage();
        rows.retain(|row, _| row.id != Id::of_key(range.keys[m].as_bytes()));
        ring.world.replace_disk(m, rows);
    }
    for m in 1..4 {
        ring.world.start(m);
        ring.world.offer_seed(m, 0);
    }
    ring.run_for(10 * SECOND)?;
    assert!(ring.recover(0, range.span)?);
    range.assert_whole(&mut ring)
}

#[test]
fn of_two_recoveries_that_share_no_node_the_later_wins() -> Checked {
    for seed in 0..6 {
        let mut ring = Ring::formed(seed, Settings { replicas: 9, ..Settings::default() }, 0..9)?;
        ring.fill(40)?;
        ring.run_for(SECOND)?;
        (4..9).for_each(|m| ring.world.crash(m));
        assert!(ring.recover(0, Span::ALL)?);
        (0..4).for_each(|m| ring.world.crash(m));
        (4..8).for_each(|m| ring.world.start(m));
        ring.run_for(20 * SECOND)?;
        assert!(ring.recover(4, Span::ALL)?);
        ring.fill(40)?;
        ring.stop_faults();
        ring.settle()?;
        ring.read_back()?;
    }
    Ok(())
}

fn far_apart() -> Settings {
    Settings { latency: Latency::Flat(40 * MS), ..Settings::default() }
}

/// The range is recovered and written again while all its members are away. They are about to return together.
fn recovered_without_its_members(stop: fn(&mut World, usize)) -> Checked<(Ring, Range)> {
    let (mut ring, mut range) = Range::filled_with(far_apart(), 7)?;
    (1..4).for_each(|m| stop(&mut ring.world, m));
    ring.run_for(10 * SECOND)?;
    ring.allow_loss();
    assert!(ring.recover(0, Span::ALL)?);
    ring.allow_no_more_loss();
    range.write(&mut ring)?;
    Ok((ring, range))
}

/// They return behind a cut, one of them with an empty disk. Their own roster's writes are all that they have.
#[test]
fn an_intact_recovery_gives_way_to_an_earlier_one_that_it_never_heard_of() -> Checked {
    let (mut ring, range) = recovered_without_its_members(World::crash)?;
    ring.world.cuts = vec![Cut::Apart(vec![1, 2, 3])];
    ring.world.replace_disk(3, Default::default());
    (1..4).for_each(|m| ring.world.start(m));
    ring.world.offer_seed(3, 1);
    ring.run_for(30 * SECOND)?;
    assert!(ring.recover_intact(1, range.span)?);
    ring.stop_faults();
    ring.settle()?;
    range.assert_whole(&mut ring)
}

fn read_through_those_that_return(ring: &mut Ring, range: &Range, start: fn(&mut World, usize)) -> Checked {
    (1..4).for_each(|m| start(&mut ring.world, m));
    for key in range.keys.iter().cycle().take(200) {
        (1..4).for_each(|m| _ = ring.begin_get(m, key));
        ring.run_for(20 * MS)?;
    }
    ring.finish()
}

#[test]
fn members_that_return_together_hear_of_a_recovery_before_they_serve() -> Checked {
    let (mut ring, range) = recovered_without_its_members(World::crash)?;
    read_through_those_that_return(&mut ring, &range, World::start)
}

#[test]
fn members_that_wake_together_hear_of_a_recovery_before_they_serve() -> Checked {
    let (mut ring, range) = recovered_without_its_members(World::pause)?;
    read_through_those_that_return(&mut ring, &range, World::resume)
}

/// Every node is a member, so only their fellows can tell them.
#[test]
fn members_that_wake_hear_of_a_recovery_from_its_survivors() -> Checked {
    let (mut ring, mut range) = Range::filled_with(Settings { replicas: 7, ..far_apart() }, 7)?;
    (1..5).for_each(|m| ring.world.pause(m));
    // A suspended machine queues no packets.
    ring.world.cuts = vec![Cut::Apart((1..5).collect())];
    ring.run_for(10 * SECOND)?;
    assert!(ring.recover(0, Span::ALL)?);
    range.write(&mut ring)?;
    ring.run_for(600 * SECOND)?;
    ring.world.cuts.clear();
    // Otherwise it would be a race between the survivors' reports and their own.
    ring.world.screen(
        [0, 5, 6],
        is!(Member(Read(_) | Prepare { .. }) | Election(Beat { .. } | Probe { .. }) | Orderer(Volunteer(..))),
    );
    ring.world.resume(4);
    read_through_those_that_return(&mut ring, &range, World::resume)
}

/// A slow disk at the agent would hold its seal up for as long.
#[test]
fn members_that_return_while_a_seal_is_on_its_way_keep_the_writes_that_they_take() -> Checked {
    let (mut ring, mut range) = Range::filled_with(far_apart(), 7)?;
    (1..4).for_each(|m| ring.world.crash(m));
    ring.run_for(10 * SECOND)?;
    ring.world.snare(0..7, is!(Recovery(ToRecovery::Tally { motion, .. }) if motion.sealed != 0));
    let orders = ring.draft_orders(0, &[range.span])?;
    ring.give_orders(0, &orders)?;
    let seal = ring.await_snared(5)?;
    ring.world.screen(0..7, is!(Recovery(ToRecovery::Tally { motion, .. }) if motion.sealed != 0));
    (1..4).for_each(|m| ring.world.start(m));
    ring.run_for(3 * SECOND)?;
    range.keys.truncate(1);
    range.write(&mut ring)?;
    ring.world.lift_snares();
    ring.world.deliver(seal);
    ring.run_for(15 * SECOND)?;
    range.assert_whole(&mut ring)?;
    ring.finish()
}

/// The nodes that they know then have only fences there.
#[test]
fn members_that_return_hear_of_a_recovery_though_its_range_has_moved_to_strangers() -> Checked {
    let (mut ring, range) = recovered_without_its_members(World::crash)?;
    (1..=12).for_each(|n| _ = ring.join_at(Id(range.span.last.0 + n), 6 + n as usize));
    ring.run_for(120 * SECOND)?;
    // Otherwise it would be a race between finding them and serving.
    ring.world.cuts = vec![Cut::Apart((7..19).collect())];
    read_through_those_that_return(&mut ring, &range, World::start)
}

/// They see just what they would after a power cut, and must then serve.
#[test]
fn members_that_return_behind_a_cut_yield_when_it_heals_and_set_their_writes_aside() -> Checked {
    let (mut ring, range) = recovered_without_its_members(World::crash)?;
    ring.world.cuts = vec![Cut::Apart(vec![1, 2, 3])];
    ring.allow_loss();
    (1..4).for_each(|m| ring.world.start(m));
    ring.run_for(30 * SECOND)?;
    let mut written = Vec::new();
    for key in &range.keys {
        assert!(ring.put(1, key)?.is_ok(), "promise 9");
        written.push(ring.version(1, key)?);
    }
    range.assert_whole(&mut ring)?;
    ring.world.cuts.clear();
    ring.run_for(30 * SECOND)?;
    for (m, (key, version)) in (1..4).cycle().zip(range.keys.iter().zip(&range.versions)) {
        assert_eq!(ring.version(m, key)?, *version);
    }
    let rows = ring.world.machines[1].disk.copy().into_iter().filter(|(row, _)| row.table == Table::SetAside);
    let aside = Vec::from_iter(rows.map(|(_, row)| Some(decode_set_aside(&row).unwrap().1.version)));
    assert!(written.iter().all(|version| aside.contains(version)));
    ring.finish()
}

/// The only survivor has the first attempt at a put, which was never chosen. The history's checks know its version.
#[test]
fn a_recovery_brings_back_no_second_version_of_a_write() {
    let (mut ring, range) = Range::filled_with(far_apart(), 7).unwrap();
    ring.world.snare([1], is!(Orderer(Submit(_))));
    let put = ring.begin_write(0, &range.keys[0], true);
    let attempt = ring.await_snared(1).unwrap();
    ring.world.cuts = vec![Cut::Apart(vec![1])];
    ring.world.deliver(attempt);
    assert!(ring.wait_for(&[put]).unwrap()[0].is_ok());
    ring.world.crash(1);
    (2..4).for_each(|m| ring.world.destroy(m));
    ring.stop_faults();
    assert!(ring.recover(0, range.span).unwrap());
    ring.version(0, &range.keys[0]).unwrap();
}

#[test]
fn a_range_whose_full_members_return_after_the_order_is_left_alone() -> Checked {
    let (mut ring, range) = Range::filled(3, 6)?;
    (1..4).for_each(|m| ring.world.set_intake(m, Intake::Full));
    ring.run_for(3 * SECOND)?;
    return_after_the_order(&mut ring, &range)
}

fn return_after_the_order(ring: &mut Ring, range: &Range) -> Checked {
    ring.world.cuts = vec![Cut::Apart(vec![1, 2, 3])];
    ring.run_for(15 * SECOND)?;
    let orders = ring.draft_orders(0, &[range.span])?;
    assert_eq!(ring.give_orders(0, &orders)?, 1);
    ring.world.cuts.clear();
    ring.run_for(20 * SECOND)?;
    range.assert_whole(ring)
}

#[test]
fn a_listed_member_that_is_emptied_stops_the_recovery() -> Checked {
    let (mut ring, range) = Range::filled(5, 8)?;
    (1..4).for_each(|m| ring.world.destroy(m));
    let orders = ring.draft_orders(0, &[range.span])?;
    ring.world.replace_disk(4, Rows::new());
    ring.world.start(4);
    ring.world.offer_seed(4, 0);
    ring.wait(|ring| ring.range_at(4, &range.keys[0]).is_some())?;
    assert!(!ring.carry_out(0, &orders)?);
    assert!(ring.recover(0, range.span)?);
    range.assert_whole(&mut ring)
}

/// It returns before the next walk, or between that and the roll call.
#[test]
fn a_listed_member_that_returns_on_an_older_disk_stops_the_recovery() -> Checked {
    let (mut ring, mut range) = Range::filled(5, 8)?;
    let backups = [4, 5].map(|m| ring.world.machines[m].disk.copy());
    range.write(&mut ring)?;
    (1..4).for_each(|m| ring.world.destroy(m));
    let orders = ring.draft_orders(0, &[range.span])?;
    let m = if orders[0].plan.agent == ring.world.machines[4].contact { 5 } else { 4 };
    ring.start_on_backup(m, backups[m - 4].clone());
    ring.run_for(5 * SECOND)?;
    assert_eq!(ring.give_orders(0, &orders)?, 1);
    assert!(!ring.carry_out(0, &orders)?);
    assert!(ring.recover(0, range.span)?);
    range.assert_whole(&mut ring)
}

#[test]
fn the_only_listed_member_may_restart_but_not_on_an_older_disk() -> Checked {
    for is_older in [false, true] {
        let (mut ring, mut range) = Range::filled(3, 6)?;
        let backup = ring.world.machines[3].disk.copy();
        range.write(&mut ring)?;
        (1..3).for_each(|m| ring.world.destroy(m));
        let orders = ring.draft_orders(0, &[range.span])?;
        ring.start_on_backup(3, if is_older { backup } else { ring.world.machines[3].disk.copy() });
        assert_eq!(ring.carry_out(0, &orders)?, !is_older);
    }
    Ok(())
}

/// Their spare copies of the range are what has filled them.
#[test]
fn full_newcomers_that_lack_nothing_are_seated() -> Checked {
    let (mut ring, range) = Range::filled(3, 4)?;
    ring.world.screen([1], is!(Orderer(Volunteer(..))));
    let newcomers = [4, 5].map(|host| ring.join_at(Id(range.span.last.0 + host as u128), host));
    let copied =
        |ring: &Ring| newcomers.iter().map(|m| ring.world.machines[*m].disk.ids(Table::Records).len()).min();
    ring.wait(|ring| copied(ring) == Some(range.keys.len()))?;
    (2..4).for_each(|m| ring.world.destroy(m));
    ring.world.lift_snares();
    [0, 4, 5].into_iter().for_each(|m| ring.world.set_intake(m, Intake::Full));
    let orders = ring.draft_orders(0, &[range.span])?;
    assert_eq!((orders[0].plan.members.len(), orders[0].plan.others.len()), (1, 2));
    assert!(ring.carry_out(0, &orders)?);
    range.assert_whole(&mut ring)
}

#[test]
fn an_order_whose_agent_sleeps_through_its_life_does_nothing() -> Checked {
    let (mut ring, range) = Range::filled(3, 7)?;
    (1..4).for_each(|m| ring.world.crash(m));
    ring.run_for(10 * SECOND)?;
    let orders = ring.draft_orders(0, &[range.span])?;
    assert_eq!(ring.give_orders(0, &orders)?, 1);
    assert_eq!(ring.world.machines[4].status().unwrap().stock.ordered, [range.span]);
    ring.world.pause(4);
    ring.run_for(RecoveryOrder::SILENCE_MAX.as_secs() * SECOND)?;
    ring.world.resume(4);
    ring.run_for(30 * SECOND)?;
    assert_eq!(range.service(&mut ring)?, Service::Lost);
    Ok(())
}

#[test]
fn an_order_is_dated_by_the_hosts_and_not_at_all_if_the_operator_is_far_from_them() -> Checked {
    let (mut ring, range) = Range::filled(3, 7)?;
    ring.run_for(100 * SECOND)?;
    (1..3).for_each(|m| ring.world.destroy(m));
    let plan = ring.draft_orders(0, &[range.span])?.remove(0).plan;
    let now = ring.world.machines[0].status().unwrap().stock.wall_clock.unwrap();
    let date = |own| plan.date(Duration::from_secs(own), Duration::ZERO).ok().map(|it| it.as_secs());
    assert_eq!([now - 100, now + 100].map(date), [None; 2]);
    assert!((now - 15..=now + 1).contains(&date(now + 40).unwrap()));
    Ok(())
}

/// Full members are asked to take no seat, so only the range's successor is told of the recovery.
#[test]
fn word_of_a_recovery_reaches_old_members_that_return_after_their_orderer() -> Checked {
    let (mut ring, mut range) = Range::filled(3, 6)?;
    (1..4).for_each(|m| ring.world.set_intake(m, Intake::Full));
    ring.run_for(3 * SECOND)?;
    ring.world.cuts = vec![Cut::Apart(vec![1, 2, 3])];
    ring.run_for(15 * SECOND)?;
    ring.allow_loss();
    assert!(ring.recover(0, range.span)?);
    range.write(&mut ring)?;
    let statuses = Vec::from_iter(ring.world.machines.iter_mut().filter_map(|it| it.status()));
    let split_off = Census::take(&statuses).stretches.iter().map(|it| it.split_off().count()).max();
    assert_eq!(split_off, Some(3));
    // Whatever the old orderer tells them as it retires is lost.
    ring.world.screen([2, 3], is!(Member(Installed { .. })));
    ring.world.cuts.clear();
    ring.wait(|ring| ring.range_at(1, &range.keys[0]).is_none())?;
    ring.world.lift_snares();
    ring.run_for(30 * SECOND)?;
    for m in [2, 3] {
        assert_eq!(ring.version(m, &range.keys[0])?, range.versions[0]);
        assert_eq!(ring.range_at(m, &range.keys[0]), None);
    }
    Ok(())
}

fn recovered_behind_a_cut(seed: u64) -> Checked<(Ring, Range)> {
    let settings = Settings { replicas: 3, table_capacity: 100, switch_from: None, ..Settings::default() };
    let (mut ring, mut range) = Range::filled_on(seed, settings, 14)?;
    ring.world.cuts = vec![Cut::Apart(vec![1, 2, 3])];
    ring.run_for(15 * SECOND)?;
    ring.allow_loss();
    assert!(ring.recover(0, range.span)?);
    range.write(&mut ring)?;
    Ok((ring, range))
}

fn heal_the_paths_of(ring: &mut Ring, go_between: usize) {
    let far = (0..ring.world.machines.len()).filter(|m| ![1, 2, 3, go_between].contains(m));
    ring.world.cuts = far.flat_map(|far| (1..4).map(move |old| Cut::Pair(old, far))).collect();
}

/// Before the switch. `tidings.rs` has the stories from then on.
#[test]
fn word_of_a_recovery_reaches_old_members_through_one_node_that_never_heard_of_it() -> Checked {
    const GO_BETWEEN: usize = 10;
    for seed in 1..=12 {
        let (mut ring, range) = recovered_behind_a_cut(seed)?;
        heal_the_paths_of(&mut ring, GO_BETWEEN);
        let id = ring.world.machines[GO_BETWEEN].id();
        ring.wait(|ring| ring.world.machines[1].status().unwrap().lost.iter().all(|it| it.peer.id() != id))?;
        ring.run_for(SECOND)?;
        for m in [GO_BETWEEN, 1, 2, 3] {
            let old = ring.range_at(m, &range.keys[0]).filter(|it| it.epoch < 1 << 32).map(|it| it.phase);
            assert!(old.is_none_or(|it| it == RangePhase::HandingOver), "seed {seed}, machine {m}: {old:?}");
        }
        assert_eq!(ring.version(GO_BETWEEN, &range.keys[0])?, range.versions[0]);
    }
    Ok(())
}

#[test]
fn a_range_that_only_merged_with_a_recovered_one_is_not_set_aside() -> Checked {
    let (mut ring, range) = Range::filled(3, 8)?;
    let next = Span::new(range.span.last.next(), ring.world.machines[4].id());
    (3..5).for_each(|m| ring.world.destroy(m));
    assert!(ring.recover(0, next)?);
    ring.settle()?;
    ring.world.crash(1);
    ring.wait(|ring| ring.range_at(2, &range.keys[0]).is_some_and(|it| it.epoch > 1 << 32))?;
    ring.world.start(1);
    ring.settle()?;
    assert!(!ring.world.machines[1].status().unwrap().has_set_aside);
    range.assert_whole(&mut ring)
}

#[test]
fn a_delete_that_old_members_took_behind_a_cut_is_set_aside() -> Checked {
    let (mut ring, range) = Range::filled_with(Settings::default(), 7)?;
    ring.world.cuts = vec![Cut::Apart(vec![1, 2, 3])];
    ring.run_for(30 * SECOND)?;
    ring.allow_loss();
    assert!(ring.recover(0, range.span)? && ring.delete(1, &range.keys[0])?.is_ok());
    ring.world.cuts.clear();
    ring.run_for(60 * SECOND)?;
    let rows = ring.world.machines[1].disk.copy().into_iter().filter(|(row, _)| row.table == Table::SetAside);
    let graves = rows.map(|(_, row)| decode_set_aside(&row).unwrap().1).filter(|it| it.is_grave());
    assert_eq!(Vec::from_iter(graves.map(|it| it.key)), [range.keys[0].as_bytes()]);
    Ok(())
}

/// Members of each kind return at each step. If the range serves before the first roll call ends, it must be left alone.
/// Whatever comes of it, all nodes must soon answer alike.
#[test]
fn members_of_any_kind_return_at_any_step_of_a_recovery() -> Checked {
    for kind in [Intake::Open, Intake::Full, Intake::Closed] {
        let mut outcomes = BTreeSet::new();
        for step in 0..8 {
            let (mut ring, range) = Range::filled_with(far_apart(), 6)?;
            ring.world.cuts = vec![Cut::Apart(vec![1, 2, 3])];
            (1..4).for_each(|m| ring.world.set_intake(m, kind));
            outcomes.insert(return_during_a_recovery(
                &mut ring,
                &range,
                step * 700 * MS,
                &format!("{kind:?}, step {step}"),
            )?);
        }
        assert_eq!(outcomes.len(), 2, "{kind:?}: the steps don't span the recovery");
    }
    Ok(())
}

/// The range's members are cut off, until some time after the order. Returns whether its records are served in the end.
fn return_during_a_recovery(ring: &mut Ring, range: &Range, after: Micros, story: &str) -> Checked<bool> {
    ring.run_for(15 * SECOND)?;
    ring.allow_loss();
    let orders = ring.draft_orders(0, &[range.span])?;
    let agent = ring.world.select(|machine| machine.contact == orders[0].plan.agent)[0];
    assert_eq!(ring.give_orders(0, &orders)?, 1, "{story}");
    ring.run_for(after)?;
    ring.world.cuts.clear();
    let serves_in_time = ring.get(0, &range.keys[0])?.is_ok() && {
        let agent = ring.world.machines[agent].status().unwrap().stock;
        !agent.ordered.is_empty() && agent.recovering.is_empty()
    };
    ring.run_for(60 * SECOND)?;
    let nodes = ring.world.select(|machine| machine.is_running());
    let versions: Vec<_> = nodes.iter().map(|m| ring.version(*m, &range.keys[0])).collect::<Checked<_>>()?;
    let due = if serves_in_time { range.versions[0] } else { versions[0] };
    assert_eq!(versions, vec![due; nodes.len()], "{story}");
    Ok(due.is_some())
}

/// Each seed draws the ring's size, the moment of the return, and what kind of node each member is.
#[test]
fn members_of_mixed_kinds_return_at_random_moments_of_a_recovery() -> Checked {
    let mut outcomes = BTreeSet::new();
    for seed in 0..200 {
        let mut random = fastrand::Rng::with_seed(seed);
        let settings = Settings { latency: Latency::Flat(random.u64(1..80) * MS), ..Settings::default() };
        let (mut ring, range) = Range::filled_on(seed, settings, random.usize(6..16))?;
        for m in 1..4 {
            match random.u8(..4) {
                0 | 1 => {}
                _ => {
                    ring.world.set_hidden(m, true);
                    ring.world.tell_of_port(m);
                }
            }
            ring.run_for(15 * SECOND)?;
        }
        let members = Vec::from_iter(
            (0..ring.world.machines.len()).filter(|m| ring.range_at(*m, &range.keys[0]).is_some()),
        );
        assert_eq!(members, [1, 2, 3], "seed {seed}");
        ring.world.cuts = vec![Cut::Apart(members)];
        for m in 1..4 {
            match random
                .choice([Some(Intake::Open), Some(Intake::Full), Some(Intake::Closed), None])
                .flatten()
            {
                Some(intake) => ring.world.set_intake(m, intake),
                None => ring.world.leave(m),
            }
        }
        let after = random.u64(..5 * SECOND);
        outcomes.insert(
            return_during_a_recovery(&mut ring, &range, after, &format!("seed {seed}"))
                .inspect_err(|_| println!("seed {seed}"))?,
        );
    }
    assert_eq!(outcomes.len(), 2, "the moments don't span the recovery");
    Ok(())
}
