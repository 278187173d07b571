//! `FILE.manifest`: what an export holds, so that a cut, changed or missing file is noticed.

use std::fs::{self, File};
use std::io::{BufReader, ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::{Counts, Missing, Pinned, Scope};
use crate::checkpoint::folder_of;
use crate::compression;

/// Seams cut an export into about this many stretches of the ring, which `import` reads at once.
pub const STRETCHES_MAX: usize = 512;
/// Release 0.3.0 refuses more in `seams`.
pub const COARSE_STRETCHES_MAX: usize = 32;
/// For the windows of all the stretches' decoders.
pub const STRETCHES_MEMORY: u64 = 256 << 20;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    pub format: u32,
    pub ring: String,
    #[serde(flatten)]
    pub scope: Scope,
    pub keys_only: bool,
    /// What all the parts of one backup are called.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub name: Option<String>,
    /// RFC 3339 times, by the clock of the machine that exported.
    pub began: String,
    pub finished: String,
    /// The file's lines.
    pub records: u64,
    pub bytes: u64,
    pub sha256: String,
    /// Set if the file holds only changes.
    pub since: Option<Earlier>,
    /// What `--skip-unavailable` left out. A file of changes leaves those spans as its base has them.
    #[serde(default, skip_serializing_if = "Missing::is_empty")]
    pub missing: Missing,
    pub seams: Vec<Seam>,
    /// More of them, in a long file.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub fine_seams: Vec<Seam>,
    /// The export went to standard output, so it may be kept anywhere, under any name.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub piped: bool,
}

/// A place from which the file can be read, even if it is compressed: the bytes and the lines before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Seam(pub u64, pub u64);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Earlier {
    /// Its name alone if it was in the same folder, and otherwise its whole path.
    pub file: PathBuf,
    pub sha256: String,
    /// Its [`chain_name`]. Missing in the manifests of release 0.2.0.
    pub chain: Option<String>,
    #[serde(flatten)]
    pub counts: Counts,
}

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Trust {
    /// Read an export although it differs from its manifest, as one does that was edited, or has none and is not whole
    #[arg(long)]
    pub ignore_manifest: bool,
}

impl Manifest {
    const FORMAT: u32 = 1;
    /// Earlier releases refuse it, which would overlook the missing spans.
    const PARTIAL_FORMAT: u32 = 2;

    pub fn format_with(missing: &Missing) -> u32 {
        if missing.is_empty() { Manifest::FORMAT } else { Manifest::PARTIAL_FORMAT }
    }

    /// How many records of its scope the ring had, outside the missing spans.
    pub fn records_in_ring(&self) -> u64 {
        let after = |Earlier { counts, .. }: &Earlier| counts.added + counts.changed + counts.unchanged;
        self.since.as_ref().map_or(self.records, after)
    }

    pub fn finest_seams(&self) -> &[Seam] {
        // Were the two at odds, some release would read the file by unchecked ones.
        if self.seams.iter().all(|seam| self.fine_seams.contains(seam)) {
            &self.fine_seams
        } else {
            &self.seams
        }
    }

    pub fn path(export: &Path) -> PathBuf {
        export.with_added_extension("manifest")
    }

    pub fn is_at(path: &Path) -> bool {
        File::open(path)
            .is_ok_and(|file| serde_json::from_reader::<_, Manifest>(BufReader::new(file)).is_ok())
    }

