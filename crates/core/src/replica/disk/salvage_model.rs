//! Explores every short history of one member's disk, every mix of its rows' versions that salvage could find, and a
//! recovery from that beside a full member that stopped at any moment.

use bytes::Bytes;

use super::tests::Shared;
use super::*;
use crate::rules::Slot;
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
    /// Whether the member has written each key's last state, and still has it.
    has_seen: [bool; 2],
}

impl History {
    fn of(config: &Config, steps: &[Step]) -> History {
        let store = Shared::default();
        let mut disk = Disk::open(Box::new(store.clone()), config);
        let mut it = History { truth: vec![[None, None]], rows: BTreeMap::new(), has_seen: [true; 2] };
        for &step in [Step::Write(0, true, true), Step::Sweep].iter().chain(steps) {
            it.take(&mut disk, step);
            for (row, value) in store.sync(&mut disk).iter() {
                if let Some((_, table)) = Table::SALVAGED[1..].iter().find(|(from, _)| *from == row.table) {
                    it.rows.entry(Row { table: *table, ..*row }).or_insert(vec![None]).push(value.clone());
                }
            }
        }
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

    /// Recovers from each row's version at that place.
    fn check(&self, config: &Config, places: &[usize]) -> Result<(), &'static str> {
        let found =
            self.rows.iter().zip(places).filter_map(|((row, all), at)| Some((*row, all[*at].clone()?)));
        let mut disk = Disk::open(Box::new(Shared::holding(found.collect())), config);
        let is_unharmed = self.rows.values().zip(places).all(|(all, at)| at + 1 == all.len());
        let (cells, other) = (disk.dated_cells(Span::ALL).unwrap(), test_peer(2, "b"));
        for (key, id) in KEYS.into_iter().enumerate() {
            let (cell, date) = cells.get(&id).cloned().unwrap_or_default();
            let as_of = disk.as_of(Span::point(id)).next().map(|(_, stamp)| stamp);
            let salvaged = Trace { as_of, ..Trace::of(id, &cell, date) };
            for stopped in 1..self.truth.len() {
                let stale = Cell { record: self.truth[stopped][key].clone(), ..Cell::default() };
                let slot = holding(stopped, false);
                let survivors = Survivors(vec![(&config.me, None), (&other, Some(&slot))]);
                let newest = survivors.newest(&[salvaged, Trace::of(id, &stale, None)], false);
                let taken = &[&cell, &stale][newest.unwrap()].record;
                if self.truth[stopped..].iter().all(|states| states[key] != *taken) {
                    return Err("a recovery undoes what the full member has");
                } else if is_unharmed && self.has_seen[key] && self.truth[self.truth.len() - 1][key] != *taken
                {
                    return Err("a recovery lacks a write whose rows were all salvaged");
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

#[test]
fn whatever_salvage_finds_undoes_nothing_and_rows_that_are_whole_keep_every_deletion() {
    let (config, mut disks) = (Config::new((*test_peer(1, "a")).clone(), 3, 0), 0);
    for number in 0..CHOICES.len().pow(STEPS) {
        let steps = Vec::from_iter(digits(number, (0..STEPS).map(|_| CHOICES.len())).map(|it| CHOICES[it]));
        let history = History::of(&config, &steps);
        let bases = || history.rows.values().map(Vec::len);
        for mix in 0..bases().product() {
            let places = Vec::from_iter(digits(mix, bases()));
            assert_eq!(history.check(&config, &places), Ok(()), "after {steps:?}, from {places:?}");
            disks += 1;
        }
    }
    println!("{disks} salvaged disks");
}
