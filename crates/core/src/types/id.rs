//! The ring's one ID space, shared by nodes and keys.

use std::fmt;
use std::ops::RangeInclusive;
use std::str::FromStr;

use minicbor::{Decode, Encode};
use sha2::{Digest, Sha256};

/// A point on the ring.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
#[cbor(transparent)]
pub struct Id(#[cbor(n(0), with = "crate::types::codec::wide")] pub u128);

impl Id {
    pub const MIN: Id = Id(0);
    pub const MAX: Id = Id(u128::MAX);

    /// The first 128 bits of the key's SHA-256.
    pub fn of_key(key: &[u8]) -> Id {
        Id::from_prefix(&Sha256::digest(key).into())
    }

    pub(crate) fn from_prefix(bytes: &[u8; 32]) -> Id {
        Id(u128::from_be_bytes(*bytes.first_chunk().expect("16 of 32 bytes")))
    }

    pub fn next(self) -> Id {
        Id(self.0.wrapping_add(1))
    }

    pub fn previous(self) -> Id {
        Id(self.0.wrapping_sub(1))
    }

    /// How far clockwise `other` lies.
    pub fn distance_to(self, other: Id) -> u128 {
        other.0.wrapping_sub(self.0)
    }

    /// Whether this lies after `start`, up to and including `end`. Equal bounds mean the whole ring.
    pub fn is_within(self, start: Id, end: Id) -> bool {
        start.next().distance_to(self) <= start.next().distance_to(end)
    }

    /// The [pivot](Span::pivot) of each span that may hold this ID and others, the narrowest first.
    pub(crate) fn pivots(self) -> impl Iterator<Item = Id> {
        (0..u128::BITS).map(move |level| Id((self.0 >> level | 1) << level))
    }
}

impl fmt::Display for Id {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", self.0)
    }
}

impl fmt::Debug for Id {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:08x}", self.0 >> 96)
    }
}

impl FromStr for Id {
    type Err = std::num::ParseIntError;

    fn from_str(hex: &str) -> Result<Id, Self::Err> {
        u128::from_str_radix(hex, 16).map(Id)
    }
}

impl rangemap::StepLite for Id {
    fn add_one(&self) -> Id {
        Id(self.0.saturating_add(1))
    }

    fn sub_one(&self) -> Id {
        Id(self.0.saturating_sub(1))
    }
}

/// The IDs from `first` to `last`, both included. It never wraps: a range across zero is two spans.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Encode)]
pub struct Span {
    #[n(0)]
    pub first: Id,
    #[n(1)]
    pub last: Id,
}

impl Span {
    pub const ALL: Span = Span { first: Id::MIN, last: Id::MAX };

    pub fn new(first: Id, last: Id) -> Span {
        assert!(first <= last, "a span never wraps");
        Span { first, last }
    }

    pub fn point(id: Id) -> Span {
        Span { first: id, last: id }
    }

    /// The one or two spans that make up the IDs after `start`, up to and including `end`.
    pub fn of_arc(start: Id, end: Id) -> Vec<Span> {
        if start.next() <= end {
            vec![Span::new(start.next(), end)]
        } else {
            vec![Span::new(Id::MIN, end), Span::new(start.next(), Id::MAX)]
        }
    }

    pub fn contains(self, id: Id) -> bool {
        self.first <= id && id <= self.last
    }

    pub fn covers(self, other: Span) -> bool {
        self.first <= other.first && other.last <= self.last
    }

    pub fn overlap(self, other: Span) -> Option<Span> {
        let (first, last) = (self.first.max(other.first), self.last.min(other.last));
        (first <= last).then_some(Span { first, last })
    }

    /// Whether `other` starts right where this ends.
    pub fn abuts(self, other: Span) -> bool {
        self.last < other.first && self.last.next() == other.first
    }

    /// What is left on each side once `hole` is cut out.
    pub fn without(self, hole: Span) -> impl Iterator<Item = Span> {
        let before =
            (self.first < hole.first).then(|| Span::new(self.first, self.last.min(hole.first.previous())));
        let after = (hole.last < self.last).then(|| Span::new(self.first.max(hole.last.next()), self.last));
        before.into_iter().chain(after)
    }

