//! Which nodes count as one host, and what a change in that may cost.

use std::collections::BTreeSet;

use ringkeep_core::{Failure, Table};
use ringkeep_sim::{Checked, Ring, SECOND, Settings, is};

const KEYS: usize = 60;
/// A simulated port names a region, from this one up.
const PORT_FIRST: u16 = 7000;

fn records_of(ring: &Ring, m: usize) -> usize {
    ring.world.machines[m].disk.ids(Table::Records).len()
}

fn move_to(ring: &mut Ring, m: usize, ip: [u8; 4], port: u16) {
    ring.world.move_to(m, (ip, port).into());
}

fn restart(ring: &mut Ring, m: usize) -> Checked {
    ring.world.crash(m);
    ring.world.start(m);
    ring.run_for(60 * SECOND)
}

#[test]
fn a_machine_with_a_labelled_node_and_an_unlabelled_one_holds_each_record_once() -> Checked {
    let mut ring = Ring::formed(1, Settings::default(), [0, 1, 2, 2])?;
    ring.fill(KEYS)?;
    ring.world.machines[3].is_unlabelled = true;
    restart(&mut ring, 3)?;
    let held = [2, 3].map(|m| BTreeSet::from_iter(ring.world.machines[m].disk.ids(Table::Records)));
    assert!(held[0].is_disjoint(&held[1]));
    assert_eq!([records_of(&ring, 0), records_of(&ring, 1)], [KEYS; 2]);
    ring.finish()
}

/// Five machines without labels that hold five copies, and a port for each.
fn five_machines() -> Checked<(Ring, Vec<(usize, u16)>)> {
    let mut ring =
        Ring::formed(1, Settings { replicas: 5, names_hosts: false, ..Settings::default() }, 0..5)?;
    ring.fill(KEYS)?;
    ring.run_for(30 * SECOND)?;
    Ok((ring, (0..5).zip(PORT_FIRST..).collect()))
}

fn five_behind_one_router() -> Checked<Ring> {
    let (mut ring, ports) = five_machines()?;
    // A simulated machine answers at one address only, so all at once would lose each other.
    for (m, port) in ports {
        move_to(&mut ring, m, [203, 0, 0, 1], port);
        ring.run_for(3 * SECOND)?;
    }
    Ok(ring)
}

#[test]
fn an_offices_machines_keep_their_copies_and_take_writes_once_they_learn_their_routers_address() -> Checked {
    let mut ring = five_behind_one_router()?;
    ring.run_for(60 * SECOND)?;
    for m in 0..5 {
        assert_eq!(ring.put(m, "k0")?.err(), None, "through {m}");
        restart(&mut ring, m)?;
        assert_eq!([0, 1, 2, 3, 4].map(|m| records_of(&ring, m)), [KEYS; 5]);
    }
    Ok(())
}

/// Owners learn of the moves one at a time.
#[test]
fn homes_that_are_moved_behind_one_address_keep_their_copies() -> Checked {
    let (mut ring, ports) = five_machines()?;
    for (m, port) in ports {
        // Another machine has no claim to the private address at which the node was seated.
        ring.world.crash(m);
        ring.world.machines[m].host += 5;
        move_to(&mut ring, m, [203, 0, 0, 1], port);
    }
    (0..5).for_each(|m| ring.world.start(m));
    (0..5).for_each(|m| ring.introduce(m));
    ring.run_for(120 * SECOND)?;
    assert_eq!(ring.put(0, "k0")?, Err(Failure::TooFewHosts));
    assert_eq!([0, 1, 2, 3, 4].map(|m| records_of(&ring, m)), [KEYS; 5], "copies were dropped");
    Ok(())
}

fn join_from_elsewhere(ring: &mut Ring) -> Checked {
    let m = ring.join();
    move_to(ring, m, [198, m as u8, 0, 1], PORT_FIRST);
    ring.run_for(120 * SECOND)
}

#[test]
fn guests_at_one_public_address_are_one_host_once_a_member_is_elsewhere() -> Checked {
    let mut ring = five_behind_one_router()?;
    let copies = |ring: &Ring| (0..5).map(|m| records_of(ring, m)).sum::<usize>();
    join_from_elsewhere(&mut ring)?;
    assert_eq!(ring.put(0, "k0")?, Err(Failure::TooFewHosts));
    assert!(copies(&ring) >= 4 * KEYS, "copies were dropped");
    join_from_elsewhere(&mut ring)?;
    assert_eq!(ring.put(0, "k0")?.err(), None);
    assert_eq!([copies(&ring), records_of(&ring, 5), records_of(&ring, 6)], [KEYS; 3]);
    Ok(())
}

