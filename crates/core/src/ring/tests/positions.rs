//! Positions, as whole rings learn and spread them.

use super::grow;
use super::net::{Net, Process};
use crate::context::config::Config;
use crate::ring::env::Env;
use crate::ring::locator::Locator;
use crate::ring::signal::Signal;
use crate::types::{Peer, Position, SharedRing, Time, ms, secs};

/// Round trips between three regions. A process is in the one of its index, modulo three.
const TRIPS: [[u64; 3]; 3] = [[20, 100, 240], [100, 30, 180], [240, 180, 40]];

fn three_regions(seed: u64, table_capacity: usize, count: usize) -> Net {
    let mut net = Net::new(seed, table_capacity);
    net.paths = Box::new(|from, to| Some(ms(TRIPS[from % 3][to % 3]) / 2));
    grow(&mut net, count, ms(100));
    net.run(secs(120));
    net
}

/// In milliseconds, in order, over all pairs that these processes are in.
fn errors(net: &Net, processes: impl Iterator<Item = usize>) -> Vec<u64> {
    let error = |from: usize, to: usize| {
        let estimate = net.peer(from).round_trip_to(&net.peer(to)).expect("two positions");
        (estimate.as_millis() as u64).abs_diff(TRIPS[from % 3][to % 3])
    };
    let pairs = processes.flat_map(|from| (0..net.nodes.len()).map(move |to| (from, to)));
    let mut errors: Vec<u64> =
        pairs.filter(|(from, to)| from != to).map(|(from, to)| error(from, to)).collect();
    errors.sort_unstable();
    errors
}

#[test]
fn a_new_ring_learns_its_round_trips_and_then_publishes_nothing_under_jitter() {
    for (seed, table_capacity) in (1..4).flat_map(|seed| [(seed, 100_000), (seed, 0)]) {
        let mut net = three_regions(seed, table_capacity, 90);
        let errors = errors(&net, 0..90);
        let (median, high) = (errors[errors.len() / 2], errors[errors.len() * 95 / 100]);
        println!("seed {seed}, table capacity {table_capacity}");
        assert!(median < 12 && high < 35, "seed {seed}: {median} and {high} ms");

        net.run(secs(600));
        let before = net.ring();
        let draws = std::cell::RefCell::new(fastrand::Rng::with_seed(seed));
        net.paths =
            Box::new(move |from, to| Some(ms(TRIPS[from % 3][to % 3] / 2 + draws.borrow_mut().u64(..20))));
        net.run(secs(600));
        assert_eq!(net.ring().iter().zip(&before).find(|(now, before)| now != before), None, "seed {seed}");
    }
}

#[test]
fn a_newcomer_has_its_position_before_any_table_lists_it() {
    let mut net = three_regions(4, 100_000, 60);
    let newcomer = net.join(Some(0), |_| {});
    let id = net.peer(newcomer).id();
    net.run_until(secs(3), |net| net.nodes[..60].iter().any(|node| node.overlay.table.get(id).is_some()));
    assert!(errors(&net, [newcomer].into_iter())[30] < 15);
}

#[test]
fn a_node_of_a_large_ring_soon_repeats_a_first_survey_that_failed() {
    let mut net = Net::new(7, 100_000);
    let mut configs = Vec::from_iter((0..5000).map(|index| net.config(index)));
    configs[1..].iter_mut().for_each(|config| config.me.set_position(Position::default()));
    let shared_ring = Some(SharedRing::new(configs.iter().map(|it| Peer::new(it.me.clone())).collect()));
    net.start(Config { shared_ring, ..configs.swap_remove(0) }, Vec::new(), false);
    let Process { cx, overlay, .. } = &mut net.nodes[0];
    let (mut locator, mut surveys) = (Locator::new(cx), Vec::new());
    // No ping is answered.
    while surveys.len() < 2 {
        cx.now = cx.now + ms(250);
        let was_idle = locator.next_timer() == Time::NEVER;
        let env = &mut Env { cx, view: &mut overlay.view, detector: &mut overlay.detector };
        locator.tick(env);
        surveys.extend((was_idle && locator.next_timer() != Time::NEVER).then_some(env.cx.now));
        locator.handle_timer(env);
        assert!(cx.now < Time(0) + secs(100), "{surveys:?}");
    }
    assert!(surveys[1] - surveys[0] < secs(7), "{surveys:?}");
}

#[test]
fn a_wrong_position_is_put_right() {
    let mut net = three_regions(5, 100_000, 60);
    let wrong = Position { point: [300, -300, 200, 0], height: 5, remoteness: 20 };
    let node = net.join(Some(0), |config| config.me.set_position(wrong));
    net.run(secs(300));
    assert!(errors(&net, [node].into_iter())[30] < 15);
}

#[test]
fn a_ring_on_one_network_has_no_positions_even_with_slow_nodes() {
    let mut net = Net::new(6, 100_000);
    net.paths = Box::new(|from, _| Some(ms(if from % 10 == 9 { 300 } else { 10 })));
    grow(&mut net, 30, ms(100));
    net.run(secs(300));
    assert!(net.ring().iter().all(|peer| peer.position().is_none()));
}

/// Every such node asks the same one, whose line they would otherwise keep too full to answer.
#[test]
fn a_node_with_a_short_table_seeks_the_first_nodes_ever_more_rarely_while_it_gets_no_answer() {
    three_regions(1, 6, 17).with(9, |overlay, cx| {
        let mut unplaced = (*cx.me).clone();
        unplaced.profile.as_mut().unwrap().position = None;
        cx.me = Peer::new(unplaced);
        let (mut locator, mut seeks) = (Locator::new(cx), 0);
        for _ in 0..240 {
            cx.now = cx.now + ms(250);
            locator.tick(&mut Env { cx, view: &mut overlay.view, detector: &mut overlay.detector });
            seeks += overlay
                .view
                .signals
                .queue
                .drain(..)
                .filter(|it| matches!(it, Signal::FirstNodesSought))
                .count();
        }
        assert!((2..=6).contains(&seeks), "{seeks} in a minute");
    });
}
