//! Copying records, apart from everything that decides who holds them.
//!
//! An orderer tells a node to *fill* a span, and names the members that have it. The node pulls the span in
//! *chunks*, from all of those *sources* at once. What arrives is *loose*: it has no stamp, so no get or vote
//! rests on it, and it may be out of date or mixed from several moments. The orderer's next sweep compares
//! digests, mends what differs, and only then makes the records count. So nothing here can make an answer
//! wrong, provided that `loose.rs` leaves alone the records that count already.
//!
//! No progress is kept on disk. After any interruption, the chunks that have arrived match by digest.

mod cache;
mod loose;
mod orphans;
pub(super) mod pacer;
pub(crate) mod packing;
pub(super) mod pages;
mod puller;
mod purge;
mod quorums;
mod source;
mod window;

use self::cache::Cache;
pub(crate) use self::loose::mark_as_spare;
use self::orphans::Orphans;
pub(crate) use self::orphans::has_orphans;
pub(crate) use self::pacer::Lead;
use self::puller::Puller;
use self::purge::Purge;
use self::quorums::Quorums;
use self::source::Source;
use crate::replica::dropped;
use crate::replica::env::Env;
use crate::replica::member;
use crate::types::{Neighbourhood, Sender, Span};
use crate::wire::{Report, ToTransfer};

pub(crate) struct Transfer {
    puller: Puller,
    source: Source,
    purge: Purge,
    cache: Cache,
    quorums: Quorums,
    orphans: Orphans,
    is_stirred: bool,
}

impl Transfer {
    pub fn new(env: &mut Env) -> Transfer {
        Transfer {
            puller: Puller::new(env),
            source: Source::default(),
            purge: Purge::default(),
            cache: Cache::load(env),
            quorums: Quorums::default(),
            orphans: Orphans::new(env.cx.now),
            is_stirred: false,
        }
    }

    pub fn handle(&mut self, env: &mut Env, from: &Sender, message: ToTransfer) {
        self.is_stirred = true;
        match message {
            ToTransfer::Fill(fill) if member::has_ended(env, fill.route.span, fill.route.roster.epoch) => {}
            ToTransfer::Fill(fill) if env.disk.drafts.stands_still(fill.route.span) => {}
            ToTransfer::Chunk(chunk) if env.disk.drafts.stands_still(chunk.span) => {}
            ToTransfer::Fill(fill) => {
                let span = fill.route.span;
                env.disk.spares.note_roster(span, &fill.route.roster);
                self.puller.handle_fill(env, from, *fill);
                if self.puller.spans().any(|job| job == span) {
                    self.purge.put_off(span);
                }
            }
            ToTransfer::Compare { tag, chunks } => source::compare(env, &from.contact, tag, &chunks),
            ToTransfer::Compared { tag, alike } => self.puller.handle_compared(tag, &alike),
            ToTransfer::SendPage(page) => pages::send_for_orderer(env, *page),
            ToTransfer::Pull(pull) => self.source.handle_pull(env, from.contact, pull),
            ToTransfer::Coming { tag, len } => self.puller.handle_coming(tag, len),
            ToTransfer::Chunk(chunk) => self.puller.handle_chunk(env, &mut self.cache, chunk),
        }
    }

    pub fn handle_timer(&mut self, env: &mut Env) {
        self.is_stirred = true;
        self.purge.pursue(env, &mut self.cache, &mut self.quorums, self.puller.spans());
        self.orphans.pursue(env);
        dropped::close_gaps(env);
    }

    pub fn handle_found(&mut self, env: &mut Env, tag: u64, found: &Option<Neighbourhood>) {
        self.orphans.handle_found(env, tag, found);
        self.quorums.handle_found(env, tag, found);
    }

    pub fn handle_report(&mut self, env: &mut Env, from: &Sender, report: &Report) {
        self.orphans.handle_report(env, report);
        if self.quorums.handle_report(env, from.id(), report) {
            self.purge.look_now(env);
        }
    }

    /// See [`Purge::clear_out`].
    pub fn clear_out(&mut self, env: &mut Env) -> bool {
        self.purge.clear_out(env, &self.cache)
    }

    pub fn cached_spans(&self) -> Vec<Span> {
        self.cache.spans()
    }

    /// The puller may have been waiting for the disk.
    pub fn note_synced(&mut self) {
        self.is_stirred |= self.puller.spans().next().is_some();
    }

    /// Sends what the inputs have made possible. Returns whether there were any.
    pub fn advance(&mut self, env: &mut Env) -> bool {
        let is_stirred = std::mem::take(&mut self.is_stirred);
        if is_stirred {
            self.puller.pursue(env, &mut self.cache);
            self.source.pursue(env);
            pages::flush(env);
        }
        is_stirred
    }

    pub fn describe(&self) -> String {
        self.puller.describe()
    }
}
