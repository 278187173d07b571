//! Which nodes count as one host, and what a change in that may cost.

use std::collections::BTreeSet;

use ringkeep_core::{Failure, Table, rules::succession::count_hosts};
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
    move_to(&mut ring, 3, [203, 0, 0, 1], PORT_FIRST);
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

/// Orderers learn of the moves one at a time.
#[test]
fn homes_that_are_moved_behind_one_address_keep_their_copies() -> Checked {
    let (mut ring, ports) = five_machines()?;
    for (m, port) in ports {
        ring.world.crash(m);
        move_to(&mut ring, m, [203, 0, 0, 1], port);
    }
    (0..5).for_each(|m| ring.world.start(m));
    (0..5).for_each(|m| ring.introduce(m));
    ring.run_for(120 * SECOND)?;
    assert_eq!(ring.put(0, "k0")?, Err(Failure::TooFewHosts));
    assert_eq!([0, 1, 2, 3, 4].map(|m| records_of(&ring, m)), [KEYS; 5], "copies were dropped");
    Ok(())
}

/// Five machines at private addresses that hold five copies, and have just all restarted without their labels.
fn office_without_labels() -> Checked<Ring> {
    let mut ring = Ring::formed(1, Settings { replicas: 5, ..Settings::default() }, 0..5)?;
    ring.fill(KEYS)?;
    ring.run_for(30 * SECOND)?;
    for m in 0..5 {
        ring.world.crash(m);
        ring.world.machines[m].is_unlabelled = true;
    }
    (0..5).for_each(|m| ring.world.start(m));
    ring.run_for(60 * SECOND)?;
    Ok(ring)
}

fn learn_routers_address(ring: &mut Ring, last_byte: u8, machines: std::ops::Range<usize>) -> Checked {
    // A simulated machine answers at one address only, so all at once would lose each other.
    for m in machines {
        move_to(ring, m, [203, 0, 0, last_byte], PORT_FIRST + m as u16);
        ring.run_for(10 * SECOND)?;
    }
    Ok(())
}

fn demand_of_puts(ring: &mut Ring, failure: Option<Failure>) -> Checked {
    for key in 0..KEYS {
        assert_eq!(ring.put(0, &format!("k{key}"))?.err(), failure);
    }
    Ok(())
}

fn copies(ring: &Ring) -> [usize; 5] {
    [0, 1, 2, 3, 4].map(|m| records_of(ring, m))
}

#[test]
fn nodes_at_private_addresses_take_no_write_and_keep_their_copies_until_they_have_labels() -> Checked {
    let mut ring = office_without_labels()?;
    demand_of_puts(&mut ring, Some(Failure::TooFewHosts))?;
    assert_eq!(copies(&ring), [KEYS; 5]);
    for key in 0..KEYS {
        assert!(ring.get(key % 5, &format!("k{key}"))?.is_ok());
    }
    for m in 0..5 {
        ring.world.machines[m].is_unlabelled = false;
        restart(&mut ring, m)?;
        demand_of_puts(&mut ring, (m < 2).then_some(Failure::TooFewHosts))?;
        assert!(copies(&ring).iter().sum::<usize>() >= if m < 2 { 5 } else { m + 1 } * KEYS);
    }
    ring.finish()
}

#[test]
fn guests_found_no_archive() -> Checked {
    let mut ring = Ring::new(1, Settings { names_hosts: false, ..Settings::default() });
    for host in 0..3 {
        let m = ring.join();
        move_to(&mut ring, m, [192, 168, 122, host], PORT_FIRST);
        ring.introduce(m);
    }
    ring.run_for(60 * SECOND)?;
    demand_of_puts(&mut ring, Some(Failure::TooFewHosts))?;
    ring.world.settings.names_hosts = true;
    (0..3).try_for_each(|m| restart(&mut ring, m))?;
    demand_of_puts(&mut ring, None)
}

fn join_from_elsewhere(ring: &mut Ring) -> Checked {
    let m = ring.join();
    move_to(ring, m, [198, m as u8, 0, 1], PORT_FIRST);
    ring.run_for(120 * SECOND)
}

