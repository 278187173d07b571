//! The commands, through the gateway. They retry by themselves, so each must succeed whatever the faults.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Result, ensure};
use ringkeep_load::ring::Process;
use serde::{Deserialize, Serialize};

use super::{CERTIFICATE, Door, PREFIX, TOKEN};

const RECORDS: usize = 100;
const REST: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
struct Line {
    key: String,
    value: String,
}

/// Imports new values over the same keys, and deletes some. Returns how many exports showed just that.
pub fn work(door: &Door, is_over: &AtomicBool) -> Result<usize> {
    let (shelf, file, mut compared) = (format!("{PREFIX}shelf/"), door.dir.join("shelf.jsonl"), 0);
    let mut compare = |expected: &BTreeMap<String, String>, command: &str| {
        std::thread::sleep(REST);
        let export = run(door, &["export", "--prefix", &shelf])?;
        let lines = serde_json::Deserializer::from_slice(&export).into_iter::<Line>();
        let found: BTreeMap<_, _> =
            lines.map(|line| line.map(|it| (it.key, it.value))).collect::<Result<_, _>>()?;
        let unlike = found.keys().chain(expected.keys()).find(|key| found.get(*key) != expected.get(*key));
        ensure!(unlike.is_none(), "promises 1 to 3: after `{command}`, an export is wrong at {unlike:?}");
        compared += 1;
        Ok(())
    };
    while !is_over.load(Relaxed) {
        let line =
            |index| Line { key: format!("{shelf}{index:02}"), value: rand::random::<u64>().to_string() };
        let lines = Vec::from_iter((0..RECORDS).map(line));
        let text: Result<String> = lines.iter().map(|line| Ok(serde_json::to_string(line)? + "\n")).collect();
        std::fs::write(&file, text?)?;
        run(door, &["import", &file.to_string_lossy()])?;
        let mut expected = BTreeMap::from_iter(lines.into_iter().map(|it| (it.key, it.value)));
        compare(&expected, "import")?;

        let doomed = format!("{shelf}{}", rand::random_range(0..10));
        run(door, &["delete", "--yes", "--prefix", &doomed])?;
        expected.retain(|key, _| !key.starts_with(&doomed));
        compare(&expected, "delete")?;
    }
    Ok(compared)
}

pub fn clear(door: &Door) -> Result<()> {
    run(door, &["delete", "--yes", "--prefix", PREFIX]).map(drop)
}

fn run(door: &Door, args: &[&str]) -> Result<Vec<u8>> {
    let mut command = Process::command();
    command.arg(&door.binary).args(args).args(["--node", &format!("https://{}", door.addr)]);
    command.arg("--ca-file").arg(door.dir.join(CERTIFICATE));
    let restarts = door.restarts.load(Relaxed);
    let output = command.env("RINGKEEP_TOKEN", TOKEN).env("XDG_STATE_HOME", &door.dir).output()?;
    let said = String::from_utf8_lossy(&output.stderr);
    let has_met_restart = restarts % 2 == 1 || restarts != door.restarts.load(Relaxed);
    // A command that finds no node at its start has begun nothing, and says so at once. An export prints half a line
    // then, so that its file is not taken for a whole one.
    if has_met_restart && !output.stdout.contains(&b'\n') && said.starts_with("error: can't reach a node") {
        std::thread::sleep(REST);
        return run(door, args);
    }
    ensure!(output.status.success(), "`ringkeep {}`: {}\n{said}", args.join(" "), output.status);
    Ok(output.stdout)
}
