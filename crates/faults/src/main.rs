//! The fault suite: rings of real `ringkeep` processes, under load and under faults, held to every promise.
//!
//! It judges only from outside: by what clients sent and got, and by what `locate`, `status`, `check` and
//! the logs say.

mod audit;
#[cfg(target_arch = "x86_64")]
mod memory;
mod scenarios;
mod survey;
mod system;
mod trial;
mod wire;

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Parser;

use scenarios::Scenario;
use trial::{Figures, Site, Trial};

/// The full suite must move this many ranges.
const RANGE_MOVES_MIN: u64 = 10_000;
/// A known issue excuses no more of a scenario's requests.
const EXCUSED_PERCENT: usize = 1;
const REPORT_LINES_SHOWN: usize = 12;
const RECAP_LINES: usize = 10;
/// For one scenario, whatever it waits for: a command, a process, a socket or a disk.
const SHORT_TIME_MAX: Duration = Duration::from_secs(600);
const FULL_TIME_MAX: Duration = Duration::from_secs(3600);

/// Runs rings of real processes under load and faults, and checks every promise from outside
#[derive(Parser)]
struct Args {
    /// Run only the scenarios whose names contain one of these
    filters: Vec<String>,
    /// Fewer and smaller scenarios, for CI. Those with a known issue may fail a few requests
    #[arg(long)]
    short: bool,
    /// Run only the scenarios with a known issue, and let them fail a few requests. They must still answer rightly
    #[arg(long, conflicts_with = "filters")]
    known_issues: bool,
    /// List the scenarios, and run none
    #[arg(long)]
    list: bool,
    /// The cores to fill with scenarios, each of which takes one to four [default: all]
    #[arg(long, short, value_parser = clap::value_parser!(u16).range(1..))]
    jobs: Option<u16>,
    /// Times to run each scenario. Every run draws new node IDs and keys
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    repeat: u16,
    /// The program to test [default: `ringkeep`, beside this one]
    #[arg(long)]
    binary: Option<PathBuf>,
    /// An earlier release's program, to upgrade from. Give it once for each release
    #[arg(long, value_name = "FILE")]
    previous: Vec<PathBuf>,
    /// Where the rings live. A failed scenario leaves its report, history, logs and data here
    #[arg(long, default_value = "target/faults")]
    dir: PathBuf,
    /// Each ring takes ports from here up, on a loopback address of its own
    #[arg(long, default_value_t = 22_000)]
    base_port: u16,
}

enum Ending {
    Passed(Figures),
    Failed(Figures, String),
    /// It failed, within what its known issue excuses.
    Known(Figures, String),
    Skipped(String),
}

