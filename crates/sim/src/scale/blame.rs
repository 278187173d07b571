//! Which keys and entry nodes had the requests that failed or were slow, and who held those keys.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use ringkeep_core::{Fitness, Id, Peer};
use ringkeep_history::{Dataset, Failure, Key, Record};
use serde::Serialize;

use super::fleet::Fleet;
use crate::SECOND;
use crate::audit::{Audit, covers};
use crate::network::{region_of, serial_of};

const NAMED_MAX: usize = 4;
/// Fewer are chance.
const TROUBLED_MIN: usize = 20;

/// Who held what at one instant.
pub(super) struct Holders {
    audit: Audit,
    dataset: Dataset,
    /// The ID, region and uplink of each machine, and the serial of its address.
    machines: BTreeMap<Id, (String, u32)>,
}

impl Holders {
    pub fn take(fleet: &mut Fleet) -> Holders {
        let (audit, wan) = (fleet.audit(), &fleet.shards[0].world.settings.wan);
        let machines = fleet.shards.iter().flat_map(|shard| &shard.world.machines).map(|machine| {
            let (id, addr) = (machine.id(), machine.contact.addr);
            let mbit_s = machine.uplink.as_ref().map_or(0.0, |uplink| uplink.mbit_s);
            let state = if machine.is_running() { "" } else { " gone" };
            (id, (format!("{id:?} {} {mbit_s} Mbit/s{state}", wan.regions[region_of(addr)]), serial_of(addr)))
        });
        Holders { audit, dataset: fleet.dataset, machines: machines.collect() }
    }

    fn id(&self, key: Key) -> Id {
        Id::of_key(self.dataset.name(key).as_bytes())
    }

    fn seats(&self, key: Key) -> &[Peer] {
        let id = self.id(key);
        let newest = self.audit.ranges().filter(|range| covers(range, id)).max_by_key(|range| range.epoch);
        newest.map_or(&[], |range| &range.members)
    }

    /// The region with most of a key's seats.
    pub fn chief_region(&self, key: Key) -> Option<usize> {
        let regions = || self.seats(key).iter().map(|seat| region_of(seat.contact.addr));
        regions().min_by_key(|region| Reverse(regions().filter(|other| other == region).count()))
    }

    fn members(&self, key: Key) -> Vec<String> {
        let id = self.id(key);
        let describe = |member: &Peer| {
            let status = self.audit.find(member);
            let owns = status.is_some_and(|it| it.ranges.iter().any(|it| it.ordering && covers(it, id)));
            let is_slow = status.is_some_and(|it| it.me.fitness() != Fitness::Good);
            let (slow, orderer) = (if is_slow { " slow" } else { "" }, if owns { " orderer" } else { "" });
            format!("{}{slow}{orderer}", self.machines[&member.id()].0)
        };
        self.seats(key).iter().map(describe).collect()
    }
}

#[derive(Serialize)]
pub struct Blame {
    pub worst_keys: Vec<String>,
    pub worst_entry_nodes: Vec<String>,
}

impl Blame {
    pub(super) fn of(records: &[&Record], holders: &Holders) -> Blame {
        let key = |key| format!("key {key} ({:?}) on {}", holders.id(key), holders.members(key).join(", "));
        let entry = |entry| {
            let machine = holders.machines.values().find(|(_, serial)| u64::from(*serial as u16) == entry);
            machine.map_or(String::new(), |(name, _)| name.clone())
        };
        Blame {
            worst_keys: worst(records, |record| record.key, key),
            worst_entry_nodes: worst(records, |record| record.entry.into(), entry),
        }
    }
}

fn worst(records: &[&Record], group: impl Fn(&Record) -> u64, name: impl Fn(u64) -> String) -> Vec<String> {
    let mut groups = BTreeMap::<u64, Vec<&Record>>::new();
    for record in records.iter().filter(|record| record.failure().is_some() || record.wait() > SECOND) {
        groups.entry(group(record)).or_default().push(record);
    }
    let mut groups: Vec<_> = groups.into_iter().filter(|(_, it)| it.len() >= TROUBLED_MIN).collect();
    groups.sort_by_key(|(_, troubled)| Reverse(troubled.len()));
    let describe = |(group, troubled): &(u64, Vec<&Record>)| {
        let count = |is_get, failure| {
            troubled.iter().filter(|it| (it.is_get(), it.failure()) == (is_get, failure)).count()
        };
        format!(
            "gets {} slow, {} failed; writes {} slow, {} refused, {} unknown: {}",
            count(true, None),
            count(true, Some(Failure::Refused)),
            count(false, None),
            count(false, Some(Failure::Refused)),
            count(false, Some(Failure::Unknown)),
            name(*group)
        )
    };
    groups.iter().take(NAMED_MAX).map(describe).collect()
}
