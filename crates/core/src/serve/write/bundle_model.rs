//! Shows that each write of a bundle is, by itself, a write of the model checker's.
//!
//! Orderers and members take a bundle apart before any rule sees it, so only the entry node treats writes together.
//! Its real code meets every short history of answers, splits, silences and takeovers here. Each write must keep what the
//! models take for granted of one that travels alone.

use std::collections::BTreeSet;

use super::Forwards;
use super::tests::{WRITTEN, route_to};
use crate::context::pace::RealTime;
use crate::serve::bench::{Bench, node, report};
use crate::types::{
    Answer, Birth, Change, Failure, Id, Response, Span, Tick, Time, Version, Write, Written, ms, secs,
};
use crate::wire::{Command, Message, Outcome, Report, Route, SharedOutcome, Submit, ToEntry, ToOrderer};

const WRITES: usize = 3;
const ORDERERS: u8 = 3;
/// Any but the bench's own number, which would keep the answers out of its outbox.
const ENTRY: u8 = 50;
const DEADLINE: std::time::Duration = secs(10);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Word {
    Written,
    /// The keys have another orderer, as after a seal or a split.
    Moved,
    Later,
    Misborn,
    Lost,
}

#[derive(Clone, Copy, Debug)]
enum Event {
    /// An orderer's word on one write, or on all, in their first unanswered attempts or their last.
    Tell {
        word: Word,
        only: Option<usize>,
        is_first: bool,
    },
    Wait,
    /// The orderer may have applied any of its attempts, and may yet answer.
    TakeOver,
    /// A route shows that the first key's range ends after it.
    Split,
}

struct Attempt {
    write: usize,
    orderer: u8,
    /// As the orderer has it, once it has taken the bundle apart.
    submit: Submit,
    bundle: u64,
    place: u32,
    word: Option<Word>,
}

impl Attempt {
    fn id(&self) -> u64 {
        self.submit.serial - self.submit.resend.map_or(0, |it| it.after)
    }

    fn birth(&self) -> Option<Birth> {
        self.submit.resend.map(|it| it.birth)
    }

    fn may_apply(&self) -> bool {
        matches!(self.word, None | Some(Word::Written | Word::Lost))
    }

    fn written(&self) -> Written {
        Written { version: Some(Version { boot: node(self.orderer).boot, serial: self.id() }), ..WRITTEN }
    }
}

struct World {
    bench: Bench,
    forwards: Forwards<()>,
    writes: Vec<Write>,
    attempts: Vec<Attempt>,
    orderer: u8,
    answers: Option<Vec<Answer>>,
    /// What the history has come to, so that a search which meets nothing does not pass.
    met: BTreeSet<&'static str>,
}

impl World {
    fn new() -> World {
        let write = |nth: usize| Write::new(nth.to_string().into(), Change::Put("value".into()), Vec::new());
        let (mut writes, mut bench) = (Vec::from_iter((0..WRITES).map(write)), Bench::new());
        writes.sort_by_key(|write| Id::of_key(&write.key));
        bench.cx.config.requires_0_5 = true;
        let (forwards, attempts, orderer, answers, met) = Default::default();
        let mut world = World { bench, forwards, writes, attempts, orderer, answers, met };
        world.go_to(Time(0));
        world.bench.env().hints.learn(&route_to(0), Time(0));
        let deadline = RealTime::default() + DEADLINE;
        let begin_by = world.bench.cx.ring_clock.due(deadline);
        world.forwards.begin_bundle(&mut world.bench.env(), (), world.writes.clone(), begin_by, deadline);
        world.watch();
        world
    }

    /// Every orderer seems alive, so that it is sent its attempts at once.
    fn go_to(&mut self, time: Time) {
        self.bench.go_to(time);
        let now = self.bench.cx.pace.real_now();
        for run in (0..ORDERERS).map(node) {
            self.bench.cx.clocks.note((run.id(), run.boot), now, now);
            self.bench.cx.links.note_heard_directly(&run, time);
        }
    }

    fn wait_until(&mut self, end: Time) {
        while self.forwards.next_timer() <= end {
            self.go_to(self.forwards.next_timer().max(self.bench.cx.now));
            self.forwards.handle_timer(&mut self.bench.env());
            self.watch();
        }
        self.go_to(end);
    }

