//! Rule R9: a cached record counts only if nothing later is known of its key, and a key that it would bring back is in doubt.
//!
//! A cache may be a day old, and may lack any key. So it denies none, and vouches for none.

use std::cmp::Ordering;

use super::{Survivors, Trace};
use crate::rules::Slot;
use crate::types::{Stamp, Tick};

/// What the other copies make of a key.
#[derive(Clone, Copy, Debug, Default)]
pub struct Outcome {
    /// `None` if none of them says anything.
    pub date: Option<Stamp>,
    pub record: Option<u64>,
    pub tick: Option<Tick>,
    pub is_live: bool,
}

/// Each cache goes by its node's place among the survivors.
#[derive(Debug, Default, PartialEq)]
pub struct Ruling {
    /// The one whose record takes that outcome's place.
    pub taken: Option<usize>,
    /// Those with another value, which is not known to be older.
    pub passed_over: Vec<usize>,
    /// Whether that goes for the other copies' value too.
    pub passes_over_others: bool,
    pub is_in_doubt: bool,
}

impl Survivors<'_> {
    /// A row that release 0.5.0 cached has no date. It is from before its node's latest roster there, and maybe long
    /// before, as a node is retired when it returns.
    fn cached_by(&self, place: usize, row: &Trace) -> Option<Stamp> {
        let epoch = self.0[place].1.map(|slot| match slot {
            Slot::Held(held) => held.newest_roster().epoch,
            Slot::Fence(epoch) => *epoch,
        });
        row.date.or(epoch.filter(|epoch| *epoch > 0).map(Stamp::first))
    }

    /// `cached` has a trace for each survivor, which is empty unless it has cached the key.
    pub fn heed_caches(&self, others: Outcome, cached: &[Trace], is_altered: &[bool]) -> Ruling {
        let rows = || cached.iter().enumerate().filter(|(_, row)| row.record.is_some());
        let newest = rows()
            .max_by_key(|(place, row)| (row.date, row.tick, self.cached_by(*place, row), row.is_grave))
            .filter(|(_, row)| others.date.is_none() || row.date > others.date);
        let of_row = |(_, row): (_, &Trace)| Outcome {
            date: row.date,
            record: row.record,
            tick: row.tick,
            is_live: !row.is_grave,
        };
        let by_date = newest.map_or(others, of_row);
        let by_ticks = |row: &Trace| Some(row.tick.filter(|_| row.date.is_none())?.cmp(&by_date.tick?));
        let is_older = |place, row: &Trace| {
            self.cached_by(place, row).is_some_and(|by| Some(by) <= by_date.date)
                || by_ticks(row).is_some_and(Ordering::is_lt)
        };
        // An undated value beats an absence. It beats a value only if their ticks show that it is the later.
        let guessed = rows()
            .filter(|(place, row)| row.date.is_none() && !row.is_grave && !is_older(*place, row))
            .filter(|(place, _)| !is_altered[*place])
            .filter(|(_, row)| !by_date.is_live || by_ticks(row).is_some_and(Ordering::is_gt))
            .max_by_key(|(place, row)| (row.tick, self.cached_by(*place, row)))
            .filter(|(_, row)| row.record != by_date.record);
        let outcome = guessed.map_or(by_date, of_row);
        let is_rival = |place, row: &Trace| {
            row.record != outcome.record && (row.record == by_date.record || !is_older(place, row))
        };
        let rivals = || rows().filter(|(place, row)| is_rival(*place, row));
        let taken = guessed.or(newest).filter(|(_, row)| row.record != others.record).map(|(place, _)| place);
        let passed_over = Vec::from_iter(rivals().filter(|(_, row)| !row.is_grave).map(|(place, _)| place));
        let is_in_doubt =
            !passed_over.is_empty() || outcome.is_live && (taken.is_some() || rivals().count() > 0);
        let passes_over_others = others.is_live && newest.is_none() && guessed.is_some();
        Ruling { taken, passed_over, passes_over_others, is_in_doubt }
    }
}

