//! An owner goes back to a snapshot of its memory, beside one member of 0.3.0 and one of this release.

use ringkeep_core::{Features, Id, Request, Response, Span, Version};
use ringkeep_sim::{Checked, Clocks, MS, Micros, Ring, SECOND, Settings, is};

const OWNER: usize = 0;
const UPGRADED: usize = 1;
const OLD: usize = 2;

/// The key is absent. Another has just been deleted, so a pass is due.
fn mixed_ring() -> Checked<(Ring, String)> {
    ring_beside(OLD)
}

fn ring_beside(old: usize) -> Checked<(Ring, String)> {
    let mut ring = Ring::formed(1, Settings { trails_from: None, ..Settings::default() }, 0..3)?;
    ring.world.crash(old);
    ring.world.machines[old].lacks = Features::PEDIGREES;
    ring.world.start(old);
    ring.settle()?;
    ring.run_for(40 * SECOND)?;
    let [key, other] = [0, 1].map(|n| ring.keys_of(OWNER).nth(n).unwrap());
    assert!(ring.put(OWNER, &other)?.is_ok() && ring.delete(OWNER, &other)?.is_ok());
    ring.run_for(4_800 * MS)?;
    Ok((ring, key))
}

/// The owner forgets the key's creation. No pulse gives it away, and the upgraded member is paused.
fn put_back() -> Checked<(Ring, String, Option<Version>)> {
    let ((mut ring, key), snapshot) = (mixed_ring()?, mixed_ring()?.0.world.into_snapshot(OWNER));
    assert!(ring.put(UPGRADED, &key)?.is_ok());
    let version = ring.version(UPGRADED, &key)?;
    ring.run_for(20 * MS)?;
    ring.world.screen([OWNER], is!(Pulse(_)));
    ring.world.revert(snapshot, Clocks::GoBack);
    ring.world.pause(UPGRADED);
    Ok((ring, key, version))
}

#[test]
fn it_lets_no_key_be_created_twice() -> Checked {
    create_again(put_back()?, 100 * MS)
}

fn create_again((mut ring, key, version): (Ring, String, Option<Version>), silence: Micros) -> Checked {
    (0..40).for_each(|_| _ = ring.begin_put_if_absent(OWNER, &key));
    ring.run_for(silence)?;
    ring.world.resume(UPGRADED);
    ring.run_for(15 * SECOND)?;
    assert_eq!(ring.version(UPGRADED, &key)?, version);
    ring.finish()
}

#[test]
fn its_pass_takes_no_record_from_the_old_member() -> Checked {
    let (mut ring, key, _) = put_back()?;
    // Each request carries its sequence numbers on.
    (0..200).for_each(|_| _ = ring.begin_get(OWNER, "another key"));
    ring.run_for(500 * MS)?;
    assert_eq!(ring.range_at(OLD, &key).unwrap().keys, 1);
    Ok(())
}

#[test]
fn it_lists_no_page_without_the_key() -> Checked {
    list(put_back()?)
}

fn list((mut ring, key, _): (Ring, String, Option<Version>)) -> Checked {
    let span = Span::point(Id::of_key(key.as_bytes()));
    let listing =
        ring.begin(OWNER, Request::Scan { span, limit: 1, keys_only: false, filter: Default::default() });
    ring.watch(listing);
    ring.run_for(100 * MS)?;
    ring.world.resume(UPGRADED);
    ring.run_for(11 * SECOND)?;
    let answer = ring.take_watched(listing).expect("every request is answered");
    assert!(!matches!(answer, Ok(Response::Page(page)) if page.records.is_empty()), "the key is left out");
    Ok(())
}

/// That release answers a beat only once its sweeps are synced.
#[test]
fn a_put_waits_for_the_old_members_pulse_and_not_for_its_answer_to_the_beat() -> Checked {
    let (mut ring, key) = mixed_ring()?;
    ring.world.crash(UPGRADED);
    ring.run_for(8 * SECOND)?;
    ring.world
        .screen([OWNER], is!(Owner(Reply { tag, reply: Alive { seen: None, .. }, .. }) if tag >> 63 == 1));
    assert!(ring.put(OWNER, &key)?.is_ok());
    ring.world.lift_snares();
    ring.finish()
}

