//! The ring of a day, its load, and which of its requests are owed an answer.

use std::ops::Range;

use ringkeep_core::{Id, Tuning, majority};

use super::{Miss, Tally};
use crate::{Checked, Latency, MS, Machine, Micros, Ring, SECOND, Settings, pick};

const REPLICAS: u8 = 7;
/// The ballast, the copy rate and the buckets are all a tenth of the real ring's.
const BALLAST_LEN: usize = 2_750;
const COPY_RATE: u64 = 100_000;
const KEYS: usize = 560;
const HOT_KEYS: usize = 3;

/// A ring and its load.
pub(super) struct Shape {
    homes: usize,
    /// From this one on, every second home is hidden.
    open_homes: usize,
    /// Each with its weight.
    uplinks_mbit_s: &'static [(f64, usize)],
    /// Records that nobody asks for.
    ballast: usize,
    gap: Micros,
    puts_in_ten: u8,
}

impl Shape {
    /// The uplinks are those of `homes.json`.
    pub const USUAL: Shape = Shape {
        homes: 24,
        open_homes: 10,
        uplinks_mbit_s: &[(1.0, 1), (3.0, 3), (10.0, 8), (50.0, 8)],
        ballast: 2_400,
        gap: SECOND / 170,
        puts_in_ten: 3,
    };
    /// As in the fault suite's `internet-bare-quorum`, where each member has three times the work.
    pub const BUSY: Shape = Shape {
        homes: 14,
        open_homes: 14,
        uplinks_mbit_s: &[(10.0, 1)],
        ballast: 0,
        gap: SECOND / 300,
        puts_in_ten: 5,
    };
}

struct Asked {
    tag: u64,
    at: Micros,
    key: usize,
    entry: usize,
    is_write: bool,
    /// The key's members as it was sent, and as the fault began.
    members: [Vec<usize>; 2],
}

pub(super) struct Homes {
    pub ring: Ring,
    shape: Shape,
    /// Apart from the world's, so that a seed has the same homes and requests whatever the protocol draws.
    pub rng: fastrand::Rng,
    asked: Vec<Asked>,
    /// By key, as the fault began.
    first_members: Vec<Vec<usize>>,
    /// When machines were off, or cut off.
    pub away: Vec<(usize, Range<Micros>)>,
    /// When their own line or disk was bad.
    pub hurt: Vec<(usize, Range<Micros>)>,
}

fn name(key: usize) -> String {
    format!("d{key}")
}

fn id_of(key: usize) -> Id {
    Id::of_key(name(key).as_bytes())
}

impl Homes {
    pub fn settled(seed: u64, shape: Shape) -> Checked<Homes> {
        let Shape { homes: count, open_homes, ballast, .. } = shape;
        let settings = Settings {
            replicas: REPLICAS,
            table_capacity: 100,
            latency: Latency::Wan,
            uplink_mbit_s: Some(1_000.0),
            sync: 5 * MS,
            copy_rate: Some(COPY_RATE),
            tuning: Tuning {
                bucket_records_max: Tuning::default().bucket_records_max / 10,
                ..Tuning::default()
            },
            ..Settings::default()
        };
        let (mut ring, mut rng) = (Ring::new(seed, settings), fastrand::Rng::with_seed(seed));
        for home in 0..count {
            ring.world.settings.hidden_share = f64::from(home >= open_homes && home % 2 == 1);
            ring.world.rng = rng.fork();
            ring.join();
            ring.run_for(500 * MS)?;
        }
        ring.world.settings.hidden_share = 0.3;
        ring.run_for(40 * SECOND)?;
        ring.settle()?;
        ring.pad_values_to(BALLAST_LEN);
        for key in 0..ballast {
            ring.begin_write(key % count, &format!("ballast{key}"), true);
            ring.run_for(2 * MS)?;
        }
        ring.run_for(5 * SECOND)?;
        let mut homes = Homes {
            ring,
            shape,
            rng,
            asked: Vec::new(),
            first_members: Vec::new(),
            away: Vec::new(),
            hurt: Vec::new(),
        };
        (0..count).for_each(|m| homes.furnish(m));
        // The nodes forget the rates that they learned while they were filled.
        (0..count).for_each(|m| homes.ring.world.crash(m));
        (0..count).for_each(|m| homes.ring.world.start(m));
        homes.ring.settle()?;
        homes.ring.run_for(5 * SECOND)?;
        homes.ring.world.noise.loss = 0.005;
        homes.ring.pad_values_to(0);
        homes.ring.pad_values(800);
        homes.serve_for(10 * SECOND)?;
        homes.first_members = (0..KEYS).map(|key| homes.members(key)).collect();
        Ok(homes)
    }

