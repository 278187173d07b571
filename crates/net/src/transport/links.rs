//! Writes TCP streams: long messages for peers on this machine, and the probes that test a port.
//!
//! A link is a bounded queue for one peer and lane, and a task that empties it into a connection.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use ringkeep_core::{Contact, Outflow, Unsent, Way};
use rustc_hash::FxHashMap;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until};

use super::framing::{self, FrameCipher, within};
use super::{Shared, State};
use crate::wire::{Lane, PACKET_LEN_MAX, frame};

const LINKS_MAX: usize = 256;
const QUEUE_LEN_MAX: usize = 4096;
const QUEUE_BYTES_MAX: usize = 32 << 20;
/// For all links of a lane together.
const LANE_BYTES_MAX: [usize; 3] = [128 << 20, 16 << 20, 1 << 20];
/// By then the sender has given up, or sent it again.
const STALE_AFTER: Duration = Duration::from_secs(30);
const IDLE_TIMEOUT: Duration = Duration::from_secs(20);
const WRITE_TIMEOUT: Duration = Duration::from_secs(20);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(4);
const CAPPED_SLICE_LEN: usize = 8 << 10;

struct Queued {
    kind: u8,
    payload: Vec<u8>,
    since: Instant,
}

struct Link {
    queue: VecDeque<Queued>,
    bytes: usize,
    opened: Instant,
    wake: Arc<Notify>,
}

/// A task's claim on its link, which ends when the link is removed.
struct Claim {
    to: Contact,
    lane: Lane,
    wake: Arc<Notify>,
}

#[derive(Default)]
pub struct Links {
    links: FxHashMap<(Contact, Lane), Link>,
    lane_bytes: [usize; 3],
}

impl Links {
    pub fn outflows(&self) -> impl Iterator<Item = Outflow> {
        self.links.iter().filter(|((_, lane), _)| *lane == Lane::Requests).map(|((to, _), link)| {
            let values = link.queue.iter().map(|it| Unsent { len: it.payload.len(), left: it.payload.len() });
            Outflow { to: to.id(), way: Way::Local, values: values.collect() }
        })
    }

    fn claimed(&mut self, claim: &Claim) -> Option<&mut Link> {
        self.links.get_mut(&(claim.to, claim.lane)).filter(|link| Arc::ptr_eq(&link.wake, &claim.wake))
    }

    fn pop(&mut self, claim: &Claim) -> Option<Queued> {
        let link = self.claimed(claim)?;
        let queued = link.queue.pop_front()?;
        link.bytes -= queued.payload.len();
        self.lane_bytes[claim.lane as usize] -= queued.payload.len();
        Some(queued)
    }
}

impl State {
    fn close_link(&mut self, name: (Contact, Lane)) {
        if let Some(link) = self.links.links.remove(&name) {
            self.links.lane_bytes[name.1 as usize] -= link.bytes;
            self.meter.counts.dropped += link.queue.len() as u64;
            self.meter.counts.streams_open -= 1;
            link.wake.notify_one();
        }
    }
}

impl Shared {
    pub fn enqueue(self: &Arc<Self>, state: &mut State, to: Contact, lane: Lane, kind: u8, payload: Vec<u8>) {
        let (name, len) = ((to, lane), payload.len());
        if len > PACKET_LEN_MAX {
            tracing::warn!(len, "dropping a message that is too long to send");
        } else if !state.links.links.contains_key(&name) {
            self.open_link(state, to, lane);
        }
        let lane_bytes = &mut state.links.lane_bytes[lane as usize];
        let has_room = |link: &&mut Link| {
            len <= PACKET_LEN_MAX
                && link.queue.len() < QUEUE_LEN_MAX
                && link.bytes + len <= QUEUE_BYTES_MAX
                && *lane_bytes + len <= LANE_BYTES_MAX[lane as usize]
        };
        let Some(link) = state.links.links.get_mut(&name).filter(has_room) else {
            state.meter.counts.dropped += 1;
            return;
        };
        // A retry behind its own original would only slow a link that is already slow.
        if !link.queue.iter().any(|queued| queued.payload == payload) {
            link.queue.push_back(Queued { kind, payload, since: Instant::now() });
            link.bytes += len;
            *lane_bytes += len;
            link.wake.notify_one();
        }
    }

    fn open_link(self: &Arc<Self>, state: &mut State, to: Contact, lane: Lane) {
        if state.links.links.len() >= LINKS_MAX {
            let idle = state.links.links.iter().filter(|(_, link)| link.queue.is_empty());
            let Some((&name, _)) = idle.min_by_key(|(_, link)| link.opened) else { return };
            state.close_link(name);
        }
        let wake = Arc::new(Notify::new());
        let link = Link { queue: VecDeque::new(), bytes: 0, opened: Instant::now(), wake: wake.clone() };
        state.links.links.insert((to, lane), link);
        state.meter.counts.streams_open += 1;
        state.meter.meet(to.addr, None, self.now());
        self.spawn(self.clone().run_link(Claim { to, lane, wake }));
    }

