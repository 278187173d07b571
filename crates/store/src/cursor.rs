//! Reads rows in the order of their keys, from journals and runs at once.

use std::ops::{Bound, Range};
use std::sync::Arc;

use crate::files::{NamedFile, Patience};
use crate::journal::{Journal, Place};
use crate::key::Key;
use crate::row::{HEADER_LEN, Header, Row};
use crate::table::Table;
use crate::view::Run;
use crate::{Result, wipe};

/// Reads start short, since most scans are, and double up to the longest.
const READ_MIN: usize = 4 << 10;
const READ_MAX: usize = 128 << 10;
/// How many of a journal's places are copied out under its lock.
const PLACES_A_TURN: usize = 64;

/// Some bytes of one file.
#[derive(Default)]
struct Window {
    offset: u64,
    len: usize,
    buffer: Vec<u8>,
}

impl Window {
    fn has(&self, offset: u64, len: usize) -> bool {
        offset >= self.offset && offset + len as u64 <= self.offset + self.len as u64
    }

    fn load(&mut self, file: &NamedFile, offset: u64, len: usize, patience: Patience) -> Result<()> {
        if self.buffer.len() < len {
            self.buffer = vec![0; len];
        }
        self.len = 0;
        file.read(offset, &mut self.buffer[..len], patience)?;
        (self.offset, self.len) = (offset, len);
        Ok(())
    }

    fn from(&self, offset: u64) -> &[u8] {
        &self.buffer[(offset - self.offset) as usize..self.len]
    }
}

struct JournalCursor<'a> {
    journal: &'a Journal,
    /// The coming rows, last first.
    places: Vec<(Key, Place)>,
    window: Window,
}

impl JournalCursor<'_> {
    fn seek(&mut self, from: Bound<Key>) {
        let index = self.journal.index.read();
        let places = index.places.range((from, Bound::Unbounded)).take(PLACES_A_TURN);
        self.places.extend(places.map(|(key, place)| (*key, *place)));
        self.places.reverse();
    }

    fn advance(&mut self) {
        if let Some((key, _)) = self.places.pop()
            && self.places.is_empty()
        {
            self.seek(Bound::Excluded(key));
        }
    }

    fn row(&mut self, patience: Patience) -> Result<Row<'_>> {
        let mut places = self.places.iter().rev().map(|(_, place)| *place);
        let (file, first) = (&self.journal.file, places.next().expect("the cursor is at a row"));
        let (offset, mut len) = (u64::from(first.offset), first.len);
        if !self.window.has(offset, len as usize) {
            // The rows of a sorted batch lie side by side.
            for place in places {
                if place.offset != first.offset + len || (len + place.len) as usize > READ_MAX {
                    break;
                }
                len += place.len;
            }
            self.window.load(file, offset, len as usize, patience)?;
        }
        Row::decode(self.window.from(offset), file.name.salt, offset).ok_or_else(|| file.damaged(offset))
    }
}

struct RunCursor<'a> {
    /// The table that the cursor is in, and those after it.
    tables: &'a [Arc<Table>],
    offset: u64,
    header: Option<Header>,
    window: Window,
    read_len: usize,
}

impl<'a> RunCursor<'a> {
    fn new(run: &'a Run, from: Key, patience: Patience) -> Result<RunCursor<'a>> {
        let from = from.max(run.floor);
        let tables = run.tables_from(from);
        let offset = tables.first().map_or(0, |table| table.block_from(from).start.into());
        let mut cursor =
            RunCursor { tables, offset, header: None, window: Window::default(), read_len: READ_MIN };
        cursor.read_header(patience)?;
        while cursor.header.is_some_and(|header| header.key < from) {
            cursor.advance(patience)?;
        }
        Ok(cursor)
    }

    fn need(&mut self, len: usize, patience: Patience) -> Result<()> {
        if !self.window.has(self.offset, len) {
            let table = &self.tables[0];
            let left = (u64::from(table.listing.rows_len) - self.offset) as usize;
            self.window.load(&table.file, self.offset, len.max(self.read_len).min(left), patience)?;
            self.read_len = READ_MAX.min(2 * self.read_len);
        }
        Ok(())
    }

    fn read_header(&mut self, patience: Patience) -> Result<()> {
        self.header = None;
        if let Some(Table { file, .. }) = self.tables.first().map(|table| &**table) {
            self.need(HEADER_LEN, patience)?;
            let header = Header::decode(self.window.from(self.offset), file.name.salt, self.offset);
            self.header = Some(header.ok_or_else(|| file.damaged(self.offset))?);
        }
        Ok(())
    }

    fn advance(&mut self, patience: Patience) -> Result<()> {
        self.offset += self.header.map_or(0, Header::row_len) as u64;
        if self.offset >= self.tables[0].listing.rows_len.into() {
            (self.tables, self.offset, self.window.len) = (&self.tables[1..], 0, 0);
        }
        self.read_header(patience)
    }

    fn row(&mut self, patience: Patience) -> Result<Row<'_>> {
        let header = self.header.expect("the cursor is at a row");
        self.need(header.row_len(), patience)?;
        header.row(self.window.from(self.offset)).ok_or_else(|| self.tables[0].file.damaged(self.offset))
    }

