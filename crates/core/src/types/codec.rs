//! CBOR, for the wire and the disk. Fields are numbered, and a reader skips those that it doesn't know.

use std::borrow::Cow;
use std::convert::Infallible;
use std::hash::{Hash, Hasher};
use std::ops::Deref;
use std::sync::Arc;

use minicbor::decode::Error as DecodeError;
use minicbor::encode::{Error as EncodeError, Write};
use minicbor::{Decode, Decoder, Encode, Encoder};

/// Most values fit in this, and need not be gone through twice.
const SHORT_LEN_MAX: usize = 2048;

/// `None` as soon as it proves longer than the buffer.
pub fn encode_within<'a, T: Encode<()>>(value: &T, buffer: &'a mut [u8]) -> Option<&'a [u8]> {
    let mut room = &mut *buffer;
    minicbor::encode(value, &mut room).ok()?;
    let left = room.len();
    Some(&buffer[..buffer.len() - left])
}

/// Lends the bytes, and allocates only for a long value.
pub fn with_encoded<T: Encode<()>, R>(value: &T, take: impl FnOnce(Cow<[u8]>) -> R) -> R {
    if let Some(bytes) = encode_within(value, &mut [0; SHORT_LEN_MAX]) {
        return take(bytes.into());
    }
    let mut bytes = Vec::with_capacity(encoded_len(value));
    minicbor::encode(value, &mut bytes).expect("writing to memory cannot fail");
    take(bytes.into())
}

pub fn encode<T: Encode<()>>(value: &T) -> Vec<u8> {
    with_encoded(value, |bytes| bytes.into_owned())
}

pub fn decode<T: for<'b> Decode<'b, ()>>(bytes: &[u8]) -> Option<T> {
    minicbor::decode(bytes).ok()
}

pub fn encoded_len<T: Encode<()>>(value: &T) -> usize {
    struct Counter(usize);
    impl Write for Counter {
        type Error = Infallible;
        fn write_all(&mut self, bytes: &[u8]) -> Result<(), Infallible> {
            self.0 += bytes.len();
            Ok(())
        }
    }
    let mut counter = Counter(0);
    minicbor::encode(value, &mut counter).expect("counting cannot fail");
    counter.0
}

/// Keeps a flag that is not set off the wire and the disk.
pub fn is_false(flag: &bool) -> bool {
    !flag
}

pub fn is_zero<T: Default + PartialEq>(number: &T) -> bool {
    *number == T::default()
}

/// An immutable value that is cheap to clone, and encodes as the value itself.
#[derive(Debug, Eq)]
pub struct Shared<T>(pub Arc<T>);

impl<T> Shared<T> {
    pub fn new(value: T) -> Self {
        Shared(Arc::new(value))
    }
}

impl<T> Clone for Shared<T> {
    fn clone(&self) -> Self {
        Shared(Arc::clone(&self.0))
    }
}

impl<T: PartialEq> PartialEq for Shared<T> {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0) || self.0 == other.0
    }
}

impl<T: Hash> Hash for Shared<T> {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.0.hash(state);
    }
}

impl<T> Deref for Shared<T> {
    type Target = T;
    fn deref(&self) -> &T {
        &self.0
    }
}

impl<C, T: Encode<C>> Encode<C> for Shared<T> {
    fn encode<W: Write>(&self, e: &mut Encoder<W>, ctx: &mut C) -> Result<(), EncodeError<W::Error>> {
        self.0.encode(e, ctx)
    }
}

impl<'b, C, T: Decode<'b, C>> Decode<'b, C> for Shared<T> {
    fn decode(d: &mut Decoder<'b>, ctx: &mut C) -> Result<Self, DecodeError> {
        d.decode_with(ctx).map(Shared::new)
    }
}

/// A `u128` as 16 big-endian bytes.
pub mod wide {
    use super::*;

    pub fn encode<C, W: Write>(
        value: &u128,
        e: &mut Encoder<W>,
        _: &mut C,
    ) -> Result<(), EncodeError<W::Error>> {
        e.bytes(&value.to_be_bytes())?.ok()
    }

    pub fn decode<C>(d: &mut Decoder<'_>, _: &mut C) -> Result<u128, DecodeError> {
        d.bytes()?.try_into().map(u128::from_be_bytes).map_err(|_| DecodeError::message("expected 16 bytes"))
    }
}

/// `Bytes` as a byte string.
pub mod blob {
    use bytes::Bytes;

    use super::*;

    pub fn encode<C, W: Write>(
        value: &Bytes,
        e: &mut Encoder<W>,
        _: &mut C,
    ) -> Result<(), EncodeError<W::Error>> {
        e.bytes(value)?.ok()
    }

    pub fn decode<C>(d: &mut Decoder<'_>, _: &mut C) -> Result<Bytes, DecodeError> {
        d.bytes().map(Bytes::copy_from_slice)
    }
}

pub trait Marked {
    /// Whether release 0.3.0 would take it for something else.
    fn would_mislead(&self) -> bool;
}

/// Puts a CBOR tag before a value that would mislead release 0.3.0, which then can't decode the message.
pub mod marked {
    use minicbor::data::{Tag, Type};

    use super::*;

    const MARK: Tag = Tag::new(6);

    pub fn encode<C, W: Write>(
        value: &(impl Marked + Encode<()>),
        e: &mut Encoder<W>,
        _: &mut C,
    ) -> Result<(), EncodeError<W::Error>> {
        if value.would_mislead() {
            e.tag(MARK)?;
        }
        e.encode(value)?.ok()
    }

    pub fn decode<'b, C, T: Decode<'b, ()>>(d: &mut Decoder<'b>, _: &mut C) -> Result<T, DecodeError> {
        if d.datatype()? == Type::Tag {
            d.tag()?;
        }
        d.decode()
    }
}

/// Decodes bytes that a release wrote, given in hex, and asserts that they are encoded the same again.
///
/// Where a field has since been dropped on purpose, a space and the bytes without it follow.
#[cfg(test)]
#[track_caller]
pub(crate) fn assert_keeps<T: Encode<()> + for<'b> Decode<'b, ()>>(frozen: &str) -> T {
    let (frozen, kept) = frozen.split_once(' ').unwrap_or((frozen, frozen));
    let value: T = minicbor::decode(&hex::decode(frozen).unwrap()).expect(frozen);
    assert_eq!(hex::encode(encode(&value)), kept);
    value
}
