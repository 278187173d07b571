//! Lists a span of the ring from many orderers at once.
//!
//! Neighbouring IDs have one orderer, so a listing in order would run at one volunteer's upload cap. The span is cut
//! into *lanes* of about a range each, and their chunks wait in a spool for their turn. So one cursor is enough to
//! resume from.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use anyhow::Context;
use ringkeep_core::{Id, Span};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;

use super::lane::Lane;
use super::slice::{Chunk, Source};
use super::spool::{Piece, Shelf, Spool};
use crate::backup::{Backup, Known};

const LANES_MIN: usize = 16;
/// So many lanes may have ended for each that runs, while a slow one holds the output up.
const LEAD: usize = 8;
/// About what one node of a large ring owns. An interrupted export fetches the lanes' bytes again.
const LANE_BYTES: u64 = 64 << 20;
const LANE_BYTES_MIN: u64 = 1 << 20;
/// For the lanes that run at once. A file for each would be more than a process may open.
const SHELVES: usize = 4;
const PIECE_BYTES: usize = 32 << 10;

#[derive(Clone, Copy, PartialEq)]
pub enum Order {
    /// Each chunk starts where the last one ended.
    ById,
    Any,
}

/// What the walk's reader and its lanes know of each other.
#[derive(Clone, Copy, Default)]
struct Tally {
    /// Where the chunk that the reader needs begins. Its lane goes on however full the spool is.
    wanted: Option<Id>,
    lanes_ended: usize,
    lanes_read: usize,
    ids: f64,
    bytes: f64,
    records: u64,
}

impl Tally {
    fn add(&mut self, chunk: &Chunk) {
        self.ids += width(chunk.covered);
        self.bytes += chunk.bytes.len() as f64;
        self.records += chunk.counts.unchanged + chunk.counts.differences();
    }
}

struct Spooled {
    chunk: Chunk,
    bytes: Piece,
    ends_lane: bool,
}

pub struct Walk {
    span: Option<Span>,
    order: Order,
    tally: watch::Sender<Tally>,
    arrivals: mpsc::UnboundedReceiver<(Id, anyhow::Result<Spooled>)>,
    /// A failure waits for its turn too, so that all before it is kept.
    arrived: BTreeMap<Id, anyhow::Result<Spooled>>,
    cutter: JoinSet<anyhow::Result<()>>,
}

pub fn width(span: Span) -> f64 {
    span.first.distance_to(span.last) as f64 + 1.0
}

impl Walk {
    pub fn new(
        source: Source,
        span: Option<Span>,
        backup: Option<&Backup>,
        spool: Spool,
        order: Order,
    ) -> anyhow::Result<Walk> {
        let read = |(backup, span): (&Backup, _)| {
            backup.read(span, source.prefix.0.clone(), source.form.has_old_values())
        };
        let backup = backup.zip(span).map(read).transpose()?;
        let wanted = span.filter(|_| order == Order::ById).map(|span| span.first);
        let tally = watch::Sender::new(Tally { wanted, ..Tally::default() });
        let ((sender, arrivals), mut tasks) = (mpsc::unbounded_channel(), JoinSet::new());
        let spool = Arc::new(spool);
        let cutter = Cutter {
            source,
            shelf: spool.shelf(),
            tally: tally.clone(),
            sender,
            backup,
            known: VecDeque::new(),
        };
        let run = async move |span| {
            cutter.source.client.watch_readiness().await;
            cutter.run(span, order, spool).await
        };
        span.map(|span| tasks.spawn(run(span)));
        Ok(Walk { span, order, tally, arrivals, arrived: BTreeMap::new(), cutter: tasks })
    }

    /// The share of its span that has been fetched, given out or not, and the records there.
    pub fn fetched(&self) -> (f64, u64) {
        let tally = self.tally.borrow();
        (self.span.map_or(1.0, |span| tally.ids / width(span)), tally.records)
    }

    /// It may be cancelled.
    pub async fn next(&mut self) -> anyhow::Result<Option<Chunk>> {
        loop {
            let wanted = self.tally.borrow().wanted;
            if let Some(first) = self.arrived.first_entry()
                && (self.order == Order::Any || Some(*first.key()) == wanted)
            {
                let Spooled { chunk, bytes, ends_lane } = first.remove()?;
                let bytes = bytes.take()?;
                self.tally.send_modify(|tally| {
                    tally.wanted = wanted.map(|_| chunk.covered.last.next());
                    tally.lanes_read += usize::from(ends_lane);
                });
                return Ok(Some(Chunk { bytes, ..chunk }));
            }
            let Some((first, next)) = self.arrivals.recv().await else {
                // A lane that had panicked would otherwise pass for a finished one.
                return self.cutter.join_next().await.transpose()?.transpose().map(|_| None);
            };
            self.arrived.insert(first, next);
        }
    }
}

/// Cuts lanes, gives each its part of the backup, and runs them.
struct Cutter {
    source: Source,
    shelf: Arc<Shelf>,
    tally: watch::Sender<Tally>,
    sender: mpsc::UnboundedSender<(Id, anyhow::Result<Spooled>)>,
    backup: Option<mpsc::Receiver<anyhow::Result<Vec<Known>>>>,
    /// The backup's next records.
    known: VecDeque<Known>,
}