    fn is_wiped(&mut self, patience: Patience) -> Result<bool> {
        let header = self.header.expect("the cursor is at a row");
        self.need(header.row_len(), patience)?;
        let bytes = self.window.from(self.offset);
        Ok(wipe::is_wiped(&bytes[HEADER_LEN..header.row_len()]) && header.row(bytes).is_none())
    }
}

enum Source<'a> {
    Journal(JournalCursor<'a>),
    Run(RunCursor<'a>),
}

impl Source<'_> {
    fn key_and_len(&self) -> Option<(Key, usize)> {
        match self {
            Source::Journal(cursor) => cursor.places.last().map(|(key, place)| (*key, place.len as usize)),
            Source::Run(cursor) => cursor.header.map(|header| (header.key, header.row_len())),
        }
    }

    fn row(&mut self, patience: Patience) -> Result<Row<'_>> {
        match self {
            Source::Journal(cursor) => cursor.row(patience),
            Source::Run(cursor) => cursor.row(patience),
        }
    }

    fn is_wiped(&mut self, patience: Patience) -> Result<bool> {
        if let Source::Run(cursor) = self { cursor.is_wiped(patience) } else { Ok(false) }
    }

    fn advance(&mut self, patience: Patience) -> Result<()> {
        match self {
            Source::Journal(cursor) => cursor.advance(),
            Source::Run(cursor) => cursor.advance(patience)?,
        }
        Ok(())
    }
}

/// Stops at each key once. A row's value is read and checked only when it is asked for.
pub struct Cursor<'a> {
    /// Newest first.
    sources: Vec<Source<'a>>,
    /// The key, and the newest source that has it.
    at: Option<(Key, usize)>,
    patience: Patience,
    /// The length of all the rows that it has gone past, hidden ones too.
    pub passed: u64,
}

impl<'a> Cursor<'a> {
    /// Journals and runs are given oldest first.
    pub fn new(
        journals: &'a [Arc<Journal>],
        runs: &'a [Run],
        from: Key,
        patience: Patience,
    ) -> Result<Cursor<'a>> {
        let mut sources = Vec::with_capacity(journals.len() + runs.len());
        for journal in journals.iter().rev() {
            let mut cursor = JournalCursor { journal, places: Vec::new(), window: Window::default() };
            cursor.seek(Bound::Included(from));
            sources.push(Source::Journal(cursor));
        }
        for run in runs.iter().rev() {
            sources.push(Source::Run(RunCursor::new(run, from, patience)?));
        }
        let mut cursor = Cursor { sources, at: None, patience, passed: 0 };
        cursor.settle();
        Ok(cursor)
    }

    fn settle(&mut self) {
        let keys = self.sources.iter().enumerate();
        self.at = keys.filter_map(|(nth, source)| Some((source.key_and_len()?.0, nth))).min();
    }

    /// `None` past the end.
    pub fn key(&self) -> Option<Key> {
        self.at.map(|(key, _)| key)
    }

    /// The newest row of the key.
    pub fn row(&mut self) -> Result<Row<'_>> {
        self.sources[self.at.expect("the cursor is at a row").1].row(self.patience)
    }

    /// Whether that row is wiped, as it may be if the store has newer runs than the cursor's.
    pub fn is_wiped(&mut self) -> Result<bool> {
        self.sources[self.at.expect("the cursor is at a row").1].is_wiped(self.patience)
    }

    /// The sources whose rows of the key are hidden by that one.
    fn hidden(&mut self) -> impl Iterator<Item = &mut Source<'a>> {
        let (key, newest) = self.at.expect("the cursor is at a row");
        self.sources[newest + 1..].iter_mut().filter(move |it| it.key_and_len().is_some_and(|at| at.0 == key))
    }

    /// Checks every row of the key.
    pub fn check(&mut self) -> Result<()> {
        let patience = self.patience;
        self.row()?;
        self.hidden()
            .try_for_each(|it| if it.is_wiped(patience)? { Ok(()) } else { it.row(patience).map(drop) })
    }

    /// Where the tables' hidden values of the key lie, but for those that are wiped.
    pub fn stale_values(&mut self) -> Result<Vec<(&'a NamedFile, Range<u64>)>> {
        let (mut values, patience) = (Vec::new(), self.patience);
        for source in self.hidden() {
            if let Source::Run(cursor) = source {
                let len = cursor.header.map_or(0, Header::row_len);
                if len >= HEADER_LEN + wipe::VALUE_LEN_MIN && !cursor.is_wiped(patience)? {
                    let value = cursor.offset + HEADER_LEN as u64..cursor.offset + len as u64;
                    values.push((&*cursor.tables[0].file, value));
                }
            }
        }
        // If the newest is damaged, salvage has a use for them.
        if values.is_empty() { Ok(values) } else { self.row().map(|_| values) }
    }

    pub fn advance(&mut self) -> Result<()> {
        let Some((key, newest)) = self.at else { return Ok(()) };
        for source in &mut self.sources[newest..] {
            if let Some((_, len)) = source.key_and_len().filter(|(other, _)| *other == key) {
                self.passed += len as u64;
                source.advance(self.patience)?;
            }
        }
        self.settle();
        Ok(())
    }
}
