//! One get: it asks the key's members what they hold, and ends when their reports prove an answer.
//!
//! No orderer takes part, and nothing is written. Whether reports prove anything is for [`crate::rules::proof`]
//! to say. This file decides only whom to ask, and when.

mod long;

use std::time::Duration;

use super::digs::Digs;
use super::evidence::{Evidence, Finding};
use super::mending;
use super::room::RECORD_LEN_MAX;
use crate::context::links::backoff;
use crate::serve::agenda::Timed;
use crate::serve::arrivals::Outlook;
use crate::serve::grants::Turn;
use crate::serve::paths::{Fanout, Path};
use crate::serve::search::{Candidate, Search, TRIES_PER_FULL_ROUND};
use crate::serve::{Env, paths};
use crate::types::{Contact, Id, Mode, Neighbourhood, Record, Sender, Time, Version, ms, secs};
use crate::wire::{Class, Content, Read, Report, Route};

/// Duplicate reports must not each bring on another request for the record.
const FETCHES_MAX: u8 = 2;
/// The most members that are asked for the record because others are late with it.
const SOURCES_MAX: usize = 3;
/// How long members that have left a record out get to make room for it.
const ROOM_WAIT: Duration = ms(200);
const RETRY_MAX: Duration = secs(1);
/// How often a get that rests looks whether others have succeeded, and so paid for its next try.
const DIG_POLL: Duration = ms(400);
/// In an upheaval, or beside a full line, a member is taken to be only slow for so many retries.
const THRIFTY_RETRIES: u32 = 6;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum State {
    /// This node knows of no member, and waits for a lookup.
    Locating,
    /// The nearest members have been asked, and each that is late is replaced. Nearly every get ends here.
    Asking(Fanout),
    /// The answer is proven, and is longer than the get has room for.
    AwaitingRoom,
    /// The answer is proven, and a member that has it has been asked for its bytes.
    Fetching { fetches: u8 },
    /// Everyone is asked again at each timeout.
    Retrying,
}

#[derive(Debug, PartialEq)]
pub(in crate::serve) enum Step {
    Waiting,
    /// The members disagree in a way that only a write by the orderer will settle. The get goes on meanwhile.
    NeedsOrderer,
    /// It sends nothing more until [`Get::take_room`].
    NeedsRoom(usize),
    OutOfReach,
    /// The answer is proven, and its bytes are taking their time. The get goes on.
    Arriving(Outlook),
    /// The answer is proven, and the get does without so long a record.
    Long {
        version: Version,
        record_len: usize,
    },
    Done(Option<Record>),
}

pub(super) struct Get {
    /// What each of its reads says.
    pub read: Read,
    pub(super) state: State,
    /// The longest record that it may ask for, unless it is short.
    pub(super) room: usize,
    wants_value: bool,
    pub(super) timeout_at: Time,
    /// When more members may have to be asked, well before the timeout.
    hedge_at: Time,
    /// Until then it tries again only if that can be paid for.
    rests_until: Time,
    watch: long::Watch,
    search: Search,
    evidence: Evidence,
    /// The members that were asked for the record. The first sends it if there is room.
    sources: Vec<Id>,
    /// The members that were asked again, for lagging or for being late.
    prompted: Vec<Id>,
    asked_at: Time,
    retries: u32,
    /// Whether the range has lost a member lately.
    is_mending: bool,
    has_asked_orderer: bool,
    /// A member whose line is full sends its roster only if it is asked to.
    seeks_route: bool,
}

impl Timed for Get {
    fn wake_at(&self) -> Time {
        self.timeout_at.min(self.hedge_at).min(self.watch.look_at)
    }
}

impl Get {
    /// `cached` is a record that the key has had. If it still does, no member need send it. With no `room`, it
    /// never asks for a long one.
    pub fn begin(env: &mut Env, read: Read, cached: Option<Record>, room: Option<usize>) -> Get {
        let mut get = Get {
            read,
            state: State::Locating,
            room: room.unwrap_or(0),
            wants_value: room.is_some(),
            timeout_at: env.cx.now + RETRY_MAX,
            hedge_at: Time::NEVER,
            rests_until: Time(0),
            watch: long::Watch::IDLE,
            search: Search::default(),
            evidence: Evidence::new(env.cx.config.requires_0_5),
            sources: Vec::new(),
            prompted: Vec::new(),
            asked_at: env.cx.now,
            retries: 0,
            is_mending: false,
            has_asked_orderer: false,
            seeks_route: false,
        };
        cached.into_iter().for_each(|record| get.evidence.add_record(&record));
        if get.search.recall(env, read.id) {
            get.ask_first(env);
        } else {
            get.search.look_up(env, read.tag, read.id);
        }
        get
    }

