//! Reads a store of disk format 1, which is one fjall keyspace, so that its rows can be copied to a new one.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;

use fjall::{Database, Keyspace, KeyspaceCreateOptions, LsmError};
use ringkeep_core::Table;
use ringkeep_store::{Error, Key};
use xxhash_rust::xxh3::xxh3_128;

use super::Result;
use super::filling::Filling;

/// The kinds from this one on are format 1's own.
const FILLER: u8 = 0xfe;
/// Each batch added a numbered link and removed the one before, so a lost batch leaves two.
const LINK: u8 = 0xff;
/// The first jump over an unreadable stretch of IDs. Each further failure doubles it.
const JUMP_MIN: u128 = 1 << 104;
const ROW_OVERHEAD: u64 = 32;
/// A table ends with six bytes of marks, and then the checksum, offset and length of its list of contents.
const TRAILER_LEN: usize = 38;
const CONTENTS_LEN_MAX: u64 = 1 << 20;

pub fn is_at(store: &Path) -> io::Result<bool> {
    store.join("keyspaces").try_exists()
}

pub struct OldStore {
    rows: Keyspace,
    _db: Database,
}

impl OldStore {
    fn open(path: &Path) -> Result<OldStore> {
        verify_keyspaces(path)?;
        let builder = Database::builder(path).cache_size(1 << 20).worker_threads(1);
        let db = builder.max_cached_files(Some(64)).open().map_err(classify)?;
        Ok(OldStore { rows: db.keyspace("rows", KeyspaceCreateOptions::default).map_err(classify)?, _db: db })
    }

    /// About what the rows will take in the present format.
    pub fn rows_len(path: &Path) -> Result<u64> {
        let old = OldStore::open(path)?;
        old.rows.iter().map(|row| Ok(ROW_OVERHEAD + u64::from(row.size().map_err(classify)?))).sum()
    }

    /// Copies every row, or fails.
    pub fn copy(path: &Path, to: &mut Filling) -> Result<()> {
        let old = OldStore::open(path)?;
        old.verify_batches(path)?;
        for row in old.rows.range(..[FILLER]) {
            let (key, value) = row.into_inner().map_err(classify)?;
            to.add(parse(&key)?, Some(&value))?;
        }
        Ok(())
    }

    /// Visits the rows that salvage keeps, as far as they can still be read.
    pub fn salvage(path: &Path, visit: &mut impl FnMut(Key, Option<&[u8]>) -> Result<()>) -> Result<()> {
        let Some(old) = OldStore::open(path).ok().or_else(|| OldStore::open_without_journals(path)) else {
            return Ok(());
        };
        Table::SALVAGED.into_iter().try_for_each(|(table, _)| old.salvage_kind(table as u8, visit))
    }

    fn open_without_journals(path: &Path) -> Option<OldStore> {
        for file in fs::read_dir(path).ok()?.flatten().map(|file| file.path()) {
            if file.extension().is_some_and(|extension| extension == "jnl") {
                fs::rename(&file, file.with_extension("unreadable")).ok()?;
            }
        }
        OldStore::open(path).ok()
    }

    fn salvage_kind(&self, kind: u8, visit: &mut impl FnMut(Key, Option<&[u8]>) -> Result<()>) -> Result<()> {
        let bytes = |id: u128| [&[kind][..], &id.to_be_bytes()].concat();
        let (mut next, mut jump) = (Some(0), JUMP_MIN);
        'stretches: while let Some(mut reached) = next {
            for row in self.rows.range(bytes(reached)..=bytes(u128::MAX)) {
                let Some((key, value)) =
                    row.into_inner().ok().and_then(|(key, value)| Some((parse(&key).ok()?, value)))
                else {
                    (next, jump) = (reached.checked_add(jump), jump.saturating_mul(2));
                    continue 'stretches;
                };
                visit(key, Some(&value))?;
                (reached, jump) = (key.id(), JUMP_MIN);
            }
            break;
        }
        Ok(())
    }

    /// fjall takes a damaged journal entry for a torn tail, and drops all that follows.
    fn verify_batches(&self, path: &Path) -> Result<()> {
        let links = self.rows.prefix([LINK]).take(2).map(|link| link.key().map_err(classify));
        let length = match &links.collect::<Result<Vec<_>>>()?[..] {
            [] => 0,
            [only] => only.last_chunk().map_or(0, |number| u64::from_be_bytes(*number)),
            _ => return Err(Error::Damaged("a batch is missing from the middle of the journal".into())),
        };
        let witness = match fs::read(path.join("witness")) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            read => read?,
        };
        // The last batch's number and its complement. Anything else was torn by a power cut, and says nothing.
        if let ([number, complement], []) = witness.as_chunks()
            && let witnessed = u64::from_be_bytes(*number)
            && witnessed == !u64::from_be_bytes(*complement)
            && witnessed > length
        {
            return Err(Error::Damaged(format!("the journal ends at batch {length} of {witnessed}")));
        }
        Ok(())
    }
}

