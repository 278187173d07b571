//! A forwarded write's transitions.

use super::Forwards;
use crate::context::pace::RealTime;
use crate::context::uplink::{Outflow, Unsent, Way};
use crate::serve::bench::{Bench, KEY, node, report, route};
use crate::types::{
    Answer, Ballot, Birth, Boot, Change, Failure, Gate, Response, Roster, Sender, Span, Tick, TickBounds,
    Time, Vote, Warrant, Write, Written, ms, secs,
};
use crate::wire::{Command, Expiry, Message, Outcome, Report, Route, Submit, ToMember, ToOrderer};

pub(super) const WRITTEN: Written =
    Written { applied: true, version: None, existed: None, previous: None, edited: None };

struct Case {
    bench: Bench,
    forwards: Forwards<()>,
    warrant: Warrant,
}

impl Case {
    /// A write with ten seconds to go, whose orderer has just been heard if it `is_known`.
    fn begin(change: Change, is_known: bool) -> Case {
        let (mut bench, mut forwards) = (Bench::new(), Forwards::default());
        bench.cx.clocks.note((node(0).id(), node(0).boot), RealTime::default(), RealTime::default());
        if is_known {
            bench.cx.links.note_heard_directly(&node(0), Time(0));
        }
        let warrant = Warrant::until_withdrawn();
        let write = Write { warrant: warrant.clone(), ..Write::new(KEY.into(), change, Vec::new()) };
        forwards.begin(&mut bench.env(), (), Command::Write(write), RealTime::default() + secs(10));
        Case { bench, forwards, warrant }
    }

    fn put() -> (Case, Submit) {
        let mut case = Case::begin(Change::Put("value".into()), true);
        let submit = case.submit().unwrap();
        (case, submit)
    }

    /// An orderer of 0.4.1 whose range keeps no trails takes none with a birth.
    fn put_without_birth() -> (Case, Submit) {
        let (mut case, born) = Case::put();
        assert_eq!(case.hear(node(0), &born, Outcome::Misborn { due: None, clock: None }), None);
        let submit = case.submit().or_else(|| (0..5).find_map(|_| case.next_write_to(0))).unwrap();
        (case, submit)
    }

    fn submit(&mut self) -> Option<Submit> {
        self.bench.sent().into_iter().find_map(|(_, message)| match message {
            Message::Orderer(ToOrderer::Submit(submit)) => Some(submit),
            _ => None,
        })
    }

    fn hear(&mut self, from: Sender, submit: &Submit, outcome: Outcome) -> Option<((), Answer)> {
        self.forwards.handle_outcome(&mut self.bench.env(), &from, submit.serial, outcome);
        self.forwards.poll()
    }

    fn expire(&mut self) -> Option<((), Answer)> {
        self.bench.go_to(Time(0) + secs(10));
        self.forwards.expire(&mut self.bench.env(), |()| true);
        self.forwards.poll()
    }
}

fn failed(failure: Failure) -> Option<((), Answer)> {
    Some(((), Err(failure)))
}

#[test]
fn an_orderer_that_may_be_dead_is_asked_before_it_is_sent_the_write() {
    let mut case = Case::begin(Change::Delete, false);
    let sent = case.bench.sent();
    let [(0, Message::Member(ToMember::Read(read))), ..] = sent[..] else { panic!("{sent:?}") };
    assert!(sent.iter().all(|(_, message)| !matches!(message, Message::Orderer(_))));
    let answer = Report { tag: read.tag, ..report(0, 1) };
    case.forwards.handle_report(&mut case.bench.env(), &Sender { boot: Boot(5), ..node(0) }, &answer);
    assert_eq!(case.submit(), None);
    case.forwards.handle_report(&mut case.bench.env(), &node(0), &answer);
    assert_eq!(case.submit().unwrap().orderer.0, node(0).boot);
}

#[test]
fn only_a_write_that_was_sent_can_end_in_doubt() {
    assert_eq!(Case::begin(Change::Delete, false).expire(), failed(Failure::Unavailable));
    assert_eq!(Case::put().0.expire(), failed(Failure::OutcomeUnknown));
    let (mut case, submit) = Case::put();
    case.hear(node(0), &submit, Outcome::Refused(None));
    assert_eq!(case.expire(), failed(Failure::Unavailable));
}

