//! The files of changes that build on an export, and would be of no use if it were replaced.
//!
//! Finished ones are found by their manifests. One that is being written holds a shared lock on its base.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use xxhash_rust::xxh3::xxh3_64;

use super::{Manifest, Pinned};
use crate::checkpoint::{self, folder_of};

/// In a folder of exports, each file whose name starts so is a [`Mark`]. There is one for each base and disk, so that
/// exports which run side by side lose none.
const MARK_PREFIX: &str = ".ringkeep-changes-";
/// Where release 0.2.0 lists them all.
const LIST_NAME: &str = ".ringkeep-changes";
/// In a folder that a mark names, an empty file whose name goes on at random. It tells changes that were deleted from
/// a disk that is not mounted, even if another is in its place. Each export makes a new one, which an earlier clone lacks.
const TOKEN_PREFIX: &str = ".ringkeep-has-changes-";

/// Says that another folder holds changes to one export. Its parts are saved with NULs between.
struct Mark<'a> {
    folder: &'a Path,
    base_name: &'a [u8],
    base_sha256: &'a [u8],
    token_name: &'a OsStr,
}

impl Mark<'_> {
    fn parse(bytes: &[u8]) -> Mark<'_> {
        let mut parts = bytes.split(|&byte| byte == 0);
        let [folder, base_name, base_sha256, token_name] = [(); 4].map(|()| parts.next().unwrap_or_default());
        Mark {
            folder: OsStr::from_bytes(folder).as_ref(),
            base_name,
            base_sha256,
            token_name: OsStr::from_bytes(token_name),
        }
    }

    fn token(&self) -> PathBuf {
        self.folder.join(self.token_name)
    }

    fn is_of(&self, export: &Path) -> anyhow::Result<bool> {
        if self.base_name != name_of(export) {
            return Ok(false);
        }
        let sha256 = match Manifest::load(export) {
            Ok(Some(manifest)) => manifest.sha256,
            _ => Pinned::open(export)?.sha256()?,
        };
        Ok(self.base_sha256 == sha256.as_bytes())
    }
}

fn name_of(file: &Path) -> &[u8] {
    file.file_name().unwrap_or_default().as_bytes()
}

/// A folder that is gone has none.
pub fn files_in(folder: &Path) -> anyhow::Result<Vec<PathBuf>> {
    match fs::read_dir(folder).and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect()) {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
            Ok(Vec::new())
        }
        files => files.with_context(|| format!("can't read {}", folder.display())),
    }
}

/// The folder of changes that `file` names, if it is a mark. Fails if those to `export` are not there to be searched.
fn folder_marked_by(file: &Path, export: &Path) -> anyhow::Result<Option<PathBuf>> {
    if !name_of(file).starts_with(MARK_PREFIX.as_bytes()) {
        return Ok(None);
    }
    let bytes = fs::read(file).with_context(|| format!("can't read {}", file.display()))?;
    let mark = Mark::parse(&bytes);
    ensure!(
        mark.token().is_file() || !mark.is_of(export)?,
        "some were exported to {}, which is moved, replaced, removed or not mounted. If it is gone for good, delete {}",
        mark.folder.display(),
        file.display()
    );
    Ok(Some(mark.folder.into()))
}

fn folders_listed_in(list: &Path) -> anyhow::Result<Vec<PathBuf>> {
    match fs::read(list) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        read => read.and_then(|bytes| Ok(serde_json::from_slice(&bytes)?)),
    }
    .with_context(|| format!("can't read {}", list.display()))
}

/// Lets [`of`] find the changes in `folder`, wherever that is.
pub fn register(folder: &Path, earlier: &Path, sha256: &str) -> anyhow::Result<()> {
    let (away, earlier) = (folder.canonicalize()?, earlier.canonicalize()?);
    let home = folder_of(&earlier);
    if away == home {
        return Ok(());
    }
    let (folder, base_name) = (away.as_os_str().as_bytes(), name_of(&earlier));
    let (mark, old_token) = mark_to_renew(home, &away, base_name);
    let token = away.join(format!("{TOKEN_PREFIX}{:016x}", fastrand::u64(..)));
    let text = [folder, base_name, sha256.as_bytes(), name_of(&token)].join(&0);
    for (file, text) in [(&token, Vec::new()), (&mark, text)] {
        checkpoint::replace(file, &text).inspect_err(|_| drop(fs::remove_file(&token)))?;
    }
    let _ = old_token.map(fs::remove_file);
    Ok(())
}

