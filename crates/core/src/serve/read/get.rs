//! One get: it asks the key's members what they hold, and ends when their reports prove an answer.
//!
//! No owner takes part, and nothing is written. Whether reports prove anything is for [`crate::rules::proof`]
//! to say. This file decides only whom to ask, and when.

use std::time::Duration;

use super::evidence::{Evidence, Finding};
use crate::context::links::{Links, backoff};
use crate::serve::agenda::Timed;
use crate::serve::search::{Candidate, Search};
use crate::serve::{Env, paths};
use crate::types::{Ballot, Contact, Id, Mode, Neighbourhood, Record, Sender, Time, majority, secs};
use crate::wire::{Content, Read, Report, Route};

/// Duplicate reports must not each bring on another request for the record.
const FETCHES_MAX: u8 = 2;
/// In a crowd, one retry in so many uses relays and lookups, which would otherwise swamp the members too.
const CROWD_DIGGERS: u8 = 16;
const RETRY_MAX: Duration = secs(1);

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum State {
    /// This node knows of no member, and waits for a lookup.
    Locating,
    /// The first reads are out. Nearly every get ends here.
    Asking,
    /// The answer is proven, and a member that has it has been asked for its bytes.
    Fetching { fetches: u8 },
    /// Everyone is asked again at each timeout.
    Retrying,
    /// The caller is trying another way. Reports still count, but nothing is sent.
    Suspended,
}

/// What a get should do if the key's members have more readers than they can answer.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(in crate::serve) enum Standing {
    /// Press on: many nodes wait for this one get.
    Privileged,
    /// Retry slowly, and let the members ignore it.
    Plain,
    /// Say so to the caller, which has another way to the answer.
    Replaceable,
}

#[derive(Debug, PartialEq)]
pub(in crate::serve) enum Step {
    Waiting,
    /// The members seem swamped, and the get is suspended until it is resumed.
    Swamped,
    /// The members disagree in a way that only a write by the owner will settle. The get goes on meanwhile.
    NeedsOwner,
    Done(Option<Record>),
}

pub(super) struct Get {
    tag: u64,
    pub id: Id,
    pub(super) state: State,
    wake_at: Time,
    standing: Standing,
    /// Whether the members say that the key has too many readers.
    pub is_hot: bool,
    search: Search,
    evidence: Evidence,
    /// The member that is asked for the record, however long it is.
    source: Option<Id>,
    /// The members that were asked again for lagging.
    prompted: Vec<Id>,
    asked_at: Time,
    timeouts: u32,
    retries: u32,
    has_asked_owner: bool,
}

impl Timed for Get {
    fn wake_at(&self) -> Time {
        self.wake_at
    }
}

impl Get {
    /// `cached` is a record that the key has had. If it still does, no member need send it.
    pub fn begin(
        env: &mut Env,
        (tag, id): (u64, Id),
        cached: Option<Record>,
        standing: Standing,
        is_hot: bool,
    ) -> Get {
        let mut get = Get {
            tag,
            id,
            state: State::Locating,
            wake_at: env.cx.now + RETRY_MAX,
            standing,
            is_hot,
            search: Search::default(),
            evidence: Evidence::default(),
            source: None,
            prompted: Vec::new(),
            asked_at: env.cx.now,
            timeouts: 0,
            retries: 0,
            has_asked_owner: false,
        };
        cached.into_iter().for_each(|record| get.evidence.add_record(record));
        if get.search.recall(env, id) {
            get.ask_first(env);
        } else {
            get.search.look_up(env, tag, id);
        }
        get
    }

    fn is_in_crowd(&self) -> bool {
        self.is_hot && self.standing != Standing::Privileged
    }

    fn read(&self, len_max: u32) -> Read {
        Read {
            tag: self.tag,
            id: self.id,
            assumed: self.search.assumed,
            len_max,
            owner_silent: false,
            have: self.evidence.have(),
            may_be_shed: self.standing == Standing::Replaceable || self.is_in_crowd(),
        }
    }

