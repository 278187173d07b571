//! Stands in for a hypervisor: saves a stopped process's memory, registers and folder, and puts them back in place.
//!
//! The kernel's own state is not saved. So this works only while the process keeps its threads and open files.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use nix::libc::{EINTR, user_regs_struct};
use nix::sys::ptrace;
use nix::sys::wait::{WaitPidFlag, waitpid};
use nix::unistd::Pid;

use crate::system::files_under;

const PAGE: u64 = 4096;
/// In an entry of `/proc/PID/pagemap`.
const PRESENT_OR_SWAPPED: u64 = 3 << 62;
/// The result of a call that the kernel would resume from state of its own.
const ERESTART_RESTARTBLOCK: i64 = 516;

pub struct Snapshot {
    process: PathBuf,
    registers: BTreeMap<Pid, user_regs_struct>,
    descriptors: BTreeMap<PathBuf, PathBuf>,
    pages: BTreeMap<u64, Vec<u8>>,
    folder: PathBuf,
    files: BTreeMap<PathBuf, Vec<u8>>,
}

impl Snapshot {
    pub fn take(pid: u32, folder: &Path) -> Result<Snapshot> {
        let process = PathBuf::from(format!("/proc/{pid}"));
        let threads = Traced::all(&process)?;
        let registers = threads.iter().map(|it| Ok((it.0, ptrace::getregs(it.0)?)));
        let registers: BTreeMap<_, _> = registers.collect::<Result<_>>()?;
        // Vector registers are not saved, and between calls they may matter.
        ensure!(registers.values().all(|it| it.orig_rax as i64 >= 0), "a thread is not in a system call");
        let memory = File::open(process.join("mem"))?;
        let read = |address| {
            let mut page = vec![0; PAGE as usize];
            memory.read_exact_at(&mut page, address).map(|()| (address, page))
        };
        let files = files_under(folder)?.into_iter().map(|file| Ok((file.clone(), fs::read(file)?)));
        Ok(Snapshot {
            descriptors: descriptors(&process)?,
            pages: pages_in_use(&process)?.into_iter().map(read).collect::<Result<_, _>>()?,
            files: files.collect::<Result<_>>()?,
            folder: folder.to_owned(),
            registers,
            process,
        })
    }

    /// False, with nothing changed, if the process has other threads or files by now.
    pub fn restore(&self) -> Result<bool> {
        let threads = Traced::all(&self.process)?;
        let is_same = threads.iter().map(|it| it.0).collect::<BTreeSet<_>>().iter().eq(self.registers.keys())
            && descriptors(&self.process)? == self.descriptors
            && BTreeSet::from_iter(files_under(&self.folder)?).iter().eq(self.files.keys());
        if !is_same {
            return Ok(false);
        }
        let (memory, blank) =
            (File::options().write(true).open(self.process.join("mem"))?, vec![0; PAGE as usize]);
        for address in pages_in_use(&self.process)?.iter().chain(self.pages.keys()) {
            memory.write_all_at(self.pages.get(address).unwrap_or(&blank), *address)?;
        }
        self.files.iter().try_for_each(|(file, bytes)| fs::write(file, bytes))?;
        for (&thread, &(mut registers)) in &self.registers {
            if registers.rax as i64 == -ERESTART_RESTARTBLOCK {
                registers.rax = -i64::from(EINTR) as u64;
            }
            ptrace::setregs(thread, registers)?;
        }
        Ok(true)
    }
}

/// A stopped thread, which stays stopped when this is dropped.
struct Traced(Pid);

impl Traced {
    fn all(process: &Path) -> Result<Vec<Traced>> {
        let seize = |entry: std::io::Result<fs::DirEntry>| {
            let thread = Pid::from_raw(entry?.file_name().to_string_lossy().parse()?);
            ptrace::seize(thread, ptrace::Options::empty()).context("cannot trace the node")?;
            let traced = Traced(thread);
            waitpid(thread, Some(WaitPidFlag::__WALL))?;
            Ok(traced)
        };
        fs::read_dir(process.join("task"))?.map(seize).collect()
    }
}

impl Drop for Traced {
    fn drop(&mut self) {
        ptrace::detach(self.0, None).ok();
    }
}

fn descriptors(process: &Path) -> Result<BTreeMap<PathBuf, PathBuf>> {
    let paths = fs::read_dir(process.join("fd"))?.flatten().map(|entry| entry.path());
    paths.map(|path| Ok((path.clone(), fs::read_link(path)?))).collect()
}

/// The private, writable pages that hold anything.
fn pages_in_use(process: &Path) -> Result<Vec<u64>> {
    let (page_map, mut pages) = (File::open(process.join("pagemap"))?, Vec::new());
    for line in fs::read_to_string(process.join("maps"))?.lines() {
        let [span, "rw-p", _, _, inode, ..] = line.split(' ').collect::<Vec<_>>()[..] else { continue };
        let (start, end) = span.split_once('-').context("a mapping has no end")?;
        let (start, end) = (u64::from_str_radix(start, 16)?, u64::from_str_radix(end, 16)?);
        let mut entries = vec![0; ((end - start) / PAGE * 8) as usize];
        page_map.read_exact_at(&mut entries, start / PAGE * 8)?;
        let is_used = |entry: &[u8; 8]| inode != "0" || u64::from_ne_bytes(*entry) & PRESENT_OR_SWAPPED != 0;
        let used =
            (start..end).step_by(PAGE as usize).zip(entries.as_chunks().0).filter(|(_, it)| is_used(it));
        pages.extend(used.map(|(address, _)| address));
    }
    Ok(pages)
}
