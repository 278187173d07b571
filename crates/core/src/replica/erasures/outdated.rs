//! Removes the set-aside records whose keys the ring has deleted since, and the values of altered rows whose keys it has
//! changed since.
//!
//! The node may have no seat near those keys, so it lists them from their orderers, as a new follower would. Only a
//! grave removes a set-aside record. A key that is merely absent may have been lost, and a put may have been built on
//! less than the record has.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::context::Context;
use crate::replica::disk::{Barrier, Disk, Search, record_of_row};
use crate::ring::Overlay;
use crate::types::{
    Contact, Id, Interest, Mark, Neighbourhood, Record, Sender, Since, Span, Table, Tick, Time, secs,
};
use crate::wire::{ChangePage, Poll, Polled, ToOrderer};

/// Well within a grave's life, and the two days of promise 3.
const PASS_GAP: Duration = secs(20 * 3600);
/// After a pass that some range did not answer, or that more rows have followed.
const SHORT_PASS_GAP: Duration = secs(3600);
/// For a node that has come back to set aside what it must.
const FIRST_WAIT: Duration = secs(30);
const ANSWER_WAIT: Duration = secs(10);
const TRIES_MAX: u32 = 3;
const PAGE_LEN: u32 = 64 << 10;
/// Of altered keys, and of changes that wait for a search of the rows.
const KEYS_MAX: usize = 1 << 16;
/// The IDs that differ only in so many low bits are listed together.
const CELL_BITS: u32 = 112;
const TABLES: [Table; 2] = [Table::SetAside, Table::Altered];

/// When a key's last change was made.
#[derive(Clone, Copy)]
struct Change {
    tick: Tick,
    time: Tick,
    is_delete: bool,
}

impl Change {
    fn of(record: &Record) -> Change {
        let time = record.trail.as_ref().and_then(|trail| trail.time()).unwrap_or_default();
        Change { tick: record.changed_at(), time, is_delete: record.is_grave() }
    }

    /// Ticks order the changes of one history. Those of two sides of a cut have only their members' clocks.
    fn outdates(self, table: Table, row: Option<&Record>) -> bool {
        let is_later = |row: Change| self.tick > row.tick && self.time > row.time;
        match table {
            Table::Altered => self.is_delete || row.map(Change::of).is_none_or(is_later),
            _ => self.is_delete && row.map(Change::of).is_some_and(is_later),
        }
    }
}

enum Stage {
    Listing(Vec<Search>),
    Polling { tag: u64, tries: u32, retry_at: Time, has_route: bool, range_end: Option<Id> },
    Removing(Vec<Search>),
    Syncing(Barrier),
}

struct Pass {
    stage: Stage,
    /// Those that have rows.
    cells: BTreeSet<u128>,
    altered: BTreeSet<Id>,
    /// The first ID that has yet to be listed.
    next: Option<Id>,
    changes: BTreeMap<Id, Change>,
    has_removed: bool,
    has_gaps: bool,
}

#[derive(Default)]
pub(crate) struct Outdated {
    pass: Option<Pass>,
    /// When the last began by both clocks, and how many rows had been put apart by then, if it was whole.
    last: Option<(Time, Mark, Option<u64>)>,
    first_at: Option<Time>,
}

fn searches(disk: &Disk) -> Vec<Search> {
    TABLES.map(|table| disk.begin_search(table)).into()
}

impl Outdated {
    fn is_due(&mut self, cx: &Context, disk: &Disk) -> bool {
        let Some((at, mark, count)) = self.last else {
            return cx.now >= *self.first_at.get_or_insert(cx.now + FIRST_WAIT);
        };
        let gap = if count == Some(disk.rows_put_apart()) { PASS_GAP } else { SHORT_PASS_GAP };
        (cx.now - at).max(Duration::from_micros(cx.mark().0.saturating_sub(mark.0))) >= gap
    }

    /// Returns true when rows have been removed, and the files are to be wiped.
    pub fn pursue(&mut self, cx: &mut Context, ring: &mut Overlay, disk: &mut Disk) -> bool {
        let has_rows = disk.has_set_aside || disk.altered() > 0;
        if self.pass.is_none() && has_rows && ring.is_joined() && self.is_due(cx, disk) {
            self.last = Some((cx.now, cx.mark(), Some(disk.rows_put_apart())));
            let (cells, altered, changes, has_removed, has_gaps) = Default::default();
            let (stage, next) = (Stage::Listing(searches(disk)), Some(Id::MIN));
            self.pass = Some(Pass { stage, cells, altered, next, changes, has_removed, has_gaps });
        }
        let Some(pass) = self.pass.take_if(|pass| pass.advance(cx, ring, disk)) else { return false };
        if let Some((.., count)) = self.last.as_mut().filter(|_| pass.has_gaps) {
            *count = None;
        }
        pass.has_removed
    }

    pub fn handle_found(&mut self, cx: &mut Context, tag: u64, found: &Option<Neighbourhood>) {
        let Some((pass, around)) = self.pass.as_mut().filter(|it| it.awaits(tag)).zip(found.as_ref()) else {
            return;
        };
        if let Stage::Polling { range_end, .. } = &mut pass.stage {
            *range_end = around.successors.first().map(|owner| owner.id());
        }
        around.successors.iter().for_each(|peer| pass.poll(cx, &peer.contact, tag));
    }

