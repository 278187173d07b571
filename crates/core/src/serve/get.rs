//! A get: one round of reads straight to the key's members, with no owner involved.

use std::time::Duration;

use super::Waiter;
use super::search::{Asked, Search};
use crate::context::links::{Links, backoff};
use crate::context::pace::RealTime;
use crate::rules::proof;
use crate::serve::Env;
use crate::types::{Ballot, Contact, Id, Mode, Neighbourhood, Record, Sender, Time, majority, secs};
use crate::wire::{Content, KeyState, Read, Report, ToEntry, ToMember, Told};

const REPORTS_MAX: usize = 64;
const SOURCE_CHANGES_MAX: u8 = 2;
/// In a crowd, one retry in so many looks further afield.
const CROWD_DIGGERS: u8 = 16;
const HUB_TRIES_MAX: u8 = 8;
const RETRY_MAX: Duration = secs(1);

pub(super) struct Get {
    pub id: Id,
    pub waiters: Vec<Waiter>,
    pub deadline: RealTime,
    pub begin_at: Time,
    tag: u64,
    search: Search,
    /// Every report was made after the get began, so those of all rounds count together.
    states: Vec<KeyState>,
    reporters: Vec<Contact>,
    records: Vec<Record>,
    /// The highest ballot that reports have shown to be on its way to the members.
    front: Ballot,
    /// The members that were asked again for being behind it.
    laggards: Vec<Id>,
    /// The member that has been asked for the record, however long it is.
    source: Option<Id>,
    /// Duplicate replies must not each bring on another request for the record.
    source_changes_left: u8,
    rounds: u32,
    round_began: Time,
    retry_at: Time,
    has_asked_owner: bool,
    /// A hub that may be asked.
    hub: Option<Contact>,
    hub_tries: u8,
    /// Whether a crowd is reading the key, and this get serves no other node. It must then yield to those that do.
    is_in_crowd: bool,
    is_late: bool,
    pub is_hot: bool,
}

pub(super) enum Progress {
    Waiting,
    /// The members disagree in a way that only a write by the owner will settle.
    NeedsOwner,
    Done(Option<Record>),
}

impl Get {
    pub fn new(tag: u64, id: Id, waiter: Waiter, deadline: RealTime, begin_at: Time) -> Get {
        Get {
            id,
            waiters: vec![waiter],
            deadline,
            tag,
            search: Search::default(),
            states: Vec::new(),
            reporters: Vec::new(),
            records: Vec::new(),
            front: Ballot::default(),
            laggards: Vec::new(),
            source: None,
            source_changes_left: SOURCE_CHANGES_MAX,
            rounds: 0,
            round_began: begin_at,
            retry_at: Time::NEVER,
            has_asked_owner: false,
            hub: None,
            hub_tries: 0,
            is_in_crowd: false,
            is_late: false,
            is_hot: false,
            begin_at,
        }
    }

    /// `cached` is a record that the key has had. If it still does, no member need send it.
    /// The hub is asked at once if the key is known to be hot, and otherwise only if the members seem swamped.
    pub fn begin(&mut self, env: &mut Env, cached: Option<Record>, hub: Option<Contact>, is_hot: bool) {
        self.records.extend(cached);
        self.hub = hub.filter(|_| !self.serves_others());
        self.is_in_crowd = is_hot && !self.serves_others();
        if !(is_hot && self.ask_hub(env)) {
            self.ask_members(env);
        }
    }

    fn serves_others(&self) -> bool {
        self.waiters.iter().any(|waiter| matches!(waiter, Waiter::Asker(..)))
    }

    /// Asks the hub, unless it has twice been silent. One that is alive but slow is waiting for swamped
    /// members, and going round it would keep them so.
    fn ask_hub(&mut self, env: &mut Env) -> bool {
        let Some(hub) = self.hub else { return false };
        let is_alive = env.cx.links.last_heard(hub.id()).is_some_and(|at| at > self.round_began);
        if self.hub_tries >= HUB_TRIES_MAX || self.hub_tries >= 2 && !is_alive {
            if !is_alive {
                env.cx.links.note_unanswered(hub.id(), env.cx.now);
            }
            self.hub = None;
            return false;
        }
        if self.hub_tries > 0 {
            env.cx.send(&hub, ToEntry::Hail { tag: self.tag });
        }
        let have = self.records.first().map(|record| record.version);
        env.cx.send(&hub, ToEntry::Ask { tag: self.tag, id: self.id, have });
        (self.hub_tries, self.round_began) = (self.hub_tries + 1, env.cx.now);
        self.retry_at = env.cx.wake_after(env.cx.links.stranger_timeout() * 5 / 4);
        true
    }

    fn ask_members(&mut self, env: &mut Env) {
        self.retry_at = env.cx.wake_after(RETRY_MAX);
        if self.search.recall(env, self.id) {
            self.first_round(env);
        } else {
            self.search.look_up(env, self.tag, self.id);
        }
    }

    /// Until then, later gets of the key may share this one: every read will be made after they arrived.
    pub fn has_begun(&self) -> bool {
        self.retry_at != Time::NEVER
    }

