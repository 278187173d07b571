//! Lines for each simulated second, which show what a ring in trouble spends its time on.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::mem::take;

use super::shard::{CUT_OFF, Shard};
use crate::world::Census;
use crate::{MS, Micros, SECOND};

const KINDS_SHOWN: usize = 32;
/// Of each shard. In a storm of joins, ranges pile up on the oldest.
const FIRST_NODES: usize = 8;

/// One shard's second, on one side of a cut.
#[derive(Default)]
struct Tally {
    census: Census,
    nodes: usize,
    /// By one of its nodes.
    known_peers: usize,
    /// On any of its first nodes.
    most_ranges: usize,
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
    /// Shows each side of a cut, and then the host that waits longest for a processor.
    pub fn show(&mut self, shards: &mut [Shard]) {
        let second = shards[0].world.now / SECOND;
        if std::mem::replace(&mut self.second, second) == second {
            return;
        }
        let tallies: Vec<[Tally; 2]> = shards.iter_mut().map(|shard| self.tally(shard)).collect();
        for (side, label) in ["", ", cut off"].into_iter().enumerate() {
            let present: Vec<&Tally> = tallies.iter().map(|it| &it[side]).filter(|it| it.nodes > 0).collect();
            if !present.is_empty() {
                eprintln!("{second} s{label}: {}", describe(&present));
            }
        }
        let worst = tallies.iter().flatten().max_by_key(|tally| (tally.wait, tally.nodes));
        if let Some(worst) = worst.filter(|it| it.wait > 100 * MS) {
            eprintln!("{second} s, the worst host: {}", describe(&[worst]));
        }
    }

    fn tally(&mut self, Shard { world, records, .. }: &mut Shard) -> [Tally; 2] {
        let new = &records[self.counted.insert(world.shard, records.len()).unwrap_or(0)..];
        let (busy, wait) = world.processors.as_mut().map_or((0, 0), |it| (take(&mut it.busy), it.wait));
        let sides = world.census.replace(Default::default()).unwrap_or_default();
        let mut sides = sides.map(|census| Tally { census, busy, wait, ..Tally::default() });
        for m in 0..world.machines.len() {
            let side = &mut sides[usize::from(world.is_cut_off(world.machines[m].contact.addr))];
            side.nodes += usize::from(world.machines[m].is_running());
            if (side.known_peers == 0 || m < FIRST_NODES)
                && let Some(status) = world.machines[m].status()
            {
                side.known_peers = side.known_peers.max(status.known_peers as usize);
                side.most_ranges = side.most_ranges.max(status.ranges.len());
            }
        }
        for record in new {
            let side = &mut sides[usize::from(record.generator == CUT_OFF)];
            side.answered += 1;
            side.failed += usize::from(record.failure().is_some());
            side.slow += usize::from(record.failure().is_none() && record.wait() > SECOND);
        }
        sides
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
        "{} answers, {} failed, {} slow; {}% busy, waits {} ms; {} known; at most {} ranges; {:.0} turns and {:.0} packets a node: {}",
        sum(|tally| tally.answered),
        sum(|tally| tally.failed),
        sum(|tally| tally.slow),
        100 * sum(|tally| tally.busy as usize) / tallies.len() / SECOND as usize,
        sum(|tally| tally.wait as usize) / tallies.len() / MS as usize,
        sum(|tally| tally.known_peers) / tallies.len(),
        tallies.iter().map(|tally| tally.most_ranges).max().unwrap_or(0),
        sum(|tally| tally.census.turns as usize) as f64 / nodes,
        sum(|tally| tally.census.packets as usize) as f64 / nodes,
        kinds.collect::<Vec<_>>().join(", ")
    )
}
