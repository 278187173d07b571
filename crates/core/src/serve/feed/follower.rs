//! One follower: how far each span has been read for it, what waits for it, and how much of that it has been given.
//!
//! Between two requests it may have used its cursor through another node, and seen later states there. So a page whose
//! poll was sent before the request came is *stale*. It is given only once its span has been polled again.

use std::collections::BTreeMap;
use std::time::Duration;

use rangemap::RangeInclusiveMap;

use super::queue::{Queue, REPLY_LEN_MAX, Spans, Waiting, in_turn, parts};
use super::rounding::{STEPS_SHORT, era, gap, lowest, round_down, share, ticks};
use crate::types::{Id, Interest, Record, Since, Span, Tick, Time, kept, ms, secs};
use crate::wire::ChangePage;

/// Followers, and parts of a range, that are no further apart share a poll.
const CLOSE: Duration = secs(30);
/// While a range is sent whole, what has been sent is polled so often. On a full disk the horizon would otherwise pass
/// its start before its end was sent, again and again.
const REFRESH_GAP: Duration = secs(5);
/// Older steps only repeat more, and rounding 20,000 ranges takes a millisecond.
const STEPS_LIFE: Duration = ms(100);

pub(super) type Frontier = RangeInclusiveMap<Id, Since>;

#[derive(Clone, Copy, PartialEq, Eq)]
struct Reach {
    since: Since,
    /// When the poll was sent that brought it there.
    read_at: Option<Time>,
}

pub(super) struct Follower {
    pub interest: Interest,
    read: RangeInclusiveMap<Id, Reach>,
    given: Frontier,
    /// A poll that was sent from then on shows nothing earlier than the follower has seen.
    fresh_from: Time,
    fresh: Queue,
    stale: Queue,
    /// Stale spans that are to be polled ahead of their lap.
    urged: Spans,
    /// Those of them that the last reply did not wait for. The next does, or a far range might never be given.
    overdue: Spans,
    /// Where it has yet to be given all that was acknowledged before `fresh_from`.
    owed: Spans,
    /// Replies go round the ring, and the next begins here.
    turn: Id,
    /// What the long pages that it has asked for may come to.
    pub awaited_len: usize,
    /// The latest of its pages'.
    pub forgotten_until: Tick,
    /// The time by the last page's replicas, and when its poll was sent.
    pub date: Option<(Tick, Time)>,
    /// How much of the ring's changes a full reply would hold, to go by the last.
    reply_seconds: f64,
    steps: Option<(Time, Vec<(Id, Since)>)>,
}

/// Whether one poll will do for both, at little cost to the one that is ahead.
pub(super) fn are_close(one: Since, other: Since) -> bool {
    one == other
        || [one, other].contains(&Since::Now)
        || era(one) == era(other)
            && ticks(one, other).is_some_and(|(one, other)| one.max(other) - one.min(other) <= CLOSE)
}

impl Follower {
    pub fn new(interest: Interest, given: Frontier, owed: Spans) -> Follower {
        let reach =
            |(span, since): (&_, &Since)| (Clone::clone(span), Reach { since: *since, read_at: None });
        Follower {
            interest,
            read: given.iter().map(reach).collect(),
            given,
            fresh_from: Time(0),
            fresh: Queue::default(),
            stale: Queue::default(),
            urged: Spans::new(),
            overdue: Spans::new(),
            owed,
            turn: Id::MIN,
            awaited_len: 0,
            forgotten_until: Tick::default(),
            date: None,
            reply_seconds: f64::INFINITY,
            steps: None,
        }
    }

    /// What was read for it and not given is dropped. By the time that it is back, it may have seen later states.
    pub fn into_frontier(self) -> (Frontier, Spans) {
        (self.given, self.owed)
    }

