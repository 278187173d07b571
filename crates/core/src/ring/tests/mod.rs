//! Stories about the ring. Each runs by fingers alone, and again with the peer table.

mod absence;
mod figures;
mod known_issues;
mod nat;
mod net;
mod positions;
mod table;

use std::time::Duration;

use self::net::{Net, flat};
use crate::types::{Boot, Event, Intake, Peer, PeerInfo, Stop, ms, secs};

/// Runs a story on settled rings of `count` nodes. `RING_SEEDS` asks for more seeds.
fn on_rings(count: usize, story: impl Fn(&mut Net)) {
    let seeds = std::env::var("RING_SEEDS").map_or(2, |seeds| seeds.parse().expect("a number"));
    for (seed, table_capacity) in (0..seeds).flat_map(|seed| [(seed, 0), (seed, 100_000)]) {
        println!("seed {seed}, table capacity {table_capacity}");
        let mut net = Net::new(seed, table_capacity);
        grow(&mut net, count, ms(50));
        net.run_until(secs(30), Net::is_converged);
        net.run(secs(10));
        story(&mut net);
    }
}

/// Starts a new ring.
fn grow(net: &mut Net, count: usize, gap: Duration) -> usize {
    let founder = net.join(None, |_| {});
    for _ in 1..count {
        net.join(Some(founder), |_| {});
        net.run(gap);
    }
    founder
}

#[track_caller]
fn converges(net: &mut Net, limit: Duration) {
    println!("converged in {:?}", net.run_until(limit, Net::is_converged));
}

fn mean_hops(lookups: &[(u32, Duration)]) -> f64 {
    f64::from(lookups.iter().map(|(hops, _)| hops).sum::<u32>()) / lookups.len() as f64
}

#[test]
fn tiny_rings_form_and_shrink_to_one() {
    for count in 1..=4 {
        on_rings(count, |net| {
            for index in 1..count {
                net.look_up(&net.members(), true);
                net.nodes[index].is_up = false;
                converges(net, secs(6));
                assert!(net.nodes[0].overlay.dead_since(net.peer(index).id()).is_some());
            }
        });
    }
}

#[test]
fn a_storm_through_one_seed_gives_logarithmic_lookups() {
    on_rings(1, |net| {
        for _ in 0..500 {
            net.join(Some(0), |_| {});
            net.run(ms(120));
        }
        // The last one knows of no node but the seed until that has answered.
        net.run_until(secs(3), |net| net.nodes.iter().all(|node| node.overlay.is_joined()));
        net.nodes[0].is_up = false;
        converges(net, secs(20));
        net.run(secs(10));
        assert!(mean_hops(&net.look_up(&net.members(), true)) < 500f64.log2() * 0.7);
    });
}

#[test]
fn nodes_that_all_start_at_once_form_one_ring() {
    on_rings(1, |net| {
        for _ in 0..300 {
            net.join(Some(0), |_| {});
        }
        converges(net, secs(30));
    });
}

#[test]
fn a_crash_is_known_to_its_predecessor_in_two_seconds() {
    on_rings(60, |net| {
        let ring = net.members();
        let dead = net.peer(ring[9]);
        net.nodes[ring[9]].is_up = false;
        net.run_until(ms(2100), |net| net.nodes[ring[8]].overlay.dead_since(dead.id()).is_some());
        converges(net, secs(2));
    });
}

#[test]
fn a_suspected_stranger_stays_dead_until_it_returns() {
    on_rings(60, |net| {
        let ring = net.members();
        let (watcher, dead) = (ring[40], net.peer(ring[9]));
        let watch = |net: &mut Net, ticks| {
            for _ in 0..ticks {
                net.with(watcher, |overlay, cx| overlay.suspect(cx, &dead));
                net.run(ms(500));
            }
            net.nodes[watcher].overlay.dead_since(dead.id())
        };
        assert_eq!(watch(net, 10), None);
        net.nodes[ring[9]].is_up = false;
        let since = watch(net, 5).expect("a verdict");
        assert_eq!(watch(net, 200), Some(since));
        let moved = net.rerun(ring[9], 60);
        assert_eq!(watch(net, 60), None);
        assert_eq!(net.nodes[watcher].overlay.peer(dead.id()), Some(&net.peer(moved)));
    });
}