#[test]
fn no_copy_of_a_write_leaves_once_it_has_ended_unknown() {
    let mut case = Case::begin(Change::Delete, true);
    assert_eq!((case.expire(), case.submit()), (failed(Failure::OutcomeUnknown), None));
}

#[test]
fn the_same_attempt_goes_again_at_once_and_then_at_each_timeout() {
    let (mut case, first) = Case::put();
    for is_spare in [true, false] {
        case.bench.go_to(case.forwards.next_timer());
        assert_eq!(case.bench.cx.now < Time(0) + ms(10), is_spare);
        case.forwards.handle_timer(&mut case.bench.env());
        let next = case.submit().unwrap();
        assert_eq!((next.serial, next.orderer, next.resend), (first.serial, first.orderer, first.resend));
    }
}

#[test]
fn a_put_that_cannot_leave_in_time_is_refused_at_once_and_never_sent() {
    let mut case = Case::put().0;
    case.bench.cx.uplink.values.rate = 250_000;
    // A light value overtakes the heavy ones, so their queue is no reason to refuse it.
    for (len, is_refused) in [(1 << 20, false), (1 << 20, true), (700_000, false), (100_000, false)] {
        let change = Change::Put(vec![u8::from(is_refused); len].into());
        let write = Write::new(KEY.into(), change, Vec::new());
        case.forwards.begin(&mut case.bench.env(), (), Command::Write(write), RealTime::default() + secs(10));
        assert_eq!(case.forwards.poll(), failed(Failure::Overloaded(Gate::Uplink)).filter(|_| is_refused));
        assert_eq!(case.bench.sent().is_empty(), is_refused);
    }
}

#[test]
fn a_put_waits_a_while_for_a_rate_that_is_unsure() {
    for is_faster in [true, false] {
        let mut case = Case::begin(Change::Delete, true);
        case.forwards = Forwards::default();
        case.bench.sent();
        (case.bench.cx.uplink.values.rate, case.bench.cx.uplink.is_rate_unsure) = (100_000, true);
        let change = Change::Put(vec![0; 1 << 20].into());
        let write = Write::new(KEY.into(), change, Vec::new());
        case.forwards.begin(&mut case.bench.env(), (), Command::Write(write), RealTime::default() + secs(10));
        while case.forwards.next_timer() < Time(0) + ms(2500) {
            case.bench.go_to(case.forwards.next_timer());
            case.forwards.handle_timer(&mut case.bench.env());
        }
        assert_eq!((case.forwards.poll(), case.bench.sent()), (None, Vec::new()));
        case.bench.cx.uplink.values.rate *= if is_faster { 10 } else { 1 };
        case.bench.go_to(case.forwards.next_timer());
        case.forwards.handle_timer(&mut case.bench.env());
        assert_eq!(case.forwards.poll(), failed(Failure::Overloaded(Gate::Uplink)).filter(|_| !is_faster));
        assert_eq!(case.bench.sent().is_empty(), !is_faster);
    }
}

#[test]
fn a_busy_orderer_is_asked_ever_less_often_and_the_write_ends_as_not_applied() {
    let (mut case, mut submit) = Case::put();
    let mut gaps = Vec::new();
    let end = loop {
        if let Some(end) = case.hear(node(0), &submit, Outcome::Later { wait_ms: 100 }) {
            break end;
        }
        assert_eq!(case.bench.sent(), []);
        gaps.push(case.forwards.next_timer() - case.bench.cx.now);
        case.bench.go_to(case.forwards.next_timer());
        let now = case.bench.cx.pace.real_now();
        case.bench.cx.clocks.note((node(0).id(), node(0).boot), now, now);
        case.forwards.handle_timer(&mut case.bench.env());
        submit = case.submit().unwrap();
    };
    assert_eq!(Some(end), failed(Failure::Overloaded(Gate::Orderer)));
    assert!(gaps[0] >= ms(100) && gaps[3] >= ms(600) && gaps.len() < 10, "{gaps:?}");
}

