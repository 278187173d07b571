//! The number of the last synced batch, kept outside the journal.
//!
//! A damaged last batch looks just like one that a power cut tore before it was synced. The witness tells them apart.
//! It is synced after the journal and before the commit returns, so it lags only by a batch that nobody was told of.
//! Batches take turns on two pages, and a power cut can tear only one.
//!
//! A slow disk can't afford two syncs in a row. There the witness is synced beside the journal, names only the batch
//! before, and has a *copy* of the new one. Damage to either file then leaves the batch whole in the other.

use parking_lot::Mutex;

use crate::files::{File, Folder, Patience, reading};
use crate::journal::{Batch, PAGE, as_head};
use crate::key::Key;
use crate::remains::{Choice, Remains};
use crate::row::{HEADER_LEN, Header};
use crate::wipe::FILLER;
use crate::writer::Tail;
use crate::{Error, Result};

pub const NAME: &str = "witness";
const DRAFT: &str = "witness.new";
/// Over three years of 10,000 syncs a second.
const BATCHES_MAX: u64 = 1 << 40;
/// Releases up to 0.4.0 have only the first, and don't sync it.
const OFFSETS: [u64; 2] = [0, PAGE as u64];
pub const COPY_LEN_MAX: usize = 256 << 10;

pub struct Witness(Box<dyn File>);

/// Copies take turns too.
fn offset_of_copy(batch: u64) -> u64 {
    (OFFSETS.len() * PAGE) as u64 + batch % 2 * COPY_LEN_MAX as u64
}

/// The number twice, once as its complement.
fn entry(batch: u64) -> [[u8; 8]; 2] {
    [batch, !batch].map(u64::to_be_bytes)
}

/// A word that can be no batch's number is noise from a power cut, and so are zeros. If the two differ, either may be right.
fn numbers_in(entry: [[u8; 8]; 2]) -> Vec<u64> {
    let [number, complement] = entry.map(u64::from_be_bytes);
    let is_number = |it: &u64| number == !complement || (1..BATCHES_MAX).contains(it);
    [number, !complement].into_iter().filter(is_number).collect()
}

impl Witness {
    /// Replaces any other, since a page that can't be read can't be written in part.
    pub fn create(folder: &dyn Folder, batch: u64) -> Result<Witness> {
        let file = folder.create(DRAFT)?;
        for offset in OFFSETS {
            file.write(offset, entry(batch).as_flattened())?;
        }
        file.sync()?;
        folder.rename(DRAFT, NAME)?;
        folder.sync()?;
        Ok(Witness(file))
    }

    /// Fails if a batch after the journals' `last_batch` was synced, or may have been.
    pub fn check(folder: &dyn Folder, last_batch: u64, unreadable_is_torn: bool) -> Result<()> {
        let file = folder.open(NAME).map_err(reading(NAME))?;
        let pages = if file.size()? > size_of_val(&entry(0)) as u64 { 2 } else { 1 };
        let mut torn = 0;
        for offset in &OFFSETS[..pages] {
            let mut entry = [[0; 8]; 2];
            let numbers =
                match file.read(*offset, entry.as_flattened_mut(), Patience::Full).map_err(reading(NAME)) {
                    Err(Error::Unreadable(_)) if unreadable_is_torn => Vec::new(),
                    read => read.map(|()| numbers_in(entry))?,
                };
            torn += usize::from(numbers.is_empty());
            if let Some(synced) =
                numbers.iter().max().filter(|it| **it > last_batch && !numbers.contains(&last_batch))
            {
                return Err(Error::Damaged(format!("the journal ends at batch {last_batch} of {synced}")));
            }
        }
        if torn == OFFSETS.len() { Err(Error::Damaged(format!("{NAME} names no batch"))) } else { Ok(()) }
    }

