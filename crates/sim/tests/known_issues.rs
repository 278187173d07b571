//! Bugs that are still open. Each story fails at its last assertion, and a fix removes its `should_panic`.

use ringkeep_core::{Id, RangePhase};
use ringkeep_sim::{Checked, Cut, Ring, Rows, SECOND, Settings, is};

/// Not every seed shows a bug. An error in the set-up panics with words that no test expects.
fn tell(story: impl Fn(u64) -> Checked) {
    (1..=60).try_for_each(story).expect("the set-up failed");
}

/// A ring with records, and a key that machine 0 owns.
fn filled(seed: u64, hosts: usize, keys: usize, settings: Settings) -> Checked<(Ring, String)> {
    let mut ring = Ring::formed(seed, settings, 0..hosts)?;
    ring.fill(keys)?;
    ring.run_for(10 * SECOND)?;
    let key = ring.keys_of(0).next().unwrap();
    Ok((ring, key))
}

fn await_copying(ring: &mut Ring, m: usize, key: &str) -> Checked {
    ring.wait(|ring| ring.range_at(m, key).is_some_and(|range| range.phase == RangePhase::Copying))?;
    ring.run_for(4 * SECOND)
}

/// Three hosts, of which machine 1 has died. Machine 3 has its seat, and is being copied to.
fn three_in_a_copy(seed: u64) -> Checked<(Ring, String)> {
    let (mut ring, key) =
        filled(seed, 3, 3_000, Settings { replicas: 7, copy_rate: Some(100), ..Settings::default() })?;
    ring.world.destroy(1);
    let newcomer = ring.join_at(ring.world.machines[1].id().previous(), 3);
    await_copying(&mut ring, newcomer, &key)?;
    Ok((ring, key))
}

fn restart(ring: &mut Ring, m: usize) {
    ring.world.crash(m);
    ring.world.start(m);
}

#[test]
#[should_panic(expected = "refused with every member back")]
fn known_issue_an_emptied_disk_beside_an_excused_seat_stops_the_range() {
    tell(|seed| {
        let (mut ring, key) = filled(seed, 3, 20, Settings::default())?;
        ring.world.cuts = vec![Cut::Apart(vec![2])];
        ring.run_for(30 * SECOND)?;
        assert!(ring.put(0, &key)?.is_ok());
        ring.world.crash(1);
        ring.world.replace_disk(1, Rows::default());
        ring.world.start(1);
        ring.world.cuts.clear();
        ring.run_for(60 * SECOND)?;
        assert!(ring.get(0, &key)?.is_ok(), "refused with every member back");
        Ok(())
    });
}

#[test]
#[should_panic(expected = "the long-dead member still counts")]
fn known_issue_no_seat_is_excused_during_a_copy() {
    tell(|seed| {
        let (mut ring, key) = three_in_a_copy(seed)?;
        ring.world.crash(2);
        ring.run_for(40 * SECOND)?;
        assert!(ring.put(0, &key)?.is_ok());
        restart(&mut ring, 3);
        ring.run_for(45 * SECOND)?;
        assert!(ring.get(0, &key)?.is_ok(), "the long-dead member still counts");
        Ok(())
    });
}

#[test]
#[should_panic(expected = "the seal holds requests")]
fn known_issue_a_seal_that_is_found_waits_for_a_copy() {
    tell(|seed| {
        let (mut ring, key) =
            filled(seed, 5, 5_000, Settings { replicas: 7, copy_rate: Some(50), ..Settings::default() })?;
        ring.world.destroy(4);
        let newcomer = ring.join_at(ring.world.machines[4].id().previous(), 5);
        await_copying(&mut ring, newcomer, &key)?;
        // Only machine 1 and the orderer take the seal that seats machine 3's new run.
        let id = Id::of_key(key.as_bytes());
        ring.world.snare([2, 3], is!(Member(Sweep(it)) if it.seal.is_some() && it.order.span.contains(id)));
        restart(&mut ring, 3);
        ring.wait(|ring| {
            ring.world.machines[1]
                .disk
                .holdings()
                .iter()
                .any(|(span, held)| span.contains(id) && held.seal_state.seal.is_some())
        })?;
        ring.world.crash(0);
        ring.world.lift_snares();
        ring.run_for(20 * SECOND)?;
        assert!(ring.get(1, &key)?.is_ok(), "the seal holds requests");
        Ok(())
    });
}

#[test]
#[should_panic(expected = "two of three members refuse")]
fn known_issue_a_member_that_was_cut_off_makes_no_quorum_after_a_second_cut() {
    tell(|seed| {
        let (mut ring, key) = filled(seed, 3, 20, Settings::default())?;
        ring.world.cuts = vec![Cut::Apart(vec![2])];
        ring.run_for(30 * SECOND)?;
        ring.world.cuts = vec![Cut::Apart(vec![0])];
        ring.run_for(30 * SECOND)?;
        assert!(ring.get(1, &key)?.is_ok(), "two of three members refuse");
        Ok(())
    });
}

#[test]
#[should_panic(expected = "a quorum has no first state")]
fn known_issue_a_quorum_has_no_first_state() {
    tell(|seed| {
        // Only the orderer and machine 2 take the seal that gives machine 2's seat to a newcomer.
        let (mut ring, key) = filled(seed, 6, 20, Settings::default())?;
        let (id, newcomer) =
            (Id::of_key(key.as_bytes()), ring.join_at(ring.world.machines[2].id().previous(), 6));
        ring.world.snare([1, newcomer], is!(Member(Sweep(it)) if it.order.span.contains(id)));
        ring.wait(|ring| ring.range_at(newcomer, &key).is_some())?;
        ring.world.destroy(0);
        ring.world.destroy(2);
        ring.world.lift_snares();
        ring.run_for(40 * SECOND)?;
        assert!(ring.get(1, &key)?.is_ok(), "a quorum has no first state");
        Ok(())
    });
}
