//! Who may do what.

use std::collections::HashMap;

use sha2::{Digest, Sha256};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Right {
    None,
    Read,
    Write,
}

/// Holds only digests, so the time that a lookup takes says nothing about a token's bytes.
#[derive(Clone, Default)]
pub(crate) struct Tokens(Option<HashMap<[u8; 32], Right>>);

impl Tokens {
    /// Clients need a token from now on, even if none is granted.
    pub fn require(&mut self) {
        self.0.get_or_insert_default();
    }

    /// Returns false if the token already has another right.
    pub fn grant(&mut self, token: &[u8], right: Right) -> bool {
        *self.0.get_or_insert_default().entry(Sha256::digest(token).into()).or_insert(right) == right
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
    pub fn right_of(&self, token: Option<&[u8]>, is_owner: bool) -> Right {
        if !self.are_needed() {
            return if is_owner { Right::Write } else { Right::Read };
        }
        let right = token.and_then(|token| self.0.as_ref()?.get::<[u8; 32]>(&Sha256::digest(token).into()));
        right.copied().unwrap_or(Right::None)
    }
}