    fn read(&self, len_max: u32) -> Read {
        let (have, want) = (self.evidence.have().map(|record| record.version), self.evidence.want());
        let behind = (self.retries >= 2).then(|| self.evidence.seats_behind()).filter(|seats| *seats != 0);
        let assumed = if self.seeks_route && len_max > 0 { 0 } else { self.search.assumed };
        Read { assumed, len_max, have, want, behind, ..self.read }
    }

    pub fn warm(&self) {
        crate::types::prefetch(&self.search.nodes[..]);
        self.evidence.warm();
    }

    pub fn last_record(&self) -> Option<&Record> {
        self.evidence.have()
    }

    fn ask_first(&mut self, env: &mut Env) {
        let doubtful = mending::widen(env, &mut self.search, self.read.id);
        self.is_mending = doubtful.is_some();
        let (doubtful, asks_all) = (doubtful.unwrap_or_default(), self.asks_all(env));
        let (members, id) = (&mut self.search.nodes, self.read.id);
        let is_resting = |member: &Candidate| !env.grants.allows(id, member.id(), Turn::First, env.cx.now);
        members.sort_by_key(|member| {
            (
                is_resting(member),
                member.path.is_unresponsive,
                doubtful.contains(&member.id()),
                member.path.rank(member.id(), id),
            )
        });
        let paths: Vec<Path> = members.iter().map(|member| member.path).collect();
        env.cx.modes.note(if paths.iter().all(|path| path.is_near) { Mode::NearGet } else { Mode::FarGet });
        let mut fanout = Fanout::over(&paths, self.read.is_far);
        if asks_all {
            (fanout.asked, fanout.sources) = (paths.len(), fanout.sources.max(2));
        }
        if paths.iter().any(|path| path.is_full) {
            fanout.sources = 1;
        }
        // A record is five reports long, so it is left to the members whose lines have room.
        let mut ranks = Vec::from_iter(fanout.pick_sources(paths.len(), &mut env.cx.rng));
        let (count, strain) =
            (ranks.len(), |rank: &usize| (paths[*rank].is_full, env.grants.strain(id, members[*rank].id())));
        if ranks.iter().any(|rank| strain(rank) != Default::default()) {
            let is_fit = |it: &Candidate| !is_resting(it) && !it.path.is_unresponsive;
            let others =
                Vec::from_iter((0..fanout.asked).filter(|it| !ranks.contains(it) && is_fit(&members[*it])));
            ranks.extend(others);
            ranks.sort_by_key(strain);
        }
        self.sources = ranks[..count].iter().map(|rank| members[*rank].id()).collect();
        self.read.is_far = fanout.is_far;
        self.state = State::Asking(fanout);
        self.ask(env, |rank, _| rank < fanout.asked);
        self.start_timeout(env);
        self.hedge(env);
    }

    /// A mending range's spares may be dead or lack the records, and to find that out would take a round trip for each.
    /// But the ring can't afford it when all ranges are mending.
    fn asks_all(&self, env: &Env) -> bool {
        self.is_mending && !env.ring.is_in_upheaval(env.cx)
    }

    fn ask(&mut self, env: &mut Env, is_chosen: impl Fn(usize, &Candidate) -> bool) {
        // A second copy would share the line with the first, and nothing can stop either.
        self.ask_with(env, !self.is_arriving(env), is_chosen);
    }

