//! The operator's way out of a lost quorum.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, ensure};
use ringkeep_load::Action;
use serde::Deserialize;

use super::upgrade;
use crate::audit::Service;
use crate::survey::{Id, Peer, id_of_key, is_within};
use crate::trial::{HEALING, Trial};
use crate::wire::exchange;

#[derive(Deserialize)]
struct Check {
    no_quorum: Vec<LostRange>,
}

#[derive(Deserialize)]
struct LostRange {
    end: Id,
    waiting_for: Vec<Peer>,
    blank: Vec<Peer>,
    recovery_risk: String,
}

/// Every range must refuse, and `check` must blame these nodes' disks. One command must then bring all back.
pub fn recover_intact(trial: &mut Trial, blank: &[usize]) -> Result<()> {
    let via = trial.all_but(blank)[0];
    trial.within(HEALING, "`check` names the blank members, and finds a recovery safe", |trial| {
        let ids: BTreeSet<Id> =
            blank.iter().map(|&node| Ok(trial.status(node)?.id)).collect::<Result<_>>()?;
        let output = trial.command(via, &["check", "--json"])?;
        let lost = serde_json::from_slice::<Check>(&output.stdout)?.no_quorum;
        let is_explained = |range: &LostRange| {
            range.waiting_for.is_empty()
                && range.blank.iter().map(|peer| peer.id.clone()).collect::<BTreeSet<_>>() == ids
                && range.recovery_risk == "none_unless_restored"
        };
        let is_all = lost.len() >= trial.members().len() && lost.iter().all(is_explained);
        ensure!(is_all, "`check` says {}", String::from_utf8_lossy(&output.stdout));
        Ok(())
    })?;
    let pending = trial.force(via, &trial.sample_keys(), || Action::Get)?;
    ensure!(trial.collect(pending).iter().all(|get| get.failure().is_some()), "a bare majority serves");
    trial.fault("recover --intact");
    let authority = trial.spec(0).data.display().to_string();
    let output = trial.command(via, &["recover", "--intact", "--data", &authority, "--yes"])?;
    ensure!(output.status.success(), "`recover` ended with {output:?}");
    Ok(())
}

/// `check` must fail, and name the range of the first missing node and both that it waits for.
fn ensure_named_as_lost(trial: &mut Trial, via: usize, missing: &[Id; 2]) -> Result<()> {
    let output = trial.command(via, &["check", "--json"])?;
    ensure!(!output.status.success(), "`check` passes");
    let lost = serde_json::from_slice::<Check>(&output.stdout)?.no_quorum;
    let awaited = lost.iter().filter(|range| range.end == missing[0]).flat_map(|range| &range.waiting_for);
    let is_named = awaited.map(|peer| &peer.id).collect::<BTreeSet<_>>() == missing.iter().collect();
    ensure!(is_named, "`check` says {}", String::from_utf8_lossy(&output.stdout));
    Ok(())
}

