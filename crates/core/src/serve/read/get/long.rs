//! A get's wait for a long record. While a copy is arriving it asks for no other, unless that one will be too late.

use std::collections::BTreeSet;

use super::{Get, State};
use crate::context::inflow::Inflow;
use crate::serve::Env;
use crate::serve::arrivals::{self, LOOK_INTERVAL, MEASURED_AFTER, Outlook};
use crate::serve::read::evidence::Finding;
use crate::serve::search::Candidate;
use crate::types::{Id, Time};
use crate::wire::Content;

/// Once so many holders are sending, a get asks no more of them.
const SENDERS_MAX: usize = 4;
/// A copy that falls below this share of its mean rate beside a new one has a full line.
const RATE_KEPT: f64 = 0.7;

pub(super) struct Watch {
    pub look_at: Time,
    /// When the last source was added, and the fastest copy as it was then.
    trial: Option<Box<(Time, Inflow)>>,
}

impl Watch {
    pub const IDLE: Watch = Watch { look_at: Time::NEVER, trial: None };
}

impl Get {
    /// The messages that may be answers to this get's own requests for the record.
    fn copies<'a>(&'a self, env: &'a Env) -> impl Iterator<Item = &'a Inflow> {
        let len = self.evidence.len_max() as usize;
        let asked = self.search.nodes.iter().filter_map(|it| Some((it.id(), it.asked_for_long_at?)));
        asked.flat_map(move |(source, at)| {
            arrivals::from(env, source, len).filter(move |it| arrivals::may_answer(env, it, at))
        })
    }

    fn moving_copies<'a>(&'a self, env: &'a Env) -> impl Iterator<Item = &'a Inflow> {
        self.copies(env).filter(|it| arrivals::is_moving(env, it))
    }

    pub(super) fn is_arriving(&self, env: &Env) -> bool {
        env.cx.uplink.inflows.iter().any(|it| !it.is_empty()) && self.moving_copies(env).next().is_some()
    }

    pub(super) fn keep_watch(&mut self, env: &Env, len: usize) {
        if arrivals::shows(env, len) {
            self.watch.look_at = self.watch.look_at.min(env.cx.now + LOOK_INTERVAL);
        }
    }

    /// The proven answer and its length, if it has been asked for and is all that the get lacks.
    fn awaited(&self) -> Option<(Content, usize)> {
        match self.evidence.finding() {
            _ if self.state == State::AwaitingRoom => None,
            Finding::Lacking(content @ Content::Present { len, .. }) => Some((content, len as usize)),
            _ => None,
        }
    }

    /// Puts the timeout off while a copy moves, and replaces a source whose copy has stopped.
    pub(super) fn look(&mut self, env: &mut Env) -> Option<Outlook> {
        let was_watching = std::mem::replace(&mut self.watch.look_at, Time::NEVER) != Time::NEVER;
        let (content, len) = was_watching.then(|| self.awaited())??;
        self.keep_watch(env, len);
        if self.is_arriving(env) {
            self.timeout_at = self.timeout_at.max(env.cx.now + 2 * LOOK_INTERVAL);
        } else if let stalled @ [_, ..] = &Vec::from_iter(self.copies(env).map(|it| it.from))[..] {
            self.add_source(env, stalled);
            let stalled = self.search.nodes.iter_mut().filter(|it| stalled.contains(&it.id()));
            stalled.for_each(|it| it.asked_for_long_at = None);
        }
        let holders = || self.evidence.holders(content).map(|it| it.id());
        let all =
            || self.moving_copies(env).chain(holders().flat_map(|holder| arrivals::from(env, holder, len)));
        let outlook = Outlook::of(env, self.moving_copies(env), all())?;
        let senders = BTreeSet::from_iter(all().filter(|it| arrivals::is_steady(it)).map(|it| it.from));
        let has_enough = senders.len() >= SENDERS_MAX
            || self.possible_sources(content).all(|it| senders.contains(&it.id()));
        Some(Outlook { is_fastest: has_enough || self.has_full_line(env) == Some(true), ..outlook })
    }

    /// Whether the last source that was added has taken its speed from another. `None` until it has been sending.
    fn has_full_line(&self, env: &Env) -> Option<bool> {
        let (at, before) = self.watch.trial.as_deref()?;
        let since = env.cx.pace.stretch(env.cx.now - *at);
        self.moving_copies(env).find(|it| it.age <= since && arrivals::is_steady(it))?;
        let same = self.moving_copies(env).find(|it| it.from == before.from && it.age > since);
        let kept_len = RATE_KEPT * before.arrived_len as f64 * since.div_duration_f64(before.age);
        Some(same.is_some_and(|it| (it.arrived_len.saturating_sub(before.arrived_len) as f64) < kept_len))
    }

    /// The slow lines may be the sources' own.
    pub fn try_another_source(&mut self, env: &mut Env, outlook: Outlook) {
        let sending = Vec::from_iter(self.moving_copies(env).map(|it| it.from));
        let is_measured = self.has_full_line(env).is_some()
            || self.moving_copies(env).all(|it| it.age >= MEASURED_AFTER)
                && env.cx.pace.stretch(env.cx.now - self.asked_at) >= MEASURED_AFTER;
        if is_measured && !outlook.is_fastest {
            let fastest = self.moving_copies(env).max_by_key(|it| it.best_rate);
            self.watch.trial = fastest.map(|it| Box::new((env.cx.now, *it)));
            self.add_source(env, &sending);
        }
    }

    /// The known holders, and then the members that have yet to say what they hold. Near ones are not all asked.
    fn possible_sources(&self, content: Content) -> impl Iterator<Item = &Candidate> {
        let is_holder =
            move |member: &&Candidate| self.evidence.holders(content).any(|it| it.id() == member.id());
        let is_unheard = move |it: &&Candidate| !is_holder(it) && (it.is_unasked() || it.is_awaited);
        self.search.nodes.iter().filter(is_holder).chain(self.search.nodes.iter().filter(is_unheard))
    }

    /// Asks the one that has gone longest without being asked for the record.
    fn add_source(&mut self, env: &mut Env, but: &[Id]) {
        let Some((content, _)) = self.awaited() else { return };
        let others = self.possible_sources(content).filter(|it| !but.contains(&it.id()));
        let source = others.min_by_key(|it| it.asked_for_long_at);
        if let Some(source) = source.map(Candidate::id) {
            self.sources = vec![source];
            self.ask_with(env, true, |_, member| member.id() == source);
        }
    }
}
