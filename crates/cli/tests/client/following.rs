//! Which of its nodes a reader of the feed turns to, when the first is cut off from its ring.

use std::net::TcpListener;
use std::time::{Duration, Instant};

use crate::relays::{ask, balancer};
use crate::shell::Ran;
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
