//! A node must not leave while a roster names it.

use ringkeep_core::{Intake, Span};
use ringkeep_sim::{Checked, Cut, Fate, Latency, MS, Ring, Rows, SECOND, Settings, is};

/// Machine 1 comes back empty at a new address. Machine 2 has restarted, so their rosters need an operator.
fn wipe_and_move_beside_a_restart(ring: &mut Ring) {
    (1..3).for_each(|m| ring.world.crash(m));
    ring.world.start(2);
    ring.world.replace_disk(1, Rows::new());
    let addr = ring.world.new_address();
    ring.world.move_to(1, addr);
    ring.world.start(1);
}

/// A node refuses to leave until it has reached the ring.
fn leave_at_the_first_chance(ring: &mut Ring, m: usize) -> Checked {
    while !ring.world.machines[m].is_leaving() {
        assert!(ring.world.now < 60 * SECOND, "machine {m} never began to leave");
        ring.run_for(MS)?;
        ring.world.leave(m);
    }
    Ok(())
}

/// A wiped leaver stays while the rosters that name it wait for an operator, and goes once they are recovered.
fn stay_until_recovered(ring: &mut Ring, leaver: usize) -> Checked {
    ring.stop_faults();
    ring.run_for(30 * SECOND)?;
    assert_eq!(ring.world.machines[leaver].fate, Fate::Present);
    ring.refuse_until_recovered()?;
    ring.finish()?;
    assert_eq!(ring.world.machines[leaver].fate, Fate::Left);
    Ok(())
}

/// Three members, a bystander that takes no ranges, and a newcomer that began to join `delay` ms ago.
fn join_beside_a_full_node(seed: u64, delay: u64) -> Checked<(Ring, usize, usize)> {
    let mut ring = Ring::formed(seed, Settings::default(), 0..3)?;
    let bystander = ring.join();
    ring.world.set_intake(bystander, Intake::Full);
    ring.run_for(5 * SECOND)?;
    let newcomer = ring.join();
    ring.run_for(delay * MS)?;
    Ok((ring, bystander, newcomer))
}

#[test]
fn a_node_that_moves_loses_its_disk_and_leaves_at_once_is_first_found_by_its_rosters() -> Checked {
    let mut ring = Ring::formed(1, Settings::default(), 0..5)?;
    ring.fill(20)?;
    wipe_and_move_beside_a_restart(&mut ring);
    ring.world.offer_seed(1, 0);
    leave_at_the_first_chance(&mut ring, 1)?;
    stay_until_recovered(&mut ring, 1)
}

#[test]
fn a_wiped_node_that_hears_of_its_seats_while_leaving_stays_until_they_are_handed_over() -> Checked {
    let mut ring = Ring::formed(1, Settings::default(), 0..5)?;
    ring.fill(20)?;
    ring.world.crash(2);
    ring.world.replace_disk(1, Rows::new());
    ring.world.start(1);
    ring.world.offer_seed(1, 0);
    leave_at_the_first_chance(&mut ring, 1)?;
    ring.run_for(25 * SECOND)?;
    stay_until_recovered(&mut ring, 1)
}

#[test]
fn a_seat_that_reaches_a_node_as_it_goes_brings_it_back_on_the_ring() -> Checked {
    let mut ring = Ring::formed(1, Settings::default(), 0..4)?;
    let leaver = ring.join();
    ring.world.snare([leaver], is!(Member(Installed { .. })));
    let seat = ring.await_snared(leaver)?;
    // It loses its seats, and the disk that would have told it that this one is past.
    ring.world.replace_disk(leaver, Rows::new());
    ring.settle()?;
    ring.world.start(leaver);
    ring.world.set_intake(leaver, Intake::Full);
    ring.run_for(10 * SECOND)?;
    ring.world.leave(leaver);
    let is_on_the_ring =
        |ring: &mut Ring| ring.world.machines[leaver].status().unwrap().predecessor.is_some();
    assert!(is_on_the_ring(&mut ring));
    while is_on_the_ring(&mut ring) {
        ring.run_for(10 * MS)?;
    }
    ring.world.snare([leaver], is!(Member(Retire { .. })));
    ring.world.deliver(seat);
    ring.run_for(10 * SECOND)?;
    assert!(is_on_the_ring(&mut ring));
    ring.finish()
}

