//! Keeps track of which targets are ready.

use std::collections::HashMap;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use tokio::sync::oneshot;
use tokio::task::JoinSet;

use crate::http;
use crate::targets::{Endpoint, Targets};

const TICK: Duration = Duration::from_millis(100);
const UNREADY_EVERY: Duration = Duration::from_millis(300);
const READY_EVERY: Duration = Duration::from_secs(3);

/// Probes until it is dropped.
pub struct Prober {
    _stop: oneshot::Sender<()>,
}

impl Prober {
    pub fn start(targets: &Targets, token: Option<String>) -> Prober {
        let (stop, stopped) = oneshot::channel();
        let (first_round, first_round_done) = mpsc::channel::<()>();
        let targets = targets.clone();
        std::thread::spawn(move || {
            http::runtime().block_on(async {
                tokio::select! {
                    () = probe_forever(targets, token, first_round) => {}
                    _ = stopped => {}
                }
            })
        });
        let _ = first_round_done.recv();
        Prober { _stop: stop }
    }
}

async fn probe_forever(targets: Targets, token: Option<String>, first_round: mpsc::Sender<()>) {
    let mut first_round = Some(first_round);
    let mut probes = JoinSet::new();
    // When each node last answered a probe, or `None` while one is under way.
    let mut probed: HashMap<Endpoint, Option<Instant>> = HashMap::new();
    loop {
        // A list that cannot be read just now leaves the last one in force.
        let _ = targets.reload();
        for (endpoint, ready) in targets.live() {
            let every = if ready { READY_EVERY } else { UNREADY_EVERY };
            // The random part keeps probes of a large ring from coming in bursts.
            let is_due = |last: Instant| last.elapsed() > every.mul_f64(rand::random_range(1.0..3.0));
            if probed.get(&endpoint).is_none_or(|last| last.is_some_and(is_due)) {
                probed.insert(endpoint, None);
                let token = token.clone();
                probes.spawn(async move { (endpoint, http::probe(endpoint.http, token.as_deref()).await) });
            }
        }
        let next_tick = tokio::time::Instant::now() + TICK;
        while let Ok(Some(Ok((endpoint, ready)))) =
            tokio::time::timeout_at(next_tick, probes.join_next()).await
        {
            probed.insert(endpoint, Some(Instant::now()));
            targets.set_ready(endpoint, ready);
        }
        // Dropping the sender lets `start` return.
        first_round.take_if(|_| probes.is_empty() || probed.values().flatten().any(|at| at.elapsed() > TICK));
        tokio::time::sleep_until(next_tick).await;
    }
}