#[test]
fn guests_are_one_host_of_three_once_two_members_are_elsewhere() -> Checked {
    let mut ring = guests_behind_one_router()?;
    join_from_elsewhere(&mut ring)?;
    demand_of_puts(&mut ring, Some(Failure::TooFewHosts))?;
    assert!(copies(&ring).iter().sum::<usize>() >= 4 * KEYS, "copies were dropped");
    join_from_elsewhere(&mut ring)?;
    demand_of_puts(&mut ring, None)?;
    assert_eq!([copies(&ring).iter().sum(), records_of(&ring, 5), records_of(&ring, 6)], [KEYS; 3]);
    Ok(())
}

fn guests_behind_one_router() -> Checked<Ring> {
    let mut ring = office_without_labels()?;
    learn_routers_address(&mut ring, 1, 0..5).map(|()| ring)
}

#[test]
fn guests_take_no_write_alone_while_a_member_elsewhere_waits_for_its_copy() -> Checked {
    let mut ring = guests_behind_one_router()?;
    ring.world.screen(0..6, is!(Transfer(_)));
    join_from_elsewhere(&mut ring)?;
    assert_eq!(records_of(&ring, 5), 0);
    demand_of_puts(&mut ring, Some(Failure::TooFewHosts))
}

#[test]
fn guests_stay_one_host_when_their_outsider_is_gone_and_after_restarts() -> Checked {
    let mut ring = guests_behind_one_router()?;
    join_from_elsewhere(&mut ring)?;
    ring.world.crash(5);
    for m in 0..5 {
        restart(&mut ring, m)?;
        demand_of_puts(&mut ring, Some(Failure::TooFewHosts))?;
    }
    Ok(())
}

/// The guests are asked after the one that moved has gone.
fn lose_a_guest_that_moved_away(are_all_off_meanwhile: bool) -> Checked {
    let mut ring = guests_behind_one_router()?;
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
fn guests_that_restart_stay_one_host_when_one_that_moved_away_is_lost() -> Checked {
    lose_a_guest_that_moved_away(true)
}

#[test]
fn guests_that_learn_their_routers_addresses_one_by_one_never_pass_for_three_hosts() -> Checked {
    let mut ring = office_without_labels()?;
    for (last_byte, machines) in [(1, 0..2), (2, 0..1), (2, 1..5)] {
        learn_routers_address(&mut ring, last_byte, machines)?;
        demand_of_puts(&mut ring, Some(Failure::TooFewHosts))?;
    }
    Ok(())
}

#[test]
fn no_put_succeeds_while_check_counts_one_host_beside_a_labelled_newcomer() -> Checked {
    let mut ring = guests_behind_one_router()?;
    let newcomer = ring.join();
    learn_routers_address(&mut ring, 1, newcomer..newcomer + 1)?;
    ring.run_for(60 * SECOND)?;
    let nodes = Vec::from_iter((0..6).map(|m| ring.world.machines[m].status().unwrap().me));
    assert_eq!(count_hosts(&nodes), 1);
    demand_of_puts(&mut ring, Some(Failure::TooFewHosts))
}

#[test]
fn a_labelled_office_keeps_its_copies_and_takes_writes_as_its_routers_address_changes() -> Checked {
    let mut ring = Ring::formed(1, Settings { replicas: 5, ..Settings::default() }, 0..5)?;
    ring.fill(KEYS)?;
    for (last_byte, machines) in [(1, 0..5), (2, 0..1), (2, 1..5)] {
        learn_routers_address(&mut ring, last_byte, machines)?;
        ring.run_for(40 * SECOND)?;
        demand_of_puts(&mut ring, None)?;
        assert_eq!(copies(&ring), [KEYS; 5]);
    }
    Ok(())
}

#[test]
fn a_node_at_a_private_address_takes_no_host_from_a_ring_and_gets_no_seat() -> Checked {
    let (mut ring, _) = five_machines()?;
    for n in 1..=4 {
        let m = ring.join();
        move_to(&mut ring, m, [192, 168, 1, n], PORT_FIRST);
    }
    ring.run_for(120 * SECOND)?;
    demand_of_puts(&mut ring, None)?;
    assert_eq!((copies(&ring), (5..9).map(|m| records_of(&ring, m)).sum()), ([KEYS; 5], 0));
    Ok(())
}
