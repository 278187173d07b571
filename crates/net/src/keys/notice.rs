//! What an authority tells the whole ring.

use minicbor::bytes::ByteArray;
use minicbor::{Decode, Encode};
use ringkeep_core::{Id, Mandate, Release, codec};
use serde::{Deserialize, Serialize};

use super::{Authority, AuthorityId, InvitationId, RingId};
use crate::crypto::{Purpose, Signature, fingerprint, is_signed};

pub type NoticeId = [u8; 16];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Encode, Decode)]
pub enum Subject {
    #[n(0)]
    Node(#[n(0)] Id),
    /// Every node that joined with it.
    #[n(1)]
    Invitation(#[n(0)] InvitationId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Encode, Decode)]
pub enum Decree {
    /// It admits nobody new. Its members stay.
    #[n(0)]
    RevokeInvitation(#[n(0)] InvitationId),
    /// The nodes get [`Incoming::Revoked`](crate::Incoming::Revoked), and leave.
    #[n(1)]
    Drain(#[n(0)] Subject),
    /// Nobody talks to the nodes any more.
    #[n(2)]
    ShutOut(#[n(0)] Subject),
    #[n(3)]
    RaiseReplicas(#[n(0)] u8),
    #[n(4)]
    AddAuthority(#[n(0)] AuthorityId),
    /// The key signs nothing more, and its invitations admit nobody new. Only the members of those that
    /// the notice lists stay.
    #[n(5)]
    RetireAuthority(#[n(0)] AuthorityId),
    /// Nodes of earlier releases hand their ranges over, and take none.
    #[n(6)]
    RequireRelease(#[n(0)] Release),
    /// Nobody talks to nodes of earlier releases any more. Those before 0.5.0 pass it on unread.
    #[n(7)]
    ShutOutBefore(#[n(0)] Release),
    /// Of those who joined with it, only the nodes that the notice lists stay. Whoever has it and the ring's secret
    /// can make more, which look like any that were admitted in time.
    #[n(8)]
    CloseRoll(#[n(0)] InvitationId),
    /// The node stays, though a roll leaves it out.
    #[n(9)]
    Enrol(#[n(0)] Id),
    /// No range has under three seats, so a disk that says otherwise is old or edited.
    #[n(10)]
    Grown,
    /// The notice has mandates for recoveries that have taken effect.
    #[n(20)]
    PastRecoveries,
}

impl Decree {
    pub fn is_revocation(self) -> bool {
        matches!(
            self,
            Decree::RevokeInvitation(_) | Decree::Drain(_) | Decree::ShutOut(_) | Decree::CloseRoll(_)
        )
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unauthorized {
    #[error("it is not signed by an authority key of this ring; use a current key of the ring")]
    Unsigned,
    #[error("the authority key that signed it was retired; use its replacement")]
    Retired,
    #[error(
        "the order is not for this run of this node, or not from an authority of its ring; sign it again"
    )]
    ForeignOrder,
    #[error("the order was used before; sign it again")]
    Repeated,
    #[error("it would leave the ring with no authority key; add another one first")]
    LastAuthority,
    #[error("the ring holds as many notices as it can; found a new ring, and import an export into it")]
    Full,
}

#[derive(Encode, Decode)]
struct Body {
    #[n(0)]
    decree: Decree,
    /// The notices of a retired authority that stay in force.
    #[n(1)]
    kept: Vec<ByteArray<16>>,
    /// The invitations whose members stay. `None`, from an earlier version, means all.
    #[n(2)]
    kept_invitations: Option<Vec<InvitationId>>,
    #[n(3)]
    roll: Option<Vec<Id>>,
    #[n(4)]
    mandates: Option<Vec<Mandate>>,
}

/// A signed decree, which spreads from node to node. One from a later version is passed on unread.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Encode, Decode, Serialize, Deserialize)]
pub struct Notice {
    #[n(0)]
    signer: AuthorityId,
    #[cbor(n(1), with = "minicbor::bytes")]
    #[serde(with = "hex")]
    body: Vec<u8>,
    #[cbor(n(2), with = "minicbor::bytes")]
    #[serde(with = "hex")]
    signature: Signature,
}

impl Notice {
    pub(super) fn new(
        authority: &Authority,
        decree: Decree,
        known: &[Notice],
        kept_invitations: Option<Vec<InvitationId>>,
    ) -> Notice {
        let kept = known.iter().filter(|notice| decree == Decree::RetireAuthority(notice.signer));
        let kept = kept.map(|notice| notice.id().into()).collect();
        Notice::sign(authority, &Body { decree, kept, kept_invitations, roll: None, mandates: None })
    }

    pub(super) fn of_roll(authority: &Authority, invitation: InvitationId, nodes: Vec<Id>) -> Notice {
        let decree = Decree::CloseRoll(invitation);
        Notice::sign(
            authority,
            &Body { decree, kept: Vec::new(), kept_invitations: None, roll: Some(nodes), mandates: None },
        )
    }

    pub(super) fn of_mandates(authority: &Authority, mandates: Vec<Mandate>) -> Notice {
        let (decree, mandates) = (Decree::PastRecoveries, Some(mandates));
        Notice::sign(
            authority,
            &Body { decree, kept: Vec::new(), kept_invitations: None, roll: None, mandates },
        )
    }

    fn sign(authority: &Authority, body: &Body) -> Notice {
        let body = codec::encode(body);
        let signature = authority.secret.sign(Purpose::Notice, &[&authority.ring().0, &body]);
        Notice { signer: authority.id(), body, signature }
    }

    /// `None` if it is from a later version.
    pub fn decree(&self) -> Option<Decree> {
        self.body().map(|body| body.decree)
    }

    pub fn signer(&self) -> AuthorityId {
        self.signer
    }

    fn body(&self) -> Option<Body> {
        minicbor::decode(&self.body).ok()
    }

    pub(super) fn kept(&self) -> impl Iterator<Item = NoticeId> {
        self.body().into_iter().flat_map(|body| body.kept).map(|id| *id)
    }

    /// For a retirement, the invitations whose members stay. `None` means all.
    pub fn kept_invitations(&self) -> Option<Vec<InvitationId>> {
        self.body()?.kept_invitations
    }

    pub(super) fn roll(&self) -> Vec<Id> {
        self.body().and_then(|body| body.roll).unwrap_or_default()
    }

    pub(super) fn mandates(&self) -> Vec<Mandate> {
        self.body().and_then(|body| body.mandates).unwrap_or_default()
    }

    pub(super) fn id(&self) -> NoticeId {
        fingerprint(&[&self.signer.0[..], &self.body].concat())
    }

    pub(super) fn is_signed(&self, ring: &RingId) -> bool {
        is_signed(&self.signer.0, Purpose::Notice, &[&ring.0, &self.body], &self.signature)
    }
}
