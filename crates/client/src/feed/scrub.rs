//! Takes some keys' values out of an archive, whether or not `follow` is writing to it.
//!
//! A line keeps its length and all but its value, so the cursor and the indexes stay right. Each file is replaced whole,
//! so a crash tears no line.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, ErrorKind, Read, Seek};
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
use ringkeep_json::{Blob, Change};

use super::Line;
use super::archive::{LINE_LEN_MAX, Turn};
use crate::backup::dependents::{files_in, is_named};
use crate::checkpoint::{behind_links, folder_of, sync_name};

/// The extension of a draft. It was the whole name in release 0.5.0.
const DRAFT: &str = "erasing";
const BEFORE_KEY: &[u8] = br#"{"key":"#;
const AFTER_KEY: &[u8] = br#","version":"#;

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
    let written = keys.iter().map(serde_json::to_vec).collect::<Result<HashSet<_>, _>>()?;
    let (mut count, mut segment, mut damage) = (0, 0, None::<(PathBuf, u64)>);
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
        let found = scrub_file(&path, &written, |offset| turn.counts(number, offset))
            .with_context(|| format!("can't erase from {}", path.display()))?;
        (count, segment) = (count + found.values, number + 1);
        damage = damage.or(found.damaged_at.map(|offset| (path, offset)));
    }
    match damage {
        Some((path, offset)) => bail!(
            "{} is damaged at byte {offset}, and that line may have a value of any key. The others are erased. \
             Mend that line or fill it with spaces, and run the command again",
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
    damaged_at: Option<u64>,
}

impl Found {
    /// `line` comes without its end.
    fn note(&mut self, line: &[u8], offset: u64, keys: &HashSet<Vec<u8>>, is_counted: bool) {
        let rest = line.strip_prefix(BEFORE_KEY);
        // Within a key, a quote is escaped.
        let key = rest.and_then(|rest| rest.get(..memchr::memmem::find(rest, AFTER_KEY)?));
        let is_wanted = key.is_some_and(|key| keys.contains(key));
        // Release 0.5.0 left the key of a damaged line.
        let is_blanked = || {
            line.trim_ascii().is_empty()
                || rest.is_some_and(|rest| serde_json::from_slice::<Blob>(rest).is_ok())
        };
        let mut new = Vec::new();
        match Line::parse(line) {
            Ok(Line::Change(change)) if is_wanted && change.value.is_some() => {
                Line::Change(Change { value: None, ..change }).write(&mut new);
                new.pop();
            }
            Ok(_) => return,
            Err(_) if is_blanked() => return,
            // A kill or a power cut has torn it, perhaps so that it has no key, or the end of another's line.
            Err(_) if is_wanted || !is_counted => {}
            Err(_) => return self.damaged_at = self.damaged_at.or(Some(offset)),
        }
        self.values += u64::from(is_wanted);
        self.changes.push((offset, line.len() as u64, new));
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

fn scrub_file(path: &Path, keys: &HashSet<Vec<u8>>, is_counted: impl Fn(u64) -> bool) -> io::Result<Found> {
    let path = &behind_links(path)?;
    let (mut old, draft_path) = (open_locked(path)?, path.with_added_extension(DRAFT));
    remove_draft(&draft_path)?;
    let (mut reader, mut line, mut offset) = (BufReader::new(&old), Vec::new(), 0);
    let mut found = Found::default();
    while reader.by_ref().take(LINE_LEN_MAX).read_until(b'\n', &mut line)? > 0 {
        found.note(line.strip_suffix(b"\n").unwrap_or(&line), offset, keys, is_counted(offset));
        offset += line.len() as u64;
        line.clear();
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
