//! Tells a peer's release at first hand, since gateways have no record, and a table may be stale.
//!
//! No datagram has a field for it. But boots bear a mark from 0.4.1 on, and counters begin high from 0.5.0 on.

use ringkeep_core::{Boot, NodeKey, Release};

use super::peers::Peer;
use crate::crypto::random;
use crate::wire::{Introduction, SCOUTS_MARK};

/// Earlier releases count from 0, and end a session at 2^31.
pub const FIRST_COUNTER: u32 = 0x9000_0000;
/// They end the salt of each stream so.
const OLDER_SALT_END: &[u8] = b"gcmsiv";
const BEFORE_MARKS: Release = Release(4 << 8);

/// A boot begins with the end of the node's key.
fn with_mark(key: &NodeKey, boot: Boot) -> Boot {
    let [.., high, low] = key.0;
    Boot(u64::from(u16::from_be_bytes([high, low])) << 48 | boot.0 & u64::MAX >> 16)
}

pub fn draw_boot(key: &NodeKey) -> Boot {
    with_mark(key, Boot((u64::from_ne_bytes(random()) >> 16).max(1)))
}

/// The release, or for a later one, 0.5.0. All before 0.4.1 count as 0.4.0.
fn release_of(is_before_switch: bool, key: &NodeKey, boot: Boot) -> Release {
    match is_before_switch {
        false => Release::SWITCH,
        true if boot == with_mark(key, boot) || boot.0 >> 32 == SCOUTS_MARK => Release::OLDEST_FELLOW,
        true => BEFORE_MARKS,
    }
}

impl Peer {
    /// That of the run which was last heard.
    pub fn release(&self) -> Option<Release> {
        (self.inbound != 0).then(|| release_of(self.window.highest() < FIRST_COUNTER, &self.key, self.boot))
    }
}

impl Introduction {
    pub fn release(&self) -> Release {
        release_of(self.salt.ends_with(OLDER_SALT_END), &self.credential.node(), self.boot)
    }
}
