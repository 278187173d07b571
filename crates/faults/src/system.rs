//! What the scenarios need of the machine: disks that fill or hang, and a wall clock that lies.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use ringkeep_core::Release;

use crate::trial::Site;

/// Something that not every machine has. A scenario that lacks it is skipped, and the suite does not pass.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    Volume,
    Faketime,
    /// An earlier release, which then founds the ring.
    Previous,
    /// The same for what only a ring of 0.4.1 goes through.
    Oldest,
}

/// What a build of `ringkeep` says that it is.
pub fn release_of(binary: &Path) -> Result<Release> {
    let output =
        Command::new(binary).arg("--version").output().with_context(|| binary.display().to_string())?;
    let text = String::from_utf8_lossy(&output.stdout);
    text.split_whitespace()
        .find_map(|word| word.parse().ok())
        .with_context(|| format!("no version in {text:?}"))
}

impl Need {
    pub fn begins_on(self, release: Release) -> bool {
        self == Need::Previous || self == Need::Oldest && release == Release::OLDEST_FELLOW
    }

    pub fn probe(self, site: &Site) -> Result<()> {
        match self {
            Need::Volume => Volume::mount(&site.dir.join("probe"))
                .and_then(|volume| volume.freeze())
                .context("needs root, a loop device, mkfs.ext4 and fsfreeze"),
            Need::Faketime => faketime_library().map(drop),
            Need::Previous => site.previous.as_ref().map(drop).context("needs --previous"),
            Need::Oldest => site.previous.as_ref().map(drop).context("needs 0.4.1 as --previous"),
        }
    }
}

fn run(program: &str, args: &[&dyn AsRef<OsStr>]) -> Result<()> {
    let output = Command::new(program).args(args).output().with_context(|| format!("running {program}"))?;
    ensure!(output.status.success(), "{program}: {}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(())
}

/// Replaces `to` with a copy of the folder `from`.
pub fn copy_folder(from: &Path, to: &Path) -> Result<()> {
    if to.exists() {
        fs::remove_dir_all(to)?;
    }
    run("cp", &[&"-a", &"--sparse=always", &from, &to])
}

/// Every file under a folder.
pub fn files_under(folder: &Path) -> Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        if path.is_dir() {
            files.extend(files_under(&path)?);
        } else {
            files.push(path);
        }
    }
    Ok(files)
}

/// A small ext4 image on a mount of its own, so that filling or freezing it touches nothing else.
pub struct Volume {
    image: PathBuf,
    pub root: PathBuf,
}

impl Volume {
    const BYTES: u64 = 1 << 30;

    pub fn mount(root: &Path) -> Result<Volume> {
        let image = root.with_extension("img");
        fs::create_dir_all(root)?;
        File::create(&image)?.set_len(Self::BYTES)?;
        run("mkfs.ext4", &[&"-q", &"-m0", &image])?;
        Volume::mount_image(image)
    }

    /// As after a power cut, this replays the file system's journal.
    pub fn mount_image(image: PathBuf) -> Result<Volume> {
        let root = image.with_extension("");
        fs::create_dir_all(&root)?;
        run("mount", &[&"-o", &"loop", &image, &root])?;
        Ok(Volume { image, root })
    }

    pub fn sync(&self) -> Result<()> {
        run("sync", &[&"--file-system", &self.root])
    }

    /// What has reached the device, as an image to mount at `root`.
    pub fn copy_image(&self, root: &Path) -> Result<PathBuf> {
        let copy = root.with_extension("img");
        run("cp", &[&"--sparse=always", &self.image, &copy]).map(|()| copy)
    }

    /// Every write to the volume blocks until [`Volume::thaw`].
    pub fn freeze(&self) -> Result<()> {
        run("fsfreeze", &[&"--freeze", &self.root])
    }

    pub fn thaw(&self) -> Result<()> {
        run("fsfreeze", &[&"--unfreeze", &self.root])
    }

    /// Leaves about this much free, without writing the rest.
    pub fn shrink_to(&self, bytes: u64) -> Result<()> {
        run("fallocate", &[&"--length", &(Self::BYTES - bytes).to_string(), &self.root.join("filler")])
    }

    /// Takes every free block.
    pub fn fill(&self) -> Result<()> {
        let mut ballast = File::options().create(true).append(true).open(self.root.join("ballast"))?;
        for block in [vec![0; 1 << 20], vec![0; 1 << 10]] {
            let error = std::iter::repeat_with(|| ballast.write_all(&block)).find_map(Result::err);
            ensure!(
                error.is_some_and(|error| error.kind() == ErrorKind::StorageFull),
                "the volume did not fill"
            );
        }
        Ok(())
    }

    pub fn free(&self) -> Result<()> {
        Ok(fs::remove_file(self.root.join("ballast"))?)
    }
}

impl Drop for Volume {
    fn drop(&mut self) {
        // Thawing fails unless it was frozen. The unmount is lazy because a node may still have files open.
        self.thaw().ok();
        run("umount", &[&"--lazy", &self.root]).ok();
        fs::remove_file(&self.image).ok();
    }
}

fn faketime_library() -> Result<PathBuf> {
    let folder = format!("/usr/lib/{}-linux-gnu/faketime", std::env::consts::ARCH);
    let library = Path::new(&folder).join("libfaketimeMT.so.1");
    ensure!(library.exists(), "needs {}, from the package libfaketime", library.display());
    Ok(library)
}

/// The wall clock of a process, which can be moved while it runs. Its monotonic clock is left alone.
pub struct WallClock {
    file: PathBuf,
}

impl WallClock {
    pub fn new(file: PathBuf) -> Result<WallClock> {
        let clock = WallClock { file };
        clock.set("+0")?;
        Ok(clock)
    }

    /// Takes an offset from the true time, such as `+5h` or `-10y`.
    pub fn set(&self, offset: &str) -> Result<()> {
        write_atomically(&self.file, offset)
    }

    /// The environment of a process that is to use this clock.
    pub fn environment(&self) -> Result<Vec<(String, String)>> {
        Ok(vec![
            ("LD_PRELOAD".into(), faketime_library()?.display().to_string()),
            ("FAKETIME_TIMESTAMP_FILE".into(), self.file.display().to_string()),
            ("FAKETIME_CACHE_DURATION".into(), "1".into()),
            ("FAKETIME_DONT_FAKE_MONOTONIC".into(), "1".into()),
        ])
    }
}

pub fn write_atomically(file: &Path, text: &str) -> Result<()> {
    let draft = file.with_extension("new");
    fs::write(&draft, text)?;
    Ok(fs::rename(draft, file)?)
}
