//! The keys that a file of changes adds, and that an earlier file of its chain deletes.

use std::cmp::Ordering;
use std::io::{self, BufWriter, Read, Seek, SeekFrom, Write};

use ringkeep_core::Id;
use tempfile::SpooledTempFile;

const IN_MEMORY_LEN_MAX: usize = 1 << 20;
const ID_LEN: u64 = size_of::<Id>() as u64;

/// Their IDs, in order.
pub struct Returned(SpooledTempFile);

impl Returned {
    pub fn of(ordered: impl Iterator<Item = anyhow::Result<Id>>) -> anyhow::Result<Returned> {
        let mut file = BufWriter::new(SpooledTempFile::new(IN_MEMORY_LEN_MAX));
        for id in ordered {
            file.write_all(&id?.0.to_be_bytes())?;
        }
        Ok(Returned(file.into_inner()?))
    }

    pub fn has(&mut self, key: &[u8]) -> io::Result<bool> {
        let (wanted, mut places) =
            (Id::of_key(key).0.to_be_bytes(), 0..self.0.seek(SeekFrom::End(0))? / ID_LEN);
        while !places.is_empty() {
            let (middle, mut found) = (places.start.midpoint(places.end), [0; ID_LEN as usize]);
            self.0.seek(SeekFrom::Start(middle * ID_LEN))?;
            self.0.read_exact(&mut found)?;
            match found.cmp(&wanted) {
                Ordering::Less => places.start = middle + 1,
                Ordering::Equal => return Ok(true),
                Ordering::Greater => places.end = middle,
            }
        }
        Ok(false)
    }
}