#[test]
fn guests_take_no_write_alone_while_a_member_elsewhere_waits_for_its_copy() -> Checked {
    let mut ring = five_behind_one_router()?;
    ring.world.screen(0..6, is!(Transfer(_)));
    join_from_elsewhere(&mut ring)?;
    assert_eq!(records_of(&ring, 5), 0);
    for key in 0..KEYS {
        assert_eq!(ring.put(0, &format!("k{key}"))?, Err(Failure::TooFewHosts));
    }
    Ok(())
}

#[test]
fn an_office_with_a_dead_machine_takes_writes_once_its_router_has_a_new_address() -> Checked {
    let mut ring = Ring::formed(1, Settings { names_hosts: false, ..Settings::default() }, 0..3)?;
    for (last_byte, machines) in [(1, 0..3), (2, 0..2)] {
        for (m, port) in machines.zip(PORT_FIRST..) {
            move_to(&mut ring, m, [203, 0, 0, last_byte], port);
            ring.run_for(10 * SECOND)?;
        }
        ring.world.crash(2);
        ring.run_for(40 * SECOND)?;
        for key in 0..KEYS {
            assert_eq!(ring.put(0, &format!("k{key}"))?.err(), None);
        }
    }
    Ok(())
}

#[test]
fn guests_stay_one_host_when_their_outsider_is_gone_and_after_restarts() -> Checked {
    let mut ring = five_behind_one_router()?;
    join_from_elsewhere(&mut ring)?;
    ring.world.crash(5);
    for m in 0..5 {
        restart(&mut ring, m)?;
        for key in 0..KEYS {
            assert_eq!(ring.put(0, &format!("k{key}"))?, Err(Failure::TooFewHosts));
        }
    }
    Ok(())
}

#[test]
#[should_panic(expected = "TooFewHosts")]
fn known_issue_an_office_refuses_writes_while_only_some_know_their_routers_new_address() {
    let mut ring = five_behind_one_router().unwrap();
    move_to(&mut ring, 0, [203, 0, 0, 2], PORT_FIRST);
    ring.run_for(40 * SECOND).unwrap();
    for key in 0..KEYS {
        assert_eq!(ring.put(1, &format!("k{key}")).unwrap().err(), None);
    }
}

/// The guests are asked after the one that moved has gone.
fn lose_a_guest_that_moved_away(are_all_off_meanwhile: bool) -> Checked {
    let mut ring = five_behind_one_router()?;
    move_to(&mut ring, 4, [204, 0, 0, 1], PORT_FIRST);
    ring.run_for(15 * SECOND)?;
    ring.world.crash(4);
    for m in (0..4).filter(|_| are_all_off_meanwhile) {
        ring.world.crash(m);
        ring.world.start(m);
    }
    for wait in [0, 60, 600] {
        ring.run_for(wait * SECOND)?;
        for key in 0..KEYS {
            assert!(ring.put(0, &format!("k{key}"))?.is_err(), "one machine took a write");
        }
    }
    Ok(())
}

#[test]
fn guests_stay_one_host_when_one_that_moved_away_is_lost() -> Checked {
    lose_a_guest_that_moved_away(false)
}

#[test]
fn guests_that_restart_remember_the_one_that_moved_away() -> Checked {
    lose_a_guest_that_moved_away(true)
}

#[test]
fn an_office_takes_writes_after_a_power_cut_that_came_while_its_addresses_differed() -> Checked {
    let mut ring = five_behind_one_router()?;
    move_to(&mut ring, 4, [203, 0, 0, 2], PORT_FIRST + 4);
    ring.run_for(15 * SECOND)?;
    (0..5).for_each(|m| ring.world.crash(m));
    (0..4).for_each(|m| ring.world.start(m));
    ring.run_for(90 * SECOND)?;
    ring.world.start(4);
    for (m, port) in (0..4).zip(PORT_FIRST..) {
        ring.run_for(10 * SECOND)?;
        move_to(&mut ring, m, [203, 0, 0, 2], port);
    }
    ring.run_for(60 * SECOND)?;
    for key in 0..KEYS {
        assert_eq!(ring.put(0, &format!("k{key}"))?.err(), None);
    }
    Ok(())
}
