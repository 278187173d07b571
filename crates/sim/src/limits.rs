//! Keeps a run within the promises' limits, so that whatever breaks is a bug.
//!
//! A roster has at most one seat on each host. So if old disks are on one host at a time, and losses on a
//! minority of hosts, the same holds in every roster, even one that is sealed and that no status shows yet.

use ringkeep_core::RangePhase;

use crate::audit::Audit;
use crate::{Fate, Micros, World};

#[derive(Default)]
pub(crate) struct Limits {
    /// Whether the ring has ever been whole.
    formed: bool,
    /// Hosts with harm that the ring has yet to mend.
    old_disks: Option<usize>,
    losses: Vec<usize>,
    last_harm: Micros,
}

impl Limits {
    /// Forgets past harm once every roster is settled and seats only running nodes as they are now.
    fn refresh(&mut self, world: &mut World) -> Audit {
        let audit = Audit::take(world);
        let present = || world.machines.iter().filter(|machine| machine.fate == Fate::Present);
        let is_whole = present().all(|machine| machine.is_running() && !machine.disk.is_damaged())
            && audit.nodes.windows(2).all(|pair| pair[0].1.me.id() != pair[1].1.me.id())
            && audit.nodes.iter().all(|(_, status)| status.lineage.is_some())
            && audit.ranges().all(|range| {
                range.phase == RangePhase::Settled
                    && range.members.iter().all(|member| audit.is_fresh(member))
            });
        self.formed |= is_whole;
        // An old disk counts until the requests that it answered have ended.
        if is_whole && world.now > self.last_harm + world.settings.deadline.as_micros() as Micros {
            self.old_disks = None;
            self.losses.clear();
        }
        audit
    }

    pub fn is_formed(&mut self, world: &mut World) -> bool {
        if !self.formed {
            self.refresh(world);
        }
        self.formed
    }

    /// Says whether a host may have old or empty disks now, and if so counts it as having them.
    pub fn admit_old_disk(&mut self, world: &mut World, host: usize) -> bool {
        self.refresh(world);
        let admitted = self.formed
            && world.first_replicas >= 3
            && self.old_disks.is_none_or(|other| other == host)
            && self.losses.is_empty();
        if admitted {
            (self.old_disks, self.last_harm) = (Some(host), world.now);
        }
        admitted
    }

    /// Says whether nodes on a host may be destroyed now, and if so counts them as lost.
    pub fn admit_loss(&mut self, world: &mut World, host: usize) -> bool {
        let seats = self.smallest_roster(world);
        let lost = self.losses.len() + usize::from(!self.losses.contains(&host));
        let admitted = self.formed && self.old_disks.is_none() && 2 * lost < seats;
        if admitted {
            self.losses.retain(|&other| other != host);
            self.losses.push(host);
            self.last_harm = world.now;
        }
        admitted
    }

    /// How many hosts can go at once and leave someone in every roster. Nothing else may be lost afterwards.
    pub fn admit_disaster(&mut self, world: &mut World) -> usize {
        let seats = self.smallest_roster(world);
        if self.formed && self.old_disks.is_none() && self.losses.is_empty() {
            seats.saturating_sub(1)
        } else {
            0
        }
    }

    fn smallest_roster(&mut self, world: &mut World) -> usize {
        self.refresh(world).ranges().map(|range| range.members.len()).min().unwrap_or(0)
    }
}
