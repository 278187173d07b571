//! Damaged stores, which are kept for as long as they might hold the last copy of anything.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use ringkeep_core::{Id, Row, Span, Store, Table, recoveries_in_slot};
use ringkeep_store::{DiskFolder, Error, Key, Keys, Salvaged};

use super::Result;
use super::filling::Filling;
use super::folders::{STORE, beside_target, is_folder, place, remove_if_present, rename};
use super::format1::{self, OldStore};

/// The last one. Earlier ones have a number after this.
pub const DAMAGED: &str = "store.damaged";
/// In a damaged store, once a salvage has read all of it. Any other may have records that the node lacks.
const READ_WHOLE: &str = "salvaged";

/// Those whose names begin with that of `last`, the oldest first.
fn named_after(last: &Path) -> io::Result<Vec<PathBuf>> {
    let age = |store: &Path| match store.extension()?.to_str()?.parse::<u32>() {
        _ if store == last => Some(u64::MAX),
        number => number.ok().filter(|_| store.with_extension("") == last).map(u64::from),
    };
    let mut stores = Vec::new();
    for entry in fs::read_dir(last.parent().unwrap_or(last))? {
        let store = entry?.path();
        stores.extend(age(&store).map(|age| (age, store)));
    }
    stores.sort();
    Ok(stores.into_iter().map(|(_, store)| store).collect())
}

/// The oldest first. Some may be from before the store was moved.
pub fn damaged_stores(data: &Path) -> io::Result<Vec<PathBuf>> {
    let beside = beside_target(data, DAMAGED).filter(|it| *it != data.join(DAMAGED));
    let moved = match beside.map(|it| named_after(&it)) {
        // The node can have put nothing there.
        Some(Err(error)) if error.kind() == io::ErrorKind::PermissionDenied => None,
        listed => listed.transpose()?,
    };
    Ok([named_after(&data.join(DAMAGED))?, moved.unwrap_or_default()].concat())
}

pub fn set_aside(data: &Path) -> Result<()> {
    if place(data, STORE).try_exists()? {
        if place(data, DAMAGED).try_exists()? {
            let taken = damaged_stores(data)?;
            let mut names = (1..).map(|number| format!("{DAMAGED}.{number}"));
            let name = names.find(|name| !taken.contains(&place(data, name))).expect("the names never end");
            rename(data, DAMAGED, &name)?;
        }
        rename(data, STORE, DAMAGED)?;
    }
    Ok(())
}

/// Where a salvaged row goes in the new store, if anywhere.
fn place_of(key: Key, value: Option<&[u8]>) -> Option<Key> {
    match Table::SALVAGED.into_iter().find(|(from, _)| *from as u8 == key.kind())? {
        // A tombstone that was swept still tells when its key was absent.
        (Table::Tombstones, _) if value.is_none() => None,
        (_, to) => Some(Key::new(to as u8, key.id())),
    }
}

fn keep(new: &mut Filling, key: Key, value: Option<&[u8]>) -> Result<()> {
    place_of(key, value).map_or(Ok(()), |key| new.add(key, value))
}

/// The damaged stores before the last, the oldest first.
pub fn earlier_stores(data: &Path) -> io::Result<Vec<PathBuf>> {
    let mut stores = damaged_stores(data)?;
    stores.retain(|store| *store != place(data, DAMAGED) && store.is_dir());
    Ok(stores)
}

/// Copies the rows of earlier damaged stores wherever the last may have lost all of its own. A recovery names those
/// keys, as they may have been deleted since. Returns whether the last ever had all that was rescued into it.
fn salvage_earlier(stores: &[PathBuf], last: &DiskFolder, new: &mut Filling) -> Result<bool> {
    let mut has_digests = false;
    let Salvaged { unharmed, current, .. } = ringkeep_store::salvage(last, |key, _| {
        has_digests |= key.kind() == Table::Buckets as u8;
        Ok(())
    })?;
    // A rescue ends with that row, and the first start makes the digests.
    let was_whole = has_digests && unharmed.contains(key_of(Row::of_unharmed(|_| []).0));
    let mut keep_if_lost = |key, value: Option<&[u8]>| {
        let is_known = current.contains(key) || was_whole && unharmed.contains(key);
        if is_known { Ok(()) } else { keep(new, key, value) }
    };
    // One that can't be opened stays for a person, and must not keep the node down.
    for store in stores {
        if format1::is_at(store).unwrap_or(false) {
            OldStore::salvage(store, &mut keep_if_lost)?;
        } else if let Ok(folder) = DiskFolder::lock(store) {
            ringkeep_store::salvage(&folder, &mut keep_if_lost)?;
        }
    }
    Ok(was_whole)
}

