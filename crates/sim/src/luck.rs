//! Tests that don't hang on their seeds.
//!
//! Any change of the protocol shifts the random draws of a run, so that each seed tells another story.

use std::sync::LazyLock;

use rayon::prelude::*;

use crate::{Checked, Violation};

/// The most often that chance alone may fail a test.
const FALSE_ALARM_MAX: f64 = 1e-4;

static RESHUFFLE: LazyLock<u64> = LazyLock::new(|| {
    std::env::var("RINGKEEP_RESHUFFLE").map_or(0, |it| it.parse().expect("RINGKEEP_RESHUFFLE is a number"))
});

/// `RINGKEEP_RESHUFFLE=N` does to every seed what a harmless change of the protocol would.
pub(crate) fn reshuffled(seed: u64) -> u64 {
    seed ^ RESHUFFLE.wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

/// How many seeds of a measurement missed a story's figures.
#[derive(Clone, Copy, Debug)]
pub struct Measured {
    pub misses: u64,
    pub seeds: u64,
}

impl Measured {
    /// The most misses among so many new seeds that chance explains.
    ///
    /// The measured rate is itself a sample, so the sum is beta-binomial, from Jeffreys' prior.
    pub fn misses_max(self, seeds: u64) -> u64 {
        let (missed, met, n) =
            (self.misses as f64 + 0.5, (self.seeds - self.misses) as f64 + 0.5, seeds as f64);
        let mut exactly: f64 = (0..seeds).map(|i| (met + i as f64) / (missed + met + i as f64)).product();
        let (mut misses, mut more) = (0, 1.0 - exactly);
        while more > FALSE_ALARM_MAX {
            let k = misses as f64;
            exactly *= (n - k) / (k + 1.0) * (missed + k) / (met + n - k - 1.0);
            (misses, more) = (misses + 1, more - exactly);
        }
        misses
    }
}

/// The seeds below `seeds` on which a story misses its figures. An error on any seed is the result.
pub fn missed_seeds(seeds: u64, story: impl Fn(u64) -> Checked<bool> + Sync) -> Checked<Vec<u64>> {
    let tell = |seed| match story(seed) {
        Ok(is_met) => (!is_met).then_some(Ok(seed)),
        Err(Violation { kind, detail }) => Some(Err(Violation::new(kind, format!("seed {seed}: {detail}")))),
    };
    (0..seeds).into_par_iter().filter_map(tell).collect()
}

/// Demands safety of every seed, and that no more miss the story's figures than were measured, give or take chance.
///
/// `RINGKEEP_SEEDS=N` runs N seeds instead, to measure the rate again.
pub fn assert_no_worse(
    seeds: u64,
    measured: Measured,
    story: impl Fn(u64) -> Checked<bool> + Sync,
) -> Checked {
    assert!(measured.misses_max(seeds) < seeds, "{seeds} seeds are too few to show a change");
    let seeds =
        std::env::var("RINGKEEP_SEEDS").map_or(seeds, |it| it.parse().expect("RINGKEEP_SEEDS is a number"));
    let (missed, misses_max) = (missed_seeds(seeds, story)?, measured.misses_max(seeds));
    println!("{} of {seeds} seeds miss, and {misses_max} may: {missed:?}", missed.len());
    assert!(missed.len() as u64 <= misses_max, "more seeds miss their figures than in {measured:?}");
    Ok(())
}
