//! Paths that are cut one way, or between some nodes only, while a quorum is still in reach.

use ringkeep_sim::{Checked, Cut, Latency, MS, Micros, Ring, SECOND, Settings, Stream};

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
    let settings = Settings { replicas: 7, table_capacity: 100, latency, ..Settings::default() };
    let mut ring = Ring::formed(seed, settings, 0..nodes)?;
    ring.run_for(40 * SECOND)?;
    ring.settle()?;
    ring.world.noise.loss = if latency == Latency::Wan { 0.005 } else { 0.0 };
    Ok(ring)
}

#[test]
fn writes_go_round_a_cut_between_their_entry_nodes_and_the_owner() -> Checked {
    let cuts: [fn(usize, usize) -> Cut; 3] =
        [Cut::OneWay, |entry, owner| Cut::OneWay(owner, entry), Cut::Pair];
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
    }
    Ok(())
}

#[test]
fn an_owner_that_is_heard_and_hears_nobody_is_replaced_as_soon_as_a_dead_one() -> Checked {
    let mut ring = ring_of(1, Latency::Flat(200), 8)?;
    let keys: Vec<String> = ring.keys_of(4).take(20).collect();
    ring.world.cuts = vec![Cut::Deaf(vec![4])];
    // Its own client's write has no quorum, which starts a round of heartbeats that never ends.
    ring.begin_write(4, &keys[0], true);
    ring.run_for(SECOND)?;
    let tags = ring.stream(&Stream::of_puts(&[0, 3], &keys, 50 * MS), 3 * SECOND)?;
    assert!(ring.waits(&tags)?.longest() < WAIT_MAX);
    ring.finish()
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
        // In the first three seconds, a write to an owner that has gone deaf may end in doubt.
        let longest = ring.waits(&tags[150..])?.longest();
        assert!(longest < WAIT_MAX, "seed {seed}: {longest} µs");
    }
    Ok(())
}
