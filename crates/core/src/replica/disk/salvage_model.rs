//! Explores every short history of one member's disk, every mix of its rows' versions that salvage could find, and a
//! recovery from that beside a full member that stopped at any moment.

use std::ops::RangeInclusive;

use bytes::Bytes;
use rangemap::RangeInclusiveSet;

use super::tests::Shared;
use super::*;
use crate::rules::Slot;
use crate::rules::recovery::doubts::{Headcount, suspected_absence};
use crate::rules::recovery::shortfall::{Guesses, Search, Shortfall};
use crate::rules::recovery::{Survivors, Trace};
use crate::types::{Boot, Roster, RosterInfo, Row, Version, test_peer};

const STEPS: u32 = 4;
/// The one that is deleted is not in the first bucket, which every change of a slot writes.
const KEYS: [Id; 2] = [Id(1 << 127), Id(1)];

#[derive(Clone, Copy, Debug)]
enum Step {
    /// To one of the keys: whether it is a put, and whether the member takes it.
    Write(usize, bool, bool),
    Sweep,
    /// Gives each key a bucket.
    Cut,
    /// The member is retired, and has purged the first key.
    Purge,
    /// The member is hollow, and is sent the first key's first state.
    LateChunk,
}

const CHOICES: [Step; 9] = [
    Step::Write(0, true, true),
    Step::Write(0, false, true),
    Step::Write(0, true, false),
    Step::Write(0, false, false),
    Step::Write(1, true, true),
    Step::Sweep,
    Step::Cut,
    Step::Purge,
    Step::LateChunk,
];

fn stamp(moment: usize) -> Stamp {
    Stamp { seq: moment as u64, ..Stamp::first(2) }
}

fn record(moment: usize) -> Record {
    Record::new("k".into(), "v".into(), Version { boot: Boot(1), serial: moment as u64 })
}

fn holding(floor: usize, hollow: bool) -> Slot {
    let roster = Roster::new(RosterInfo { epoch: 2, ..RosterInfo::first(vec![test_peer(1, "a")]) });
    Slot::Held(Holding { floor: stamp(floor), ..Holding::new(roster, hollow) })
}

struct History {
    /// The keys' states at each moment.
    truth: Vec<[Option<Record>; 2]>,
    /// Each row's versions, the last one last.
    rows: BTreeMap<Row, Vec<Option<Bytes>>>,
    /// After each batch, how many versions each row has had.
    batches: Vec<BTreeMap<Row, usize>>,
    /// Whether the member has written each key's last state, and still has it.
    has_seen: [bool; 2],
    is_full: bool,
    swept_at: usize,
}

impl History {
    fn of(config: &Config, steps: &[Step], tables: &[Table]) -> History {
        let store = Shared::default();
        let mut disk = Disk::open(Box::new(store.clone()), config);
        let mut it = History {
            truth: vec![[None, None]],
            rows: BTreeMap::new(),
            batches: Vec::new(),
            has_seen: [true; 2],
            is_full: false,
            swept_at: 0,
        };
        for &step in [Step::Write(0, true, true), Step::Sweep].iter().chain(steps) {
            it.take(&mut disk, step);
            for (row, value) in store.sync(&mut disk).iter().filter(|(row, _)| tables.contains(&row.table)) {
                if let Some((_, table)) = Table::SALVAGED.iter().find(|(from, _)| *from == row.table) {
                    it.rows.entry(Row { table: *table, ..*row }).or_insert(vec![None]).push(value.clone());
                }
            }
            it.batches.push(it.rows.iter().map(|(row, all)| (*row, all.len())).collect());
        }
        it.is_full = disk.slots.held(Span::ALL).any(|(_, held)| !held.hollow);
        it
    }

    fn take(&mut self, disk: &mut Disk, step: Step) {
        let now = self.truth.len();
        self.truth.push(self.truth[now - 1].clone());
        let own = KEYS.map(|id| disk.cell(id).unwrap());
        match step {
            Step::Write(key, is_put, is_taken) => {
                let record = is_put.then(|| record(now));
                (self.truth[now][key], self.has_seen[key]) = (record.clone(), is_taken);
                if is_taken {
                    disk.put_cell(KEYS[key], own[key].record.as_ref(), Cell { stamp: stamp(now), record });
                }
            }
            Step::Sweep => {
                for key in (0..2).filter(|key| own[*key].record != self.truth[now][*key]) {
                    disk.copy_record(
                        KEYS[key],
                        own[key].record.as_ref(),
                        self.truth[now][key].clone(),
                        stamp(now),
                    );
                    self.has_seen[key] = true;
                }
                disk.remove_tombstones(Span::ALL, |_| true);
                disk.slots.set(Span::ALL, holding(now, false));
                self.swept_at = now;
            }
            Step::Cut => _ = disk.summary(Span::new(Id::MIN, KEYS[1])),
            Step::Purge => {
                disk.slots.set(Span::ALL, Slot::Fence(2));
                disk.remove_tombstones(Span::ALL, |_| true);
                disk.replace_record(KEYS[0], own[0].record.as_ref(), None);
                self.has_seen[0] = false;
            }
            Step::LateChunk => {
                disk.slots.set(Span::ALL, holding(0, true));
                disk.copy_record(KEYS[0], own[0].record.as_ref(), Some(record(1)), stamp(1));
                self.has_seen[0] = false;
            }
        }
    }

