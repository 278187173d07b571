//! The invitations that a key's folder has written, by which `revoke` tells an unused ID from a mistyped one.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{MetadataExt, lchown};
use std::path::Path;

use ringkeep_net::InvitationId;

/// It holds an empty file for each.
const FOLDER: &str = "invitations";

pub fn note(data: &Path, id: InvitationId) -> io::Result<()> {
    let folder = data.join(FOLDER);
    if !folder.exists() {
        fs::create_dir(&folder)?;
        // Under `sudo` it would be root's.
        let _ = lchown(&folder, Some(fs::metadata(data)?.uid()), None);
    }
    File::create_new(folder.join(id.to_string())).map(drop)
}

pub fn includes(data: &Path, id: InvitationId) -> bool {
    data.join(FOLDER).join(id.to_string()).exists()
}
