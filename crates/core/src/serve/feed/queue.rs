//! Pages that wait for a follower, merged so that each key has only its latest state.

use std::collections::BTreeMap;

use rangemap::RangeInclusiveSet;

use crate::types::{Id, Record, Span, kept};

/// What holding a record costs besides its key and value.
const OVERHEAD: usize = 200;
/// A reply ends with the record that takes it to this length.
pub(super) const REPLY_LEN_MAX: usize = 2 << 20;

pub(super) type Spans = RangeInclusiveSet<Id>;

/// What a set has of a span.
pub(super) fn parts(spans: &Spans, span: Span) -> impl Iterator<Item = Span> {
    spans.overlapping(span.range()).filter_map(move |part| span.overlap(part.into()))
}

/// Once round the ring from an ID.
pub(super) fn in_turn(spans: &Spans, from: Id) -> impl Iterator<Item = Span> {
    let rest = Span::new(from, Id::MAX);
    [rest].into_iter().chain(Span::ALL.without(rest)).flat_map(|half| parts(spans, half))
}

#[derive(Default)]
pub(super) struct Queue {
    pub spans: Spans,
    /// Those of which it has every record.
    pub whole: Spans,
    /// Each with its print.
    pub records: BTreeMap<Id, (Record, u64)>,
    pub len: usize,
}

impl Queue {
    pub fn of_page(span: Span, is_whole: bool, records: impl Iterator<Item = (Id, Record)>) -> Queue {
        let printed = |record: Record| {
            let print = record.print(0);
            (record, print)
        };
        let records = BTreeMap::from_iter(records.map(|(id, record)| (id, printed(record))));
        Queue {
            spans: (is_whole || !records.is_empty()).then(|| span.range()).into_iter().collect(),
            whole: is_whole.then(|| span.range()).into_iter().collect(),
            len: records.values().map(cost).sum(),
            records,
        }
    }

    pub fn take(&mut self, span: Span) -> Queue {
        let [spans, whole] = [&mut self.spans, &mut self.whole].map(|spans| {
            let taken = parts(spans, span).map(Span::range).collect();
            spans.remove(span.range());
            taken
        });
        let records = BTreeMap::from_iter(self.records.extract_if(span.range(), |_, _| true));
        let len = records.values().map(cost).sum();
        self.len -= len;
        Queue { spans, whole, records, len }
    }

    /// Whether memory has changed a record since it came.
    pub fn is_altered(&self, span: Span) -> bool {
        self.records.range(span.range()).any(|(_, (record, print))| record.print(0) != *print)
            && kept("a-waiting-page-is-checked")
    }

    pub fn merge(&mut self, later: Queue) {
        later.whole.iter().for_each(|span| _ = self.take(span.into()));
        self.spans.extend(later.spans);
        self.whole.extend(later.whole);
        let replaced = later.records.into_iter().filter_map(|(id, record)| self.records.insert(id, record));
        self.len = self.len + later.len - replaced.map(|record| cost(&record)).sum::<usize>();
    }

    /// As much as one reply takes, from an ID on.
    pub fn front(&self, from: Id, mut limit: usize) -> Vec<Span> {
        let (mut front, mut len) = (Vec::new(), 0);
        for span in in_turn(&self.spans, from) {
            let mut records = self.records.range(span.range());
            let last = records.find(|(_, record)| {
                (limit, len) = (limit - 1, len + cost(record));
                limit == 0 || len >= REPLY_LEN_MAX
            });
            front.push(Span::new(span.first, records.next().and(last).map_or(span.last, |(id, _)| *id)));
            if last.is_some() {
                break;
            }
        }
        front
    }
}

fn cost((record, _): &(Record, u64)) -> usize {
    OVERHEAD + record.len()
}
