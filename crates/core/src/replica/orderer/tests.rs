//! A claim's transitions, with one node and the replies of two others written out.

use std::time::Duration;

use super::Orderer;
use super::claim::phase::state::Phase;
use crate::replica::env::Bench;
use crate::replica::member;
use crate::rules::{Holding, Slot};
use crate::types::{
    Ballot, Boot, Id, Lineage, Roster, RosterInfo, Sender, Span, Summary, Vote, ms, secs, test_peer,
};
use crate::wire::{
    Message, Order, Refusal, Reply, RingTime, SealState, Surveyed, ToElection, ToMember, ToOrderer,
};

struct Case {
    bench: Bench,
    orderer: Orderer,
    /// What has been sent to the second member, and not yet answered.
    sent: Vec<Message>,
    members_time: Option<RingTime>,
    members_vote: Vote,
}

fn roster(epoch: u64) -> Roster {
    let seats = vec![test_peer(1, "a"), test_peer(2, "b"), test_peer(3, "c")];
    Roster::new(
        RosterInfo { epoch, nonce: epoch, ..RosterInfo::first(seats) }.with_ticks(Some(Default::default())),
    )
}

fn vote_of(seat: u8) -> Vote {
    Vote { keeps_trails: true, ..Vote::fresh(seat) }
}

impl Case {
    /// The first member has just bid. The third never answers.
    fn bidding() -> Case {
        Case::bidding_under(roster(1))
    }

    fn bidding_under(roster: Roster) -> Case {
        let mut case = Case {
            bench: Bench::new(),
            orderer: Orderer::default(),
            sent: Vec::new(),
            members_time: Some(RingTime(0)),
            members_vote: vote_of(1),
        };
        let (env, holding) = (&mut case.bench.env(), Holding::new(roster, false));
        env.cx.ring_clock.open(env.cx.pace.real_now());
        env.archive.join(env.disk, Lineage(1));
        env.disk.slots.set(Span::ALL, Slot::Held(holding.clone()));
        case.orderer.claim(env, holding.route(Span::ALL));
        case.run();
        case
    }

    fn leading() -> Case {
        let mut case = Case::bidding();
        (0..3).for_each(|_| case.answer(None));
        assert!(case.orderer.claims[&Id::MIN].is_in_step());
        case
    }

    /// Until this node has nothing left to say to itself.
    fn run(&mut self) {
        let me = Sender::new(Bench::contact(1), Boot(1));
        loop {
            while self.bench.holdings.disk.take_batch().is_some() {
                self.bench.holdings.note_synced(&mut self.bench.cx);
            }
            let env = &mut self.bench.env();
            while let Some(span) = env.disk.slots.disturbed.pop() {
                self.orderer.follow_disk(env, span);
            }
            match env.cx.loopback.pop_front() {
                Some(Message::Member(message)) => member::handle(env, &me.contact, message),
                Some(Message::Orderer(message)) => self.orderer.handle(env, &me, message),
                Some(Message::Election(ToElection::Beat { order, .. })) => {
                    let vote = vote_of(0);
                    self.orderer.handle(
                        env,
                        &me,
                        order.answer(Reply::Alive { vote, peer: None, seen: None }),
                    );
                }
                Some(_) => {}
                None if self.orderer.advance_stirred(env) => {}
                None => break,
            }
        }
        self.sent.extend(self.bench.cx.outbox.remove(&(Bench::contact(2), false)).into_iter().flatten());
    }

    fn hear(&mut self, message: ToOrderer) {
        self.orderer.handle(&mut self.bench.env(), &Sender::new(Bench::contact(2), Boot(1)), message);
        self.run();
    }

    /// The second member answers all that it has been sent. Its promise shows `seal`.
    fn answer(&mut self, seal: Option<Roster>) {
        let vote = self.members_vote;
        for message in std::mem::take(&mut self.sent) {
            let (order, reply): (Order, Reply) = match message {
                Message::Member(ToMember::Prepare { order, .. }) => {
                    let state = SealState::new(Ballot::first(order.ballot.epoch), seal.clone());
                    (
                        order,
                        Reply::Promised {
                            vote,
                            seal_states: vec![(order.span, state)],
                            ticks: None,
                            time: self.members_time,
                            timeline: None,
                            release_min: None,
                        },
                    )
                }
                Message::Member(ToMember::Survey { order, .. }) => {
                    let (summary, full, listing) = (Summary::default(), vec![order.span], Vec::new());
                    let is_under_recovery = seal.as_ref().is_some_and(|next| next.is_recovery());
                    (
                        order,
                        Reply::Surveyed(Surveyed {
                            vote: Some(vote),
                            summary,
                            full,
                            listing,
                            is_under_recovery,
                            likeness: None,
                        }),
                    )
                }
                Message::Member(ToMember::Sweep(sweep)) => (sweep.order, Reply::Swept(vote, None, None)),
                Message::Election(ToElection::Beat { order, .. }) => {
                    (order, Reply::Alive { vote, peer: None, seen: None })
                }
                _ => continue,
            };
            self.hear(order.answer(reply));
        }
    }