/// The mark of the disk that is now at `away`, and its token if it has one yet. Other disks keep theirs.
fn mark_to_renew(home: &Path, away: &Path, base_name: &[u8]) -> (PathBuf, Option<PathBuf>) {
    let mut name = xxh3_64(&[away.as_os_str().as_bytes(), base_name].join(&0));
    loop {
        let mark = home.join(format!("{MARK_PREFIX}{name:016x}"));
        let token = fs::read(&mark).ok().map(|bytes| Mark::parse(&bytes).token());
        if token.as_ref().is_none_or(|token| token.is_file() && folder_of(token) == away) {
            return (mark, token);
        }
        name = name.wrapping_add(1);
    }
}

pub fn of(export: &Path) -> anyhow::Result<BTreeSet<PathBuf>> {
    let Ok(target) = export.canonicalize() else { return Ok(BTreeSet::new()) };
    let home = folder_of(&target);
    let listed = folders_listed_in(&home.join(LIST_NAME))?;
    let mut folders: BTreeSet<_> =
        listed.into_iter().chain([home.to_owned(), folder_of(export).canonicalize()?]).collect();
    for file in files_in(home)? {
        folders.extend(folder_marked_by(&file, &target)?);
    }
    let mut dependents = BTreeSet::new();
    let files = folders.iter().map(|folder| files_in(folder)).collect::<anyhow::Result<Vec<_>>>()?.concat();
    let files = BTreeSet::from_iter(files);
    for found in &files {
        let is_manifest = found.extension().is_some_and(|it| it == "manifest");
        let file = if is_manifest { found.with_extension("") } else { found.clone() };
        let manifest = match Manifest::load(&file) {
            Ok(Some(manifest)) => manifest,
            // What can be read and makes no sense is some other program's.
            Err(error)
                if error.downcast_ref::<io::Error>().is_some_and(|it| it.raw_os_error().is_some())
                    && file.is_file() =>
            {
                return Err(error);
            }
            _ => continue,
        };
        let is_renamed = |other: &PathBuf| other != found && other.with_extension("") == file;
        if is_manifest && (files.contains(&file) || !manifest.piped && !files.iter().any(is_renamed)) {
            continue;
        }
        let own = file.canonicalize().ok();
        let base = manifest.find_base(&file, |base| Some(base) == own.as_deref());
        // A copy beside the changes may be there by chance, and their maker goes by the file that they name.
        let made_at = manifest.since.iter().map(|earlier| earlier.file.clone()).filter(|at| at.is_absolute());
        let is_target = |base: &PathBuf| base.canonicalize().is_ok_and(|base| base == target);
        if made_at.chain(base).any(|base| is_target(&base) && manifest.may_build_on_file(&base)) {
            dependents.insert(found.clone());
        }
    }
    Ok(dependents)
}

/// Release 0.2.0 names no base and leaves no token, so whatever a listed folder holds, another disk may hold more.
pub fn ensure_none_listed(export: &Path) -> anyhow::Result<()> {
    let Ok(target) = export.canonicalize() else { return Ok(()) };
    let list = folder_of(&target).join(LIST_NAME);
    let Some(folder) = folders_listed_in(&list)?.into_iter().next() else { return Ok(()) };
    bail!(
        "release 0.2.0 exported some to {}, and noted neither their base nor their disk, which may be one that is \
         not mounted. Once none of that release's are wanted, take the folder off the list in {}",
        folder.display(),
        list.display()
    )
}

/// Whether `path` still names this open file.
pub fn is_named(file: &File, path: &Path) -> bool {
    let identity = |it: fs::Metadata| (it.dev(), it.ino());
    file.metadata().map(identity).ok() == fs::metadata(path).map(identity).ok()
}

/// Keeps `base` from being replaced while the result lives, where its file system has locks.
pub fn build_on(base: &Path) -> Option<File> {
    loop {
        let file = base.is_file().then(|| File::open(base))?.ok()?;
        file.lock_shared().ok()?;
        if is_named(&file, base) {
            return Some(file);
        }
    }
}

/// Keeps changes to `export` from being begun while the result lives.
pub fn shut_out(export: &Path) -> anyhow::Result<Option<File>> {
    // NFS gives this lock only to a writer.
    let opened = File::options().write(true).open(export).or_else(|_| File::open(export));
    let Ok(file) = opened else { return Ok(None) };
    if let Err(TryLockError::WouldBlock) = file.try_lock() {
        bail!("{} was kept: changes to it are being exported. Choose another --out", export.display());
    }
    Ok(Some(file))
}
