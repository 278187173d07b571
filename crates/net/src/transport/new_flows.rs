//! Tells a router whose table is full from a partial cut. Only the first fails a new flow to a peer that is being heard.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tokio::net::UdpSocket;
use tokio::task::JoinSet;

use super::Shared;
use super::framing::within;
use crate::session::{TICKS_A_SECOND, Tick, from_nobody};

const FLOWS: usize = 8;
/// A few may be lost, and a full table may have a place now and then.
const ANSWERED_MIN: usize = 6;
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
const STEADY: Tick = 2 * TICKS_A_SECOND;
const TEST_GAP: Tick = 2 * TICKS_A_SECOND;
const VERDICT_LIFE: Tick = 20 * TICKS_A_SECOND;

#[derive(Default)]
pub struct NewFlows {
    test_due: Tick,
    pass_until: Tick,
}

impl NewFlows {
    pub fn pass(&self, now: Tick) -> bool {
        now < self.pass_until
    }
}

impl Shared {
    pub fn test_new_flows(self: &Arc<Self>) {
        let (state, now) = (&mut *self.state.lock(), self.now());
        if now < state.new_flows.test_due || state.new_flows.pass(now) {
            return;
        }
        state.new_flows.test_due = now + TEST_GAP;
        let mut steady = Vec::from_iter(state.sessions.listeners_since(now.saturating_sub(STEADY)));
        steady.retain(|peer| state.is_outside(peer));
        // A gateway's port may be closed. A node with no table can't tell one.
        if steady.iter().any(|peer| state.sessions.is_member(&peer.key)) {
            steady.retain(|peer| state.sessions.is_member(&peer.key));
        }
        let call = |addr| within(ANSWER_TIMEOUT, self.clone().call_from_new_port(addr));
        let calls = Vec::from_iter(steady.iter().cycle().take(FLOWS).map(|peer| call(peer.addr)));
        let shared = self.clone();
        self.spawn(async move {
            if JoinSet::from_iter(calls).join_all().await.iter().flatten().count() >= ANSWERED_MIN {
                shared.state.lock().new_flows.pass_until = now + VERDICT_LIFE;
            }
        });
    }

    async fn call_from_new_port(self: Arc<Self>, peer: SocketAddr) -> io::Result<()> {
        let socket = self.sockets.spare_udp(peer)?;
        socket.set_nonblocking(true)?;
        let socket = UdpSocket::from_std(socket)?;
        socket.connect(peer).await?;
        socket.send(&from_nobody()).await?;
        socket.recv(&mut [0]).await.map(drop)
    }
}
