//! A recovery of intact ranges alone loses nothing, whatever happens after the operator has looked.

use ringkeep_core::wire::{Done, Errand, ToRecovery};
use ringkeep_core::{Failure, Id, RecoveryOrder, Span};
use ringkeep_sim::{Checked, Cut, MS, Ring, Rows, SECOND, Settings, is};

/// A ring, and a key that is on machines 1 to 3.
fn ring_and_key() -> Checked<(Ring, String)> {
    let mut ring = Ring::formed(1, Settings::default(), 0..6)?;
    let key = ring.keys_of(1).next().unwrap();
    assert!(ring.put(1, &key)?.is_ok());
    ring.clear_away()?;
    Ok((ring, key))
}

fn wipe(ring: &mut Ring, m: usize) {
    ring.world.replace_disk(m, Rows::new());
    ring.world.start(m);
    ring.world.offer_seed(m, 0);
}

/// Machines 1 and 2 acknowledge a write, and the power fails. Only machines 2 and 3 keep their disks.
fn one_copy_of_the_last_write() -> Checked<(Ring, String)> {
    let (mut ring, key) = ring_and_key()?;
    ring.world.crash(3);
    assert!(ring.put(1, &key)?.is_ok());
    (1..3).for_each(|m| ring.world.crash(m));
    (2..4).for_each(|m| ring.world.start(m));
    wipe(&mut ring, 1);
    ring.run_for(10 * SECOND)?;
    assert!(ring.range_at(3, &key).unwrap().stall.unwrap().has_every_write);
    Ok((ring, key))
}

fn span_of(key: &str) -> Span {
    Span::point(Id::of_key(key.as_bytes()))
}

/// Gives the order that an operator would, and returns it.
fn order(ring: &mut Ring, key: &str) -> Checked<Vec<RecoveryOrder>> {
    let orders = ring.draft_orders(0, &[span_of(key)])?;
    assert!(orders[0].is_intact);
    assert_eq!(ring.give_orders(0, &orders)?, 1);
    Ok(orders)
}

/// Orders it even if the statuses advise against it, as they might not have a moment before.
fn recover(ring: &mut Ring, key: &str) -> Checked<bool> {
    let mut orders = ring.draft_orders(0, &[span_of(key)])?;
    orders.iter_mut().for_each(|order| order.is_intact = true);
    ring.give_orders(0, &orders)?;
    ring.run_for(15 * SECOND)?;
    let is_recovered = ring.recover_intact(0, span_of(key))?;
    assert!(is_recovered || !orders.is_empty(), "no order was there to refuse");
    Ok(is_recovered)
}

#[test]
fn a_member_that_goes_at_any_moment_of_it_takes_no_write_with_it() -> Checked {
    // The roll call lasts for 3 s, and the second for 1 s.
    for delay in [0, 1000, 2000, 2950].into_iter().chain((2980..3060).chain(4000..4120).step_by(4)) {
        let (mut ring, key) = one_copy_of_the_last_write()?;
        let orders = order(&mut ring, &key)?;
        ring.run_for(delay * MS)?;
        ring.world.crash(2);
        let is_recovered = ring.carry_out(0, &orders)? || recover(&mut ring, &key)?;
        assert!(delay > 2950 || !is_recovered);
        ring.get(0, &key)?.ok();
        ring.world.start(2);
        ring.run_for(10 * SECOND)?;
        assert!(recover(&mut ring, &key)?);
        ring.version(0, &key)?;
        assert!(ring.recover(0, Span::ALL)?);
        ring.finish()?;
    }
    Ok(())
}

#[test]
fn a_member_that_is_emptied_after_it_answered_the_roll_call_does_not_count() -> Checked {
    let (mut ring, key) = one_copy_of_the_last_write()?;
    ring.world.snare([1, 2], is!(Recovery(ToRecovery::Errand { errand: Errand::Hold(_), .. })));
    let orders = order(&mut ring, &key)?;
    ring.await_snared(1)?;
    wipe(&mut ring, 2);
    assert!(!ring.carry_out(0, &orders)?);
    assert!(!recover(&mut ring, &key)?);
    assert_eq!(ring.get(0, &key)?, Err(Failure::Unavailable));
    Ok(())
}

/// The orderer is cut off from all but the survivor that is not the agent. With that it would be a quorum.
#[test]
fn a_member_that_returns_unseen_by_the_agent_gets_no_write_acknowledged() -> Checked {
    let (mut ring, key) = ring_and_key()?;
    ring.world.cuts = vec![Cut::Apart(vec![1])];
    ring.world.crash(3);
    ring.world.start(3);
    ring.run_for(10 * SECOND)?;
    let missing = ring.world.machines[1].id();
    ring.world.screen(
        [3],
        is!(Recovery(ToRecovery::Done { done: Done::Present(it), .. }) if it.peer.id() == missing),
    );
    ring.world
        .screen([3], is!(Member(_) | Election(Announce { .. } | Probe { .. }) | Orderer(_) | Transfer(_)));
    ring.world.snare([2], is!(Recovery(ToRecovery::Errand { errand: Errand::Pledge, .. })));
    let orders = order(&mut ring, &key)?;
    assert_eq!(orders[0].plan.agent.id(), ring.world.machines[3].id());
    ring.run_for(3500 * MS)?;
    ring.world.cuts.clear();
    ring.run_for(3 * SECOND)?;
    ring.begin_write(1, &key, true);
    ring.run_for(3 * SECOND)?;
    let mut held = ring.world.lift_snares();
    held.retain(|it| is!(Recovery(ToRecovery::Errand { .. }))(it.message()));
    ring.world.deliver(held);
    ring.run_for(10 * SECOND)?;
    ring.finish()
}

