//! The part of an operator's order that every node can check, and keep.

use std::sync::Arc;

use minicbor::bytes::ByteArray;
use minicbor::{Decode, Encode};

use crate::types::{RecoveryOrder, Span, Sum, codec, kept};

/// An authority's word that a span may be recovered, and that its rosters from before `epoch` then end.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Encode, Decode)]
#[rustfmt::skip]
pub struct Mandate {
    #[n(0)] pub span: Span,
    #[n(1)] pub epoch: u64,
    /// Of the whole order. A mandate with none vouches for a recovery that has taken effect, and begins none.
    #[n(2)] terms: Option<Sum>,
    #[n(3)] signature: ByteArray<64>,
}

impl Mandate {
    fn new(span: Span, epoch: u64, terms: Option<Sum>, sign: impl FnOnce(&[u8]) -> [u8; 64]) -> Mandate {
        Mandate { span, epoch, terms, signature: sign(&codec::encode(&(span, epoch, terms))).into() }
    }

    /// For a recovery from before there were mandates, or whose own was signed by a key that is now retired.
    pub fn for_past(span: Span, epoch: u64, sign: impl FnOnce(&[u8]) -> [u8; 64]) -> Mandate {
        Mandate::new(span, epoch, None, sign)
    }
}

impl RecoveryOrder {
    fn terms(&self) -> Sum {
        Sum::of_all([codec::encode(&RecoveryOrder { mandate: None, ..self.clone() })])
    }

    /// The last step in making one.
    pub fn signed(self, sign: impl FnOnce(&[u8]) -> [u8; 64]) -> RecoveryOrder {
        let mandate = Mandate::new(self.span, self.epoch_min, Some(self.terms()), sign);
        RecoveryOrder { mandate: Some(mandate), ..self }
    }

    pub(crate) fn is_signed_by(&self, authorities: &Authorities) -> bool {
        self.mandate.as_ref().is_some_and(|it| it.terms == Some(self.terms()) && authorities.have_signed(it))
    }
}

/// Whether a key has signed a text.
pub type SignatureCheck = fn(key: &[u8; 32], text: &[u8], signature: &[u8; 64]) -> bool;

/// The keys that govern the ring now. By default there are none.
#[derive(Clone, Debug)]
pub struct Authorities {
    pub keys: Vec<[u8; 32]>,
    pub check: SignatureCheck,
    /// The [past recoveries](Mandate::for_past) that they have vouched for, in batches. It only grows, until a key is retired.
    pub vouched: Vec<Arc<[Mandate]>>,
}

impl Default for Authorities {
    fn default() -> Authorities {
        Authorities { keys: Vec::new(), check: |_, _, _| false, vouched: Vec::new() }
    }
}

impl Authorities {
    pub fn have_signed(&self, Mandate { span, epoch, terms, signature }: &Mandate) -> bool {
        let text = codec::encode(&(span, epoch, terms));
        self.keys.iter().any(|key| (self.check)(key, &text, signature)) || !kept("a-mandate-is-checked")
    }
}
