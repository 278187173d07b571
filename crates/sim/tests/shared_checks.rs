//! Gets that an orderer answers from its own copy, after one check with a quorum.

use std::time::Duration;

use ringkeep_core::Tuning;
use ringkeep_sim::{Checked, Cut, MS, Ring, SECOND, Settings, is};

/// A ring on one network in which every get is a batch, and a key that is on machine 1 and the next two.
fn ring_and_key() -> Checked<(Ring, String)> {
    let tuning = Tuning { near: Duration::from_secs(1), batch_gets_min: 1, ..Tuning::default() };
    let mut ring = Ring::formed(1, Settings { tuning, ..Settings::default() }, 0..4)?;
    let key = ring.keys_of(1).next().unwrap();
    assert!(ring.put(1, &key)?.is_ok());
    ring.clear_away()?;
    Ok((ring, key))
}

#[test]
fn a_batch_needs_no_member_to_read_the_key() -> Checked {
    let (mut ring, key) = ring_and_key()?;
    ring.world.screen(0..4, is!(Member(Read(_))));
    assert!(ring.version(0, &key)?.is_some());
    assert!(ring.world.lift_snares().is_empty());
    Ok(())
}

#[test]
fn a_get_that_has_overtaken_another_ranks_before_it() -> Checked {
    let (mut ring, key) = ring_and_key()?;
    ring.world.snare([1], is!(Orderer(GetMany { .. })));
    let first = ring.begin_get(0, &key);
    let held = ring.await_snared(1)?;
    let second = ring.begin_get(0, &key);
    let old = ring.wait_for(&[second])?;
    assert!(ring.put(1, &key)?.is_ok());
    ring.world.deliver(held);
    assert_ne!(ring.wait_for(&[first])?, old);
    let [first, second] = [first, second].map(|tag| ring.world.ranks[&tag]);
    assert!(first.follows(second) && !second.follows(first), "a rank shows an overtaken get as in order");
    ring.finish()
}

#[test]
fn the_members_answer_when_the_orderer_is_dead() -> Checked {
    let (mut ring, key) = ring_and_key()?;
    ring.world.snare([1], is!(Orderer(GetMany { .. })));
    let (tag, asked_at) = (ring.begin_get(0, &key), ring.world.now);
    ring.await_snared(1)?;
    ring.world.destroy(1);
    assert!(ring.wait_for(&[tag])?[0].is_ok() && ring.world.now - asked_at < 500 * MS);
    ring.finish()
}

#[test]
fn a_deposed_orderer_answers_no_batch() -> Checked {
    let (mut ring, key) = ring_and_key()?;
    ring.world.cuts = vec![Cut::Apart(vec![1])];
    assert!(ring.put(2, &key)?.is_ok() || ring.put(2, &key)?.is_ok());
    let _unavailable = ring.get(1, &key)?;
    ring.finish()
}

#[test]
fn a_batch_does_not_show_a_write_that_only_the_orderer_has() -> Checked {
    let (mut ring, key) = ring_and_key()?;
    ring.world.snare(2..4, is!(Member(Accept(_) | Sweep(_))));
    ring.begin_write(1, &key, true);
    ring.begin_get(1, &key);
    ring.run_for(500 * MS)?;
    ring.world.destroy(1);
    ring.world.lift_snares();
    ring.finish()
}

#[test]
fn a_new_orderer_answers_no_batch_before_it_has_caught_up() -> Checked {
    let (mut ring, key) = ring_and_key()?;
    ring.world.snare([2], is!(Member(Accept(_) | Sweep(_))));
    assert!(ring.put(1, &key)?.is_ok());
    ring.world.destroy(1);
    ring.world.lift_snares();
    // Machine 2 must be the one that claims.
    ring.world.screen([3], is!(Election(Opinion { .. })));
    ring.world.snare([2], is!(Orderer(Reply { reply: Fetched { .. } | Surveyed(_), .. })));
    ring.await_snared(2)?;
    ring.world.snare([2], is!(Orderer(Reply { reply: Fetched { .. } | Surveyed(_), .. })));
    let _unavailable = ring.get(2, &key)?;
    ring.run_for(SECOND)?;
    ring.world.lift_snares();
    ring.finish()
}
