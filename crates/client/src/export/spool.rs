//! Bytes that wait for their turn, in nameless files or else in memory.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, PoisonError, Weak};

use anyhow::{Context, ensure};
use xxhash_rust::xxh3::xxh3_128;

const MEMORY_MAX: u64 = 64 << 20;
const DISK_MAX: u64 = 32 << 30;
/// It takes one part in so many of a disk's free space.
const DISK_PARTS: u64 = 4;
/// What a piece costs beside its bytes.
const PIECE_LEN: u64 = 256;

#[derive(Default)]
pub struct Spool {
    folder: Option<PathBuf>,
    /// Its users keep to this, give or take a piece each.
    pub capacity: u64,
    len: AtomicU64,
}

/// For pieces that are taken at about the same time. They share a file.
pub struct Shelf {
    spool: Arc<Spool>,
    /// With its length.
    tail: Mutex<(Weak<File>, u64)>,
}

pub struct Piece {
    spool: Arc<Spool>,
    len: u64,
    place: Place,
}

enum Place {
    Memory(Vec<u8>),
    File { file: Arc<File>, offset: u64, hash: u128 },
}

impl Spool {
    pub fn in_memory() -> Spool {
        Spool { capacity: MEMORY_MAX, ..Spool::default() }
    }

    /// `/tmp` is often memory.
    pub fn temporary() -> Spool {
        Spool::within(std::env::var_os("TMPDIR").unwrap_or("/var/tmp".into()).into())
    }

    /// It does without a folder that is full or can't be written.
    pub fn within(folder: PathBuf) -> Spool {
        let disk = tempfile::tempfile_in(&folder).ok().and_then(|file| rustix::fs::fstatvfs(file).ok());
        let room = disk.map_or(0, |it| it.f_bavail.saturating_mul(it.f_frsize) / DISK_PARTS).min(DISK_MAX);
        let least = Spool::in_memory();
        if room > least.capacity { Spool { folder: Some(folder), capacity: room, ..least } } else { least }
    }

    pub fn len(&self) -> u64 {
        self.len.load(Relaxed)
    }

    pub fn shelf(self: &Arc<Spool>) -> Arc<Shelf> {
        Arc::new(Shelf { spool: Arc::clone(self), tail: Mutex::default() })
    }
}

impl Shelf {
    pub fn has_room(&self) -> bool {
        self.spool.len() < self.spool.capacity
    }

    pub fn put(&self, mut bytes: Vec<u8>) -> anyhow::Result<Piece> {
        let len = bytes.len() as u64;
        let place = match self.spool.folder.as_ref().filter(|_| len > 0) {
            Some(folder) => self
                .write(folder, &bytes)
                .with_context(|| format!("can't write a temporary file in {}", folder.display()))?,
            None => {
                bytes.shrink_to_fit();
                Place::Memory(bytes)
            }
        };
        self.spool.len.fetch_add(len + PIECE_LEN, Relaxed);
        Ok(Piece { spool: Arc::clone(&self.spool), len, place })
    }

    fn write(&self, folder: &Path, bytes: &[u8]) -> std::io::Result<Place> {
        let mut tail = self.tail.lock().unwrap_or_else(PoisonError::into_inner);
        let (file, offset) = match tail.0.upgrade() {
            Some(file) => (file, tail.1),
            None => (Arc::new(tempfile::tempfile_in(folder)?), 0),
        };
        *tail = (Arc::downgrade(&file), offset + bytes.len() as u64);
        drop(tail);
        file.write_all_at(bytes, offset)?;
        Ok(Place::File { file, offset, hash: xxh3_128(bytes) })
    }
}

impl Piece {
    pub fn take(mut self) -> anyhow::Result<Vec<u8>> {
        let (file, offset, hash) = match &mut self.place {
            Place::Memory(bytes) => return Ok(std::mem::take(bytes)),
            Place::File { file, offset, hash } => (file, *offset, *hash),
        };
        let mut bytes = vec![0; self.len as usize];
        file.read_exact_at(&mut bytes, offset)?;
        ensure!(
            xxh3_128(&bytes) == hash,
            "a temporary file in {} did not read back as it was written; check the disk",
            self.spool.folder.clone().unwrap_or_default().display()
        );
        // Otherwise the room comes back with the file's last piece.
        #[cfg(target_os = "linux")]
        {
            use rustix::fs::{FallocateFlags, fallocate};
            let _ = fallocate(file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, offset, self.len);
        }
        Ok(bytes)
    }
}

impl Drop for Piece {
    fn drop(&mut self) {
        self.spool.len.fetch_sub(self.len + PIECE_LEN, Relaxed);
    }
}

#[test]
fn pieces_are_checked_and_give_their_room_back() {
    let folder = tempfile::tempdir().unwrap();
    let spool = Arc::new(Spool { folder: Some(folder.path().into()), ..Spool::in_memory() });
    let [first, sound, harmed] = [5000, 9, 9].map(|len| spool.shelf().put(vec![1; len]).unwrap());
    let Place::File { file, offset, .. } = &harmed.place else { panic!("it is in memory") };
    file.write_all_at(&[2], *offset).unwrap();
    assert!(harmed.take().unwrap_err().to_string().contains("did not read back"));
    assert_eq!(sound.take().unwrap(), [1; 9]);
    drop(first);
    assert_eq!(spool.len(), 0);
}
