//! Keeps the [ring clock](crate::context::ring_clock) with that of most hosts.
//!
//! A node asks its successor for the time along with a heartbeat, and now and then a random peer. If the two disagree it
//! asks more, each on another host, and takes the median.
//! No node's word counts for more than another's, so each side of a cut keeps its own time.
//!
//! But two hosts that agree on a later time outweigh any number. Many clocks can stop together, and none leap together.
//!
//! Its polls also gather what [the rule on late writes](crate::rules::lateness) asks for.

mod asking;
mod lead;
mod verdict;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use self::lead::Lead;
use super::Node;
use crate::context::Context;
use crate::context::pace::RealTime;
use crate::replica::disk::Slots;
use crate::ring::Overlay;
use crate::rules::lateness::{self, LEAD_UNHEEDED_MICROS};
use crate::types::{Boot, Contact, Id, Peer, Release, Sender, Span, Time, codec, kept, ms, secs};
use crate::wire::{RingTime, Standing, TimeCheck, Timeline, TimelineName};

/// For one that has packets of its own.
const CHECK_INTERVAL: Duration = secs(4);
/// While writes wait for a poll.
const URGENT_INTERVAL: Duration = ms(10);
/// How long a silent peer holds a poll up.
const PATIENCE: Duration = secs(1);
/// For so long after the table has grown, a peer with another time may speak for the other side of a cut.
const MEETING_TIME: Duration = secs(10);
/// A member that has met nobody for so long is the first of its ring to start, or is cut off.
const STRANDED_TIME: Duration = secs(5);
const TABLE_TIME: Duration = secs(10);
/// In a large ring some node is always returning, so one that is back waits no longer for its table to rest.
const MENDING_TIME: Duration = secs(5);
const GATEWAYS_MAX: usize = 64;
/// Telling them takes at most one of so many parts of the line.
const TELLING_PARTS: u32 = 8;
/// A node that has restarted has made any break by then.
const WATCH_TIME: Duration = secs(2);

struct Witness {
    peer: Peer,
    asked_at: RealTime,
    answer: Option<Answer>,
    /// Kept for a clock that is not yet on it.
    timeline: Option<Timeline>,
    /// The nodes of one host lose time together, so only one of them has a voice.
    has_voice: bool,
    /// A routine question names no seats, so its answer can't vouch.
    may_vouch: bool,
}

#[derive(Clone, Copy)]
struct Answer {
    time: RingTime,
    lead: Lead,
    is_set: bool,
    name: Option<TimelineName>,
    is_proven: bool,
    has_lost_seat: bool,
}

/// Whom a poll has asked so far.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Reach {
    One,
    Several,
    /// Those that share a range with this node too. Any write that was saved during a pause has reached two of them.
    Fellows,
}

pub(super) struct Timekeeper {
    rng: fastrand::Rng,
    /// Those of the poll that is under way.
    witnesses: Vec<Witness>,
    reach: Reach,
    started: RealTime,
    first_poll_at: Option<RealTime>,
    set_at: Option<RealTime>,
    nonce: u32,
    began: Option<RealTime>,
    /// The size of the table then, and whether it was whole.
    ring_len: usize,
    /// Whether the node held ranges then.
    is_member: bool,
    meeting_ends: RealTime,
    /// Until then it asks as often as if it had news to tell.
    watch_until: RealTime,
    random_due: RealTime,
    agreed_since: Option<RealTime>,
    /// Those who have vouched for the clock while it is in doubt, and when each was asked.
    vouchers: BTreeMap<Id, RealTime>,
    /// A peer that has named a timeline which prevails over this one. Chance might never pick it.
    herald: Option<Peer>,
    /// The node has just taken up a time that some fellows lack. Each voids writes as it follows, so they are told at once.
    has_news: bool,
    /// The gateways that have lately asked the time, when, and with what nonce. No poll would bring them news.
    gateways: BTreeMap<Id, (Contact, RealTime, u32)>,
    /// As they were last told it.
    told: Option<Timeline>,
    /// They are not told again before this.
    tell_at: Time,
    /// When it next looks for nodes that the table lacks, and those that it has lately asked.
    unlisted_due: RealTime,
    unlisted_asked: BTreeMap<Id, RealTime>,
}