    pub fn handle_polled(&mut self, cx: &mut Context, from: &Sender, tag: u64, reply: &Polled) {
        let Some(pass) = self.pass.as_mut().filter(|it| it.awaits(tag)) else { return };
        let Stage::Polling { tries, retry_at, has_route, .. } = &mut pass.stage else { return };
        match reply {
            Polled::Page(page) => pass.take_page(cx, from, page),
            Polled::Refused(Some(route)) if route.roster.is_well_formed() && !*has_route => {
                *has_route = true;
                pass.poll(cx, &route.roster.orderer(route.ballot).0.contact, tag);
            }
            Polled::Later { .. } => *tries = 0,
            Polled::Coming { .. } => *retry_at = cx.now + 2 * ANSWER_WAIT,
            Polled::Refused(_) | Polled::NoTrails => {}
        }
    }
}

impl Pass {
    fn awaits(&self, asked: u64) -> bool {
        matches!(self.stage, Stage::Polling { tag, .. } if tag == asked)
    }

    /// What is left to list, from the first ID that may have a row to the last.
    fn unlisted(&self) -> Option<Span> {
        let (next, last_cell) = (self.next?, self.cells.last()?);
        let first = self.cells.range(next.0 >> CELL_BITS..).next()? << CELL_BITS;
        Some(Span::new(Id(first).max(next), Id(last_cell << CELL_BITS | ((1 << CELL_BITS) - 1))))
    }

    fn poll(&self, cx: &mut Context, to: &Contact, tag: u64) {
        if let Some(span) = self.unlisted() {
            let interest = Interest { keys_only: true, ..Interest::default() };
            cx.send(to, ToOrderer::Poll(Poll { tag, span, since: Since::Ever, len_max: PAGE_LEN, interest }));
        }
    }

    fn begin_polling(&mut self, cx: &mut Context, retry_at: Time) -> u64 {
        let tag = cx.next_serial();
        self.stage = Stage::Polling { tag, tries: 0, retry_at, has_route: false, range_end: None };
        tag
    }

    fn take_page(&mut self, cx: &mut Context, from: &Sender, page: &ChangePage) {
        let Some(asked) = self.unlisted() else { return };
        let last = page.cut_at.unwrap_or(asked.last);
        if !asked.contains(last) {
            return;
        }
        for record in &page.records {
            let id = Id::of_key(&record.key);
            if (asked.first..=last).contains(&id) && (record.is_grave() || self.altered.contains(&id)) {
                self.changes.insert(id, Change::of(record));
            }
        }
        self.next = (last < Id::MAX).then(|| last.next());
        let is_same_range =
            self.unlisted().is_some_and(|it| page.ordered.unwrap_or(asked).contains(it.first));
        if is_same_range && self.changes.len() < KEYS_MAX {
            let tag = self.begin_polling(cx, cx.now + ANSWER_WAIT);
            self.poll(cx, &from.contact, tag);
        } else {
            self.begin_polling(cx, cx.now);
        }
    }

    /// Returns whether it is over.
    fn advance(&mut self, cx: &mut Context, ring: &mut Overlay, disk: &mut Disk) -> bool {
        let unlisted = self.unlisted();
        let Pass { stage, cells, altered, changes, has_removed, .. } = self;
        let is_searched = match stage {
            Stage::Listing(searches) => super::search(cx, disk, searches, |table, id, _| {
                cells.insert(id.0 >> CELL_BITS);
                altered.extend((table == Table::Altered && altered.len() < KEYS_MAX).then_some(id));
                false
            }),
            Stage::Removing(searches) => super::search(cx, disk, searches, |table, id, row| {
                let is_outdated =
                    changes.get(&id).is_some_and(|it| it.outdates(table, record_of_row(row).as_ref()));
                *has_removed |= is_outdated;
                is_outdated
            }),
            Stage::Syncing(barrier) => return disk.is_synced(*barrier),
            Stage::Polling { tag, tries, retry_at, has_route, range_end } => {
                match unlisted.filter(|_| changes.len() < KEYS_MAX) {
                    None if changes.is_empty() => *stage = Stage::Syncing(disk.full_barrier()),
                    None => *stage = Stage::Removing(searches(disk)),
                    Some(_) if cx.now < *retry_at => {}
                    Some(span) if *tries == TRIES_MAX => {
                        let end = range_end.filter(|end| (span.first..Id::MAX).contains(end));
                        (self.next, self.has_gaps) = (end.map(|end| end.next()), true);
                        self.begin_polling(cx, cx.now);
                    }
                    Some(span) => {
                        (*tries, *retry_at, *has_route) = (*tries + 1, cx.now + ANSWER_WAIT, false);
                        ring.lookup(cx, *tag, span.first, false);
                    }
                }
                false
            }
        };
        if is_searched {
            self.changes.clear();
            self.begin_polling(cx, cx.now);
        }
        false
    }
}

#[test]
fn only_a_delete_that_is_later_by_both_counts_outdates_a_set_aside_record() {
    use crate::types::{Boot, Trail, Version};
    let record = Record::new("k".into(), "v".into(), Version { boot: Boot(1), serial: 1 });
    let mut trail = Trail::default();
    trail.tick = Tick(5);
    let row = record.with_trail(trail, Vec::new());
    let own = Change::of(&row);
    let outdates = |(tick, time, is_delete): (i64, i64, bool)| {
        let [tick, time] =
            [(own.tick, tick), (own.time, time)].map(|(at, step)| Tick(at.0.saturating_add_signed(step)));
        TABLES.map(|table| Change { tick, time, is_delete }.outdates(table, Some(&row)))
    };
    assert_eq!(outdates((1, 1, true)), [true, true]);
    assert_eq!([(0, 1, true), (1, 0, true), (1, 1, false)].map(outdates), [[false, true]; 3]);
    assert_eq!(outdates((0, 0, false)), [false, false]);
}
