//! Rule R10: which word of a recovery a node passes on.
//!
//! Word that is passed on takes the votes of every roster that it ends, so one disk must not be able to make it up.
//! It needs a [`Mandate`]. Until the ring requires 0.5.1 it may go without, if this run has heard it from a peer.

use rangemap::RangeInclusiveMap;

use super::Recoveries;
use super::succession::is_a_recovery_ahead;
use crate::types::{Authorities, Id, Mandate, Span, UNSIGNED_EPOCH_MAX, kept};

/// Three for each range of the largest ring. Only a faulty peer could name more.
const SPANS_MAX: usize = 1 << 16;

/// All that a node has heard of recoveries.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Lore {
    /// What it believes and tells.
    pub known: Recoveries,
    /// The latest for each span. Each is in `known`.
    mandates: RangeInclusiveMap<Id, Mandate>,
    /// What it can't prove. That only keeps its own clients from the rosters which it would have ended.
    unproven: Recoveries,
}

/// The words and mandates that a node keeps on its disk.
pub type SavedLore = (Vec<(Span, u64)>, Vec<Mandate>);

fn note_unsigned(words: &mut Recoveries, (span, epoch): (Span, u64)) -> bool {
    let is_in_bounds = epoch <= UNSIGNED_EPOCH_MAX || !kept("unsigned-word-can-be-outranked");
    is_in_bounds && words.len() < SPANS_MAX && words.note(span, epoch)
}

/// Whether the words say that all of a span has had that recovery, or a later one.
fn reaches(words: impl Iterator<Item = (Span, u64)>, span: Span, epoch: u64) -> bool {
    let as_late = words.filter(|(_, known)| !is_a_recovery_ahead(epoch, *known));
    span.without_all(as_late.map(|(part, _)| part)).is_empty()
}

impl Lore {
    /// Also for a node that has heard of a change of keys, or of the switch.
    pub fn load((words, mandates): SavedLore, authorities: &Authorities) -> Lore {
        let mut lore = Lore::default();
        mandates.iter().for_each(|mandate| _ = lore.hear(mandate, authorities));
        let is_kept_apart = kept("a-disk-starts-no-word");
        let unsigned = if is_kept_apart { &mut lore.unproven } else { &mut lore.known };
        words.into_iter().for_each(|word| _ = note_unsigned(unsigned, word));
        lore
    }

    pub fn saved(&self) -> SavedLore {
        let mut all = self.known.clone();
        self.unproven.within(Span::ALL).for_each(|(span, epoch)| _ = all.note(span, epoch));
        (all.within(Span::ALL).collect(), self.mandates_for([Span::ALL]))
    }

    /// Returns whether it is news, or `None` if it is forged. Only news costs a check of its signature.
    pub fn hear(&mut self, mandate: &Mandate, authorities: &Authorities) -> Option<bool> {
        let span = mandate.span;
        let later = self.mandates.overlapping(span.range()).filter(|(_, it)| it.epoch >= mandate.epoch);
        let news = span.without_all(later.map(|(part, _)| part.into()));
        if !news.is_empty() {
            authorities.have_signed(mandate).then_some(())?;
            self.mandates.extend(news.iter().map(|part| (part.range(), mandate.clone())));
            self.known.note(span, mandate.epoch);
        }
        Some(!news.is_empty())
    }

    /// For word from a peer, or from a roster that seats this very run. Returns whether it is news.
    pub fn hear_unsigned(&mut self, word: (Span, u64), requires_0_5_1: bool) -> bool {
        (!requires_0_5_1 || !kept("word-needs-a-mandate")) && note_unsigned(&mut self.known, word)
    }

    /// Those that reach into these spans, each once.
    pub fn mandates_for(&self, spans: impl IntoIterator<Item = Span>) -> Vec<Mandate> {
        let found = spans.into_iter().flat_map(|span| self.mandates.overlapping(span.range()));
        let mut all = Vec::from_iter(found.map(|(_, mandate)| mandate.clone()));
        all.sort_by_key(|it| (it.span, it.epoch));
        all.dedup();
        all
    }

    /// The unproven word of a span that says more than what is known.
    pub fn caveats(&self, span: Span) -> impl Iterator<Item = (Span, u64)> {
        let words = self.unproven.within(span).filter(|_| kept("unproven-word-guards-its-own-clients"));
        words.filter(move |(part, epoch)| part.overlap(span).is_some_and(|part| !self.knows(part, *epoch)))
    }

    /// Whether it believes that all of a span has had that recovery, or a later one.
    pub fn knows(&self, span: Span, epoch: u64) -> bool {
        reaches(self.known.within(span), span, epoch)
    }

    /// Whether its own requests for a span are kept from the rosters that such a recovery has ended.
    pub fn has_heard(&self, span: Span, epoch: u64) -> bool {
        reaches(self.known.within(span).chain(self.unproven.within(span)), span, epoch)
    }

    pub fn has_unproven(&self) -> bool {
        !self.unproven.is_empty()
    }

    /// A new recovery must be above it, or this node's clients would stay shut out.
    pub fn epoch_max(&self) -> u64 {
        let all = self.known.within(Span::ALL).chain(self.unproven.within(Span::ALL));
        all.map(|(_, epoch)| epoch).max().unwrap_or(0)
    }
}
