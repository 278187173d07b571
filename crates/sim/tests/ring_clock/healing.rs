//! The rules against late writes refuse no sound ones during a cut, or as it heals.

use ringkeep_core::Vote;

use super::*;

#[test]
fn a_node_that_is_seated_again_after_a_cut_refuses_no_write() -> Checked {
    for seed in 0..200 {
        let settings = Settings { replicas: 5, table_capacity: usize::MAX, ..Settings::default() };
        let mut ring = Ring::formed(seed, settings, 0..7)?;
        let key = ring.keys_of(1).next().unwrap();
        ring.world.cuts = vec![Cut::Apart(vec![1, 2])];
        ring.run_for(35 * SECOND + seed * 5 * MS)?;
        ring.stop_faults();
        ring.settle()?;
        assert_eq!(ring.put(2, &key)?.err(), None, "seed {seed}");
    }
    Ok(())
}

#[test]
fn a_gateway_that_reaches_both_sides_of_a_cut_writes_to_both() -> Checked {
    for seed in 0..4 {
        let (mut ring, _) = ring(seed, 0..6)?;
        let keys = [2, 5].map(|orderer| ring.keys_of(orderer).next().unwrap());
        let gateway = add_gateway(&mut ring);
        ring.run_for(10 * SECOND)?;
        ring.world.cuts.extend((0..3).flat_map(|near| (3..6).map(move |far| Cut::Pair(near, far))));
        for idle in [20, 40, 4000] {
            ring.run_for(idle * SECOND)?;
            for key in &keys {
                assert_eq!(ring.put(gateway, key)?.err(), None, "seed {seed}, after {idle} s more");
            }
        }
    }
    Ok(())
}

/// Mends the cuts, and demands that the puts of the next 12 s are saved. Snares last for 1.6 s more.
fn put_as_it_heals(ring: &mut Ring, entries: &[usize], key: &str) -> Checked {
    ring.world.cuts.clear();
    (0..ring.world.machines.len()).for_each(|m| ring.introduce(m));
    ring.forbid_failures(true);
    for step in 0..60 {
        if step == 8 {
            ring.world.lift_snares();
        }
        entries.iter().for_each(|&m| _ = ring.begin_write(m, key, true));
        ring.run_for(200 * MS)?;
    }
    ring.run_for(10 * SECOND)?;
    ring.finish()
}

/// The key's first orderer restarts behind the cut, and takes its range back afterwards. One entry node is slow to hear.
#[test]
fn a_break_behind_a_cut_costs_the_other_side_no_write() -> Checked {
    for seed in 0..12 {
        let (mut ring, key) = ring(seed, 0..6)?;
        ring.world.cuts.push(Cut::Apart(vec![ENTRY, ORDERER]));
        ring.world.crash(ORDERER);
        ring.world.start(ORDERER);
        ring.run_for([30, 90][seed as usize % 2] * SECOND)?;
        ring.world.screen([1], is!(Time(_)));
        put_as_it_heals(&mut ring, &[1, 3], &key)?;
    }
    Ok(())
}

/// Wall clocks are right, or else a put whose attempts are lost would be held up over its birth.
fn ring_on_one_network(seed: u64) -> Checked<(Ring, String)> {
    let settings = Settings { table_capacity: 100, latency: Latency::Flat(MS), ..Settings::default() };
    let mut ring = Ring::formed(seed, settings, 0..7)?;
    let key = ring.keys_of(ORDERER).next().unwrap();
    Ok((ring, key))
}

/// The put is held up until they have taken its range.
#[test]
fn newcomers_cost_a_write_no_time_though_a_node_died_long_ago() -> Checked {
    let (mut ring, key) = ring_on_one_network(0)?;
    ring.world.destroy(6);
    ring.run_for(3700 * SECOND)?;
    ring.world.screen(0..9, is!(Orderer(Submit(_))));
    let (put, orderer) = (ring.begin_write(ENTRY, &key, true), ring.world.machines[ORDERER].id());
    (1..3).for_each(|n| _ = ring.join_at(ringkeep_core::Id(orderer.0 - n), 6 + n as usize));
    ring.watch(put);
    ring.run_for(4 * SECOND)?;
    ring.world.lift_snares();
    ring.run_for(7 * SECOND)?;
    assert_eq!(ring.take_watched(put).map(Result::err), Some(None));
    Ok(())
}

/// Otherwise a fence that is read afterwards would be dated into the cut.
#[test]
fn the_end_of_a_cut_sets_later_fences_apart() -> Checked {
    let (mut ring, _) = ring(0, 0..6)?;
    ring.world.cuts.push(Cut::Apart(vec![ORDERER, ORDERER + 1]));
    let mut returns = Vec::new();
    for _ in 0..3 {
        ring.run_for(20 * SECOND)?;
        returns.push(ring.world.machines[ENTRY].last_return());
        ring.world.cuts.clear();
    }
    assert!(returns[0] != returns[1] && returns[1] == returns[2], "{returns:?}");
    Ok(())
}

