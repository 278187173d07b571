//! Repairs that take longer than promise 8 allows.

use ringkeep_core::{Table, Tuning};
use ringkeep_sim::{Checked, MS, Micros, Ring, SECOND, Settings};

use super::assert_behaves;

/// How long it takes until every record has seven copies again, once two nodes of twelve are gone.
fn time_to_repair(seed: u64, tuning: Tuning) -> Checked<Micros> {
    const KEYS: usize = 2_400;
    let tuning = Tuning { outage_nodes_min: 2, ..tuning };
    let settings =
        Settings { replicas: 7, copy_rate: Some(200), table_capacity: 100, tuning, ..Settings::default() };
    let mut ring = Ring::formed(seed, settings, 0..12)?;
    ring.fill(KEYS)?;
    ring.run_for(60 * SECOND)?;
    [0, 6].into_iter().for_each(|m| ring.world.destroy(m));
    let (began, survivors) = (ring.world.now, ring.running());
    let held = |ring: &Ring, m: usize| ring.world.machines[m].disk.ids(Table::Records).len();
    while survivors.iter().map(|&m| held(&ring, m)).sum::<usize>() < 7 * KEYS {
        assert!(ring.world.now - began < 900 * SECOND);
        ring.run_for(2 * SECOND)?;
    }
    Ok(ring.world.now - began)
}

#[test]
#[should_panic(expected = "the repair is slow")]
fn known_issue_an_outage_is_repaired_at_an_eighth_of_the_upload_cap() {
    assert_behaves("the repair is slow", |seed| {
        let at_the_cap = time_to_repair(seed, Tuning { gentle_copy_slowdown: 1, ..Tuning::default() })?;
        Ok(time_to_repair(seed, Tuning::default())? <= at_the_cap + 30 * SECOND)
    });
}

/// A node that gets a processor every 2 s runs its timers ever more slowly.
#[test]
#[should_panic(expected = "the dead member is still seated")]
fn known_issue_starved_nodes_replace_a_dead_member_late() {
    assert_behaves("the dead member is still seated", |seed| {
        let starve = |ring: &mut Ring, seconds| {
            (0..seconds / 2).try_for_each(|_| {
                ring.running().into_iter().for_each(|m| ring.world.pause(m));
                ring.run_for(1_950 * MS)?;
                ring.running().into_iter().for_each(|m| ring.world.resume(m));
                ring.run_for(50 * MS)
            })
        };
        let mut ring = Ring::formed(seed, Settings::default(), 0..6)?;
        let (key, dead) = (ring.keys_of(1).next().unwrap(), ring.world.machines[2].id());
        starve(&mut ring, 60)?;
        ring.world.destroy(2);
        starve(&mut ring, 30)?;
        Ok(ring.range_at(1, &key).unwrap().members.iter().all(|member| member.id() != dead))
    });
}
