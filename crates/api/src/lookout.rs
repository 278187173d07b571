//! Finds out whether some ranges have no quorum, for a node that holds none of them and so can't tell from its own state.
//!
//! It reads only when someone looks, or a client's request has failed. Reads that failed are repeated until they answer,
//! so the verdict holds for as long as the outage does, however few keys that hits.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use futures_util::stream::{FuturesUnordered, StreamExt};
use ringkeep_core::{Answer, Failure, Filter, Id, Peer, Request, Response, Span, Status};
use ringkeep_json::{Check, Outage};
use ringkeep_node::{Deadline, Handle};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};

use crate::{alarms, check};

const READ_WAIT: Duration = Duration::from_secs(3);
const PEER_WAIT: Duration = Duration::from_millis(1500);
const PAUSE: Duration = Duration::from_secs(1);
/// How often an outage is confirmed while nobody looks.
const UNWATCHED_PAUSE: Duration = Duration::from_secs(20);
/// A sweep reads one key in each of this many equal parts of the ring. Between sweeps, a look reads one key.
/// A ring of no more nodes than this is also walked, which costs as little and misses no narrow range.
pub(crate) const SWEEP_KEYS: usize = 32;
const SWEEP_INTERVAL: Duration = Duration::from_secs(8);
const FAILING_MAX: usize = 2;
const PEERS_ASKED: usize = 8;

#[derive(Default)]
struct Errands {
    is_look_wanted: bool,
    suspect: Option<Bytes>,
    /// Reads of the ranges that a check has just found lost.
    lost: Vec<Request>,
}

#[derive(Default)]
pub(crate) struct Lookout {
    errands: Mutex<Errands>,
    wake: Notify,
    outage: watch::Sender<Option<Outage>>,
    /// When the last look ended.
    looked: watch::Sender<Option<Instant>>,
    has_served: AtomicBool,
}

impl Lookout {
    pub fn start(node: Handle) -> Arc<Lookout> {
        let lookout = Arc::<Lookout>::default();
        tokio::spawn(alarms::raise_in_outages(node.clone(), SWEEP_KEYS));
        tokio::spawn(Arc::clone(&lookout).run(node));
        lookout
    }

    pub fn outage(&self) -> Option<Outage> {
        *self.outage.borrow()
    }

    pub fn note(&self, key: &Bytes, answer: &Answer) {
        match answer {
            // A copy answers without a quorum.
            Ok(Response::Aged(..)) => {}
            Ok(_) if !self.has_served.load(Ordering::Relaxed) => {
                self.has_served.store(true, Ordering::Relaxed)
            }
            Err(Failure::Unavailable) => self.order(|errands| errands.suspect = Some(key.clone())),
            _ => {}
        }
    }

    /// Whether a client's request has been served since this was last asked.
    pub fn take_served(&self) -> bool {
        self.has_served.swap(false, Ordering::Relaxed)
    }

    pub fn note_check(&self, check: &Check) {
        if !check.no_quorum.is_empty() {
            self.order(|errands| {
                errands.lost = reads_of_lost(check);
                self.outage.send_modify(|outage| *outage = outage.or(Some(Outage::NoQuorum)));
            });
        }
    }

    pub fn look_soon(&self) {
        self.order(|errands| errands.is_look_wanted = true);
    }

    /// Returns once the verdict is fresh.
    pub async fn look(&self) {
        let mut looked = self.looked.subscribe();
        if looked.borrow().is_none_or(|at| at.elapsed() >= PAUSE) {
            self.look_soon();
            let _ = looked.changed().await;
        }
    }

    fn order(&self, change: impl FnOnce(&mut Errands)) {
        change(&mut self.errands());
        self.wake.notify_one();
    }

    fn errands(&self) -> MutexGuard<'_, Errands> {
        self.errands.lock().unwrap_or_else(PoisonError::into_inner)
    }

    async fn run(self: Arc<Self>, node: Handle) {
        let (mut failing, mut sweep_at, mut witnesses) = (Vec::<Request>::new(), Instant::now(), Vec::new());
        loop {
            if failing.is_empty() {
                self.wake.notified().await;
            } else {
                let _ = timeout(UNWATCHED_PAUSE, self.wake.notified()).await;
            }
            let Errands { is_look_wanted, suspect, lost } = std::mem::take(&mut *self.errands());
            failing.extend(lost);
            let was_failing = !failing.is_empty();
            failing = unanswered(&node, failing, READ_WAIT).await;
            if failing.is_empty() {
                let is_sweep = was_failing || is_look_wanted && Instant::now() >= sweep_at;
                if is_sweep {
                    sweep_at = Instant::now() + SWEEP_INTERVAL;
                }
                let sample = spread_keys(if is_sweep { SWEEP_KEYS } else { is_look_wanted.into() });
                // The suspect may have failed for its length, and its value would fill the line again.
                let gets = suspect.into_iter().chain(sample).map(|key| Request::Measure { key });
                failing = unanswered(&node, gets.collect(), READ_WAIT).await;
                if failing.is_empty() && is_sweep {
                    failing = find_narrow_outage(&node).await;
                }
            }
            if failing.is_empty() {
                // A check may have found what this look missed.
                let errands = self.errands();
                self.outage.send_modify(|outage| *outage = outage.filter(|_| !errands.lost.is_empty()));
            } else {
                witnesses = find_witnesses(&node, witnesses).await;
                let outage = if witnesses.is_empty() { Outage::CutOff } else { Outage::NoQuorum };
                self.outage.send_replace(Some(outage));
            }
            if is_look_wanted || was_failing || !failing.is_empty() {
                self.looked.send_replace(Some(Instant::now()));
            }
            sleep(PAUSE).await;
        }
    }
}