    fn wait(&mut self, time: Duration) {
        self.bench.cx.now = self.bench.cx.now + time;
        self.orderer.handle_timer(&mut self.bench.env());
        self.run();
    }

    fn phase(&self) -> Option<&Phase> {
        self.orderer.claims.values().next().map(|claim| &claim.phase)
    }
}

#[test]
fn a_bid_leads_and_knows_every_key_after_one_round_trip() {
    let mut case = Case::bidding();
    assert!(matches!(case.phase(), Some(Phase::Preparing(_))));
    case.answer(None);
    assert!(matches!(case.phase(), Some(Phase::Leading)));
    assert!(case.orderer.claims[&Id::MIN].catch_up.is_done());
}

#[test]
fn a_bid_that_found_no_seal_takes_no_survey_from_a_member_that_a_recovery_has_sealed() {
    let mut case = Case::bidding();
    let is_survey = |message: &mut Message| matches!(message, Message::Member(ToMember::Survey { .. }));
    let surveys = case.sent.extract_if(.., is_survey).collect();
    case.answer(None);
    case.sent = surveys;
    case.answer(Some(Roster::new(RosterInfo { recovered_at: 9, ..(*roster(9)).clone() })));
    assert!(matches!(case.phase(), Some(Phase::Leading)));
    assert!(!case.orderer.claims[&Id::MIN].catch_up.is_done());
}

#[test]
fn surveys_that_overtake_their_promises_decide_nothing() {
    let mut case = Case::bidding();
    case.sent.retain(|message| matches!(message, Message::Member(ToMember::Survey { .. })));
    case.answer(None);
    assert!(!case.orderer.claims[&Id::MIN].catch_up.knows(Id::MIN));
}

/// Postmarks may be lost, so nothing else may tell a thawed orderer.
#[test]
fn a_promise_with_a_later_time_has_the_orderer_check_its_clock() {
    for (lead, is_checked) in [(secs(0), false), (secs(15), true)] {
        let mut case = Case::bidding();
        let now = case.bench.cx.pace.real_now();
        case.members_time = Some(case.bench.cx.ring_clock.at(now + lead));
        case.bench.cx.ring_clock.wants_check = false;
        case.answer(None);
        assert_eq!(case.bench.cx.ring_clock.wants_check, is_checked);
    }
}

#[test]
fn a_bid_that_nobody_answers_is_given_up() {
    let mut case = Case::bidding();
    case.wait(secs(6));
    assert!(case.phase().is_none());
}

#[test]
fn a_seal_that_a_promise_shows_is_read_again_seen_through_and_followed_by_a_new_bid() {
    let mut case = Case::bidding();
    case.answer(Some(roster(2)));
    let claim = &case.orderer.claims[&Id::MIN];
    assert!(claim.sealed_into() == Some(&roster(2)) && !claim.takes_requests() && !claim.catch_up.is_done());
    (0..2).for_each(|_| case.answer(None));
    case.wait(secs(1));
    let claim = &case.orderer.claims[&Id::MIN];
    assert!(matches!(claim.phase, Phase::Preparing(_)) && claim.roster == roster(2));
}

#[test]
fn a_promise_that_tells_no_time_puts_the_clock_in_doubt() {
    for time in [Some(RingTime(0)), None] {
        let mut case = Case::bidding();
        case.members_time = time;
        case.answer(None);
        assert_eq!(case.bench.cx.ring_clock.doubt().is_some(), time.is_none());
    }
}

#[test]
fn a_member_whose_disk_has_lost_its_trails_has_no_say() {
    let mut case = Case::bidding();
    case.members_vote.keeps_trails = false;
    case.answer(None);
    assert!(matches!(case.phase(), Some(Phase::Preparing(_))));
}

#[test]
fn a_seal_that_such_a_member_passes_on_gets_its_ticks_back() {
    let mut case = Case::bidding();
    case.answer(Some(Roster::new(RosterInfo { ticks: None, ..(*roster(2)).clone() })));
    assert_eq!(case.orderer.claims[&Id::MIN].sealed_into(), Some(&roster(2)));
}