    fn ask_with(&mut self, env: &mut Env, wants_long: bool, is_chosen: impl Fn(usize, &Candidate) -> bool) {
        // A node whose clock is slowed would be long in asking again.
        let is_spare = env.ring.is_in_upheaval(env.cx)
            && matches!(self.state, State::Asking(_))
            && !env.cx.pace.is_slowed()
            && self.search.surplus(env, |it| !it.is_late(env.cx.now)) > 0;
        let mut has_asked = false;
        for index in 0..self.search.nodes.len() {
            let member = self.search.nodes[index];
            let turn = if member.is_unasked() { Turn::First } else { Turn::Again };
            // A range that has lost members may have none to spare, whatever they grant.
            let is_needed = self.is_mending && turn == Turn::First;
            if is_chosen(index, &member)
                && (env.grants.take(self.read.id, member.id(), turn, env.cx.now) || is_needed)
            {
                let len_max = match self.sources.iter().position(|source| *source == member.id()) {
                    Some(0) if wants_long => {
                        self.search.nodes[index].asked_for_long_at = Some(env.cx.now);
                        let room = if self.room >= RECORD_LEN_MAX { u32::MAX } else { self.room as u32 };
                        room.max(env.cx.config.tuning.short_record_max)
                    }
                    None if self.evidence.is_unanimous() => 0,
                    None if member.path.is_full => 0,
                    None if !env.grants.strain(self.read.id, member.id()).is_zero() => 0,
                    _ => env.cx.config.tuning.short_record_max,
                };
                let read = Read { is_spare, ..self.read(len_max) };
                self.search.nodes[index].ask(env, read);
                has_asked = true;
            }
        }
        if has_asked {
            self.start_timeout(env);
        }
    }

    fn start_timeout(&mut self, env: &Env) {
        let timeout = backoff(self.search.timeout(env), self.retries.saturating_sub(1) / 2);
        (self.asked_at, self.timeout_at) = (env.cx.now, env.cx.now + timeout.min(RETRY_MAX));
    }

    fn ask_the_rest(&mut self, env: &mut Env) {
        self.ask(env, |_, member| member.is_unasked());
    }

    /// Whether a member that was asked for the record may yet send it. A long one is never late.
    fn awaits_source(&self, env: &Env) -> bool {
        let is_long = self.evidence.len_max() > env.cx.config.tuning.short_record_max;
        let sources = &self.sources[..if is_long { self.sources.len().min(1) } else { self.sources.len() }];
        let is_awaited = |member: &&Candidate| member.is_awaited && (is_long || !member.is_late(env.cx.now));
        self.search.nodes.iter().filter(is_awaited).any(|member| sources.contains(&member.id()))
            || is_long && self.is_arriving(env)
    }

    /// Asks the next nearest member in place of each that is late, for its report or for the record.
    fn hedge(&mut self, env: &mut Env) {
        self.hedge_at = Time::NEVER;
        let State::Asking(fanout) = self.state else { return };
        if self.search.nodes.iter().all(|member| member.path.is_near) {
            return;
        }
        let now = env.cx.now;
        if self.evidence.lacks_record() && !self.awaits_source(env) && self.sources.len() < SOURCES_MAX {
            let is_fit = |member: &&Candidate| {
                !member.is_late(now) && !member.path.is_full && !self.sources.contains(&member.id())
            };
            if let Some(source) = self.search.nodes.iter().find(is_fit).map(Candidate::id) {
                self.sources.push(source);
                self.ask(env, |_, member| member.id() == source);
            }
        }
        let late = self.search.nodes.iter().filter(|member| member.is_late(now)).count();
        let asked = if self.evidence.is_unanimous() { fanout.asked + late } else { usize::MAX };
        self.ask(env, |rank, member| rank < asked && member.is_unasked());
        if late > 0 && self.search.surplus(env, |it| !it.is_late(now)) < 0 {
            let is_due = |it: &&Candidate| it.is_late(now) && !it.path.is_unresponsive;
            let due = Vec::from_iter(self.search.nodes.iter().filter(is_due).map(|it| it.contact));
            due.into_iter().for_each(|member| self.prompt(env, member));
        }
        let times = self.search.nodes.iter().filter_map(Candidate::late_at);
        self.hedge_at = times.filter(|at| *at > now).min().unwrap_or(Time::NEVER);
    }

    /// Asks a member a second time, ahead of the timeout.
    fn prompt(&mut self, env: &mut Env, member: Contact) {
        if !self.prompted.contains(&member.id())
            && env.grants.take(self.read.id, member.id(), Turn::Again, env.cx.now)
        {
            self.prompted.push(member.id());
            let is_lacking = self.evidence.lacks_record() || self.evidence.want().is_some();
            let len_max = if is_lacking { env.cx.config.tuning.short_record_max } else { 0 };
            env.cx.send(&member, self.read(len_max));
        }
    }

    pub fn handle_found(&mut self, env: &mut Env, found: &Option<Neighbourhood>) {
        self.search.add_found(env, found);
        match self.state {
            State::Locating if found.is_some() => self.ask_first(env),
            State::Locating => {}
            _ => self.ask_the_rest(env),
        }
    }

