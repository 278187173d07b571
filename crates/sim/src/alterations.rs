//! Disks and memory that change records after they were written, and the check that no change spreads.

use bytes::Bytes;
use minicbor::{Decode, Decoder, Encode};
use ringkeep_core::rules::{Holding, Slot};
use ringkeep_core::wire::{Lie, Outcome, ToEntry, ToOrderer};
use ringkeep_core::{
    Boot, Id, Message, Note, Packet, Record, RecordKind, Row, Stamp, Summary, Table, Tick, Trail, codec,
};

use crate::audit::covers;
use crate::disk::holding_in;
use crate::violation::demand;
use crate::world::trace;
use crate::{Checked, Fate, Machine, Plight, Rows, World};

/// What is changed in each record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Alteration {
    Value,
    Key,
    Kind,
    /// A record becomes a grave, and a grave a record.
    Grave,
    Version,
    Writer,
    /// What its latest writes were told. No digest in the index covers that.
    Notes,
    /// The value, version and trail of a later write that nobody made.
    History,
}

/// Which hashes are made to fit. The store's own checksums always are.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cover {
    None,
    Sums,
    SumsAndIndex,
}

impl Cover {
    pub const ALL: [Cover; 3] = [Cover::None, Cover::Sums, Cover::SumsAndIndex];
}

impl Alteration {
    /// But for [`Alteration::History`], which only fresh fellows can tell from a write.
    pub const ALL: [Alteration; 7] = {
        use Alteration::*;
        [Value, Key, Kind, Grave, Version, Writer, Notes]
    };

    /// Lengths stay, since digests have always had those.
    fn apply(self, record: &mut Record) {
        let spoilt = |bytes: &Bytes| bytes.iter().map(|byte| byte.wrapping_add(1)).collect();
        match (self, record.kind) {
            (Alteration::Value, RecordKind::Plain | RecordKind::Set) => record.value = spoilt(&record.value),
            (Alteration::History, _) => {
                let mut trail = record.trail.as_deref().cloned().unwrap_or_else(Trail::default);
                (trail.salt, trail.tick) = (trail.salt ^ 1, Tick(trail.tick.0 + 20_000_000));
                record.trail = Some(codec::Shared::new(trail));
                [Alteration::Value, Alteration::Version].into_iter().for_each(|it| it.apply(record));
            }
            (Alteration::Key, _) => record.key = spoilt(&record.key),
            (Alteration::Kind, RecordKind::Plain) => record.kind = RecordKind::Set,
            (Alteration::Grave, RecordKind::Plain | RecordKind::Set) => {
                (record.kind, record.value) = (RecordKind::Grave, Bytes::new())
            }
            (Alteration::Value | Alteration::Kind | Alteration::Grave, _) => record.kind = RecordKind::Plain,
            (Alteration::Version, _) => record.version.boot = Boot(record.version.boot.0.wrapping_add(1)),
            (Alteration::Notes, _) => {
                let Some(trail) = record.trail.as_deref().cloned() else { return };
                let spoilt = |note: Note| Note { existed: !note.existed, tag: None, ..note };
                *record = record.clone().with_trail(trail, record.notes().map(spoilt).collect());
            }
            (Alteration::Writer, _) => {
                let mut trail = record.trail.as_deref().cloned().unwrap_or_else(Trail::default);
                trail.writer = Some("mallory".into());
                record.trail = record.trail.as_ref().map(|_| codec::Shared::new(trail));
            }
        }
    }
}

/// A row with one item of it changed. A record is in an array.
fn edited<T: for<'a> Decode<'a, ()> + Encode<()>>(
    table: Table,
    row: &[u8],
    edit: impl FnOnce(&mut T),
) -> Option<Bytes> {
    let mut decoder = Decoder::new(row);
    if table == Table::Records {
        decoder.array().ok()?;
    }
    let (start, mut item) = (decoder.position(), decoder.decode().ok()?);
    edit(&mut item);
    Some([&row[..start], &codec::encode(&item), &row[decoder.position()..]].concat().into())
}

fn record_in(table: Table, row: &[u8]) -> Option<Record> {
    let mut decoder = Decoder::new(row);
    if table == Table::Records {
        decoder.array().ok()?;
    }
    decoder.decode().ok()
}

impl Machine {
    /// A run that starts on one, or finds it in its cache, can't tell it from an edit.
    pub(crate) fn has_forged_copy(&self, table: Table) -> bool {
        let record = |id| record_in(table, &self.disk.synced(Row { table, id })?);
        let is_forged = |id| record(id).is_some_and(|it| self.forged_copies.contains(&it.exact_name()));
        !self.forged_copies.is_empty() && self.disk.ids(table).into_iter().any(is_forged)
    }

    pub fn record(&self, id: Id) -> Option<Record> {
        record_in(Table::Records, &self.disk.synced(Row { table: Table::Records, id })?)
    }
}

