//! Spreads news to every table, down a tree of ID prefixes.
//!
//! The node that answers for a prefix picks one node for each of the 16 prefixes a digit longer, and picks
//! another if that one doesn't acknowledge. All news enters a one-digit prefix by one node, its head, which
//! batches it in a storm. Below that the picks follow from the news, so the load moves around and copies meet.
//! In a large ring, news also leaves its own sixteenth by the head, so that no head hears from every witness.

use std::time::Duration;

use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64;

use super::seen::Seen;
use super::table::shard_of;
use super::{Overlay, TICK};
use crate::context::Context;
use crate::types::{Contact, Id, Mode, Peer, Sender, Span, Time, codec, ms};
use crate::wire::ring::{News, OverlayMessage, Spread};

const FANOUT: usize = 16;
const DIGIT_BITS: u32 = FANOUT.ilog2();
/// The length of a prefix that is a whole ID.
const LEAF: u8 = (u128::BITS / DIGIT_BITS) as u8;
const ATTEMPTS: usize = 6;
/// How far along the ring the next pick lies: enough to get past a row of one host's nodes.
const STRIDE_MAX: usize = 32;
/// After so many refusals a node must pass news on even if its table is not whole.
const REFUSALS: usize = 3;
/// The least time between batches, for the whole ring and in a one-digit prefix.
const BATCH_GAPS: [Duration; 2] = [ms(50), ms(150)];
const LARGE_RING_BATCH_GAPS: [Duration; 2] = [ms(150), ms(400)];
/// So that a message fits in one datagram.
const BATCH_BYTES: usize = 1000;
const BATCHED_MAX: usize = 1 << 14;
const DELIVERIES_MAX: usize = 1 << 12;
/// So much news in a tick or two is a storm.
const STORM: usize = 8;
const GUESTS_MAX: usize = 32;

/// A message that awaits its acknowledgement.
struct Delivery {
    spread: Spread,
    span: Span,
    to: Id,
    attempt: usize,
    sent: Time,
    due: Time,
}

#[derive(Default)]
pub(super) struct Broadcast {
    /// By digits of prefix, with when each may next be sent.
    batches: [(Vec<News>, Time); 2],
    deliveries: FxHashMap<u32, Delivery>,
    pub seen: Seen,
    /// News heard in this tick and the last.
    heard: [usize; 2],
    /// Gateways whose successor this node is. No table lists them, so it passes news on to them.
    guests: Vec<(Contact, Time)>,
}

impl Broadcast {
    /// Says whether a storm has just ended. Its many dead or new nodes may have left holes in the trees.
    pub fn tick(&mut self, now: Time) -> bool {
        let has_calmed = self.heard[0] == 0 && self.heard[1] >= STORM;
        self.heard = [0, self.heard[0]];
        self.guests.retain(|(_, heard)| now - *heard < 4 * TICK);
        self.deliveries.shrink_to(2 * self.deliveries.len());
        has_calmed
    }

    pub fn is_storming(&self) -> bool {
        self.heard[0] + self.heard[1] >= STORM
    }

    pub fn note_guest(&mut self, guest: Contact, now: Time) {
        self.guests.retain(|(known, _)| *known != guest);
        self.guests.truncate(GUESTS_MAX - 1);
        self.guests.push((guest, now));
    }

    pub fn next_timer(&self) -> Time {
        let batches = self.batches.iter().filter(|(news, _)| !news.is_empty()).map(|(_, at)| *at);
        batches.chain(self.deliveries.values().map(|delivery| delivery.due)).min().unwrap_or(Time::NEVER)
    }
}

fn prefix_span(id: Id, digits: u8) -> Span {
    let rest = u128::MAX.checked_shr(u32::from(digits) * DIGIT_BITS).unwrap_or(0);
    Span::new(Id(id.0 & !rest), Id(id.0 | rest))
}

impl Overlay {
    /// `digits` is 0 for the whole ring, or 1 for this node's sixteenth of it.
    pub(super) fn broadcast(&mut self, cx: &mut Context, digits: u8, news: impl IntoIterator<Item = News>) {
        let (batch, at) = &mut self.broadcast.batches[usize::from(digits)];
        for news in news {
            if batch.len() < BATCHED_MAX {
                batch.push(news);
                self.wake = self.wake.min(cx.now.max(*at));
            }
        }
    }

