//! Requests at a steady rate, whatever becomes of those before, and how long each waits.

use crate::{Checked, MS, Micros, Ring, SECOND, pick};

pub struct Stream {
    /// Each request takes an entry node and a key from here.
    pub targets: Vec<(usize, String)>,
    pub gap: Micros,
    pub put_percent: u8,
}

/// Sorted. A request that failed counts as waiting for ever.
#[derive(Debug, Default)]
pub struct Waits(pub Vec<Micros>);

impl Stream {
    /// Puts of each key through each entry node.
    pub fn of_puts(entries: &[usize], keys: &[String], gap: Micros) -> Stream {
        let targets = entries.iter().flat_map(|&entry| keys.iter().map(move |key| (entry, key.clone())));
        Stream { targets: targets.collect(), gap, put_percent: 100 }
    }
}

impl Waits {
    pub fn longest(&self) -> Micros {
        self.0.last().copied().unwrap_or(0)
    }

    pub fn percentile(&self, percent: usize) -> Micros {
        self.0[(self.0.len() - 1) * percent / 100]
    }
}

impl Ring {
    /// From now on, puts are padded to up to so many bytes.
    pub fn pad_values(&mut self, len_max: usize) {
        self.clients.value_len_max = len_max;
    }

    /// From now on, every put is padded to so many bytes.
    pub fn pad_values_to(&mut self, len: usize) {
        (self.clients.value_len_min, self.clients.value_len_max) = (len, len);
    }

    /// Sends requests for so long, and returns their tags.
    pub fn stream(&mut self, stream: &Stream, time: Micros) -> Checked<Vec<u64>> {
        let mut tags = Vec::new();
        for _ in 0..time / stream.gap {
            let (entry, key) = pick(&mut self.world.rng, &stream.targets);
            let puts = self.world.rng.u8(..100) < stream.put_percent;
            tags.push(if puts { self.begin_write(entry, &key, true) } else { self.begin_get(entry, &key) });
            self.run_for(stream.gap)?;
        }
        Ok(tags)
    }

    /// Stops faults, demands that the ring heal, and judges every history. Unlike [`Ring::finish`], it ends with no
    /// burst of requests, for stories in which that would be an overload of its own.
    pub fn finish_quietly(&mut self) -> Checked {
        self.stop_faults();
        self.settle()?;
        self.run_for(15 * SECOND)?;
        self.clients.check_histories(&self.world)
    }

    /// Runs until all of these requests have been answered.
    pub fn waits(&mut self, tags: &[u64]) -> Checked<Waits> {
        let mut waits = Vec::new();
        for &tag in tags {
            while self.clients.wait_of(tag).is_none() {
                self.run_for(10 * MS)?;
            }
            waits.extend(self.clients.wait_of(tag));
        }
        waits.sort_unstable();
        Ok(Waits(waits))
    }
}
