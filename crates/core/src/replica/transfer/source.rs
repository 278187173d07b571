//! The sending side of a copy: answers pulls within the upload cap, the range nearest to loss first.

use std::collections::BTreeSet;
use std::time::Duration;

use super::loose::fingerprint;
use super::pacer::Lead;
use super::packing;
use crate::replica::env::Env;
use crate::rules::Slot;
use crate::types::{BUCKET_LEN_MAX, Contact, Record, Span, Stamp, Time, kept, ms, secs};
use crate::wire::{Chunk, Dates, Pull, ToTransfer};

/// A pull that has waited this long is handed back, as another source may have more time.
pub(super) const QUEUE_LIFE: Duration = secs(2);
/// So many pulls may wait for the disk at once.
const READ_AHEAD: usize = 4;
/// Pulls wait here, where they are in order of priority, and not as chunks in the transport's queue.
const BACKLOG_MAX: Duration = ms(200);
/// A chunk this short goes ahead of that queue. The last few records of a copy hold all of it up.
const SHORT_CHUNK_LEN: usize = 8 << 10;
const QUEUE_LEN_MAX: usize = 1024;
/// The most that a chunk holds, apart from its last record. Pullers aim at two buckets or less.
pub(super) const CHUNK_BUCKETS_MAX: u64 = 3;
pub(super) const CHUNK_LEN_MAX: usize = (CHUNK_BUCKETS_MAX * BUCKET_LEN_MAX) as usize;
/// As many as fit in one datagram.
pub(super) const COMPARED_MAX: usize = 24;

#[derive(Default)]
pub(super) struct Source {
    /// In order of priority, and then of arrival.
    queue: Vec<(Contact, Pull, Time)>,
}

/// Rule 25: until a run has been swept, its records are only its own disk's word.
fn has_every_record(env: &Env, span: Span) -> bool {
    let is_swept = env.disk.swept.gaps(&span.range()).next().is_none();
    (is_swept || !env.disk.has_sums || !kept("only-a-swept-run-is-copied"))
        && env
            .disk
            .slots
            .parts(span)
            .iter()
            .all(|(_, slot)| matches!(slot, Some(Slot::Held(held)) if !held.hollow))
}

pub(super) fn compare(env: &mut Env, from: &Contact, tag: u64, chunks: &[(Span, u64)]) {
    let is_alike = |(_, (span, digest)): &(u8, &(Span, u64))| {
        has_every_record(env, *span)
            && env.disk.summary(*span).is_some_and(|own| own.digest as u64 == *digest)
    };
    let alike = (0..COMPARED_MAX as u8).zip(chunks).filter(is_alike).map(|(place, _)| place).collect();
    env.cx.send(from, ToTransfer::Compared { tag, alike });
}

impl Source {
    pub fn handle_pull(&mut self, env: &Env, from: Contact, pull: Pull) {
        let is_repeat = self.queue.iter().any(|(other, queued, _)| (*other, queued.tag) == (from, pull.tag));
        if !is_repeat && pull.have.len() <= CHUNK_LEN_MAX / 4 {
            let place = self.queue.partition_point(|(_, queued, _)| queued.priority <= pull.priority);
            self.queue.insert(place, (from, pull, env.cx.now));
            self.queue.truncate(QUEUE_LEN_MAX);
        }
    }

    pub fn pursue(&mut self, env: &mut Env) {
        let now = env.cx.now;
        for (to, pull, _) in self.queue.extract_if(.., |(.., since)| now - *since >= QUEUE_LIFE) {
            // Silence would be taken for a slow line, and the copy would crawl when its turn came.
            env.cx.send(&to, ToTransfer::Compared { tag: pull.tag, alike: Vec::new() });
        }
        while !self.queue.is_empty() && env.pacer.permits(env.cx, Lead::Copy) {
            let is_backed_up = env.cx.uplink.copy_backlog() > BACKLOG_MAX;
            if is_backed_up {
                env.cx.wake_after(BACKLOG_MAX / 8);
            }
            // One who has records already most likely lacks only a few.
            let may_go = |(_, pull, _): &&(_, Pull, _)| !is_backed_up || !pull.have.is_empty();
            let mut next = self.queue.iter().take_while(may_go).take(READ_AHEAD).enumerate();
            let warm = next.find_map(|(place, (_, pull, _))| Some((place, read_chunk(env, pull.span)?)));
            let Some((place, chunk)) = warm else { break };
            let (to, pull, _) = self.queue.remove(place);
            if has_every_record(env, pull.span) {
                send_chunk(env, &to, pull, chunk);
            }
        }
    }
}

