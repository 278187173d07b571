//! Spreads word of recoveries to every node, so that old members hear of one from whichever node reaches them.
//!
//! A node that knows of any shows a digest to each peer that it talks to, and one that differs asks for the rest.
//! A request about a recovered span doesn't wait for that: the word goes ahead of it, in the same datagram.
//! [`Lore`] decides which word counts.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64;

use crate::context::Context;
use crate::context::config::{Config, REPLICAS_MIN};
use crate::replica::disk::{Disk, Meta};
use crate::replica::env::Env;
use crate::ring::Overlay;
use crate::rules::Lore;
use crate::rules::succession::is_a_recovery_ahead;
use crate::types::{Authorities, Contact, Id, Mandate, Release, Sender, Span, Time, codec, kept, ms, secs};
use crate::wire::{Message, Tidings, ToEntry, ToMember};

const SHOW_INTERVAL: Duration = secs(1);
/// A peer's digest stands for so long.
const AGREEMENT_LIFE: Duration = secs(2);
/// As long as a node that is cut off keeps its table.
const NEWS_LIFE: Duration = secs(300);
const ASK_INTERVAL: Duration = ms(250);
const LOOK_INTERVAL: Duration = ms(250);
/// Random peers that are shown a new digest at once. Ordinary traffic reaches the rest.
const FANOUT: usize = 3;
const NEWS_PER_DATAGRAM: usize = 6;
const PREFACE_WORDS_MAX: usize = 20;
/// An answer ends with the sector that takes it to so many.
const NEWS_PER_ANSWER: usize = 100;

#[derive(Default)]
pub(crate) struct Herald {
    pub lore: Lore,
    /// The keys that `lore` was judged by, and whether the ring required 0.5.1.
    keys: Vec<[u8; 32]>,
    requires_0_5_1: bool,
    /// How much of [`Authorities::vouched`] it has.
    vouched_len: usize,
    /// Those of the packet in hand.
    caveats: Vec<Caveat>,
    /// Of what is known, by the sector in which each span ends.
    digests: BTreeMap<u8, u32>,
    digest: u32,
    has_unspread_news: bool,
    news_at: Option<Time>,
    /// When each peer was last shown this digest, and when it last showed the same.
    shown_at: FxHashMap<Id, Time>,
    agreed_at: FxHashMap<Id, Time>,
    ask_at: Time,
    look_at: Time,
}

/// Word that this node can't check, and that binds only the packet which it came with.
struct Caveat {
    sender: Id,
    words: Vec<(Span, u64)>,
    /// The spans for which it binds a message.
    reach: fn(&Message) -> Vec<Span>,
}

fn sector_of(id: Id) -> u8 {
    id.0.to_be_bytes()[0]
}

impl Herald {
    pub fn load(disk: &mut Disk, config: &Config) -> Herald {
        let saved =
            (disk.meta(Meta::Recoveries).unwrap_or_default(), disk.meta(Meta::Mandates).unwrap_or_default());
        let mut herald = Herald {
            lore: Lore::load(saved, &config.authorities),
            keys: config.authorities.keys.clone(),
            requires_0_5_1: config.requires_0_5_1,
            ..Herald::default()
        };
        herald.sum_up();
        herald
    }

    fn save(&self, disk: &mut Disk) {
        let (words, mandates) = self.lore.saved();
        disk.set_meta(Meta::Recoveries, &words);
        disk.set_meta(Meta::Mandates, &mandates);
    }

    pub fn may_be_newly_recovered(&self, now: Time, id: Id) -> bool {
        self.news_at.is_some_and(|at| now - at < NEWS_LIFE)
            && self.lore.known.within(Span::point(id)).next().is_some()
    }

    fn sum_up(&mut self) {
        self.digests.clear();
        for word in self.lore.known.within(Span::ALL) {
            *self.digests.entry(sector_of(word.0.last)).or_default() ^= xxh3_64(&codec::encode(&word)) as u32;
        }
        self.digest = self.digests.values().fold(0, |all, digest| all ^ digest);
        (self.shown_at, self.agreed_at) = Default::default();
    }

