//! Tells an interrupted import of changes that its restore was run again from the top.
//!
//! The ring can't: a key that the base has put back looks like one that somebody edited. So that import leaves an empty
//! flag file for its base, and a finished import of the base fills all such. A flag that fails only gets such keys named.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};

use super::Job;
use super::resume::usual_stem;
use crate::backup::dependents::files_in;
use crate::checkpoint::{self, folder_of};

pub struct Rerun {
    /// How the names of the flags begin that changes to this file have left.
    own_stem: Option<PathBuf>,
    base_flag: Option<PathBuf>,
}

impl Rerun {
    pub fn new(job: &Job, base: Option<&Path>, ring: &str) -> Rerun {
        // An import that writes other keys, or only missing ones, is no part of the same restore.
        let restore =
            format!("{ring} {:?}", (job.mode, &job.prefix, &job.input.key_prefix, &job.input.key_field));
        let stem = |file: &Path| usual_stem(file, &restore).ok();
        let own_stem = stem(&job.file);
        let flag = |(base, own): (PathBuf, &PathBuf)| {
            Some(base.with_extension(format!("{}.flag", own.file_name()?.display())))
        };
        Rerun { base_flag: base.and_then(stem).zip(own_stem.as_ref()).and_then(flag), own_stem }
    }

    pub fn has_base_run_again(&self) -> bool {
        self.base_flag.iter().flat_map(fs::metadata).any(|flag| flag.len() > 0)
    }

    /// Empties the flag, so that a key which this run writes again is not written by the next one too.
    pub fn watch_base(&self) {
        let _ = self
            .base_flag
            .as_ref()
            .map(|flag| checkpoint::replace(flag, b"").or_else(|_| checkpoint::remove(flag)));
    }

    pub fn finish(&self) {
        let _ = self.base_flag.as_ref().map(fs::remove_file);
        let Some(stem) = &self.own_stem else { return };
        for flag in files_in(folder_of(stem)).unwrap_or_default() {
            if flag.file_prefix() == stem.file_name() {
                let _ = File::options().write(true).open(flag).and_then(|mut it| it.write_all(b"again"));
            }
        }
    }
}
