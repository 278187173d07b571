//! Reads every row that a damaged store still has. It needs no manifest and no index.

use crate::files::{Folder, Name, NamedFile, Patience, reading};
use crate::journal::PAGE;
use crate::key::Key;
use crate::row::{HEADER_LEN, Header};
use crate::{Error, Result};

const READ_LEN: usize = 256 * PAGE;

/// Visits the rows and removals, a key's older ones first. Where its newest is lost, an older one is the last.
/// Rows of a batch that was never synced may be among them.
pub fn salvage(folder: &dyn Folder, mut visit: impl FnMut(Key, Option<&[u8]>) -> Result<()>) -> Result<()> {
    let names = unless_lost(folder.list().map_err(reading("the damaged store")))?.unwrap_or_default();
    let mut names: Vec<_> = names.iter().filter_map(|name| Name::parse(name)).collect();
    names.sort();
    for name in names {
        if let Some(file) = unless_lost(NamedFile::open(folder, name))? {
            salvage_file(&file, &mut visit)?;
        }
    }
    Ok(())
}

/// A fault of the machine, such as a lack of memory, is no reason to give rows up.
fn unless_lost<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(Error::Damaged(_) | Error::Unreadable(_)) => Ok(None),
        result => result.map(Some),
    }
}

fn salvage_file(file: &NamedFile, visit: &mut impl FnMut(Key, Option<&[u8]>) -> Result<()>) -> Result<()> {
    let size = unless_lost(file.size())?.unwrap_or_default();
    // `bytes` are from `start`, and `offset` is where a row may begin.
    let (mut bytes, mut start, mut offset) = (Vec::new(), 0, 0);
    while offset + HEADER_LEN as u64 <= size {
        let rest = &bytes[(offset - start) as usize..];
        let header = Header::decode(rest, file.name.salt, offset);
        let end = start + bytes.len() as u64;
        if rest.len() < header.map_or(HEADER_LEN, Header::row_len) && end < size {
            bytes.drain(..(offset - start) as usize);
            start = offset;
            read_what_is_left(file, end, READ_LEN.min((size - end) as usize), &mut bytes)?;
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
fn read_what_is_left(file: &NamedFile, offset: u64, len: usize, bytes: &mut Vec<u8>) -> Result<()> {
    let kept = bytes.len();
    bytes.resize(kept + len, 0);
    if unless_lost(file.read(offset, &mut bytes[kept..], Patience::Full))?.is_none() {
        for (page, offset) in bytes[kept..].chunks_mut(PAGE).zip((offset..).step_by(PAGE)) {
            if unless_lost(file.read(offset, page, Patience::Full))?.is_none() {
                page.fill(0);
            }
        }
    }
    Ok(())
}