    /// For a start, which wants nothing that was read before it.
    pub fn skip_queue(self) -> Follower {
        let given = self.read.iter().map(|(span, reach)| (span.clone(), reach.since)).collect();
        Follower { read: self.read, ..Follower::new(self.interest, given, self.owed) }
    }

    /// It may have been elsewhere until then.
    pub fn come_back(&mut self, at: Time) {
        self.stale.merge(std::mem::take(&mut self.fresh));
        (self.fresh_from, self.owed) = (at, Spans::from_iter([Span::ALL.range()]));
    }

    /// Picks the stale spans that the next reply has room for, and returns them.
    pub fn urge(&mut self, limit: usize) -> Vec<Span> {
        let front = self.stale.front(self.turn, limit);
        self.urged.extend(front.iter().map(|span| span.range()));
        front
    }

    pub fn urges(&self, span: Span) -> bool {
        self.urged.overlaps(&span.range())
    }

    /// For spans that can't be polled again just now. They will be read anew.
    pub fn drop_urged(&mut self, span: Span) {
        for span in Vec::from_iter(parts(&self.urged, span)) {
            self.read_anew(span);
        }
    }

    /// Drops the page that has a value of that key, if one waits.
    pub fn drop_value(&mut self, id: Id) {
        let page = |queue: &Queue| {
            queue
                .records
                .get(&id)
                .filter(|it| !it.states().all(Record::is_grave))
                .and(queue.spans.get(&id))
                .map(Span::from)
        };
        for span in [page(&self.fresh), page(&self.stale)].into_iter().flatten() {
            self.fresh.take(span);
            self.read_anew(span);
        }
    }

    fn read_anew(&mut self, span: Span) {
        self.take_stale(span);
        for (part, &since) in self.given.overlapping(span.range()) {
            let part = span.overlap(part.into());
            self.read.extend(part.map(|part| (part.range(), Reach { since, read_at: None })));
        }
    }

    fn take_stale(&mut self, span: Span) -> Queue {
        self.urged.remove(span.range());
        self.overdue.remove(span.range());
        self.stale.take(span)
    }

    pub fn waiting_records(&mut self) -> impl Iterator<Item = &mut Record> {
        self.fresh.records.values_mut().chain(self.stale.records.values_mut()).map(|it| &mut it.record)
    }

    pub fn queued_len(&self) -> usize {
        self.fresh.len + self.stale.len
    }

    pub fn is_owed_only(&self, lagging: &[Span]) -> bool {
        self.owed.iter().all(|owed| lagging.iter().any(|span| span.covers(owed.into())))
    }

    fn within(&self, span: Span) -> impl Iterator<Item = (Span, Reach)> {
        let parts = self.read.overlapping(span.range());
        parts.filter_map(move |(part, reach)| Some((span.overlap(part.into())?, *reach)))
    }

    /// When the part of a span was read that has waited longest.
    pub fn read_at(&self, span: Span) -> Option<Time> {
        self.within(span).map(|(_, reach)| reach.read_at).min().flatten()
    }

    /// The first ID from one on that has not been read since a time. `excused_until` may give the last ID of a span to pass over.
    pub fn first_unread(
        &self,
        mut from: Id,
        since: Time,
        excused_until: impl Fn(Id) -> Option<Id>,
    ) -> Option<Id> {
        loop {
            let first = self.unread(Span::new(from, Id::MAX), since).next()?.first;
            let Some(last) = excused_until(first) else { return Some(first) };
            from = (last < Id::MAX).then(|| last.next())?;
        }
    }

    pub fn unread(&self, span: Span, since: Time) -> impl Iterator<Item = Span> {
        self.within(span).filter(move |(_, reach)| reach.read_at < Some(since)).map(|(part, _)| part)
    }

    pub fn furthest_behind(&self) -> Id {
        self.within(Span::ALL).min_by_key(|(_, reach)| reach.since).map_or(Id::MIN, |(part, _)| part.first)
    }

