//! Processors that a host's nodes share and wait for. Without them, all work takes no time.

use std::collections::VecDeque;
use std::time::Duration;

use ringkeep_core::StrainMeter;
use rustc_hash::FxHashMap;

use super::World;
use super::drive::Happening;
use crate::machine::Input;
use crate::uplink::PAYLOAD_MAX;
use crate::{MS, Machine, Micros};

/// Fitted to the total load of virtual machines that ran over a hundred nodes each.
const WAKEUP: Micros = 120;
const DATAGRAM: Micros = 170;
/// What a socket holds for a process that is not running.
const BACKLOG_MAX: usize = 512;
/// Fitted to the worst sixth of those machines, whose own hosts took a third of their time.
const STALL_MEAN: Micros = 60 * MS;
const STALL_GAP_MEAN: Micros = 2 * STALL_MEAN;

/// The cores of a world that is one host. Nodes take turns, and a turn handles all that has waited.
pub(crate) struct Processors {
    cores: u64,
    /// Of them all, in hundredths of an average core.
    speed: u64,
    /// By machine, with all the time that it has run or waited, which a real driver reads from its kernel.
    strains: FxHashMap<usize, (StrainMeter, Micros)>,
    /// In the order of their turns, with when each began to wait.
    waiting: VecDeque<(usize, Micros)>,
    is_busy: bool,
    /// When the host next stands still, if it ever does.
    pub stall_at: Option<Micros>,
    /// How long all of the cores have been in use, since this was last cleared.
    pub busy: Micros,
    /// How long the last turn was waited for.
    pub wait: Micros,
}

impl Processors {
    /// Hosts differ, so that some are overloaded while others have time to pester them.
    pub fn new(cores: u64, is_weak: bool, rng: &mut fastrand::Rng) -> Processors {
        Processors {
            cores,
            strains: FxHashMap::default(),
            speed: cores * (rng.u64(75..=125) >> u8::from(is_weak)),
            waiting: VecDeque::new(),
            is_busy: false,
            stall_at: None,
            busy: 0,
            wait: 0,
        }
    }
}

fn datagrams_sent(machine: &Machine) -> u64 {
    machine.uplink.as_ref().map_or(0, |uplink| uplink.datagrams)
}

fn datagrams_in(input: &Input) -> u64 {
    if let Input::Packet(_, packet) = input { packet.encoded_len().div_ceil(PAYLOAD_MAX) as u64 } else { 0 }
}

impl World {
    pub(crate) fn stalls(&self) -> bool {
        self.processors.as_ref().is_some_and(|processors| processors.stall_at.is_some())
    }

    /// Keeps an input for its node's next turn, or gives it back if nothing takes time here.
    pub(super) fn await_turn(&mut self, m: usize, input: Input) -> Option<Input> {
        let (Some(processors), Some(process)) = (&mut self.processors, &mut self.machines[m].process) else {
            return Some(input);
        };
        if process.backlog.is_empty() {
            processors.waiting.push_back((m, self.now));
        }
        if process.backlog.len() < BACKLOG_MAX || !matches!(input, Input::Packet(..)) {
            process.backlog.push(input);
        }
        if !std::mem::replace(&mut processors.is_busy, true) {
            self.queue.push(self.now, Happening::Turn);
        }
        None
    }

    pub(super) fn take_turn(&mut self) {
        let Some(processors) = &mut self.processors else { return };
        if let Some(at) = processors.stall_at.as_mut().filter(|at| **at <= self.now) {
            let mut draw = |mean: Micros| (mean as f64 * -(1.0 - self.rng.f64()).ln()) as Micros;
            let ends = self.now + draw(STALL_MEAN);
            *at = ends + draw(STALL_GAP_MEAN);
            return self.queue.push(ends, Happening::Turn);
        }
        let next = processors.waiting.pop_front();
        processors.is_busy = next.is_some();
        let Some((m, since)) = next else { return };
        processors.wait = self.now - since;
        let (speed, sent_before) = (processors.speed, datagrams_sent(&self.machines[m]));
        let (now, mut inputs) = (self.machines[m].clock.read(self.now), Vec::new());
        if let Some(process) = &mut self.machines[m].process {
            process.excuse_lateness(now);
            inputs = std::mem::take(&mut process.backlog);
            let (meter, busy) = processors.strains.entry(m).or_default();
            *busy += processors.wait;
            process.node.set_strain(meter.note_round(now, inputs.len() > 1, || Duration::from_micros(*busy)));
        }
        let is_cut_off = self.is_cut_off(self.machines[m].contact.addr);
        self.census.iter_mut().for_each(|sides| sides[usize::from(is_cut_off)].turns += 1);
        let received = inputs.iter().map(datagrams_in).sum::<u64>();
        // As the real driver does, it looks at the clock last.
        inputs.sort_by_key(|input| matches!(input, Input::Timer));
        inputs.into_iter().for_each(|input| self.apply(m, input));
        self.flush(m);
        let takes =
            (WAKEUP + DATAGRAM * (received + datagrams_sent(&self.machines[m]) - sent_before)) * 100 / speed;
        if let Some(processors) = &mut self.processors {
            processors.busy += takes;
            processors.strains.entry(m).or_default().1 += takes * processors.cores;
        }
        self.queue.push(self.now + takes, Happening::Turn);
    }
}
