//! Gets a whole store ready in a data folder: the one that is there, a new one, or one made from an older or a
//! damaged one. A store appears under its name only when whole, so a crash here just starts the work again.

use std::path::Path;
use std::sync::Mutex;
use std::time::Duration;
use std::{fs, io};

use bytesize::ByteSize;
use ringkeep_core::Id;
use ringkeep_store::{DiskFolder, Error, Limits, Scrub, Store};

use super::Result;
use super::damaged::{self, DAMAGED, set_aside};
use super::filling::{Filling, room_to_fill};
use super::folders::{STORE, beside_target, home, is_folder, place, remove_if_present, rename};
use super::format1::OldStore;
use super::meter::{RESERVE, reserve_in};
use super::space::{Space, blocks_used};

const DRAFT: &str = "store.new";
/// A copy in the present format. It is the store from the moment that `state.json` names that format.
const UPGRADED: &str = "store.upgraded";
/// A read that still fails after these waits is damage.
const REREAD_WAITS: [Duration; 3] =
    [Duration::from_millis(100), Duration::from_millis(500), Duration::from_secs(2)];

/// What a store of format 1 may write when it is opened.
const OLD_FLUSH_MAX: u64 = 96 << 20;

/// A boot that is stopped leaves its opening running, and the next must not make the same store beside it.
static TURN: Mutex<()> = Mutex::new(());

/// A store that another node than `owner` has used is refused. After a fault, every row is checked first.
pub fn open(data: &Path, owner: Option<Id>, is_after_fault: bool) -> Result<Store> {
    let (path, turn) = (place(data, STORE), TURN.lock());
    if place(data, UPGRADED).try_exists()? {
        remove_if_present(&path)?;
        rename(data, UPGRADED, STORE)?;
    }
    if let Some(damaged) = beside_target(data, DAMAGED) {
        let target = fs::read_link(data.join(STORE))?;
        if !path.try_exists()? && !damaged.try_exists()? {
            return Err(Error::Failed(format!(
                "{STORE} is a link to {}, which is missing; mount its disk, or remove the link to start empty",
                target.display()
            )));
        } else if path.is_symlink() {
            tracing::warn!(
                "{STORE} is a link to {target:?}, which this node can't rename, so after damage its store would return to \
                 the data folder's disk. Move the whole data folder, or let the node write to the folder above that one"
            );
        } else {
            // It is from before the move, and may have old values.
            remove_if_present(&data.join(RESERVE))?;
        }
    }
    if !path.try_exists()? {
        // Whatever goes wrong with the new store, it must not displace the damaged one.
        create(data).map_err(|error| match error {
            Error::Damaged(what) | Error::Unreadable(what) => Error::Failed(what),
            error => error,
        })?;
    }
    drop(turn);
    if !is_folder(&path)? {
        return Err(Error::Damaged(format!("{STORE} is not a folder")));
    }
    rereading(|is_last_try| {
        let owner = owner.map(|id| id.to_string());
        let open = if is_last_try { ringkeep_store::open_past_torn_pages } else { ringkeep_store::open };
        let store =
            open(Box::new(DiskFolder::lock(&path)?.drawing_on(reserve_in(data))), owner, Limits::default())?;
        if is_after_fault {
            Scrub::default().step(&store.keeper, u64::MAX)?;
        }
        Ok(store)
    })
}

/// Tells whether a store of format 1 has room to be copied. It reads the store once, however often it is asked.
#[derive(Clone, Copy, Default)]
pub struct UpgradeRoom {
    rows_len: Option<u64>,
}

