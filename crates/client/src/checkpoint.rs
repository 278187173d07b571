//! A small file that says how far a long command got.

use std::fs;
use std::io::{ErrorKind, Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use anyhow::{Context, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

const FORMAT_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
struct Versioned<T> {
    version: u32,
    state: T,
}

pub fn load<T: DeserializeOwned>(path: &Path) -> anyhow::Result<Option<T>> {
    let parse = |bytes: Vec<u8>| {
        let Versioned { version, state } = serde_json::from_slice::<Versioned<serde_json::Value>>(&bytes)?;
        ensure!(
            version == FORMAT_VERSION,
            "it has format {version}, and this program reads {FORMAT_VERSION}"
        );
        Ok(serde_json::from_value(state)?)
    };
    match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        read => read
            .map_err(anyhow::Error::from)
            .and_then(parse)
            .map(Some)
            .with_context(|| format!("can't resume from {} (--restart starts over)", path.display())),
    }
}

/// For a command that starts over: a damaged checkpoint is no obstacle, but some other file is not to be replaced.
pub fn load_if_sound<T: DeserializeOwned>(path: &Path) -> anyhow::Result<Option<T>> {
    const START: &[u8] = br#"{"version":"#;
    let mut start = Vec::new();
    let _ = fs::File::open(path).and_then(|file| file.take(START.len() as u64).read_to_end(&mut start));
    let is_ours = START.starts_with(&start) || start.iter().all(|&byte| byte == 0);
    ensure!(is_ours, "{} is not a checkpoint; remove it, or name another", path.display());
    Ok(load(path).unwrap_or_default())
}

pub fn save(path: &Path, state: &impl Serialize) -> anyhow::Result<()> {
    replace(path, &serde_json::to_vec(&Versioned { version: FORMAT_VERSION, state })?)
        .with_context(|| format!("can't save progress to {}", path.display()))
}

/// Replaces the file whole, so that a crash leaves the old contents or the new.
pub fn replace(path: &Path, contents: &[u8]) -> anyhow::Result<()> {
    let usual = fs::Permissions::from_mode(0o644);
    let mut file = tempfile::Builder::new().permissions(usual).tempfile_in(folder_of(path))?;
    file.write_all(contents)?;
    file.as_file().sync_data()?;
    Ok(file.persist(path).map(drop).map_err(|failure| failure.error)?)
}

pub fn remove(path: &Path) -> anyhow::Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result.with_context(|| format!("can't remove {}", path.display())),
    }
}

pub fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."))
}
