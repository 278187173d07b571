//! Proof that a write which went to a silent owner never took effect and never will, so that it may go elsewhere.
//!
//! Each write carries a *mark*, and whatever an owner sends carries a mark at least as high as that of every
//! write that it has applied. Its successor learns the highest that its sources saw, and so knows that it
//! inherited no write with a higher one. Marks follow the wall clock only so that this proof usually exists.

use std::collections::VecDeque;
use std::time::Duration;

use rangemap::RangeInclusiveSet;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::replica::disk::Slots;
use crate::rules::Holding;
use crate::types::{
    Ballot, Boot, Id, LastWriter, Mark, PeerInfo, Postmark, Span, Time, VoidProof, kept, secs,
};

const VOID_PROOF_LIFE: Duration = secs(15);
const VOID_PROOFS_MAX: usize = 64;

/// What a new owner hears of the last one, until it has read every key.
#[derive(Clone, Debug)]
pub(crate) struct WriterPoll {
    /// That of the request for promises.
    pub tag: u64,
    last_writers: FxHashMap<Boot, Option<LastWriter>>,
    /// The runs that the new owner may have taken a key's state from.
    sources: FxHashSet<Boot>,
}

impl WriterPoll {
    pub fn new(tag: u64, me: Boot) -> WriterPoll {
        WriterPoll { tag, last_writers: FxHashMap::default(), sources: [me].into_iter().collect() }
    }

    pub fn hear(&mut self, from: Boot, tag: u64, last_writer: Option<LastWriter>) {
        if tag == self.tag {
            self.last_writers.entry(from).or_insert(last_writer);
        }
    }

    pub fn note_source(&mut self, from: Boot) {
        if kept("every-source-testifies") {
            self.sources.insert(from);
        }
    }

    /// Every source must have testified, and to the same owner.
    pub fn conclude(self) -> Option<LastWriter> {
        let last_writers = self.sources.iter().map(|source| self.last_writers.get(source).copied().flatten());
        let last_writers: Vec<LastWriter> = last_writers.collect::<Option<_>>()?;
        let highest = *last_writers.iter().max_by_key(|last_writer| last_writer.mark)?;
        last_writers.iter().all(|last_writer| last_writer.owner == highest.owner).then_some(highest)
    }
}

/// A node's marks, in all its roles. None outlives the process.
#[derive(Default)]
pub(crate) struct Marks {
    /// The highest mark that this run has sent as an owner, or applied.
    own: Mark,
    /// The highest mark that each owner has sent to this member.
    heard: FxHashMap<Boot, Mark>,
    /// All that this run has ever owned.
    owned: RangeInclusiveSet<Id>,
    /// Another owner may have declared this run's writes void up to here.
    bar: Option<Mark>,
    settled: VecDeque<(Span, VoidProof, Time)>,
}

impl Marks {
    /// The mark for what an owner sends now.
    pub fn own_mark(&mut self, clock: Mark) -> Mark {
        self.own = self.own.max(clock);
        self.own
    }

    pub fn note_applied(&mut self, postmark: Postmark) {
        if kept("an-owners-mark-covers-its-writes") {
            self.own = self.own.max(postmark.mark);
        }
    }

    pub fn note_owned(&mut self, span: Span) {
        self.owned.insert(span.range());
    }

    /// A run that wins a span back may yet be handed writes that were declared void while it was away.
    pub fn note_won(&mut self, span: Span, clock: Mark) {
        if self.owned.overlaps(&span.range()) && kept("a-returning-owner-bars-old-writes") {
            self.bar = Some(self.own_mark(clock).reach());
        }
    }

    /// Whether an owner must refuse a write, as some void proof may have voided it.
    pub fn bars(&self, postmark: Postmark, ballot: Ballot) -> bool {
        Some(postmark.mark) <= self.bar && postmark.ballot < Some(ballot)
    }

