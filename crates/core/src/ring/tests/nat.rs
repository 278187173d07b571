//! Nodes behind routers.

use super::net::Net;
use crate::types::{Intake, ms, secs};

#[test]
fn lookups_of_several_hops_are_answered_behind_a_nat_that_rewrites_ports() {
    for (is_gateway, table_capacity) in [(false, 0), (false, 1000), (true, 0), (true, 1000)] {
        let mut net = Net::settled(1, table_capacity, 100);
        let asker = net.join(Some(0), |config| config.gateway = is_gateway);
        net.loss = 0.0;
        net.run(secs(20));
        net.behind_nat = Some(asker);
        for _ in 0..30 {
            let (hops, wait) = net.look_up(&[asker], true)[0];
            assert!(wait < ms(50) * (hops + 2), "{hops} hops took {wait:?}");
        }
    }
}

#[test]
fn a_gateway_saves_the_new_addresses_of_the_few_open_nodes() {
    let mut net = Net::settled(1, 1000, 10);
    for hidden in 2..10 {
        net.with(hidden, |ring, cx| ring.publish_relays(cx, Some(Vec::new())));
    }
    net.run(secs(5));
    let gateways = Vec::from_iter((0..10).map(|_| net.join(Some(0), |config| config.gateway = true)));
    net.run(secs(10));
    for open in 0..2 {
        let mut moved = net.peer(open).contact;
        moved.addr.set_port(7001);
        net.with(open, |ring, cx| ring.republish(cx, moved.addr, Intake::Open));
        net.run(secs(15));
        assert!(gateways.iter().all(|gateway| net.nodes[*gateway].remembered.contains(&moved)));
    }
}