    fn read(&self, len_max: u32) -> ToMember {
        let have = self.records.last().map(|record| record.version);
        ToMember::Read(Read {
            tag: self.tag,
            id: self.id,
            assumed: self.search.assumed,
            len_max,
            owner_silent: false,
            have,
            has_hub: self.hub.is_some() || self.is_in_crowd,
        })
    }

    /// On one network a retry is cheap and messages are not, so only a majority is asked. Across the
    /// internet it is the other way round, so all are.
    fn first_round(&mut self, env: &mut Env) {
        let (me, links) = (env.cx.me.id(), &env.cx.links);
        let is_near =
            self.search.nodes.iter().all(|node| node.contact.id() == me || links.is_near(node.contact.id()));
        let count = if is_near { majority(self.search.nodes.len()) } else { self.search.nodes.len() };
        let spread = self.id.0 as u32;
        self.search.nodes.sort_by_cached_key(|node| {
            let id = node.contact.id();
            (
                id != me,
                links.is_unresponsive(id, env.cx.now),
                (id.0 as u32 ^ spread).wrapping_mul(0x9e37_79b9),
            )
        });
        self.source = self.search.nodes.first().map(|node| node.contact.id());
        self.rounds = 1;
        env.cx.modes.note(if is_near { Mode::NearGet } else { Mode::FarGet });
        self.ask(env, if is_near { 0 } else { env.cx.config.tuning.short_record_max }, |index, _| {
            index < count
        });
    }

    fn ask(&mut self, env: &mut Env, len_max: u32, is_chosen: impl Fn(usize, bool) -> bool) {
        let mut has_asked = false;
        for index in 0..self.search.nodes.len() {
            let node = self.search.nodes[index];
            if is_chosen(index, node.is_awaited || node.has_answered) {
                let len_max = if self.source == Some(node.contact.id()) { u32::MAX } else { len_max };
                env.cx.send(&node.contact, self.read(len_max));
                self.search.nodes[index].is_awaited = true;
                self.search.nodes[index].first_asked_at.get_or_insert(env.cx.now);
                has_asked = true;
            }
        }
        if has_asked {
            self.round_began = env.cx.now;
            let timeout = backoff(self.search.timeout(env), self.rounds.saturating_sub(2) / 2);
            self.retry_at = env.cx.wake_after(timeout.min(RETRY_MAX));
        }
    }

    fn ask_the_rest(&mut self, env: &mut Env) {
        self.ask(env, env.cx.config.tuning.short_record_max, |_, was_asked| !was_asked);
    }

    /// Reports under different ballots can't be counted together, and the lower will soon be out of date.
    fn ask_laggards(&mut self, env: &mut Env) {
        if env.cx.links.is_on_one_network() {
            return;
        }
        for (state, reporter) in self.states.iter().zip(&self.reporters) {
            if state.stamp.ballot < self.front && !self.laggards.contains(&reporter.id()) {
                self.laggards.push(reporter.id());
                env.cx.send(reporter, self.read(env.cx.config.tuning.short_record_max));
            }
        }
    }

    pub fn handle_found(&mut self, env: &mut Env, found: &Option<Neighbourhood>) {
        self.search.add_found(env, found);
        if self.rounds == 0 && found.is_some() {
            self.first_round(env);
        } else {
            self.ask_the_rest(env);
        }
    }

    pub fn handle_report(&mut self, env: &mut Env, from: &Sender, report: Report) -> Progress {
        self.search.note_answer(env, from);
        self.is_hot |= report.is_hot;
        self.is_in_crowd |= report.is_hot && !self.serves_others();
        self.records.extend(
            report.record.filter(|record| self.records.iter().all(|had| had.version != record.version)),
        );
        if let Some(state) = report.state {
            if self.states.len() == REPORTS_MAX {
                self.states.remove(0);
                self.reporters.remove(0);
            }
            self.front = self.front.max(state.stamp.ballot);
            self.states.push(state);
            self.reporters.push(from.contact);
        }
        let mut lacking = None;
        for content in proof::proven(&self.states) {
            let Content::Present { version, len } = content else { return Progress::Done(None) };
            match self.records.iter().position(|record| record.version == version) {
                Some(index) => return Progress::Done(Some(self.records.swap_remove(index))),
                None => lacking = Some((content, len)),
            }
        }
        if let Some((content, len)) = lacking {
            if !self.is_hot || self.hub.is_none() {
                self.ask_for_bytes(env, content, len);
            } else if self.hub_tries == 0 {
                // By the time that a member was asked again, a hot key might have changed again.
                self.ask_hub(env);
            }
            return Progress::Waiting;
        }
        if let Some(route) = report.route.filter(|route| route.roster.is_well_formed()) {
            self.search.add_route(env, &route);
            self.ask_the_rest(env);
            // A member that reports no state is sealed, so its epoch is about to end.
            let is_sealed = report.state.is_none() && route.roster.seat_of(from.id()).is_some();
            self.front = self.front.max(if is_sealed {
                Ballot::first(route.roster.epoch + 1)
            } else {
                Ballot::default()
            });
        }
        self.ask_laggards(env);
        let is_expected =
            |node: &Asked| node.is_awaited && !env.cx.links.is_unresponsive(node.contact.id(), env.cx.now);
        if self.search.nodes.iter().any(is_expected) {
            return Progress::Waiting;
        }
        if self.search.nodes.iter().any(|node| !node.has_answered && !node.is_awaited) {
            self.ask_the_rest(env);
            return Progress::Waiting;
        }
        if self.rounds == 1 { self.retry(env) } else { Progress::Waiting }
    }

