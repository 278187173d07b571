//! Writes TCP streams, for peers that take no flows. A link is a bounded queue for one peer and lane, and a task that empties it into a
//! connection: one that it dials, or one that the peer dialled.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ringkeep_core::{Contact, codec};
use rustc_hash::FxHashMap;
use tokio::io::AsyncWriteExt;
use tokio::net::tcp::OwnedWriteHalf;
use tokio::sync::{Notify, mpsc, oneshot, watch};
use tokio::time::{Instant, sleep, sleep_until};

use super::framing::{self, FrameCipher, within};
use super::streams::Activity;
use super::{Shared, State};
use crate::wire::{Control, Lane, PACKET_LEN_MAX, frame};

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
/// How often a peer that takes no connection is asked to make one.
const DIAL_ME_INTERVAL: Duration = Duration::from_millis(500);
const PACED_SLICE_LEN: usize = 8 << 10;
/// Makes up for timers that fire late.
const PACING_SLACK: Duration = Duration::from_millis(5);

/// The writing half of a connection.
pub struct Outlet {
    pub half: OwnedWriteHalf,
    pub is_dialled: bool,
    pub activity: watch::Receiver<Instant>,
}

struct Queued {
    kind: u8,
    payload: Vec<u8>,
    since: Instant,
}

struct Link {
    queue: VecDeque<Queued>,
    bytes: usize,
    opened: Instant,
    /// Set while the link has no connection.
    wants: Option<oneshot::Sender<Outlet>>,
    wake: Arc<Notify>,
}

