//! An orderer is put back to when the answers to its seal were on their way.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use ringkeep_core::wire::{ToElection, ToMember};
use ringkeep_core::{Id, Message, Version};
use ringkeep_sim::{Checked, Clocks, MS, Ring, SECOND, Settings, Snared, is};

const NEWCOMER: usize = 0;
const ORDERER: usize = 1;
const MEMBER: usize = 2;

/// The third member is dead, and the orderer has sealed a roster with the newcomer instead. Returns the member's answer.
fn sealed() -> Checked<(Ring, String, Vec<Snared>)> {
    let mut ring = Ring::formed(1, Settings::default(), 0..4)?;
    let key = ring.keys_of(ORDERER).next().unwrap();
    assert!(ring.put(MEMBER, &key)?.is_ok());
    ring.run_for(40 * SECOND)?;
    let id = Id::of_key(key.as_bytes());
    ring.world.snare([MEMBER], is!(Member(Sweep(it)) if it.seal.is_some() && it.order.span.contains(id)));
    ring.world.destroy(3);
    let seal = ring.await_snared(MEMBER)?;
    ring.run_for(30 * MS)?;
    ring.world.snare([ORDERER], is!(Orderer(Reply { reply: Swept { .. }, .. })));
    ring.world.deliver(seal);
    let answer = ring.await_snared(ORDERER)?;
    Ok((ring, key, answer))
}

/// Unanswered, the orderer gives its claim up, and bids again. It then saves a put.
fn bid_and_put(ring: &mut Ring, key: &str) -> Checked {
    let keep_it_unaware = |ring: &mut Ring| ring.world.screen([ORDERER], is!(Pulse(_) | Time(_)));
    keep_it_unaware(ring);
    ring.world.screen([ORDERER], is!(Orderer(Reply { reply: Swept { .. } | Alive { .. }, .. })));
    ring.world.snare([MEMBER], is!(Member(Prepare { .. })));
    ring.await_snared(MEMBER)?;
    keep_it_unaware(ring);
    ring.world.screen([NEWCOMER], is!(Member(Invite) | Transfer(Fill(_))));
    assert!(ring.put(MEMBER, key)?.is_ok());
    Ok(())
}

/// Returns the version of the put that the orderer has forgotten.
fn reverted() -> Checked<(Ring, String, Option<Version>)> {
    let ((mut ring, key, answer), snapshot) = (sealed()?, sealed()?.0.world.into_snapshot(ORDERER).heard());
    bid_and_put(&mut ring, &key)?;
    let version = ring.version(MEMBER, &key)?;
    ring.world.screen([ORDERER], is!(Orderer(Refused { .. })));
    ring.world.revert(snapshot, Clocks::GoBack);
    ring.world.deliver(answer);
    ring.run_for(10 * SECOND)?;
    ring.world.lift_snares();
    Ok((ring, key, version))
}

#[test]
fn a_reverted_orderer_does_not_install_a_seal_that_it_had_withdrawn() -> Checked {
    let (mut ring, key, version) = reverted()?;
    // Nothing shields the orderer, so it may be found out before the newcomer is seated.
    let answer = ring.version(MEMBER, &key);
    ring.wait(|ring| ring.range_at(NEWCOMER, &key).is_some() || has_one_intact_copy(ring, &key))?;
    if has_one_intact_copy(&mut ring, &key) {
        assert!(answer.ok().is_none_or(|answer| answer == version), "the put is undone");
        ring.refuse_until_recovered()?;
    } else {
        assert!(answer? == version, "the put is undone");
    }
    assert!(ring.version(MEMBER, &key)? == version, "the put is undone");
    ring.finish()
}

/// The orderer is blank, and the dead member still has its seat.
fn has_one_intact_copy(ring: &mut Ring, key: &str) -> bool {
    let dead = ring.world.machines[3].id();
    ring.range_at(ORDERER, key).is_some_and(|it| it.standing.is_blank)
        && ring.range_at(MEMBER, key).is_some_and(|it| it.members.iter().any(|seat| seat.id() == dead))
}

#[test]
fn a_reverted_orderer_does_not_withdraw_a_seal_that_it_had_installed() -> Checked {
    let ((mut ring, key, answer), snapshot) = (sealed()?, sealed()?.0.world.into_snapshot(ORDERER).heard());
    let id = Id::of_key(key.as_bytes());
    ring.world.snare([NEWCOMER, MEMBER], is!(Member(Installed { span, .. }) if span.contains(id)));
    ring.world.deliver(answer);
    let epoch = ring.range_at(MEMBER, &key).unwrap().epoch;
    ring.wait(|ring| ring.range_at(ORDERER, &key).unwrap().epoch > epoch)?;
    ring.world.revert(snapshot, Clocks::GoBack);
    ring.world.screen([ORDERER], |_| true);
    ring.run_for(30 * MS)?;
    let mut installed = ring.world.lift_snares();
    installed.retain(|it| is!(Member(Installed { .. }))(it.message()));
    bid_and_put(&mut ring, &key)?;
    let version = ring.version(MEMBER, &key)?;
    ring.world.deliver(installed);
    ring.run_for(10 * SECOND)?;
    assert!(ring.version(MEMBER, &key)? == version, "the put is undone");
    ring.finish()
}

/// It would mark nothing, and its answer could arrive after that to the seal.
#[test]
fn a_member_is_not_asked_to_confirm_a_seal_that_it_lacks() -> Checked {
    let mut ring = Ring::formed(1, Settings { replicas: 7, ..Settings::default() }, 0..7)?;
    let key = ring.keys_of(ORDERER).next().unwrap();
    let (id, epoch) = (Id::of_key(key.as_bytes()), ring.range_at(ORDERER, &key).unwrap().epoch);
    let nonce = AtomicU64::new(0);
    ring.world.snare([MEMBER], move |message| match message {
        Message::Member(ToMember::Sweep(it)) if it.order.span.contains(id) => {
            it.seal.as_ref().inspect(|next| nonce.store(next.nonce, Relaxed)).is_some()
        }
        Message::Election(ToElection::Beat { order, .. }) => order.tag == nonce.load(Relaxed),
        _ => false,
    });
    ring.world.destroy(3);
    ring.wait(|ring| ring.range_at(ORDERER, &key).unwrap().epoch > epoch)?;
    assert!(ring.world.lift_snares().iter().all(|it| is!(Member(_))(it.message())));
    ring.finish()
}