/// Every write in the history reaches every replica before the cut, so recovery may lose none of them.
/// The write that it does lose is kept out of the history.
pub fn recover(trial: &mut Trial) -> Result<()> {
    trial.begin(7)?;
    trial.await_in_step()?;
    let order = trial.ring_order_from_longest()?;
    let (missing, survivors) = order.split_at(2);
    let ((start, end), via) = (trial.range_of(missing[0])?, survivors[1]);
    let missing_ids = [end.clone(), trial.status(missing[1])?.id];
    let lost_key = (0..).map(|n| format!("lost-{n}")).find(|key| is_within(&id_of_key(key), &start, &end));
    let lost_key = lost_key.expect("the search has no end");

    trial.expect(Service::Honest);
    trial.isolate(missing)?;
    missing.iter().for_each(|&node| trial.ring.targets().remove(trial.ring.nodes[node].spec.endpoint));
    trial.start_traffic();
    let (status, body) = exchange(trial.spec(missing[0]).endpoint.http, "PUT", &lost_key, b"only here")?;
    ensure!(status < 300, "two of three replicas took no write: {body}");
    trial.within(HEALING, "`check` names the range with no quorum", |trial| {
        ensure_named_as_lost(trial, via, &missing_ids)
    })?;

    let [authority, keyless] = [0, 1].map(|node| trial.spec(node).data.display().to_string());
    let refusals = [
        ("with no key", &["--data", &keyless, "--yes", "--gone=all"][..]),
        ("unasked", &["--data", &authority, "--gone=all"]),
        ("while its members serve behind the cut", &["--data", &authority, "--yes"]),
    ];
    for (how, args) in refusals {
        ensure!(!trial.command(via, &[&["recover"], args].concat())?.status.success(), "recovered {how}");
        ensure_named_as_lost(trial, via, &missing_ids)?;
    }
    trial.fault("recover");
    let output = trial.command(via, &["recover", "--data", &authority, "--yes", "--gone=all"])?;
    let said = String::from_utf8_lossy(&output.stderr);
    ensure!(
        output.status.success() && said.contains("lost"),
        "`recover` ended with {}: {said}",
        output.status
    );
    trial.await_healed_among(survivors, Duration::ZERO)?;
    trial.expect(Service::Available);
    trial.get_all(survivors, &trial.history.keys_held())?;

    trial.mend_cuts()?;
    trial.await_healed()?;
    for &node in missing {
        ensure!(trial.status(node)?.has_set_aside, "node {node} set nothing aside");
        trial.stop(node)?;
        let data = trial.spec(node).data.display().to_string();
        let records = trial.ring.run(&["set-aside", "--data", &data])?;
        ensure!(records.contains(&lost_key), "node {node} deleted a write that recovery passed over");
        trial.start(node)?;
        trial.await_healed()?;
    }
    Ok(())
}

/// Two of a range's three members serve it behind a cut, while the rest recover it and shut them out. The cut then
/// heals toward one node alone. They may go on only until they next call that one.
pub fn revoked_behind_a_cut(trial: &mut Trial) -> Result<()> {
    /// A node calls each that it has lost once in 21 s.
    const CALL_GAP_MAX: Duration = Duration::from_secs(23);
    trial.begin(12)?;
    trial.await_in_step()?;
    let order = trial.ring_order_from_longest()?;
    let (missing, survivors) = order.split_at(2);
    let (start, end) = trial.range_of(missing[0])?;
    let key = (0..).map(|n| format!("stale-{n}")).find(|key| is_within(&id_of_key(key), &start, &end));
    let key = key.expect("the search has no end");
    let ids: Vec<Id> = missing.iter().map(|&node| Ok(trial.status(node)?.id)).collect::<Result<_>>()?;
    let (via, authority) = (survivors[0], trial.spec(0).data.display().to_string());
    let get = |trial: &mut Trial, node| exchange(trial.spec(node).endpoint.http, "GET", &key, b"");

    trial.expect(Service::Honest);
    trial.isolate(missing)?;
    missing.iter().for_each(|&node| trial.ring.targets().remove(trial.ring.nodes[node].spec.endpoint));
    trial.start_traffic();
    trial.within(HEALING, "`check` names the range with no quorum", |trial| {
        ensure_named_as_lost(trial, via, &[ids[0].clone(), ids[1].clone()])
    })?;
    trial.fault("recover, and revoke");
    upgrade::order(trial, via, &["recover", "--data", &authority, "--yes", "--gone=all"], None)?;
    for id in &ids {
        upgrade::order(trial, via, &["revoke", "node", id, "--now", "--unseen", "--data", &authority], None)?;
    }
    let (status, body) = exchange(trial.spec(via).endpoint.http, "PUT", &key, b"new")?;
    ensure!(status < 300, "the recovered range took no write: {body}");
    ensure!(get(trial, missing[0])?.0 == 404, "the old members don't serve behind the cut");

    trial.ring.heal()?;
    trial.cut(missing, &survivors[1..])?;
    trial.within(CALL_GAP_MAX, "the revoked members stop serving (promise 1)", |trial| {
        for &node in missing {
            let status = get(trial, node)?.0;
            ensure!(status == 503, "node {node} answers {status}");
        }
        Ok(())
    })?;
    trial.kill(missing);
    ensure!(exchange(trial.spec(via).endpoint.http, "DELETE", &key, b"")?.0 < 300, "the key is not deleted");
    Ok(())
}

