//! Carries out orders to erase deleted keys.
//!
//! An order removes only what counts for nothing: no vote, get or sweep reads it. A record that counts is replaced by
//! its range as ever, and the order waits for that. So a false or late order can make no answer wrong.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use super::disk::{Barrier, Disk, Search};
use crate::context::Context;
use crate::types::{Erased, Erasure, ErasureState, Id, Table, Time, Wipe, Wiped, ms, secs};

const JOBS_MAX: usize = 16;
/// For a member that has missed the deletion to be swept.
const CATCH_UP_MAX: Duration = secs(30);
const LOOK_GAP: Duration = ms(100);
/// How long an outcome is kept for an asker that has missed it.
const OUTCOME_LIFE: Duration = secs(120);

enum Stage {
    /// The keys that may still have a record, and until when they are waited for.
    Records(Vec<Id>, Time),
    /// The searches that are left, last first.
    Apart(Vec<Search>),
    Syncing(Barrier),
    Wiping,
    Ended(Time),
}

struct Job {
    order: (u64, bool),
    /// In order.
    ids: Arc<[Id]>,
    stage: Stage,
    erased: Erased,
}

#[derive(Default)]
pub(crate) struct Erasures {
    jobs: Vec<Job>,
    /// For the driver.
    pub wipes: VecDeque<Wipe>,
    /// For the caches of other roles, and what is on its way to them: as an order comes, and once its records have gone.
    pub forgotten: VecDeque<Arc<[Id]>>,
}

impl Erasures {
    /// Takes the order on if it is new, and there is room.
    pub fn handle(&mut self, cx: &mut Context, disk: &mut Disk, erasure: Erasure) -> ErasureState {
        let Erasure { number, mut ids, is_of_memory } = erasure;
        let order = (number, is_of_memory);
        if self.jobs.iter().all(|job| job.order != order) {
            let spent = self.jobs.iter().position(|job| matches!(job.stage, Stage::Ended(_)));
            spent.filter(|_| self.jobs.len() >= JOBS_MAX).map(|at| self.jobs.remove(at));
            if self.jobs.len() < JOBS_MAX {
                ids.sort_unstable();
                let patience = if is_of_memory { Duration::ZERO } else { CATCH_UP_MAX };
                let stage = Stage::Records(ids.clone(), cx.now + patience);
                let ids = Arc::from(ids);
                self.forgotten.push_back(Arc::clone(&ids));
                self.jobs.push(Job { order, ids, stage, erased: Erased::default() });
                self.pursue(cx, disk);
            }
        }
        match self.jobs.iter().find(|job| job.order == order) {
            Some(Job { stage: Stage::Ended(_), erased, .. }) => ErasureState::Ended(*erased),
            _ => ErasureState::Working,
        }
    }

    pub fn pursue(&mut self, cx: &mut Context, disk: &mut Disk) {
        self.jobs.retain(|job| !matches!(job.stage, Stage::Ended(at) if cx.now - at > OUTCOME_LIFE));
        for job in &mut self.jobs {
            if job.look_at_records(cx, disk) {
                self.forgotten.push_back(Arc::clone(&job.ids));
            }
            job.search(cx, disk);
            if let Stage::Syncing(barrier) = job.stage {
                if disk.is_synced(barrier) {
                    job.stage = Stage::Wiping;
                    self.wipes.push_back(Wipe { number: job.order.0, ids: Arc::clone(&job.ids) });
                } else {
                    cx.wake_after(LOOK_GAP);
                }
            }
        }
    }

    pub fn handle_wiped(&mut self, now: Time, number: u64, wiped: Wiped) {
        for job in self.jobs.iter_mut().filter(|job| job.order == (number, false)) {
            (job.erased.in_damaged_stores, job.erased.has_nameless_bytes) =
                (wiped.rows, wiped.has_nameless_bytes);
            job.stage = Stage::Ended(now);
        }
    }
}

impl Job {
    /// Returns whether that stage has just ended.
    fn look_at_records(&mut self, cx: &mut Context, disk: &mut Disk) -> bool {
        let Stage::Records(left, until) = &mut self.stage else { return false };
        let mut is_cold = false;
        left.retain(|id| {
            let found = disk.erase_spare(*id);
            is_cold |= found.is_none();
            found.inspect(|(count, _)| self.erased.cached += count).is_none_or(|(_, is_left)| is_left)
        });
        if is_cold || !left.is_empty() && cx.now < *until {
            cx.wake_after(LOOK_GAP);
            return false;
        }
        self.erased.is_behind = !left.is_empty();
        self.stage = match self.order {
            // What has come since the files were wiped is in them now.
            (_, true) => {
                self.erased.is_behind |= self.erased.cached > 0;
                Stage::Ended(cx.now)
            }
            (_, false) => Stage::Apart(Table::WITH_VALUES_APART.map(|it| disk.begin_search(it)).into()),
        };
        true
    }

