//! `leave`, against a node whose handover never ends.

use ringkeep_core::Id;
use ringkeep_json::{LACKS_HEIRS, RingId};
use serde_json::{Value, json};

use crate::shell::{Shell, wait_until};
use crate::stand_in::StandIn;

fn range(phase: &str) -> Value {
    json!({
        "start": RingId(Id::MIN), "end": RingId(Id::MAX), "keys": 1, "digest": "", "settled": false, "bytes": 1,
        "tombstones": 0, "phase": phase, "epoch": 1, "owning": false, "members": [], "waiting_for": [],
    })
}

fn leaver(ranges: &[Value], problems: &[&str]) -> (StandIn, Shell) {
    let (node, shell) = StandIn::start();
    let status = json!({ "leaving": true, "leave_waits": true, "ranges": ranges, "problems": problems });
    node.world().status = status.as_object().unwrap().clone();
    (node, shell)
}

#[test]
fn a_leave_that_is_held_up_ends_and_says_why_but_one_that_copies_goes_on() {
    let start = |(node, shell): (StandIn, Shell)| {
        let errors = std::fs::File::create(shell.path("errors")).unwrap();
        (shell.command(["leave", "--timeout", "1"]).stderr(errors).spawn().unwrap(), node, shell)
    };
    let (mut copying, _node, _shell) = start(leaver(&[range("moving")], &[]));
    let held_up = [
        (start(leaver(&[range("no_quorum")], &[])), "One of its ranges has no quorum"),
        (start(leaver(&[range("moving")], &[LACKS_HEIRS])), LACKS_HEIRS),
        (start(leaver(&[], &[])), "A range near it doesn't answer"),
    ];
    for ((mut leave, _node, shell), why) in held_up {
        wait_until("the command has ended", || leave.try_wait().unwrap().is_some());
        assert_eq!(leave.wait().unwrap().code(), Some(2));
        assert!(shell.read("errors").contains(&format!("is held up. {why}")), "{}", shell.read("errors"));
    }
    std::thread::sleep(std::time::Duration::from_secs(1));
    assert!(copying.try_wait().unwrap().is_none());
    copying.kill().unwrap();
    copying.wait().unwrap();
}

#[test]
fn a_leave_ends_if_its_node_stops_answering() {
    let (node, shell) = leaver(&[range("moving")], &[]);
    let errors = std::fs::File::create(shell.path("errors")).unwrap();
    let mut leave = shell.command(["leave", "--timeout", "1"]).stderr(errors).spawn().unwrap();
    wait_until("it has begun", || shell.read("errors").contains("is handing over"));
    node.world().refuses_status = true;
    wait_until("the command has ended", || leave.try_wait().unwrap().is_some());
    assert_eq!(leave.wait().unwrap().code(), Some(2));
    assert!(shell.read("errors").contains("lost touch"), "{}", shell.read("errors"));
}
