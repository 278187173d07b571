//! The invitations that a key's folder has written, by which `revoke` tells an unused ID from a mistyped one.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use ringkeep_net::InvitationId;

use crate::account;

/// It holds an empty file for each.
const FOLDER: &str = "invitations";

pub fn note(data: &Path, id: InvitationId) -> io::Result<()> {
    let folder = data.join(FOLDER);
    let file = folder.join(id.to_string());
    fs::create_dir_all(&folder)?;
    File::create_new(&file)?;
    [folder, file].iter().for_each(|path| account::give_to_owner_of(data, path));
    Ok(())
}

pub fn includes(data: &Path, id: InvitationId) -> bool {
    data.join(FOLDER).join(id.to_string()).exists()
}
