//! A bundle's forward stands for one forward of each of its writes, all in the same state. It parts when they come to differ.

use super::{Forward, State, Step};
use crate::serve::Env;
use crate::serve::search::Search;
use crate::serve::write::attempt::Attempt;
use crate::types::{Id, Sender, Serials};
use crate::wire::{Bundled, Command};

impl Forward {
    pub fn tag(&self) -> u64 {
        self.tag
    }

    /// Empty unless it is a bundle's.
    pub fn bundled(&self) -> &[Bundled] {
        if let Command::Bundle(writes) = &self.command { writes } else { &[] }
    }

    pub fn take_bundled(&mut self) -> Vec<Bundled> {
        if let Command::Bundle(writes) = &mut self.command { std::mem::take(writes) } else { Vec::new() }
    }

    /// Whether that attempt is open, and at that very run.
    pub fn is_open_at(&mut self, attempt: u64, run: &Sender) -> bool {
        self.open_attempt(attempt).is_some_and(|attempt| attempt.orderer.is(run))
    }

    /// If a known route ends among its keys, a test for those that are on the first one's side of it.
    pub fn own_range(&self, env: &Env) -> Option<impl Fn(&Bundled) -> bool + use<>> {
        let id = |it: &Bundled| Id::of_key(&it.write.key);
        let last = id(self.bundled().last()?);
        let span = env.likely_route(self.id).or_else(|| env.likely_route(last))?.span;
        let has_first = span.contains(self.id);
        let is_own = move |it: &Bundled| span.contains(id(it)) == has_first;
        (!self.bundled().iter().all(is_own)).then_some(is_own)
    }

    /// Gives up some writes, which must not include the first.
    pub fn part_with(&mut self, is_given: impl Fn(&Bundled) -> bool) -> Forward {
        let (given, kept) = self.take_bundled().into_iter().partition(is_given);
        self.command = Command::Bundle(kept);
        self.part(given)
    }

    /// For a part that has proved to be another range's. What the search has met so far says nothing of that one.
    pub fn seek_anew(&mut self, env: &mut Env) -> Step {
        self.canvasses = 0;
        match self.state {
            State::Seeking { .. } => self.start_over(env, None, None),
            _ => Step::Waiting,
        }
    }

    /// A forward in this one's state, for some of its writes. Each keeps its ID, and its serial in every attempt.
    pub fn part(&self, writes: Vec<Bundled>) -> Forward {
        let (first, command) = Command::bundle_from(writes);
        let (id, shift) = (command.id(), |serial| Serials::after(serial, first));
        let (mut state, mut resends) = (self.state.clone(), self.resends.clone());
        let latest = if let State::Sent(attempt) = &mut state { Some(attempt) } else { None };
        for Attempt { serial, .. } in latest.into_iter().chain(&mut resends.others) {
            *serial = shift(*serial);
        }
        Forward {
            tag: shift(self.tag),
            serials: self.serials.iter().copied().map(shift).collect(),
            id,
            command,
            parcel: None,
            timing: self.timing.for_part(id),
            state,
            resends,
            // It may prove to be another range's.
            search: Search::default(),
            has_met_holder: false,
            undated: self.undated.clone(),
            ..*self
        }
    }
}
