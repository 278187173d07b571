//! The number of the last synced batch, kept outside the journal.
//!
//! A damaged last batch looks just like one that a power cut tore before it was synced. The witness tells them apart.
//! It is written after each sync and not synced itself, so it can lag the journal but never lead it.

use crate::Result;
use crate::files::{File, Folder, Patience, reading};

pub const NAME: &str = "witness";
const DRAFT: &str = "witness.new";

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

    /// Anything but a number and its complement was torn by a power cut, and says nothing.
    pub fn last_synced(&self) -> Result<u64> {
        let mut words = [[0; 8]; 2];
        self.0.read(0, words.as_flattened_mut(), Patience::Full).map_err(reading(NAME))?;
        let [number, complement] = words.map(u64::from_be_bytes);
        Ok(if number == !complement { number } else { 0 })
    }

    pub fn note(&self, batch: u64) -> Result<()> {
        Ok(self.0.write(0, [batch, !batch].map(u64::to_be_bytes).as_flattened())?)
    }
}
