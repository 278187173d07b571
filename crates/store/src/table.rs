//! A file of sorted rows. Nothing in it changes, but for values that a newer table hides, which may be [wiped](crate::wipe).
//!
//! Its last row is its index, which stays in memory: a filter, and the start of each block of a few rows. So a
//! key costs one short read in the table that has it, and seldom any in the others.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::Result;
use crate::files::{Folder, Name, NamedFile, Patience};
use crate::filter::{Filter, Probe};
use crate::key::Key;
use crate::row::{HEADER_LEN, Row};
use crate::view::value_in;

/// A row that is longer has a block to itself.
pub const BLOCK_LEN: usize = 2560;
const STRIDE: usize = 16;
const WRITE_LEN: usize = 256 << 10;
const INDEX: Key = Key::new(Key::OWN_KIND, 0);

/// What the manifest says of a table.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Listing {
    pub name: Name,
    pub last: Key,
    pub rows: u32,
    pub blocks: u32,
    /// Where the rows end and the index begins.
    pub rows_len: u32,
    pub len: u32,
}

pub struct Table {
    pub listing: Listing,
    pub file: Arc<NamedFile>,
    /// The [`Key::prefix`] of each block's first row. Rows of one prefix share a block.
    prefixes: Box<[u64]>,
    /// Every [`STRIDE`]th of them. These stay in the processor's cache, and spare a search most of its misses.
    coarse: Box<[u64]>,
    offsets: Box<[u32]>,
    filter: Filter,
}

impl Table {
    pub fn open(folder: &dyn Folder, listing: Listing) -> Result<Table> {
        let file = NamedFile::open(folder, listing.name)?;
        let index = read_index(&file, listing)?;
        let (prefixes, rest) = index.split_at(8 * listing.blocks as usize);
        let (offsets, filter) = rest.split_at(4 * listing.blocks as usize);
        let words = |bytes: &[u8]| bytes.as_chunks().0.iter().copied().map(u64::from_le_bytes).collect();
        let offsets = offsets.as_chunks().0.iter().copied().map(u32::from_le_bytes).collect();
        Ok(Table::new(listing, file, words(prefixes), offsets, Filter(words(filter))))
    }

    fn new(
        listing: Listing,
        file: NamedFile,
        prefixes: Box<[u64]>,
        offsets: Box<[u32]>,
        filter: Filter,
    ) -> Table {
        let coarse = prefixes.iter().copied().step_by(STRIDE).collect();
        Table { listing, file: file.into(), prefixes, coarse, offsets, filter }
    }

    /// Reads rely on the copy in memory, so they would never notice damage to it.
    pub fn check_index(&self) -> Result<()> {
        read_index(&self.file, self.listing).map(drop)
    }

    /// The block that has `key`, unless the table surely hasn't.
    pub fn find(&self, key: Key, probe: Probe) -> Option<Range<u32>> {
        self.filter.may_hold(probe).then(|| self.block_from(key))
    }

    /// The first block that may have `key` or a later one.
    pub fn block_from(&self, key: Key) -> Range<u32> {
        let is_reached = |prefix: &u64| *prefix <= key.prefix();
        let start = STRIDE * self.coarse.partition_point(is_reached).saturating_sub(1);
        let next =
            (start + self.prefixes[start..].iter().take(STRIDE).filter(|it| is_reached(it)).count()).max(1);
        self.offsets[next - 1]..self.offsets.get(next).copied().unwrap_or(self.listing.rows_len)
    }

    /// Frees the blocks before `floor`'s, and what an earlier file left after the index.
    pub fn discard_all_but_rows_from(&self, floor: Key) -> Result<()> {
        self.file.discard(0..self.block_from(floor).start.into())?;
        self.file.discard(self.listing.len.into()..self.file.size()?)
    }

    /// The length of `key`'s row in `block`. It is a guess where the block is damaged.
    pub fn row_len_in(&self, block: Range<u32>, key: Key) -> usize {
        let mut bytes = [0; BLOCK_LEN];
        let Some(bytes) = bytes.get_mut(..block.len()) else { return block.len() };
        let read = self.file.read(block.start.into(), bytes, Patience::Full);
        match read.and_then(|()| value_in(&self.file, block.start.into(), bytes, key)) {
            Ok(row) => row.map_or(0, |value| HEADER_LEN + value.map_or(0, <[u8]>::len)),
            Err(_) => block.len().min((self.listing.rows_len / self.listing.rows) as usize),
        }
    }
}

fn read_index(file: &NamedFile, listing: Listing) -> Result<Vec<u8>> {
    let (offset, mut bytes) = (listing.rows_len.into(), vec![0; (listing.len - listing.rows_len) as usize]);
    file.read(offset, &mut bytes, Patience::Full)?;
    let row = Row::decode(&bytes, listing.name.salt, offset).ok_or_else(|| file.damaged(offset))?;
    Ok(row.bytes.to_vec())
}

pub struct Builder {
    file: NamedFile,
    written: u64,
    unwritten: Vec<u8>,
    last: Key,
    prefixes: Vec<u64>,
    offsets: Vec<u32>,
    probes: Vec<Probe>,
}

impl Builder {
    pub fn new(file: NamedFile) -> Builder {
        let (prefixes, offsets, probes) = Default::default();
        Builder { file, written: 0, unwritten: Vec::new(), last: Key::MIN, prefixes, offsets, probes }
    }

    pub fn len(&self) -> u64 {
        self.written + self.unwritten.len() as u64
    }

    /// In order of their keys.
    pub fn push(&mut self, row: Row) -> Result<()> {
        let (key, offset) = (row.header.key, self.len() as u32);
        let is_full = |block: &u32| (offset - block) as usize + row.header.row_len() > BLOCK_LEN;
        if self.offsets.last().is_none_or(|block| is_full(block) && key.prefix() != self.last.prefix()) {
            self.prefixes.push(key.prefix());
            self.offsets.push(offset);
        }
        self.last = key;
        self.probes.push(Probe::of(key));
        row.encode(&mut self.unwritten, self.file.name.salt, self.written);
        if self.unwritten.len() >= WRITE_LEN {
            self.file.file.append(&self.unwritten)?;
            self.written = self.len();
            self.unwritten.clear();
        }
        Ok(())
    }

    /// Syncs the table, which must have a row.
    pub fn finish(mut self) -> Result<Table> {
        let mut filter = Filter::for_keys(self.probes.len());
        self.probes.iter().for_each(|probe| filter.insert(*probe));
        let mut index: Vec<u8> = self.prefixes.iter().flat_map(|prefix| prefix.to_le_bytes()).collect();
        index.extend(self.offsets.iter().flat_map(|offset| offset.to_le_bytes()));
        index.extend(filter.0.iter().flat_map(|word| word.to_le_bytes()));
        let rows_len = self.len() as u32;
        Row::new(INDEX, Some(&index)).encode(&mut self.unwritten, self.file.name.salt, self.written);
        self.file.file.append(&self.unwritten)?;
        self.file.file.trim()?;
        self.file.file.sync()?;
        let listing = Listing {
            name: self.file.name,
            last: self.last,
            rows: self.probes.len() as u32,
            blocks: self.offsets.len() as u32,
            rows_len,
            len: self.len() as u32,
        };
        Ok(Table::new(listing, self.file, self.prefixes.into(), self.offsets.into(), filter))
    }
}
