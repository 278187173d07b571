//! What a client is told of a conditional write that goes to several orderers, beside rival writes.
//!
//! The register is taken as proven by the other models: a new orderer starts from the chosen state, or from any that
//! an earlier one made of it. The product's `apply` makes the states, and its `ending` the answer.

use ringkeep_core::rules::apply::{Origin, Turn, apply};
use ringkeep_core::rules::ending::{Ending, Intent, Open, ending};
use ringkeep_core::{Birth, Boot, Change, Condition, Record, Tick, Version, Write};

use crate::exploration::{Finding, Subject};

const ORDERERS: usize = 3;
const RIVALS: u8 = 2;
const BIRTHS: u8 = 2;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    record: Option<Record>,
    /// The tick of each step that led here.
    steps: Vec<u64>,
    /// How often the write has taken effect on the way.
    effects: u8,
}

/// What an orderer has made of its attempt.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Fate {
    #[default]
    Unsent,
    Sent(Tick),
    Refused,
    Proposed {
        applied: bool,
        is_chosen: bool,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct World {
    /// Each orderer's own copy, by ballot. A recovery may find any.
    tips: Vec<State>,
    chosen: State,
    fates: [Fate; ORDERERS],
    open: [Option<Open>; ORDERERS],
    birth: Tick,
    births: u8,
    rivals: u8,
    ticks: u64,
    /// The result, or `Some(None)` for "not applied".
    told: Option<Option<bool>>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Event {
    Send(usize),
    Apply(usize),
    Refuse(usize),
    /// The entry node gets a refusal, a receipt, or word of a quorum.
    Hear(usize),
    LoseHope(usize),
    /// From that orderer's copy, or else from the chosen state.
    TakeOver(Option<usize>),
    /// A put if the key is absent, and otherwise a delete.
    Rival,
    Choose,
    GiveUp,
    BeginAnew,
}

impl World {
    /// Whether it was applied, or `None` if it is declined.
    fn write(&mut self, orderer: usize, write: &Write, origin: Origin) -> Option<bool> {
        self.ticks += 1;
        let (tick, tip) = (Tick(self.ticks * 1_000_000), self.tips.get_mut(orderer)?);
        let turn = Turn {
            tick,
            time: tick,
            time_doubt: None,
            horizon: Tick(0),
            notes_from: Tick(0),
            notes_max: 1,
            births_until: Tick(u64::MAX),
            timeline: Default::default(),
            tags_from: None,
            is_tag_fresh: false,
            past: Tick(0),
        };
        let is_judged = origin.birth.is_some();
        let (record, written) = apply(write, origin, tip.record.clone(), turn).ok()?;
        if record != tip.record {
            tip.steps.push(self.ticks);
            (tip.record, tip.effects) = (record, tip.effects + u8::from(is_judged && written.applied));
        }
        Some(written.applied)
    }

    fn may(&self, intent: Intent) -> Option<()> {
        let ending = ending(intent, self.open.into_iter().flatten());
        (self.told.is_none() && ending == Ending::AsIntended).then_some(())
    }

    fn hear(&mut self, orderer: usize) -> Option<()> {
        let open = self.open[orderer].take()?;
        match self.fates[orderer] {
            Fate::Refused => {}
            Fate::Proposed { applied, is_chosen: true } => _ = self.told.get_or_insert(Some(applied)),
            Fate::Proposed { applied, .. } => {
                self.open[orderer] = Some(Open { is_rejected: !applied, ..open })
            }
            Fate::Unsent | Fate::Sent(_) => return None,
        }
        Some(())
    }

    fn apply(&mut self, event: Event) -> Option<()> {
        let put = |conditions| Write::new(Default::default(), Change::Put(Default::default()), conditions);
        let latest = self.tips.len() - 1;
        match (event, self.fates) {
            (Event::Send(to), fates) if fates[to] == Fate::Unsent && self.told.is_none() => {
                self.fates[to] = Fate::Sent(self.birth);
                self.open[to] = Some(Open { is_awaited: true, is_rejected: false });
            }
            (Event::Apply(at), fates) if at <= latest => {
                let Fate::Sent(born) = fates[at] else { return None };
                let (id, birth) = (Version { boot: Boot(1), serial: 0 }, Birth { at: born, recovered_at: 0 });
                let origin = Origin { birth: Some(birth), ..Origin::sent_once(id) };
                let applied = self.write(at, &put(vec![Condition::Absent]), origin);
                self.fates[at] =
                    applied.map_or(Fate::Refused, |applied| Fate::Proposed { applied, is_chosen: false });
            }
            (Event::Refuse(at), fates) if matches!(fates[at], Fate::Sent(_)) => {
                self.fates[at] = Fate::Refused
            }
            (Event::Hear(from), _) => self.hear(from)?,
            (Event::LoseHope(of), _) => self.open[of].as_mut()?.is_awaited = false,
            (Event::TakeOver(from), _) if latest + 1 < ORDERERS => {
                let found = from.map_or(Some(&self.chosen), |from| self.tips.get(from))?;
                self.tips.push(found.steps.starts_with(&self.chosen.steps).then(|| found.clone())?);
            }
            (Event::Rival, _) if self.rivals < RIVALS => {
                self.rivals += 1;
                let exists = self.tips[latest].record.as_ref().is_some_and(|record| !record.is_grave());
                let write =
                    if exists { Write { change: Change::Delete, ..put(vec![]) } } else { put(vec![]) };
                let id = Version { boot: Boot(2), serial: self.rivals.into() };
                self.write(latest, &write, Origin::sent_once(id))?;
            }
            (Event::Choose, _) => {
                self.chosen = self.tips[latest].clone();
                if let Fate::Proposed { is_chosen, .. } = &mut self.fates[latest] {
                    *is_chosen = true;
                }
            }
            (Event::GiveUp, _) => self.told = self.may(Intent::Refuse).map(|()| Some(None))?,
            (Event::BeginAnew, _) if self.births + 1 < BIRTHS => {
                self.may(Intent::BeginAnew)?;
                (self.birth, self.births) = (Tick(self.ticks * 1_000_000 + 1), self.births + 1);
            }
            _ => return None,
        }
        Some(())
    }
}

struct Attempts;

impl Subject for Attempts {
    type World = World;
    type Event = Event;

    fn list_events(&self, _: &World, events: &mut Vec<Event>) {
        use Event::*;
        events.extend([TakeOver(None), Rival, Choose, GiveUp, BeginAnew]);
        for at in 0..ORDERERS {
            events.extend([Send(at), Apply(at), Refuse(at), Hear(at), LoseHope(at), TakeOver(Some(at))]);
        }
    }

    fn after(&self, world: &World, event: Event) -> Option<World> {
        let mut next = world.clone();
        next.apply(event).map(|()| next)
    }

    fn broken(world: &World) -> Option<&'static str> {
        match (world.told, world.chosen.effects) {
            (_, 2..) => Some("a write takes effect twice"),
            (Some(None), _) if world.tips.iter().any(|tip| tip.effects > 0) => {
                Some("a recovery could bring back a write that was refused")
            }
            (Some(Some(false)), 1) => Some("a write takes effect after its condition failed"),
            (Some(Some(true)), 0) => Some("a write that was acknowledged has no effect"),
            _ => None,
        }
    }

    /// The condition held at an orderer that never answers, and failed at its heir.
    fn is_complete(&self, world: &World) -> bool {
        let is_lost = world.open[0].is_some_and(|first| !first.is_awaited);
        world.told == Some(Some(false)) && world.tips[0].effects == 1 && is_lost && world.rivals == RIVALS
    }
}

/// As [`crate::explore`].
pub fn explore(prepare: impl Fn() + Send + Sync + 'static) -> Finding {
    Attempts.explore(World { tips: vec![State::default()], ..World::default() }, 2, prepare)
}
