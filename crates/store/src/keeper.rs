//! Flushes journals and merges runs, in short steps that each end with a new manifest.
//!
//! A merge writes one table a step, and then raises its inputs' floors past what it has written. So it frees room as
//! it goes, a flush never waits long for it, and a crash loses one step.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};

use parking_lot::{Mutex, RwLock};

use crate::cursor::Cursor;
use crate::files::{Folder, Name, NamedFile, Patience, Role, reading};
use crate::filter::Probe;
use crate::journal::{Journal, PAGE};
use crate::key::Key;
use crate::manifest::{self, Facts, Manifest};
use crate::policy::{Limits, RUNS_MAX};
use crate::row::HEADER_LEN;
use crate::table::{Builder, Table};
use crate::view::{Reader, Run, View};
use crate::witness::Witness;
use crate::writer::Tail;
use crate::{Error, Result, squeeze, voids, witness};

/// A table's index takes at most one part in so many.
const INDEX_PARTS: u64 = 8;

/// Its output is the run just after its inputs.
pub(crate) struct Merge {
    inputs: Range<usize>,
    next: Key,
    age: u64,
    /// The garbage that was thought to be in the inputs and has not been met yet.
    expected_garbage: u64,
    /// If it is of all runs: the keeper's time at the last flush before it.
    cleans_as_of: Option<u64>,
}

pub struct Keeper {
    pub(crate) folder: Box<dyn Folder>,
    pub(crate) reader: Reader,
    pub(crate) tail: Arc<Mutex<Tail>>,
    pub(crate) facts: Facts,
    /// Each is of newer runs than the one before, which waits for it.
    pub(crate) merges: Vec<Merge>,
    /// Files that readers may still have, and whether each is to be recycled or is removed already. Closing a
    /// removed file can be slow, so the last to drop one must not be a reader.
    pub(crate) retired: Vec<(Arc<NamedFile>, bool)>,
    /// Those that readers may still have.
    pub(crate) earlier_views: Vec<Weak<View>>,
    pub(crate) owes_full_merge: bool,
    /// What the owner last gave to [`Keeper::set_time`], and what that was as this run's last flush began.
    pub(crate) time: u64,
    flushed_as_of: Option<u64>,
}

impl Keeper {
    pub(crate) fn new(
        folder: Box<dyn Folder>,
        facts: Facts,
        view: View,
        tail: Tail,
        limits: Limits,
    ) -> Keeper {
        let reader = Reader {
            view: Arc::new(RwLock::new(Arc::new(view))),
            limits,
            is_cramped: Arc::default(),
            rows_moved: Arc::default(),
        };
        Keeper {
            folder,
            reader,
            tail: Arc::new(Mutex::new(tail)),
            time: facts.clean_as_of.unwrap_or(0),
            facts,
            merges: Vec::new(),
            retired: Vec::new(),
            earlier_views: Vec::new(),
            owes_full_merge: false,
            flushed_as_of: None,
        }
    }

    /// Dates what has been committed so far, on any scale.
    pub fn set_time(&mut self, time: u64) {
        self.time = time;
    }

    /// No file has a value that was replaced or removed by then. A merge of all runs moves it on, and so does a
    /// [cleaning](crate::Erasure::cleaning).
    pub fn clean_as_of(&self) -> u64 {
        self.facts.clean_as_of.unwrap_or(0)
    }

    pub(crate) fn note_clean(&mut self, time: u64) -> Result<()> {
        (self.facts.clean_as_of, self.flushed_as_of) = (Some(time), Some(time));
        Manifest::write(&*self.folder, &self.facts, &self.reader.view())
    }

    /// Whether no merge is under way, and readers have only the present files.
    pub(crate) fn is_at_rest(&mut self) -> Result<bool> {
        let is_at_rest = self.merges.is_empty() && self.earlier_views.iter().all(|it| it.strong_count() == 0);
        if is_at_rest && !self.retired.is_empty() {
            self.close_retired()?;
        }
        Ok(is_at_rest)
    }

    pub(crate) fn drop_witness_copies(&self) -> Result<()> {
        Witness::drop_copies(&*self.folder, &self.tail)
    }

    /// Flushes if a journal is full, and says whether it did.
    pub fn flush_if_due(&mut self) -> Result<bool> {
        let view = self.reader.view();
        let is_due = view.journals.len() > 1 || self.reader.journal_fill() >= 100;
        if !is_due || view.runs.len() >= RUNS_MAX {
            return Ok(false);
        }
        let has_sealed = view.journals.len() > 1;
        drop(view);
        if has_sealed { self.flush_sealed() } else { self.flush() }.map(|()| true)
    }

    /// Moves all that has been committed to tables.
    pub fn flush(&mut self) -> Result<()> {
        let time = self.time;
        let mut view = View::clone(&self.reader.view());
        if view.newest_journal().index.read().len > PAGE as u64 {
            let age = view.newest_journal().file.name.age + 1;
            let journal = Arc::new(Journal::create(&*self.folder, age, self.reader.limits)?);
            view.journals.push(Arc::clone(&journal));
            self.publish(view)?;
            self.tail.lock().switch_to(journal)?;
        }
        self.flush_sealed()?;
        self.flushed_as_of = Some(time);
        Ok(())
    }

