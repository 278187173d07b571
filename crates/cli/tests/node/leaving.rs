//! Nodes that go for good, by `leave` or `revoke`.

use rustix::process::Signal;

use crate::harness::{Place, signal};

#[test]
fn leave_fails_if_the_node_dies_before_its_leave_is_on_disk() {
    let place = Place::founded(3);
    let mut ring = place.ring(4);
    let mut leave = place.spawn(&format!("leave {}", place.at(3)), "leave");
    place.until("it lingers", || place.status(3).is_none_or(|status| status.leaving && !status.leave_waits));
    // Time for the command to see that too.
    std::thread::sleep(std::time::Duration::from_millis(500));
    drop(ring.pop());
    let is_on_disk = ringkeep_node::Folder::has_left(&place.path("node3")).unwrap();
    assert!(!leave.wait().success() || is_on_disk, "{}", place.read("leave.log"));
}

#[test]
fn a_leave_goes_on_in_the_run_that_follows_lost_time() {
    let place = Place::founded(3);
    let mut ring = place.ring(4);
    let records = place.load(0, 50);
    ring[..3].iter().for_each(|node| signal(node.pid(), Signal::STOP));
    place.ok(&format!("leave --no-wait {}", place.at(3)));
    place.lose_time(&ring[3], "node3");
    ring[..3].iter().for_each(|node| signal(node.pid(), Signal::CONT));
    assert!(ring[3].wait().success());
    assert_eq!(place.records(0), records);
}

#[test]
fn a_stopped_node_that_a_quorum_needs_is_not_shut_out() {
    let place = Place::founded(3);
    let mut ring = place.ring(4);
    let records = place.load(0, 200);
    let id = place.status(2).unwrap().id.0;
    ring.truncate(2);
    place.fails(
        &format!("revoke node {id} --wait 20s --data node0 {}", place.at(0)),
        "no node is shut out yet",
    );
    let _other = place.node(3);
    assert!(place.node(2).wait().success(), "it comes back, hands its ranges over, and leaves");
    assert_eq!(place.records(0), records);
}

#[test]
fn an_invitation_is_not_shut_out_while_a_roster_names_a_node_that_may_have_joined_with_it() {
    let place = Place::founded(3);
    let mut ring = vec![place.node(0), place.node(1)];
    place.ok("invite --data node0 --out other");
    ring.push(place.spawn(&place.node_line(2, 2).replace("--invite invite", "--invite other"), "node2"));
    place.settle(0..3);
    drop(ring.pop());
    // A gateway that starts now has never seen that node's credential.
    let _gateway = place.spawn(&format!("{} --gateway", place.node_line(3, 3)), "node3");
    place.until("it serves", || place.run(&format!("put k v {}", place.at(3))).status.success());
    let line = format!("revoke invitation other --shut-out-nodes --wait 20s --data node0 {}", place.at(3));
    place.fails(&line, "no node is shut out yet");
}