    /// The words, while any receiver may need them, and their proof.
    fn proven(&self, words: &[(Span, u64)]) -> (Vec<(Span, u64)>, Vec<Mandate>) {
        let mandates = self.lore.mandates_for(words.iter().map(|(span, _)| *span));
        (if self.requires_0_5_1 { Vec::new() } else { words.to_vec() }, mandates)
    }

    fn send_news(&self, cx: &mut Context, to: &Contact, words: &[(Span, u64)]) {
        for words in words.chunks(NEWS_PER_DATAGRAM) {
            let (words, mandates) = self.proven(words);
            cx.send(to, Tidings::News(words, mandates));
        }
    }

    /// Tells a node what is known of a span.
    pub fn tell(&self, cx: &mut Context, to: &Contact, span: Span) {
        self.send_news(cx, to, &Vec::from_iter(self.lore.known.within(span).take(PREFACE_WORDS_MAX)));
    }

    /// The asker's own ranges come first, which lie just before it.
    fn answer(&self, asker: Id, theirs: &BTreeMap<u8, u32>) -> Vec<(Span, u64)> {
        let differs = |sector: u8| self.digests.get(&sector) != theirs.get(&sector);
        let mut news =
            Vec::from_iter(self.lore.known.within(Span::ALL).filter(|it| differs(sector_of(it.0.last))));
        news.sort_by_key(|(span, _)| sector_of(asker).wrapping_sub(sector_of(span.last)));
        let mut len = 0;
        for sector in news.chunk_by(|one, next| sector_of(one.0.last) == sector_of(next.0.last)) {
            len += if len < NEWS_PER_ANSWER { sector.len() } else { 0 };
        }
        news.truncate(len);
        news
    }

    fn preface(&self, now: Time, to: Id, messages: &[Message]) -> Option<Message> {
        if self.agreed_at.get(&to).is_some_and(|at| now - *at < AGREEMENT_LIFE) {
            return None;
        }
        let spans = messages.iter().flat_map(Message::asks_about);
        let words =
            BTreeSet::from_iter(spans.flat_map(|span| self.lore.known.within(span).take(PREFACE_WORDS_MAX)));
        (!words.is_empty() && kept("word-of-a-recovery-precedes-a-request")).then(|| {
            let (words, mandates) = self.proven(&Vec::from_iter(words));
            Tidings::Preface(words, mandates).into()
        })
    }

    fn caveats(&self, message: &Message) -> impl Iterator<Item = (Span, u64)> {
        let spans = if self.lore.has_unproven() { message.requests_about() } else { Vec::new() };
        spans.into_iter().flat_map(|span| self.lore.caveats(span).take(PREFACE_WORDS_MAX))
    }

    fn is_digest_due(&self, now: Time, to: Id) -> bool {
        !self.lore.known.is_empty() && self.shown_at.get(&to).is_none_or(|at| now - *at >= SHOW_INTERVAL)
    }

    fn has_tidings(&self, cx: &Context) -> bool {
        cx.config.requires_0_5 && (!self.lore.known.is_empty() || self.lore.has_unproven())
    }

    /// Whether [`Herald::add_tidings`] would do anything to a packet with only that message.
    pub fn has_heads(&self, cx: &Context, to: &Contact, message: &Message) -> bool {
        self.has_tidings(cx) && !self.due_heads(cx.now, to.id(), std::slice::from_ref(message)).is_empty()
    }

    fn heads(&mut self, now: Time, to: Id, messages: &[Message]) -> Vec<Message> {
        let heads = self.due_heads(now, to, messages);
        if self.is_digest_due(now, to) {
            self.shown_at.insert(to, now);
        }
        heads
    }

    fn due_heads(&self, now: Time, to: Id, messages: &[Message]) -> Vec<Message> {
        let caveats = BTreeSet::from_iter(messages.iter().flat_map(|it| self.caveats(it)));
        self.preface(now, to, messages)
            .into_iter()
            .chain((!caveats.is_empty()).then(|| Tidings::Caveat(Vec::from_iter(caveats)).into()))
            .chain(self.is_digest_due(now, to).then(|| Tidings::Digest(self.digest).into()))
            .collect()
    }

