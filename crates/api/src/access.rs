//! The tokens that a node takes.

use std::collections::HashMap;
use std::sync::Arc;

use sha2::{Digest, Sha256};

use crate::permit::{Permit, Right};

/// Holds only digests, so the time that a lookup takes says nothing about a token's bytes.
#[derive(Clone, Default)]
pub(crate) struct Tokens(Option<HashMap<[u8; 32], Arc<Permit>>>);

impl Tokens {
    /// Clients need a token from now on, even if none is granted.
    pub fn require(&mut self) {
        self.0.get_or_insert_default();
    }

    /// Returns false if the token already has another permit.
    pub fn grant(&mut self, token: &[u8], permit: Permit) -> bool {
        let permit = Arc::new(permit);
        *self.0.get_or_insert_default().entry(Sha256::digest(token).into()).or_insert(permit.clone())
            == permit
    }

    /// Takes over the permits of `old` that are unchanged, and withdraws the rest, which waiting requests may hold.
    pub fn succeed(&mut self, old: &Tokens) {
        for (digest, permit) in old.0.iter().flatten() {
            match self.0.as_mut().and_then(|permits| permits.get_mut(digest)) {
                Some(new) if new == permit => *new = permit.clone(),
                _ => permit.withdraw(),
            }
        }
    }

    pub fn are_needed(&self) -> bool {
        self.0.is_some()
    }

    /// Why a client that may read may not write.
    pub fn why_read_only(&self) -> &'static str {
        if self.are_needed() {
            "this token may only read"
        } else {
            "only root and the node's own user may change anything here; use sudo, or give the node a --token-file"
        }
    }

    /// With no tokens, the port is on loopback: anyone there may read, and the node's owner may write.
    pub fn permit_of(&self, token: Option<&[u8]>, is_owner: bool) -> Arc<Permit> {
        let Some(permits) = &self.0 else {
            return Permit::nameless(if is_owner { Right::Write } else { Right::Read }).clone();
        };
        let permit = token.and_then(|token| permits.get::<[u8; 32]>(&Sha256::digest(token).into()));
        permit.unwrap_or(Permit::nameless(Right::None)).clone()
    }
}
