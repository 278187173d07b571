//! Simulates how evenly a ring is split when each new node chooses among several random IDs.
//!
//! `cargo run --release -p ringkeep-node --example choosing_ids`

use std::collections::BTreeSet;

use ringkeep_core::Id;
use ringkeep_node::{Site, choose_site};

const REPLICAS: usize = 7;
const RUNS: u64 = 10;

type Rule = fn(&[Site]) -> Option<Id>;
type History = fn(&mut Ring);

struct Ring {
    ids: BTreeSet<Id>,
    /// The same IDs, to draw leavers from.
    members: Vec<Id>,
    random: fastrand::Rng,
    choices: usize,
    rule: Rule,
}

impl Ring {
    fn choose(&mut self) -> Id {
        let site = |id| Site {
            before: *self.ids.range(..id).next_back().or(self.ids.last()).unwrap_or(&Id::MIN),
            id,
            after: *self.ids.range(id..).next().or(self.ids.first()).unwrap_or(&Id::MIN),
        };
        let sites: Vec<_> = (0..self.choices).map(|_| Id(self.random.u128(..))).map(site).collect();
        (self.rule)(&sites).expect("there is at least one choice")
    }

    /// The nodes of one wave don't see each other.
    fn grow(&mut self, waves: usize, wave: usize) -> &mut Ring {
        for _ in 0..waves {
            let ids: Vec<_> = (0..wave).map(|_| self.choose()).collect();
            self.ids.extend(&ids);
            self.members.extend(ids);
        }
        self
    }

    fn churn(&mut self, departures: usize) {
        for _ in 0..departures {
            self.ids.remove(&self.members.swap_remove(self.random.usize(..self.members.len())));
            self.grow(1, 1);
        }
    }

    /// The longest run of `ranges` neighbouring ranges, as a multiple of the mean.
    fn longest(&self, ranges: usize) -> f64 {
        let runs = self.ids.iter().zip(self.ids.iter().cycle().skip(ranges));
        let longest = runs.map(|(start, end)| start.distance_to(*end)).max().unwrap_or(0);
        longest as f64 / u128::MAX as f64 * self.ids.len() as f64 / ranges as f64
    }
}

fn main() {
    let longest: Rule = |sites| Some(sites.iter().max_by_key(|site| site.before.distance_to(site.after))?.id);
    let roomiest: Rule = |sites| Some(sites.iter().max_by_key(|site| site.room())?.id);
    let rules: [(&str, usize, Rule); 7] = [
        ("random", 1, roomiest),
        ("in the longest range, of 32", 32, longest),
        ("roomiest of 32", 32, roomiest),
        ("roomiest of 128", 128, roomiest),
        ("limited by ring size, of 8", 8, choose_site),
        ("limited by ring size, of 16", 16, choose_site),
        ("limited by ring size, of 32", 32, choose_site),
    ];
    let histories: [(&str, History); 5] = [
        ("3, then 61 at once", |ring| _ = ring.grow(3, 1).grow(1, 61)),
        ("500, then 500 at once", |ring| _ = ring.grow(500, 1).grow(1, 500)),
        ("20,000 one by one", |ring| _ = ring.grow(20_000, 1)),
        ("20,000 in waves of 500", |ring| _ = ring.grow(40, 500)),
        ("20,000 after 60,000 departures", |ring| ring.grow(20_000, 1).churn(60_000)),
    ];
    println!("| rule | {} |", histories.map(|(name, _)| name).join(" | "));
    for (name, choices, rule) in rules {
        let cells = histories.map(|(_, history)| {
            let (mut range, mut load) = (0.0, 0.0);
            for random in (0..RUNS).map(fastrand::Rng::with_seed) {
                let mut ring = Ring { ids: BTreeSet::new(), members: Vec::new(), random, choices, rule };
                history(&mut ring);
                range += ring.longest(1) / RUNS as f64;
                load += ring.longest(REPLICAS) / RUNS as f64;
            }
            format!("{range:.1}; {load:.2}")
        });
        println!("| {name} | {} |", cells.join(" | "));
    }
}
