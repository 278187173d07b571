//! On one network, a busy node's gets go to their ranges' orderers in batches, which share a check with a quorum.
//!
//! This is only a short cut. A get that an orderer declines, or is slow to answer, is read from the members.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::Env;
use super::agenda::{Agenda, Timed};
use crate::context::links::backoff;
use crate::context::pace::RealTime;
use crate::types::{Contact, Id, Mode, Peer, Span, Ticket, Time, ms};
use crate::wire::ToOrderer;

/// As many IDs as fit a datagram.
const BATCH_LEN_MAX: usize = 64;
/// How long an orderer is left alone after it has declined a batch, or been silent.
const REST: Duration = ms(500);

/// A client's get.
pub(super) struct Wanted {
    pub ticket: Ticket,
    pub key: Bytes,
    pub id: Id,
    pub deadline: RealTime,
    pub allowed: Duration,
}

type OfOneKey = SmallVec<[Wanted; 1]>;

/// The gets of one range that have come since the node last sent anything.
struct Gathered {
    span: Span,
    orderer: Option<Contact>,
    gets: Vec<Wanted>,
}

struct Batch {
    orderer: Contact,
    /// By their keys' places in the message, until each is answered.
    gets: Vec<OfOneKey>,
    /// How many gets it had, and how many of its keys are unanswered.
    len: usize,
    open: usize,
    sent_at: Time,
    timeout_at: Time,
}

impl Timed for Batch {
    fn wake_at(&self) -> Time {
        self.timeout_at
    }
}

#[derive(Default)]
pub(super) struct Batches {
    /// By the ends of their spans.
    gathered: BTreeMap<Id, Gathered>,
    sent: Agenda<Batch>,
    resting: FxHashMap<Id, Time>,
    /// The gets that the caller must read from their keys' members.
    returned: VecDeque<Wanted>,
}

/// The span around an ID that one node most likely owns, and that node.
fn likely_orderer(env: &Env, id: Id) -> Option<(Span, Peer)> {
    if let Some(route) = env.likely_route(id) {
        return Some((route.span, env.latest(route.roster.orderer(route.ballot).0)));
    }
    let around = env.ring.guess(env.cx, id)?;
    Some((Span::ALL.part_in(&around, id)?, around.successors.first()?.clone()))
}

impl Batches {
    /// Whether a batch that is mostly of this key is late. An orderer sends the record once for each batch, so a
    /// hot key would fill a line that is slower than it seemed.
    fn is_swamped_by(&self, env: &Env, id: Id) -> bool {
        self.sent.iter().next().is_some_and(|(_, oldest)| {
            env.cx.now - oldest.sent_at > env.cx.config.tuning.near
                && 2 * oldest.gets.iter().flatten().filter(|get| get.id == id).count() > oldest.len.max(2)
        })
    }

    pub fn add(&mut self, env: &Env, get: Wanted) {
        if self.is_swamped_by(env, get.id) {
            return self.returned.push_back(get);
        }
        let next = self.gathered.range_mut(get.id..).next().map(|(_, gathered)| gathered);
        if let Some(gathered) = next.filter(|gathered| gathered.span.contains(get.id)) {
            return gathered.gets.push(get);
        }
        let Some((span, orderer)) =
            likely_orderer(env, get.id).filter(|(span, _)| !self.gathered.contains_key(&span.last))
        else {
            return self.returned.push_back(get);
        };
        let is_fit = self.resting.get(&orderer.id()).is_none_or(|until| env.cx.now >= *until)
            && !env.cx.links.is_unresponsive(orderer.id(), env.cx.now);
        self.gathered.insert(
            span.last,
            Gathered { span, orderer: is_fit.then_some(orderer.contact), gets: vec![get] },
        );
    }