#[test]
fn a_write_that_is_put_off_has_one_last_try_unless_its_node_has_many() {
    for (others, has_last_try) in [(0, true), (100, true), (140, false)] {
        let (mut case, mut submit) = Case::put();
        case.bench.cx.links.note_round_trip(node(0).id(), ms(200));
        let try_again = |case: &mut Case| {
            case.bench.go_to(case.forwards.next_timer());
            let now = case.bench.cx.pace.real_now();
            case.bench.cx.clocks.note((node(0).id(), node(0).boot), now, now);
            case.forwards.handle_timer(&mut case.bench.env());
            case.submit().unwrap()
        };
        for _ in 0..5 {
            assert_eq!(case.hear(node(0), &submit, Outcome::Later { wait_ms: 100 }), None);
            submit = try_again(&mut case);
        }
        case.bench.go_to(Time(0) + secs(8));
        for _ in 0..others {
            let write = Command::Write(Write::new(KEY.into(), Change::Delete, Vec::new()));
            case.forwards.begin(&mut case.bench.env(), (), write, RealTime::default() + secs(18));
        }
        let mut end = case.hear(node(0), &submit, Outcome::Later { wait_ms: 100 });
        assert_eq!(end, failed(Failure::Overloaded(Gate::Orderer)).filter(|_| !has_last_try));
        if others == 0 {
            submit = try_again(&mut case);
            end = case.hear(node(0), &submit, Outcome::Later { wait_ms: 100 });
            assert_eq!(end, failed(Failure::Overloaded(Gate::Orderer)));
        }
    }
}

#[test]
fn a_write_that_is_put_off_is_not_given_up_for_timeouts_that_a_queue_has_lengthened() {
    let (mut case, submit) = Case::put();
    for took in [100, 500, 500, 500, 500, 500] {
        case.bench.cx.links.note_round_trip(node(0).id(), ms(took));
    }
    assert!(case.bench.cx.links.write_timeout(node(0).id()) > secs(1));
    case.bench.go_to(Time(0) + secs(8));
    assert_eq!(case.hear(node(0), &submit, Outcome::Later { wait_ms: 100 }), None);
}

#[test]
fn a_quorum_of_receipts_ends_the_write() {
    let (mut case, submit) = Case::put();
    for seat in [0, 1, 1, 2, 3] {
        assert_eq!(case.forwards.poll(), None);
        let vote = Vote::fresh(seat);
        case.forwards.handle_receipt(
            &mut case.bench.env(),
            submit.serial,
            (node(vote.seat).id(), 7, vote),
            WRITTEN,
        );
    }
    assert_eq!(case.forwards.poll(), Some(((), Ok(Response::Written(WRITTEN)))));
}

#[test]
fn another_run_of_the_orderer_cannot_refuse_a_write() {
    let (mut case, submit) = Case::put_without_birth();
    assert_eq!(case.hear(node(1), &submit, Outcome::Refused(None)), None);
    let other_run = Sender { boot: Boot(5), ..node(0) };
    assert_eq!(case.hear(other_run, &submit, Outcome::Refused(None)), failed(Failure::OutcomeUnknown));
}

#[test]
fn a_write_that_is_called_late_goes_again_by_the_orderers_clock_while_it_has_time() {
    let (mut case, first) = Case::put();
    case.bench.go_to(Time(0) + secs(4));
    case.hear(node(0), &first, Outcome::Expired { clock: 500, route: None });
    let second = case.submit().unwrap();
    assert!(second.serial > first.serial);
    assert_eq!(second.expiry, Some(Expiry::At { orderers_clock: 500 + 6_000_000 * 11 / 13, date: None }));
    case.bench.go_to(Time(0) + secs(10));
    assert_eq!(
        case.hear(node(0), &second, Outcome::Expired { clock: 900, route: None }),
        failed(Failure::Unavailable)
    );
    assert_eq!(case.submit(), None);
}

