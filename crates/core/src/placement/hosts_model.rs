//! Checks the rule for hosts on every row of up to four nodes, with every mix of labels, machines and addresses.

use super::hosts::tests::node;
use super::{by_host, replicas};
use crate::rules::succession::{count_hosts, may_write, seats_a_host_twice};
use crate::types::{Peer, PeerInfo};

const NODES_MAX: usize = 4;
const LAN: [[u8; 4]; 3] = [[192, 168, 1, 1], [192, 168, 1, 2], [192, 168, 1, 3]];
const PUBLIC: [[u8; 4]; 3] = [[203, 0, 113, 1], [198, 51, 100, 1], [198, 52, 100, 1]];
/// What a node announces, and the LAN address that it has kept.
const PLACES: [([u8; 4], Option<[u8; 4]>); 8] = [
    (LAN[0], None),
    (LAN[1], None),
    (PUBLIC[0], Some(LAN[0])),
    (PUBLIC[0], Some(LAN[1])),
    (PUBLIC[0], Some(LAN[2])),
    (PUBLIC[0], None),
    (PUBLIC[1], None),
    (PUBLIC[2], None),
];

#[derive(Clone, Copy, Debug)]
struct Facts {
    label: Option<u64>,
    machine: u64,
    ip: [u8; 4],
    lan: Option<[u8; 4]>,
}

impl Facts {
    fn record(self, key: usize) -> Peer {
        let label = self.label.map(|label| format!("label-{label}"));
        let mut record = PeerInfo::clone(&node(key as u8, label.as_deref(), self.machine, self.ip));
        record.set_lan_ip(self.lan.map(Into::into));
        Peer::new(record)
    }
}

/// The rule as docs/internals/placement.md words it, with none of the product's code.
fn are_one_host(a: Facts, b: Facts) -> bool {
    let is_anywhere = |it: Facts| it.label.is_none() && LAN.contains(&it.ip);
    match (a.label, b.label) {
        (Some(one), Some(other)) => one == other,
        _ => a.machine == b.machine || a.ip == b.ip || is_anywhere(a) || is_anywhere(b),
    }
}

fn are_all_apart(row: &[Facts]) -> bool {
    (0..row.len()).all(|at| row[..at].iter().all(|other| !are_one_host(*other, row[at])))
}

/// Labels and machines are numbered as they first appear, since their names don't matter.
fn extend(row: &[Facts], records: &[Peer], check: &mut impl FnMut(&[Facts], &[Peer])) {
    check(row, records);
    if row.len() == NODES_MAX {
        return;
    }
    let new_label = row.iter().filter_map(|it| Some(it.label? + 1)).max().unwrap_or(0);
    let new_machine = row.iter().map(|it| it.machine + 1).max().unwrap_or(0);
    for label in (0..=new_label).map(Some).chain([None]) {
        for (machine, (ip, lan)) in (0..=new_machine).flat_map(|machine| PLACES.map(|it| (machine, it))) {
            let next = Facts { label, machine, ip, lan };
            extend(&[row, &[next]].concat(), &[records, &[next.record(row.len())]].concat(), check);
        }
    }
}

#[test]
fn a_roster_takes_writes_exactly_if_it_has_three_seats_and_no_two_on_one_host() {
    extend(&[], &[], &mut |row, seats| {
        let takes_writes = may_write(seats, 3) && !seats_a_host_twice(&Vec::from_iter(seats));
        assert_eq!(takes_writes, row.len() >= 3 && are_all_apart(row), "{row:?}");
    });
}

#[test]
fn placement_seats_no_host_twice_and_leaves_out_no_node_that_is_a_host_by_itself() {
    extend(&[], &[], &mut |row, ring| {
        let seats = replicas(ring, NODES_MAX, |_| true);
        for (at, record) in ring.iter().enumerate() {
            let mut mates = (0..row.len()).filter(|it| *it != at && are_one_host(row[*it], row[at]));
            match seats.contains(record) {
                true => assert!(mates.all(|mate| !seats.contains(&ring[mate])), "{row:?}"),
                false => assert!(mates.next().is_some(), "{row:?}"),
            }
        }
    });
}

#[test]
fn check_loses_each_node_with_some_host_and_finds_a_shared_host_wherever_there_is_one() {
    extend(&[], &[], &mut |row, ring| {
        let hosts = by_host(ring);
        assert!(ring.iter().all(|record| hosts.iter().any(|host| host.contains(&record))), "{row:?}");
        assert_eq!(hosts.iter().all(|host| host.len() == 1), are_all_apart(row), "{row:?}");
        assert_eq!(hosts.len(), count_hosts(ring), "{row:?}");
    });
}
