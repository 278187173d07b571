//! Writes that a client sends together go to each range's orderer as a *bundle*, and are answered together.
//!
//! Each has the ID and the serials that it would have had alone. So an orderer's sessions and a key's notes know it
//! in whatever company it is sent again.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;

use super::Forwards;
use super::forward::Forward;
use crate::context::pace::RealTime;
use crate::context::ring_clock::Due;
use crate::serve::Env;
use crate::serve::shares::Tally;
use crate::types::{Answer, Mode, Response, Sender, Serials, Write};
use crate::wire::{Bundled, Command, Outcome, SharedOutcome};

#[derive(Default)]
pub(super) struct Bundles {
    /// The forward of each bundled write, by its serial in every attempt.
    tags: FxHashMap<u64, u64>,
    /// By the ID of each request's first write.
    tallies: BTreeMap<u64, Tally>,
}

fn serials(attempts: &[u64], writes: &[Bundled]) -> impl Iterator<Item = u64> {
    attempts.iter().flat_map(move |attempt| writes.iter().map(|it| Serials::after(*attempt, it.place)))
}

impl Bundles {
    /// Takes in a forward's attempts, but for so many that are known.
    pub fn note_attempts(&mut self, forward: &Forward, known: usize) {
        self.tags.extend(serials(&forward.serials[known..], forward.bundled()).map(|it| (it, forward.tag())));
    }

    #[cfg(test)]
    pub fn is_empty(&self) -> bool {
        self.tags.is_empty() && self.tallies.is_empty()
    }

    fn forget(&mut self, forward: &Forward) {
        serials(&forward.serials, forward.bundled()).for_each(|serial| _ = self.tags.remove(&serial));
    }

    /// Gives the write with that ID its answer. Returns its request's answer once that is whole, or at once if it came alone.
    fn answer(&mut self, id: u64, answer: Answer) -> Option<Answer> {
        let Some((&first, tally)) = self.tallies.range_mut(..=id).next_back() else { return Some(answer) };
        let place = Serials::draws_between(first, id);
        if place >= tally.len() {
            return Some(answer);
        }
        tally.note(place, answer).inspect(|_| _ = self.tallies.remove(&first))
    }
}

impl<Caller: Clone> Forwards<Caller> {
    /// For writes that are likely to be one range's.
    pub fn begin_bundle(
        &mut self,
        env: &mut Env,
        caller: Caller,
        writes: Vec<Write>,
        begin_by: Due,
        deadline: RealTime,
    ) {
        if writes.is_empty() {
            return self.done.push_back((caller, Ok(Response::Bundle(Vec::new()))));
        }
        let tag = env.cx.next_serials(writes.len() as u32);
        self.bundles.tallies.insert(tag, Tally::new(writes.len()));
        let command =
            Command::Bundle((0..).zip(writes).map(|(place, write)| Bundled { place, write }).collect());
        self.insert(caller, Forward::new(env, tag, command, begin_by, deadline));
        self.step(env, tag, Forward::set_out);
    }

    /// A bundle goes by its first key. The writes that a route shows to be another range's must not share that one's fate.
    pub(super) fn part_by_route(&mut self, env: &mut Env, tag: u64) -> Option<()> {
        let is_own = self.open.get(tag)?.1.own_range(env)?;
        let (caller, mut forward) = self.open.remove(tag)?;
        self.held_len -= forward.command.len();
        let others = forward.part_with(|write| !is_own(write));
        self.insert(caller.clone(), forward);
        let tag = self.insert(caller, others);
        self.part_by_route(env, tag);
        self.step(env, tag, Forward::seek_anew);
        Some(())
    }

    fn insert(&mut self, caller: Caller, forward: Forward) -> u64 {
        let tag = forward.tag();
        self.held_len += forward.command.len();
        self.bundles.note_attempts(&forward, 0);
        self.open.insert(tag, (caller, forward));
        tag
    }

    /// For a forward that has ended. Each of a bundle's writes has that answer.
    pub(super) fn finish(&mut self, caller: Caller, forward: &Forward, answer: Answer) {
        self.bundles.forget(forward);
        let whole = match forward.bundled() {
            [] => self.bundles.answer(forward.tag(), answer),
            writes => {
                serials(&[forward.tag()], writes).find_map(|id| self.bundles.answer(id, answer.clone()))
            }
        };
        self.done.extend(whole.map(|answer| (caller, answer)));
    }

    pub fn handle_outcomes(&mut self, env: &mut Env, from: &Sender, serial: u64, outcomes: &[SharedOutcome]) {
        outcomes.iter().for_each(|it| self.note_clock(env, from, &it.outcome));
        let mut told = Vec::with_capacity(outcomes.len());
        for SharedOutcome { place, count, outcome } in outcomes {
            let first = Serials::after(serial, *place);
            let each = (0..u32::from(*count)).map(|nth| Serials::after(first, nth));
            told.extend(each.filter_map(|serial| Some((*self.bundles.tags.get(&serial)?, serial, outcome))));
        }
        told.sort_by_key(|(tag, serial, _)| (*tag, *serial));
        // A bundle may have parted since it was sent.
        for told in told.chunk_by(|a, b| a.0 == b.0) {
            self.take_outcomes(env, from, told);
        }
    }

    /// A write that its orderer has answered is done. The rest part by their outcomes, which they take as any write does.
    fn take_outcomes(&mut self, env: &mut Env, from: &Sender, told: &[(u64, u64, &Outcome)]) -> Option<()> {
        let (tag, serial, _) = told[0];
        let attempt = *self.open.get(tag)?.1.serials.iter().rfind(|it| **it <= serial)?;
        let (caller, mut forward) = self.open.remove(tag)?;
        self.held_len -= forward.command.len();
        self.bundles.forget(&forward);
        let is_orderer = forward.is_open_at(attempt, from);
        let mut groups = Vec::<(Option<&Outcome>, Vec<Bundled>)>::new();
        for write in forward.take_bundled() {
            let found = told.binary_search_by_key(&Serials::after(attempt, write.place), |it| it.1);
            let outcome = found.ok().map(|at| told[at].2);
            if let Some(Outcome::Written(written)) = outcome.filter(|_| is_orderer) {
                env.cx.modes.note(Mode::Bundle);
                let answer = Ok(Response::Written(written.clone()));
                let whole = self.bundles.answer(Serials::after(tag, write.place), answer);
                self.done.extend(whole.map(|answer| (caller.clone(), answer)));
            } else if let Some((_, group)) = groups.iter_mut().find(|(theirs, _)| *theirs == outcome) {
                group.push(write);
            } else {
                groups.push((outcome, vec![write]));
            }
        }
        let part = |(outcome, writes): (_, Vec<Bundled>)| {
            let attempt = Serials::after(attempt, writes[0].place);
            (self.insert(caller.clone(), forward.part(writes)), attempt, outcome)
        };
        for (tag, attempt, outcome) in Vec::from_iter(groups.into_iter().map(part)) {
            let Some(outcome) = outcome else { continue };
            env.cx.modes.note(Mode::BundleRefused);
            self.step(env, tag, |part, env| part.handle_outcome(env, attempt, from, outcome.clone()));
        }
        Some(())
    }
}
