//! Across an internet, a central member orders each range's writes.

use rayon::prelude::*;
use ringkeep_sim::{Checked, Latency, MS, Micros, Ring, SECOND, Settings, Stream};

const NODES: usize = 24;

fn ring(seed: u64, settings: Settings) -> Checked<Ring> {
    let mut ring = Ring::formed(seed, Settings { replicas: 7, latency: Latency::Wan, ..settings }, 0..NODES)?;
    // Positions are learned meanwhile.
    ring.run_for(120 * SECOND)?;
    ring.settle()?;
    Ok(ring)
}

/// The machines whose own range another orders.
fn relieved(ring: &mut Ring) -> Vec<usize> {
    let is_relieved = |m: &usize| {
        let key = ring.keys_of(*m).next().unwrap();
        !ring.range_at(*m, &key).unwrap().owning
    };
    (0..NODES).filter(is_relieved).collect()
}

fn mean_wait(ring: &mut Ring, time: Micros) -> Checked<Micros> {
    let keys = Vec::from_iter((0..500).map(|n| format!("k{n}")));
    let tags = ring.stream(&Stream::of_puts(&Vec::from_iter(0..NODES), &keys, 20 * MS), time)?;
    Ok(ring.waits(&tags)?.0.iter().sum::<Micros>() / tags.len() as Micros)
}

#[test]
fn a_live_ring_passes_to_central_orderers_fails_no_write_and_then_rests() -> Checked {
    // One ring's gain depends on where its nodes happen to be.
    let waits = (1..=6).into_par_iter().map(waits_before_and_after).collect::<Checked<Vec<_>>>()?;
    let [before, after] = [0, 1].map(|which| waits.iter().map(|it| it[which]).sum::<Micros>());
    assert!(after < before * 95 / 100, "{waits:?}");
    assert!(waits.iter().filter(|[before, after]| *after < before * 95 / 100).count() >= 4, "{waits:?}");
    Ok(())
}

fn waits_before_and_after(seed: u64) -> Checked<[Micros; 2]> {
    let mut ring = Ring::formed(
        seed,
        Settings { replicas: 7, latency: Latency::Wan, table_capacity: 100, ..Settings::default() },
        0..NODES,
    )?;
    // Positions are yet to be learned.
    ring.forbid_failures(true);
    let before = mean_wait(&mut ring, 20 * SECOND)?;
    assert_eq!(relieved(&mut ring), [0; 0]);
    mean_wait(&mut ring, 160 * SECOND)?;
    ring.settle()?;
    let earlier = ring.world.totals().claims;
    let after = mean_wait(&mut ring, 20 * SECOND)?;
    assert_ne!(relieved(&mut ring), [0; 0]);
    // A node may yet revise its position.
    assert!(ring.world.totals().claims - earlier < NODES as u64 / 2);
    ring.finish().map(|()| [before, after])
}

/// Without tables, an orderer has only its range's successor to tell it.
#[test]
fn a_central_orderer_follows_joins_and_deaths_beside_its_range() -> Checked {
    let mut ring = ring(2, Settings { table_capacity: 0, ..Settings::default() })?;
    let owners = relieved(&mut ring);
    let (split, dead) = (owners[0], owners[owners.len() - 1]);
    let mut id = ring.world.machines[split].id();
    id.0 -= u128::MAX / 100;
    ring.start_clients(20);
    ring.join_at(id, NODES);
    ring.settle()?;
    ring.world.destroy(dead);
    ring.finish()
}
