//! Faults that follow one another under load, each judged by itself.

use std::ops::Range;

use clap::ValueEnum;
use ringkeep_history::Record;
use serde::Serialize;

use super::blame::{Blame, Holders};
use super::churn::Churner;
use super::fleet::Fleet;
use super::report::{CUT_GRACE, Waits};
use super::{Options, Strike};
use crate::{Checked, Micros, SECOND};

const STAGE: Micros = 20 * SECOND;
const CALM: Micros = 5 * SECOND;
/// What is sent later than this before the next fault belongs to no stage.
const MARGIN: Micros = SECOND;
/// Promise 11's.
const RECOVERY: Micros = 15 * SECOND;
const SERVED_PERCENT_MIN: f64 = 99.9;
const CUT_GET_P99_MS_MAX: f64 = 400.0;
/// How much more may fail or take over a second than before the first fault. The top key's writes under `contended`
/// are 0.37% of all requests, so their collapse can't hide in it.
const WORSE_PERCENT_MAX: f64 = 0.1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Trial {
    #[value(skip)]
    Calm,
    /// The hottest key's members die
    Die,
    /// They leave
    Leave,
    /// New nodes take their seats
    Displaced,
    /// Their uplinks fall to 1 Mbit/s
    Throttled,
    /// --cut-region is cut off, or else the region with most of the hottest key's members. Its return is a stage too
    Cut,
    #[value(skip)]
    Return,
}

impl Trial {
    fn length(self) -> Micros {
        if self == Trial::Calm { CALM } else { STAGE }
    }
}

fn trials(options: &Options) -> impl Iterator<Item = Trial> {
    let with_return = |&trial| [Some(trial), (trial == Trial::Cut).then_some(Trial::Return)];
    [Trial::Calm].into_iter().chain(options.ordeal.iter().flat_map(with_return).flatten())
}

pub(super) fn length(options: &Options) -> Micros {
    trials(options).map(Trial::length).sum()
}

/// A stage that has run, and whose last requests may still be open.
pub(super) struct Ended {
    trial: Trial,
    time: Range<Micros>,
    holders: Holders,
}

pub(super) fn run(options: &Options, fleet: &mut Fleet, churner: &mut Churner) -> Checked<Vec<Ended>> {
    let named = options.cut_regions(&fleet.shards[0].world.settings.wan)?;
    let mut stages: Vec<Ended> = Vec::new();
    for trial in trials(options) {
        let mut strike = |strike| churner.strike(fleet, strike, options.hottest_members.into());
        match trial {
            Trial::Calm => {}
            Trial::Die => strike(Strike::Die),
            Trial::Leave => strike(Strike::Leave),
            Trial::Displaced => strike(Strike::Displaced),
            Trial::Throttled => strike(Strike::Throttled),
            Trial::Cut if named.is_empty() => {
                let region = stages.last().and_then(|last| last.holders.chief_region(0));
                fleet.set_cut(0, region.as_slice());
            }
            Trial::Cut => fleet.set_cut(0, &named),
            Trial::Return => fleet.set_cut(0, &[]),
        }
        let time = fleet.now()..fleet.now() + trial.length();
        churner.run_until(fleet, time.end)?;
        stages.push(Ended { trial, time, holders: Holders::take(fleet) });
    }
    Ok(stages)
}

/// Its figures are of the requests that entered from 10 s into it, outside a cut.
#[derive(Serialize)]
pub struct Stage {
    pub trial: Trial,
    pub served_percent: f64,
    pub gets: Waits,
    pub writes: Waits,
    /// From 15 s on.
    pub failed_or_over_1_s_percent: f64,
    /// The same in a fault's first 10 s.
    pub at_first_percent: f64,
    pub misses: Vec<String>,
    #[serde(flatten)]
    pub blame: Blame,
}

pub(super) fn judge(ended: &[Ended], load: &[&Record]) -> Vec<Stage> {
    let mut stages: Vec<Stage> = Vec::new();
    for Ended { trial, time, holders } in ended {
        let after = |grace| if *trial == Trial::Calm { time.start } else { time.start + grace };
        // A region's return is held to promise 11 alone.
        let judged = after(if *trial == Trial::Return { RECOVERY } else { CUT_GRACE })..time.end - MARGIN;
        let records: Vec<&Record> = load.iter().filter(|it| judged.contains(&it.sent)).copied().collect();
        // One that is still open may be served only because the cut has healed.
        let is_served = |record: &&&Record| {
            record.failure().is_none() && (*trial != Trial::Cut || record.done() <= time.end)
        };
        let mut stage = Stage {
            trial: *trial,
            served_percent: 100.0 * records.iter().filter(is_served).count() as f64
                / records.len().max(1) as f64,
            gets: Waits::of(&records, Record::is_get),
            writes: Waits::of(&records, |record| !record.is_get()),
            failed_or_over_1_s_percent: Waits::of(&records, |record| record.sent >= after(RECOVERY))
                .failed_or_over_1_s_percent(),
            at_first_percent: Waits::of(load, |it| (time.start..after(CUT_GRACE)).contains(&it.sent))
                .failed_or_over_1_s_percent(),
            misses: Vec::new(),
            blame: Blame::of(&records, holders),
        };
        stage.misses = stage.find_misses(stages.first());
        stages.push(stage);
    }
    stages
}

impl Stage {
    fn find_misses(&self, calm: Option<&Stage>) -> Vec<String> {
        let (served, p99, bad) = (self.served_percent, self.gets.ms.p99, self.failed_or_over_1_s_percent);
        let (before, is_cut) =
            (calm.map_or(0.0, |it| it.failed_or_over_1_s_percent), self.trial == Trial::Cut);
        let misses = [
            (served < SERVED_PERCENT_MIN).then(|| format!("{served:.3}% were served")),
            (is_cut && p99 > CUT_GET_P99_MS_MAX).then(|| format!("the p99 of gets is {p99} ms")),
            (!is_cut && bad > before + WORSE_PERCENT_MAX)
                .then(|| format!("promise 11: {bad:.3}% failed or took over 1 s")),
        ];
        misses.into_iter().flatten().collect()
    }
}
