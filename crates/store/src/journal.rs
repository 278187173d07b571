//! The files that batches are appended to, and the index of each in memory.
//!
//! A batch is a head, its rows, and padding up to a page's end. No page that holds synced bytes is written again, so
//! no torn write can harm them. The head gives the batch's number and length. The first page is an empty batch 0.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::RwLock;

use crate::Result;
use crate::files::{Folder, Name, NamedFile, Patience, Role};
use crate::filter::{Filter, Probe};
use crate::key::Key;
use crate::policy::Limits;
use crate::row::{HEADER_LEN, Header, Row};

pub const PAGE: usize = 4096;
pub const PADDING: Key = Key::new(Key::OWN_KIND, 0);
/// A reader waits for no more insertions than this.
const INSERTIONS_A_TURN: usize = 64;

/// The number and length of the batch that a header begins, if it begins one.
pub fn as_head(header: Header) -> Option<(u64, u64)> {
    let id = header.key.id();
    (header.key.kind() == Key::OWN_KIND && header.is_removal()).then_some(((id >> 64) as u64, id as u64))
}

/// Where a row is in its journal.
#[derive(Clone, Copy)]
pub struct Place {
    pub offset: u32,
    pub len: u32,
}

pub struct Index {
    pub places: BTreeMap<Key, Place>,
    filter: Filter,
    /// The length of the rows in `places`.
    pub rows_len: u64,
    /// The end of the last batch in the index, and that batch's number.
    pub len: u64,
    pub last_batch: u64,
}

pub struct Journal {
    pub file: Arc<NamedFile>,
    pub index: RwLock<Index>,
}

/// A batch as it is on the disk.
#[derive(Default)]
pub struct Batch {
    pub number: u64,
    pub offset: u64,
    pub bytes: Vec<u8>,
    pub rows: Vec<(Key, Place)>,
}

impl Batch {
    pub fn encode<'a>(&mut self, salt: u64, rows: impl Iterator<Item = (Key, Option<&'a [u8]>)>) {
        self.rows.clear();
        self.bytes.clear();
        self.bytes.resize(HEADER_LEN, 0);
        for (key, value) in rows {
            let row = Row::new(key, value);
            self.rows.push((key, Place { offset: self.end() as u32, len: row.header.row_len() as u32 }));
            row.encode(&mut self.bytes, salt, self.offset);
        }
        let padded = self.bytes.len() + HEADER_LEN;
        let padding = &[0; PAGE][..padded.next_multiple_of(PAGE) - padded];
        Row::new(PADDING, Some(padding)).encode(&mut self.bytes, salt, self.offset);
        let head = Key::new(Key::OWN_KIND, u128::from(self.number) << 64 | self.bytes.len() as u128);
        self.bytes[..HEADER_LEN].copy_from_slice(&Header::new(head, None).encode(salt, self.offset));
    }

    /// `None` unless every byte is right.
    pub fn decode(number: u64, offset: u64, bytes: Vec<u8>, salt: u64) -> Option<Batch> {
        let (mut rows, mut at) = (Vec::new(), 0);
        while at < bytes.len() {
            let offset = offset + at as u64;
            let Row { header, .. } = Row::decode(&bytes[at..], salt, offset)?;
            if header.key.kind() != Key::OWN_KIND {
                rows.push((header.key, Place { offset: offset as u32, len: header.row_len() as u32 }));
            }
            at += header.row_len();
        }
        Some(Batch { number, offset, bytes, rows })
    }

    pub fn end(&self) -> u64 {
        self.offset + self.bytes.len() as u64
    }

    pub fn values(&self, salt: u64) -> impl Iterator<Item = (Key, Option<&[u8]>)> {
        self.rows.iter().map(move |(key, place)| {
            let bytes = &self.bytes[(u64::from(place.offset) - self.offset) as usize..];
            (*key, Row::decode(bytes, salt, place.offset.into()).expect("the batch was checked").value())
        })
    }
}

impl Journal {
    /// Makes a journal with no batches, and syncs it.
    pub fn create(folder: &dyn Folder, age: u64, limits: Limits) -> Result<Journal> {
        // Spares are for a cramped store, whose journals overrun their limit a little.
        let file = NamedFile::create(folder, Name::draw(age, Role::Journal), 2 * limits.journal_len(true))?;
        let journal = Journal::new(file, limits.journal_rows);
        let mut first = Batch::default();
        first.encode(journal.file.name.salt, std::iter::empty());
        journal.file.file.append(&first.bytes)?;
        journal.file.file.sync()?;
        Ok(journal)
    }

    /// The journal, with nothing in its index yet.
    pub fn new(file: NamedFile, rows_max: usize) -> Journal {
        let filter = Filter::for_keys(rows_max / 2);
        let index = Index { places: BTreeMap::new(), filter, rows_len: 0, len: PAGE as u64, last_batch: 0 };
        Journal { file: file.into(), index: RwLock::new(index) }
    }

    /// Shows a batch to readers.
    pub fn apply(&self, batch: &Batch) {
        for turn in batch.rows.chunks(INSERTIONS_A_TURN) {
            let mut index = self.index.write();
            for &(key, place) in turn {
                index.filter.insert(Probe::of(key));
                index.rows_len += u64::from(place.len);
                index.rows_len -= index.places.insert(key, place).map_or(0, |old| old.len.into());
            }
        }
        let mut index = self.index.write();
        (index.len, index.last_batch) = (batch.end(), batch.number);
    }

    pub fn find(&self, key: Key, probe: Probe) -> Option<Place> {
        let index = self.index.read();
        if index.filter.may_hold(probe) { index.places.get(&key).copied() } else { None }
    }

    /// The number and length of the batch whose head is at `offset`, if there is a head.
    pub fn head_at(&self, offset: u64, size: u64) -> Result<Option<(u64, u64)>> {
        if offset + HEADER_LEN as u64 > size {
            return Ok(None);
        }
        let mut bytes = [0; HEADER_LEN];
        self.file.read(offset, &mut bytes, Patience::Full)?;
        Ok(Header::decode(&bytes, self.file.name.salt, offset).and_then(as_head))
    }

    /// The batch at `offset`, if every byte of it is right.
    pub fn batch_at(&self, offset: u64, size: u64) -> Result<Option<Batch>> {
        let Some((number, len)) = self.head_at(offset, size)?.filter(|(_, len)| *len <= size - offset) else {
            return Ok(None);
        };
        let mut bytes = vec![0; len as usize];
        self.file.read(offset, &mut bytes, Patience::Full)?;
        Ok(Batch::decode(number, offset, bytes, self.file.name.salt))
    }

    /// Reads the file from end to end, which is far quicker on a cold disk than in the order of its keys.
    pub fn warm(&self) -> Result<()> {
        let (len, mut buffer) = (self.index.read().len, vec![0; 64 * PAGE]);
        for offset in (0..len).step_by(buffer.len()) {
            let count = buffer.len().min((len - offset) as usize);
            // One byte shows whether a stretch is in the page cache already.
            if self.file.read(offset, &mut buffer[..1], Patience::None).is_err() {
                self.file.read(offset, &mut buffer[..count], Patience::Full)?;
            }
        }
        Ok(())
    }
}
