//! A recovery must find every survivor, and end by its deadline.

use ringkeep_core::census::{Census, Service};
use ringkeep_core::wire::{Errand, ToRecovery};
use ringkeep_core::{Id, RangePhase, Span, Table, Tuning};
use ringkeep_sim::{Checked, Cut, Ring, Rows, SECOND, Settings, is};

#[test]
fn records_that_a_recovery_passed_over_are_all_set_aside_a_few_at_a_time() -> Checked {
    let mut ring = Ring::formed(
        1,
        Settings { tuning: Tuning { bucket_records_max: 2, ..Tuning::default() }, ..Settings::default() },
        0..6,
    )?;
    ring.fill(1_000)?;
    let key = ring.keys_of(1).next().unwrap();
    ring.world.cuts = vec![Cut::Apart(vec![1, 2])];
    ring.run_for(20 * SECOND)?;
    let lost = ring.range_at(3, &key).unwrap();
    assert_eq!(lost.phase, RangePhase::NoQuorum);
    ring.allow_loss();
    assert!(ring.recover(0, Span::new(lost.start.next(), lost.end))?);
    ring.stop_faults();
    let set_aside = |ring: &Ring, m: usize| ring.world.machines[m].disk.ids(Table::SetAside).len() as u64;
    while set_aside(&ring, 1) == 0 {
        assert!(ring.world.now < 120 * SECOND);
        ring.run_for(100)?;
    }
    assert!(set_aside(&ring, 1) < lost.keys);
    ring.finish()?;
    assert_eq!(set_aside(&ring, 1), lost.keys);
    Ok(())
}

#[test]
fn a_recovery_finds_the_survivors_of_a_range_that_newcomers_have_since_divided() -> Checked {
    for seed in 0..5 {
        let mut ring = Ring::formed(seed, Settings { replicas: 5, ..Settings::default() }, 0..8)?;
        ring.fill(200)?;
        let key = ring.keys_of(1).next().unwrap();
        let range = ring.range_at(1, &key).unwrap();
        let before: Vec<String> = ring.keys_of(1).take(12).collect();
        ring.run_for(SECOND)?;
        (1..4).for_each(|m| ring.world.destroy(m));
        let step = range.start.distance_to(range.end) / 24;
        for n in 1..24 {
            ring.join_at(Id(range.start.0 + step * n), 8 + n as usize);
        }
        ring.run_for(15 * SECOND)?;
        assert!(ring.recover(0, Span::new(range.start.next(), range.end))?);
        for key in before {
            assert!(ring.version(0, &key)?.is_some(), "seed {seed} lost {key}");
        }
    }
    Ok(())
}

#[test]
fn a_recovery_of_several_ranges_that_nobody_holds_ends_by_its_deadline() -> Checked {
    let mut ring = Ring::formed(1, Settings::default(), 0..8)?;
    let (start, end) = (ring.world.machines[0].id(), ring.world.machines[1].id());
    (1..4).for_each(|m| ring.world.destroy(m));
    for n in 1..6 {
        ring.join_at(Id(start.0 + start.distance_to(end) / 6 * n), 8 + n as usize);
    }
    ring.run_for(15 * SECOND)?;
    ring.allow_loss();
    let (orders, began) = (ring.draft_orders(0, &[Span::new(start.next(), end)])?, ring.world.now);
    assert!(ring.carry_out(0, &orders)?);
    assert!(ring.world.now - began < 10 * SECOND, "{} µs", ring.world.now - began);
    // The three were members of other ranges too.
    assert!(ring.recover(0, Span::ALL)?);
    ring.finish()
}

#[test]
fn a_roll_call_does_not_count_a_member_that_answered_before_it_began() -> Checked {
    let mut ring = Ring::formed(1, Settings { replicas: 5, ..Settings::default() }, 0..8)?;
    let key = ring.keys_of(1).next().unwrap();
    (1..4).for_each(|m| ring.world.destroy(m));
    ring.run_for(10 * SECOND)?;
    ring.world.destroy(5);
    assert!(ring.recover(0, Span::point(Id::of_key(key.as_bytes())))?);
    assert!(ring.get(0, &key)?.is_ok());
    Ok(())
}

