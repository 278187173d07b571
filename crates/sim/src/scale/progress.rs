//! A line for each simulated second, which shows what a ring in trouble spends its time on.

use std::collections::BTreeMap;

use super::shard::Shard;
use crate::world::Census;
use crate::{MS, Micros, SECOND};

const KINDS_SHOWN: usize = 9;

/// Sums over the nodes that are not cut off.
#[derive(Default)]
pub(super) struct Progress {
    second: u64,
    /// By shard.
    seen: BTreeMap<u32, Seen>,
}

#[derive(Clone, Copy, Default)]
struct Seen {
    packets: u64,
    busy: Micros,
    records: usize,
}

impl Progress {
    pub fn show(&mut self, shards: &mut [Shard]) {
        let second = shards[0].world.now / SECOND;
        if std::mem::replace(&mut self.second, second) == second {
            return;
        }
        let (mut kinds, mut busy, mut waits) = (BTreeMap::<String, u64>::new(), Vec::new(), Vec::new());
        let (mut nodes, mut packets, mut answered, mut failed, mut slow) = (0, 0, 0, 0, 0);
        for Shard { world, records, .. } in shards {
            let now = Seen {
                packets: world.totals.packets,
                busy: world.processors.as_ref().map_or(0, |processors| processors.busy),
                records: records.len(),
            };
            let before = self.seen.insert(world.shard, now).unwrap_or_default();
            let census = world.census.replace(Census::default()).unwrap_or_default();
            if world.is_cut_off() {
                continue;
            }
            census.0.into_iter().for_each(|(kind, count)| *kinds.entry(kind).or_default() += count);
            busy.push(100 * (now.busy - before.busy) / SECOND);
            waits.push(world.processors.as_ref().map_or(0, |processors| processors.wait / MS));
            nodes += world.machines.iter().filter(|machine| machine.is_running()).count() as u64;
            packets += now.packets - before.packets;
            for record in &records[before.records..] {
                answered += 1;
                failed += usize::from(record.failure().is_some());
                slow += usize::from(record.failure().is_none() && record.wait() > SECOND);
            }
        }
        busy.sort_unstable();
        waits.sort_unstable();
        let mut kinds: Vec<(String, u64)> = kinds.into_iter().collect();
        kinds.sort_by_key(|(_, count)| std::cmp::Reverse(*count));
        let each = |count: u64| count as f64 / nodes.max(1) as f64;
        let kinds = kinds.iter().take(KINDS_SHOWN).map(|(kind, count)| format!("{kind} {:.1}", each(*count)));
        eprintln!(
            "{second} s: {answered} answers, {failed} failed, {slow} slow; {}% busy, waits {}/{} ms; {:.0} packets a node: {}",
            busy[busy.len() / 2],
            waits[waits.len() / 2],
            waits[waits.len() - 1],
            each(packets),
            kinds.collect::<Vec<_>>().join(", ")
        );
    }
}