/// Machine 2 misses a write, and the seal that gives machine 3's seat to a newcomer. Then the other two go.
#[test]
fn an_intact_majority_in_which_nobody_has_the_records_is_refused() -> Checked {
    let (mut ring, key) = ring_and_key()?;
    let newcomer = ring.join_at(ring.world.machines[3].id().previous(), 6);
    let start = ring.world.machines[0].id().next();
    ring.world.snare([2], is!(Member(Accept(_))));
    ring.world.snare([2, newcomer], is!(Member(Sweep(it)) if it.order.span.first == start));
    assert!(ring.delete(1, &key)?.is_ok());
    ring.wait(|ring| ring.range_at(newcomer, &key).is_some())?;
    [1, 2, 3].into_iter().for_each(|m| ring.world.crash(m));
    ring.world.lift_snares();
    ring.world.start(2);
    ring.run_for(10 * SECOND)?;
    for m in [2, newcomer] {
        let stall = ring.range_at(m, &key).unwrap().stall.unwrap();
        assert!(stall.has_every_write && stall.lacks_records);
    }
    assert!(!recover(&mut ring, &key)?);
    assert_eq!(ring.get(0, &key)?, Err(Failure::Unavailable));
    ring.finish()
}

/// The power fails as machine 1 seals its range, and its disk is lost. Only machine 2 has the seal.
#[test]
fn it_finishes_a_change_of_members_that_the_power_cut_interrupted() -> Checked {
    let (mut ring, key) = ring_and_key()?;
    let start = ring.world.machines[0].id().next();
    ring.world.snare([2, 3], is!(Member(Sweep(it)) if it.order.span.first == start && it.seal.is_some()));
    ring.world.crash(3);
    ring.world.start(3);
    let seal = ring.await_snared(2)?;
    ring.world.crash(1);
    ring.world.deliver(seal);
    ring.run_for(50 * MS)?;
    (2..4).for_each(|m| ring.world.crash(m));
    (2..4).for_each(|m| ring.world.start(m));
    wipe(&mut ring, 1);
    ring.run_for(10 * SECOND)?;
    assert!(recover(&mut ring, &key)?);
    ring.version(0, &key)?;
    assert!(ring.recover(0, Span::ALL)?);
    ring.finish()
}

/// Machine 2 is briefly up before the orderer hears that machine 3 was emptied, and then has its disk of before. A seal
/// that named that brief run would leave machine 2 with no vote.
#[test]
fn an_orderer_with_no_quorum_seats_no_run_that_would_cost_a_vote() -> Checked {
    let (mut ring, key) = ring_and_key()?;
    (2..4).for_each(|m| ring.world.crash(m));
    let disk = ring.world.machines[2].disk.copy();
    ring.world.snare([3], is!(Election(_)));
    // A fellow that heard how far the brief run got would rightly take the disk of before for an old one.
    ring.world.screen([0, 1, 3, 4, 5], is!(Pulse(it) if it.mine.progress.batches > it.batches_at_open));
    ring.world.screen([0, 1, 3, 4, 5], is!(Postmark(_)));
    wipe(&mut ring, 3);
    ring.world.start(2);
    ring.run_for(1500 * MS)?;
    let mut holdings = (1..3).flat_map(|m| ring.world.machines[m].disk.holdings());
    assert!(!holdings.any(|(span, held)| span.covers(span_of(&key)) && held.seal_state.seal.is_some()));
    ring.world.crash(2);
    ring.run_for(100 * MS)?;
    ring.world.lift_snares();
    ring.world.replace_disk(2, disk);
    ring.world.start(2);
    ring.run_for(15 * SECOND)?;
    assert!(recover(&mut ring, &key)?);
    ring.version(0, &key)?;
    assert!(ring.recover(0, Span::ALL)?);
    ring.finish()
}

/// The members that it would have gone on with are cut off, and the range's successor holds nothing.
#[test]
fn it_starts_no_range_empty() -> Checked {
    let (mut ring, key) = one_copy_of_the_last_write()?;
    ring.world.cuts = vec![Cut::Apart(vec![1, 2, 3])];
    ring.run_for(10 * SECOND)?;
    assert!(!recover(&mut ring, &key)?);
    assert_eq!(ring.get(0, &key)?, Err(Failure::Unavailable));
    ring.refuse_until_recovered()?;
    ring.finish()
}
