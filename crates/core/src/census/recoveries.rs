//! What the statuses show of the whole ring's recoveries and epochs. One node's word is not enough for either.

use std::collections::BTreeMap;

use rangemap::RangeInclusiveSet;

use super::{Census, Stretch};
use crate::rules::Recoveries;
use crate::rules::succession::is_a_recovery_ahead;
use crate::types::{Id, Span, Status, UNSIGNED_EPOCH_MAX, kept};

/// Every later recovery must be above it, so one node must not be able to use up the epochs.
pub(super) fn epoch_max(nodes: &BTreeMap<Id, &Status>) -> u64 {
    let highest = |status: &&Status| {
        let heirs = status.ranges.iter().filter_map(|it| Some(it.standing.superseded_by.as_ref()?.epoch));
        heirs.chain(status.ranges.iter().map(|it| it.epoch)).fold(status.stock.epoch_max, u64::max)
    };
    let mut epochs = Vec::from_iter(nodes.values().map(highest));
    epochs.sort_unstable_by(|one, other| other.cmp(one));
    match epochs[..] {
        [first, second, ..] if first > UNSIGNED_EPOCH_MAX && kept("a-vast-epoch-needs-a-second-word") => {
            second
        }
        _ => epochs.first().copied().unwrap_or(0),
    }
}

impl Census<'_> {
    /// Those that an authority can vouch for: two nodes' rosters show each, and it ends no roster that has a vote here.
    pub fn recoveries(&self) -> Vec<(Span, u64)> {
        let (mut shown, mut seconded) =
            (BTreeMap::<u64, RangeInclusiveSet<Id>>::new(), Recoveries::default());
        for status in self.nodes.values() {
            let mut own = Recoveries::default();
            let words = status.ranges.iter().flat_map(|range| &range.standing.recoveries);
            words.for_each(|(span, epoch)| _ = own.note(*span, *epoch));
            for (span, epoch) in own.within(Span::ALL) {
                let before = shown.entry(epoch).or_default();
                let both = before.overlapping(span.range()).filter_map(|part| span.overlap(part.into()));
                both.for_each(|part| _ = seconded.note(part, epoch));
                before.insert(span.range());
            }
        }
        let mut harmless = Recoveries::default();
        for stretch in &self.stretches {
            for part in stretch.spans() {
                for (span, epoch) in
                    seconded.within(part).filter(|(_, epoch)| !stretch.would_lose_votes(*epoch))
                {
                    span.overlap(part).into_iter().for_each(|span| _ = harmless.note(span, epoch));
                }
            }
        }
        harmless.within(Span::ALL).collect()
    }
}

impl Stretch<'_> {
    fn would_lose_votes(&self, recovery: u64) -> bool {
        self.copies().any(|copy| is_a_recovery_ahead(recovery, copy.newest().0) && !copy.is(|it| it.is_blank))
    }
}
