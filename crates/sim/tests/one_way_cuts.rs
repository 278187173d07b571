//! Paths that are cut one way, or between some nodes only, while a quorum is still in reach.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use ringkeep_core::{Failure, Filter, Id, Request, Span, is_excused};
use ringkeep_sim::luck::{Measured, demand_no_worse};
use ringkeep_sim::{Checked, Cut, Latency, MS, Micros, Ring, SECOND, Settings, Stream, is};

const ENTRY: usize = 0;

#[test]
fn on_one_network_requests_with_no_quorum_leave_resends_for_those_with_one() -> Checked {
    let latency = Latency::Flat(200);
    let settings = Settings { replicas: 3, table_capacity: 100, latency, ..Settings::default() };
    let mut ring = Ring::formed(1, settings, 0..8)?;
    let key = ring.keys_of(1).next().unwrap();
    assert!(ring.put(ENTRY, &key)?.is_ok());
    let mut out_of_reach = ring.keys_of(5);
    ring.world.cuts.push(Cut::Mute(vec![0, 1, 2, 3]));
    for round in 0..100 {
        for lost_key in out_of_reach.by_ref().take(6) {
            ring.begin_get(ENTRY, &lost_key);
        }
        // Gets that meet no loss keep the timeouts short.
        for _ in 0..20 {
            ring.version(ENTRY, &key)?;
            ring.run_for(5 * MS)?;
        }
        // The first replies are lost, so this get must ask again.
        ring.world.cuts.push(Cut::Deaf(vec![ENTRY]));
        let (began, get) = (ring.world.now, ring.begin_get(ENTRY, &key));
        ring.run_for(2 * MS)?;
        ring.world.cuts.pop();
        assert!(ring.wait_for(&[get])?[0].is_ok(), "round {round}");
        assert!(ring.world.now - began < 200 * MS, "round {round} took {} µs", ring.world.now - began);
    }
    ring.world.cuts.clear();
    ring.finish()
}

/// Well within the Redis port's deadline, with room for a pipeline.
const WAIT_MAX: Micros = 2 * SECOND;

fn ring_of(seed: u64, latency: Latency, nodes: usize) -> Checked<Ring> {
    settled(seed, Settings { replicas: 7, table_capacity: 100, latency, ..Settings::default() }, nodes)
}

fn settled(seed: u64, settings: Settings, nodes: usize) -> Checked<Ring> {
    let latency = settings.latency;
    let mut ring = Ring::formed(seed, settings, 0..nodes)?;
    ring.run_for(40 * SECOND)?;
    ring.settle()?;
    ring.world.noise.loss = if latency == Latency::Wan { 0.005 } else { 0.0 };
    Ok(ring)
}

#[test]
fn writes_go_round_a_cut_between_their_entry_nodes_and_the_orderer() -> Checked {
    let cuts: [fn(usize, usize) -> Cut; 3] =
        [Cut::OneWay, |entry, orderer| Cut::OneWay(orderer, entry), Cut::Pair];
    for (seed, cut) in (0..6).zip(cuts.into_iter().cycle()) {
        let mut ring = ring_of(seed, [Latency::Wan, Latency::Flat(200)][seed as usize % 2], 20)?;
        let keys: Vec<String> = ring.keys_of(0).take(200).collect();
        let entries: Vec<usize> = (0..20).filter(|&m| ring.range_at(m, &keys[0]).is_none()).collect();
        let puts = Stream::of_puts(&entries, &keys, 40 * MS);
        ring.stream(&puts, 2 * SECOND)?;
        ring.world.cuts = entries.iter().map(|&entry| cut(entry, 0)).collect();
        let tags = ring.stream(&puts, 30 * SECOND)?;
        let waits = ring.waits(&tags)?;
        assert!(waits.longest() < WAIT_MAX, "seed {seed}: {} µs", waits.longest());
        ring.finish()?;
    }
    Ok(())
}

fn is_a_deaf_orderer_replaced_soon(seed: u64) -> Checked<bool> {
    let mut is_soon = true;
    for knowing in [&[][..], &[0, 3]] {
        let mut ring = ring_of(seed, Latency::Flat(200), 8)?;
        let keys: Vec<String> = ring.keys_of(4).take(20).collect();
        // An entry node that knows its clock sends it writes, and any other must first ask.
        for &entry in knowing {
            assert!(ring.put(entry, &keys[0])?.is_ok());
        }
        ring.world.cuts = vec![Cut::Deaf(vec![4])];
        // Its own client's write has no quorum, which starts a round of heartbeats that never ends.
        ring.begin_write(4, &keys[0], true);
        ring.run_for(SECOND)?;
        let tags = ring.stream(&Stream::of_puts(&[0, 3], &keys, 50 * MS), 3 * SECOND)?;
        is_soon &= ring.waits(&tags)?.longest() < WAIT_MAX;
        ring.finish()?;
    }
    Ok(is_soon)
}

