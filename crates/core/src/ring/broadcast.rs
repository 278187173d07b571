//! Spreads news to every table, down a tree of ID prefixes.
//!
//! The node that answers for a prefix picks one node for each of the 16 prefixes a digit longer, and picks
//! another if that one doesn't acknowledge. All news enters a one-digit prefix by one node, its head, which
//! batches it in a storm. Below that the picks follow from the news, so the load moves around and copies meet.
//! In a large ring, news also leaves its own sixteenth by the head, so that no head hears from every witness.

use std::time::Duration;

use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64;

use super::env::Env;
use super::seen::Seen;
use super::signal::TICK;
use super::view::View;
use crate::context::Context;
use crate::types::{Contact, Id, Mode, Peer, Sender, Span, Time, codec, ms, shard_of};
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
/// A head fans so many parts of a batch out itself, and hands each further one to another node of its sixteenth.
/// The return of a region would otherwise fill its uplink for ten seconds.
const OWN_PARTS_MAX: usize = 3;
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

fn prefix_span(id: Id, digits: u8) -> Span {
    let rest = u128::MAX.checked_shr(u32::from(digits) * DIGIT_BITS).unwrap_or(0);
    Span::new(Id(id.0 & !rest), Id(id.0 | rest))
}

/// The head of an ID's sixteenth, or one of its stand-ins. They are found by position, so that tables
/// agree on them even while they differ in much else.
fn head(view: &View, id: Id, attempt: usize) -> Option<&Peer> {
    let span = prefix_span(id, 1);
    let offset = (span.last.0 - span.first.0) / ATTEMPTS as u128 * attempt as u128;
    view.table.within(Span::new(Id(span.first.0 + offset), span.last)).flatten().next()
}

fn helper(cx: &mut Context, view: &View, span: Span) -> Option<Contact> {
    let count: usize = view.table.within(span).map(<[Peer]>::len).sum();
    let peer = view.table.within(span).flatten().nth(cx.rng.usize(..count.max(1)))?;
    (!cx.is_me(peer)).then_some(peer.contact)
}

fn may_gather(cx: &Context, view: &View) -> bool {
    let is_head = |attempt| head(view, cx.me.id(), attempt).is_none_or(|head| cx.is_me(head));
    !view.is_ring_large(cx) || (0..ATTEMPTS).any(is_head)
}

fn knows(view: &View, span: Span) -> bool {
    let shards = shard_of(span.first)..=shard_of(span.last);
    view.table.is_enabled() && !shards.into_iter().any(|shard| view.table.is_filling(shard))
}

