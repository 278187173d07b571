//! A get's transitions.

use super::digs::Digs;
use super::get::{Get, State, Step};
use super::room::RECORD_LEN_MAX;
use super::{Progress, Reads};
use crate::serve::agenda::Timed;
use crate::serve::bench::{Bench, TAG, key, node, record, report};
use crate::types::{Boot, Id, Record, Sender, Time, ms};
use crate::wire::{Content, Grant, Message, NextRoster, Read, Report, SealedState, ToMember};

fn read(tag: u64) -> Read {
    Read::of_route(tag, key(), false)
}

fn begin(cached: Option<Record>) -> (Bench, Get) {
    let mut bench = Bench::new();
    let get = Get::begin(&mut bench.env(), read(TAG), cached, Some(RECORD_LEN_MAX));
    (bench, get)
}

/// Gives the get these seats' reports of one write, and returns what the last leads to.
fn hear(bench: &mut Bench, get: &mut Get, seats: &[u8], seq: u64) -> Step {
    let steps = seats.iter().map(|&seat| get.handle_report(&mut bench.env(), &node(seat), report(seat, seq)));
    steps.fold(Step::Waiting, |earlier, step| {
        assert_eq!(earlier, Step::Waiting);
        step
    })
}

fn time_out(bench: &mut Bench, get: &mut Get) -> Step {
    bench.go_to(get.wake_at());
    get.handle_timer(&mut bench.env(), false, &mut Digs::default())
}

/// Who has been sent a read, and whether for the record however long it is.
fn reads(bench: &mut Bench) -> Vec<(u8, bool)> {
    let read = |(to, message)| match message {
        Message::Member(ToMember::Read(read)) => Some((to, read.len_max == u32::MAX)),
        _ => None,
    };
    bench.sent().into_iter().filter_map(read).collect()
}

#[test]
fn a_quorum_that_agrees_ends_the_get() {
    let (mut bench, mut get) = begin(Some(record(1)));
    assert!(matches!(get.state, State::Asking(_)) && reads(&mut bench).len() == 7);
    assert_eq!(hear(&mut bench, &mut get, &[0, 1, 1, 2, 3], 1), Step::Done(Some(record(1))));
}

#[test]
fn a_proven_record_that_nobody_sent_is_fetched_from_a_holder() {
    let (mut bench, mut get) = begin(Some(record(1)));
    let (source, _) = reads(&mut bench).into_iter().find(|(_, is_source)| *is_source).unwrap();
    let holders: Vec<u8> = (0..7).filter(|seat| *seat != source).take(4).collect();
    hear(&mut bench, &mut get, &[source], 1);
    assert_eq!(hear(&mut bench, &mut get, &holders, 2), Step::Waiting);
    let (holder, _) = reads(&mut bench).into_iter().find(|(_, is_source)| *is_source).unwrap();
    assert!(holders.contains(&holder) && matches!(get.state, State::Fetching { .. }));
    let with_bytes = Report { record: Some(record(2)), ..report(holder, 2) };
    assert_eq!(get.handle_report(&mut bench.env(), &node(holder), with_bytes), Step::Done(Some(record(2))));
}

#[test]
fn a_restarted_member_lends_its_earlier_vote_to_no_later_report() {
    let (mut bench, mut get) = begin(Some(record(1)));
    hear(&mut bench, &mut get, &[0], 2);
    let mut of_old_disk = report(0, 1);
    of_old_disk.state.as_mut().unwrap().vote.fresh = false;
    get.handle_report(&mut bench.env(), &Sender { boot: Boot(5), ..node(0) }, of_old_disk);
    assert_eq!(hear(&mut bench, &mut get, &[1, 2, 3], 1), Step::Waiting);
}

#[test]
fn a_disagreement_that_outlasts_two_retries_goes_to_the_orderer_once() {
    let (mut bench, mut get) = begin(Some(record(1)));
    hear(&mut bench, &mut get, &[0, 1], 1);
    hear(&mut bench, &mut get, &[2, 3], 2);
    let steps: Vec<Step> = (0..6).map(|_| time_out(&mut bench, &mut get)).collect();
    assert_eq!(steps.iter().filter(|step| **step == Step::NeedsOrderer).count(), 1);
    assert_eq!((&steps[0], get.state), (&Step::Waiting, State::Retrying));
    assert!(bench.sent().iter().any(|(_, message)| matches!(message, Message::Relay { .. })));
}

#[test]
fn a_node_whose_gets_all_fail_soon_stops_relaying_them() {
    let (mut bench, mut gets) = (Bench::new(), Reads::default());
    for tag in 0..500 {
        gets.begin(&mut bench.env(), Read::of_route(tag, Id(tag.into()), false), None);
        gets.handle_report(&mut bench.env(), &node(0), Report { tag, ..report(0, 1) });
    }
    while bench.cx.now < Time(0) + ms(10_000) {
        bench.go_to(gets.next_timer());
        gets.handle_timer(&mut bench.env());
    }
    let relayed = bench.sent().iter().filter(|(_, message)| matches!(message, Message::Relay { .. })).count();
    assert!((1..100 * 6).contains(&relayed), "{relayed}");
}

