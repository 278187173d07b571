//! A healed ring on slow lines is given far more than it can carry, and must serve again with the load still on.

use ringkeep_core::{Change, Request, Write};

use crate::clients::Workload;
use crate::uplink::Uplink;
use crate::world::{ABANDONED, trace};
use crate::{Checked, MS, Machine, Micros, Plight, Ring, SECOND, Violation, pick};

/// Requests a second for each node. A line of 0.5 Mbit/s carries about 30.
const EXCESS: u64 = 200;
const USUAL: u64 = 4;
const STEP: Micros = 50 * MS;
/// From promise 11.
const RECOVERY: Micros = 15 * SECOND;

impl Ring {
    pub(crate) fn crush(&mut self) -> Checked {
        trace!(self.world, "CRUSH");
        self.forbid_failures(false);
        for machine in &mut self.world.machines {
            machine.uplink = Some(Uplink::new(pick(&mut self.world.rng, &[0.5, 0.5, 1.0, 3.0, 50.0])));
        }
        self.workload = Some(Workload {
            keys: 12,
            hot_keys: 1,
            gap: 250 * MS,
            burst_max: 2,
            write_percent: 50,
            open_max: 8,
        });
        self.crowd(EXCESS, 2 * SECOND)?;
        let member = self.random_entry()?;
        match self.world.rng.u8(..3) {
            0 => _ = self.join(),
            1 => self.world.crash(member),
            _ => {}
        }
        self.crowd(EXCESS, 2 * SECOND)?;
        self.world.start(member);
        let statuses = self.world.machines.iter_mut().filter_map(Machine::status);
        if statuses.flat_map(|status| status.spending.shed).any(|bytes| bytes > 0) {
            self.world.totals.plights.note(Plight::UplinkFull);
        }
        self.crowd(USUAL, RECOVERY - self.margin)?;
        self.forbid_failures(true);
        self.clients.excused_until = self.world.now;
        self.crowd(USUAL, 5 * SECOND)
            .map_err(|v| Violation { kind: format!("after a crush, {}", v.kind), ..v })?;
        self.read_back()
    }

    /// Requests whose answers are not kept. Half read the hottest key, and the rest read or delete absent ones.
    fn crowd(&mut self, rate: u64, time: Micros) -> Checked {
        for _ in 0..time / STEP {
            for entry in self.world.select(Machine::is_ready) {
                for _ in 0..(rate * STEP + self.world.rng.u64(..SECOND)) / SECOND {
                    let key = format!("absent{}", self.world.rng.u32(..)).into();
                    let request = match self.world.rng.u8(..8) {
                        0..4 => Request::Get { key: "k0".into() },
                        4..7 => Request::Get { key },
                        _ => Request::Write(Write::new(key, Change::Delete, Vec::new())),
                    };
                    self.world.request(entry, ABANDONED, request);
                }
            }
            self.run_for(STEP)?;
        }
        Ok(())
    }
}
