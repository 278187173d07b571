//! Rosters that this node has lately heard of. They are hints, and a wrong one costs a redirect.

use std::time::Duration;

use rangemap::RangeInclusiveMap;

use crate::types::{Ballot, Id, Roster, Span, Time, secs};
use crate::wire::Route;

/// How long a route is believed. Holders announce more often, and a leaving node lingers for longer.
pub(crate) const ROUTE_LIFE: Duration = secs(3);
const ROUTES_MAX: usize = 4096;

#[derive(Clone, PartialEq, Eq)]
struct Heard {
    roster: Roster,
    ballot: Ballot,
    at: Time,
}

#[derive(Default)]
pub(crate) struct Routes(RangeInclusiveMap<Id, Heard>);

impl Routes {
    /// A higher ballot wins, until it has gone unconfirmed for a while.
    pub fn learn(&mut self, route: &Route, now: Time) {
        if !route.roster.is_well_formed() {
            return;
        }
        if self.0.len() >= ROUTES_MAX {
            self.0.clear();
        }
        let better = |heard: &Heard| heard.ballot > route.ballot && now - heard.at < ROUTE_LIFE;
        let overlapping = self.0.overlapping(route.span.range());
        let kept: Vec<_> =
            overlapping.filter(|(_, old)| better(old)).map(|(at, old)| (at.clone(), old.clone())).collect();
        self.0.insert(
            route.span.range(),
            Heard { roster: route.roster.clone(), ballot: route.ballot, at: now },
        );
        self.0.extend(kept);
    }

    pub fn get(&self, id: Id, now: Time) -> Option<Route> {
        let (range, heard) = self.0.get_key_value(&id).filter(|(_, heard)| now - heard.at < ROUTE_LIFE)?;
        Some(Route { span: range.into(), roster: heard.roster.clone(), ballot: heard.ballot })
    }

    pub fn within(&self, span: Span, now: Time) -> impl Iterator<Item = (Span, &Roster)> {
        let lately = self.0.overlapping(span.range()).filter(move |(_, heard)| now - heard.at < ROUTE_LIFE);
        lately.filter_map(move |(range, heard)| Some((span.overlap(range.into())?, &heard.roster)))
    }

    pub fn tidy(&mut self, now: Time) {
        self.0 = std::mem::take(&mut self.0)
            .into_iter()
            .filter(|(_, heard)| now - heard.at < ROUTE_LIFE)
            .collect();
    }
}
