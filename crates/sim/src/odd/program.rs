//! A program that changes any message of its own, or sends any that another node has sent.

use std::collections::{BTreeMap, BTreeSet};

use ringkeep_core::wire::{Reply, Standing, TimeCheck, Timeline, ToElection, ToEntry, ToMember, ToOrderer};
use ringkeep_core::{Id, Message, Packet, Sender, Span, codec};

use super::garble::garble;
use crate::world::trace;
use crate::{Plight, Snared, Twist, World, pick};

/// An encoding begins with the numbers of its kind.
type Kind = [u8; 6];

pub(crate) struct Program {
    m: usize,
    /// How many of each 100 kinds of message it changes, and which.
    percent: u8,
    salt: u64,
    /// The latest packet with each kind that any node has sent, and its receiver.
    overheard: BTreeMap<Kind, (Id, Packet)>,
    /// Where its node has bid or acted as the orderer.
    pub ordered: rangemap::RangeInclusiveSet<Id>,
    /// The keys that it has been asked for as a hub.
    pub asked_as_hub: BTreeSet<Id>,
    /// False hearsay about it is a known issue, which stops so much that it would hide any other.
    changes_time: bool,
}

impl Program {
    pub fn new(m: usize, twist: Twist, rng: &mut fastrand::Rng) -> Program {
        let percent = match twist {
            Twist::Garbler | Twist::FalseTime => pick(rng, &[5, 20, 100]),
            _ => 0,
        };
        let (overheard, ordered, asked_as_hub) = Default::default();
        Program {
            m,
            percent,
            salt: rng.u64(..),
            overheard,
            ordered,
            asked_as_hub,
            changes_time: twist == Twist::FalseTime,
        }
    }

    fn garble(&self, rng: &mut fastrand::Rng, message: &Message) -> Option<Message> {
        garble(rng, message).filter(|lie| self.changes_time || hearsay_in(lie) == hearsay_in(message))
    }
}

fn kind_of(message: &Message) -> Kind {
    let (bytes, mut kind) = (codec::encode(message), Kind::default());
    let numbers = bytes.iter().take(7).take_while(|byte| **byte < 0x40 || (0x80..0x90).contains(*byte));
    kind.iter_mut().zip(numbers.skip(1).take(5)).for_each(|(to, from)| *to = *from);
    kind
}

/// The transport drops one that its go-between has changed or made up.
fn is_endorsed(message: &Message) -> bool {
    matches!(message, Message::Relayed { .. })
}

/// What it passes on about the time: a timeline, and a time that two hosts have agreed on.
fn hearsay_in(message: &Message) -> (Option<&Timeline>, Option<Standing>) {
    match message {
        Message::Time(TimeCheck::Ask { timeline, standing, .. }) => (timeline.as_ref(), *standing),
        &Message::Time(TimeCheck::Tell { ref timeline, time, seconded, .. }) => {
            (timeline.as_ref(), seconded.map(|seconded| Standing { time, seconded }))
        }
        Message::Orderer(ToOrderer::Reply { reply: Reply::Promised { timeline, .. }, .. }) => {
            (timeline.as_ref(), None)
        }
        _ => (None, None),
    }
}

fn ordered_by(message: &Message) -> Option<Span> {
    match message {
        Message::Member(ToMember::Prepare { order, .. })
        | Message::Election(ToElection::Beat { order, .. }) => Some(order.span),
        Message::Member(ToMember::Accept(accept)) if accept.passage.is_none() => Some(accept.order.span),
        Message::Member(ToMember::Sweep(sweep)) => Some(sweep.order.span),
        _ => None,
    }
}

impl World {
    /// Sees each packet as it leaves.
    pub(crate) fn pass_odd_program(&mut self, m: usize, to: Id, packet: &mut Packet) {
        let Some(mut program) = self.odd_program.take() else { return };
        if m != program.m {
            for message in packet.messages.iter().filter(|_| to == self.machines[program.m].id()) {
                if let Message::Entry(ToEntry::Ask { id, .. }) = message {
                    program.asked_as_hub.insert(*id);
                }
            }
            if let Some(message) =
                self.rng.choice(&packet.messages).filter(|it| !it.is_head() && !is_endorsed(it))
            {
                let heads = packet.messages.iter().filter(|it| it.is_head());
                let messages = heads.chain([message]).cloned().collect();
                program.overheard.insert(kind_of(message), (to, Packet { messages, ..*packet }));
            }
        } else {
            for message in packet.messages.iter_mut().filter(|it| !is_endorsed(it)) {
                program.ordered.extend(ordered_by(message).map(Span::range));
                let kind =
                    kind_of(message).iter().fold(program.salt, |sum, it| sum.rotate_left(8) ^ u64::from(*it));
                if fastrand::Rng::with_seed(kind).u8(..100) < program.percent
                    && self.rng.bool()
                    && let Some(lie) = program.garble(&mut self.rng, message)
                {
                    trace!(self, "{:?} > {to:?} GARBLED {message:?} to {lie:?}", self.machines[m].id());
                    self.totals.plights.note(Plight::Lied);
                    *message = lie;
                }
            }
        }
        self.odd_program = Some(program);
    }

    /// Sends another node's message as its own, changed or not, to its receiver or to all.
    pub(super) fn mimic(&mut self) {
        let Some(program) = &self.odd_program else { return };
        let (machine, rng) = (&self.machines[program.m], &mut self.rng);
        let (Some((to, mut packet)), Some(process)) =
            (rng.choice(program.overheard.values()).cloned(), &machine.process)
        else {
            return;
        };
        let Some(told) = packet.messages.pop() else { return };
        let lie = (0..rng.u8(..3)).fold(told, |it, _| program.garble(rng, &it).unwrap_or(it));
        packet.messages.push(lie);
        // A node that may write can put any value without lying.
        let from = Sender { is_read_only: true, ..Sender::new(machine.contact, process.boot) };
        let is_for_all = rng.bool();
        trace!(self, "{:?} > {to:?} MIMICS (to all: {is_for_all}) {:?}", from.id(), packet.messages.last());
        let receivers =
            self.select(|it| it.id() != from.id() && it.is_running() && (is_for_all || it.id() == to));
        self.deliver(receivers.into_iter().map(|to| Snared { to, from, packet: packet.clone() }).collect());
        self.totals.plights.note(Plight::Lied);
    }
}
