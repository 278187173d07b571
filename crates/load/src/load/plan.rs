//! What a generator sends and when. It follows from a few numbers, so it can be replayed.

use serde::{Deserialize, Serialize};

use super::LoadOptions;
use crate::clock::{self, Micros};
use crate::dataset::{Dataset, mix};
use crate::workload::{Generator, Request, Workload};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Plan {
    pub workload: Workload,
    pub rate: f64,
    pub threads: usize,
    pub generator: u16,
    pub start: Micros,
    pub end: Micros,
    /// The longest that a request stays in flight.
    pub timeout: Micros,
}

impl Plan {
    pub fn new(options: &LoadOptions, start: Micros) -> Plan {
        Plan {
            workload: options.workload.clone(),
            rate: options.rate,
            threads: options.threads,
            generator: options.generator,
            start,
            end: options.duration.map_or(Micros::MAX, |duration| start + clock::micros(duration)),
            timeout: clock::micros(options.timeout),
        }
    }

    /// One thread's requests, each with the time at which it is due.
    pub fn schedule(
        &self,
        dataset: &Dataset,
        thread: usize,
    ) -> impl Iterator<Item = (Micros, Request)> + use<> {
        let Plan { rate, threads, start, end, .. } = *self;
        // The start is in the seed so that two loads on one data set never repeat a write.
        let seed = mix(&[dataset.seed, self.generator.into(), thread as u64, start]);
        let mut generator = Generator::new(self.workload.clone(), dataset.keys, seed);
        // Generators that start together must not all send in the same instant.
        let phase = f64::from(mix(&[self.generator.into()]) as u16) / 65536.0;
        (thread..)
            .step_by(threads)
            .map(move |serial| start.saturating_add(((serial as f64 + phase) / rate * 1e6) as Micros))
            .take_while(move |due| *due < end)
            .map(move |due| (due, generator.next_request()))
    }
}