    /// The copy of that batch, if every byte of it is there and right.
    pub fn copy_of(folder: &dyn Folder, batch: u64, unreadable_is_torn: bool) -> Result<Option<Batch>> {
        let (file, offset) = (folder.open(NAME).map_err(reading(NAME))?, offset_of_copy(batch));
        let len_max = file.size()?.saturating_sub(offset);
        let read = |len: u64| {
            if len > len_max {
                return Ok(None);
            }
            let mut bytes = vec![0; len as usize];
            match file.read(offset, &mut bytes, Patience::Full).map_err(reading(NAME)) {
                Err(Error::Unreadable(_)) if unreadable_is_torn => Ok(None),
                read => read.map(|()| Some(bytes)),
            }
        };
        let head = read(HEADER_LEN as u64)?.and_then(|bytes| Header::decode(&bytes, batch, offset));
        let Some((_, len)) = head.and_then(as_head).filter(|head| head.0 == batch) else { return Ok(None) };
        Ok(read(len)?.and_then(|bytes| Batch::decode(batch, offset, bytes, batch)))
    }

    /// For a batch that the journal has yet to sync. Its number is its salt, so no row of an earlier copy can join it.
    pub fn write_copy<'a>(
        &self,
        batch: u64,
        rows: impl Iterator<Item = (Key, Option<&'a [u8]>)>,
    ) -> Result<()> {
        let mut copy = Batch { number: batch, offset: offset_of_copy(batch), ..Batch::default() };
        copy.encode(batch, rows);
        self.0.write(copy.offset, &copy.bytes)?;
        self.write_page(batch, batch - 1)
    }

    /// Writes over the copies, which may have values that the store has since dropped. Commits wait meanwhile.
    pub(crate) fn drop_copies(folder: &dyn Folder, tail: &Mutex<Tail>) -> Result<()> {
        let (witness, start) = (Witness(folder.open(NAME).map_err(reading(NAME))?), offset_of_copy(0));
        if witness.0.size()? <= start {
            return Ok(());
        }
        let tail = tail.lock();
        // The last batch's copy stood in for its number.
        witness.write_number(tail.last_synced()?)?;
        witness.sync()?;
        witness.0.write(start, &vec![0; (witness.0.size()? - start) as usize])?;
        witness.sync()
    }

    /// For a damaged store. What follows a copy's last row is left from an earlier copy, and goes too. Nothing reads
    /// these rows, so no copy of the pages is made first.
    pub(crate) fn wipe_copies(
        folder: &dyn Folder,
        choice: &impl Choice,
        remains: &mut Remains,
    ) -> Result<()> {
        let file = folder.open(NAME).map_err(reading(NAME))?;
        for start in [0, 1].map(offset_of_copy) {
            let mut bytes = vec![0; COPY_LEN_MAX.min(file.size()?.saturating_sub(start) as usize)];
            file.read(start, &mut bytes, Patience::Full).map_err(reading(NAME))?;
            // The head names the batch, which is the salt.
            let salt = bytes.get(5..).and_then(<[u8]>::first_chunk).map_or(0, |it| u64::from_be_bytes(*it));
            let (before, mut at) = (bytes.clone(), 0);
            while let Some(header) =
                before.get(at..).and_then(|it| Header::decode(it, salt, start + at as u64))
            {
                let value = at + HEADER_LEN..before.len().min(at + header.row_len());
                // The journal's row is the one that is counted.
                let mut copy = Remains::default();
                if copy.judge(choice, header.key, &before[value.clone()], header.row(&before[at..]).is_some())
                {
                    bytes[value.clone()].fill(FILLER);
                }
                (remains.is_in_doubt, at) = (remains.is_in_doubt || copy.is_in_doubt, value.end);
            }
            bytes[at..].fill(0);
            if bytes != before {
                file.write(start, &bytes)?;
                file.sync()?;
            }
        }
        Ok(())
    }

    /// For a batch that the journal has synced.
    pub fn write_number(&self, batch: u64) -> Result<()> {
        self.write_page(batch, batch)
    }

    fn write_page(&self, turn: u64, synced: u64) -> Result<()> {
        Ok(self.0.write(OFFSETS[(turn % 2) as usize], entry(synced).as_flattened())?)
    }

    pub fn sync(&self) -> Result<()> {
        Ok(self.0.sync()?)
    }
}
