//! Writes over values where they lie, and leaves their headers and every other byte as they are.
//!
//! A power cut may tear a page that is being written, and other rows with it. So the new pages first go to a file of
//! their own, from which an opening or a salvage writes them again.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Range;

use crate::files::{Folder, Name, NamedFile, Patience, reading};
use crate::journal::PAGE;
use crate::key::Key;
use crate::row::Row;
use crate::{Error, Result};

const NAME: &str = "wipes";
const DRAFT: &str = "wipes.new";
/// Not zero, which is what damage mostly leaves.
pub const FILLER: u8 = 0xE5;
/// Damage could turn a shorter value into filler. No record is so short.
pub const VALUE_LEN_MIN: usize = 8;
/// A patch should be applied once it has this much.
const PATCH_LEN: u64 = 1 << 20;

pub fn is_wiped(value: &[u8]) -> bool {
    value.len() >= VALUE_LEN_MIN && value.iter().all(|byte| *byte == FILLER)
}

/// Pages as they are to be, by file and offset.
#[derive(Default)]
pub struct Patch(BTreeMap<(Name, u64), Vec<u8>>);

impl Patch {
    /// What applying it writes.
    pub fn cost(&self) -> u64 {
        2 * (self.0.len() * PAGE) as u64
    }

    pub fn is_full(&self) -> bool {
        self.cost() >= 2 * PATCH_LEN
    }

    pub fn wipe(&mut self, file: &NamedFile, value: Range<u64>) -> Result<()> {
        for offset in (value.start - value.start % PAGE as u64..value.end).step_by(PAGE) {
            let page = match self.0.entry((file.name, offset)) {
                Entry::Occupied(page) => page.into_mut(),
                Entry::Vacant(place) => {
                    // A torn page may be unreadable, and then can't be written in part. So a file's last is filled up.
                    let (mut page, len) = (vec![0; PAGE], PAGE.min((file.size()? - offset) as usize));
                    file.read(offset, &mut page[..len], Patience::Full)?;
                    place.insert(page)
                }
            };
            let end = PAGE.min((value.end - offset) as usize);
            page[value.start.saturating_sub(offset) as usize..end].fill(FILLER);
        }
        Ok(())
    }

    /// A store that `is_cramped` keeps the blocks of the copies, which another program would take.
    pub fn apply(self, folder: &dyn Folder, is_cramped: bool) -> Result<()> {
        if self.0.is_empty() {
            return Ok(());
        }
        let draft = if is_cramped { folder.reuse(DRAFT, 2 * PATCH_LEN) } else { folder.create(DRAFT) }?;
        draft.append(&self.encode()?)?;
        draft.sync()?;
        folder.rename(DRAFT, NAME)?;
        self.write_pages(folder)?;
        if !is_cramped {
            return Ok(folder.remove(NAME)?);
        }
        // An opening must not find it blank under that name.
        folder.rename(NAME, DRAFT)?;
        folder.sync()?;
        let is_blank = draft.blank().is_ok();
        drop(draft);
        Ok(if is_blank { folder.recycle(DRAFT) } else { folder.remove(DRAFT) }?)
    }

    fn write_pages(&self, folder: &dyn Folder) -> Result<()> {
        // Their copies' name must be on the disk before any page is put at risk.
        folder.sync()?;
        for pages in Vec::from_iter(&self.0).chunk_by(|a, b| a.0.0 == b.0.0) {
            let file = NamedFile::open(folder, pages[0].0.0)?.file;
            pages.iter().try_for_each(|((_, offset), page)| file.write(*offset, page))?;
            file.sync()?;
        }
        Ok(())
    }

    /// One row: a line of JSON that lists the pages, and then their bytes.
    fn encode(&self) -> Result<Vec<u8>> {
        let list = Vec::from_iter(self.0.keys());
        let (mut value, mut bytes) = (serde_json::to_vec(&list).map_err(std::io::Error::from)?, Vec::new());
        value.push(b'\n');
        self.0.values().for_each(|page| value.extend_from_slice(page));
        Row::new(Key::new(Key::OWN_KIND, 0), Some(&value)).encode(&mut bytes, 0, 0);
        Ok(bytes)
    }

    fn decode(bytes: &[u8]) -> Option<Patch> {
        let mut parts = Row::decode(bytes, 0, 0)?.bytes.splitn(2, |byte| *byte == b'\n');
        let list: Vec<(Name, u64)> = serde_json::from_slice(parts.next()?).ok()?;
        Some(Patch(list.into_iter().zip(parts.next()?.chunks(PAGE).map(<[u8]>::to_vec)).collect()))
    }
}

/// Finishes a patch that was cut short, and leaves a folder that has none as it is.
pub fn resume(folder: &dyn Folder) -> Result<()> {
    let names = folder.list().map_err(reading("the store"))?;
    let has = |name: &str| names.iter().any(|it| it == name);
    if has(DRAFT) {
        folder.remove(DRAFT)?;
    }
    if !has(NAME) {
        return Ok(());
    }
    let file = folder.open(NAME).map_err(reading(NAME))?;
    let mut bytes = vec![0; file.size().map_err(reading(NAME))? as usize];
    file.read(0, &mut bytes, Patience::Full).map_err(reading(NAME))?;
    let mut patch =
        Patch::decode(&bytes).ok_or_else(|| Error::Damaged(format!("{NAME} fails its checksum")))?;
    patch.0.retain(|(name, _), _| has(&name.to_string()));
    patch.write_pages(folder)?;
    Ok(folder.remove(NAME)?)
}
