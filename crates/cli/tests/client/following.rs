//! A reader of the feed whose node is cut off from its ring, or whose replies are held up.

use std::net::TcpListener;
use std::sync::{Arc, Once};
use std::time::{Duration, Instant};

use crate::relays::{ask, balancer};
use crate::ring::Ring;
use crate::shell::{Ran, Shell};
use crate::stand_in::StandIn;

fn follow_beside(others: &str) -> Ran {
    let (cut_off, mut shell) = StandIn::start();
    cut_off.world().is_cut_off = true;
    shell.node += &format!(",{others}");
    shell.run("follow --once")
}

#[test]
fn a_follower_turns_to_a_node_that_is_far_away() {
    let (node, shell) = StandIn::start();
    node.world().deletion = Some(("k0", 5));
    let address = shell.node;
    let far = balancer(move |request| {
        std::thread::sleep(Duration::from_millis(600));
        ask(&address, request)
    });
    follow_beside(&far).exits(0).says("k0");
}

#[test]
fn silent_nodes_cost_a_follower_one_wait_between_them() {
    let silent = [(); 8].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let (addresses, began) =
        (silent.each_ref().map(|it| it.local_addr().unwrap().to_string()), Instant::now());
    follow_beside(&addresses.join(",")).exits(4).says("held up");
    assert!(began.elapsed() < Duration::from_secs(12), "{:?}", began.elapsed());
}

#[test]
fn a_follower_turns_back_from_a_node_that_has_no_feed() {
    let (node, shell) = StandIn::start();
    node.world().has_no_feed = true;
    follow_beside(&shell.node).exits(4).says("held up");
}

#[test]
fn a_reply_that_an_erasure_overtakes_leaves_no_value_in_the_archive() {
    let ring = Ring::start(3);
    ring.shell.run("follow --once --out archive").exits(0);
    ring.shell.run("put doomed SECRET").exits(0);
    ring.shell.run("put other KEPT").exits(0);
    let (node, archive, erasure) = (ring.http(0), ring.shell.path("archive"), Arc::new(Once::new()));
    let (erase, has_erased) = (format!("erase doomed --archive {}", archive.display()), erasure.clone());
    let slow_line = balancer(move |request| {
        let reply = ask(&node, request);
        if reply.contains("SECRET") {
            erasure.call_once(|| drop(Shell::new(node.clone()).run(&erase).exits(0)));
        }
        reply
    });
    ring.shell.run(&format!("follow --once --out archive --node {slow_line}")).exits(0);

    let lines = ring.shell.read("archive/changes-000001.jsonl");
    assert!(has_erased.is_completed() && lines.contains("KEPT") && !lines.contains("SECRET"), "{lines}");
}
