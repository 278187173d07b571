//! Fills a new store with the rows of another.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use ringkeep_store::{DiskFolder, Key, Limits, Store};

use super::Result;

const BATCH_BYTES: usize = 1 << 20;
/// Its journals and tables are at most this share of what it will hold, so that it needs little room besides.
const FILES_A_STORE: u64 = 64;

fn limits(rows_len: u64) -> Limits {
    let (usual, len) = (Limits::default(), (rows_len / FILES_A_STORE).max(BATCH_BYTES as u64));
    Limits { journal_len: usual.journal_len.min(len), table_len_min: usual.table_len_min.min(len), ..usual }
}

/// The most that a new store takes on its way: its rows, a table for each run of a merge, and a journal twice.
pub fn room_to_fill(rows_len: u64) -> u64 {
    rows_len + rows_len / 8 + 2 * (limits(rows_len).journal_len + BATCH_BYTES as u64)
}

pub struct Filling {
    store: Store,
    batch: BTreeMap<Key, Option<Box<[u8]>>>,
    batch_bytes: usize,
}

impl Filling {
    /// Makes the folder, which must not exist, for about `rows_len` bytes.
    pub fn begin(path: &Path, rows_len: u64) -> Result<Filling> {
        fs::create_dir(path)?;
        let folder = DiskFolder::lock(path)?;
        ringkeep_store::create(&folder)?;
        let store = ringkeep_store::open(Box::new(folder), None, limits(rows_len))?;
        Ok(Filling { store, batch: BTreeMap::new(), batch_bytes: 0 })
    }

    pub fn add(&mut self, key: Key, value: Option<&[u8]>) -> Result<()> {
        self.batch_bytes += size_of::<Key>() + value.map_or(0, <[u8]>::len);
        self.batch.insert(key, value.map(Box::from));
        if self.batch_bytes >= BATCH_BYTES { self.commit() } else { Ok(()) }
    }

    fn commit(&mut self) -> Result<()> {
        self.store.writer.commit(self.batch.iter().map(|(key, value)| (*key, value.as_deref())))?;
        self.batch.clear();
        self.batch_bytes = 0;
        while self.store.keeper.flush_if_due()? || self.store.keeper.merge_if_due(false)? {}
        Ok(())
    }

    pub fn finish(mut self) -> Result<()> {
        if self.batch.is_empty() { Ok(()) } else { self.commit() }
    }
}