/// Two of a range's three members serve it behind a cut, while the rest recover it. A gateway that has heard of that
/// then restarts on their side of the cut, where only its own disk can tell them.
pub fn told_by_a_gateway(trial: &mut Trial) -> Result<()> {
    trial.begin(8)?;
    trial.await_best_places()?;
    trial.await_in_step()?;
    let owner = trial.ring_order_from_longest()?[0];
    let (start, end) = trial.range_of(owner)?;
    let key = (0..).map(|n| format!("stale-{n}")).find(|key| is_within(&id_of_key(key), &start, &end));
    let key = key.expect("the search has no end");
    let mut missing = vec![owner];
    for node in trial.all_but(&[owner]) {
        let holds_it = trial.status(node)?.ranges.iter().any(|range| range.end == end);
        missing.extend((holds_it && missing.len() < 2).then_some(node));
    }
    let survivors = trial.all_but(&missing);
    let ids = [trial.status(missing[0])?.id, trial.status(missing[1])?.id];
    let (via, authority) = (survivors[0], trial.spec(0).data.display().to_string());
    let call = |trial: &mut Trial, node, method, body: &[u8]| {
        exchange(trial.spec(node).endpoint.http, method, &key, body)
    };

    trial.expect(Service::Honest);
    trial.isolate(&missing)?;
    missing.iter().for_each(|&node| trial.ring.targets().remove(trial.ring.nodes[node].spec.endpoint));
    trial.start_traffic();
    trial.within(HEALING, "`check` names the range with no quorum", |trial| {
        ensure_named_as_lost(trial, via, &ids)
    })?;
    trial.fault("recover");
    let output = trial.command(via, &["recover", "--data", &authority, "--yes", "--gone=all"])?;
    ensure!(output.status.success(), "`recover` ended with {output:?}");
    ensure!(call(trial, via, "PUT", b"new")?.0 < 300, "the recovered range took no write");
    ensure!(call(trial, owner, "GET", b"")?.0 == 404, "the old members don't serve behind the cut");

    let gateway = trial.ring.create_gateway()?;
    trial.ring.private_gateway = Some(gateway);
    trial.spec(gateway).join = vec![trial.spec(via).peer];
    trial.cut(&[gateway], &missing)?;
    trial.start(gateway)?;
    trial.within(HEALING, "the gateway reads the recovered range", |trial| {
        ensure!(call(trial, gateway, "GET", b"")? == (200, "new".into()), "it has another answer");
        Ok(())
    })?;
    trial.run_for(2);
    trial.kill(&[gateway]);
    // The new cut is made first, so that the old members hear nobody else meanwhile.
    let exiles = [&missing[..], &[gateway]].concat();
    trial.cut(&exiles, &survivors)?;
    trial.ring.emulate(|it| _ = it.blocked.drain(..it.blocked.len() - 2))?;
    trial.spec(gateway).join = vec![trial.spec(owner).peer];
    trial.start(gateway)?;
    trial.within(HEALING, "the gateway joins the old members", |trial| {
        ensure!(trial.status(gateway)?.ready, "it is not ready");
        Ok(())
    })?;
    for node in [gateway, missing[0], missing[1]] {
        let (got, put) = (call(trial, node, "GET", b"")?.0, call(trial, node, "PUT", b"lost")?.0);
        ensure!(
            got == 503 && put >= 503,
            "node {node} answers a get with {got}, and a put with {put} (promise 1)"
        );
    }

    trial.kill(&[gateway]);
    trial.ring.private_gateway = None;
    trial.mend_cuts()?;
    trial.await_healed()?;
    ensure!(call(trial, owner, "DELETE", b"")?.0 < 300, "the key is not deleted");
    Ok(())
}
