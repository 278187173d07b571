//! The notices that a node holds, and what they add up to.
//!
//! A notice counts if an earlier one named its signer. Retiring a key also drops whatever it signed
//! that the retirement doesn't list, so nodes agree whichever of the two they heard first.

use std::sync::Arc;

use ringkeep_core::{Authorities, Id, Mandate, REPLICAS_MAX, Release};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use super::notice::NoticeId;
use super::{AuthorityId, Decree, InvitationId, Notice, RingId, Subject, Unauthorized};
use crate::crypto::{Purpose, is_signed, prefix};

const NOTICES_MAX: usize = 16_384;
const ALL_STORE_SINCE: Release = Release(4 << 8);

#[derive(Serialize, Deserialize)]
struct Stored {
    ring: RingId,
    notices: Vec<Notice>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Stored", into = "Stored")]
pub struct Ledger {
    ring: RingId,
    notices: Vec<Notice>,
    ids: FxHashSet<NoticeId>,
    decrees: FxHashSet<Decree>,
    /// The retired ones too, since their members stay.
    authorities: Vec<AuthorityId>,
    retired: FxHashMap<AuthorityId, FxHashSet<NoticeId>>,
    /// The invitations of each retired key whose members stay. A later retirement may list more.
    kept_invitations: FxHashMap<AuthorityId, FxHashSet<InvitationId>>,
    /// The nodes that stay, for each invitation whose roll is closed.
    rolls: FxHashMap<InvitationId, FxHashSet<Id>>,
    /// Those of [`Decree::PastRecoveries`], by their signers.
    mandates: Vec<(AuthorityId, Arc<[Mandate]>)>,
    has_shut_out: bool,
    replicas: u8,
    release_min: Option<Release>,
    shuts_out_before: Option<Release>,
    /// Of the first so many notices, from none to all.
    digests: Vec<u32>,
}

impl Ledger {
    pub fn new(ring: RingId) -> Ledger {
        Ledger {
            ring,
            notices: Vec::new(),
            ids: FxHashSet::default(),
            decrees: FxHashSet::default(),
            authorities: vec![ring.founder()],
            retired: FxHashMap::default(),
            kept_invitations: FxHashMap::default(),
            rolls: FxHashMap::default(),
            mandates: Vec::new(),
            has_shut_out: false,
            replicas: 0,
            release_min: None,
            shuts_out_before: None,
            digests: vec![0],
        }
    }

    /// Returns whether the notice is news.
    pub fn insert(&mut self, notice: Notice) -> Result<bool, Unauthorized> {
        let id = notice.id();
        if self.ids.contains(&id) {
            return Ok(false);
        }
        if self.retired.get(&notice.signer()).is_some_and(|kept| !kept.contains(&id)) {
            return Err(Unauthorized::Retired);
        }
        if !self.authorities.contains(&notice.signer()) || !notice.is_signed(&self.ring) {
            return Err(Unauthorized::Unsigned);
        }
        match notice.decree() {
            Some(Decree::RetireAuthority(authority)) => *self = self.retiring(authority, notice)?,
            _ if self.notices.len() >= NOTICES_MAX => return Err(Unauthorized::Full),
            _ => self.apply(notice),
        }
        Ok(true)
    }

    fn retiring(&self, authority: AuthorityId, retirement: Notice) -> Result<Ledger, Unauthorized> {
        let kept: FxHashSet<NoticeId> = retirement.kept().collect();
        let mut next = Ledger::new(self.ring);
        for notice in &self.notices {
            let is_dropped = notice.signer() == authority && !kept.contains(&notice.id());
            if !is_dropped && next.authorities.contains(&notice.signer()) {
                next.apply(notice.clone());
            }
        }
        if !next.authorities.contains(&retirement.signer()) {
            return Err(Unauthorized::Unsigned);
        }
        next.apply(retirement);
        let has_authority = next.current_authorities().next().is_some();
        has_authority.then_some(next).ok_or(Unauthorized::LastAuthority)
    }

    fn apply(&mut self, notice: Notice) {
        let (id, decree) = (notice.id(), notice.decree());
        match decree {
            Some(Decree::ShutOut(_)) => self.has_shut_out = true,
            Some(Decree::CloseRoll(invitation)) => {
                self.rolls.entry(invitation).or_default().extend(notice.roll())
            }
            Some(Decree::PastRecoveries) => self.mandates.push((notice.signer(), notice.mandates().into())),
            Some(Decree::RaiseReplicas(count)) => self.replicas = self.replicas.max(count.min(REPLICAS_MAX)),
            Some(Decree::RequireRelease(release)) => self.release_min = self.release_min.max(Some(release)),
            Some(Decree::ShutOutBefore(release)) => {
                self.shuts_out_before = self.shuts_out_before.max(Some(release))
            }
            Some(Decree::AddAuthority(key)) if !self.authorities.contains(&key) => self.authorities.push(key),
            Some(Decree::RetireAuthority(key)) => {
                let kept: FxHashSet<NoticeId> = notice.kept().collect();
                self.retired.entry(key).and_modify(|old| old.retain(|id| kept.contains(id))).or_insert(kept);
                if let Some(invitations) = notice.kept_invitations() {
                    self.kept_invitations.entry(key).or_default().extend(invitations);
                }
            }
            _ => {}
        }
        self.decrees.extend(decree);
        self.digests.push(self.digest() ^ u32::from_be_bytes(prefix(&id)));
        self.ids.insert(id);
        self.notices.push(notice);
    }