    /// Draws a home's line and disk.
    pub fn furnish(&mut self, m: usize) {
        let world = &mut self.ring.world;
        let uplinks =
            Vec::from_iter(self.shape.uplinks_mbit_s.iter().flat_map(|&(rate, count)| vec![rate; count]));
        let uplink = pick(&mut self.rng, &uplinks);
        world.set_uplink(m, uplink);
        world.machines[m].sync_extra = if self.rng.u8(..4) == 0 { 20 * MS } else { 0 };
    }

    /// The machines of a key's newest roster.
    pub fn members(&self, key: usize) -> Vec<usize> {
        let (world, id) = (&self.ring.world, id_of(key));
        let seats = world.newest_roster(id).into_iter().flat_map(|roster| &roster.seats);
        seats.filter_map(|seat| world.machines.iter().position(|it| it.id() == seat.id())).collect()
    }

    /// The same, from its orderer on.
    pub fn line_up(&mut self, key: usize) -> Vec<usize> {
        let mut members = self.members(key);
        members.sort_by_cached_key(|m| !self.ring.range_at(*m, &name(key)).is_some_and(|it| it.ordering));
        members
    }

    /// Three requests in ten are for the hot keys.
    pub fn serve_for(&mut self, time: Micros) -> Checked {
        for _ in 0..time / self.shape.gap {
            let (entries, rng) = (self.ring.world.select(Machine::is_ready), &mut self.rng);
            let (entry, is_write) = (pick(rng, &entries), rng.u8(..10) < self.shape.puts_in_ten);
            // The rest are each asked for in proportion to 1 / (key + 10).
            let cold = (10.0 * (KEYS as f64 / 10.0 + 1.0).powf(rng.f64())) as usize - 10;
            let key = if rng.u8(..10) < 3 { rng.usize(..HOT_KEYS) } else { cold.min(KEYS - 1) };
            let (at, members) = (self.ring.world.now, self.members(key));
            let tag = match is_write {
                true => self.ring.begin_write(entry, &name(key), true),
                false => self.ring.begin_get(entry, &name(key)),
            };
            if let Some(first) = self.first_members.get(key) {
                self.asked.push(Asked { tag, at, key, entry, is_write, members: [members, first.clone()] });
            }
            self.ring.run_for(self.shape.gap)?;
        }
        Ok(())
    }

    /// A request is owed an answer if its entry node is unharmed, and has a quorum in reach.
    pub fn judge(&mut self, began: Micros) -> Checked<Tally> {
        self.ring.waits(&Vec::from_iter(self.asked.iter().map(|it| it.tag)))?;
        let mut tally = Tally::default();
        for &Asked { tag, at, key, entry, is_write, ref members } in &self.asked {
            let took = self.ring.clients.wait_of(tag).filter(|wait| *wait < Micros::MAX);
            let end = at + took.unwrap_or(self.ring.world.settings.deadline.as_micros() as Micros);
            let is_in = |spells: &[(usize, Range<Micros>)], m: usize| {
                spells.iter().any(|(who, time)| *who == m && time.start <= end && at <= time.end)
            };
            let has_quorum = |members: &Vec<usize>| {
                members.iter().filter(|m| !is_in(&self.away, **m)).count() >= majority(REPLICAS.into())
            };
            if !is_in(&self.away, entry) && !is_in(&self.hurt, entry) && members.iter().all(has_quorum) {
                tally.judged += 1;
                let has_returned = self.away.iter().any(|(who, time)| *who == entry && time.end < at);
                let miss = Miss {
                    has_returned,
                    tag,
                    key: id_of(key),
                    entry: self.ring.world.machines[entry].id(),
                    is_write,
                    at: at - began,
                    took,
                };
                tally.misses.extend(took.is_none_or(|took| took > SECOND).then_some(miss));
            }
        }
        Ok(tally)
    }

    pub fn finish(mut self) -> Checked {
        self.ring.stop_faults();
        self.ring.settle()?;
        (0..self.ring.clients.key_count()).try_for_each(|key| self.ring.clients.check_crowded_history(key))
    }
}
