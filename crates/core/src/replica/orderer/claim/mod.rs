//! One span under one ballot: how it is won, and what the orderer knows of its members.
//!
//! Each of a claim's jobs has a module here. What one keeps between steps is in its `state`, which knows of no claim.

mod bearings;
pub mod beat;
mod catch_up;
pub mod confirmation;
mod fills;
mod full_nodes;
mod graves;
mod line_up;
mod losses;
mod merge;
mod parts;
pub mod phase;
mod plan;
mod reboots;
mod refresh;
mod room;
mod seal;
mod seating;
mod steer;
mod sweeps;
mod tenure;
pub mod ticker;
mod ticks;
mod unhashed;
pub mod withdrawal;

use std::time::Duration;

use self::bearings::state::Bearings;
use self::beat::state::Beat;
use self::catch_up::state::CatchUp;
use self::fills::state::Fills;
use self::phase::state::{Phase, Preparing, Seal};
use self::sweeps::state::Sweeps;
use self::tenure::Tenure;
use self::ticker::Ticker;
use crate::replica::env::Env;
use crate::replica::member;
use crate::rules::{Electorate, Promises, Votes};
use crate::types::{Ballot, Boot, Contact, Id, Peer, Roster, Sender, Span, Time, Vote, kept, ms, secs};
use crate::wire::{Order, Route, SealState, ToMember, Unproven};

const PREPARE_TIME_MAX: Duration = secs(5);
/// A bid that has no quorum by then asks every member again.
const WAIT_FOR_THE_REST: Duration = secs(3);

#[derive(Clone, Debug)]
pub(in crate::replica::orderer) struct Claim {
    pub span: Span,
    pub roster: Roster,
    pub ballot: Ballot,
    pub phase: Phase,
    pub electorate: Electorate,
    /// One for each seat, this node's too.
    pub followers: Vec<Follower>,
    /// Former members that hold the roster's first state.
    pub witnesses: Vec<Contact>,
    pub catch_up: CatchUp,
    pub fills: Fills,
    pub beat: Beat,
    pub bearings: Bearings,
    pub ticker: Ticker,
    pub tenure: Tenure,
    /// Every roster from this epoch on has seated the same nodes, in whichever of their runs.
    pub same_members_from: u64,
    /// Whether it began after the switch. Otherwise no quorum has compared its copy's bytes, and it bids again.
    pub has_sums: bool,
    /// Whether its last bid could not finish a seal by digests.
    hashes_a_found_seal: bool,
    /// When to sweep the whole span again.
    pub pass_at: Time,
    /// What writes have added since the range began to lack room, less what they have freed.
    grown_without_room: u64,
}

#[derive(Clone, Debug)]
pub(in crate::replica::orderer) struct Follower {
    pub peer: Peer,
    /// When this run of it took the place of another.
    pub restarted_at: Option<Time>,
    /// When the oldest beat that it has not answered was sent.
    pub unanswered_since: Option<Time>,
    /// Whether this run of it has acknowledged a sweep of every key.
    pub in_step: bool,
    pub sweeps: Sweeps,
    /// Whether it has voted blank, to the latest beat or since.
    pub is_blank: bool,
    /// It refuses rosters up to this epoch, the present one among them.
    pub fenced: Option<u64>,
    /// When it may next be asked to take over.
    pub offer_at: Time,
    /// For the next beat to this run of it.
    pub audited: Option<u64>,
}

impl Follower {
    pub fn patience(&self, env: &Env) -> Duration {
        ms(600) + 2 * env.cx.links.timeout(self.peer.id())
    }

    pub fn is_silent(&self, env: &Env) -> bool {
        self.unanswered_since
            .is_some_and(|since| env.cx.now - since > self.patience(env) + env.lag_of(&self.peer))
    }

    /// Takes a newer record. What an earlier run acknowledged says nothing of a later run's disk.
    pub fn update(&mut self, peer: Peer, span: Span, now: Time) {
        if peer.boot != self.peer.boot {
            (self.restarted_at, self.audited) = (Some(now), None);
            self.fall_out_of_step(span);
        }
        self.peer = peer;
    }

    pub fn fall_out_of_step(&mut self, span: Span) {
        self.in_step = false;
        self.sweeps = Sweeps::of(span);
    }
}

