//! Reads every row that a damaged store still has. It needs no manifest and no index.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use crate::doubts::{Doubts, Expected, listed_files};
use crate::files::{File, Folder, Name, Patience, reading};
use crate::journal::PAGE;
use crate::key::Key;
use crate::losses::Line;
use crate::manifest::{self, Manifest};
use crate::row::{HEADER_LEN, Header, Row};
use crate::voids::Void;
use crate::witness::Witness;
use crate::{Error, Result, wipe};

const READ_LEN: usize = 256 * PAGE;

pub struct Salvaged {
    /// Each of a page or of a whole file. They may work another time.
    pub failed_reads: u64,
    /// Those that came out as they were after one batch, the same for all. The absent ones were absent.
    pub unharmed: Keys,
    /// Those whose last change is known to have been found. Any other may have been put or removed since.
    pub current: Keys,
}

#[derive(Default)]
pub struct Keys(Vec<Range<Key>>);

impl Keys {
    pub fn contains(&self, key: Key) -> bool {
        self.0.get(self.0.partition_point(|keys| keys.end <= key)).is_some_and(|keys| keys.start <= key)
    }

    pub fn of_kind(&self, kind: u8) -> impl Iterator<Item = RangeInclusive<u128>> {
        let (first, end) = (Key::new(kind, 0), Key::new(kind + 1, 0));
        let of_kind = self.0.iter().map(move |keys| keys.start.max(first)..keys.end.min(end));
        of_kind.filter(|keys| !keys.is_empty()).map(|keys| keys.start.id()..=keys.end.id().wrapping_sub(1))
    }
}

/// Visits the rows and removals, a key's older ones first. Where its newest is lost, an older one is the last.
/// Rows of a batch that was never synced may be among them.
pub fn salvage(
    folder: &dyn Folder,
    mut visit: impl FnMut(Key, Option<&[u8]>) -> Result<()>,
) -> Result<Salvaged> {
    // If that fails, the pages that it would have mended are lost like any others.
    let _ = wipe::resume(folder);
    let mut salvage = Salvage { folder, failed_reads: 0, doubts: Doubts(None), losses: Doubts(None) };
    let names = salvage.unless_lost(folder.list().map_err(reading("the damaged store")))?.unwrap_or_default();
    let voids: Vec<_> = names.iter().filter_map(|name| Void::parse(name)).collect();
    let floor_at = |age| voids.iter().filter(|void| age < void.age).map(|void| void.below).max();
    let files = names.iter().filter_map(|name| Name::parse(name));
    let mut floors: BTreeMap<_, _> =
        files.map(|name| (name, floor_at(name.age).unwrap_or(Key::MIN))).collect();
    let manifest = salvage.manifest()?;
    let mut line = Line::after(manifest.as_ref().map_or(0, |it| it.facts.flushed));
    let listed = manifest.and_then(|manifest| take_listed(&mut floors, folder, &manifest));
    [salvage.doubts, salvage.losses] = [(); 2].map(|()| Doubts(listed.is_some().then(Default::default)));
    let unlisted = floors.into_iter().map(|(name, floor)| (name, Expected { floor, ..Expected::default() }));
    let mut files = Vec::from_iter(listed.into_iter().flatten().chain(unlisted));
    // Only the manifest knows the order of two runs of one age.
    files.sort_by_key(|(name, _)| (name.age, name.role));
    for (name, expected) in files {
        salvage.file(name, expected, &mut line, &mut visit)?;
    }
    let next = Witness::check(folder, line.last_batch, false)
        .and_then(|()| Witness::copy_of(folder, line.last_batch.saturating_add(1), false));
    salvage.losses.0.take_if(|_| !matches!(next, Ok(None)));
    let [unharmed, current] = [salvage.doubts, salvage.losses].map(|it| Keys(it.spared()));
    Ok(Salvaged { failed_reads: salvage.failed_reads, unharmed, current })
}

/// Visits each header that can be found in a file, with its offset, and its row if that is whole.
pub(crate) fn visit_rows(
    folder: &dyn Folder,
    name: Name,
    mut visit: impl FnMut(u64, Header, Option<Row>) -> Result<()>,
) -> Result<()> {
    let mut salvage = Salvage { folder, failed_reads: 0, doubts: Doubts(None), losses: Doubts(None) };
    salvage.rows(name, |_, offset, header, row| visit(offset, header, row))
}

/// Leaves in `floors` only the files that came after the manifest. `None` if it may be of another time than the files.
///
/// A merge drops removals, and the rows that they hid live on under a floor, or in a file that is no longer listed.
fn take_listed(
    floors: &mut BTreeMap<Name, Key>,
    folder: &dyn Folder,
    manifest: &Manifest,
) -> Option<Vec<(Name, Expected)>> {
    let files = listed_files(folder, manifest);
    let listed = BTreeMap::from_iter(files.iter().map(|(name, expected)| (*name, expected.floor)));
    let knows_all = floors.iter().all(|(name, floor)| listed.get(name) >= Some(floor));
    (knows_all || listed.keys().all(|name| floors.contains_key(name))).then(|| {
        let oldest = manifest.journals.first().map_or(0, |name| name.age);
        floors.retain(|name, _| name.age >= oldest && !listed.contains_key(name));
        files
    })
}