    pub fn handle_told(&mut self, told: Told, is_hot: bool) -> Progress {
        self.is_hot = is_hot;
        match told {
            // The cached record, which came first.
            Told::Unchanged => {
                self.records.first().cloned().map_or(Progress::Waiting, |record| Progress::Done(Some(record)))
            }
            Told::Value(record) => Progress::Done(record),
        }
    }

    /// The answer is known but its bytes have not come. The source gets time to send them, if it still may.
    fn ask_for_bytes(&mut self, env: &mut Env, content: Content, len: u32) {
        let is_source_awaited =
            self.search.nodes.iter().any(|node| node.is_awaited && Some(node.contact.id()) == self.source);
        if !is_source_awaited && self.source_changes_left > 0 {
            self.source_changes_left -= 1;
            let holders =
                self.reporters.iter().zip(&self.states).filter(|(_, state)| state.content == content);
            let Some(holder) = env.cx.rng.choice(holders.map(|(holder, _)| holder.id()).collect::<Vec<_>>())
            else {
                return;
            };
            let index = self.search.nodes.iter().position(|node| node.contact.id() == holder);
            (self.source, self.rounds) = (Some(holder), self.rounds + 1);
            self.ask(env, 0, |other, _| Some(other) == index);
        }
        self.retry_at = self.round_began + self.search.timeout(env) + Links::transfer_time(2 * len as usize);
    }

    /// Asks everyone again, those that stay silent also through a relay, and looks further afield.
    fn retry(&mut self, env: &mut Env) -> Progress {
        env.cx.counters.slow_gets += u64::from(self.rounds == 1);
        self.rounds += 1;
        self.source_changes_left = SOURCE_CHANGES_MAX;
        self.retry_at = env.cx.wake_after(RETRY_MAX);
        // A whole crowd's relays and lookups would swamp the members by themselves.
        let may_dig = !self.is_in_crowd || env.cx.rng.u8(..CROWD_DIGGERS) == 0;
        let silent: Vec<Contact> =
            self.search.nodes.iter().filter(|node| node.is_awaited).map(|node| node.contact).collect();
        for contact in silent {
            env.cx.links.note_unanswered(contact.id(), env.cx.now);
            if let Some(relay) = self.search.relay(env, contact.id()).filter(|_| may_dig && self.rounds > 2) {
                env.cx.send_via(&relay, &contact, self.read(env.cx.config.tuning.short_record_max));
            }
        }
        if !self.search.recall(env, self.id) && self.states.is_empty() || may_dig && self.rounds > 3 {
            self.search.look_up(env, self.tag, self.id);
        }
        self.source = env.cx.rng.choice(&self.reporters).map(Contact::id);
        self.ask(env, env.cx.config.tuning.short_record_max, |_, _| true);
        if self.is_in_crowd {
            self.retry_at = env.cx.wake_after(RETRY_MAX);
        }
        let is_contested =
            self.states.first().is_some_and(|state| self.states.len() >= majority(state.size.into()));
        // A second round nearly always settles it, as its reports are all at or above the first round's.
        if is_contested && self.rounds > 2 && !std::mem::replace(&mut self.has_asked_owner, true) {
            Progress::NeedsOwner
        } else {
            Progress::Waiting
        }
    }

    pub fn handle_timer(&mut self, env: &mut Env) -> Progress {
        if !env.cx.is_due(self.retry_at) {
            return Progress::Waiting;
        }
        let answered = self.search.nodes.iter().filter(|node| node.has_answered).count();
        let is_mostly_silent = self.rounds > 0 && 2 * answered < self.search.nodes.len();
        if !std::mem::replace(&mut self.is_late, true) {
            env.cx.resends.late_requests += 1;
            // So many replies are seldom lost. Far members are likelier, and no reason to make the hub meet them.
            if is_mostly_silent && !self.is_hot && self.hub.is_some() && self.hub_tries == 0 {
                self.retry_at = env.cx.wake_after(env.cx.links.stranger_timeout());
                return Progress::Waiting;
            }
        }
        if !env.cx.may_resend(
            &mut self.retry_at,
            self.search.nodes.len().max(1),
            env.cx.config.tuning.short_record_max as usize / 2,
        ) {
            return Progress::Waiting;
        }
        // Asking swamped members again would keep them so, and a hub's one read serves many.
        let seems_swamped = self.is_hot || is_mostly_silent;
        if (seems_swamped || self.hub_tries > 0) && self.ask_hub(env) {
            return Progress::Waiting;
        }
        if self.rounds == 0 && std::mem::take(&mut self.hub_tries) > 0 {
            self.ask_members(env);
            return Progress::Waiting;
        }
        self.retry(env)
    }
}