    fn send_batch(&mut self, cx: &mut Context, digits: u8) {
        let gaps = if self.is_ring_large(cx) { LARGE_RING_BATCH_GAPS } else { BATCH_GAPS };
        let (batch, at) = &mut self.broadcast.batches[usize::from(digits)];
        if batch.is_empty() || *at > cx.now {
            return;
        }
        *at = cx.now + gaps[usize::from(digits)];
        if gaps == LARGE_RING_BATCH_GAPS {
            cx.modes.note(Mode::LargeRing);
        }
        let mut batch = std::mem::take(batch).into_iter().peekable();
        while batch.peek().is_some() {
            let mut bytes = 0;
            let mut fits = |news: &News| {
                let is_first = bytes == 0;
                bytes += codec::encoded_len(news);
                is_first || bytes <= BATCH_BYTES
            };
            let news =
                codec::Shared::new(std::iter::from_fn(|| batch.next_if(&mut fits)).collect::<Vec<_>>());
            let spread = Spread { salt: xxh3_64(&codec::encode(&news)) as u32, digits, must: false, news };
            if digits > 0 || (self.knows(Span::ALL) && self.may_gather(cx)) {
                self.fan_out(cx, &spread);
            } else {
                self.deliver(cx, spread, Span::ALL, 0);
            }
        }
    }

    /// A cut shrinks the table, and not the ring.
    pub(super) fn is_ring_large(&self, cx: &Context) -> bool {
        self.table.len() >= cx.config.tuning.large_ring_min || self.reach.is_cut_off()
    }

    fn may_gather(&self, cx: &Context) -> bool {
        let is_head = |attempt| self.head(self.me.id(), attempt).is_none_or(|head| head.id() == self.me.id());
        !self.is_ring_large(cx) || (0..ATTEMPTS).any(is_head)
    }

    /// The head of an ID's sixteenth, or one of its stand-ins. They are found by position, so that tables
    /// agree on them even while they differ in much else.
    fn head(&self, id: Id, attempt: usize) -> Option<&Peer> {
        let span = prefix_span(id, 1);
        let offset = (span.last.0 - span.first.0) / ATTEMPTS as u128 * attempt as u128;
        self.table.within(Span::new(Id(span.first.0 + offset), span.last)).flatten().next()
    }

    fn knows(&self, span: Span) -> bool {
        let shards = shard_of(span.first)..=shard_of(span.last);
        self.table.is_enabled() && !shards.into_iter().any(|shard| self.table.is_filling(shard))
    }

    fn fan_out(&mut self, cx: &mut Context, spread: &Spread) {
        let me = cx.me.id();
        let span = prefix_span(me, spread.digits);
        if self.table.within(span).map(<[Peer]>::len).sum::<usize>() <= FANOUT {
            let others = self.table.within(span).flatten().map(|peer| peer.id()).filter(|id| *id != me);
            for id in others.collect::<Vec<_>>() {
                self.deliver(cx, Spread { digits: LEAF, ..spread.clone() }, Span::point(id), 0);
            }
            for (guest, _) in &self.broadcast.guests {
                cx.send(guest, OverlayMessage::Spread(0, Spread { digits: LEAF, ..spread.clone() }));
            }
            return;
        }
        let longer = Spread { digits: spread.digits + 1, ..spread.clone() };
        let shift = u128::BITS - u32::from(longer.digits) * DIGIT_BITS;
        for digit in 0..FANOUT as u128 {
            let part = prefix_span(Id(span.first.0 | digit << shift), longer.digits);
            if part.contains(me) && longer.digits > 1 {
                self.fan_out(cx, &longer);
            } else {
                self.deliver(cx, longer.clone(), part, 0);
            }
        }
    }