#[test]
fn a_write_waits_for_a_reading_of_its_orderers_clock_and_is_not_in_doubt_meanwhile() {
    for is_answered in [true, false] {
        let mut case = Case::begin(Change::Delete, true);
        let Case { bench, forwards, .. } = &mut case;
        (bench.cx.clocks, *forwards, _) = (Default::default(), Forwards::default(), bench.sent());
        let write = Write::new(KEY.into(), Change::Delete, Vec::new());
        forwards.begin(&mut bench.env(), (), Command::Write(write), RealTime::default() + secs(10));
        let question = case.submit().unwrap();
        assert!(matches!(question.command, Command::Get(_)));
        case.hear(Sender { boot: Boot(5), ..node(0) }, &question, Outcome::Expired { clock: 7, route: None });
        assert_eq!(case.submit(), None, "another run's clock says nothing");
        if is_answered {
            case.hear(node(0), &question, Outcome::Expired { clock: 7, route: None });
            assert!(matches!(case.submit().unwrap().command, Command::Write(_)));
        }
        assert_eq!(
            case.expire(),
            failed(if is_answered { Failure::OutcomeUnknown } else { Failure::Unavailable })
        );
    }
}

#[test]
fn an_orderer_is_given_only_the_time_in_which_a_write_may_begin() {
    let mut case = Case::begin(Change::Delete, true);
    (case.forwards, _) = (Forwards::default(), case.bench.sent());
    let write = Write::new(KEY.into(), Change::Delete, Vec::new());
    let [begin_by, deadline] = [9, 10].map(|time| RealTime::default() + secs(time));
    let begin_by = case.bench.cx.ring_clock.due(begin_by);
    case.forwards.begin_by(&mut case.bench.env(), (), Command::Write(write), begin_by, deadline);
    let submit = case.submit().unwrap();
    assert_eq!(submit.expiry, Some(Expiry::At { orderers_clock: 9_000_000 * 11 / 13, date: None }));
    case.bench.go_to(Time(0) + ms(9200));
    assert_eq!(
        case.hear(node(0), &submit, Outcome::Expired { clock: 9_200_000, route: None }),
        failed(Failure::Unavailable)
    );
    assert_eq!(case.submit(), None);
}

#[test]
fn a_write_that_came_with_no_time_left_to_begin_blames_no_replica() {
    let (mut case, _) = Case::put();
    let write = Write::new(KEY.into(), Change::Delete, Vec::new());
    let now = RealTime::default();
    let begin_by = case.bench.cx.ring_clock.due(now);
    case.forwards.begin_by(&mut case.bench.env(), (), Command::Write(write), begin_by, now + secs(1));
    assert_eq!(case.forwards.poll(), failed(Failure::Overdue));
}

/// The route once the member with that number has taken over, in a roster that keeps trails.
pub(super) fn route_to(orderer: u8) -> Route {
    let ballot = Ballot { epoch: 2, round: 1 + u32::from(orderer), seat: orderer, boot: node(orderer).boot };
    let roster = (*route(ballot).roster).clone().with_ticks(Some(TickBounds::default()));
    Route { roster: Roster::new(roster), ..route(ballot) }
}

impl Case {
    /// A put that has gone to the orderer, and then to its heir as well. Gives both attempts.
    fn put_to_a_silent_orderer() -> (Case, Submit, Submit) {
        Case::put_to_a_silent_orderer_at(secs(0))
    }

    fn put_to_a_silent_orderer_at(wall_clock: std::time::Duration) -> (Case, Submit, Submit) {
        let mut case = Case::put().0;
        case.bench.cx.set_wall_clock(crate::types::Mark(wall_clock.as_micros() as u64));
        case.forwards = Forwards::default();
        case.bench.env().hints.learn(&route_to(0), Time(0));
        case.bench.cx.clocks.note((node(1).id(), node(1).boot), RealTime::default(), RealTime::default());
        let write = Command::Write(Write::new(KEY.into(), Change::Delete, Vec::new()));
        case.forwards.begin(&mut case.bench.env(), (), write, RealTime::default() + secs(10));
        let first = case.submit().unwrap();
        let standby = (0..2).find_map(|_| case.next_write_to(1)).unwrap();
        (case, first, standby)
    }

    /// What goes to that member at the next timeout.
    fn next_write_to(&mut self, member: u8) -> Option<Submit> {
        self.bench.go_to(self.forwards.next_timer());
        self.forwards.handle_timer(&mut self.bench.env());
        self.bench.sent().into_iter().find_map(|(to, message)| match message {
            Message::Orderer(ToOrderer::Submit(it))
                if to == member && matches!(it.command, Command::Write(_)) =>
            {
                Some(it)
            }
            _ => None,
        })
    }
}