    /// Which of a table's rows at those places are as some batch left them.
    fn unharmed(&self, places: &[usize], batch: usize, table: Table) -> Vec<RangeInclusive<u128>> {
        let is_harmed = |(row, at): &(&Row, &usize)| {
            Table::SALVAGED.contains(&(table, row.table))
                && **at + 1 != *self.batches[batch].get(row).unwrap_or(&1)
        };
        let harmed = self.rows.keys().zip(places).filter(is_harmed).map(|(row, _)| row.id.0..=row.id.0);
        Vec::from_iter(RangeInclusiveSet::from_iter(harmed).gaps(&(0..=u128::MAX)))
    }

    /// Recovers from each row's version at that place. Salvage may know which are as some `batch` left them.
    fn check(&self, config: &Config, places: &[usize], batch: Option<usize>) -> Result<(), &'static str> {
        let versions = || self.rows.iter().zip(places);
        let found = versions().filter_map(|((row, all), at)| Some((*row, all[*at].clone()?)));
        let found =
            found.chain(batch.map(|batch| Row::of_unharmed(|table| self.unharmed(places, batch, table))));
        let current = |table| {
            let is_found = self.rows.keys().any(|row| Table::SALVAGED.contains(&(table, row.table)));
            if is_found || table != Table::Slots {
                self.unharmed(places, self.batches.len() - 1, table)
            } else {
                Vec::new()
            }
        };
        let found = found.chain([Row::of_current(current)]);
        let mut disk = Disk::open(Box::new(Shared::holding(found.collect())), config);
        let harmed =
            Vec::from_iter(versions().filter(|((_, all), at)| *at + 1 < all.len()).map(|((row, _), _)| *row));
        let (cells, other) = (disk.dated_cells(Span::ALL).unwrap(), test_peer(2, "b"));
        let shortfalls = disk.shortfalls(Span::ALL, usize::MAX).unwrap();
        let latest = disk.provable(Span::ALL).into_iter().map(|(_, stamp)| stamp).max();
        let own = KEYS.map(|id| {
            let (cell, date) = cells.get(&id).cloned().unwrap_or_default();
            Trace {
                as_of: disk.as_of(Span::point(id)).next().map(|(_, stamp)| stamp),
                ..Trace::of(id, &cell, date)
            }
        });
        let has_slot =
            versions().any(|((row, all), at)| row.table == Table::SalvagedSlots && at + 1 == all.len());
        // With nothing left of it, it is as a missing node.
        let is_a_copy = |key: usize| {
            has_slot || own[key].record.is_some() || !disk.provable(Span::point(KEYS[key])).is_empty()
        };
        let trace = |key: usize, record| Trace::of(KEYS[key], &Cell { record, ..Cell::default() }, None);
        let truth =
            Vec::from_iter(self.truth.iter().map(|states| [0, 1].map(|key| trace(key, states[key].clone()))));
        let last = truth[truth.len() - 1];
        for (stopped, stale) in truth.iter().enumerate().skip(1) {
            let fill = |shortfall: &Shortfall| {
                let mut guesses = Guesses::default();
                for key in (0..2).filter(|key| shortfall.bucket.contains(KEYS[*key])) {
                    guesses.add(KEYS[key], &own[key], &[stale[key]]);
                }
                shortfall.fill(&guesses, Search::Quick)
            };
            let (filled, slot) =
                (Vec::from_iter(shortfalls.iter().filter_map(fill)), holding(stopped, false));
            for (key, id) in KEYS.into_iter().enumerate() {
                let proven = Vec::from_iter(filled.iter().filter_map(|it| it.trace(id, &own[key])));
                let survivors = Survivors(vec![(&config.me, None), (&other, Some(&slot))]);
                let taken = survivors.clone().newest_record(&[own[key], stale[key]], &proven, false);
                // The neighbour's row may be lost if the damage is known to end there, or the full member has it.
                let is_made_up_for = match batch {
                    Some(batch) => batch + 1 == self.batches.len(),
                    None => self.has_seen[1 - key] && stale[1 - key] == last[1 - key],
                };
                let is_harmless =
                    |row: &Row| is_made_up_for && *row == Row { table: Table::Records, id: KEYS[1 - key] };
                let has_evidence = self.rows.keys().any(|row| row.table == Table::SalvagedBuckets)
                    || (is_made_up_for && self.is_full);
                let is_named = || {
                    let digest = shortfalls.iter().find(|it| it.bucket.contains(id) && proven.is_empty());
                    let unfilled = digest.map(|digest| {
                        let mut count = Headcount::new(digest);
                        for key in (0..2).filter(|key| digest.bucket.contains(KEYS[*key])) {
                            count.add(&survivors, &[own[key], stale[key]], latest);
                        }
                        count
                    });
                    suspected_absence(proven.first().unwrap_or(&own[key]), unfilled.as_ref(), latest)
                        .is_some_and(|at| survivors.is_in_doubt(&[own[key], stale[key]], &proven, at))
                };
                let is_hidden = || {
                    let is_current =
                        shortfalls.iter().find(|it| it.bucket.contains(id)).is_some_and(|it| it.is_current);
                    let last = proven.first().copied().filter(|_| is_current);
                    let at = disk
                        .blind_spots(Span::point(id))
                        .find_map(|(_, it)| it.hidden_absence(&own[key], last));
                    at.is_some_and(|at| survivors.is_in_doubt(&[own[key], stale[key]], &proven, at))
                };
                // Or else a lost row makes up, in the count, for one whose removal is lost.
                let is_count_off =
                    own[key].record.is_none() || harmed.iter().all(|row| row.id != KEYS[1 - key]);
                let has_digest = self.rows.keys().any(|row| row.table == Table::SalvagedBuckets)
                    && harmed.iter().all(|row| row.table != Table::SalvagedBuckets);
                let is_revived = self.has_seen[key] && last[key].record.is_none() && taken.is_some();
                // A put since the last sweep may be later than the digest, for all that the disks show.
                let had_the_key = stopped <= self.swept_at
                    && own[key].date.max(Some(own[key].stamp)) <= Some(stamp(self.swept_at));
                if is_revived && had_the_key && self.is_full && has_digest && is_count_off && !is_named() {
                    return Err("a deleted key comes back unnamed, though its digest is there");
                } else if is_revived && self.is_full && is_a_copy(key) && !is_named() && !is_hidden() {
                    return Err("a deleted key comes back unnamed");
                } else if harmed.is_empty()
                    && self.is_full
                    && (is_named() || batch == Some(self.batches.len() - 1) && is_hidden())
                {
                    return Err("a key of a whole disk is in doubt");
                } else if truth[stopped..].iter().all(|states| states[key].record != taken) {
                    return Err("a recovery undoes what the full member has");
                } else if has_evidence
                    && harmed.iter().all(is_harmless)
                    && self.has_seen[key]
                    && last[key].record != taken
                {
                    return Err("a recovery lacks a write that could be told");
                }
            }
        }
        Ok(())
    }
}