    /// What to poll of a place: from an urged part, or the one that has waited longest, as far as one poll will do.
    ///
    /// Refreshes and unread parts have half of the polls each. Where polls are seconds apart, some refresh is always due.
    pub fn wanted(&self, place: Span, now: Time, rng: &mut fastrand::Rng) -> Option<(Span, Since)> {
        let urged = parts(&self.urged, place).flat_map(|span| self.within(span)).next();
        let (mut span, Reach { mut since, .. }) = urged.or_else(|| {
            let oldest = |is_read| {
                let parts = self.within(place).filter(|(_, reach)| reach.read_at.is_some() == is_read);
                parts.min_by_key(|(_, reach)| (reach.read_at, reach.since))
            };
            let (read, Some(unread)) = (oldest(true), oldest(false)) else { return oldest(true) };
            let is_due = |(_, reach): &(Span, Reach)| reach.read_at.is_some_and(|at| now - at >= REFRESH_GAP);
            read.filter(|it| is_due(it) && rng.bool()).or(Some(unread))
        })?;
        for (part, reach) in self.within(Span::new(span.first, place.last)) {
            if !are_close(since, reach.since) {
                break;
            }
            (span.last, since) = (part.last, lowest(since, reach.since));
        }
        Some((span, since))
    }

    /// What a poll of another follower's must ask for to do for this one too, if that is little more.
    pub fn share(&self, span: Span, since: Since) -> Option<Since> {
        self.within(span)
            .try_fold(since, |since, (_, own)| are_close(since, own.since).then(|| lowest(since, own.since)))
    }

    /// The poll must have been sent since this follower came, and since any other of these IDs ended. Its keys then only
    /// move forward.
    pub fn take_page(
        &mut self,
        (span, asked): (Span, Since),
        sent_at: Time,
        page: &ChangePage,
        (ids, replaced): (&[Id], &BTreeMap<Id, &Record>),
    ) {
        let ChangePage { closed, recovered_at, era, is_whole, .. } = *page;
        self.forgotten_until = self.forgotten_until.max(page.forgotten_until.unwrap_or(closed));
        let date =
            page.lead.map(|lead| Tick(closed.0.saturating_add_signed(lead.saturating_mul(-1_000_000))));
        self.date = date.map(|date| (date, sent_at)).or(self.date);
        for (span, Reach { since: had, .. }) in Vec::from_iter(self.within(span)) {
            let above = match had {
                Since::Now => None,
                _ if is_whole => Some(None),
                Since::Tick { tick, .. } if lowest(had, asked) == asked => Some(Some(tick)),
                _ => continue,
            };
            let since = Since::Tick {
                tick: above.flatten().map_or(closed, |had| had.max(closed)),
                recovered_at,
                era,
            };
            self.read.insert(span.range(), Reach { since, read_at: Some(sent_at) });
            let is_news = |(id, record): &(&Id, &Record)| {
                span.contains(**id)
                    && above.is_some_and(|above| above.is_none_or(|tick| record.changed_at() > tick))
                    && record.key.starts_with(&self.interest.prefix)
            };
            let waiting = |(id, record): (&Id, &Record)| {
                let earlier = replaced.get(id).copied().filter(|it| is_news(&(id, it)));
                (*id, Waiting::new(record.clone(), earlier.cloned()))
            };
            let records = ids.iter().zip(&page.records).filter(is_news).map(waiting);
            let news = Queue::of_page(span, above == Some(None), records);
            let is_fresh = sent_at >= self.fresh_from;
            if is_fresh {
                let earlier = self.take_stale(span);
                self.fresh.merge(earlier);
            }
            let is_only_progress = news.spans.is_empty();
            let queue = if is_fresh { &mut self.fresh } else { &mut self.stale };
            queue.merge(news);
            if is_only_progress && !kept("a-cursor-waits-for-its-pages") {
                self.given.insert(span.range(), since);
            }
            for calm in queue.spans.gaps(&span.range()) {
                self.given.insert(calm.clone(), since);
                is_fresh.then(|| self.owed.remove(calm));
            }
        }
    }

