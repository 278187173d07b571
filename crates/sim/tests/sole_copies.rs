//! A roster of one that restarts on its own good disk. If the ring keeps more copies, it stops until it is recovered.

use ringkeep_core::{Failure, Id, Span, Status};
use ringkeep_sim::{Checked, Latency, Ring, Rows, SECOND, Settings};

fn restart(ring: &mut Ring, m: usize) -> Checked {
    ring.world.crash(m);
    ring.world.start(m);
    ring.run_for(20 * SECOND)
}

/// Machine 0 has written a key, lost every other node and been recovered, with as many newcomers as that takes.
fn lone_survivor(replicas: u8, nodes: usize) -> Checked<(Ring, String)> {
    let mut ring = Ring::formed(1, Settings { replicas, ..Settings::default() }, 0..nodes)?;
    let key = ring.keys_of(0).next().unwrap();
    assert!(ring.put(0, &key)?.is_ok());
    ring.run_for(60 * SECOND)?;
    (1..nodes).for_each(|m| ring.world.destroy(m));
    ring.run_for(20 * SECOND)?;
    ring.allow_loss();
    (1..replicas.min(3)).for_each(|_| _ = ring.join());
    assert!(ring.recover(0, Span::ALL)?);
    ring.run_for(5 * SECOND)?;
    Ok((ring, key))
}

#[test]
fn with_one_copy_a_recovered_last_node_serves_after_each_restart() -> Checked {
    let (mut ring, key) = lone_survivor(1, 2)?;
    for _ in 0..2 {
        restart(&mut ring, 0)?;
        assert!(ring.version(0, &key)?.is_some());
    }
    Ok(())
}

#[test]
fn with_one_copy_the_last_node_waits_for_none_that_left_while_it_was_down() -> Checked {
    let mut ring = Ring::formed(1, Settings { replicas: 1, ..Settings::default() }, 0..2)?;
    ring.fill(10)?;
    ring.run_for(10 * SECOND)?;
    ring.world.leave(0);
    let is_alone =
        |status: Status| status.ranges.iter().all(|it| it.members.len() == 1 && it.start == it.end);
    ring.wait(|ring| ring.world.machines[1].status().is_some_and(is_alone))?;
    ring.run_for(SECOND / 100)?;
    ring.world.crash(1);
    ring.world.destroy(0);
    ring.finish()
}

/// Machine 1 is the last node of its ring. It restarts, and is told to join nodes that don't answer.
fn last_node_with_silent_seeds() -> Checked<Ring> {
    let mut ring = Ring::formed(1, Settings { replicas: 1, ..Settings::default() }, 0..2)?;
    ring.fill(10)?;
    ring.world.leave(0);
    ring.run_for(120 * SECOND)?;
    ring.world.crash(1);
    ring.world.start_with_silent_seeds(1);
    ring.run_for(20 * SECOND)?;
    Ok(ring)
}

/// It may be a backup of that time, behind a cut.
#[test]
fn with_one_copy_the_last_node_refuses_until_it_is_no_longer_told_to_join() -> Checked {
    let mut ring = last_node_with_silent_seeds()?;
    assert_eq!(ring.get(1, "k0")?, Err(Failure::Unavailable));
    restart(&mut ring, 1)?;
    ring.finish()
}

#[test]
#[should_panic(expected = "the range has stopped")]
fn known_issue_with_one_copy_the_last_node_waits_for_dead_nodes_that_it_is_told_to_join() {
    assert!(last_node_with_silent_seeds().unwrap().get(1, "k0").unwrap().is_ok(), "the range has stopped");
}

#[test]
fn with_one_copy_a_founder_that_is_told_to_join_waits_for_its_ring() -> Checked {
    let mut ring = Ring::formed(1, Settings { replicas: 1, ..Settings::default() }, 0..1)?;
    assert!(ring.put(0, "k0")?.is_ok());
    ring.world.crash(0);
    ring.world.start_with_silent_seeds(0);
    ring.run_for(20 * SECOND)?;
    assert_eq!(ring.get(0, "k0")?, Err(Failure::Unavailable));
    Ok(())
}

