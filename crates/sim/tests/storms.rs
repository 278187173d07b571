//! Many nodes join or restart at once, and the few that hold the records must not be given work for each.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use ringkeep_core::wire::{TimeCheck, ToTransfer};
use ringkeep_core::{Intake, Message, OverlayMessage};
use ringkeep_sim::luck::assert_every_seed;
use ringkeep_sim::{Checked, Latency, MS, Ring, SECOND, Settings, is};

/// A ring of three, and a fourth node that holds nothing. No question about a range reaches the three.
fn ring_with_a_seatless_node() -> Checked<(Ring, usize)> {
    let mut ring = Ring::formed(0, Settings::default(), 0..3)?;
    let newcomer = ring.join();
    ring.world.set_intake(newcomer, Intake::Full);
    ring.world.screen(0..3, is!(Member(Read(_))));
    Ok((ring, newcomer))
}

#[test]
fn a_newcomer_that_waits_for_a_seat_does_not_ask_about_earlier_runs() -> Checked {
    let (mut ring, _) = ring_with_a_seatless_node()?;
    ring.run_for(20 * SECOND)?;
    assert_eq!(ring.world.lift_snares().len(), 0);
    ring.finish()
}

#[test]
fn a_restarted_node_asks_ever_more_rarely_whether_it_has_a_seat() -> Checked {
    let (mut ring, newcomer) = ring_with_a_seatless_node()?;
    ring.run_for(2 * SECOND)?;
    ring.world.crash(newcomer);
    ring.world.start(newcomer);
    ring.world.set_intake(newcomer, Intake::Full);
    ring.introduce(newcomer);
    let mut questions_in = |seconds| {
        ring.run_for(seconds * SECOND)?;
        let count = ring.world.lift_snares().len();
        ring.world.screen(0..3, is!(Member(Read(_))));
        Checked::Ok(count)
    };
    let (at_first, _, later) = (questions_in(10)?, questions_in(20)?, questions_in(16)?);
    assert!(
        0 < later && later < at_first / 2,
        "{at_first} questions in the first 10 s, and {later} in 16 s later"
    );
    ring.world.lift_snares();
    ring.finish()
}

const JOINS: usize = 150;

#[test]
fn ranges_that_wait_to_be_handed_over_stay_few_and_are_found() -> Checked {
    let waiting = ranges_waiting_in_a_burst(Settings::default())?;
    assert!(waiting < JOINS / 3, "{waiting} ranges wait");
    Ok(())
}

/// Earlier releases look for a key only near its successor.
#[test]
fn until_the_switch_a_range_is_split_for_each_newcomer() -> Checked {
    let waiting = ranges_waiting_in_a_burst(Settings { switch_0_5_1_from: None, ..Settings::default() })?;
    assert!(waiting > JOINS / 2, "{waiting} ranges wait");
    Ok(())
}

fn ranges_waiting_in_a_burst(settings: Settings) -> Checked<usize> {
    let mut ring = Ring::formed(0, Settings { table_capacity: 1000, ..settings }, 0..3)?;
    ring.fill(30)?;
    let hold_copies_back = |ring: &mut Ring| ring.world.snare(3..3 + JOINS, is!(Transfer(Fill(_))));
    hold_copies_back(&mut ring);
    for _ in 0..JOINS {
        ring.join();
        ring.run_for(20 * MS)?;
    }
    ring.run_for(10 * SECOND)?;
    ring.world.lift_snares();
    hold_copies_back(&mut ring);

    let mut requests = Vec::new();
    for (key, entry) in (0..30).map(|n| format!("k{n}")).zip((3..).step_by(5)) {
        requests.extend([ring.begin_get(entry, &key), ring.begin_write(entry + 1, &key, true)]);
    }
    assert_eq!(ring.wait_for(&requests)?.into_iter().find_map(Result::err), None);
    ring.run_for(2 * SECOND)?;
    let span_of = |message: &Message| match message {
        Message::Transfer(ToTransfer::Fill(fill)) => fill.route.span.first,
        other => panic!("{other:?}"),
    };
    let waiting = BTreeSet::from_iter(ring.world.lift_snares().iter().map(|it| span_of(it.message())));
    ring.finish()?;
    Ok(waiting.len())
}

#[test]
fn after_a_power_cut_no_member_is_told_the_time_unasked() -> Checked {
    const NODES: usize = 40;
    let mut ring = Ring::formed(0, Settings { table_capacity: 1000, ..Settings::default() }, 0..NODES)?;
    (0..NODES).for_each(|m| ring.world.crash(m));
    ring.run_for(SECOND)?;
    let counts = Arc::new([AtomicUsize::new(0), AtomicUsize::new(0)]);
    let counted = counts.clone();
    ring.world.screen(0..NODES, move |message| {
        if let Message::Time(check) = message {
            counted[usize::from(matches!(check, TimeCheck::Tell { .. }))].fetch_add(1, Ordering::Relaxed);
        }
        false
    });
    (0..NODES).for_each(|m| ring.world.start(m));
    ring.run_for(10 * SECOND)?;
    let [questions, tellings] = counts.each_ref().map(|count| count.load(Ordering::Relaxed));
    // An heir that refuses a range tells the time too.
    assert!(0 < tellings && tellings < questions + NODES, "{questions} questions, {tellings} tellings");
    ring.world.lift_snares();
    ring.finish()
}

/// Tables are rebuilt from each other's scraps, and a node may say that it is ready before its own is whole.
#[test]
#[should_panic(expected = "misses its figures")]
#[ignore = "slow"]
fn known_issue_a_ready_node_refuses_writes_after_a_power_cut() {
    const NODES: usize = 100;
    assert_every_seed(8, |seed| {
        let lines = Settings { latency: Latency::Wan, uplink_mbit_s: Some(1.0), ..Settings::default() };
        let mut ring = Ring::formed(seed, Settings { replicas: 7, table_capacity: 1000, ..lines }, 0..NODES)?;
        (0..NODES).for_each(|m| ring.world.crash(m));
        ring.run_for(3 * SECOND)?;
        let mut puts = Vec::new();
        for turn in 0..20 * NODES {
            let m = turn % NODES;
            if turn < NODES {
                ring.world.start(m);
            } else if ring.world.machines[m].is_ready() {
                let put = ring.begin_write(m, &format!("k{turn}"), true);
                ring.watch(put);
                puts.push(put);
            }
            ring.run_for(10 * MS)?;
        }
        Ok(ring.wait_for(&puts)?.iter().all(Result::is_ok))
    });
}

/// Its peers' full lines drop their answers. After 15 s it would go on with half a table, and refuse writes.
#[test]
fn a_newcomer_whose_pulls_go_unanswered_keeps_asking_for_its_first_table() -> Checked {
    let settings = Settings { table_capacity: 1000, latency: Latency::Flat(400 * MS), ..Settings::default() };
    let mut ring = Ring::formed(0, settings, 0..5)?;
    let newcomer = ring.join();
    let mut answered_at = Vec::new();
    for _ in 0..150 {
        ring.world.screen([newcomer], is!(Overlay(OverlayMessage::Pulled(_))));
        ring.run_for(100 * MS)?;
        answered_at.extend(ring.world.lift_snares().first().map(|_| ring.world.now));
    }
    answered_at.push(ring.world.now);
    let longest_gap = answered_at.windows(2).map(|pair| pair[1] - pair[0]).max();
    assert!(longest_gap.is_some_and(|gap| gap < 2500 * MS), "{answered_at:?}");
    ring.finish()
}
