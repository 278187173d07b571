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
