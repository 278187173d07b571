//! Deaths, joins and returns among ranges of full size, with a bulk import among them.

use std::collections::BTreeMap;
use std::fmt::Write as _;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rand::seq::IndexedRandom;
use ringkeep_load::ring::{Process, Wan};
use ringkeep_load::{Dataset, History};
use serde::Deserialize;

use crate::audit::Service;
use crate::trial::Trial;

pub const PREFIX: &str = "imported/";
/// A node of seven full ranges is copied in about a minute.
const SECONDS_BETWEEN_EVENTS: u64 = 40;
/// For the last absences' copies, and the gentle moves that wait behind them.
const COPYING: Duration = Duration::from_secs(600);

#[derive(Deserialize)]
struct Line {
    key: String,
    value: String,
}

/// The round trips stay, so that no node changes its position.
pub fn lift_limits(trial: &mut Trial) -> Result<()> {
    let mut wan = Wan { loss_percent: 0.0, ..Wan::assumed() };
    wan.set_uplink(0.0);
    trial.ring.emulate(|emulation| emulation.wan = Some(wan))
}

fn begin_import(trial: &mut Trial, records: &BTreeMap<String, String>) -> Result<Process> {
    let (file, mut lines) = (trial.path("import.jsonl"), String::new());
    records.iter().try_for_each(|(key, value)| writeln!(lines, r#"{{"key":"{key}","value":"{value}"}}"#))?;
    std::fs::write(&file, lines)?;
    let (mut command, log) = (Process::command(), std::fs::File::create(trial.path("import.log"))?);
    command.arg(&trial.ring.options.binary).arg("import").arg(file).args(["--node", &trial.ring.url(0)]);
    command.stdout(log.try_clone()?).stderr(log);
    trial.note("import");
    Process::spawn(command)
}

pub fn export(trial: &mut Trial) -> Result<BTreeMap<String, String>> {
    let lines = trial.ring.run(&["export", "--prefix", PREFIX, "--node", &trial.ring.url(0)])?;
    lines
        .lines()
        .map(|line| Ok(serde_json::from_str(line).map(|Line { key, value }| (key, value))?))
        .collect()
}

/// Node 0 stays up, for the commands. Others go in turn for good, by a crash, and by a clean shutdown.
fn churn(trial: &mut Trial, events: std::ops::Range<u64>) -> Result<()> {
    let mut returns: Vec<(Instant, usize)> = Vec::new();
    for event in events {
        let victim = *trial.all_but(&[0]).choose(&mut rand::rng()).context("no node is left")?;
        let away = Duration::from_secs(rand::random_range(10..5 * SECONDS_BETWEEN_EVENTS));
        match event % 3 {
            2 => trial.stop(victim)?,
            _ => trial.kill(&[victim]),
        }
        if event % 3 == 0 {
            std::fs::remove_dir_all(&trial.spec(victim).data)?;
            trial.join()?;
        } else {
            returns.push((Instant::now() + away, victim));
        }
        for _ in 0..SECONDS_BETWEEN_EVENTS {
            trial.run_for(1);
            trial.ring.ensure_no_crash()?;
            returns
                .extract_if(.., |(at, _)| *at <= Instant::now())
                .try_for_each(|(_, node)| trial.start(node))?;
        }
    }
    returns.into_iter().try_for_each(|(_, node)| trial.start(node))
}

/// Absences overlap, so requests may fail. Every answer must be right and in time, and every range in step at the end.
pub fn at_full_size(trial: &mut Trial) -> Result<()> {
    let (nodes, keys_a_range, events) = trial.scaled((12, 3_000, 3), (24, 100_000, 45));
    trial.history = History::new(Dataset::new(trial.history.dataset.seed, nodes * keys_a_range));
    (1..nodes).try_for_each(|_| trial.join().map(drop))?;
    trial.await_best_places()?;
    lift_limits(trial)?;
    trial.begin(nodes as usize)?;
    trial.expect(Service::Honest);
    trial.ring.emulate(|emulation| emulation.wan = Some(Wan::assumed()))?;

    let value = || (0..16).map(|_| format!("{:032x}", rand::random::<u128>())).collect();
    let records = BTreeMap::from_iter((0..2 * keys_a_range).map(|n| (format!("{PREFIX}{n}"), value())));
    churn(trial, 0..events / 3)?;
    let mut import = begin_import(trial, &records)?;
    churn(trial, events / 3..events)?;
    let status = import.wait(COPYING).context("the import never ended")?;
    ensure!(status.success(), "the import ended with {status}; see import.log");
    trial.await_healed_among(&trial.members(), COPYING)?;

    lift_limits(trial)?;
    ensure!(export(trial)? == records, "the export differs from what was imported");
    // The history knows only its own keys, and must find no others.
    trial.ring.run(&["delete", "--prefix", PREFIX, "--yes", "--node", &trial.ring.url(0)]).map(drop)
}
