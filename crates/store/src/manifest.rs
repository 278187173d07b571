//! The list of the files that are in use: one row, whose value is JSON. It is replaced atomically.
//!
//! A spare copy of the row begins on a later page. Only salvage reads it.

use serde::{Deserialize, Serialize};

use crate::files::{Folder, Name, Patience, reading};
use crate::journal::PAGE;
use crate::key::Key;
use crate::row::Row;
use crate::table::Listing;
use crate::view::View;
use crate::{Error, Result};

pub const NAME: &str = "manifest";
const DRAFT: &str = "manifest.new";
/// Enough for some 100,000 tables.
pub const LEN_MAX: u64 = 32 << 20;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Facts {
    /// Whose store this is, once anyone has said.
    pub owner: Option<String>,
    /// The last batch that the tables have.
    pub flushed: u64,
    /// About how many of the tables' bytes a merge of all runs would free.
    pub garbage: u64,
    /// See [`crate::Keeper::clean_as_of`]. `None` if release 0.4.1 has had the store since.
    pub clean_as_of: Option<u64>,
}

#[derive(Serialize, Deserialize)]
pub struct Manifest {
    pub facts: Facts,
    /// Each run's floor and tables.
    pub runs: Vec<(Key, Vec<Listing>)>,
    pub journals: Vec<Name>,
}

impl Manifest {
    pub fn read(folder: &dyn Folder) -> Result<Manifest> {
        let file = folder.open(NAME).map_err(reading(NAME))?;
        let mut bytes = vec![0; file.size().map_err(reading(NAME))?.min(LEN_MAX) as usize];
        file.read(0, &mut bytes, Patience::Full).map_err(reading(NAME))?;
        Manifest::decode(&bytes, 0).ok_or_else(|| Error::Damaged(format!("the {NAME} fails its checksum")))
    }

    /// Whichever copy is sound, among what could be read of the file.
    pub fn either_copy(bytes: &[u8]) -> Option<Manifest> {
        (0..bytes.len()).step_by(PAGE).find_map(|offset| Manifest::decode(bytes, offset))
    }

    fn decode(bytes: &[u8], offset: usize) -> Option<Manifest> {
        serde_json::from_slice(Row::decode(&bytes[offset..], 0, offset as u64)?.bytes).ok()
    }

    /// The view's files must be synced already.
    pub fn write(folder: &dyn Folder, facts: &Facts, view: &View) -> Result<()> {
        let runs = view.runs.iter().filter(|run| !run.tables.is_empty());
        let manifest = Manifest {
            facts: facts.clone(),
            runs: runs
                .map(|run| (run.floor, run.tables.iter().map(|table| table.listing).collect()))
                .collect(),
            journals: view.journals.iter().map(|journal| journal.file.name).collect(),
        };
        let (json, mut bytes) = (serde_json::to_vec(&manifest).map_err(std::io::Error::from)?, Vec::new());
        let row = Row::new(Key::new(Key::OWN_KIND, 0), Some(&json));
        row.encode(&mut bytes, 0, 0);
        bytes.resize(bytes.len().next_multiple_of(PAGE), 0);
        row.encode(&mut bytes, 0, 0);
        let draft = folder.create(DRAFT)?;
        draft.append(&bytes)?;
        draft.sync()?;
        // The new files' names must be on the disk before a manifest that lists them can be.
        folder.sync()?;
        folder.rename(DRAFT, NAME)?;
        Ok(folder.sync()?)
    }
}
