//! Lists one stretch of the ring, a page at a time.

use std::collections::VecDeque;

use ringkeep_core::Span;

use super::slice::{Chunk, Source};
use super::spool::Piece;
use crate::backup::Known;

/// About what an orderer reads for one page.
const KNOWN_RECORDS_MAX: usize = 4000;
const KNOWN_BYTES_MAX: usize = 2 << 20;
/// Each of many lanes holds this much of the backup in memory.
const HELD_BYTES_MAX: usize = 640 << 10;

pub struct Lane {
    pub source: Source,
    pub unread: Option<Span>,
    /// Which node it asks first.
    pub turn: usize,
    /// The backup's records from the start of `unread`, and those after them.
    pub known: VecDeque<Known>,
    pub spooled: VecDeque<Piece>,
}

impl Lane {
    /// Each chunk starts where the last one ended.
    pub async fn next(&mut self) -> anyhow::Result<Option<Chunk>> {
        let Some(unread) = self.unread else { return Ok(None) };
        let later = self.split_known()?;
        let slice = Span::new(unread.first, later.front().map_or(unread.last, |next| next.id.previous()));
        let known = std::mem::replace(&mut self.known, later);
        let mut chunk = self.source.clone().read(slice, known, self.turn).await?;
        chunk.unread.append(&mut self.known);
        self.known = std::mem::take(&mut chunk.unread);
        self.unread = unread.without(chunk.covered).next();
        Ok(Some(chunk))
    }

    /// Leaves a slice's worth in `known`, and returns the rest, which is empty only at the lane's end.
    fn split_known(&mut self) -> anyhow::Result<VecDeque<Known>> {
        let (mut count, mut len, mut held) = (0, 0, 0);
        loop {
            while count == self.known.len() {
                let Some(piece) = self.spooled.pop_front() else { return Ok(VecDeque::new()) };
                self.known.extend(Known::unpack(piece.take()?.into()));
            }
            if count == KNOWN_RECORDS_MAX || len >= KNOWN_BYTES_MAX || held >= HELD_BYTES_MAX {
                return Ok(self.known.split_off(count));
            }
            let next = &self.known[count];
            (count, len, held) = (count + 1, len + next.value_len as usize, held + next.len());
        }
    }
}
