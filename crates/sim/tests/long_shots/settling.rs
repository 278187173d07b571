//! Every range must come to rest on its rightful holders.

use ringkeep_core::{Id, Intake, Request, Span, Tuning};
use ringkeep_sim::{Checked, Cut, Latency, Line, MS, Ring, SECOND, Settings, is};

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
fn a_newcomer_that_never_gets_its_roster_sets_off_no_storm_of_beats() -> Checked {
    let mut ring = Ring::formed(1, Settings { latency: Latency::Flat(100), ..Settings::default() }, 0..3)?;
    let newcomer = ring.join();
    ring.world.snare([newcomer], is!(Member(Installed { .. })));
    let before = ring.world.totals().packets;
    ring.run_for(5 * SECOND)?;
    assert!(ring.world.totals().packets - before < 5_000);
    assert!(!ring.world.lift_snares().is_empty());
    ring.finish()
}

#[test]
fn salvaged_records_are_cleared_away_even_if_the_first_seat_comes_late() -> Checked {
    let mut ring = Ring::formed(1, Settings::default(), 0..6)?;
    ring.fill(60)?;
    let salvaged = ring.world.machines[3].disk.salvage();
    ring.world.cuts.push(Cut::Apart(vec![3]));
    ring.world.replace_disk(3, salvaged);
    ring.world.start(3);
    // The newcomer takes over one of the ranges that the records are from.
    ring.join_at(ring.world.machines[3].id().previous(), 6);
    ring.run_for(40 * SECOND)?;
    ring.finish()
}

#[test]
fn a_range_does_not_wait_for_the_reboot_of_a_node_that_joins_have_put_out_of_its_reach() -> Checked {
    for seed in 0..4 {
        let settings = Settings { replicas: 7, zones: 2, table_capacity: 8, ..Settings::default() };
        let mut ring = Ring::formed(seed, settings, 0..19)?;
        ring.run_for(20 * SECOND)?;
        // The later joins crowd it out of machine 2's table, which then never shows that it is back.
        for host in (20..36).step_by(2) {
            ring.join_at(Id(ring.world.machines[2].id().0 + ((host as u128) << 116)), host);
            ring.run_for(500 * MS)?;
            if host == 20 {
                ring.world.shut_down(0);
            }
        }
        ring.finish()?;
    }
    Ok(())
}

#[test]
fn a_late_beat_does_not_unsettle_a_range() -> Checked {
    let mut ring = Ring::formed(1, Settings::default(), 0..5)?;
    let key = ring.keys_of(1).next().unwrap();
    let end = ring.world.machines[1].id();
    ring.world.snare([2], is!(Election(Beat { settled: false, order, .. }) if order.span.last == end));
    ring.world.crash(3);
    ring.world.start(3);
    ring.run_for(10 * SECOND)?;
    let late = ring.await_snared(2)?;
    ring.world.deliver(late);
    ring.run_for(100 * MS)?;
    assert!(ring.range_at(2, &key).unwrap().settled);
    ring.finish()
}

/// Each scan begins a round of beats as soon as the last has a quorum.
#[test]
fn a_far_member_whose_answers_are_all_to_earlier_rounds_is_not_taken_for_silent() -> Checked {
    let mut ring = Ring::formed(1, Settings::default(), 0..5)?;
    let key = ring.keys_of(1).next().unwrap();
    ring.world.set_line(3, Line::Bloated(100 * MS));
    ring.run_for(10 * SECOND)?;
    let (span, end) = (Span::point(Id::of_key(key.as_bytes())), ring.world.now + 3 * SECOND);
    while ring.world.now < end {
        let scan = Request::Scan { span, limit: 1, keys_only: true, filter: Default::default() };
        assert!(ring.ask(1, scan)?.is_ok());
        assert!(ring.range_at(2, &key).unwrap().settled);
    }
    ring.finish()
}

#[test]
fn a_newcomer_that_was_passed_over_for_its_silence_is_seated_soon_after_it_answers() -> Checked {
    let mut ring = Ring::formed(1, Settings::default(), 0..5)?;
    let key = ring.keys_of(1).next().unwrap();
    let newcomer = ring.join_at(ring.world.machines[2].id().previous(), 5);
    ring.world.snare([newcomer], is!(Member(Invite)));
    ring.run_for(7 * SECOND)?;
    ring.world.lift_snares();
    ring.run_for(4 * SECOND)?;
    assert!(ring.range_at(newcomer, &key).is_some());
    ring.finish()
}

#[test]
fn a_range_that_waits_for_a_reboot_after_an_outage_is_settled_meanwhile() -> Checked {
    for seed in 0..12 {
        let tuning = Tuning { outage_nodes_min: 1, ..Tuning::default() };
        let settings = Settings {
            replicas: 7,
            wrong_position_percent: 30,
            table_capacity: 100,
            tuning,
            ..Settings::default()
        };
        let mut ring = Ring::formed(seed, settings, 0..12)?;
        ring.run_for(8 * SECOND)?;
        ring.world.crash(6);
        ring.world.shut_down(2);
        ring.run_for(SECOND)?;
        ring.world.destroy(2);
        ring.run_for(10 * SECOND)?;
        ring.finish()?;
    }
    Ok(())
}

#[test]
fn a_beat_that_is_long_delayed_does_not_keep_a_former_member_waiting() -> Checked {
    let mut ring = Ring::formed(1, Settings::default(), 0..5)?;
    let (key, end) = (ring.keys_of(1).next().unwrap(), ring.world.machines[1].id());
    ring.run_for(20 * SECOND)?;
    ring.world.snare([3], is!(Election(Beat { order, .. }) if order.span.last == end));
    let late = ring.await_snared(3)?;
    // Machine 3 hears nothing of the roster that leaves it out.
    ring.world.screen([3], is!(Member(Sweep(_) | Installed { .. }) | Election(Beat { .. })));
    ring.join_at(ring.world.machines[3].id().previous(), 5);
    ring.run_for(5 * SECOND)?;
    ring.world.lift_snares();
    ring.world.deliver(late);
    ring.run_for(16 * SECOND)?;
    assert!(ring.range_at(3, &key).is_none());
    ring.finish()
}
