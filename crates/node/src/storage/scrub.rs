//! Finds damage in data that nobody reads.
//!
//! It checks whole files against the checksums in fjall's manifest. Reading rows instead would be answered
//! by the block cache, would evict what is in use, and would skip the filters and indexes held in memory.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::{ErrorKind, Read};
use std::path::{Path, PathBuf};

use fjall::AbstractTree;
use xxhash_rust::xxh3::{Xxh3Default, xxh3_128};

use super::Fault;
use super::engine::Engine;

/// One pass over the tables that existed when it began.
pub struct Scrub {
    waiting: VecDeque<(PathBuf, u128)>,
    reading: Option<(File, Xxh3Default)>,
}

impl Scrub {
    pub fn new(engine: &Engine) -> Scrub {
        Scrub { waiting: tables(engine), reading: None }
    }

    /// Reads about `budget` bytes, and says whether the pass is over.
    pub fn step(&mut self, engine: &Engine, mut budget: u64) -> Result<bool, Fault> {
        let mut buffer = vec![0; 64 << 10];
        while budget > 0 && !self.waiting.is_empty() {
            match self.read_some(&mut buffer) {
                Ok(count) => budget = budget.saturating_sub(count as u64),
                Err(fault) if tables(engine).contains(&self.waiting[0]) => return Err(fault),
                // Compaction has replaced the table.
                Err(_) => self.next_table(),
            }
        }
        Ok(self.waiting.is_empty())
    }

    fn read_some(&mut self, buffer: &mut [u8]) -> Result<usize, Fault> {
        let (path, checksum) = &self.waiting[0];
        let (file, hasher) = match &mut self.reading {
            Some(reading) => reading,
            none => none.insert((File::open(path)?, Xxh3Default::new())),
        };
        let damaged = |what| Fault::Damaged(format!("{}: {what}", path.display()));
        let count = file.read(buffer).map_err(|error| damaged(error.to_string()))?;
        hasher.update(&buffer[..count]);
        if count == 0 {
            if hasher.digest128() != *checksum {
                return Err(damaged("wrong checksum".into()));
            }
            self.next_table();
        }
        Ok(count)
    }

    fn next_table(&mut self) {
        self.reading = None;
        self.waiting.pop_front();
    }
}

fn tables(engine: &Engine) -> VecDeque<(PathBuf, u128)> {
    let version = engine.rows.tree.current_version();
    version.iter_tables().map(|table| (table.path.to_path_buf(), table.checksum().into_u128())).collect()
}

/// fjall records a checksum of each keyspace's list of tables, but never checks it.
pub fn verify_manifests(store: &Path) -> Result<(), Fault> {
    let keyspaces = match fs::read_dir(store.join("keyspaces")) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        keyspaces => keyspaces?,
    };
    for keyspace in keyspaces {
        let folder = keyspace?.path();
        let mut current = File::open(folder.join("current"))?;
        let (mut version, mut checksum) = ([0; 8], [0; 16]);
        current.read_exact(&mut version)?;
        current.read_exact(&mut checksum)?;
        let manifest = folder.join(format!("v{}", u64::from_le_bytes(version)));
        if xxh3_128(&fs::read(&manifest)?) != u128::from_le_bytes(checksum) {
            return Err(Fault::Damaged(format!("{}: wrong checksum", manifest.display())));
        }
    }
    Ok(())
}