#[test]
fn a_host_with_a_long_row_of_neighbours_dies() {
    on_rings(40, |net| {
        let row: Vec<usize> = (0..100)
            .map(|_| {
                net.run(ms(100));
                net.join(Some(0), |config| {
                    config.me.contact.key.0[..2].fill(0x55);
                    config.me.host = "big".into();
                })
            })
            .collect();
        converges(net, secs(30));
        row.iter().for_each(|index| net.nodes[*index].is_up = false);
        converges(net, secs(6));
    });
}

#[test]
fn half_of_the_nodes_die_at_once() {
    on_rings(200, |net| {
        (0..100).for_each(|index| net.nodes[index].is_up = false);
        converges(net, secs(15));
        net.look_up(&net.members(), true);
    });
}

#[test]
fn the_sides_of_a_cut_merge_however_long_it_lasted() {
    for (side, length) in [(1, 3), (1, 100), (10, 2), (10, 12), (10, 300), (50, 60)] {
        on_rings(100, |net| {
            net.paths = Box::new(move |from, to| flat(from, to).filter(|_| (from < side) == (to < side)));
            net.run(secs(length));
            net.paths = Box::new(flat);
            converges(net, secs(30));
        });
    }
}

#[test]
fn one_seed_merges_two_rings() {
    on_rings(150, |net| {
        let other = grow(net, 150, ms(50));
        net.run(secs(60));
        net.offer_seed(7, other);
        converges(net, secs(30));
    });
}

#[test]
fn every_node_restarts_at_once() {
    on_rings(100, |net| {
        (0..100).for_each(|index| _ = net.rerun(index, index));
        converges(net, secs(15));
        assert_eq!(net.members().len(), 100);
    });
}

#[test]
fn a_restart_supersedes_a_higher_incarnation_and_shortens_no_list() {
    on_rings(40, |net| {
        let ring = net.members();
        net.rerun(ring[5], ring[5]);
        net.nodes[ring[20]].is_up = false;
        net.rerun(ring[20], 40);
        for _ in 0..300 {
            net.run(ms(10));
            assert!(net.nodes[ring[4]].overlay.successors().len() >= 7);
        }
        converges(net, secs(3));
        assert_eq!(net.members().len(), 40);
    });
}

#[test]
fn an_emptied_node_rejoins_when_its_successor_has_restarted_too() {
    on_rings(5, |net| {
        let ring = net.members();
        let mut config = net.config(ring[1]);
        config.me.contact = net.peer(ring[1]).contact;
        net.start(config, Vec::new(), false);
        net.rerun(ring[2], ring[2]);
        converges(net, secs(10));
    });
}

#[test]
fn a_departed_node_returns_whatever_incarnation_it_guesses() {
    for incarnation in 0..4 {
        on_rings(5, |net| {
            net.with(2, |overlay, cx| overlay.depart(cx));
            net.run(secs(1));
            let mut config = net.config(2);
            (config.me.contact, config.me.incarnation) = (net.peer(2).contact, incarnation);
            net.start(config, net.nodes[2].remembered.clone(), true);
            converges(net, secs(6));
        });
    }
}

#[test]
fn broken_pairs_and_slow_nodes_are_not_deaths() {
    on_rings(100, |net| {
        let ring = net.members();
        let cuts = [(ring[3], ring[4]), (ring[4], ring[3]), (ring[20], ring[21]), (ring[31], ring[30])];
        net.paths = Box::new(move |from, to| {
            let is_cut = cuts.contains(&(from, to)) || (from * to + from + to) % 97 == 5;
            (!is_cut).then(|| ms(if from % 25 == 0 { 540 } else { 40 }))
        });
        for _ in 0..20 {
            net.run(secs(5));
            net.look_up(&ring, true);
        }
        assert_eq!(net.losses(), 0);
        assert!(net.is_converged());
    });
}

