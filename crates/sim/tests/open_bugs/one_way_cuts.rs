//! Cuts that stop a range on a side that has a quorum of it.

use std::time::Duration;

use ringkeep_core::census::Census;
use ringkeep_core::{Id, RangePhase, Tuning};
use ringkeep_sim::{Checked, Cut, Ring, SECOND, Settings, is};

use super::assert_behaves;

/// Machines 1, 2 and 3 change to 1, 2 and a newcomer. Machine 2 hears the seal, and nothing gets back from it or from 3.
/// Each side then has a quorum of one of the two rosters.
#[test]
#[should_panic(expected = "no side serves")]
fn known_issue_a_one_way_cut_just_before_a_seal_leaves_no_side_that_serves() {
    assert_behaves("no side serves", |seed| {
        let mut ring = Ring::formed(seed, Settings::default(), 0..6)?;
        ring.fill(20)?;
        ring.run_for(10 * SECOND)?;
        let key = ring.keys_of(1).next().unwrap();
        let id = Id::of_key(key.as_bytes());
        ring.world.snare([2, 3], is!(Member(Sweep(it)) if it.seal.is_some() && it.order.span.contains(id)));
        ring.join_at(ring.world.machines[3].id().previous(), 6);
        let seal = ring.await_snared(2)?;
        ring.world.cuts = vec![Cut::Mute(vec![2, 3])];
        ring.world.deliver(seal);
        ring.run_for(30 * SECOND)?;
        let gets: Vec<u64> = ring.running().into_iter().map(|m| ring.begin_get(m, &key)).collect();
        Ok(ring.wait_for(&gets)?.iter().any(Result::is_ok))
    });
}

/// Cuts every `step`th node off, and recovers six ranges on that side. Returns the side, and a key of each.
fn recover_behind_a_cut(
    seed: u64,
    nodes: usize,
    step: usize,
    deadline: u64,
) -> Checked<(Ring, Vec<usize>, Vec<String>)> {
    // A ring gives the rest up after 100 ms a node, and the operator waits a deadline for them.
    let (tuning, deadline) =
        (Tuning { large_ring_min: 1, ..Tuning::default() }, Duration::from_secs(deadline));
    let settings = Settings { table_capacity: 1000, tuning, deadline, ..Settings::default() };
    let mut ring = Ring::formed(seed, settings, 0..nodes)?;
    let side: Vec<usize> = (0..nodes).step_by(step).collect();
    let owned = Vec::from_iter(side[..6].iter().map(|&m| (m, ring.keys_of(m).next().unwrap())));
    ring.world.cuts = vec![Cut::Apart(side.clone())];
    ring.allow_loss();
    owned.iter().for_each(|(m, key)| _ = ring.begin_write(*m, key, true));
    await_phase(&mut ring, &owned, RangePhase::NoQuorum)?;
    let statuses = ring.walk(0)?;
    let census = Census::take(&statuses);
    let order = |(_, key): &(usize, String)| {
        let id = Id::of_key(key.as_bytes());
        let lost = census.stretches.iter().find(|it| id.is_within(it.start, it.end))?;
        let plan = census.plan(lost)?;
        let span = lost.spans().into_iter().find(|span| span.contains(id))?;
        plan.order(span, &plan, Duration::from_secs(1_800_000_000))
    };
    assert_eq!(ring.give_orders(0, &Vec::from_iter(owned.iter().filter_map(order)))?, owned.len());
    await_phase(&mut ring, &owned, RangePhase::Settled)?;
    for (orderer, key) in &owned {
        assert!(ring.get(*orderer, key)?.is_ok());
    }
    Ok((ring, side, owned.into_iter().map(|(_, key)| key).collect()))
}

#[test]
fn a_cut_off_node_serves_a_range_that_was_recovered_on_its_side() {
    assert_behaves("the recovered range is refused", |seed| {
        let (mut ring, side, keys) = recover_behind_a_cut(seed, 200, 10, 2)?;
        let mut gets = Vec::new();
        keys.iter().for_each(|key| gets.extend(side.iter().map(|&m| ring.begin_get(m, key))));
        Ok(ring.wait_for(&gets)?.iter().all(Result::is_ok))
    });
}

/// This side is longer than a list of successors, so the tables still suggest the members from before the recovery.
#[test]
fn a_cut_off_node_looks_up_a_range_of_whose_recovery_it_has_heard() -> Checked {
    let (mut ring, side, keys) = recover_behind_a_cut(0, 300, 5, 4)?;
    ring.run_for(5 * SECOND)?;
    let mut requests = Vec::new();
    for (key, writes) in keys.iter().zip([false, true].repeat(3)) {
        let begin = |&m| if writes { ring.begin_write(m, key, true) } else { ring.begin_get(m, key) };
        requests.extend(side.iter().map(begin));
    }
    assert_eq!(ring.wait_for(&requests)?.into_iter().find_map(Result::err), None);
    Ok(())
}

fn await_phase(ring: &mut Ring, owned: &[(usize, String)], phase: RangePhase) -> Checked {
    ring.wait(|ring| owned.iter().all(|(m, key)| ring.range_at(*m, key).is_some_and(|it| it.phase == phase)))
}