    pub fn note_heard(&mut self, owner: Boot, mark: Mark) {
        let heard = self.heard.entry(owner).or_default();
        *heard = mark.max(*heard);
    }

    /// A member speaks only if this very run took all that the span's last writer sent, a sweep among it.
    pub fn testify(&self, slots: &Slots, me: &PeerInfo, span: Span) -> Option<LastWriter> {
        let writer = |holding: &Holding| {
            let is_fresh = holding.roster.vote_of(me)?.fresh;
            let is_swept = holding.floor.ballot == holding.seal_state.ballot && holding.floor.seq > 0;
            ((is_fresh || !kept("only-fresh-members-testify"))
                && (is_swept || !kept("only-swept-members-testify")))
            .then(|| last_writer(holding))
        };
        let mut writers = slots.held(span).map(|(_, holding)| writer(holding));
        // An owner applies its own writes without sending them to itself.
        let owner = writers.next()?.filter(|owner| *owner != me.boot)?;
        let mark = *self.heard.get(&owner)?;
        writers.all(|writer| writer == Some(owner)).then_some(LastWriter { owner, mark })
    }

    pub fn settle(&mut self, span: Span, void_proof: VoidProof, now: Time) {
        self.settled.truncate(VOID_PROOFS_MAX - 1);
        self.settled.push_front((span, void_proof, now));
    }

    pub fn latest(&self, id: Id) -> Option<VoidProof> {
        self.settled.iter().find(|(span, ..)| span.contains(id)).map(|(_, void_proof, _)| *void_proof)
    }

    pub fn tidy(&mut self, slots: &Slots, now: Time) {
        self.settled.retain(|(.., at)| now - *at < VOID_PROOF_LIFE);
        let writers: FxHashSet<Boot> = slots.held(Span::ALL).map(|(_, held)| last_writer(held)).collect();
        self.heard.retain(|owner, _| writers.contains(owner));
    }
}

fn last_writer(holding: &Holding) -> Boot {
    holding.roster.owner(holding.seal_state.ballot).1
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::REACH;

    const OWNER: Boot = Boot(1);

    fn ballot(round: u32) -> Ballot {
        Ballot { round, ..Ballot::first(1) }
    }

    fn last_writer(owner: Boot, mark: u64) -> Option<LastWriter> {
        Some(LastWriter { owner, mark: Mark(mark) })
    }

    #[test]
    fn whatever_a_void_proof_voids_its_owner_refuses_on_coming_back() {
        let void_proof = VoidProof { last_writer: last_writer(OWNER, 100).unwrap(), ballot: ballot(2) };
        let mut owner = Marks::default();
        owner.note_owned(Span::ALL);
        owner.note_won(Span::point(Id(5)), Mark(100));
        let mut voided = 0;
        for mark in [100, 101, 100 + REACH, 101 + REACH].map(Mark) {
            for named in [None, Some(ballot(1)), Some(ballot(3))] {
                let postmark = Postmark { mark, ballot: named };
                assert!(!void_proof.voids(Boot(2), postmark));
                if void_proof.voids(OWNER, postmark) {
                    assert!(mark > Mark(100) && owner.bars(postmark, ballot(3)), "{postmark:?}");
                    voided += 1;
                }
            }
        }
        assert_eq!(voided, 4);
    }

    #[test]
    fn a_writer_poll_needs_one_story_from_every_source() {
        let conclude = |tag, other| {
            let mut writer_poll = WriterPoll::new(7, Boot(10));
            writer_poll.hear(Boot(10), 7, last_writer(OWNER, 5));
            writer_poll.hear(Boot(11), tag, other);
            writer_poll.note_source(Boot(11));
            writer_poll.conclude()
        };
        assert_eq!(conclude(7, last_writer(OWNER, 9)), last_writer(OWNER, 9));
        assert_eq!(conclude(7, last_writer(Boot(2), 9)), None);
        assert_eq!(conclude(7, None), None);
        assert_eq!(conclude(6, last_writer(OWNER, 9)), None);
    }
}