/// One random key in each of `parts` equal parts of the ring.
pub(crate) fn spread_keys(parts: usize) -> Vec<Bytes> {
    let mut keys = vec![None; parts];
    while keys.contains(&None) {
        let key = Bytes::from(format!("lookout/{:x}", fastrand::u64(..)));
        keys[((Id::of_key(&key).0 >> 112) as usize * parts) >> 16] = Some(key.clone());
    }
    keys.into_iter().flatten().collect()
}

/// A range may be too narrow for any key that could be found, so its last ID is listed.
fn reads_at(ends: impl IntoIterator<Item = Id>) -> Vec<Request> {
    let read = |end: Id| Request::Scan {
        span: Span::point(end),
        limit: 1,
        keys_only: true,
        filter: Filter::default(),
    };
    ends.into_iter().take(FAILING_MAX).map(read).collect()
}

fn reads_of_lost(check: &Check) -> Vec<Request> {
    reads_at(check.no_quorum.iter().map(|range| range.end.0))
}

/// Nodes are seen at different moments, so a range that looks lost counts only if it doesn't answer either.
async fn find_narrow_outage(node: &Handle) -> Vec<Request> {
    if !node.is_ready() {
        return Vec::new();
    }
    let peers = node.known_peers().await;
    let suspects = match peers.len() > SWEEP_KEYS {
        true => reads_at(alarms::reported(node).await),
        false => check::glance(node).await.map(|check| reads_of_lost(&check)).unwrap_or_default(),
    };
    unanswered(node, suspects, PEER_WAIT).await
}

/// A node that is starting, stopping or busy says nothing about the ring by refusing.
async fn unanswered(node: &Handle, reads: Vec<Request>, wait: Duration) -> Vec<Request> {
    let read = async |request: Request| {
        let answer = node.call_by(request.clone(), Deadline::within(wait)).await;
        matches!(answer, Err(Failure::Unavailable)).then_some(request)
    };
    let failed = join_all(reads.into_iter().filter(|_| node.is_ready()).map(read)).await;
    failed.into_iter().flatten().filter(|_| node.is_ready()).take(FAILING_MAX).collect()
}

/// Peers that answer, and so show that this node's network works. None if all that answer may be on its own machine.
async fn find_witnesses(node: &Handle, last: Vec<Peer>) -> Vec<Peer> {
    let Some(Status { me, .. }) = node.report().last_status else { return Vec::new() };
    if let Some(witnesses) = first_to_span_two_hosts(node, &me, last).await {
        return witnesses;
    }
    let mut peers = node.known_peers().await;
    peers.retain(|peer| peer.id() != me.id());
    fastrand::shuffle(&mut peers);
    peers.sort_by_key(|peer| peer.shares_host(&me));
    peers.truncate(PEERS_ASKED);
    first_to_span_two_hosts(node, &me, peers).await.unwrap_or_default()
}

/// A node with no `--host` may share a host with every peer, but not with both of two that differ.
async fn first_to_span_two_hosts(node: &Handle, me: &Peer, peers: Vec<Peer>) -> Option<Vec<Peer>> {
    let ask = |peer: Peer| {
        let call = node.call_by(Request::Inspect(Some(peer.contact)), Deadline::within(PEER_WAIT));
        async move { call.await.map(|_| peer) }
    };
    let (mut calls, mut answered) = (FuturesUnordered::from_iter(peers.into_iter().map(ask)), Vec::new());
    while let Some(answer) = calls.next().await {
        let Ok(peer) = answer else { continue };
        let is_elsewhere = answered.iter().chain([me]).any(|other| !peer.shares_host(other));
        answered.push(peer);
        if is_elsewhere {
            return Some(answered);
        }
    }
    None
}
