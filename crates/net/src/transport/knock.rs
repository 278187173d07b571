//! Finds out whether strangers can still dial a node that has been running.
//!
//! Its peers' datagrams get through a NAT as replies, long after the port has been closed. So one of them is asked to
//! knock from ports that the node has never called, with a number that only the two know.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use ringkeep_core::Contact;
use tokio::io::AsyncWriteExt;
use tokio::time::timeout;

use super::framing::{self, within};
use super::{Reachability, Shared, State};
use crate::session::Tick;
use crate::wire::Control;

/// Begins a datagram that holds only a knock's number.
const KNOCK: u8 = 0x30;
const KNOCK_TIMEOUT: Duration = Duration::from_secs(2);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);
const ASKED_MAX: usize = 5;
/// The port counts as closed once so many have knocked in vain, since each may have a firewall of its own.
const WITNESSES: usize = 3;

pub fn number_in(datagram: &[u8]) -> Option<u64> {
    datagram.strip_prefix(&[KNOCK])?.try_into().ok().map(u64::from_be_bytes)
}

impl Shared {
    /// `None` if too few peers answered to tell.
    pub async fn recheck_reachable(self: &Arc<Self>) -> Option<Reachability> {
        let (peers, (number, mut progress)) = {
            let state = &mut *self.state.lock();
            let mut peers = state.sessions.live_peers(self.now());
            peers.retain(|peer| state.is_outside(peer));
            (peers, state.probes.begin())
        };
        let (needed, began) = (WITNESSES.min(peers.len()), self.now());
        for peer in peers.into_iter().take(ASKED_MAX) {
            let (addr, before) = (self.me().addr, progress.borrow().knockers);
            self.send_control(&mut self.state.lock(), peer, &Control::PleaseKnock(addr, number));
            let _ = timeout(ANSWER_TIMEOUT, progress.wait_for(|it| it.reached.is_whole())).await;
            let now = *progress.borrow();
            if now.reached.is_whole() || now.knockers > before && now.knockers >= needed {
                return Some(Reachability {
                    udp: now.reached.udp && (now.reached.tcp || self.hears_strangers(began)),
                    ..now.reached
                });
            }
        }
        None
    }

    /// Some NATs let in datagrams from any port of an address that was called, and so those of every knocker.
    fn hears_strangers(&self, since: Tick) -> bool {
        let sessions = &self.state.lock().sessions;
        let is_behind_nat = std::net::UdpSocket::bind((sessions.me.addr.ip(), 0)).is_err();
        !is_behind_nat || sessions.stranger_called_at.is_some_and(|at| at >= since)
    }

    pub fn knock(self: &Arc<Self>, state: &mut State, asker: Contact, addr: SocketAddr, number: u64) {
        self.send_control(state, asker, &Control::Knocking(number));
        let shared = self.clone();
        self.spawn(async move {
            if let Err(error) = within(KNOCK_TIMEOUT, shared.knock_at(addr, number)).await {
                tracing::debug!(%addr, %error, "a knock went unanswered");
            }
        });
    }

    async fn knock_at(&self, addr: SocketAddr, number: u64) -> io::Result<()> {
        let number = number.to_be_bytes();
        self.sockets.spare_udp(addr)?.send_to(&[&[KNOCK][..], &number].concat(), addr)?;
        let mut stream = self.sockets.connect(addr, None).await?;
        stream.write_all(&[&framing::banner(framing::KNOCK)[..], &number].concat()).await
    }
}
