//! Tells an interrupted import of changes that its restore was run again from the top.
//!
//! The ring can't: a key that the base has put back looks like one that somebody edited. So that import leaves an empty
//! flag file for its base, and a finished import of the base fills it. A flag that fails only gets such keys named.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};

use super::Job;
use super::resume::usual_stem;

pub struct Rerun {
    own_flag: Option<PathBuf>,
    base_flag: Option<PathBuf>,
}

impl Rerun {
    pub fn new(job: &Job, base: Option<&Path>, ring: &str) -> Rerun {
        // An import that writes other keys, or only missing ones, is no part of the same restore.
        let restore =
            format!("{ring} {:?}", (job.mode, &job.prefix, &job.input.key_prefix, &job.input.key_field));
        let flag = |file: &Path| Some(usual_stem(file, &restore).ok()?.with_extension("flag"));
        Rerun { own_flag: flag(&job.file), base_flag: base.and_then(flag) }
    }

    pub fn has_base_run_again(&self) -> bool {
        self.base_flag.iter().flat_map(fs::metadata).any(|flag| flag.len() > 0)
    }

    /// Empties the flag, so that a key which this run writes again is not written by the next one too.
    pub fn watch_base(&self) {
        let _ = self.base_flag.as_ref().map(File::create);
    }

    pub fn finish(&self) {
        let _ = self.base_flag.as_ref().map(fs::remove_file);
        let _ =
            self.own_flag.as_ref().map(|flag| File::options().write(true).open(flag)?.write_all(b"again"));
    }
}