impl Claim {
    fn new(env: &Env, span: Span, roster: Roster, ballot: Ballot, phase: Phase, catch_up: CatchUp) -> Claim {
        let follower = |seat: &Peer| Follower {
            peer: env.latest(seat),
            restarted_at: None,
            unanswered_since: None,
            in_step: false,
            sweeps: Sweeps::of(span),
            is_blank: false,
            fenced: None,
            offer_at: Time(0),
            audited: None,
        };
        Claim {
            followers: roster.seats.iter().map(follower).collect(),
            ticker: Ticker::of(&roster, env.cx.pace.real_now()),
            same_members_from: roster.epoch,
            span,
            roster,
            ballot,
            phase,
            electorate: Electorate::AnyQuorum,
            witnesses: Vec::new(),
            catch_up,
            fills: Fills::default(),
            beat: Beat::default(),
            bearings: Bearings::new(env.cx.now),
            tenure: Tenure::default(),
            has_sums: env.disk.has_sums,
            hashes_a_found_seal: false,
            pass_at: Time::NEVER,
            grown_without_room: 0,
        }
    }

    /// For the run that drew a roster up. It has the first state and the first ballot, so it may write at once.
    pub fn inaugurate(env: &Env, span: Span, roster: Roster) -> Claim {
        let ballot = Ballot::first(roster.epoch);
        Claim::new(env, span, roster, ballot, Phase::Leading, CatchUp::done(span))
    }

    /// Starts to gather promises for a ballot above the route's.
    pub fn prepare(env: &mut Env, route: Route) -> Option<Claim> {
        let Route { span, roster, ballot: above } = route;
        let seat = roster.seat_of(env.cx.me.id())?;
        let ballot =
            Ballot { epoch: roster.epoch, round: above.round.checked_add(1)?, seat, boot: env.cx.me.boot };
        // Promised here first, so that this run never picks the round again.
        member::promise(env, span, ballot);
        let tag = env.cx.next_serial();
        let phase = Phase::Preparing(Preparing {
            tag,
            promises: Promises::default(),
            answered: Votes::default(),
            resend_at: env.cx.now,
            began: env.cx.now,
        });
        let catch_up = CatchUp::of(span, env.cx.now);
        Some(Claim::new(env, span, roster, ballot, phase, catch_up))
    }

    /// Asks for the promises still missing. False once it is time to give up.
    pub fn pursue_promises(&mut self, env: &mut Env) -> bool {
        let (timeout, lag) = (self.timeout(env), self.lag(env));
        let Phase::Preparing(preparing) = &mut self.phase else { return true };
        if env.cx.is_due(preparing.resend_at) {
            // Only a promise ends a wait for the rest, so one must be asked for between its end and the bid's.
            let until_wait_ends = Some(preparing.began + WAIT_FOR_THE_REST + lag - env.cx.now);
            let wait = until_wait_ends.filter(|it| !it.is_zero()).map_or(timeout, |it| it.min(timeout));
            preparing.resend_at = env.cx.wake_after(wait);
            let (tag, votes) = (preparing.tag, preparing.promises.votes());
            let order = Order { span: self.span, ballot: self.ballot, tag };
            // Any promise ends a wait for the rest that is over, so then all are asked.
            let asks_all =
                votes.is_quorum(self.roster.size()) || env.cx.now - preparing.began >= WAIT_FOR_THE_REST;
            for (_, follower) in (0..).zip(&self.followers).filter(|(seat, _)| asks_all || !votes.has(*seat))
            {
                env.cx.send(&follower.peer.contact, ToMember::Prepare { order, roster: self.roster.clone() });
            }
        }
        !env.cx.is_due(preparing.began + PREPARE_TIME_MAX + lag)
    }

