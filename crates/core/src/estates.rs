//! Proof that a write which went to a silent owner never took effect and never will, so that it may go elsewhere.
//!
//! Each write carries a *mark*, and whatever an owner sends carries a mark at least as high as that of every
//! write that it has applied. Its successor learns the highest that its sources saw, and so knows that it
//! inherited no write with a higher one. Marks follow the wall clock only so that this proof usually exists.

use std::collections::VecDeque;
use std::time::Duration;

use minicbor::{Decode, Encode};
use rangemap::RangeInclusiveSet;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::disk::{Holding, Slots};
use crate::id::{Id, Span};
use crate::pace::RealTime;
use crate::peer::{Boot, PeerInfo};
use crate::roster::Ballot;
use crate::time::{Time, secs};

/// How far above an estate's mark it speaks for, in microseconds: a beat's interval, and the time that news
/// of a death takes. Every version must use the same.
const REACH: u64 = 10_000_000;
const ESTATE_LIFE: Duration = secs(15);
const ESTATES_MAX: usize = 64;

/// Microseconds since 1970, or more. Only their order matters.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(transparent)]
pub struct Mark(pub u64);

impl Mark {
    fn reach(self) -> Mark {
        Mark(self.0.saturating_add(REACH))
    }
}

/// Where one attempt at a write stands in its owner's life.
#[derive(Clone, Copy, Debug, PartialEq, Encode, Decode)]
#[rustfmt::skip]
pub struct Postmark {
    #[n(0)] pub mark: Mark,
    /// The ballot that the sender believes the owner to hold, if it knows of any.
    #[n(1)] pub ballot: Option<Ballot>,
}

/// One run was the last to write a span, and sent nothing with a higher mark.
#[derive(Clone, Copy, Debug, PartialEq, Encode, Decode)]
#[rustfmt::skip]
pub struct Testimony {
    #[n(0)] pub owner: Boot,
    #[n(1)] pub mark: Mark,
}

/// A quorum has every key of a span under `ballot`, in states that the testimony holds for.
#[derive(Clone, Copy, Debug, PartialEq, Encode, Decode)]
#[rustfmt::skip]
pub struct Estate {
    #[n(0)] pub testimony: Testimony,
    #[n(1)] pub ballot: Ballot,
}

impl Estate {
    /// Whether a write that was sent to the run `owner` is void for ever.
    pub fn voids(&self, owner: Boot, postmark: Postmark) -> bool {
        let Testimony { owner: late_owner, mark } = self.testimony;
        let was_not_inherited = owner == late_owner && postmark.mark > mark;
        let is_barred = postmark.mark <= mark.reach() && postmark.ballot < Some(self.ballot);
        was_not_inherited && is_barred
    }
}

/// What a new owner hears of the last one, until it has read every key.
#[derive(Clone, Debug)]
pub(crate) struct Inquest {
    /// That of the request for promises.
    pub tag: u64,
    testimonies: FxHashMap<Boot, Option<Testimony>>,
    /// The runs that the new owner may have taken a key's state from.
    sources: FxHashSet<Boot>,
}

impl Inquest {
    pub fn new(tag: u64, me: Boot) -> Inquest {
        Inquest { tag, testimonies: FxHashMap::default(), sources: [me].into_iter().collect() }
    }

    pub fn hear(&mut self, from: Boot, tag: u64, testimony: Option<Testimony>) {
        if tag == self.tag {
            self.testimonies.entry(from).or_insert(testimony);
        }
    }

    pub fn note_source(&mut self, from: Boot) {
        self.sources.insert(from);
    }

    /// Every source must have testified, and to the same owner.
    pub fn conclude(self) -> Option<Testimony> {
        let testimonies = self.sources.iter().map(|source| self.testimonies.get(source).copied().flatten());
        let testimonies: Vec<Testimony> = testimonies.collect::<Option<_>>()?;
        let highest = *testimonies.iter().max_by_key(|testimony| testimony.mark)?;
        testimonies.iter().all(|testimony| testimony.owner == highest.owner).then_some(highest)
    }
}

/// A node's marks, in all its roles. None outlives the process.
#[derive(Default)]
pub(crate) struct Estates {
    /// A reading of the wall clock, and when it was taken.
    wall_clock: (Mark, RealTime),
    /// The highest mark that this run has sent as an owner, or applied.
    own: Mark,
    /// The highest mark that each owner has sent to this member.
    heard: FxHashMap<Boot, Mark>,
    /// All that this run has ever owned.
    owned: RangeInclusiveSet<Id>,
    /// Another owner may have declared this run's writes void up to here.
    bar: Option<Mark>,
    settled: VecDeque<(Span, Estate, Time)>,
}

impl Estates {
    pub fn set_wall_clock(&mut self, now: RealTime, reading: Mark) {
        self.wall_clock = (reading, now);
    }

