//! Members that have missed scattered writes, on home lines.

use rayon::prelude::*;
use ringkeep_core::{Fitness, Id, Kind, RangeStatus, Tuning};
use ringkeep_sim::{Checked, Cut, Latency, MS, Micros, Noise, Ring, SECOND, Settings, Stream, is};

const NODES: usize = 9;
const KEYS: usize = 100_000;
const BATCH: usize = 1_000;
/// Each of six members misses a third of these, or 1% of the range.
const SCATTERED_PUTS: u64 = 3_000;

fn on_seeds(seeds: u64, story: impl Fn(u64) -> Checked + Sync) -> Checked {
    (0..seeds).into_par_iter().try_for_each(&story)
}

/// Machine 0 owns nearly every key, and the next six hold them too.
fn one_range(seed: u64, keys: usize) -> Checked<Ring> {
    let (latency, tuning) = (Latency::Flat(150 * MS), Tuning::default());
    let settings = Settings { replicas: 7, table_capacity: 100, cold_reads: true, ..Settings::default() };
    let mut ring = Ring::new(seed, Settings { latency, tuning, ..settings });
    for m in 0..NODES {
        ring.join_at(Id(u128::MAX - (((NODES - 1 - m) as u128) << 112)), m);
    }
    ring.settle()?;
    ring.pad_values_to(50);
    for first in (0..keys).step_by(BATCH) {
        let tags: Vec<u64> =
            (first..first + BATCH).map(|n| ring.begin_write(0, &format!("k{n}"), true)).collect();
        assert!(ring.wait_for(&tags)?.iter().all(Result::is_ok));
    }
    (0..NODES).for_each(|m| ring.world.set_uplink(m, 10.0));
    ring.world.noise.loss = 0.005;
    ring.run_for(20 * SECOND)?;
    Ok(ring)
}

/// Half of them are of new keys.
fn puts(entries: &[usize], per_second: u64) -> Stream {
    let keys: Vec<String> = (0..2 * KEYS).step_by(10).map(|n| format!("k{n}")).collect();
    Stream::of_puts(entries, &keys, SECOND / per_second)
}

fn range_at(ring: &mut Ring, m: usize) -> RangeStatus {
    ring.range_at(m, "k0").unwrap()
}

fn are_alike(ring: &mut Ring, members: &[usize]) -> bool {
    members.iter().all(|&m| range_at(ring, m).digest == range_at(ring, members[0]).digest)
}

fn upkeep_bytes(ring: &mut Ring) -> u64 {
    let statuses = ring.world.machines.iter_mut().filter_map(|machine| machine.status());
    statuses.flat_map(|it| [Kind::Ballot, Kind::Copy].map(|kind| it.spending.sent[kind as usize])).sum()
}

/// No sweep tells the members of what they miss.
fn scatter_misses(ring: &mut Ring) -> Checked {
    for m in 1..7 {
        ring.world.snare([m], is!(Member(Accept(it)) if (it.id.0 % 6 + m as u128) % 6 < 2));
    }
    ring.world.snare(1..7, is!(Member(Sweep(it)) if it.order.span.first == Id::MIN));
    ring.stream(&puts(&[0], 100), SCATTERED_PUTS * SECOND / 100)?;
    ring.run_for(4 * SECOND)?;
    ring.world.lift_snares();
    Ok(())
}

/// Puts go on until something holds, which it must within 30 s. Returns the longest wait.
fn write_until(ring: &mut Ring, entries: &[usize], holds: impl Fn(&mut Ring) -> bool) -> Checked<Micros> {
    let (stream, give_up, mut tags) = (puts(entries, 40), ring.world.now + 30 * SECOND, Vec::new());
    while !holds(ring) {
        assert!(ring.world.now < give_up, "the repair has stalled");
        tags.extend(ring.stream(&stream, SECOND / 2)?);
        ring.run_for(SECOND / 2)?;
    }
    Ok(ring.waits(&tags)?.longest())
}

/// Returns the longest wait of a put.
fn replace(ring: &mut Ring, victim: usize) -> Checked<Micros> {
    let (dead, rest) = (ring.world.machines[victim].id(), Vec::from_iter((0..7).filter(|m| *m != victim)));
    ring.world.destroy(victim);
    write_until(ring, &rest, |ring| {
        range_at(ring, 1).members.iter().all(|it| it.id() != dead) && are_alike(ring, &rest)
    })
}

