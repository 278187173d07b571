//! A set of any number of keys, in bounded memory.
//!
//! It is a row of hash tables in a temporary file, each four times as long as the last, so that none is ever rebuilt.

use std::io::{self, Read, Seek, SeekFrom, Write};

use ringkeep_core::Id;
use tempfile::SpooledTempFile;

const IN_MEMORY_LEN_MAX: usize = if cfg!(test) { 1 << 16 } else { 8 << 20 };
const FIRST_TABLE_SLOTS: u64 = 1 << 10;
const SLOT_LEN: u64 = size_of::<u128>() as u64;
/// A slot has a key's ID, with these in place of its lowest bits. An empty one is all zeros.
const IS_TAKEN: u128 = 1;
const IS_MEMBER: u128 = 2;

pub struct KeySet {
    file: SpooledTempFile,
    /// The offset of each, and its number of slots.
    tables: Vec<(u64, u64)>,
    /// How many more keys the last takes, which keeps it half empty.
    room: u64,
}

impl Default for KeySet {
    fn default() -> KeySet {
        KeySet { file: SpooledTempFile::new(IN_MEMORY_LEN_MAX), tables: Vec::new(), room: 0 }
    }
}

impl KeySet {
    pub fn contains(&mut self, key: &[u8]) -> io::Result<bool> {
        Ok(!self.tables.is_empty() && self.find(Self::tag(key))?.1 & IS_MEMBER != 0)
    }

    pub fn set(&mut self, key: &[u8], is_member: bool) -> io::Result<()> {
        if !is_member && !self.contains(key)? {
            return Ok(());
        }
        if self.room == 0 {
            let (start, slots) = match self.tables.last() {
                Some(&(start, slots)) => (start + slots * SLOT_LEN, 4 * slots),
                None => (0, FIRST_TABLE_SLOTS),
            };
            self.file.set_len(start + slots * SLOT_LEN)?;
            self.tables.push((start, slots));
            self.room = slots / 2;
        }
        let tag = Self::tag(key);
        let (offset, slot) = self.find(tag)?;
        self.room -= u64::from(slot == 0);
        self.file.seek(SeekFrom::Start(offset))?;
        self.file.write_all(&(if is_member { tag } else { tag & !IS_MEMBER }).to_le_bytes())
    }

    fn tag(key: &[u8]) -> u128 {
        Id::of_key(key).0 | IS_TAKEN | IS_MEMBER
    }

    /// The offset and contents of the key's slot, or else of the empty one that it would have in the last table.
    fn find(&mut self, tag: u128) -> io::Result<(u64, u128)> {
        let mut found = (0, 0);
        for &(start, slots) in &self.tables {
            // Not by its first bits, which neighbours in an export share.
            for place in (tag >> 2) as u64 % slots.. {
                let (offset, mut bytes) = (start + place % slots * SLOT_LEN, [0; SLOT_LEN as usize]);
                self.file.seek(SeekFrom::Start(offset))?;
                self.file.read_exact(&mut bytes)?;
                found = (offset, u128::from_le_bytes(bytes));
                match found.1 {
                    0 => break,
                    slot if slot | IS_MEMBER == tag => return Ok(found),
                    _ => {}
                }
            }
        }
        Ok(found)
    }
}

#[test]
fn it_agrees_with_a_set_in_memory_as_it_outgrows_that() {
    let (mut set, mut model) = (KeySet::default(), std::collections::HashSet::new());
    let mut rng = fastrand::Rng::with_seed(1);
    for _ in 0..60_000 {
        let (key, is_member) = (rng.u32(..20_000).to_be_bytes(), rng.u8(..3) > 0);
        let was_member = if is_member { !model.insert(key) } else { model.remove(&key) };
        assert_eq!(set.contains(&key).unwrap(), was_member);
        set.set(&key, is_member).unwrap();
    }
    assert!(set.file.is_rolled() && set.tables.len() == 4);
}
