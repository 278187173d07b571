//! `FILE.manifest`: what an export holds, so that a cut, changed or missing file is noticed.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::{Counts, Scope};
use crate::checkpoint::folder_of;

/// Seams cut an export into about this many stretches of the ring, which `import` reads at once.
pub const STRETCHES_MAX: usize = 32;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    pub format: u32,
    pub ring: String,
    #[serde(flatten)]
    pub scope: Scope,
    pub keys_only: bool,
    /// RFC 3339 times, by the clock of the machine that exported.
    pub began: String,
    pub finished: String,
    /// The file's lines.
    pub records: u64,
    pub bytes: u64,
    pub sha256: String,
    /// Set if the file holds only changes.
    pub since: Option<Earlier>,
    pub seams: Vec<Seam>,
}

/// A place from which the file can be read, even if it is compressed: the bytes and the lines before it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Seam(pub u64, pub u64);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Earlier {
    /// Its name alone if it was in the same folder, and otherwise its whole path.
    pub file: PathBuf,
    pub sha256: String,
    #[serde(flatten)]
    pub counts: Counts,
}

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Trust {
    /// Read an export although it differs from its manifest, as one does that was edited
    #[arg(long)]
    pub ignore_manifest: bool,
}

impl Manifest {
    pub const FORMAT: u32 = 1;

    /// How many records of its scope the ring had.
    pub fn records_in_ring(&self) -> u64 {
        let after = |Earlier { counts, .. }: &Earlier| counts.added + counts.changed + counts.unchanged;
        self.since.as_ref().map_or(self.records, after)
    }

    pub fn path(export: &Path) -> PathBuf {
        export.with_added_extension("manifest")
    }

    pub fn load(export: &Path) -> anyhow::Result<Option<Manifest>> {
        let path = Manifest::path(&followed(export));
        let parse = |text: String| {
            let json: serde_json::Value = serde_json::from_str(text.trim_start_matches('\u{feff}'))?;
            ensure!(json["format"] == Manifest::FORMAT, "it is not of format {}", Manifest::FORMAT);
            Ok(serde_json::from_value(json)?)
        };
        match fs::read_to_string(&path) {
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::InvalidFilename) => {
                Ok(None)
            }
            read => (read.map_err(anyhow::Error::from).and_then(parse).map(Some))
                .with_context(|| format!("can't read the manifest {}", path.display())),
        }
    }

    /// The manifest beside an export, if there is one, once the export has been seen to match it.
    pub fn checked(export: &Path, trust: Trust) -> anyhow::Result<Option<Manifest>> {
        let manifest = Manifest::load(export).and_then(|manifest| {
            manifest.iter().filter(|_| !trust.ignore_manifest).try_for_each(|it| it.check(export))?;
            Ok(manifest)
        });
        match manifest {
            Err(_) if trust.ignore_manifest => Ok(None),
            manifest => manifest.map_err(|error| {
                anyhow::anyhow!("{error:#}. To use it all the same, pass --ignore-manifest")
            }),
        }
    }

    pub fn check(&self, export: &Path) -> anyhow::Result<()> {
        let name = export.display();
        let len = fs::metadata(export).with_context(|| format!("can't open {name}"))?.len();
        let fault = if len < self.bytes { "has been cut short" } else { "has been added to" };
        ensure!(
            len == self.bytes,
            "{name} {fault}: it has {len} bytes, and its manifest says {}",
            self.bytes
        );
        ensure!(
            sha256(export)? == self.sha256,
            "{name} is damaged or edited: its SHA-256 is not its manifest's"
        );
        Ok(())
    }

    pub fn save(&self, path: &Path) -> anyhow::Result<()> {
        let write = || {
            let mut file = File::create(path)?;
            file.write_all((serde_json::to_string_pretty(self)? + "\n").as_bytes())?;
            anyhow::Ok(file.sync_all()?)
        };
        write().with_context(|| format!("can't write {}", path.display()))
    }
}

/// The file from each seam to the next, with the number of lines before each stretch.
pub fn stretches(export: &Path, seams: &[Seam]) -> anyhow::Result<Vec<(u64, Stretch)>> {
    ensure!(seams.len() < STRETCHES_MAX, "its manifest has too many seams");
    let file = Arc::new(File::open(export)?);
    let starts = [Seam::default()].into_iter().chain(seams.iter().copied());
    let ends = seams.iter().map(|seam| seam.0).chain([file.metadata()?.len()]);
    let stretch = |(Seam(start, lines), end): (Seam, u64)| {
        ensure!(start <= end, "its manifest's seams are out of order");
        Ok((lines, Stretch { file: Arc::clone(&file), start, end }))
    };
    starts.zip(ends).map(stretch).collect()
}

/// Stretches share one descriptor, since a long chain has thousands.
pub struct Stretch {
    file: Arc<File>,
    start: u64,
    end: u64,
}

impl io::Read for Stretch {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let wanted = (self.end - self.start).min(buffer.len() as u64) as usize;
        let len = self.file.read_at(&mut buffer[..wanted], self.start)?;
        self.start += len as u64;
        Ok(len)
    }
}

pub fn sha256(path: &Path) -> anyhow::Result<String> {
    let mut hash = Sha256::new();
    File::open(path)
        .and_then(|file| io::copy(&mut io::BufReader::with_capacity(1 << 20, file), &mut hash))
        .with_context(|| format!("can't read {}", path.display()))?;
    Ok(format!("{:x}", hash.finalize()))
}

/// A link with no manifest of its own, such as `latest`, stands for the file that it leads to.
fn followed(export: &Path) -> PathBuf {
    let is_bare_link = export.is_symlink() && !Manifest::path(export).exists();
    is_bare_link.then(|| export.canonicalize().ok()).flatten().unwrap_or_else(|| export.into())
}

impl Earlier {
    /// Where it is now. Backups get moved together, so the later file's own folder comes first.
    pub fn find(&self, later: &Path) -> PathBuf {
        let beside = folder_of(&followed(later)).join(self.file.file_name().unwrap_or_default());
        let is_namesake =
            || Manifest::load(&beside).is_ok_and(|it| it.is_some_and(|it| it.sha256 != self.sha256));
        let is_elsewhere = self.file.is_absolute() && (!beside.exists() || is_namesake());
        if is_elsewhere { self.file.clone() } else { beside }
    }
}
