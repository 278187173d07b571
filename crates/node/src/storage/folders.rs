//! The folders of stores, within a data folder.
//!
//! `store` may be a link to another disk. The link is then left alone, and all that takes the store's place, is made
//! of it or holds room for it lies beside its target. Where that can't be, the link stands for the store.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use rustix::fs::{Access, AtFlags, CWD, StatxAttributes, StatxFlags};

pub(super) const STORE: &str = "store";
/// As many as Linux follows.
const LINKS_MAX: usize = 40;

/// For a link to `/big/mine`, `store.new` is `/big/mine.new`. `None` if the store is no link.
pub(super) fn beside_target(data: &Path, name: &str) -> Option<PathBuf> {
    let next =
        |link: &PathBuf| Some(PathBuf::from_iter(link.parent()?.join(link.read_link().ok()?).components()));
    let target = std::iter::successors(Some(data.join(STORE)), next).skip(1).take(LINKS_MAX).last()?;
    Some(target.with_added_extension(name.trim_start_matches(STORE).trim_start_matches('.')))
}

fn can_be_renamed(folder: &Path) -> bool {
    let found = rustix::fs::statx(CWD, folder, AtFlags::empty(), StatxFlags::empty());
    !found.is_ok_and(|it| it.stx_attributes.contains(StatxAttributes::MOUNT_ROOT))
        && folder.parent().is_some_and(|above| rustix::fs::access(above, Access::WRITE_OK).is_ok())
}

/// Where `name` is, or is to be.
pub fn place(data: &Path, name: &str) -> PathBuf {
    let target = beside_target(data, STORE).filter(|it| can_be_renamed(it));
    target.and_then(|_| beside_target(data, name)).unwrap_or_else(|| data.join(name))
}

/// The folder that has the stores.
pub(super) fn home(data: &Path) -> PathBuf {
    place(data, STORE).parent().unwrap_or(data).into()
}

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
    fs::rename(place(data, from), place(data, to))?;
    File::open(home(data))?.sync_all()
}
