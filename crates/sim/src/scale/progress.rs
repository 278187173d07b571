//! Lines for each simulated second, which show what a ring in trouble spends its time on.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::shard::Shard;
use crate::world::Census;
use crate::{MS, Machine, Micros, SECOND};

const KINDS_SHOWN: usize = 12;

/// One shard's second.
#[derive(Default)]
struct Tally {
    census: Census,
    nodes: usize,
    /// By one of its nodes.
    known_peers: usize,
    answered: usize,
    failed: usize,
    slow: usize,
    busy: Micros,
    wait: Micros,
}

#[derive(Default)]
pub(super) struct Progress {
    second: u64,
    /// By shard, how many of its records have been counted.
    counted: BTreeMap<u32, usize>,
}

impl Progress {
    /// Shows the shards that are not cut off, and then the one that waits longest for a processor.
    pub fn show(&mut self, shards: &mut [Shard]) {
        let second = shards[0].world.now / SECOND;
        if std::mem::replace(&mut self.second, second) == second {
            return;
        }
        let tallies: Vec<Tally> = shards.iter_mut().map(|shard| self.tally(shard)).collect();
        let reachable =
            tallies.iter().zip(shards).filter(|(_, shard)| shard.world.shard >= shard.world.shards_cut_off);
        eprintln!("{second} s: {}", describe(&reachable.map(|(tally, _)| tally).collect::<Vec<_>>()));
        if let Some(worst) = tallies.iter().max_by_key(|tally| tally.wait).filter(|it| it.wait > 100 * MS) {
            eprintln!("{second} s, the worst host: {}", describe(&[worst]));
        }
    }

    fn tally(&mut self, Shard { world, records, .. }: &mut Shard) -> Tally {
        let new = &records[self.counted.insert(world.shard, records.len()).unwrap_or(0)..];
        Tally {
            census: world.census.replace(Census::default()).unwrap_or_default(),
            nodes: world.machines.iter().filter(|machine| machine.is_running()).count(),
            known_peers: world
                .machines
                .iter_mut()
                .find_map(Machine::status)
                .map_or(0, |it| it.known_peers as usize),
            answered: new.len(),
            failed: new.iter().filter(|record| record.failure().is_some()).count(),
            slow: new.iter().filter(|record| record.failure().is_none() && record.wait() > SECOND).count(),
            busy: world.processors.as_mut().map_or(0, |processors| std::mem::take(&mut processors.busy)),
            wait: world.processors.as_ref().map_or(0, |processors| processors.wait),
        }
    }
}

fn describe(tallies: &[&Tally]) -> String {
    let sum = |figure: fn(&Tally) -> usize| tallies.iter().map(|tally| figure(tally)).sum::<usize>();
    let nodes = sum(|tally| tally.nodes).max(1) as f64;
    let mut kinds = BTreeMap::<&str, (u64, u64)>::new();
    for (kind, (count, bytes)) in tallies.iter().flat_map(|tally| &tally.census.kinds) {
        let sum = kinds.entry(kind).or_default();
        *sum = (sum.0 + count, sum.1 + bytes);
    }
    let mut kinds: Vec<_> = kinds.into_iter().collect();
    kinds.sort_by_key(|(_, (count, _))| Reverse(*count));
    let kinds = kinds.iter().take(KINDS_SHOWN).map(|(kind, (count, bytes))| {
        format!("{kind} {:.1} ({:.0} B)", *count as f64 / nodes, *bytes as f64 / nodes)
    });
    format!(
        "{} answers, {} failed, {} slow; {}% busy, waits {} ms; {} known; {:.0} packets a node: {}",
        sum(|tally| tally.answered),
        sum(|tally| tally.failed),
        sum(|tally| tally.slow),
        100 * sum(|tally| tally.busy as usize) / tallies.len() / SECOND as usize,
        sum(|tally| tally.wait as usize) / tallies.len() / MS as usize,
        sum(|tally| tally.known_peers) / tallies.len(),
        sum(|tally| tally.census.packets as usize) as f64 / nodes,
        kinds.collect::<Vec<_>>().join(", ")
    )
}