#[test]
fn an_orderer_that_is_heard_and_hears_nobody_is_replaced_as_soon_as_a_dead_one() -> Checked {
    demand_no_worse(24, Measured { misses: 0, seeds: 1000 }, is_a_deaf_orderer_replaced_soon)
}

#[test]
fn half_of_a_ring_serves_the_ranges_that_it_has_a_quorum_of_though_the_rest_cannot_hear_it() -> Checked {
    for (seed, latency) in [(1, Latency::Flat(200)), (2, Latency::Wan), (3, Latency::Wan)] {
        let (mut ring, mute) = (ring_of(seed, latency, 8)?, [0, 1, 2, 3]);
        let keys: Vec<String> = (0..200).map(|n| format!("k{n}")).collect();
        let all = Stream { put_percent: 30, ..Stream::of_puts(&ring.running(), &keys, 10 * MS) };
        ring.stream(&all, 2 * SECOND)?;
        let (served, rest) = all.targets.into_iter().partition(|(entry, key)| {
            mute.iter().all(|&m| ring.range_at(m, key).is_some()) == mute.contains(entry)
        });
        let [served, rest] = [served, rest].map(|targets| Stream { targets, ..all });
        ring.world.cuts = vec![Cut::Mute(mute.into())];
        let mut tags = Vec::new();
        for _ in 0..400 {
            tags.extend(ring.stream(&served, 10 * MS)?);
            ring.stream(&rest, 10 * MS)?;
        }
        // In the first three seconds, a write to an orderer that has gone deaf may end in doubt.
        let longest = ring.waits(&tags[150..])?.longest();
        assert!(longest < WAIT_MAX, "seed {seed}: {longest} µs");
        ring.finish()?;
    }
    Ok(())
}

/// Three members of seven have just gone mute. One of the rest is slow, and goes on voting for later puts.
#[test]
fn a_bare_quorums_lost_vote_is_asked_for_again_between_the_copies_for_the_silent() -> Checked {
    let mut longest = Vec::new();
    for seed in 0..16 {
        let mut ring = ring_of(seed, Latency::Flat(40 * MS), 7)?;
        let keys = Vec::from_iter(ring.keys_of(ENTRY).take(1000));
        ring.world.machines[3].sync_extra = 150 * MS;
        let puts = Stream::of_puts(&[ENTRY], &keys, 20 * MS);
        ring.stream(&puts, SECOND)?;
        ring.world.cuts = vec![Cut::Mute(vec![4, 5, 6])];
        let mut tags = ring.stream(&puts, 500 * MS)?;
        let votes = AtomicUsize::new(0);
        ring.world.snare([ENTRY], move |message| {
            is!(Orderer(Accepted { vote, .. }) if vote.seat == 3)(message)
                && [0, 15, 30, 45].contains(&votes.fetch_add(1, Ordering::Relaxed))
        });
        tags.extend(ring.stream(&puts, 2 * SECOND)?);
        longest.push(ring.waits(&tags)?.longest());
        ring.world.lift_snares();
    }
    assert!(longest.iter().sum::<Micros>() / 16 < 700 * MS, "{longest:?}");
    Ok(())
}

fn random_half(ring: &mut Ring) -> Vec<usize> {
    let mut machines = ring.running();
    ring.world.rng.shuffle(&mut machines);
    machines.split_off(machines.len() / 2)
}

/// Whether most seats of a key's newest roster have a vote, and are on one side of a cut with the entry node.
fn has_quorum_in_reach(ring: &mut Ring, key: &str, entry: usize, side: &[usize]) -> bool {
    let ranges = ring.running().into_iter().filter_map(|m| ring.range_at(m, key));
    let seats = ranges.max_by_key(|range| range.epoch).unwrap().members;
    let voters = seats.iter().filter(|seat| !is_excused(seat));
    let voters = voters.flat_map(|seat| ring.world.select(|it| it.id() == seat.id()));
    2 * voters.filter(|m| side.contains(m) == side.contains(&entry)).count() > seats.len()
}

