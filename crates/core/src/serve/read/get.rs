//! One get: it asks the key's members what they hold, and ends when their reports prove an answer.
//!
//! No owner takes part, and nothing is written. Whether reports prove anything is for [`crate::rules::proof`]
//! to say. This file decides only whom to ask, and when.

use std::time::Duration;

use super::evidence::{Evidence, Finding};
use crate::context::links::{Links, backoff};
use crate::serve::agenda::Timed;
use crate::serve::paths::{Fanout, Path};
use crate::serve::search::{Candidate, Search};
use crate::serve::{Env, paths};
use crate::types::{Ballot, Contact, Id, Mode, Neighbourhood, Record, Sender, Time, majority, ms, secs};
use crate::wire::{Content, Read, Report, Route};

/// Duplicate reports must not each bring on another request for the record.
const FETCHES_MAX: u8 = 2;
/// The most members that are asked for the record because others are late with it.
const SOURCES_MAX: usize = 3;
/// The nearest members of a changing key are asked again so often and so far apart. The first reports show
/// what can't have been overwritten, and the later ones that a quorum has caught up with it.
const REPEATS: u32 = 2;
const REPEAT_GAP: Duration = ms(35);
/// In a crowd, one retry in so many uses relays and lookups, which would otherwise swamp the members too.
const CROWD_DIGGERS: u8 = 16;
const RETRY_MAX: Duration = secs(1);

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum State {
    /// This node knows of no member, and waits for a lookup.
    Locating,
    /// The nearest members have been asked, and each that is late is replaced. Nearly every get ends here.
    Asking(Fanout),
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

/// Whether the key is written so often that its members will likely disagree.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(in crate::serve) enum Writes {
    Rare,
    Frequent,
    /// And so are gets of it here, which lend each other their reports and records.
    FrequentInCompany,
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
    timeout_at: Time,
    /// When more members may have to be asked, well before the timeout.
    hedge_at: Time,
    standing: Standing,
    writes: Writes,
    repeats: u32,
    /// Whether the members say that the key has too many readers.
    pub is_hot: bool,
    search: Search,
    evidence: Evidence,
    /// The members that were asked for the record. The first sends it however long it is.
    sources: Vec<Id>,
    /// The members that were asked again for lagging.
    prompted: Vec<Id>,
    asked_at: Time,
    timeouts: u32,
    retries: u32,
    has_asked_owner: bool,
}

impl Timed for Get {
    fn wake_at(&self) -> Time {
        self.timeout_at.min(self.hedge_at)
    }
}

