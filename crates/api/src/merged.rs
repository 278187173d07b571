//! Neighbouring commands on one key that go to the ring as one request, and so take one round trip.
//!
//! All were sent before it began, and none is answered before it ends. So they may take effect in order at its one
//! moment, and nobody else could see the states between.

use std::time::Duration;

use bytes::Bytes;
use ringkeep_core::{Answer, Change, Edit, Edited, Failure, Record, Response, Write, Written};
use ringkeep_node::Deadline;
use smallvec::{SmallVec, smallvec};

use crate::metrics::Operation;
use crate::sequencer::{Action, Tag};

pub(crate) struct Merged {
    pub action: Action,
    /// The first command's.
    pub deadline: Deadline,
    commands: SmallVec<[(Tag, Part); 1]>,
}

enum Part {
    Whole,
    Increment(i64),
    /// A get that follows a put of this value.
    ReadBack(Box<(Bytes, Deadline)>),
}

/// The change of a write that has no condition and asks for nothing back.
fn plain(action: &Action) -> Option<&Change> {
    let Action::Write(write @ Write { wants_previous: false, tag: None, .. }) = action else { return None };
    (!write.is_conditional()).then_some(&write.change)
}

impl Merged {
    pub fn new(tag: Tag, action: Action, deadline: Deadline) -> Merged {
        let part = match plain(&action) {
            Some(Change::Edit(Edit::Increment(step))) => Part::Increment(*step),
            _ => Part::Whole,
        };
        Merged { action, deadline, commands: smallvec![(tag, part)] }
    }

    /// Comes to stand for the next commands too, or gives them back.
    pub fn absorb(&mut self, mut later: Merged) -> Option<Merged> {
        let merged = match (&self.action, &later.action) {
            // The feed names one writer for each change.
            (Action::Write(own), Action::Write(next)) if own.writer != next.writer => return Some(later),
            (Action::Write(own), Action::Write(next)) => Some(own.merged + 1 + next.merged),
            _ => None,
        };
        if let Some((own, next)) = self.action.max_age_mut().zip(later.action.max_age_mut()) {
            *own = Duration::min(*own, *next);
            *next = *own;
        }
        match (plain(&self.action), plain(&later.action)) {
            _ if self.action.is_get() && matches!(later.action, Action::Measure(..)) => {}
            _ if self.action.is_get() && later.action.is_get() => self.action = later.action,
            (Some(Change::Put(_)), Some(Change::Put(_))) => self.action = later.action,
            (Some(Change::Put(value)), _) if later.action.is_get() => {
                for (_, part) in &mut later.commands {
                    *part = Part::ReadBack(Box::new((value.clone(), later.deadline)));
                }
            }
            (Some(Change::Edit(Edit::Increment(own))), Some(Change::Edit(Edit::Increment(more)))) => {
                // With one sign, no sum on the way overflows unless the last does.
                let Some(sum) = own.checked_add(*more).filter(|_| own.signum() == more.signum()) else {
                    return Some(later);
                };
                self.action = later.increment_by(sum);
            }
            _ => return Some(later),
        }
        if let (Action::Write(write), Some(merged)) = (&mut self.action, merged) {
            write.merged = merged;
        }
        self.commands.extend(later.commands);
        None
    }

    pub fn tags(&self) -> impl Iterator<Item = Tag> {
        self.commands.iter().map(|(tag, _)| *tag)
    }

    fn increment_by(&self, step: i64) -> Action {
        let Action::Write(write) = &self.action else { unreachable!("only a write has increments") };
        Action::Write(Write { change: Change::Edit(Edit::Increment(step)), merged: 0, ..write.clone() })
    }