/// Who is to take a span, and how many could. The whole ring goes to a neighbour if this node has no table yet.
fn pick<'a>(
    cx: &Context,
    view: &'a View,
    spread: &Spread,
    span: Span,
    attempt: usize,
) -> (Option<&'a Peer>, usize) {
    match spread.digits {
        0 if knows(view, span) && view.is_ring_large(cx) => (head(view, view.me.id(), attempt), ATTEMPTS),
        0 => {
            let successors = &view.chord.successors;
            (successors.get(attempt).or(successors.first()), successors.len())
        }
        1 if view.is_ring_large(cx) => (head(view, span.first, attempt), ATTEMPTS),
        digits => {
            let count: usize = view.table.within(span).map(<[Peer]>::len).sum();
            let first = if digits == 1 { 0 } else { spread.salt.rotate_right(digits.into()) as usize };
            let index = (first + attempt * (count / ATTEMPTS).clamp(1, STRIDE_MAX)) % count.max(1);
            (view.table.within(span).flatten().nth(index), count)
        }
    }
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

    /// Makes known a change that this node has seen first-hand.
    pub fn announce(&mut self, env: &mut Env, news: News) {
        for peer in env.view.chord.near.iter().chain(&env.view.chord.predecessor) {
            env.cx.send(&peer.contact, OverlayMessage::Tell(news.clone()));
        }
        if env.view.table.is_enabled() {
            match &news {
                News::Alive(peer) => env.view.table.insert(peer, env.cx.now),
                News::Dead { id, .. } => env.view.table.remove(*id, env.cx.now),
            }
            if !(env.view.is_cut_off && matches!(news, News::Dead { departed: false, .. })) {
                self.enqueue(env, 0, [news]);
            }
        }
    }

    /// `digits` is 0 for the whole ring, or 1 for this node's sixteenth of it.
    fn enqueue(&mut self, env: &mut Env, digits: u8, news: impl IntoIterator<Item = News>) {
        let (batch, at) = &mut self.batches[usize::from(digits)];
        for news in news {
            if batch.len() < BATCHED_MAX {
                batch.push(news);
                env.view.signals.wake_at(env.cx.now.max(*at));
            }
        }
    }

    fn send_batch(&mut self, env: &mut Env, digits: u8) {
        let gaps = if env.view.is_ring_large(env.cx) { LARGE_RING_BATCH_GAPS } else { BATCH_GAPS };
        let (batch, at) = &mut self.batches[usize::from(digits)];
        if batch.is_empty() || *at > env.cx.now {
            return;
        }
        *at = env.cx.now + gaps[usize::from(digits)];
        if gaps == LARGE_RING_BATCH_GAPS {
            env.cx.modes.note(Mode::LargeRing);
        }
        let mut batch = std::mem::take(batch).into_iter().peekable();
        for part in 0.. {
            if batch.peek().is_none() {
                break;
            }
            let mut bytes = 0;
            let mut fits = |news: &News| {
                let is_first = bytes == 0;
                bytes += codec::encoded_len(news);
                is_first || bytes <= BATCH_BYTES
            };
            let news =
                codec::Shared::new(std::iter::from_fn(|| batch.next_if(&mut fits)).collect::<Vec<_>>());
            let spread = Spread { salt: xxh3_64(&codec::encode(&news)) as u32, digits, must: false, news };
            let own = prefix_span(env.cx.me.id(), 1);
            let is_surplus = digits == 1 && part >= OWN_PARTS_MAX && env.view.is_ring_large(env.cx);
            if let Some(helper) = is_surplus.then(|| helper(env.cx, env.view, own)).flatten() {
                self.send(env, spread, own, helper, 0);
            } else if digits > 0 || (knows(env.view, Span::ALL) && may_gather(env.cx, env.view)) {
                self.fan_out(env, &spread);
            } else {
                self.deliver(env, spread, Span::ALL, 0);
            }
        }
    }

    fn fan_out(&mut self, env: &mut Env, spread: &Spread) {
        let me = env.cx.me.id();
        let span = prefix_span(me, spread.digits);
        if env.view.table.within(span).map(<[Peer]>::len).sum::<usize>() <= FANOUT {
            let others = env.view.table.within(span).flatten().map(|peer| peer.id()).filter(|id| *id != me);
            for id in others.collect::<Vec<_>>() {
                self.deliver(env, Spread { digits: LEAF, ..spread.clone() }, Span::point(id), 0);
            }
            for (guest, _) in &self.guests {
                env.cx.send(guest, OverlayMessage::Spread(0, Spread { digits: LEAF, ..spread.clone() }));
            }
            return;
        }
        let longer = Spread { digits: spread.digits + 1, ..spread.clone() };
        let shift = u128::BITS - u32::from(longer.digits) * DIGIT_BITS;
        for digit in 0..FANOUT as u128 {
            let part = prefix_span(Id(span.first.0 | digit << shift), longer.digits);
            if part.contains(me) && longer.digits > 1 {
                self.fan_out(env, &longer);
            } else {
                self.deliver(env, longer.clone(), part, 0);
            }
        }
    }

    fn deliver(&mut self, env: &mut Env, mut spread: Spread, span: Span, attempt: usize) {
        if attempt >= ATTEMPTS {
            return;
        }
        let (Some(to), count) = pick(env.cx, env.view, &spread, span, attempt) else { return };
        let to = to.contact;
        spread.must = attempt + 1 >= count.min(REFUSALS + 1);
        if to.key == env.cx.me.contact.key {
            return self.carry_on(env, &spread);
        }
        self.send(env, spread, span, to, attempt);
    }

    fn send(&mut self, env: &mut Env, spread: Spread, span: Span, to: Contact, attempt: usize) {
        let number = env.cx.next_serial() as u32;
        env.cx.send(&to, OverlayMessage::Spread(number, spread.clone()));
        if self.deliveries.len() < DELIVERIES_MAX {
            let due =
                env.cx.now + env.cx.links.timeout(to.id()) * (1 + attempt as u32 / 2) + env.detector.lag();
            self.deliveries
                .insert(number, Delivery { spread, span, to: to.id(), attempt, sent: env.cx.now, due });
            env.view.signals.wake_at(due);
        }
    }

    fn carry_on(&mut self, env: &mut Env, spread: &Spread) {
        if spread.digits == 1
            || (spread.digits == 0 && env.view.is_ring_large(env.cx) && knows(env.view, Span::ALL))
        {
            // Several nodes may report one death, and they pick the same heads.
            let is_new = |news: &&News| self.seen.is_new((spread.digits, codec::encode(news)));
            let news: Vec<News> = spread.news.iter().filter(is_new).cloned().collect();
            self.enqueue(env, spread.digits, news);
            self.send_batch(env, spread.digits);
        } else if self.seen.is_new((spread.salt, spread.digits)) {
            self.fan_out(env, spread);
        }
    }

    pub fn handle_spread(&mut self, env: &mut Env, from: &Sender, number: u32, mut spread: Spread) {
        spread.digits = spread.digits.min(LEAF);
        let is_fit = knows(env.view, prefix_span(env.cx.me.id(), spread.digits)) && !env.cx.pace.is_swamped();
        let takes = spread.digits == LEAF || (env.view.table.is_enabled() && (spread.must || is_fit));
        env.cx.send(&from.contact, OverlayMessage::Spreading(number, takes));
        self.heard[0] += spread.news.len();
        spread.news.iter().for_each(|news| env.detector.hear_news(env.cx, env.view, news));
        if takes {
            self.carry_on(env, &spread);
        }
    }

    pub fn handle_spreading(&mut self, env: &mut Env, from: &Sender, number: u32, is_taken: bool) {
        let Some(delivery) = self.deliveries.remove(&number) else { return };
        env.cx.note_round_trip(from.id(), delivery.sent);
        env.view.note_prediction_error(env.cx, from.id(), delivery.sent);
        if !is_taken {
            self.deliver(env, delivery.spread, delivery.span, delivery.attempt + 1);
        }
    }

    pub fn handle_timer(&mut self, env: &mut Env) {
        let overdue: Vec<_> = self.deliveries.extract_if(|_, it| it.due <= env.cx.now).collect();
        for (_, delivery) in overdue {
            // A pick that has since been found dead isn't counted, or a row of the dead would use up all tries.
            let attempt = delivery.attempt
                + usize::from(
                    !env.view.members.deaths.contains_key(&delivery.to) || delivery.spread.digits == 0,
                );
            self.deliver(env, delivery.spread, delivery.span, attempt);
        }
        self.send_batch(env, 0);
        self.send_batch(env, 1);
    }
}