    /// A node of 0.5.0 reads no caveat, so it is not asked.
    fn withhold_requests(&self, cx: &mut Context, ring: &Overlay) {
        let may_send = |to: &Contact, message: &Message| {
            self.caveats(message).next().is_none()
                || ring.record(to.id()).is_some_and(|peer| peer.release() >= Release::SWITCH_0_5_1)
        };
        cx.outbox.retain(|(to, _), messages| {
            let was_empty = messages.is_empty();
            messages.retain(|message| match message {
                Message::Relay { to, message } => Message::relayed_in(message).all(|it| may_send(to, &it)),
                _ => may_send(to, message),
            });
            was_empty || !messages.is_empty()
        });
    }

    /// For packets that are about to leave.
    pub fn add_tidings(&mut self, cx: &mut Context, ring: &Overlay) {
        if !self.has_tidings(cx) {
            return;
        } else if self.lore.has_unproven() && !cx.config.requires_0_5_1 {
            self.withhold_requests(cx, ring);
        }
        let meters_uplink = cx.links.policy().meters_uplink;
        for ((to, _), messages) in cx.outbox.iter_mut().filter(|(_, messages)| !messages.is_empty()) {
            let mut added_len = 0;
            for message in messages.iter_mut() {
                if let Message::Relay { to, message: bytes } = message
                    && let Some(inner) = Message::relayed_in(bytes).last()
                {
                    let heads = self.heads(cx.now, to.id(), &[inner]);
                    added_len += heads.iter().map(codec::encoded_len).sum::<usize>();
                    bytes.extend(heads.iter().flat_map(codec::encode));
                }
            }
            let heads = self.heads(cx.now, to.id(), messages);
            added_len += heads.iter().map(codec::encoded_len).sum::<usize>();
            cx.budget.add_to(&messages[0], added_len, meters_uplink);
            let postmarks = messages.iter().take_while(|it| it.is_head()).count();
            messages.splice(postmarks..postmarks, heads);
        }
    }

    pub fn begin_packet(&mut self) {
        self.caveats.clear();
    }

    /// Whether a caveat of its packet rules this node out. A hub would ask the members on the sender's behalf.
    pub fn declines(&self, disk: &Disk, from: &Sender, message: &Message) -> bool {
        if self.caveats.is_empty() {
            return false;
        }
        let needs_no_seat = matches!(
            message,
            Message::Entry(ToEntry::Ask { .. } | ToEntry::Peek(_)) | Message::Member(ToMember::Peek(_))
        );
        let may_be_ended = |span: Span, epoch: u64| {
            disk.slots.held(span).any(|(_, held)| is_a_recovery_ahead(epoch, held.roster.epoch))
                || needs_no_seat
                    && disk.slots.held(span).next().is_none()
                    && !self.lore.has_heard(span, epoch)
        };
        self.caveats.iter().filter(|it| it.sender == from.id()).any(|Caveat { words, reach, .. }| {
            let is_ruled_out = |asked: Span| {
                words
                    .iter()
                    .any(|(span, epoch)| span.overlap(asked).is_some_and(|it| may_be_ended(it, *epoch)))
            };
            reach(message).into_iter().any(is_ruled_out)
        })
    }
}

pub(crate) fn handle_tidings(env: &mut Env, from: &Sender, tidings: Tidings) {
    let (herald, now) = (&mut *env.herald, env.cx.now);
    match tidings {
        Tidings::Digest(digest) if digest == herald.digest => _ = herald.agreed_at.insert(from.id(), now),
        Tidings::Digest(_) => {
            herald.agreed_at.remove(&from.id());
            if now >= herald.ask_at {
                herald.ask_at = now + ASK_INTERVAL;
                env.cx.send(&from.contact, Tidings::Sectors(herald.digests.clone()));
            }
        }
        Tidings::Sectors(theirs) => {
            herald.send_news(env.cx, &from.contact, &herald.answer(from.id(), &theirs))
        }
        Tidings::News(words, mandates) => take_in(env, &words, &mandates),
        Tidings::Preface(mut words, mandates) => {
            take_in(env, &words, &mandates);
            // The rest may be true as well: only one of the two may have heard of a new key, a retirement or the switch.
            words.extend(mandates.iter().map(|it| (it.span, it.epoch)));
            words.retain(|(span, epoch)| !env.herald.lore.knows(*span, *epoch));
            if !words.is_empty() && kept("an-unchecked-preface-binds-its-packet") {
                env.herald.caveats.push(Caveat { sender: from.id(), words, reach: Message::asks_about });
            }
        }
        Tidings::Caveat(words) => {
            herald.caveats.push(Caveat { sender: from.id(), words, reach: Message::requests_about })
        }
    }
}

