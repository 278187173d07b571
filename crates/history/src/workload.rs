//! Which requests a run makes. Pure and seeded: no clock, no network.

use std::sync::Arc;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use rand_distr::Zipf;
use serde::{Deserialize, Serialize};

use crate::dataset::{Key, WriteId};

const NEW_KEYS: std::ops::Range<Key> = 1 << 40..1 << 48;
const MISSING_KEYS: std::ops::Range<Key> = 1 << 48..1 << 49;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Request {
    pub key: Key,
    pub intent: Intent,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Intent {
    Get,
    Put(WriteId),
    Delete,
    /// A put if the key is absent.
    Create(WriteId),
    /// A get, then a put through another node if the key is still as the get found it.
    Swap(WriteId),
}

/// Shares are from 0 to 1, and skews are Zipf exponents over one ranking of the keys; 0 is uniform.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Workload {
    pub write_share: f64,
    pub get_skew: f64,
    pub write_skew: f64,
    /// Of gets.
    pub missing_share: f64,
    /// Of writes. What these three leave are plain updates.
    pub new_share: f64,
    pub delete_share: f64,
    pub swap_share: f64,
    /// The keys to draw from, hottest first. By default every preloaded key, from 0 up.
    pub ranking: Option<Arc<[Key]>>,
}

impl Workload {
    /// An archive's traffic: 60 gets to 8 writes.
    pub fn catalog() -> Workload {
        Workload {
            write_share: 8.0 / 68.0,
            get_skew: 0.99,
            write_skew: 0.6,
            missing_share: 0.02,
            new_share: 0.45,
            delete_share: 0.10,
            swap_share: 0.0,
            ranking: None,
        }
    }

    /// The keys that are read most are also written most.
    pub fn contended() -> Workload {
        Workload { write_skew: 0.99, ..Workload::catalog() }
    }

    /// Nearly a fifth of the gets go to one key.
    pub fn flash() -> Workload {
        Workload { get_skew: 1.2, ..Workload::catalog() }
    }

    /// 88% gets and 12% updates, as other stores are commonly measured.
    pub fn rivals() -> Workload {
        Workload {
            write_share: 0.12,
            missing_share: 0.0,
            new_share: 0.0,
            delete_share: 0.0,
            ..Workload::contended()
        }
    }

    /// Half writes, and half of those conditional, racing for the same keys.
    pub fn conditional() -> Workload {
        Workload { write_share: 0.5, get_skew: 0.6, new_share: 0.05, swap_share: 0.5, ..Workload::catalog() }
    }

    /// Gets and updates, spread evenly.
    pub fn uniform() -> Workload {
        Workload { get_skew: 0.0, write_skew: 0.0, ..Workload::rivals() }
    }

    /// Half gets and half writes, spread evenly. A tenth of the writes are deletes.
    pub fn half() -> Workload {
        Workload { write_share: 0.5, delete_share: 0.1, ..Workload::uniform() }
    }

    /// Only puts of new keys, so it needs no preload.
    pub fn inserts() -> Workload {
        Workload { write_share: 1.0, new_share: 1.0, ..Workload::uniform() }
    }
}

/// An endless series of requests. Generators with different seeds make different writes and new keys.
pub struct Generator {
    workload: Workload,
    gets: Zipf<f64>,
    writes: Zipf<f64>,
    rng: Xoshiro256PlusPlus,
}

impl Generator {
    /// `keys` is how many were preloaded.
    pub fn new(workload: Workload, keys: u64, seed: u64) -> Generator {
        let ranks = workload.ranking.as_ref().map_or(keys, |ranking| ranking.len() as u64).max(1);
        let zipf = |skew| Zipf::new(ranks as f64, skew).expect("a skew is not negative");
        Generator {
            gets: zipf(workload.get_skew),
            writes: zipf(workload.write_skew),
            rng: Xoshiro256PlusPlus::seed_from_u64(seed),
            workload,
        }
    }

    pub fn next_request(&mut self) -> Request {
        let Workload { write_share, missing_share, new_share, delete_share, swap_share, .. } = self.workload;
        if !self.rng.random_bool(write_share) {
            let missing = self.rng.random_bool(missing_share);
            let key = if missing { self.rng.random_range(MISSING_KEYS) } else { self.ranked(self.gets) };
            return Request { key, intent: Intent::Get };
        }
        let write = self.rng.random_range(1..=WriteId::MAX);
        let draw: f64 = self.rng.random();
        if draw < new_share {
            return Request { key: self.rng.random_range(NEW_KEYS), intent: Intent::Put(write) };
        }
        let intent = if draw < new_share + delete_share {
            Intent::Delete
        } else if draw < new_share + delete_share + swap_share {
            Intent::Swap(write)
        } else {
            Intent::Put(write)
        };
        Request { key: self.ranked(self.writes), intent }
    }

    fn ranked(&mut self, zipf: Zipf<f64>) -> Key {
        let rank = self.rng.sample(zipf) as u64 - 1;
        self.workload.ranking.as_ref().and_then(|ranking| ranking.get(rank as usize).copied()).unwrap_or(rank)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn draw(workload: Workload, seed: u64) -> Vec<Request> {
        let mut generator = Generator::new(workload, 20_000_000, seed);
        (0..200_000).map(|_| generator.next_request()).collect()
    }

    fn assert_share(requests: &[Request], wanted: f64, test: impl Fn(&Request) -> bool) {
        let share = requests.iter().filter(|request| test(request)).count() as f64 / requests.len() as f64;
        assert!((share / wanted - 1.0).abs() < 0.06, "{share} is not near {wanted}");
    }

    #[test]
    fn catalog_has_its_stated_mix() {
        let (gets, writes): (Vec<_>, Vec<_>) =
            draw(Workload::catalog(), 1).into_iter().partition(|request| request.intent == Intent::Get);
        assert!((gets.len() as f64 / writes.len() as f64 - 7.5).abs() < 0.2);
        assert_share(&gets, 0.02, |get| MISSING_KEYS.contains(&get.key));
        assert_share(&gets, 0.052, |get| get.key == 0);
        assert_share(&writes, 0.45, |write| NEW_KEYS.contains(&write.key));
        assert_share(&writes, 0.10, |write| write.intent == Intent::Delete);
    }

    #[test]
    fn flash_sends_nearly_a_fifth_of_gets_to_one_key() {
        let mut gets = draw(Workload::flash(), 1);
        gets.retain(|request| request.intent == Intent::Get);
        assert_share(&gets, 0.18, |get| get.key == 0);
    }

    #[test]
    fn a_seed_replays_and_another_differs() {
        assert_eq!(draw(Workload::conditional(), 1), draw(Workload::conditional(), 1));
        assert_ne!(draw(Workload::conditional(), 1), draw(Workload::conditional(), 2));
    }
}
