//! What plain seeds never draw. A twist changes a seed's plan after it is drawn, so plain seeds keep their stories.

use clap::ValueEnum;
use ringkeep_core::Features;

use crate::{Checked, FaultKind, Habits, Plan, Ring, SECOND, pick};

/// All from the ring's clock on.
pub(crate) const NEWER_THAN_0_3: Features = Features(!(Features::RING_CLOCK.0 - 1));

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Twist {
    /// Whole sets, restores, filtered scans, and swaps with keys or of long values. The others send what their rings take
    RareRequests,
    /// Half of the nodes lack what 0.3.0 lacks, and some are upgraded as they restart
    OldRelease,
    /// The faults meet a lone node as it grows, or a ring that 0.3.0 stored with one or two copies
    FewCopies,
    /// A disaster's survivor has lost rows, and the operator sets the keys in doubt aside
    Doubts,
}

impl Plan {
    pub(crate) fn twist(&mut self, twist: Twist, rng: &mut fastrand::Rng) {
        (self.twist, self.is_crushed) = (Some(twist), false);
        self.settings.copy_rate = self.settings.copy_rate.map(|rate| rate.max(1_000_000));
        match twist {
            Twist::RareRequests => {
                (self.settings.trails_from, self.trails_after) = (Some(0), None);
                self.followers.push(Habits::STEADY);
            }
            Twist::OldRelease => {
                self.leave_out_trails();
                self.settings.hidden_share = 0.0;
                // What is promised of these needs the ring's clock and pedigrees.
                self.faults.retain(|kind| !matches!(kind, FaultKind::Freeze | FaultKind::Revert));
            }
            Twist::FewCopies => {
                (self.settings.replicas, self.settings.hidden_share, self.rough_start) = (3, 0.0, false);
                // The founder's first disk is one of a ring with three copies.
                self.faults.retain(|kind| *kind != FaultKind::FirstDay);
                self.faults.push(FaultKind::Crash);
                if rng.u8(..3) == 0 {
                    (self.settings.replicas, self.nodes) = (1, 1);
                } else {
                    self.leave_out_trails();
                }
            }
            Twist::Doubts => {
                self.faults.extend([FaultKind::Disaster, FaultKind::Crash]);
                self.lingers = true;
            }
        }
    }

    fn leave_out_trails(&mut self) {
        (self.settings.trails_from, self.trails_after, self.keyed_percent) = (None, None, 0);
        self.followers.clear();
    }
}

impl Ring {
    /// As a recovery asks of its operator. One at a time, so that each has its seats again before the next restarts.
    pub(crate) fn upgrade_all(&mut self) -> Checked {
        self.world.adds_old_releases = false;
        for m in self.world.select(|machine| machine.is_running() && machine.lacks == NEWER_THAN_0_3) {
            self.world.crash(m);
            self.world.machines[m].lacks = Features(0);
            self.world.start(m);
            self.run_for(10 * SECOND)?;
        }
        Ok(())
    }

    /// Leaves a settled ring at the start of its way from one or two copies to three.
    pub(crate) fn begin_to_grow(&mut self) -> Checked {
        if self.world.settings.replicas == 1 {
            self.raise_copies(3);
            (0..self.world.rng.u8(..4)).for_each(|_| _ = self.join());
            return Ok(());
        }
        let workload = self.workload.take();
        self.clear_away()?;
        let copies = pick(&mut self.world.rng, &[1, 2]);
        self.store_with_copies(copies);
        self.present().into_iter().for_each(|m| self.world.start(m));
        self.workload = workload;
        Ok(())
    }
}
