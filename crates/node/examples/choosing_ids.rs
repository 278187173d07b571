//! Simulates how evenly a ring is split when each new node takes the roomiest of several random IDs.
//!
//! `cargo run --release -p ringkeep-node --example choosing_ids`

use std::collections::BTreeSet;

const NODES: usize = 20_000;
const REPLICAS: usize = 7;
const RUNS: u64 = 5;
/// Nodes that choose at the same time, blind to each other.
const STORM: usize = 500;

type Score = fn(before: u64, after: u64) -> u64;

struct Ring {
    ids: BTreeSet<u64>,
    /// The same IDs, to draw leavers from.
    members: Vec<u64>,
    random: fastrand::Rng,
    choices: usize,
    score: Score,
}

impl Ring {
    fn choose(&mut self) -> u64 {
        let candidates = std::iter::repeat_with(|| self.random.u64(..)).take(self.choices);
        let score = |&id: &u64| {
            let before = self.ids.range(..id).next_back().or(self.ids.last()).unwrap_or(&0);
            let after = self.ids.range(id..).next().or(self.ids.first()).unwrap_or(&0);
            (self.score)(id.wrapping_sub(*before), after.wrapping_sub(id))
        };
        candidates.max_by_key(score).expect("there is at least one choice")
    }

    fn join(&mut self, count: usize) {
        let ids: Vec<_> = (0..count).map(|_| self.choose()).collect();
        self.ids.extend(&ids);
        self.members.extend(ids);
    }

    fn lose_one(&mut self) {
        self.ids.remove(&self.members.swap_remove(self.random.usize(..self.members.len())));
    }

    /// The longest run of `ranges` neighbouring ranges, as a multiple of the mean.
    fn longest(&self, ranges: usize) -> f64 {
        let runs = self.ids.iter().zip(self.ids.iter().cycle().skip(ranges));
        let longest = runs.map(|(start, end)| end.wrapping_sub(*start)).max().unwrap_or(0);
        longest as f64 / u64::MAX as f64 * self.ids.len() as f64 / ranges as f64
    }
}

/// The longest range and the heaviest node: grown one by one, then churned, and grown in storms.
fn simulate(choices: usize, score: Score, seed: u64) -> [f64; 6] {
    let random = fastrand::Rng::with_seed(seed);
    let new = || Ring { ids: BTreeSet::new(), members: Vec::new(), random: random.clone(), choices, score };
    let (mut ring, mut stormy) = (new(), new());
    (0..NODES).for_each(|_| ring.join(1));
    let grown = [ring.longest(1), ring.longest(REPLICAS)];
    for _ in 0..3 * NODES {
        ring.lose_one();
        ring.join(1);
    }
    (0..NODES / STORM).for_each(|_| stormy.join(STORM));
    [grown[0], grown[1], ring.longest(1), ring.longest(REPLICAS), stormy.longest(1), stormy.longest(REPLICAS)]
}

fn main() {
    println!("| rule | choices | grown: range | load | churned: range | load | in storms: range | load |");
    let rules: [(&str, Score); 2] =
        [("longest range", u64::saturating_add), ("farthest from a node", u64::min)];
    for (name, score) in rules {
        for choices in [1, 4, 8, 16, 32, 64, 128] {
            let runs: Vec<_> = (0..RUNS).map(|seed| simulate(choices, score, seed)).collect();
            let worst = (0..6).map(|at| format!("{:.2}", runs.iter().map(|run| run[at]).fold(0.0, f64::max)));
            println!("| {name} | {choices} | {} |", worst.collect::<Vec<_>>().join(" | "));
        }
    }
}