/// The put is held up for 2 s, as by a former orderer that it has asked in vain.
#[test]
fn a_range_that_moves_back_as_a_cut_heals_refuses_no_write() -> Checked {
    for seed in 0..6 {
        let (mut ring, key) = ring_on_one_network(seed)?;
        for away in [vec![ORDERER], vec![ORDERER, ORDERER + 1]] {
            ring.world.cuts = vec![Cut::Apart(away)];
            ring.run_for(30 * SECOND)?;
        }
        ring.world.screen(0..7, is!(Orderer(Submit(_))));
        let put = ring.begin_write(ENTRY, &key, true);
        ring.world.cuts.clear();
        ring.world.offer_seed(ORDERER, ENTRY);
        ring.watch(put);
        ring.run_for(2 * SECOND)?;
        ring.world.lift_snares();
        put_as_it_heals(&mut ring, &[ENTRY, 6], &key)?;
        assert_eq!(ring.take_watched(put).map(Result::err), Some(None), "seed {seed}");
    }
    Ok(())
}

/// The gateway hears no news, so it knows the key's members only from their route. They may have been behind a cut.
#[test]
fn newcomers_take_an_entry_nodes_writes_only_once_it_has_heard_of_them() -> Checked {
    for (seed, settings) in [settings(), settings_with_lanes()].into_iter().enumerate() {
        let (mut ring, key) = ring_with(seed as u64, 0..6, settings)?;
        let gateway = add_gateway(&mut ring);
        ring.run_for(10 * SECOND)?;
        let is_news = |it: &Message| it.kind() == ringkeep_core::Kind::News;
        ring.world.screen([gateway], is_news);
        let orderer = ring.world.machines[ORDERER].id();
        (1..3).for_each(|n| _ = ring.join_at(ringkeep_core::Id(orderer.0 - n), 6 + n as usize));
        ring.run_for(15 * SECOND)?;
        let put = ring.begin_write(gateway, &key, true);
        ring.watch(put);
        ring.run_for(2 * SECOND)?;
        assert_eq!(ring.take_watched(put).map(Result::err), Some(Some(Failure::Unavailable)));
        ring.world.lift_snares();
        ring.run_for(15 * SECOND)?;
        assert_eq!(ring.version(gateway, &key)?, None);
        assert_eq!(ring.put(gateway, &key)?.err(), None);
    }
    Ok(())
}

/// Their ranges wait for the news to go round.
#[test]
fn a_storm_of_joins_costs_no_write() -> Checked {
    for seed in 0..3 {
        let settings = Settings { table_capacity: 1000, latency: Latency::Flat(MS), ..Settings::default() };
        let mut ring = Ring::formed(seed, settings, 0..10)?;
        ring.run_for(40 * SECOND)?;
        (0..200).for_each(|_| _ = ring.join());
        ring.forbid_failures(true);
        for step in 0..400 {
            ring.run_for(20 * MS)?;
            let ready = ring.world.select(|it| it.is_ready());
            let entry = ready[step % ready.len()];
            ring.begin_write(entry, &format!("k{step}"), true);
        }
        ring.run_for(10 * SECOND)?;
    }
    Ok(())
}

/// The put is in hand as its orderer dies, and the member that takes over has broken the time behind the cut.
fn put_as_a_break_arrives_and_the_orderer_dies() -> Checked<Option<Failure>> {
    let (mut ring, key) = ring_on_one_network(0)?;
    ring.world.cuts.push(Cut::Apart(vec![ORDERER + 1, 6]));
    ring.world.crash(ORDERER + 1);
    ring.world.start(ORDERER + 1);
    ring.run_for(4 * SECOND)?;
    ring.world.crash(ORDERER);
    let put = ring.begin_write(ENTRY, &key, true);
    ring.world.cuts.clear();
    ring.world.start(ORDERER);
    Ok(ring.wait_for(&[put])?.remove(0).err())
}

#[test]
#[should_panic(expected = "Overdue")]
fn known_issue_a_break_from_behind_a_cut_refuses_a_write_whose_orderer_dies() {
    assert_eq!(put_as_a_break_arrives_and_the_orderer_dies().expect("the set-up failed"), None);
}

