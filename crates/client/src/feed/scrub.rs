//! Takes some keys' values out of an archive, whether or not `follow` is writing to it.
//!
//! A line keeps its length and all but its value, so the cursor and the indexes stay right. Each file is replaced whole,
//! so a crash tears no line.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, ErrorKind, Read, Seek};
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::Path;

use anyhow::Context;
use ringkeep_json::{Blob, Change};

use super::Line;
use super::archive::{LINE_LEN_MAX, Turn};

const DRAFT: &str = "erasing";
const BEFORE_KEY: &[u8] = br#"{"key":"#;
const AFTER_KEY: &[u8] = br#","version":"#;

/// Fails unless the folder can be scrubbed.
pub fn check(folder: &Path) -> anyhow::Result<()> {
    Turn::take(folder)?;
    remove_draft(folder)?;
    File::create(folder.join(DRAFT)).with_context(|| format!("can't write to {}", folder.display()))?;
    remove_draft(folder)
}

fn remove_draft(folder: &Path) -> anyhow::Result<()> {
    match fs::remove_file(folder.join(DRAFT)) {
        Err(error) if error.kind() != ErrorKind::NotFound => {
            Err(error).context(format!("can't write to {}", folder.display()))
        }
        _ => Ok(()),
    }
}

/// Returns how many values it took out.
pub fn scrub(folder: &Path, keys: &[Blob]) -> anyhow::Result<u64> {
    let written = keys.iter().map(serde_json::to_vec).collect::<Result<HashSet<_>, _>>()?;
    let (mut count, mut segment) = (0, 0);
    Turn::take(folder)?.announce_scrub()?;
    // One file a turn, so that `follow` is not held up for long.
    loop {
        let turn = Turn::take(folder)?;
        remove_draft(folder)?;
        let Some((number, path)) = turn.next_file_with(segment, keys)? else { return Ok(count) };
        count +=
            scrub_file(&path, &written).with_context(|| format!("can't erase from {}", path.display()))?;
        segment = number + 1;
    }
}

/// The line as it is to be, if it has a value of one of those keys.
fn scrubbed(line: &[u8], keys: &HashSet<Vec<u8>>) -> Option<Vec<u8>> {
    let rest = line.strip_prefix(BEFORE_KEY)?;
    // Within a key, a quote is escaped.
    let key = rest.get(..memchr::memmem::find(rest, AFTER_KEY)?).filter(|key| keys.contains(*key))?;
    let mut new = Vec::new();
    match Line::parse(line) {
        Ok(Line::Change(change)) if change.value.is_some() => {
            Line::Change(Change { value: None, ..change }).write(&mut new)
        }
        Ok(_) => return None,
        // It was cut short by a kill, or is damaged, and stays so.
        Err(_) => new = [BEFORE_KEY, key, b"\n"].concat(),
    }
    new.pop();
    new.resize(line.strip_suffix(b"\n").unwrap_or(line).len(), b' ');
    Some(new)
}

fn scrub_file(path: &Path, keys: &HashSet<Vec<u8>>) -> io::Result<u64> {
    let (mut old, draft_path) = (File::open(path)?, path.with_file_name(DRAFT));
    let (mut reader, mut line, mut offset) = (BufReader::new(old.try_clone()?), Vec::new(), 0);
    let mut changes = Vec::new();
    while reader.by_ref().take(LINE_LEN_MAX).read_until(b'\n', &mut line)? > 0 {
        // Only the padding is long.
        changes.extend(
            scrubbed(&line, keys).map(|new| (offset, new.len() as u64, new.trim_ascii_end().to_vec())),
        );
        offset += line.len() as u64;
        line.clear();
    }
    if changes.is_empty() {
        return Ok(0);
    }
    let mut write = || {
        let (mut draft, was) = (File::create(&draft_path)?, old.metadata()?);
        draft.set_permissions(was.permissions())?;
        fchown(&draft, Some(was.uid()), Some(was.gid()))?;
        old.rewind()?;
        for (offset, len, start) in &changes {
            let before = offset - old.stream_position()?;
            io::copy(&mut Read::by_ref(&mut old).take(before), &mut draft)?;
            io::copy(&mut start.chain(io::repeat(b' ')).take(*len), &mut draft)?;
            old.seek_relative(*len as i64)?;
        }
        io::copy(&mut old, &mut draft)?;
        // `revert` dates lines by it.
        draft.set_modified(was.modified()?)?;
        draft.sync_all()?;
        fs::rename(&draft_path, path)?;
        File::open(path.with_file_name("."))?.sync_all()
    };
    write().inspect_err(|_| drop(fs::remove_file(&draft_path))).map(|()| changes.len() as u64)
}