fn parse(key: &[u8]) -> Result<Key> {
    let key = key
        .split_first()
        .and_then(|(kind, id)| Some(Key::new(*kind, u128::from_be_bytes(id.try_into().ok()?))));
    key.ok_or_else(|| Error::Damaged("a row's key is cut".into()))
}

/// fjall records a checksum of each keyspace's list of tables, but never checks it.
fn verify_keyspaces(store: &Path) -> Result<()> {
    let read = |folder: &Path| {
        let mut current = File::open(folder.join("current"))?;
        let (mut version, mut checksum) = ([0; 8], [0; 16]);
        current.read_exact(&mut version)?;
        current.read_exact(&mut checksum)?;
        let manifest = fs::read(folder.join(format!("v{}", u64::from_le_bytes(version))))?;
        Ok(xxh3_128(&manifest) == u128::from_le_bytes(checksum))
    };
    for keyspace in fs::read_dir(store.join("keyspaces")).map_err(classify_io)? {
        let keyspace = keyspace?.path();
        if !read(&keyspace).map_err(classify_io)? {
            return Err(Error::Damaged("a manifest fails its checksum".into()));
        }
        for table in fs::read_dir(keyspace.join("tables")).map_err(classify_io)? {
            if has_wrong_contents(&table?.path()).map_err(classify_io)? {
                return Err(Error::Damaged("a table's list of contents fails its checksum".into()));
            }
        }
    }
    Ok(())
}

/// fjall allocates by a count in a table's list of contents before it checks that list, and so may abort.
/// A table with no trailer is one that it refuses by itself, or has never finished.
fn has_wrong_contents(table: &Path) -> io::Result<bool> {
    let (file, mut trailer) = (File::open(table)?, [0; TRAILER_LEN]);
    let Some(end) = file.metadata()?.len().checked_sub(TRAILER_LEN as u64) else { return Ok(false) };
    file.read_exact_at(&mut trailer, end)?;
    if !trailer.starts_with(b"SFA!") {
        return Ok(false);
    }
    let start = u64::from_le_bytes(*trailer[22..].first_chunk().expect("the trailer has an offset"));
    let mut contents = vec![0; end.saturating_sub(start).min(CONTENTS_LEN_MAX) as usize];
    file.read_exact_at(&mut contents, start.min(end))?;
    Ok(xxh3_128(&contents).to_le_bytes() != trailer[6..22])
}

fn classify(error: fjall::Error) -> Error {
    match error {
        fjall::Error::Io(error) | fjall::Error::Storage(LsmError::Io(error)) => classify_io(error),
        fjall::Error::Poisoned | fjall::Error::Locked => Error::Failed(error.to_string()),
        other => Error::Damaged(format!("{other:?}")),
    }
}

fn classify_io(error: io::Error) -> Error {
    match error.kind() {
        // An empty table file makes fjall seek to before its start.
        ErrorKind::UnexpectedEof | ErrorKind::InvalidData | ErrorKind::InvalidInput | ErrorKind::NotFound => {
            Error::Damaged(error.to_string())
        }
        _ if error.raw_os_error() == Some(rustix::io::Errno::IO.raw_os_error()) => {
            Error::Unreadable(error.to_string())
        }
        _ => Error::Failed(error.to_string()),
    }
}