fn main() -> Result<ExitCode> {
    let args = Args::parse();
    let is_wanted = |scenario: &&Scenario| match args.filters.as_slice() {
        filters if scenario.is_long => filters.iter().any(|filter| filter == scenario.name),
        [] if args.known_issues => scenario.has_known_issue,
        [] => scenario.in_short || !args.short,
        filters => filters.iter().any(|filter| scenario.name.contains(filter)),
    };
    let chosen: Vec<&Scenario> = scenarios::ALL.iter().filter(is_wanted).collect();
    ensure!(!chosen.is_empty(), "no scenario matches {:?}; --list shows them all", args.filters);
    if args.list {
        chosen.iter().for_each(|scenario| println!("{:24} {}", scenario.name, scenario.story));
        return Ok(ExitCode::SUCCESS);
    }
    let start = Instant::now();
    let endings = run_all(&args, &chosen)?;
    let (mut passed, mut failed, mut skipped, mut requests, mut moves) = (0, 0, 0, 0, 0);
    let mut known = 0;
    for (_, ending) in &endings {
        match ending {
            Ending::Passed(figures) => {
                (passed, requests, moves) =
                    (passed + 1, requests + figures.requests, moves + figures.range_moves);
            }
            Ending::Known(..) => known += 1,
            Ending::Failed(..) => failed += 1,
            Ending::Skipped(_) => skipped += 1,
        }
    }
    print!("{}", recap(&endings));
    println!("\n{passed} passed, {failed} failed, {skipped} skipped, in {:.0?}", start.elapsed());
    if known > 0 {
        println!("{known} more failed, as their known issues say.");
    }
    println!("Those that passed made {requests} requests and at least {moves} range moves.");
    let is_full = args.filters.is_empty() && !args.short && !args.known_issues;
    ensure!(!is_full || moves >= RANGE_MOVES_MIN, "the full suite needs {RANGE_MOVES_MIN} range moves");
    Ok(if failed + skipped == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// The first lines of each failure's report, for a reader who sees only the last few lines that begin with FAIL.
fn recap(endings: &[(&Scenario, Ending)]) -> String {
    let failures = Vec::from_iter(endings.iter().filter_map(|(scenario, ending)| match ending {
        Ending::Failed(_, report) | Ending::Skipped(report) => Some((scenario.name, report)),
        _ => None,
    }));
    let each = (RECAP_LINES / failures.len().max(1)).max(1);
    let mut text = String::new();
    for (name, report) in failures {
        text.extend(report.lines().take(each).map(|line| format!("\nFAIL {name}: {}", line.trim_start())));
    }
    text
}

/// Whether a report tells only of a few requests that failed. Its indented lines are examples.
fn is_excused(figures: Figures, report: &str) -> bool {
    report.lines().all(|line| line.starts_with(' ') || line.starts_with("promise 9"))
        && 100 * figures.broken <= EXCUSED_PERCENT * figures.requests
}

fn run_all(args: &Args, chosen: &[&'static Scenario]) -> Result<Vec<(&'static Scenario, Ending)>> {
    let binary = args.binary.clone().unwrap_or(std::env::current_exe()?.with_file_name("ringkeep"));
    ensure!(binary.is_file(), "{} does not exist; build it, or pass --binary", binary.display());
    let run_dir = std::path::absolute(&args.dir)?.join(std::process::id().to_string());
    std::fs::create_dir_all(&run_dir).with_context(|| format!("cannot create {}", run_dir.display()))?;
    let cores = args.jobs.map_or(std::thread::available_parallelism()?.get(), usize::from);
    let earlier = args.previous.iter().map(|binary| Ok((system::release_of(binary)?, binary.clone())));
    let earlier: std::collections::BTreeMap<_, _> = earlier.collect::<Result<_>>()?;
    let sites_of = |scenario: &Scenario| {
        let taken =
            earlier.iter().filter(|(release, _)| scenario.need.is_some_and(|it| it.begins_on(**release)));
        let mut releases = Vec::from_iter(taken.map(|(_, binary)| Some(binary)));
        releases.resize(releases.len().max(1), None);
        let runs = releases.repeat(args.repeat.into()).into_iter().zip(1..);
        Vec::from_iter(runs.map(|(previous, run): (Option<&PathBuf>, u32)| Site {
            binary: binary.clone(),
            previous: previous.cloned(),
            last_release: earlier.values().next_back().cloned(),
            dir: run_dir.join(format!("{}-{run}", scenario.name)),
            base_port: args.base_port,
            short: args.short,
            is_on_internet: scenario.is_on_internet,
            has_website: scenario.has_website,
        }))
    };
    let runs = chosen.iter().flat_map(|&it| sites_of(it).into_iter().map(move |site| (it, site)));
    let limit = if args.short { SHORT_TIME_MAX } else { FULL_TIME_MAX };
    let work = |(scenario, site): (&'static Scenario, Site)| {
        let (start, its_site) = (Instant::now(), site.clone());
        let ending = end_within(if scenario.is_long { 2 * limit } else { limit }, move || {
            run_one(scenario, &its_site)
        });
        let may_be_excused = scenario.has_known_issue && (args.short || args.known_issues);
        let ending = match ending {
            Ending::Failed(figures, report) if may_be_excused && is_excused(figures, &report) => {
                Ending::Known(figures, report)
            }
            ending => ending,
        };
        print!("{}", describe(scenario, &site, &ending, start.elapsed().as_secs()));
        if !matches!(ending, Ending::Failed(..)) {
            std::fs::remove_dir_all(&site.dir).ok();
        }
        (scenario, ending)
    };
    let endings = fill(cores, runs.map(|run| (run.0.cores.min(cores), run)), work);
    // It stays if a scenario left something in it.
    std::fs::remove_dir(&run_dir).ok();
    Ok(endings)
}

/// Begins the jobs in order, each once the cores that it takes are free.
fn fill<J: Send, T: Send>(
    mut free: usize,
    jobs: impl Iterator<Item = (usize, J)>,
    work: impl Fn(J) -> T + Sync,
) -> Vec<T> {
    let ((release, released), work) = (mpsc::channel(), &work);
    std::thread::scope(|scope| {
        let begin = |(cores, job)| {
            while free < cores {
                free += released.recv().expect("a sender is left");
            }
            free -= cores;
            let release = &release;
            scope.spawn(move || (work(job), release.send(cores)).0)
        };
        Vec::from_iter(jobs.map(begin)).into_iter().map(|it| it.join().expect("a job panicked")).collect()
    })
}

/// A run that hangs is left behind. Its processes end with this one.
fn end_within(limit: Duration, run: impl FnOnce() -> Ending + Send + 'static) -> Ending {
    let (sender, ending) = mpsc::channel();
    std::thread::spawn(move || sender.send(run()).ok());
    ending.recv_timeout(limit).unwrap_or_else(|error| {
        let report = match error {
            RecvTimeoutError::Timeout => format!("the scenario did not end within {limit:?}"),
            RecvTimeoutError::Disconnected => "the scenario panicked".into(),
        };
        Ending::Failed(Figures::default(), report)
    })
}

fn run_one(scenario: &Scenario, site: &Site) -> Ending {
    if let Some(Err(lack)) = scenario.need.map(|need| need.probe(site)) {
        return Ending::Skipped(format!("{lack:#}"));
    }
    let founder = site.previous.as_ref().unwrap_or(&site.binary);
    let mut trial = match Trial::found(site, founder, scenario.replicas) {
        Ok(trial) => trial,
        Err(error) => return Ending::Failed(Figures::default(), format!("{error:#}")),
    };
    let script = (scenario.script)(&mut trial);
    match trial.conclude(script) {
        (figures, report) if report.is_empty() => Ending::Passed(figures),
        (figures, report) => Ending::Failed(figures, report),
    }
}

fn describe(scenario: &Scenario, site: &Site, ending: &Ending, seconds: u64) -> String {
    let release = site.previous.as_ref().map(|it| format!(", from {}", it.display())).unwrap_or_default();
    let line = |word, Figures { requests, failed, range_moves, slowest_healing, .. }| {
        format!(
            "{word} {:24} {seconds:4} s {requests:8} requests {failed:6} failed {range_moves:5} moves, healed in {:4.1} s{release}\n",
            scenario.name,
            slowest_healing.as_secs_f64(),
        )
    };
    let shown = |report: &str| -> String {
        report.lines().take(REPORT_LINES_SHOWN).map(|line| format!("     {line}\n")).collect()
    };
    match ending {
        Ending::Passed(figures) => line("pass", *figures),
        Ending::Skipped(lack) => format!("skip {:24} {lack}\n", scenario.name),
        Ending::Known(figures, report) => line("open", *figures) + &shown(report),
        Ending::Failed(figures, report) => {
            format!("{}{}     see {}\n", line("FAIL", *figures), shown(report), site.dir.display())
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_scenario_that_hangs_fails_and_no_known_issue_excuses_that() {
        let (_never, word) = mpsc::channel();
        let ending =
            end_within(Duration::from_millis(10), move || Ending::Passed(word.recv().unwrap_or_default()));
        let Ending::Failed(figures, report) = ending else { panic!("it did not fail") };
        assert!(!is_excused(figures, &report));
    }

    #[test]
    fn a_known_issue_excuses_few_failed_requests_and_no_wrong_answer() {
        let is_excused =
            |broken, report| is_excused(Figures { requests: 1000, broken, ..Figures::default() }, report);
        assert!(
            is_excused(10, "promise 9, no failed request") && !is_excused(11, "promise 9, no failed request")
        );
        assert!(!is_excused(0, "promises 1 to 5, a linearizable history"));
        assert!(!is_excused(1, "promise 4, an answer by the deadline"));
    }
}