/// The second cut brings newcomers in reach of orderers that have just lost their quorums.
#[test]
fn a_one_way_cut_straight_after_a_partition_leaves_every_quorum_serving() -> Checked {
    for seed in 0..16 {
        let nodes = [10, 14][seed / 2 % 2];
        let mut ring = ring_of(seed as u64, [Latency::Flat(200), Latency::Wan][seed / 8], nodes)?;
        ring.fill(40)?;
        ring.world.cuts = vec![Cut::Apart(random_half(&mut ring))];
        ring.run_for(21 * SECOND)?;
        let side = random_half(&mut ring);
        ring.world.cuts = vec![[Cut::Mute, Cut::Deaf][seed % 2](side.clone())];
        ring.run_for(15 * SECOND)?;
        let mut tags = Vec::new();
        for (entry, key) in (0..40).map(|n| (n % nodes, format!("k{n}"))) {
            if has_quorum_in_reach(&mut ring, &key, entry, &side) {
                tags.extend([ring.begin_get(entry, &key), ring.begin_write(entry, &key, true)]);
            }
        }
        assert_eq!(ring.wait_for(&tags)?.into_iter().find_map(Result::err), None, "seed {seed}");
        ring.finish()?;
    }
    Ok(())
}

/// Three of seven are dropped during the partition. The next cut has four hosts on one side, but only two replicas.
#[test]
fn a_cut_through_the_middle_of_a_shrunken_roster_is_refused_until_it_ends() -> Checked {
    let mut ring = ring_of(1, Latency::Flat(200), 7)?;
    ring.fill(20)?;
    ring.world.cuts = vec![Cut::Apart(vec![4, 5, 6])];
    ring.run_for(21 * SECOND)?;
    ring.world.cuts = vec![Cut::Mute(vec![2, 3, 4])];
    ring.run_for(15 * SECOND)?;
    assert_eq!(ring.range_at(0, "k0").unwrap().members.len(), 4);
    assert_eq!([ring.get(0, "k0")?, ring.get(2, "k0")?], [const { Err(Failure::Unavailable) }; 2]);
    ring.finish()
}

/// Orderers on both sides order ranges that have their quorums, and others that don't.
fn are_quorums_served_through_a_cut_and_its_end(seed: u64) -> Checked<bool> {
    // The Redis port's.
    let deadline = Duration::from_secs(4);
    let settings =
        Settings { replicas: 7, table_capacity: 100, latency: Latency::Wan, deadline, ..Settings::default() };
    let mut ring = settled(seed, settings, 12)?;
    let keys: Vec<String> = (0..200).map(|n| format!("k{n}")).collect();
    let all = Stream { put_percent: 50, ..Stream::of_puts(&ring.running(), &keys, 5 * MS) };
    ring.stream(&all, 2 * SECOND)?;
    let side = random_half(&mut ring);
    let (served, rest) =
        all.targets.into_iter().partition(|(entry, key)| has_quorum_in_reach(&mut ring, key, *entry, &side));
    let [served, rest] = [served, rest].map(|targets| Stream { targets, ..all });
    let mut tags = Vec::new();
    for (cuts, time) in [(vec![Cut::Apart(side)], 14 * SECOND), (vec![], 6 * SECOND)] {
        ring.world.cuts = cuts;
        for _ in 0..time / (2 * all.gap) {
            tags.extend(ring.stream(&served, all.gap)?);
            ring.stream(&rest, all.gap)?;
        }
    }
    let has_failed = ring.waits(&tags)?.longest() == Micros::MAX;
    ring.finish_quietly()?;
    Ok(!has_failed)
}

#[test]
fn a_range_with_no_quorum_holds_up_no_other() -> Checked {
    demand_no_worse(8, Measured { misses: 0, seeds: 48 }, are_quorums_served_through_a_cut_and_its_end)
}

#[test]
fn a_listing_leaves_an_orderer_that_has_gone_deaf() -> Checked {
    for (seed, nodes) in (0..8).zip([3, 5].into_iter().cycle()) {
        let settings = Settings { table_capacity: 100, latency: Latency::Flat(200), ..Settings::default() };
        let mut ring = Ring::formed(seed, settings, 0..nodes)?;
        let key = ring.keys_of(1).next().unwrap();
        assert!(ring.put(ENTRY, &key)?.is_ok());
        ring.world.cuts.push(Cut::Deaf(vec![1]));
        let span = Span::point(Id::of_key(key.as_bytes()));
        let page =
            ring.begin(ENTRY, Request::Scan { span, limit: 1, keys_only: true, filter: Filter::default() });
        // Its own clients keep it talking.
        for other in Vec::from_iter(ring.keys_of(ENTRY).take(250)) {
            ring.begin_get(1, &other);
            ring.run_for(40 * MS)?;
        }
        let wait = ring.waits(&[page])?.longest();
        assert!(wait < WAIT_MAX, "seed {seed}: {wait} µs");
    }
    Ok(())
}
