//! The simulated figures of docs/internals/ring.md. They print, and take minutes:
//! `cargo test --release -p ringkeep-core --lib figures -- --ignored --nocapture`.

use std::time::Duration;

use ringkeep_wan::Wan;

use super::mean_hops;
use super::net::{Net, flat};
use crate::types::{ms, secs};

const NODES: usize = 20_000;
const UNCAPPED: usize = 100_000;

/// The file that `RING_NETWORK` names, or else the assumed internet.
pub(super) fn network() -> Wan {
    std::env::var("RING_NETWORK").map_or_else(|_| Wan::assumed(), |path| Wan::read(path).expect("a network"))
}

pub(super) fn region_of(wan: &Wan, process: usize) -> usize {
    wan.region(fastrand::Rng::with_seed(process as u64).f64())
}

fn use_wan(net: &mut Net) {
    let wan = network();
    let regions: Vec<usize> = (0..2 * NODES).map(|process| region_of(&wan, process)).collect();
    net.paths = Box::new(move |from, to| Some(wan.one_way(regions[from], regions[to], 0.0)));
}

fn percentiles<T: Ord + Copy + std::fmt::Debug>(mut values: Vec<T>) -> String {
    values.sort();
    let at = |percent: usize| values[(values.len() - 1) * percent / 100];
    format!("p50 {:.3?}, p99 {:.3?}, most {:.3?}", at(50), at(99), at(100))
}

/// Calls `each_step` every 100 ms, and prints what the nodes sent meanwhile.
fn print_upkeep(net: &mut Net, label: &str, seconds: usize, mut each_step: impl FnMut(&mut Net, usize)) {
    net.nodes.iter_mut().for_each(|node| (node.bytes_sent, node.datagrams_sent, node.wakeups) = (0, 0, 0));
    for step in 0..seconds * 10 {
        each_step(net, step);
        net.run(ms(100));
    }
    let live: Vec<_> = net.nodes.iter().filter(|node| node.is_up).collect();
    let mean = |total: usize| total as f64 / (seconds * live.len()) as f64;
    println!(
        "{label}: mean {:.0} B/s ({}), {:.1} datagrams/s, {:.1} timers/s",
        mean(live.iter().map(|node| node.bytes_sent).sum()),
        percentiles(live.iter().map(|node| node.bytes_sent / seconds).collect()),
        mean(live.iter().map(|node| node.datagrams_sent).sum()),
        mean(live.iter().map(|node| node.wakeups).sum()),
    );
}

/// Prints when 99% of the tables are right, and when all are.
fn print_spread(net: &mut Net, label: &str) {
    let most = net.run_until(secs(60), |net| net.wrong_tables() * 100 <= net.nodes.len());
    let all: Duration = most + net.run_until(secs(60), |net| net.wrong_tables() == 0);
    println!("{label}: 99% of tables right after {most:?}, all after {all:?}");
}

#[test]
#[ignore = "a measurement"]
fn lookups_on_the_wan() {
    for count in [100, 1000, NODES] {
        let mut net = Net::settled(1, UNCAPPED, count);
        use_wan(&mut net);
        net.run(secs(30));
        let askers: Vec<usize> = (0..NODES).map(|index| index % count).collect();
        for (label, by_fingers) in [("fingers", true), ("table", false)] {
            let lookups = net.look_up(&askers, by_fingers);
            let waits = percentiles(lookups.iter().map(|(_, wait)| *wait).collect());
            println!("{count} nodes, {label}: {:.2} hops, {waits}", mean_hops(&lookups));
        }
    }
}

#[test]
#[ignore = "a measurement"]
fn fingers_after_a_full_refresh() {
    let mut net = Net::settled(1, 0, NODES);
    use_wan(&mut net);
    net.run(secs(70));
    print_upkeep(&mut net, "no table", 30, |_, _| {});
    let lookups = net.look_up(&net.members(), true);
    let waits = percentiles(lookups.iter().map(|(_, wait)| *wait).collect());
    println!("{:.2} hops, {waits}", mean_hops(&lookups));
}

#[test]
#[ignore = "a measurement"]
fn upkeep_under_steady_churn() {
    for (count, table_capacity) in [(100, UNCAPPED), (1000, UNCAPPED), (NODES, 0), (NODES, UNCAPPED)] {
        let mut net = Net::settled(2, table_capacity, count);
        use_wan(&mut net);
        net.run(secs(20));
        print_upkeep(&mut net, &format!("{count} nodes, table of {table_capacity}, no churn"), 30, |_, _| {});
        assert_eq!(net.losses(), 0);
        // 5% of the nodes an hour die, and as many join.
        let steps_per_death = 720_000 / count;
        print_upkeep(&mut net, "  steady churn", 90, |net, step| {
            if step % steps_per_death == 0 {
                net.nodes[1 + step / steps_per_death].is_up = false;
                net.join(Some(0), |_| {});
            }
        });
    }
}

#[test]
#[ignore = "a measurement"]
fn spread_of_news() {
    for is_wan in [false, true] {
        let mut net = Net::settled(3, UNCAPPED, NODES);
        let label = if is_wan { "wan" } else { "80 ms" };
        if is_wan {
            use_wan(&mut net);
        }
        net.run(secs(10));
        net.with(1, |overlay, cx| overlay.depart(cx));
        print_spread(&mut net, &format!("{label}, a departure"));
        net.nodes[2].is_up = false;
        print_spread(&mut net, &format!("{label}, a crash"));
        net.join(Some(0), |_| {});
        print_spread(&mut net, &format!("{label}, a join, until the newcomer has its table"));
        net.run(secs(5));
        (100..100 + NODES / 20).for_each(|index| net.nodes[index].is_up = false);
        print_spread(&mut net, &format!("{label}, 5% crash"));
    }
}