/// Copies the damaged stores' records, and returns whether it read all of the last. Fails if the disk seems to be
/// in an outage, so that it is tried again.
pub(super) fn salvage(data: &Path, new: &mut Filling) -> Result<bool> {
    let damaged = place(data, DAMAGED);
    if !is_folder(&damaged)? {
        return Ok(true);
    }
    // A note that an earlier salvage left says nothing of this one.
    remove_if_present(&damaged.join(READ_WHOLE))?;
    let no_keys = Keys::default();
    if format1::is_at(&damaged)? {
        // Its engine passes over what it can't read, and doesn't say.
        OldStore::salvage(&damaged, &mut |key, value| keep(new, key, value))?;
        return report(new, &no_keys, &no_keys).map(|()| false);
    }
    let (folder, earlier) = (DiskFolder::lock(&damaged)?, earlier_stores(data)?);
    let was_whole = earlier.is_empty() || salvage_earlier(&earlier, &folder, new)?;
    let (mut rows, mut has_set_aside) = (0, false);
    let salvaged = ringkeep_store::salvage(&folder, |key, value| {
        rows += 1;
        has_set_aside |= is_of_set_aside(key);
        keep(new, key, value)
    })?;
    let failed_reads = salvaged.failed_reads;
    if failed_reads > 0 && rows == 0 {
        let cure = format!("to start empty instead, move {DAMAGED} out of the data folder");
        return Err(Error::Failed(format!("nothing in the damaged store can be read yet ({cure})")));
    } else if failed_reads > 0 && ringkeep_store::salvage(&folder, |_, _| Ok(()))?.failed_reads < failed_reads
    {
        return Err(Error::Failed("more of the damaged store can be read than a moment ago".into()));
    }
    let knows_earlier_losses = earlier.is_empty() || salvaged.current.contains(key_of(Row::of_blind_spots()));
    let unharmed = if was_whole { &salvaged.unharmed } else { &no_keys };
    report(new, unharmed, if was_whole && knows_earlier_losses { &salvaged.current } else { &no_keys })?;
    let lacks_set_aside = has_set_aside && !spares_set_aside(&salvaged);
    if lacks_set_aside {
        tracing::warn!(
            "the damage may have hit set-aside records, which have no replicas; tell the ring's operator"
        );
    }
    Ok(failed_reads == 0 && !lacks_set_aside)
}

fn key_of(row: Row) -> Key {
    Key::new(row.table as u8, row.id.0)
}

/// Tells the new store's first start what the salvage vouches for.
fn report(new: &mut Filling, unharmed: &Keys, current: &Keys) -> Result<()> {
    let rows =
        [Row::of_unharmed(|it| unharmed.of_kind(it as u8)), Row::of_current(|it| current.of_kind(it as u8))];
    rows.into_iter().try_for_each(|(row, value)| new.add(key_of(row), Some(&value)))
}

pub(super) fn note_read_whole(data: &Path) -> io::Result<()> {
    let damaged = place(data, DAMAGED);
    if is_folder(&damaged)? { File::create(damaged.join(READ_WHOLE)).map(drop) } else { Ok(()) }
}

/// One behind a link stays for a person. Only the link would go, and no erasure would find its values again.
pub fn may_be_removed(damaged: &Path) -> bool {
    !(damaged.is_symlink() && damaged.exists())
}

/// For when all that was salvaged has its replicas. Returns the damaged stores that are left.
///
/// An earlier one needs more proof: it was rescued into a store that was then damaged too, and may have lost its records.
pub fn discard_salvaged(data: &Path) -> io::Result<Vec<PathBuf>> {
    let last = place(data, DAMAGED);
    if may_be_removed(&last) && (!is_folder(&last)? || last.join(READ_WHOLE).try_exists()?) {
        remove_if_present(&last)?;
    }
    damaged_stores(data)
}

/// What must be found elsewhere before an earlier store may go.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Contents {
    /// In order.
    pub records: Vec<Id>,
    /// The latest recovery that the records of each span had been through.
    pub recoveries: Vec<(Span, u64)>,
    /// The hashes of its set-aside rows, which have no replicas.
    set_aside: BTreeMap<Id, Id>,
}

impl Contents {
    /// `None` if the store may have more than can be read.
    pub fn of(store: &Path) -> Option<Contents> {
        if format1::is_at(store).ok()? {
            return None;
        }
        let (mut contents, mut slots, mut has_set_aside) = (Contents::default(), BTreeMap::new(), false);
        let salvaged = ringkeep_store::salvage(&DiskFolder::lock(store).ok()?, |key, value| {
            let (id, is_in) = (Id(key.id()), |table| key.kind() == table as u8);
            has_set_aside |= is_of_set_aside(key);
            match value {
                _ if is_in(Table::Records) => contents.records.push(id),
                _ if is_in(Table::Slots) => {
                    _ = slots.insert(id, value.map(|row| recoveries_in_slot(id, row)))
                }
                Some(row) if is_in(Table::SetAside) => _ = contents.set_aside.insert(id, Id::of_key(row)),
                None if is_in(Table::SetAside) => _ = contents.set_aside.remove(&id),
                _ => {}
            }
            Ok(())
        });
        let salvaged = salvaged.ok().filter(|it| it.failed_reads == 0)?;
        contents.records.sort_unstable();
        // A recovery sets records aside, so its slots speak only for a store that still has all of those.
        if spares_set_aside(&salvaged) {
            contents.recoveries = slots.into_values().flatten().flatten().collect();
        } else if has_set_aside {
            return None;
        }
        Some(contents)
    }

    /// Salvage has copied them there, unless they could not be read just then.
    pub fn are_set_aside_in(&self, live: &dyn Store) -> bool {
        self.set_aside.iter().all(|(&id, hash)| {
            matches!(live.get(Row { table: Table::SetAside, id }), Ok(Some(row)) if Id::of_key(&row) == *hash)
        })
    }
}

fn spares_set_aside(salvaged: &Salvaged) -> bool {
    salvaged.unharmed.of_kind(Table::SetAside as u8).eq([0..=u128::MAX])
}

fn is_of_set_aside(key: Key) -> bool {
    key.kind() == Table::SetAside as u8 || key == key_of(Row::of_set_aside_turn())
}
