//! Sends requests and records what came of them: open-loop load, and scripts such as a preload.

mod etcd;
mod http;
pub mod http2;
mod plan;
mod prober;
mod reasons;
mod resp;
mod script;
mod tries;
mod worker;

use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;
use std::time::Duration;

use parking_lot::Mutex;

use crate::clock::{self, Micros, SECOND};
use crate::dataset::Dataset;
use crate::history::{Action, History, Record};
use crate::targets::Targets;
use crate::workload::{Request, Workload};
pub use plan::Plan;
pub(crate) use prober::Prober;
pub use reasons::Reasons;
pub use script::{keys_within, preload, read_back, run_script, until_answered};
use worker::Worker;

const HAND_IN_EVERY: Duration = Duration::from_millis(50);
/// Rounded up to the timer's next millisecond, so requests that fall due within one go out together.
const TICK: Duration = Duration::from_micros(1);
const BURST_MAX: usize = 2000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Protocol {
    Http,
    /// HTTP/2, with many requests on each connection.
    Http2,
    /// The Redis protocol, pipelined.
    Resp,
    /// For comparison. Only gets and puts.
    #[value(skip)]
    Etcd,
    /// For comparison. The targets are the primaries, in the order of their equal shares of the slots.
    #[value(skip)]
    ValkeyCluster,
}

/// Which of a load's gets allow an age. Those of swaps and read-backs never do.
#[derive(Clone, Copy, Debug, Default, clap::Args, serde::Serialize)]
pub struct Ages {
    /// Let gets allow this age. Over the Redis protocol it must be the nodes' --resp-max-age
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u32).range(1..=86_400))]
    pub max_age: Option<u32>,
    /// The share of gets that allow it [default: all]. The others are plain, and read the same keys
    #[arg(long, value_name = "SHARE", requires = "max_age", value_parser = ringkeep_wan::parse_share)]
    pub aged_share: Option<f64>,
}

impl Ages {
    fn next_get(self) -> Action {
        let max_age = self.max_age.filter(|_| self.aged_share.is_none_or(rand::random_bool));
        max_age.map_or(Action::Get, |seconds| Action::AgedGet { millis: 1000 * seconds })
    }
}

#[derive(Clone, Debug)]
pub struct LoadOptions {
    pub dataset: Dataset,
    pub workload: Workload,
    pub ages: Ages,
    /// Requests a second from this generator.
    pub rate: f64,
    pub protocol: Protocol,
    pub threads: usize,
    /// This generator's number, among those that share the data set.
    pub generator: u16,
    /// When the first request is due. By default, at once.
    pub start: Option<Micros>,
    /// By default the load runs until it is stopped.
    pub duration: Option<Duration>,
    pub token: Option<String>,
    /// Only for HTTP/2, and targets that are not probed.
    pub tls: Option<http2::Tls>,
    /// When to give up on a silent node. It is above the nodes' own deadline.
    pub timeout: Duration,
    /// Redis connections from each thread to each node, for gets and for writes. Requests share one
    /// only when all are busy, since a slow answer holds up those behind it.
    pub connections: usize,
    /// The requests that a script keeps in flight, over all threads.
    pub window: usize,
    /// How long a preload or a read-back keeps trying without any success.
    pub patience: Duration,
    /// Whether a write over HTTP has an idempotency key, and is sent again until it has an answer.
    pub retries: bool,
    /// Where to keep what nodes say of their failures.
    pub reasons: Option<Reasons>,
}

impl LoadOptions {
    pub fn new(dataset: Dataset, workload: Workload, rate: f64) -> LoadOptions {
        LoadOptions {
            dataset,
            workload,
            ages: Ages::default(),
            rate,
            protocol: Protocol::Http,
            threads: 1,
            generator: 0,
            start: None,
            duration: None,
            token: None,
            tls: None,
            timeout: Duration::from_secs(15),
            connections: 16,
            window: 512,
            patience: Duration::from_secs(60),
            retries: false,
            reasons: None,
        }
    }
}

#[derive(Default)]
struct Shared {
    stop: AtomicBool,
    batches: Mutex<Vec<Vec<Record>>>,
}

/// Open-loop load on threads of its own: each request is sent when it is due, whatever became of the last.
pub struct Load {
    dataset: Dataset,
    plan: Plan,
    shared: Arc<Shared>,
    threads: Vec<JoinHandle<()>>,
    _prober: Prober,
}

impl Load {
    /// Returns once every target has been probed.
    pub fn start(targets: &Targets, options: LoadOptions) -> Load {
        let prober = Prober::start(targets, options.token.clone());
        let plan = Plan::new(&options, options.start.unwrap_or_else(|| clock::now() + SECOND / 50));
        let shared = Arc::new(Shared::default());
        let spawn = |thread| {
            let (targets, options, shared) = (targets.clone(), options.clone(), shared.clone());
            let schedule = plan.schedule(&options.dataset, thread);
            std::thread::spawn(move || {
                Worker::run(targets, options, async |w| offer(w, schedule, &shared).await)
            })
        };
        let threads = (0..options.threads).map(spawn).collect();
        Load { dataset: options.dataset, plan, shared, threads, _prober: prober }
    }

    /// When the first request was due.
    pub fn started(&self) -> Micros {
        self.plan.start
    }

    pub fn plan(&self) -> &Plan {
        &self.plan
    }

    /// Takes the records finished so far. They will not be in a later result.
    pub fn drain(&self) -> History {
        let batches = std::mem::take(&mut *self.shared.batches.lock());
        History { dataset: self.dataset, records: batches.concat() }
    }

    pub fn is_finished(&self) -> bool {
        self.threads.iter().all(JoinHandle::is_finished)
    }

    /// Sends no more. Requests in flight go on.
    pub fn cease(&self) {
        self.shared.stop.store(true, Ordering::Relaxed);
    }

    /// Sends no more, and waits for the requests in flight.
    pub fn stop(self) -> History {
        self.cease();
        self.finish()
    }

    /// Waits out [`LoadOptions::duration`] and the requests in flight.
    pub fn finish(mut self) -> History {
        for thread in std::mem::take(&mut self.threads) {
            thread.join().expect("a load thread panicked");
        }
        self.drain()
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        self.cease();
    }
}

async fn offer(worker: &Rc<Worker>, schedule: impl Iterator<Item = (Micros, Request)>, shared: &Shared) {
    let mut schedule = schedule.peekable();
    let mut handed_in = 0;
    loop {
        let now = clock::now();
        let stopped = shared.stop.load(Ordering::Relaxed);
        // A generator that has fallen behind still has to read its answers.
        for _ in 0..BURST_MAX {
            let Some((due, request)) = schedule.next_if(|(due, _)| *due <= now && !stopped) else { break };
            worker.submit(request, due);
        }
        let next = schedule.peek().filter(|_| !stopped).map(|(due, _)| *due);
        let finished = next.is_none() && worker.in_flight() == 0;
        if finished || now > handed_in + clock::micros(HAND_IN_EVERY) {
            shared.batches.lock().push(worker.take_records());
            handed_in = now;
        }
        match next {
            _ if finished => return,
            Some(due) if due <= now => tokio::task::yield_now().await,
            _ => {
                tokio::time::sleep(next.map_or(HAND_IN_EVERY, clock::until).clamp(TICK, HAND_IN_EVERY)).await
            }
        }
    }
}
