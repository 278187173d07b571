//! Tells the change feed that a range's disks may all have been put back.

use std::time::Duration;

use minicbor::{Decode, Encode};

use crate::types::{Boot, Id, Since, Span, Tick, TickBounds, codec, secs};

/// How far ticks may be ahead of the members' clocks.
const TICKS_LEAD_MAX: Duration = secs(3600);

/// Spans past so many are sent whole again.
const FORMER_ERAS_MAX: usize = 8;

/// An era lasts while some member of a range keeps running, and so would notice the others' old disks. It is named by a
/// tick from its start, or zero for the first. A range has one name, and a cursor's step all between its spans'.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[rustfmt::skip]
pub struct Era {
    #[n(0)] last: Tick,
    /// How far the first name lies below the last.
    #[cbor(n(1), default, skip_if = "codec::is_zero")] spread: u64,
}

impl Era {
    fn first(self) -> Tick {
        Tick(self.last.0.saturating_sub(self.spread))
    }

    /// Two runs that start from one backup may well be at the same tick.
    pub fn next(self, now: Tick, run: Boot) -> Era {
        Era { last: self.last.max(now) + Duration::from_micros(1 + run.0 % (1 << 24)), spread: 0 }
    }

    /// Of two words on one span.
    pub fn later(self, other: Era) -> Era {
        std::cmp::max_by_key(self, other, |era| (era.last, era.first()))
    }

    pub fn across(self, other: Era) -> Era {
        let last = self.last.max(other.last);
        Era { last, spread: last.0 - self.first().min(other.first()).0 }
    }

    pub fn covers(self, of_range: Era) -> bool {
        (self.first()..=self.last).contains(&of_range.last)
    }

    /// Whether it is below every era that any range begins after it has reached that tick.
    pub fn is_well_before(self, tick: Tick) -> bool {
        self.last + TICKS_LEAD_MAX < tick
    }
}

/// The name that a span's era had before a merge gave it its neighbour's.
#[derive(Clone, Copy, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub struct FormerEra {
    #[n(0)] pub span: Span,
    #[n(1)] pub era: Era,
    /// No cursor with that name has a higher tick.
    #[n(2)] until: Tick,
}

/// Other names of the era that a roster starts with. Each holds only in its span, as another's may have been restored.
#[derive(Clone, Default, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct FormerEras(#[n(0)] Vec<FormerEra>);

/// Earlier releases pass a roster on without them, and that is still the same roster.
impl PartialEq for FormerEras {
    fn eq(&self, _: &FormerEras) -> bool {
        true
    }
}

impl FormerEras {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Those that a cursor of the span may still be served by.
    pub fn of_use(&self, span: Span, horizon: Tick) -> FormerEras {
        let young = self.0.iter().filter(|it| it.until >= horizon);
        FormerEras(young.filter_map(|it| Some(FormerEra { span: span.overlap(it.span)?, ..*it })).collect())
    }

    /// For two spans that become one, from the bounds that each is sealed with.
    pub fn merged(parents: [(Span, TickBounds, FormerEras); 2]) -> FormerEras {
        let (later, mut all) = (parents[0].1.era.later(parents[1].1.era), Vec::new());
        for (span, TickBounds { era, ceiling, .. }, earlier) in parents {
            all.extend(earlier.0);
            all.extend((era != later).then_some(FormerEra { span, era, until: ceiling }));
        }
        all.sort_by_key(|it| std::cmp::Reverse(it.until));
        all.truncate(FORMER_ERAS_MAX);
        FormerEras(all)
    }

    pub fn named_by(&self, since: Since, id: Id) -> Option<FormerEra> {
        let Since::Tick { era: Some(named), .. } = since else { return None };
        self.0.iter().copied().find(|it| it.span.contains(id) && named.covers(it.era))
    }
}

#[test]
fn a_former_name_holds_only_in_its_own_span_and_until_the_horizon_has_passed() {
    let (left, right) = (Span::new(Id(0), Id(9)), Span::new(Id(10), Id(19)));
    let kept = TickBounds { ceiling: Tick(5), ..TickBounds::default() };
    let restored = TickBounds { era: kept.era.next(Tick(1), Boot(1)), ..kept };
    let merged = FormerEras::merged(
        [(left, kept), (right, restored)].map(|(span, it)| (span, it, FormerEras::default())),
    );
    let since = Since::Tick { tick: Tick(5), recovered_at: 0, era: Some(kept.era) };
    let holds = |id, horizon| merged.of_use(Span::ALL, Tick(horizon)).named_by(since, Id(id)).is_some();
    assert_eq!([holds(9, 5), holds(10, 5), holds(9, 6)], [true, false, false]);
}
