//! Releases before 0.4.1 endorse no write, and as go-betweens they vouch for any member. So beside one of their nodes,
//! doubting a read-only go-between would only stop honest writes.
//!
//! Such a node counts only at first hand, since any member can add to the table.

use ringkeep_core::{Boot, NodeKey, Sender};

use super::peers::Peer;
use super::{Sessions, Tick, name_of};
use crate::crypto::random;

/// Later releases begin a boot with the end of the node's key.
fn with_mark(key: &NodeKey, boot: Boot) -> Boot {
    let [.., high, low] = key.0;
    Boot(u64::from(u16::from_be_bytes([high, low])) << 48 | boot.0 & u64::MAX >> 16)
}

pub fn draw_boot(key: &NodeKey) -> Boot {
    with_mark(key, Boot((u64::from_ne_bytes(random()) >> 16).max(1)))
}

fn is_older(key: &NodeKey, boot: Boot) -> bool {
    boot != Boot(0) && boot != with_mark(key, boot)
}

impl Peer {
    fn is_older(&self) -> bool {
        is_older(&self.key, self.boot) && !self.is_scout()
    }
}

impl Sessions {
    pub(super) fn needs_no_endorsement(&mut self, from: &Sender, now: Tick) -> bool {
        let is_spared = is_older(&from.contact.key, from.boot) && self.knows_older_writer();
        if is_spared {
            // Its path may stay broken for longer than an idle peer is remembered.
            self.peers.touch(name_of(&from.contact.key), now);
        }
        is_spared
    }

    /// Whether to ask for the peer's credential now, while its path works.
    pub(super) fn may_be_first_older_writer(&self, key: &NodeKey) -> bool {
        self.directory.lists_this_node
            && self.known(key).is_some_and(|peer| peer.invitation.is_none() && peer.is_older())
            && !self.knows_older_writer()
    }

    fn knows_older_writer(&self) -> bool {
        self.peers.used_since(0).any(|peer| {
            peer.is_older()
                && peer.invitation.is_some()
                && !peer.is_read_only
                && !self.membership.is_shut_out(&peer.key, peer.invitation)
        })
    }
}
