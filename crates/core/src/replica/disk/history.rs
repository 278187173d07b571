//! What a disk remembers of its own past, so that an empty or an old one gives itself away.

use minicbor::{Decode, Encode};
use rangemap::RangeInclusiveMap;

use super::rows::Rows;
use super::{Meta, Slots};
use crate::context::config::Config;
use crate::rules::offered::Offered;
use crate::rules::succession::is_a_recovery_ahead;
use crate::types::{Boot, Id, Progress, Span, Table, kept};

/// A seat that was given to a run before these is taken for lost, which costs only a vote.
const BOOTS_MAX: usize = 64;

/// One unbroken stretch of a disk's use. It ends when the disk is emptied, salvaged or found to be old.
#[derive(Encode, Decode)]
struct Life {
    #[n(0)]
    id: u32,
    #[n(1)]
    boots: Vec<Boot>,
    /// The highest fence that the disk had when a release that keeps this first opened it.
    #[n(2)]
    inherited_fence: Option<u64>,
    /// Set only if the node had a life before this one.
    #[n(3)]
    follows_another: Option<bool>,
    /// The earlier boots that count only in some spans, as the rest of the ring has shown no seat of theirs.
    #[cbor(n(5), default, skip_if = "Vec::is_empty")]
    confined: Vec<(Boot, Offered)>,
}

impl Life {
    fn confines_of(&self, boot: Boot) -> Option<&Offered> {
        self.confined.iter().find(|(it, _)| *it == boot).map(|(_, offered)| offered)
    }
}

pub(crate) struct History {
    life: Life,
    batches_at_open: u64,
    /// Only those that changed a key, a roster, a floor or a fence count. A run with no quorum syncs others too.
    batches_synced: u64,
    syncing_counts: bool,
    has_this_run: bool,
    /// The count of synced batches at this run's last purge of each span.
    purges: RangeInclusiveMap<Id, u64>,
}

impl History {
    /// `seated` stands in for the boots of a store from before they were recorded.
    pub(super) fn open(rows: &mut Rows, config: &Config, is_new: bool, seated: Vec<Boot>) -> History {
        let (me, follows_another) = (config.me.boot, (is_new && config.was_member).then_some(true));
        let stored = rows.get(Table::Meta, Meta::Life.row()).filter(|_| !is_new);
        let mut life = stored.unwrap_or(Life {
            id: me.0 as u32,
            boots: seated,
            inherited_fence: None,
            follows_another,
            confined: Vec::new(),
        });
        life.inherited_fence.get_or_insert_with(|| Slots::load(rows).fence_max(Span::ALL));
        life.boots.drain(..life.boots.len().saturating_sub(BOOTS_MAX));
        life.boots.push(me);
        // No roster names a gateway. A newcomer chooses its ID as one, and the run after that is its first.
        if !config.gateway {
            rows.put(Table::Meta, Meta::Life.row(), &life);
        }
        let batches = rows.get(Table::Meta, Meta::Batches.row()).unwrap_or_default();
        History {
            life,
            batches_at_open: batches,
            batches_synced: batches,
            syncing_counts: false,
            has_this_run: false,
            purges: RangeInclusiveMap::new(),
        }
    }

    pub fn boots(&self) -> &[Boot] {
        &self.life.boots
    }

    /// Those whose seats it may still take there, in a roster of that epoch.
    pub fn boots_in(&self, span: Span, epoch: u64) -> Vec<Boot> {
        let counts = |boot: &Boot| self.life.confines_of(*boot).is_none_or(|it| it.covers(span, epoch));
        self.life.boots.iter().copied().filter(counts).collect()
    }

    /// Whether a roster anywhere on the ring may name this node without the disk's knowing.
    pub fn may_have_lost_seats(&self) -> bool {
        self.life.follows_another == Some(true)
    }

    /// Whether a power cut would leave this run among the boots.
    pub fn has_this_run(&self) -> bool {
        self.has_this_run
    }

    /// Whether a fence shows that a span's roster of that epoch has ended. The first release joined a node's fences
    /// into one with the highest epoch, so one that may date from then shows nothing, unless it is a recovery ahead.
    pub fn shows_ended(&self, fence: u64, epoch: u64) -> bool {
        let may_be_joined = Some(fence) <= self.life.inherited_fence && !is_a_recovery_ahead(fence, epoch);
        fence > epoch && !may_be_joined && kept("an-ended-roster-leaps-no-fence")
    }

    /// Whether a fence shows that this very span was recovered since that epoch.
    pub fn shows_recovered(&self, fence: u64, epoch: u64) -> bool {
        Some(fence) > self.life.inherited_fence && is_a_recovery_ahead(fence, epoch)
    }

    pub fn progress(&self) -> Progress {
        Progress { life: self.life.id, batches: self.batches_synced }
    }

    pub fn progress_at_open(&self) -> Progress {
        Progress { life: self.life.id, batches: self.batches_at_open }
    }

    pub fn note_purge(&mut self, span: Span) {
        self.purges.insert(span.range(), self.batches_synced);
    }

    pub fn last_purge(&self, span: Span) -> Option<u64> {
        self.purges.overlapping(span.range()).map(|(_, batches)| *batches).max()
    }

    pub(super) fn start_anew(&mut self, rows: &mut Rows, me: Boot, id: u32) {
        (self.life.id, self.life.boots, self.life.follows_another) = (id, vec![me], Some(true));
        self.life.confined.clear();
        rows.put(Table::Meta, Meta::Life.row(), &self.life);
    }

    pub(super) fn forget_earlier_runs(&mut self, rows: &mut Rows, but_in: &Offered) {
        let Some((this, earlier)) = self.life.boots.split_last() else { return };
        let left = earlier
            .iter()
            .map(|boot| (*boot, self.life.confines_of(*boot).map_or(but_in.clone(), |it| it.within(but_in))));
        let confined = Vec::from_iter(left.filter(|(_, offered)| !offered.is_empty()));
        if confined.len() < earlier.len() || confined != self.life.confined {
            self.life.boots = confined.iter().map(|(boot, _)| *boot).chain([*this]).collect();
            self.life.confined = confined;
            rows.put(Table::Meta, Meta::Life.row(), &self.life);
        }
    }

    pub(super) fn count_batch(&mut self, rows: &mut Rows, have_slots_progressed: bool) {
        let has_keys = rows.has_open(Table::Records) || rows.has_open(Table::Tombstones);
        self.syncing_counts = has_keys || have_slots_progressed || !kept("only-votes-are-progress");
        if self.syncing_counts {
            rows.put(Table::Meta, Meta::Batches.row(), &self.batches_synced.saturating_add(1));
        }
    }

    pub(super) fn note_synced(&mut self) {
        self.batches_synced = self.batches_synced.saturating_add(self.syncing_counts.into());
        self.has_this_run = true;
    }
}
