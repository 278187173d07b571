//! Spreads word of recoveries to every node, so that old members hear of one from whichever node reaches them.
//!
//! A node that knows of any shows a digest to each peer that it talks to, and one that differs asks for the rest.
//! A request about a recovered span doesn't wait for that: the word goes ahead of it, in the same datagram.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64;

use crate::context::Context;
use crate::replica::disk::{Disk, Meta};
use crate::replica::env::Env;
use crate::rules::Recoveries;
use crate::types::{Id, Sender, Span, Time, codec, kept, ms, secs};
use crate::wire::{Message, Tidings};

const SHOW_INTERVAL: Duration = secs(1);
/// A peer's digest stands for so long.
const AGREEMENT_LIFE: Duration = secs(2);
/// As long as a node that is cut off keeps its table.
const NEWS_LIFE: Duration = secs(300);
const ASK_INTERVAL: Duration = ms(250);
const LOOK_INTERVAL: Duration = ms(250);
/// Random peers that are shown a new digest at once. Ordinary traffic reaches the rest.
const FANOUT: usize = 3;
const NEWS_PER_DATAGRAM: usize = 20;
/// An answer ends with the sector that takes it to so many.
const NEWS_PER_ANSWER: usize = 100;
/// Three for each range of the largest ring. Only a faulty peer could name more.
const SPANS_MAX: usize = 1 << 16;

#[derive(Default)]
pub(crate) struct Herald {
    pub known: Recoveries,
    /// Of `known`, by the sector in which each span ends.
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

fn sector_of(id: Id) -> u8 {
    id.0.to_be_bytes()[0]
}

impl Herald {
    pub fn load(disk: &mut Disk) -> Herald {
        let mut herald = Herald::default();
        herald.note(&disk.meta::<Vec<_>>(Meta::Recoveries).unwrap_or_default());
        herald
    }

    pub fn may_be_newly_recovered(&self, now: Time, id: Id) -> bool {
        self.news_at.is_some_and(|at| now - at < NEWS_LIFE)
            && self.known.within(Span::point(id)).next().is_some()
    }

    /// Returns whether any is news.
    fn note(&mut self, words: &[(Span, u64)]) -> bool {
        let is_news =
            |(span, epoch): &&(Span, u64)| self.known.len() < SPANS_MAX && self.known.note(*span, *epoch);
        if words.iter().filter(is_news).count() == 0 {
            return false;
        }
        self.digests.clear();
        for word in self.known.within(Span::ALL) {
            *self.digests.entry(sector_of(word.0.last)).or_default() ^= xxh3_64(&codec::encode(&word)) as u32;
        }
        self.digest = self.digests.values().fold(0, |all, digest| all ^ digest);
        (self.shown_at, self.agreed_at) = Default::default();
        true
    }

    /// The asker's own ranges come first, which lie just before it.
    fn answer(&self, asker: Id, theirs: &BTreeMap<u8, u32>) -> Vec<(Span, u64)> {
        let differs = |sector: u8| self.digests.get(&sector) != theirs.get(&sector);
        let mut news =
            Vec::from_iter(self.known.within(Span::ALL).filter(|it| differs(sector_of(it.0.last))));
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
            BTreeSet::from_iter(spans.flat_map(|span| self.known.within(span).take(NEWS_PER_DATAGRAM)));
        (!words.is_empty() && kept("word-of-a-recovery-precedes-a-request"))
            .then(|| Tidings::Preface(words.into_iter().collect()).into())
    }

    fn heads(&mut self, now: Time, to: Id, messages: &[Message]) -> Vec<Message> {
        let is_due = self.shown_at.get(&to).is_none_or(|at| now - *at >= SHOW_INTERVAL);
        if is_due {
            self.shown_at.insert(to, now);
        }
        self.preface(now, to, messages)
            .into_iter()
            .chain(is_due.then(|| Tidings::Digest(self.digest).into()))
            .collect()
    }

    /// For packets that are about to leave.
    pub fn add_tidings(&mut self, cx: &mut Context) {
        if self.known.is_empty() {
            return;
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
            for words in herald.answer(from.id(), &theirs).chunks(NEWS_PER_DATAGRAM) {
                env.cx.send(&from.contact, Tidings::News(words.to_vec()));
            }
        }
        Tidings::News(words) | Tidings::Preface(words) => take_in(env, &words),
    }
}

fn take_in(env: &mut Env, words: &[(Span, u64)]) {
    if env.herald.note(words) {
        (env.herald.has_unspread_news, env.herald.news_at) = (true, Some(env.cx.now));
        env.cx.cache_era += 1;
        end_recovered(env, Span::ALL);
    }
}

/// Call it whenever a roster or a recovery has become known.
pub(crate) fn end_recovered(env: &mut Env, span: Span) {
    for (recovered, epoch) in env.herald.known.within(span) {
        env.disk.slots.update(recovered, |holding| holding.end_if_recovered(epoch));
    }
}

/// Word begins at the members of a recovered range, whose roster shows it for good.
pub(crate) fn spread_tidings(env: &mut Env) {
    let now = env.cx.now;
    if now < env.herald.look_at {
        return;
    }
    env.herald.look_at = now + LOOK_INTERVAL;
    if env.cx.config.requires_0_5 && kept("word-of-a-recovery-spreads") {
        let held = env.disk.slots.held(Span::ALL);
        take_in(env, &Vec::from_iter(held.flat_map(|(span, it)| it.roster.sure_recoveries(span))));
    }
    let herald = &mut *env.herald;
    herald.shown_at.retain(|_, at| now - *at < SHOW_INTERVAL);
    herald.agreed_at.retain(|_, at| now - *at < AGREEMENT_LIFE);
    if std::mem::take(&mut herald.has_unspread_news) {
        env.disk.set_meta(Meta::Recoveries, &Vec::from_iter(herald.known.within(Span::ALL)));
        for peer in env.ring.sample(&mut env.cx.rng).iter().take(FANOUT) {
            herald.shown_at.insert(peer.id(), now);
            env.cx.send(&peer.contact, Tidings::Digest(herald.digest));
        }
    }
}
