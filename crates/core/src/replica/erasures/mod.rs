//! Carries out orders to erase deleted keys.
//!
//! An order removes only what counts for nothing: no vote, get or sweep reads it. A record that counts is replaced by
//! its range as ever, and the order waits for that. So a false or late order can make no answer wrong.
//!
//! Such a row may still be a last copy, so only an order that an operator is waiting for removes it. One that was saved
//! or passed on may be older than the row, or altered. It only rids memory and the files of values that are replaced.

mod orders;
mod telling;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use self::orders::Orders;
use self::telling::Asking;
use super::disk::{Barrier, Disk, Search};
use crate::context::Context;
use crate::types::{
    Erased, Erasure, ErasureState, Id, Mark, PastErasure, Table, Time, Wipe, Wiped, ms, secs,
};

const JOBS_MAX: usize = 16;
/// For a member that has missed the deletion to be swept.
const CATCH_UP_MAX: Duration = secs(30);
const LOOK_GAP: Duration = ms(100);
/// How long an outcome is kept for an asker that has missed it.
const OUTCOME_LIFE: Duration = secs(120);
/// So that an order which is still going round comes first, and is told what was found.
const REPLAY_WAIT: Duration = secs(3);
/// Of the missed orders that are sent together, or carried out together.
const REPLAYED_IDS_MAX: usize = 1024;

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
    /// The kept orders that it carries out, until they have been told of its end.
    pays: Vec<u64>,
    began: Mark,
    is_replay: bool,
}

#[derive(Default)]
pub(crate) struct Erasures {
    jobs: Vec<Job>,
    orders: Orders,
    asking: Asking,
    replay_at: Time,
    /// For the driver.
    pub wipes: VecDeque<Wipe>,
    /// For the caches of other roles, and what is on its way to them: as an order comes, and once its records have gone.
    pub forgotten: VecDeque<Arc<[Id]>>,
}

/// The first orders, and no more than have so many IDs between them.
fn first_of<'a>(
    orders: impl IntoIterator<Item = &'a PastErasure>,
    mut room: usize,
) -> impl Iterator<Item = &'a PastErasure> {
    orders
        .into_iter()
        .take_while(move |order| room.checked_sub(order.ids.len()).map(|left| room = left).is_some())
}

impl Erasures {
    pub fn load(disk: &mut Disk) -> Erasures {
        let orders = Orders::load(disk);
        Erasures { forgotten: orders.ids().collect(), orders, ..Erasures::default() }
    }

    /// Takes the order on if it is new, and there is room.
    pub fn handle(&mut self, cx: &mut Context, disk: &mut Disk, erasure: Erasure) -> ErasureState {
        let Erasure { number, ids, is_of_memory } = erasure;
        let order = (number, is_of_memory);
        if self.jobs.iter().all(|job| job.order != order) && self.make_room() {
            if !is_of_memory {
                self.orders.add(disk, PastErasure { number, at: cx.mark(), ids: ids.clone() }, cx.mark());
            }
            self.begin(cx, order, ids, if is_of_memory { Vec::new() } else { vec![number] }, false);
            self.pursue(cx, disk);
        }
        match self.jobs.iter().find(|job| job.order == order) {
            Some(Job { stage: Stage::Ended(_), erased, .. }) => ErasureState::Ended(*erased),
            _ => ErasureState::Working,
        }
    }

    fn make_room(&mut self) -> bool {
        let spent = self.jobs.iter().position(Job::is_spent);
        spent.filter(|_| self.jobs.len() >= JOBS_MAX).map(|at| self.jobs.remove(at));
        self.jobs.len() < JOBS_MAX
    }

    fn begin(&mut self, cx: &Context, order: (u64, bool), mut ids: Vec<Id>, pays: Vec<u64>, is_replay: bool) {
        ids.sort_unstable();
        ids.dedup();
        let patience = if order.1 { Duration::ZERO } else { CATCH_UP_MAX };
        let (stage, ids) = (Stage::Records(ids.clone(), cx.now + patience), Arc::from(ids));
        self.forgotten.push_back(Arc::clone(&ids));
        self.jobs.push(Job {
            order,
            ids,
            stage,
            erased: Erased::default(),
            pays,
            began: cx.mark(),
            is_replay,
        });
    }

    /// Takes up the orders that this node has missed, or has yet to finish, while it has no other.
    fn replay(&mut self, cx: &mut Context, disk: &mut Disk) {
        if cx.now < self.replay_at || !self.jobs.iter().all(Job::is_spent) {
            return;
        }
        self.replay_at = cx.now + secs(1);
        self.orders.tidy(disk, cx.mark());
        let owed = Vec::from_iter(first_of(self.orders.owed(disk), REPLAYED_IDS_MAX).cloned());
        if !owed.is_empty() && self.make_room() {
            let (order, pays) = ((cx.rng.u64(..), false), owed.iter().map(|it| it.number).collect());
            self.begin(cx, order, owed.into_iter().flat_map(|it| it.ids).collect(), pays, true);
        }
    }

