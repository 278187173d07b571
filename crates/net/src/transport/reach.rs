//! Finds out whether strangers can dial a node that is about to join.
//!
//! A NAT lets in replies from whoever the node has called, so the seed, which was called, asks others
//! to send a datagram and open a stream.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use minicbor::{Decode, Encode};
use ringkeep_core::{Contact, NodeKey, codec};
use tokio::io::Interest;
use tokio::sync::watch;
use tokio::time::timeout;

use super::{HelloError, Shared, State};
use crate::crypto::random;
use crate::wire::{Control, Lane, frame};

const ROUNDS: u8 = 3;
const ROUND_TIMEOUT: Duration = Duration::from_secs(2);
const PROBERS: usize = 2;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Reachability {
    pub udp: bool,
    pub tcp: bool,
}

impl Reachability {
    pub fn is_whole(self) -> bool {
        self.udp && self.tcp
    }
}

#[derive(Clone, Copy, Default)]
pub struct Progress {
    pub reached: Reachability,
    /// The peers that have said that they would try.
    pub knockers: usize,
}

#[derive(Encode, Decode)]
pub struct ProbeRequest {
    #[n(0)]
    addr: SocketAddr,
    #[n(1)]
    nonce: u64,
    /// The seed probes too, in case the peers that it asked were all dead.
    #[n(2)]
    is_last: bool,
}

/// The checks that are under way.
#[derive(Default)]
pub struct Probes(Vec<(u64, watch::Sender<Progress>)>);

impl Probes {
    pub fn begin(&mut self) -> (u64, watch::Receiver<Progress>) {
        let (nonce, (sender, receiver)) = (u64::from_ne_bytes(random()), watch::channel(Progress::default()));
        self.0.retain(|(_, sender)| !sender.is_closed());
        self.0.push((nonce, sender));
        (nonce, receiver)
    }

    pub fn note(&self, nonce: u64, mark: impl FnOnce(&mut Progress)) {
        if let Some((_, sender)) = self.0.iter().find(|(awaited, _)| *awaited == nonce) {
            sender.send_modify(mark);
        }
    }
}

impl Shared {
    pub async fn check_reachable(self: &Arc<Self>, seed: SocketAddr) -> Result<Reachability, HelloError> {
        // The node must be a member, and know its address.
        let seed = self.greet_ring(seed, true).await?.witness;
        self.is_port_settled.subscribe().wait_for(|is_settled| *is_settled).await.ok();
        let (nonce, mut reached) = self.state.lock().probes.begin();
        for round in 1..=ROUNDS {
            self.hello(seed, Some(ProbeRequest { addr: self.me().addr, nonce, is_last: round == ROUNDS }))
                .await?;
            let both = async {
                tokio::select! {
                    _ = reached.wait_for(|it| it.reached.is_whole()) => {}
                    () = self.read_datagrams() => {}
                }
            };
            if timeout(ROUND_TIMEOUT, both).await.is_ok() {
                break;
            }
        }
        Ok(reached.borrow().reached)
    }

    /// Stands in for a caller that is not receiving yet. Packets wait in the inbox.
    async fn read_datagrams(self: &Arc<Self>) {
        let Ok(socket) = self.sockets.udp.watch() else { return };
        loop {
            let read = socket.async_io(Interest::READABLE, |_| self.read_batch(&mut self.state.lock()));
            if let Err(error) = read.await {
                tracing::debug!(%error, "can't read a datagram");
            }
            tokio::task::coop::consume_budget().await;
        }
    }

    pub fn arrange_probes(self: &Arc<Self>, state: &mut State, key: NodeKey, request: &ProbeRequest) {
        let (target, own_ip) = (Contact { key, addr: request.addr }, state.sessions.me.addr.ip());
        let mut peers = state.sessions.live_peers(self.now());
        peers.retain(|peer| peer.key != key);
        // Best are those that share an address with neither the caller nor this seed.
        peers.sort_by_key(|peer| (peer.addr.ip() == target.addr.ip(), peer.addr.ip() == own_ip));
        if peers.is_empty() || request.is_last {
            self.probe(state, target, request.nonce);
        }
        for peer in peers.into_iter().take(PROBERS) {
            self.send_control(state, peer, &Control::PleaseProbe(target, request.nonce));
        }
    }

    pub fn probe(self: &Arc<Self>, state: &mut State, target: Contact, nonce: u64) {
        self.send_control(state, target, &Control::Probe(nonce));
        self.enqueue(state, target, Lane::Probe, frame::CONTROL, codec::encode(&Control::Probe(nonce)));
    }
}
