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
        !ring.range_at(*m, &key).unwrap().ordering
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

/// The network's share of the wait for a put, summed over all ranges and entry nodes. `orderer` picks from a range's members.
fn network_time(ring: &mut Ring, orderer: impl Fn(&mut Ring, &str, &[usize]) -> usize) -> Micros {
    let mut total = 0;
    for successor in 0..NODES {
        let key = ring.keys_of(successor).next().unwrap();
        let clockwise = (successor..NODES).chain(0..successor);
        let members = Vec::from_iter(clockwise.filter(|m| ring.range_at(*m, &key).is_some()));
        let (orderer, world) = (orderer(ring, &key, &members), &ring.world);
        let way = |from: usize, to: usize| {
            let [from, to] = [from, to].map(|m| world.machines[m].contact.addr);
            world.settings.one_way(&mut fastrand::Rng::with_seed(0), from, to)
        };
        for entry in 0..NODES {
            let mut receipts = Vec::from_iter(members.iter().map(|m| way(orderer, *m) + way(*m, entry)));
            receipts.sort();
            total += way(entry, orderer) + receipts[members.len() / 2];
        }
    }
    total
}

/// Were each range ordered by its successor, and as it is.
fn waits_before_and_after(seed: u64) -> Checked<[Micros; 2]> {
    let settings =
        Settings { replicas: 7, latency: Latency::Wan, table_capacity: 100, ..Settings::default() };
    let mut ring = Ring::formed(seed, settings, 0..NODES)?;
    ring.forbid_failures(true);
    // Positions are learned meanwhile.
    mean_wait(&mut ring, 120 * SECOND)?;
    ring.settle()?;
    let earlier = ring.world.totals().claims;
    let measured = mean_wait(&mut ring, 20 * SECOND)?;
    assert_ne!(relieved(&mut ring), [0; 0]);
    // A node may yet revise its position.
    assert!(ring.world.totals().claims - earlier < NODES as u64 / 2);
    let before = network_time(&mut ring, |_, _, members| members[0]);
    let after = network_time(&mut ring, |ring, key, members| {
        *members.iter().find(|m| ring.range_at(**m, key).unwrap().ordering).unwrap()
    });
    let reckoned = after / (NODES * NODES) as Micros;
    assert!(measured.abs_diff(reckoned) < reckoned / 8, "puts take {measured}, not {reckoned}");
    ring.finish().map(|()| [before, after])
}

/// Without tables, an orderer has only its range's successor to tell it.
#[test]
fn a_central_orderer_follows_joins_and_deaths_beside_its_range() -> Checked {
    let mut ring = ring(2, Settings { table_capacity: 0, ..Settings::default() })?;
    let orderers = relieved(&mut ring);
    let (split, dead) = (orderers[0], orderers[orderers.len() - 1]);
    let mut id = ring.world.machines[split].id();
    id.0 -= u128::MAX / 100;
    ring.start_clients(20);
    ring.join_at(id, NODES);
    ring.settle()?;
    ring.world.destroy(dead);
    ring.finish()
}
