//! Which word of a recovery is passed on, beside a node whose disk is edited.
//!
//! A range may be recovered twice, with a mandate or before the switch without. Any node may tell any other what it
//! knows, or restart. The ring may pass the switch, and retire its key, which a thief then has.

use ringkeep_core::rules::Lore;
use ringkeep_core::rules::succession::is_a_recovery_ahead;
use ringkeep_core::{Authorities, Id, Mandate, Span, UNSIGNED_EPOCH_MAX};

use crate::exploration::{Finding, Subject};

/// It stands for a quorum of the first roster.
const OLD: usize = 0;
/// It has a seat in the latest.
const NEW: usize = 1;
const ENTRY: usize = 2;
const ODD: usize = 3;
const RECOVERIES: [u64; 2] = [7 << 32, 9 << 32];
const FALSE_EPOCHS: [u64; 2] = [11 << 32, 1 << 63];

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct World {
    lores: [Lore; 4],
    recoveries: usize,
    is_switched: bool,
    /// The current one. Any other is retired, or never was one.
    key: u8,
    /// The latest recovery that the entry node has ever heard of, and ever with a mandate by the current key.
    heard: (u64, u64),
    is_edited: bool,
    broken: Option<&'static str>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Event {
    Recover {
        is_signed: bool,
    },
    Tell(usize, usize),
    Restart(usize),
    Switch,
    Retire,
    Vouch,
    /// The row of words, and then a restart.
    EditWord(u64),
    /// The row of mandates, with the first key if that is retired.
    EditMandate,
    /// A changed program sends unsigned word, after the switch.
    Lie(usize),
    /// The entry node's client asks the first roster.
    Ask,
}

fn signature(key: u8, text: &[u8]) -> [u8; 64] {
    [Id::of_key(&[&[key], text].concat()).0.to_be_bytes(); 4].concat().try_into().unwrap()
}

fn mandate(key: u8, epoch: u64) -> Mandate {
    Mandate::for_past(Span::ALL, epoch, |text| signature(key, text))
}

fn latest(lore: &Lore) -> u64 {
    lore.known.within(Span::ALL).map(|(_, epoch)| epoch).max().unwrap_or(0)
}

impl World {
    fn authorities(&self) -> Authorities {
        let check = |key: &[u8; 32], text: &_, signed: &_| signature(key[0], text) == *signed;
        Authorities { keys: vec![[self.key; 32]], check, vouched: Vec::new() }
    }

    fn epoch(&self) -> u64 {
        RECOVERIES[..self.recoveries].last().copied().unwrap_or(1)
    }

    fn reload(&mut self, node: usize) {
        self.lores[node] = Lore::load(self.lores[node].saved(), &self.authorities());
    }

    fn tell(&mut self, from: usize, to: usize) {
        let (teller, authorities) = (self.lores[from].clone(), self.authorities());
        teller.mandates_for([Span::ALL]).iter().for_each(|it| _ = self.lores[to].hear(it, &authorities));
        teller.known.within(Span::ALL).for_each(|it| _ = self.lores[to].hear_unsigned(it, self.is_switched));
    }

    fn apply(&mut self, event: Event) -> Option<()> {
        let authorities = self.authorities();
        match event {
            Event::Recover { is_signed } => {
                let epoch = *RECOVERIES.get(self.recoveries).filter(|_| is_signed || !self.is_switched)?;
                self.recoveries += 1;
                match is_signed {
                    true => self.lores[NEW].hear(&mandate(self.key, epoch), &authorities)?,
                    false => self.lores[NEW].hear_unsigned((Span::ALL, epoch), false),
                };
            }
            Event::Tell(from, to) => self.tell(from, to),
            Event::Restart(node) => self.reload(node),
            Event::Switch | Event::Retire => {
                match event {
                    Event::Switch => self.is_switched = true,
                    _ if self.key == 0 => (self.key, self.heard.1) = (1, 0),
                    _ => return None,
                }
                (0..self.lores.len()).for_each(|node| self.reload(node));
            }
            Event::Vouch if self.recoveries > 0 => {
                let mandate = mandate(self.key, self.epoch());
                self.lores[NEW].hear(&mandate, &authorities)?;
            }
            Event::EditWord(epoch) => {
                let (_, mandates) = self.lores[ODD].saved();
                self.lores[ODD] = Lore::load((vec![(Span::ALL, epoch)], mandates), &authorities);
                self.is_edited = true;
            }
            Event::EditMandate => {
                let forged = mandate(self.key ^ 1, FALSE_EPOCHS[0]);
                self.lores[ODD] = Lore::load((Vec::new(), vec![forged]), &authorities);
            }
            Event::Lie(to) if self.is_switched => {
                self.lores[to].hear_unsigned((Span::ALL, FALSE_EPOCHS[0]), true);
            }
            Event::Ask => {
                self.tell(ENTRY, OLD);
                let is_stopped = self.lores[OLD].known.has_ended(Span::ALL, 1);
                let is_declined = self.lores[ENTRY].caveats(Span::ALL).any(|it| is_a_recovery_ahead(it.1, 1));
                if self.heard.0 > 0 && !is_stopped && !is_declined {
                    self.broken = Some("old members answer through a node that had heard of the recovery");
                } else if self.heard.1 > 0 && !is_stopped {
                    self.broken = Some("old members go on after a node with the mandate has reached them");
                }
            }
            Event::Vouch | Event::Lie(_) => return None,
        }
        let entry = &self.lores[ENTRY];
        let signed = entry.mandates_for([Span::ALL]).iter().map(|it| it.epoch).max().unwrap_or(0);
        self.heard = (self.heard.0.max(latest(entry)), self.heard.1.max(signed));
        if self.lores[..ODD].iter().any(|lore| is_a_recovery_ahead(lore.epoch_max(), self.epoch())) {
            self.broken = Some("a sound node has word that ends the latest roster");
        } else if self.lores[ODD].epoch_max() > UNSIGNED_EPOCH_MAX {
            self.broken = Some("a node keeps word that no recovery can outrank");
        }
        Some(())
    }
}

struct Telling;

impl Subject for Telling {
    type World = World;
    type Event = Event;

    fn list_events(&self, world: &World, events: &mut Vec<Event>) {
        let nodes = 0..world.lores.len();
        events.extend([true, false].map(|is_signed| Event::Recover { is_signed }));
        events.extend([Event::Switch, Event::Retire, Event::Vouch, Event::EditMandate, Event::Ask]);
        events.extend(FALSE_EPOCHS.map(Event::EditWord));
        for node in nodes.clone() {
            events.extend([Event::Restart(node), Event::Lie(node)]);
            events.extend(nodes.clone().filter(|to| *to != node).map(|to| Event::Tell(node, to)));
        }
    }

    fn after(&self, world: &World, event: Event) -> Option<World> {
        let mut next = world.clone();
        next.apply(event).map(|()| next)
    }

    fn broken(world: &World) -> Option<&'static str> {
        world.broken
    }

    /// Word under the second key reaches the first roster.
    fn is_complete(&self, world: &World) -> bool {
        world.is_edited && world.is_switched && world.key == 1 && latest(&world.lores[OLD]) == RECOVERIES[1]
    }
}

/// As [`crate::explore`].
pub fn explore(prepare: impl Fn() + Send + Sync + 'static) -> Finding {
    Telling.explore(World::default(), 2, prepare)
}
