//! A list that stays as it is encoded, for one that is stored, hashed and passed on far more often than it is read.

use std::fmt;
use std::marker::PhantomData;

use minicbor::{Decode, Decoder, Encode, Encoder, decode, encode};
use smallvec::SmallVec;

/// On the wire and the disk it is a `Vec<T>`. Each item has been decoded or encoded once, so it decodes again.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) struct EncodedList<T> {
    items: SmallVec<[u8; 16]>,
    len: u32,
    last_at: u32,
    of: PhantomData<T>,
}

impl<T> Default for EncodedList<T> {
    fn default() -> Self {
        EncodedList { items: SmallVec::new(), len: 0, last_at: 0, of: PhantomData }
    }
}

impl<T: for<'b> Decode<'b, ()>> EncodedList<T> {
    pub fn len(&self) -> usize {
        self.len as usize
    }

    pub fn encoded_len(&self) -> usize {
        self.items.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn iter(&self) -> impl Iterator<Item = T> {
        let mut decoder = Decoder::new(&self.items);
        (0..self.len).map(move |_| decoder.decode().expect("it has been checked"))
    }

    pub fn last(&self) -> Option<T> {
        let last = &self.items[self.last_at as usize..];
        (!self.is_empty()).then(|| minicbor::decode(last).expect("it has been checked"))
    }
}

impl<T: Encode<()>> FromIterator<T> for EncodedList<T> {
    fn from_iter<I: IntoIterator<Item = T>>(items: I) -> Self {
        const ITEM_LEN_USUAL: usize = 48;
        let items = items.into_iter();
        let (mut bytes, mut len, mut last_at) =
            (Vec::with_capacity(items.size_hint().0 * ITEM_LEN_USUAL), 0, 0);
        for item in items {
            (len, last_at) = (len + 1, bytes.len() as u32);
            minicbor::encode(item, &mut bytes).expect("writing to memory cannot fail");
        }
        EncodedList { items: SmallVec::from_slice(&bytes), len, last_at, of: PhantomData }
    }
}

impl<C, T> Encode<C> for EncodedList<T> {
    fn encode<W: encode::Write>(
        &self,
        encoder: &mut Encoder<W>,
        _: &mut C,
    ) -> Result<(), encode::Error<W::Error>> {
        encoder.array(self.len.into())?.writer_mut().write_all(&self.items).map_err(encode::Error::write)
    }
}

impl<'b, C, T: Decode<'b, ()>> Decode<'b, C> for EncodedList<T> {
    fn decode(decoder: &mut Decoder<'b>, _: &mut C) -> Result<Self, decode::Error> {
        let len = decoder.array()?.and_then(|len| u32::try_from(len).ok());
        let len = len.ok_or_else(|| decode::Error::message("a list lacks its length"))?;
        let (start, mut last_at) = (decoder.position(), 0);
        for _ in 0..len {
            last_at = (decoder.position() - start) as u32;
            decoder.decode::<T>()?;
        }
        let items = SmallVec::from_slice(&decoder.input()[start..decoder.position()]);
        Ok(EncodedList { items, len, last_at, of: PhantomData })
    }
}

impl<T: fmt::Debug + for<'b> Decode<'b, ()>> fmt::Debug for EncodedList<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(self.iter()).finish()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::codec;

    #[test]
    fn it_is_encoded_as_a_vec_and_gives_its_items_back() {
        for items in [vec![], vec![7], Vec::from_iter((0..40).map(|n| 3u64.pow(n)))] {
            let (list, bytes) = (EncodedList::from_iter(items.clone()), codec::encode(&items));
            assert_eq!((codec::encode(&list), codec::decode(&bytes)), (bytes, Some(list.clone())));
            assert_eq!((list.last(), Vec::from_iter(list.iter())), (items.last().copied(), items));
        }
    }

    #[test]
    fn one_with_a_missing_or_wrong_item_does_not_decode() {
        for bytes in [&[0x82, 1][..], &[0x82, 1, 0x60], &[0x9a, 0xff, 0xff, 0xff, 0xff], &[0x9f, 1, 0xff]] {
            assert_eq!(codec::decode::<EncodedList<u64>>(bytes), None);
        }
    }
}
