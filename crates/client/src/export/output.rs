//! An export's file, which gets its name only once it is complete.

use std::fs::{self, File};
use std::io::{Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use ringkeep_api::json::RingId;
use serde::{Deserialize, Serialize};

use crate::checkpoint;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Position {
    /// The last ID written, if any.
    pub through: Option<RingId>,
    pub records: u64,
    pub bytes: u64,
}

#[derive(Serialize, Deserialize)]
struct Saved {
    /// Which ring and which part, so that two exports never mix in one file.
    job: String,
    position: Position,
}

pub struct Output {
    file: File,
    name: PathBuf,
    job: String,
}

fn partial(name: &Path) -> PathBuf {
    name.with_added_extension("partial")
}

fn progress(name: &Path) -> PathBuf {
    name.with_added_extension("progress")
}

impl Output {
    pub fn open(name: &Path, job: String, restart: bool) -> anyhow::Result<(Output, Position)> {
        ensure!(
            fs::metadata(name).map_or(true, |existing| existing.is_file()),
            "--out {} is not a regular file; leave --out off to write to standard output",
            name.display()
        );
        let path = partial(name);
        let mut file = File::options()
            .create(true)
            .write(true)
            .truncate(false)
            .open(&path)
            .with_context(|| format!("can't write {}", path.display()))?;
        file.try_lock().with_context(|| format!("is another export writing {}?", path.display()))?;

        let length = file.metadata()?.len();
        let saved = if restart || length == 0 { None } else { checkpoint::load::<Saved>(&progress(name))? };
        let position = match saved {
            None => {
                checkpoint::remove(&progress(name))?;
                Position::default()
            }
            Some(saved) => {
                let path = path.display();
                ensure!(
                    saved.job == job,
                    "{path} is another export ({}); pass --restart, or another --out",
                    saved.job
                );
                ensure!(saved.position.bytes <= length, "{path} has been cut short; pass --restart");
                saved.position
            }
        };
        file.set_len(position.bytes)?;
        file.seek(SeekFrom::End(0))?;
        Ok((Output { file, name: name.into(), job }, position))
    }

    pub fn write(&mut self, bytes: &[u8]) -> anyhow::Result<()> {
        self.file.write_all(bytes).with_context(|| format!("can't write {}", partial(&self.name).display()))
    }

    pub fn save(&self, position: &Position) -> anyhow::Result<()> {
        self.file.sync_data()?;
        checkpoint::save(&progress(&self.name), &Saved { job: self.job.clone(), position: position.clone() })
    }

    pub fn finish(self) -> anyhow::Result<()> {
        self.file.sync_data()?;
        fs::rename(partial(&self.name), &self.name)?;
        checkpoint::remove(&progress(&self.name))?;
        Ok(File::open(checkpoint::folder_of(&self.name))?.sync_all()?)
    }
}
