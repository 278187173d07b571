//! A long value travels in pieces, apart from the message that it belongs to.

use bytes::Bytes;
use minicbor::{Decode, Encode};

use crate::types::{Change, Contact, Id, Members, VALUE_LEN_MAX, Write};
use crate::wire::{Accept, Command, Message, Submit, ToMember, ToOrderer};

/// A set of a parcel's pieces fits in one word.
pub const PIECES_MAX: u32 = u64::BITS;

/// Names one value of one key by its contents, so that pieces from any source fit together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Encode, Decode)]
#[rustfmt::skip]
pub struct Label {
    #[n(0)] pub key: Id,
    #[n(1)] pub digest: Id,
    #[n(2)] pub len: u32,
    #[n(3)] pub piece_len: u32,
}

#[derive(Clone, Debug, PartialEq, Encode, Decode)]
#[rustfmt::skip]
pub enum ToParcels {
    /// `chains` is absent from a piece that was asked for.
    #[n(0)] Piece {
        #[n(0)] label: Label,
        #[n(1)] index: u32,
        #[cbor(n(2), with = "crate::types::codec::blob")] bytes: Bytes,
        #[n(3)] chains: Option<Chains>,
    },
    /// The letter's value is left out, and takes effect once that parcel is whole.
    #[n(1)] Cover { #[n(0)] label: Label, #[n(1)] letter: Box<Letter> },
    /// A bit for each piece to send. With none, it only says that the cover has arrived.
    #[n(2)] Want { #[n(0)] label: Label, #[n(1)] pieces: u64 },
}

/// The source, and then the recipients. The source sends to the first `count` of them, and each of those to the
/// one `count` places on.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
#[rustfmt::skip]
pub struct Chains {
    #[n(0)] pub nodes: Vec<Contact>,
    #[n(1)] pub count: u8,
}

/// The messages whose values may travel apart.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
#[rustfmt::skip]
#[expect(clippy::large_enum_variant, reason = "it is encoded or taken apart at once")]
pub enum Letter {
    #[n(0)] Submit(#[n(0)] Submit),
    #[n(1)] Accept(#[n(0)] Box<Accept>),
}

impl Label {
    pub fn is_well_formed(&self) -> bool {
        (1..=VALUE_LEN_MAX).contains(&(self.len as usize)) && self.piece_len >= self.len.div_ceil(PIECES_MAX)
    }

    pub fn all_pieces(&self) -> u64 {
        u64::MAX >> (PIECES_MAX - self.len.div_ceil(self.piece_len))
    }

    pub fn bytes_of(&self, index: u32) -> std::ops::Range<usize> {
        let start = index as usize * self.piece_len as usize;
        start..(start + self.piece_len as usize).min(self.len as usize)
    }
}

impl Letter {
    pub fn set_value(&mut self, value: Bytes) {
        match self {
            Letter::Submit(Submit {
                command: Command::Write(Write { change: Change::Put(own) | Change::PutSet(Members(own)), .. }),
                ..
            }) => {
                *own = value;
            }
            Letter::Submit(_) => {}
            Letter::Accept(accept) => {
                // The label's digest stands in for the sum.
                accept.record.iter_mut().for_each(|it| (it.value, it.sum) = (value.clone(), None))
            }
        }
    }
}

impl From<Letter> for Message {
    fn from(letter: Letter) -> Message {
        match letter {
            Letter::Submit(submit) => ToOrderer::Submit(submit).into(),
            Letter::Accept(accept) => ToMember::Accept(accept).into(),
        }
    }
}