pub(super) fn chunk_records_max(env: &Env) -> usize {
    (CHUNK_BUCKETS_MAX * env.cx.config.tuning.bucket_records_max) as usize
}

/// Records with their fingerprints and stamps, and the span that they cover.
type OwnChunk = (Span, Vec<(u32, Stamp, Record)>);

/// The first records of a span, no more than a chunk holds.
pub(super) fn read_chunk(env: &mut Env, span: Span) -> Option<OwnChunk> {
    let limit = chunk_records_max(env);
    let found = env.disk.records_up_to(span, limit, CHUNK_LEN_MAX)?;
    let is_cut_short =
        found.len() == limit || found.iter().map(|(.., record)| record.len()).sum::<usize>() >= CHUNK_LEN_MAX;
    let last = found.last().filter(|_| is_cut_short).map_or(span.last, |(id, ..)| *id);
    let floor = |id| env.disk.slots.holding(id).map(|(_, held)| held.floor).unwrap_or_default();
    let describe = |(id, stamp, record)| (fingerprint(id, &record), floor(id).max(stamp), record);
    let records = found.into_iter().map(describe).collect();
    Some((Span::new(span.first, last), records))
}

fn send_chunk(env: &mut Env, to: &Contact, Pull { tag, have, .. }: Pull, (span, own): OwnChunk) {
    let mut stale: BTreeSet<u32> = have.into_iter().collect();
    let lacking = own.into_iter().filter(|(print, ..)| !stale.remove(print));
    let (stamps, lacking): (Vec<_>, Vec<_>) = lacking.map(|(_, stamp, record)| (stamp, record)).unzip();
    let dates = env.disk.slots.held(span).map(|(_, held)| held.floor).min().map(|floor| Dates {
        floor,
        above: stamps.into_iter().enumerate().filter(|(_, stamp)| *stamp > floor).collect(),
    });
    // With no cap and one network, the processor is slower than the link.
    let may_deflate = env.cx.config.copy_rate.is_some() || !env.cx.links.is_near(to.id());
    let (records, is_deflated) = packing::pack(&lacking, may_deflate);
    let len = records.len();
    env.cx.counters.copied_bytes_sent += len as u64;
    env.pacer.charge(env.cx, len);
    if len > CHUNK_LEN_MAX {
        env.cx.send(to, ToTransfer::Coming { tag, len: len as u32 });
    }
    let stale = stale.into_iter().collect();
    let chunk = ToTransfer::Chunk(Chunk { tag, span, stale, records, is_deflated, dates });
    if len <= SHORT_CHUNK_LEN { env.cx.send(to, chunk) } else { env.cx.send_bulk(to, chunk) }
}

#[test]
fn a_run_is_no_source_until_it_has_been_swept() {
    use crate::types::{Roster, RosterInfo, test_peer};

    let mut bench = crate::replica::env::Bench::new();
    bench.cx.config.requires_0_5 = true;
    let env = &mut bench.env();
    let roster = Roster::new(RosterInfo::first(vec![test_peer(1, "a"), test_peer(2, "b")]));
    env.disk.slots.set(Span::ALL, Slot::Held(crate::rules::Holding::new(roster, false)));
    assert!(!has_every_record(env, Span::ALL));
    env.disk.swept.insert(Span::ALL.range());
    assert!(has_every_record(env, Span::ALL));
}
