use std::process::ExitCode;
use std::time::Instant;

use clap::Parser;
use clap::builder::PossibleValuesParser;
use ringkeep_model::{SCENARIOS, explore};

/// Explores every order of events in small rings, on Ringkeep's own safety rules. Exits 1 if a promise breaks.
#[derive(Parser)]
struct Args {
    /// The scenarios to explore [default: all]
    #[arg(value_parser = PossibleValuesParser::new(SCENARIOS.iter().map(|scenario| scenario.name)))]
    names: Vec<String>,
    /// [default: one for each core]
    #[arg(long)]
    threads: Option<usize>,
}

fn main() -> ExitCode {
    let args = Args::parse();
    let threads = args.threads.unwrap_or_else(|| std::thread::available_parallelism().map_or(1, usize::from));
    let mut code = ExitCode::SUCCESS;
    for scenario in
        SCENARIOS.iter().filter(|it| args.names.is_empty() || args.names.iter().any(|name| name == it.name))
    {
        let began = Instant::now();
        let finding = explore(scenario.bounds, threads, || ());
        let incomplete = (!finding.is_complete).then(|| "no execution reaches every bound".to_owned());
        let trouble = finding.fault.or(incomplete).inspect(|_| code = ExitCode::FAILURE);
        let verdict = trouble.as_deref().unwrap_or("safe");
        println!("{}: {} states in {:.1?}: {verdict}", scenario.name, finding.states, began.elapsed());
    }
    code
}
