//! Stops the engine at each of its calls to the disk, and opens what is left.

use super::*;

const KEYS: u64 = 120;

/// What a store may hold: all that was acknowledged, with or without the batch that was under way.
#[derive(Clone, Default)]
struct Expected {
    rows: Rows,
    unsure: Changes,
}

impl Expected {
    /// What a store has shown once, it must keep.
    fn settle(&mut self, store: &Store) {
        let (found, unsure) = (scan(&store.reader, ALL).unwrap(), std::mem::take(&mut self.unsure));
        assert!(
            found == self.rows || found == changed(self.rows.clone(), &unsure),
            "rows were lost or mixed"
        );
        self.rows = found;
    }
}

/// Opens the store and works, until the disk fails.
fn work(disk: &Disk, seed: u64, batches: usize, expected: &mut Expected) -> Result<()> {
    let (mut store, mut random) = (reopen(disk)?, Rng::with_seed(seed));
    expected.settle(&store);
    for _ in 0..batches {
        expected.unsure = draw_changes(&mut random, KEYS);
        commit(&mut store, &expected.unsure)?;
        expected.rows = changed(std::mem::take(&mut expected.rows), &std::mem::take(&mut expected.unsure));
        store.keeper.flush_if_due()?;
        for _ in 0..random.usize(..4) {
            store.keeper.merge_if_due(random.bool())?;
        }
    }
    Ok(())
}

/// Whether the work was cut short. No failure may be taken for damage.
fn is_stopped(disk: &Disk, call: usize, seed: u64, batches: usize, expected: &mut Expected) -> bool {
    disk.state().fail_from = Some(call);
    let outcome = work(disk, seed, batches, expected);
    assert!(matches!(outcome, Ok(()) | Err(Error::Failed(_))), "call {call}: {outcome:?}");
    outcome.is_err()
}

#[test]
fn a_power_cut_at_any_call_keeps_every_synced_batch_whatever_it_does_to_unsynced_pages() {
    fastrand::seed(1);
    let mut random = Rng::with_seed(1);
    for call in 0.. {
        let (disk, mut expected) = (new_disk(), Expected::default());
        if !is_stopped(&disk, call, 1, 40, &mut expected) {
            return assert!(call > 500, "only {call} calls");
        }
        for _ in 0..6 {
            let store = reopen(&disk.after_power_cut(&mut random)).unwrap();
            expected.clone().settle(&store);
            assert_eq!(Scrub::default().step(&store.keeper, u64::MAX), Ok(true));
        }
    }
}

#[test]
fn kills_failed_syncs_and_power_cuts_in_a_row_and_during_recovery_lose_nothing() {
    fail_again_and_again(|_| ());
}

#[test]
fn a_store_that_writes_over_its_old_files_loses_nothing_either() {
    fail_again_and_again(|disk| disk.is_cramped = true);
}

#[test]
fn a_store_that_syncs_its_witness_beside_its_journal_loses_nothing_either() {
    fail_again_and_again(|disk| disk.is_slow = true);
}

fn fail_again_and_again(prepare: fn(&mut disk::State)) {
    for seed in 0..150 {
        fastrand::seed(seed);
        let (mut random, mut disk, mut expected) = (Rng::with_seed(seed), new_disk(), Expected::default());
        prepare(&mut disk.state());
        for _ in 0..25 {
            let call = if random.bool() { random.usize(..20) } else { random.usize(..120) };
            is_stopped(&disk, call, random.u64(..), 10, &mut expected);
            disk = if random.bool() { disk.after_kill() } else { disk.after_power_cut(&mut random) };
        }
        expected.settle(&reopen(&disk).unwrap());
    }
}

#[test]
fn whatever_a_crash_leaves_of_a_flush_or_a_merge_is_salvaged_rightly_with_no_manifest() {
    for seed in 0..60 {
        fastrand::seed(seed);
        let (mut random, mut disk, mut expected) = (Rng::with_seed(seed), new_disk(), Expected::default());
        disk.state().is_cramped = seed % 2 == 0;
        let mut ever_unsure = Vec::new();
        for _ in 0..25 {
            is_stopped(&disk, random.usize(..120), random.u64(..), 10, &mut expected);
            disk = if random.bool() { disk.after_kill() } else { disk.after_power_cut(&mut random) };
            ever_unsure.extend(expected.unsure.keys().copied());
            let damaged = disk.after_kill();
            damaged.remove("manifest").unwrap();
            // Salvage may take any part of a batch that was never synced.
            let is_sure = |(key, _): &(&Key, &Vec<u8>)| !ever_unsure.contains(*key);
            let salvaged = damage::salvaged(&damaged);
            assert!(salvaged.iter().filter(is_sure).eq(expected.rows.iter().filter(is_sure)), "seed {seed}");
        }
    }
}

#[test]
fn a_flushed_journal_that_outlives_a_later_one_brings_no_removed_row_back() {
    let disk = new_disk();
    let mut store = reopen(&disk).unwrap();
    commit(&mut store, &[(key(1), Some(vec![1]))].into()).unwrap();
    store.keeper.flush().unwrap();
    for number in [2, 3] {
        commit(&mut store, &[(key(number), Some(vec![1]))].into()).unwrap();
    }
    store = reopen(&disk).unwrap();
    commit(&mut store, &[(key(2), None)].into()).unwrap();
    store.keeper.flush().unwrap();
    for seed in 0..20 {
        let damaged = disk.after_power_cut(&mut Rng::with_seed(seed));
        damaged.remove("manifest").unwrap();
        assert!(!damage::salvaged(&damaged).contains_key(&key(2)), "seed {seed}");
    }
}
