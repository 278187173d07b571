//! Lists a span of the ring in ID order, many slices at a time.
//!
//! Slices are cut just ahead of the output, each about two pages wide, so that memory stays bounded
//! however large the ring is, and one cursor is enough to resume from.

use std::collections::VecDeque;

use ringkeep_core::{Id, Span};
use tokio::sync::mpsc;
use tokio::task::JoinHandle;

use super::slice::{Chunk, PAGES_MAX, Source};
use crate::backup::{Backup, Known};

const SLICES_IN_FLIGHT: usize = 16;
/// An owner reads more than this for one page, so a slice's fingerprints are seldom sent twice.
const KNOWN_RECORDS_MAX: usize = 4000;
const KNOWN_BYTES_MAX: usize = 1 << 20;

pub struct Walk {
    source: Source,
    in_flight: VecDeque<(Span, JoinHandle<anyhow::Result<Chunk>>)>,
    uncut: Option<Span>,
    /// Unknown until the first page has shown how dense the ring is.
    width: Option<u128>,
    turn: usize,
    slices_max: usize,
    backup: Option<mpsc::Receiver<anyhow::Result<Vec<Known>>>>,
    /// The backup's next records, from the start of `uncut`.
    known: VecDeque<Known>,
}

impl Walk {
    pub fn new(source: Source, span: Option<Span>, backup: Option<&Backup>) -> anyhow::Result<Walk> {
        let backup =
            backup.zip(span).map(|(backup, span)| backup.read(span, source.prefix.0.clone())).transpose()?;
        let (in_flight, known) = Default::default();
        Ok(Walk {
            source,
            in_flight,
            uncut: span,
            width: None,
            turn: 0,
            slices_max: SLICES_IN_FLIGHT,
            backup,
            known,
        })
    }

    /// For one of many walks, which starts at the `turn`th node.
    pub fn narrowed(self, slices_max: usize, turn: usize) -> Walk {
        Walk { slices_max, turn, ..self }
    }

    /// Each chunk starts where the last one ended.
    pub async fn next(&mut self) -> anyhow::Result<Option<Chunk>> {
        while let Some(uncut) = self.uncut.filter(|_| self.in_flight.len() < self.slices_max) {
            let last = Id(uncut.first.0.saturating_add(self.width.unwrap_or(u128::MAX))).min(uncut.last);
            let (known, last) = self.take_known(last).await?;
            let slice = Span::new(uncut.first, last);
            self.uncut = uncut.without(slice).next();
            let task = self.start(slice, known);
            self.in_flight.push_back((slice, task));
        }
        let Some((slice, task)) = self.in_flight.pop_front() else { return Ok(None) };
        let mut chunk = task.await??;
        let width = chunk.covered.first.distance_to(chunk.covered.last);
        self.width = Some(match chunk.pages {
            1 => width.saturating_mul(2).saturating_add(1),
            PAGES_MAX => width / 2,
            _ => width,
        });
        if let Some(rest) = slice.without(chunk.covered).next() {
            let mut unread = std::mem::take(&mut chunk.unread);
            if self.in_flight.is_empty() && self.uncut.is_none() {
                unread.append(&mut self.known);
                (self.uncut, self.known) = (Some(rest), unread);
            } else {
                let task = self.start(rest, unread);
                self.in_flight.push_front((rest, task));
            }
        }
        Ok(Some(chunk))
    }

    /// The backup's records up to `last`, or up to an earlier ID if they are too many.
    async fn take_known(&mut self, last: Id) -> anyhow::Result<(VecDeque<Known>, Id)> {
        let (mut taken, mut len) = (VecDeque::new(), 0);
        loop {
            while let Some(backup) = self.backup.as_mut().filter(|_| self.known.is_empty()) {
                match backup.recv().await {
                    Some(batch) => self.known = batch?.into(),
                    None => self.backup = None,
                }
            }
            match self.known.front().map(|next| next.id).filter(|&next| next <= last) {
                None => return Ok((taken, last)),
                Some(next) if taken.len() == KNOWN_RECORDS_MAX || len >= KNOWN_BYTES_MAX => {
                    return Ok((taken, next.previous()));
                }
                Some(_) => taken.extend(self.known.pop_front().inspect(|known| len += known.len())),
            }
        }
    }

    fn start(&mut self, slice: Span, known: VecDeque<Known>) -> JoinHandle<anyhow::Result<Chunk>> {
        self.turn += 1;
        tokio::spawn(self.source.clone().read(slice, known, self.turn))
    }
}
