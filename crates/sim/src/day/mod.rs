//! A small ring of homes under load meets one everyday fault. Its figure is the share of requests that fail or take
//! over a second, of those that are owed an answer.

mod homes;
mod mishaps;

use std::fmt;
use std::ops::Range;

use clap::{Args, ValueEnum};
use rayon::prelude::*;
use ringkeep_core::Id;

use self::homes::Homes;
pub use self::mishaps::Mishap;
use crate::{Checked, Micros, SECOND, Violation, seconds};

/// Requests are judged until this long after the fault has ended.
const AFTERMATH: Micros = 15 * SECOND;

#[derive(Args)]
#[group(skip)]
pub struct Day {
    /// [default: each in turn]
    #[arg(long, value_enum, value_delimiter = ',')]
    faults: Vec<Mishap>,
    /// Print each request that failed or took over a second
    #[arg(long)]
    misses: bool,
    /// Print every request and message, from this long after the fault begins. Give it one seed
    #[arg(long, value_name = "SECONDS")]
    from: Option<f64>,
}

/// A request that failed or took over a second.
pub struct Miss {
    pub tag: u64,
    pub key: Id,
    pub entry: Id,
    /// Whether that node had been away.
    pub has_returned: bool,
    pub is_write: bool,
    /// When it was sent, from the fault's beginning.
    pub at: Micros,
    /// `None` if it failed.
    pub took: Option<Micros>,
}

#[derive(Default)]
pub struct Tally {
    pub judged: usize,
    pub misses: Vec<Miss>,
    pub roster_changes: u64,
}

impl Tally {
    pub fn failed(&self) -> usize {
        self.misses.iter().filter(|miss| miss.took.is_none()).count()
    }

    /// Failed or over a second.
    pub fn missed_percent(&self) -> f64 {
        100.0 * self.misses.len() as f64 / self.judged.max(1) as f64
    }

    fn plus(mut self, other: Tally) -> Tally {
        self.misses.extend(other.misses);
        let roster_changes = self.roster_changes + other.roster_changes;
        Tally { judged: self.judged + other.judged, misses: self.misses, roster_changes }
    }
}

impl fmt::Display for Miss {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (Miss { tag, key, entry, .. }, verb) = (self, if self.is_write { "put" } else { "get" });
        write!(f, "#{tag} {verb} {key:?} via {entry:?} at {:.2} ", seconds(self.at))?;
        match self.took {
            Some(took) => write!(f, "took {:.2}", seconds(took))?,
            None => write!(f, "failed")?,
        }
        f.write_str(if self.has_returned { " after its return" } else { "" })
    }
}

/// One ring meets one fault. Every history is checked, and the ring must heal.
pub fn meet(mishap: Mishap, seed: u64, trace_after: Option<Micros>) -> Checked<Tally> {
    let mut homes = Homes::settled(seed, mishap.shape())?;
    let (began, before) = (homes.ring.world.now, homes.ring.world.totals().roster_changes);
    homes.ring.world.trace_from = trace_after.map_or(Micros::MAX, |after| began + after);
    homes.suffer(mishap)?;
    homes.serve_for(AFTERMATH)?;
    let roster_changes = homes.ring.world.totals().roster_changes - before;
    let tally = homes.judge(began)?;
    homes.ring.world.trace_from = Micros::MAX;
    homes.finish()?;
    Ok(Tally { roster_changes, ..tally })
}

impl Day {
    /// Prints a line for each fault.
    pub fn run(&self, seeds: Range<u64>) -> Checked {
        let faults = if self.faults.is_empty() { Mishap::value_variants() } else { &self.faults };
        let trace_after = self.from.map(|after| (after * SECOND as f64) as Micros);
        for &mishap in faults {
            let run = |seed| {
                let name =
                    |it: Violation| Violation::new(it.kind, format!("{mishap:?} {seed}: {}", it.detail));
                meet(mishap, seed, trace_after).map_err(name)
            };
            let tallies: Vec<Tally> = seeds.clone().into_par_iter().map(run).collect::<Checked<_>>()?;
            for (seed, tally) in seeds.clone().zip(&tallies).filter(|_| self.misses) {
                tally.misses.iter().for_each(|miss| println!("  {mishap:?} {seed} {miss}"));
            }
            let by_seed = seeds.clone().zip(tallies.iter().map(Tally::missed_percent));
            let (worst_seed, worst) = by_seed.max_by(|a, b| a.1.total_cmp(&b.1)).unwrap_or_default();
            let (runs, all) = (tallies.len() as u64, tallies.into_iter().fold(Tally::default(), Tally::plus));
            println!(
                "{:<9} {:3} of {} failed; {:5.2}% failed or over 1 s, {} of them gets; {worst:5.2}% in seed {worst_seed}; {} roster changes a run",
                format!("{mishap:?}"),
                all.failed(),
                all.judged,
                all.missed_percent(),
                all.misses.iter().filter(|miss| !miss.is_write).count(),
                all.roster_changes / runs,
            );
        }
        Ok(())
    }
}