    pub fn pursue(&mut self, cx: &mut Context, disk: &mut Disk) {
        for job in self.jobs.iter_mut().filter(|job| matches!(job.stage, Stage::Ended(_))) {
            let (was_behind, began) = (job.erased.is_behind, job.began);
            job.pays.drain(..).for_each(|number| self.orders.note_done(disk, number, was_behind, began));
        }
        self.jobs.retain(|job| !matches!(job.stage, Stage::Ended(at) if cx.now - at > OUTCOME_LIFE));
        self.replay(cx, disk);
        for job in &mut self.jobs {
            if job.look_at_records(cx, disk) {
                self.forgotten.push_back(Arc::clone(&job.ids));
            }
            job.search(cx, disk);
            if let Stage::Syncing(barrier) = job.stage {
                if disk.is_synced(barrier) {
                    job.stage = Stage::Wiping;
                    self.wipes.push_back(Wipe {
                        number: job.order.0,
                        ids: Arc::clone(&job.ids),
                        spares_damaged_stores: job.is_replay,
                    });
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
    fn is_spent(&self) -> bool {
        matches!(self.stage, Stage::Ended(_)) && self.pays.is_empty()
    }

    /// Returns whether that stage has just ended.
    fn look_at_records(&mut self, cx: &mut Context, disk: &mut Disk) -> bool {
        let Stage::Records(left, until) = &mut self.stage else { return false };
        let mut is_cold = false;
        left.retain(|id| {
            let found = disk.erase_spare(*id, self.is_replay);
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
            _ if self.is_replay => Stage::Syncing(disk.full_barrier()),
            (_, false) => Stage::Apart(Table::WITH_VALUES_APART.map(|it| disk.begin_search(it)).into()),
        };
        true
    }

    fn search(&mut self, cx: &mut Context, disk: &mut Disk) {
        let Stage::Apart(searches) = &mut self.stage else { return };
        while let Some(search) = searches.last_mut() {
            let is_doomed = |table, id| {
                let is_doomed = self.ids.binary_search(&id).is_ok();
                self.erased.set_aside += u32::from(is_doomed && table != Table::Notes);
                is_doomed
            };
            if disk.erase_apart(search, is_doomed).is_none() {
                return;
            } else if searches.pop_if(|search| search.is_over()).is_none() {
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

    fn synced_rows(disk: &mut Disk) -> BTreeMap<Row, Bytes> {
        let batch = disk.take_batch().unwrap();
        disk.note_synced();
        batch.iter().filter_map(|(row, value)| Some((*row, value.clone()?))).collect()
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
        let rows = synced_rows(env.disk);
        erasures.pursue(env.cx, env.disk);
        erasures
            .wipes
            .pop_front()
            .inspect(|wipe| erasures.handle_wiped(env.cx.now, wipe.number, Wiped::default()));
        (erasures.handle(env.cx, env.disk, order(1)), rows)
    }

    fn copies(rows: &BTreeMap<Row, Bytes>, key: &str) -> usize {
        let value = record(key, 0).1.value;
        rows.values().filter(|row| row.windows(value.len()).any(|it| value == it)).count()
    }

    /// Each key has five rows that count for nothing.
    fn bench_with_spare_rows() -> Bench {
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
        bench
    }

    #[test]
    fn an_order_that_was_saved_or_passed_on_removes_no_row() {
        let (mut bench, mut erasures) = (bench_with_spare_rows(), Erasures::default());
        let env = bench.env();
        let missed = PastErasure { number: 1, at: env.cx.mark(), ids: order(1).ids };
        assert!(erasures.orders.add(env.disk, missed, env.cx.mark()));
        for _ in 0..50 {
            env.cx.now = env.cx.now + LOOK_GAP;
            erasures.pursue(env.cx, env.disk);
        }
        let rows = synced_rows(env.disk);
        erasures.pursue(env.cx, env.disk);
        assert_eq!(DOOMED.map(|key| copies(&rows, key)), [5, 5]);
        assert_eq!(Vec::from_iter(erasures.wipes.iter().map(|it| it.spares_damaged_stores)), [true]);
    }

    #[test]
    fn every_row_of_the_keys_that_counts_for_nothing_goes_and_no_other() {
        let mut bench = bench_with_spare_rows();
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
