//! Promise 3: keys are erased while nodes fail, and the nodes' files are searched for their values.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Result, ensure};
use ringkeep_json::Erased;

use crate::trial::{HEALING, Trial};

const KEYS_A_ROUND: usize = 4;
/// From the command's start to the fault. They span its deletes, and the nodes' work.
const DELAYS: [u64; 3] = [900, 300, 1500];

fn mark(round: usize) -> String {
    format!("UNLAWFUL {round} ")
}

fn keys(round: usize) -> impl Iterator<Item = String> {
    (0..KEYS_A_ROUND).map(move |key| format!("takedown/{round}/{key}"))
}

/// A file that has just gone has nothing.
fn has(path: &Path, text: &str) -> bool {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().any(|entry| has(&entry.path(), text)),
        Err(_) => fs::read(path).is_ok_and(|it| it.windows(text.len()).any(|it| it == text.as_bytes())),
    }
}

fn keepers(trial: &mut Trial, nodes: &[usize], round: usize) -> Vec<usize> {
    nodes.iter().copied().filter(|node| has(&trial.spec(*node).data, &mark(round))).collect()
}

pub fn under_kills(trial: &mut Trial) -> Result<()> {
    trial.begin(6)?;
    let (nodes, mut ids) = (trial.members(), BTreeMap::new());
    for &node in &nodes {
        ids.insert(trial.status(node)?.id, node);
    }
    let (entry, others) = (nodes[0], &nodes[1..]);
    let rounds = trial.scaled(1, DELAYS.len());
    for round in 0..rounds {
        for key in keys(round) {
            let output = trial.command(entry, &["put", &key, &mark(round).repeat(500)])?;
            ensure!(output.status.success(), "{output:?}");
        }
    }
    for (round, delay) in DELAYS.into_iter().take(rounds).enumerate() {
        let holders = keepers(trial, others, round);
        ensure!(holders.len() >= 2, "only {holders:?} have the values");
        let victim = holders[round % holders.len()];
        let args = Vec::from_iter(["erase", "--json"].map(String::from).into_iter().chain(keys(round)));
        let args = Vec::from_iter(args.iter().map(String::as_str));
        let erasing = trial.command_line(entry, &args).stdout(Stdio::piped()).spawn()?;
        std::thread::sleep(Duration::from_millis(delay));
        trial.kill(&[victim]);
        let output = erasing.wait_with_output()?;
        ensure!(matches!(output.status.code(), Some(0 | 4)), "{output:?}");
        let report: Erased = serde_json::from_slice(&output.stdout)?;
        let unfinished = report.unfinished.iter().map(|it| &it.node);
        let named = Vec::from_iter(unfinished.chain(&report.away).map(|node| ids[&node.id.to_string()]));
        let keepers_now = keepers(trial, &nodes, round);
        trial.note(format!("erase names {named:?}, and {keepers_now:?} still have the values"));
        ensure!(keepers_now.iter().all(|it| named.contains(it)), "promise 3: `erase` names only {named:?}");

        trial.start(victim)?;
        trial.await_healed()?;
        trial.within(HEALING, "`erase` is done", |trial| {
            let output = trial.command(entry, &args)?;
            ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stdout));
            Ok(())
        })?;
        let keepers = keepers(trial, &nodes, round);
        ensure!(keepers.is_empty(), "promise 3: {keepers:?} keep erased values");
    }
    Ok(())
}
