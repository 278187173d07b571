//! One follower: how far each span has been read for it, what waits for it, and how much of that it has been given.

use std::collections::VecDeque;
use std::time::Duration;

use rangemap::RangeInclusiveMap;

use super::rounding::{STEPS_SHORT, lowest, round_down, ticks};
use crate::types::{Id, Interest, Record, Since, Span, Time, kept, ms, secs};
use crate::wire::ChangePage;

/// What holding a piece, or a record, costs besides keys and values.
const OVERHEAD: usize = 200;
/// A reply ends with the record that takes it to this length.
const REPLY_LEN_MAX: usize = 2 << 20;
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

/// A page, or the part of one, that waits to be given.
struct Piece {
    span: Span,
    /// Where it leaves the follower.
    since: Since,
    is_whole: bool,
    records: VecDeque<(Id, Record)>,
}

pub(super) struct Follower {
    pub interest: Interest,
    read: RangeInclusiveMap<Id, Reach>,
    given: Frontier,
    queue: VecDeque<Piece>,
    queued_records: usize,
    pub queued_len: usize,
    /// What the long pages that it has asked for may come to.
    pub awaited_len: usize,
    steps: Option<(Time, Vec<(Id, Since)>)>,
}

/// Whether one poll will do for both, at little cost to the one that is ahead.
pub(super) fn are_close(one: Since, other: Since) -> bool {
    one == other
        || [one, other].contains(&Since::Now)
        || ticks(one, other).is_some_and(|(one, other)| one.max(other) - one.min(other) <= CLOSE)
}

impl Follower {
    pub fn new(interest: Interest, given: Frontier) -> Follower {
        let reach =
            |(span, since): (&_, &Since)| (Clone::clone(span), Reach { since: *since, read_at: None });
        Follower {
            interest,
            read: given.iter().map(reach).collect(),
            given,
            queue: VecDeque::new(),
            queued_records: 0,
            queued_len: 0,
            awaited_len: 0,
            steps: None,
        }
    }

    /// What was read for it and not given is dropped. By the time that it is back, it may have seen later states.
    pub fn into_frontier(self) -> Frontier {
        self.given
    }

    /// For a start, which wants nothing that was read before it.
    pub fn skip_queue(self) -> Follower {
        let given = self.read.iter().map(|(span, reach)| (span.clone(), reach.since)).collect();
        Follower { read: self.read, ..Follower::new(self.interest, given) }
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

    /// What to poll of a place: from the part that has waited longest, as far as one poll will do.
    pub fn wanted(&self, place: Span, now: Time) -> Option<(Span, Since)> {
        let can_wait = |reach: &Reach| reach.read_at.is_none_or(|at| now - at < REFRESH_GAP);
        let (mut span, Reach { mut since, .. }) =
            self.within(place).min_by_key(|(_, reach)| (can_wait(reach), reach.read_at, reach.since))?;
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
    pub fn take_page(&mut self, (span, asked): (Span, Since), sent_at: Time, page: &ChangePage, ids: &[Id]) {
        let ChangePage { closed, recovered_at, is_whole, .. } = *page;
        for (span, Reach { since: had, .. }) in Vec::from_iter(self.within(span)) {
            let above = match had {
                Since::Now => None,
                _ if is_whole => Some(None),
                Since::Tick { tick, .. } if lowest(had, asked) == asked => Some(Some(tick)),
                _ => continue,
            };
            let since =
                Since::Tick { tick: above.flatten().map_or(closed, |had| had.max(closed)), recovered_at };
            self.read.insert(span.range(), Reach { since, read_at: Some(sent_at) });
            let is_news = |(id, record): &(&Id, &Record)| {
                span.contains(**id)
                    && above.is_some_and(|above| above.is_none_or(|tick| record.changed_at() > tick))
                    && record.key.starts_with(&self.interest.prefix)
            };
            let records = ids.iter().zip(&page.records).filter(is_news).map(|(id, it)| (*id, it.clone()));
            let piece = Piece { span, since, is_whole: above == Some(None), records: records.collect() };
            let is_only_progress = piece.records.is_empty() && !piece.is_whole;
            if above.is_none()
                || is_only_progress && (self.queue.is_empty() || !kept("a-cursor-waits-for-its-pages"))
            {
                self.given.insert(span.range(), since);
            } else {
                self.queued_records += piece.records.len();
                self.queued_len += OVERHEAD + piece.records.iter().map(|(_, it)| cost(it)).sum::<usize>();
                self.queue.push_back(piece);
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
        !self.queue.is_empty()
    }

    pub fn can_fill(&self, limit: usize, len_max: usize) -> bool {
        self.queued_records >= limit || self.queued_len >= REPLY_LEN_MAX.min(len_max)
    }

    /// The next records, and the spans that they are the whole of.
    pub fn give(&mut self, limit: usize) -> (Vec<Record>, Vec<Span>) {
        let (mut records, mut reread, mut len) = (Vec::<(Id, Record)>::new(), Vec::new(), 0);
        while let Some(piece) = self.queue.front_mut() {
            // An earlier change in the same reply would pass for a record that the span still has.
            if piece.is_whole && records.iter().any(|(id, _)| piece.span.contains(*id)) {
                break;
            }
            let mut last = None;
            while let Some((id, record)) =
                piece.records.pop_front_if(|_| records.len() < limit && len < REPLY_LEN_MAX)
            {
                (len, last) = (len + cost(&record), Some(id));
                records.push((id, record));
            }
            let Some(last) = piece.records.is_empty().then_some(piece.span.last).or(last) else { break };
            let part = Span::new(piece.span.first, last);
            self.given.insert(part.range(), piece.since);
            if piece.is_whole {
                push_joined(&mut reread, part);
            }
            if piece.records.is_empty() {
                self.queued_len -= OVERHEAD;
                self.queue.pop_front();
            } else {
                piece.span.first = last.next();
            }
        }
        (self.queued_records, self.queued_len) = (self.queued_records - records.len(), self.queued_len - len);
        (records.into_iter().map(|(_, record)| record).collect(), reread)
    }

    pub fn steps(&mut self, now: Time) -> Vec<(Id, Since)> {
        self.steps.take_if(|(at, _)| now - *at >= STEPS_LIFE || self.given.len() <= 4 * STEPS_SHORT);
        let places = || Vec::from_iter(self.given.iter().map(|(span, since)| (span.into(), *since)));
        self.steps.get_or_insert_with(|| (now, round_down(&places()))).1.clone()
    }
}

fn cost(record: &Record) -> usize {
    OVERHEAD + record.len()
}

pub(super) fn push_joined(spans: &mut Vec<Span>, span: Span) {
    match spans.last_mut() {
        Some(last) if last.abuts(span) => last.last = span.last,
        _ => spans.push(span),
    }
}
