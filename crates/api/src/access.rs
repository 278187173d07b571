//! The tokens that a node takes.

use std::collections::HashMap;
use std::sync::Arc;

use sha2::{Digest, Sha256};

use crate::permit::{Permit, Right};

pub(crate) type TokenDigest = [u8; 32];

/// Holds only digests, so the time that a lookup takes says nothing about a token's bytes.
#[derive(Clone, Default)]
pub(crate) struct Tokens(Option<HashMap<TokenDigest, Arc<Permit>>>);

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

    /// Tells clients apart, whatever becomes of their permits. With no tokens, all are one.
    pub fn digest_of(&self, token: Option<&[u8]>) -> TokenDigest {
        token.filter(|_| self.are_needed()).map(|token| Sha256::digest(token).into()).unwrap_or_default()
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
        let permit = token.and_then(|token| permits.get::<TokenDigest>(&Sha256::digest(token).into()));
        permit.unwrap_or(Permit::nameless(Right::None)).clone()
    }
}
