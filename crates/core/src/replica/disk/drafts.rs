//! The recoveries that this node stands still for, and how each would change its records.
//!
//! A draft's rows are only its differences from the node's own records, which is why those must not change meanwhile.

use std::ops::ControlFlow;

use minicbor::{Decode, Encode};
use rangemap::RangeInclusiveSet;

use super::rows::Rows;
use super::{Barrier, Disk, Meta};
use crate::context::pace::RealTime;
use crate::rules::recovery::{Decision, Motion};
use crate::types::{Fetch, Id, Mandate, Record, Span, Table, Time, kept};
use crate::wire::Unproven;

const STEP_ROWS: usize = 512;
const STEP_LEN: usize = 1 << 20;

#[derive(Clone, Debug, Encode, Decode)]
#[rustfmt::skip]
pub(crate) struct Draft {
    #[n(0)] pub span: Span,
    #[n(1)] pub motion: Motion,
    #[n(2)] pub unproven: Unproven,
    /// Only then is it saved.
    #[n(3)] pub is_pledged: bool,
    /// The proof for word of the recovery, once it is chosen.
    #[n(4)] pub mandate: Option<Mandate>,
    /// When the agent will have been silent for too long. A restart ends the wait.
    #[cbor(skip)] pub lapses_at: RealTime,
    #[cbor(skip)] pub tell_at: Time,
    /// Its rows before this ID have been moved among the records.
    #[cbor(skip)] pub adopted_until: Option<Id>,
    /// The room that is promised to it.
    #[cbor(skip)] pub needed_len: u64,
}

impl Draft {
    pub fn nonce(&self) -> u64 {
        self.motion.roster.nonce
    }

    pub fn is_chosen(&self) -> bool {
        self.motion.decision() == Some(Decision::Chosen)
    }

    pub fn is_led_by(&self, node: Id) -> bool {
        self.motion.roster.seat_of(node) == Some(self.motion.roster.lead)
    }
}

/// A row of [`Table::Drafts`]: the nonce of its draft, and the key's state there.
pub(crate) type DraftRow = (u64, Option<Record>);

#[derive(Default)]
pub(crate) struct Drafts {
    /// They never overlap.
    pub all: Vec<Draft>,
    /// Where drafts that have ended may have left rows.
    pub litter: RangeInclusiveSet<Id>,
    saved_by: Barrier,
}

impl Drafts {
    /// Salvage keeps the pledges, but not the rows and records that they stand for.
    pub(super) fn load(rows: &mut Rows, is_salvaged: bool) -> Drafts {
        let mut drafts = Drafts {
            all: rows.get(Table::Meta, Meta::Pledges.row()).unwrap_or_default(),
            ..Drafts::default()
        };
        if is_salvaged && !std::mem::take(&mut drafts.all).is_empty() {
            rows.remove(Table::Meta, Meta::Pledges.row());
        }
        rows.scan(Table::Drafts, Span::ALL, |first, _: DraftRow| {
            drafts.litter.insert(first..=Id::MAX);
            ControlFlow::Break(())
        });
        drafts
    }

    pub fn within(&self, span: Span) -> impl Iterator<Item = &Draft> {
        self.all.iter().filter(move |draft| draft.span.overlap(span).is_some())
    }

    /// Whether this node must change no record, and give no vote, somewhere in a span.
    pub fn stands_still(&self, span: Span) -> bool {
        self.within(span).next().is_some() && kept("a-party-stands-still")
    }

    pub fn is_pledged(&self, span: Span) -> bool {
        self.within(span).any(|draft| draft.is_pledged)
    }
}

impl Disk {
    pub fn save_pledges(&mut self) {
        let pledges = Vec::from_iter(self.drafts.all.iter().filter(|draft| draft.is_pledged));
        self.rows.put(Table::Meta, Meta::Pledges.row(), &pledges);
        self.drafts.saved_by = self.rows.open_barrier();
    }

    pub fn has_synced_pledges(&self) -> bool {
        self.is_synced(self.drafts.saved_by)
    }

    /// Frees a span of whatever drafts are there.
    pub fn end_drafts(&mut self, span: Span) {
        let was_pledged = self.drafts.is_pledged(span);
        let rest = |draft: Draft| {
            draft.span.without(span).map(move |span| Draft { span, adopted_until: None, ..draft.clone() })
        };
        let ended: Vec<_> =
            self.drafts.all.extract_if(.., |draft| draft.span.overlap(span).is_some()).collect();
        self.drafts.litter.extend(ended.iter().map(|draft| draft.span.range()));
        self.drafts.all.extend(ended.into_iter().flat_map(rest));
        if was_pledged {
            self.save_pledges();
        }
    }

    pub fn put_draft_row(&mut self, id: Id, row: &DraftRow) {
        self.note_trail_of(row.1.as_ref());
        self.room.note_growth(super::growth(None, row.1.as_ref()));
        self.rows.put(Table::Drafts, id, row);
    }

    pub fn remove_draft_row(&mut self, id: Id) {
        self.rows.remove(Table::Drafts, id);
    }

    /// A batch's worth of a span's first rows, and the part of it that they cover. `None` while they are fetched.
    pub fn first_draft_rows(&mut self, span: Span) -> Option<(Span, Vec<(Id, DraftRow)>)> {
        let (mut found, mut len, mut covered) = (Vec::new(), 0, span);
        let fetch = Fetch { table: Table::Drafts, ..Fetch::records(span, STEP_ROWS, STEP_LEN) };
        self.rows.scan_records(fetch, |id, row: DraftRow| {
            len += row.1.as_ref().map_or(0, Record::len);
            found.push((id, row));
            if found.len() < STEP_ROWS && len < STEP_LEN {
                return ControlFlow::Continue(());
            }
            covered.last = id;
            ControlFlow::Break(())
        })?;
        Some((covered, found))
    }
}
