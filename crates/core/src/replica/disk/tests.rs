//! The digest index on a store that has in memory only what was just fetched, as on overlayfs.

use std::collections::{BTreeSet, VecDeque};
use std::ops::ControlFlow;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;

use super::*;
use crate::types::{Ballot, Boot, Roster, RosterInfo, Row, Trail, Version, test_peer};

const WARM_LEN_MAX: usize = 16 << 20;

#[derive(Default)]
struct Shelf {
    rows: BTreeMap<Row, Bytes>,
    is_cold: bool,
    /// The latest first, each with its length.
    warm: VecDeque<(Id, usize)>,
    /// Removed records, which a scan must pass over, and how many it has.
    removed: BTreeSet<Id>,
    passed: usize,
}

#[derive(Clone, Default)]
pub(super) struct Shared(Arc<Mutex<Shelf>>);

type Visitor<'a> = &'a mut dyn FnMut(Id, Bytes) -> ControlFlow<()>;

impl Shared {
    fn shelf(&self) -> MutexGuard<'_, Shelf> {
        self.0.lock().unwrap()
    }

    pub fn holding(rows: BTreeMap<Row, Bytes>) -> Shared {
        Shared(Arc::new(Mutex::new(Shelf { rows, ..Shelf::default() })))
    }

    pub fn sync(&self, disk: &mut Disk) -> Batch {
        let batch = disk.take_batch().unwrap_or_default();
        for (row, value) in batch.iter() {
            match value {
                Some(value) => drop(self.shelf().rows.insert(*row, value.clone())),
                None => drop(self.shelf().rows.remove(row)),
            }
        }
        disk.note_synced();
        batch
    }
}

impl Shelf {
    fn within(&self, table: Table, span: Span) -> impl Iterator<Item = (Id, Bytes)> {
        let rows = self.rows.range(Row { table, id: span.first }..=Row { table, id: span.last });
        rows.map(|(row, value)| (row.id, value.clone()))
    }

    fn fetch(&mut self, Fetch { table, span, limit, len_max, .. }: Fetch) {
        let mut len = 0;
        for (id, value) in self.within(table, span).take(limit).collect::<Vec<_>>() {
            self.warm.push_front((id, value.len()));
            len += value.len();
            if len >= len_max {
                break;
            }
        }
        while self.warm.iter().map(|(_, len)| len).sum::<usize>() > WARM_LEN_MAX {
            self.warm.pop_back();
        }
    }
}

impl Store for Shared {
    fn get(&self, row: Row) -> Result<Option<Bytes>, StoreError> {
        Ok(self.shelf().rows.get(&row).cloned())
    }

    fn scan(&self, table: Table, span: Span, visit: Visitor) -> Result<(), StoreError> {
        let _ = self.shelf().within(table, span).try_for_each(|(id, value)| visit(id, value));
        Ok(())
    }

    fn scan_if_warm(&self, table: Table, span: Span, visit: Visitor) -> Option<Result<(), StoreError>> {
        let mut shelf = self.shelf();
        shelf.passed += shelf.removed.range(span.range()).count();
        for (id, value) in shelf.within(table, span) {
            if shelf.is_cold && shelf.warm.iter().all(|(warm, _)| *warm != id) {
                return None;
            } else if visit(id, value).is_break() {
                break;
            }
        }
        Some(Ok(()))
    }
}

struct Case {
    store: Shared,
    disk: Disk,
    records: BTreeMap<Id, Record>,
}

impl Case {
    fn new(is_cold: bool, bucket_records_max: u64) -> Case {
        let (store, mut config) = (Shared::default(), Config::new((*test_peer(1, "a")).clone(), 3, 0));
        (store.shelf().is_cold, config.tuning.bucket_records_max) = (is_cold, bucket_records_max);
        Case { disk: Disk::open(Box::new(store.clone()), &config), store, records: BTreeMap::new() }
    }

