//! How records get to a node that lacks them: from whom, in what order, and how often.

use rayon::prelude::*;
use ringkeep_core::{Counters, Table, Tuning};
use ringkeep_sim::luck::{Measured, demand_no_worse};
use ringkeep_sim::{Checked, Cut, MS, Ring, SECOND, Settings, is};

const NODES: usize = 9;
const KEYS: usize = 2_700;
const SLOW_RATE: u64 = 600;

fn counters(ring: &mut Ring, m: usize) -> Counters {
    ring.world.machines[m].status().unwrap().counters
}

/// A copy of one range from one sender would take about a quarter of a minute.
fn slow_ring() -> Checked<Ring> {
    slow_ring_with(KEYS)
}

fn slow_ring_with(keys: usize) -> Checked<Ring> {
    slow_ring_of(1, keys)
}

fn slow_ring_of(seed: u64, keys: usize) -> Checked<Ring> {
    let mut ring = Ring::formed(
        seed,
        Settings { replicas: 7, copy_rate: Some(SLOW_RATE), ..Settings::default() },
        0..NODES,
    )?;
    ring.fill(keys)?;
    ring.run_for(10 * SECOND)?;
    Ok(ring)
}

fn join_before_machine_1(ring: &mut Ring) -> usize {
    ring.join_at(ring.world.machines[1].id().previous(), NODES)
}

/// How many of a machine's records are in the range that ends with another machine.
fn held_of_range(ring: &Ring, holder: usize, orderer: usize) -> usize {
    let (start, end) =
        (ring.world.machines[(orderer + NODES - 1) % NODES].id(), ring.world.machines[orderer].id());
    ring.world.machines[holder].disk.ids(Table::Records).iter().filter(|id| id.is_within(start, end)).count()
}

fn run_until(ring: &mut Ring, is_over: impl Fn(&Ring) -> bool) -> Checked {
    let give_up = ring.world.now + 120 * SECOND;
    while !is_over(ring) {
        assert!(ring.world.now < give_up);
        ring.run_for(100 * MS)?;
    }
    Ok(())
}

#[test]
fn a_newcomer_gets_its_own_range_first_and_from_every_member() -> Checked {
    let mut ring = slow_ring_with(2 * KEYS)?;
    let before: Vec<u64> = (0..NODES).map(|m| counters(&mut ring, m).copied_bytes_sent).collect();
    let newcomer = join_before_machine_1(&mut ring);
    run_until(&mut ring, |ring| held_of_range(ring, newcomer, 1) == held_of_range(ring, 1, 1))?;
    assert!(held_of_range(&ring, newcomer, 0) < held_of_range(&ring, 0, 0) / 4);
    let sent: Vec<u64> = (1..=7).map(|m| counters(&mut ring, m).copied_bytes_sent - before[m]).collect();
    assert!(2 * sent.iter().min().unwrap() > *sent.iter().max().unwrap(), "{sent:?}");
    ring.finish()
}

#[test]
fn a_sender_counts_what_it_sends_once_deflated_as_its_cap_does() -> Checked {
    const KEY_LEN: usize = 1_000;
    let mut ring = Ring::formed(1, Settings { copy_rate: Some(100_000), ..Settings::default() }, 0..NODES)?;
    let tags: Vec<u64> = (0..500).map(|n| ring.begin_write(0, &format!("{n:.<KEY_LEN$}"), true)).collect();
    ring.wait_for(&tags)?;
    let sent_by_all = |ring: &mut Ring| (0..NODES).map(|m| counters(ring, m).copied_bytes_sent).sum::<u64>();
    let before = sent_by_all(&mut ring);
    let newcomer = join_before_machine_1(&mut ring);
    ring.run_for(30 * SECOND)?;
    let (sent, received) =
        (sent_by_all(&mut ring) - before, counters(&mut ring, newcomer).copied_bytes_received);
    assert!(sent > 0 && 2 * sent < received, "{sent} sent, and {received} received");
    ring.finish()
}

#[test]
fn a_copy_goes_on_from_where_it_was_when_both_ends_have_restarted() -> Checked {
    let mut ring = slow_ring()?;
    let newcomer = join_before_machine_1(&mut ring);
    run_until(&mut ring, |ring| ring.world.machines[newcomer].disk.ids(Table::Records).len() > KEYS / 2)?;
    let received = counters(&mut ring, newcomer).copied_bytes_received;
    for m in [newcomer, 0] {
        ring.world.crash(m);
        ring.world.start(m);
    }
    ring.settle()?;
    let held: u64 =
        ring.world.machines[newcomer].status().unwrap().ranges.iter().map(|range| range.bytes).sum();
    let in_all = received + counters(&mut ring, newcomer).copied_bytes_received;
    assert!(in_all < held + held / 5, "{in_all} bytes were copied for {held}");
    ring.finish()
}

#[test]
fn a_range_that_has_lost_a_copy_goes_before_a_newcomers_own() -> Checked {
    let mut ring = slow_ring()?;
    // Machine 0 is a member of machine 8's range, and not of the newcomer's.
    ring.world.destroy(0);
    ring.run_for(2 * SECOND)?;
    let newcomer = join_before_machine_1(&mut ring);
    run_until(&mut ring, |ring| held_of_range(ring, newcomer, 8) == held_of_range(ring, 8, 8))?;
    assert!(held_of_range(&ring, newcomer, 1) < held_of_range(&ring, 1, 1));
    ring.finish()
}

