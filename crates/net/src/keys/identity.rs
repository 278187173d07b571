//! A node's key file.

use std::path::{Path, PathBuf};

use ringkeep_core::{Lineage, NodeKey, REPLICAS_MIN, Release};
use serde::{Deserialize, Serialize};

use super::ledger::Ledger;
use super::{
    Authority, Credential, Decree, Invitation, InvitationId, KeyFileError, Notice, RingId, Terms, file,
};
use crate::crypto::{AgreementKey, Purpose, Secret};

const KIND: &str = "node key";

/// A key that a new node might take, and with it a place on the ring. It lives in memory alone.
pub struct Candidate {
    secret: Secret,
    key: NodeKey,
}

impl Candidate {
    #[expect(clippy::new_without_default, reason = "each one differs")]
    pub fn new() -> Candidate {
        let secret = Secret::random();
        Candidate { key: AgreementKey::new(&secret).public(), secret }
    }

    pub fn key(&self) -> NodeKey {
        self.key
    }
}

/// A node's key and credential. The transport keeps the file up to date with its admission and the
/// ring's notices. The invitation's own key is not kept, so a node's folder can't invite others.
#[derive(Clone, Serialize, Deserialize)]
pub struct Identity {
    #[serde(skip)]
    path: PathBuf,
    replicas: u8,
    lineage: Option<u64>,
    pub(super) secret: Secret,
    pub(super) credential: Credential,
    /// Known to every member, and given to a newcomer by the seed that admits it.
    pub(crate) ring_secret: Option<Secret>,
    pub(crate) ledger: Ledger,
}

impl Identity {
    /// Its name in a data folder.
    pub const FILE: &str = "node.key";

    /// The ring's first node, which needs nobody to admit it. Writes `path`.
    pub fn found(path: &Path, authority: &Authority) -> Result<Identity, KeyFileError> {
        let replicas = authority.replicas();
        let invitation = authority.invite(Terms { replicas, lineage: None, expires: None });
        let mut identity = Identity::draft(path, &invitation, Candidate::new());
        identity.ring_secret = Some(Secret::random());
        // No signature covers the count in an invitation or in this file, so the ring keeps a signed one.
        let count = Decree::RaiseReplicas(replicas);
        let switch =
            [Decree::RequireRelease, Decree::ShutOutBefore].map(|decree| decree(Release::LAST_SWITCH));
        for decree in
            [count].into_iter().chain(switch).chain((replicas >= REPLICAS_MIN).then_some(Decree::Grown))
        {
            identity
                .ledger
                .insert(authority.sign_decree(decree))
                .expect("a ring trusts the key that founds it");
        }
        identity.save().map(|()| identity)
    }

    /// A [draft](Identity::draft) that is written to `path` at once.
    pub fn create(path: &Path, invitation: &Invitation) -> Result<Identity, KeyFileError> {
        let identity = Identity::draft(path, invitation, Candidate::new());
        identity.save().map(|()| identity)
    }

    /// A new node, which its first [`Transport::hello`](crate::Transport::hello) admits. Only then does it replace `path`.
    pub fn draft(path: &Path, invitation: &Invitation, Candidate { secret, key }: Candidate) -> Identity {
        let terms = invitation.terms();
        Identity {
            path: path.into(),
            replicas: terms.replicas,
            lineage: terms.lineage.map(|lineage| lineage.0),
            credential: invitation.vouch_for(key),
            secret,
            ring_secret: None,
            ledger: Ledger::new(invitation.ring()),
        }
    }

    pub fn load(path: &Path) -> Result<Identity, KeyFileError> {
        Ok(Identity { path: path.into(), ..file::load(KIND, path)? })
    }

    pub(crate) fn save(&self) -> Result<(), KeyFileError> {
        // A save that waits for the disk must not land after a later one.
        static TURN: parking_lot::Mutex<()> = parking_lot::Mutex::new(());
        let _turn = TURN.lock();
        file::save(KIND, &self.path, self)
    }

    pub fn key(&self) -> NodeKey {
        self.credential.node()
    }

    /// A name that only a holder of this file can work out.
    pub fn secret_name(&self, occasion: &[u8]) -> [u8; 32] {
        self.secret.derive(Purpose::Name, &self.key(), &self.key(), occasion).0
    }

    pub fn ring(&self) -> RingId {
        self.ledger.ring()
    }

    pub fn invitation(&self) -> InvitationId {
        self.credential.invitation()
    }

    /// Whether an authority of its ring signed the credential as it stands.
    pub fn is_genuine(&self) -> bool {
        let is_signer = |key| self.credential.grant.is_signed_by(key, &self.ring());
        self.ledger.authorities().iter().any(is_signer) && self.credential.is_signed_by_invitation()
    }

    pub fn is_read_only(&self) -> bool {
        self.credential.is_read_only()
    }

    /// The invitation's count, or a higher one that was decreed.
    pub fn replicas(&self) -> u8 {
        self.replicas.max(self.ledger.replicas())
    }

    pub fn lineage(&self) -> Option<Lineage> {
        self.lineage.map(Lineage)
    }

    /// Until it is admitted, a node may be created afresh from another invitation.
    pub fn is_admitted(&self) -> bool {
        self.ring_secret.is_some()
    }

    /// Whether the ring has told this node to go.
    pub fn is_revoked(&self) -> bool {
        self.ledger.is_unwanted(self.key().id(), self.invitation())
    }

    /// The earliest release that may hold ranges, if the ring has named one.
    pub fn release_min(&self) -> Option<Release> {
        self.ledger.release_min()
    }

    /// Whether the ring has signed [`Decree::Grown`].
    pub fn has_grown(&self) -> bool {
        self.ledger.has_grown()
    }

    /// The earliest release that this node talks to.
    pub fn oldest_fellow(&self) -> Release {
        self.ledger.oldest_fellow()
    }

    /// Whether the ring has signed for [`Identity::oldest_fellow`], and so has seen that no older node holds a seat.
    pub fn is_past_switch(&self) -> bool {
        self.ledger.holds(Decree::ShutOutBefore(self.oldest_fellow()))
    }

    pub fn notices(&self) -> &[Notice] {
        self.ledger.notices()
    }
}
