//! What a disk remembers of its own past, so that an empty or an old one gives itself away.

use minicbor::{Decode, Encode};

use super::Meta;
use super::rows::Rows;
use crate::types::{Boot, Progress, Table};

/// A seat that was given to a run before these is taken for lost, which costs only a vote.
const BOOTS_MAX: usize = 64;

/// One unbroken stretch of a disk's use. It ends when the disk is emptied, salvaged or found to be old.
#[derive(Encode, Decode)]
struct Life {
    #[n(0)]
    id: u32,
    #[n(1)]
    boots: Vec<Boot>,
}

pub(crate) struct History {
    life: Life,
    batches_at_open: u64,
    batches_synced: u64,
}

impl History {
    /// `seated` stands in for the boots of a store from before they were recorded.
    pub(super) fn open(rows: &mut Rows, me: Boot, is_new: bool, seated: Vec<Boot>) -> History {
        let stored = rows.get(Table::Meta, Meta::Life.row()).filter(|_| !is_new);
        let mut life = stored.unwrap_or(Life { id: me.0 as u32, boots: seated });
        life.boots.drain(..life.boots.len().saturating_sub(BOOTS_MAX));
        life.boots.push(me);
        rows.put(Table::Meta, Meta::Life.row(), &life);
        let batches = rows.get(Table::Meta, Meta::Batches.row()).unwrap_or_default();
        History { life, batches_at_open: batches, batches_synced: batches }
    }

    pub fn boots(&self) -> &[Boot] {
        &self.life.boots
    }

    /// Whether a power cut would leave this run among the boots.
    pub fn has_this_run(&self) -> bool {
        self.batches_synced > self.batches_at_open
    }

    pub fn progress(&self) -> Progress {
        Progress { life: self.life.id, batches: self.batches_synced }
    }

    pub fn progress_at_open(&self) -> Progress {
        Progress { life: self.life.id, batches: self.batches_at_open }
    }

    pub(super) fn start_anew(&mut self, rows: &mut Rows, me: Boot, id: u32) {
        self.life = Life { id, boots: vec![me] };
        rows.put(Table::Meta, Meta::Life.row(), &self.life);
    }

    pub(super) fn forget_earlier_runs(&mut self, rows: &mut Rows) {
        if self.life.boots.len() > 1 {
            self.life.boots.drain(..self.life.boots.len() - 1);
            rows.put(Table::Meta, Meta::Life.row(), &self.life);
        }
    }

    pub(super) fn count_batch(&self, rows: &mut Rows) {
        rows.put(Table::Meta, Meta::Batches.row(), &(self.batches_synced + 1));
    }

    pub(super) fn note_synced(&mut self) {
        self.batches_synced += 1;
    }
}