impl World {
    /// Changes some of a machine's records, under its node if that runs. Returns how many.
    pub fn alter_disk(&mut self, m: usize, ids: &[Id], alteration: Alteration, cover: Cover) -> usize {
        trace!(self, "{:?} DISK ALTERED: {alteration:?} of {ids:?}, {cover:?}", self.machines[m].id());
        let (mut count, mut changes) = (0, Rows::new());
        for (row, value) in self.machines[m].disk.copy() {
            let changed = match row.table {
                Table::Records if ids.contains(&row.id) => {
                    edited(row.table, &value, |record: &mut Record| {
                        let (before, sum) = (record.exact_name(), record.sum.take());
                        alteration.apply(record);
                        if record.exact_name() != before {
                            self.forged.insert(record.exact_name());
                            count += 1;
                        }
                        record.sum = if cover == Cover::None { sum } else { sum.map(|_| record.sum()) };
                    })
                }
                // A node takes such a row for an earlier release's, and works it out again.
                Table::Buckets if cover == Cover::SumsAndIndex => {
                    edited(row.table, &value, |summary: &mut Summary| summary.sum = 0)
                }
                _ => None,
            };
            changes.extend(changed.map(|value| (row, value)));
        }
        self.machines[m].disk.apply(&changes.into_iter().map(|(row, value)| (row, Some(value))).collect());
        self.machines[m].was_altered = true;
        self.disks_replaced += 1;
        count
    }

    /// Changes a record's value with every hash, and takes the difference from the next bucket's digest, or else from the
    /// one before. So the digest of any span with both stays as it was.
    pub fn alter_and_make_up(&mut self, m: usize, id: Id) {
        let name = |world: &World| world.machines[m].record(id).map_or(0, |it| it.full_name().bits());
        let before = name(self);
        self.alter_disk(m, &[id], Alteration::Value, Cover::Sums);
        let (change, disk) = (name(self).wrapping_sub(before), &self.machines[m].disk);
        let firsts = disk.ids(Table::Buckets);
        let own = firsts.partition_point(|first| *first <= id) - 1;
        let other = if own + 1 < firsts.len() { own + 1 } else { own - 1 };
        let refitted = |(nth, change): (usize, u128)| {
            let row = Row { table: Table::Buckets, id: firsts[nth] };
            let refit = |summary: &mut Summary| summary.sum = summary.sum.wrapping_add(change);
            (row, disk.synced(row).and_then(|value| edited(row.table, &value, refit)))
        };
        let changes = [(own, change), (other, change.wrapping_neg())].map(refitted);
        self.machines[m].disk.apply(&changes.into_iter().collect());
    }

    /// Changes the dropped notes that a machine has saved, and the old records of its swaps. Returns how many rows.
    pub fn alter_saved_notes(&mut self, m: usize) -> usize {
        type Saved = (Id, Record, bool, Vec<(u64, Record)>);
        let spoil = |(_, excerpt, _, swapped): &mut Saved| {
            Alteration::Notes.apply(excerpt);
            for (_, old) in swapped {
                Alteration::Value.apply(old);
                old.sum = None;
            }
        };
        let rows = self.machines[m].disk.copy().into_iter().filter(|(row, _)| row.table == Table::Notes);
        let changes = Vec::from_iter(rows.map(|(row, value)| (row, edited(row.table, &value, spoil))));
        self.machines[m].disk.apply(&changes.iter().cloned().collect());
        changes.len()
    }

    /// Moves the stamp of each of a machine's records to a later epoch.
    pub fn raise_stamps(&mut self, m: usize) {
        self.edit_stamps(m, |stamp| stamp.ballot.epoch += 100);
    }

    pub fn edit_stamps(&mut self, m: usize, edit: impl Fn(&mut Stamp)) {
        let raised = |(row, value): (Row, Bytes)| {
            let mut decoder = Decoder::new(&value);
            decoder.array().and_then(|_| decoder.skip()).ok().filter(|()| row.table == Table::Records)?;
            let (start, mut stamp): (_, Stamp) = (decoder.position(), decoder.decode().ok()?);
            edit(&mut stamp);
            Some((
                row,
                Some([&value[..start], &codec::encode(&stamp), &value[decoder.position()..]].concat().into()),
            ))
        };
        let changes = self.machines[m].disk.copy().into_iter().filter_map(raised).collect();
        self.machines[m].disk.apply(&changes);
        self.machines[m].was_altered = true;
    }

    /// Changes each range that a machine holds.
    pub fn alter_holdings(&mut self, m: usize, edit: impl Fn(Holding) -> Slot) {
        let edited = |(row, value): (Row, Bytes)| {
            let (span, holding) = holding_in(&row, &value)?;
            Some((row, Some(codec::encode(&(span.last, edit(holding))).into())))
        };
        let changes = self.machines[m].disk.copy().into_iter().filter_map(edited).collect();
        self.machines[m].disk.apply(&changes);
        (self.machines[m].was_altered, self.machines[m].has_edited_slots) = (true, true);
    }

