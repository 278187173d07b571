//! Which keys a salvage may have got wrong. Every other key is as it was after one and the same batch, present or not.
//!
//! That batch is the last of those that can be read in an unbroken line. A table is sorted, so the rows on either side
//! of its damage bound the keys that were there.

use std::collections::BTreeMap;
use std::ops::Range;

use rangemap::RangeSet;

use crate::files::{Folder, Name, NamedFile};
use crate::journal::{Journal, PAGE};
use crate::key::Key;
use crate::manifest::Manifest;

/// With more stretches than this, all is in doubt.
const STRETCHES_MAX: usize = 1 << 17;
pub const ALL: Range<Key> = Key::MIN..Key::new(Key::OWN_KIND, 0);

/// What is known of a file before it is read.
#[derive(Clone, Default)]
pub struct Expected {
    /// Its rows with lower keys are void.
    pub floor: Key,
    /// Its rows up to this offset are from that batch or before.
    pub sound_len: u64,
    /// For a listed table, the keys that it may have.
    pub keys: Option<Range<Key>>,
    pub is_listed: bool,
}

/// The manifest's files, from old rows to new.
pub fn listed_files(folder: &dyn Folder, manifest: &Manifest) -> Vec<(Name, Expected)> {
    let mut files = Vec::new();
    for (floor, tables) in &manifest.runs {
        let mut first = *floor;
        for table in tables {
            let keys = Some(std::mem::replace(&mut first, table.last.next())..table.last.next());
            files.push((
                table.name,
                Expected { floor: *floor, sound_len: table.rows_len.into(), keys, is_listed: true },
            ));
        }
    }
    let lens = unbroken_lens(folder, manifest);
    let journal = |name| Expected {
        sound_len: lens.get(name).copied().unwrap_or(0),
        is_listed: true,
        ..Expected::default()
    };
    files.extend(manifest.journals.iter().map(|name| (*name, journal(name))));
    files
}

fn unbroken_lens(folder: &dyn Folder, manifest: &Manifest) -> BTreeMap<Name, u64> {
    let (mut lens, mut last_batch, mut last_place) = (BTreeMap::new(), manifest.facts.flushed, None);
    for file in manifest.journals.iter().filter_map(|name| NamedFile::open(folder, *name).ok()) {
        let (name, size, mut offset) = (file.name, file.size().unwrap_or(0), PAGE as u64);
        let journal = Journal::new(file, 0);
        while let Ok(Some(batch)) = journal.batch_at(offset, size)
            && (last_batch..=last_batch + 1).contains(&batch.number)
        {
            // An opening commits the last batch again, and that one counts.
            lens.extend(last_place.replace((name, offset)).filter(|_| batch.number == last_batch));
            (last_batch, offset) = (batch.number, batch.end());
            lens.insert(name, offset);
        }
    }
    lens
}

/// `None` once all is in doubt.
pub struct Doubts(pub Option<RangeSet<Key>>);

impl Doubts {
    pub fn raise(&mut self, keys: Range<Key>) {
        self.change(keys, RangeSet::insert);
    }

    /// A sound row hides whatever an older file has lost of its key.
    pub fn note_row(&mut self, key: Key, is_sound: bool) {
        self.change(key..key.next(), if is_sound { RangeSet::remove } else { RangeSet::insert });
    }

    fn change(&mut self, keys: Range<Key>, change: fn(&mut RangeSet<Key>, Range<Key>)) {
        self.0.iter_mut().filter(|_| !keys.is_empty()).for_each(|doubts| change(doubts, keys.clone()));
        self.0.take_if(|doubts| doubts.len() > STRETCHES_MAX);
    }

    pub fn spared(&self) -> Vec<Range<Key>> {
        self.0.iter().flat_map(|doubts| doubts.gaps(&ALL)).collect()
    }
}