    fn outcome(&self, attempt: &Attempt, word: Word) -> Outcome {
        let span = Span::point(Id::of_key(&self.writes[attempt.write].key));
        let birth = attempt.birth().map(|it| Birth { at: Tick(it.at.0 + 1), ..it });
        match word {
            Word::Written => Outcome::Written(attempt.written()),
            Word::Moved if attempt.write == 0 => {
                Outcome::Refused(Some(Route { span, ..route_to((attempt.orderer + 1) % ORDERERS) }))
            }
            Word::Moved => Outcome::Refused(Some(route_to((attempt.orderer + 1) % ORDERERS))),
            Word::Later => Outcome::Later { wait_ms: 100 },
            Word::Misborn => Outcome::Misborn { due: birth, clock: None },
            Word::Lost => Outcome::Lost,
        }
    }

    /// The answers go through the orderer's own bundler.
    fn tell(&mut self, word: Word, only: Option<usize>, is_first: bool) -> Option<()> {
        let choose = |write: usize| {
            let is_open = |at: &usize| self.attempts[*at].write == write && self.attempts[*at].word.is_none();
            let mut open = (0..self.attempts.len()).filter(is_open);
            let last = open.next_back();
            if is_first { open.next() } else { last }
        };
        let chosen = (0..WRITES).filter(|it| only.is_none_or(|only| only == *it)).filter_map(choose);
        let chosen = Some(Vec::from_iter(chosen)).filter(|it| !it.is_empty())?;
        for orderer in 0..ORDERERS {
            for &at in &chosen {
                let attempt = &self.attempts[at];
                if attempt.orderer == orderer {
                    let (place, outcome) = ((attempt.bundle, attempt.place), self.outcome(attempt, word));
                    self.bench.cx.bundle_outcome(&node(ENTRY).contact, place, outcome);
                    self.attempts[at].word = Some(word);
                }
            }
            self.bench.cx.send_bundles();
            let said = |(_, message)| match message {
                Message::Entry(ToEntry::Outcomes { serial, outcomes }) => Some((serial, outcomes)),
                _ => None,
            };
            let said: Vec<(u64, Vec<SharedOutcome>)> =
                self.bench.sent().into_iter().filter_map(said).collect();
            // The network repeats each.
            for (serial, outcomes) in said.iter().chain(&said) {
                self.forwards.handle_outcomes(&mut self.bench.env(), &node(orderer), *serial, outcomes);
                self.watch();
            }
        }
        Some(())
    }

    fn take_over(&mut self) -> Option<()> {
        self.orderer = Some(self.orderer + 1).filter(|it| *it < ORDERERS)?;
        for tag in Vec::from_iter(self.forwards.open.iter().map(|(tag, _)| tag)) {
            let report = Report { tag, route: Some(route_to(self.orderer)), ..report(self.orderer, 1) };
            self.forwards.handle_report(&mut self.bench.env(), &node(self.orderer), &report);
            self.watch();
        }
        Some(())
    }

    fn split(&mut self) {
        let (span, now) = (Span::point(Id::of_key(&self.writes[0].key)), self.bench.cx.now);
        self.bench.env().hints.learn(&Route { span, ..route_to(ORDERERS - 1) }, now);
        let tags = Vec::from_iter(self.forwards.open.iter().map(|(tag, _)| tag));
        for &tag in &tags {
            self.forwards.handle_report(&mut self.bench.env(), &node(4), &Report { tag, ..report(4, 1) });
            self.watch();
        }
        if self.forwards.open.len() > tags.len() {
            self.met.insert("a parting by route");
        }
    }

    /// `None` if it can't happen.
    fn apply(&mut self, event: Event) -> Option<()> {
        self.answers.is_none().then_some(())?;
        match event {
            Event::Tell { word, only, is_first } => self.tell(word, only, is_first)?,
            Event::Wait => self.wait_until(self.bench.cx.now + ms(700)),
            Event::TakeOver => self.take_over()?,
            Event::Split => self.split(),
        }
        Some(())
    }

