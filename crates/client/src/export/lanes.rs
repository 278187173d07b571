//! Reads far-apart stretches of the ring at once, and gives them out in order.
//!
//! Neighbouring IDs have one owner, so a single walk runs at one volunteer's upload cap. Each lane walks its
//! own stretch into a nameless file, where its chunks wait for their turn.

use std::collections::VecDeque;
use std::fs::File;
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Context, ensure};
use ringkeep_core::{Id, Span};
use tokio::sync::mpsc;
use tokio::task::JoinHandle;
use xxhash_rust::xxh3::xxh3_128;

use super::slice::{Chunk, Source};
use super::walk::Walk;

const LANES: usize = 16;
const SLICES_A_LANE: usize = 2;
/// About what one node of a large ring owns. An interrupted export fetches the lanes' bytes again.
const LANE_BYTES: u128 = 64 << 20;

struct Lane {
    file: Arc<File>,
    read_len: u64,
    task: JoinHandle<()>,
    /// Each chunk without its bytes, and their length and hash.
    chunks: mpsc::UnboundedReceiver<anyhow::Result<(Chunk, usize, u128)>>,
}

pub struct Lanes {
    source: Source,
    folder: PathBuf,
    uncut: Option<Span>,
    /// Unknown until the first chunk has shown how dense the ring is.
    width: Option<u128>,
    lanes: VecDeque<Lane>,
    /// The top half of the number of IDs that have been fetched and not yet given out.
    ahead: Arc<AtomicU64>,
}

fn width(span: Span) -> u128 {
    span.first.distance_to(span.last)
}

impl Lanes {
    pub fn new(source: Source, span: Option<Span>, folder: PathBuf) -> Lanes {
        let (lanes, ahead) = Default::default();
        Lanes { source, folder, uncut: span, width: None, lanes, ahead }
    }

    /// How many IDs have been fetched beyond the chunks that were given out.
    pub fn ahead(&self) -> u128 {
        u128::from(self.ahead.load(Relaxed)) << 64
    }

    /// Each chunk starts where the last one ended.
    pub async fn next(&mut self) -> anyhow::Result<Option<Chunk>> {
        if let (Some(all), None) = (self.uncut, self.width) {
            let chunk = self.source.clone().read(all, VecDeque::new(), 0).await?;
            let by_bytes = width(chunk.covered).saturating_mul(LANE_BYTES / chunk.bytes.len().max(1) as u128);
            self.width = Some(by_bytes.min(width(all) / LANES as u128));
            self.uncut = all.without(chunk.covered).next();
            return Ok(Some(chunk));
        }
        loop {
            while let Some((uncut, width)) = self.uncut.zip(self.width).filter(|_| self.lanes.len() < LANES) {
                let stretch = Span::new(uncut.first, Id(uncut.first.0.saturating_add(width)).min(uncut.last));
                self.uncut = uncut.without(stretch).next();
                self.open(stretch)?;
            }
            let Some(lane) = self.lanes.front_mut() else { return Ok(None) };
            let Some((mut chunk, len, hash)) = lane.chunks.recv().await.transpose()? else {
                // A lane that had panicked would otherwise pass for a finished one.
                (&mut lane.task).await?;
                self.lanes.pop_front();
                continue;
            };
            chunk.bytes.resize(len, 0);
            lane.file.read_exact_at(&mut chunk.bytes, lane.read_len)?;
            ensure!(
                xxh3_128(&chunk.bytes) == hash,
                "a temporary file in {} did not read back as it was written; check the disk",
                self.folder.display()
            );
            lane.read_len += len as u64;
            self.ahead.fetch_sub((width(chunk.covered) >> 64) as u64, Relaxed);
            return Ok(Some(chunk));
        }
    }

    fn open(&mut self, stretch: Span) -> anyhow::Result<()> {
        let trouble = format!("can't write a temporary file in {}", self.folder.display());
        let file = Arc::new(tempfile::tempfile_in(&self.folder).context(trouble.clone())?);
        let (sender, chunks) = mpsc::unbounded_channel();
        let mut walk =
            Walk::new(self.source.clone(), Some(stretch), None)?.narrowed(SLICES_A_LANE, self.lanes.len());
        let (ahead, spool) = (Arc::clone(&self.ahead), Arc::clone(&file));
        let task = tokio::spawn(async move {
            let copy = async {
                while let Some(mut chunk) = walk.next().await? {
                    let bytes = std::mem::take(&mut chunk.bytes);
                    (&*spool).write_all(&bytes).with_context(|| trouble.clone())?;
                    ahead.fetch_add((width(chunk.covered) >> 64) as u64, Relaxed);
                    let _ = sender.send(Ok((chunk, bytes.len(), xxh3_128(&bytes))));
                }
                anyhow::Ok(())
            };
            if let Err(error) = copy.await {
                let _ = sender.send(Err(error));
            }
        });
        self.lanes.push_back(Lane { file, read_len: 0, task, chunks });
        Ok(())
    }
}