/// Why a node that 0.3.0 recovered alone, and that restarts, can't go on when others join: to each node, this story is the same.
#[test]
fn a_backup_of_a_lone_survivor_answers_nothing_beside_emptied_disks() -> Checked {
    let (mut ring, key) = lone_survivor(Settings::default().replicas, 3)?;
    let backup = ring.disk_of_lone_survivor(0);
    let newcomers = [3, 4];
    ring.settle()?;
    assert!(ring.put(0, &key)?.is_ok());
    ring.world.replace_disk(0, backup);
    ring.world.start(0);
    for m in newcomers {
        ring.world.replace_disk(m, Rows::new());
        ring.world.start(m);
        ring.world.offer_seed(m, 0);
    }
    ring.run_for(30 * SECOND)?;
    assert!(ring.get(0, &key)?.is_err());
    Ok(())
}

#[test]
fn a_lone_survivor_is_recovered_once_though_it_restarts_before_and_after() -> Checked {
    let mut ring = Ring::formed(1, Settings::default(), 0..3)?;
    ring.fill(10)?;
    ring.run_for(60 * SECOND)?;
    (1..3).for_each(|m| ring.world.destroy(m));
    ring.run_for(20 * SECOND)?;
    assert!(!ring.recover(0, Span::ALL)?, "one disk has decided");
    restart(&mut ring, 0)?;
    (0..2).for_each(|_| _ = ring.join());
    assert!(ring.recover(0, Span::ALL)?);
    restart(&mut ring, 0)?;
    assert!(ring.version(0, "k0")?.is_some());
    ring.finish()
}

#[test]
#[should_panic(expected = "the range has stopped")]
fn known_issue_with_two_copies_a_lone_founder_stops_at_a_restart() {
    let mut ring = Ring::new(1, Settings { replicas: 2, ..Settings::default() });
    ring.join_at(Id(1), 0);
    ring.run_for(SECOND).unwrap();
    assert!(ring.put(0, "k0").unwrap().is_ok());
    restart(&mut ring, 0).unwrap();
    assert!(ring.get(0, "k0").unwrap().is_ok(), "the range has stopped");
}

#[test]
#[should_panic(expected = "the range has stopped")]
fn known_issue_an_only_copy_that_is_down_while_copies_are_raised_stops() {
    let mut ring = Ring::formed(1, Settings { replicas: 1, ..Settings::default() }, 0..4).unwrap();
    let key = ring.keys_of(1).next().unwrap();
    assert!(ring.put(1, &key).unwrap().is_ok());
    ring.world.crash(1);
    ring.world.settings.replicas = 3;
    ring.running().into_iter().for_each(|m| ring.world.tell_replicas(m));
    ring.run_for(5 * SECOND).unwrap();
    ring.world.start(1);
    ring.run_for(60 * SECOND).unwrap();
    assert!(ring.get(1, &key).unwrap().is_ok(), "the range has stopped");
}

/// Each hears the other's farewell, and no roster names both. Peers are saved every 3 s.
#[test]
fn with_one_copy_two_nodes_that_shut_down_together_meet_again() -> Checked {
    for tenths in 0..30 {
        let settings = Settings { replicas: 1, latency: Latency::Flat(SECOND / 5), ..Settings::default() };
        let mut ring = Ring::formed(1, settings, 0..2)?;
        ring.run_for(10 * SECOND + tenths * SECOND / 10)?;
        (0..2).for_each(|m| ring.world.shut_down(m));
        ring.run_for(5 * SECOND)?;
        ring.finish()?;
    }
    Ok(())
}

/// The seal names a run that is gone. The next takes its seat within the epoch, and then finds that seal.
#[test]
fn with_one_copy_the_last_node_keeps_its_vote_in_a_seal_that_an_earlier_run_left() -> Checked {
    let is_sealed_alone = |ring: &Ring| {
        let holdings = ring.world.machines[1].disk.holdings();
        holdings.iter().all(|(_, held)| held.roster.size() == 1)
            && holdings.iter().any(|(_, held)| held.seal_state.seal.is_some())
    };
    let mut was_staged = false;
    for seed in 0..16 {
        let settings = Settings { replicas: 1, sync: SECOND / 10, ..Settings::default() };
        let mut ring = Ring::formed(seed, settings, 0..2)?;
        ring.fill(10)?;
        ring.run_for(10 * SECOND)?;
        ring.world.leave(0);
        ring.wait(|ring| is_sealed_alone(ring) || !ring.world.machines[0].is_running())?;
        ring.world.crash(1);
        ring.world.destroy(0);
        was_staged |= is_sealed_alone(&ring);
        ring.finish()?;
    }
    assert!(was_staged, "no crash came between a seal and its roster");
    Ok(())
}