struct Salvage<'a> {
    folder: &'a dyn Folder,
    failed_reads: u64,
    doubts: Doubts,
    /// The keys whose last row may be lost.
    losses: Doubts,
}

impl Salvage<'_> {
    /// A fault of the machine, such as a lack of memory, is no reason to give rows up.
    fn unless_lost<T>(&mut self, result: Result<T>) -> Result<Option<T>> {
        self.failed_reads += u64::from(matches!(result, Err(Error::Unreadable(_))));
        match result {
            Err(Error::Damaged(_) | Error::Unreadable(_)) => Ok(None),
            result => result.map(Some),
        }
    }

    fn open(&mut self, name: &str) -> Result<Option<(Box<dyn File>, u64)>> {
        let opened = self.folder.open(name).and_then(|file| file.size().map(|size| (file, size)));
        self.unless_lost(opened.map_err(reading(name)))
    }

    fn manifest(&mut self) -> Result<Option<Manifest>> {
        let Some((file, size)) = self.open(manifest::NAME)? else { return Ok(None) };
        let mut bytes = Vec::new();
        self.read_what_is_left(&*file, 0, size.min(manifest::LEN_MAX) as usize, &mut bytes)?;
        Ok(Manifest::either_copy(&bytes))
    }

    fn file(
        &mut self,
        name: Name,
        Expected { floor, sound_len, keys, is_listed }: Expected,
        line: &mut Line,
        visit: &mut impl FnMut(Key, Option<&[u8]>) -> Result<()>,
    ) -> Result<()> {
        // The keys that a table may still have, and where the last row ended.
        let (is_table, mut ahead, mut end) = (keys.is_some(), keys.unwrap_or_default(), 0);
        self.rows(name, |Salvage { doubts, losses, .. }, offset, header, row| {
            let key = header.key;
            // Among noise a header can turn up by chance, so one with a bad value counts only where one was due.
            if row.is_none() && offset != end {
                return Ok(());
            } else if is_listed && !is_table {
                line.note(losses, offset, header);
            }
            if key.kind() == Key::OWN_KIND {
                return Ok(());
            }
            if is_table && offset != end {
                doubts.raise(ahead.start..key);
                losses.raise(ahead.start..key);
            }
            (ahead.start, end) = (ahead.start.max(key.next()), offset + header.row_len() as u64);
            if key < floor {
                return Ok(());
            }
            doubts.note_row(key, row.is_some() && offset < sound_len);
            losses.note_row(key, row.is_some() && is_listed);
            row.map_or(Ok(()), |row| visit(key, row.value()))
        })?;
        if is_table && end != sound_len {
            self.doubts.raise(ahead.clone());
            self.losses.raise(ahead);
        } else if is_listed && !is_table {
            line.end_journal(&mut self.losses);
        }
        Ok(())
    }

    /// Visits each header of a file, with its offset, and its row if that is whole.
    fn rows(
        &mut self,
        name: Name,
        mut visit: impl FnMut(&mut Self, u64, Header, Option<Row>) -> Result<()>,
    ) -> Result<()> {
        let Some((file, size)) = self.open(&name.to_string())? else { return Ok(()) };
        // `bytes` are from `start`, and `offset` is where a row may begin.
        let (mut bytes, mut start, mut offset) = (Vec::new(), 0, 0);
        while offset + HEADER_LEN as u64 <= size {
            let rest = &bytes[(offset - start) as usize..];
            let header = Header::decode(rest, name.salt, offset);
            let end = start + bytes.len() as u64;
            if rest.len() < header.map_or(HEADER_LEN, Header::row_len) && end < size {
                bytes.drain(..(offset - start) as usize);
                start = offset;
                self.read_what_is_left(&*file, end, READ_LEN.min((size - end) as usize), &mut bytes)?;
            } else {
                let row = header.and_then(|header| header.row(rest));
                header.map_or(Ok(()), |header| visit(self, offset, header, row))?;
                offset += row.map_or(1, |row| row.header.row_len() as u64);
            }
        }
        Ok(())
    }

    /// Adds `len` bytes from `offset` to `bytes`, with zeros for the pages that can't be read.
    fn read_what_is_left(
        &mut self,
        file: &dyn File,
        offset: u64,
        len: usize,
        bytes: &mut Vec<u8>,
    ) -> Result<()> {
        let kept = bytes.len();
        bytes.resize(kept + len, 0);
        if file.read(offset, &mut bytes[kept..], Patience::Full).is_err() {
            for (page, offset) in bytes[kept..].chunks_mut(PAGE).zip((offset..).step_by(PAGE)) {
                let read = file.read(offset, page, Patience::Full).map_err(reading("the damaged store"));
                if self.unless_lost(read)?.is_none() {
                    page.fill(0);
                }
            }
        }
        Ok(())
    }
}