    fn flush_sealed(&mut self) -> Result<()> {
        let rows_len = self.reader.usage().flush_bytes;
        self.make_room(rows_len + rows_len / INDEX_PARTS + self.reader.limits.journal_len(true))?;
        let mut view = View::clone(&self.reader.view());
        let sealed: Vec<_> = view.journals.drain(..view.journals.len() - 1).collect();
        let Some(age) = sealed.last().map(|journal| journal.file.name.age) else { return Ok(()) };
        for journal in &sealed {
            journal.warm()?;
            self.facts.flushed = self.facts.flushed.max(journal.index.read().last_batch);
        }
        let (mut cursor, mut run) = (Cursor::new(&sealed, &[], Key::MIN, Patience::Full)?, Run::default());
        let mut garbage = 0;
        let mut is_needed = |key, is_removal| {
            let probe = Probe::of(key);
            let hidden = view.runs.iter().rev().find_map(|run| run.find(key, probe));
            let hidden = hidden.map(|(table, block)| table.row_len_in(block, key));
            garbage += hidden.map_or(0, |len| len + if is_removal { HEADER_LEN } else { 0 }) as u64;
            // A power cut may bring back an earlier journal without the later, and salvage would read it.
            let is_in_two = || sealed.iter().filter(|journal| journal.find(key, probe).is_some()).count() > 1;
            let is_last_guard = is_removal && hidden.is_none() && is_in_two();
            garbage += if is_last_guard { HEADER_LEN as u64 } else { 0 };
            hidden.is_some() || !is_removal || is_last_guard
        };
        let len = sealed.iter().map(|journal| journal.index.read().rows_len).sum();
        while let Some(table) =
            self.write_table(&mut cursor, age, (len, self.table_len()), &[], &mut is_needed)?
        {
            run.tables.push(table);
        }
        drop(cursor);
        drop(sealed);
        self.facts.garbage += garbage;
        view.runs.extend((!run.tables.is_empty()).then_some(run));
        self.publish(view)
    }

    /// Takes a step of a merge if any is due, and says whether it did. `is_quiet` if nothing is being written.
    pub fn merge_if_due(&mut self, is_quiet: bool) -> Result<bool> {
        self.merge(None, is_quiet)
    }

    /// With `garbage_max`, any more than that is worth a merge of all runs.
    pub(crate) fn merge(&mut self, garbage_max: Option<u64>, is_quiet: bool) -> Result<bool> {
        let squeezed_len = self.squeezed_table_len()?;
        let mut view = View::clone(&self.reader.view());
        // A store that can't go on without room has nothing to lose.
        let garbage = self.facts.garbage;
        let pays = |view: &View, inputs: &Range<usize>| {
            garbage_max.is_some() || squeeze::pays(view, inputs, garbage, squeezed_len)
        };
        if let Some(inputs) =
            self.due_merges(&view, garbage_max.or(squeezed_len), is_quiet).find(|it| pays(&view, it))
        {
            let tables = view.runs[inputs.clone()].iter().flat_map(|run| &run.tables);
            let age = tables.map(|table| table.file.name.age).max().unwrap_or_default();
            let is_full = inputs.len() == view.runs.len();
            let expected_garbage = if is_full { self.facts.garbage } else { 0 };
            let cleans_as_of = self.flushed_as_of.filter(|_| is_full);
            self.owes_full_merge &= !is_full;
            view.runs.insert(inputs.end, Run::default());
            self.merges.push(Merge { inputs, next: Key::MIN, age, expected_garbage, cleans_as_of });
        }
        let Some(mut merge) = self.merges.pop_if(|it| pays(&view, &it.inputs)) else { return Ok(false) };
        let mut cursor = Cursor::new(&[], &view.runs[merge.inputs.clone()], merge.next, Patience::Full)?;
        let len = view.runs[merge.inputs.clone()].iter().map(Run::bytes).sum();
        let len_max = squeezed_len.unwrap_or_else(|| self.table_len());
        // A removal is needed only while an older run may have the row.
        let is_needed = |_, is_removal: bool| !is_removal || merge.inputs.start > 0;
        let newer = &view.runs[merge.inputs.end + 1..];
        let table = self.write_table(&mut cursor, merge.age, (len, len_max), newer, is_needed)?;
        let freed = cursor.passed - table.as_ref().map_or(0, |table| table.listing.rows_len.into());
        let next = cursor.key();
        view.runs[merge.inputs.end].tables.extend(table);
        merge.expected_garbage = merge.expected_garbage.saturating_sub(freed);
        self.facts.garbage = self.facts.garbage.saturating_sub(freed);
        if let Some(next) = next {
            for run in &mut view.runs[merge.inputs.clone()] {
                *run = Run { floor: next.max(run.floor), tables: run.tables_from(next).to_vec() };
            }
            self.merges.push(Merge { next, ..merge });
        } else {
            self.facts.garbage = self.facts.garbage.saturating_sub(merge.expected_garbage);
            let is_output_empty = view.runs[merge.inputs.end].tables.is_empty();
            view.runs.drain(merge.inputs.start..merge.inputs.end + usize::from(is_output_empty));
            if let Some(time) = merge.cleans_as_of {
                self.drop_witness_copies()?;
                self.facts.clean_as_of = Some(time);
            }
        }
        self.publish(view).map(|()| true)
    }

