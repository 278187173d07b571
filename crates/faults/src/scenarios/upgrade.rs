//! A ring of an earlier release becomes one of this build, while it serves.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::seq::{IndexedRandom, SliceRandom};

use crate::trial::{HEALING, Trial};

const NODES: usize = 12;

pub fn under_load(trial: &mut Trial) -> Result<()> {
    let (old, new) = (trial.ring.options.binary.clone(), trial.binary.clone());
    trial.begin(NODES)?;
    // Nothing touches these again, so only the old release ever wrote them.
    let keys = trial.new_keys("", "", trial.scaled(5000, 50_000));
    trial.fill(&keys, 500)?;
    let mut order = trial.members();
    order.shuffle(&mut rand::rng());
    let (early, late) = order.split_at(NODES * 2 / 3);
    trial.ring.options.binary = new.clone();
    early.iter().enumerate().try_for_each(|(turn, &node)| upgrade(trial, node, turn))?;
    stay_mixed(trial)?;

    // Nodes of each release join through one of the other, leave, and die for good.
    let old_newcomer = join(trial, &old, early[0])?;
    join(trial, &new, late[0])?;
    for leaver in [late[1], early[1]] {
        trial.hand_over(&[leaver])?;
        trial.await_clean_exit(leaver)?;
        trial.await_healed()?;
    }
    for victim in [late[2], early[2]] {
        trial.kill(&[victim]);
        trial.await_healed()?;
    }
    trial.await_in_step()?;
    trial.start_traffic();
    [late[0], late[3], old_newcomer]
        .iter()
        .enumerate()
        .try_for_each(|(turn, &node)| upgrade(trial, node, turn))
}

/// No client of either release may see the record in which the ring stores revocations.
pub fn with_revocations(trial: &mut Trial) -> Result<()> {
    let old = trial.ring.options.binary.clone();
    trial.begin(4)?;
    let [key, second] = ["", "-second"].map(|suffix| format!("{}{suffix}", trial.spec(0).data.display()));
    let key_id = trial.ring.run(&["authority", "id", "--data", &key])?;
    let revoke = |id| ["revoke", "invitation", id, "--unseen", "--data", &key];
    let retire = ["authority", "retire", key_id.trim(), "--data", &second];
    order(trial, 0, &["authority", "add", "--data", &key, "--out", &second], None)?;
    order(trial, 0, &revoke("0000000000000001"), None)?;

    trial.ring.options.binary = trial.binary.clone();
    (0..2).try_for_each(|node| upgrade(trial, node, node))?;
    order(trial, 0, &revoke("0000000000000002"), None)?;
    order(trial, 3, &revoke("0000000000000003"), Some("through an upgraded node"))?;
    order(trial, 0, &retire, Some("upgrade its nodes"))?;
    order(trial, 3, &retire, Some("upgrade it first"))?;
    ensure_export_matches_count(trial, 3)?;

    (2..4).try_for_each(|node| upgrade(trial, node, 0))?;
    order(trial, 2, &revoke("0000000000000004"), None)?;
    order(trial, 3, &retire, Some("require-version 0.4.0"))?;
    ensure!(!has_trails(trial, 0)?, "trails began unasked");
    order(trial, 1, &["require-version", "0.4.0", "--data", &key], None)?;
    let latecomer = trial.create()?;
    trial.barred_binary = Some(old.clone());
    trial.spec(latecomer).binary = old;
    trial.start_and_question(latecomer, &trial.sample_keys())?;
    trial.add_gets_through(latecomer);
    trial.await_complaint(latecomer, Duration::from_secs(30), &["requires Ringkeep 0.4.0"])?;
    trial.run_for(2);
    ensure!(trial.status(latecomer)?.ranges.is_empty(), "a node of the earlier release took ranges");
    trial.stop_traffic();
    ensure!(
        count_exported(trial, latecomer)? == count_exported(trial, 0)?,
        "the releases export different records"
    );
    trial.start_traffic();
    upgrade(trial, latecomer, 0)?;

    order(trial, 3, &retire, None)?;
    let notices: Vec<serde_json::Value> =
        ringkeep_load::http::get_json(trial.spec(3).endpoint.http, "/v1/notices")?;
    // With the count of copies, the second key, the least version and the retirement.
    ensure!(notices.len() == 4 + 4, "a revocation was undone: {notices:?}");
    ensure_export_matches_count(trial, latecomer)
}