    async fn run_link(self: Arc<Self>, claim: Claim) {
        let Claim { to, lane, .. } = claim;
        loop {
            let dial = async {
                self.emulate_round_trip(to.addr).await?;
                self.dial(to).await
            };
            let written = match within(CONNECT_TIMEOUT, dial).await {
                Ok(stream) => self.write_stream(&claim, stream).await,
                Err(error) => Err(error),
            };
            let state = &mut *self.state.lock();
            let Some(link) = state.links.claimed(&claim) else { return };
            if let Err(error) = &written {
                tracing::debug!(to = %to.addr, %error, "a stream failed");
            } else if !link.queue.is_empty() {
                continue;
            }
            // Datagrams may yet get through, as they do to a gateway behind a container's NAT.
            while lane != Lane::Probe
                && let Some(Queued { kind, payload, .. }) = state.links.pop(&claim)
            {
                self.send_in_pieces(state, to, lane, kind, payload);
            }
            return state.close_link((to, lane));
        }
    }

    pub async fn emulate_round_trip(&self, to: std::net::SocketAddr) -> io::Result<()> {
        if let Some(emulator) = &self.emulator {
            sleep(emulator.round_trip(self.me().addr, to).ok_or(io::ErrorKind::HostUnreachable)?).await;
        }
        Ok(())
    }

    /// The first bytes of a stream, and the cipher for its frames.
    pub fn open_stream(&self, to: Contact) -> io::Result<(Vec<u8>, FrameCipher)> {
        let begun = self.state.lock().sessions.begin_stream(&to.key, self.now());
        let (preface, cipher) = begun.ok_or(io::ErrorKind::PermissionDenied)?;
        let mut cipher = FrameCipher::new(cipher);
        // It only proves that the sender has the key.
        let first = cipher.seal(frame::CONTROL, &[]);
        Ok(([framing::banner(framing::STREAM), preface, first].concat(), cipher))
    }

    /// Ends when the connection is idle, or the peer closes one that has carried something.
    async fn write_stream(&self, claim: &Claim, mut stream: TcpStream) -> io::Result<()> {
        let (opening, mut cipher) = self.open_stream(claim.to)?;
        self.write(claim, &mut stream, &opening).await?;
        let mut is_used = false;
        while !cipher.is_spent() {
            let mut unexpected = [0];
            let queued = tokio::select! {
                biased;
                _ = stream.read(&mut unexpected), if is_used => None,
                queued = self.next_queued(claim) => queued,
            };
            let Some(Queued { kind, payload, since }) = queued else { break };
            is_used = true;
            let round_trip = match &self.emulator {
                Some(emulator) => emulator.round_trip(self.me().addr, claim.to.addr),
                None => Some(Duration::ZERO),
            };
            match round_trip.filter(|_| since.elapsed() < STALE_AFTER) {
                Some(round_trip) => {
                    wait_until(since + round_trip / 2).await;
                    self.write(claim, &mut stream, &cipher.seal(kind, &payload)).await?;
                }
                None => self.state.lock().meter.counts.dropped += 1,
            }
        }
        Ok(())
    }

    /// `None` once the link is idle or gone.
    async fn next_queued(&self, claim: &Claim) -> Option<Queued> {
        loop {
            {
                let links = &mut self.state.lock().links;
                if !links.claimed(claim)?.queue.is_empty() || claim.lane == Lane::Probe {
                    return links.pop(claim);
                }
            }
            tokio::time::timeout(IDLE_TIMEOUT, claim.wake.notified()).await.ok()?;
        }
    }

    /// As fast as the upload cap allows.
    async fn write(&self, claim: &Claim, stream: &mut TcpStream, bytes: &[u8]) -> io::Result<()> {
        let is_capped = claim.lane == Lane::Bulk && self.state.lock().flows.sender.is_capped();
        for slice in bytes.chunks(if is_capped { CAPPED_SLICE_LEN } else { bytes.len() }) {
            if is_capped {
                let due = self.state.lock().flows.sender.reserve_under_cap(slice.len(), self.seconds());
                wait_until(self.instant(due)).await;
            }
            within(WRITE_TIMEOUT, stream.write_all(slice)).await?;
            self.state.lock().meter.counts.bytes_sent += slice.len() as u64;
        }
        Ok(())
    }
}

/// A timer that is already due would still cost up to a millisecond.
async fn wait_until(due: Instant) {
    if due > Instant::now() {
        sleep_until(due).await;
    }
}
