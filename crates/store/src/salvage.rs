//! Reads every row that a damaged store still has. It needs no manifest and no index.

use std::collections::BTreeMap;

use crate::files::{File, Folder, Name, Patience, reading};
use crate::journal::PAGE;
use crate::key::Key;
use crate::manifest::{self, Manifest};
use crate::row::{HEADER_LEN, Header};
use crate::voids::Void;
use crate::{Error, Result};

const READ_LEN: usize = 256 * PAGE;

/// Visits the rows and removals, a key's older ones first. Where its newest is lost, an older one is the last.
/// Rows of a batch that was never synced may be among them.
///
/// Returns how many reads failed, each of a page or of a whole file. Those may work another time.
pub fn salvage(folder: &dyn Folder, mut visit: impl FnMut(Key, Option<&[u8]>) -> Result<()>) -> Result<u64> {
    let mut salvage = Salvage { folder, failed_reads: 0 };
    let names = salvage.unless_lost(folder.list().map_err(reading("the damaged store")))?.unwrap_or_default();
    let voids: Vec<_> = names.iter().filter_map(|name| Void::parse(name)).collect();
    let floor_at = |age| voids.iter().filter(|void| age < void.age).map(|void| void.below).max();
    let files = names.iter().filter_map(|name| Name::parse(name));
    let mut floors: BTreeMap<_, _> =
        files.map(|name| (name, floor_at(name.age).unwrap_or(Key::MIN))).collect();
    if let Some(manifest) = salvage.manifest()? {
        leave_out_void_rows(&mut floors, manifest);
    }
    for (name, floor) in floors {
        salvage.file(name, &mut |key, value| if key < floor { Ok(()) } else { visit(key, value) })?;
    }
    Ok(salvage.failed_reads)
}

/// A merge drops removals, and the rows that they hid live on under a floor, or in a file that is no longer listed.
fn leave_out_void_rows(floors: &mut BTreeMap<Name, Key>, Manifest { runs, journals, .. }: Manifest) {
    let tables = runs.iter().flat_map(|(floor, tables)| tables.iter().map(|table| (table.name, *floor)));
    let listed: BTreeMap<_, _> = tables.chain(journals.iter().map(|name| (*name, Key::MIN))).collect();
    // A manifest that lists a missing file may be of another time than the files.
    if listed.keys().all(|name| floors.contains_key(name)) {
        floors.retain(|name, _| journals.first().is_none_or(|oldest| name.age >= oldest.age));
        floors.extend(listed);
    }
}

struct Salvage<'a> {
    folder: &'a dyn Folder,
    failed_reads: u64,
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

    fn file(&mut self, name: Name, visit: &mut impl FnMut(Key, Option<&[u8]>) -> Result<()>) -> Result<()> {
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
            } else if let Some(row) = header.and_then(|header| header.row(rest)) {
                if row.header.key.kind() != Key::OWN_KIND {
                    visit(row.header.key, row.value())?;
                }
                offset += row.header.row_len() as u64;
            } else {
                offset += 1;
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
