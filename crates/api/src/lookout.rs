//! Finds out whether some ranges have no quorum, for a node that holds none of them and so can't tell from its own state.
//!
//! It reads only when someone looks, or a client's request has failed. Keys that failed are read until they answer,
//! so the verdict holds for as long as the outage does, however few keys that hits.

use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{join_all, select_ok};
use ringkeep_core::{Answer, Contact, Failure, Id, Request};
use ringkeep_json::Outage;
use ringkeep_node::{Deadline, Handle};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};

const READ_WAIT: Duration = Duration::from_secs(3);
const PEER_WAIT: Duration = Duration::from_millis(1500);
const PAUSE: Duration = Duration::from_secs(1);
/// How often an outage is confirmed while nobody looks.
const UNWATCHED_PAUSE: Duration = Duration::from_secs(20);
/// A sweep reads one key in each of this many equal parts of the ring. Between sweeps, a look reads one key.
const SWEEP_KEYS: usize = 32;
const SWEEP_INTERVAL: Duration = Duration::from_secs(10);
const FAILING_KEYS_MAX: usize = 2;
const PEERS_ASKED: usize = 8;

#[derive(Default)]
struct Errands {
    is_look_wanted: bool,
    suspect: Option<Bytes>,
}

#[derive(Default)]
pub(crate) struct Lookout {
    errands: Mutex<Errands>,
    wake: Notify,
    outage: watch::Sender<Option<Outage>>,
    /// When the last look ended.
    looked: watch::Sender<Option<Instant>>,
}

impl Lookout {
    pub fn start(node: Handle) -> Arc<Lookout> {
        let lookout = Arc::<Lookout>::default();
        tokio::spawn(Arc::clone(&lookout).run(node));
        lookout
    }

    pub fn outage(&self) -> Option<Outage> {
        *self.outage.borrow()
    }

    pub fn note(&self, key: &Bytes, answer: &Answer) {
        if matches!(answer, Err(Failure::Unavailable)) {
            self.order(|errands| errands.suspect = Some(key.clone()));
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
        change(&mut self.errands.lock().unwrap_or_else(PoisonError::into_inner));
        self.wake.notify_one();
    }

    async fn run(self: Arc<Self>, node: Handle) {
        let (mut failing, mut sweep_at, mut witness) = (Vec::new(), Instant::now(), None);
        loop {
            if failing.is_empty() {
                self.wake.notified().await;
            } else {
                let _ = timeout(UNWATCHED_PAUSE, self.wake.notified()).await;
            }
            let Errands { is_look_wanted, suspect } =
                std::mem::take(&mut *self.errands.lock().unwrap_or_else(PoisonError::into_inner));
            let was_failing = !failing.is_empty();
            if was_failing {
                failing = unanswered(&node, failing).await;
            }
            if failing.is_empty() {
                let is_sweep = was_failing || is_look_wanted && Instant::now() >= sweep_at;
                if is_sweep {
                    sweep_at = Instant::now() + SWEEP_INTERVAL;
                }
                let sample = spread_keys(if is_sweep { SWEEP_KEYS } else { is_look_wanted.into() });
                failing = unanswered(&node, suspect.into_iter().chain(sample).collect()).await;
            }
            self.outage.send_replace(match failing.is_empty() {
                true => None,
                false => {
                    witness = find_witness(&node, witness).await;
                    Some(if witness.is_some() { Outage::NoQuorum } else { Outage::CutOff })
                }
            });
            if is_look_wanted || was_failing || !failing.is_empty() {
                self.looked.send_replace(Some(Instant::now()));
            }
            sleep(PAUSE).await;
        }
    }
}

/// One random key in each of `parts` equal parts of the ring.
fn spread_keys(parts: usize) -> Vec<Bytes> {
    let mut keys = vec![None; parts];
    while keys.contains(&None) {
        let key = Bytes::from(format!("lookout/{:x}", fastrand::u64(..)));
        keys[((Id::of_key(&key).0 >> 112) as usize * parts) >> 16] = Some(key.clone());
    }
    keys.into_iter().flatten().collect()
}

/// A node that is starting, stopping or busy says nothing about the ring by refusing.
async fn unanswered(node: &Handle, keys: Vec<Bytes>) -> Vec<Bytes> {
    let read = async |key: Bytes| {
        let answer = node.call_by(Request::Get { key: key.clone() }, Deadline::within(READ_WAIT)).await;
        matches!(answer, Err(Failure::Unavailable)).then_some(key)
    };
    let failed = join_all(keys.into_iter().filter(|_| node.is_ready()).map(read)).await;
    failed.into_iter().flatten().filter(|_| node.is_ready()).take(FAILING_KEYS_MAX).collect()
}

/// A node on another host that answers, and so shows that this one's network works.
async fn find_witness(node: &Handle, last: Option<Contact>) -> Option<Contact> {
    let ask = |peer: Contact| {
        let call = node.call_by(Request::Inspect(Some(peer)), Deadline::within(PEER_WAIT));
        Box::pin(async move { call.await.map(|_| peer) })
    };
    if let Some(last) = last
        && ask(last).await.is_ok()
    {
        return Some(last);
    }
    let me = node.report().last_status?.me;
    let others = node.known_peers().await.into_iter().filter(|peer| !peer.shares_host(&me));
    let asked = fastrand::choose_multiple(others.map(|peer| peer.contact), PEERS_ASKED);
    if asked.is_empty() {
        None
    } else {
        select_ok(asked.into_iter().map(ask)).await.ok().map(|(peer, _)| peer)
    }
}
