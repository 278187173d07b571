//! A path that names one folder for good, whatever is later mounted or moved onto the path that it was opened by.

use std::fs::{self, File};
use std::io;
use std::ops::Deref;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

#[derive(Clone)]
pub struct Pinned {
    pub folder: Arc<File>,
    path: PathBuf,
    /// The path that the user knows it by.
    pub given: PathBuf,
}

impl Pinned {
    pub fn open(given: &Path) -> io::Result<Pinned> {
        let folder = Arc::new(File::open(given)?);
        let path = PathBuf::from(format!("/proc/self/fd/{}", folder.as_raw_fd()));
        fs::metadata(&path).map_err(|error| io::Error::other(format!("/proc must be mounted: {error}")))?;
        Ok(Pinned { folder, path, given: given.into() })
    }

    /// Whether the given path leads elsewhere now.
    pub fn is_displaced(&self) -> bool {
        let inode = |metadata: fs::Metadata| (metadata.dev(), metadata.ino());
        fs::metadata(&self.given).map(inode).ok() != self.folder.metadata().map(inode).ok()
    }
}

impl Deref for Pinned {
    type Target = Path;

    fn deref(&self) -> &Path {
        &self.path
    }
}
