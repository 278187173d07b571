//! What is measured during every phase: the usual load's waits, and the delay that a household would see.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::JoinHandle;
use std::time::Duration;

use serde_json::{Value, json};

use crate::bench::trial::Trial;
use crate::clock::{self, Micros};
use crate::{Load, Ring};

const SAMPLE_EVERY: Duration = Duration::from_millis(100);

pub struct Span {
    pub began: Micros,
    load: Load,
    ended: Arc<AtomicBool>,
    samplers: Vec<JoinHandle<Vec<Duration>>>,
    sent_before: Option<u64>,
}

impl Span {
    pub fn begin(trial: &mut Trial, event: &str) -> Span {
        let (load, ended) = (trial.start(trial.options.clone()), Arc::new(AtomicBool::new(false)));
        let samplers = trial.ring.members().into_iter().map(|node| sample(&trial.ring, node, ended.clone()));
        let samplers = samplers.collect();
        let sent_before = trial.ring.links.as_ref().map(|links| links.internet.sent_bytes());
        Span { began: trial.note(event), load, ended, samplers, sent_before }
    }

    /// Adds to `figures`.
    pub fn end(self, trial: &mut Trial, mut figures: Value) -> Value {
        self.ended.store(true, Relaxed);
        if let Some((links, before)) = trial.ring.links.as_ref().zip(self.sent_before) {
            figures["sent_bytes"] = (links.internet.sent_bytes() - before).into();
        }
        let mut homes: Vec<_> = self.samplers.into_iter().filter_map(|sampler| sampler.join().ok()).collect();
        homes.iter_mut().for_each(|delays| delays.sort_unstable());
        let worst = |quantile: f64| {
            let at = |delays: &Vec<Duration>| delays.get((quantile * delays.len() as f64) as usize).copied();
            homes.iter().filter_map(at).max().map(|delay| delay.as_millis())
        };
        figures["worst_home_delay_ms"] = json!({ "p50": worst(0.5), "p95": worst(0.95), "p99": worst(0.99) });
        figures["seconds"] = clock::seconds(clock::now() - self.began).round().into();
        let waits = trial.figures(self.load, self.began);
        figures["gets"] = json!(waits.gets);
        figures["writes"] = json!(waits.writes);
        figures
    }
}

/// The wait in the home's uplink queue.
fn sample(ring: &Ring, node: usize, ended: Arc<AtomicBool>) -> JoinHandle<Vec<Duration>> {
    let (internet, ip) =
        (ring.links.as_ref().map(|links| links.internet.clone()), ring.nodes[node].spec.peer.ip());
    let probe = move || internet.as_ref()?.uplink_wait(ip);
    std::thread::spawn(move || {
        let ticks = std::iter::repeat_with(|| std::thread::sleep(SAMPLE_EVERY));
        ticks.take_while(|()| !ended.load(Relaxed)).filter_map(|()| probe()).collect()
    })
}
