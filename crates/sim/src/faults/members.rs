//! Nodes that come, go, or turn out to be somewhere else.

use ringkeep_core::{Id, REPLICAS_DEFAULT};

use super::{Faults, Undo};
use crate::{Fate, Machine, Plan, Ring, Twist, pick};

/// How far joins may grow a ring.
const GROWTH_MAX: usize = 6;

impl Faults<'_> {
    pub(super) fn join(&mut self, seed: usize, count: usize) {
        for _ in 0..count.min((self.plan.nodes + GROWTH_MAX).saturating_sub(self.ring.present().len())) {
            let (id, host) = draw_place(self.ring, self.plan);
            let world = &mut self.ring.world;
            let m = world.add(id, host);
            world.machines[m].gateway = world.rng.u8(..12) == 0;
            world.start(m);
            world.offer_seed(m, seed);
        }
    }

    pub(super) fn relabel(&mut self, m: usize) {
        let present = self.ring.present();
        let world = &mut self.ring.world;
        let other = pick(&mut world.rng, &present);
        if !world.settings.names_hosts && world.rng.bool() {
            self.may_be_strangers = true;
            world.share_address(m, other);
            self.later(Undo::SharedAddress(m));
        } else if !world.has_twin(m) && self.limits.admit_relabel(world) {
            let is_new = world.rng.u8(..4) == 0;
            world.machines[m].host = if is_new { self.ring.hosts } else { world.machines[other].host };
            self.ring.hosts += usize::from(is_new);
            self.crash(m);
        }
    }

    pub(super) fn raise_replicas(&mut self) {
        let world = &mut self.ring.world;
        if world.settings.replicas < REPLICAS_DEFAULT && self.limits.is_formed(world) && world.rng.bool() {
            (world.settings.replicas, world.signed_replicas) = (world.settings.replicas + 2, None);
            self.ring.present().into_iter().for_each(|m| self.later(Undo::Unaware(m)));
        }
    }

    pub(super) fn leave(&mut self, first: usize) {
        let count = pick(self.rng(), &[1, 1, 1, 2, 3]);
        for m in self.row_from(first).into_iter().take(count) {
            let id = self.ring.world.machines[m].id();
            let stays = |other: &Machine| other.is_staying() && other.is_ready() && other.id() != id;
            let is_needed =
                self.ring.world.has_twin(m) || self.ring.world.lacks_relays(|other| other.id() == id);
            if self.ring.count_hosts(stays) >= self.ring.hosts_needed() && !is_needed {
                self.may_be_strangers |= !self.plan.is_graceful();
                self.ring.world.leave(m);
            }
        }
    }

    pub(super) fn destroy(&mut self, m: usize) {
        if self.limits.admit_loss(&mut self.ring.world, m) {
            self.may_be_strangers = true;
            self.node_or_host(m).into_iter().for_each(|m| self.ring.world.destroy(m));
        }
    }

    pub(super) fn disaster(&mut self) {
        let first = self.ring.present()[0];
        let mut left = self.limits.admit_disaster(&mut self.ring.world);
        let tears = left > 0 && self.plan.twist == Some(Twist::Doubts);
        for m in self.row_from(first) {
            if left > 0 && self.ring.world.machines[m].fate == Fate::Present {
                left -= 1;
                self.may_be_strangers = true;
                self.on_host(self.ring.world.machines[m].host)
                    .into_iter()
                    .for_each(|m| self.ring.world.destroy(m));
            }
        }
        if tears {
            let survivor = self.row_from(first)[0];
            self.tear_disk(survivor);
        }
    }
}

/// A new node's ID and host.
pub(crate) fn draw_place(ring: &mut Ring, plan: &Plan) -> (Id, usize) {
    let world = &mut ring.world;
    let id = Id(world.rng.u128(..));
    let neighbour = world.machines.iter().filter(|m| m.is_staying()).min_by_key(|m| id.distance_to(m.id()));
    match neighbour.map(|machine| machine.host) {
        Some(host) if ring.hosts >= 3 && world.rng.u8(..100) < plan.row_percent => (id, host),
        _ => {
            ring.hosts += 1;
            (id, ring.hosts - 1)
        }
    }
}
