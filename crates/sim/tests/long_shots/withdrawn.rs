//! An owner withdraws a seal whose answers are on their way, and is then put back to before that.

use ringkeep_core::Id;
use ringkeep_sim::{Checked, Clocks, MS, Ring, SECOND, Settings, Snared, is};

const OWNER: usize = 0;

/// Machine 2 is dead, and the owner has sealed a roster with machine 3 instead. Returns what machine 1 answered.
fn sealed() -> Checked<(Ring, String, Vec<Snared>)> {
    let mut ring = Ring::formed(1, Settings::default(), 0..4)?;
    let key = ring.keys_of(OWNER).next().unwrap();
    assert!(ring.put(1, &key)?.is_ok());
    ring.run_for(40 * SECOND)?;
    let id = Id::of_key(key.as_bytes());
    ring.world.snare([1], is!(Member(Sweep(it)) if it.seal.is_some() && it.order.span.contains(id)));
    ring.world.destroy(2);
    let seal = ring.await_snared(1)?;
    ring.run_for(30 * MS)?;
    ring.world.snare([OWNER], is!(Owner(Reply { reply: Swept { .. }, .. })));
    ring.world.deliver(seal);
    let answers = ring.await_snared(OWNER)?;
    Ok((ring, key, answers))
}

#[test]
fn a_reverted_owner_does_not_install_a_seal_that_it_had_withdrawn() -> Checked {
    let ((mut ring, key, answers), snapshot) = (sealed()?, sealed()?.0.world.into_snapshot(OWNER));
    // Unanswered, it gives the claim up, and bids again. The newcomer is kept from another seal.
    ring.world.screen([OWNER], is!(Owner(Reply { reply: Swept { .. } | Alive { .. }, .. })));
    ring.world.snare([1], is!(Member(Prepare { .. })));
    ring.await_snared(1)?;
    ring.world.screen([3], is!(Member(Invite) | Transfer(Fill(_))));
    assert!(ring.put(1, &key)?.is_ok());
    let version = ring.version(1, &key)?;
    ring.world.lift_snares();
    // Neither a pulse nor a refusal is in time to tell it of its later ballot.
    ring.world.screen([OWNER], is!(Pulse(_) | Owner(Refused { .. })));
    ring.world.revert(snapshot, Clocks::GoBack);
    ring.world.deliver(answers);
    ring.run_for(10 * SECOND)?;
    ring.world.lift_snares();
    assert!(ring.version(1, &key)? == version, "the put is undone");
    ring.finish()
}
