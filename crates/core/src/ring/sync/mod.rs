//! Fills the table, and mends what a broadcast has missed, by pulling shards from random peers.
//!
//! An entry is added or dropped once several random partners in a row agree on it, so tables follow the majority
//! and a node that was cut off can't spread its view. Where the majority is wrong, the node before the entry
//! sees that the ring disagrees, and broadcasts. The entry's own node is never asked: all would ask it at once.

mod pull;

use std::time::Duration;

use rustc_hash::FxHashMap;

use self::pull::{LANES, Lane, mark};
use super::Overlay;
use super::table::{SHARDS, shard_of};
use crate::context::Context;
use crate::types::{Contact, Id, Peer, Sender, Time, secs};
use crate::wire::ring::{News, OverlayMessage};

const GROUP_LEN: u8 = 16;
/// Dropping takes longer, so that two halves of a ring keep each other's nodes when they meet.
const ROUNDS_TO_ADD: u32 = 2;
const ROUNDS_TO_DROP: u32 = 3;
/// So many differing shards are looked into in a round. The partner may be the one that is behind, so more
/// are only while that mends something.
const BREADTH_MIN: usize = 8;
const DISPUTES_MAX: usize = 1 << 15;
/// Ticks from comparing sums to pulling, in which news that was on its way arrives.
const SETTLE_TICKS: u32 = 2;
const ROUND_TICKS: u32 = 5;
const HASTY_ROUNDS: u32 = 6;
/// A shard that has changed this lately may differ only by news that is on its way.
const QUIET: Duration = secs(3);
/// So many contacts missing from the table show that it was made in another ring.
const UNLISTED_MIN: usize = 3;
const MERGING_TIME: Duration = secs(10);
/// Ticks that a successor may be missing from the table before this node announces it.
const UNLISTED_TICKS: u32 = 3;

#[derive(Default)]
pub(super) struct Sync {
    lanes: [Lane; LANES],
    partner: Option<Contact>,
    /// Whole shards whose sums differ from the partner's.
    differing: Vec<u8>,
    round_ticks: u32,
    /// So many more rounds run in haste, because the table was lately found to be behind.
    hasty_rounds: u32,
    /// Whether `differing` may be pulled yet.
    is_settled: bool,
    round: u32,
    /// The entries on which partners have differed from this table: the last such round, and how many in a row.
    disputes: FxHashMap<Id, (u32, u32)>,
    /// The shards of the last round's disputes.
    disputed: Vec<u8>,
    /// How many other shards this round has taken up.
    undisputed: usize,
    /// How many more than the least number of shards a round may pull.
    breadth: usize,
    /// Until then two tables are being made one, so an entry needs only one partner's word, and none is dropped.
    merging_until: Time,
    unlisted_ticks: u32,
    /// Others' tables are capped, so a shard has to be pulled from a node near it.
    has_met_cap: bool,
}

impl Sync {
    pub fn hasten(&mut self) {
        self.hasty_rounds = HASTY_ROUNDS;
    }

    fn note_mended(&mut self) {
        self.breadth = SHARDS.min(self.breadth + 4);
        self.hasten();
    }

    /// Notes that this round's partner differs on an entry, and says how many in a row now have.
    fn dispute(&mut self, id: Id) -> u32 {
        if self.disputes.len() >= DISPUTES_MAX && !self.disputes.contains_key(&id) {
            return 0;
        }
        self.hasty_rounds = self.hasty_rounds.max(1);
        let (round, count) = self.disputes.entry(id).or_default();
        *count += u32::from(std::mem::replace(round, self.round) != self.round);
        *count
    }

    fn begin_round(&mut self, is_hasty: bool) {
        self.disputes.retain(|_, (round, _)| *round == self.round);
        self.disputes.shrink_to(2 * self.disputes.len());
        self.disputed = self.disputes.keys().map(|id| shard_of(*id)).collect();
        self.disputed.sort_unstable();
        self.disputed.dedup();
        (self.breadth, self.undisputed) = (self.breadth * 3 / 4, 0);
        (self.round, self.round_ticks, self.is_settled) = (self.round.wrapping_add(1), 0, false);
        self.hasty_rounds = self.hasty_rounds.saturating_sub(is_hasty.into());
    }
}

impl Overlay {
    /// Zero for a shard that isn't whole.
    fn shard_sums(&self, group: u8) -> impl Iterator<Item = u32> {
        let shards = (0..GROUP_LEN).map(move |index| group * GROUP_LEN + index);
        shards.map(|shard| if self.table.is_whole(shard) { self.table.sum(shard) as u32 | 1 } else { 0 })
    }

    fn group_sums(&self) -> impl Iterator<Item = u32> {
        (0..=u8::MAX / GROUP_LEN).map(|group| self.shard_sums(group).fold(0, u32::wrapping_add))
    }

    fn random_peer(&self, cx: &mut Context) -> Option<Contact> {
        // A young table is mostly other newcomers, or empty.
        let is_useful = self.table.len() > 1 && cx.rng.u8(..8) > 0;
        let listed = self.table.random(&mut cx.rng).filter(|peer| is_useful && peer.id() != cx.me.id());
        listed.cloned().or_else(|| self.random_contact(cx)).map(|peer| peer.contact)
    }