#[test]
fn a_newcomer_does_not_leave_while_a_seal_that_names_it_waits_for_a_quorum() -> Checked {
    for delay in (0..200).step_by(10) {
        let mut ring = Ring::formed(1, Settings::default(), 0..3)?;
        let newcomer = ring.join();
        ring.run_for(delay * MS)?;
        (1..3).for_each(|m| ring.world.crash(m));
        ring.world.leave(newcomer);
        ring.run_for(40 * SECOND)?;
        ring.finish()?;
    }
    Ok(())
}

#[test]
fn a_leave_that_has_long_waited_for_a_range_ends_soon_after_its_recovery() -> Checked {
    for wait in [60, 68, 76, 84] {
        let mut ring = Ring::formed(1, Settings::default(), 0..3)?;
        ring.allow_loss();
        (1..3).for_each(|m| ring.world.destroy(m));
        let [leaver, ..] = [(); 3].map(|()| ring.join());
        ring.run_for(10 * SECOND)?;
        ring.world.leave(leaver);
        ring.run_for(wait * SECOND)?;
        assert!(ring.world.machines[leaver].is_leaving() && ring.recover(0, ringkeep_core::Span::ALL)?);
        let recovered_at = ring.world.now;
        ring.wait(|ring| ring.world.machines[leaver].fate == Fate::Left)?;
        assert!(ring.world.now - recovered_at < 25 * SECOND, "{} ms", (ring.world.now - recovered_at) / MS);
    }
    Ok(())
}

#[test]
fn a_leaver_that_a_stuck_seal_holds_back_waits_on_the_ring() -> Checked {
    let mut held_back = 0;
    for delay in (0..200).step_by(10) {
        let (mut ring, _, newcomer) = join_beside_a_full_node(1, delay)?;
        (0..3).for_each(|m| ring.world.crash(m));
        ring.world.leave(newcomer);
        ring.run_for(21 * SECOND)?;
        ring.world.start(0);
        ring.run_for(20 * SECOND)?;
        if let Some(status) = ring.world.machines[newcomer].status() {
            held_back += usize::from(status.ranges.is_empty());
            assert!(status.predecessor.is_some(), "after {delay} ms");
        }
    }
    assert!(held_back > 0);
    Ok(())
}

#[test]
fn a_wiped_node_that_has_met_some_of_its_rosters_waits_for_those_behind_a_cut() -> Checked {
    let mut ring = Ring::formed(1, Settings::default(), 0..8)?;
    ring.world.cuts.push(Cut::Apart(vec![1, 2, 4, 5]));
    ring.world.replace_disk(3, Rows::new());
    ring.world.crash(5);
    [3, 5].into_iter().for_each(|m| ring.world.start(m));
    ring.world.offer_seed(3, 0);
    ring.run_for(15 * SECOND)?;
    ring.world.leave(3);
    ring.run_for(10 * SECOND)?;
    stay_until_recovered(&mut ring, 3)
}

#[test]
fn a_reminder_follows_a_newcomer_that_has_moved_and_gone_off_the_ring() -> Checked {
    for delay in (100..160).step_by(2) {
        let (mut ring, _, newcomer) = join_beside_a_full_node(delay, delay)?;
        (1..3).for_each(|m| ring.world.crash(m));
        let addr = ring.world.new_address();
        ring.world.move_to(newcomer, addr);
        ring.run_for(300 * MS)?;
        ring.world.leave(newcomer);
        ring.run_for(200 * MS)?;
        ring.world.pause(0);
        ring.run_for(22 * SECOND)?;
        ring.world.resume(0);
        ring.run_for(10 * SECOND)?;
        ring.finish()?;
    }
    Ok(())
}

#[test]
fn a_founder_restored_from_its_first_day_waits_for_its_rosters_before_it_leaves() -> Checked {
    let mut ring = Ring::formed(1, Settings::default(), 0..8)?;
    ring.world.cuts.push(Cut::Apart(vec![6, 7, 1, 2]));
    ring.world.crash(2);
    ring.world.start(2);
    ring.restore_founder();
    ring.world.offer_seed(0, 4);
    ring.run_for(SECOND)?;
    ring.world.leave(0);
    ring.run_for(10 * SECOND)?;
    stay_until_recovered(&mut ring, 0)
}

