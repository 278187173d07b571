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

/// The table of a node that is cut off still suggests the members from before the recovery.
/// This failed only while a new ring settled sooner, so the bug may remain.
#[test]
fn a_cut_off_node_serves_a_range_that_was_recovered_on_its_side() {
    assert_behaves("the recovered range is refused", |seed| {
        const NODES: usize = 200;
        // This ring gives the rest up after 20 s, and the operator waits a deadline for them.
        let (tuning, deadline) = (Tuning { large_ring_min: 1, ..Tuning::default() }, Duration::from_secs(2));
        let settings = Settings { table_capacity: 1000, tuning, deadline, ..Settings::default() };
        let mut ring = Ring::formed(seed, settings, 0..NODES)?;
        let side: Vec<usize> = (0..NODES).step_by(10).collect();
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
        let mut gets = Vec::new();
        owned.iter().for_each(|(_, key)| gets.extend(side.iter().map(|&m| ring.begin_get(m, key))));
        Ok(ring.wait_for(&gets)?.iter().all(Result::is_ok))
    });
}

fn await_phase(ring: &mut Ring, owned: &[(usize, String)], phase: RangePhase) -> Checked {
    ring.wait(|ring| owned.iter().all(|(m, key)| ring.range_at(*m, key).is_some_and(|it| it.phase == phase)))
}