    pub(super) fn tick_sync(&mut self, cx: &mut Context) {
        self.vouch_for_gap(cx);
        let sync = &mut self.sync;
        sync.round_ticks += 1;
        // In a storm, tables differ mostly by news that is on its way.
        let is_hasty = sync.hasty_rounds > 0 && !self.broadcast.is_storming();
        if !sync.is_settled && (is_hasty || sync.round_ticks >= SETTLE_TICKS) {
            sync.is_settled = true;
            sync.differing.retain(|shard| is_hasty || cx.now - self.table.changed(*shard) > QUIET);
        }
        let is_due = (is_hasty || sync.round_ticks >= ROUND_TICKS) && !self.reach.is_cut_off();
        if is_due && sync.is_settled && sync.differing.is_empty() {
            sync.begin_round(is_hasty);
            self.sync.partner = self.random_peer(cx);
            if let Some(partner) = self.sync.partner {
                cx.send(&partner, OverlayMessage::Compare(self.group_sums().collect()));
            }
        }
        self.start_pulls(cx);
    }

    /// The ring is the authority: each node sees to it that its successor is next to it in the table.
    fn vouch_for_gap(&mut self, cx: &mut Context) {
        let Some(successor) = self.ring.successor().filter(|_| self.is_member()).cloned() else { return };
        let is_unlisted =
            |peer: &&Peer| self.table.is_whole(shard_of(peer.id())) && self.table.get(peer.id()).is_none();
        if self.contacts().filter(is_unlisted).count() >= UNLISTED_MIN {
            self.sync.merging_until = cx.now + MERGING_TIME;
            self.sync.hasten();
        }
        self.sync.unlisted_ticks = if is_unlisted(&&successor) { self.sync.unlisted_ticks + 1 } else { 0 };
        if self.sync.unlisted_ticks >= UNLISTED_TICKS {
            self.announce(cx, News::Alive(successor));
        }
        self.sweep(cx);
    }

    pub(super) fn handle_compare(&mut self, cx: &mut Context, from: &Sender, theirs: &[u32]) {
        for (group, (mine, theirs)) in (0..).zip(self.group_sums().zip(theirs)) {
            if mine != *theirs && mine != 0 && *theirs != 0 {
                cx.send(&from.contact, OverlayMessage::Sums(group, self.shard_sums(group).collect()));
            }
        }
    }

    pub(super) fn handle_sums(&mut self, cx: &mut Context, from: &Sender, group: u8, theirs: &[u32]) {
        let is_awaited = self.sync.partner.is_some_and(|partner| partner.key == from.contact.key);
        if !is_awaited || self.sync.is_settled || group > u8::MAX / GROUP_LEN {
            return;
        }
        let sums: Vec<u32> = self.shard_sums(group).collect();
        for (shard, (mine, theirs)) in (group * GROUP_LEN..=u8::MAX).zip(sums.into_iter().zip(theirs)) {
            let sync = &mut self.sync;
            let has_room = cx.now < sync.merging_until || sync.undisputed < BREADTH_MIN + sync.breadth;
            let is_disputed = sync.disputed.contains(&shard);
            let differs = mine != *theirs && mine != 0 && *theirs != 0;
            if differs && (has_room || is_disputed) && !sync.differing.contains(&shard) {
                sync.undisputed += usize::from(!is_disputed);
                sync.differing.push(shard);
            }
        }
        self.start_pulls(cx);
    }

    /// Takes a record that a partner has and this table lacks, at once or when enough partners have had it.
    fn weigh(&mut self, cx: &mut Context, from: &Sender, peer: &Peer, is_far_behind: bool) {
        let id = peer.id();
        let is_known = self.table.get(id).is_some() || id == cx.me.id();
        if is_known {
            // The partner has another version, which is not to lack it.
            self.sync.disputes.insert(id, (self.sync.round, 0));
        }
        let is_trusted = is_far_behind
            || cx.now < self.sync.merging_until
            || id == from.id()
            || !self.table.is_whole(shard_of(id));
        if is_known || is_trusted || self.sync.dispute(id) >= ROUNDS_TO_ADD {
            self.mend(cx, peer);
        }
    }

    /// Lists a record that no broadcast has brought.
    fn mend(&mut self, cx: &mut Context, peer: &Peer) {
        let shard = shard_of(peer.id());
        let before = self.table.sum(shard);
        self.list(cx, peer);
        // Others have had time to hear of this death, so it may be one that never was.
        if self.dead_since(peer.id()).is_some_and(|since| cx.now - since > QUIET)
            && self.probes.may_ping(peer.id(), 0, cx.now)
        {
            self.ping(cx, &peer.contact);
        }
        if self.table.sum(shard) != before {
            self.sync.note_mended();
        }
    }

    fn doubt(&mut self, cx: &mut Context, shard: u8, serial: u32, unknown: &[u32]) {
        let lacked = self.table.shard(shard).iter().filter(|peer| unknown.contains(&mark(peer, serial)));
        for id in lacked.map(|peer| peer.id()).collect::<Vec<_>>() {
            if (cx.now < self.sync.merging_until && id != cx.me.id())
                || self.sync.dispute(id) < ROUNDS_TO_DROP
            {
                continue;
            }
            self.sync.disputes.remove(&id);
            if id != cx.me.id() {
                self.table.remove(id, cx.now);
                self.sync.note_mended();
            } else if self.is_member() {
                self.refute(cx, cx.me.incarnation);
            }
        }
    }

    /// The table lacks nodes that this one has just met: it has joined a ring that it didn't know.
    pub(super) fn refill(&mut self, cx: &mut Context) {
        (0..=u8::MAX).for_each(|shard| self.table.set_whole(shard, false));
        self.sync = Sync::default();
        self.start_pulls(cx);
    }
}