#[test]
fn time_alone_does_not_count_toward_a_forgetful_nodes_leave() -> Checked {
    let mut ring = Ring::formed(1, Settings::default(), 0..8)?;
    ring.world.cuts.push(Cut::Apart(vec![6, 7, 1, 2]));
    ring.restore_founder();
    ring.world.offer_seed(0, 4);
    ring.run_for(SECOND)?;
    ring.world.leave(0);
    ring.world.cuts.push(Cut::Apart(vec![0]));
    ring.run_for(60 * SECOND)?;
    assert!(ring.world.machines[0].is_running());
    ring.finish()
}

#[test]
fn a_wiped_node_outwaits_a_long_cut_that_hides_one_of_its_rosters() -> Checked {
    let mut ring = Ring::formed(1, Settings::default(), 0..8)?;
    ring.fill(40)?;
    // With machine 2 restarted, the range of machine 1 has no quorum, and goes on naming machine 3.
    ring.world.cuts.push(Cut::Apart(vec![1, 2, 4, 5]));
    ring.world.replace_disk(3, Rows::new());
    ring.world.crash(2);
    (2..4).for_each(|m| ring.world.start(m));
    ring.world.offer_seed(3, 0);
    ring.run_for(15 * SECOND)?;
    ring.world.leave(3);
    ring.run_for(120 * SECOND)?;
    stay_until_recovered(&mut ring, 3)
}

#[test]
fn a_newcomer_outwaits_a_long_cut_that_hides_the_seal_that_names_it() -> Checked {
    for delay in (0..200).step_by(10) {
        let (mut ring, bystander, newcomer) = join_beside_a_full_node(1, delay)?;
        ring.world.cuts.push(Cut::Apart(vec![newcomer, bystander]));
        ring.world.leave(newcomer);
        ring.run_for(20 * MS)?;
        (0..3).for_each(|m| ring.world.crash(m));
        (0..3).for_each(|m| ring.world.start(m));
        ring.run_for(60 * SECOND)?;
        ring.finish()?;
    }
    Ok(())
}

#[test]
fn a_lost_range_holds_back_only_the_leaves_near_it_and_only_until_it_is_recovered() -> Checked {
    let mut ring = Ring::formed(1, Settings::default(), 0..21)?;
    let key = ring.keys_of(1).next().unwrap();
    let lost = ring.range_at(1, &key).unwrap();
    (1..3).for_each(|m| ring.world.destroy(m));
    ring.run_for(10 * SECOND)?;
    [5, 17].into_iter().for_each(|m| ring.world.leave(m));
    ring.run_for(30 * SECOND)?;
    assert_eq!([5, 17].map(|m| ring.world.machines[m].fate), [Fate::Present, Fate::Left]);
    let before = ring.world.machines[20].id();
    for span in Span::of_arc(before, lost.end) {
        assert!(ring.recover(0, span)?);
    }
    ring.finish()
}

#[test]
fn a_leave_is_refused_only_if_too_few_hosts_would_stay() -> Checked {
    let mut ring = Ring::formed(1, Settings::default(), [0, 1, 2, 2])?;
    for m in 0..4 {
        ring.world.leave(m);
        ring.run_for(10 * SECOND)?;
    }
    assert_eq!(ring.world.select(|machine| machine.is_staying()), [0, 1, 3]);
    ring.finish()
}

#[test]
fn a_wiped_node_that_has_moved_and_reaches_nobody_refuses_to_leave() -> Checked {
    let mut ring = Ring::formed(1, Settings::default(), 0..5)?;
    wipe_and_move_beside_a_restart(&mut ring);
    ring.world.cuts.push(Cut::Apart(vec![1]));
    ring.world.leave(1);
    ring.run_for(30 * SECOND)?;
    assert!(ring.world.machines[1].is_staying());
    ring.refuse_until_recovered()?;
    ring.finish()
}

#[test]
fn a_starved_node_whose_offer_of_a_seat_was_never_taken_up_leaves_in_time() -> Checked {
    let mut ring = Ring::formed(1, Settings { latency: Latency::Wan, ..Settings::default() }, 0..4)?;
    ring.world.snare(0..4, is!(Orderer(Volunteer(..))));
    let newcomer = ring.join();
    ring.run_for(3 * SECOND)?;
    ring.world.leave(newcomer);
    // Its clock slows to a crawl, and takes a while to recover.
    for _ in 0..20 {
        ring.world.pause(newcomer);
        ring.run_for(300 * MS)?;
        ring.world.resume(newcomer);
    }
    assert!(!ring.world.lift_snares().is_empty());
    ring.finish()
}

