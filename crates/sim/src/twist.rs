//! What plain seeds never draw. A twist changes a seed's plan after it is drawn, so plain seeds keep their stories.

use clap::ValueEnum;

use crate::{Checked, FaultKind, Habits, Plan, Ring, pick};

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Twist {
    /// Whole sets, restores, filtered scans, and swaps with keys or of long values. The others send what their rings take
    RareRequests,
    /// The faults meet a lone node as it grows, or a ring that 0.3.0 stored with one or two copies
    FewCopies,
    /// A disaster's survivor has lost rows, and the operator sets the keys in doubt aside
    Doubts,
    /// One member's program lies in its answers, while the rest suffer faults that harm no disk
    Liar,
    /// One node's disk is edited again and again, in any row of any table
    EditedDisk,
    /// One node's program changes any field of any message that it sends, but for hearsay about the time
    Garbler,
    /// The same, and that too
    FalseTime,
    /// One node's program sends other nodes' messages as its own, changed or not
    Mimic,
}

impl Twist {
    /// Whether it has a story and a judge of its own.
    pub(crate) fn has_odd_node(self) -> bool {
        matches!(self, Twist::EditedDisk | Twist::Garbler | Twist::FalseTime | Twist::Mimic)
    }
}

impl Plan {
    pub(crate) fn twist(&mut self, twist: Twist, rng: &mut fastrand::Rng) {
        (self.twist, self.is_crushed) = (Some(twist), false);
        self.settings.copy_rate = self.settings.copy_rate.map(|rate| rate.max(1_000_000));
        match twist {
            Twist::RareRequests => self.followers.push(Habits::STEADY),
            Twist::FewCopies => {
                (self.settings.replicas, self.settings.hidden_share, self.rough_start) = (3, 0.0, false);
                // The founder's first disk is one of a ring with three copies.
                self.faults.retain(|kind| *kind != FaultKind::FirstDay);
                self.faults.push(FaultKind::Crash);
                if rng.u8(..3) == 0 {
                    (self.settings.replicas, self.nodes) = (1, 1);
                } else {
                    self.keyed_percent = 0;
                    self.followers.clear();
                }
            }
            Twist::Doubts => {
                self.faults.extend([FaultKind::Disaster, FaultKind::Crash]);
                self.lingers = true;
            }
            Twist::EditedDisk | Twist::Garbler | Twist::FalseTime | Twist::Mimic => {
                // So that many ranges lie far from the odd node.
                (self.settings.replicas, self.nodes) =
                    pick(rng, &[(3, 14), (3, 14), (5, 10), (5, 20), (7, 12)]);
                (self.settings.switch_from, self.settings.switch_0_5_1_from) = (Some(0), Some(0));
                (self.settings.table_capacity, self.settings.hidden_share, self.row_percent) =
                    (100_000, 0.0, 0);
                // It demands that a message come out of the codec as it went in, which a garbled one may not.
                self.settings.datagram_len = None;
            }
            Twist::Liar => {
                use FaultKind::*;
                let kinds = [
                    Loss,
                    Duplication,
                    Reordering,
                    LongDelay,
                    Cut,
                    PairCut,
                    Pause,
                    Crash,
                    Restart,
                    Join,
                    Storm,
                    Leave,
                ];
                self.faults.retain(|kind| kinds.contains(kind));
                self.faults.push(Crash);
                (self.settings.switch_from, self.switch_after) = (Some(0), None);
            }
        }
    }
}

impl Ring {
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
