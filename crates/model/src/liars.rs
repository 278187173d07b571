//! Rule 26: the last seat's program is changed, and reports any state at any stamp, under any size of roster.
//!
//! Its vote is one of the quorum, so it can pass for a member that has missed a write, or that has one. It can do no
//! more: each answer is one that some true stamp of its own would have made right.

use ringkeep_core::rules::proof::proven;
use ringkeep_core::wire::{Content, KeyState};
use ringkeep_core::{Boot, Stamp, Version, Vote};

use crate::exploration::{Finding, Subject};

const fn value(serial: u64) -> Content {
    Content::Present { version: Version { boot: Boot(1), serial }, len: 1 }
}

/// The key's state at each stamp: the epoch's first, a sweep, a delete, a put and another delete.
const HISTORY: [Content; 5] = [value(1), value(1), Content::Absent, value(2), Content::Absent];
const CLAIMS: [Content; 5] = [value(1), value(2), value(9), Content::Absent, Content::Unknown];

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct World {
    /// Those of the honest seats, in order. A hollow one has none.
    stamps: Vec<Option<usize>>,
    broken: Option<&'static str>,
}

struct Liars {
    size: u8,
    /// Whether a write must be shown that has a quorum only with the liar's vote.
    holds_it_to_its_vote: bool,
}

impl Liars {
    fn report(&self, seat: u8, seq: usize, content: Content) -> KeyState {
        let stamp = Stamp { seq: seq as u64, ..Stamp::first(1) };
        KeyState { size: self.size, vote: Vote::fresh(seat), stamp, content }
    }

    fn lies(&self) -> impl Iterator<Item = KeyState> {
        let states = (0..=HISTORY.len()).flat_map(|seq| CLAIMS.map(|content| (seq, content)));
        let sized = states.flat_map(|it| [3, self.size].map(|size| (it, size)));
        sized.map(|((seq, content), size)| KeyState { size, ..self.report(self.size - 1, seq, content) })
    }

    fn is_a_laggards(&self, report: &KeyState) -> bool {
        *report == self.report(self.size - 1, 0, HISTORY[0])
    }

    fn judge(&self, stamps: &[Option<usize>]) -> Option<&'static str> {
        let (majority, seq) = (usize::from(self.size / 2 + 1), |at: usize| stamps[at].unwrap_or(0));
        let oldest = seq(stamps.len() + usize::from(self.holds_it_to_its_vote) - majority);
        let right = &HISTORY[oldest..=seq(stamps.len() + 1 - majority)];
        let report =
            |at: usize| self.report(at as u8, seq(at), stamps[at].map_or(Content::Unknown, |it| HISTORY[it]));
        (0..1u32 << stamps.len()).find_map(|set| {
            let heard = Vec::from_iter((0..stamps.len()).filter(|at| set >> at & 1 == 1).map(report));
            let is_agreed = heard.len() >= majority
                && heard.iter().all(|it| it.stamp == heard[0].stamp && it.content != Content::Unknown);
            self.lies().filter(|lie| !self.holds_it_to_its_vote || self.is_a_laggards(lie)).find_map(|lie| {
                let answers = Vec::from_iter(proven(&[&heard[..], &[lie]].concat()));
                match answers.iter().all(|answer| right.contains(answer)) {
                    true => (is_agreed && answers.is_empty()).then_some("a liar holds up an honest quorum"),
                    false => Some("a liar forges or hides a record"),
                }
            })
        })
    }
}

impl Subject for Liars {
    type World = World;
    /// A seat, and the stamp that reaches it.
    type Event = (usize, usize);

    fn list_events(&self, world: &World, events: &mut Vec<(usize, usize)>) {
        events.extend((0..world.stamps.len()).flat_map(|at| (0..HISTORY.len()).map(move |seq| (at, seq))));
    }

    fn after(&self, world: &World, (at, seq): (usize, usize)) -> Option<World> {
        let mut stamps = world.stamps.clone();
        (stamps[at].replace(seq) < Some(seq)).then_some(())?;
        stamps.sort();
        Some(World { broken: self.judge(&stamps), stamps })
    }

    fn broken(world: &World) -> Option<&'static str> {
        world.broken
    }

    fn is_complete(&self, world: &World) -> bool {
        world.stamps[0] == Some(HISTORY.len() - 1)
    }
}

/// As [`crate::explore`].
pub fn explore(size: u8, prepare: impl Fn() + Send + Sync + 'static) -> Finding {
    let stamps = vec![None; usize::from(size - 1)];
    Liars { size, holds_it_to_its_vote: false }.explore(World { stamps, broken: None }, 1, prepare)
}

#[test]
fn one_liar_has_one_vote_and_no_more() {
    for size in [3, 4, 5, 7] {
        let finding = explore(size, || ());
        println!("{size} seats: {} states", finding.states);
        assert_eq!((finding.fault, finding.is_complete), (None, true), "{size} seats");
    }
}

/// It says just what an honest member would that had missed the write, and a quorum of those must be answered.
#[test]
fn stated_limit_a_liar_hides_a_write_that_needed_its_vote() {
    for size in [3, 5, 7] {
        let first = World { stamps: vec![Some(0); usize::from(size - 1)], broken: None };
        let fault = Liars { size, holds_it_to_its_vote: true }.explore(first, 1, || ()).fault;
        println!("{size} seats: {fault:?}");
        assert!(fault.is_some_and(|it| it.contains("hides")), "{size} seats");
    }
}
