//! All that the engine asks of a disk.

use std::fmt;
use std::fs;
use std::io::{self, ErrorKind, IoSliceMut, Read, Seek};
use std::num::NonZeroU64;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use rustix::fs::{Advice, AtFlags, Dir, FallocateFlags, FsWord, Mode, OFlags, RenameFlags};
use rustix::io::{Errno, ReadWriteFlags};
use serde::{Deserialize, Serialize};

use crate::fetched::Fetched;
use crate::journal::PAGE;
use crate::{Error, Reserve, Result};

const TMPFS_MAGIC: FsWord = 0x0102_1994;
/// A hard disk reads so much in the time of a seek, and a memory card in a tenth of a second.
const READ_AHEAD_LEN: u64 = 1 << 20;
const DESCRIPTOR_POLL: Duration = Duration::from_millis(20);

/// Whether a read may wait for the device.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Patience {
    Full,
    /// As `Full`, and the same read with no patience then succeeds for a while.
    Fetching,
    /// As `Fetching`, for a pass over many rows. The file is read ahead in long stretches, so that a disk seldom seeks.
    Streaming,
    /// Bytes that are not known to be in memory give [`ErrorKind::WouldBlock`].
    None,
}

/// Until a file is synced, each page written to it may be in any state after a power cut.
pub trait File: Send + Sync {
    fn size(&self) -> io::Result<u64>;
    fn read(&self, offset: u64, into: &mut [u8], patience: Patience) -> io::Result<()>;
    /// Writes after what was last appended.
    fn append(&self, bytes: &[u8]) -> io::Result<()>;
    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    /// Gives back blocks that the file system has set aside past the end, as XFS does while a file grows.
    fn trim(&self) -> io::Result<()>;
    /// Frees whole pages, which then read as zeros, if the file system can.
    fn discard(&self, pages: Range<u64>) -> io::Result<()>;
    /// Makes all of it zeros, keeps its blocks, and syncs it.
    fn blank(&self) -> io::Result<()>;
    fn sync(&self) -> io::Result<()>;
    /// Drops those of the pages that are clean from memory, so that the next read of each reaches the device.
    fn uncache(&self, pages: Range<u64>) -> io::Result<()>;
}

/// Until a folder is synced, each change to its names may be lost in a power cut.
pub trait Folder: Send {
    fn list(&self) -> io::Result<Vec<String>>;
    /// `None` if at least `len` bytes are free, and otherwise how many are.
    fn room_if_under(&self, len: u64) -> io::Result<Option<u64>>;
    fn create(&self, name: &str) -> io::Result<Box<dyn File>>;
    fn open(&self, name: &str) -> io::Result<Box<dyn File>>;
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    fn remove(&self, name: &str) -> io::Result<()>;
    /// Removes a file that nobody has open, and may keep its blocks for [`Folder::reuse`].
    fn recycle(&self, name: &str) -> io::Result<()>;
    /// As `create`, but the file may begin with up to `len_max` bytes of a recycled one.
    fn reuse(&self, name: &str, len_max: u64) -> io::Result<Box<dyn File>>;
    /// [Blanks](File::blank) the recycled files, as release 0.4.1 did not.
    fn blank_spares(&self) -> io::Result<()> {
        Ok(())
    }
    fn sync(&self) -> io::Result<()>;
    /// Lets go of what was fetched before the last call.
    fn age_fetched(&self) {}
}

/// A real folder, locked and held open, so that nothing mounted or moved onto its path can take its place.
pub struct DiskFolder {
    folder: fs::File,
    reserve: Reserve,
    fetched: Arc<Fetched>,
    /// Whether the disk has been out of inodes. From then on none is freed, as another program would take it.
    has_borrowed: AtomicBool,
}

impl DiskFolder {
    /// Waits until the folder's last user has let go of it.
    pub fn lock(path: &Path) -> io::Result<DiskFolder> {
        let (reserve, fetched, has_borrowed) = Default::default();
        Ok(DiskFolder { folder: open_locked(path)?, reserve, fetched, has_borrowed })
    }

    pub fn drawing_on(self, reserve: Reserve) -> DiskFolder {
        DiskFolder { reserve, ..self }
    }

    fn wrap(&self, file: fs::File) -> io::Result<Box<dyn File>> {
        let is_in_memory = rustix::fs::fstatfs(&self.folder)?.f_type == TMPFS_MAGIC;
        let (number, appended, reserve, fetched) =
            (fastrand::u64(..), AtomicU64::new(0), self.reserve.clone(), self.fetched.clone());
        Ok(Box::new(DiskFile { file, number, is_in_memory, appended, reserve, fetched }))
    }
}

pub(crate) fn open_locked(folder: &Path) -> io::Result<fs::File> {
    let flags = OFlags::DIRECTORY | OFlags::CLOEXEC;
    let folder = fs::File::from(with_descriptor(|| rustix::fs::open(folder, flags, Mode::empty()))?);
    folder.lock().map(|()| folder)
}