    /// Rewrites a row of [`Table::Meta`]. One that is missing is empty.
    pub fn alter_meta(&mut self, m: usize, id: u8, edit: impl FnOnce(&[u8]) -> Vec<u8>) {
        let (row, disk) = (Row { table: Table::Meta, id: Id(id.into()) }, &self.machines[m].disk);
        let new = edit(&disk.synced(row).unwrap_or_default());
        self.machines[m].disk.apply(&[(row, Some(new.into()))].into_iter().collect());
    }

    /// Changes every record that a running node has cached. Returns how many.
    pub fn alter_memory(&mut self, m: usize, alteration: Alteration) -> usize {
        trace!(self, "{:?} MEMORY ALTERED: {alteration:?}", self.machines[m].id());
        let (machine, mut count) = (&mut self.machines[m], 0);
        machine.was_altered = true;
        if let Some(process) = &mut machine.process {
            process.node.alter_memory(|record| {
                alteration.apply(record);
                count += 1;
            });
        }
        count
    }

    /// Changes a packet that leaves a machine whose program lies, and notes one that may take a lie from its cache.
    pub(crate) fn tell_lies(&mut self, m: usize, to: Id, packet: &mut Packet) {
        self.pass_odd_program(m, to, packet);
        let machine = &mut self.machines[m];
        let pulls = packet.messages.iter().any(crate::is!(Transfer(Pull(_))));
        machine.may_be_named |= pulls && machine.has_forged_copy(Table::Cache);
        let Some(lie) = machine.lie else { return };
        // An orderer is believed, so the pages and notes of one are left alone.
        let (is_page, is_fetched) =
            (crate::is!(Entry(Outcome { .. })), crate::is!(Orderer(Reply { reply: Fetched { .. }, .. })));
        let is_excerpt = crate::is!(Orderer(Recalled { .. }));
        let status = packet
            .messages
            .iter()
            .any(|it| is_page(it) || is_excerpt(it))
            .then(|| machine.status())
            .flatten();
        let orders =
            |id| status.iter().flat_map(|it| &it.ranges).find(|it| covers(it, id)).map(|it| it.ordering);
        let is_believed = |message: &Message| match message {
            Message::Entry(ToEntry::Outcome { outcome: Outcome::Page(page), .. }) => {
                page.records.first().and_then(|record| orders(Id::of_key(&record.key))) != Some(false)
            }
            Message::Orderer(ToOrderer::Recalled { id, .. }) => orders(*id) == Some(true),
            _ => is_page(message),
        };
        let true_copies = Lie::copies_in(packet);
        let told = lie.tell(packet, |it| is_believed(it) || machine.fetches_truly && is_fetched(it));
        machine.lies_told += told;
        if told > 0 {
            self.totals.plights.note(Plight::Lied);
        }
        let forged =
            Vec::from_iter(Lie::copies_in(packet).into_iter().filter(|it| !true_copies.contains(it)));
        for newcomer in self.machines.iter_mut().filter(|it| it.id() == to && !forged.is_empty()) {
            newcomer.forged_copies.extend(forged.iter().map(Record::exact_name));
        }
    }

    /// The records on a machine's disk that are not as they were written, and could yet count.
    pub fn forgeries(&self, m: usize) -> Vec<Id> {
        if self.forged.is_empty() {
            return Vec::new();
        }
        let is_forged = |(row, value): &(Row, Bytes)| {
            row.table == Table::Records
                && record_in(row.table, value).is_none_or(|it| self.forged.contains(&it.exact_name()))
        };
        self.machines[m].disk.copy().into_iter().filter(is_forged).map(|(row, _)| row.id).collect()
    }

    /// A node stops when it finds a change, which may be days later. At its start it looks at once.
    pub(crate) fn crash_altered(&mut self) {
        for m in self.select(|it| it.was_altered && it.is_running()) {
            if !self.forgeries(m).is_empty() {
                self.crash(m);
            }
        }
    }

    /// No other node has, or has had to replace, an altered record.
    pub fn check_alterations(&self) -> Checked {
        let is_sound = |it: &&Machine| it.fate == Fate::Present && !it.was_altered;
        for (m, machine) in self.machines.iter().enumerate().filter(|(_, it)| is_sound(it)) {
            let (id, held, replaced) = (machine.id(), self.forgeries(m), machine.disk.ids(Table::Altered));
            demand!(held.is_empty(), "an altered record has spread", "{id:?} has {held:?}");
            demand!(
                replaced.is_empty() || machine.may_be_named,
                "a sound node is named for altered records",
                "{id:?}"
            );
        }
        Ok(())
    }
}
