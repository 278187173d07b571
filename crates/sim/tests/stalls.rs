//! No range stays stopped, or in pieces, while a quorum of sound disks is up.

use ringkeep_core::{Id, Intake};
use ringkeep_sim::{Checked, Cut, MS, Ring, SECOND, Settings, is};

fn filled(seed: u64, replicas: u8, nodes: usize) -> Checked<(Ring, String, Id)> {
    let mut ring = Ring::formed(seed, Settings { replicas, ..Settings::default() }, 0..nodes)?;
    let key = ring.keys_of(1).next().unwrap();
    assert!(ring.put(1, &key)?.is_ok());
    ring.run_for(10 * SECOND)?;
    let id = Id::of_key(key.as_bytes());
    Ok((ring, key, id))
}

fn holding(ring: &Ring, m: usize, id: Id) -> Option<ringkeep_core::rules::Holding> {
    ring.world.machines[m].disk.holdings().into_iter().find(|(span, _)| span.contains(id)).map(|it| it.1)
}

/// A bare majority with a leaver in it seals and installs a roster, unheard by the rest. One of them comes back.
#[test]
fn a_roster_that_only_a_restarted_node_knows_serves() -> Checked {
    for (seed, replicas, survivor) in [(1, 3, 1), (2, 7, 1), (3, 7, 2), (4, 5, 3)] {
        let nodes = usize::from(replicas) + 1;
        let (mut ring, key, id) = filled(seed, replicas, nodes)?;
        let site = Vec::from_iter(1..=nodes / 2);
        let (leaver, epoch) = (nodes / 2, holding(&ring, 1, id).unwrap().roster.epoch);
        let rest = || (0..nodes).filter(|m| !site.contains(m));
        ring.world.screen(rest(), is!(Member(Sweep(it)) if it.seal.is_some() && it.order.span.contains(id)));
        ring.world.screen(rest(), is!(Member(Installed { span, .. }) if span.contains(id)));
        ring.world.leave(leaver);
        ring.wait(|ring| holding(ring, 1, id).unwrap().epoch_max() > epoch)?;
        ring.world.cuts = vec![Cut::Apart(site.clone())];
        ring.wait(|ring| holding(ring, survivor, id).unwrap().newest_roster().epoch > epoch)?;
        assert!(rest().filter_map(|m| holding(&ring, m, id)).all(|it| it.epoch_max() == epoch));
        site.iter().for_each(|m| ring.world.crash(*m));
        ring.world.cuts.clear();
        ring.world.lift_snares();
        ring.world.start(survivor);
        ring.run_for(15 * SECOND)?;
        assert!(ring.get(0, &key)?.is_ok() && ring.put(0, &key)?.is_ok(), "{replicas} copies");
        ring.finish()?;
    }
    Ok(())
}

#[test]
fn a_ring_forms_though_its_founder_restarts_before_the_others_have_heard() -> Checked {
    for (seed, is_installed) in (1..=10).flat_map(|seed| [(seed, false), (seed, true)]) {
        let mut ring = Ring::new(seed, Settings::default());
        ring.world.screen([1, 2], is!(Member(Installed { .. } | Sweep(_) | Prepare { .. }) | Election(_)));
        (0..3).for_each(|m| _ = ring.join_at(Id((m as u128 + 1) << 126), m));
        let is_there = |it: ringkeep_core::rules::Holding| {
            it.roster.size() == 3 || !is_installed && it.seal_state.seal.is_some()
        };
        while !holding(&ring, 0, Id::MIN).is_some_and(is_there) {
            ring.run_for(MS / 10)?;
        }
        ring.world.crash(0);
        ring.run_for(SECOND)?;
        ring.world.lift_snares();
        ring.world.start(0);
        ring.run_for(20 * SECOND)?;
        assert!(ring.put(0, "k0")?.is_ok(), "seed {seed}");
        ring.finish()?;
    }
    Ok(())
}

/// Its fellows have left, and the owner of its range is too full to hold it.
#[test]
fn a_node_that_was_long_away_hears_from_a_full_owner_that_its_range_has_moved() -> Checked {
    for seed in 0..4 {
        let (mut ring, key, _) = filled(seed, 3, 3)?;
        ring.fill(100)?;
        ring.world.crash(2);
        let id = ring.world.machines[1].id().next();
        let full = ring.join_at(id, 3);
        ring.world.machines[full].set_room(0);
        (1..=3).for_each(|nth| _ = ring.join_at(Id(id.0 + nth), 3 + nth as usize));
        ring.run_for(40 * SECOND)?;
        [0, 1].into_iter().for_each(|m| ring.world.leave(m));
        ring.run_for(60 * SECOND)?;
        assert!(ring.range_at(full, &key).is_none());
        ring.world.start(2);
        ring.world.offer_seed(2, full);
        // In so small a ring, word of the next range may retire this one by chance.
        ring.world.screen([2], is!(Member(Retire { .. })));
        ring.run_for(20 * SECOND)?;
        assert!(holding(&ring, 2, Id::of_key(key.as_bytes())).unwrap().superseded.is_some(), "seed {seed}");
        ring.world.lift_snares();
        ring.run_for(10 * SECOND)?;
        assert!(ring.range_at(2, &key).is_none(), "seed {seed}");
    }
    Ok(())
}