/// A task's claim on its link, which ends when the link is removed or replaced.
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
            self.open_link(state, to, lane, None);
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

    fn open_link(self: &Arc<Self>, state: &mut State, to: Contact, lane: Lane, outlet: Option<Outlet>) {
        state.close_link((to, lane));
        if state.links.links.len() >= LINKS_MAX {
            let idle = state.links.links.iter().filter(|(_, link)| link.queue.is_empty());
            let Some((&name, _)) = idle.min_by_key(|(_, link)| link.opened) else {
                return outlet.into_iter().for_each(|outlet| outlet.half.forget());
            };
            state.close_link(name);
        }
        let wake = Arc::new(Notify::new());
        let link = Link {
            queue: VecDeque::new(),
            bytes: 0,
            opened: Instant::now(),
            wants: None,
            wake: wake.clone(),
        };
        state.links.links.insert((to, lane), link);
        state.meter.counts.streams_open += 1;
        state.meter.meet(to.addr, None, self.now());
        self.spawn(self.clone().run_link(Claim { to, lane, wake }, outlet));
    }

    /// Lets a connection that the peer dialled carry our frames too, unless there is one already.
    pub fn offer(self: &Arc<Self>, to: Contact, lane: Lane, outlet: Outlet) {
        let state = &mut *self.state.lock();
        // A peer that was asked to dial may do so from another address than the one we know.
        let waiting =
            state.links.links.iter().find(|((peer, its_lane), link)| {
                peer.key == to.key && *its_lane == lane && link.wants.is_some()
            });
        let name = waiting.map_or((to, lane), |(name, _)| *name);
        let spare = match state.links.links.get_mut(&name) {
            _ if lane == Lane::Probe => Some(outlet),
            Some(link) => match link.wants.take() {
                Some(wants) => wants.send(outlet).err(),
                None => Some(outlet),
            },
            None => return self.open_link(state, to, lane, Some(outlet)),
        };
        // Dropping it would tell the peer to stop writing.
        spare.into_iter().for_each(|outlet| outlet.half.forget());
    }

    /// The peer has no connection to us, so one that we hold and that is not brand new is dead.
    pub fn dial_back(self: &Arc<Self>, state: &mut State, to: Contact, lane: Lane) {
        let is_under_way = |link: &Link| link.wants.is_some() || link.opened.elapsed() < 2 * DIAL_ME_INTERVAL;
        if !state.links.links.get(&(to, lane)).is_some_and(is_under_way) {
            self.open_link(state, to, lane, None);
        }
    }

    async fn run_link(self: Arc<Self>, claim: Claim, mut given: Option<Outlet>) {
        loop {
            let outlet = match given.take() {
                Some(outlet) => Ok(outlet),
                None => within(CONNECT_TIMEOUT, self.connect(&claim)).await,
            };
            let mut is_worth_redialling = outlet.as_ref().is_ok_and(|outlet| !outlet.is_dialled);
            if let Ok(outlet) = outlet
                && let Err(error) = self.write_stream(&claim, outlet, &mut is_worth_redialling).await
            {
                tracing::debug!(to = %claim.to.addr, %error, "a stream broke");
            }
            let state = &mut *self.state.lock();
            let Some(link) = state.links.claimed(&claim) else { return };
            if link.queue.is_empty() || !is_worth_redialling {
                return state.close_link((claim.to, claim.lane));
            }
        }
    }

    /// Dials, and meanwhile asks the peer to dial: a node behind a NAT can do only that.
    async fn connect(self: &Arc<Self>, claim: &Claim) -> io::Result<Outlet> {
        let (wants, offered) = oneshot::channel();
        let Claim { to, lane, .. } = *claim;
        let tell = |control: Control| {
            if lane != Lane::Probe {
                self.send_control(&mut self.state.lock(), to, &control);
            }
        };
        self.state.lock().links.claimed(claim).ok_or(io::ErrorKind::Interrupted)?.wants = Some(wants);
        tell(Control::Ping);
        let dial = async {
            self.emulate_round_trip(to.addr).await?;
            self.dial(to).await
        };
        let ask = async {
            loop {
                sleep(DIAL_ME_INTERVAL).await;
                tell(Control::DialMe(lane));
            }
        };
        let stream = tokio::select! {
            biased;
            outlet = offered => return outlet.map_err(|_| io::ErrorKind::Interrupted.into()),
            Ok(stream) = dial => stream,
            () = ask => unreachable!("it asks until it is cancelled"),
        };
        if let Some(link) = self.state.lock().links.claimed(claim) {
            link.wants = None;
        }
        let (read_half, half) = stream.into_split();
        let activity = Activity::new(Instant::now());
        let outlet = Outlet { half, is_dialled: true, activity: activity.subscribe() };
        self.spawn(self.clone().read_dialled(read_half, to.addr.ip(), activity));
        Ok(outlet)
    }

    pub async fn emulate_round_trip(&self, to: std::net::SocketAddr) -> io::Result<()> {
        if let Some(emulator) = &self.emulator {
            sleep(emulator.round_trip(self.me().addr, to).ok_or(io::ErrorKind::HostUnreachable)?).await;
        }
        Ok(())
    }

    /// Ends when the connection is idle, broken, or closed by the peer.
    async fn write_stream(
        &self,
        claim: &Claim,
        outlet: Outlet,
        is_worth_redialling: &mut bool,
    ) -> io::Result<()> {
        let Outlet { mut half, is_dialled, mut activity } = outlet;
        let lapses = self.state.lock().count_lapses();
        let begun = self.state.lock().sessions.begin_stream(&claim.to.key, self.now());
        let (preface, cipher) = begun.ok_or(io::ErrorKind::PermissionDenied)?;
        let mut cipher = FrameCipher::new(cipher);
        let good_for = (!cipher.survives_repeated_nonces()).then_some(lapses);
        let banner = if is_dialled { framing::banner(framing::STREAM) } else { Vec::new() };
        let opening = [banner, preface, cipher.seal(frame::CONTROL, &codec::encode(&claim.lane))].concat();

        // Slices wait here while they cross an emulated network.
        let (in_flight, mut arrivals) = mpsc::channel(if self.emulator.is_some() { 256 } else { 1 });
        let seal = async {
            let in_flight = in_flight;
            self.pace(claim, opening.into(), &in_flight).await;
            while !cipher.is_spent()
                && let Some(queued) =
                    self.next_queued(claim, &mut activity, good_for, is_worth_redialling).await
            {
                let frame = cipher.seal(queued.kind, &queued.payload).into();
                self.pace(claim, frame, &in_flight).await;
            }
            Ok(())
        };
        let write = async {
            while let Some((arrives, mut slice)) = arrivals.recv().await {
                wait_until(arrives).await;
                while !Bytes::is_empty(&slice) {
                    let written = within(WRITE_TIMEOUT, half.write_buf(&mut slice)).await?;
                    self.state.lock().meter.counts.bytes_sent += written as u64;
                }
            }
            Ok(())
        };
        tokio::try_join!(seal, write).map(|_| ())
    }

    /// `None` ends the stream, as it must once the count of lapses is no longer the one that its key is `good_for`.
    async fn next_queued(
        &self,
        claim: &Claim,
        activity: &mut watch::Receiver<Instant>,
        good_for: Option<u64>,
        is_worth_redialling: &mut bool,
    ) -> Option<Queued> {
        let since = Instant::now();
        loop {
            activity.has_changed().ok()?;
            {
                let state = &mut *self.state.lock();
                let me = state.sessions.me.addr;
                let has_work = !state.links.claimed(claim)?.queue.is_empty();
                *is_worth_redialling |= has_work;
                if has_work && good_for.is_some_and(|lapses| lapses != state.count_lapses()) {
                    return None;
                }
                while let Some(queued) = state.links.pop(claim) {
                    let is_cut =
                        self.emulator.as_ref().is_some_and(|it| it.round_trip(me, claim.to.addr).is_none());
                    if queued.since.elapsed() < STALE_AFTER && !is_cut {
                        return Some(queued);
                    }
                    state.meter.counts.dropped += 1;
                }
            }
            if claim.lane == Lane::Probe {
                return None;
            }
            let idle_at = since.max(*activity.borrow_and_update()) + IDLE_TIMEOUT;
            tokio::select! {
                () = claim.wake.notified() => {}
                _ = activity.changed() => {}
                () = sleep_until(idle_at) => return None,
            }
        }
    }

    /// Passes a frame on as fast as the upload cap and the emulated uplink allow.
    async fn pace(&self, claim: &Claim, mut frame: Bytes, in_flight: &mpsc::Sender<(Instant, Bytes)>) {
        let is_capped = claim.lane == Lane::Bulk && self.state.lock().flows.sender.is_capped();
        let slice_len = if is_capped || self.emulator.is_some() { PACED_SLICE_LEN } else { frame.len() };
        while !frame.is_empty() {
            let slice = frame.split_to(slice_len.min(frame.len()));
            if is_capped {
                let due = self.state.lock().flows.sender.reserve_under_cap(slice.len(), self.seconds());
                wait_until(self.instant(due)).await;
            }
            let (left, arrives) = match &self.emulator {
                Some(emulator) => emulator.schedule(self.me().addr, claim.to.addr, slice.len()),
                None => (self.started, self.started),
            };
            if in_flight.send((arrives, slice)).await.is_err() {
                return;
            }
            wait_until(left - PACING_SLACK).await;
        }
    }
}

/// A timer that is already due would still cost up to a millisecond.
async fn wait_until(due: Instant) {
    if due > Instant::now() {
        sleep_until(due).await;
    }
}
