//! The sweeps and surveys for which a member must read records. Each waits until its orderer's turn at the gate.

use std::collections::{BTreeMap, VecDeque};

use crate::replica::disk::Chore;
use crate::replica::env::Env;
use crate::replica::member::{as_far_as_past, is_too_long};
use crate::replica::trimming::known_hash;
use crate::types::{Id, Sender, Span, Time};
use crate::wire::{Contents, Message, Sweep, ToMember};

/// A member that lags behind a quorum would otherwise fall ever further behind its orderer.
const FOR_ONE_MAX: usize = 128;
const ORDERERS_MAX: usize = 64;

/// By their senders, the oldest first, and each with the time at which it counts as lost.
#[derive(Default)]
pub(super) struct Comparisons(BTreeMap<Id, VecDeque<(Sender, Message, Time)>>);

impl Comparisons {
    /// Gives the message back if its turn has come, and its records are in memory.
    pub fn defer(&mut self, env: &mut Env, from: &Sender, message: Message) -> Option<Message> {
        if !self.0.contains_key(&from.id()) {
            if env.in_turn(Chore::Answering(from.id()), |env| warm_comparison(env, &message)).is_some() {
                return Some(message);
            } else if self.0.len() >= ORDERERS_MAX {
                return None;
            }
        }
        let (line, until) = (self.0.entry(from.id()).or_default(), env.cx.now + env.cx.config.deadline);
        // What is asked again keeps its place.
        match line.iter_mut().find(|(_, earlier, _)| span_of(earlier) == span_of(&message)) {
            Some(earlier) => *earlier = (*from, message, until),
            None => line.push_back((*from, message, until)),
        }
        line.drain(..line.len().saturating_sub(FOR_ONE_MAX));
        None
    }

    /// One that can be handled now.
    pub fn pop(&mut self, env: &mut Env) -> Option<(Sender, Message)> {
        self.0.retain(|_, line| {
            line.retain(|(.., until)| env.cx.now < *until);
            !line.is_empty()
        });
        let (from, message, _) = self.0.iter_mut().find_map(|(orderer, line)| {
            line.pop_front_if(|(_, message, _)| {
                env.in_turn(Chore::Answering(*orderer), |env| warm_comparison(env, message)).is_some()
            })
        })?;
        Some((from, message))
    }
}

fn span_of(message: &Message) -> Option<Span> {
    match message {
        Message::Member(ToMember::Sweep(Sweep { order, .. }) | ToMember::Survey { order, .. }) => {
            Some(order.span)
        }
        _ => None,
    }
}

fn reads_all(env: &Env, message: &Message, span: Span) -> bool {
    let needs_records = match message {
        Message::Member(ToMember::Sweep(Sweep { contents, ticks, .. })) => match contents {
            Contents::Digest(_) | Contents::UnhashedDigest(_) => false,
            Contents::Hash(_, to) => known_hash(env, span, as_far_as_past(*to, *ticks)).is_none(),
            Contents::Records { .. } => true,
        },
        _ => matches!(message, Message::Member(ToMember::Survey { list: true, .. })),
    };
    needs_records && !is_too_long(env, span)
}

/// Records come at the pace of the line, and requests wait for a seal's digest. So neither waits for a turn.
pub(super) fn reads_in_turn(env: &Env, message: &Message) -> bool {
    match message {
        Message::Member(ToMember::Sweep(
            Sweep { contents: Contents::Records { .. }, .. }
            | Sweep { contents: Contents::Digest(_) | Contents::UnhashedDigest(_), seal: Some(_), .. },
        )) => false,
        _ => span_of(message).is_some_and(|span| !env.disk.is_indexed(span) || reads_all(env, message, span)),
    }
}

/// `None` while what a sweep or a survey needs is fetched.
pub(super) fn warm_comparison(env: &mut Env, message: &Message) -> Option<()> {
    let span = span_of(message)?;
    env.disk.summary(span)?;
    if reads_all(env, message, span) { env.disk.warm_records(span) } else { Some(()) }
}
