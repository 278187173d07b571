//! Which of the nodes clockwise from a point are worth listing.
//!
//! A node is left out once its host has an open node earlier, so a list spans enough hosts in a dozen
//! entries however long a row one host runs. Such a list can be made from the next node's list alone.

use crate::types::{Intake, Peer};

/// Hosts listed beyond the replica count, so that a list stays long enough while deaths are news.
const SPARE_HOSTS: usize = 2;
/// The most nodes listed that take no new ranges.
const UNOPEN_MAX: usize = 64;

pub(super) struct Selection {
    pub peers: Vec<Peer>,
    pub open_hosts: usize,
    hosts_wanted: usize,
    /// So many leading nodes are listed whatever their hosts.
    unbroken: usize,
}

impl Selection {
    pub fn new(replicas: u8, unbroken: usize) -> Selection {
        let hosts_wanted = usize::from(replicas) + SPARE_HOSTS;
        Selection { peers: Vec::with_capacity(hosts_wanted), open_hosts: 0, hosts_wanted, unbroken }
    }

    pub fn of<'a>(replicas: u8, unbroken: usize, clockwise: impl IntoIterator<Item = &'a Peer>) -> Selection {
        let mut selection = Selection::new(replicas, unbroken);
        for peer in clockwise {
            selection.offer(peer);
            if selection.is_full() {
                break;
            }
        }
        selection
    }

    pub fn offer(&mut self, peer: &Peer) {
        let is_open = |peer: &Peer| peer.intake == Intake::Open;
        let host_is_new = !self.peers.iter().any(|listed| is_open(listed) && listed.shares_host(peer));
        let adds_host = host_is_new && is_open(peer);
        let has_room = self.peers.len() - self.open_hosts < UNOPEN_MAX;
        if adds_host || (host_is_new && has_room) || self.peers.len() < self.unbroken {
            self.peers.push(peer.clone());
            self.open_hosts += usize::from(adds_host);
        }
    }

    pub fn is_full(&self) -> bool {
        self.open_hosts >= self.hosts_wanted && self.peers.len() >= self.unbroken
    }
}
