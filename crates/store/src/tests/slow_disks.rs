//! A disk whose syncs are so slow that the witness is synced beside the journal.

use std::sync::Arc;

use parking_lot::{Condvar, Mutex};

use super::*;

#[test]
fn a_commit_waits_for_one_sync_once_the_disk_has_been_slow() {
    let (disk, slow_sync) = (new_disk(), Duration::from_millis(5));
    let mut store = open(Box::new(disk.clone()), None, Limits { slow_sync, ..SMALL }).unwrap();
    disk.state().on_sync = Some(Arc::new(move || std::thread::sleep(slow_sync)));
    commit(&mut store, &[(key(1), None)].into()).unwrap();
    let (begun, change) = (Mutex::new(0), Condvar::new());
    disk.state().on_sync = Some(Arc::new(move || {
        let mut begun = begun.lock();
        *begun += 1;
        change.notify_all();
        change.wait_while_for(&mut begun, |begun| *begun < 2, Duration::from_secs(20));
        assert_eq!(*begun, 2, "the syncs came one after the other");
    }));
    commit(&mut store, &[(key(2), None)].into()).unwrap();
}

#[test]
fn a_spoiled_last_batch_comes_back_from_the_witness() {
    for seed in 0..40 {
        let disk = new_disk();
        disk.state().is_slow = true;
        let mut disk = damage::spoil_the_last_batch(disk, seed);
        for _ in 0..2 {
            let rows = scan(&reopen(&disk).unwrap().reader, ALL).unwrap();
            assert_eq!(rows.len() as u64, seed % 4 + 1, "seed {seed}");
            disk = disk.after_power_cut(&mut Rng::with_seed(seed));
        }
    }
}

#[test]
fn a_journal_that_has_lost_more_than_the_copy_is_damaged() {
    let disk = new_disk();
    disk.state().is_slow = true;
    let disk = damage::spoil_the_last_batch(disk, 3);
    let newest = disk.list().unwrap().into_iter().rfind(|name| name.ends_with(".jnl")).unwrap();
    disk.state().file(&newest).cached.truncate(3 * journal::PAGE);
    assert!(matches!(reopen(&disk), Err(Error::Damaged(_))));
}