    pub fn without_all(self, holes: impl IntoIterator<Item = Span>) -> Vec<Span> {
        let cut = |rest: Vec<Span>, hole| rest.into_iter().flat_map(|it| it.without(hole)).collect();
        holes.into_iter().fold(vec![self], cut)
    }

    pub fn middle(self) -> Id {
        Id(self.first.0.midpoint(self.last.0))
    }

    /// The ID at which the ring, if halved again and again, first cuts this span. It is one of the
    /// [pivots](Id::pivots) of each ID in the span, so those lead to a span whose ends are not known.
    pub(crate) fn pivot(self) -> Id {
        let level = (self.first.0 ^ self.last.0).checked_ilog2().unwrap_or(0);
        Id(self.last.0 >> level << level)
    }

    /// Cuts a span of more than one ID into about `parts`, at multiples of a power of two. Every node's
    /// digest index is cut at such IDs too.
    pub(crate) fn divide(self, parts: u64) -> Vec<Span> {
        let width_bits = u128::BITS - (self.last.0 - self.first.0).leading_zeros();
        let low_bits = (1u128 << width_bits.saturating_sub(parts.max(2).ilog2())) - 1;
        let part_from = |first: Id| Span::new(first, Id(first.0 | low_bits).min(self.last));
        let next = |part: &Span| (part.last < self.last).then(|| part_from(part.last.next()));
        std::iter::successors(Some(part_from(self.first)), next).collect()
    }

    pub fn range(self) -> RangeInclusive<Id> {
        self.first..=self.last
    }
}

impl From<&RangeInclusive<Id>> for Span {
    fn from(range: &RangeInclusive<Id>) -> Span {
        Span::new(*range.start(), *range.end())
    }
}

impl<'b, C> Decode<'b, C> for Span {
    fn decode(d: &mut minicbor::Decoder<'b>, ctx: &mut C) -> Result<Span, minicbor::decode::Error> {
        let (first, last) = d.decode_with(ctx)?;
        (first <= last)
            .then_some(Span { first, last })
            .ok_or_else(|| minicbor::decode::Error::message("span wraps"))
    }
}

impl fmt::Debug for Span {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}..={:?}", self.first, self.last)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_id_in_a_span_leads_to_its_pivot() {
        let points = [0, 1, 5, 6, 8, 9, 1 << 127, u128::MAX - 1, u128::MAX].map(Id);
        for (at, first) in points.into_iter().enumerate() {
            for span in points[at + 1..].iter().map(|last| Span::new(first, *last)) {
                assert!(span.contains(span.pivot()), "{span:?}");
                for id in points.into_iter().filter(|id| span.contains(*id)) {
                    assert!(id.pivots().any(|pivot| pivot == span.pivot()), "{id:?} in {span:?}");
                }
            }
        }
    }

    #[test]
    fn an_arc_and_its_spans_hold_the_same_ids() {
        let points = [0, 1, 5, 6, 9, u128::MAX - 1, u128::MAX].map(Id);
        for start in points {
            for end in points {
                for id in points {
                    let holders = Span::of_arc(start, end).iter().filter(|span| span.contains(id)).count();
                    assert_eq!(holders, usize::from(id.is_within(start, end)));
                }
            }
        }
    }

    #[test]
    fn the_parts_of_a_span_tile_it() {
        for span in
            [Span::ALL, Span::new(Id(4), Id(5)), Span::new(Id(5), Id(6)), Span::new(Id(77), Id(1 << 90))]
        {
            let parts = span.divide(16);
            assert!((2..=17).contains(&parts.len()), "{span:?} gave {}", parts.len());
            assert!(parts.windows(2).all(|pair| pair[0].abuts(pair[1])));
            assert_eq!((parts[0].first, parts[parts.len() - 1].last), (span.first, span.last));
        }
    }

    #[test]
    fn a_wrapping_span_does_not_decode() {
        let bytes = crate::types::codec::encode(&Span { first: Id(2), last: Id(1) });
        assert!(minicbor::decode::<Span>(&bytes).is_err());
    }
}
