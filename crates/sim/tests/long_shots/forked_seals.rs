//! An orderer that was put back with its memory seals its own disk, and a rival finishes that seal with other contents.

use ringkeep_core::wire::{Order, ToElection, ToMember};
use ringkeep_core::{Id, Message, Response};
use ringkeep_sim::{Checked, Clocks, Cut, MS, Micros, Ring, SECOND, Settings, is};

const RIVAL: usize = 1;
const RESTARTED: usize = 2;
const NEWCOMER: usize = 5;

/// The key is on machines 0 to 4, and the newcomer is to take a seat.
fn with_a_newcomer() -> Checked<(Ring, String)> {
    let mut ring = Ring::formed(1, Settings { replicas: 5, ..Settings::default() }, 0..NEWCOMER)?;
    let key = ring.keys_of(0).next().unwrap();
    assert!(ring.put(0, &key)?.is_ok());
    ring.run_for(40 * SECOND)?;
    ring.join_at(ring.world.machines[RIVAL].id().next(), NEWCOMER);
    Ok((ring, key))
}

/// Loses what would give the orderer away, and the sweeps of the three members that are then read.
fn hide_the_fork(ring: &mut Ring, Order { span, ballot, .. }: Order) {
    let is_lost = move |it: &Order| {
        it.span == span && (it.ballot.seat == ballot.seat || it.ballot.epoch > ballot.epoch)
    };
    let (world, all) = (&mut ring.world, || 0..=NEWCOMER);
    world.screen(all(), is!(Pulse(_)));
    world.screen([0, RESTARTED, NEWCOMER], is!(Member(Sweep(it)) if it.order.span == span));
    world.screen(all(), is!(Member(Sweep(it)) if is_lost(&it.order)));
    world.screen(all(), is!(Member(Prepare { order, .. } | Survey { order, .. }) if is_lost(order)));
    world.screen(all(), is!(Election(Beat { order, .. }) if is_lost(order)));
}

/// A member restarts so long before the seal, which thus seats both its new run and the newcomer.
fn finish_a_forked_seal(restart_lead: Micros, hide_the_rest: fn(&mut Ring) -> Checked) -> Checked {
    let (mut rehearsal, key) = with_a_newcomer()?;
    let id = Id::of_key(key.as_bytes());
    rehearsal.world.snare([RIVAL], is!(Member(Sweep(it)) if it.seal.is_some() && it.order.span.contains(id)));
    let mut handover = rehearsal.await_snared(RIVAL)?.remove(0);
    let Message::Member(ToMember::Sweep(seal)) = handover.message_mut() else { unreachable!() };
    let order @ Order { span, ballot, .. } = seal.order;
    // As a late copy of one that was called off.
    *handover.message_mut() = ToElection::Handover { span, ballot, timeline: None }.into();
    let story = || {
        let (mut ring, _) = with_a_newcomer()?;
        ring.run_for(rehearsal.world.now - 16 * MS - ring.world.now)?;
        ring.world.snare([0], is!(Orderer(Reply { reply: Filling { .. }, .. })));
        ring.world.screen([RESTARTED], is!(Member(Sweep(it)) if it.order.span == span));
        ring.world.crash(RESTARTED);
        ring.world.start(RESTARTED);
        ring.run_for(restart_lead)?;
        Checked::Ok(ring)
    };
    let (mut ring, snapshot) = (story()?, story()?.world.into_snapshot(0).heard());
    let Ok(Response::Written(put)) = ring.put(0, &key)? else { panic!("the set-up failed") };
    ring.run_for(5 * MS)?;
    let mut fills = ring.world.lift_snares();
    fills.retain_mut(|it| matches!(it.message_mut(), Message::Orderer(_)));

    hide_the_fork(&mut ring, order);
    ring.world.revert(snapshot, Clocks::GoBack);
    ring.world.deliver(fills);
    ring.run_for(20 * MS)?;
    // The rival must have four promises, the orderer's among them. With three it can't tell which history stands.
    ring.world.screen([4], is!(Member(Prepare { order, .. }) if order.span == span));
    ring.world.cuts = vec![Cut::Apart(vec![3])];
    ring.world.deliver(vec![handover]);
    ring.run_for(25 * MS)?;
    ring.world.cuts.clear();
    // Only the orderer shows the seal, so the rival first waits for the fifth promise.
    ring.run_for(2 * SECOND)?;
    hide_the_rest(&mut ring)?;
    if let Ok(Response::Value(record)) = ring.get(NEWCOMER, &key)? {
        assert_eq!(record.map(|it| it.version), put.version, "a get is stale");
    }
    Ok(())
}

fn at_each_lead(hide_the_rest: fn(&mut Ring) -> Checked) -> Checked {
    (550..=850).step_by(50).try_for_each(|lead| finish_a_forked_seal(lead * MS, hide_the_rest))
}

#[test]
fn a_forked_seal_that_a_rival_finishes_proves_no_old_value() -> Checked {
    at_each_lead(|ring| {
        ring.world.screen([RIVAL, 3, 4], is!(Member(Read(_))));
        Ok(())
    })
}

/// One report proves nothing to a get, but a new orderer takes a lone copy if it can't do without it.
#[test]
fn a_forked_seal_that_a_rival_finishes_gives_the_next_orderer_no_old_value() -> Checked {
    at_each_lead(|ring| {
        ring.world.lift_snares();
        ring.world.screen(0..=NEWCOMER, is!(Pulse(_)));
        ring.world.cuts = vec![Cut::Apart(vec![RIVAL, 3, 4])];
        ring.run_for(15 * SECOND)
    })
}
