//! A copy of the dropped notes on the disk, so that a busy key still takes tags after all of its members restart.
//!
//! A key's notes are saved a trail's worth at a time, before the first of them is dropped. As in memory, they are
//! believed only where they lead to the record in hand, and at first they are [hearsay](super::hearsay).

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use minicbor::{Decode, Encode};
use rustc_hash::FxHashMap;

use super::{Chain, DroppedNotes, SEARCH_MAX, excerpt_of};
use crate::context::Context;
use crate::replica::disk::Disk;
use crate::types::{Id, Record, Tick, Time, kept, secs};

/// Longer than a fresh tag looks back, by any clock.
const LIFE: Duration = secs(60);

/// A row of [`crate::Table::Notes`].
#[derive(Encode, Decode)]
#[rustfmt::skip]
struct Row {
    #[n(0)] key: Id,
    #[n(1)] excerpt: Record,
    /// Whether every earlier tag was old.
    #[n(2)] is_floor_old: bool,
    /// As in an [`crate::wire::Accept`].
    #[n(3)] swapped: Vec<(u64, Record)>,
}

/// The key of a row that has a swap's old value. The node can do without such a row.
pub(crate) fn key_of_saved_swap(row: &[u8]) -> Option<Id> {
    minicbor::decode(row).ok().filter(|row: &Row| !row.swapped.is_empty()).map(|row| row.key)
}

impl Row {
    fn of(now: Time, key: Id, chain: &Chain, Range { start, end }: Range<usize>) -> Row {
        let before = start.checked_sub(1).map(|last| chain.links[last].note.tick);
        let floors = before.map_or((chain.floor, chain.birth_floor), |tick| (tick, tick));
        let notes = chain.links.range(start..end).map(|link| link.note.clone()).collect();
        let excerpt = excerpt_of(chain.links[end - 1].salt, floors, notes);
        Row { key, excerpt, is_floor_old: chain.has_only_old_tags(start, now), swapped: Vec::new() }
    }
}

/// What is kept in memory of a row.
struct Entry {
    row: Id,
    /// Those of its last note.
    salt: u64,
    tick: Tick,
    saved_at: Time,
    has_notes: bool,
}

#[derive(Default)]
pub(super) struct Saved {
    /// The oldest first.
    keys: FxHashMap<Id, VecDeque<Entry>>,
    /// The rows that have swaps, the oldest first, and until when a resend may ask for each.
    swaps: VecDeque<(Id, Time)>,
    count: usize,
    last_row: Id,
}

impl Saved {
    fn has_room(&self, cx: &Context, disk: &Disk) -> bool {
        !disk.room.is_short && self.count < 2 * cx.config.trails.dropped_max
    }

    fn remove(&mut self, disk: &mut Disk, key: Id) {
        for entry in self.keys.remove(&key).into_iter().flatten() {
            disk.remove_notes(entry.row);
            self.count -= 1;
        }
    }

    fn add(&mut self, cx: &Context, disk: &mut Disk, row: &Row) {
        disk.put_notes(self.last_row.next(), row);
        self.list(cx, self.last_row.next(), row);
    }

    fn list(&mut self, cx: &Context, row: Id, Row { key, excerpt, swapped, .. }: &Row) {
        self.last_row = row;
        if !swapped.is_empty() {
            return self.swaps.push_back((row, cx.now + cx.config.deadline));
        }
        let trail = excerpt.trail.as_deref();
        let (salt, tick, notes) =
            trail.map(|it| (it.salt, it.last_tick(), it.note_count())).unwrap_or_default();
        self.keys.entry(*key).or_default().push_back(Entry {
            row,
            salt,
            tick,
            saved_at: cx.now,
            has_notes: notes > 0,
        });
        self.count += 1;
    }

