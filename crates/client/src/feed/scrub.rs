//! Takes some keys' values out of an archive, whether or not `follow` is writing to it.
//!
//! A line keeps its length and all but its value, so the cursor and the indexes stay right. Each file is replaced whole,
//! so a crash tears no line.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{self, BufReader, ErrorKind, Read, Seek};
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::Path;

use anyhow::{Context, bail};
use ringkeep_json::{Blob, Change};

use super::archive::Turn;
use super::sums::{self, Sum};
use super::{BEFORE_KEY, Line};
use crate::backup::dependents::{files_in, is_named};
use crate::checkpoint::{behind_links, folder_of, sync_name};

/// The extension of a draft. It was the whole name in release 0.5.0.
const DRAFT: &str = "erasing";
const AFTER_KEY: &[u8] = br#","version":"#;

type Keys = HashSet<bytes::Bytes>;

/// Fails unless the folder can be scrubbed.
pub fn check(folder: &Path) -> anyhow::Result<()> {
    let mut folders = HashSet::from([folder.to_owned()]);
    for file in Turn::take(folder)?.files()? {
        let file = file.canonicalize().with_context(|| format!("can't open {}", file.display()))?;
        folders.insert(folder_of(&file).to_owned());
    }
    folders.iter().try_for_each(|it| {
        tempfile::tempfile_in(it).map(drop).with_context(|| format!("can't write to {}", it.display()))
    })
}

fn remove_draft(draft: &Path) -> io::Result<()> {
    fs::remove_file(draft)
        .or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

/// Returns how many values it took out.
pub fn scrub(folder: &Path, keys: &[Blob]) -> anyhow::Result<u64> {
    let wanted = Keys::from_iter(keys.iter().map(|key| key.0.clone()));
    let (mut count, mut segment, mut damage) = (0, 0, None);
    let turn = Turn::take(folder)?;
    turn.announce_scrub()?;
    // One that a kill has left may outlast its file.
    for draft in
        files_in(folder)?.iter().filter(|it| it.extension().or(it.file_name()) == Some(DRAFT.as_ref()))
    {
        remove_draft(draft).with_context(|| format!("can't remove {}", draft.display()))?;
    }
    drop(turn);
    // One file a turn, so that `follow` is not held up for long.
    loop {
        let turn = Turn::take(folder)?;
        let Some((number, path)) = turn.next_file_with(segment, keys)? else { break };
        let found = scrub_file(&path, &wanted, |offset| turn.counts(number, offset))
            .with_context(|| format!("can't erase from {}", path.display()))?;
        (count, segment) = (count + found.values, number + 1);
        damage = damage.or(found.damaged.map(|line| (path, line)));
    }
    match damage {
        Some((path, (offset, len))) => bail!(
            "{} is damaged at byte {offset}, and that line may have a value of any key. The others are erased. \
             Mend its {len} bytes or fill them with spaces, and run the command again",
            path.display()
        ),
        None => Ok(count),
    }
}

#[derive(Default)]
struct Found {
    /// The offset and length of each line that is to change, and what it is to have before its padding.
    changes: Vec<(u64, u64, Vec<u8>)>,
    values: u64,
    /// The offset and length of the first damaged line that stays.
    damaged: Option<(u64, u64)>,
}

impl Found {
    /// `bytes` come without their line end.
    fn note_sound(&mut self, line: Line, bytes: &[u8], offset: u64, keys: &Keys) {
        let Line::Change(change) = line else { return };
        if change.value.is_none() || !keys.contains(&change.key.0) {
            return;
        }
        let (line, mut new) = (Line::Change(Change { value: None, ..change }), Vec::new());
        // A line that had no sum may have no room for one.
        match sums::check(bytes) {
            Sum::Absent => line.write(&mut new),
            _ => sums::write(&line, &mut new),
        }
        new.pop();
        self.values += 1;
        self.changes.push((offset, bytes.len() as u64, new));
    }

    fn note_damaged(&mut self, bytes: &[u8], offset: u64, keys: &Keys, is_counted: bool) {
        let (rest, len) = (bytes.strip_prefix(BEFORE_KEY), bytes.len() as u64);
        let parse = |key| serde_json::from_slice::<Blob>(key).ok();
        // Release 0.5.0 left the key of a damaged line.
        if bytes.trim_ascii().is_empty() || rest.and_then(parse).is_some() {
            return;
        }
        // Within a key, a quote is escaped.
        let key = rest.and_then(|rest| parse(&rest[..memchr::memmem::find(rest, AFTER_KEY)?]));
        let is_wanted = key.is_some_and(|key| keys.contains(&key.0));
        // Past the cursor a kill or a power cut has torn it, perhaps so that it has no key, or the end of another's line.
        if is_wanted || !is_counted {
            self.values += u64::from(is_wanted);
            self.changes.push((offset, len, Vec::new()));
        } else {
            self.damaged = self.damaged.or(Some((offset, len)));
        }
    }
}

/// Copies of an archive may link to one file, so the folder's lock is not enough.
fn open_locked(path: &Path) -> io::Result<File> {
    loop {
        let file = File::open(path)?;
        file.lock()?;
        if is_named(&file, path) {
            return Ok(file);
        }
    }
}

fn scrub_file(path: &Path, keys: &Keys, is_counted: impl Fn(u64) -> bool) -> io::Result<Found> {
    let path = &behind_links(path)?;
    let (mut old, draft_path) = (open_locked(path)?, path.with_added_extension(DRAFT));
    remove_draft(&draft_path)?;
    let (mut reader, mut bytes, mut offset) = (BufReader::new(old.try_clone()?), Vec::new(), 0);
    let mut found = Found::default();
    loop {
        let line = Line::read(&mut reader, &mut bytes)?;
        let unended = bytes.strip_suffix(b"\n").unwrap_or(&bytes);
        match line {
            _ if bytes.is_empty() => break,
            Some(line) => found.note_sound(line, unended, offset, keys),
            None => found.note_damaged(unended, offset, keys, is_counted(offset)),
        }
        offset += bytes.len() as u64;
    }
    if found.changes.is_empty() {
        return Ok(found);
    }
    let mut write = || {
        let (mut draft, was) = (File::create_new(&draft_path)?, old.metadata()?);
        draft.set_permissions(was.permissions())?;
        fchown(&draft, Some(was.uid()), Some(was.gid()))?;
        old.rewind()?;
        for (offset, len, start) in &found.changes {
            let before = offset - old.stream_position()?;
            io::copy(&mut Read::by_ref(&mut old).take(before), &mut draft)?;
            io::copy(&mut start.chain(io::repeat(b' ')).take(*len), &mut draft)?;
            old.seek_relative(*len as i64)?;
        }
        io::copy(&mut old, &mut draft)?;
        // `revert` dates lines by it.
        draft.set_modified(was.modified()?)?;
        draft.sync_all()?;
        fs::rename(&draft_path, path)
    };
    write().inspect_err(|_| drop(fs::remove_file(&draft_path)))?;
    sync_name(path).map(|()| found)
}