#[test]
fn a_write_with_no_birth_goes_to_no_heir_and_ends_in_doubt_once_it_is_lost() {
    let (mut case, first) = Case::put_without_birth();
    case.bench.cx.clocks.note((node(1).id(), node(1).boot), RealTime::default(), RealTime::default());
    assert_eq!((first.resend, (0..5).find_map(|_| case.next_write_to(1))), (None, None));
    assert_eq!(case.hear(node(0), &first, Outcome::Lost), failed(Failure::OutcomeUnknown));
}

#[test]
fn the_heir_gets_the_same_write_and_the_receipts_of_two_attempts_make_no_quorum() {
    let (mut case, first, standby) = Case::put_to_a_silent_orderer();
    let [origin, heirs] =
        [&first, &standby].map(|it| it.resend.map(|resend| (it.serial - resend.after, resend.birth)));
    assert!(origin.is_some() && origin == heirs && standby.serial != first.serial);
    for (attempt, seat) in
        [(&first, 0), (&first, 5), (&first, 6), (&standby, 1), (&standby, 2), (&standby, 3), (&standby, 4)]
    {
        assert_eq!(case.forwards.poll(), None);
        case.forwards.handle_receipt(
            &mut case.bench.env(),
            attempt.serial,
            (node(seat).id(), 7, Vote::fresh(seat)),
            WRITTEN,
        );
    }
    assert_eq!(case.forwards.poll(), Some(((), Ok(Response::Written(WRITTEN)))));
    assert!(case.forwards.tags.is_empty());
}

#[test]
fn a_write_is_refused_only_once_every_attempt_is() {
    for (last_word, failure) in
        [(Outcome::Refused(None), Failure::NoRoom), (Outcome::Lost, Failure::OutcomeUnknown)]
    {
        let (mut case, first, standby) = Case::put_to_a_silent_orderer();
        assert_eq!(case.hear(node(0), &first, Outcome::NoRoom), None);
        assert_eq!(case.next_write_to(1), Some(standby.clone()));
        assert_eq!(case.hear(node(1), &standby, last_word), failed(failure));
    }
}

#[test]
fn a_write_takes_another_birth_only_once_every_attempt_is_refused() {
    for is_late in [true, false] {
        let (mut case, first, standby) = Case::put_to_a_silent_orderer();
        let birth = first.resend.unwrap().birth;
        let due = Birth { at: Tick(birth.at.0 + 5), recovered_at: 0 };
        case.bench.cx.links.note_heard_directly(&node(0), case.bench.cx.now);
        let outcome = if is_late {
            Outcome::Expired { clock: 0, route: None }
        } else {
            Outcome::Misborn { due: Some(due), clock: None }
        };
        assert_eq!(case.hear(node(0), &first, outcome), None);
        assert_eq!(case.submit().map(|it| it.resend.unwrap().birth), is_late.then_some(birth));
        assert_eq!(case.hear(node(1), &standby, Outcome::Refused(None)), None);
        assert_eq!(case.submit().map(|it| it.resend.unwrap().birth), (!is_late).then_some(due));
    }
}

/// Its node's wall clock is ahead of the members'.
#[test]
fn a_write_waits_for_its_birth_only_if_that_comes_before_its_deadline() {
    for (ahead, waits) in [(secs(5), true), (secs(5 * 3600), false)] {
        let (mut case, first, standby) = Case::put_to_a_silent_orderer_at(ahead);
        let (birth, due) = (first.resend.unwrap().birth, Birth { at: Tick(1), recovered_at: 0 });
        case.bench.cx.links.note_heard_directly(&node(0), case.bench.cx.now);
        assert_eq!(case.hear(node(0), &first, Outcome::Misborn { due: Some(due), clock: None }), None);
        assert_eq!(case.submit().map(|it| it.resend.unwrap().birth), waits.then_some(birth));
        assert_eq!(case.hear(node(1), &standby, Outcome::Refused(None)), None);
        assert_eq!(case.submit().map(|it| it.resend.unwrap().birth), (!waits).then_some(due));
    }
}