/// Every history of three states of a key, and every way in which one copy and two caches may show them.
#[test]
fn no_cache_beats_a_later_state_and_no_value_is_served_or_lost_unnamed() {
    let node = crate::types::test_peer(1, "a");
    // A state is the epoch that wrote it, and its record's digest too. Each bit makes one a deletion.
    for graves in 0..8 {
        let is_grave = |state: u64| graves >> (state - 1) & 1 == 1;
        let sights = || (1..=3).flat_map(|state| [(state, true), (state, false)]).map(Some).chain([None]);
        let pairs = sights().flat_map(|one| sights().map(move |other| [one, other]));
        for (copy, caches) in pairs.flat_map(|caches| (0..=3).map(move |copy| (copy, caches))) {
            // Each node has no fence, or was retired at once, or long after. The copy's may be too old to tell its tick.
            for (delays, tells_tick) in (0..18).map(|it| ([it % 3, it / 3 % 3], it < 9)) {
                let fence = |place: usize| {
                    caches[place].map_or(0, |(state, _)| [0, state + 1, 9 - state][delays[place]])
                };
                let fences = [0, 1].map(|place| Slot::Fence(fence(place)));
                let survivors = Survivors(fences.iter().map(|fence| (&*node, Some(fence))).collect());
                let row = |(state, is_dated): (u64, bool)| Trace {
                    record: Some(state),
                    date: is_dated.then(|| Stamp::first(state)),
                    is_grave: is_grave(state),
                    tick: Some(Tick(state)),
                    ..Trace::default()
                };
                let (record, rows) =
                    ((copy > 0).then_some(copy), caches.map(|it| it.map(row).unwrap_or_default()));
                let is_live = record.is_some_and(|state| !is_grave(state));
                let tick = record.filter(|_| tells_tick).map(Tick);
                let ruling = survivors.heed_caches(
                    Outcome { date: record.map(Stamp::first), record, tick, is_live },
                    &rows,
                    &[false; 2],
                );
                let kept = ruling.taken.map_or(record, |place| rows[place].record);
                let latest = rows.iter().map(|row| row.record).fold(record, Option::max);
                let value = |state: Option<u64>| state.filter(|state| !is_grave(*state));
                let case = format!("{graves:03b} {copy} {caches:?} {delays:?} {tells_tick}: {ruling:?}");
                let dated = rows.iter().filter(|row| row.date.is_some()).map(|row| row.record);
                let is_deleted = value(dated.fold(record, Option::max)).is_none();
                assert!(kept >= record || !tells_tick && is_deleted && ruling.is_in_doubt, "{case}");
                assert!(!ruling.is_in_doubt || value(kept).is_some(), "{case}");
                assert!(!tells_tick || value(latest).is_none() || kept == latest, "{case}");
                assert!(ruling.is_in_doubt || value(kept) == value(latest), "{case}");
                assert!(ruling.is_in_doubt || value(kept).is_none() || kept == record, "{case}");
                let is_set_aside = ruling.passed_over.iter().any(|place| rows[*place].record == latest);
                assert!(kept == latest || value(latest).is_none() || is_set_aside, "{case}");
                if (tells_tick || delays == [1, 1]) && rows.iter().all(|row| row.record <= record) {
                    assert_eq!(ruling, Ruling::default(), "{case}");
                }
            }
        }
    }
}

#[test]
fn a_value_that_an_undated_row_replaces_is_set_aside_and_an_altered_disk_replaces_none() {
    let (node, fence) = (crate::types::test_peer(1, "a"), Slot::Fence(5));
    let others = Outcome { date: Some(Stamp::first(2)), record: Some(1), tick: Some(Tick(1)), is_live: true };
    let row = Trace { record: Some(2), tick: Some(Tick(2)), ..Trace::default() };
    let rule =
        |is_altered| Survivors(vec![(&*node, Some(&fence))]).heed_caches(others, &[row], &[is_altered]);
    let doubt = || Ruling { is_in_doubt: true, ..Ruling::default() };
    assert_eq!(rule(false), Ruling { taken: Some(0), passes_over_others: true, ..doubt() });
    assert_eq!(rule(true), Ruling { passed_over: vec![0], ..doubt() });
}
