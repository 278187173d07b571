//! A record of a backup, as it is compared with the ring.

use bytes::{Buf, BufMut, Bytes};
use ringkeep_core::{Checksum, Id};
use ringkeep_json::Value;

pub struct Known {
    pub id: Id,
    pub checksum: Checksum,
    pub key: Bytes,
    /// `None` unless it was asked for.
    pub value: Option<Value>,
    pub value_len: u32,
}

impl Known {
    /// In memory.
    pub fn len(&self) -> usize {
        size_of::<Known>() + self.key.len() + self.value.as_ref().map_or(0, |value| value.bytes.len())
    }

    pub fn pack(&self, out: &mut Vec<u8>) {
        out.put_u128(self.id.0);
        out.put_u128(self.checksum.0.0);
        out.put_u32(self.key.len() as u32);
        out.put_u32(self.value_len);
        out.put_u8(self.value.as_ref().map_or(0, |value| 1 + u8::from(value.is_set)));
        out.put_slice(&self.key);
        self.value.iter().for_each(|value| out.put_slice(&value.bytes));
    }

    pub fn unpack(mut bytes: Bytes) -> impl Iterator<Item = Known> {
        std::iter::from_fn(move || {
            let (id, checksum) = (Id(bytes.try_get_u128().ok()?), Checksum(Id(bytes.get_u128())));
            let (key_len, value_len, kind) = (bytes.get_u32(), bytes.get_u32(), bytes.get_u8());
            let key = bytes.split_to(key_len as usize);
            let value =
                (kind > 0).then(|| Value { bytes: bytes.split_to(value_len as usize), is_set: kind == 2 });
            Some(Known { id, checksum, key, value, value_len })
        })
    }
}
