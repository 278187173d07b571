//! Wipes chosen rows of a damaged store, and leaves the others for whoever may need them.

use std::ops::{Range, RangeInclusive};

use crate::files::{File, Folder, Name, NamedFile, Patience, Role, reading};
use crate::journal::PAGE;
use crate::key::Key;
use crate::row::HEADER_LEN;
use crate::salvage::visit_rows;
use crate::wipe::{self, Patch};
use crate::witness::Witness;
use crate::{Error, Result};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Remains {
    pub wiped_rows: u32,
    /// Whether bytes are left that may be of a chosen row, and are too damaged to say.
    pub is_in_doubt: bool,
}

/// Which rows are to go.
pub trait Choice {
    /// Those that it may choose from.
    fn keys(&self) -> &[RangeInclusive<Key>];
    /// `None` if that takes the value, and the value is damaged.
    fn chooses(&self, key: Key, value: Option<&[u8]>) -> Option<bool>;
}

impl Remains {
    /// Returns whether to wipe a row, whose value is `is_sound` or not.
    pub(crate) fn judge(&mut self, choice: &impl Choice, key: Key, value: &[u8], is_sound: bool) -> bool {
        if value.is_empty() || wipe::is_wiped(value) {
            return false;
        }
        let verdict = choice.chooses(key, is_sound.then_some(value));
        self.is_in_doubt |= verdict.is_none();
        self.wiped_rows += u32::from(verdict == Some(true));
        verdict == Some(true)
    }
}

pub fn wipe_remains(folder: &dyn Folder, choice: &impl Choice) -> Result<Remains> {
    wipe::resume(folder)?;
    let mut remains = Remains::default();
    for name in folder.list().map_err(reading("the damaged store"))?.iter().filter_map(|it| Name::parse(it)) {
        match wipe_file(folder, name, choice, &mut remains) {
            Err(Error::Damaged(_) | Error::Unreadable(_)) => remains.is_in_doubt = true,
            outcome => outcome?,
        }
    }
    match Witness::wipe_copies(folder, choice, &mut remains) {
        Err(Error::Unreadable(_)) => remains.is_in_doubt = true,
        // It is missing.
        Err(Error::Damaged(_)) => {}
        outcome => outcome?,
    }
    Ok(remains)
}

fn wipe_file(folder: &dyn Folder, name: Name, choice: &impl Choice, remains: &mut Remains) -> Result<()> {
    let file = NamedFile::open(folder, name)?;
    let (size, mut values, mut gaps) = (file.size()?, Vec::new(), Vec::new());
    // Where the last row ended, and the first key that a table can have after it.
    let (mut end, mut next_key) = (0, Key::MIN);
    visit_rows(folder, name, |offset, header, row| {
        // Among noise a header can turn up by chance.
        let is_chosen = || choice.chooses(header.key, None) == Some(true);
        if row.is_none() && offset != end && !is_chosen() {
            return Ok(());
        }
        let value = offset + HEADER_LEN as u64..size.min(offset + header.row_len() as u64);
        gaps.extend((end < offset).then_some((end..offset, next_key..=header.key)));
        (end, next_key) = (value.end, header.key.next());
        let bytes = if row.is_some() { Vec::new() } else { read_what_is_left(&*file.file, value.clone()) };
        if remains.judge(choice, header.key, row.map_or(&bytes, |row| row.bytes), row.is_some()) {
            values.push(value);
        }
        Ok(())
    })?;
    gaps.push((end..size, next_key..=Key::new(Key::OWN_KIND, u128::MAX)));
    let may_have_chosen = |keys: &RangeInclusive<Key>| {
        let overlaps = |it: &RangeInclusive<Key>| it.start() <= keys.end() && keys.start() <= it.end();
        name.role == Role::Journal || choice.keys().iter().any(overlaps)
    };
    remains.is_in_doubt |=
        gaps.into_iter().any(|(at, keys)| may_have_chosen(&keys) && !is_blank(&*file.file, at));

    let mut patch = Patch::default();
    for page in values.into_iter().flat_map(pages_of) {
        // A page that can't be read can't be written in part.
        remains.is_in_doubt |= patch.wipe(&file, page).is_err();
        if patch.is_full() {
            std::mem::take(&mut patch).apply(folder, false)?;
        }
    }
    patch.apply(folder, false)
}

fn pages_of(bytes: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let starts = (bytes.start - bytes.start % PAGE as u64..bytes.end).step_by(PAGE);
    starts.map(move |start| start.max(bytes.start)..bytes.end.min(start + PAGE as u64))
}

fn read_page(file: &dyn File, page: Range<u64>) -> Option<Vec<u8>> {
    let mut bytes = vec![0; (page.end - page.start) as usize];
    file.read(page.start, &mut bytes, Patience::Full).ok().map(|()| bytes)
}

fn read_what_is_left(file: &dyn File, bytes: Range<u64>) -> Vec<u8> {
    pages_of(bytes).flat_map(|page| read_page(file, page).unwrap_or_else(|| vec![0])).collect()
}

/// Zeros, or what is left of a wiped value.
fn is_blank(file: &dyn File, bytes: Range<u64>) -> bool {
    pages_of(bytes).all(|page| {
        read_page(file, page).is_some_and(|it| it.iter().all(|byte| [0, wipe::FILLER].contains(byte)))
    })
}