    fn watch(&mut self) {
        for (orderer, message) in self.bench.sent() {
            let Message::Orderer(ToOrderer::Submit(bundle)) = message else { continue };
            let serial = bundle.serial;
            for (place, submit) in bundle.unbundled() {
                let Command::Write(write) = &submit.command else { continue };
                let write = self.writes.iter().position(|it| it == write).expect("a write is altered");
                let place = place.expect("a bundle's part is a bundle");
                self.check_attempt(Attempt { write, orderer, submit, bundle: serial, place, word: None });
            }
        }
        while let Some(((), answer)) = self.forwards.poll() {
            let answers = match answer {
                Ok(Response::Bundle(answers)) => answers,
                other => vec![other; WRITES],
            };
            answers.iter().enumerate().for_each(|(write, answer)| self.check_answer(write, answer));
            assert!(self.answers.replace(answers).is_none(), "a request has two answers");
        }
    }

    fn check_attempt(&mut self, new: Attempt) {
        assert!(new.submit.open_from <= new.submit.serial, "an orderer would drop an open write");
        if let Some(copied) = self.attempts.iter().find(|it| it.submit.serial == new.submit.serial) {
            let named = |it: &Attempt| (it.write, it.submit.orderer, it.submit.resend);
            return assert_eq!(named(copied), named(&new), "a serial names two attempts");
        }
        for old in &self.attempts {
            assert_eq!(old.write == new.write, old.id() == new.id(), "a write has one ID, its own");
            if old.write == new.write && old.may_apply() {
                assert!(old.word != Some(Word::Written), "a write that is done is begun again");
                assert!(new.birth().is_some() && old.birth() == new.birth(), "open attempts share a birth");
                self.met.insert(if old.place == new.place { "a resend" } else { "a part's resend" });
            } else if old.write == new.write && old.birth() != new.birth() {
                self.met.insert("another birth");
            }
        }
        self.attempts.push(new);
    }

    fn check_answer(&mut self, write: usize, answer: &Answer) {
        let mut own = self.attempts.iter().filter(|it| it.write == write);
        let (is_true, kind) = match answer {
            Ok(Response::Written(written)) => {
                (own.any(|it| it.word == Some(Word::Written) && it.written() == *written), "written")
            }
            Err(Failure::OutcomeUnknown) => (own.all(|it| it.word != Some(Word::Written)), "in doubt"),
            Err(_) => (!own.any(Attempt::may_apply), "not applied"),
            Ok(other) => panic!("{other:?}"),
        };
        assert!(is_true, "write {write} is told {answer:?}");
        self.met.insert(kind);
    }

    /// Nothing more is heard.
    fn finish(&mut self) {
        self.go_to(Time(0) + DEADLINE);
        self.forwards.expire(&mut self.bench.env(), |()| true);
        self.watch();
        assert!(self.answers.is_some(), "a request has no answer");
        assert!(self.forwards.held_len == 0 && self.forwards.bundles.is_empty(), "something is left behind");
    }
}

fn events() -> Vec<Event> {
    let mut events = vec![Event::Wait, Event::TakeOver, Event::Split];
    for word in [Word::Written, Word::Moved, Word::Later, Word::Misborn, Word::Lost] {
        for only in [Some(0), Some(1), None] {
            events.extend([true, false].map(|is_first| Event::Tell { word, only, is_first }));
        }
    }
    events
}

/// Forwards can't be copied, so each history is played from its start. Returns how many there were.
fn explore(history: &mut Vec<Event>, steps: usize, met: &mut BTreeSet<&'static str>) -> usize {
    let play = || {
        let mut world = World::new();
        history.iter().try_for_each(|event| world.apply(*event))?;
        world.finish();
        Some(world.met)
    };
    let Some(new) = std::panic::catch_unwind(play).unwrap_or_else(|_| panic!("after {history:?}")) else {
        return 0;
    };
    met.extend(new);
    let longer = |event| {
        history.push(event);
        let count = explore(history, steps - 1, met);
        history.pop();
        count
    };
    1 + if steps == 0 { 0 } else { events().into_iter().map(longer).sum() }
}

fn check(steps: usize) {
    let mut met = BTreeSet::new();
    println!("{} histories", explore(&mut Vec::new(), steps, &mut met));
    let wanted = [
        "a part's resend",
        "a parting by route",
        "a resend",
        "another birth",
        "in doubt",
        "not applied",
        "written",
    ];
    assert_eq!(met, wanted.into());
}

#[test]
fn each_write_of_a_bundle_keeps_a_lone_writes_rules_in_every_history_of_four_steps() {
    check(4);
}

#[test]
#[ignore = "takes over a minute"]
fn each_write_of_a_bundle_keeps_a_lone_writes_rules_in_every_history_of_five_steps() {
    check(5);
}
