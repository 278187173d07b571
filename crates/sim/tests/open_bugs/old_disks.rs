//! Disks that are emptied, damaged or put back.

use ringkeep_sim::{Checked, Disk, Ring, Rows, SECOND, Settings};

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
