//! What a get has heard from the members, and what follows from it.

use smallvec::SmallVec;

use crate::rules::Votes;
use crate::rules::agreement::{Word, prevailing};
use crate::rules::proof::proven;
use crate::rules::proof::sealed::proven_under_seal;
use crate::types::{Ballot, Contact, Id, Record, Sum, Version, kept, majority, prefetch};
use crate::wire::{Content, KeyState, Report, SealedState};

const REPORTS_MAX: usize = 32;
const REPORTS_USUAL: usize = 6;

/// Every state here was read after the get began, so those of all its tries count together. Each keeps the
/// vote of the run that reported it: a member that restarts between two reports lends neither to the other.
#[derive(Default)]
pub(super) struct Evidence {
    states: Vec<KeyState>,
    /// Who gave each of the states.
    reporters: Vec<Contact>,
    /// What the states prove. A proof is costly, so it is tried only when a report is news.
    proven: Vec<Content>,
    /// How many states have come, repeats included.
    heard: usize,
    /// A version names one value for ever, so these may come from anywhere and any time.
    records: Vec<Record>,
    /// Each reporter's word on the bytes of each version that it has named. Before the switch, most have none.
    sums: Vec<(Id, Version, Option<Word<Sum>>)>,
    /// The highest ballot that is known to be on its way to the members.
    front: Ballot,
    /// Whether some report was not a fresh member's, or differed from another.
    is_mixed: bool,
    is_sealed: bool,
    /// What sealed members hold, and what that proves together with the rest.
    sealed: Vec<SealedState>,
    proven_under_seal: Vec<Content>,
    /// The seat that each reporter has claimed in each epoch.
    seats: SmallVec<[(Id, u64, u8); 7]>,
    /// Whether every member gives sums, as from the switch on.
    expects_sums: bool,
}

#[derive(Debug, PartialEq)]
pub(super) enum Finding {
    Unproven,
    /// The answer is known, but nobody has sent its bytes.
    Lacking(Content),
    Proven(Option<Record>),
}

impl Evidence {
    pub fn new(expects_sums: bool) -> Evidence {
        Evidence { expects_sums, ..Evidence::default() }
    }

    pub fn add_record(&mut self, record: &Record) {
        let is_same =
            |it: &Record| (it.version, it.kind, &it.value) == (record.version, record.kind, &record.value);
        if !self.records.iter().any(is_same) && record.is_sound() {
            self.records.drain(..self.records.len().saturating_sub(REPORTS_MAX));
            self.records.reserve_exact(1);
            self.records.push(record.clone());
        }
    }

    pub fn warm(&self) {
        prefetch(&self.states[..]);
        prefetch(&self.reporters[..]);
        prefetch(&self.sums[..]);
        prefetch(&self.records[..]);
    }

    pub fn add(&mut self, reporter: Contact, report: &Report) {
        let mut states = report.state.iter().chain(report.sealed_state.as_ref().map(|it| &it.state));
        if !states.all(|state| self.take_seat(reporter.id(), state)) {
            return;
        }
        if self.heard == 0 {
            self.states.reserve_exact(REPORTS_USUAL);
            self.reporters.reserve_exact(REPORTS_USUAL);
            self.sums.reserve_exact(REPORTS_USUAL);
        }
        report.record.iter().for_each(|record| self.add_record(record));
        self.add_sum(reporter.id(), report);
        self.add_sealed(report.sealed_state.as_deref());
        self.add_state(reporter, report.state);
    }

    /// Rule 26: whether its reporter has claimed no other seat in that epoch.
    fn take_seat(&mut self, reporter: Id, state: &KeyState) -> bool {
        let (epoch, own) = (state.stamp.ballot.epoch, self.seats.iter().filter(|it| it.0 == reporter));
        if let Some((.., seat)) = own.clone().find(|it| it.1 == epoch) {
            return *seat == state.vote.seat || !kept("a-reporter-has-one-seat");
        }
        let has_room = own.count() < REPORTS_MAX;
        self.seats.extend(has_room.then_some((reporter, epoch, state.vote.seat)));
        has_room
    }