    /// Of the rows that have grown old, the last stays with no notes, to say so until the stored past does.
    pub fn tidy(&mut self, now: Time, disk: &mut Disk) {
        self.keys.retain(|&key, entries| {
            let past = || Some(disk.slots.holding(key)?.1.ticks?.past.recent);
            let is_idle = entries.back().is_some_and(|last| {
                now - last.saved_at >= 2 * LIFE && past().is_none_or(|past| last.tick <= past)
            });
            let old = entries.partition_point(|entry| now - entry.saved_at >= LIFE);
            for entry in entries.drain(..old.saturating_sub((!is_idle).into())) {
                disk.remove_notes(entry.row);
                self.count -= 1;
            }
            if let Some(entry) = entries.front_mut().filter(|entry| old > 0 && entry.has_notes) {
                let excerpt = excerpt_of(entry.salt, (entry.tick, entry.tick), Vec::new());
                disk.put_notes(entry.row, &Row { key, excerpt, is_floor_old: true, swapped: Vec::new() });
                entry.has_notes = false;
            }
            !entries.is_empty()
        });
        while let Some((row, _)) = self.swaps.pop_front_if(|(_, until)| *until <= now) {
            disk.remove_notes(row);
        }
        self.keys.shrink_to(2 * self.keys.len());
    }
}

impl DroppedNotes {
    pub fn load(cx: &mut Context, disk: &mut Disk) -> DroppedNotes {
        let mut memory = DroppedNotes::default();
        for (id, row) in disk.load_notes::<Row>() {
            memory.saved.list(cx, id, &row);
            let is_only_copy = disk.slots.holding(row.key).is_some_and(|(_, held)| held.roster.size() == 1);
            let taker = match disk.has_sums && !is_only_copy && kept("saved-notes-need-a-second") {
                true => memory.hearsay.get_or_insert_default(),
                false => &mut memory,
            };
            taker.take_excerpt(cx, row.key, (&row.excerpt, row.is_floor_old), row.swapped);
        }
        memory
    }

    /// Call it with each state that is stored, once it has been observed.
    pub fn save(&mut self, cx: &Context, disk: &mut Disk, key: Id, record: &Record) {
        let tuning = &cx.config.trails;
        if !record.has_full_trail(tuning.notes_max) || !self.saved.has_room(cx, disk) {
            return;
        }
        let Some((chain, end)) = self.chain_to(key, record).filter(|(_, end)| *end > 0) else { return };
        let last = self.saved.keys.get(&key).and_then(VecDeque::back);
        let start = match last.and_then(|last| chain.len_at(last.salt)) {
            Some(saved) if saved + tuning.notes_max > end => return,
            Some(saved) => saved,
            None if chain.class() == 0 => end.saturating_sub(tuning.notes_max),
            None => end.saturating_sub(SEARCH_MAX),
        };
        let row = Row::of(cx.now, key, chain, start..end);
        if row.is_floor_old {
            self.saved.remove(disk, key);
        }
        self.saved.add(cx, disk, &row);
    }

    /// Once a gap before that salt has been closed. The key's rows still have it.
    pub(super) fn save_anew(&mut self, cx: &Context, disk: &mut Disk, key: Id, salt: u64) {
        let found = self.chain_at(key, salt).filter(|(_, end)| *end > 0 && self.saved.has_room(cx, disk));
        let Some((chain, end)) = found else { return };
        let first = if chain.class() == 0 { end.saturating_sub(cx.config.trails.notes_max) } else { 0 };
        let row = |start| Row::of(cx.now, key, chain, start..end.min(start + SEARCH_MAX));
        let rows = Vec::from_iter((first..end).step_by(SEARCH_MAX).map(row));
        self.saved.remove(disk, key);
        rows.iter().for_each(|row| self.saved.add(cx, disk, row));
    }

    /// For an orderer. Its disk may have a swap that no member was sent, and it may be asked for the answer after a restart.
    pub fn save_swaps(
        &mut self,
        cx: &Context,
        disk: &mut Disk,
        (key, record): (Id, &Record),
        swapped: Vec<(u64, Record)>,
    ) {
        if !disk.room.is_short && self.saved.swaps.len() < cx.config.trails.dropped_max {
            let excerpt =
                Record { trail: record.trail.clone(), ..Record::grave(Default::default(), record.version) };
            self.saved.add(cx, disk, &Row { key, excerpt, is_floor_old: false, swapped });
        }
    }

    pub fn tidy_disk(&mut self, now: Time, disk: &mut Disk) {
        self.saved.tidy(now, disk);
    }
}