/// Where the file system can mark blocks as unwritten, this wears no disk.
pub(crate) fn blank(mut file: &fs::File) -> io::Result<()> {
    let len = file.metadata()?.len();
    if rustix::fs::fallocate(file, FallocateFlags::ZERO_RANGE, 0, len).is_err() {
        file.rewind()?;
        io::copy(&mut io::repeat(0).take(len), &mut file)?;
    }
    file.sync_data()
}

/// A lack of descriptors is no fault of the disk's, and reads and commits need none. So the caller waits for one.
pub(crate) fn with_descriptor<T>(open: impl Fn() -> rustix::io::Result<T>) -> io::Result<T> {
    loop {
        match open() {
            Err(Errno::MFILE | Errno::NFILE) => std::thread::sleep(DESCRIPTOR_POLL),
            opened => return Ok(opened?),
        }
    }
}

impl Folder for DiskFolder {
    fn list(&self) -> io::Result<Vec<String>> {
        let entries = with_descriptor(|| Dir::read_from(&self.folder))?;
        entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
    }

    fn room_if_under(&self, len: u64) -> io::Result<Option<u64>> {
        let disk = rustix::fs::fstatvfs(&self.folder)?;
        let is_short = |room: &u64| *room < len;
        // Counting the reserve takes twenty system calls, and an idle node asks every two seconds.
        let free = Some(disk.f_bavail * disk.f_frsize).filter(is_short);
        Ok(free.map(|free| free + self.reserve.held()).filter(is_short))
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        let (file, is_lent) = self.reserve.create(&self.folder, name)?;
        self.has_borrowed.fetch_or(is_lent, Ordering::Relaxed);
        self.wrap(file)
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        let flags = OFlags::RDWR | OFlags::CLOEXEC;
        let open = || with_descriptor(|| rustix::fs::openat(&self.folder, name, flags, Mode::empty()));
        self.wrap(self.reserve.spend(0, open)?.into())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let rename = |flags| rustix::fs::renameat_with(&self.folder, from, &self.folder, to, flags);
        if self.has_borrowed.load(Ordering::Relaxed) && rename(RenameFlags::EXCHANGE).is_ok() {
            // The replaced file must not be written over while a power cut could give it its name back.
            return self.sync().and_then(|()| self.recycle(from));
        }
        self.reserve.spend(0, || Ok(rustix::fs::renameat(&self.folder, from, &self.folder, to)?))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        // Readers may still have any file that is not empty.
        let is_empty =
            || rustix::fs::statat(&self.folder, name, AtFlags::empty()).is_ok_and(|file| file.st_size == 0);
        if self.has_borrowed.load(Ordering::Relaxed)
            && is_empty()
            && self.reserve.keep(&self.folder, name).is_ok()
        {
            return Ok(());
        }
        Ok(rustix::fs::unlinkat(&self.folder, name, AtFlags::empty())?)
    }

    fn recycle(&self, name: &str) -> io::Result<()> {
        self.reserve.keep(&self.folder, name).or_else(|_| self.remove(name))
    }

    fn reuse(&self, name: &str, len_max: u64) -> io::Result<Box<dyn File>> {
        if self.reserve.give(&self.folder, name, len_max)? { self.open(name) } else { self.create(name) }
    }

    fn blank_spares(&self) -> io::Result<()> {
        self.reserve.blank_spares()
    }

    fn sync(&self) -> io::Result<()> {
        self.folder.sync_all()
    }

    fn age_fetched(&self) {
        self.fetched.age();
    }
}

struct DiskFile {
    file: fs::File,
    number: u64,
    is_in_memory: bool,
    appended: AtomicU64,
    reserve: Reserve,
    fetched: Arc<Fetched>,
}

impl DiskFile {
    /// The whole stretches that have these bytes. It is only a hint.
    fn read_ahead(&self, offset: u64, len: usize) {
        let first = offset - offset % READ_AHEAD_LEN;
        for at in (first..offset + len as u64).step_by(READ_AHEAD_LEN as usize) {
            _ = rustix::fs::fadvise(&self.file, at, NonZeroU64::new(READ_AHEAD_LEN), Advice::WillNeed);
        }
    }
}