#[test]
fn a_leaver_asks_the_ranges_before_it_all_at_once() -> Checked {
    let latency = Latency::Flat(200 * MS);
    let mut ring = Ring::formed(
        1,
        Settings { replicas: 7, table_capacity: 100, latency, ..Settings::default() },
        0..20,
    )?;
    ring.run_for(20 * SECOND)?;
    ring.world.leave(0);
    ring.wait(|ring| ring.world.machines[0].status().unwrap().ranges.is_empty())?;
    let unseated_at = ring.world.now;
    ring.wait(|ring| !ring.world.machines[0].is_running())?;
    // It lingers for 4 s. One range after another would take as long again.
    assert!(ring.world.now - unseated_at < 6 * SECOND, "{} µs", ring.world.now - unseated_at);
    ring.finish()
}

#[test]
fn a_leaver_that_missed_the_end_of_its_seats_does_not_wait_for_the_beat_of_a_range_at_rest() -> Checked {
    for seed in 0..10 {
        let mut ring = Ring::formed(seed, Settings::default(), 0..5)?;
        ring.run_for(20 * SECOND)?;
        ring.world.snare([1], is!(Election(Beat { settled: true, .. })));
        let beats = ring.await_snared(1)?;
        ring.world.deliver(beats);
        ring.world.snare([1], is!(Election(Beat { .. } | Announce { .. }) | Member(_)));
        ring.world.leave(1);
        ring.run_for(4 * SECOND)?;
        ring.world.lift_snares();
        ring.run_for(12 * SECOND)?;
        let ranges = ring.world.machines[1].status().map_or(0, |status| status.ranges.len());
        assert_eq!(ranges, 0, "seed {seed}");
        ring.finish()?;
    }
    Ok(())
}

#[test]
fn of_leaves_that_begin_at_once_only_as_many_go_on_as_the_ring_can_spare() -> Checked {
    for (hosts, leavers) in [(4, &[0, 2][..]), (5, &[0, 1, 3]), (4, &[0, 1, 2, 3])] {
        let mut ring = Ring::formed(1, Settings::default(), 0..hosts)?;
        ring.fill(100)?;
        leavers.iter().for_each(|&m| ring.world.leave(m));
        assert!(leavers.iter().all(|&m| ring.world.machines[m].is_leaving()));
        ring.run_for(60 * SECOND)?;
        assert_eq!(ring.world.select(|machine| machine.fate == Fate::Left), leavers[..hosts - 3]);
        ring.finish()?;
    }
    Ok(())
}

#[test]
fn a_leaver_that_holds_nothing_any_more_stays_for_a_lower_one() -> Checked {
    let mut overlaps = 0;
    for (seed, gap) in (0..12).flat_map(|seed| [30, 60, 90].map(|gap| (seed, gap))) {
        let settings = Settings { replicas: 7, latency: Latency::Wan, ..Settings::default() };
        let mut ring = Ring::formed(seed, settings, 0..4)?;
        ring.world.leave(2);
        ring.run_for(gap * MS)?;
        ring.world.leave(0);
        overlaps += usize::from(ring.world.machines[0].is_leaving());
        ring.run_for(60 * SECOND)?;
        assert!(ring.world.select(|machine| machine.is_leaving()).is_empty(), "seed {seed}, {gap} ms");
        assert_eq!(ring.world.select(|machine| machine.fate == Fate::Left).len(), 1);
    }
    assert!(overlaps > 0);
    Ok(())
}

#[test]
fn a_leave_is_refused_if_its_ranges_would_need_a_full_node() -> Checked {
    for (replicas, fate) in [(3, Fate::Present), (7, Fate::Left)] {
        let mut ring = Ring::formed(1, Settings { replicas, ..Settings::default() }, 0..4)?;
        (0..3).for_each(|m| ring.world.set_intake(m, Intake::Full));
        ring.run_for(3 * SECOND)?;
        ring.world.leave(3);
        ring.run_for(30 * SECOND)?;
        assert_eq!((ring.world.machines[3].fate, ring.world.machines[3].is_leaving()), (fate, false));
    }
    Ok(())
}
