//! Bugs that took thousands of seeds to find, each told as a script that finds it at once.

use ringkeep_core::{Id, Intake, RangePhase, Request, Span, Table};
use ringkeep_sim::{Checked, Cut, Fate, Latency, MS, Ring, Rows, SECOND, Settings};

#[test]
fn three_pieces_of_one_range_do_not_chase_each_other_from_roster_to_roster() -> Checked {
    for seed in 0..30 {
        let settings = Settings {
            replicas: 7,
            latency: Latency::Flat(80 * MS),
            datagram_len: Some(1_200),
            ..Settings::default()
        };
        let mut ring = Ring::formed(seed, settings, 0..12)?;
        for m in 3..5 {
            ring.world.leave(m);
            ring.run_for(seed * 7 * MS)?;
        }
        ring.settle()?;
        ring.run_for(10 * SECOND)?;
        let changes = ring.world.totals().roster_changes;
        ring.run_for(5 * SECOND)?;
        assert_eq!(ring.world.totals().roster_changes, changes, "seed {seed}");
    }
    Ok(())
}

#[test]
fn a_node_that_restarts_with_a_low_incarnation_outranks_its_old_seats() -> Checked {
    let mut ring = Ring::formed(1, Settings::default(), 0..3)?;
    let key = ring.keys_of(1).next().unwrap();
    for intake in [Intake::Full, Intake::Open].repeat(10) {
        ring.world.set_intake(1, intake);
    }
    let addr = ring.world.new_address();
    ring.world.move_to(1, addr);
    ring.run_for(10 * SECOND)?;
    (0..3).for_each(|m| ring.world.crash(m));
    ring.world.start(1);
    let me = ring.world.machines[1].status().unwrap().me;
    let seats = ring.range_at(1, &key).unwrap().members;
    assert!(seats.iter().any(|seat| seat.id() == me.id() && seat.incarnation < me.incarnation));
    ring.finish()
}

#[test]
fn a_node_that_moves_loses_its_disk_and_leaves_at_once_is_first_found_by_its_rosters() -> Checked {
    let mut ring = Ring::formed(1, Settings::default(), 0..5)?;
    ring.fill(20)?;
    (1..3).for_each(|m| ring.world.crash(m));
    ring.world.start(2);
    ring.world.replace_disk(1, Rows::new());
    let addr = ring.world.new_address();
    ring.world.move_to(1, addr);
    ring.world.start(1);
    ring.world.leave(1);
    ring.run_for(SECOND)?;
    ring.world.offer_seed(1, 0);
    ring.finish()
}

#[test]
fn a_holder_that_slept_through_two_moves_is_told_by_a_successor_that_is_no_member() -> Checked {
    let mut ring = Ring::formed(1, Settings::default(), 0..9)?;
    let key = ring.keys_of(1).next().unwrap();
    ring.world.crash(3);
    (1..3).for_each(|m| ring.world.set_intake(m, Intake::Closed));
    ring.run_for(20 * SECOND)?;
    ring.world.start(3);
    ring.world.set_intake(3, Intake::Full);
    ring.run_for(20 * SECOND)?;
    assert!(ring.range_at(3, &key).is_none());
    (1..3).for_each(|m| ring.world.set_intake(m, Intake::Open));
    ring.finish()
}

#[test]
fn a_write_does_not_go_on_the_word_of_a_late_report_to_an_owner_that_has_left() -> Checked {
    for seed in 0..4 {
        let settings = Settings { latency: Latency::Flat(80 * MS), ..Settings::default() };
        let mut ring = Ring::formed(seed, settings, 0..20)?;
        let key = ring.keys_of(13).next().unwrap();
        // A recovery of a sound range only asks for routes, and ends with the last report still on its way.
        assert!(ring.ask(0, Request::Recover(Span::point(Id::of_key(key.as_bytes()))))?.is_ok());
        ring.world.pause(0);
        ring.world.leave(13);
        ring.run_for(30 * SECOND)?;
        ring.world.resume(0);
        ring.run_for(1_100 * MS)?;
        assert!(ring.put(0, &key)?.is_ok(), "seed {seed}");
    }
    Ok(())
}

