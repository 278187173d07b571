//! Gets of 1 MiB, over lines of given rates.

use std::time::Duration;

use crate::context::inflow::Inflow;
use crate::context::ring_clock::Waited;
use crate::serve::bench::{Bench, KEY, node, record, report};
use crate::serve::{Entry, Queued};
use crate::types::{Event, Failure, Record, Request, Ticket, Time, ms, secs};
use crate::wire::{Content, Message, Report, ToEntry, ToMember};

const MIB: usize = 1 << 20;
const STEP: Duration = ms(10);

struct Scene<'a> {
    /// In kB/s.
    downlink: usize,
    /// That of the nth source, so long after the request.
    uplink: &'a dyn Fn(usize, Duration) -> usize,
    /// Until the first report can get past the value.
    queue: Duration,
    /// What the request has spent of its 10 s before it reaches the core.
    waited: Duration,
}

const PLAIN: Scene =
    Scene { downlink: 200, uplink: &|_, _| 2000, queue: Duration::ZERO, waited: Duration::ZERO };

impl Scene<'_> {
    /// The answer, the second in which it came, and how many copies were sent.
    fn play(self) -> (Result<(), Failure>, u64, usize) {
        let (mut bench, mut entry) = (Bench::new(), Entry::default());
        let long = Record { value: vec![0; MIB].into(), ..record(1) };
        let report_of = |seat, tag, record| {
            let mut report = Report { tag, record, ..report(seat, 1) };
            let content = Content::Present { version: long.version, len: long.len() as u32 };
            report.state.iter_mut().for_each(|state| state.content = content);
            ToEntry::Report(report)
        };
        let (left, waited) =
            (secs(10) - self.waited, Waited { on_this_machine: self.waited, ..Waited::default() });
        let queued = Queued::new(&bench.cx, Ticket(1), Request::Get { key: KEY.into() }, waited, left, left);
        entry.start(&mut bench.env(), queued, false);
        entry.clients = 1;
        let (mut copies, mut reports) = (Vec::<(u8, u64, Inflow)>::new(), Vec::new());
        loop {
            let time = bench.cx.now - Time(0);
            bench.cx.uplink.inflows = Some(copies.iter().map(|it| it.2).collect());
            entry.handle_timer(&mut bench.env());
            entry.handle_tick(&mut bench.env());
            while entry.advance(&mut bench.env()) {}
            if let Some(Event::Answer(_, answer)) = bench.cx.events.pop_front() {
                return (answer.map(drop), time.as_secs(), copies.len());
            }
            for (seat, message) in bench.sent() {
                let Message::Member(ToMember::Read(read)) = message else { continue };
                if read.len_max as usize >= long.len() {
                    let (from, len) = (node(seat).id(), long.len() + 200);
                    let (arrived_len, best_rate, line_len, age, silence) = Default::default();
                    copies.push((
                        seat,
                        read.tag,
                        Inflow { from, len, arrived_len, best_rate, line_len, age, silence },
                    ));
                } else {
                    reports.push((seat, report_of(seat, read.tag, None)));
                }
            }
            bench.go_to(bench.cx.now + STEP);
            let offers = Vec::from_iter((0..copies.len()).map(|nth| (self.uplink)(nth, time)));
            let offered = offers.iter().sum::<usize>().max(1);
            let carried = offered.min(self.downlink) * STEP.as_millis() as usize;
            for ((seat, tag, copy), offer) in copies.iter_mut().zip(offers) {
                copy.arrived_len += carried * offer / offered;
                copy.best_rate =
                    copy.best_rate.max((1000 * offer * offered.min(self.downlink) / offered) as u64);
                (copy.line_len, copy.age) = (copy.line_len + carried as u64, copy.age + STEP);
                copy.silence = if offer == 0 { copy.silence + STEP } else { Duration::ZERO };
                if copy.arrived_len >= copy.len {
                    reports.push((*seat, report_of(*seat, *tag, Some(long.clone()))));
                }
            }
            if time >= self.queue {
                reports.drain(..).for_each(|(seat, it)| entry.handle(&mut bench.env(), &node(seat), it));
            }
        }
    }
}

#[test]
fn a_copy_that_will_be_in_time_is_the_only_one() {
    assert_eq!(PLAIN.play(), (Ok(()), 5, 1));
    assert_eq!(Scene { queue: secs(2), ..PLAIN }.play(), (Ok(()), 5, 1));
}

#[test]
fn a_source_that_dies_is_replaced_within_about_a_second() {
    let uplink = &|nth, time| if nth == 0 && time > ms(200) { 0 } else { 2000 };
    assert_eq!(Scene { downlink: 2000, uplink, ..PLAIN }.play(), (Ok(()), 1, 2));
}

#[test]
fn slow_sources_are_replaced_while_that_brings_more_speed() {
    let uplink = &|nth, _| if nth < 2 { 30 } else { 2000 };
    assert_eq!(Scene { downlink: 2000, uplink, ..PLAIN }.play(), (Ok(()), 2, 3));
}

#[test]
fn one_slow_source_fails_no_get_however_nearly_it_is_in_time() {
    for rate in 80..130 {
        // It loses a twentieth of each second.
        let slow = |time: Duration| if time.subsec_millis() < 950 { rate } else { 0 };
        let uplink = &|nth, time| if nth == 0 { slow(time) } else { 200 };
        assert_eq!(Scene { downlink: 2000, uplink, ..PLAIN }.play().0, Ok(()), "{rate} kB/s");
    }
}

#[test]
fn a_second_source_that_is_slower_still_is_no_sign_of_a_full_line() {
    for second in [5, 20, 40] {
        let uplink = &|nth, _| [80, second, 2000].get(nth).copied().unwrap_or(0);
        assert_eq!(Scene { downlink: 2000, uplink, ..PLAIN }.play(), (Ok(()), 2, 3), "{second} kB/s");
    }
}

#[test]
fn slow_lines_are_named_once_enough_holders_have_sent() {
    assert_eq!(Scene { uplink: &|_, _| 10, ..PLAIN }.play(), (Err(Failure::SlowLine), 9, 4));
}

#[test]
fn a_line_is_not_blamed_while_only_one_source_has_sent() {
    let uplink = &|nth, _| if nth == 0 { 80 } else { 0 };
    assert_eq!(Scene { downlink: 2000, uplink, ..PLAIN }.play().0, Err(Failure::Unavailable));
}

#[test]
fn a_slow_line_is_served_or_named_and_never_told_to_try_again() {
    for downlink in 80..130 {
        let answer = Scene { downlink, ..PLAIN }.play().0;
        assert!(
            answer.is_ok() || answer == Err(Failure::SlowLine) && downlink < 118,
            "{downlink} kB/s: {answer:?}"
        );
    }
}

#[test]
fn a_line_that_is_too_slow_is_named_before_the_ports_timer_rings() {
    assert_eq!(Scene { downlink: 80, ..PLAIN }.play(), (Err(Failure::SlowLine), 9, 2));
}

#[test]
fn a_line_is_not_blamed_for_dead_sources_or_for_a_late_start() {
    let uplink = &|_, time| if time > secs(2) { 0 } else { 80 };
    assert_eq!(Scene { uplink, ..PLAIN }.play().0, Err(Failure::Unavailable));
    assert_eq!(Scene { waited: secs(7), ..PLAIN }.play().0, Err(Failure::Unavailable));
}