    /// On one network a retry is cheap and messages are not, so only a majority is asked. Across the
    /// internet it is the other way round, so all are.
    fn ask_first(&mut self, env: &mut Env) {
        let members = &mut self.search.nodes;
        let is_near = members.iter().all(|member| paths::is_near(env, member.id()));
        let count = if is_near { majority(members.len()) } else { members.len() };
        members.sort_by_cached_key(|member| paths::rank(env, member.id(), self.id));
        env.cx.modes.note(if is_near { Mode::NearGet } else { Mode::FarGet });
        (self.state, self.source) = (State::Asking, members.first().map(Candidate::id));
        self.ask(env, if is_near { 0 } else { env.cx.config.tuning.short_record_max }, |rank, _| {
            rank < count
        });
    }

    fn ask(&mut self, env: &mut Env, len_max: u32, is_chosen: impl Fn(usize, &Candidate) -> bool) {
        let mut has_asked = false;
        for index in 0..self.search.nodes.len() {
            let member = self.search.nodes[index];
            if is_chosen(index, &member) {
                let read = self.read(if self.source == Some(member.id()) { u32::MAX } else { len_max });
                self.search.nodes[index].ask(env, read);
                has_asked = true;
            }
        }
        if has_asked {
            let timeout = backoff(self.search.timeout(env), self.retries.saturating_sub(1) / 2);
            (self.asked_at, self.wake_at) = (env.cx.now, env.cx.now + timeout.min(RETRY_MAX));
        }
    }

    fn ask_the_rest(&mut self, env: &mut Env) {
        self.ask(env, env.cx.config.tuning.short_record_max, |_, member| member.is_unasked());
    }

    pub fn handle_found(&mut self, env: &mut Env, found: &Option<Neighbourhood>) {
        self.search.add_found(env, found);
        match self.state {
            State::Locating if found.is_some() => self.ask_first(env),
            State::Locating | State::Suspended => {}
            _ => self.ask_the_rest(env),
        }
    }

    pub fn handle_report(&mut self, env: &mut Env, from: &Sender, report: Report) -> Step {
        self.search.note_answer(env, from);
        self.is_hot |= report.is_hot;
        report.record.into_iter().for_each(|record| self.evidence.add_record(record));
        report.state.into_iter().for_each(|state| self.evidence.add_state(from.contact, state));
        match self.evidence.finding() {
            Finding::Proven(record) => Step::Done(record),
            _ if self.state == State::Suspended => Step::Waiting,
            // By the time that a member was asked again, a hot key might have changed again.
            Finding::Lacking(_) if self.is_hot && self.standing == Standing::Replaceable => self.suspend(),
            Finding::Lacking(content) => self.fetch(env, content),
            Finding::Unproven => {
                if let Some(route) = report.route.filter(|route| route.roster.is_well_formed()) {
                    self.follow_route(env, from, &route, report.state.is_none());
                }
                self.seek_proof(env)
            }
        }
    }

    /// A member sends its roster when the get assumed other members, or when it has no state to report.
    fn follow_route(&mut self, env: &mut Env, from: &Sender, route: &Route, is_stateless: bool) {
        self.search.add_route(env, route);
        self.ask_the_rest(env);
        if is_stateless && route.roster.seat_of(from.id()).is_some() {
            // It is sealed, so its epoch is about to end.
            self.evidence.expect(Ballot::first(route.roster.epoch + 1));
        }
    }

    /// Acts at once on what reports have shown, where waiting for the timeout would only waste it.
    fn seek_proof(&mut self, env: &mut Env) -> Step {
        if !env.cx.links.is_on_one_network() {
            let laggards: Vec<Contact> = self.evidence.laggards().collect();
            for laggard in laggards {
                if !self.prompted.contains(&laggard.id()) {
                    self.prompted.push(laggard.id());
                    env.cx.send(&laggard, self.read(env.cx.config.tuning.short_record_max));
                }
            }
        }
        let is_expected =
            |member: &Candidate| member.is_awaited && !env.cx.links.is_unresponsive(member.id(), env.cx.now);
        if self.search.nodes.iter().any(is_expected) {
            Step::Waiting
        } else if self.search.nodes.iter().any(Candidate::is_unasked) {
            self.ask_the_rest(env);
            Step::Waiting
        } else if self.state == State::Asking {
            self.retry(env)
        } else {
            Step::Waiting
        }
    }