    fn due_merges(
        &self,
        view: &View,
        garbage_max: Option<u64>,
        is_quiet: bool,
    ) -> impl Iterator<Item = Range<usize>> + use<> {
        let (limits, lens) = (self.reader.limits, view.runs.iter().map(Run::bytes).collect::<Vec<_>>());
        let first_free = self.merges.last().map_or(0, |merge| merge.inputs.end + 1);
        let is_wasteful = self.owes_full_merge
            || garbage_max.is_some_and(|max| self.facts.garbage > max)
            || limits.is_wasteful(self.facts.garbage, lens.iter().sum(), is_quiet, self.reader.is_cramped());
        let all = (first_free == 0 && is_wasteful).then_some(0..lens.len());
        let alike =
            limits.alike(&lens[first_free..]).map(|runs| first_free + runs.start..first_free + runs.end);
        all.into_iter().chain(alike)
    }

    pub(crate) fn table_len(&self) -> u64 {
        self.reader.limits.table_len(self.reader.usage().table_bytes)
    }

    /// Writes the cursor's next rows as one table, unless none of them is needed. `left` is the most that it has.
    fn write_table(
        &self,
        cursor: &mut Cursor,
        age: u64,
        (left, len_max): (u64, u64),
        newer: &[Run],
        mut is_needed: impl FnMut(Key, bool) -> bool,
    ) -> Result<Option<Arc<Table>>> {
        let mut table: Option<Builder> = None;
        while let Some(key) = cursor.key()
            && table.as_ref().is_none_or(|table| table.len() < len_max)
        {
            let is_hidden = || newer.iter().any(|run| run.find(key, Probe::of(key)).is_some());
            let row = if !newer.is_empty() && cursor.is_wiped()? && is_hidden() {
                None
            } else {
                Some(cursor.row()?)
            };
            if let Some(row) = row.filter(|row| is_needed(row.header.key, row.header.is_removal())) {
                let table = match &mut table {
                    Some(table) => table,
                    none => none.insert(Builder::new(NamedFile::create(
                        &*self.folder,
                        Name::draw(age, Role::Table),
                        left.min(len_max),
                    )?)),
                };
                table.push(row)?;
            }
            cursor.advance()?;
            self.reader.rows_moved.fetch_add(1, Ordering::Relaxed);
        }
        table.map(|table| table.finish().map(Arc::new)).transpose()
    }

    /// Makes `view` the store, on the disk and then for readers, and removes the files that it no longer has.
    fn publish(&mut self, view: View) -> Result<()> {
        Manifest::write(&*self.folder, &self.facts, &view)?;
        voids::mark(&*self.folder, &view)?;
        let (kept, view) = (view.names().collect::<BTreeSet<_>>(), Arc::new(view));
        let old = std::mem::replace(&mut *self.reader.view.write(), view);
        for file in old.files().filter(|file| !kept.contains(&file.name)) {
            let is_recycled = self.reader.is_cramped();
            if !is_recycled {
                self.folder.remove(&file.name.to_string())?;
            }
            self.retired.push((Arc::clone(file), is_recycled));
        }
        self.earlier_views.push(Arc::downgrade(&old));
        drop(old);
        self.earlier_views.retain(|view| view.strong_count() > 0);
        self.close_retired()
    }

    /// Frees the room of removed files that readers have let go of, and the memory of old fetches.
    pub fn close_retired(&mut self) -> Result<()> {
        self.folder.age_fetched();
        let closed = self.retired.extract_if(.., |(file, _)| Arc::strong_count(file) == 1);
        for file in closed.filter_map(|(file, is_recycled)| is_recycled.then_some(file)) {
            // Its values would outlast every merge, in the reserve and past the ends of later files.
            let (name, is_blank) = (file.name.to_string(), file.file.blank().is_ok());
            drop(file);
            if is_blank { self.folder.recycle(&name) } else { self.folder.remove(&name) }?;
        }
        Ok(())
    }

    /// Writes to a file that was removed succeed, and would be acknowledged.
    pub fn check_files_exist(&self) -> Result<()> {
        let present: BTreeSet<_> = self.folder.list().map_err(reading("the store"))?.into_iter().collect();
        let (view, fixed) = (self.reader.view(), [manifest::NAME, witness::NAME].map(String::from));
        let missing =
            view.names().map(|name| name.to_string()).chain(fixed).find(|name| !present.contains(name));
        missing.map_or(Ok(()), |name| Err(Error::Damaged(format!("{name} was removed"))))
    }
}
