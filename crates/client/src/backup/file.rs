//! An export's file, which stays the same from its check to its last read, or gives an error.

use std::fs::{self, File, Metadata};
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::{Context, ensure};
use sha2::{Digest, Sha256};

use super::{STRETCHES_MAX, Seam};

/// Some file systems number their inodes afresh, so those tell nothing.
type Stamp = (u64, Option<SystemTime>);

fn stamp(metadata: &Metadata) -> Stamp {
    (metadata.len(), metadata.modified().ok())
}

#[derive(Clone)]
pub struct Pinned {
    pub path: PathBuf,
    stamp: Stamp,
    file: Option<Arc<File>>,
}

impl Pinned {
    pub fn open(path: &Path) -> anyhow::Result<Pinned> {
        let trouble = || format!("can't open {}", path.display());
        ensure!(
            fs::metadata(path).with_context(trouble)?.is_file(),
            "{} is not a regular file",
            path.display()
        );
        let file = File::open(path).with_context(trouble)?;
        Ok(Pinned { path: path.into(), stamp: stamp(&file.metadata()?), file: Some(Arc::new(file)) })
    }

    /// From now on it is opened for each read, since a chain may have more files than a process may keep open.
    pub fn close(&mut self) {
        self.file = None;
    }

    pub fn len(&self) -> u64 {
        self.stamp.0
    }

    pub fn is_still_in_place(&self) -> bool {
        fs::metadata(&self.path).is_ok_and(|now| stamp(&now) == self.stamp)
    }

    /// Whatever has become of its name.
    pub fn has_changed(&self) -> bool {
        self.file.iter().flat_map(|file| file.metadata()).any(|now| stamp(&now) != self.stamp)
    }

    pub fn whole(&self) -> Stretch {
        Stretch { file: self.clone(), start: 0, end: self.len() }
    }

    /// The file from each seam to the next, with the number of lines before each stretch.
    pub fn stretches(&self, seams: &[Seam]) -> anyhow::Result<Vec<(u64, Stretch)>> {
        ensure!(seams.len() < STRETCHES_MAX, "its manifest has too many seams");
        let starts = [Seam::default()].into_iter().chain(seams.iter().copied());
        let ends = seams.iter().map(|seam| seam.0).chain([self.len()]);
        let stretch = |(Seam(start, lines), end): (Seam, u64)| {
            ensure!(start <= end, "its manifest's seams are out of order");
            Ok((lines, Stretch { file: self.clone(), start, end }))
        };
        starts.zip(ends).map(stretch).collect()
    }

    pub fn sha256(&self) -> anyhow::Result<String> {
        let mut hash = Sha256::new();
        let mut reader = io::BufReader::with_capacity(self.len().clamp(1, 1 << 20) as usize, self.whole());
        io::copy(&mut reader, &mut hash).with_context(|| format!("can't read {}", self.path.display()))?;
        Ok(format!("{:x}", hash.finalize()))
    }
}

pub struct Stretch {
    file: Pinned,
    start: u64,
    end: u64,
}

impl Read for Stretch {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let wanted = (self.end - self.start).min(buffer.len() as u64) as usize;
        if wanted == 0 {
            return Ok(0);
        }
        let file = self.file.file.clone().map_or_else(|| File::open(&self.file.path).map(Arc::new), Ok)?;
        let len = file.read_at(&mut buffer[..wanted], self.start)?;
        if stamp(&file.metadata()?) != self.file.stamp {
            return Err(io::Error::other("the file was changed while it was being read"));
        }
        self.start += len as u64;
        Ok(len)
    }
}

#[test]
fn a_file_that_is_replaced_reads_as_it_was_or_not_at_all() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("all");
    fs::write(&path, "checked").unwrap();
    let mut file = Pinned::open(&path).unwrap();
    crate::checkpoint::replace(&path, b"some other").unwrap();
    assert_eq!(io::read_to_string(file.whole()).unwrap(), "checked");
    file.close();
    io::read_to_string(file.whole()).unwrap_err();
}
