//! The number of the last synced batch, kept outside the journal.
//!
//! A damaged last batch looks just like one that a power cut tore before it was synced. The witness tells them apart.
//! It is written after each sync and not synced itself, so it can lag the journal but never lead it.

use crate::Result;
use crate::files::{File, Folder, Patience, reading};

pub const NAME: &str = "witness";
const DRAFT: &str = "witness.new";
/// Over three years of 10,000 syncs a second.
const BATCHES_MAX: u64 = 1 << 40;

pub struct Witness(Box<dyn File>);

impl Witness {
    /// Replaces any other, since a page that can't be read can't be written in part.
    pub fn create(folder: &dyn Folder) -> Result<Witness> {
        let witness = Witness(folder.create(DRAFT)?);
        witness.note(0)?;
        witness.0.sync()?;
        folder.rename(DRAFT, NAME)?;
        Ok(witness)
    }

    pub fn open(folder: &dyn Folder) -> Result<Witness> {
        folder.open(NAME).map(Witness).map_err(reading(NAME))
    }

    /// The batch that it knows to be synced, if that is after the journals' `last_batch`.
    ///
    /// It has the number twice, once as its complement. A word that can be no batch's number is noise from a power cut.
    /// If the two differ, either may be the right one.
    pub fn batch_after(&self, last_batch: u64) -> Result<Option<u64>> {
        let mut words = [[0; 8]; 2];
        self.0.read(0, words.as_flattened_mut(), Patience::Full).map_err(reading(NAME))?;
        let [number, complement] = words.map(u64::from_be_bytes);
        let numbers = [number, !complement];
        let latest = numbers.into_iter().filter(|it| number == !complement || *it < BATCHES_MAX).max();
        Ok(latest.filter(|latest| *latest > last_batch && !numbers.contains(&last_batch)))
    }

    pub fn note(&self, batch: u64) -> Result<()> {
        Ok(self.0.write(0, [batch, !batch].map(u64::to_be_bytes).as_flattened())?)
    }
}
