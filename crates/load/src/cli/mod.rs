//! The `ringkeep-load` command line. Progress goes to standard error, and one line of JSON to standard output.

mod costs;
mod drive;
mod host;
mod judge;
pub(crate) mod values;

use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::Result;
use clap::{Parser, Subcommand};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde_json::Value;
use tokio::signal::unix::{SignalKind, signal};

use crate::bench;

/// Load, churn, history checking and benchmarks for Ringkeep
///
/// Exits 0 if all went well, 1 if a check failed, and 2 on any other error.
#[derive(Parser)]
#[command(name = "ringkeep-load", version)]
enum Command {
    /// Write a run's first records, or this generator's share of them
    Preload(drive::Preload),
    /// Send open-loop load, and record every answer
    Run(drive::Run),
    /// Get the keys that a run wrote, so that `check` sees whether any write was lost
    ReadBack(drive::ReadBack),
    /// Check histories for linearizability
    Check(judge::Check),
    /// Put summaries together, and print their figures
    Merge(judge::Merge),
    /// Receive histories from other machines. It has no access control, so listen on a private network
    Collect(judge::Collect),
    /// Send history files to collectors
    Send(judge::Send),
    /// Run many nodes on this machine, and churn them
    Host(host::Host),
    /// Start a local ring, and measure it
    #[command(subcommand)]
    Bench(Bench),
}

#[derive(Subcommand)]
enum Bench {
    /// Waits across an emulated internet under churn, and what a node meets, sends and computes
    #[command(visible_aliases = ["t1", "t2", "t3", "t9", "t15"])]
    Wan(bench::Wan),
    /// How gets and writes fare when a key's owner is killed
    #[command(visible_alias = "t4")]
    Failover(bench::Failover),
    /// Waits at flat 80 ms round trips, before and after 5% of the nodes die
    #[command(visible_alias = "t5")]
    Flat(bench::Flat),
    /// Waits while a few keys are as hot as in an archive that serves 68,000 requests a second
    #[command(visible_alias = "t6")]
    Hot(bench::Hot),
    /// The highest rate at which nothing fails and p99 is under 100 ms
    #[command(visible_alias = "t7")]
    Throughput(bench::Throughput),
    /// That rate in four settings, beside etcd's and Valkey's
    Rivals(bench::Rivals),
    /// An idle node's traffic, CPU and memory
    #[command(visible_alias = "t8")]
    Idle(bench::Idle),
    /// A node's memory while it holds 700,000 records
    #[command(visible_alias = "t8-memory")]
    Memory(bench::Memory),
    /// 500 joins in a minute through one seed
    #[command(visible_alias = "t10")]
    Storm(bench::Storm),
    /// A range of 100,000 keys changes hands under writes
    #[command(visible_alias = "t11")]
    Handoff(bench::Handoff),
    /// The times from a crash to new rosters and to full copies
    Repair(bench::Repair),
    /// Waits, long values and copying on real links, between network namespaces
    Links(Box<bench::Links>),
    /// Five minutes of joins, leaves and kills under load, then a kill of every node. Nothing may be lost
    Acceptance(bench::Acceptance),
}

pub fn main() -> ExitCode {
    // Each node and each HTTP request in flight takes a descriptor.
    let files = getrlimit(Resource::Nofile);
    let _ = setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files });
    match run(Command::parse()) {
        Ok(report) => {
            println!("{report}");
            ExitCode::from(u8::from(report["passed"] == false))
        }
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::from(2)
        }
    }
}

fn run(command: Command) -> Result<Value> {
    match command {
        Command::Preload(command) => command.run(),
        Command::Run(command) => command.run(),
        Command::ReadBack(command) => command.run(),
        Command::Check(command) => command.run(),
        Command::Merge(command) => command.run(),
        Command::Collect(command) => command.run(),
        Command::Send(command) => command.run(),
        Command::Host(command) => command.run(),
        Command::Bench(Bench::Wan(bench)) => bench.run(),
        Command::Bench(Bench::Failover(bench)) => bench.run(),
        Command::Bench(Bench::Flat(bench)) => bench.run(),
        Command::Bench(Bench::Hot(bench)) => bench.run(),
        Command::Bench(Bench::Throughput(bench)) => bench.run(),
        Command::Bench(Bench::Rivals(bench)) => bench.run(),
        Command::Bench(Bench::Idle(bench)) => bench.run(),
        Command::Bench(Bench::Memory(bench)) => bench.run(),
        Command::Bench(Bench::Storm(bench)) => bench.run(),
        Command::Bench(Bench::Handoff(bench)) => bench.run(),
        Command::Bench(Bench::Repair(bench)) => bench.run(),
        Command::Bench(Bench::Links(bench)) => bench.run(),
        Command::Bench(Bench::Acceptance(bench)) => bench.run(),
    }
}

/// Catches these signals from now on, and counts them.
fn count_signals(kinds: &[SignalKind]) -> Result<Arc<AtomicUsize>> {
    let (count, runtime) = (Arc::new(AtomicUsize::new(0)), crate::http::runtime());
    for kind in kinds {
        let (mut signals, count) = (runtime.block_on(async { signal(*kind) })?, count.clone());
        runtime.spawn(async move {
            while signals.recv().await.is_some() {
                count.fetch_add(1, Relaxed);
            }
        });
    }
    std::thread::spawn(move || runtime.block_on(std::future::pending::<()>()));
    Ok(count)
}

fn count_stop_signals() -> Result<Arc<AtomicUsize>> {
    count_signals(&[SignalKind::interrupt(), SignalKind::terminate()])
}
