//! Which of the nodes clockwise from a point are worth listing.
//!
//! A node is left out once its host has an open node earlier, so a list spans enough hosts in two dozen
//! entries however long a row one host runs. Such a list can be made from the next node's list alone.

use crate::placement;
use crate::types::{Intake, Peer};

/// Hosts listed beyond those that placement chooses from, so that a list stays long enough while deaths are news.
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
        let hosts_wanted = placement::window(replicas.into()) + SPARE_HOSTS;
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

    /// How many of a list's first nodes it takes to outlast the loss of as many hosts as a range has replicas.
    pub fn near_len(replicas: u8, unbroken: usize, list: &[Peer]) -> usize {
        let mut near =
            Selection { hosts_wanted: usize::from(replicas) + SPARE_HOSTS, ..Selection::new(0, unbroken) };
        let is_enough = |peer| {
            near.offer(peer);
            near.is_full()
        };
        list.iter().position(is_enough).map_or(list.len(), |last| last + 1)
    }

    pub fn offer(&mut self, peer: &Peer) {
        let is_open = |peer: &Peer| peer.intake == Intake::Open;
        let host_is_new =
            !self.peers.iter().any(|listed| is_open(listed) && placement::stands_for(listed, peer));
        let adds_host = is_open(peer)
            && host_is_new
            && !self.peers.iter().any(|listed| is_open(listed) && listed.shares_host(peer));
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
