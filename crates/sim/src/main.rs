//! The simulator's command line.

use std::num::NonZeroUsize;
use std::ops::Range;
use std::process::ExitCode;
use std::time::Instant;

use clap::{Args, Parser};
use ringkeep_sim::{Checked, FaultKind, Options, SECOND, Twist, campaign};

/// A campaign of this many seeds, with every kind of fault, must reach every mode.
const BROAD_SEEDS_MIN: u64 = 1_000;

/// Runs Ringkeep's protocol under simulated faults, and checks its promises.
#[derive(Parser)]
#[command(version)]
enum Command {
    /// Replay one seed
    Run {
        seed: u64,
        /// Print every fault, request and message
        #[arg(long)]
        trace: bool,
        /// Start the trace at this simulated time
        #[arg(long, value_name = "SECONDS")]
        from: Option<f64>,
        /// On a failure, also print every node's internal state
        #[arg(long)]
        dump: bool,
        #[command(flatten)]
        mix: Mix,
    },
    /// Run many seeds, and group their failures
    Campaign {
        /// The first seed, and the one after the last
        #[arg(long, value_name = "A..B", value_parser = parse_seeds, default_value = "0..1000")]
        seeds: Range<u64>,
        /// [default: one for each core]
        #[arg(long)]
        threads: Option<NonZeroUsize>,
        /// Stop at the first failure
        #[arg(long)]
        fail_fast: bool,
        /// Leave out these seeds
        #[arg(long, value_delimiter = ',', value_name = "SEEDS")]
        skip: Vec<u64>,
        #[command(flatten)]
        mix: Mix,
    },
    /// Measure a large ring under load and churn, and print JSON
    Scale(ringkeep_sim::scale::Options),
    /// Put large rings at the full rate through the loss of a hot key's members and a region's cut
    Matrix {
        /// The first seed, and the one after the last
        #[arg(long, value_name = "A..B", value_parser = parse_seeds, default_value = "0..10")]
        seeds: Range<u64>,
        #[command(flatten)]
        matrix: ringkeep_sim::scale::Matrix,
    },
    /// Put 24 homes under load through everyday faults, and count the requests that fail or take over a second
    Day {
        /// The first seed, and the one after the last
        #[arg(long, value_name = "A..B", value_parser = parse_seeds, default_value = "0..16")]
        seeds: Range<u64>,
        #[command(flatten)]
        day: ringkeep_sim::day::Day,
    },
}

/// A seed replays only with the same mix.
#[derive(Args)]
struct Mix {
    /// No faults at all
    #[arg(long, conflicts_with = "faults")]
    calm: bool,
    /// Draw only from these kinds of fault
    #[arg(long, value_delimiter = ',', value_name = "KINDS")]
    faults: Vec<FaultKind>,
    /// Leave out these kinds of fault
    #[arg(long, value_delimiter = ',', value_name = "KINDS", hide_possible_values = true)]
    without: Vec<FaultKind>,
    /// Also fail the seeds that heal with less than this to spare
    #[arg(long, value_name = "SECONDS", default_value_t = 0, value_parser = clap::value_parser!(u64).range(..=15))]
    margin: u64,
    /// The share of nodes whose port is closed, beyond three open hosts [default: each seed draws it]
    #[arg(long, value_name = "SHARE", value_parser = ringkeep_wan::parse_share)]
    hidden: Option<f64>,
    /// Add to each seed what none draws by itself
    #[arg(long)]
    twist: Option<Twist>,
}

impl Mix {
    fn options(&self) -> Options {
        let mut options = Options {
            margin: self.margin * SECOND,
            hidden_share: self.hidden,
            twist: self.twist,
            ..Options::default()
        };
        options.faults.retain(|kind| {
            !self.calm
                && (self.faults.is_empty() || self.faults.contains(kind))
                && !self.without.contains(kind)
        });
        options
    }
}

fn parse_seeds(text: &str) -> Result<Range<u64>, &'static str> {
    let seeds = text.split_once("..").and_then(|(start, end)| Some(start.parse().ok()?..end.parse().ok()?));
    seeds.filter(|seeds| !seeds.is_empty()).ok_or("give two rising numbers, such as 0..1000")
}

fn all_cores() -> NonZeroUsize {
    std::thread::available_parallelism().unwrap_or(NonZeroUsize::MIN)
}

fn verdict(has_passed: Checked<bool>) -> bool {
    has_passed.inspect_err(|violation| eprintln!("FAILED {violation}")).unwrap_or(false)
}

fn main() -> ExitCode {
    // A trace is often piped into `head`.
    sigpipe::reset();
    let passed = match Command::parse() {
        Command::Run { seed, trace, from, dump, mix } => {
            let trace_from = from.or(trace.then_some(0.0)).map(|from| (from * SECOND as f64) as u64);
            let outcome = ringkeep_sim::run(
                seed,
                &Options { trace_from, describes: true, dumps: dump, ..mix.options() },
            );
            println!("{}{:?}\n{}", outcome.nodes, outcome.plan, outcome.totals);
            match &outcome.verdict {
                Ok(()) => println!("seed {seed} passed"),
                Err(violation) => println!("seed {seed} FAILED {violation}"),
            }
            outcome.verdict.is_ok()
        }
        Command::Campaign { seeds, threads, fail_fast, skip, mix } => {
            campaign::catch_panics();
            let (began, threads) = (Instant::now(), threads.unwrap_or_else(all_cores).get());
            let summary = campaign::campaign(seeds, &skip, threads, fail_fast, &mix.options());
            println!("{summary}; took {:.1?} on {threads} threads", began.elapsed());
            let is_broad = summary.seeds >= BROAD_SEEDS_MIN
                && mix.twist.is_none()
                && mix.options().faults == Options::default().faults;
            let unreached = if is_broad { summary.unreached() } else { Vec::new() };
            if !unreached.is_empty() {
                println!("FAILED: no seed reached {unreached:?}");
            }
            summary.failures.is_empty() && unreached.is_empty()
        }
        Command::Scale(options) => verdict(ringkeep_sim::scale::measure(&options).map(|report| {
            println!("{}", serde_json::to_string_pretty(&report).expect("a report is plain data"));
            report.faults.is_empty()
        })),
        Command::Matrix { seeds, matrix } => verdict(matrix.run(seeds)),
        Command::Day { seeds, day } => verdict(day.run(seeds).map(|()| true)),
    };
    if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