#[test]
fn sealed_members_are_not_asked_again_in_haste_nor_looked_up() {
    let (mut bench, mut get) = begin(None);
    bench.sent();
    let hear_seals = |bench: &mut Bench, get: &mut Get| {
        for seat in 0..7 {
            get.handle_report(
                &mut bench.env(),
                &node(seat),
                Report { sealed: Some(1), ..Report::empty(TAG, None) },
            );
        }
    };
    hear_seals(&mut bench, &mut get);
    assert_eq!(bench.sent(), []);
    for _ in 0..2 {
        time_out(&mut bench, &mut get);
        hear_seals(&mut bench, &mut get);
    }
    assert_eq!((reads(&mut bench).len(), bench.cx.counters.finger_lookups), (14, 0));
}

#[test]
fn a_member_is_asked_no_more_often_than_it_grants_and_the_others_stand_in() {
    let (mut bench, mut gets) = (Bench::new(), Reads::default());
    let mut asked = [0; 7];
    for tag in 0..100 {
        bench.go_to(Time(0) + ms(20 * tag));
        gets.begin(&mut bench.env(), read(tag), Some(record(1)));
        for (seat, _) in reads(&mut bench) {
            asked[usize::from(seat)] += 1;
            let grant = Some(Grant { gap_ms: if seat == 0 { 200 } else { 20 }, direct: 0 });
            gets.handle_report(&mut bench.env(), &node(seat), Report { tag, grant, ..report(seat, 1) });
        }
        assert_eq!(gets.poll(&mut bench.env()), Some((tag, Progress::Done(Some(record(1))))));
    }
    assert!((2..=15).contains(&asked[0]) && asked[1] == 100, "{asked:?}");
}

#[test]
fn of_a_keys_stalled_gets_only_the_oldest_and_the_newest_ask_again() {
    let (mut bench, mut gets) = (Bench::new(), Reads::default());
    (0..20).for_each(|tag| gets.begin(&mut bench.env(), read(tag), None));
    bench.sent();
    bench.go_to(gets.next_timer());
    gets.handle_timer(&mut bench.env());
    assert_eq!(reads(&mut bench).len(), 2 * 7);
}

/// Seat 0 is the nearest, and seats 4 and up are plainly farther than a quorum.
fn begin_with_distances() -> (Bench, Get) {
    let mut bench = Bench::new();
    for (seat, round_trip) in (0..).zip([20, 30, 50, 100, 150, 200, 300]) {
        bench.cx.links.note_round_trip(node(seat).id(), ms(round_trip));
    }
    let get = Get::begin(&mut bench.env(), read(TAG), None, Some(RECORD_LEN_MAX));
    assert_eq!(reads(&mut bench), [(0, true), (1, false), (2, false), (3, false), (4, false)]);
    (bench, get)
}

#[test]
fn a_late_source_is_replaced_before_the_quorum_has_answered() {
    let (mut bench, mut get) = begin_with_distances();
    hear(&mut bench, &mut get, &[1], 1);
    time_out(&mut bench, &mut get);
    assert!(bench.cx.now < Time(0) + ms(50));
    assert_eq!(reads(&mut bench), [(1, false), (5, false)]);
    get.handle_report(&mut bench.env(), &node(1), Report { record: Some(record(1)), ..report(1, 1) });
    assert_eq!(hear(&mut bench, &mut get, &[2, 3, 4], 1), Step::Done(Some(record(1))));
}

#[test]
fn the_first_disagreement_brings_in_the_far_members() {
    let (mut bench, mut get) = begin_with_distances();
    get.handle_report(&mut bench.env(), &node(0), Report { record: Some(record(1)), ..report(0, 1) });
    assert_eq!(reads(&mut bench), []);
    hear(&mut bench, &mut get, &[1], 2);
    assert_eq!(reads(&mut bench), [(5, false), (6, false)]);
}

#[test]
fn a_get_counts_a_later_gets_reports_and_never_an_earlier_ones() {
    for (answered, done) in [(TAG, vec![TAG]), (TAG + 1, vec![TAG, TAG + 1])] {
        let (mut bench, mut gets) = (Bench::new(), Reads::default());
        for tag in [TAG, TAG + 1] {
            gets.begin(&mut bench.env(), read(tag), Some(record(1)));
        }
        for seat in 0..4 {
            gets.handle_report(&mut bench.env(), &node(seat), Report { tag: answered, ..report(seat, 1) });
        }
        let answer = |tag| (tag, Progress::Done(Some(record(1))));
        assert_eq!(
            std::iter::from_fn(|| gets.poll(&mut bench.env())).collect::<Vec<_>>(),
            done.into_iter().map(answer).collect::<Vec<_>>()
        );
    }
}