/// Machine 2 misses a write, and the seal that gives machine 3's seat to a newcomer. Then the orderer is destroyed.
#[test]
fn a_recovery_whose_survivors_are_all_hollow_reads_from_a_former_member() -> Checked {
    let mut ring = Ring::formed(1, Settings::default(), 0..6)?;
    let keys: Vec<String> = ring.keys_of(1).take(20).collect();
    let start = ring.world.machines[0].id().next();
    let newcomer = ring.join_at(ring.world.machines[3].id().previous(), 6);
    ring.world.snare([2, newcomer], is!(Member(Sweep(it)) if it.order.span.first == start));
    ring.world.snare([2], is!(Member(Accept(_))));
    let tags: Vec<u64> = keys.iter().map(|key| ring.begin_write(1, key, true)).collect();
    assert!(ring.wait_for(&tags)?.iter().all(Result::is_ok));
    ring.wait(|ring| ring.range_at(newcomer, &keys[0]).is_some())?;
    ring.world.destroy(1);
    ring.world.crash(2);
    ring.world.crash(newcomer);
    ring.world.lift_snares();
    ring.refuse_until_recovered()?;
    ring.finish()
}

/// The range across zero is two spans, each with its own roster. One is recovered, and the other is still at it.
#[test]
fn a_range_that_is_half_recovered_is_not_reported_as_served() -> Checked {
    let mut ring = Ring::formed(1, Settings::default(), 0..3)?;
    ring.fill(20)?;
    ring.world.replace_disk(1, Rows::new());
    ring.world.crash(2);
    [1, 2].into_iter().for_each(|m| ring.world.start(m));
    ring.world.offer_seed(1, 0);
    ring.run_for(10 * SECOND)?;
    let orders = ring.draft_orders(0, &[Span::ALL])?;
    ring.world.snare(
        0..3,
        is!(Recovery(ToRecovery::Errand { span, errand: Errand::Pledge, .. }) if span.contains(Id::MIN)),
    );
    ring.give_orders(0, &orders)?;
    ring.run_for(6 * SECOND)?;
    let statuses = ring.walk(0)?;
    let lost: Vec<Span> = Census::take(&statuses).with(Service::Lost).flat_map(|it| it.spans()).collect();
    assert_eq!(lost, [Span::new(Id::MIN, ring.world.machines[0].id())]);
    ring.finish()
}

/// Each range takes minutes, so the rest wait that long for the survivor's line.
#[test]
fn recoveries_that_share_a_slow_line_all_end_on_one_order_and_send_each_record_once_to_each_seat() -> Checked
{
    const RATE: u64 = 20_000;
    let mut ring = Ring::formed(1, Settings { copy_rate: Some(RATE), ..Settings::default() }, 0..3)?;
    ring.pad_values(40_000);
    ring.fill(200)?;
    ring.run_for(60 * SECOND)?;
    (1..3).for_each(|m| ring.world.destroy(m));
    (0..2).for_each(|_| _ = ring.join());
    ring.run_for(15 * SECOND)?;
    let before = ring.world.machines[0].status().unwrap();
    let allowance = 2 * before.ranges.iter().map(|range| range.bytes).sum::<u64>() * 11 / 10;
    let orders = ring.draft_orders(0, &[Span::ALL])?;
    assert_eq!(ring.give_orders(0, &orders)?, orders.len());
    ring.run_for(allowance / RATE * SECOND)?;
    assert_eq!(Census::take(&ring.walk(0)?).with(Service::Lost).count(), 0);
    let sent = ring.world.machines[0].status().unwrap().counters.copied_bytes_sent;
    assert!(sent - before.counters.copied_bytes_sent < allowance);
    ring.finish()
}