impl Cutter {
    async fn run(mut self, span: Span, order: Order, spool: Arc<Spool>) -> anyhow::Result<()> {
        let (mut uncut, mut lanes, mut tally) = (Some(span), JoinSet::new(), self.tally.subscribe());
        let pace = Arc::clone(&self.source.pace);
        let range = width(Span::ALL) / self.source.client.reach().nodes as f64;
        let widest = range.min(width(span) / pace.pages_max as f64);
        let lane_bytes = (spool.capacity / 2 / pace.pages_max as u64).clamp(LANE_BYTES_MIN, LANE_BYTES);
        for turn in 0.. {
            let Some(rest) = uncut else { break };
            // The first chunk shows how dense the ring is.
            let has_room = |it: &Tally| {
                let at_once = pace.pages().max(LANES_MIN);
                (turn == 0 || it.ids > 0.0)
                    && turn < (it.lanes_ended + at_once).min(it.lanes_read + LEAD * at_once)
                    && spool.len() < spool.capacity / 2
            };
            let Tally { ids, bytes, .. } = *tally.wait_for(has_room).await?;
            if turn % (pace.pages_max / SHELVES) == 0 {
                self.shelf = spool.shelf();
            }
            let by_bytes = (order == Order::ById && bytes > 0.0).then(|| lane_bytes as f64 * ids / bytes);
            let end = rest.first.0.saturating_add(by_bytes.map_or(widest, |it| it.min(widest)) as u128);
            let (spooled, last) = self.spool_known(Id(end).min(rest.last), lane_bytes).await?;
            let stretch = Span::new(rest.first, last);
            uncut = rest.without(stretch).next();
            let (source, known) = (self.source.clone(), VecDeque::new());
            let mut lane = Lane { source, unread: Some(stretch), turn, known, spooled };
            if turn == 0 && lane.spooled.is_empty() {
                // It was cut blind, and may be far too long.
                let chunk = lane.next().await?.context("a lane is never empty")?;
                uncut = rest.without(chunk.covered).next();
                self.outlet().send(chunk, true)?;
            } else {
                lanes.spawn(self.outlet().drain(lane));
            }
            std::iter::from_fn(|| lanes.try_join_next()).try_for_each(|ended| ended)?;
        }
        while lanes.join_next().await.transpose()?.is_some() {}
        Ok(())
    }

    /// The backup's records up to `last`, or up to an earlier ID if they are too many.
    async fn spool_known(&mut self, last: Id, len_max: u64) -> anyhow::Result<(VecDeque<Piece>, Id)> {
        let (mut pieces, mut piece, mut len) = (VecDeque::new(), Vec::new(), 0);
        let last = loop {
            while let Some(backup) = self.backup.as_mut().filter(|_| self.known.is_empty()) {
                match backup.recv().await {
                    Some(batch) => self.known = batch?.into(),
                    None => self.backup = None,
                }
            }
            match self.known.front().filter(|next| next.id <= last) {
                None => break last,
                Some(next) if len >= len_max => break next.id.previous(),
                Some(next) => next.pack(&mut piece),
            }
            self.known.pop_front();
            if piece.len() >= PIECE_BYTES {
                len += piece.len() as u64;
                pieces.push_back(self.shelf.put(std::mem::take(&mut piece))?);
            }
        };
        pieces.extend((!piece.is_empty()).then(|| self.shelf.put(piece)).transpose()?);
        Ok((pieces, last))
    }

    fn outlet(&self) -> Outlet {
        Outlet { shelf: Arc::clone(&self.shelf), tally: self.tally.clone(), sender: self.sender.clone() }
    }
}

/// Where a lane's chunks go.
struct Outlet {
    shelf: Arc<Shelf>,
    tally: watch::Sender<Tally>,
    sender: mpsc::UnboundedSender<(Id, anyhow::Result<Spooled>)>,
}

impl Outlet {
    async fn drain(self, mut lane: Lane) {
        let mut tally = self.tally.subscribe();
        while let Some(Span { first, .. }) = lane.unread {
            drop(tally.wait_for(|it| it.wanted == Some(first) || self.shelf.has_room()).await);
            let next = lane.next().await;
            let ends_lane = lane.unread.is_none();
            if let Err(error) = next.and_then(|it| it.map_or(Ok(()), |chunk| self.send(chunk, ends_lane))) {
                return drop(self.sender.send((first, Err(error))));
            }
        }
    }

    fn send(&self, mut chunk: Chunk, ends_lane: bool) -> anyhow::Result<()> {
        self.tally.send_modify(|tally| {
            tally.add(&chunk);
            tally.lanes_ended += usize::from(ends_lane);
        });
        let bytes = self.shelf.put(std::mem::take(&mut chunk.bytes))?;
        let _ = self.sender.send((chunk.covered.first, Ok(Spooled { chunk, bytes, ends_lane })));
        Ok(())
    }
}
