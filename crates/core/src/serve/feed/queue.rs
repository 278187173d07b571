//! Pages that wait for a follower, merged so that each key has only its latest state, and the last that another
//! writer replaced.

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

pub(super) struct Waiting {
    pub record: Record,
    pub replaced: Option<Record>,
    print: u64,
}

impl Waiting {
    pub fn new(record: Record, replaced: Option<Record>) -> Waiting {
        let waiting = Waiting { replaced: replaced.filter(|it| it.fits_before(&record)), record, print: 0 };
        Waiting { print: waiting.print_now(), ..waiting }
    }

    pub fn states(&self) -> impl Iterator<Item = &Record> {
        [&self.record].into_iter().chain(&self.replaced)
    }

    fn print_now(&self) -> u64 {
        self.states().fold(0, |seed, state| state.print(seed))
    }

    fn is_altered(&self) -> bool {
        self.print_now() != self.print
    }

    fn after(self, earlier: Waiting) -> Waiting {
        if self.is_altered() || earlier.is_altered() {
            return self;
        }
        let overtaken = Some(earlier.record).filter(|it| it.is_worth_keeping_under(&self.record));
        let replaced = [earlier.replaced, overtaken, self.replaced].into_iter().flatten();
        Waiting::new(self.record, replaced.max_by_key(Record::changed_at))
    }
}

#[derive(Default)]
pub(super) struct Queue {
    pub spans: Spans,
    /// Those of which it has every record.
    pub whole: Spans,
    pub records: BTreeMap<Id, Waiting>,
    pub len: usize,
}

impl Queue {
    pub fn of_page(span: Span, is_whole: bool, records: impl Iterator<Item = (Id, Waiting)>) -> Queue {
        let records = BTreeMap::from_iter(records);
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
        self.records.range(span.range()).any(|(_, it)| it.is_altered()) && kept("a-waiting-page-is-checked")
    }

    pub fn merge(&mut self, later: Queue) {
        later.whole.iter().for_each(|span| _ = self.take(span.into()));
        self.spans.extend(later.spans);
        self.whole.extend(later.whole);
        for (id, mut waiting) in later.records {
            if let Some(earlier) = self.records.remove(&id) {
                self.len -= cost(&earlier);
                waiting = waiting.after(earlier);
            }
            self.len += cost(&waiting);
            self.records.insert(id, waiting);
        }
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

fn cost(waiting: &Waiting) -> usize {
    waiting.states().map(|state| OVERHEAD + state.len()).sum()
}