    /// Gives each command its share of the answer. Returns those that have to run by themselves after all, in order.
    pub fn share(self, answer: Answer, mut give: impl FnMut(Tag, Operation, Answer)) -> Vec<Merged> {
        let (operation, key, mut again) = (self.action.operation(), self.action.key(), Vec::<Merged>::new());
        if let [(tag, _)] = self.commands[..] {
            give(tag, operation, answer);
            return again;
        }
        let last_write = self.commands.iter().rposition(|(_, part)| !matches!(part, Part::ReadBack(_)));
        let step_of = |(_, part): &(Tag, Part)| if let Part::Increment(step) = part { *step } else { 0 };
        let mut steps_left: i64 = self.commands.iter().map(step_of).sum();
        for (place, command @ (tag, part)) in self.commands.iter().enumerate() {
            steps_left -= step_of(command);
            match (part, answer.clone()) {
                (Part::ReadBack(read), Ok(Response::Written(Written { version: Some(version), .. }))) => {
                    let record = Record::new(key.clone(), read.0.clone(), version);
                    give(*tag, Operation::Get, Ok(Response::Value(Some(record))));
                }
                // A read might now find the put that was to follow it.
                (Part::ReadBack(_), Ok(_) | Err(Failure::OutcomeUnknown)) if Some(place) < last_write => {
                    give(*tag, Operation::Get, Err(Failure::Unavailable));
                }
                (Part::ReadBack(read), _) => {
                    let get = Merged::new(*tag, Action::Get(key.clone(), Duration::ZERO), read.1);
                    let unmerged =
                        if let Some(last) = again.last_mut() { last.absorb(get) } else { Some(get) };
                    again.extend(unmerged);
                }
                (Part::Increment(step), Ok(Response::Written(Written { edited: Some(OVERFLOW), .. }))) => {
                    again.push(Merged::new(*tag, self.increment_by(*step), self.deadline));
                }
                (_, Ok(Response::Written(mut written))) => {
                    written.existed = if place == 0 { written.existed } else { Some(true) };
                    written.version = written.version.filter(|_| Some(place) == last_write);
                    if let Some(Edited::Number(sum)) = &mut written.edited {
                        *sum = sum.saturating_sub(steps_left);
                    }
                    give(*tag, operation, Ok(Response::Written(written)));
                }
                (_, answer) => give(*tag, operation, answer),
            }
        }
        again
    }
}

const OVERFLOW: Edited = Edited::Refused(ringkeep_core::Misfit::Overflow);

#[test]
fn only_one_writers_changes_merge() {
    for change in [Change::Put("v".into()), Change::Edit(Edit::Increment(1))] {
        let by = |name: &str| {
            let write =
                Write { writer: Some(name.into()), ..Write::new("k".into(), change.clone(), Vec::new()) };
            Merged::new((0, 0), Action::Write(write), Deadline::within(Default::default()))
        };
        assert_eq!(["a", "b"].map(|next| by("a").absorb(by(next)).is_none()), [true, false]);
    }
}

#[test]
fn a_put_that_needs_its_key_unwritten_merges_with_none() {
    let put = |is_guarded: bool| {
        let unwritten_since = is_guarded.then(|| ringkeep_core::Since::Ever.into());
        let write = Write { unwritten_since, ..Write::new("k".into(), Change::Put("v".into()), Vec::new()) };
        Merged::new((0, 0), Action::Write(write), Deadline::within(Default::default()))
    };
    assert!(put(true).absorb(put(false)).is_some() && put(false).absorb(put(true)).is_some());
}

#[test]
fn gets_that_share_an_answer_each_keep_its_sum() {
    let get = |place| {
        Merged::new((0, place), Action::Get("k".into(), Duration::ZERO), Deadline::within(Default::default()))
    };
    let mut merged = get(0);
    assert!(merged.absorb(get(1)).is_none());
    let record = Record::new("k".into(), "v".into(), "1".parse().unwrap()).with_sum();
    let (answer, mut shares) = (Ok(Response::Value(Some(record))), Vec::new());
    merged.share(answer.clone(), |_, _, share| shares.push(share));
    assert_eq!(shares, [answer.clone(), answer]);
}
