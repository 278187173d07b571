//! A disk in memory that knows which pages and names are not synced yet, and can fail.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;

use fastrand::Rng;
use parking_lot::{Mutex, MutexGuard};

use crate::journal::PAGE;
use crate::{File, Folder, Patience};

#[derive(Clone, Default)]
pub struct Inode {
    pub cached: Vec<u8>,
    pub stored: Vec<u8>,
    dirty: BTreeSet<usize>,
    appended: usize,
    holes: BTreeSet<usize>,
    pub unreadable_page: Option<usize>,
    /// A passing fault, of all pages from this one on.
    pub outage_from: Option<usize>,
}

/// A name that goes and a name that comes, at once.
type Renaming = (Option<String>, Option<(String, usize)>);

#[derive(Clone, Default)]
pub struct State {
    inodes: Vec<Inode>,
    names: BTreeMap<String, usize>,
    stored_names: BTreeMap<String, usize>,
    unsynced: Vec<Renaming>,
    /// Changes and syncs so far. From `fail_from` on, each fails.
    pub calls: usize,
    pub fail_from: Option<usize>,
    pub is_cold: bool,
    /// Whether the device is read again after [`File::uncache`]. Most tests harm only what is cached.
    pub rereads: bool,
    pub is_cramped: bool,
    pub is_slow: bool,
    /// Called as each sync of a file begins.
    pub on_sync: Option<Arc<dyn Fn() + Send + Sync>>,
    pub size: Option<usize>,
}

fn apply(names: &mut BTreeMap<String, usize>, (gone, new): Renaming) {
    names.retain(|name, _| Some(name) != gone.as_ref());
    names.extend(new);
}

impl State {
    fn rename(&mut self, renaming: Renaming) {
        apply(&mut self.names, renaming.clone());
        self.unsynced.push(renaming);
    }

    fn inode_of(&self, name: &str) -> io::Result<usize> {
        self.names.get(name).copied().ok_or(ErrorKind::NotFound.into())
    }

    pub fn file(&mut self, name: &str) -> &mut Inode {
        &mut self.inodes[self.names[name]]
    }

    pub fn bytes(&self) -> usize {
        self.names
            .values()
            .map(|inode| &self.inodes[*inode])
            .map(|inode| inode.cached.len() - PAGE * inode.holes.len())
            .sum()
    }

    fn free_bytes(&self) -> usize {
        self.size.map_or(usize::MAX, |size| size.saturating_sub(self.bytes()))
    }
}

#[derive(Clone, Default)]
pub struct Disk(Arc<Mutex<State>>);

impl Disk {
    pub fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock()
    }

    fn change(&self) -> io::Result<MutexGuard<'_, State>> {
        let mut state = self.state();
        state.calls += 1;
        if state.fail_from.is_some_and(|from| state.calls > from) {
            return Err(io::Error::other("the disk is gone"));
        }
        Ok(state)
    }

    /// The disk as the next process finds it, if only this one died.
    pub fn after_kill(&self) -> Disk {
        Disk(Arc::new(Mutex::new(State { calls: 0, fail_from: None, ..self.state().clone() })))
    }

    /// Each unsynced name is kept or lost. Each unsynced page is kept, lost, half written or filled with noise,
    /// and one in each file may be unreadable.
    pub fn after_power_cut(&self, random: &mut Rng) -> Disk {
        let (old, mut new) = (self.state(), State::default());
        (new.is_cramped, new.is_slow) = (old.is_cramped, old.is_slow);
        let luck = [0.0, 0.5, 0.9, 1.0][random.usize(..4)];
        let mut names = old.stored_names.clone();
        old.unsynced
            .iter()
            .filter(|_| random.bool())
            .for_each(|renaming| apply(&mut names, renaming.clone()));
        for (name, inode) in names {
            let Inode { cached, stored, dirty, unreadable_page, .. } = &old.inodes[inode];
            let mut bytes = stored.clone();
            let is_grown = random.f64() < luck;
            bytes.resize(if is_grown { cached.len() } else { random.usize(stored.len()..=cached.len()) }, 0);
            for (number, page) in
                bytes.chunks_mut(PAGE).enumerate().filter(|(number, _)| dirty.contains(number))
            {
                let written =
                    if random.f64() < luck { page.len() } else { page.len() * random.usize(..2) / 2 };
                page[..written].copy_from_slice(&cached[number * PAGE..][..written]);
                if random.bool() {
                    random.fill(&mut page[written..]);
                }
            }
            new.names.insert(name, new.inodes.len());
            let unreadable_page =
                unreadable_page.or(random.choice(dirty).copied().filter(|_| random.u8(..4) == 0));
            new.inodes.push(Inode {
                cached: bytes.clone(),
                stored: bytes,
                unreadable_page,
                ..Inode::default()
            });
        }
        new.stored_names = new.names.clone();
        Disk(Arc::new(Mutex::new(new)))
    }
}

