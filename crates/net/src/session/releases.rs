//! Tells a peer's release at first hand, since gateways have no record, and a table may be stale.
//!
//! No datagram has a field for it. But boots bear a mark from 0.4.1 on, and counters begin high from 0.5.0 on.
//! From 0.5.1 on they begin higher still, which shows that the session's ID names the release. So does a stream's salt.

use ringkeep_core::{Boot, NodeKey, Release};

use super::datagram::SessionId;
use super::peers::Peer;
use crate::crypto::random;
use crate::wire::{Introduction, SCOUTS_MARK, Salt};

/// Release 0.5.0 ends a session at `0xf000_0000`.
pub const FIRST_COUNTER: u32 = 0xf100_0000;
/// Earlier releases count from 0, and end a session at 2^31.
pub const FIRST_COUNTER_OF_0_5_0: u32 = 0x9000_0000;
const SESSION_RANDOM_BITS: u32 = 40;
/// It follows the release. The salts of 0.5.0 are random throughout.
const SALT_END: &[u8] = b"keep";
/// That of the releases before 0.5.0.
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

pub fn draw_session() -> SessionId {
    u64::from(Release::CURRENT.0) << SESSION_RANDOM_BITS
        | u64::from_ne_bytes(random()) >> (64 - SESSION_RANDOM_BITS)
}

pub fn draw_salt() -> Salt {
    let (mut salt, [_, release @ ..]): (Salt, _) = (random(), Release::CURRENT.0.to_be_bytes());
    let end = [&release[..], SALT_END].concat();
    salt[size_of::<Salt>() - end.len()..].copy_from_slice(&end);
    salt
}

/// All before 0.4.1 count as 0.4.0.
fn release_before_switch(key: &NodeKey, boot: Boot) -> Release {
    let is_marked = boot == with_mark(key, boot) || boot.0 >> 32 == SCOUTS_MARK;
    if is_marked { Release::OLDEST_FELLOW } else { BEFORE_MARKS }
}

/// What a datagram shows.
pub fn release_of_run(key: &NodeKey, boot: Boot, (session, counter): (SessionId, u32)) -> Release {
    match counter {
        FIRST_COUNTER.. => Release((session >> SESSION_RANDOM_BITS) as u32),
        FIRST_COUNTER_OF_0_5_0.. => Release::SWITCH,
        _ => release_before_switch(key, boot),
    }
}

impl Peer {
    /// That of the run which was last heard.
    pub fn release(&self) -> Option<Release> {
        (self.inbound != 0)
            .then(|| release_of_run(&self.key, self.boot, (self.inbound, self.window.highest())))
    }
}

impl Introduction {
    pub fn release(&self) -> Release {
        match self.salt.strip_suffix(SALT_END) {
            Some(&[.., major, minor, patch]) => Release(u32::from_be_bytes([0, major, minor, patch])),
            _ if self.salt.ends_with(OLDER_SALT_END) => {
                release_before_switch(&self.credential.node(), self.boot)
            }
            _ => Release::SWITCH,
        }
    }
}