    fn write(&mut self, id: Id, len: Option<usize>) {
        let version = Version { boot: Boot(1), serial: self.records.len() as u64 };
        let new = len.map(|len| Record::new("k".into(), vec![1; len].into(), version));
        let old = match &new {
            Some(new) => self.records.insert(id, new.clone()),
            None => self.records.remove(&id),
        };
        self.disk.replace_record(id, old.as_ref(), new.map(|record| (Stamp::default(), record)));
        self.store.sync(&mut self.disk);
    }

    /// Carries out fetches until no more are asked for, and keeps each only until the node has heard of it.
    fn rest(&mut self, is_kept: bool) {
        for _ in 0..1000 {
            let Some(fetch) = self.disk.fetches().take() else { return };
            if is_kept {
                self.store.shelf().fetch(fetch);
            }
            self.disk.note_fetched(fetch);
            self.store.shelf().warm.clear();
        }
        panic!("the fetches never end");
    }

    fn expected(&self, span: Span) -> Summary {
        let records = self.records.range(span.range());
        records.map(|(id, record)| Summary::of(*id, record)).fold(Summary::default(), Summary::plus)
    }
}

fn id(number: u32) -> Id {
    Id::of_key(&number.to_be_bytes())
}

#[test]
fn a_cold_bucket_is_split_when_its_fetch_ends() {
    let mut case = Case::new(true, 128);
    (0..40).for_each(|number| case.write(id(number), Some(10)));
    for number in 0..40 {
        case.write(id(number), Some(100_000));
        case.rest(true);
    }
    for (id, record) in &case.records {
        let around = Span::new(id.previous(), Id::MAX);
        assert!(case.disk.rough_summary(around).count + 1 >= case.expected(around).count, "{}", record.len());
    }
}

#[test]
fn a_long_record_gets_its_own_bucket_with_no_read() {
    let mut case = Case::new(true, 128);
    (0..40).for_each(|number| case.write(id(number), Some(64 << 10)));
    assert_eq!(case.disk.fetches().take(), None);
    for id in case.records.keys() {
        let bucket = case.disk.first_bucket(Span::new(*id, Id::MAX), |_| true).unwrap();
        assert_eq!(case.expected(bucket).count, 1);
    }
    assert_eq!(case.disk.summary(Span::ALL), Some(case.expected(Span::ALL)));
}

#[test]
fn the_cache_counts_what_short_records_take_beside_their_bytes() {
    let mut case = Case::new(false, 128);
    case.disk.tuning.disk_cache_budget = 100_000;
    for number in 0..2000 {
        let record = Record::new("k".into(), "v".into(), Version { boot: Boot(1), serial: 1 });
        let record = record.with_trail(Trail::default(), Vec::new());
        case.disk.replace_record(id(number), None, Some((Stamp::default(), record)));
        case.disk.cell(id(number));
        let each = 2 * size_of::<(Id, Cached)>() + size_of::<Stored>() + size_of::<Trail>();
        assert!(case.disk.cached_records().count() * each <= 2 * 100_000);
    }
}

#[test]
fn a_summary_that_was_cold_is_ready_later_though_its_bucket_never_fits_in_memory() {
    let (mut case, span) = (Case::new(true, 128), Span::new(Id(1 << 125), Id(7 << 125)));
    (0..60).for_each(|number| case.write(id(number), Some(10)));
    for number in 0..60 {
        case.write(id(number), Some(1_000_000));
        case.rest(false);
    }
    assert_eq!(case.disk.summary(span), None);
    case.rest(true);
    assert_eq!(case.disk.summary(span), Some(case.expected(span)));
}

#[test]
fn a_range_that_comes_back_is_not_scanned_again_for_each_bucket() {
    let (mut case, ids) = (Case::new(false, 16), (0..4000).map(id).collect::<BTreeSet<_>>());
    case.store.shelf().removed = ids.clone();
    for (nth, id) in ids.iter().enumerate() {
        case.write(*id, Some(10));
        if nth % 100 == 0 {
            case.disk.tidy();
        }
    }
    let passed = case.store.shelf().passed;
    assert!(passed < 4 * ids.len(), "{passed} removed rows were read");
}