impl Folder for Disk {
    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.state().names.keys().cloned().collect())
    }

    fn room_if_under(&self, len: u64) -> io::Result<Option<u64>> {
        Ok(Some(self.state().free_bytes() as u64).filter(|room| *room < len))
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        let mut state = self.change()?;
        let inode = state.inodes.len();
        state.inodes.push(Inode::default());
        state.rename((None, Some((name.into(), inode))));
        Ok(Box::new(Open(self.clone(), inode)))
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        Ok(Box::new(Open(self.clone(), self.state().inode_of(name)?)))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = self.change()?;
        let inode = state.inode_of(from)?;
        state.rename((Some(from.into()), Some((to.into(), inode))));
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.change()?.rename((Some(name.into()), None));
        Ok(())
    }

    fn recycle(&self, name: &str) -> io::Result<()> {
        self.rename(name, &format!("spare{}", fastrand::u64(..)))
    }

    /// Any spare will do, so that files often have a long tail of another's bytes.
    fn reuse(&self, name: &str, _: u64) -> io::Result<Box<dyn File>> {
        let Some(spare) = self.list()?.into_iter().find(|name| name.starts_with("spare")) else {
            return self.create(name);
        };
        self.rename(&spare, name)?;
        self.state().file(name).appended = 0;
        self.open(name)
    }

    fn sync(&self) -> io::Result<()> {
        let mut state = self.change()?;
        state.stored_names = state.names.clone();
        state.unsynced.clear();
        Ok(())
    }
}

struct Open(Disk, usize);

impl File for Open {
    fn size(&self) -> io::Result<u64> {
        Ok(self.0.state().inodes[self.1].cached.len() as u64)
    }

    fn read(&self, offset: u64, into: &mut [u8], patience: Patience) -> io::Result<()> {
        let (state, start, end) = (self.0.state(), offset as usize, offset as usize + into.len());
        let inode = &state.inodes[self.1];
        if state.is_cold && patience == Patience::None {
            return Err(ErrorKind::WouldBlock.into());
        }
        if inode.unreadable_page.is_some_and(|page| (start / PAGE..end.div_ceil(PAGE)).contains(&page))
            || inode.outage_from.is_some_and(|page| end > page * PAGE)
        {
            return Err(rustix::io::Errno::IO.into());
        }
        into.copy_from_slice(inode.cached.get(start..end).ok_or(ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn append(&self, bytes: &[u8]) -> io::Result<()> {
        let offset = self.0.state().inodes[self.1].appended;
        self.write(offset as u64, bytes)?;
        self.0.state().inodes[self.1].appended += bytes.len();
        Ok(())
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let growth = (offset + bytes.len() as u64).saturating_sub(self.size()?);
        if self.0.room_if_under(growth)?.is_some() {
            return Err(ErrorKind::StorageFull.into());
        }
        let (inode, start) = (&mut self.0.change()?.inodes[self.1], offset as usize);
        match inode.unreadable_page.map(|page| page * PAGE) {
            Some(bad) if start <= bad && bad + PAGE <= start + bytes.len() => inode.unreadable_page = None,
            // The rest of the page would have to be read first.
            Some(bad) if start < bad + PAGE && bad < start + bytes.len() => {
                return Err(rustix::io::Errno::IO.into());
            }
            _ => {}
        }
        inode.cached.resize(inode.cached.len().max(start + bytes.len()), 0);
        inode.cached[start..][..bytes.len()].copy_from_slice(bytes);
        inode.dirty.extend(start / PAGE..(start + bytes.len()).div_ceil(PAGE));
        Ok(())
    }

    fn uncache(&self, pages: Range<u64>) -> io::Result<()> {
        let mut state = self.0.state();
        let (rereads, inode) = (state.rereads, &mut state.inodes[self.1]);
        if rereads && inode.dirty.is_empty() {
            let end = inode.stored.len().min(inode.cached.len()).min(pages.end as usize);
            let pages = end.min(pages.start as usize)..end;
            inode.cached[pages.clone()].copy_from_slice(&inode.stored[pages]);
        }
        Ok(())
    }

    /// It reaches the disk at once, which is the worst case.
    fn discard(&self, pages: Range<u64>) -> io::Result<()> {
        let (inode, pages) = (&mut self.0.change()?.inodes[self.1], pages.start as usize..pages.end as usize);
        for bytes in [&mut inode.cached, &mut inode.stored] {
            bytes.iter_mut().take(pages.end).skip(pages.start).for_each(|byte| *byte = 0);
        }
        inode.holes.extend(pages.step_by(PAGE));
        Ok(())
    }

    fn blank(&self) -> io::Result<()> {
        self.write(0, &vec![0; self.size()? as usize])?;
        self.sync()
    }

    fn trim(&self) -> io::Result<()> {
        Ok(())
    }

    /// As in Linux, a failed sync leaves the pages clean, though they never reached the disk.
    fn sync(&self) -> io::Result<()> {
        let on_sync = self.0.state().on_sync.clone();
        on_sync.iter().for_each(|call| call());
        let dirty = std::mem::take(&mut self.0.state().inodes[self.1].dirty);
        let mut state = match self.0.change() {
            Ok(state) => state,
            Err(error) => {
                // Or the power went in the middle of the sync, and any of them may have.
                self.0.state().inodes[self.1]
                    .dirty
                    .extend(dirty.into_iter().filter(|_| fastrand::u8(..8) > 0));
                return Err(error);
            }
        };
        let Inode { cached, stored, .. } = &mut state.inodes[self.1];
        stored.resize(cached.len(), 0);
        for page in dirty.into_iter().map(|page| page * PAGE..cached.len().min((page + 1) * PAGE)) {
            stored[page.clone()].copy_from_slice(&cached[page]);
        }
        Ok(())
    }
}
