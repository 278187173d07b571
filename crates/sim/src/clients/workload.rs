//! Random requests, many of them racing on a few hot keys.

use super::Clients;
use crate::history::Test;
use crate::{Machine, Micros, World, pick};

/// These two bound the search for a linearization, which is exponential in both.
const OPEN_PER_KEY_MAX: usize = 6;
const DOUBTFUL_PER_KEY_MAX: usize = 5;

#[derive(Clone, Debug)]
pub struct Workload {
    pub keys: usize,
    /// These take half of the requests.
    pub hot_keys: usize,
    /// The mean time between bursts.
    pub gap: Micros,
    /// The most requests in a burst, which all go to one key.
    pub burst_max: usize,
    pub write_percent: u8,
    /// No burst starts while this many requests are open.
    pub open_max: usize,
}

impl Clients {
    pub fn burst(&mut self, world: &mut World, workload: &Workload) {
        let only_ready = self.must_succeed || world.rng.u8(..8) > 0;
        let entries = world.select(if only_ready { Machine::is_ready } else { Machine::is_running });
        if entries.is_empty()
            || self.open >= workload.open_max
            || self.may_edit(world, &entries, workload.burst_max)
        {
            return;
        }
        if self.scans_open == 0 && world.rng.u8(..25) == 0 {
            let entry = pick(&mut world.rng, &entries);
            return self.random_scan(world, entry);
        }
        let among = if world.rng.bool() { workload.hot_keys } else { workload.keys };
        let key = self.key(format!("k{}", world.rng.usize(..among)).as_bytes());
        if self.bundled_percent > 0 && world.rng.u8(..100) < self.bundled_percent {
            let entry = pick(&mut world.rng, &entries);
            self.write_around(world, entry, key, workload);
        }
        for _ in 0..world.rng.usize(1..=workload.burst_max).min(OPEN_PER_KEY_MAX - self.keys[key].open) {
            let entry = pick(&mut world.rng, &entries);
            let may_write = self.keys[key].doubtful.len() < DOUBTFUL_PER_KEY_MAX;
            if may_write && world.rng.u8(..100) < workload.write_percent {
                self.random_write(world, entry, key);
            } else if let Some(max_age) = self.ages.draw(&mut world.rng) {
                self.aged_get(world, entry, key, max_age);
            } else {
                self.get(world, entry, key);
            }
        }
    }

    pub(super) fn takes_a_write(&self, key: usize) -> bool {
        self.keys[key].open < OPEN_PER_KEY_MAX && self.keys[key].doubtful.len() < DOUBTFUL_PER_KEY_MAX
    }

    pub(super) fn random_write(&mut self, world: &mut World, entry: usize, key: usize) {
        let tests = match (world.rng.u8(..12), self.keys[key].latest) {
            (0, _) => vec![Test::Absent],
            (1, _) => vec![Test::Present],
            (2..=3, Some((value, _))) => vec![Test::Is(value)],
            (4, Some((value, _))) => vec![Test::Present, Test::IsNot(value)],
            _ => Vec::new(),
        };
        let puts = world.rng.u8(..4) > 0;
        self.may_key_next_write(world);
        self.write(world, entry, key, puts, &tests);
    }
}