    /// With the last promise needed, returns the claim as it goes on: one part for each seal that was found.
    pub fn handle_promise(
        &mut self,
        env: &Env,
        (from, tag): (Boot, u64),
        vote: Vote,
        seal_states: Vec<(Span, SealState)>,
    ) -> Option<Vec<Claim>> {
        let Phase::Preparing(preparing) = &mut self.phase else { return None };
        if tag != preparing.tag && kept("a-promise-answers-its-own-request") {
            return None;
        }
        preparing.promises.add(from, vote, seal_states);
        preparing.answered.add(vote);
        preparing.promises.pass_over_former_orderer(&self.roster);

        let (votes, waited) = (preparing.promises.votes(), env.cx.now - preparing.began);
        let answered = if kept("a-passed-over-promise-is-not-awaited") { preparing.answered } else { votes };
        let patience_max = if kept("a-bid-outlasts-its-wait") { WAIT_FOR_THE_REST } else { Duration::MAX };
        let is_due = |(seat, it): (u8, &Follower)| {
            let patience = it.patience(env).min(patience_max) + env.lag_of(&it.peer);
            !answered.has(seat) && it.is_expected(env) && waited < patience
        };
        let parts = preparing.promises.conclude_warily(
            &self.roster,
            self.ballot.boot,
            (0..).zip(&self.followers).any(is_due),
        )?;
        // An only member gives its seat to each of its runs.
        let have_all_restarted = !votes.has_fresh() || self.roster.size() == 1;
        if self.roster.keeps_trails() && have_all_restarted {
            self.ticker.begin_era(self.ballot.boot);
        }
        let part = |(span, next, electorate): (Span, Option<Roster>, Electorate)| {
            let mut part = Claim { electorate, ..self.restricted(self.span.overlap(span)?) };
            if part.span == self.span && part.electorate == self.electorate {
                part.catch_up = self.catch_up.clone();
            }
            part.bearings.opened_at = env.cx.now;
            part.enter(match next {
                Some(next) => Phase::Sealing(Seal::found(next)),
                None => Phase::Leading,
            });
            Some(part)
        };
        Some(parts.into_iter().filter_map(part).collect())
    }

    /// The same claim on less.
    pub fn restricted(&self, span: Span) -> Claim {
        let mut part = Claim { span, beat: Beat::default(), ..self.clone() };
        part.catch_up.restrict(span);
        part.bearings.forget();
        part.followers.iter_mut().for_each(|follower| follower.sweeps.restrict(span));
        part
    }

    pub fn order(&self, span: Span, tag: u64) -> Order {
        Order { span, ballot: self.ballot, tag }
    }

    pub fn route(&self) -> Route {
        Route { span: self.span, roster: self.roster.clone(), ballot: self.ballot }
    }

    /// How long to wait for a quorum.
    pub fn timeout(&self, env: &Env) -> Duration {
        let mut timeouts: Vec<_> =
            self.followers.iter().map(|member| env.cx.links.timeout(member.peer.id())).collect();
        let quorum_last = (timeouts.len() / 2 + 1).min(timeouts.len() - 1);
        *timeouts.select_nth_unstable(quorum_last).1
    }

    /// What slow disks may add to the wait for a quorum.
    pub fn lag(&self, env: &Env) -> Duration {
        self.followers.iter().map(|member| env.lag_of(&member.peer)).max().unwrap_or_default()
    }

    pub fn has_written(&self, votes: Votes) -> bool {
        votes.is_quorum(self.roster.size())
    }

    /// A witness is no member, and may always be read.
    pub fn may_read_from(&self, from: &Sender) -> bool {
        self.roster.seat_of(from.id()).is_none() || self.electorate.reads_from_run(from.boot)
    }

    /// The members to read from, and the witnesses.
    pub fn sources(&self) -> impl Iterator<Item = &Contact> {
        let members = (0..).zip(&self.followers).filter(|(seat, _)| self.electorate.reads_from_seat(*seat));
        members.map(|(_, follower)| &follower.peer.contact).chain(&self.witnesses)
    }

    /// A recovery by 0.3.0 left the seal that this claim is finishing, and whom that read is not known.
    pub fn unproven(&self) -> Option<Unproven> {
        self.sealed_into().is_some_and(|next| next.is_recovery()).then_some(Unproven::All)
    }

    pub fn votes_of(&self, counts: impl Fn(&Follower) -> bool) -> Votes {
        let vote = |follower: &Follower| {
            let vote = self.roster.vote_of(&follower.peer)?;
            counts(follower).then_some(Vote { blank: follower.is_blank && !vote.fresh, ..vote })
        };
        self.followers.iter().filter_map(vote).collect()
    }

    /// Whether a quorum has every record under this ballot.
    pub fn is_in_step(&self) -> bool {
        self.has_written(self.votes_of(|follower| follower.in_step))
    }

    /// Whether older copies may go: every member has the records. A silent one may be a newcomer on a slow disk.
    pub fn is_proven(&self, env: &Env) -> bool {
        let is_excused = |it: &Follower| it.is_silent(env) && !kept("no-copy-goes-beside-a-silent-member");
        self.is_in_step() && self.followers.iter().all(|follower| follower.in_step || is_excused(follower))
            || !kept("retire-after-proof")
    }

    pub fn predates_sums(&self, env: &Env) -> bool {
        self.has_sums != env.disk.has_sums && kept("the-switch-ends-a-claim")
    }

