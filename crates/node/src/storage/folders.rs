//! The folders of stores, within a data folder.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::Path;

pub(super) const STORE: &str = "store";

/// A failed look is no answer.
pub(super) fn is_folder(path: &Path) -> io::Result<bool> {
    Ok(path.try_exists()? && path.metadata()?.is_dir())
}

pub(super) fn remove_if_present(path: &Path) -> io::Result<()> {
    match if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) } {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

pub(super) fn rename(data: &Path, from: &str, to: &str) -> io::Result<()> {
    fs::rename(data.join(from), data.join(to))?;
    File::open(data)?.sync_all()
}
