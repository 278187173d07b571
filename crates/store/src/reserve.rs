//! Room that is held in a file, and given back a little at a time to writes that find the disk full.
//!
//! Free space is no promise, since any program can take it. Giving back only what the next write needs leaves such
//! a program nothing more to take.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use rustix::fs::FallocateFlags;

const STEP: u64 = 256 << 10;

/// The file's blocks are its only state, so any thread may use it. A missing file holds nothing.
#[derive(Clone, Default)]
pub struct Reserve(pub PathBuf);

pub fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

impl Reserve {
    pub fn held(&self) -> u64 {
        fs::metadata(&self.0).map_or(0, |file| file.len().min(file.blocks() * 512))
    }

    pub fn hold(&self, len: u64) -> io::Result<()> {
        let file = fs::File::options().write(true).create(true).truncate(false).open(&self.0)?;
        if len > self.held() {
            rustix::fs::fallocate(&file, FallocateFlags::empty(), 0, len)?;
        }
        file.set_len(len)
    }

    /// Repeats `attempt`, which needs about `len` bytes, while the disk is full and any room is held.
    pub fn spend<T>(&self, len: usize, mut attempt: impl FnMut() -> io::Result<T>) -> io::Result<T> {
        loop {
            match attempt() {
                Err(error) if is_full(&error) && self.held() > 0 => {
                    let kept = self.held().saturating_sub(STEP.max(len as u64));
                    fs::File::options().write(true).open(&self.0)?.set_len(kept)?;
                }
                outcome => return outcome,
            }
        }
    }
}
