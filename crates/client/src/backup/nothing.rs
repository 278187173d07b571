//! The mark of output that has no lines, which tells it from an export that was cut to nothing.
//!
//! Any byte would be a line that is no record, so it goes in the time of the file or pipe. Whatever loses that, or writes
//! to the file, only takes the mark away.

use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

/// Some file systems keep no finer than 100 ns.
const NANOS: u32 = 271_828_100;

/// For a command that has printed all its lines for `import`.
pub fn vouch_for_output() {
    let mark = || {
        let stdout = File::from(io::stdout().as_fd().try_clone_to_owned()?);
        let metadata = stdout.metadata()?;
        if metadata.file_type().is_fifo() || metadata.is_file() && metadata.len() == 0 {
            let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
            stdout.set_modified(UNIX_EPOCH + Duration::new(now.as_secs(), NANOS))?;
        }
        io::Result::Ok(())
    };
    // The output is right without it.
    let _ = mark();
}

/// To be asked once the input has ended.
pub fn is_vouched_for(input: &File) -> bool {
    input.metadata().is_ok_and(|it| it.mtime_nsec() == i64::from(NANOS))
}