impl UpgradeRoom {
    /// What is lacking, in words.
    pub fn lack(&mut self, data: &Path) -> Result<Option<String>> {
        let (_turn, store) = (TURN.lock(), place(data, STORE));
        [DRAFT, UPGRADED].iter().try_for_each(|leftover| remove_if_present(&place(data, leftover)))?;
        let (disk, files_len) = (Space::of_disk(&home(data))?, blocks_used(&store));
        // Opening it may flush its journals. A store that can't be read is for the copy to deal with.
        if self.rows_len.is_none() && disk.free > files_len.min(OLD_FLUSH_MAX) + disk.margin() {
            self.rows_len = OldStore::rows_len(&store).ok().or(Some(0));
        }
        Ok(lack_of_room(
            disk,
            self.rows_len.unwrap_or(files_len),
            "convert its store to the present disk format",
        ))
    }
}

pub(super) fn lack_of_room(disk: Space, rows_len: u64, purpose: &str) -> Option<String> {
    let need = room_to_fill(rows_len) + disk.margin();
    let [need_text, free] = [need, disk.free].map(|bytes| ByteSize(bytes).display().si());
    (rows_len > 0 && disk.free < need).then(|| {
        format!("this node needs {need_text} of free disk space for a while, to {purpose}, and has {free}")
    })
}

/// Copies a store of format 1, and leaves it in place. A damaged one is set aside, for [`open`] to salvage.
pub fn prepare_upgrade(data: &Path) -> Result<Option<Error>> {
    let _turn = TURN.lock();
    remove_if_present(&place(data, UPGRADED))?;
    if !place(data, STORE).try_exists()? {
        return Ok(None);
    }
    match rereading(|_| fill(data, (STORE, UPGRADED), |new| OldStore::copy(&place(data, STORE), new))) {
        Err(damage @ Error::Damaged(_)) => set_aside(data).map(|()| Some(damage)),
        copied => copied.map(|()| None),
    }
}

/// Whether the folder has a store, or one that has yet to be salvaged.
pub fn exists(data: &Path) -> io::Result<bool> {
    [STORE, UPGRADED, DAMAGED]
        .iter()
        .try_fold(data.join(STORE).is_symlink(), |found, name| Ok(found || place(data, name).try_exists()?))
}

fn create(data: &Path) -> Result<()> {
    [place(data, DRAFT), reserve_in(data).0].iter().try_for_each(|unneeded| remove_if_present(unneeded))?;
    let purpose = "rescue the records of its damaged store";
    let sources = damaged::earlier_stores(data)?.into_iter().filter(|_| place(data, DAMAGED).is_dir());
    let len = sources.map(|it| blocks_used(&it)).fold(blocks_used(&place(data, DAMAGED)), u64::max);
    if let Some(lack) = lack_of_room(Space::of_disk(&home(data))?, len, purpose) {
        return Err(Error::Failed(lack));
    }
    if fill(data, (DAMAGED, STORE), |new| damaged::salvage(data, new))? {
        // Without the note the damaged store only stays longer, and its folder may be past writing to.
        let _ = damaged::note_read_whole(data);
    }
    Ok(())
}

fn fill<T>(
    data: &Path,
    (source, name): (&str, &str),
    copy: impl FnOnce(&mut Filling) -> Result<T>,
) -> Result<T> {
    let draft = place(data, DRAFT);
    remove_if_present(&draft)?;
    let filled = Filling::begin(&draft, blocks_used(&place(data, source)))
        .and_then(|mut new| copy(&mut new).and_then(|done| new.finish().map(|()| done)));
    // A copy that did not fit must not keep the disk full.
    let done = filled.inspect_err(|_| drop(remove_if_present(&draft)))?;
    rename(data, DRAFT, name)?;
    Ok(done)
}

fn rereading<T>(attempt: impl Fn(bool) -> Result<T>) -> Result<T> {
    let mut waits = REREAD_WAITS.into_iter();
    loop {
        match (attempt(waits.len() == 0), waits.next()) {
            (Err(Error::Unreadable(_)), Some(wait)) => std::thread::sleep(wait),
            (Err(Error::Unreadable(what)), None) => return Err(Error::Damaged(what)),
            (outcome, _) => return outcome,
        }
    }
}