    fn add_sum(&mut self, reporter: Id, report: &Report) {
        let state = report.state.or(report.sealed_state.as_ref().map(|it| it.state));
        let Some(KeyState { vote, content: Content::Present { version, .. }, .. }) = state else { return };
        let sent = report.record.as_ref().filter(|record| record.version == version);
        let word = sent.map(Record::sum).or(report.sum).map(|says| Word { says, is_fresh: vote.fresh });
        match self.sums.iter_mut().find(|it| (it.0, it.1) == (reporter, version)) {
            Some((.., earlier)) => *earlier = word.or(*earlier),
            None => {
                let own = || (0..self.sums.len()).filter(|at| self.sums[*at].0 == reporter);
                if let Some(oldest) = own().next().filter(|_| own().count() == REPORTS_MAX) {
                    self.sums.remove(oldest);
                }
                self.sums.push((reporter, version, word))
            }
        }
    }

    /// Rule 25: `None` while a version's holders are evenly split on its bytes, and otherwise their sum, if any has given one.
    fn sum(&self, version: Version) -> Option<Option<Sum>> {
        let words = self.sums.iter().filter(|it| it.1 == version).filter_map(|it| it.2);
        let words = SmallVec::<[_; 8]>::from_iter(words);
        if words.is_empty() || !kept("a-get-compares-sums") {
            Some(None)
        } else {
            prevailing(&words).copied().map(Some)
        }
    }

    /// Rule 26: whether two members have given one sum for a version, where that can be asked of them.
    fn has_two_sums(&self, version: Version) -> bool {
        let sums = || self.sums.iter().filter(|it| it.1 == version).filter_map(|it| Some(it.2?.says));
        let sizes = self.states.iter().chain(self.sealed.iter().map(|it| &it.state)).map(|it| it.size);
        !(self.expects_sums && sizes.max() > Some(1) && kept("a-get-needs-two-sums"))
            || sums().enumerate().any(|(nth, sum)| sums().take(nth).any(|other| other == sum))
    }

    fn is_true(&self, record: &Record) -> bool {
        self.sum(record.version).is_some_and(|sum| sum.is_none_or(|sum| sum == record.sum()))
    }

    fn add_state(&mut self, reporter: Contact, state: Option<KeyState>) {
        let differs = |state: KeyState, other: &KeyState| {
            (state.stamp.ballot, state.content) != (other.stamp.ballot, other.content)
                || state.content == Content::Absent && state.stamp != other.stamp
        };
        self.is_mixed |= state.is_none_or(|state| {
            !state.vote.fresh || self.states.first().is_some_and(|first| differs(state, first))
        });
        let Some(state) = state else { return };
        self.heard += 1;
        if self.reports().any(|report| report == (reporter, &state)) {
            return;
        }
        if self.states.len() == REPORTS_MAX {
            // No reporter crowds the others out.
            let count = |at: &usize| self.reporters.iter().filter(|it| **it == self.reporters[*at]).count();
            let oldest = (0..REPORTS_MAX).rev().max_by_key(count).unwrap_or(0);
            self.states.remove(oldest);
            self.reporters.remove(oldest);
        }
        self.front = self.front.max(state.stamp.ballot);
        self.states.push(state);
        self.reporters.push(reporter);
        if self.states.iter().map(|state| state.vote).collect::<Votes>().is_quorum(state.size) {
            self.proven = proven(&self.states).collect();
            self.proven.dedup();
        }
        self.prove_under_seal();
    }

    fn add_sealed(&mut self, state: Option<&SealedState>) {
        if let Some(state) = state.filter(|it| !self.sealed.contains(it) && self.sealed.len() < REPORTS_MAX) {
            self.sealed.push(*state);
            self.prove_under_seal();
        }
    }

    fn prove_under_seal(&mut self) {
        if let Some(last) = self.sealed.last() {
            self.proven_under_seal = proven_under_seal(&self.states, &self.sealed, last);
        }
    }

    /// Notes that an epoch is about to end.
    pub fn note_seal(&mut self, epoch: u64) {
        (self.front, self.is_sealed) = (self.front.max(Ballot::first(epoch.saturating_add(1))), true);
    }

    /// Whether a member has said that it is sealed. It will report again when it can.
    pub fn is_sealed(&self) -> bool {
        self.is_sealed
    }

    fn record(&self, version: Version) -> Option<&Record> {
        self.records.iter().find(|record| record.version == version && self.is_true(record))
    }

    /// The record that came last, which members need not send.
    pub fn have(&self) -> Option<&Record> {
        self.records.iter().rfind(|record| self.is_true(record))
    }