#[test]
fn a_write_that_is_called_off_before_it_is_sent_is_refused() {
    let mut case = Case::begin(Change::Delete, false);
    let answer = Report { tag: case.forwards.open_from(), ..report(0, 1) };
    case.warrant.withdraw();
    case.forwards.handle_report(&mut case.bench.env(), &node(0), &answer);
    assert_eq!((case.submit(), case.forwards.poll()), (None, failed(Failure::Overdue)));

    // This one was still in the node's line.
    let write = Write { warrant: case.warrant.clone(), ..Write::new(KEY.into(), Change::Delete, Vec::new()) };
    case.forwards.begin(&mut case.bench.env(), (), Command::Write(write), RealTime::default() + secs(10));
    assert_eq!((case.submit(), case.forwards.poll()), (None, failed(Failure::Overdue)));
}

#[test]
fn a_write_that_is_called_off_is_not_sent_again_and_ends_as_its_orderer_says() {
    for (outcome, answer) in [
        (Some(Outcome::Written(WRITTEN)), Ok(Response::Written(WRITTEN))),
        (Some(Outcome::Refused(None)), Err(Failure::Overdue)),
        (Some(Outcome::Later { wait_ms: 1 }), Err(Failure::Overdue)),
        (Some(Outcome::Lost), Err(Failure::OutcomeUnknown)),
        (None, Err(Failure::OutcomeUnknown)),
    ] {
        let (mut case, submit) = Case::put();
        case.warrant.withdraw();
        while case.forwards.next_timer() < Time(0) + secs(2) {
            case.bench.go_to(case.forwards.next_timer());
            case.forwards.handle_timer(&mut case.bench.env());
            assert_eq!((case.submit(), case.forwards.poll()), (None, None));
        }
        let end = match outcome {
            Some(outcome) => case.hear(node(0), &submit, outcome),
            None => case.expire(),
        };
        assert_eq!((case.submit(), end), (None, Some(((), answer))));
    }
}

#[test]
fn a_long_write_does_not_wait_behind_a_cut_path_while_there_is_a_detour() {
    let is_sent = |has_detour| {
        let (mut bench, mut forwards) = (Bench::new(), Forwards::default());
        let (orderer, stuck) = (node(0), Unsent { len: 5000, left: 5000 });
        bench.cx.clocks.note((orderer.id(), orderer.boot), RealTime::default(), RealTime::default());
        bench.cx.links.note_heard_directly(&orderer, Time(0));
        bench.cx.uplink.values.rate = 1 << 20;
        bench.cx.uplink.outflows =
            vec![Outflow { to: orderer.id(), way: Way::HeldBack(64_000), values: vec![stuck; 20] }];
        if has_detour {
            bench.cx.links.set_detour(orderer.id(), node(1).contact, Time(0));
        }
        let write = Write::new(KEY.into(), Change::Put(vec![0; 5000].into()), Vec::new());
        forwards.begin(&mut bench.env(), (), Command::Write(write), RealTime::default() + secs(10));
        bench
            .sent()
            .iter()
            .any(|(to, message)| *to == 1 && matches!(message, Message::Relay { .. }) || *to == 0)
    };
    assert_eq!([false, true].map(is_sent), [false, true]);
}

#[test]
fn a_page_is_not_asked_for_again_while_its_senders_bytes_arrive() {
    let (mut bench, mut forwards) = (Bench::new(), Forwards::default());
    bench.cx.links.note_heard_directly(&node(0), Time(0));
    let scan = Command::Scan { span: Span::ALL, limit: 100, keys_only: false, filter: Default::default() };
    forwards.begin(&mut bench.env(), (), scan, RealTime::default() + secs(10));
    let mut case = Case { bench, forwards, warrant: Warrant::default() };
    let submit = case.submit().unwrap();
    case.hear(node(0), &submit, Outcome::PageComing { len: 100_000 });
    case.bench.stage_inflow(Some(node(0)));
    while case.submit().is_none() {
        if case.bench.cx.now > Time(0) + secs(6) {
            case.bench.stage_inflow(None);
        }
        case.bench.go_to(case.forwards.next_timer());
        case.forwards.handle_timer(&mut case.bench.env());
    }
    assert!((secs(6)..secs(8)).contains(&(case.bench.cx.now - Time(0))), "{:?}", case.bench.cx.now);
}
