//! Fills a new store with the rows of another.

use std::fs;
use std::path::Path;

use ringkeep_store::{DiskFolder, Key, Limits, Store};

use super::Result;

const BATCH_BYTES: usize = 1 << 20;

pub struct Filling {
    store: Store,
    batch: Vec<(Key, Option<Box<[u8]>>)>,
    batch_bytes: usize,
}

impl Filling {
    /// Makes the folder, which must not exist.
    pub fn begin(path: &Path) -> Result<Filling> {
        fs::create_dir(path)?;
        let folder = DiskFolder::lock(path)?;
        ringkeep_store::create(&folder)?;
        let store = ringkeep_store::open(Box::new(folder), None, Limits::default())?;
        Ok(Filling { store, batch: Vec::new(), batch_bytes: 0 })
    }

    pub fn add(&mut self, key: Key, value: Option<&[u8]>) -> Result<()> {
        self.batch_bytes += size_of::<Key>() + value.map_or(0, <[u8]>::len);
        self.batch.push((key, value.map(Box::from)));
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
