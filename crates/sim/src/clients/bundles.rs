//! Clients that send many writes in one request. Each is a request of its own in the history.

use ringkeep_core::{Id, Request};

use super::{Clients, Workload};
use crate::{Ring, World};

/// A workload has few keys, so these are of a few ranges.
const KEYS_MAX: usize = 8;

impl Clients {
    /// The writes that `call` makes go as one request.
    fn bundle(&mut self, world: &mut World, entry: usize, call: impl FnOnce(&mut Clients, &mut World)) {
        let first = self.calls.len() as u64;
        self.gathered = Some(Vec::new());
        call(self, world);
        if let Some(writes) = self.gathered.take().filter(|writes| !writes.is_empty()) {
            world.request(entry, first, Request::Bundle(writes));
        }
    }

    /// Writes a key, and those next to it on the ring.
    pub(super) fn write_around(&mut self, world: &mut World, entry: usize, key: usize, workload: &Workload) {
        let mut keys = Vec::from_iter((0..workload.keys).map(|n| self.key(format!("k{n}").as_bytes())));
        keys.sort_by_key(|it| self.keys[*it].id.0.abs_diff(self.keys[key].id.0));
        keys.truncate(world.rng.usize(2..=KEYS_MAX));
        keys.sort_by_key(|it| self.keys[*it].id);
        keys.retain(|it| self.takes_a_write(*it));
        self.bundle(world, entry, |clients, world| {
            keys.into_iter().for_each(|key| clients.random_write(world, entry, key))
        });
    }
}

impl Ring {
    /// From now on, so many of the workload's bursts in a hundred begin with a bundle.
    pub fn send_bundles(&mut self, percent: u8) {
        self.clients.bundled_percent = percent;
    }

    /// Puts the keys in one request, and doesn't wait. Returns each put's tag.
    pub fn begin_bundle(&mut self, entry: usize, keys: &[String]) -> Vec<u64> {
        let (mut keys, mut tags) = (Vec::from_iter(keys), Vec::new());
        keys.sort_by_key(|key| Id::of_key(key.as_bytes()));
        self.clients.bundle(&mut self.world, entry, |clients, world| {
            for key in keys {
                let key = clients.key(key.as_bytes());
                tags.push(clients.write(world, entry, key, true, &[]));
            }
        });
        tags
    }
}