    pub fn ring(&self) -> RingId {
        self.ring
    }

    /// Each comes after the one that named its signer.
    pub fn notices(&self) -> &[Notice] {
        &self.notices
    }

    /// Equal on nodes that hold the same notices.
    pub fn digest(&self) -> u32 {
        self.digests[self.notices.len()]
    }

    /// What a node with that digest lacks, if it holds just what this one once did.
    pub fn notices_after(&self, digest: u32) -> Option<&[Notice]> {
        self.digests.iter().rposition(|earlier| *earlier == digest).map(|count| &self.notices[count..])
    }

    /// The notices that lead from the founder's key to this one.
    pub fn pedigree_of(&self, mut key: AuthorityId) -> Vec<Notice> {
        let (mut pedigree, mut earlier) = (Vec::new(), &self.notices[..]);
        while key != self.ring.founder()
            && let Some(place) = earlier.iter().position(|it| it.decree() == Some(Decree::AddAuthority(key)))
        {
            pedigree.insert(0, earlier[place].clone());
            (key, earlier) = (earlier[place].signer(), &earlier[..place]);
        }
        pedigree
    }

    pub fn replicas(&self) -> u8 {
        self.replicas
    }

    pub fn has_grown(&self) -> bool {
        self.decrees.contains(&Decree::Grown)
    }

    pub fn release_min(&self) -> Option<Release> {
        self.release_min
    }

    /// The earliest release that is not shut out.
    pub fn oldest_fellow(&self) -> Release {
        self.shuts_out_before.into_iter().fold(Release::OLDEST_FELLOW, Release::max)
    }

    /// Whether nodes of 0.4.1 store revocations in the ring too.
    pub fn do_all_store_revocations(&self) -> bool {
        self.release_min >= Some(ALL_STORE_SINCE)
    }

    pub fn authorities(&self) -> &[AuthorityId] {
        &self.authorities
    }

    pub fn current_authorities(&self) -> impl Iterator<Item = &AuthorityId> {
        self.authorities.iter().filter(|key| !self.retired.contains_key(key))
    }

    pub fn for_core(&self) -> Authorities {
        let current = self.mandates.iter().filter(|(signer, _)| !self.retired.contains_key(signer));
        Authorities {
            vouched: current.map(|(_, mandates)| mandates.clone()).collect(),
            keys: self.current_authorities().map(|key| key.0).collect(),
            check: |key, text, signature| is_signed(key, Purpose::Mandate, &[text], signature),
        }
    }

    /// Whether the retirement of its signer left the invitation out. A thief of that key may have made it.
    pub fn has_lapsed(&self, signer: AuthorityId, invitation: InvitationId) -> bool {
        self.kept_invitations.get(&signer).is_some_and(|kept| !kept.contains(&invitation))
    }

    pub fn holds(&self, decree: Decree) -> bool {
        self.decrees.contains(&decree)
    }

    fn names(&self, decree: fn(Subject) -> Decree, node: Id, invitation: InvitationId) -> bool {
        self.holds(decree(Subject::Node(node))) || self.holds(decree(Subject::Invitation(invitation)))
    }

    pub fn is_shut_out(&self, node: Id, invitation: InvitationId) -> bool {
        self.names(Decree::ShutOut, node, invitation)
    }

    /// Unlike a shut-out, a later notice can undo that.
    pub fn is_off_roll(&self, node: Id, invitation: InvitationId) -> bool {
        self.rolls
            .get(&invitation)
            .is_some_and(|roll| !roll.contains(&node) && !self.holds(Decree::Enrol(node)))
    }

    /// Whether anyone who holds the ring's secret has been put out.
    pub fn has_expelled(&self) -> bool {
        self.has_shut_out || !self.retired.is_empty() || !self.rolls.is_empty()
    }

    pub fn is_unwanted(&self, node: Id, invitation: InvitationId) -> bool {
        self.names(Decree::Drain, node, invitation) || self.is_shut_out(node, invitation)
    }
}

impl From<Stored> for Ledger {
    fn from(stored: Stored) -> Ledger {
        let mut ledger = Ledger::new(stored.ring);
        stored.notices.into_iter().for_each(|notice| ledger.apply(notice));
        ledger
    }
}

impl From<Ledger> for Stored {
    fn from(ledger: Ledger) -> Stored {
        Stored { ring: ledger.ring, notices: ledger.notices }
    }
}