#[test]
fn a_full_range_is_mended_for_what_its_members_lack_and_a_dead_one_is_replaced_meanwhile() -> Checked {
    on_seeds(3, |seed| {
        let mut ring = one_range(seed, KEYS)?;
        scatter_misses(&mut ring)?;
        let (before, members) = (upkeep_bytes(&mut ring), Vec::from_iter(0..7));
        assert!(write_until(&mut ring, &members, |ring| are_alike(ring, &members))? < SECOND);
        let each = (upkeep_bytes(&mut ring) - before) / (2 * SCATTERED_PUTS);
        assert!(each < 1_000, "{each} bytes for each missing copy");
        scatter_misses(&mut ring)?;
        assert!(replace(&mut ring, 3)? < 2 * SECOND);
        ring.finish_quietly()
    })
}

#[test]
fn a_full_range_comes_into_step_after_short_cuts_in_turn_and_after_its_orderers_death() -> Checked {
    on_seeds(3, |seed| {
        let mut ring = one_range(seed, KEYS)?;
        let (stream, members, mut tags) = (puts(&[7, 8], 100), Vec::from_iter(0..7), Vec::new());
        for m in 0..7 {
            ring.world.cuts = vec![Cut::Apart(vec![m])];
            tags.extend(ring.stream(&stream, 4 * SECOND)?);
            ring.world.cuts.clear();
            tags.extend(ring.stream(&stream, SECOND)?);
        }
        write_until(&mut ring, &members, |ring| are_alike(ring, &members) && range_at(ring, 0).settled)?;
        // What was on its way to an orderer as that was cut off may end unknown.
        assert!(ring.waits(&tags)?.percentile(95) < 2 * SECOND);
        scatter_misses(&mut ring)?;
        replace(&mut ring, 0)?;
        ring.finish_quietly()
    })
}

#[test]
fn a_short_cut_does_not_pass_for_a_slow_line() -> Checked {
    on_seeds(8, |seed| {
        let (mut ring, stream) = (one_range(seed, 0)?, puts(&[0], 100));
        ring.stream(&stream, 5 * SECOND)?;
        ring.world.cuts = vec![Cut::Apart(vec![0])];
        ring.stream(&stream, 4 * SECOND)?;
        ring.world.cuts.clear();
        assert!(ring.world.machines[0].status().unwrap().spending.rate >= 500_000);
        ring.stream(&stream, 5 * SECOND)?;
        assert_eq!(ring.world.machines[0].status().unwrap().me.fitness(), Fitness::Good);
        ring.finish_quietly()
    })
}

/// With buckets of four, these ranges have as many levels as full ones.
#[test]
fn repairs_that_orderers_and_rosters_change_under_leave_every_answer_right() -> Checked {
    on_seeds(24, |seed| {
        let replicas = [3, 5, 7][seed as usize % 3];
        let mut ring =
            Ring::formed(seed, Settings { replicas, cold_reads: true, ..Settings::default() }, 0..7)?;
        ring.fill(700)?;
        ring.start_clients(700);
        ring.world.noise =
            Noise { loss: 0.02, duplication: 0.1, reordering: 0.2, long_delay: 0.02, deaf_pairs: 0.0 };
        for round in 0..8 {
            let [deaf, victim] = [(); 2].map(|()| ring.world.rng.usize(..7));
            ring.world.screen([deaf], is!(Member(Accept(_) | Sweep(_))));
            ring.run_for(4 * SECOND)?;
            let late = ring.world.lift_snares();
            if round % 3 == 0 {
                ring.join();
            }
            let wait = ring.world.rng.u64(..2 * SECOND);
            ring.run_for(wait)?;
            ring.world.crash(victim);
            ring.run_for(wait)?;
            ring.world.start(victim);
            ring.world.deliver(late.into_iter().step_by(3).collect());
        }
        ring.finish()
    })
}

#[test]
fn a_sweep_that_overtook_a_write_ends_at_once_under_any_upload_cap() -> Checked {
    let mut ring = Ring::formed(0, Settings { copy_rate: Some(5), ..Settings::default() }, 0..3)?;
    let keys = Vec::from_iter(ring.keys_of(1).take(20));
    keys.iter().try_for_each(|key| ring.put(1, key).map(drop))?;
    ring.world.screen([2], is!(Member(Accept(_))));
    ring.world.snare([2], is!(Member(Survey { .. })));
    assert!(ring.put(1, &keys[0])?.is_ok());
    let late = ring.await_snared(2)?;
    ring.world.deliver(late);
    ring.world.screen([2], is!(Member(Sweep(_))));
    ring.run_for(200 * MS)?;
    let sweeps = ring.world.lift_snares();
    assert!(!sweeps.is_empty());
    ring.world.deliver(sweeps);
    ring.finish()
}