    /// The source gets time to send the proven record if it still may, and otherwise a holder is asked.
    fn fetch(&mut self, env: &mut Env, content: Content) -> Step {
        let fetches = if let State::Fetching { fetches } = self.state { fetches } else { 0 };
        let is_source_awaited =
            self.search.nodes.iter().any(|member| member.is_awaited && Some(member.id()) == self.source);
        if !is_source_awaited && fetches < FETCHES_MAX {
            let holder = env.cx.rng.choice(self.evidence.holders(content).collect::<Vec<_>>());
            (self.state, self.source) = (State::Fetching { fetches: fetches + 1 }, holder.map(|it| it.id()));
            self.ask(env, 0, |_, member| holder.is_some_and(|holder| holder.id() == member.id()));
        }
        let len = if let Content::Present { len, .. } = content { len as usize } else { 0 };
        self.wake_at = self.asked_at + self.search.timeout(env) + Links::transfer_time(2 * len);
        Step::Waiting
    }

    fn suspend(&mut self) -> Step {
        (self.state, self.wake_at) = (State::Suspended, Time::NEVER);
        Step::Swamped
    }

    /// The caller's other way has failed.
    pub fn resume(&mut self, env: &mut Env) -> Step {
        self.standing = Standing::Plain;
        self.retry(env)
    }

    pub fn handle_timer(&mut self, env: &mut Env) -> Step {
        self.timeouts += 1;
        env.cx.resends.late_requests += u64::from(self.timeouts == 1);
        let answered = self.search.nodes.iter().filter(|member| member.has_answered).count();
        let is_mostly_silent = 2 * answered < self.search.nodes.len();
        if self.standing == Standing::Replaceable && (self.is_hot || is_mostly_silent) {
            // So many replies are seldom lost, but far members are likelier than swamped ones.
            if !self.is_hot && self.timeouts == 1 {
                self.wake_at = env.cx.now + env.cx.links.stranger_timeout();
                return Step::Waiting;
            }
            return self.suspend();
        }
        let (copies, len) =
            (self.search.nodes.len().max(1), env.cx.config.tuning.short_record_max as usize / 2);
        if env.cx.may_resend(&mut self.wake_at, copies, len) { self.retry(env) } else { Step::Waiting }
    }

    /// Asks everyone again. From the second time the silent are also asked through relays, and from the third
    /// a lookup checks that they are the right nodes at all.
    fn retry(&mut self, env: &mut Env) -> Step {
        env.cx.counters.slow_gets += u64::from(self.retries == 0);
        (self.state, self.retries) = (State::Retrying, self.retries + 1);
        self.wake_at = env.cx.now + RETRY_MAX;
        let may_dig = !self.is_in_crowd() || env.cx.rng.u8(..CROWD_DIGGERS) == 0;
        for silent in self.search.nodes.iter().filter(|member| member.is_awaited) {
            env.cx.links.note_unanswered(silent.id(), env.cx.now);
            if may_dig && self.retries >= 2 {
                paths::send_by_relay(
                    env,
                    self.search.answered(),
                    &silent.contact,
                    self.read(env.cx.config.tuning.short_record_max),
                );
            }
        }
        let is_lost = !self.search.recall(env, self.id) && self.evidence.reporters().is_empty();
        if is_lost || may_dig && self.retries >= 3 {
            self.search.look_up(env, self.tag, self.id);
        }
        self.source = env.cx.rng.choice(self.evidence.reporters()).map(Contact::id);
        self.ask(env, env.cx.config.tuning.short_record_max, |_, _| true);
        if self.is_in_crowd() {
            self.wake_at = env.cx.now + RETRY_MAX;
        }
        // One retry nearly always settles a disagreement, as its reports are all at or above the first ones.
        let needs_owner = self.evidence.is_contested() && self.retries >= 2 && !self.has_asked_owner;
        self.has_asked_owner |= needs_owner;
        if needs_owner { Step::NeedsOwner } else { Step::Waiting }
    }
}