    pub fn load(export: &Path) -> anyhow::Result<Option<Manifest>> {
        let path = Manifest::path(&followed(export));
        let parse = |text: String| {
            let json: serde_json::Value = serde_json::from_str(text.trim_start_matches('\u{feff}'))?;
            let [whole, partial] = [Manifest::FORMAT, Manifest::PARTIAL_FORMAT];
            ensure!(
                json["format"] == whole || json["format"] == partial,
                "it is not of format {whole} or {partial}"
            );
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
    pub fn checked(export: &Pinned, trust: Trust) -> anyhow::Result<Option<Manifest>> {
        if trust.ignore_manifest {
            compression::check(export.whole()).with_context(|| {
                format!("{} can't be unpacked to its end, so none of it was used", export.path.display())
            })?;
        }
        let manifest = Manifest::load(&export.path).and_then(|manifest| {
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

    pub fn check(&self, export: &Pinned) -> anyhow::Result<()> {
        let (name, len) = (export.path.display(), export.len());
        let fault = if len < self.bytes { "has been cut short" } else { "has been added to" };
        ensure!(
            len == self.bytes,
            "{name} {fault}: it has {len} bytes, and its manifest says {}",
            self.bytes
        );
        ensure!(
            export.sha256()? == self.sha256,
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

/// Names a file together with all that it builds on. Its SHA-256 alone won't do: every quiet night has the same.
pub fn chain_name(sha256: &str, base: Option<&str>) -> String {
    base.map_or_else(|| sha256.into(), |base| format!("{:x}", Sha256::digest(format!("{sha256} {base}"))))
}

/// A link with no manifest of its own, such as `latest`, stands for the file that it leads to.
fn followed(export: &Path) -> PathBuf {
    let is_bare_link = export.is_symlink() && !Manifest::path(export).exists();
    is_bare_link.then(|| export.canonicalize().ok()).flatten().unwrap_or_else(|| export.into())
}

/// Which file a file of changes builds on.
impl Manifest {
    fn chain(&self) -> Option<String> {
        match &self.since {
            Some(earlier) => Some(chain_name(&self.sha256, Some(earlier.chain.as_ref()?))),
            None => Some(chain_name(&self.sha256, None)),
        }
    }

    /// As far as the two manifests show.
    pub fn may_build_on(&self, base: &Manifest) -> bool {
        let Some(earlier) = &self.since else { return false };
        earlier.sha256 == base.sha256
            && match &earlier.chain {
                Some(wanted) => base.chain().is_none_or(|chain| chain == *wanted),
                None => base.since.is_none() || base.began <= self.began,
            }
    }

    pub fn may_build_on_file(&self, base: &Path) -> bool {
        let Some(earlier) = self.since.as_ref().filter(|_| base.is_file()) else { return false };
        match Manifest::load(base) {
            Ok(Some(base)) => self.may_build_on(&base),
            _ => Pinned::open(base).and_then(|base| base.sha256()).is_ok_and(|it| it == earlier.sha256),
        }
    }

    /// Where the base of `own`, which has this manifest, is now. Backups get moved together, so a copy in the
    /// same folder comes first. A namesake there does not, nor does a file that `is_later` in the chain.
    pub fn find_base(&self, own: &Path, is_later: impl Fn(&Path) -> bool) -> Option<PathBuf> {
        let made_at = &self.since.as_ref()?.file;
        let [by_file, by_link] =
            [&followed(own), own].map(|it| folder_of(it).join(made_at.file_name().unwrap_or_default()));
        // Changes may have been moved away from their base, and linked back.
        let is_by_link =
            by_link != by_file && !self.may_build_on_file(&by_file) && self.may_build_on_file(&by_link);
        let beside = if is_by_link { by_link } else { by_file };
        if made_at.is_relative() {
            return Some(beside);
        }
        let is_copy = || match [&beside, made_at].map(|file| Manifest::load(file).ok().flatten()) {
            [Some(one), Some(other)] => one == other || one.chain().is_some() && one.chain() == other.chain(),
            [Some(one), None] => one.since.is_none(),
            [None, other] => other.is_none_or(|other| other.since.is_none()),
        };
        let is_beside = beside.canonicalize().is_ok_and(|beside| !is_later(&beside))
            && (!made_at.exists()
                || self.may_build_on_file(&beside) && (is_copy() || !self.may_build_on_file(made_at)));
        Some(if is_beside { beside } else { made_at.clone() })
    }
}