    /// Who is to take a span, and how many could. The whole ring goes to a neighbour if this node has no table yet.
    fn pick(&self, cx: &Context, spread: &Spread, span: Span, attempt: usize) -> (Option<&Peer>, usize) {
        match spread.digits {
            0 if self.knows(span) && self.is_ring_large(cx) => (self.head(self.me.id(), attempt), ATTEMPTS),
            0 => {
                let successors = &self.ring.successors;
                (successors.get(attempt).or(successors.first()), successors.len())
            }
            1 if self.is_ring_large(cx) => (self.head(span.first, attempt), ATTEMPTS),
            digits => {
                let count: usize = self.table.within(span).map(<[Peer]>::len).sum();
                let first = if digits == 1 { 0 } else { spread.salt.rotate_right(digits.into()) as usize };
                let index = (first + attempt * (count / ATTEMPTS).clamp(1, STRIDE_MAX)) % count.max(1);
                (self.table.within(span).flatten().nth(index), count)
            }
        }
    }

    fn deliver(&mut self, cx: &mut Context, mut spread: Spread, span: Span, attempt: usize) {
        if attempt >= ATTEMPTS {
            return;
        }
        let (Some(to), count) = self.pick(cx, &spread, span, attempt) else { return };
        let to = to.contact;
        spread.must = attempt + 1 >= count.min(REFUSALS + 1);
        if to.key == cx.me.contact.key {
            return self.carry_on(cx, &spread);
        }
        let number = cx.next_serial() as u32;
        cx.send(&to, OverlayMessage::Spread(number, spread.clone()));
        if self.broadcast.deliveries.len() < DELIVERIES_MAX {
            let due = cx.now + cx.links.timeout(to.id()) * (1 + attempt as u32 / 2) + self.probes.lag();
            self.broadcast
                .deliveries
                .insert(number, Delivery { spread, span, to: to.id(), attempt, sent: cx.now, due });
            self.wake = self.wake.min(due);
        }
    }

    fn carry_on(&mut self, cx: &mut Context, spread: &Spread) {
        if spread.digits == 1 || (spread.digits == 0 && self.is_ring_large(cx) && self.knows(Span::ALL)) {
            // Several nodes may report one death, and they pick the same heads.
            let is_new = |news: &&News| self.broadcast.seen.is_new((spread.digits, codec::encode(news)));
            let news: Vec<News> = spread.news.iter().filter(is_new).cloned().collect();
            self.broadcast(cx, spread.digits, news);
            self.send_batch(cx, spread.digits);
        } else if self.broadcast.seen.is_new((spread.salt, spread.digits)) {
            self.fan_out(cx, spread);
        }
    }

    pub(super) fn handle_spread(&mut self, cx: &mut Context, from: &Sender, number: u32, mut spread: Spread) {
        spread.digits = spread.digits.min(LEAF);
        let is_fit = self.knows(prefix_span(cx.me.id(), spread.digits)) && !cx.pace.is_swamped();
        let takes = spread.digits == LEAF || (self.table.is_enabled() && (spread.must || is_fit));
        cx.send(&from.contact, OverlayMessage::Spreading(number, takes));
        self.broadcast.heard[0] += spread.news.len();
        spread.news.iter().for_each(|news| self.hear_news(cx, news));
        if takes {
            self.carry_on(cx, &spread);
        }
    }

    pub(super) fn handle_spreading(&mut self, cx: &mut Context, from: &Sender, number: u32, is_taken: bool) {
        let Some(delivery) = self.broadcast.deliveries.remove(&number) else { return };
        cx.note_round_trip(from.id(), delivery.sent);
        self.note_prediction_error(cx, from.id(), delivery.sent);
        if !is_taken {
            self.deliver(cx, delivery.spread, delivery.span, delivery.attempt + 1);
        }
    }

    pub(super) fn handle_broadcast_timer(&mut self, cx: &mut Context) {
        let overdue: Vec<_> = self.broadcast.deliveries.extract_if(|_, it| it.due <= cx.now).collect();
        for (_, delivery) in overdue {
            // A pick that has since been found dead isn't counted, or a row of the dead would use up all tries.
            let attempt = delivery.attempt
                + usize::from(!self.members.graves.contains_key(&delivery.to) || delivery.spread.digits == 0);
            self.deliver(cx, delivery.spread, delivery.span, attempt);
        }
        self.send_batch(cx, 0);
        self.send_batch(cx, 1);
    }
}