impl Get {
    /// `cached` is a record that the key has had. If it still does, no member need send it.
    pub fn begin(
        env: &mut Env,
        (tag, id): (u64, Id),
        cached: Option<Record>,
        standing: Standing,
        (is_hot, writes): (bool, Writes),
    ) -> Get {
        let mut get = Get {
            tag,
            id,
            state: State::Locating,
            timeout_at: env.cx.now + RETRY_MAX,
            hedge_at: Time::NEVER,
            writes,
            standing,
            is_hot,
            search: Search::default(),
            evidence: Evidence::default(),
            sources: Vec::new(),
            prompted: Vec::new(),
            asked_at: env.cx.now,
            repeats: 0,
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

    fn ask_first(&mut self, env: &mut Env) {
        let members = &mut self.search.nodes;
        members.sort_by_key(|member| member.path.rank(member.id(), self.id));
        let paths: Vec<Path> = members.iter().map(|member| member.path).collect();
        env.cx.modes.note(if paths.iter().all(|path| path.is_near) { Mode::NearGet } else { Mode::FarGet });
        let fanout = match self.writes {
            Writes::Rare => Fanout::over(&paths),
            Writes::Frequent => Fanout::all(paths.len()),
            Writes::FrequentInCompany => {
                // The members take turns, as each new record of such a key is a heavy load.
                env.cx.rng.shuffle(&mut members[..majority(paths.len()).min(paths.len())]);
                Fanout { asked: paths.len(), sources: 2 }
            }
        };
        self.sources = members.iter().take(fanout.sources).map(Candidate::id).collect();
        self.state = State::Asking(fanout);
        self.ask(env, |rank, _| rank < fanout.asked);
        self.hedge(env);
    }

    fn ask(&mut self, env: &mut Env, is_chosen: impl Fn(usize, &Candidate) -> bool) {
        let mut has_asked = false;
        for index in 0..self.search.nodes.len() {
            let member = self.search.nodes[index];
            if is_chosen(index, &member) {
                let len_max = match self.sources.iter().position(|source| *source == member.id()) {
                    Some(0) => u32::MAX,
                    None if matches!(self.state, State::Asking(_))
                        && member.is_unasked()
                        && self.evidence.is_unanimous() =>
                    {
                        0
                    }
                    _ => env.cx.config.tuning.short_record_max,
                };
                let read = self.read(len_max);
                self.search.nodes[index].ask(env, read);
                has_asked = true;
            }
        }
        if has_asked {
            let timeout = backoff(self.search.timeout(env), self.retries.saturating_sub(1) / 2);
            (self.asked_at, self.timeout_at) = (env.cx.now, env.cx.now + timeout.min(RETRY_MAX));
        }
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
    }

    /// Asks the next nearest member in place of each that is late, for its report or for the record.
    fn hedge(&mut self, env: &mut Env) {
        self.hedge_at = Time::NEVER;
        let State::Asking(fanout) = self.state else { return };
        if self.writes == Writes::FrequentInCompany
            || self.search.nodes.iter().all(|member| member.path.is_near)
        {
            return;
        }
        let now = env.cx.now;
        if self.evidence.lacks_record() && !self.awaits_source(env) && self.sources.len() < SOURCES_MAX {
            let is_fit = |member: &&Candidate| !member.is_late(now) && !self.sources.contains(&member.id());
            if let Some(source) = self.search.nodes.iter().find(is_fit).map(Candidate::id) {
                self.sources.push(source);
                self.ask(env, |_, member| member.id() == source);
            }
        }
        let late = self.search.nodes.iter().filter(|member| member.is_late(now)).count();
        let asked = if self.evidence.is_unanimous() { fanout.asked + late } else { usize::MAX };
        self.ask(env, |rank, member| rank < asked && member.is_unasked());
        if asked < self.search.nodes.len() || self.evidence.lacks_record() {
            let times = self.search.nodes.iter().filter_map(Candidate::late_at);
            self.hedge_at = times.filter(|at| *at > now).min().unwrap_or(Time::NEVER);
        }
        if self.writes == Writes::Frequent {
            self.repeat(env);
        }
    }

    fn repeat(&mut self, env: &mut Env) {
        let began = self.search.nodes.first().and_then(|member| member.first_asked_at);
        let next_at = |repeats| Some(began? + REPEAT_GAP * (repeats + 1)).filter(|_| repeats < REPEATS);
        if next_at(self.repeats).is_some_and(|at| at <= env.cx.now) {
            self.repeats += 1;
            let nearest = self.search.nodes.iter().take(majority(self.search.nodes.len()) + 1);
            nearest.for_each(|member| env.cx.send(&member.contact, self.read(0)));
        }
        self.hedge_at = self.hedge_at.min(next_at(self.repeats).unwrap_or(Time::NEVER));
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
        self.evidence.add(from.contact, report.state, report.record);
        let step = match self.evidence.finding() {
            Finding::Proven(record) => return Step::Done(record),
            _ if self.state == State::Suspended => Step::Waiting,
            Finding::Lacking(content) => self.fetch(env, content),
            Finding::Unproven => {
                if let Some(route) = report.route.filter(|route| route.roster.is_well_formed()) {
                    self.follow_route(env, from, &route, report.state.is_none());
                }
                self.seek_proof(env)
            }
        };
        self.hedge(env);
        step
    }

    /// Takes a report that was made for a later get of the same key, and so after this one began.
    pub fn overhear(&mut self, from: &Sender, report: &Report) -> Step {
        self.evidence.add(from.contact, report.state, report.record.clone());
        match self.evidence.finding() {
            Finding::Proven(record) => Step::Done(record),
            _ => Step::Waiting,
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
                    env.cx.send(
                        &laggard,
                        self.read(if self.evidence.lacks_record() {
                            env.cx.config.tuning.short_record_max
                        } else {
                            0
                        }),
                    );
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
        } else if matches!(self.state, State::Asking(_)) {
            self.retry(env)
        } else {
            Step::Waiting
        }
    }

    /// A source gets time to send the proven record if it still may, and otherwise a holder is asked.
    fn fetch(&mut self, env: &mut Env, content: Content) -> Step {
        let fetches = if let State::Fetching { fetches } = self.state { fetches } else { 0 };
        let len = if let Content::Present { len, .. } = content { len } else { 0 };
        let is_short = len <= env.cx.config.tuning.short_record_max;
        // If one source has left the record out, so will the others but the first.
        if fetches == 0 && self.evidence.holders(content).any(|holder| self.sources.contains(&holder.id())) {
            self.sources.truncate(1);
        }
        if !self.awaits_source(env) && fetches < FETCHES_MAX {
            // By the time that a member was asked again, a hot key might have changed again.
            if self.is_hot && self.standing == Standing::Replaceable {
                return self.suspend();
            }
            let is_holder = |id: &Id| self.evidence.holders(content).any(|holder| holder.id() == *id);
            let (mut sources, others): (Vec<Id>, Vec<Id>) =
                self.search.nodes.iter().map(Candidate::id).partition(is_holder);
            // If the holders have moved on, it takes a quorum's reports to prove what they send.
            match is_short && !self.evidence.is_unanimous() && self.writes != Writes::FrequentInCompany {
                true => sources.extend(others),
                false => sources.truncate(if is_short { 2 } else { 1 }),
            }
            (self.state, self.sources) = (State::Fetching { fetches: fetches + 1 }, sources.clone());
            self.ask(env, |_, member| sources.contains(&member.id()));
        }
        self.timeout_at = self.asked_at + self.search.timeout(env) + Links::transfer_time(2 * len as usize);
        Step::Waiting
    }

    fn suspend(&mut self) -> Step {
        (self.state, self.timeout_at, self.hedge_at) = (State::Suspended, Time::NEVER, Time::NEVER);
        Step::Swamped
    }

    /// The caller's other way has failed.
    pub fn resume(&mut self, env: &mut Env) -> Step {
        self.standing = Standing::Plain;
        self.retry(env)
    }

    pub fn handle_timer(&mut self, env: &mut Env) -> Step {
        if env.cx.now < self.timeout_at {
            self.hedge(env);
            return Step::Waiting;
        }
        (self.timeouts, self.hedge_at) = (self.timeouts + 1, Time::NEVER);
        env.cx.resends.late_requests += u64::from(self.timeouts == 1);
        let answered = self.search.nodes.iter().filter(|member| member.has_answered).count();
        let is_mostly_silent =
            2 * answered < self.search.nodes.iter().filter(|member| !member.is_unasked()).count();
        if self.standing == Standing::Replaceable && (self.is_hot || is_mostly_silent) {
            // So many replies are seldom lost, but far members are likelier than swamped ones.
            if !self.is_hot && self.timeouts == 1 {
                self.timeout_at = env.cx.now + env.cx.links.stranger_timeout();
                return Step::Waiting;
            }
            return self.suspend();
        }
        let (copies, len) =
            (self.search.nodes.len().max(1), env.cx.config.tuning.short_record_max as usize / 2);
        if env.cx.may_resend(&mut self.timeout_at, copies, len) { self.retry(env) } else { Step::Waiting }
    }

    /// Asks everyone again. From the second time the silent are also asked through relays, and from the third
    /// a lookup checks that they are the right nodes at all.
    fn retry(&mut self, env: &mut Env) -> Step {
        env.cx.counters.slow_gets += u64::from(self.retries == 0);
        (self.state, self.retries) = (State::Retrying, self.retries + 1);
        self.timeout_at = env.cx.now + RETRY_MAX;
        let is_due = self.search.may_dig(env.cx.now);
        let may_dig = is_due && (!self.is_in_crowd() || env.cx.rng.u8(..CROWD_DIGGERS) == 0);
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
        // Nodes that all answer, and with nothing, are the wrong ones and not swamped ones.
        let is_misled = self.search.nodes.iter().all(|member| member.has_answered);
        let is_lost = (!self.search.recall(env, self.id) || is_misled && self.retries >= 2)
            && self.evidence.reporters().is_empty();
        if is_lost && is_due || may_dig && self.retries >= 3 {
            self.search.look_up(env, self.tag, self.id);
        }
        self.sources = env.cx.rng.choice(self.evidence.reporters()).map(Contact::id).into_iter().collect();
        self.ask(env, |_, _| true);
        if self.is_in_crowd() {
            self.timeout_at = env.cx.now + RETRY_MAX;
        }
        // One retry nearly always settles a disagreement, as its reports are all at or above the first ones.
        let needs_owner = self.evidence.is_contested() && self.retries >= 2 && !self.has_asked_owner;
        self.has_asked_owner |= needs_owner;
        if needs_owner { Step::NeedsOwner } else { Step::Waiting }
    }
}
