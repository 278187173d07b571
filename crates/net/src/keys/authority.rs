//! The key that governs a ring. No node needs it to run.

use std::path::Path;

use ringkeep_core::{Boot, Id, Mandate, Span};
use serde::{Deserialize, Serialize};

use super::{AuthorityId, Decree, Invitation, InvitationId, KeyFileError, Notice, RingId, Terms, file};
use crate::crypto::{Purpose, Secret, random};

const KIND: &str = "authority key";

/// A key that may invite nodes, and sign decrees and orders.
#[derive(Serialize, Deserialize)]
pub struct Authority {
    ring: RingId,
    replicas: u8,
    pub(super) secret: Secret,
}

impl Authority {
    /// Its name in a data folder.
    pub const FILE: &str = "authority.key";

    /// The first authority of a new ring.
    pub fn found(replicas: u8) -> Authority {
        let secret = Secret::random();
        Authority { ring: RingId(secret.verifying_key()), replicas, secret }
    }

    /// A further key for the same ring, which counts once [`Decree::AddAuthority`] names it.
    pub fn another(&self) -> Authority {
        Authority { secret: Secret::random(), ..*self }
    }

    pub fn load(path: &Path) -> Result<Authority, KeyFileError> {
        file::load(KIND, path).inspect(|_| file::warn_if_exposed(KIND, path))
    }

    pub fn save(&self, path: &Path) -> Result<(), KeyFileError> {
        file::save(KIND, path, self)
    }

    pub fn id(&self) -> AuthorityId {
        AuthorityId(self.secret.verifying_key())
    }

    pub fn ring(&self) -> RingId {
        self.ring
    }

    /// The count that the ring was founded with.
    pub fn replicas(&self) -> u8 {
        self.replicas
    }

    pub fn invite(&self, terms: Terms) -> Invitation {
        Invitation::new(self, terms, false)
    }

    /// Its nodes store and serve like any other, but their clients can't write.
    pub fn invite_read_only(&self, terms: Terms) -> Invitation {
        Invitation::new(self, terms, true)
    }

    /// An order that only the node which is running as `boot` accepts, and only once.
    pub fn sign_order(&self, boot: Boot, order: &[u8]) -> Vec<u8> {
        let body = [&random::<16>()[..], order].concat();
        let signature = self.secret.sign(Purpose::Order, &[&self.ring.0, &boot.0.to_be_bytes(), &body]);
        [&signature[..], &body].concat()
    }

    /// Signs the text of a [`Mandate`], which any node can check at any time.
    pub fn sign_mandate(&self, text: &[u8]) -> [u8; 64] {
        self.secret.sign(Purpose::Mandate, &[text])
    }

    /// Each span has been recovered at that epoch.
    pub fn sign_past_recoveries(&self, words: &[(Span, u64)]) -> Notice {
        let vouch =
            |(span, epoch): &(Span, u64)| Mandate::for_past(*span, *epoch, |it| self.sign_mandate(it));
        Notice::of_mandates(self, words.iter().map(vouch).collect())
    }

    /// For [`Transport::publish`](crate::Transport::publish) on any node. A retirement belongs in
    /// [`Authority::sign_retirement`].
    pub fn sign_decree(&self, decree: Decree) -> Notice {
        Notice::new(self, decree, &[], None)
    }

    /// Of those who joined with the invitation, only these nodes stay.
    pub fn sign_roll(&self, invitation: InvitationId, nodes: Vec<Id>) -> Notice {
        Notice::of_roll(self, invitation, nodes)
    }

    /// Of what `key` signed, only the `known` notices and the members of these invitations stay.
    pub fn sign_retirement(
        &self,
        key: AuthorityId,
        known: &[Notice],
        invitations: Vec<InvitationId>,
    ) -> Notice {
        Notice::new(self, Decree::RetireAuthority(key), known, Some(invitations))
    }
}