#[test]
#[ignore = "a measurement"]
fn a_storm_of_joins() {
    let mut net = Net::settled(4, UNCAPPED, NODES - 1200);
    use_wan(&mut net);
    net.run(secs(5));
    print_upkeep(&mut net, "60 joins a second through one seed", 20, |net, _| {
        (0..6).for_each(|_| _ = net.join(Some(0), |_| {}));
    });
    print_spread(&mut net, "  after the last");
    assert_eq!(net.losses(), 0);
}

#[test]
#[ignore = "a measurement"]
fn a_tenth_cut_off_for_two_minutes() {
    let mut net = Net::settled(5, UNCAPPED, 5000);
    net.run(secs(5));
    net.paths = Box::new(|from, to| flat(from, to).filter(|_| (from < 500) == (to < 500)));
    print_upkeep(&mut net, "5000 nodes, during the cut", 120, |_, _| {});
    net.paths = Box::new(flat);
    print_spread(&mut net, "  after it");
}

#[test]
#[ignore = "a measurement"]
fn positions_from_nothing() {
    let wan = network();
    for (seed, count, gap) in [(1, 48, 100), (3, 300, 30), (5, 1000, 20), (6, 3000, 7)] {
        let mut net = Net::new(seed, UNCAPPED);
        use_wan(&mut net);
        super::grow(&mut net, count, ms(gap));
        print!("{count} nodes, {gap} ms apart.");
        for (wait, age) in [(0, 0), (15, 15), (15, 30), (30, 60)] {
            net.run(secs(wait));
            let mut errors: Vec<u128> = (0..4000)
                .filter_map(|_| {
                    let (from, to) = (net.rng.usize(..count), net.rng.usize(..count));
                    let truth = 2 * wan.one_way(region_of(&wan, from), region_of(&wan, to), 0.5);
                    Some(net.peer(from).round_trip_to(&net.peer(to))?.abs_diff(truth).as_millis())
                })
                .collect();
            errors.sort_unstable();
            let at = |percent: usize| errors.get(errors.len() * percent / 100).copied().unwrap_or(0);
            let published =
                net.ring().iter().map(|peer| peer.incarnation - 1).sum::<u64>() as f64 / count as f64;
            print!(" {age} s: {published:.1} each, off by {}/{} ms.", at(50), at(90));
        }
        println!();
    }
}

/// `RING_CUT` gives the nodes, the percentage that is cut off, and for how many seconds.
#[test]
#[ignore = "a measurement"]
fn a_region_goes_and_returns() {
    let plan = std::env::var("RING_CUT").unwrap_or("20000 26 90".into());
    let plan: Vec<usize> = plan.split(' ').map(|word| word.parse().expect("a number")).collect();
    let (count, region, length) = (plan[0], plan[0] * plan[1] / 100, plan[2]);
    let mut net = Net::settled(1, UNCAPPED, count);
    net.run(secs(5));
    let before = net.ring();
    net.paths = Box::new(move |from, to| flat(from, to).filter(|_| (from < region) == (to < region)));
    let mut total = 0;
    for second in 1..=length + 60 {
        net.nodes
            .iter_mut()
            .for_each(|node| (node.bytes_sent, node.datagrams_sent, node.packets_heard) = (0, 0, 0));
        net.kinds = Some(Default::default());
        net.run(secs(1));
        let outside = |figure: fn(&super::net::Process) -> usize| {
            net.nodes[region..].iter().map(figure).sum::<usize>() as f64 / (count - region) as f64
        };
        print!(
            "{:.1} datagrams sent and {:.1} packets heard outside; ",
            outside(|it| it.datagrams_sent),
            outside(|it| it.packets_heard)
        );
        let sent = net.nodes.iter().map(|node| node.bytes_sent).sum::<usize>() / count;
        total += sent;
        let listed = |nodes: &[super::net::Process]| {
            let mut lens: Vec<usize> = nodes.iter().map(|node| node.overlay.table.len()).collect();
            lens.sort_unstable();
            [lens[lens.len() / 100], lens[lens.len() / 2], lens[lens.len() * 99 / 100]]
        };
        let mut kinds: Vec<_> =
            net.kinds.iter().flatten().map(|(kind, bytes)| (bytes / count, kind)).collect();
        kinds.sort_unstable_by(|a, b| b.cmp(a));
        let refuted = net.ring().iter().zip(&before).filter(|(now, before)| now != before).count();
        let cut_off = net.nodes.iter().filter(|node| node.overlay.weather.is_cut_off).count();
        println!(
            "{second} s: inside {:?}, outside {:?}; {cut_off} cut off, {refuted} refuted, {} wrong; {sent} B, {total} in all; {:?}",
            listed(&net.nodes[..region]),
            listed(&net.nodes[region..]),
            net.wrong_tables(),
            &kinds[..kinds.len().min(5)],
        );
        if second == length {
            (net.paths, total) = (Box::new(flat), 0);
        }
    }
}