impl Timekeeper {
    pub fn new(cx: &Context) -> Timekeeper {
        let rng = fastrand::Rng::with_seed(cx.me.boot.0);
        Timekeeper {
            rng,
            witnesses: Vec::new(),
            reach: Reach::One,
            started: cx.pace.real_now(),
            first_poll_at: None,
            set_at: None,
            nonce: 0,
            began: None,
            ring_len: 0,
            is_member: false,
            meeting_ends: RealTime::default(),
            watch_until: RealTime::default(),
            random_due: RealTime::default(),
            agreed_since: None,
            vouchers: BTreeMap::new(),
            herald: None,
            has_news: false,
            gateways: BTreeMap::new(),
            told: None,
            tell_at: cx.now,
            unlisted_due: RealTime::default(),
            unlisted_asked: BTreeMap::new(),
        }
    }

    pub fn handle(
        &mut self,
        cx: &mut Context,
        ring: &mut Overlay,
        boots: &[Boot],
        from: &Sender,
        message: TimeCheck,
    ) {
        let now = cx.pace.real_now();
        match message {
            TimeCheck::Retreats(retreats) => cx.ring_clock.retreats.hear(from.id(), retreats),
            TimeCheck::Ask { nonce, standing, timeline, seated, is_gateway, has_moved } => {
                self.follow(cx, from.id(), standing, timeline.as_ref(), standing.map(|it| it.time));
                let clock = &cx.ring_clock;
                if timeline.zip(clock.timeline()).is_some_and(|(theirs, own)| theirs.name < own.name)
                    && let Some(peer) = ring.peer(from.id())
                {
                    self.herald = Some(peer.clone());
                }
                // An earlier release doesn't say. While tables fill, its members pass for gateways.
                if is_gateway.unwrap_or_else(|| !ring.is_listed(from.id()) && ring.lists_whole_ring()) {
                    self.gateways.retain(|_, (_, at, _)| now - *at < 2 * CHECK_INTERVAL);
                    if self.gateways.len() < GATEWAYS_MAX {
                        self.gateways.insert(from.id(), (from.contact, now, nonce));
                    }
                }
                let mut tell = clock.tell(nonce, standing.is_some(), now);
                if let (TimeCheck::Tell { has_lost_seat, .. }, Some(seated)) = (&mut tell, seated) {
                    // Two clocks that step back in turn would clear each other at every step.
                    let may_vouch = lateness::may_vouch(&seated, boots)
                        && !clock.given_back(0, now).loses_proof()
                        && !lateness::declines_to_vouch(clock.has_heard_later_time(now), has_moved.is_some());
                    *has_lost_seat = (!may_vouch).then_some(true);
                }
                cx.send(&from.contact, tell)
            }
            TimeCheck::Tell { nonce, time, is_set, seconded, timeline, is_unproven, has_lost_seat } => {
                let standing = seconded.map(|seconded| Standing { time, seconded });
                self.follow(cx, from.id(), standing, timeline.as_ref(), Some(time));
                let is_proven = is_set && is_unproven != Some(true);
                let name = timeline.as_ref().map(|it| it.name);
                let lags = cx.ring_clock.at(now).lead_over(time) > LEAD_UNHEEDED_MICROS;
                if is_proven && !lags && !cx.ring_clock.is_foreign(name) {
                    ring.note_in_time(from.id(), cx.now);
                    cx.ring_clock.note_agreement(now, || ring.is_on_another_host(from));
                }
                if nonce == self.nonce {
                    let (lead, has_lost_seat) = (Lead::default(), has_lost_seat == Some(true));
                    let answer = Answer { time, lead, is_set, name, is_proven, has_lost_seat };
                    self.note_answer(cx, from, answer, timeline);
                }
            }
        }
    }

