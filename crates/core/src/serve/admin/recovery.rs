//! An operator's recovery of a span: finding who survives in each part of it, and telling one of them to act.

use std::time::Duration;

use super::RETRY;
use crate::rules::Votes;
use crate::serve::Env;
use crate::serve::search::Search;
use crate::types::{Contact, Neighbourhood, Sender, Span, Time, Vote, secs};
use crate::wire::{Content, Read, Report, Route, ToElection};

/// How long a recovery looks for holders before it concludes that there are none.
const HOLDER_SEARCH: Duration = secs(4);
const PARTS_MAX: usize = 64;

/// Each part takes seconds, so the parts in different nodes' ranges go on side by side. They share one tag.
pub(in crate::serve) struct Recovery(Vec<Part>);

/// Works through a span from its start, until all of it has a new roster or turns out to have a quorum.
struct Part {
    rest: Span,
    may_lose_writes: bool,
    /// When the holders were last an intact majority with the records, or else when the search began.
    intact_at: Time,
    search: Search,
    began: Time,
    successor: Option<(Contact, Span)>,
    /// The latest word of each node that is a member, by its own account.
    holders: Vec<(Contact, Vote, Route)>,
    /// The highest epoch in which a member has shown that it has the records.
    filled_epoch: u64,
}

impl Recovery {
    pub fn new(span: Span, may_lose_writes: bool, now: Time) -> Recovery {
        Recovery(vec![Part::new(span, may_lose_writes, now)])
    }

    /// This only spares the operator a wait. It is the claimant that loses nothing.
    pub fn is_refused(&self, now: Time) -> bool {
        self.0.iter().any(|part| !part.may_lose_writes && now - part.intact_at > HOLDER_SEARCH)
    }

    pub fn pursue(&mut self, env: &mut Env, tag: u64) {
        self.0.iter_mut().for_each(|part| part.pursue(env, tag));
    }

    pub fn handle_found(&mut self, env: &mut Env, tag: u64, found: &Option<Neighbourhood>) {
        let Some(around) = found else {
            return self.0.iter_mut().for_each(|part| part.search.lookup = None);
        };
        for index in 0..self.0.len() {
            let has_room = self.0.len() < PARTS_MAX;
            let part = &mut self.0[index];
            let Some((successor, span)) =
                around.successors.first().zip(part.rest.part_in(around, part.rest.first))
            else {
                continue;
            };
            part.search.add_found(env, found);
            part.search.add(env, &around.successors);
            part.ask_the_rest(env, tag);
            part.successor = Some((successor.contact, span));
            if has_room && span.last < part.rest.last {
                let mut next = part.after(span, env.cx.now);
                part.rest = span;
                next.pursue(env, tag);
                self.0.push(next);
            }
        }
    }

    /// Returns whether the whole span is done.
    pub fn handle_report(&mut self, env: &mut Env, from: &Sender, report: Report) -> bool {
        let is_hollow = report.state.is_some_and(|state| state.content == Content::Unknown);
        if let Some(route) = report.route.filter(|route| route.roster.is_well_formed()) {
            self.0.retain_mut(|part| {
                !(route.span.contains(part.rest.first)
                    && part.handle_route(env, report.tag, (from, report.is_blank, is_hollow), &route))
            });
        }
        self.0.is_empty()
    }
}

impl Part {
    fn new(rest: Span, may_lose_writes: bool, now: Time) -> Part {
        Part {
            rest,
            may_lose_writes,
            intact_at: now,
            search: Search::default(),
            began: now,
            successor: None,
            holders: Vec::new(),
            filled_epoch: 0,
        }
    }

    fn after(&self, span: Span, now: Time) -> Part {
        Part::new(Span::new(span.last.next(), self.rest.last), self.may_lose_writes, now)
    }

    fn pursue(&mut self, env: &mut Env, tag: u64) {
        let id = self.rest.first;
        self.search.recall(env, id);
        self.search.look_up(env, tag, id);
        self.search.nodes.iter_mut().for_each(|node| node.is_awaited = false);
        self.ask_the_rest(env, tag);
        let waited = env.cx.now - self.began;
        // Only a claimant can tell that a quorum has no records.
        let claims = |holder: &Contact, route: &Route| route.roster.owner(route.ballot).0.id() == holder.id();
        let holder = self.holders.iter().max_by_key(|(holder, _, route)| {
            (route.roster.epoch, claims(holder, route), std::cmp::Reverse(holder.id()))
        });
        let chosen = match holder {
            Some((holder, ..)) => Some((*holder, self.rest)).filter(|_| waited > 2 * RETRY),
            None => self.successor.filter(|_| waited > HOLDER_SEARCH),
        };
        if let Some((to, span)) = chosen {
            match self.may_lose_writes {
                true => env.cx.send(&to, ToElection::Recover { span }),
                false => env.cx.send(&to, ToElection::RecoverIntact { span }),
            }
        }
    }

    /// Asks each node that this round has yet to ask.
    fn ask_the_rest(&mut self, env: &mut Env, tag: u64) {
        self.search.canvass(env, Read::of_route(tag, self.rest.first, true), |node| !node.is_awaited);
    }

    /// Returns whether this part is done.
    fn handle_route(
        &mut self,
        env: &mut Env,
        tag: u64,
        (from, blank, is_hollow): (&Sender, bool, bool),
        route: &Route,
    ) -> bool {
        self.search.add_route(env, route);
        self.ask_the_rest(env, tag);
        self.holders.retain(|(holder, ..)| holder.id() != from.id());
        let roster = &route.roster;
        let Some(vote) = roster.vote_of_run(from.id(), from.boot) else { return false };
        self.holders.push((from.contact, Vote { blank, ..vote }, route.clone()));
        if !blank && !is_hollow {
            self.filled_epoch = self.filled_epoch.max(roster.epoch);
        }
        let same_epoch = self.holders.iter().filter(|(.., other)| other.roster.epoch == roster.epoch);
        let is_newest = self.holders.iter().all(|(.., other)| other.roster.epoch <= roster.epoch);
        let votes: Votes = same_epoch.map(|(_, vote, _)| *vote).collect();
        let has_records = is_newest && self.filled_epoch == roster.epoch;
        if has_records && votes.is_intact_majority(roster.size()) {
            self.intact_at = env.cx.now;
        }
        if has_records && votes.is_quorum(roster.size()) {
            if route.span.last >= self.rest.last {
                return true;
            }
            *self = self.after(route.span, env.cx.now);
            self.pursue(env, tag);
        }
        false
    }
}
