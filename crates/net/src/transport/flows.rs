//! Drives [flows](crate::flow): seals their pieces when they are due, and hands them what comes back.

use std::sync::Arc;
use std::time::Duration;

use ringkeep_core::wire::Cargo;
use ringkeep_core::{Contact, NodeKey, Queue, Uplink};
use tokio::time::timeout_at;

use super::{Shared, State};
use crate::flow::{self, Ack, Next, Seconds};
use crate::wire::Lane;

/// So that a fast link can't keep the caller from its other work.
const PIECES_A_TURN: usize = 256;
/// Bytes a second. Below it, few pieces are due at once.
const RUNS_FROM_RATE: u64 = 4_000_000;
/// After a peer's silence. A firewall on the same host sees a run as one long packet, and may have dropped it.
const RUNS_PAUSE: Seconds = 60.0;

pub struct Flows {
    pub sender: flow::Sender,
    pub receiver: flow::Receiver,
    /// When the timer will next fire.
    wake_at: Option<Seconds>,
}

impl Flows {
    pub fn new(cap: Option<u64>, is_gateway: bool) -> Flows {
        Flows { sender: flow::Sender::new(cap), receiver: flow::Receiver::new(is_gateway), wake_at: None }
    }

    pub fn uplink(&self, now: Seconds) -> Uplink {
        let queue =
            |lane| Queue { rate: self.sender.rate(lane, now), unsent_bytes: self.sender.unsent(lane) };
        let mut uplink = Uplink::default();
        (uplink.values, uplink.copies) = (queue(Lane::Requests), queue(Lane::Bulk));
        uplink.is_rate_unsure = self.sender.is_rate_unsure(now);
        uplink.outflows.extend(self.sender.outflows(now));
        uplink.inflows = Some(self.receiver.inflows(now));
        uplink
    }
}

impl Shared {
    pub fn seconds(&self) -> Seconds {
        self.started.elapsed().as_secs_f64()
    }

    pub fn instant(&self, time: Seconds) -> tokio::time::Instant {
        self.started + Duration::from_secs_f64(time.max(0.0))
    }

    /// A message goes by TCP if its peer is on this machine, where there is no link to share.
    pub fn send_long(self: &Arc<Self>, state: &mut State, to: Contact, lane: Lane, kind: u8, bytes: Vec<u8>) {
        if self.is_local(state, &to) {
            self.enqueue(state, to, lane, kind, bytes);
        } else {
            self.send_in_pieces(state, to, lane, kind, bytes);
        }
    }

    pub fn send_in_pieces(
        self: &Arc<Self>,
        state: &mut State,
        to: Contact,
        lane: Lane,
        kind: u8,
        bytes: Vec<u8>,
    ) {
        state.flows.sender.enqueue(to, lane, kind, bytes, self.seconds());
        self.send_pieces(state);
    }

    pub fn take_ack(&self, state: &mut State, from: NodeKey, ack: &[u8]) {
        if let Some(ack) = Ack::read(ack) {
            state.trains.note(ack);
            state.flows.sender.handle_ack(from, &ack, self.seconds());
        }
    }

    pub fn send_pieces(self: &Arc<Self>, state: &mut State) {
        let (mut piece, now) = (Vec::new(), self.seconds());
        let mut wake_at = Some(now);
        let sender = &state.flows.sender;
        state.run.is_open =
            sender.rate(Lane::Requests, now) > RUNS_FROM_RATE && now > sender.probed_at + RUNS_PAUSE;
        for _ in 0..PIECES_A_TURN {
            // With one reading for all, a wait for the processor would pass for a queue on the line.
            match state.flows.sender.next(self.seconds(), &mut piece) {
                Next::Piece(to, Lane::Bulk) => self.seal_piece(state, to, Cargo::Copy, &piece),
                Next::Piece(to, _) => self.seal_piece(state, to, Cargo::Value, &piece),
                Next::Wait(until) => {
                    wake_at = until;
                    break;
                }
            }
        }
        state.meter.count_failure(self.sockets.udp.flush(&mut state.run));
        state.run.is_open = false;
        if wake_at.is_some_and(|at| state.flows.wake_at.is_none_or(|planned| at < planned)) {
            state.flows.wake_at = wake_at;
            self.pieces_due_sooner.notify_one();
        }
    }

    pub async fn send_pieces_on_time(self: Arc<Self>) {
        loop {
            let (wake_at, sooner) = (self.state.lock().flows.wake_at, self.pieces_due_sooner.notified());
            match wake_at {
                None => sooner.await,
                Some(at) if timeout_at(self.instant(at), sooner).await.is_ok() => {}
                Some(_) => {
                    let state = &mut *self.state.lock();
                    state.flows.wake_at = None;
                    self.send_pieces(state);
                }
            }
        }
    }
}
