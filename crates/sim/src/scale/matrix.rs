//! The same ordeal at the full rate, for each workload, network and seed.

use std::ops::Range;
use std::path::{Path, PathBuf};

use clap::{Args, Command, FromArgMatches, ValueEnum};

use super::ordeal::Trial;
use super::{Mix, Options, Report, measure};
use crate::Checked;

/// What a ring of 20,000 nodes is asked, whatever the size of this one.
const FULL_LOAD: &str = "--rate 68000 --keys 5000000 --records 50000 --ramp 3 --warm-up 5";
const ORDEAL: &str = "--ordeal die,leave,displaced,cut --hottest-members 3";
/// Of the requests outside a cut in its first 10 s. A small ring has too few ranges to be held to it.
const CUT_AT_FIRST_PERCENT_MAX: f64 = 3.0;

#[derive(Args)]
#[group(skip)]
pub struct Matrix {
    /// Files in the format of wan.json
    #[arg(long, required = true, value_name = "FILE", value_delimiter = ',')]
    networks: Vec<PathBuf>,
    #[arg(long, value_enum, value_delimiter = ',', default_value = "catalog,flash,contended")]
    workloads: Vec<Mix>,
    /// With fewer, the full rate alone fills a line of 1 Mbit/s, and a run is no cheaper
    #[arg(long, default_value_t = 10_000)]
    nodes: u32,
}

impl Matrix {
    /// Prints each run's flags and figures, and returns whether all passed.
    pub fn run(&self, seeds: Range<u64>) -> Checked<bool> {
        let (mut runs, mut failed) = (0, 0);
        for seed in seeds {
            for network in &self.networks {
                for workload in &self.workloads {
                    let flags = self.flags(seed, network, *workload)?;
                    let has_passed = show(&flags, measure(&parse(&flags)));
                    (runs, failed) = (runs + 1, failed + usize::from(!has_passed));
                }
            }
        }
        println!("{failed} of {runs} runs failed");
        Ok(failed == 0)
    }

    /// Even seeds cut the largest region off, and odd ones that with most of the hottest key's members.
    fn flags(&self, seed: u64, network: &Path, workload: Mix) -> Checked<Vec<String>> {
        let wan = super::read_network(Some(network))?;
        let regions = wan.regions.iter().zip(&wan.share).filter(|_| seed.is_multiple_of(2));
        let largest =
            regions.max_by(|a, b| a.1.total_cmp(b.1)).map(|(name, _)| format!("--cut-region={name}"));
        let workload = workload.to_possible_value().expect("none is hidden");
        let words = format!(
            "--workload {} --seed {seed} --nodes {} {FULL_LOAD} {ORDEAL}",
            workload.get_name(),
            self.nodes
        );
        let network = format!("--network={}", network.display());
        Ok([network].into_iter().chain(words.split(' ').map(String::from)).chain(largest).collect())
    }
}

fn parse(flags: &[String]) -> Options {
    let matches = Options::augment_args(Command::new("scale")).no_binary_name(true).get_matches_from(flags);
    Options::from_arg_matches(&matches).unwrap_or_else(|error| error.exit())
}

fn show(flags: &[String], report: Checked<Report>) -> bool {
    let (stages, mut faults) = match report {
        Ok(report) => (report.stages, report.faults),
        Err(violation) => (Vec::new(), vec![violation.to_string()]),
    };
    for cut in
        stages.iter().filter(|it| it.trial == Trial::Cut && it.at_first_percent > CUT_AT_FIRST_PERCENT_MAX)
    {
        faults.push(format!("Cut: {:.2}% failed or took over 1 s in its first 10 s", cut.at_first_percent));
    }
    println!("{}: scale {}", if faults.is_empty() { "passed" } else { "FAILED" }, flags.join(" "));
    for stage in stages {
        println!(
            "  {:<9} {:7.3}% served; {:6.3}% failed or over 1 s, and {:.2}% at first; p99 of gets {:.0} ms, of writes {:.0}",
            format!("{:?}", stage.trial),
            stage.served_percent,
            stage.failed_or_over_1_s_percent,
            stage.at_first_percent,
            stage.gets.ms.p99,
            stage.writes.ms.p99
        );
        let blamed = stage.blame.worst_keys.iter().chain(&stage.blame.worst_entry_nodes);
        blamed.filter(|_| !stage.misses.is_empty()).for_each(|line| println!("      {line}"));
    }
    faults.iter().for_each(|fault| println!("  ! {fault}"));
    faults.is_empty()
}
