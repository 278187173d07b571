//! Under `sudo`, a command must leave nothing in a node's folder that the node's own account can't open.

use std::fs;
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, lchown};
use std::path::Path;

use rustix::process::{Gid, Uid, geteuid};
use rustix::thread::{set_thread_groups, set_thread_res_gid, set_thread_res_uid};

/// Files that whoever last ran a node, or a fleet of them, has written.
const WITNESSES: [&str; 2] = ["state.json", "nodes.json"];

/// Has root go on as the account that uses `folder`. Only the calling thread changes, so no other may exist yet.
pub fn adopt_owner_of(folder: &Path) {
    let mut candidates = WITNESSES.iter().map(|name| folder.join(name)).chain([folder.into()]);
    let Some(owned) = candidates.find_map(|path| fs::metadata(path).ok()) else { return };
    let (user, group) = (Uid::from_raw(owned.uid()), Gid::from_raw(owned.gid()));
    if !geteuid().is_root() || user.is_root() {
        return;
    }
    let adopted = set_thread_groups(&[])
        .and_then(|()| set_thread_res_gid(group, group, group))
        .and_then(|()| set_thread_res_uid(user, user, user));
    let (folder, user) = (folder.display(), owned.uid());
    let _ = match adopted {
        Ok(()) => writeln!(io::stderr(), "Going on as user {user}, who owns {folder}."),
        Err(error) => {
            writeln!(io::stderr(), "Can't become user {user} ({error}), who may lose the use of {folder}.")
        }
    };
}

/// For a command that stays root, as it may have to write elsewhere too. A `path` outside `folder` stays as it is.
pub fn give_to_owner_of(folder: &Path, path: &Path) {
    if let (Ok(folder), Ok(path), Ok(owned)) = (folder.canonicalize(), path.canonicalize(), folder.metadata())
        && path.starts_with(folder)
    {
        // Only root can, and only root needs to.
        let _ = lchown(path, Some(owned.uid()), Some(owned.gid()));
    }
}