/// It stops at the first forged mandate, so that a message costs one failed check at most.
fn take_in(env: &mut Env, words: &[(Span, u64)], mandates: &[Mandate]) {
    let (herald, config) = (&mut *env.herald, &env.cx.config);
    let signed = mandates.iter().map_while(|it| herald.lore.hear(it, &config.authorities));
    let mut news = signed.filter(|is_news| *is_news).count();
    news += words.iter().filter(|word| herald.lore.hear_unsigned(**word, config.requires_0_5_1)).count();
    if news > 0 {
        herald.sum_up();
        (herald.has_unspread_news, herald.news_at) = (true, Some(env.cx.now));
        env.cx.cache_era += 1;
        end_recovered(env, Span::ALL);
    }
}

/// Word of a recovery begins at its parties. It is saved at once, as no other node has it.
pub(super) fn proclaim(env: &mut Env, mandate: &Mandate) {
    if kept("word-of-a-recovery-spreads") {
        take_in(env, &[], std::slice::from_ref(mandate));
        env.herald.save(env.disk);
    }
}

/// Word stops counting at the switch if it is unsigned, and when its key is retired. The operator then vouches for it.
fn follow_authorities(env: &mut Env) {
    let (herald, config) = (&mut *env.herald, &env.cx.config);
    let Authorities { keys, vouched, .. } = &config.authorities;
    let has_retired = herald.keys.iter().any(|key| !keys.contains(key));
    if has_retired || herald.requires_0_5_1 != config.requires_0_5_1 {
        herald.lore = Lore::load(herald.lore.saved(), &config.authorities);
        (herald.requires_0_5_1, herald.vouched_len) = (config.requires_0_5_1, 0);
        herald.sum_up();
    }
    herald.keys.clone_from(keys);
    let new = vouched.get(herald.vouched_len..).unwrap_or_default().concat();
    herald.vouched_len = vouched.len();
    take_in(env, &[], &new);
}

/// Call it whenever a roster or a recovery has become known.
pub(crate) fn end_recovered(env: &mut Env, span: Span) {
    for (recovered, epoch) in env.herald.lore.known.within(span) {
        env.disk.slots.update(recovered, |holding| holding.end_if_recovered(epoch));
    }
}

/// Without a mandate, word begins at the rosters that seat this run. No edit of a disk can know its boot, but one can
/// make a roster so small that the node seats itself.
fn firsthand_words(env: &Env) -> Vec<(Span, u64)> {
    let seats = env.disk.slots.held(Span::ALL).filter(|(_, held)| {
        held.vote(&env.cx.me).is_some_and(|vote| vote.fresh) && held.roster.size() >= REPLICAS_MIN
            || !kept("word-begins-at-a-fresh-seat")
    });
    let words = seats.flat_map(|(span, held)| {
        held.roster.sure_recoveries(span).into_iter().filter(|(_, at)| *at <= held.roster.epoch)
    });
    words.collect()
}

pub(crate) fn spread_tidings(env: &mut Env) {
    let now = env.cx.now;
    if now < env.herald.look_at {
        return;
    }
    env.herald.look_at = now + LOOK_INTERVAL;
    follow_authorities(env);
    if !env.cx.config.requires_0_5 {
        return;
    } else if !env.cx.config.requires_0_5_1 && kept("word-of-a-recovery-spreads") {
        take_in(env, &firsthand_words(env), &[]);
    }
    let herald = &mut *env.herald;
    herald.shown_at.retain(|_, at| now - *at < SHOW_INTERVAL);
    herald.agreed_at.retain(|_, at| now - *at < AGREEMENT_LIFE);
    if std::mem::take(&mut herald.has_unspread_news) {
        herald.save(env.disk);
        for peer in env.ring.sample(&mut env.cx.rng).iter().take(FANOUT) {
            herald.shown_at.insert(peer.id(), now);
            env.cx.send(&peer.contact, Tidings::Digest(herald.digest));
        }
    }
}
