//! Key files: JSON with a kind, a version and a checksum, private to their user and replaced in one step.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::crypto::fingerprint;

const VERSION: u32 = 1;
const LEN_MAX: u64 = 16 << 20;

#[derive(Debug, thiserror::Error)]
pub enum KeyFileError {
    #[error("can't read the {kind} {path:?}: {cause}")]
    Read { kind: &'static str, path: PathBuf, cause: io::Error },
    #[error("can't write the {kind} {path:?}: {cause}")]
    Write { kind: &'static str, path: PathBuf, cause: io::Error },
    #[error("{path:?} is damaged, or is no Ringkeep {kind} ({why}); get a fresh copy of it")]
    Damaged { kind: &'static str, path: PathBuf, why: String },
    #[error("{path:?} holds a Ringkeep {found:?} file; give the {kind} instead")]
    WrongKind { kind: &'static str, path: PathBuf, found: String },
    #[error("{path:?} has format {version}, and this program reads format {VERSION}; upgrade Ringkeep")]
    Version { path: PathBuf, version: u32 },
}

#[derive(Serialize, Deserialize)]
struct Envelope {
    ringkeep: String,
    version: u32,
    #[serde(default)]
    content: Value,
    #[serde(default)]
    checksum: String,
}

/// Taken over the parsed content, so that line endings and indents may change on the way.
fn checksum(content: &Value) -> String {
    let mut content = content.clone();
    content.sort_all_objects();
    hex::encode(fingerprint(content.to_string().as_bytes()))
}

pub fn load<T: DeserializeOwned>(kind: &'static str, path: &Path) -> Result<T, KeyFileError> {
    let damaged = |why: String| KeyFileError::Damaged { kind, path: path.into(), why };
    let mut bytes = Vec::new();
    File::open(path)
        .and_then(|file| file.take(LEN_MAX).read_to_end(&mut bytes))
        .map_err(|cause| KeyFileError::Read { kind, path: path.into(), cause })?;
    let text = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&bytes);
    let envelope: Envelope = serde_json::from_slice(text).map_err(|error| damaged(error.to_string()))?;
    if envelope.ringkeep != kind {
        return Err(KeyFileError::WrongKind { kind, path: path.into(), found: envelope.ringkeep });
    }
    if envelope.version != VERSION {
        return Err(KeyFileError::Version { path: path.into(), version: envelope.version });
    }
    if envelope.checksum != checksum(&envelope.content) {
        return Err(damaged("its checksum is wrong".into()));
    }
    serde_json::from_value(envelope.content).map_err(|error| damaged(error.to_string()))
}

pub fn save(kind: &'static str, path: &Path, content: &impl Serialize) -> Result<(), KeyFileError> {
    let write = || {
        let content = serde_json::to_value(content)?;
        let envelope =
            Envelope { ringkeep: kind.into(), version: VERSION, checksum: checksum(&content), content };
        // A key that was moved to a safer disk, and linked to, stays there.
        let path = &if path.is_symlink() && path.is_file() { path.canonicalize()? } else { path.to_owned() };
        let folder = path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."));
        // A temporary file is created with mode 0600.
        let mut draft = tempfile::NamedTempFile::new_in(folder)?;
        draft.write_all((serde_json::to_string_pretty(&envelope)? + "\n").as_bytes())?;
        draft.as_file().sync_all()?;
        if is_exposed(&draft.persist(path)?)? {
            // A node reaches its folder through /proc.
            let path = path.canonicalize()?;
            tracing::warn!(
                "other users of this machine may read the {kind} {path:?}, as its file system keeps no permissions. \
                 Keep it on another, or mount this one with umask=077"
            );
        }
        File::open(folder)?.sync_all()
    };
    write().map_err(|cause| KeyFileError::Write { kind, path: path.into(), cause })
}

pub fn warn_if_exposed(kind: &str, path: &Path) {
    if File::open(path).and_then(|file| is_exposed(&file)).unwrap_or(false) {
        tracing::warn!(
            "the {kind} {path:?} is readable by other users of this machine. Run `chmod 600` on it, or keep it on a \
             file system that has permissions"
        );
    }
}

/// FAT, exFAT and many network shares give every file the mode that they were mounted with.
fn is_exposed(file: &File) -> io::Result<bool> {
    Ok(file.metadata()?.permissions().mode() & 0o044 != 0)
}

#[test]
fn a_key_file_is_exposed_once_others_may_read_it() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("key");
    save("key", &path, &1).unwrap();
    let file = File::open(path).unwrap();
    assert!(!is_exposed(&file).unwrap());
    for mode in [0o755, 0o640] {
        file.set_permissions(std::fs::Permissions::from_mode(mode)).unwrap();
        assert!(is_exposed(&file).unwrap());
    }
}

#[test]
fn a_key_behind_a_link_is_saved_where_it_is() {
    let folder = tempfile::tempdir().unwrap();
    let [link, moved] = ["link", "moved"].map(|name| folder.path().join(name));
    save("key", &moved, &1).unwrap();
    std::os::unix::fs::symlink("moved", &link).unwrap();
    save("key", &link, &2).unwrap();
    assert!(link.is_symlink() && load::<u8>("key", &moved).unwrap() == 2);
}
