//! Starts a large ring as it would be long after forming: converged, with its records in place.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use rayon::prelude::*;
use ringkeep_core::{
    Boot, Config, Id, Lineage, Peer, PlacedRange, Record, Row, SharedRing, Span, Table, Version,
    found_ranges, placement,
};
use ringkeep_history::Dataset;
use ringkeep_history::dataset::PRELOADED;
use ringkeep_wan::Wan;
use rustc_hash::FxHashMap;

use super::Options;
use super::fleet::Fleet;

const LINEAGE: Lineage = Lineage(1);

pub(super) fn converged(options: &Options, wan: &Arc<Wan>) -> Fleet {
    let mut fleet = Fleet::new(options, wan);
    let mut configs: Vec<Vec<Config>> = vec![Vec::new(); fleet.shards.len()];
    for _ in 0..options.nodes {
        let id = Id(fleet.rng.u128(..));
        let place = fleet.add(id);
        fleet.world(place).lineage = Some(LINEAGE);
        configs[place.shard].push(fleet.world(place).config(place.machine));
    }
    if options.flat.is_none() {
        let mut nodes: Vec<_> = configs.iter_mut().flatten().map(|config| &mut config.me).collect();
        super::positions::learn(&mut nodes, &fleet.shards[0].world.settings, &mut fleet.rng);
    }
    super::relays::assign(
        configs.iter_mut().flatten().collect(),
        &fleet.shards[0].world.settings,
        &mut fleet.rng,
    );
    let mut peers: Vec<Peer> = configs.iter().flatten().map(|config| Peer::new(config.me.clone())).collect();
    peers.sort_by_key(|peer| peer.id());
    let (ids, records): (Vec<Id>, Vec<Record>) = preloaded(fleet.dataset).into_iter().unzip();
    let shared = SharedRing::new(peers.clone());
    let (count, replicas) = (peers.len(), usize::from(options.replicas));
    // By holder: where each of its ranges starts, and its members.
    let mut held: FxHashMap<Id, Vec<(Id, Vec<Peer>)>> = FxHashMap::default();
    for orderer in count..2 * count {
        let members =
            placement::replicas((orderer..orderer + count).map(|n| &peers[n % count]), replicas, |_| true);
        for member in &members {
            held.entry(member.id()).or_default().push((peers[(orderer - 1) % count].id(), members.clone()));
        }
    }
    // A record's replicas share one row's memory. They would differ only in a generation that no stamp needs yet.
    let encoded = vec![OnceLock::new(); ids.len()];
    fleet.shards.par_iter_mut().zip(configs).for_each(|(shard, configs)| {
        shard.world.shared_ring = Some(shared.clone());
        for (m, config) in configs.into_iter().enumerate() {
            let ranges = held[&config.me.id()].iter().flat_map(|(start, members)| {
                let placed = |span: Span| {
                    let held = ids.partition_point(|id| *id < span.first)
                        ..ids.partition_point(|id| *id <= span.last);
                    PlacedRange { span, members, records: &records[held] }
                };
                Span::of_arc(*start, members[0].id()).into_iter().map(placed)
            });
            let rows = found_ranges(&config, Some(LINEAGE), &ranges.collect::<Vec<_>>());
            let share = |(row, value): (&Row, &Option<Bytes>)| match ids.binary_search(&row.id) {
                Ok(n) if row.table == Table::Records => {
                    (*row, encoded[n].get_or_init(|| value.clone()).clone())
                }
                _ => (*row, value.clone()),
            };
            shard.world.machines[m].disk.apply(&rows.iter().map(share).collect());
            shard.world.start_with(m, Config { shared_ring: Some(shared.clone()), ..config });
        }
    });
    fleet
}

/// In ID order.
fn preloaded(dataset: Dataset) -> Vec<(Id, Record)> {
    let record = |key| {
        let (name, value) = (dataset.name(key), dataset.value(key, PRELOADED));
        let (id, version) = (Id::of_key(name.as_bytes()), Version { boot: Boot(1), serial: key });
        (id, Record::new(name.into(), value.into(), version))
    };
    let mut records: Vec<_> = (0..dataset.keys).into_par_iter().map(record).collect();
    records.par_sort_unstable_by_key(|(id, _)| *id);
    records
}