    pub fn handle_report(&mut self, env: &mut Env, from: &Sender, report: Report) -> Step {
        self.search.note_answer(env, from);
        report.sealed.iter().for_each(|epoch| self.evidence.note_seal(*epoch));
        if report.is_from_outsider(from.id()) {
            // The next nearest takes its place.
            self.search.nodes.sort_by_key(|member| member.id() == from.id());
        } else {
            self.evidence.add(from.contact, &report);
        }
        let step = match self.evidence.finding() {
            Finding::Proven(record) => {
                self.end(env);
                return Step::Done(record);
            }
            Finding::Lacking(content) => self.fetch(env, content),
            Finding::Unproven => {
                if let Some(route) = report.route.filter(|route| route.roster.is_well_formed()) {
                    self.follow_route(env, &route);
                }
                self.seek_proof(env)
            }
        };
        self.hedge(env);
        step
    }

    /// Notes the members that have long been silent, so that the next get does not count on them.
    fn end(&self, env: &mut Env) {
        for member in self.search.nodes.iter().filter(|member| member.is_late(env.cx.now)) {
            if env.cx.links.last_heard(member.id()).is_some_and(|at| env.cx.now - at > RETRY_MAX) {
                env.cx.links.note_unanswered(member.id(), env.cx.now);
            }
        }
    }

    /// A version names one value for ever, so a record that an earlier get was sent is as good as any.
    pub fn lend(&mut self, record: &Record) {
        self.evidence.add_record(record);
    }

    /// Takes a report that was made for a later get of the same key, and so after this one began.
    pub fn overhear(&mut self, from: &Sender, report: &Report) -> Step {
        self.evidence.add(from.contact, report);
        match self.evidence.finding() {
            Finding::Proven(record) => Step::Done(record),
            _ => Step::Waiting,
        }
    }

    /// A member sends its roster when the get assumed other members.
    fn follow_route(&mut self, env: &mut Env, route: &Route) {
        self.search.add_route(env, route);
        self.is_mending |= route.roster.seats.iter().any(|seat| env.ring.is_absent(seat.id()));
        match self.state {
            // After an outage nearly every guess is a little off, so only the nearest of the true members are added.
            State::Asking(fanout) if env.cx.links.policy().asks_sparingly => {
                let is_seated = |id| route.roster.seat_of(id).is_some();
                self.search
                    .nodes
                    .sort_by_key(|it| (!is_seated(it.id()), it.path.rank(it.id(), self.read.id)));
                let asked = if self.asks_all(env) { route.roster.seats.len() } else { fanout.asked };
                self.ask(env, |rank, member| rank < asked && member.is_unasked());
            }
            _ => self.ask_the_rest(env),
        }
    }

    /// Acts at once on what reports have shown, where waiting for the timeout would only waste it.
    fn seek_proof(&mut self, env: &mut Env) -> Step {
        if env.cx.links.policy().asks_sparingly {
            let laggards: Vec<Contact> = self.evidence.laggards().collect();
            laggards.into_iter().for_each(|laggard| self.prompt(env, laggard));
        }
        let is_expected =
            |member: &Candidate| member.is_awaited && !env.cx.links.is_unresponsive(member.id(), env.cx.now);
        if self.search.nodes.iter().any(is_expected) {
            Step::Waiting
        } else if self.search.nodes.iter().any(Candidate::is_unasked) {
            self.ask_the_rest(env);
            Step::Waiting
        } else if matches!(self.state, State::Asking(_)) && !self.evidence.is_sealed() {
            self.retry(env, true)
        } else {
            Step::Waiting
        }
    }

