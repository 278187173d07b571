//! Keeps a run within the promises' limits, so that whatever breaks is a bug.
//!
//! A roster has at most one seat on each host. So a bound on the harmed hosts holds in every roster, even one that
//! is sealed and that no disk shows as installed yet.

use std::collections::BTreeSet;

use ringkeep_core::rules::succession::count_hosts;
use ringkeep_core::{RangePhase, majority};

use crate::audit::Audit;
use crate::world::Ledger;
use crate::{Fate, Micros, Plight, World};

#[derive(Default)]
pub(super) struct Limits {
    /// Whether the ring has ever been whole.
    formed: bool,
    harm: Harm,
    harmed_at: Micros,
}

/// The hosts with harm that the ring has yet to mend.
#[derive(Clone, Default)]
struct Harm {
    old: BTreeSet<usize>,
    /// Emptied or damaged.
    blank: BTreeSet<usize>,
    destroyed: BTreeSet<usize>,
    altered: BTreeSet<usize>,
    /// Whether some node has changed hosts, so that a roster may have two seats on one.
    is_relabelled: bool,
}

impl Harm {
    fn hosts(&self) -> BTreeSet<usize> {
        &(&self.old | &self.blank) | &(&self.destroyed | &self.altered)
    }

    fn count(&self) -> usize {
        self.hosts().len()
    }

    /// One old disk is survived, beside any others that are blank or gone. An altered one is survived alone.
    fn is_survivable(&self) -> bool {
        (self.altered.is_empty() || self.count() == 1 && self.old.is_empty() && !self.is_relabelled)
            && self.old.len() <= 1
            && !(self.is_relabelled && self.old.len() + self.destroyed.len() > 0)
    }

    fn is_minority(&self, seats: usize) -> bool {
        2 * self.count() < seats
    }
}

impl Limits {
    /// Forgets past harm once every roster is settled and seats only running nodes as they are now. Returns the
    /// size of the smallest roster.
    fn refresh(&mut self, world: &mut World) -> usize {
        let audit = Audit::take(world);
        let present = || world.machines.iter().filter(|machine| machine.fate == Fate::Present);
        let newest = || world.ledger.iter().flat_map(Ledger::newest);
        let is_whole = present().all(|machine| machine.is_running() && !machine.disk.is_damaged())
            && present().flat_map(|machine| &machine.process).all(|process| process.reverted.is_none())
            && (0..world.machines.len())
                .all(|m| !world.machines[m].was_altered || world.forgeries(m).is_empty())
            && audit.nodes.windows(2).all(|pair| pair[0].1.me.id() != pair[1].1.me.id())
            && audit.nodes.iter().all(|(_, status)| status.lineage.is_some())
            && audit.ranges().all(|range| range.phase == RangePhase::Settled)
            && (audit.ranges().flat_map(|range| &range.members).chain(newest().flat_map(|it| &it.seats)))
                .all(|member| audit.is_fresh(member))
            && newest().all(|roster| count_hosts(&roster.seats) == roster.seats.len());
        self.formed |= is_whole;
        // An old disk counts until the requests that it answered have ended.
        if is_whole && world.now > self.harmed_at + world.settings.deadline.as_micros() as Micros {
            self.harm = Harm::default();
        }
        let held = audit.ranges().map(|range| range.members.len());
        held.chain(newest().map(|roster| roster.seats.len())).min().unwrap_or(0)
    }

    pub fn is_formed(&mut self, world: &mut World) -> bool {
        if !self.formed {
            self.refresh(world);
        }
        self.formed
    }

    /// Counts a machine's host as harmed, if `change` allows it and the run stays within the limits.
    fn admit(
        &mut self,
        world: &mut World,
        m: usize,
        change: impl Fn(&mut Harm, usize, usize) -> bool,
    ) -> bool {
        let seats = self.refresh(world);
        let mut harm = self.harm.clone();
        if !(self.formed && change(&mut harm, world.machines[m].host, seats) && harm.is_survivable()) {
            return false;
        }
        let holders = world.machines.iter().filter(|it| it.is_staying() && !it.disk.holdings().is_empty());
        let holders: BTreeSet<usize> = holders.map(|it| it.host).collect();
        let plights = [
            (Plight::EveryHolderHarmed, holders.is_subset(&harm.hosts())),
            (Plight::SeveralBlank, harm.blank.len() > 1),
            (Plight::MostBlank, harm.blank.len() >= majority(seats)),
            (Plight::OldInBareMajority, !harm.old.is_empty() && harm.count() >= majority(seats)),
            (Plight::OldBesideBlank, !harm.old.is_empty() && !harm.blank.is_subset(&harm.old)),
        ];
        plights.into_iter().filter(|(_, holds)| *holds).for_each(|(it, _)| world.totals.plights.note(it));
        (self.harm, self.harmed_at) = (harm, world.now);
        true
    }

    pub fn admit_old_disk(&mut self, world: &mut World, m: usize) -> bool {
        world.first_replicas >= 2
            && self.admit(world, m, |harm, host, _| {
                harm.old.insert(host);
                true
            })
    }

    /// However many there are, no answer may be wrong. Past a minority, ranges may need an operator.
    pub fn admit_blank_disk(&mut self, world: &mut World, m: usize, past_minority: bool) -> bool {
        world.first_replicas >= 2
            && self.admit(world, m, |harm, host, seats| {
                harm.blank.insert(host);
                past_minority || 2 * (&harm.blank | &harm.destroyed).len() < seats
            })
    }

    pub fn admit_alteration(&mut self, world: &mut World, m: usize) -> bool {
        self.admit(world, m, |harm, host, seats| {
            harm.altered.insert(host);
            seats >= 3
        })
    }

    pub fn admit_loss(&mut self, world: &mut World, m: usize) -> bool {
        self.admit(world, m, |harm, host, seats| {
            harm.destroyed.insert(host);
            harm.is_minority(seats)
        })
    }

    pub fn admit_relabel(&mut self, world: &mut World) -> bool {
        self.refresh(world);
        let is_admitted = self.formed && self.harm.count() == 0;
        if is_admitted {
            (self.harm.is_relabelled, self.harmed_at) = (true, world.now);
        }
        is_admitted
    }

    /// How many hosts can go at once and leave someone in every roster. Nothing else may be lost afterwards.
    pub fn admit_disaster(&mut self, world: &mut World) -> usize {
        let seats = self.refresh(world);
        if self.formed && self.harm.count() == 0 && !self.harm.is_relabelled {
            seats.saturating_sub(1)
        } else {
            0
        }
    }
}
