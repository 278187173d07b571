//! Room that is held in a folder of files, for when the disk is full.
//!
//! Free space is no promise, since any program can take it, and that includes whatever the store frees. So the files
//! that a cramped store is done with come here as *spares*, and are written over as its next ones. A write that still
//! finds the disk full is given just what it needs, from the *ballast* and then from the spares.
//!
//! A disk can run out of inodes too. So some spares are empty *blanks*, and a file that can't be made is one of them, renamed.

use std::fs;
use std::io::{self, ErrorKind, Read, Seek, SeekFrom};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::fs::{FallocateFlags, Mode, OFlags};
use rustix::io::Errno;

use crate::files::{blank, open_locked, with_descriptor};
use crate::journal::PAGE;

const BALLAST: &str = "ballast";
/// For a flush, the runs that gather before a merge, and a few restarts.
const BLANKS: usize = 16;
/// Where blocks are held only by writing them, the ballast grows by this much a call, so that none takes long.
const WRITTEN_STEP_MAX: u64 = 32 << 20;

/// The files are its only state, so any thread may use it. A missing folder holds nothing.
#[derive(Clone, Default)]
pub struct Reserve(pub PathBuf);

/// What it holds, and where it is.
type Spare = (u64, PathBuf);

pub fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

fn held_by(file: &Path) -> u64 {
    fs::metadata(file).map_or(0, |file| file.len().min(file.blocks() * 512))
}

fn spare_name() -> String {
    format!("spare-{:x}", fastrand::u64(..))
}

impl Reserve {
    pub fn held(&self) -> u64 {
        self.ballast() + self.spares().iter().map(|(len, _)| len).sum::<u64>()
    }

    /// It falls at the first write that finds the disk full.
    pub fn ballast(&self) -> u64 {
        held_by(&self.0.join(BALLAST))
    }

    /// The longest first.
    fn spares(&self) -> Vec<Spare> {
        let files = fs::read_dir(&self.0).into_iter().flatten().flatten().map(|file| file.path());
        let mut spares: Vec<_> =
            files.filter(|file| !file.ends_with(BALLAST)).map(|file| (held_by(&file), file)).collect();
        spares.sort_by(|a, b| b.cmp(a));
        spares
    }

    pub fn hold(&self, len: u64) -> io::Result<()> {
        let held = self.held();
        if len <= held {
            return self.release(held - len);
        }
        fs::create_dir_all(&self.0)?;
        let mut file =
            fs::File::options().write(true).create(true).truncate(false).open(self.0.join(BALLAST))?;
        let end = self.ballast() + len - held;
        match rustix::fs::fallocate(&file, FallocateFlags::empty(), 0, end) {
            Err(Errno::OPNOTSUPP) => {
                let missing = end.saturating_sub(file.seek(SeekFrom::End(0))?);
                io::copy(&mut io::repeat(0).take(missing.min(WRITTEN_STEP_MAX)), &mut file).map(drop)
            }
            held => Ok(held?),
        }
    }

    /// Makes up the blanks that were used, and lets go of any beyond those.
    pub fn hold_blanks(&self) -> io::Result<()> {
        fs::create_dir_all(&self.0)?;
        let _turn = open_locked(&self.0)?;
        let blanks: Vec<_> = self.spares().into_iter().filter(|(len, _)| *len == 0).collect();
        blanks.iter().skip(BLANKS).try_for_each(|(_, blank)| fs::remove_file(blank))?;
        (blanks.len()..BLANKS).try_for_each(|_| fs::File::create(self.0.join(spare_name())).map(drop))
    }

    /// One that can't be blanked is removed.
    pub(crate) fn blank_spares(&self) -> io::Result<()> {
        let Ok(_turn) = open_locked(&self.0) else { return Ok(()) };
        self.spares().into_iter().filter(|(len, _)| *len > 0).try_for_each(|(_, spare)| {
            let blanked = fs::File::options().write(true).open(&spare).and_then(|file| blank(&file));
            blanked.or_else(|_| fs::remove_file(&spare))
        })
    }

    fn release(&self, mut len: u64) -> io::Result<()> {
        // Or a spare could be cut after it has become a table.
        let _turn = open_locked(&self.0)?;
        for (held, file) in [(self.ballast(), self.0.join(BALLAST))].into_iter().chain(self.spares()) {
            let cut = held.min(len);
            if cut > 0 {
                fs::File::options().write(true).open(file)?.set_len(held - cut)?;
            }
            len -= cut;
        }
        Ok(())
    }

    /// Makes an empty file in `folder`, and says whether that took a spare's inode.
    pub fn create(&self, folder: &fs::File, name: &str) -> io::Result<(fs::File, bool)> {
        let flags = OFlags::RDWR | OFlags::CLOEXEC | OFlags::CREATE | OFlags::TRUNC;
        let create = || with_descriptor(|| rustix::fs::openat(folder, name, flags, Mode::from(0o666)));
        match create() {
            Err(error) if is_full(&error) => {
                let is_lent = self.move_out(folder, name, |spares| spares.into_iter().next_back())?;
                Ok((self.spend(0, create)?.into(), is_lent))
            }
            created => Ok((created?.into(), false)),
        }
    }

    /// Repeats `attempt`, which needs about `len` bytes, while the disk is full and any room is held.
    pub fn spend<T>(&self, len: usize, mut attempt: impl FnMut() -> io::Result<T>) -> io::Result<T> {
        let mut step = len.max(1).next_multiple_of(PAGE) as u64;
        loop {
            match attempt() {
                Err(error) if is_full(&error) && self.held() > 0 => self.release(step)?,
                outcome => return outcome,
            }
            // The file system may need more for itself.
            step += step / 2;
        }
    }

    /// Takes in a file that nobody has open.
    pub(crate) fn keep(&self, from: &fs::File, name: &str) -> io::Result<()> {
        let turn = open_locked(&self.0)?;
        Ok(rustix::fs::renameat(from, name, &turn, spare_name())?)
    }

    /// Moves out the longest spare of at most `len_max` bytes, and says whether there was one.
    pub(crate) fn give(&self, to: &fs::File, name: &str, len_max: u64) -> io::Result<bool> {
        self.move_out(to, name, |spares| spares.into_iter().find(|(len, _)| (1..=len_max).contains(len)))
    }

    fn move_out(
        &self,
        to: &fs::File,
        name: &str,
        choose: impl FnOnce(Vec<Spare>) -> Option<Spare>,
    ) -> io::Result<bool> {
        let Ok(turn) = open_locked(&self.0) else { return Ok(false) };
        let Some((_, spare)) = choose(self.spares()) else { return Ok(false) };
        if rustix::fs::renameat(rustix::fs::CWD, spare, to, name).is_err() {
            return Ok(false);
        }
        // After a power cut the file must not have both names.
        turn.sync_all().map(|()| true)
    }
}
