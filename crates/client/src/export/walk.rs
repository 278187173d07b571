//! Lists a span of the ring in ID order, many slices at a time.
//!
//! Slices are cut just ahead of the output, each about two pages wide, so that memory stays bounded
//! however large the ring is, and one cursor is enough to resume from.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use ringkeep_core::{Id, Span};
use ringkeep_json::{Blob, Listing, RingId};
use serde::Serialize;
use tokio::task::JoinHandle;

use crate::http::{Client, Request};
use crate::retry::backoff;

const SLICES_IN_FLIGHT: usize = 16;
const SLICE_PAGES_MAX: u32 = 4;
const PAGE_RECORDS_MAX: u32 = 1000;

#[derive(Clone)]
pub struct Source {
    pub client: Client,
    pub keys_only: bool,
    pub gzip: bool,
    pub retry_for: Duration,
}

/// The records of `covered`, as they go into the file.
pub struct Chunk {
    pub covered: Span,
    pub records: u64,
    pub bytes: Vec<u8>,
    pages: u32,
}

pub struct Walk {
    source: Source,
    in_flight: VecDeque<(Span, JoinHandle<anyhow::Result<Chunk>>)>,
    uncut: Option<Span>,
    /// Unknown until the first page has shown how dense the ring is.
    width: Option<u128>,
    turn: usize,
}

impl Walk {
    pub fn new(source: Source, span: Option<Span>) -> Walk {
        Walk { source, in_flight: VecDeque::new(), uncut: span, width: None, turn: 0 }
    }

    /// Each chunk starts where the last one ended.
    pub async fn next(&mut self) -> anyhow::Result<Option<Chunk>> {
        while let Some(uncut) = self.uncut.filter(|_| self.in_flight.len() < SLICES_IN_FLIGHT) {
            let last = Id(uncut.first.0.saturating_add(self.width.unwrap_or(u128::MAX))).min(uncut.last);
            let slice = Span::new(uncut.first, last);
            self.uncut = uncut.without(slice).next();
            let task = self.start(slice);
            self.in_flight.push_back((slice, task));
        }
        let Some((slice, task)) = self.in_flight.pop_front() else { return Ok(None) };
        let chunk = task.await??;
        let width = chunk.covered.first.distance_to(chunk.covered.last);
        self.width = Some(match chunk.pages {
            1 => width.saturating_mul(2).saturating_add(1),
            SLICE_PAGES_MAX => width / 2,
            _ => width,
        });
        if let Some(rest) = slice.without(chunk.covered).next() {
            if self.in_flight.is_empty() && self.uncut.is_none() {
                self.uncut = Some(rest);
            } else {
                let task = self.start(rest);
                self.in_flight.push_front((rest, task));
            }
        }
        Ok(Some(chunk))
    }

    fn start(&mut self, slice: Span) -> JoinHandle<anyhow::Result<Chunk>> {
        self.turn += 1;
        tokio::spawn(self.source.clone().read(slice, self.turn))
    }
}

#[derive(Serialize)]
struct Line {
    key: Blob,
    #[serde(skip_serializing_if = "Option::is_none")]
    value: Option<Blob>,
}

/// Adds a line in the form that `import` reads.
pub fn write_line(out: &mut Vec<u8>, key: Blob, value: Option<Blob>) {
    serde_json::to_writer(&mut *out, &Line { key, value }).expect("blobs always serialize");
    out.push(b'\n');
}

impl Source {
    /// Reads the slice, or as much of it as a few pages hold.
    async fn read(self, slice: Span, turn: usize) -> anyhow::Result<Chunk> {
        let mut chunk = Chunk { covered: slice, records: 0, bytes: Vec::new(), pages: 0 };
        let mut cursor = slice.first;
        loop {
            let page = self.page(Span::new(cursor, slice.last), turn).await?;
            chunk.pages += 1;
            for record in page.records {
                ensure!(
                    self.keys_only || record.value.is_some(),
                    "the node listed a record without its value"
                );
                write_line(&mut chunk.bytes, record.key, record.value);
                chunk.records += 1;
            }
            let Some(RingId(next)) = page.next else { break };
            ensure!(
                cursor < next && next <= slice.last,
                "the node's listing went from ID {cursor} to {next}"
            );
            cursor = next;
            if chunk.pages == SLICE_PAGES_MAX {
                chunk.covered.last = next.previous();
                break;
            }
        }
        if self.gzip {
            chunk.bytes = tokio::task::spawn_blocking(move || super::gzip(&chunk.bytes)).await??;
        }
        Ok(chunk)
    }

    async fn page(&self, span: Span, turn: usize) -> anyhow::Result<Listing> {
        let Span { first, last } = span;
        let query = format!("cursor={first}&last={last}&limit={PAGE_RECORDS_MAX}&values={}", !self.keys_only);
        let request = Request::get(format!("/v1/keys?{query}"));
        let (started, mut failures) = (Instant::now(), 0);
        loop {
            match self.client.send_from(turn, &request).await {
                Err(error) if error.is_passing() && started.elapsed() < self.retry_for => {
                    tokio::time::sleep(backoff(failures)).await;
                    failures += 1;
                }
                reply => {
                    let listing = reply.and_then(|reply| reply.json());
                    return listing.with_context(|| format!("can't list the records from ID {first}"));
                }
            }
        }
    }
}
