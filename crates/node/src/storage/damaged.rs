//! Damaged stores, which are kept for as long as they might hold the last copy of anything.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use ringkeep_core::{Row, Table};
use ringkeep_store::{DiskFolder, Error, Key};

use super::Result;
use super::filling::Filling;
use super::folders::{STORE, is_folder, remove_if_present, rename};
use super::format1::{self, OldStore};

/// The last one. Earlier ones have a number after this.
pub const DAMAGED: &str = "store.damaged";
/// In a damaged store, once a salvage has read all of it. Any other may have records that the node lacks.
const READ_WHOLE: &str = "salvaged";

fn is_damaged_store(name: &str) -> bool {
    name == DAMAGED
        || name
            .rsplit_once('.')
            .is_some_and(|(stem, number)| stem == DAMAGED && number.parse::<u32>().is_ok())
}

pub fn damaged_stores(data: &Path) -> io::Result<Vec<PathBuf>> {
    let mut stores = Vec::new();
    for entry in fs::read_dir(data)? {
        let entry = entry?;
        stores.extend(is_damaged_store(&entry.file_name().to_string_lossy()).then(|| entry.path()));
    }
    Ok(stores)
}

pub fn set_aside(data: &Path) -> Result<()> {
    if data.join(STORE).try_exists()? {
        if data.join(DAMAGED).try_exists()? {
            let taken = damaged_stores(data)?;
            let mut names = (1..).map(|number| format!("{DAMAGED}.{number}"));
            let name = names.find(|name| !taken.contains(&data.join(name))).expect("the names never end");
            rename(data, DAMAGED, &name)?;
        }
        rename(data, STORE, DAMAGED)?;
    }
    Ok(())
}

/// Copies the last damaged store's records, and returns whether it read everything. Fails if the disk seems to be
/// in an outage, so that it is tried again.
pub(super) fn salvage(data: &Path, new: &mut Filling) -> Result<bool> {
    let damaged = data.join(DAMAGED);
    if !is_folder(&damaged)? {
        return Ok(true);
    }
    // A note that an earlier salvage left says nothing of this one.
    remove_if_present(&damaged.join(READ_WHOLE))?;
    if format1::is_at(&damaged)? {
        // Its engine passes over what it can't read, and doesn't say.
        return OldStore::salvage(&damaged, new).map(|()| false);
    }
    let (folder, mut rows, mut has_set_aside) = (DiskFolder::lock(&damaged)?, 0, false);
    let turn = Row::of_set_aside_turn();
    let salvaged = ringkeep_store::salvage(&folder, |key, value| {
        rows += 1;
        has_set_aside |= key.kind() == Table::SetAside as u8 || key == Key::new(turn.table as u8, turn.id.0);
        match Table::SALVAGED.into_iter().find(|(from, _)| *from as u8 == key.kind()) {
            // A tombstone that was swept still tells when its key was absent.
            Some((Table::Tombstones, _)) if value.is_none() => Ok(()),
            Some((_, to)) => new.add(Key::new(to as u8, key.id()), value),
            None => Ok(()),
        }
    })?;
    let failed_reads = salvaged.failed_reads;
    if failed_reads > 0 && rows == 0 {
        let cure = format!("to start empty instead, move {DAMAGED} out of the data folder");
        return Err(Error::Failed(format!("nothing in the damaged store can be read yet ({cure})")));
    } else if failed_reads > 0 && ringkeep_store::salvage(&folder, |_, _| Ok(()))?.failed_reads < failed_reads
    {
        return Err(Error::Failed("more of the damaged store can be read than a moment ago".into()));
    }
    let (row, value) = Row::of_unharmed(|table| salvaged.unharmed(table as u8));
    new.add(Key::new(row.table as u8, row.id.0), Some(&value))?;
    let lacks_set_aside = has_set_aside && salvaged.unharmed(Table::SetAside as u8).ne([0..=u128::MAX]);
    if lacks_set_aside {
        tracing::warn!(
            "the damage may have hit set-aside records, which have no replicas; tell the ring's operator"
        );
    }
    Ok(failed_reads == 0 && !lacks_set_aside)
}

pub(super) fn note_read_whole(data: &Path) -> io::Result<()> {
    let damaged = data.join(DAMAGED);
    if is_folder(&damaged)? { File::create(damaged.join(READ_WHOLE)).map(drop) } else { Ok(()) }
}

/// For when all that was salvaged has its replicas. Returns the damaged stores that are left.
///
/// An earlier one always stays: it was rescued into a store that was then damaged too, and may have lost its records.
pub fn discard_salvaged(data: &Path) -> io::Result<Vec<PathBuf>> {
    let last = data.join(DAMAGED);
    if !is_folder(&last)? || last.join(READ_WHOLE).try_exists()? {
        remove_if_present(&last)?;
    }
    damaged_stores(data)
}
