//! One node's line turns bad, and the node stays alive.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use ringkeep_load::ring::BadLine;
use ringkeep_load::{Record, clock};

use crate::audit::Service;
use crate::survey::{id_of_key, is_within};
use crate::trial::Trial;
use crate::wire::{exchange, exchange_bytes};

const SECONDS_TO_GO_ROUND: u64 = 15;
const P99_MICROS_MAX: u32 = 1_000_000;
const BARE_SECONDS: u64 = 30;
const MISSED_PERCENT_MAX: f64 = 2.0;

pub fn bloated(trial: &mut Trial) -> Result<()> {
    go_round(trial, BadLine { delay_ms: 2000, ..BadLine::default() })
}

pub fn lossy(trial: &mut Trial) -> Result<()> {
    go_round(trial, BadLine { delay_ms: 400, loss_percent: 20, ..BadLine::default() })
}

pub fn throttled(trial: &mut Trial) -> Result<()> {
    go_round(trial, BadLine { kbit_s: 128, ..BadLine::default() })
}

/// The line loses nothing, so it is no reason to fail a request.
pub fn reordering(trial: &mut Trial) -> Result<()> {
    trial.set_network(40.0, 10.0)?;
    trial.begin(9)?;
    let (addr, port) = (trial.spec(0).endpoint.http, trial.spec(0).peer.port());
    let line = BadLine { late_percent: 30, late_ms: 40, ..BadLine::default() };
    trial.note(format!("give node 0 a {line:?}"));
    trial.ring.emulate(|emulation| emulation.bad_lines = [(port, line)].into())?;
    for (method, len) in [("PUT", 1 << 20), ("DELETE", 0)].repeat(8) {
        let value: Vec<u8> = rand::random_iter().take(len).collect();
        let (status, body) = exchange(addr, method, "long", &value)?;
        ensure!(status < 300, "{method} of a long value: {status} {body}");
        let (status, found) = exchange_bytes(addr, "GET", "long", b"")?;
        let is_right = if value.is_empty() { status == 404 } else { status == 200 && found == value };
        ensure!(is_right, "GET after a {method} of a long value: {status}, with {} bytes", found.len());
    }
    Ok(())
}

/// Writes to the node's keys, through any other node, must soon be quick again.
fn go_round(trial: &mut Trial, line: BadLine) -> Result<()> {
    trial.set_network(40.0, 0.0)?;
    trial.begin(9)?;
    let node = trial.ring_order_from_longest()?[0];
    let ((start, end), port) = (trial.range_of(node)?, trial.spec(node).peer.port());
    trial.expect(Service::Honest);
    trial.fault(format!("give node {node} a {line:?}"));
    trial.ring.emulate(|emulation| emulation.bad_lines = [(port, line)].into())?;
    trial.run_for(SECONDS_TO_GO_ROUND);

    trial.expect_available_except_through(&[node]);
    let began = clock::now();
    trial.run_for(trial.scaled(15, 45));
    let measured = began..clock::now();
    trial.fault("mend the line");
    trial.ring.emulate(|emulation| emulation.bad_lines.clear())?;
    let mended = Instant::now();
    trial.await_healed_among(&trial.members(), Duration::ZERO)?;
    trial.run_for(SECONDS_TO_GO_ROUND.saturating_sub(mended.elapsed().as_secs()));
    trial.await_healed()?;
    trial.run_for(5);
    trial.stop_traffic();

    let (dataset, entry) = (trial.history.dataset, trial.port(node));
    let counts = |record: &&Record| {
        let is_its_key = is_within(&id_of_key(&dataset.name(record.key)), &start, &end);
        is_its_key && !record.is_get() && record.entry != entry && measured.contains(&record.sent)
    };
    let mut waits: Vec<u32> = trial.history.records.iter().filter(counts).map(|record| record.took).collect();
    waits.sort_unstable();
    ensure!(!waits.is_empty(), "nothing was written to the node's keys");
    let p99 = waits[waits.len() * 99 / 100];
    trial.note(format!("{} writes to its keys, p99 {} ms", waits.len(), p99 / 1000));
    ensure!(p99 <= P99_MICROS_MAX, "promise 9: writes to the node's keys have a p99 of {} ms", p99 / 1000);
    Ok(())
}

/// Three of a range's seven members are cut off, and a fourth is behind its household's upload.
pub fn bare_quorum(trial: &mut Trial) -> Result<()> {
    trial.begin(14)?;
    let successor = trial.ring_order_from_longest()?[0];
    let (survey, (_, end)) = (trial.survey_at_rest()?, trial.range_of(successor)?);
    let (holders, mut members) = (survey.holders(&end), Vec::new());
    for node in trial.members() {
        let id = trial.status(node)?.id;
        members.extend(holders.iter().any(|holder| holder.id == id).then_some(node));
    }
    members.sort_by_key(|node| *node != successor);
    let (cut_off, slow) = (&members[..3], members[3]);
    let (line, port) = (
        BadLine { delay_ms: 400, loss_percent: 3, kbit_s: 1000, ..BadLine::default() },
        trial.spec(slow).peer.port(),
    );
    trial.expect_available_except_through(&members[..4]);
    trial.fault(format!("give node {slow} a {line:?}"));
    trial.ring.emulate(|emulation| emulation.bad_lines = [(port, line)].into())?;
    let began = clock::now();
    trial.isolate(cut_off)?;
    trial.run_for(BARE_SECONDS);
    let measured = began..clock::now();
    trial.ring.emulate(|emulation| emulation.bad_lines.clear())?;
    trial.mend_cuts()?;
    trial.await_healed()?;
    trial.stop_traffic();

    let harmed = Vec::from_iter(members[..4].iter().map(|node| trial.port(*node)));
    let is_owed = |record: &&Record| !harmed.contains(&record.entry) && measured.contains(&record.sent);
    let owed = Vec::from_iter(trial.history.records.iter().filter(is_owed));
    let missed = owed.iter().filter(|it| it.failure().is_some() || it.took > P99_MICROS_MAX).count();
    let percent = 100.0 * missed as f64 / owed.len() as f64;
    trial.note(format!("{percent:.2}% of {} requests failed or took over 1 s", owed.len()));
    ensure!(percent <= MISSED_PERCENT_MAX, "promise 9: {percent:.2}% failed or took over 1 s");
    Ok(())
}
