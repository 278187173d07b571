//! A router's queue, with the kinds of management that home lines have.

use crate::flow::Seconds;

pub const MBIT: f64 = 125_000.0;

#[derive(Clone, Copy)]
pub struct Link {
    pub rate: f64,
    buffer: Seconds,
    pub free_at: Seconds,
    management: Option<Management>,
    kind: Kind,
}

/// A household's upload is flow 0, and each peer has one of the next.
const FLOWS: usize = 8;

#[derive(Clone, Copy)]
#[expect(clippy::large_enum_variant, reason = "a test has few links")]
enum Kind {
    OneQueue,
    /// RFC 8290. Flows with a backlog drain at equal rates, and were last drained at that time.
    QueuePerFlow([FlowQueue; FLOWS], Seconds),
    /// A bucket of tokens as deep as the buffer, and no queue.
    Policer,
}

#[derive(Clone, Copy)]
struct FlowQueue {
    bytes: f64,
    free_at: Seconds,
    management: Management,
}

fn drain(queues: &mut [FlowQueue], mut bytes: f64) {
    while let Some(least) = queues.iter().map(|it| it.bytes).filter(|it| *it > 0.0).reduce(f64::min) {
        let busy = queues.iter().filter(|it| it.bytes > 0.0).count() as f64;
        let each = least.min(bytes / busy);
        queues.iter_mut().for_each(|it| it.bytes = (it.bytes - each).max(0.0));
        bytes -= each * busy;
        if each < least {
            return;
        }
    }
}

#[derive(Clone, Copy)]
pub enum Management {
    /// RFC 8033, with the target of DOCSIS 3.1.
    Pie { chance: f64, last_wait: Seconds, updated_at: Seconds, burst: Seconds, draws: u64 },
    /// RFC 8289, with the wait foreseen on arrival.
    Codel { drop_at: Option<Seconds>, count: f64, dropped_at: Seconds },
}

impl Management {
    pub fn pie() -> Management {
        Management::Pie { chance: 0.0, last_wait: 0.0, updated_at: 0.0, burst: 0.15, draws: 0 }
    }

    pub fn codel() -> Management {
        Management::Codel { drop_at: None, count: 0.0, dropped_at: 0.0 }
    }

    fn drops(&mut self, wait: Seconds, queued_bytes: f64, now: Seconds) -> bool {
        match self {
            Management::Pie { chance, last_wait, updated_at, burst, draws } => {
                while *updated_at + 0.015 <= now {
                    let gears =
                        [(1e-6, 2048.0), (1e-5, 512.0), (1e-4, 128.0), (1e-3, 32.0), (1e-2, 8.0), (0.1, 2.0)];
                    let gear =
                        gears.into_iter().find(|(top, _)| *chance < *top).map_or(1.0, |(_, gear)| gear);
                    let step = (0.125 * (wait - 0.010) + 1.25 * (wait - *last_wait)) / gear;
                    *chance =
                        (*chance + step).clamp(0.0, 1.0) * if wait + *last_wait == 0.0 { 0.98 } else { 1.0 };
                    *burst =
                        if *chance == 0.0 && wait.max(*last_wait) < 0.005 { 0.15 } else { *burst - 0.015 };
                    (*last_wait, *updated_at) = (wait, *updated_at + 0.015);
                }
                *draws += 1;
                let is_spared = *burst > 0.0 || *last_wait < 0.005 && *chance < 0.2 || queued_bytes <= 3000.0;
                !is_spared && fastrand::Rng::with_seed(*draws).f64() < *chance
            }
            Management::Codel { drop_at, count, dropped_at } => {
                if wait < 0.005 || queued_bytes <= 1500.0 {
                    *drop_at = None;
                    return false;
                }
                let drops = now >= *drop_at.get_or_insert(now + 0.1);
                if drops {
                    *count = if now < *dropped_at + 0.5 { *count + 1.0 } else { 1.0 };
                    (*drop_at, *dropped_at) = (Some(now + 0.1 / count.sqrt()), now);
                }
                drops
            }
        }
    }
}

impl Link {
    pub fn new(mbit: f64, buffer: Seconds) -> Link {
        Link { rate: mbit * MBIT, buffer, free_at: 0.0, management: None, kind: Kind::OneQueue }
    }

    pub fn managed_by(self, management: Management) -> Link {
        Link { management: Some(management), ..self }
    }

    pub fn with_queue_per_flow(self) -> Link {
        let queue = FlowQueue { bytes: 0.0, free_at: 0.0, management: Management::codel() };
        Link { kind: Kind::QueuePerFlow([queue; FLOWS], 0.0), ..self }
    }

    pub fn policed(self) -> Link {
        Link { kind: Kind::Policer, ..self }
    }

    /// When the packet has left, unless it is dropped.
    pub fn pass(&mut self, flow: usize, len: usize, now: Seconds) -> Option<Seconds> {
        if let Kind::QueuePerFlow(queues, drained_at) = &mut self.kind {
            drain(queues, (now - std::mem::replace(drained_at, now)) * self.rate);
            let others = (0..FLOWS).filter(|other| *other != flow && queues[*other].bytes > 0.0).count();
            let (queue, share) = (&mut queues[flow], self.rate / (1 + others) as f64);
            let wait = queue.bytes / share;
            return (wait < self.buffer && !queue.management.drops(wait, queue.bytes, now)).then(|| {
                queue.bytes += len as f64;
                queue.free_at = queue.free_at.max(now + queue.bytes / share);
                queue.free_at
            });
        }
        let wait = (self.free_at - now).max(0.0);
        let is_dropped = self.management.as_mut().is_some_and(|it| it.drops(wait, wait * self.rate, now));
        (wait < self.buffer && !is_dropped).then(|| {
            self.free_at = self.free_at.max(now) + len as f64 / self.rate;
            if matches!(self.kind, Kind::Policer) { now } else { self.free_at }
        })
    }
}