/// The digits of a number, each in its own base.
fn digits(mut number: usize, bases: impl Iterator<Item = usize>) -> impl Iterator<Item = usize> {
    bases.map(move |base| (number % base, number /= base).0)
}

/// Salvage finds rows of those tables, and may know what is unharmed.
fn explore(step_count: u32, tables: &[Table], knows_harm: bool) {
    let (config, mut disks) = (Config::new((*test_peer(1, "a")).clone(), 3, 0), 0);
    for number in 0..CHOICES.len().pow(step_count) {
        let steps =
            Vec::from_iter(digits(number, (0..step_count).map(|_| CHOICES.len())).map(|it| CHOICES[it]));
        let history = History::of(&config, &steps, tables);
        let bases = || history.rows.values().map(Vec::len);
        let batches = if knows_harm { (0..history.batches.len()).map(Some).collect() } else { vec![None] };
        for mix in 0..bases().product() {
            let places = Vec::from_iter(digits(mix, bases()));
            for &batch in &batches {
                assert_eq!(
                    history.check(&config, &places, batch),
                    Ok(()),
                    "after {steps:?}, from {places:?} and batch {batch:?}"
                );
                disks += 1;
            }
        }
    }
    println!("{disks} salvaged disks");
}

#[test]
fn whatever_salvage_finds_undoes_nothing_and_rows_that_are_whole_keep_every_deletion() {
    explore(STEPS, &[Table::Records, Table::Tombstones, Table::Buckets], false);
}

/// With no digests, it is a disk of 0.3.0, whose digests have no stamps.
#[test]
fn unharmed_keys_are_as_new_as_an_unharmed_floor() {
    explore(STEPS - 1, &[Table::Records, Table::Tombstones, Table::Slots], true);
    explore(STEPS - 1, &[Table::Records, Table::Tombstones, Table::Slots, Table::Buckets], true);
}
