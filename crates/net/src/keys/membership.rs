//! A running node's view of who belongs. Only admission reads a clock, so no clock can expel a member.

use std::time::SystemTime;

use minicbor::{Decode, Encode};
use ringkeep_core::{Boot, Guest, Id, NodeKey};
use rustc_hash::{FxHashMap, FxHashSet};

use super::invitation::Grant;
use super::{
    AuthorityId, Credential, Decree, Identity, InvitationId, KeyFileError, Notice, Subject, Unauthorized,
};
use crate::crypto::{AgreementKey, MacKey, Purpose, Secret, is_signed};
use crate::wire::take;

const GRANTS_CACHED_MAX: usize = 1024;

/// Why a seed turned a node away.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, thiserror::Error)]
pub enum Refusal {
    #[n(0)]
    #[error("the seed belongs to another ring; check its address, and the invitation or data folder")]
    AnotherRing,
    #[n(1)]
    #[error("not invited: the seed knows no authority that signed the invitation; ask for a new invitation")]
    NotInvited,
    #[n(2)]
    #[error("the invitation has expired, by the seed's clock; ask for a new invitation")]
    InvitationExpired,
    #[n(3)]
    #[error("the invitation was revoked; ask for a new invitation")]
    InvitationRevoked,
    #[n(4)]
    #[error("this node was revoked; to join again, use an empty data folder and a new invitation")]
    NodeRevoked,
    #[n(5)]
    #[error(
        "incompatible wire version: the seed speaks {theirs} and this node {ours}; upgrade the older one"
    )]
    IncompatibleVersion {
        #[n(0)]
        ours: u8,
        #[n(1)]
        theirs: u8,
    },
    /// The caller's own finding. No seed sends it.
    #[n(6)]
    #[error("the seed runs a release that is too old for this ring; upgrade it, or name another seed")]
    Outdated,
    /// The caller's own finding too.
    #[n(7)]
    #[error("the ring keeps {ring} copies, and the invitation says {invitation}; ask for a new invitation")]
    OtherCount {
        #[n(0)]
        ring: u8,
        #[n(1)]
        invitation: u8,
    },
    #[n(8)]
    #[error(
        "the ring is a lone node with one copy, which admits only gateways; run `ringkeep raise-replicas 3`, \
         and then join from two other hosts"
    )]
    LoneNode,
    #[n(9)]
    #[error(
        "this node was not seen in the ring when its invitation was revoked; ask the ring's operator to run \
         `ringkeep revoke invitation {invitation} --keep {node}`, or join with an empty data folder and a new invitation"
    )]
    OffRoll {
        #[n(0)]
        invitation: InvitationId,
        #[n(1)]
        node: Id,
    },
}

impl Refusal {
    /// Whether it is for a member that the ring no longer accepts.
    pub fn puts_out(&self) -> bool {
        matches!(self, Refusal::NodeRevoked | Refusal::OffRoll { .. })
    }
}

/// A node whose credential has been seen.
#[derive(Clone, Copy, Debug)]
pub struct Acquaintance {
    pub id: Id,
    pub invitation: InvitationId,
    /// Whether a notice tells it to leave.
    pub is_revoked: bool,
    /// Whether it held just this node's notices when it was last heard.
    pub has_same_notices: bool,
    pub guest: Option<Guest>,
}

pub struct Membership {
    identity: Identity,
    key: AgreementKey,
    ring_mac: Option<MacKey>,
    /// Who signed each invitation that was checked.
    grants: FxHashMap<Grant, AuthorityId>,
    /// It grows only by an authority's signature.
    orders_taken: FxHashSet<[u8; 16]>,
}

impl Membership {
    pub fn new(identity: Identity) -> Membership {
        Membership {
            key: AgreementKey::new(&identity.secret),
            ring_mac: identity.ring_secret.as_ref().map(MacKey::new),
            grants: FxHashMap::default(),
            orders_taken: FxHashSet::default(),
            identity,
        }
    }

    pub fn identity(&self) -> &Identity {
        &self.identity
    }

    pub fn credential(&self) -> Credential {
        self.identity.credential
    }

    pub fn digest(&self) -> u32 {
        self.identity.ledger.digest()
    }

    pub fn notices_after(&self, digest: u32) -> Option<&[Notice]> {
        self.identity.ledger.notices_after(digest)
    }

    /// The notices without which this node's credential can't be verified.
    pub fn pedigree(&mut self) -> Vec<Notice> {
        self.signer_of(&self.credential())
            .map_or(Vec::new(), |signer| self.identity.ledger.pedigree_of(signer))
    }

    pub fn ring_secret(&self) -> Option<Secret> {
        self.identity.ring_secret
    }

    /// Tells members' bytes from outsiders' for the price of a hash.
    pub fn ring_mac(&self) -> Option<&MacKey> {
        self.ring_mac.as_ref()
    }

    pub fn pair_secret(&self, peer: &NodeKey) -> Option<Secret> {
        self.key.pair_secret(peer, &self.identity.ring_secret?.0)
    }

