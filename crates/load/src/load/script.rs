//! A fixed list of requests, sent as fast as they are answered.

use std::collections::HashSet;
use std::rc::Rc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use ringkeep_core::Id;

use super::prober::Prober;
use super::worker::Worker;
use super::{LoadOptions, Protocol};
use crate::clock;
use crate::dataset::{Dataset, Key, PRELOADED};
use crate::history::{Failure, History, Outcome, Record};
use crate::targets::Targets;
use crate::workload::{Intent, Request};

const WINDOW_BYTES_MAX: usize = 32 << 20;
const BACKOFF: Duration = Duration::from_millis(100);

/// Sends each request once, [`LoadOptions::window`] at a time and in no set order.
/// To choose the entry node, pass `Targets::new([endpoint])`.
pub fn run_script(targets: &Targets, options: &LoadOptions, requests: &[Request]) -> History {
    let _prober = Prober::start(targets, options.token.clone());
    let next = AtomicUsize::new(0);
    let records = std::thread::scope(|scope| {
        let work = || Worker::run(targets.clone(), options.clone(), async |w| play(w, requests, &next).await);
        let threads: Vec<_> = (0..options.threads).map(|_| scope.spawn(work)).collect();
        threads.into_iter().flat_map(|thread| thread.join().expect("a load thread panicked")).collect()
    });
    History { dataset: options.dataset, records }
}

/// Those of `keys` whose IDs lie after `start`, up to and including `end`.
pub fn keys_within(
    dataset: Dataset,
    (start, end): (Id, Id),
    keys: impl Iterator<Item = Key>,
) -> impl Iterator<Item = Key> {
    keys.filter(move |key| Id::of_key(dataset.name(*key).as_bytes()).is_within(start, end))
}

/// Gives these keys their first values. Returns the attempts that may yet take effect, which belong in
/// the run's history.
pub fn preload(
    targets: &Targets,
    options: &LoadOptions,
    keys: impl IntoIterator<Item = Key>,
) -> Result<History> {
    // Conditional, so that an attempt which lands late can't undo an update.
    let mut history = until_answered(targets, options, keys, Intent::Create(PRELOADED))?;
    history.records.retain(|record| record.failure().is_some_and(Failure::may_have_applied));
    Ok(history)
}

/// Gets each key until it is answered. Checking the history shows whether the answers are right.
pub fn read_back(
    targets: &Targets,
    options: &LoadOptions,
    keys: impl IntoIterator<Item = Key>,
) -> Result<History> {
    until_answered(targets, options, keys, Intent::Get)
}

/// Sends one request for each key, and again for those that failed. The Redis protocol stands in for HTTP.
pub fn until_answered(
    targets: &Targets,
    options: &LoadOptions,
    keys: impl IntoIterator<Item = Key>,
    intent: Intent,
) -> Result<History> {
    let protocol = if matches!(options.protocol, Protocol::Http | Protocol::Http2) {
        Protocol::Resp
    } else {
        options.protocol
    };
    let options = LoadOptions { protocol, connections: 2, ages: Default::default(), ..options.clone() };
    let mut requests: Vec<Request> = keys.into_iter().map(|key| Request { key, intent }).collect();
    let mut history = History::new(options.dataset);
    let mut progressed = Instant::now();
    while !requests.is_empty() {
        let round = run_script(targets, &options, &requests);
        let answered = round.records.iter().filter(|record| record.failure().is_none());
        let answered: HashSet<Key> = answered.map(|record| record.key).collect();
        requests.retain(|request| !answered.contains(&request.key));
        if !answered.is_empty() {
            progressed = Instant::now();
        } else if progressed.elapsed() > options.patience {
            let (left, name) = (requests.len(), options.dataset.name(requests[0].key));
            let outcome = round.records.first().map(|record| record.outcome);
            bail!("{left} keys got no answer in {:?}, such as {name}: {outcome:?}", options.patience);
        }
        history.extend(round);
    }
    Ok(history)
}

async fn play(worker: &Rc<Worker>, requests: &[Request], next: &AtomicUsize) -> Vec<Record> {
    let options = &worker.options;
    let window =
        options.window.min(WINDOW_BYTES_MAX / options.dataset.value_len_max).div_ceil(options.threads);
    let mut records = Vec::new();
    let mut answered = Instant::now();
    loop {
        // Refilling a quarter of the window at a time keeps the writes to each node batched.
        let room = if worker.in_flight() <= window * 3 / 4 { window - worker.in_flight() } else { 0 };
        if answered.elapsed() < options.patience {
            let first = next.fetch_add(room, Ordering::Relaxed);
            requests.iter().skip(first).take(room).for_each(|request| worker.submit(*request, clock::now()));
        }
        let finished = worker.take_records();
        if finished.iter().any(|record| !matches!(record.outcome, Outcome::Failed(_))) {
            answered = Instant::now();
        } else if !finished.is_empty() && worker.in_flight() == 0 {
            tokio::time::sleep(BACKOFF).await;
        } else if worker.in_flight() > 0 {
            worker.progress.notified().await;
        } else {
            return records;
        }
        records.extend(finished);
    }
}
