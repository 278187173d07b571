//! Opens a store, and refuses one that has lost any batch that was synced.
//!
//! Only the very last batch can have been unsynced in a power cut. So bytes that don't parse are a torn tail if no
//! later batch follows them, here or in the next journal, and the witness knows of none. Anything else is damage.
//! A sector that was torn may also fail to read, until it is written again. The same rule holds for one such page in a journal.
//! More than one could hide any number of batches, so they are never written over.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use crate::files::{Folder, Name, NamedFile, Patience};
use crate::journal::{Batch, Journal, PAGE};
use crate::keeper::Keeper;
use crate::manifest::{Facts, Manifest};
use crate::policy::Limits;
use crate::table::Table;
use crate::view::{Reader, Run, View};
use crate::witness::Witness;
use crate::writer::{Tail, Writer};
use crate::{Error, Result, voids, wipe};

/// With less than this, the store would fail again at once.
const FREE_BYTES_MIN: u64 = 1 << 20;

pub struct Store {
    pub reader: Reader,
    pub writer: Writer,
    pub keeper: Keeper,
}

/// Makes an empty store in an empty folder.
pub fn create(folder: &dyn Folder) -> Result<()> {
    Witness::create(folder, 0)?;
    Manifest::write(
        folder,
        &Facts { clean_as_of: Some(0), ..Facts::default() },
        &View { runs: Vec::new(), journals: Vec::new() },
    )
}

/// Nothing is written before the store is known to be `owner`'s or nobody's, and nothing new before it is known to be
/// whole. It is `owner`'s after.
pub fn open(folder: Box<dyn Folder>, owner: Option<String>, limits: Limits) -> Result<Store> {
    open_with(folder, owner, limits, false)
}

/// As [`open`], but a page that can't be read counts as torn wherever a wrong one would. This is for when reads
/// have failed for a while, since a passing fault could hide a batch that the witness had not got yet.
pub fn open_past_torn_pages(folder: Box<dyn Folder>, owner: Option<String>, limits: Limits) -> Result<Store> {
    open_with(folder, owner, limits, true)
}

fn open_with(
    mut folder: Box<dyn Folder>,
    owner: Option<String>,
    limits: Limits,
    is_final: bool,
) -> Result<Store> {
    let Manifest { mut facts, runs, journals } = Manifest::read(&*folder)?;
    if let Some(other) = facts.owner.as_ref().filter(|_| facts.owner != owner) {
        return Err(Error::Failed(format!(
            "the store belongs to node {other}; put this node's own back, or remove it"
        )));
    }
    facts.owner = owner;
    wipe::resume(&*folder)?;
    let mut view = View { runs: Vec::new(), journals: Vec::new() };
    for (floor, listings) in runs {
        let tables = listings.into_iter().map(|listing| Table::open(&*folder, listing).map(Arc::new));
        view.runs.push(Run { floor, tables: tables.collect::<Result<_>>()? });
    }
    let mut replay = Replay {
        last_batch: facts.flushed,
        held_back: None,
        is_final,
        torn_pages: Vec::new(),
        unused: Vec::new(),
    };
    for &name in &journals {
        view.journals.push(Arc::new(Journal::new(NamedFile::open(&*folder, name)?, limits.journal_rows)));
        replay.read(&view.journals[view.journals.len() - 1])?;
    }
    Witness::check(&*folder, replay.last_batch, is_final)?;
    // The last batch, with its salt. If only the witness has it whole, the one before was synced.
    let (last_batch, held_back) = match Witness::copy_of(&*folder, replay.last_batch + 1, is_final)? {
        Some(copy) => {
            replay.held_back.iter().for_each(|(journal, batch)| journal.apply(batch));
            (copy.number, Some((copy.number, copy)))
        }
        None => (replay.last_batch, replay.held_back.map(|(journal, batch)| (journal.file.name.salt, batch))),
    };

    remove_unlisted(&*folder, &view)?;
    if facts.clean_as_of.is_none() {
        folder.blank_spares()?;
    }
    let need = FREE_BYTES_MIN + held_back.as_ref().map_or(0, |(_, batch)| batch.bytes.len() as u64);
    if let Some(newest) = view.journals.last().cloned()
        && folder.room_if_under(need)?.is_some()
    {
        for (journal, unused) in view.journals.iter().zip(replay.unused) {
            journal.file.discard(unused)?;
        }
        let mut keeper = Keeper::new(folder, facts, view, Tail::new(newest, last_batch), limits);
        keeper.make_room(need + need / 4)?;
        (folder, facts, view) = (keeper.folder, keeper.facts, View::clone(&keeper.reader.view()));
    }
    if folder.room_if_under(FREE_BYTES_MIN)?.is_some() {
        return Err(Error::Failed("it is full".into()));
    }

    // That mends the sector, and a batch that was given up can't come back with a luckier read.
    for (journal, page) in replay.torn_pages {
        journal.file.file.write(page, &[0; PAGE])?;
        journal.file.file.sync()?;
    }

    // Each opening starts a journal, since whole rows of a torn batch could otherwise join a later one.
    let age = journals.last().map_or(0, |name| name.age + 1);
    let journal = Arc::new(Journal::create(&*folder, age, limits)?);
    view.journals.push(Arc::clone(&journal));
    let mut tail = Tail::new(journal, last_batch - u64::from(held_back.is_some()));
    if let Some((salt, batch)) = held_back {
        tail.append(&mut Batch::default(), batch.values(salt))?;
    }
    Manifest::write(&*folder, &facts, &view)?;
    let witness = Witness::create(&*folder, last_batch)?;

    let keeper = Keeper::new(folder, facts, view, tail, limits);
    let writer = Writer::new(Arc::clone(&keeper.tail), witness, limits.slow_sync);
    Ok(Store { reader: keeper.reader.clone(), writer, keeper })
}

