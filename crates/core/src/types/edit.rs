//! Sets and counters: changes that the orderer works out from a key's present value.

use bytes::Bytes;
use minicbor::bytes::ByteSlice;
use minicbor::{Decode, Encode};

use crate::types::codec;

/// The longest value of a set, which has up to three bytes more for each member.
pub const SET_LEN_MAX: usize = 512 << 10;

/// A set's value: distinct members in byte order, as one CBOR array.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct Members(#[cbor(n(0), with = "codec::blob")] pub Bytes);

impl Members {
    pub fn new<'a>(members: impl IntoIterator<Item = &'a [u8]>) -> Members {
        let mut members = Vec::from_iter(members);
        // This sort merges runs that are in order already.
        members.sort();
        members.dedup();
        Members(codec::encode(&Vec::from_iter(members.into_iter().map(<&ByteSlice>::from))).into())
    }

    /// The members in a set's value.
    pub fn within(value: &[u8]) -> Vec<&[u8]> {
        Members::each_in(value).collect()
    }

    pub fn each_in(value: &[u8]) -> impl Iterator<Item = &[u8]> {
        let mut decoder = minicbor::Decoder::new(value);
        let count = decoder.array().ok().flatten().unwrap_or(0);
        (0..count).map_while(move |_| decoder.bytes().ok())
    }

    pub fn count_in(value: &[u8]) -> usize {
        minicbor::Decoder::new(value).array().ok().flatten().unwrap_or(0) as usize
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub enum Edit {
    #[n(0)] Increment(#[n(0)] i64),
    /// A member that is in both is removed.
    #[n(1)] Members { #[n(0)] add: Members, #[n(1)] remove: Members },
}

impl Edit {
    pub fn payload_len(&self) -> usize {
        match self {
            Edit::Increment(_) => 0,
            Edit::Members { add, remove } => add.0.len() + remove.0.len(),
        }
    }

    pub fn only_removes(&self) -> bool {
        matches!(self, Edit::Members { add, .. } if Members::count_in(&add.0) == 0)
    }
}

/// What came of an edit whose conditions held.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Encode, Decode)]
#[rustfmt::skip]
pub enum Edited {
    #[n(0)] Number(#[n(0)] i64),
    #[n(1)] Members { #[n(0)] added: u32, #[n(1)] removed: u32, #[n(2)] count: u32 },
    #[n(2)] Refused(#[n(0)] Misfit),
}

/// Why a write does not fit what its key holds. It changes nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Encode, Decode, thiserror::Error)]
#[cbor(index_only)]
#[rustfmt::skip]
pub enum Misfit {
    #[error("this key holds a set, and no plain value")]
    #[n(0)] IsSet,
    #[error("this key holds a plain value, and no set")]
    #[n(1)] IsPlain,
    #[error("this key's value is not a decimal integer of 64 bits")]
    #[n(2)] NotInteger,
    #[error("the sum would not fit in 64 bits")]
    #[n(3)] Overflow,
    #[error("a set's members may come to {SET_LEN_MAX} bytes, with up to 3 more for each; split it over several keys")]
    #[n(4)] SetTooLarge,
}

/// As strict as Redis: no sign but `-`, no space, and no leading zero.
pub fn parse_integer(text: &[u8]) -> Option<i64> {
    str::from_utf8(text).ok()?.parse().ok().filter(|number: &i64| number.to_string().as_bytes() == text)
}
