//! What the host refuses a node.

use std::io::Write;

use rustix::fs::{OFlags, fcntl_setfl};
use rustix::process::{Pid, Resource, Rlimit, prlimit};

use crate::harness::{Place, Process};

#[test]
fn a_log_that_nobody_reads_stops_nothing() {
    let place = Place::founded(1);
    let (_unread, mut log) = std::io::pipe().unwrap();
    fcntl_setfl(&log, OFlags::NONBLOCK).unwrap();
    while log.write(b"full").is_ok() {}
    fcntl_setfl(&log, OFlags::empty()).unwrap();
    let mut command = place.command(&place.node_line(0, 0));
    command.stderr(log);
    let mut node = Process::spawn(command);
    place.settle([0]);
    assert_eq!(place.load(0, 10), place.records(0));
    assert!(node.terminate().success());
}

#[test]
fn a_node_with_no_descriptor_left_goes_on_storing_and_does_not_blame_its_disk() {
    let place = Place::founded(3);
    let mut ring = place.ring(3);
    drop(ring.pop());
    let limit = |current| {
        let limit = Rlimit { current: Some(current), maximum: Some(1024) };
        prlimit(Pid::from_raw(ring[1].pid() as i32), Resource::Nofile, limit).unwrap();
    };
    limit(0);
    // Each of these needs the starved node's disk. The end of their burst calls for a flush.
    let records = place.load(0, 1000);
    std::thread::sleep(std::time::Duration::from_secs(5));
    assert_eq!(place.load(0, 1000), records);
    limit(1024);
    assert_eq!(place.records(1), records);
    assert!(!place.read("node1.log").contains("disk"));
}

/// A capped table could not tell a cut, and so let a write begin late.
#[test]
fn an_old_setting_of_the_tables_capacity_caps_nothing_and_stops_no_node() {
    let place = Place::founded(3);
    let _ring = place.ring(3);
    let _by_flag = place.spawn(&format!("{} --table-capacity 0", place.node_line(3, 3)), "node3");
    let mut command = place.command(&place.node_line(4, 4));
    command.env("RINGKEEP_TABLE_CAPACITY", "2");
    let _by_variable = Process::spawn(command);
    place.settle(0..5);
    let lists_all = |slot| place.status(slot).is_some_and(|it| it.known_peers == 5);
    place.until("whole tables", || lists_all(3) && lists_all(4));
    assert!(place.read("node3.log").contains("are ignored"));
}
