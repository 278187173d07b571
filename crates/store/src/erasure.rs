//! Rids the store's files of values that have been replaced or removed, by whichever of two ways writes less.
//!
//! A merge of all runs writes the whole store. [Wiping](crate::wipe) writes each page that has such a value twice.

use std::ops::{Range, RangeInclusive};

use crate::Result;
use crate::cursor::Cursor;
use crate::files::{NamedFile, Patience};
use crate::journal::PAGE;
use crate::keeper::Keeper;
use crate::key::Key;
use crate::view::View;
use crate::wipe::Patch;

/// A file system that can't write in place needs all of a patch's cost, and a manifest may follow.
const ROOM_SLACK: u64 = 64 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Progress {
    Made,
    /// For a merge, a reader or room.
    Waiting,
    Done,
}

enum Stage {
    Flush,
    /// Adds up what wiping would write.
    Survey {
        cost: u64,
    },
    Wipe,
    Merge,
}

/// Covers the rows of some keys that were replaced or removed before its first step. It goes by key, and steps only
/// between merges, so they don't disturb it.
pub struct Erasure {
    /// In order.
    keys: Vec<RangeInclusive<Key>>,
    may_wipe: bool,
    stage: Stage,
    next: Key,
    is_cleaning: bool,
    /// The keeper's time at the first step.
    as_of: u64,
}

impl Erasure {
    /// Release 0.4.1 takes a wiped value for damage, so `may_wipe` only once that can't open the store.
    pub fn new(keys: impl IntoIterator<Item = RangeInclusive<Key>>, may_wipe: bool) -> Erasure {
        let mut keys = Vec::from_iter(keys);
        keys.sort_by_key(|keys| *keys.start());
        Erasure { keys, may_wipe, stage: Stage::Flush, next: Key::MIN, is_cleaning: false, as_of: 0 }
    }

    /// For keys that are all which matter. Its end moves [`Keeper::clean_as_of`] on.
    pub fn cleaning(self) -> Erasure {
        Erasure { is_cleaning: true, ..self }
    }

    /// Reads about `budget` bytes.
    pub fn step(&mut self, keeper: &mut Keeper, mut budget: u64) -> Result<Progress> {
        if !keeper.is_at_rest()? {
            return Ok(Progress::Waiting);
        }
        let view = keeper.reader.view();
        // No cursor reaches the rows under a floor, or what an earlier release left after a table's end.
        let is_out_of_reach = |keeper: &Keeper| {
            view.runs.iter().any(|run| run.floor > Key::MIN || keeper.facts.clean_as_of.is_none())
        };
        match self.stage {
            Stage::Flush => {
                self.as_of = keeper.time;
                // What 0.4.1 has left after a journal's end is in no index either.
                let must_flush = keeper.facts.clean_as_of.is_none() || self.is_in_journals(&view);
                drop(view);
                if must_flush {
                    keeper.flush()?;
                }
                self.stage = Stage::Survey { cost: 0 };
            }
            Stage::Merge if keeper.owes_full_merge => return Ok(Progress::Waiting),
            Stage::Merge => return self.finish(keeper),
            _ if is_out_of_reach(keeper) => (keeper.owes_full_merge, self.stage) = (true, Stage::Merge),
            Stage::Survey { mut cost } => {
                let mut last_pages = Vec::new();
                let is_over = self.visit_stale(&view, &mut budget, |file, value| {
                    cost += 2 * new_pages(&mut last_pages, file, value) * PAGE as u64;
                    Ok(true)
                })?;
                if cost > if self.may_wipe { keeper.reader.usage().table_bytes } else { 0 } {
                    (keeper.owes_full_merge, self.stage) = (true, Stage::Merge);
                } else if !is_over {
                    self.stage = Stage::Survey { cost };
                } else if cost == 0 {
                    return self.finish(keeper);
                } else {
                    (self.stage, self.next) = (Stage::Wipe, Key::MIN);
                }
            }
            Stage::Wipe => {
                while budget > 0 {
                    let (mut patch, first) = (Patch::default(), self.next);
                    let wipe = |file: &NamedFile, value| patch.wipe(file, value).map(|()| !patch.is_full());
                    let is_over = self.visit_stale(&view, &mut budget, wipe)?;
                    if keeper.folder.room_if_under(patch.cost() + ROOM_SLACK)?.is_some() {
                        self.next = first;
                        return Ok(Progress::Waiting);
                    }
                    patch.apply(&*keeper.folder, keeper.reader.is_cramped())?;
                    if is_over {
                        return self.finish(keeper);
                    }
                }
            }
        }
        Ok(Progress::Made)
    }

    fn is_in_journals(&self, view: &View) -> bool {
        view.journals.iter().any(|journal| {
            let index = journal.index.read();
            self.keys.iter().any(|keys| index.places.range(keys.clone()).next().is_some())
        })
    }

    /// Goes on through the tables' values that a newer table hides, until `visit` has had enough or the budget is
    /// spent. Returns whether it came to the end.
    fn visit_stale(
        &mut self,
        view: &View,
        budget: &mut u64,
        mut visit: impl FnMut(&NamedFile, Range<u64>) -> Result<bool>,
    ) -> Result<bool> {
        if view.runs.len() < 2 {
            return Ok(true);
        }
        let (from, mut wants_more) = (self.next, true);
        for keys in self.keys.iter().filter(|keys| from <= *keys.end()) {
            let mut cursor = Cursor::new(&[], &view.runs, from.max(*keys.start()), Patience::Full)?;
            while let Some(key) = cursor.key().filter(|key| keys.contains(key)) {
                if !wants_more || *budget == 0 {
                    self.next = key;
                    return Ok(false);
                }
                for (file, value) in cursor.stale_values()? {
                    wants_more &= visit(file, value)?;
                }
                cursor.advance()?;
                *budget = budget.saturating_sub(std::mem::take(&mut cursor.passed));
            }
        }
        Ok(true)
    }

    fn finish(&self, keeper: &mut Keeper) -> Result<Progress> {
        keeper.drop_witness_copies()?;
        if self.is_cleaning {
            keeper.note_clean(self.as_of)?;
        }
        Ok(Progress::Done)
    }
}

/// How many of a value's pages no earlier value was on. Those of one file come in order.
fn new_pages(last_pages: &mut Vec<(u64, u64)>, file: &NamedFile, value: Range<u64>) -> u64 {
    let (first, last) = (value.start / PAGE as u64, (value.end - 1) / PAGE as u64);
    let earlier = last_pages.extract_if(.., |(salt, _)| *salt == file.name.salt).next();
    last_pages.push((file.name.salt, last));
    last - first + u64::from(earlier.is_none_or(|(_, page)| page != first))
}