impl File for DiskFile {
    fn size(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    fn read(&self, offset: u64, into: &mut [u8], patience: Patience) -> io::Result<()> {
        let stretch = (self.number, offset, into.len());
        match patience {
            Patience::None if !self.is_in_memory => {
                let cached = rustix::io::preadv2(
                    &self.file,
                    &mut [IoSliceMut::new(into)],
                    offset,
                    ReadWriteFlags::NOWAIT,
                );
                if cached != Ok(into.len()) {
                    self.fetched.read(stretch, into).ok_or(ErrorKind::WouldBlock)?;
                }
            }
            Patience::Fetching | Patience::Streaming => {
                if patience == Patience::Streaming {
                    self.read_ahead(offset, into.len());
                }
                self.file.read_exact_at(into, offset)?;
                self.fetched.keep(stretch, (*into).into());
            }
            _ => self.file.read_exact_at(into, offset)?,
        }
        Ok(())
    }

    fn append(&self, bytes: &[u8]) -> io::Result<()> {
        self.write(self.appended.fetch_add(bytes.len() as u64, Ordering::Relaxed), bytes)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.reserve.spend(bytes.len(), || self.file.write_all_at(bytes, offset))
    }

    fn trim(&self) -> io::Result<()> {
        self.reserve.spend(0, || self.file.set_len(self.size()?))
    }

    fn discard(&self, pages: Range<u64>) -> io::Result<()> {
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        match rustix::fs::fallocate(&self.file, flags, pages.start, pages.end - pages.start) {
            Err(Errno::OPNOTSUPP | Errno::NOSYS | Errno::NOSPC | Errno::DQUOT) => Ok(()),
            done => Ok(done?),
        }
    }

    fn blank(&self) -> io::Result<()> {
        blank(&self.file)
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync_data()
    }

    fn uncache(&self, pages: Range<u64>) -> io::Result<()> {
        let len = NonZeroU64::new(pages.end - pages.start);
        Ok(rustix::fs::fadvise(&self.file, pages.start, len, Advice::DontNeed)?)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Role {
    Table,
    Journal,
}

/// A journal's or table's name. Names sort from old rows to new, and hold all that salvage needs to read a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Name {
    /// Numbers the journals. A table has the number of the newest journal that its rows may come from.
    pub age: u64,
    pub role: Role,
    /// Seeds the checksums, so that bytes from another file never pass for this one's.
    pub salt: u64,
}

impl Name {
    pub fn draw(age: u64, role: Role) -> Name {
        Name { age, role, salt: fastrand::u64(..) }
    }

    pub fn parse(text: &str) -> Option<Name> {
        let (age, rest) = text.split_once('-')?;
        let (salt, role) = match rest.split_once('.')? {
            (salt, "table") => (salt, Role::Table),
            (salt, "jnl") => (salt, Role::Journal),
            _ => return None,
        };
        Some(Name { age: age.parse().ok()?, role, salt: u64::from_str_radix(salt, 16).ok()? })
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let extension = if self.role == Role::Table { "table" } else { "jnl" };
        write!(f, "{:08}-{:016x}.{extension}", self.age, self.salt)
    }
}

/// A journal or a table, whose errors name it.
pub(crate) struct NamedFile {
    pub name: Name,
    pub file: Box<dyn File>,
}

impl NamedFile {
    /// For about `len` bytes. Old ones may follow them, which the salt keeps from passing for rows.
    pub fn create(folder: &dyn Folder, name: Name, len: u64) -> Result<NamedFile> {
        Ok(NamedFile { name, file: folder.reuse(&name.to_string(), len + len / 4)? })
    }

    pub fn open(folder: &dyn Folder, name: Name) -> Result<NamedFile> {
        Ok(NamedFile { name, file: folder.open(&name.to_string()).map_err(reading(name))? })
    }

    pub fn size(&self) -> Result<u64> {
        self.file.size().map_err(reading(self.name))
    }

    pub fn read(&self, offset: u64, into: &mut [u8], patience: Patience) -> Result<()> {
        self.file.read(offset, into, patience).map_err(reading(self.name))
    }

    /// Frees the pages that lie wholly within `bytes`.
    pub fn discard(&self, bytes: Range<u64>) -> Result<()> {
        let pages = bytes.start.next_multiple_of(PAGE as u64)..bytes.end - bytes.end % PAGE as u64;
        if pages.is_empty() { Ok(()) } else { Ok(self.file.discard(pages)?) }
    }

    pub fn damaged(&self, offset: u64) -> Error {
        Error::Damaged(format!("{} fails its checksum at byte {offset}", self.name))
    }
}

/// Tells what is wrong with a file from what is wrong with this process or machine.
pub(crate) fn reading(file: impl fmt::Display) -> impl FnOnce(io::Error) -> Error {
    move |error| match (error.kind(), Errno::from_io_error(&error)) {
        (ErrorKind::WouldBlock, _) => Error::Cold,
        (ErrorKind::UnexpectedEof, _) => Error::Damaged(format!("{file} is cut short")),
        (ErrorKind::NotFound | ErrorKind::IsADirectory | ErrorKind::NotADirectory, _) => {
            Error::Damaged(format!("{file} is missing"))
        }
        (_, Some(Errno::NOMEM | Errno::ACCESS | Errno::PERM | Errno::ROFS)) => {
            Error::Failed(format!("{file}: {error}"))
        }
        _ => Error::Unreadable(format!("{file}: {error}")),
    }
}