    /// The answers so far were measured against the time before.
    fn follow(
        &mut self,
        cx: &mut Context,
        peer: Id,
        standing: Option<Standing>,
        timeline: Option<&Timeline>,
        time: Option<RingTime>,
    ) {
        let missed = cx.ring_clock.missed;
        if let Some(standing) = standing.filter(|_| !cx.ring_clock.is_foreign(timeline.map(|it| it.name))) {
            cx.ring_clock.follow(standing, cx.pace.real_now());
        }
        if let Some(theirs) = timeline {
            cx.ring_clock.learn(theirs, time, cx.pace.real_now());
            cx.ring_clock.note_shown(peer, theirs, cx.pace.real_now());
        }
        if cx.ring_clock.missed != missed {
            self.witnesses.clear();
            cx.ring_clock.wants_check = true;
        }
    }

    /// A node that has restarted may break the time, and has forgotten the gateways that it should tell.
    pub fn note_restart(&mut self, cx: &mut Context) {
        if cx.config.gateway && kept("a-gateway-asks-after-a-restart") {
            self.watch_until = cx.pace.real_now() + WATCH_TIME;
            if self.answers().next().is_none() {
                // The question may have died with the earlier run.
                self.witnesses.clear();
            }
        }
    }

    /// Whether the node has waited long enough for a peer to count as started without one.
    pub fn is_stranded(&self, cx: &Context, ring: &Overlay) -> bool {
        is_alone(cx, ring) && cx.pace.real_now() >= self.started + STRANDED_TIME
    }

    fn note_answer(&mut self, cx: &mut Context, from: &Sender, answer: Answer, timeline: Option<Timeline>) {
        let is_awaited = |it: &Witness| it.peer.id() == from.id() && it.answer.is_none();
        let Some(at) = self.witnesses.iter().position(is_awaited) else { return };
        let [least, most] = [cx.pace.real_now(), self.witnesses[at].asked_at]
            .map(|then| answer.time.lead_over(cx.ring_clock.at(then)));
        self.witnesses[at].answer = Some(Answer { lead: Lead { least, most: most.max(least) }, ..answer });
        if answer.is_set && !cx.ring_clock.is_foreign(answer.name) && most >= -LEAD_UNHEEDED_MICROS {
            // On a slow line every answer seems to lag.
            let Witness { peer, asked_at, .. } = &self.witnesses[at];
            cx.ring_clock.note_agreement(*asked_at, || !peer.shares_host(&cx.me));
        }
        self.witnesses[at].timeline = timeline;
        let rank = |it: &Witness| {
            let name = it.answer.and_then(|it| it.name).map(Reverse);
            (it.answer.is_some_and(|it| it.is_set), name)
        };
        let witness = &self.witnesses[at];
        let housemate =
            self.witnesses.iter().position(|it| it.has_voice && it.peer.shares_host(&witness.peer));
        if housemate.is_none_or(|other| rank(&self.witnesses[other]) < rank(witness)) {
            housemate.into_iter().for_each(|other| self.witnesses[other].has_voice = false);
            self.witnesses[at].has_voice = true;
        }
    }

