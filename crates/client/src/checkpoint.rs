//! A small file that says how far a long command got.

use std::fs;
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

const FORMAT_VERSION: u32 = 1;
/// As many as Linux follows.
const LINKS_MAX: usize = 40;

#[derive(Serialize, Deserialize)]
struct Versioned<T> {
    version: u32,
    state: T,
}

/// Keeps other runs from a checkpoint, or a live run would pass for an interrupted one.
pub struct Lock {
    path: PathBuf,
    _file: fs::File,
}

impl Lock {
    pub fn take(checkpoint: &Path) -> anyhow::Result<Lock> {
        let trouble = || format!("can't save progress to {}", checkpoint.display());
        let path = behind_links(checkpoint).with_context(trouble)?.with_added_extension("lock");
        loop {
            let file = fs::File::options().append(true).create(true).open(&path).with_context(trouble)?;
            match file.try_lock() {
                Err(fs::TryLockError::WouldBlock) => bail!(
                    "another run of this command is using {}, and may be suspended; let it finish, or end it",
                    checkpoint.display()
                ),
                locked => locked.with_context(trouble)?,
            }
            let held = file.metadata()?;
            ensure!(held.len() == 0, "{} is not a lock; name another checkpoint", path.display());
            // Its last holder may have removed it meanwhile.
            if held.nlink() > 0 {
                return Ok(Lock { path, _file: file });
            }
        }
    }
}

impl Drop for Lock {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.path);
    }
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

/// Replaces the file whole, so that a crash leaves the old contents or the new. Once it returns, a power cut leaves the new.
pub fn replace(path: &Path, contents: &[u8]) -> anyhow::Result<()> {
    let (path, usual) = (&behind_links(path)?, fs::Permissions::from_mode(0o644));
    let mut file = tempfile::Builder::new().permissions(usual).tempfile_in(folder_of(path))?;
    file.write_all(contents)?;
    file.as_file().sync_data()?;
    file.persist(path).map_err(|failure| failure.error)?;
    Ok(sync_name(path)?)
}

/// With any folders above it, so that they all outlast a power cut.
pub fn create_folder(path: &Path) -> io::Result<()> {
    let missing = Vec::from_iter(path.ancestors().take_while(|it| !it.exists()));
    fs::create_dir_all(path)?;
    missing.into_iter().try_for_each(sync_name)
}

pub fn sync_name(path: &Path) -> io::Result<()> {
    match fs::File::open(folder_of(path))?.sync_all() {
        // Some shared folders have no such call.
        Err(error) if matches!(error.kind(), ErrorKind::InvalidInput | ErrorKind::Unsupported) => Ok(()),
        synced => synced,
    }
}

pub fn remove(path: &Path) -> anyhow::Result<()> {
    match behind_links(path).and_then(|path| fs::remove_file(&path).and_then(|()| sync_name(&path))) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result.with_context(|| format!("can't remove {}", path.display())),
    }
}

/// The name to rename or remove, so that a file which was moved and linked to stays where it is. It need not exist.
pub fn behind_links(path: &Path) -> io::Result<PathBuf> {
    let mut path = path.to_owned();
    for _ in 0..LINKS_MAX {
        if !path.is_symlink() {
            return Ok(path);
        }
        path = folder_of(&path).join(path.read_link()?);
    }
    Err(rustix::io::Errno::LOOP.into())
}

pub fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."))
}