    /// A span whose orderer has not said what "now" is must be sent whole. Returns false, and does nothing, if none has.
    pub fn settle_start(&mut self) -> bool {
        let unknown = Vec::from_iter(self.within(Span::ALL).filter(|(_, it)| it.since == Since::Now));
        if unknown.first().is_some_and(|(span, _)| *span == Span::ALL) {
            return false;
        }
        for (span, _) in unknown {
            self.read.insert(span.range(), Reach { since: Since::Ever, read_at: None });
            self.given.insert(span.range(), Since::Ever);
        }
        true
    }

    pub fn has_news(&self) -> bool {
        !(self.fresh.records.is_empty() && self.fresh.whole.is_empty()) && self.overdue.is_empty()
    }

    /// Whether a whole reply waits, fresh or not.
    pub fn is_behind(&self, limit: usize, len_max: usize) -> bool {
        self.fresh.records.len() + self.stale.records.len() >= limit
            || self.queued_len() >= REPLY_LEN_MAX.min(len_max)
    }

    /// Whether waiting would bring the reply no more.
    pub fn can_fill(&self, limit: usize, len_max: usize) -> bool {
        self.fresh.records.len() >= limit
            || self.fresh.len >= REPLY_LEN_MAX
            || self.urged.is_empty() && self.is_behind(limit, len_max)
    }

    /// The next records, and the spans that they are the whole of.
    pub fn give(&mut self, limit: usize) -> (Vec<Waiting>, Vec<Span>) {
        let (mut records, mut reread, from) = (Vec::new(), Vec::new(), self.turn);
        let (mut gained, front) = (0.0, self.fresh.front(from, limit));
        if front.iter().any(|span| self.fresh.is_altered(*span)) {
            // An empty reply vouches for all that has been read, so no page may stay behind.
            std::mem::take(&mut self.fresh).spans.iter().for_each(|span| self.read_anew(span.into()));
            return (records, reread);
        }
        for span in front {
            let taken = self.fresh.take(span);
            records.extend(taken.records.into_values());
            taken.whole.iter().for_each(|whole| push_joined(&mut reread, whole.into()));
            let reached = Vec::from_iter(self.within(span).map(|(part, reach)| (part.range(), reach.since)));
            for (part, since) in &reached {
                gained +=
                    share(part.into()) * self.given.get(part.start()).map_or(0.0, |had| gap(*since, *had));
            }
            self.given.extend(reached);
            self.owed.remove(span.range());
            self.turn = span.last.next();
        }
        let passed_over = in_turn(&self.stale.spans, from).next().map(|span| span.first);
        self.turn = passed_over
            .filter(|id| from.distance_to(*id) <= from.distance_to(self.turn.previous()))
            .unwrap_or(self.turn);
        self.overdue.clone_from(&self.urged);
        // A few records say little of the ring's rate.
        let is_busy = records.len() > STEPS_SHORT.min(limit / 2);
        self.reply_seconds =
            if is_busy { gained * limit as f64 / records.len() as f64 } else { f64::INFINITY };
        (records, reread)
    }

    pub fn steps(&mut self, now: Time) -> Vec<(Id, Since)> {
        self.steps.take_if(|(at, _)| now - *at >= STEPS_LIFE || self.given.len() <= 4 * STEPS_SHORT);
        let places = || Vec::from_iter(self.given.iter().map(|(span, since)| (span.into(), *since)));
        self.steps.get_or_insert_with(|| (now, round_down(&places(), self.reply_seconds))).1.clone()
    }
}

pub(super) fn push_joined(spans: &mut Vec<Span>, span: Span) {
    match spans.last_mut() {
        Some(last) if last.abuts(span) => last.last = span.last,
        _ => spans.push(span),
    }
}
