//! Spaces one node's bids for a span. Members that each think the others dead take no turns, and would outbid
//! one another as fast as the network goes.

use std::time::Duration;

use rangemap::RangeInclusiveMap;

use crate::context::Context;
use crate::context::links::backoff;
use crate::types::{Id, Span, Time, kept, ms, secs};

/// A bid that has stood for this long has won.
const CONTEST_TIME: Duration = secs(5);

/// For each span: when the next bid may be made, and how many have been made in a row.
#[derive(Default)]
pub(super) struct Bids(RangeInclusiveMap<Id, (Time, u32)>);

impl Bids {
    /// Says whether this node may bid now, and if so counts the bid.
    pub fn permit(&mut self, cx: &mut Context, span: Span) -> bool {
        let latest = self.0.overlapping(span.range()).map(|(_, bid)| *bid).max();
        let (next_at, count) = latest.filter(|(at, _)| cx.now < *at + CONTEST_TIME).unwrap_or_default();
        if !cx.is_due(next_at) && kept("bids-back-off") {
            return false;
        }
        let wait = cx.jitter(backoff(ms(50) + 2 * cx.links.stranger_timeout(), count));
        self.0.insert(span.range(), (cx.now + wait, count + 1));
        true
    }

    pub fn tidy(&mut self, now: Time) {
        if self.0.iter().all(|(_, (at, _))| now >= *at + CONTEST_TIME) {
            self.0.clear();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replica::env::Bench;

    #[test]
    fn a_node_that_keeps_losing_bids_less_than_once_a_second_and_at_once_after_a_rest() {
        let (Bench { mut cx, .. }, mut bids) = (Bench::new(), Bids::default());
        let mut bid_at = |millis| {
            cx.now = Time(0) + ms(millis);
            bids.permit(&mut cx, Span::ALL)
        };
        assert!((5..10).contains(&(0..10_000).filter(|millis| bid_at(*millis)).count()));
        assert!(bid_at(20_000));
    }
}
