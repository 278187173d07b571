//! Operators' requests: where an ID belongs, another node's status, and recovery.

use std::time::Duration;

use super::search::{Search, likely_members};
use crate::id::{Id, Span};
use crate::local::Local;
use crate::message::{Read, Report, Route, ToEntry, ToMember, ToSteward};
use crate::overlay::Neighbourhood;
use crate::peer::{Contact, Sender};
use crate::request::{Failure, Located, Response};
use crate::time::{Time, ms, secs};

const INSPECT_TRIES_MAX: u32 = 6;
const RETRY: Duration = ms(400);
/// How long a recovery looks for holders before it concludes that there are none.
const HOLDER_SEARCH: Duration = secs(4);

pub(super) enum Inquiry {
    Locate { id: Id, by_fingers: bool, is_looking_up: bool },
    Inspect { contact: Contact, tries: u32 },
    Recover(Box<Recovery>),
}

/// Works through a span from its start, until each part has a new roster or turns out to have a quorum.
pub(super) struct Recovery {
    rest: Span,
    search: Search,
    began: Time,
    successor: Option<(Contact, Span)>,
    /// The latest word of each node that is a member, by its own account.
    holders: Vec<(Sender, Route)>,
}

impl Recovery {
    pub fn new(rest: Span, now: Time) -> Recovery {
        Recovery { rest, search: Search::default(), began: now, successor: None, holders: Vec::new() }
    }

    fn pursue(&mut self, local: &mut Local, tag: u64) {
        let id = self.rest.first;
        self.search.recall(local, id);
        self.search.look_up(local, tag, id);
        self.search.nodes.iter_mut().for_each(|node| node.is_awaited = false);
        self.ask_the_rest(local, tag);
        let waited = local.cx.now - self.began;
        let holder = self
            .holders
            .iter()
            .max_by_key(|(holder, route)| (route.roster.epoch, std::cmp::Reverse(holder.id())));
        let chosen = match holder {
            Some((holder, _)) => Some((holder.contact, self.rest)).filter(|_| waited > 2 * RETRY),
            None => self.successor.filter(|_| waited > HOLDER_SEARCH),
        };
        if let Some((to, span)) = chosen {
            local.cx.send(&to, ToSteward::Recover { span });
        }
    }

    /// Asks each node that this round has yet to ask.
    fn ask_the_rest(&mut self, local: &mut Local, tag: u64) {
        let read = Read {
            tag,
            id: self.rest.first,
            assumed: 0,
            len_max: 0,
            owner_silent: true,
            have: None,
            has_hub: false,
        };
        for node in self.search.nodes.iter_mut().filter(|node| !node.is_awaited) {
            node.is_awaited = true;
            local.cx.send(&node.contact, ToMember::Read(read));
        }
    }

    /// Returns whether the whole span is done.
    fn handle_report(&mut self, local: &mut Local, from: &Sender, report: Report) -> bool {
        let tag = report.tag;
        let Some(route) = report
            .route
            .filter(|route| route.roster.is_well_formed() && route.span.contains(self.rest.first))
        else {
            return false;
        };
        self.search.add_route(local, &route);
        self.ask_the_rest(local, tag);
        self.holders.retain(|(holder, _)| holder.id() != from.id());
        if route.roster.seat_of(from.id()).is_none() {
            return false;
        }
        self.holders.push((*from, route.clone()));
        let same_epoch = self.holders.iter().filter(|(_, other)| other.roster.epoch == route.roster.epoch);
        let vote = |(holder, _): &(Sender, Route)| {
            let seat = route.roster.seat_of(holder.id())?;
            Some(crate::roster::Vote {
                seat,
                fresh: route.roster.seats[usize::from(seat)].boot == holder.boot,
            })
        };
        let is_newest = self.holders.iter().all(|(_, other)| other.roster.epoch <= route.roster.epoch);
        if is_newest
            && same_epoch.filter_map(vote).collect::<crate::roster::Votes>().is_quorum(route.roster.size())
        {
            if route.span.last >= self.rest.last {
                return true;
            }
            *self = Recovery::new(Span::new(route.span.last.next(), self.rest.last), local.cx.now);
            // At once: a recovered range may have split into more parts than the deadline has retries.
            self.pursue(local, tag);
        }
        false
    }
}

impl Inquiry {
    /// Sends what is needed now, and returns how long to wait for it.
    pub fn pursue(&mut self, local: &mut Local, tag: u64) -> Result<Duration, Failure> {
        match self {
            Inquiry::Locate { id, by_fingers, is_looking_up } => {
                if !std::mem::replace(is_looking_up, true) {
                    local.overlay.lookup(&mut local.cx, tag, *id, *by_fingers);
                }
            }
            Inquiry::Inspect { tries: INSPECT_TRIES_MAX, .. } => return Err(Failure::Unavailable),
            Inquiry::Inspect { contact, tries } => {
                *tries += 1;
                local.cx.send(contact, ToEntry::Inspect { tag });
                if let Some(relay) = local.cx.rng.choice(local.overlay.successors()).filter(|_| *tries > 2) {
                    local.cx.send_via(&relay.contact, contact, ToEntry::Inspect { tag });
                }
            }
            Inquiry::Recover(recovery) => recovery.pursue(local, tag),
        }
        Ok(RETRY)
    }

    pub fn handle_found(
        &mut self,
        local: &mut Local,
        tag: u64,
        found: &Option<Neighbourhood>,
        hops: u32,
    ) -> Option<Response> {
        match self {
            Inquiry::Locate { is_looking_up, .. } => {
                *is_looking_up = false;
                let around = found.as_ref()?;
                let (owner, replicas) = (around.successors.first()?.clone(), likely_members(local, around));
                Some(Response::Located(Located { owner, predecessor: around.predecessor, replicas, hops }))
            }
            Inquiry::Recover(recovery) => {
                recovery.search.add_found(local, found);
                let around = found.as_ref()?;
                recovery.search.add(around.successors.iter().map(|peer| peer.contact));
                recovery.ask_the_rest(local, tag);
                let successor = around.successors.first()?;
                let span = recovery.rest.part_in(around, recovery.rest.first)?;
                recovery.successor = Some((successor.contact, span));
                None
            }
            Inquiry::Inspect { .. } => None,
        }
    }

    pub fn handle_report(&mut self, local: &mut Local, from: &Sender, report: Report) -> Option<Response> {
        let Inquiry::Recover(recovery) = self else { return None };
        recovery.handle_report(local, from, report).then_some(Response::Recovered)
    }
}