#[test]
fn a_higher_ballot_ends_a_claim_in_any_phase() {
    for mut case in [Case::bidding(), Case::leading()] {
        let reason = Refusal::Outbid(Ballot { round: 9, seat: 1, ..Ballot::first(1) });
        case.hear(ToOrderer::Refused { span: Span::ALL, epoch: 1, reason });
        assert!(case.phase().is_none());
    }
}

#[test]
fn an_orderer_whose_heir_never_claims_leads_again() {
    let mut case = Case::leading();
    case.orderer.is_resigning = true;
    case.wait(ms(200));
    assert!(matches!(case.phase(), Some(Phase::HandingOver(_))));
    assert!(
        case.sent.iter().any(|message| matches!(message, Message::Election(ToElection::Handover { .. })))
    );
    case.wait(secs(3));
    assert!(matches!(case.phase(), Some(Phase::Leading)));
}

#[test]
fn an_orderer_that_hears_no_quorum_makes_way() {
    let mut case = Case::leading();
    (0..15).for_each(|_| case.wait(secs(1)));
    assert!(case.phase().is_none());
}

#[test]
fn a_write_is_refused_from_a_read_only_node_or_with_no_deadline() {
    use crate::types::{Change, Write};
    use crate::wire::{Command, Outcome, Submit, ToEntry};

    let in_time = Some(crate::wire::Expiry::At { orderers_clock: u64::MAX / 2, date: None });
    for (is_read_only, expiry, refusal) in [
        (true, in_time.clone(), Some(Outcome::Refused(None))),
        (false, None, Some(Outcome::Refused(None))),
        (false, in_time, None),
    ] {
        let mut case = Case::leading();
        let write = Write::new("k".into(), Change::Delete, Vec::new());
        let (me, command) = (&case.bench.cx.me, Command::Write(write));
        let submit = Submit {
            serial: 1,
            open_from: 1,
            orderer: (me.boot, me.incarnation),
            command,
            resend: None,
            expiry,
        };
        let from = Sender { is_read_only, ..Sender::new(Bench::contact(2), Boot(1)) };
        case.orderer.handle(&mut case.bench.env(), &from, ToOrderer::Submit(submit));
        case.run();
        let is_proposed = case.sent.iter().any(|sent| matches!(sent, Message::Member(ToMember::Accept(_))));
        let told = case.sent.iter().find_map(|sent| match sent {
            Message::Entry(ToEntry::Outcome { outcome, .. }) => Some(outcome.clone()),
            _ => None,
        });
        assert_eq!((is_proposed, told), (refusal.is_none(), refusal));
    }
}

#[test]
fn a_write_that_another_run_of_a_member_acknowledged_is_followed_by_a_pass() {
    for fresh in [true, false] {
        let mut case = Case::leading();
        case.hear(ToOrderer::Accepted { seq: 1, vote: Vote { fresh, ..vote_of(1) }, salt: None });
        let is_owed = case.orderer.claims[&Id::MIN].pass_at <= case.bench.cx.now + secs(6);
        assert_eq!(is_owed, !fresh);
    }
}

#[test]
fn a_page_that_a_new_roster_overtakes_is_refused_at_once_with_that_roster() {
    use crate::wire::{Command, Outcome, Submit, ToEntry};

    let mut case = Case::leading();
    let command = Command::Scan { span: Span::ALL, limit: 1, keys_only: false, filter: Default::default() };
    let orderer = (case.bench.cx.me.boot, case.bench.cx.me.incarnation);
    let submit = Submit { serial: 1, open_from: 1, orderer, command, resend: None, expiry: None };
    case.hear(ToOrderer::Submit(submit));
    assert!(case.orderer.requests.pages.has_any());

    case.orderer.claims.get_mut(&Id::MIN).unwrap().seal_into(&case.bench.env(), roster(2));
    case.wait(ms(1));
    case.sent.retain(|message| matches!(message, Message::Member(ToMember::Sweep(_))));
    case.answer(None);
    assert!(case.sent.iter().any(|message| matches!(
        message,
        Message::Entry(ToEntry::Outcome { serial: 1, outcome: Outcome::Refused(Some(route)) })
            if route.roster == roster(2)
    )));
}

#[test]
fn a_pass_stamps_the_orderers_disk_only_once_another_member_has_answered() {
    let floor = |case: &Case| case.bench.holdings.disk.slots.holding(Id::MIN).unwrap().1.floor;
    let mut case = Case::leading();
    let before = floor(&case);
    case.orderer.claims.get_mut(&Id::MIN).unwrap().pass_at = case.bench.cx.now;
    case.wait(secs(1));
    assert!(case.sent.iter().any(|sent| matches!(sent, Message::Member(ToMember::Sweep(_)))));
    assert_eq!(floor(&case), before);
    case.answer(None);
    assert!(floor(&case) > before);
}