#[test]
fn a_starved_machine_has_no_deaths() {
    on_rings(100, |net| {
        for _ in 0..6000 {
            let index = net.rng.usize(..100);
            if net.nodes[index].paused_until < net.now {
                net.nodes[index].paused_until = net.now + ms(net.rng.u64(..900));
            }
            net.run(ms(10));
        }
        assert_eq!(net.losses(), 0);
    });
}

#[test]
fn a_node_that_was_away_accuses_nobody() {
    for absence in ["paused", "cut off", "deaf", "mute"] {
        on_rings(40, |net| {
            let before = net.ring();
            match absence {
                "paused" => net.nodes[7].paused_until = net.now + secs(15),
                "cut off" => net.paths = Box::new(|from, to| flat(from, to).filter(|_| from != 7 && to != 7)),
                "deaf" => net.paths = Box::new(|from, to| flat(from, to).filter(|_| to != 7)),
                _ => net.paths = Box::new(|from, to| flat(from, to).filter(|_| from != 7)),
            }
            net.run(secs(14));
            let away = net.peer(7);
            assert!(!net.nodes.iter().any(|node| node.overlay.successors().contains(&away)), "{absence}");
            net.paths = Box::new(flat);
            converges(net, secs(10));
            for peer in before.iter().filter(|peer| peer.id() != away.id()) {
                assert!(net.ring().contains(peer), "{absence}: a bystander had to refute its death");
                assert!(net.nodes.iter().all(|node| node.overlay.dead_since(peer.id()).is_none()));
            }
        });
    }
}

#[test]
fn gateways_and_departed_nodes_look_up_but_take_no_place() {
    on_rings(30, |net| {
        let gateway = net.join(Some(0), |config| config.gateway = true);
        net.with(5, |overlay, cx| overlay.depart(cx));
        converges(net, secs(2));
        net.run(secs(40));
        net.look_up(&[gateway, 5].repeat(20), false);
        net.join(Some(gateway), |_| {});
        converges(net, secs(5));
    });
}

#[test]
fn a_change_of_intake_reaches_the_lists() {
    on_rings(30, |net| {
        net.with(5, |overlay, cx| overlay.republish(cx, cx.me.contact.addr, Intake::Full));
        converges(net, secs(2));
    });
}

#[test]
fn lists_grow_with_the_replica_count() {
    on_rings(30, |net| {
        for (replicas, len) in [(3, 10), (11, 18)] {
            net.nodes.iter_mut().for_each(|node| node.cx.config.replicas = replicas);
            net.run_until(secs(4), |net| {
                net.nodes.iter().all(|node| node.overlay.chord.placement.len() == len)
            });
        }
    });
}

#[test]
fn of_two_processes_with_one_key_the_later_stops() {
    on_rings(20, |net| {
        for original in 0..6 {
            let copy = net.rerun(original, net.nodes.len());
            net.run(secs(5));
            let stop = Event::Stop(Stop::Duplicate(net.peer(original).contact));
            assert_eq!(net.nodes[copy].cx.events, [stop]);
            assert!(net.nodes[original].is_up);
            converges(net, secs(10));
        }
    });
}

#[test]
fn a_run_rises_above_a_past_run_with_its_incarnation_that_only_strangers_hold() {
    for is_same_address in [true, false] {
        let mut net = Net::settled(1, 0, 40);
        net.run(secs(2));
        let ring = net.members();
        let (node, stranger) = (ring[0], ring[25]);
        let present = net.peer(node);
        let mut past = PeerInfo { boot: Boot(7), ..(*present).clone() };
        if !is_same_address {
            past.contact.addr = net.peer(ring[1]).contact.addr;
        }
        net.with(stranger, |overlay, cx| {
            // The stranger has heard nothing from the node itself, so it can't tell which record is true.
            overlay.learn(cx, &Peer::new(past));
            overlay.learn(cx, &present);
        });
        net.run(ms(300));
        assert!(net.peer(node).incarnation > present.incarnation);
    }
}