    /// The mark for a write that is sent now.
    pub fn clock(&self, now: RealTime) -> Mark {
        let (reading, at) = self.wall_clock;
        Mark(reading.0.saturating_add((now - at).as_micros() as u64))
    }

    /// The mark for what an owner sends now.
    pub fn own_mark(&mut self, now: RealTime) -> Mark {
        self.own = self.own.max(self.clock(now));
        self.own
    }

    pub fn note_applied(&mut self, postmark: Postmark) {
        self.own = self.own.max(postmark.mark);
    }

    pub fn note_owned(&mut self, span: Span) {
        self.owned.insert(span.range());
    }

    /// A run that wins a span back may yet be handed writes that were declared void while it was away.
    pub fn note_won(&mut self, span: Span, now: RealTime) {
        if self.owned.overlaps(&span.range()) {
            self.bar = Some(self.own_mark(now).reach());
        }
    }

    /// Whether an owner must refuse a write, as some estate may have voided it.
    pub fn bars(&self, postmark: Postmark, ballot: Ballot) -> bool {
        Some(postmark.mark) <= self.bar && postmark.ballot < Some(ballot)
    }

    pub fn note_heard(&mut self, owner: Boot, mark: Mark) {
        let heard = self.heard.entry(owner).or_default();
        *heard = mark.max(*heard);
    }

    /// A member speaks only if this very run took all that the span's last writer sent, a sweep among it.
    pub fn testify(&self, slots: &Slots, me: &PeerInfo, span: Span) -> Option<Testimony> {
        let writer = |holding: &Holding| {
            let is_fresh = holding.roster.vote_of(me)?.fresh;
            let is_swept = holding.floor.ballot == holding.verdict.ballot && holding.floor.seq > 0;
            (is_fresh && is_swept).then(|| last_writer(holding))
        };
        let mut writers = slots.held(span).map(|(_, holding)| writer(holding));
        // An owner applies its own writes without sending them to itself.
        let owner = writers.next()?.filter(|owner| *owner != me.boot)?;
        let mark = *self.heard.get(&owner)?;
        writers.all(|writer| writer == Some(owner)).then_some(Testimony { owner, mark })
    }

    pub fn settle(&mut self, span: Span, estate: Estate, now: Time) {
        self.settled.truncate(ESTATES_MAX - 1);
        self.settled.push_front((span, estate, now));
    }

    pub fn latest(&self, id: Id) -> Option<Estate> {
        self.settled.iter().find(|(span, ..)| span.contains(id)).map(|(_, estate, _)| *estate)
    }

    pub fn tidy(&mut self, slots: &Slots, now: Time) {
        self.settled.retain(|(.., at)| now - *at < ESTATE_LIFE);
        let writers: FxHashSet<Boot> = slots.held(Span::ALL).map(|(_, held)| last_writer(held)).collect();
        self.heard.retain(|owner, _| writers.contains(owner));
    }
}

fn last_writer(holding: &Holding) -> Boot {
    holding.roster.owner(holding.verdict.ballot).1
}

#[cfg(test)]
mod tests {
    use super::*;

    const OWNER: Boot = Boot(1);

    fn ballot(round: u32) -> Ballot {
        Ballot { round, ..Ballot::first(1) }
    }

    fn testimony(owner: Boot, mark: u64) -> Option<Testimony> {
        Some(Testimony { owner, mark: Mark(mark) })
    }

    #[test]
    fn whatever_an_estate_voids_its_owner_refuses_on_coming_back() {
        let estate = Estate { testimony: testimony(OWNER, 100).unwrap(), ballot: ballot(2) };
        let mut owner = Estates::default();
        owner.note_owned(Span::ALL);
        owner.note_won(Span::point(Id(5)), RealTime::default() + Duration::from_micros(100));
        let mut voided = 0;
        for mark in [100, 101, 100 + REACH, 101 + REACH].map(Mark) {
            for named in [None, Some(ballot(1)), Some(ballot(3))] {
                let postmark = Postmark { mark, ballot: named };
                assert!(!estate.voids(Boot(2), postmark));
                if estate.voids(OWNER, postmark) {
                    assert!(mark > Mark(100) && owner.bars(postmark, ballot(3)), "{postmark:?}");
                    voided += 1;
                }
            }
        }
        assert_eq!(voided, 4);
    }

    #[test]
    fn an_inquest_needs_one_story_from_every_source() {
        let conclude = |tag, other| {
            let mut inquest = Inquest::new(7, Boot(10));
            inquest.hear(Boot(10), 7, testimony(OWNER, 5));
            inquest.hear(Boot(11), tag, other);
            inquest.note_source(Boot(11));
            inquest.conclude()
        };
        assert_eq!(conclude(7, testimony(OWNER, 9)), testimony(OWNER, 9));
        assert_eq!(conclude(7, testimony(Boot(2), 9)), None);
        assert_eq!(conclude(7, None), None);
        assert_eq!(conclude(6, testimony(OWNER, 9)), None);
    }
}
