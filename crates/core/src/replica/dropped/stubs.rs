//! What stays of a key's chains once all their notes have gone. It is the only proof that a full trail has dropped no
//! fresh tag, and is small enough to keep for every busy key.

use std::time::Duration;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::Chain;
use crate::types::{Id, Tick, Time, secs};

/// By this time the trail has been trimmed.
pub(super) const LIFE: Duration = secs(1800);
/// Past it the older half goes. To fill the other half's trails within a tag's life takes over 70,000 writes a second.
const KEYS_MAX: usize = 440_000;

struct Stub {
    salt: u64,
    floors: (Tick, Tick),
    tagged_by: Option<Time>,
    since: Time,
}

#[derive(Default)]
pub(super) struct Stubs(FxHashMap<Id, SmallVec<[Stub; 1]>>);

fn newest(stubs: &[Stub]) -> Time {
    stubs.iter().map(|stub| stub.since).max().unwrap_or_default()
}

impl Stubs {
    pub fn keep(&mut self, id: Id, empties: &[Chain]) {
        if self.0.len() >= KEYS_MAX {
            let mut times = Vec::from_iter(self.0.values().map(|stubs| newest(stubs)));
            let median = *times.select_nth_unstable(KEYS_MAX / 2).1;
            self.0.retain(|_, stubs| newest(stubs) > median);
        }
        let stub = |&Chain { salt, floor, birth_floor, tagged_by, since, .. }| Stub {
            salt,
            floors: (floor, birth_floor),
            tagged_by,
            since,
        };
        self.0.insert(id, empties.iter().map(stub).collect());
    }

    pub fn take(&mut self, id: Id) -> Option<Vec<Chain>> {
        let chain = |it: Stub| Chain { tagged_by: it.tagged_by, ..Chain::new(it.salt, it.floors, it.since) };
        Some(self.0.remove(&id)?.into_iter().map(chain).collect())
    }

    pub fn tidy(&mut self, now: Time, is_held: impl Fn(Id) -> bool) {
        self.0.retain(|id, stubs| now - newest(stubs) < LIFE && is_held(*id));
        self.0.shrink_to(2 * self.0.len());
    }
}