#[test]
fn a_node_that_started_behind_a_cut_sets_later_fences_apart_too() -> Checked {
    let (mut ring, _) = ring(0, 0..6)?;
    ring.world.cuts.push(Cut::Apart(vec![ORDERER, ORDERER + 1]));
    ring.run_for(30 * SECOND)?;
    let gateway = add_gateway(&mut ring);
    ring.run_for(20 * SECOND)?;
    let before = ring.world.machines[gateway].last_return();
    ring.world.cuts.clear();
    ring.run_for(60 * SECOND)?;
    assert_ne!(ring.world.machines[gateway].last_return(), before);
    Ok(())
}

/// Of its three members, one is long dead, and one has just shut down.
#[test]
fn a_stale_route_of_absent_members_refuses_no_write() -> Checked {
    let (mut ring, key) = ring_on_one_network(0)?;
    ring.run_for(10 * SECOND)?;
    // A reader that assumes nothing is sent the route.
    ring.world.snare([ORDERER + 1], is!(Member(Read(_))));
    ring.begin_write(ENTRY, &key, true);
    let mut reads = ring.await_snared(ORDERER + 1)?;
    if let Message::Member(wire::ToMember::Read(read)) = reads[0].message_mut() {
        (read.assumed, read.orderer) = (0, None);
    }
    ring.world.snare([ENTRY], is!(Entry(Report(wire::Report { route: Some(_), .. }))));
    ring.world.deliver(reads);
    let mut reports = ring.await_snared(ENTRY)?;
    ring.run_for(SECOND)?;
    ring.world.destroy(ORDERER + 2);
    ring.run_for(30 * SECOND)?;
    ring.world.shut_down(ORDERER + 1);
    ring.run_for(SECOND)?;

    ring.world.snare([ENTRY], is!(Entry(Report(_))));
    let put = ring.begin_write(ENTRY, &key, true);
    ring.watch(put);
    ring.run_for(10 * MS)?;
    reports.extend(ring.world.lift_snares());
    let Message::Entry(wire::ToEntry::Report(wire::Report { tag, .. })) = *reports.last().unwrap().message()
    else {
        unreachable!()
    };
    if let Message::Entry(wire::ToEntry::Report(stale)) = reports[0].message_mut() {
        stale.tag = tag;
    }
    // The rest of a quorum is slower than the orderer.
    let is_third = is!(Entry(Report(wire::Report {
        state: Some(wire::KeyState { vote: Vote { seat: 2, .. }, .. }),
        ..
    })));
    let (later, first) = reports.into_iter().partition(|it| is_third(it.message()));
    ring.world.deliver(first);
    ring.run_for(10 * MS)?;
    ring.world.deliver(later);
    ring.run_for(10 * SECOND)?;
    assert_eq!(ring.take_watched(put).map(Result::err), Some(None));
    Ok(())
}

/// Does as `/readyz` does, every 10 ms.
fn await_readiness(ring: &mut Ring, entry: usize) -> Checked {
    let (mut gets, mut has_read) = (Vec::new(), false);
    while !(has_read && ring.world.machines[entry].is_ready() && !ring.world.machines[entry].is_catching_up())
    {
        assert!(gets.len() < 700, "it is not ready after 7 s");
        let get = ring.begin_get(entry, &format!("probe{}", gets.len()));
        ring.watch(get);
        gets.push(get);
        ring.run_for(10 * MS)?;
        has_read |= gets.iter().any(|it| ring.take_watched(*it).is_some_and(|it| it.is_ok()));
    }
    Ok(())
}

/// A gateway or a member is cut off or stopped for longer than a deadline, with gets in hand.
#[test]
fn a_node_that_is_back_and_ready_refuses_no_write() -> Checked {
    for seed in 0..24 {
        let latency = Latency::Flat([MS / 5, 40 * MS][seed as usize / 2 % 2]);
        let drain_time = std::time::Duration::from_millis(250);
        let settings =
            Settings { replicas: 7, latency, drain_time, table_capacity: 100, ..Settings::default() };
        let (mut ring, _) = ring_with(seed, 0..9, settings)?;
        let entry = [add_gateway(&mut ring), ENTRY][seed as usize % 2];
        ring.run_for(10 * SECOND)?;
        if seed % 12 < 8 {
            ring.world.cuts.push(Cut::Apart(vec![entry]));
        } else {
            ring.world.pause(entry);
        }
        for step in 0..130 + seed {
            ring.begin_get(entry, &format!("k{step}"));
            ring.run_for(100 * MS)?;
        }
        ring.world.cuts.clear();
        ring.world.resume(entry);
        await_readiness(&mut ring, entry)?;
        let mut puts = Vec::new();
        for step in 0..100 {
            puts.push(ring.begin_write(entry, &format!("k{step}"), true));
            ring.watch(puts[step]);
            ring.run_for(10 * MS)?;
        }
        let failures = Vec::from_iter(ring.wait_for(&puts)?.into_iter().filter_map(Result::err));
        assert_eq!(failures, [], "seed {seed}");
    }
    Ok(())
}