    pub fn finding(&self) -> Finding {
        let mut finding = Finding::Unproven;
        for &content in self.proven.iter().chain(&self.proven_under_seal) {
            let Content::Present { version, .. } = content else { return Finding::Proven(None) };
            match self.record(version) {
                _ if !self.has_two_sums(version) => {}
                Some(record) => return Finding::Proven(Some(record.clone())),
                // Sealed members are not asked for a record, as they will report again.
                None if !self.proven.contains(&content) || self.sum(version).is_none() => {}
                None => finding = Finding::Lacking(content),
            }
        }
        finding
    }

    /// Whether a bare quorum of reports may yet be enough.
    pub fn is_unanimous(&self) -> bool {
        !self.is_mixed
    }

    /// Whether no member is known to hold what could be answered without more bytes.
    pub fn lacks_record(&self) -> bool {
        !self.states.iter().chain(self.sealed.iter().map(|it| &it.state)).any(|state| match state.content {
            Content::Present { version, .. } => self.record(version).is_some(),
            content => content == Content::Absent,
        })
    }

    /// The longest record that a member has reported.
    pub fn len_max(&self) -> u32 {
        let len = |state: &KeyState| if let Content::Present { len, .. } = state.content { len } else { 0 };
        self.states.iter().map(len).max().unwrap_or(0)
    }

    fn reports(&self) -> impl Iterator<Item = (Contact, &KeyState)> {
        self.reporters.iter().copied().zip(&self.states)
    }

    pub fn reporters(&self) -> &[Contact] {
        &self.reporters
    }

    pub fn holders(&self, content: Content) -> impl Iterator<Item = Contact> {
        self.reports().filter(move |(_, state)| state.content == content).map(|(holder, _)| holder)
    }

    /// The oldest state that a proof may end with, once a quorum has reported and disagreed.
    fn goal(&self) -> Option<&KeyState> {
        let size = self.states.first().filter(|_| self.is_mixed)?.size;
        let is_first = |index: &usize| !self.reporters[..*index].contains(&self.reporters[*index]);
        let mut firsts: Vec<&KeyState> =
            (0..self.states.len()).filter(is_first).map(|it| &self.states[it]).collect();
        firsts.sort_by_key(|state| state.stamp);
        firsts.get(majority(size.into()) - 1).copied()
    }

    /// The version that is or will likely be proven, if its bytes are lacking.
    pub fn want(&self) -> Option<Version> {
        let content = self.proven.last().copied().or_else(|| Some(self.goal()?.content))?;
        let Content::Present { version, .. } = content else { return None };
        self.record(version).is_none().then_some(version)
    }

    /// The members whose last reports will soon be out of date, and can't be counted with the newest. Those behind
    /// on a write count only once a quorum has reported, as until then a later write may be the one to wait for.
    pub fn laggards(&self) -> impl Iterator<Item = Contact> {
        self.lagging().map(|(laggard, _)| laggard)
    }

    /// The laggards' seats, as a bit set.
    pub fn seats_behind(&self) -> u32 {
        self.lagging()
            .fold(0, |seats, (_, state)| seats | 1u32.checked_shl(state.vote.seat.into()).unwrap_or(0))
    }

    fn lagging(&self) -> impl Iterator<Item = (Contact, &KeyState)> {
        let goal = self.goal().map(|state| state.stamp);
        let lags = move |state: &KeyState| state.stamp.ballot < self.front || Some(state.stamp) < goal;
        let is_last = |index: &usize| !self.reporters[index + 1..].contains(&self.reporters[*index]);
        (0..self.states.len())
            .filter(is_last)
            .filter(move |it| lags(&self.states[*it]))
            .map(|it| (self.reporters[it], &self.states[it]))
    }

    /// Whether there are reports enough for a proof, so that only their disagreement stands in its way.
    pub fn is_contested(&self) -> bool {
        let is_split = |it: &Content| matches!(it, Content::Present { version, .. } if self.sum(*version).is_none() || !self.has_two_sums(*version));
        self.proven.iter().all(is_split)
            && self.states.first().is_some_and(|state| self.heard >= majority(state.size.into()))
    }
}

#[test]
fn bytes_need_two_equal_sums() {
    use crate::serve::bench::{node, record, report};
    let mut evidence = Evidence::new(true);
    evidence.add(node(0).contact, &Report { record: Some(record(1)), ..report(0, 1) });
    (1..4).for_each(|seat| evidence.add(node(seat).contact, &report(seat, 1)));
    assert_eq!(evidence.finding(), Finding::Unproven);
    evidence.add(node(4).contact, &Report { sum: Some(record(1).sum()), ..report(4, 1) });
    assert_eq!(evidence.finding(), Finding::Proven(Some(record(1))));
}
