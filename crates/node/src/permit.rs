//! The permit to found an archive, which is good once.
//!
//! A founder that is restored from its first day has the same bytes as on that day, and may hear the same. So founding
//! takes something that no backup holds: an empty file in the machine's memory.

use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use ringkeep_net::Identity;
use rustix::fs::{FsWord, statfs};

const SHARED_MEMORY: &str = "/dev/shm";
const TMPFS_MAGIC: FsWord = 0x0102_1994;
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";

/// While one process holds it, no other can, as one that runs on a copy of the folder.
pub(crate) struct Permit {
    path: PathBuf,
    _lock: File,
}

/// Small systems and some containers lack the usual folder. Every account must pick the same, or there could be two permits.
fn memory() -> &'static str {
    if Path::new(SHARED_MEMORY).is_dir() {
        return SHARED_MEMORY;
    }
    let is_in_memory = |folder: &&str| statfs(*folder).is_ok_and(|it| it.f_type == TMPFS_MAGIC);
    ["/tmp", "/dev"].into_iter().find(is_in_memory).unwrap_or(SHARED_MEMORY)
}

/// It has the kernel's boot in it, in case `SHARED_MEMORY` is on a disk after all.
fn path_for(founder: &Identity) -> io::Result<PathBuf> {
    let name = hex::encode(founder.secret_name(&fs::read(BOOT_ID)?));
    let (folder, file) = name.split_at(name.len() / 2);
    Ok(Path::new(memory()).join(format!("ringkeep-{folder}")).join(file))
}

impl Permit {
    /// The node may run under another account. So any may use the file, but only those that have its key can name it.
    pub fn grant(founder: &Identity) -> io::Result<()> {
        let path = path_for(founder)?;
        let folder = path.parent().expect("the path has a folder");
        match fs::create_dir(folder) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
            made => made.and_then(|()| fs::set_permissions(folder, Permissions::from_mode(0o733)))?,
        }
        match File::create_new(&path) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(()),
            made => made?.set_permissions(Permissions::from_mode(0o666)),
        }
    }

    pub fn take(founder: &Identity) -> Option<Permit> {
        let path = path_for(founder).ok()?;
        // One that can't be written to could not be used up.
        let file = File::options().write(true).open(&path).ok()?;
        file.try_lock().ok()?;
        let is_unused = file.metadata().ok()?.nlink() > 0;
        is_unused.then_some(Permit { path, _lock: file })
    }

    pub fn use_up(&self) -> io::Result<()> {
        match fs::remove_file(&self.path) {
            Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
            // Only its owner can, and an empty one does no harm.
            _ => drop(self.path.parent().map(fs::remove_dir)),
        }
        Ok(())
    }
}

#[test]
fn a_permit_serves_one_holder_once() {
    let data = tempfile::tempdir().unwrap();
    let founder =
        |name| Identity::found(&data.path().join(name), &ringkeep_net::Authority::found(3)).unwrap();
    let (ours, other) = (founder("ours"), founder("other"));
    Permit::grant(&ours).and_then(|()| Permit::grant(&ours)).unwrap();
    assert!(Permit::take(&other).is_none());
    drop(Permit::take(&ours).unwrap());
    let permit = Permit::take(&ours).unwrap();
    assert!(Permit::take(&ours).is_none());
    permit.use_up().unwrap();
    drop(permit);
    assert!(Permit::take(&ours).is_none());
}
