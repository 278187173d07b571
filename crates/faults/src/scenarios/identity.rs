//! Nodes that are not who, or where, they were.

use std::time::Duration;

use anyhow::{Result, ensure};
use ringkeep_load::{Action, Ring, RingOptions};

use crate::audit::Service;
use crate::system::copy_folder;
use crate::trial::{HEALING, Trial};
use crate::wire::exchange;

/// Each copy has one other replica with it, so each side would have a majority if both copies counted.
pub fn folder_copied(trial: &mut Trial) -> Result<()> {
    trial.begin(3)?;
    let (original, twin) = (1, trial.ring.create("host1")?);
    let snapshot = trial.snapshot(original)?;
    copy_folder(&snapshot, &trial.spec(twin).data)?;
    trial.expect(Service::Honest);
    trial.cut(&[0, original], &[2, twin])?;
    trial.start(twin)?;
    let keys = trial.sample_keys();
    for _ in 0..2 {
        trial.run_for(2);
        trial.put_all(&[0], &keys)?;
        let mut pending = trial.force(twin, &keys, || Action::Get)?;
        pending.extend(trial.force(2, &keys, || Action::Put(rand::random()))?);
        trial.collect(pending);
    }
    let copies = [original, twin];
    copies.iter().for_each(|&copy| trial.begin_silence(copy));
    trial.mend_cuts()?;
    let stopped = (0..HEALING.as_secs()).find_map(|_| {
        copies.into_iter().find(|&copy| trial.await_exit(copy, Duration::from_millis(500)).is_ok())
    });
    let Some(stopped) = stopped else {
        anyhow::bail!("both copies still run {HEALING:?} after the cut healed")
    };
    trial.end_silence(original + twin - stopped);
    let log = trial.log_of(stopped);
    ensure!(log.contains("copied"), "the copy that stopped did not say why: {log}");
    Ok(())
}

pub fn new_address(trial: &mut Trial) -> Result<()> {
    trial.begin(6)?;
    for node in trial.members() {
        trial.kill(&[node]);
        // Half come back at once, and half after they have been replaced.
        if node % 2 == 1 {
            trial.await_healed()?;
        }
        trial.ring.restart_at_new_address(node)?;
        trial.await_healed()?;
    }
    Ok(())
}

pub fn swapped_addresses(trial: &mut Trial) -> Result<()> {
    trial.begin(8)?;
    let order = trial.ring_order_from_longest()?;
    trial.kill(&order[..2]);
    let (first, second) = (trial.spec(order[0]).peer, trial.spec(order[1]).peer);
    (trial.spec(order[0]).peer, trial.spec(order[1]).peer) = (second, first);
    trial.start(order[0])?;
    trial.start_and_question(order[1], &trial.sample_keys())
}

/// Options for a second ring that shares the trial's IP address, and is not under its load.
pub fn other_ring_options(trial: &Trial) -> RingOptions {
    let ours = &trial.ring.options;
    RingOptions { dir: ours.dir.join("other"), base_port: ours.base_port + 300, ..ours.clone() }
}

/// The other ring must hold just the one record that it is given, and know just its own nodes.
fn ensure_apart(trial: &mut Trial, other: &mut Ring) -> Result<()> {
    other.wait_whole(HEALING)?;
    let (status, body) = exchange(other.nodes[0].spec.endpoint.http, "PUT", "theirs", b"value")?;
    ensure!(status < 300, "the other ring takes no writes: {body}");
    trial.run_for(15);
    trial.await_healed()?;
    for node in other.members() {
        let status = other.status(node)?;
        let keys: u64 = status.ranges.iter().map(|range| range.keys).sum();
        ensure!(keys <= 1, "the rings mixed: a node of the other holds {keys} records");
        ensure!(status.successors.iter().all(|peer| other.node_at(peer.addr).is_some()), "the rings mixed");
    }
    let (status, _) = exchange(trial.spec(1).endpoint.http, "GET", "theirs", b"")?;
    ensure!(status == 404, "the other ring's record got {status} in this one");
    Ok(())
}

pub fn other_ring(trial: &mut Trial) -> Result<()> {
    trial.begin(6)?;
    let mut other = Ring::start(other_ring_options(trial), 3, 3)?;
    let squatter = other.create("host3")?;
    other.nodes[squatter].spec.peer = trial.spec(5).peer;
    trial.kill(&[5]);
    other.restart(squatter)?;
    ensure_apart(trial, &mut other)
}

