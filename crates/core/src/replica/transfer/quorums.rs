//! Asks whether a range is served, before this node gives up a spare copy of it. Otherwise that may be the last.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::replica::env::Env;
use crate::replica::member;
use crate::rules::Votes;
use crate::types::{Contact, Id, Neighbourhood, Span, Time, kept, secs};
use crate::wire::{Content, KeyState, Read, Report, Route, ToMember};

/// How long an enquiry waits for its answers, and how long a yes then holds.
const LIFE: Duration = secs(4);
const ENQUIRIES_MAX: usize = 32;

enum Finding {
    /// Up to that ID.
    Served(Id),
    Unknown(Id),
}

struct Enquiry {
    tag: u64,
    /// From the ID that it asks about, to where that range seems to end.
    span: Span,
    /// The newest.
    route: Option<Route>,
    /// Each node that has been asked.
    answers: BTreeMap<Id, Option<KeyState>>,
    is_served: bool,
    ends_at: Time,
}

#[derive(Default)]
pub(super) struct Quorums(Vec<Enquiry>);

impl Enquiry {
    fn ask(&mut self, env: &mut Env, node: &Contact) {
        self.answers.entry(node.id()).or_insert_with(|| {
            env.cx.send(node, ToMember::Read(Read::of_route(self.tag, self.span.first, false)));
            None
        });
    }

    /// Whether the members that have answered are a quorum, and one has the records.
    fn has_proof(&self, env: &Env) -> bool {
        let Some(Route { roster, .. }) = &self.route else { return false };
        let answers = roster.seats.iter().filter_map(|seat| self.answers.get(&seat.id())?.as_ref());
        let states = answers.filter(|state| state.stamp.ballot.epoch == roster.epoch);
        states.clone().map(|state| state.vote).collect::<Votes>().is_quorum(roster.size())
            && states.clone().any(|state| state.content != Content::Unknown)
            && !env.cx.config.has_outgrown(roster)
            && !member::has_ended(env, Span::point(self.span.first), roster.epoch)
    }
}

impl Quorums {
    /// What is known of an ID's range. It begins an enquiry, if none is under way.
    fn about(&mut self, env: &mut Env, id: Id) -> Finding {
        self.0.retain(|enquiry| env.cx.now < enquiry.ends_at);
        match self.0.iter().filter(|it| it.span.contains(id)).max_by_key(|it| it.is_served) {
            _ if !kept("a-lost-range-keeps-its-spare-copies") => return Finding::Served(Id::MAX),
            Some(enquiry) if enquiry.is_served => return Finding::Served(enquiry.span.last),
            Some(enquiry) => return Finding::Unknown(enquiry.span.last),
            None => {}
        }
        if self.0.len() < ENQUIRIES_MAX && env.ring.is_joined() {
            let (tag, span, ends_at) = (env.cx.next_serial(), Span::new(id, Id::MAX), env.cx.now + LIFE);
            self.0.push(Enquiry {
                tag,
                span,
                route: None,
                answers: BTreeMap::new(),
                is_served: false,
                ends_at,
            });
            env.ring.lookup(env.cx, tag, id, false);
        }
        Finding::Unknown(Id::MAX)
    }

    pub fn handle_found(&mut self, env: &mut Env, tag: u64, found: &Option<Neighbourhood>) {
        let Some((enquiry, around)) = self.0.iter_mut().find(|it| it.tag == tag).zip(found.as_ref()) else {
            return;
        };
        let owner = around.successors.first().map(|owner| owner.id());
        enquiry.span.last = owner.filter(|owner| *owner >= enquiry.span.first).unwrap_or(Id::MAX);
        around.successors.iter().for_each(|node| enquiry.ask(env, &node.contact));
    }

    /// Returns whether it has shown a range to be served.
    pub fn handle_report(&mut self, env: &mut Env, from: Id, report: &Report) -> bool {
        let Some(enquiry) = self.0.iter_mut().find(|it| it.tag == report.tag && !it.is_served) else {
            return false;
        };
        enquiry.answers.insert(from, report.state);
        let is_newer = |route: &&Route| {
            route.roster.is_well_formed()
                && route.span.contains(enquiry.span.first)
                && enquiry.route.as_ref().is_none_or(|known| known.roster.epoch < route.roster.epoch)
        };
        if let Some(route) = report.route.as_ref().filter(is_newer) {
            (enquiry.span.last, enquiry.route) = (route.span.last, Some(route.clone()));
            route.roster.seats.iter().for_each(|seat| enquiry.ask(env, &env.latest_contact(seat)));
        }
        if let Some(route) = enquiry.route.as_ref().filter(|_| enquiry.has_proof(env)) {
            env.disk.spares.note_roster(route.span, &route.roster);
            (enquiry.is_served, enquiry.ends_at) = (true, env.cx.now + LIFE);
        }
        enquiry.is_served
    }

    /// The first part of a span that is served, and in which `first_row` finds something. It skips those that are
    /// not known to be served. `None` while rows are fetched.
    pub fn first_served(
        &mut self,
        env: &mut Env,
        mut span: Span,
        first_row: impl Fn(&mut Env, Span) -> Option<Option<Id>>,
    ) -> Option<Step> {
        let mut is_empty = true;
        while let Some(id) = first_row(env, span)? {
            match self.about(env, id) {
                Finding::Served(last) => {
                    return Some(Step::Delete(Span::new(span.first, span.last.min(last))));
                }
                Finding::Unknown(last) if last < span.last => (span.first, is_empty) = (last.next(), false),
                Finding::Unknown(_) => return Some(Step::Wait),
            }
        }
        Some(if is_empty { Step::Done } else { Step::Wait })
    }
}

pub(super) enum Step {
    Delete(Span),
    Wait,
    /// The span has no rows.
    Done,
}