    fn search(&mut self, cx: &mut Context, disk: &mut Disk) {
        let Stage::Apart(searches) = &mut self.stage else { return };
        while let Some(search) = searches.last_mut() {
            let Some(count) = disk.erase_apart(search, &self.ids) else { return };
            self.erased.set_aside += count;
            if searches.pop_if(|search| search.is_over()).is_none() {
                cx.wake_after(Duration::ZERO);
                return;
            }
        }
        self.stage = Stage::Syncing(disk.full_barrier());
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use bytes::Bytes;

    use super::*;
    use crate::replica::env::Bench;
    use crate::rules::Slot;
    use crate::types::{Boot, Record, Row, Span, Stamp, Version};

    const DOOMED: [&str; 2] = ["key 7", "key 900"];

    fn record(key: &str, serial: u64) -> (Id, Record) {
        let (value, version) = (format!("value of {key};").into(), Version { boot: Boot(1), serial });
        (Id::of_key(key.as_bytes()), Record::new(key.to_owned().into(), value, version))
    }

    fn order(number: u64) -> Erasure {
        Erasure { number, ids: DOOMED.map(|key| record(key, 0).0).into(), is_of_memory: false }
    }

    /// Nothing is synced until the time is up, so one batch has all the rows.
    fn run(bench: &mut Bench, seconds: u64) -> (ErasureState, BTreeMap<Row, Bytes>) {
        let (mut erasures, env) = (Erasures::default(), bench.env());
        erasures.handle(env.cx, env.disk, order(1));
        for _ in 0..10 * seconds {
            env.cx.now = env.cx.now + LOOK_GAP;
            erasures.pursue(env.cx, env.disk);
        }
        assert_eq!(erasures.wipes.len(), 0, "files must not be wiped before the removals are in them");
        let batch = env.disk.take_batch().unwrap();
        env.disk.note_synced();
        erasures.pursue(env.cx, env.disk);
        erasures
            .wipes
            .pop_front()
            .inspect(|wipe| erasures.handle_wiped(env.cx.now, wipe.number, Wiped::default()));
        let rows = batch.iter().filter_map(|(row, value)| Some((*row, value.clone()?))).collect();
        (erasures.handle(env.cx, env.disk, order(1)), rows)
    }

    fn copies(rows: &BTreeMap<Row, Bytes>, key: &str) -> usize {
        let value = record(key, 0).1.value;
        rows.values().filter(|row| row.windows(value.len()).any(|it| value == it)).count()
    }

    #[test]
    fn every_row_of_the_keys_that_counts_for_nothing_goes_and_no_other() {
        let mut bench = Bench::new();
        let disk = bench.env().disk;
        disk.slots.set(Span::ALL, Slot::Fence(1));
        disk.has_sums = true;
        for key in (0..1200).map(|number| format!("key {number}")) {
            let (id, first) = record(&key, 1);
            disk.set_aside(id, Stamp::default(), first.clone());
            disk.set_aside(id, Stamp::default(), record(&key, 2).1);
            disk.put_cached(id, &first, None);
            let mended = Record { value: "other bytes".into(), ..first.clone() }.with_sum();
            let states = [None, Some(first.with_sum()), Some(mended), Some(record(&key, 3).1)];
            for pair in states.windows(2) {
                disk.replace_record(id, pair[0].as_ref(), pair[1].clone().map(|it| (Stamp::default(), it)));
            }
        }
        let (state, rows) = run(&mut bench, 5);
        assert_eq!(state, ErasureState::Ended(Erased { cached: 4, set_aside: 6, ..Erased::default() }));
        assert_eq!(["key 7", "key 900", "key 8", "key 1199"].map(|key| copies(&rows, key)), [0, 0, 5, 5]);
        assert!(bench.env().disk.has_set_aside && bench.env().disk.altered() == 1200);
    }

    #[test]
    fn a_node_whose_last_set_aside_record_goes_has_none() {
        let (mut bench, (id, record)) = (Bench::new(), record(DOOMED[0], 1));
        bench.env().disk.set_aside(id, Stamp::default(), record);
        run(&mut bench, 1);
        assert!(!bench.env().disk.has_set_aside);
    }

    #[test]
    fn a_record_that_may_count_is_waited_for_and_then_reported() {
        let is_behind = ErasureState::Ended(Erased { is_behind: true, ..Erased::default() });
        for (seconds, expected) in [(29, ErasureState::Working), (31, is_behind)] {
            let (mut bench, (id, record)) = (Bench::new(), record(DOOMED[0], 1));
            bench.env().disk.replace_record(id, None, Some((Stamp::salvaged(), record)));
            let (state, rows) = run(&mut bench, seconds);
            assert_eq!((state, copies(&rows, DOOMED[0])), (expected, 1));
        }
    }
}
