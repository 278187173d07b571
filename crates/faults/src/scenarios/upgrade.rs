//! A ring of an earlier release becomes one of this build, while it serves.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::seq::{IndexedRandom, SliceRandom};
use ringkeep_core::Release;
use ringkeep_load::Action;
use ringkeep_net::{Decree, Notice};

use crate::audit::Service;
use crate::system::release_of;
use crate::trial::{HEALING, Trial};

const NODES: usize = 12;

pub fn under_load(trial: &mut Trial) -> Result<()> {
    let (old, new) = (trial.ring.options.binary.clone(), trial.binary.clone());
    // In a ring that is still leaving the release before the last, two more nodes go by way of the last.
    let between = trial.last_release.clone().filter(|last| *last != old);
    trial.begin(NODES + if between.is_some() { 2 } else { 0 })?;
    // Nothing touches these again, so only the old release ever wrote them.
    let keys = trial.new_keys("", "", trial.scaled(5000, 50_000));
    trial.fill(&keys, 500)?;
    let mut order = trial.members();
    order.shuffle(&mut rand::rng());
    let (direct, indirect) = order.split_at(NODES);
    let (early, late) = direct.split_at(NODES * 2 / 3);
    trial.ring.options.binary = new.clone();
    early.iter().enumerate().try_for_each(|(turn, &node)| upgrade(trial, node, turn))?;
    if let Some(between) = &between {
        indirect.iter().try_for_each(|&node| replace(trial, node, between, 0))?;
    }
    stay_mixed(trial)?;

    // Nodes of each release join through one of the other, leave, and die for good.
    let old_newcomer = join(trial, &old, early[0])?;
    for &seed in [&late[0]].into_iter().chain(indirect.first()) {
        join(trial, &new, seed)?;
    }
    for &leaver in [&late[1], &early[1]].into_iter().chain(indirect.last()) {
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
        .chain(indirect.first())
        .enumerate()
        .try_for_each(|(turn, &node)| upgrade(trial, node, turn))
}

/// As a ring is that began before 0.4.0. Nodes of 0.4.1 keep no trails there until an upgraded owner begins them.
pub fn without_trails(trial: &mut Trial) -> Result<()> {
    trial.kill(&[0]);
    let (data, invitation) = (trial.spec(0).data.clone(), trial.ring.invitation.clone());
    std::fs::remove_dir_all(&data)?;
    std::fs::remove_file(&invitation)?;
    let [folder, out] = [&data, &invitation].map(|path| path.display().to_string());
    trial.ring.run(&["init", "--data", &folder, "--replicas", &trial.ring.options.replicas.to_string()])?;
    trial.ring.run(&["invite", "--data", &folder, "--out", &out])?;
    let mut key: serde_json::Value = serde_json::from_slice(&std::fs::read(data.join("node.key"))?)?;
    // The first is the count of copies.
    key["content"]["ledger"]["notices"].as_array_mut().context("the key file has no notices")?.truncate(1);
    key.sort_all_objects();
    // A key file's checksum is the hash that gives a key its ID.
    key["checksum"] = crate::survey::id_of_key(&key["content"].to_string()).into();
    std::fs::write(data.join("node.key"), key.to_string())?;
    trial.start(0)?;
    let has_trails = |trial: &mut Trial, via: usize| {
        let ring: serde_json::Value =
            ringkeep_load::http::get_json(trial.spec(via).endpoint.http, "/v1/ring")?;
        ring["trails"].as_bool().context("the node does not say whether the ring keeps trails")
    };
    trial.within(HEALING, "a founder with no trails", |trial| {
        ensure!(
            !trial.status(0)?.ranges.is_empty() && !has_trails(trial, 0)?,
            "it holds nothing, or has trails"
        );
        Ok(())
    })?;

    under_load(trial)?;
    let via = trial.members()[0];
    trial.ring.options.binary = trial.binary.clone();
    order(trial, via, &["require-version", "0.5.0", "--data", &folder], None)?;
    ensure!(has_trails(trial, via)?, "some range keeps no trails");
    Ok(())
}

/// Revocations through either release outlive their key, and no client sees the record in which the ring stores them.
pub fn with_revocations(trial: &mut Trial) -> Result<()> {
    trial.begin(4)?;
    let [key, second] = ["", "-second"].map(|suffix| format!("{}{suffix}", trial.spec(0).data.display()));
    let key_id = trial.ring.run(&["authority", "id", "--data", &key])?;
    let revoke = |id| ["revoke", "invitation", id, "--unseen", "--data", &key];
    let retire = ["authority", "retire", key_id.trim(), "--data", &second];
    let require = ["require-version", "0.5.0", "--data", &key];
    order(trial, 0, &["authority", "add", "--data", &key, "--out", &second], None)?;
    order(trial, 0, &revoke("0000000000000001"), None)?;

    trial.ring.options.binary = trial.binary.clone();
    (0..2).try_for_each(|node| upgrade(trial, node, node))?;
    order(trial, 0, &revoke("0000000000000002"), None)?;
    order(trial, 3, &revoke("0000000000000003"), None)?;
    order(trial, 3, &[&retire[..], &["--now"]].concat(), Some("upgrade it, or name another"))?;
    order(trial, 3, &require, Some("upgrade it, or name another"))?;
    order(trial, 0, &require, Some("2 of 4 nodes are older"))?;
    ensure_export_matches_count(trial, 3)?;

    (2..4).try_for_each(|node| upgrade(trial, node, 0))?;
    order(trial, 1, &require, None)?;
    order(trial, 2, &revoke("0000000000000004"), None)?;
    order(trial, 3, &retire, None)?;
    let notices: Vec<Notice> = ringkeep_load::http::get_json(trial.spec(3).endpoint.http, "/v1/notices")?;
    let decrees = Vec::from_iter(notices.iter().filter_map(Notice::decree));
    let revocations = decrees.iter().filter(|it| matches!(it, Decree::RevokeInvitation(_))).count();
    // The rest: the count of copies, the second key, two least versions, the switch, the ring's growth, the last
    // revocation's roll and the retirement.
    ensure!((revocations, decrees.len()) == (4, 4 + 8), "a decree was undone: {decrees:?}");
    ensure_export_matches_count(trial, 3)
}

/// Straight to the last switch, which a gateway of the earlier release holds back until `--now`.
pub fn with_the_switch(trial: &mut Trial) -> Result<()> {
    pass_switch(trial, Release::CURRENT, true)
}

/// With no gateway and no `--now`, so that the switch is thrown as soon as the command finds it safe.
pub fn with_an_unforced_switch(trial: &mut Trial) -> Result<()> {
    pass_switch(trial, first_switch_after(&trial.ring.options.binary)?, false)
}

fn first_switch_after(binary: &Path) -> Result<Release> {
    Ok(if release_of(binary)? < Release::SWITCH { Release::SWITCH } else { Release::SWITCH_0_5_1 })
}

/// The ring shuts the earlier release out while a member of it runs, another member comes back unaware,
/// and an upgraded one crashes. None of them, nor a disk from before, may then be seated or answer.
fn pass_switch(trial: &mut Trial, switch: Release, has_gateway: bool) -> Result<()> {
    let (old, new) = (trial.ring.options.binary.clone(), trial.binary.clone());
    trial.begin(usize::from(trial.ring.options.replicas) + 4)?;
    let keys = trial.new_keys("", "", trial.scaled(3000, 30_000));
    trial.fill(&keys, 300)?;
    let (doomed, key) = (&keys[300..1300], trial.spec(0).data.display().to_string());
    let [laggard, away, restored, victim] = [1, 2, 3, 4];
    let old_disk = trial.snapshot(restored)?;
    let gateway = has_gateway.then(|| trial.ring.create_gateway()).transpose()?;
    trial.ring.private_gateway = gateway;
    gateway.iter().try_for_each(|&gateway| trial.start_and_question(gateway, &trial.sample_keys()))?;
    trial.ring.options.binary = new.clone();
    for (turn, node) in trial.all_but(&[laggard, away]).into_iter().enumerate() {
        upgrade(trial, node, turn)?;
    }
    // Until the switch, a node can go back.
    trial.stop(victim)?;
    trial.spec(victim).binary = old.clone();
    trial.start_and_question(victim, &trial.sample_keys())?;
    trial.await_healed()?;
    upgrade(trial, victim, 0)?;
    ensure_switch(trial, 0, switch, false).context("before any order")?;

    trial.kill(&[away]);
    trial.await_healed()?;
    trial.fault("require-version");
    trial.barred_binary = Some(old.clone());
    trial.spare_if_barred(laggard);
    let shut_out = [&[laggard, away], gateway.as_slice()].concat();
    let outdated = [&shut_out[..], &[restored]].concat();
    trial.expect_available_except_through(&shut_out);
    trial.add_gets_through(laggard);
    let version = switch.to_string();
    let require = ["require-version", &version, "--data", &key];
    order(trial, 0, &[&require[..], &["--wait", "0s"]].concat(), Some("nobody is shut out yet"))?;
    ensure_switch(trial, 0, switch, false).context("while a node of the earlier release holds ranges")?;
    trial.start(away)?;
    std::thread::sleep(Duration::from_millis(rand::random_range(0..4000)));
    trial.kill(&[victim]);
    if let Some(gateway) = gateway {
        let gateway_id = trial.status(gateway)?.id;
        trial.within(Duration::from_secs(90), "only the gateway holds the switch back", |trial| {
            let words = format!("the last two minutes: gateway {gateway_id}");
            order(trial, 0, &[&require[..], &["--wait", "2s"]].concat(), Some(&words))
        })?;
        ensure_switch(trial, 0, switch, false).context("while a gateway of the earlier release is in use")?;
        let output = trial.command(0, &[&require[..], &["--wait", "90s", "--now"]].concat())?;
        let named = format!("will refuse gateway {gateway_id}");
        ensure!(
            output.status.success() && String::from_utf8_lossy(&output.stdout).contains(&named),
            "{output:?}"
        );
    } else {
        order(trial, 0, &[&require[..], &["--wait", "90s"]].concat(), None)?;
    }
    for node in [laggard, away] {
        ensure!(trial.status(node)?.ranges.is_empty(), "node {node} of the earlier release holds ranges");
    }
    let upgraded = trial.all_but(&[laggard, away]);
    for &node in &upgraded {
        ensure_switch(trial, node, switch, true)?;
    }
    trial.delete_all(&upgraded, &doomed[..500])?;
    trial.start_and_question(victim, &doomed[..32])?;
    trial.await_healed_among(&trial.all_but(&[laggard, away]), Duration::ZERO)?;
    trial.delete_all(&[0], &doomed[500..])?;

    trial.stop(victim)?;
    trial.spec(victim).binary = old.clone();
    trial.start(victim)?;
    let (status, log) = (trial.await_exit(victim, HEALING)?, trial.log_of(victim));
    let format = if switch == Release::SWITCH { 4 } else { 5 };
    ensure!(
        !status.success() && log.contains(&format!("disk format {format}")),
        "it took a folder from after the switch: {log}"
    );
    trial.spec(victim).binary = new.clone();
    trial.start_and_question(victim, &doomed[968..])?;
    trial.await_healed_among(&trial.all_but(&[laggard, away]), Duration::ZERO)?;

    // That disk has heard neither order.
    trial.restore(restored, &old_disk)?;
    trial.start_and_question(restored, &doomed[968..])?;
    trial.get_all(&[restored], &keys[..1500])?;
    trial.await_healed_among(&trial.all_but(&[laggard, away]), Duration::ZERO)?;
    ensure_switch(trial, restored, switch, true).context("on an old disk")?;
    trial.expect_available_except_through(&outdated);
    trial.restore(restored, &old_disk)?;
    trial.spec(restored).binary = old.clone();
    trial.start(restored)?;
    trial.await_healed_among(&trial.all_but(&outdated), Duration::ZERO)?;
    ensure_refused(trial, &outdated, switch, &doomed[968..])?;
    let latecomer = trial.create()?;
    // The refused nodes would let it in among themselves.
    trial.spec(latecomer).join = vec![trial.spec(0).peer];
    trial.spec(latecomer).binary = old;
    trial.start(latecomer)?;
    let (status, log) = (trial.await_exit(latecomer, HEALING)?, trial.log_of(latecomer));
    ensure!(!status.success() && log.contains("upgrade"), "a newcomer of the earlier release got in: {log}");

    trial.stop_traffic();
    trial.kill(&outdated);
    trial.start_traffic();
    for &node in &outdated {
        trial.spec(node).binary = new.clone();
        trial.start_and_question(node, &doomed[968..])?;
        trial.await_healed_among(&trial.members(), Duration::ZERO)?;
    }
    trial.expect(Service::Available);
    trial.get_all(&outdated, &keys[..1500])
}

/// They are a quorum of a roster that has long ended, and the nodes that could say so refuse them.
pub fn with_an_old_quorum(trial: &mut Trial) -> Result<()> {
    let (old, new) = (trial.ring.options.binary.clone(), trial.binary.clone());
    trial.begin(7)?;
    trial.await_in_step()?;
    let ring_order = trial.ring_order_from_longest()?;
    let (office, rest) = ring_order.split_at(3);
    let (start, end) = trial.range_of(office[0])?;
    let keys = trial.new_keys(&start, &end, 100);
    trial.put_all(rest, &keys)?;
    trial.await_in_step()?;
    let old_disks: Vec<_> = office.iter().map(|&node| trial.snapshot(node)).collect::<Result<_>>()?;
    trial.ring.options.binary = new.clone();
    rest.iter().try_for_each(|&node| upgrade(trial, node, 0))?;

    trial.fault("require-version");
    trial.barred_binary = Some(old.clone());
    office.iter().for_each(|&node| trial.spare_if_barred(node));
    trial.expect_available_except_through(office);
    let switch = first_switch_after(&old)?;
    let (version, key) = (switch.to_string(), trial.spec(0).data.display().to_string());
    order(trial, rest[0], &["require-version", &version, "--now", "--wait", "90s", "--data", &key], None)?;
    trial.await_healed_among(rest, Duration::ZERO)?;
    trial.delete_all(rest, &keys[..50])?;

    office.iter().zip(&old_disks).try_for_each(|(&node, disk)| trial.restore(node, disk))?;
    office.iter().try_for_each(|&node| trial.start(node))?;
    trial.within(HEALING, "the old members have given up their votes (promise 1)", |trial| {
        for &node in office {
            let ranges = trial.status(node)?.ranges;
            let is_stopped = !ranges.is_empty() && ranges.iter().all(|range| range.phase == "no_quorum");
            ensure!(is_stopped, "node {node} has {ranges:?}");
        }
        Ok(())
    })?;
    ensure_refused(trial, office, switch, &keys)?;

    trial.kill(office);
    for &node in office {
        trial.spec(node).binary = new.clone();
        trial.start_and_question(node, &keys)?;
    }
    trial.await_healed_among(&trial.members(), Duration::ZERO)?;
    trial.expect(Service::Available);
    trial.get_all(office, &keys)
}

fn ensure_refused(
    trial: &mut Trial,
    nodes: &[usize],
    switch: Release,
    keys: &[ringkeep_load::Key],
) -> Result<()> {
    let mut pending = Vec::new();
    for &node in nodes {
        trial.await_complaint(node, HEALING, &[&format!("requires Ringkeep {switch}")])?;
        pending.extend(trial.force(node, keys, || Action::Get)?);
        pending.extend(trial.force(node, &trial.sample_keys(), || Action::Delete)?);
    }
    let served = Vec::from_iter(trial.collect(pending).into_iter().filter(|it| it.failure().is_none()));
    ensure!(served.is_empty(), "the ring served a node of the earlier release: {served:?}");
    Ok(())
}

/// Both the node's notices and its `status` must say whether that switch is thrown.
fn ensure_switch(trial: &mut Trial, via: usize, switch: Release, is_thrown: bool) -> Result<()> {
    let notices: Vec<Notice> = ringkeep_load::http::get_json(trial.spec(via).endpoint.http, "/v1/notices")?;
    let has_heard = notices.iter().any(|it| it.decree() == Some(Decree::ShutOutBefore(switch)));
    ensure!(has_heard == is_thrown, "node {via} has heard of the switch of {switch}: {has_heard}");
    let output = trial.command(via, &["status"])?;
    let status = String::from_utf8_lossy(&output.stdout);
    let names_command = status.contains(&format!("require-version {}", Release::CURRENT));
    let protection = if switch == Release::SWITCH { "a revoked invitation" } else { "missed an `erase`" };
    ensure!(
        output.status.success()
            && status.contains(protection) != is_thrown
            && names_command == (!is_thrown || switch < Release::CURRENT),
        "`status` of node {via} is wrong about the switch of {switch}: {output:?}"
    );
    Ok(())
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

fn upgrade(trial: &mut Trial, node: usize, turn: usize) -> Result<()> {
    replace(trial, node, &trial.binary.clone(), turn)
}

/// By turns: after a clean stop; after a crash; with a crash in its first moments; with another node's crash.
fn replace(trial: &mut Trial, node: usize, binary: &Path, turn: usize) -> Result<()> {
    match turn % 4 {
        1 => trial.kill(&[node]),
        _ => trial.stop(node)?,
    }
    trial.note(format!("upgrade {node}"));
    trial.spec(node).binary = binary.to_owned();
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