    /// Sends what has been gathered. A few gets are sooner read from the members.
    pub fn send(&mut self, env: &mut Env) -> bool {
        let has_gathered = !self.gathered.is_empty();
        while let Some((_, Gathered { orderer, mut gets, .. })) = self.gathered.pop_first() {
            let Some(orderer) = orderer.filter(|_| gets.len() >= env.cx.config.tuning.batch_gets_min) else {
                self.returned.extend(gets);
                continue;
            };
            env.cx.modes.note(Mode::SharedCheck);
            let (sent_at, timeout) = (env.cx.now, backoff(env.cx.links.write_timeout(orderer.id()), 1));
            gets.sort_by_key(|get| get.id);
            let mut rest = gets.into_iter().peekable();
            while let len @ 1.. = rest.len() {
                let mut gets = Vec::<OfOneKey>::with_capacity(len.min(BATCH_LEN_MAX));
                while gets.len() < BATCH_LEN_MAX
                    && let Some(id) = rest.peek().map(|get| get.id)
                {
                    gets.push(std::iter::from_fn(|| rest.next_if(|get| get.id == id)).collect());
                }
                let (batch, ids) = (env.cx.next_serial(), gets.iter().map(|gets| gets[0].id).collect());
                env.cx.send(&orderer, ToOrderer::GetMany { batch, ids });
                self.sent.insert(
                    batch,
                    Batch {
                        orderer,
                        len: len - rest.len(),
                        open: gets.len(),
                        gets,
                        sent_at,
                        timeout_at: sent_at + timeout,
                    },
                );
            }
        }
        has_gathered
    }

    /// Takes out the gets of a key that their orderer has answered.
    pub fn was_sent_to(&self, batch: u64, node: Id) -> bool {
        self.sent.get(batch).is_some_and(|it| it.orderer.id() == node)
    }

    pub fn take(&mut self, batch: u64, index: u8) -> OfOneKey {
        let taken = self.sent.update(batch, |batch| {
            let gets = batch.gets.get_mut(usize::from(index)).map(std::mem::take).unwrap_or_default();
            batch.open -= usize::from(!gets.is_empty());
            (gets, batch.open)
        });
        let Some((gets, open)) = taken else { return OfOneKey::new() };
        if open == 0 {
            self.sent.remove(batch);
        }
        gets
    }

    fn give_up(&mut self, batch: u64) {
        let gets = self.sent.remove(batch).into_iter().flat_map(|batch| batch.gets).flatten();
        self.returned.extend(gets);
    }

    pub fn handle_declined(&mut self, env: &Env, batch: u64, index: Option<u8>) {
        if let Some(index) = index {
            let gets = self.take(batch, index);
            self.returned.extend(gets);
        } else if let Some(Batch { orderer, .. }) = self.sent.get(batch) {
            self.resting.insert(orderer.id(), env.cx.now + REST);
            self.give_up(batch);
        }
    }

    pub fn handle_timer(&mut self, env: &Env) {
        for batch in self.sent.due(env.cx.now) {
            // An orderer that is only slow keeps its batches, as reading from the members would add to the load.
            if let Some(Batch { orderer, sent_at, .. }) = self.sent.get(batch)
                && env
                    .cx
                    .links
                    .last_heard(orderer.id())
                    .is_none_or(|at| at < *sent_at + (env.cx.now - *sent_at) / 2)
            {
                self.resting.insert(orderer.id(), env.cx.now + REST);
            }
            self.give_up(batch);
        }
    }

    /// Returns the batches in which some get has reached its deadline.
    pub fn expire(&mut self, env: &mut Env) {
        self.resting.retain(|_, until| env.cx.now < *until);
        let mut is_late = |batch: &Batch| {
            batch.gets.iter().flatten().map(|get| get.deadline).min().is_some_and(|at| env.cx.has_passed(at))
        };
        let late: Vec<u64> =
            self.sent.iter().filter(|(_, batch)| is_late(batch)).map(|(tag, _)| tag).collect();
        late.into_iter().for_each(|batch| self.give_up(batch));
    }

    pub fn poll_returned(&mut self) -> Option<Wanted> {
        self.returned.pop_front()
    }

    pub fn next_timer(&self) -> Time {
        self.sent.next_timer()
    }
}
