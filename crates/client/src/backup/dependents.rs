//! The files of changes that build on an export, and would be of no use if it were replaced.

use std::collections::BTreeSet;
use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use anyhow::Context;

use super::Manifest;
use super::manifest::sha256;
use crate::checkpoint::{self, folder_of};

/// In a folder of exports: the other folders that hold changes to them.
const LIST_NAME: &str = ".ringkeep-changes";

fn other_folders(folder: &Path) -> anyhow::Result<BTreeSet<PathBuf>> {
    let list = folder.join(LIST_NAME);
    match fs::read(&list) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(BTreeSet::new()),
        read => (read.and_then(|bytes| serde_json::from_slice(&bytes).map_err(io::Error::from)))
            .with_context(|| format!("can't read {}", list.display())),
    }
}

/// Lets [`of`] find `later`, wherever it is.
pub fn register(later: &Path, earlier: &Path) -> anyhow::Result<()> {
    let (away, home) = (folder_of(later).canonicalize()?, folder_of(earlier).canonicalize()?);
    let mut folders = other_folders(&home)?;
    if away != home && folders.insert(away) {
        checkpoint::replace(&home.join(LIST_NAME), &serde_json::to_vec(&folders)?)?;
    }
    Ok(())
}

pub fn of(export: &Path) -> anyhow::Result<BTreeSet<PathBuf>> {
    let Ok(target) = export.canonicalize() else { return Ok(BTreeSet::new()) };
    let home = folder_of(export);
    let folders = other_folders(home)?.into_iter().chain([home.to_owned()]);
    let files = folders.flat_map(fs::read_dir).flatten().flatten().map(|entry| entry.path());
    let naming_it = files.filter_map(|file| {
        let earlier = Manifest::load(&file).ok()??.since?;
        (earlier.find(&file).canonicalize().ok()? == target).then_some((file, earlier.sha256))
    });
    let naming_it: Vec<_> = naming_it.collect();
    if naming_it.is_empty() {
        return Ok(BTreeSet::new());
    }
    let own = Manifest::load(export).ok().flatten().map_or_else(|| sha256(export), |it| Ok(it.sha256))?;
    Ok(naming_it.into_iter().filter(|(_, wanted)| *wanted == own).map(|(file, _)| file).collect())
}
