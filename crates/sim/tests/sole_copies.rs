//! Known issues: a roster of one that restarts on its own good disk stops until it is recovered.

use ringkeep_core::{Id, Span};
use ringkeep_sim::{Checked, Ring, SECOND, Settings};

fn restart(ring: &mut Ring, m: usize) -> Checked {
    ring.world.crash(m);
    ring.world.start(m);
    ring.run_for(20 * SECOND)
}

/// Machine 0 has written a key, lost every other node and been recovered.
fn lone_survivor(replicas: u8, nodes: usize) -> Checked<(Ring, String)> {
    let mut ring = Ring::formed(1, Settings { replicas, ..Settings::default() }, 0..nodes)?;
    let key = ring.keys_of(0).next().unwrap();
    assert!(ring.put(0, &key)?.is_ok());
    ring.run_for(60 * SECOND)?;
    (1..nodes).for_each(|m| ring.world.destroy(m));
    ring.run_for(20 * SECOND)?;
    ring.allow_loss();
    assert!(ring.recover(0, Span::ALL)?);
    ring.run_for(5 * SECOND)?;
    Ok((ring, key))
}

#[test]
#[should_panic(expected = "the range has stopped")]
fn known_issue_with_one_copy_a_recovered_last_node_stops_at_a_restart() {
    let (mut ring, key) = lone_survivor(1, 2).unwrap();
    assert!(ring.get(0, &key).unwrap().is_ok());
    restart(&mut ring, 0).unwrap();
    assert!(ring.get(0, &key).unwrap().is_ok(), "the range has stopped");
}

#[test]
#[should_panic(expected = "the range has stopped")]
fn known_issue_a_lone_survivor_that_restarts_needs_a_second_recovery() {
    let (mut ring, key) = lone_survivor(Settings::default().replicas, 3).unwrap();
    restart(&mut ring, 0).unwrap();
    (0..3).for_each(|_| _ = ring.join());
    ring.run_for(60 * SECOND).unwrap();
    assert!(ring.get(0, &key).unwrap().is_ok(), "the range has stopped");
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