    /// It sets an alarm only while writes wait.
    pub fn advance(&mut self, cx: &mut Context, ring: &Overlay, slots: &Slots) {
        let now = cx.pace.real_now();
        if ring.listed_peer_count() > self.ring_len + self.ring_len / 8 {
            // The newcomers may be the other side of a cut, with a time of its own.
            self.meeting_ends = now + MEETING_TIME;
            (cx.ring_clock.is_disputed, cx.ring_clock.wants_check) = (true, true);
            if self.answers().next().is_none() && self.age(now) >= PATIENCE {
                // Writes lose time until some peer has answered.
                self.witnesses.clear();
            }
        }
        if kept("unlisted-nodes-are-asked-the-time") {
            self.ask_unlisted(cx, ring);
        }
        if self.witnesses.is_empty() {
            self.begin_if_due(cx, ring, slots);
        }
        self.tell_gateways(cx);
        if let Some(wait) = until_covered(cx).filter(|wait| !wait.is_zero()) {
            // The driver has fences to set apart then.
            cx.wake_after(wait);
        }
        // The node may be ready then.
        ring.first_table_at().into_iter().for_each(|at| _ = cx.is_due(at + cx.config.drain_time));
        if self.is_urgent(cx) && !is_alone(cx, ring) {
            cx.wake_after(URGENT_INTERVAL);
        }
        if self.witnesses.is_empty() {
            return;
        }
        let (answers, age) = (self.answers().count(), self.age(now).saturating_sub(self.own_delay()));
        let is_awaited = self.is_urgent(cx) || self.is_asking_fellows_to_set(cx);
        let is_overdue = |it: &Witness| is_awaited && age >= cx.links.timeout_for(&it.peer);
        if age < PATIENCE && !self.witnesses.iter().all(|it| it.answer.is_some() || is_overdue(it)) {
            return;
        }
        let is_borne_out = cx.ring_clock.sure_error(now).is_some()
            && answers > 0
            && self.answers().all(|it| it.lead.error_after(0).is_some());
        let is_far_back =
            |by| by < -LEAD_UNHEEDED_MICROS || by < 0 && cx.ring_clock.given_back(by, now).loses_proof();
        let may_lag = || cx.ring_clock.is_warned() || is_far_back(self.correction(cx));
        if self.reach == Reach::One && !is_borne_out {
            (self.reach, self.began) = (Reach::Several, Some(now));
            self.ask_at_random(cx, ring, slots);
        } else if self.reach == Reach::Several && answers > 0 && may_lag() {
            (self.reach, self.began) = (Reach::Fellows, Some(now));
            self.ask_fellows(cx, ring, slots);
        } else if answers > 0 {
            // Otherwise a change of timeline, or a break, would soon void the first writes.
            let is_settled = |it: Answer| it.is_proven && !cx.ring_clock.is_foreign(it.name);
            let are_peers_settled =
                !self.is_member || self.herald.is_none() && self.answers().all(is_settled);
            self.conclude(cx, slots);
            tell_retreats(cx, ring, slots);
            self.open_if_due(cx, are_peers_settled);
        } else if age >= CHECK_INTERVAL || self.is_urgent(cx) && age >= PATIENCE {
            cx.ring_clock.is_disputed = true;
            self.witnesses.clear();
        }
    }

    /// Their writes are void until they have heard of a break.
    fn tell_gateways(&mut self, cx: &mut Context) {
        let has_news = self.told.as_ref() != cx.ring_clock.timeline();
        if has_news && cx.is_due(self.tell_at) && kept("gateways-are-told-of-a-break") {
            self.told = cx.ring_clock.timeline().cloned();
            let now = cx.pace.real_now();
            for (gateway, _, nonce) in self.gateways.values().filter(|it| now - it.1 < 2 * CHECK_INTERVAL) {
                let tell = cx.ring_clock.tell(*nonce, false, now);
                let sending = cx.budget.transfer_time(codec::encoded_len(&tell));
                self.tell_at = self.tell_at.max(cx.now) + sending * TELLING_PARTS;
                cx.send(gateway, tell);
            }
        }
    }

    fn age(&self, now: RealTime) -> Duration {
        self.began.map_or(Duration::MAX, |began| now - began)
    }

    /// Behind a queue on this node's own line every answer is late, so the rest get their time from the first.
    fn own_delay(&self) -> Duration {
        let trip = self.answers().map(|it| it.lead.most - it.lead.least).min();
        let trip = trip.filter(|it| *it > LEAD_UNHEEDED_MICROS && kept("a-poll-waits-from-its-first-answer"));
        Duration::from_micros(trip.unwrap_or(0) as u64)
    }

