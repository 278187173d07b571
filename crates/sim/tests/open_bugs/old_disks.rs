//! Disks that are emptied, damaged or put back.

use ringkeep_core::{Id, Response};
use ringkeep_sim::{Checked, Cut, Disk, MS, Micros, Ring, Rows, SECOND, Settings, is};

use crate::assert_behaves;

/// Whether a pair serves a minute after one disk was swapped for what `swap` makes of it and of its backup.
fn pair_serves_after(seed: u64, swap: fn(&Disk, Rows) -> Rows) -> Checked<bool> {
    let mut ring = Ring::formed(seed, Settings { replicas: 2, ..Settings::default() }, 0..2)?;
    let backup = ring.world.machines[1].disk.copy();
    ring.fill(20)?;
    ring.run_for(20 * SECOND)?;
    let rows = swap(&ring.world.machines[1].disk, backup);
    ring.world.replace_disk(1, rows);
    ring.world.start(1);
    ring.world.offer_seed(1, 0);
    ring.run_for(60 * SECOND)?;
    Ok(ring.get(0, "k0")?.is_ok())
}

#[test]
#[should_panic(expected = "the pair has stopped")]
fn known_issue_with_two_copies_one_lost_disk_stops_its_ranges() {
    assert_behaves("the pair has stopped", |seed| {
        let emptied = pair_serves_after(seed, |_, _| Rows::new())?;
        let damaged = pair_serves_after(seed, |disk, _| disk.salvage())?;
        let old = pair_serves_after(seed, |_, backup| backup)?;
        Ok(emptied && damaged && old)
    });
}

/// Machine 1 is restored, `wait` after a newcomer was restored from the middle of its copy. Those two and machine 2, which was down
/// throughout, are all of a roster that ended before the key was deleted.
fn stays_deleted(seed: u64, wait: Micros) -> Checked<bool> {
    let mut ring = Ring::formed(seed, Settings::default(), 0..3)?;
    ring.fill(20)?;
    let places: Vec<Id> = (0..20).map(|n| Id(ring.world.machines[1].id().0 + n)).collect();
    let early = ring.join_at(places[15], 3);
    ring.world.snare([0, 1, 2], is!(Transfer(_)));
    ring.run_for(2 * SECOND)?;
    let mid_copy = ring.world.machines[early].disk.copy();
    ring.world.lift_snares();
    ring.settle()?;
    let key = ring.keys_of(1).next().unwrap();
    assert!(ring.put(1, &key)?.is_ok());
    ring.run_for(100 * MS)?;
    ring.world.crash(2);
    let backup = ring.world.machines[1].disk.copy();
    ring.run_for(40 * SECOND)?;
    // Two generations of newcomers, so that no live node has ever shared a roster with the first members.
    let mut newcomers = Vec::new();
    for (n, gone) in [None, None, None, Some(early), Some(1), Some(0)].into_iter().enumerate() {
        gone.into_iter().for_each(|m| ring.world.crash(m));
        ring.run_for(20 * SECOND)?;
        newcomers.push(ring.join_at(places[1 + n], 10 + n));
        ring.run_for(20 * SECOND)?;
    }
    for (n, gone) in newcomers.into_iter().enumerate() {
        ring.join_at(places[7 + n], 20 + n);
        ring.run_for(20 * SECOND)?;
        ring.world.destroy(gone);
        ring.run_for(20 * SECOND)?;
    }
    let entry = *ring.running().last().unwrap();
    assert!(ring.delete(entry, &key)?.is_ok());
    ring.world.replace_disk(early, mid_copy);
    ring.world.start(early);
    ring.world.offer_seed(early, entry);
    ring.run_for(wait)?;
    ring.world.replace_disk(1, backup);
    ring.world.cuts = vec![Cut::Apart(vec![1, 2, early])];
    (1..3).for_each(|m| ring.world.start(m));
    ring.run_for(5 * SECOND)?;
    Ok(!matches!(ring.get(2, &key)?, Ok(Response::Value(Some(_)))))
}

#[test]
fn a_backup_from_the_middle_of_a_copy_revives_no_roster_after_ten_minutes() {
    assert_behaves("a deleted key is back", |seed| stays_deleted(seed, 660 * SECOND));
}

#[test]
#[should_panic(expected = "a deleted key is back")]
fn known_issue_a_backup_from_the_middle_of_a_copy_counts_as_old_for_ten_minutes() {
    assert_behaves("a deleted key is back", |seed| stays_deleted(seed, 60 * SECOND));
}
