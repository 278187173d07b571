//! Rings in which most members are behind NAT, and are called through relays.

use anyhow::{Context, Result, ensure};

use crate::audit::Service;
use crate::trial::{HEALING, Trial};

const NODES: usize = 15;

fn hidden(trial: &Trial) -> Vec<usize> {
    trial.members().into_iter().filter(|&node| trial.ring.nodes[node].is_hidden).collect()
}

fn relays_of(trial: &mut Trial, node: usize) -> Result<Vec<usize>> {
    let addrs = trial.status(node)?.relays.with_context(|| format!("node {node} is not hidden"))?;
    let relay = |addr| trial.members().into_iter().find(|&relay| trial.ring.nodes[relay].spec.peer == addr);
    addrs.into_iter().map(|addr| relay(addr).with_context(|| format!("node {node} names {addr}"))).collect()
}

fn await_relays(trial: &mut Trial) -> Result<()> {
    trial.within(HEALING, "every hidden node has three live relays", |trial| {
        hidden(trial).into_iter().try_for_each(|node| {
            let relays = relays_of(trial, node)?;
            ensure!(relays.len() == 3, "node {node} has {relays:?}");
            Ok(())
        })
    })?;
    trial.await_healed()
}

/// No request may fail, not even with an unknown outcome.
pub fn die(trial: &mut Trial) -> Result<()> {
    trial.ring.options.hidden_share = 0.6;
    trial.begin(NODES)?;
    ensure!(2 * hidden(trial).len() > NODES, "too few nodes are hidden");
    for round in 0..trial.scaled(1, 3) {
        await_relays(trial)?;
        let tenant = hidden(trial)[round];
        let relay = relays_of(trial, tenant)?[0];
        trial.kill(&[relay]);
        trial.expect(Service::Flawless);
        await_relays(trial)?;
        trial.kill(&[tenant]);
        trial.run_for(3);
        for node in [relay, tenant] {
            trial.start_and_question(node, &trial.sample_keys())?;
        }
    }
    await_relays(trial)?;
    let relay = relays_of(trial, hidden(trial)[0])?[0];
    trial.leave(&[relay])?;
    await_relays(trial)
}

/// Each hidden node must find an open one before anybody can call it.
pub fn all_restart(trial: &mut Trial) -> Result<()> {
    trial.ring.options.hidden_share = 0.6;
    trial.begin(NODES)?;
    await_relays(trial)?;
    let nodes = trial.members();
    trial.expect(Service::Honest);
    trial.kill(&nodes);
    nodes.iter().rev().try_for_each(|&node| trial.start(node))?;
    await_relays(trial)
}