#[test]
fn summaries_stay_right_through_writes_removals_joins_and_lost_fetches() {
    for seed in 0..40 {
        let (mut case, mut random) = (Case::new(seed % 2 == 0, 4), fastrand::Rng::with_seed(seed));
        for step in 0..1000 {
            let is_put = random.u8(..10) < if step / 200 % 2 == 0 { 9 } else { 1 };
            case.write(id(random.u32(..150)), is_put.then_some(10));
            let mut ends = [0; 2].map(|_| id(random.u32(..300)));
            ends.sort();
            let span = Span::new(ends[0], ends[1]);
            match random.u8(..20) {
                0 => case.disk.tidy(),
                1..5 => case.rest(random.bool()),
                5..8 => assert!(case.disk.summary(span).is_none_or(|it| it == case.expected(span)), "{seed}"),
                _ => {}
            }
        }
    }
}

/// What a read of the first of three records gives, and whether it is damage, once the rows have been changed.
fn read_after(restarts: bool, change: impl Fn(&mut BTreeMap<Row, Bytes>)) -> (Option<Record>, bool) {
    let mut case = Case::new(false, 128);
    (1..=3).for_each(|number| case.write(Id(number), Some(10)));
    change(&mut case.store.shelf().rows);
    if restarts {
        case.disk =
            Disk::open(Box::new(case.store.clone()), &Config::new((*test_peer(1, "a")).clone(), 3, 1));
    }
    (case.disk.cell(Id(1)).unwrap().record, case.disk.fault().is_some())
}

#[test]
fn a_row_with_no_sum_that_is_changed_swapped_or_removed_is_damage_in_its_run_and_the_next() {
    let row = |number| Row { table: Table::Records, id: Id(number) };
    for restarts in [false, true] {
        assert!(matches!(read_after(restarts, |_| ()), (Some(_), false)));
        let flip = |rows: &mut BTreeMap<Row, Bytes>| {
            let mut stored: Stored = rows::decode(&rows[&row(1)]).unwrap();
            stored.record.value = vec![2; 10].into();
            rows.insert(row(1), codec::encode(&stored).into());
        };
        assert!(read_after(restarts, flip).1);
        assert!(read_after(restarts, |rows| _ = rows.insert(row(1), rows[&row(2)].clone())).1);
        assert!(read_after(restarts, |rows| _ = rows.remove(&row(1))).1);
    }
}

#[test]
fn a_listing_that_passes_a_row_which_has_gone_finds_damage() {
    let mut case = Case::new(false, 128);
    (1..=3).for_each(|number| case.write(Id(number), Some(10)));
    case.store.shelf().rows.remove(&Row { table: Table::Records, id: Id(2) });
    case.disk.records_up_to(Span::ALL, 1, usize::MAX);
    assert_eq!(case.disk.fault(), None);
    case.disk.records_up_to(Span::ALL, 2, usize::MAX);
    assert!(matches!(case.disk.fault(), Some(StoreError::Damaged(_))));
}

#[test]
fn a_row_whose_stamp_is_above_its_slots_promise_is_damage() {
    let is_damage = |round| {
        let mut case = Case::new(false, 128);
        let held = Holding::new(Roster::new(RosterInfo::first(vec![test_peer(1, "a")])), false);
        let stamp = Stamp { ballot: Ballot { round, ..held.promised }, seq: 1 };
        let record = Record::new("k".into(), "v".into(), Version { boot: Boot(1), serial: 1 });
        case.disk.replace_record(Id(1), None, Some((stamp, record)));
        case.disk.slots.set(Span::ALL, Slot::Held(held));
        case.store.sync(&mut case.disk);
        let config = Config { requires_0_5: true, ..Config::new((*test_peer(1, "a")).clone(), 3, 1) };
        let mut disk = Disk::open(Box::new(case.store.clone()), &config);
        disk.cell(Id(1));
        disk.fault().is_some()
    };
    assert_eq!([0, 1].map(is_damage), [false, true]);
}