#[test]
fn a_dead_nodes_range_merges_beside_a_full_node() -> Checked {
    // Machine 0's range is across zero, and so always in two spans.
    for (replicas, dead) in [(3, 1), (3, 0), (3, 9), (7, 2)] {
        let mut ring = Ring::formed(1, Settings { replicas, ..Settings::default() }, 0..10)?;
        ring.fill(200)?;
        let [heir, full] = [1, usize::from(replicas)].map(|after| (dead + after) % 10);
        ring.world.machines[full].set_room(0);
        ring.world.set_intake(full, Intake::Full);
        ring.run_for(10 * SECOND)?;
        ring.world.destroy(dead);
        ring.run_for(30 * SECOND)?;
        let bounds = [(dead + 9) % 10, heir].map(|m| ring.world.machines[m].id());
        let merged = |ring: &mut Ring| {
            let ranges = ring.world.machines[heir].status().unwrap().ranges;
            let merged = ranges.into_iter().find(|it| [it.start, it.end] == bounds);
            merged.map(|it| (it.settled, it.members.len(), it.epoch))
        };
        let found = merged(&mut ring);
        assert!(
            matches!(found, Some((true, copies, _)) if copies == usize::from(replicas)),
            "{found:?} after {dead}"
        );
        ring.run_for(60 * SECOND)?;
        assert_eq!(merged(&mut ring), found, "the range does not come to rest");
    }
    Ok(())
}

fn restart(ring: &mut Ring, m: usize) {
    ring.world.crash(m);
    ring.world.start(m);
}

#[test]
fn a_first_member_remembers_the_run_that_was_seated() -> Checked {
    (1..=60).try_for_each(|seed| {
        // Machine 1 agrees to the founder's offer, and stops before it hears of its seat.
        let mut ring = Ring::new(seed, Settings::default());
        ring.join_at(Id(1 << 126), 0);
        ring.join_at(Id(2 << 126), 1);
        ring.world.snare([1], is!(Member(Installed { .. } | Sweep(_) | Prepare { .. })));
        ring.join_at(Id(3 << 126), 2);
        ring.await_snared(1)?;
        ring.world.crash(1);
        ring.run_for(3 * SECOND)?;
        // Its next run is seated in other ranges, while those that machine 0 owns are out of its hearing.
        let key =
            (0..).map(|n| format!("k{n}")).find(|key| Id::of_key(key.as_bytes()) < Id(1 << 126)).unwrap();
        let id = Id::of_key(key.as_bytes());
        ring.world.snare([1], is!(Member(Installed { span, .. }) if span.contains(id)));
        ring.world.snare([0, 1, 2], is!(Member(Sweep(it)) if it.order.span.contains(id)));
        ring.world.start(1);
        ring.run_for(5 * SECOND)?;
        restart(&mut ring, 2);
        ring.world.lift_snares();
        ring.run_for(60 * SECOND)?;
        let holdings = ring.world.machines[1].disk.holdings();
        let is_blank = holdings.iter().any(|(span, held)| span.contains(id) && held.blank);
        assert!(ring.get(0, &key)?.is_ok() || !is_blank, "a sound disk is blank, and the range refuses");
        Ok(())
    })
}

#[test]
fn a_newcomer_remembers_the_run_that_one_members_seal_names() -> Checked {
    (1..=60).try_for_each(|seed| {
        // Only the orderer, machine 1, takes the seal that gives machine 3's seat to a newcomer.
        let (mut ring, ..) = filled(seed, 3, 6)?;
        let id = ring.world.machines[1].id();
        let seal = || is!(Member(Sweep(it)) if it.seal.is_some() && it.order.span.contains(id));
        ring.world.snare([2, 3], seal());
        let newcomer = ring.join_at(ring.world.machines[3].id().previous(), 6);
        ring.await_snared(2)?;
        ring.world.screen([2, 3], seal());
        ring.world.screen([2, 3], is!(Member(Prepare { order, .. }) if order.span.contains(id)));
        ring.world.crash(1);
        // The newcomer's next run finds a quorum unsealed, and takes it that no roster will name its last.
        restart(&mut ring, newcomer);
        ring.run_for(20 * SECOND)?;
        (1..4).chain((seed % 2 == 0).then_some(newcomer)).for_each(|m| restart(&mut ring, m));
        ring.world.lift_snares();
        for _ in 0..1_000 {
            let holdings = ring.world.machines[newcomer].disk.holdings();
            assert!(holdings.iter().all(|(_, held)| !held.blank), "a sound disk is blank");
            ring.run_for(10 * MS)?;
        }
        Ok(())
    })
}