/// How much longer a repair takes than its bytes need at the senders' caps.
fn time_lost_in_a_repair((seed, victim): (u64, usize)) -> Checked<u64> {
    let mut ring = slow_ring_of(seed, 2 * KEYS)?;
    let survivors = || (0..NODES).filter(|m| *m != victim);
    let sent = |ring: &mut Ring| survivors().map(|m| counters(ring, m).copied_bytes_sent).sum::<u64>();
    let (began, before) = (ring.world.now, sent(&mut ring));
    ring.world.destroy(victim);
    let held = |ring: &Ring, m: usize| ring.world.machines[m].disk.ids(Table::Records).len();
    run_until(&mut ring, |ring| survivors().map(|m| held(ring, m)).sum::<usize>() >= 7 * 2 * KEYS)?;
    let sending = (sent(&mut ring) - before) * SECOND / (NODES as u64 - 1) / SLOW_RATE;
    Ok(ring.world.now - began - sending)
}

#[test]
fn senders_stay_busy_until_the_last_copy_of_a_repair_has_had_its_turn() -> Checked {
    // The mean of four rings varies by more than the margin.
    let repairs = Vec::from_iter((1..=16).flat_map(|seed| [0, 3, 5, 7].map(|victim| (seed, victim))));
    let lost = repairs.into_par_iter().map(time_lost_in_a_repair).collect::<Checked<Vec<_>>>()?;
    // The dead member keeps its seats for 6 s.
    assert!(lost.iter().sum::<u64>() / (lost.len() as u64) < 8_100 * MS, "{lost:?}");
    Ok(())
}

/// The bytes of records that all machines have been sent since they started.
fn received(ring: &mut Ring) -> u64 {
    let statuses = ring.world.machines.iter_mut().filter_map(|machine| machine.status());
    statuses.map(|status| status.counters.copied_bytes_received).sum()
}

#[test]
fn an_outage_is_copied_slowly_and_its_end_costs_next_to_nothing() -> Checked {
    let settings = Settings { replicas: 7, copy_rate: Some(100), table_capacity: 100, ..Settings::default() };
    let mut ring = Ring::formed(1, settings, 0..32)?;
    ring.fill(9_600)?;
    ring.run_for(60 * SECOND)?;
    let away: Vec<usize> = (0..32).step_by(4).collect();
    let ranges = away.iter().flat_map(|&m| ring.world.machines[m].status().unwrap().ranges);
    let lost: u64 = ranges.map(|range| range.bytes).sum();

    let before = received(&mut ring);
    ring.world.cuts = vec![Cut::Apart(away)];
    ring.run_for(60 * SECOND)?;
    let meanwhile = received(&mut ring) - before;
    ring.world.cuts.clear();
    ring.settle()?;
    let afterwards = received(&mut ring) - before - meanwhile;
    assert!(meanwhile < lost / 4 && afterwards < lost / 10, "{meanwhile} and {afterwards} of {lost}");
    Ok(())
}

/// Charged for their undeflated keys, the gentle copies would take minutes.
fn are_deflated_copies_done_in_time(seed: u64) -> Checked<bool> {
    const KEY_LEN: usize = 1_000;
    let tuning = Tuning { outage_nodes_min: 2, bucket_records_max: 4, ..Tuning::default() };
    let settings =
        Settings { replicas: 7, copy_rate: Some(4_000), table_capacity: 100, tuning, ..Settings::default() };
    let mut ring = Ring::formed(seed, settings, 0..12)?;
    let tags: Vec<u64> = (0..300).map(|n| ring.begin_write(1, &format!("{n:.<KEY_LEN$}"), true)).collect();
    ring.wait_for(&tags)?;
    ring.run_for(60 * SECOND)?;
    [0, 6].into_iter().for_each(|m| ring.world.destroy(m));
    let mut is_done_after = |time| {
        ring.run_for(time)?;
        let held = |m: usize| ring.world.machines[m].disk.ids(Table::Records).len();
        Checked::Ok(ring.running().into_iter().map(held).sum::<usize>() == 7 * tags.len())
    };
    let is_in_time = is_done_after(30 * SECOND)?;
    assert!(is_done_after(30 * SECOND)?, "seed {seed} has not ended in a minute");
    Ok(is_in_time)
}

#[test]
fn a_gentle_copy_is_paced_by_the_bytes_that_come() -> Checked {
    demand_no_worse(24, Measured { misses: 25, seeds: 100 }, are_deflated_copies_done_in_time)
}

/// The newcomer stays on the ring, but takes in nothing about the range, as on a disk that has stalled.
#[test]
fn a_leaver_keeps_its_copy_while_a_newcomer_is_silent() -> Checked {
    let (leaver, newcomer) = (1, 3);
    let mut ring = Ring::formed(1, Settings { replicas: 3, ..Settings::default() }, 0..4)?;
    let key = ring.keys_of(0).next().unwrap();
    assert!(ring.put(0, &key)?.is_ok());
    ring.run_for(20 * SECOND)?;
    ring.world.screen([newcomer], is!(Member(Sweep(_) | Accept(_) | Read(_)) | Election(_)));
    ring.world.screen([leaver], is!(Member(Retire { .. })));
    ring.world.leave(leaver);
    ring.run_for(20 * SECOND)?;
    let members = ring.range_at(0, &key).unwrap().members;
    assert!(members.iter().any(|it| it.id() == ring.world.machines[newcomer].id()), "it has no seat");
    let id = ringkeep_core::Id::of_key(key.as_bytes());
    let is_of_key = |it: &ringkeep_sim::Snared| {
        use ringkeep_core::{Message, wire::ToMember};
        matches!(it.message(), Message::Member(ToMember::Retire { span, .. }) if span.contains(id))
    };
    assert!(!ring.world.lift_snares().iter().any(is_of_key), "the leaver was told to drop its copy");
    ring.run_for(60 * SECOND)?;
    assert!(ring.world.machines[leaver].status().is_none(), "it has not left");
    ring.finish()
}
