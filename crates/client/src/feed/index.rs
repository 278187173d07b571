//! Where each key's lines are in a full file of an archive. It is a fiftieth of the file, which is read if it is missing.

use std::collections::HashSet;
use std::time::{SystemTime, UNIX_EPOCH};

use xxhash_rust::xxh3::xxh3_64;

use super::Line;

/// Stands for the key of a reread's line.
pub const REREAD: u64 = 0;
const ENTRY_LEN: usize = 12;

pub fn hash_of(key: &[u8]) -> u64 {
    xxh3_64(key)
}

fn seconds(time: SystemTime) -> u64 {
    time.duration_since(UNIX_EPOCH).map_or(0, |since| since.as_secs())
}

#[derive(Default)]
pub struct Index {
    /// The second of its latest change.
    newest: u64,
    /// A hash and an offset for each line, in the file's order.
    entries: Vec<u8>,
}

impl Index {
    pub fn add(&mut self, offset: u64, line: &Line) {
        let (hash, time) = match line {
            Line::Change(change) => (hash_of(&change.key.0), change.moments().map(|[_, latest]| latest)),
            Line::Reread(_) => (REREAD, None),
        };
        self.newest = self.newest.max(time.map_or(0, seconds));
        self.entries.extend(hash.to_be_bytes().into_iter().chain((offset as u32).to_be_bytes()));
    }

    pub fn encode(self, file_len: u64) -> Vec<u8> {
        let mut bytes = self.entries;
        bytes.extend(self.newest.to_be_bytes());
        bytes.extend((xxh3_64(&bytes) ^ file_len).to_be_bytes());
        bytes
    }

    /// `None` if it is damaged, or of a file of another length.
    pub fn decode(bytes: &[u8], file_len: u64) -> Option<Index> {
        let (body, check) = bytes.split_last_chunk()?;
        let (entries, newest) = body.split_last_chunk()?;
        (u64::from_be_bytes(*check) == xxh3_64(body) ^ file_len)
            .then(|| Index { newest: u64::from_be_bytes(*newest), entries: entries.to_vec() })
    }

    pub fn reaches(&self, time: SystemTime) -> bool {
        self.newest >= seconds(time)
    }

    pub fn offsets(&self, hashes: &HashSet<u64>) -> impl Iterator<Item = u64> {
        let parse = |&[hash @ .., a, b, c, d]: &[u8; ENTRY_LEN]| {
            (u64::from_be_bytes(hash), u32::from_be_bytes([a, b, c, d]))
        };
        let entries = self.entries.as_chunks().0.iter().map(parse);
        entries.filter(|(hash, _)| hashes.contains(hash)).map(|(_, offset)| offset.into())
    }
}