    /// A source gets time to send the proven record if it still may, and otherwise a holder is asked.
    fn fetch(&mut self, env: &mut Env, content: Content) -> Step {
        let fetches = if let State::Fetching { fetches } = self.state { fetches } else { 0 };
        let len = if let Content::Present { len, .. } = content { len } else { 0 };
        let is_short = len <= env.cx.config.tuning.short_record_max;
        if self.state == State::AwaitingRoom {
            return Step::Waiting;
        } else if let Content::Present { version, .. } = content
            && !(is_short || self.wants_value)
        {
            self.end(env);
            return Step::Long { version, record_len: len as usize };
        } else if !is_short && len as usize > self.room {
            (self.state, self.timeout_at) = (State::AwaitingRoom, Time::NEVER);
            return Step::NeedsRoom(len as usize);
        }
        // If one source has left the record out, so will the others but the first.
        if fetches == 0 && self.evidence.holders(content).any(|holder| self.sources.contains(&holder.id())) {
            self.sources.truncate(1);
        }
        if !self.awaits_source(env) && fetches < FETCHES_MAX {
            let is_holder = |id: &Id| self.evidence.holders(content).any(|holder| holder.id() == *id);
            let (mut sources, others): (Vec<Id>, Vec<Id>) =
                self.search.nodes.iter().map(Candidate::id).partition(is_holder);
            // The nearest members may have had it too. If none still does, it takes a quorum to prove what they send.
            match (is_short && !self.evidence.is_unanimous(), fetches) {
                (true, 0) => {
                    sources = sources.into_iter().take(1).chain(others.into_iter().take(1)).collect()
                }
                (true, _) => sources.extend(others),
                (false, _) => {
                    // One that has left a long record out has no room for it.
                    sources.sort_by_key(|holder| !is_short && self.sources.contains(holder));
                    sources.truncate(if is_short { 2 } else { 1 });
                }
            }
            (self.state, self.sources) = (State::Fetching { fetches: fetches + 1 }, sources.clone());
            self.ask(env, |_, member| sources.contains(&member.id()));
        }
        let mut transfer = env.cx.budget.transfer_time(2 * len as usize);
        if !self.awaits_source(env) {
            transfer = transfer.min(ROOM_WAIT);
        }
        self.timeout_at = self.asked_at + self.search.timeout(env) + transfer;
        self.keep_watch(env, len as usize);
        Step::Waiting
    }

    pub fn take_room(&mut self, env: &mut Env, len: usize) -> Step {
        self.room += len;
        if self.state != State::AwaitingRoom {
            return Step::Waiting;
        }
        self.state = State::Fetching { fetches: 0 };
        match self.evidence.finding() {
            Finding::Lacking(content) => {
                // What the first sources were asked for was too short.
                self.sources.clear();
                self.fetch(env, content)
            }
            Finding::Proven(record) => Step::Done(record),
            Finding::Unproven => self.retry(env, true),
        }
    }

    /// A get that is `covered` has an earlier one of its key to dig for it, and a later one whose reports it hears.
    pub fn handle_timer(&mut self, env: &mut Env, is_covered: bool, digs: &mut Digs) -> Step {
        let outlook = self.look(env);
        match self.follow_timeout(env, is_covered, digs) {
            Step::Waiting => outlook.map_or(Step::Waiting, Step::Arriving),
            step => step,
        }
    }

    fn follow_timeout(&mut self, env: &mut Env, is_covered: bool, digs: &mut Digs) -> Step {
        if env.cx.now < self.timeout_at {
            self.hedge(env);
            return Step::Waiting;
        }
        self.hedge_at = Time::NEVER;
        if self.search.is_out_of_reach(env, self.read.id, self.retries + 1) {
            return Step::OutOfReach;
        } else if is_covered {
            (self.state, self.retries) = (State::Retrying, self.retries + 1);
            self.start_timeout(env);
            return Step::Waiting;
        }
        if !env.cx.has_room_or_defers(Class::Request, &mut self.timeout_at) {
            return Step::Waiting;
        }
        let is_afforded = self.retries == 0 || digs.take(env.cx.now);
        if !is_afforded && env.cx.now < self.rests_until {
            self.timeout_at = self.rests_until.min(env.cx.now + DIG_POLL);
            return Step::Waiting;
        }
        let step = self.retry(env, is_afforded);
        if !is_afforded && env.cx.links.policy().asks_sparingly {
            self.rests_until = env.cx.now + 2 * RETRY_MAX;
            self.timeout_at = self.timeout_at.max(env.cx.now + DIG_POLL);
        }
        step
    }