#[test]
fn a_get_without_a_quorum_turns_to_relays_ever_more_seldom() {
    let (mut bench, mut get) = begin(Some(record(1)));
    hear(&mut bench, &mut get, &[0, 1, 2], 1);
    let mut relayed_at = Vec::new();
    while bench.cx.now < Time(0) + ms(10_000) {
        time_out(&mut bench, &mut get);
        let has_relayed = bench.sent().iter().any(|(_, message)| matches!(message, Message::Relay { .. }));
        relayed_at.extend(has_relayed.then_some((bench.cx.now - Time(0)).as_secs()));
    }
    assert!((1..=2).contains(&relayed_at.iter().filter(|second| **second >= 3).count()), "{relayed_at:?}");
}

#[test]
fn long_records_are_asked_for_no_faster_than_the_driver_passes_them_on() {
    let (mut bench, mut gets, mut done) = (Bench::new(), Reads::default(), 0);
    let long = Record { value: vec![0; 1 << 20].into(), ..record(1) };
    let content = Content::Present { version: long.version, len: long.len() as u32 };
    for tag in 0..100 {
        gets.begin(&mut bench.env(), Read::of_route(tag, Id(tag.into()), false), None);
    }
    for round in 0..30 {
        let is_driver_stuck = round < 10;
        bench.cx.undelivered_len = if is_driver_stuck { done << 20 } else { 0 };
        let mut sent = 0;
        for (seat, message) in bench.sent() {
            let Message::Member(ToMember::Read(read)) = message else { continue };
            let mut report = Report { tag: read.tag, ..report(seat, 1) };
            report.state.iter_mut().for_each(|state| state.content = content);
            report.record = Some(long.clone()).filter(|long| long.len() <= read.len_max as usize);
            sent += usize::from(report.record.is_some());
            gets.handle_report(&mut bench.env(), &node(seat), report);
        }
        bench.go_to(Time(0) + ms(round + 1));
        done += std::iter::from_fn(|| gets.poll(&mut bench.env())).count();
        assert!(sent <= 24 && (!is_driver_stuck || done <= 48), "round {round}: {sent} sent, {done} done");
    }
    assert_eq!(done, 100);
}

#[test]
fn a_proven_get_waits_for_its_bytes_and_never_goes_to_the_orderer() {
    let (mut bench, mut get) = begin(None);
    hear(&mut bench, &mut get, &[0, 1, 2, 3], 1);
    assert!((0..6).all(|_| time_out(&mut bench, &mut get) == Step::Waiting));
}

#[test]
fn sealed_members_prove_an_answer_only_as_a_majority_of_the_next_roster() {
    let (mut bench, mut get) = begin(Some(record(1)));
    hear(&mut bench, &mut get, &[0, 1], 1);
    let steps = [(2, 8), (3, 9), (4, 9), (5, 9)].map(|(seat, nonce)| {
        let next = NextRoster { nonce, size: 7, stays: 0b111_1110 };
        let sealed_state = report(seat, 1).state.map(|state| SealedState { state, next }.into());
        let report = Report { sealed: Some(1), sealed_state, ..Report::empty(TAG, None) };
        get.handle_report(&mut bench.env(), &node(seat), report)
    });
    assert_eq!(steps, [Step::Waiting, Step::Waiting, Step::Waiting, Step::Done(Some(record(1)))]);
}

#[test]
fn a_late_member_is_asked_again_only_once_a_quorum_needs_it() {
    for (prompt, repeats) in [(&[0, 1, 2, 3][..], 0), (&[0, 1, 2], 4)] {
        let (mut bench, mut get) = begin_with_distances();
        let mut asked = vec![0, 1, 2, 3, 4];
        for &seat in prompt {
            // The fourth has restarted, so they prove nothing.
            let mut report = Report { record: Some(record(1)), ..report(seat, 1) };
            report.state.as_mut().unwrap().vote.fresh = seat < 3;
            get.handle_report(&mut bench.env(), &node(seat), report);
        }
        while get.wake_at() < get.timeout_at {
            time_out(&mut bench, &mut get);
        }
        asked.extend(reads(&mut bench).into_iter().map(|(seat, _)| seat));
        assert_eq!(asked.len(), 7 + repeats, "{asked:?}");
    }
}

#[test]
fn in_an_upheaval_a_get_that_lacks_a_quorum_asks_less_and_still_finds_one() {
    let messages = |mut bench: Bench| {
        let (mut get, mut sent) = (Get::begin(&mut bench.env(), read(TAG), Some(record(1)), None), 0);
        loop {
            assert!(bench.cx.now < Time(0) + ms(9_500));
            bench.go_to(bench.cx.now + ms(100));
            let awake = if bench.cx.now < Time(0) + ms(7_000) { 3 } else { 4 };
            for (seat, message) in bench.sent() {
                sent += 1;
                let is_read = seat < awake && matches!(message, Message::Member(_));
                if is_read && hear(&mut bench, &mut get, &[seat], 1) != Step::Waiting {
                    return sent;
                }
            }
            time_out(&mut bench, &mut get);
        }
    };
    let (thrifty, usual) = (messages(Bench::in_upheaval()), messages(Bench::new()));
    assert!(4 * thrifty < 3 * usual, "{thrifty} against {usual}");
}