/// As [`put_back`], but the upgraded member was silent at the snapshot, and the old one sends no postmarks.
fn put_back_to_a_silence() -> Checked<(Ring, String, Option<Version>)> {
    let before_snapshot = || {
        let (mut ring, key) = mixed_ring()?;
        let other = ring.keys_of(OWNER).nth(2).unwrap();
        ring.world.pause(UPGRADED);
        assert!(ring.put(OWNER, &other)?.is_ok());
        ring.run_for(200 * MS)?;
        Checked::Ok((ring, key))
    };
    let ((mut ring, key), snapshot) = (before_snapshot()?, before_snapshot()?.0.world.into_snapshot(OWNER));
    ring.world.resume(UPGRADED);
    ring.run_for(100 * MS)?;
    assert!(ring.put(UPGRADED, &key)?.is_ok());
    let version = ring.version(UPGRADED, &key)?;
    ring.run_for(20 * MS)?;
    ring.world.screen(0..3, is!(Postmark(_)));
    ring.world.revert(snapshot, Clocks::GoBack);
    ring.world.pause(UPGRADED);
    Ok((ring, key, version))
}

#[test]
fn the_old_member_alone_lets_no_key_be_created_twice() -> Checked {
    for silence in [100 * MS, 3 * SECOND] {
        create_again(put_back_to_a_silence()?, silence)?;
    }
    Ok(())
}

#[test]
fn the_old_member_alone_lets_no_page_leave_the_key_out() -> Checked {
    list(put_back_to_a_silence()?)
}

#[test]
fn an_upgraded_member_that_has_restarted_lets_no_key_be_created_twice() -> Checked {
    let (mut ring, key, _) = put_back()?;
    ring.world.lift_snares();
    ring.world.crash(UPGRADED);
    ring.world.start(UPGRADED);
    let puts = Vec::from_iter((0..40).map(|_| ring.begin_put_if_absent(OWNER, &key)));
    assert!(ring.wait_for(&puts)?.iter().all(Result::is_err));
    // An old disk beside a restarted member leaves no quorum, so the ring does not settle.
    Ok(())
}

#[test]
fn a_dead_upgraded_member_holds_up_only_the_first_write() -> Checked {
    let (mut ring, key) = mixed_ring()?;
    ring.world.crash(UPGRADED);
    for time_max in [SECOND, 100 * MS, 100 * MS] {
        let began = ring.world.now;
        assert!(ring.put(OLD, &key)?.is_ok());
        assert!(ring.world.now - began < time_max);
    }
    ring.finish()
}

/// As [`put_back`], but the owner runs 0.3.0 and so sends no postmarks. Both members are upgraded, and up.
fn put_back_an_old_owner(later_puts: usize) -> Checked<(Ring, String, Option<Version>)> {
    let ((mut ring, key), snapshot) = (ring_beside(OWNER)?, ring_beside(OWNER)?.0.world.into_snapshot(OWNER));
    let keys = Vec::from_iter(ring.keys_of(OWNER).take(1 + later_puts));
    for key in &keys {
        assert!(ring.put(UPGRADED, key)?.is_ok());
    }
    let version = ring.version(UPGRADED, &key)?;
    ring.run_for(400 * MS)?;
    ring.world.screen(0..3, is!(Postmark(_)));
    ring.world.revert(snapshot, Clocks::GoBack);
    Ok((ring, key, version))
}

#[test]
fn an_old_owner_whose_pulse_gives_it_away_creates_no_key_twice() -> Checked {
    create_again(put_back_an_old_owner(5)?, 0)
}

#[test]
fn an_old_owner_lists_no_page_without_the_key() -> Checked {
    list(put_back_an_old_owner(0)?)
}