#[test]
fn a_wiped_node_that_hears_of_its_seats_while_leaving_stays_until_they_are_handed_over() -> Checked {
    let mut ring = Ring::formed(1, Settings::default(), 0..5)?;
    ring.fill(20)?;
    ring.world.crash(2);
    ring.world.replace_disk(1, Rows::new());
    ring.world.start(1);
    ring.world.offer_seed(1, 0);
    ring.world.leave(1);
    ring.run_for(25 * SECOND)?;
    ring.finish()?;
    assert_eq!(ring.world.machines[1].fate, Fate::Left);
    Ok(())
}

#[test]
fn a_seat_that_reaches_a_node_as_it_goes_brings_it_back_on_the_ring() -> Checked {
    let mut ring = Ring::formed(1, Settings::default(), 0..5)?;
    ring.fill(20)?;
    ring.world.crash(2);
    ring.world.replace_disk(1, Rows::new());
    ring.world.cuts.push(Cut::Apart(vec![1]));
    ring.world.start(1);
    ring.world.offer_seed(1, 0);
    ring.world.leave(1);
    ring.run_for(21 * SECOND)?;
    ring.world.cuts.clear();
    ring.run_for(5 * SECOND)?;
    let addr = ring.world.new_address();
    ring.world.move_to(1, addr);
    ring.run_for(20 * SECOND)?;
    ring.finish()
}

#[test]
fn a_member_that_restarts_below_its_old_record_sets_off_no_storm_of_beats() -> Checked {
    for seed in 0..20 {
        let settings =
            Settings { replicas: 5, latency: Latency::Flat(100), sync: 100, ..Settings::default() };
        let mut ring = Ring::formed(seed, settings, 0..5)?;
        for intake in [Intake::Full, Intake::Open].repeat(10) {
            ring.world.set_intake(1, intake);
        }
        ring.run_for(SECOND)?;
        // Its answers take a detour, and so come after a quorum's.
        ring.world.cuts.push(Cut::Pair(1, 3));
        ring.run_for(6 * SECOND)?;
        ring.world.crash(1);
        let before = ring.world.totals().packets;
        ring.world.start(1);
        ring.run_for(5 * SECOND)?;
        let packets = ring.world.totals().packets - before;
        assert!(packets < 5_000, "seed {seed}: {packets}");
    }
    Ok(())
}