    fn is_urgent(&self, cx: &Context) -> bool {
        let are_names_merging = self.has_news || self.herald.is_some();
        cx.ring_clock.is_set()
            && (are_names_merging || cx.ring_clock.holds_writes() || cx.ring_clock.wants_fellows)
    }

    /// Such a member holds the writes to its own ranges meanwhile.
    fn is_asking_fellows_to_set(&self, cx: &Context) -> bool {
        !cx.ring_clock.is_set() && self.is_member
    }

    fn open_if_due(&mut self, cx: &mut Context, are_peers_settled: bool) {
        let now = cx.pace.real_now();
        if !cx.ring_clock.is_proven() || cx.ring_clock.is_open() {
            return;
        }
        if now >= *self.set_at.get_or_insert(now) + TABLE_TIME || are_peers_settled {
            let wait = cx.config.drain_time.max(until_covered(cx).unwrap_or_default());
            cx.ring_clock.open(now + wait);
            cx.wake_after(wait);
        }
    }

    fn answers(&self) -> impl Iterator<Item = Answer> {
        self.witnesses.iter().filter_map(|witness| witness.answer)
    }

    fn voices(&self) -> impl Iterator<Item = &Witness> {
        self.witnesses.iter().filter(|witness| witness.has_voice)
    }
}

impl Node {
    /// It changes when a peer that was away is back, or any after a long silence. A write whose time began before that may
    /// lose the time apart.
    pub fn last_return(&self) -> (Option<Time>, Option<RingTime>) {
        (self.ring.returned_at(), self.cx.ring_clock.resumed_at(self.cx.pace.real_now()))
    }

    /// Whether it has been out of touch so lately that a new write may lose that time, though gets are served.
    pub fn is_catching_up(&self) -> bool {
        let (cx, ring) = (&self.cx, &self.ring);
        let (back_for, wait) = (cx.ring_clock.time_since_silence(cx.pace.real_now()), cx.config.drain_time);
        let is_table_mended = || {
            ring.is_table_filled()
                && !ring.weather().is_cut_off()
                && ring.returned_at().is_none_or(|at| cx.now > at + wait)
        };
        // No other host will ever agree with a ring on one.
        let is_elsewhere = |peer: &Peer| !peer.shares_host(&cx.me);
        let mut seats = self.replica.disk().slots.held(Span::ALL).flat_map(|(_, it)| &it.roster.seats);
        (back_for <= wait || back_for < MENDING_TIME && !is_table_mended())
            && (seats.any(is_elsewhere) || ring.successors().iter().any(is_elsewhere))
    }
}

/// Any fellow may order the next write.
fn tell_retreats(cx: &mut Context, ring: &Overlay, slots: &Slots) {
    let Some(retreats) = cx.ring_clock.retreats.take_news() else { return };
    let seats = slots.held(Span::ALL).flat_map(|(_, holding)| &holding.roster.seats);
    let fellows = BTreeMap::from_iter(seats.filter(|it| !cx.is_me(it)).map(|it| (it.id(), it)));
    for fellow in fellows.into_values() {
        let fellow = ring.latest(cx, fellow);
        if fellow.release() >= Release::SWITCH_0_5_1 {
            cx.send(&fellow.contact, TimeCheck::Retreats(retreats.clone()));
        }
    }
}

/// How long it is until a new write is not void, if any ever was.
fn until_covered(cx: &Context) -> Option<Duration> {
    let lead = cx.ring_clock.covered_from()?.lead_over(cx.ring_clock.at(cx.pace.real_now()));
    Some(Duration::from_micros(lead.max(0) as u64))
}

fn is_alone(cx: &Context, ring: &Overlay) -> bool {
    ring.successor().is_none_or(|peer| cx.is_me(peer))
}
