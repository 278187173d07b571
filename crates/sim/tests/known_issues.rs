//! Bugs that are still open. Each story fails at its last assertion, and a fix removes its `should_panic`.

use ringkeep_core::{Id, RangePhase, Span};
use ringkeep_sim::{Checked, Cut, MS, Ring, Rows, SECOND, Settings, is};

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

#[test]
#[should_panic(expected = "the ring waited for a recovery")]
fn known_issue_a_founder_that_restarts_as_the_ring_forms_is_not_believed() {
    tell(|seed| {
        let mut ring = Ring::new(seed, Settings::default());
        ring.world.snare([1, 2], is!(Member(Installed { .. } | Sweep(_) | Prepare { .. }) | Election(_)));
        (0..3).for_each(|m| _ = ring.join_at(Id((m as u128 + 1) << 126), m));
        ring.wait(|ring| ring.world.machines[0].disk.holdings().iter().any(|it| it.1.roster.size() == 3))?;
        ring.world.crash(0);
        ring.run_for(SECOND)?;
        ring.world.lift_snares();
        ring.world.start(0);
        ring.run_for(40 * SECOND)?;
        let has_formed = ring.put(0, "k0")?.is_ok();
        assert!(has_formed || ring.recover(0, Span::ALL)?);
        ring.finish()?;
        assert!(has_formed, "the ring waited for a recovery");
        Ok(())
    });
}

#[test]
#[should_panic(expected = "a sound disk is blank")]
fn known_issue_a_first_member_forgets_the_run_that_was_seated() {
    tell(|seed| {
        // Machine 1 agrees to the founder's offer, and stops before it hears of its seat.
        let mut ring = Ring::new(seed, Settings::default());
        ring.join_at(Id(1 << 126), 0);
        ring.join_at(Id(2 << 126), 1);
        ring.world.snare([1], is!(Member(Installed { .. } | Sweep(_) | Prepare { .. })));
        ring.join_at(Id(3 << 126), 2);
        ring.await_snared(1)?;
        ring.world.crash(1);
        ring.run_for(3 * SECOND)?;
        // Its next run is seated in other ranges, while those that machine 0 owns are out of its hearing.
        let key =
            (0..).map(|n| format!("k{n}")).find(|key| Id::of_key(key.as_bytes()) < Id(1 << 126)).unwrap();
        let id = Id::of_key(key.as_bytes());
        ring.world.snare([1], is!(Member(Installed { span, .. }) if span.contains(id)));
        ring.world.snare([0, 1, 2], is!(Member(Sweep(it)) if it.order.span.contains(id)));
        ring.world.start(1);
        ring.run_for(5 * SECOND)?;
        restart(&mut ring, 2);
        ring.world.lift_snares();
        ring.run_for(60 * SECOND)?;
        let holdings = ring.world.machines[1].disk.holdings();
        let is_blank = holdings.iter().any(|(span, held)| span.contains(id) && held.blank);
        assert!(ring.get(0, &key)?.is_ok() || !is_blank, "a sound disk is blank, and the range refuses");
        Ok(())
    });
}

#[test]
#[should_panic(expected = "a sound disk is blank")]
fn known_issue_a_newcomer_forgets_the_run_that_one_members_seal_names() {
    tell(|seed| {
        // Only the orderer, machine 1, takes the seal that gives machine 3's seat to a newcomer.
        let (mut ring, _) = filled(seed, 6, 20, Settings::default())?;
        let id = ring.world.machines[1].id();
        let seal = || is!(Member(Sweep(it)) if it.seal.is_some() && it.order.span.contains(id));
        ring.world.snare([2, 3], seal());
        let newcomer = ring.join_at(ring.world.machines[3].id().previous(), 6);
        ring.await_snared(2)?;
        ring.world.screen([2, 3], seal());
        ring.world.screen([2, 3], is!(Member(Prepare { order, .. }) if order.span.contains(id)));
        ring.world.crash(1);
        // The newcomer's next run finds a quorum unsealed, and takes it that no roster will name its last.
        restart(&mut ring, newcomer);
        ring.run_for(20 * SECOND)?;
        (1..4).for_each(|m| restart(&mut ring, m));
        ring.world.lift_snares();
        for _ in 0..1_000 {
            let holdings = ring.world.machines[newcomer].disk.holdings();
            assert!(holdings.iter().all(|(_, held)| !held.blank), "a sound disk is blank");
            ring.run_for(10 * MS)?;
        }
        Ok(())
    });
}
