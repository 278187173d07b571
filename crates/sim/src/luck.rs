//! Tests that don't hang on their seeds.
//!
//! Any change of the protocol shifts the random draws of a run, so that each seed tells another story.

use std::fs::File;
use std::io::Write;
use std::ops::Range;
use std::sync::LazyLock;

use rayon::prelude::*;

use crate::violation::demand;
use crate::{Checked, Violation};

/// The most often that chance alone may fail a test.
const FALSE_ALARM_MAX: f64 = 1e-4;
/// A story that mostly misses would otherwise go on a seed at a time.
const ROUND_LEN: u64 = 12;
const KNOWN_SEEDS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/known-seeds.txt");
const TOO_MANY: &str = "more seeds miss than were measured";

static RESHUFFLE: LazyLock<u64> = LazyLock::new(|| number_in("RINGKEEP_RESHUFFLE").unwrap_or(0));

fn number_in(variable: &str) -> Option<u64> {
    let text = std::env::var(variable).ok()?;
    Some(text.parse().unwrap_or_else(|_| panic!("{variable} must be a number")))
}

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

/// Whether a seed meets the story's figures. A wrong history, or a ring that does not heal, is an error.
pub trait Story: Fn(u64) -> Checked<bool> + Sync {}
impl<T: Fn(u64) -> Checked<bool> + Sync> Story for T {}

fn misses_among(seeds: Range<u64>, story: &impl Story) -> impl ParallelIterator<Item = Checked<u64>> {
    seeds.into_par_iter().filter_map(|seed| match story(seed) {
        Ok(is_met) => (!is_met).then_some(Ok(seed)),
        Err(Violation { kind, detail }) => Some(Err(Violation::new(kind, format!("seed {seed}: {detail}")))),
    })
}

/// Demands safety of every seed, and that no more of `seeds` miss than were measured, give or take chance.
///
/// It stops once the rest could all miss. `RINGKEEP_SEEDS=N` runs N seeds to their end, to measure again.
pub fn demand_no_worse(seeds: u64, measured: Measured, story: impl Story) -> Checked {
    let asked = number_in("RINGKEEP_SEEDS");
    let (mut missed, mut told) = (Vec::new(), 0);
    let misses_max = measured.misses_max(asked.unwrap_or(seeds));
    loop {
        let end = asked.unwrap_or_else(|| seeds - misses_max + missed.len() as u64);
        assert!(end > 0, "{seeds} seeds are too few to show a change");
        if told >= end {
            println!("{} of {told} seeds miss: {missed:?}", missed.len());
            return Ok(());
        }
        let round_end = (missed.len() as u64 + 1).next_multiple_of(ROUND_LEN).min(seeds);
        let end = if told == 0 { end } else { end.max(round_end) };
        missed.extend(misses_among(told..end, &story).collect::<Checked<Vec<_>>>()?);
        told = end;
        let count = missed.len() as u64;
        demand!(count <= misses_max, TOO_MANY, "{count} of {told}: {missed:?}; {measured:?}");
    }
}

/// For the test of an open bug. Panics with "misses its figures" at a seed that does, and otherwise at an error.
///
/// The seed that last missed is tried first. `RINGKEEP_RECORD=1` records a new one.
pub fn assert_every_seed(seeds: u64, story: impl Story) {
    let test = std::thread::current().name().unwrap_or_default().to_owned();
    let lines = std::fs::read_to_string(KNOWN_SEEDS).expect("it is in the repository");
    let known = lines.lines().rev().find_map(|line| line.strip_prefix(&test)?.trim().parse::<u64>().ok());
    // Blocks that double, so that a common miss does not cost a seed on every core.
    let blocks = (0..=seeds.ilog2() + 1).map(|power| (1 << power) / 2..seeds.min(1 << power));
    for block in known.map(|seed| seed..seed + 1).into_iter().chain(blocks) {
        if let Some(seed) = misses_among(block, &story).find_any(|_| true) {
            let seed = seed.expect("a seed broke a promise");
            if known != Some(seed) && number_in("RINGKEEP_RECORD").is_some() {
                let mut file = File::options().append(true).open(KNOWN_SEEDS).expect("it can be written");
                file.write_all(format!("{test} {seed}\n").as_bytes()).expect("it can be written");
            }
            panic!("seed {seed} misses its figures");
        }
    }
}

/// For a race that not every seed stages. Each that does must pass, and `strays` measures the rest.
pub fn demand_where_staged(seeds: u64, strays: Measured, story: impl Fn(u64) -> Checked + Sync) -> Checked {
    let is_staged = |seed| match story(seed) {
        Err(violation) if violation.kind == "a scripted message never came" => Ok(false),
        ending => ending.map(|()| true),
    };
    demand_no_worse(seeds, strays, is_staged).map_err(|violation| match violation.kind == TOO_MANY {
        true => Violation::new("a script strays too often", violation.detail),
        false => violation,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The limits were summed apart from this code, with log-gamma functions.
    #[test]
    fn the_limit_is_the_tail_of_the_beta_binomial() {
        for (misses, seeds, new, limit) in
            [(0, 1000, 60, 2), (5, 200, 24, 6), (26, 200, 24, 11), (10, 16, 8, 8)]
        {
            assert_eq!(Measured { misses, seeds }.misses_max(new), limit);
        }
    }

    #[test]
    fn a_story_that_mostly_misses_ends_however_many_seeds_of_a_round_meet_its_figures() {
        let measured = Measured { misses: 13, seeds: 20 };
        for (first_met, passes) in [(1, true), (11, true), (13, true), (51, true), (52, false)] {
            assert_eq!(demand_no_worse(52, measured, |seed| Ok(seed >= first_met)).is_ok(), passes);
        }
    }

    #[test]
    fn one_miss_too_many_fails_and_so_does_one_error() {
        let measured = Measured { misses: 5, seeds: 200 };
        assert!(demand_no_worse(24, measured, |seed| Ok(seed >= 6)).is_ok());
        assert!(demand_no_worse(24, measured, |seed| Ok(seed >= 6 && seed != 23)).is_err());
        let unsafe_once = |seed| if seed == 17 { Err(Violation::new("promise 1", "")) } else { Ok(true) };
        assert!(demand_no_worse(24, measured, unsafe_once).is_err_and(|it| it.kind == "promise 1"));
    }
}