/// The ring begins to keep trails while a node of the earlier release runs, another is away, and a third crashes.
/// Neither of the two, nor a disk from before, may then show a deleted key.
pub fn with_the_switch(trial: &mut Trial) -> Result<()> {
    let (old, new) = (trial.ring.options.binary.clone(), trial.binary.clone());
    trial.begin(usize::from(trial.ring.options.replicas) + 4)?;
    let keys = trial.new_keys("", "", trial.scaled(3000, 30_000));
    trial.fill(&keys, 300)?;
    let (doomed, key) = (&keys[300..1300], trial.spec(0).data.display().to_string());
    let [laggard, away, restored, victim] = [1, 2, 3, 4];
    let old_disk = trial.snapshot(restored)?;
    trial.ring.options.binary = new;
    for (turn, node) in trial.all_but(&[laggard, away]).into_iter().enumerate() {
        upgrade(trial, node, turn)?;
    }
    // Until the switch, a node can go back.
    trial.stop(victim)?;
    trial.spec(victim).binary = old.clone();
    trial.start_and_question(victim, &trial.sample_keys())?;
    trial.await_healed()?;
    upgrade(trial, victim, 0)?;
    ensure!(!has_trails(trial, 0)?, "trails began unasked");

    trial.kill(&[away]);
    trial.await_healed()?;
    trial.fault("require-version");
    trial.barred_binary = Some(old.clone());
    trial.spare_if_barred(laggard);
    trial.add_gets_through(laggard);
    order(trial, 0, &["require-version", "0.4.0", "--data", &key], None)?;
    // Nodes act on it within a few seconds.
    std::thread::sleep(Duration::from_millis(rand::random_range(0..4000)));
    trial.kill(&[victim]);
    trial.delete_all(&trial.all_but(&[laggard, away, victim]), &doomed[..500])?;
    trial.start_and_question(victim, &doomed[..32])?;
    trial.within(2 * HEALING, "every range keeps trails", |trial| {
        ensure!(has_trails(trial, 0)?, "some keep none");
        Ok(())
    })?;
    trial.await_healed()?;
    trial.delete_all(&[0], &doomed[500..])?;
    let put = trial.command(laggard, &["put", "barred", "value"])?;
    let get = trial.command(laggard, &["get", "barred"])?;
    ensure!(
        [put.status.code(), get.status.code()] == [Some(2), Some(1)],
        "a node that drops idempotency keys must be refused, and still read: {put:?}, {get:?}"
    );
    order(trial, 0, &["put", "barred", "value"], None)?;
    order(trial, 0, &["delete", "barred"], None)?;

    trial.stop(victim)?;
    trial.spec(victim).binary = old.clone();
    trial.start(victim)?;
    let (status, log) = (trial.await_exit(victim, HEALING)?, trial.log_of(victim));
    ensure!(!status.success() && log.contains("disk format 3"), "it took a folder with trails: {log}");
    trial.spec(victim).binary = trial.binary.clone();
    trial.start_and_question(victim, &doomed[968..])?;
    trial.await_healed()?;

    trial.start_and_question(away, &doomed[968..])?;
    trial.await_healed()?;
    for binary in [trial.binary.clone(), old.clone()] {
        trial.restore(restored, &old_disk)?;
        trial.spec(restored).binary = binary;
        trial.start_and_question(restored, &doomed[968..])?;
        trial.get_all(&[restored], &keys[..1500])?;
        trial.await_healed()?;
    }
    let outdated = [laggard, away, restored];
    for node in outdated {
        trial.get_all(&[node], &keys[..1500])?;
        ensure!(trial.status(node)?.ranges.is_empty(), "node {node} of the earlier release holds ranges");
    }
    trial.stop_traffic();
    let counted = trial.within(HEALING, "equal digests, and `check` asks only for upgrades", |trial| {
        let (survey, said) = (trial.survey()?, trial.command(0, &["check"])?.stdout);
        let said = String::from_utf8_lossy(&said);
        ensure!(said.contains("Found 3 problems") && said.matches("upgrade it").count() == 3, "{said}");
        survey.check_digests().map(|()| survey.keys())
    })?;
    trial.ring.options.binary = old;
    let exported = count_exported(trial, away)?;
    ensure!(exported == counted, "the earlier release exports {exported} records of {counted}");
    trial.ring.options.binary = trial.binary.clone();
    trial.start_traffic();
    outdated.into_iter().enumerate().try_for_each(|(turn, node)| upgrade(trial, node, turn))
}

