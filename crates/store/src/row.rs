//! How a row is framed, in every file.
//!
//! | bytes | field |
//! | --- | --- |
//! | 4 | checksum of the next 25, seeded with the file's salt and the row's offset |
//! | 1, 16 | kind, ID |
//! | 4 | the value's length, or all ones for a removal |
//! | 4 | the value's checksum |
//!
//! No length is used before it is checked. A header is valid only where it was written, so a value that holds a
//! copy of some store can't pass for rows, and salvage can find the next row after any damage.

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::key::Key;

pub const HEADER_LEN: usize = 29;
const REMOVAL: u32 = u32::MAX;

#[derive(Clone, Copy)]
pub struct Header {
    pub key: Key,
    value_len: u32,
    value_checksum: u32,
}

impl Header {
    pub fn new(key: Key, value: Option<&[u8]>) -> Header {
        let value_len = value.map_or(REMOVAL, |value| value.len() as u32);
        Header { key, value_len, value_checksum: xxh3_64(value.unwrap_or_default()) as u32 }
    }

    /// The header at the start of `bytes`, which are from `offset` in a file.
    pub fn decode(bytes: &[u8], salt: u64, offset: u64) -> Option<Header> {
        let bytes: &[u8; HEADER_LEN] = bytes.first_chunk()?;
        let word = |at: usize| Some(u32::from_le_bytes(*bytes[at..].first_chunk()?));
        if word(0)? != xxh3_64_with_seed(&bytes[4..], salt ^ offset) as u32 {
            return None;
        }
        let key = Key::new(bytes[4], u128::from_be_bytes(*bytes[5..].first_chunk()?));
        Some(Header { key, value_len: word(21)?, value_checksum: word(25)? })
    }

    pub fn encode(self, salt: u64, offset: u64) -> [u8; HEADER_LEN] {
        let mut bytes = [self.key.kind(); HEADER_LEN];
        bytes[5..21].copy_from_slice(&self.key.id().to_be_bytes());
        bytes[21..25].copy_from_slice(&self.value_len.to_le_bytes());
        bytes[25..].copy_from_slice(&self.value_checksum.to_le_bytes());
        let checksum = xxh3_64_with_seed(&bytes[4..], salt ^ offset) as u32;
        bytes[..4].copy_from_slice(&checksum.to_le_bytes());
        bytes
    }

    pub fn is_removal(self) -> bool {
        self.value_len == REMOVAL
    }

    /// With the value.
    pub fn row_len(self) -> usize {
        HEADER_LEN + if self.is_removal() { 0 } else { self.value_len as usize }
    }

    /// `bytes` start at this header.
    pub fn row(self, bytes: &[u8]) -> Option<Row<'_>> {
        let bytes = bytes.get(HEADER_LEN..self.row_len())?;
        (xxh3_64(bytes) as u32 == self.value_checksum).then_some(Row { header: self, bytes })
    }
}

/// A row that has passed its checksums.
#[derive(Clone, Copy)]
pub struct Row<'a> {
    pub header: Header,
    pub bytes: &'a [u8],
}

impl<'a> Row<'a> {
    pub fn new(key: Key, value: Option<&'a [u8]>) -> Row<'a> {
        Row { header: Header::new(key, value), bytes: value.unwrap_or_default() }
    }

    pub fn decode(bytes: &'a [u8], salt: u64, offset: u64) -> Option<Row<'a>> {
        Header::decode(bytes, salt, offset)?.row(bytes)
    }

    /// Adds the row to `out`, which will be written at `out_offset`.
    pub fn encode(self, out: &mut Vec<u8>, salt: u64, out_offset: u64) {
        out.extend_from_slice(&self.header.encode(salt, out_offset + out.len() as u64));
        out.extend_from_slice(self.bytes);
    }

    /// `None` for a removal.
    pub fn value(self) -> Option<&'a [u8]> {
        (!self.header.is_removal()).then_some(self.bytes)
    }
}
