//! Measures the data folder, and keeps its reserve as large as the store needs to go on without puts.

use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering};
use std::sync::{Mutex, PoisonError};

use ringkeep_store::{CRAMPED_GARBAGE_SHARE, Reader, Reserve, is_full};

use super::damaged::damaged_stores;
use super::folders::{STORE, place};
use super::space::{Space, blocks_used};
use crate::pinned::Pinned;

/// For writes that were taken before the node closed. They are written twice, to a journal and to tables.
const IN_FLIGHT_BYTES: u64 = 16 << 20;
/// Enough for a cramped store's journals. The reserve changes by multiples of it.
const RESERVE_MIN: u64 = 4 << 20;
/// The folder is measured whenever this share of the cap has been written, so speed can't carry it past.
const MEASUREMENTS_A_CAP: u64 = 256;

pub(super) const RESERVE: &str = "reserve";

pub fn reserve_in(data: &Path) -> Reserve {
    Reserve(place(data, RESERVE))
}

pub struct Meter {
    reader: Reader,
    pub data: Pinned,
    pub reserve: Reserve,
    cap: u64,
    /// What the reserve has held and still needs. It may take that back even from a disk that is nearly full.
    owned: Mutex<u64>,
    /// The least that the folder has needed. One that starts over its cap is held to this instead.
    need_min: AtomicU64,
    /// What batches may take, and still leave room for the next flush and the next step of a merge.
    headroom: AtomicI64,
}

impl Meter {
    pub fn new(reader: Reader, data: Pinned, cap: u64) -> Meter {
        let reserve = reserve_in(&data);
        let (need_min, headroom) = (u64::MAX.into(), 0.into());
        Meter { reader, owned: Mutex::new(reserve.held()), data, reserve, cap, need_min, headroom }
    }

    /// The store's, which may be another than the data folder's.
    fn disk(&self) -> io::Result<Space> {
        Space::of_disk(&self.data.join(STORE)).or_else(|_| Space::of_disk(&self.data))
    }

    /// A batch is written twice, to a journal and to tables.
    pub fn has_room_for(&self, batch_len: u64) -> bool {
        2 * batch_len as i64 <= self.headroom.load(Ordering::Relaxed)
    }

    pub fn note_committed(&self, batch_len: u64) {
        self.headroom.fetch_sub(2 * batch_len as i64, Ordering::Relaxed);
    }

    /// How much may be written between two measurements.
    pub fn interval(&self) -> u64 {
        (self.cap / MEASUREMENTS_A_CAP).min(IN_FLIGHT_BYTES / 4)
    }

    /// Whether the disk has filled or emptied, or the folder has moved, so that `space` is worth taking again.
    pub fn has_changed_since(&self, space: Space) -> io::Result<bool> {
        let now = self.disk()?;
        Ok(space.lacks_files
            || now.free.abs_diff(space.free) > now.margin() / 16
            || self.data.is_displaced() != space.is_displaced)
    }

    pub fn measure(&self) -> io::Result<Space> {
        let mut owned = self.owned.lock().unwrap_or_else(PoisonError::into_inner);
        let (store, disk, held) = (self.reader.usage(), self.disk()?, self.reserve.held());
        // A node that its damaged store had filled would never catch up, and so never be rid of it.
        let used = match self.data.join(STORE).is_symlink() {
            true => blocks_used(&self.data.join(STORE)),
            false => {
                let damaged = damaged_stores(&self.data)?.into_iter().filter(|store| !store.is_symlink());
                blocks_used(&self.data).saturating_sub(held + damaged.map(|it| blocks_used(&it)).sum::<u64>())
            }
        };
        let used = used.max(store.table_bytes + store.journal_bytes);
        // Deletes add rows until a merge is due.
        let upkeep = store.merge_bytes + store.table_bytes / CRAMPED_GARBAGE_SHARE;
        let reserved = 2 * IN_FLIGHT_BYTES + store.journal_bytes + upkeep;

        // A host may run hundreds of small nodes, so theirs is in proportion.
        let in_flight = 2 * (store.table_bytes + store.flush_bytes).min(IN_FLIGHT_BYTES);
        let need = RESERVE_MIN + in_flight + store.flush_bytes + upkeep;
        let under_cap = self.cap.saturating_sub(used + reserved);
        let wanted = (need.min(under_cap) / RESERVE_MIN).max(1) * RESERVE_MIN;
        let room = held + disk.free;
        // On a nearly full disk, room that is given up while the need is low can't be had again when it rises.
        let is_tight = disk.free < reserved + disk.margin();
        let wanted = if is_tight { wanted.max(held.min(reserved).min(under_cap)) } else { wanted };
        let target = wanted.min(room.saturating_sub(disk.margin() / 2).max(room.min(*owned)));
        // A file system that can't hold room goes without. One that refuses is full, as under a quota.
        let is_refused = target != held && self.reserve.hold(target).is_err_and(|error| is_full(&error));
        let lacks_files = self.reserve.hold_blanks().is_err_and(|error| is_full(&error));
        let held = if target == held { held } else { self.reserve.held() };
        *owned = wanted.min(held.max(*owned));

        let free = if is_refused { 0 } else { room.saturating_sub(held) };
        let need_min = self.need_min.fetch_min(used + reserved, Ordering::Relaxed).min(used + reserved);
        let left = (held + free).min(self.cap.max(need_min).saturating_sub(used));
        // A large store's merge takes too long to wait for, and had better work in place.
        let merge_bytes = store.merge_bytes.min(store.merge_step_bytes + 2 * IN_FLIGHT_BYTES);
        let headroom = left.saturating_sub(store.flush_bytes + merge_bytes + RESERVE_MIN);
        self.headroom.store(headroom.try_into().unwrap_or(i64::MAX), Ordering::Relaxed);
        let is_displaced = self.data.is_displaced();
        let space = Space { used: used + held, reserved, held, free, lacks_files, is_displaced, ..disk };
        self.reader.set_cramped(space.is_cramped(self.cap));
        Ok(space)
    }
}