fn has_trails(trial: &mut Trial, via: usize) -> Result<bool> {
    let ring: serde_json::Value = ringkeep_load::http::get_json(trial.spec(via).endpoint.http, "/v1/ring")?;
    ring["trails"].as_bool().context("the node does not say whether the ring keeps trails")
}

/// Runs a command that must succeed, or else fail with those words.
pub(super) fn order(trial: &mut Trial, via: usize, args: &[&str], refusal: Option<&str>) -> Result<()> {
    let output = trial.command(via, args)?;
    let is_explained = refusal.is_none_or(|words| String::from_utf8_lossy(&output.stderr).contains(words));
    ensure!(output.status.success() == refusal.is_none() && is_explained, "{args:?} ended with {output:?}");
    Ok(())
}

fn count_exported(trial: &Trial, via: usize) -> Result<u64> {
    Ok(trial.ring.run(&["export", "--node", &trial.ring.url(via)])?.lines().count() as u64)
}

fn ensure_export_matches_count(trial: &mut Trial, via: usize) -> Result<()> {
    trial.await_in_step()?;
    let exported = count_exported(trial, via)?;
    let counted = trial.survey()?.keys();
    ensure!(exported == counted, "{exported} records were exported, and {counted} are counted");
    trial.start_traffic();
    Ok(())
}

/// By turns: after a clean stop; after a crash; with a crash in its first moments; with another node's crash.
fn upgrade(trial: &mut Trial, node: usize, turn: usize) -> Result<()> {
    match turn % 4 {
        1 => trial.kill(&[node]),
        _ => trial.stop(node)?,
    }
    trial.note(format!("upgrade {node}"));
    trial.spec(node).binary = trial.binary.clone();
    if turn % 4 == 2 {
        for _ in 0..3 {
            trial.start(node)?;
            std::thread::sleep(Duration::from_millis(rand::random_range(5..120)));
            trial.kill(&[node]);
        }
    }
    trial.start_and_question(node, &trial.sample_keys())?;
    trial.await_healed()?;
    if turn % 4 == 3 {
        let other = *trial.all_but(&[node]).choose(&mut rand::rng()).context("the ring has one node")?;
        trial.kill(&[other]);
        trial.start_and_question(other, &trial.sample_keys())?;
        trial.await_healed()?;
    }
    Ok(())
}

fn stay_mixed(trial: &mut Trial) -> Result<()> {
    // Each restart has put off the moves to better places.
    trial.await_best_places()?;
    trial.run_for(2);
    let before = trial.counters()?;
    trial.run_for(trial.scaled(10, 180));
    let changes = trial.counters()?.roster_changes - before.roster_changes;
    ensure!(changes == 0, "the mixed ring flaps: {changes} roster changes with no fault");
    Ok(())
}

fn join(trial: &mut Trial, binary: &Path, seed: usize) -> Result<usize> {
    let (node, seed) = (trial.create()?, trial.spec(seed).peer);
    trial.spec(node).binary = binary.to_owned();
    trial.spec(node).join = vec![seed];
    trial.start_and_question(node, &trial.sample_keys())?;
    trial.await_healed().map(|()| node)
}