#[test]
fn an_owner_that_meets_its_copy_checks_its_claims_before_it_writes_again() -> Checked {
    for seed in 0..10 {
        let mut ring =
            Ring::formed(seed, Settings { latency: Latency::Flat(100), ..Settings::default() }, 0..3)?;
        let key = ring.keys_of(1).next().unwrap();
        ring.run_for(SECOND)?;
        let twin = ring.world.copy_folder(1);
        ring.world.cuts.push(Cut::Pair(1, twin));
        ring.world.start(twin);
        ring.run_for(200 * MS)?;
        ring.world.cuts.clear();
        while ring.world.machines[twin].is_running() {
            assert!(ring.world.now < 60 * SECOND);
            ring.run_for(MS)?;
        }
        assert!(ring.put(1, &key)?.is_ok(), "seed {seed}");
    }
    Ok(())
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
fn a_leaver_that_a_stuck_seal_holds_back_waits_on_the_ring() -> Checked {
    let mut held_back = 0;
    for delay in (0..200).step_by(10) {
        let mut ring = Ring::formed(1, Settings::default(), 0..3)?;
        let bystander = ring.join();
        ring.world.set_intake(bystander, Intake::Full);
        ring.run_for(5 * SECOND)?;
        let newcomer = ring.join();
        ring.run_for(delay * MS)?;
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
    ring.finish()
}

#[test]
fn a_reminder_follows_a_newcomer_that_has_moved_and_gone_off_the_ring() -> Checked {
    for delay in (100..160).step_by(2) {
        let mut ring = Ring::formed(delay, Settings::default(), 0..3)?;
        let bystander = ring.join();
        ring.world.set_intake(bystander, Intake::Full);
        ring.run_for(5 * SECOND)?;
        let newcomer = ring.join();
        ring.run_for(delay * MS)?;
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
fn records_that_a_recovery_passed_over_are_all_set_aside_a_few_at_a_time() -> Checked {
    let mut ring = Ring::formed(1, Settings { bucket_records_max: 2, ..Settings::default() }, 0..6)?;
    ring.fill(1_000)?;
    let key = ring.keys_of(1).next().unwrap();
    ring.world.cuts = vec![Cut::Apart(vec![1, 2])];
    ring.run_for(20 * SECOND)?;
    let lost = ring.range_at(3, &key).unwrap();
    assert_eq!(lost.phase, RangePhase::NoQuorum);
    ring.allow_loss();
    assert!(ring.ask(0, Request::Recover(Span::new(lost.start.next(), lost.end)))?.is_ok());
    ring.stop_faults();
    let set_aside = |ring: &Ring, m: usize| ring.world.machines[m].disk.ids(Table::SetAside).len() as u64;
    while set_aside(&ring, 1) == 0 {
        assert!(ring.world.now < 120 * SECOND);
        ring.run_for(100)?;
    }
    assert!(set_aside(&ring, 1) < lost.keys);
    ring.finish()?;
    assert_eq!(set_aside(&ring, 1), lost.keys);
    Ok(())
}

#[test]
fn a_recovery_finds_the_survivors_of_a_range_that_newcomers_have_since_divided() -> Checked {
    for seed in 0..5 {
        let mut ring = Ring::formed(seed, Settings { replicas: 5, ..Settings::default() }, 0..8)?;
        ring.fill(200)?;
        let key = ring.keys_of(1).next().unwrap();
        let range = ring.range_at(1, &key).unwrap();
        let before: Vec<String> = ring.keys_of(1).take(12).collect();
        ring.run_for(SECOND)?;
        (1..4).for_each(|m| ring.world.destroy(m));
        let step = range.start.distance_to(range.end) / 24;
        for n in 1..24 {
            ring.join_at(Id(range.start.0 + step * n), 8 + n as usize);
        }
        ring.run_for(15 * SECOND)?;
        assert!(ring.ask(0, Request::Recover(Span::new(range.start.next(), range.end)))?.is_ok());
        for key in before {
            assert!(ring.version(0, &key)?.is_some(), "seed {seed} lost {key}");
        }
    }
    Ok(())
}

#[test]
fn a_recovery_of_several_ranges_that_nobody_holds_ends_by_its_deadline() -> Checked {
    let mut ring = Ring::formed(1, Settings { replicas: 1, ..Settings::default() }, 0..4)?;
    let (start, end) = (ring.world.machines[0].id(), ring.world.machines[1].id());
    ring.world.destroy(1);
    for n in 1..6 {
        ring.join_at(Id(start.0 + start.distance_to(end) / 6 * n), 4 + n as usize);
    }
    ring.run_for(15 * SECOND)?;
    ring.allow_loss();
    assert!(ring.ask(0, Request::Recover(Span::new(start.next(), end)))?.is_ok());
    ring.finish()
}

#[test]
fn a_roll_call_does_not_count_a_member_that_answered_before_it_began() -> Checked {
    let mut ring = Ring::formed(1, Settings { replicas: 5, ..Settings::default() }, 0..8)?;
    let key = ring.keys_of(1).next().unwrap();
    (1..4).for_each(|m| ring.world.destroy(m));
    ring.run_for(10 * SECOND)?;
    ring.world.destroy(5);
    assert!(ring.ask(0, Request::Recover(Span::point(Id::of_key(key.as_bytes()))))?.is_ok());
    Ok(())
}

#[test]
fn a_node_that_slept_through_a_leave_does_not_write_on_the_word_of_its_table() -> Checked {
    let settings = Settings { latency: Latency::Flat(80 * MS), table_capacity: 100, ..Settings::default() };
    let mut ring = Ring::formed(1, settings, 0..20)?;
    let key = ring.keys_of(13).next().unwrap();
    ring.run_for(20 * SECOND)?;
    ring.world.pause(0);
    ring.run_for(10 * SECOND)?;
    ring.world.leave(13);
    ring.run_for(15 * SECOND)?;
    ring.world.resume(0);
    ring.run_for(1_100 * MS)?;
    assert!(ring.put(0, &key)?.is_ok());
    ring.finish()
}

#[test]
fn a_write_does_not_circle_between_a_former_owner_and_its_stale_route() -> Checked {
    for seed in 100..120 {
        let settings = Settings { replicas: 1, latency: Latency::Wan, ..Settings::default() };
        let mut ring = Ring::formed(seed, settings, 0..3)?;
        ring.start_clients(10);
        ring.forbid_failures(true);
        (1..3).for_each(|m| ring.world.leave(m));
        for _ in 0..6 {
            ring.join();
        }
        ring.run_for(10 * SECOND)?;
        ring.read_back()?;
    }
    Ok(())
}

#[test]
fn the_last_words_of_a_node_that_leaves_do_not_make_it_look_like_a_live_owner() -> Checked {
    let settings = Settings { latency: Latency::Flat(80 * MS), ..Settings::default() };
    let mut ring = Ring::formed(1, settings, 0..20)?;
    let key = ring.keys_of(13).next().unwrap();
    // As above, a late report names the old owner. So that it is heard too, it answers a question as it goes.
    assert!(ring.ask(0, Request::Recover(Span::point(Id::of_key(key.as_bytes()))))?.is_ok());
    ring.world.pause(0);
    ring.world.leave(13);
    while ring.world.machines[13].status().unwrap().predecessor.is_some() {
        ring.run_for(10 * MS)?;
    }
    ring.run_for(3_600 * MS)?;
    ring.world.resume(0);
    assert!(ring.ask(0, Request::Inspect(Some(ring.world.machines[13].contact)))?.is_ok());
    ring.run_for(500 * MS)?;
    assert_eq!(ring.world.machines[13].fate, Fate::Left);
    assert!(ring.put(0, &key)?.is_ok());
    Ok(())
}

#[test]
fn a_ruling_from_before_a_restart_does_not_stop_the_last_copy_of_a_node() -> Checked {
    for seed in 0..40 {
        let mut ring = Ring::formed(seed, Settings::default(), 0..3)?;
        let twin = ring.world.copy_folder(1);
        ring.world.noise.long_delay = 0.5;
        ring.world.start(twin);
        ring.run_for(500 * MS)?;
        ring.world.noise.long_delay = 0.0;
        ring.world.crash(1);
        ring.world.start(1);
        ring.run_for(21 * SECOND)?;
    }
    Ok(())
}

#[test]
fn a_report_that_nobody_awaits_teaches_no_route() -> Checked {
    for seed in 0..8 {
        let settings = Settings { latency: Latency::Flat(80 * MS), ..Settings::default() };
        let mut ring = Ring::formed(seed, settings, 0..20)?;
        let key = ring.keys_of(13).next().unwrap();
        assert!(ring.ask(0, Request::Recover(Span::point(Id::of_key(key.as_bytes()))))?.is_ok());
        ring.world.pause(0);
        ring.world.leave(13);
        ring.run_for(30 * SECOND)?;
        ring.world.resume(0);
        assert!(ring.put(0, &key)?.is_ok(), "seed {seed}");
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
    ring.finish()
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