#[test]
fn fetches_for_requests_leave_a_catch_up_its_own_window() {
    let mut case = Case::leading();
    let (claim, env) = (case.orderer.claims.get_mut(&Id::MIN).unwrap(), &mut case.bench.env());
    let window = env.cx.config.tuning.fetches_in_flight_max;
    claim.catch_up.known.clear();
    claim.catch_up.disputed = Vec::from_iter((1000..2000).map(Id));
    (0..window).for_each(|id| _ = claim.catch_up.want(env, Id(id as u128)));
    claim.pursue_catch_up(env);
    assert!((1..=window).contains(&(1000 - claim.catch_up.disputed.len())));
}

#[test]
fn a_fetch_that_ends_after_a_write_to_its_key_stores_nothing() {
    use crate::rules::Fetched;
    use crate::types::Stamp;
    use crate::wire::Content;

    let (mut case, id) = (Case::leading(), Id(1));
    let (claim, env) = (case.orderer.claims.get_mut(&Id::MIN).unwrap(), &mut case.bench.env());
    claim.catch_up.want(env, id);
    let tag = claim.catch_up.fetches[&id].tag;
    let write = claim.order(Span::ALL, env.cx.next_serial());
    member::store_cell(env, &Bench::contact(1), write, (id, None), None).unwrap();
    for seat in 1..=2 {
        let reply = Fetched {
            from: Id(seat.into()),
            is_own: false,
            vote: Some(vote_of(seat)),
            stamp: Stamp::first(1),
            content: Content::Absent,
            record: None,
            is_sealed: false,
            horizon: Default::default(),
        };
        claim.handle_fetched(env, (id, tag), reply);
    }
    assert!(claim.catch_up.is_done());
    assert_eq!(env.disk.cell(id).unwrap().stamp, write.stamp());
}

#[test]
fn a_write_that_arrives_again_is_dropped_in_its_senders_window_and_below_it() {
    use super::sessions::{Arrival, Sessions};
    use crate::types::{Change, Write};
    use crate::wire::{Command, Submit};

    let (mut bench, mut sessions) = (Bench::new(), Sessions::default());
    let orderer = (bench.cx.me.boot, bench.cx.me.incarnation);
    let are_first = [1, 1, 2, 1].map(|serial| {
        let command = Command::Write(Write::new("k".into(), Change::Delete, Vec::new()));
        let submit = Submit { serial, open_from: serial, orderer, command, resend: None, expiry: None };
        matches!(sessions.arrive(&mut bench.env(), Boot(2), &submit), Arrival::First)
    });
    assert_eq!(are_first, [true, false, true, false]);

    let (orderer, command) =
        ((Boot(9), orderer.1), Command::Write(Write::new("k".into(), Change::Delete, Vec::new())));
    let for_another_run = Submit { serial: 3, open_from: 3, orderer, command, resend: None, expiry: None };
    assert!(!matches!(sessions.arrive(&mut bench.env(), Boot(2), &for_another_run), Arrival::First));
}

#[test]
fn held_writes_begin_only_as_far_as_the_uplink_has_room() {
    use crate::types::{Change, Write};
    use crate::wire::{Command, Expiry, Outcome, Submit, ToEntry};

    const WRITES: usize = 500;
    const VALUE: &[u8] = &[0; 500];
    let mut case = Case::bidding();
    let orderer = (case.bench.cx.me.boot, case.bench.cx.me.incarnation);
    for serial in 1..=WRITES as u64 {
        let expiry = Some(Expiry::At { orderers_clock: 1 << 40, date: None });
        let write = Write::new(format!("k{serial}").into(), Change::Put(VALUE.into()), Vec::new());
        let command = Command::Write(write);
        case.hear(ToOrderer::Submit(Submit { serial, open_from: 1, orderer, command, resend: None, expiry }));
    }
    case.answer(None);
    let count = |is_it: fn(&&Message) -> bool| case.sent.iter().filter(is_it).count();
    let begun = count(|it| matches!(it, Message::Member(ToMember::Accept(_))));
    let put_off =
        count(|it| matches!(it, Message::Entry(ToEntry::Outcome { outcome: Outcome::Later { .. }, .. })));
    assert_eq!(begun + put_off, WRITES);
    let takes = case.bench.cx.budget.transfer_time(2 * begun * VALUE.len());
    assert!((ms(50)..ms(150)).contains(&takes), "{begun} writes take {takes:?}");
}