struct Replay {
    last_batch: u64,
    /// The last batch may be in the page cache alone, and after a failed sync no later one would write it. So it is
    /// committed again, under its own number, as the first of the new journal.
    held_back: Option<(Arc<Journal>, Batch)>,
    is_final: bool,
    /// The pages after the last batch that can't be read.
    torn_pages: Vec<(Arc<Journal>, u64)>,
    /// The bytes of each journal after its last batch.
    unused: Vec<Range<u64>>,
}

fn unless_torn<T>(read: Result<T>, is_final: bool) -> Result<Option<T>> {
    match read {
        Err(Error::Unreadable(_)) if is_final => Ok(None),
        read => read.map(Some),
    }
}

impl Replay {
    fn read(&mut self, journal: &Arc<Journal>) -> Result<()> {
        let (file, size) = (&journal.file, journal.file.size()?);
        let mut offset = journal.batch_at(0, size)?.ok_or_else(|| file.damaged(0))?.end();
        let (is_final, torn_before) = (self.is_final, self.torn_pages.len());
        let mut is_unreadable;
        loop {
            let read = unless_torn(journal.batch_at(offset, size), is_final)?;
            is_unreadable = read.is_none();
            let Some(batch) = read.flatten() else { break };
            let is_repeat = batch.number == self.last_batch;
            if !is_repeat && batch.number != self.last_batch + 1 {
                return Err(Error::Damaged(format!("the batches before {}'s are missing", file.name)));
            }
            (self.last_batch, offset) = (batch.number, batch.end());
            if let Some((journal, earlier)) = self.held_back.replace((Arc::clone(journal), batch))
                && !is_repeat
            {
                journal.apply(&earlier);
            }
        }
        self.unused.push(offset..size);
        for page in (offset..size).step_by(PAGE) {
            let bytes = &mut [0; PAGE][..PAGE.min((size - page) as usize)];
            let read = file.read(page, bytes, Patience::Full).and_then(|()| journal.head_at(page, size));
            let head = unless_torn(read, is_final)?;
            self.torn_pages.extend(head.is_none().then(|| (Arc::clone(journal), page)));
            if head.flatten().is_some_and(|(number, _)| page > offset || number > self.last_batch + 1) {
                return Err(file.damaged(offset));
            }
        }
        match self.torn_pages.len() - torn_before {
            0 if is_unreadable => {
                Err(Error::Failed(format!("a read of {} failed, and then worked", file.name)))
            }
            0 | 1 => Ok(()),
            count => Err(Error::Unreadable(format!("{}: {count} pages from byte {offset}", file.name))),
        }
    }
}

fn remove_unlisted(folder: &dyn Folder, view: &View) -> Result<()> {
    // Or a power cut could bring back an earlier manifest, which lists them.
    folder.sync()?;
    voids::mark(folder, view)?;
    let listed: BTreeSet<_> = view.names().collect();
    for name in folder.list()? {
        if Name::parse(&name).is_some_and(|name| !listed.contains(&name)) {
            folder.remove(&name)?;
        }
    }
    Ok(())
}