    /// Like a pair's secret, but for a node that may not be admitted yet.
    pub fn welcome_secret(&self, peer: &NodeKey) -> Option<Secret> {
        self.key.pair_secret(peer, &self.identity.ring().0)
    }

    /// The authority at the root of the credential, if its signatures hold and still count.
    pub fn verify(&mut self, credential: &Credential) -> Option<AuthorityId> {
        self.signer_of(credential)
            .filter(|&signer| !self.identity.ledger.has_lapsed(signer, credential.invitation()))
    }

    fn signer_of(&mut self, credential: &Credential) -> Option<AuthorityId> {
        let (ledger, grant) = (&self.identity.ledger, credential.grant);
        let cached = self.grants.get(&grant).filter(|signer| ledger.authorities().contains(signer));
        let signer = *cached
            .or_else(|| ledger.authorities().iter().rfind(|key| grant.is_signed_by(key, &ledger.ring())))?;
        if self.grants.len() >= GRANTS_CACHED_MAX {
            self.grants.clear();
        }
        self.grants.insert(grant, signer);
        credential.is_signed_by_invitation().then_some(signer)
    }

    pub fn is_shut_out(&self, node: &NodeKey, invitation: Option<InvitationId>) -> bool {
        let ledger = &self.identity.ledger;
        match invitation {
            Some(invitation) => {
                ledger.is_shut_out(node.id(), invitation) || ledger.is_off_roll(node.id(), invitation)
            }
            None => ledger.holds(Decree::ShutOut(Subject::Node(node.id()))),
        }
    }

    /// Until someone is put out, a place in the ring's table stands in for a credential. After that it could be
    /// one that they had arranged.
    pub fn demands_credentials(&self) -> bool {
        self.identity.ledger.has_expelled()
    }

    pub fn is_revoked(&self, node: &NodeKey, invitation: InvitationId) -> bool {
        self.identity.ledger.is_unwanted(node.id(), invitation)
    }

    /// Why the ring would turn this very node away, if it would.
    pub fn why_put_out(&mut self) -> Option<Refusal> {
        let own = self.identity.credential;
        let is_outdated = self.identity.oldest_fellow() > ringkeep_core::Release::CURRENT;
        let revoked = self.judge(&own, true, SystemTime::UNIX_EPOCH).err().filter(Refusal::puts_out);
        revoked.or(is_outdated.then_some(Refusal::Outdated))
    }

    pub fn is_put_out(&mut self) -> bool {
        self.why_put_out().is_some()
    }

    /// Whether the credential is a genuine one that the ring no longer accepts.
    pub fn puts_out(&mut self, credential: &Credential) -> bool {
        self.judge(credential, true, SystemTime::UNIX_EPOCH).is_err_and(|refusal| refusal.puts_out())
    }

    /// Whether a node that says hello may come in.
    pub fn judge(
        &mut self,
        credential: &Credential,
        is_member: bool,
        now: SystemTime,
    ) -> Result<(), Refusal> {
        let signer = self.signer_of(credential).ok_or(Refusal::NotInvited)?;
        let (ledger, node, invitation) =
            (&self.identity.ledger, credential.node().id(), credential.invitation());
        if is_member {
            let is_out = ledger.is_shut_out(node, invitation) || ledger.has_lapsed(signer, invitation);
            return match is_out {
                true => Err(Refusal::NodeRevoked),
                false if ledger.is_off_roll(node, invitation) => Err(Refusal::OffRoll { invitation, node }),
                false => Ok(()),
            };
        }
        if ledger.holds(Decree::RevokeInvitation(invitation))
            || ledger.holds(Decree::RetireAuthority(signer))
            || ledger.is_unwanted(node, invitation)
        {
            return Err(Refusal::InvitationRevoked);
        }
        match credential.grant.expires() {
            Some(expires) if expires <= now => Err(Refusal::InvitationExpired),
            _ => Ok(()),
        }
    }

    pub fn enter(&mut self, ring_secret: Secret) -> Result<(), KeyFileError> {
        self.identity.ring_secret = Some(ring_secret);
        self.identity.save().inspect_err(|_| self.identity.ring_secret = None)?;
        self.ring_mac = Some(MacKey::new(&ring_secret));
        Ok(())
    }

    /// Returns whether the notice is news.
    pub fn learn(&mut self, notice: Notice) -> Result<bool, Unauthorized> {
        self.identity.ledger.insert(notice)
    }

    pub fn take_order(&mut self, boot: Boot, mut signed: &[u8]) -> Result<Vec<u8>, Unauthorized> {
        let signature: [u8; 64] = take(&mut signed).ok_or(Unauthorized::ForeignOrder)?;
        let ledger = &self.identity.ledger;
        let parts = [&ledger.ring().0[..], &boot.0.to_be_bytes(), signed];
        if !ledger.current_authorities().any(|key| is_signed(&key.0, Purpose::Order, &parts, &signature)) {
            return Err(Unauthorized::ForeignOrder);
        }
        let nonce = take(&mut signed).ok_or(Unauthorized::ForeignOrder)?;
        self.orders_taken.insert(nonce).then(|| signed.to_vec()).ok_or(Unauthorized::Repeated)
    }
}