pub fn founder_wiped(trial: &mut Trial) -> Result<()> {
    trial.begin(5)?;
    trial.kill(&[0]);
    std::fs::remove_dir_all(&trial.spec(0).data)?;
    trial.start(0)?;
    let status = trial.await_exit(0, HEALING)?;
    let log = trial.log_of(0);
    ensure!(!status.success() && log.contains("--invite"), "a wiped founder ended with {status}: {log}");
    let (invitation, seed) = (trial.ring.invitation.clone(), trial.spec(1).peer);
    (trial.spec(0).invite, trial.spec(0).join) = (Some(invitation), vec![seed]);
    trial.start_and_question(0, &trial.sample_keys())
}

/// A ring that has never had three hosts takes no writes, and says why.
fn ensure_founding(trial: &mut Trial) -> Result<()> {
    let addr = trial.spec(0).endpoint.http;
    trial.within(HEALING, "a write is refused for want of hosts (promise 2)", |_| {
        let (status, body) = exchange(addr, "PUT", "too-early", b"value")?;
        ensure!(status == 503 && body.contains("hosts"), "it got {status}: {body}");
        Ok(())
    })
}

pub fn founder_first_day(trial: &mut Trial) -> Result<()> {
    ensure_founding(trial)?;
    let first_day = trial.snapshot(0)?;
    trial.join()?;
    trial.run_for(2);
    ensure_founding(trial)?;
    trial.begin(5)?;
    // Alone, it believes that it holds the whole ring, and has none of the keys.
    trial.expect_available_except_through(&[0]);
    trial.isolate(&[0])?;
    trial.restore(0, &first_day)?;
    trial.start(0)?;
    trial.run_for(2);
    let mut pending = trial.force(0, &trial.sample_keys(), || Action::Get)?;
    pending.extend(trial.force(0, &trial.sample_keys(), || Action::Put(rand::random()))?);
    trial.collect(pending);
    trial.mend_cuts()?;
    for _ in 0..10 {
        let pending = trial.force(0, &trial.sample_keys(), || Action::Get)?;
        trial.collect(pending);
        std::thread::sleep(Duration::from_millis(300));
    }
    Ok(())
}

/// The old founder has the authority key and its old address, so only the archives' identities keep them apart.
pub fn second_archive(trial: &mut Trial) -> Result<()> {
    ensure_founding(trial)?;
    let first_day = trial.snapshot(0)?;
    trial.begin(5)?;
    trial.kill(&[0]);
    let mut other = Ring::attach(other_ring_options(trial), trial.ring.invitation.clone(), Vec::new())?;
    let founder = other.create("host0")?;
    copy_folder(&first_day, &other.nodes[founder].spec.data)?;
    // Only an operator's mistake lets it found again.
    other.run(&["found", "--data", &other.nodes[founder].spec.data.to_string_lossy()])?;
    other.restart(founder)?;
    other.add("new1")?;
    other.add("new2")?;
    other.wait_whole(HEALING)?;
    other.nodes[founder].spec.peer = trial.spec(0).peer;
    other.nodes[founder].spec.join = vec![trial.spec(1).peer];
    other.restart(founder)?;
    ensure_apart(trial, &mut other)?;
    let logs =
        other.nodes.iter().chain(&trial.ring.nodes).map(|node| node.spec.log_tail()).collect::<String>();
    ensure!(logs.contains("archive"), "no node named the mismatch: {logs}");
    Ok(())
}

/// With three machines, a shared label leaves no third host to move a copy to.
pub fn relabelled(trial: &mut Trial) -> Result<()> {
    trial.begin(3)?;
    let keys = trial.sample_keys();
    let relabel = |trial: &mut Trial, node, host: &str| {
        trial.stop(node)?;
        trial.spec(node).host = host.into();
        trial.start(node)
    };
    trial.expect(Service::Honest);
    for node in [1, 2] {
        relabel(trial, node, "host0")?;
        trial.run_for(trial.scaled(8, 40));
        let mut pending = trial.force(0, &keys, || Action::Put(rand::random()))?;
        pending.extend(trial.force(node, &keys, || Action::Get)?);
        for record in trial.collect(pending) {
            ensure!(
                record.is_get() || record.failure().is_some(),
                "a write was saved on two hosts (promise 2)"
            );
            ensure!(!record.is_get() || record.failure().is_none(), "a get failed with all up (promise 9)");
        }
        for status in trial.survey()?.nodes {
            ensure!(status.ranges.len() == 3, "a range no longer has three copies (promise 8)");
        }
        let (status, why) = exchange(trial.spec(0).endpoint.http, "PUT", "refused", b"value")?;
        ensure!(status == 503 && why.contains("hosts"), "the refusal does not say why: {status} {why}");
    }
    relabel(trial, 1, "host1")?;
    relabel(trial, 2, "host2")
}