    /// Asks everyone again. From the second time the silent are also asked through relays, and from the third
    /// a lookup checks that they are the right nodes at all.
    fn retry(&mut self, env: &mut Env, is_afforded: bool) -> Step {
        env.cx.counters.slow_gets += u64::from(self.retries == 0);
        (self.state, self.retries) = (State::Retrying, self.retries + 1);
        let has_met_no_member = self.evidence.reporters().is_empty() && !self.evidence.is_sealed();
        let has_full_lines = self.search.has_full_lines(env);
        let is_queued = has_full_lines && (self.retries < THRIFTY_RETRIES || self.needs_only_room(env));
        self.seeks_route = has_full_lines && !is_queued;
        let is_thrifty = is_queued || env.ring.is_in_upheaval(env.cx) && !has_met_no_member;
        let may_dig = is_afforded && !is_queued && self.search.may_dig(env.cx.now);
        for silent in self.search.nodes.iter().filter(|member| member.is_awaited) {
            env.cx.links.note_unanswered(silent.id(), env.cx.now);
            let is_worth_it = !is_thrifty
                || silent.may_count(env) && (self.retries == 2 || self.retries >= THRIFTY_RETRIES);
            if may_dig && self.retries >= 2 && is_worth_it {
                paths::send_by_relay(
                    env,
                    self.search.answered(),
                    &silent.contact,
                    self.read(env.cx.config.tuning.short_record_max),
                );
            }
        }
        // Nodes that all answer, and with nothing, are the wrong ones and not swamped ones.
        let is_misled =
            self.search.nodes.iter().all(|member| member.has_answered) && !self.evidence.is_sealed();
        let is_lost = (!self.search.recall(env, self.read.id) || is_misled && self.retries >= 2)
            && self.evidence.reporters().is_empty();
        // A lookup seldom finds more than a holder can tell, and a crowd's would all go to one node.
        let is_crowd = env.grants.direct(self.read.id, env.cx.config.replicas).is_some()
            && !self.evidence.reporters().is_empty();
        // Those that have answered can add nothing, and the orderer lacks the same members.
        let awaits_quorum = is_thrifty && self.search.surplus(env, |it| it.has_answered) < 0;
        let is_overdue = self.retries >= if awaits_quorum { THRIFTY_RETRIES } else { 3 };
        if may_dig && (is_lost || is_overdue && !is_crowd) {
            self.search.look_up(env, self.read.tag, self.read.id);
        }
        if may_dig && self.retries >= 2 && has_met_no_member && self.search.has_majority_answered() {
            self.search.widen(env, self.read.id);
        }
        // The members may be silent because their lines are full, so only one is asked for the record while they agree.
        let source = env.cx.rng.choice(self.evidence.reporters()).map(Contact::id);
        let source = source.or_else(|| env.cx.rng.choice(&self.search.nodes).map(Candidate::id));
        self.sources = source.into_iter().collect();
        if is_thrifty && !self.retries.is_multiple_of(TRIES_PER_FULL_ROUND) {
            self.ask_those_needed(env, awaits_quorum, is_queued);
        } else {
            self.ask(env, |_, _| true);
        }
        self.start_timeout(env);
        // One retry nearly always settles a disagreement, as its reports are all at or above the first ones.
        let needs_orderer = self.evidence.is_contested()
            && self.retries >= 2
            && !self.has_asked_orderer
            && (!awaits_quorum || is_overdue && !is_queued);
        self.has_asked_orderer |= needs_orderer;
        if needs_orderer { Step::NeedsOrderer } else { Step::Waiting }
    }

    /// Whether a quorum is known to be in reach, so that nothing but room on its lines is lacking.
    fn needs_only_room(&self, env: &Env) -> bool {
        let is_in_reach = |it: &Candidate| match it.has_answered {
            true => self.evidence.reporters().contains(&it.contact),
            false => env.cx.links.has_full_line(it.id(), env.cx.now),
        };
        self.search.surplus(env, is_in_reach) >= 0
    }

    pub fn note_orderer_failed(&mut self) {
        self.has_asked_orderer = false;
    }

    /// The source tells of a new roster. A silent member likely has the earlier reads in its queue, and is asked every other time.
    /// But a read that `is_queued` for a line moves ahead each time.
    fn ask_those_needed(&mut self, env: &mut Env, awaits_quorum: bool, is_queued: bool) {
        let asks_silent = is_queued || self.retries == 1 || self.retries.is_multiple_of(2);
        let is_needed = |it: &&Candidate| {
            self.sources.contains(&it.id()) && (!is_queued || self.evidence.lacks_record())
                || it.may_count(env) && if it.has_answered { !awaits_quorum } else { asks_silent }
        };
        let needed = Vec::from_iter(self.search.nodes.iter().filter(is_needed).map(Candidate::id));
        self.ask(env, |_, member| needed.contains(&member.id()));
    }
}
