//! Invitations, and the credentials that nodes make from them.

use std::path::Path;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use ringkeep_core::{Lineage, NodeKey};
use serde::{Deserialize, Serialize};

use super::{Authority, AuthorityId, InvitationId, KeyFileError, RingId, file};
use crate::crypto::{Purpose, Secret, Signature, is_signed, prefix};
use crate::wire::take;

const KIND: &str = "invitation";
const NEVER: u64 = u64::MAX;
/// The top byte of a read-only grant's expiry, which the authority's signature covers.
const READ_ONLY: u64 = 0x80 << 56;
const SECONDS: u64 = u64::MAX >> 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Terms {
    pub replicas: u8,
    pub lineage: Option<Lineage>,
    /// Nobody new joins with it after this, by the seed's clock. Members stay.
    pub expires: Option<SystemTime>,
}

/// An authority's word for an invitation's public key.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Grant {
    #[serde(with = "hex")]
    key: [u8; 32],
    /// Seconds since 1970, perhaps marked [`READ_ONLY`].
    expires: u64,
    #[serde(with = "hex")]
    signature: Signature,
}

impl Grant {
    pub fn id(&self) -> InvitationId {
        InvitationId(prefix(&self.key))
    }

    pub fn expires(&self) -> Option<SystemTime> {
        let seconds = Some(self.expires & SECONDS).filter(|&seconds| seconds != SECONDS)?;
        UNIX_EPOCH.checked_add(Duration::from_secs(seconds))
    }

    fn is_read_only(&self) -> bool {
        self.expires & !SECONDS == READ_ONLY
    }

    pub fn is_signed_by(&self, authority: &AuthorityId, ring: &RingId) -> bool {
        let signed = [&ring.0[..], &self.key, &self.expires.to_be_bytes()];
        is_signed(&authority.0, Purpose::Invitation, &signed, &self.signature)
    }
}

/// Lets any number of nodes join. It has a key of its own, and nothing of the authority's.
#[derive(Clone, Serialize, Deserialize)]
pub struct Invitation {
    ring: RingId,
    replicas: u8,
    lineage: Option<u64>,
    grant: Grant,
    secret: Secret,
}

impl Invitation {
    pub(super) fn new(authority: &Authority, terms: Terms, is_read_only: bool) -> Invitation {
        let (ring, secret) = (authority.ring(), Secret::random());
        let key = secret.verifying_key();
        let expires =
            terms.expires.map_or(NEVER, |at| at.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs());
        let expires = if is_read_only { READ_ONLY | expires.min(SECONDS) } else { expires };
        let signature = authority.secret.sign(Purpose::Invitation, &[&ring.0, &key, &expires.to_be_bytes()]);
        let lineage = terms.lineage.map(|lineage| lineage.0);
        Invitation {
            ring,
            replicas: terms.replicas,
            lineage,
            grant: Grant { key, expires, signature },
            secret,
        }
    }

    pub fn load(path: &Path) -> Result<Invitation, KeyFileError> {
        file::load(KIND, path)
    }

    pub fn save(&self, path: &Path) -> Result<(), KeyFileError> {
        file::save(KIND, path, self)
    }

    pub fn id(&self) -> InvitationId {
        self.grant.id()
    }

    pub fn ring(&self) -> RingId {
        self.ring
    }

    pub fn terms(&self) -> Terms {
        Terms { replicas: self.replicas, lineage: self.lineage.map(Lineage), expires: self.grant.expires() }
    }

    pub(super) fn vouch_for(&self, node: NodeKey) -> Credential {
        Credential { node: node.0, grant: self.grant, signature: self.secret.sign(Purpose::Node, &[&node.0]) }
    }
}

/// The chain from an authority to one node's key. It is public.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Credential {
    #[serde(with = "hex")]
    node: [u8; 32],
    pub(super) grant: Grant,
    #[serde(with = "hex")]
    signature: Signature,
}

impl Credential {
    pub const LEN: usize = 32 + (32 + 8 + 64) + 64;

    pub fn node(&self) -> NodeKey {
        NodeKey(self.node)
    }

    pub fn invitation(&self) -> InvitationId {
        self.grant.id()
    }

    /// Whether orderers refuse the writes of this node's clients.
    pub fn is_read_only(&self) -> bool {
        self.grant.is_read_only()
    }

    pub(super) fn is_signed_by_invitation(&self) -> bool {
        is_signed(&self.grant.key, Purpose::Node, &[&self.node], &self.signature)
    }

    pub fn write(&self, out: &mut Vec<u8>) {
        let Grant { key, expires, signature } = &self.grant;
        for part in [&self.node[..], key, &expires.to_be_bytes(), signature, &self.signature] {
            out.extend_from_slice(part);
        }
    }

    pub fn read(bytes: &mut &[u8]) -> Option<Credential> {
        Some(Credential {
            node: take(bytes)?,
            grant: Grant {
                key: take(bytes)?,
                expires: u64::from_be_bytes(take(bytes)?),
                signature: take(bytes)?,
            },
            signature: take(bytes)?,
        })
    }
}
