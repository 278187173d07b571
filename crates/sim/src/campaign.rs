//! Many seeds on many threads.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

use ringkeep_core::Mode;

use crate::run::PANIC_PLACE;
use crate::{Options, Plight, Totals, run, seconds};

thread_local! {
 static SEED: Cell<u64> = const { Cell::new(0) };
}

#[derive(Default)]
pub struct Summary {
    pub seeds: u64,
    pub totals: Totals,
    /// How many seeds reached each [`Mode`] and each [`Plight`], by name.
    pub reached: BTreeMap<String, u64>,
    /// For each kind of failure, each seed's detail.
    pub failures: BTreeMap<String, BTreeMap<u64, String>>,
}

impl Summary {
    /// The modes and plights that no seed reached, and whose code therefore went untested.
    pub fn unreached(&self) -> Vec<&str> {
        self.reached.iter().filter(|(_, seeds)| **seeds == 0).map(|(name, _)| name.as_str()).collect()
    }
}

/// Makes panics quiet, and groups them by their place in the source. It affects the whole process.
pub fn catch_panics() {
    std::panic::set_hook(Box::new(|info| {
        PANIC_PLACE.set(info.location().map(|place| format!("at {place}")).unwrap_or_default());
        if cfg!(panic = "abort") {
            eprintln!("seed {} {info}\nTo go on past a panic, build with --profile sim.", SEED.get());
        }
    }));
}

/// Seeds start in order, so even a campaign that `stops_early` finds the smallest one that fails.
pub fn campaign(
    seeds: Range<u64>,
    skipped: &[u64],
    threads: usize,
    stops_early: bool,
    options: &Options,
) -> Summary {
    let next = AtomicU64::new(seeds.start);
    let summary = Mutex::new(Summary::default());
    let work = || {
        let draws = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
        for seed in draws.take_while(|seed| seeds.contains(seed)).filter(|seed| !skipped.contains(seed)) {
            SEED.set(seed);
            let outcome = run(seed, options);
            let mut summary = summary.lock().expect("runs catch their own panics");
            summary.seeds += 1;
            summary.totals = summary.totals + outcome.totals;
            let Totals { modes, plights, .. } = outcome.totals;
            let modes = Mode::ALL.iter().map(|&mode| (format!("{mode:?}"), modes.has(mode)));
            for (name, is_reached) in modes.chain(Plight::ALL.map(|it| (format!("{it:?}"), plights.has(it))))
            {
                *summary.reached.entry(name).or_default() += u64::from(is_reached);
            }
            if let Err(violation) = outcome.verdict {
                eprintln!("seed {seed} failed: {}", violation.kind);
                summary.failures.entry(violation.kind).or_default().insert(seed, violation.detail);
                if stops_early {
                    next.store(seeds.end, Ordering::Relaxed);
                }
            }
        }
    };
    std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    summary.into_inner().expect("runs catch their own panics")
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (kind, failures) in &self.failures {
            let smallest: Vec<_> = failures.keys().take(8).collect();
            let detail =
                failures.values().next().and_then(|detail| detail.lines().next()).unwrap_or_default();
            writeln!(f, "FAILED {} x {kind}\n    seeds {smallest:?}\n    {detail:.200}", failures.len())?;
        }
        let reached = self.reached.iter().map(|(name, seeds)| format!("{name} {seeds}"));
        writeln!(f, "seeds that reached: {}", reached.collect::<Vec<_>>().join(", "))?;
        let failed: usize = self.failures.values().map(BTreeMap::len).sum();
        write!(f, "{} seeds, {failed} failed; {}", self.seeds, self.totals)?;
        write!(f, "; {:.1} s to heal on average", seconds(self.totals.healing) / self.seeds.max(1) as f64)
    }
}

impl fmt::Display for Totals {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Totals { roster_changes, claims, requests, failed_requests, faults, packets, .. } = self;
        write!(
            f,
            "{roster_changes} roster changes, {claims} claims, {requests} requests ({failed_requests} failed), \
             {faults} faults, {} recoveries, {} reintroductions, {packets} packets, {:.1} simulated seconds",
            self.recoveries,
            self.introductions,
            seconds(self.simulated)
        )
    }
}