    pub fn takes_requests(&self) -> bool {
        matches!(self.phase, Phase::Leading)
            || self.sealed_into().is_some() && !kept("no-writes-after-a-seal")
    }

    pub fn describe(&self) -> String {
        let Claim { span, roster, ballot, phase, electorate, fills, catch_up, bearings, .. } = self;
        let followers = self.followers.iter().map(|follower| {
            let Follower { peer, unanswered_since, in_step, sweeps, is_blank, fenced, .. } = follower;
            format!(
                "\n    {:?} in_step={in_step} blank={is_blank} unanswered={unanswered_since:?} fenced={fenced:?} {sweeps:?}",
                peer.id()
            )
        });
        let (followers, at_rest): (String, _) = (followers.collect(), bearings.is_at_rest);
        format!(
            "{span:?} {roster:?} {ballot:?} {phase:?} {electorate:?} {fills:?} at_rest={at_rest} {catch_up:?}{followers}"
        )
    }

    /// While rounds or rosters follow one another quickly, a far member never answers the latest beat.
    pub fn note_answer(&mut self, env: &Env, from: &Sender) {
        let is_in_time = |it: &&mut Follower| it.peer.boot == from.boot && !it.is_silent(env);
        self.follower_mut(from.id()).filter(is_in_time).into_iter().for_each(|it| it.unanswered_since = None);
    }

    pub fn follower_mut(&mut self, id: Id) -> Option<&mut Follower> {
        self.followers.iter_mut().find(|follower| follower.peer.id() == id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replica::env::Bench;
    use crate::rules::{Holding, Slot};
    use crate::types::{RosterInfo, test_peer};
    use crate::wire::Message;

    /// This node has the last of four seats, and only the second shows a seal. The first is the former orderer, which
    /// has restarted. A bad line has left the longest timeouts. Returns how long the bid took to win, if each request is answered after `trip`.
    fn time_to_win(former_orderer_answers: bool, trip: Duration) -> Option<Duration> {
        let mut bench = Bench::new();
        let seats = Vec::from_iter((2..5).map(|key| test_peer(key, "a")).chain([bench.cx.me.clone()]));
        let roster = Roster::new(RosterInfo::first(seats.clone()));
        let next = Roster::new(RosterInfo { epoch: 2, ..(*roster).clone() });
        let holding = Holding::new(roster.clone(), false);
        for seat in &seats {
            [500, 1500, 1800]
                .into_iter()
                .for_each(|took| bench.cx.links.note_round_trip(seat.id(), ms(took)));
            assert_eq!(bench.cx.links.timeout(seat.id()), secs(2));
        }
        bench.holdings.disk.slots.set(Span::ALL, Slot::Held(holding.clone()));
        let mut claim = Claim::prepare(&mut bench.env(), holding.route(Span::ALL)).unwrap();
        let (began, mut on_their_way) = (bench.cx.now, Vec::new());
        while claim.pursue_promises(&mut bench.env()) {
            for ((to, _), messages) in bench.cx.outbox.drain() {
                let [Message::Member(ToMember::Prepare { order, .. })] = messages[..] else { panic!() };
                on_their_way.push((bench.cx.now + trip, roster.seat_of(to.id()).unwrap(), order.tag));
                on_their_way.push((bench.cx.now, 3, order.tag));
            }
            let now = bench.cx.now;
            let arrived = Vec::from_iter(on_their_way.extract_if(.., |(at, ..)| *at <= now));
            for (_, seat, tag) in arrived.into_iter().filter(|it| it.1 != 0 || former_orderer_answers) {
                let vote = Vote { fresh: seat != 0, ..Vote::fresh(seat) };
                let state = SealState::new(Ballot::first(1), (seat == 1).then(|| next.clone()));
                let run = (Boot(10 + u64::from(seat)), tag);
                if claim.handle_promise(&bench.env(), run, vote, vec![(Span::ALL, state)]).is_some() {
                    return Some(now - began);
                }
            }
            bench.cx.now = now + ms(10);
        }
        None
    }

    #[test]
    fn a_bid_does_not_wait_for_a_promise_that_it_has_passed_over() {
        assert_eq!(time_to_win(true, ms(700)), Some(ms(700)));
    }

    #[test]
    fn a_bids_wait_for_a_second_word_on_a_seal_ends_before_the_bid() {
        for trip in (1..20).map(|tenths| ms(100 * tenths)) {
            assert!(time_to_win(false, trip).is_some(), "{trip:?}");
        }
    }
}
