//! Reads cold records for the protocol, on a few threads at once.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use ringkeep_core::Fetch;
use tokio::sync::mpsc;

use super::{DiskEvent, Engine, to_core};

#[derive(Clone)]
pub struct Fetcher {
    engine: Engine,
    report: mpsc::Sender<DiskEvent>,
    work: Arc<Mutex<Work>>,
}

#[derive(Default)]
struct Work {
    queue: VecDeque<Fetch>,
    threads: usize,
}

impl Fetcher {
    pub fn new(engine: Engine, report: mpsc::Sender<DiskEvent>) -> Fetcher {
        Fetcher { engine, report, work: Arc::default() }
    }

    /// A thread goes on until nothing is left, as waking one costs more than a read that the system has cached.
    pub fn fetch(&self, fetch: Fetch) {
        let mut work = self.work();
        work.queue.push_back(fetch);
        if work.threads < Fetch::AT_ONCE {
            work.threads += 1;
            drop(work);
            let fetcher = self.clone();
            tokio::task::spawn_blocking(move || fetcher.run());
        }
    }

    fn run(self) {
        while let Some(fetch) = self.next() {
            let fetched = self.engine.fetch(fetch).map_err(to_core);
            if self
                .report
                .blocking_send(fetched.map_or_else(DiskEvent::Fault, |()| DiskEvent::Fetched(fetch)))
                .is_err()
            {
                return;
            }
        }
    }

    fn next(&self) -> Option<Fetch> {
        let mut work = self.work();
        work.threads -= usize::from(work.queue.is_empty());
        work.queue.pop_front()
    }

    fn work(&self) -> MutexGuard<'_, Work> {
        self.work.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
