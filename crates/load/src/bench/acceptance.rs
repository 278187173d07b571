//! The main job from end to end: nothing is wrong or lost through churn, or through a kill of every node.

use std::time::Duration;

use anyhow::Result;
use clap::Args;
use serde_json::{Value, json};

use super::trial::{SETTLE_LIMIT, Setup, Shape, Trial};
use crate::summary::Figures;
use crate::{Load, LoadOptions, Protocol, clock};

const EVENT_EVERY: Duration = Duration::from_secs(5);

/// Half of the load is sent over each protocol.
#[derive(Args)]
pub struct Acceptance {
    #[command(flatten)]
    setup: Setup,
}

impl Acceptance {
    pub fn run(self) -> Result<Value> {
        let shape = Shape {
            nodes: 64,
            hosts: Some(16),
            keys: 1_000_000,
            rate: Some(2000.0),
            seconds: 300,
            ..Shape::default()
        };
        self.setup.run(shape, |trial| Ok(json!({ "churn": churn(trial)?, "kill_all": kill_all(trial)? })))
    }
}

fn start_loads(trial: &Trial) -> [Load; 2] {
    [(Protocol::Http, 0), (Protocol::Resp, 1)].map(|(protocol, generator)| {
        trial.start(LoadOptions {
            protocol,
            generator,
            rate: trial.options.rate / 2.0,
            ..trial.options.clone()
        })
    })
}

fn stop_loads(trial: &mut Trial, loads: [Load; 2]) -> Figures {
    loads.iter().for_each(Load::cease);
    Figures::of(&loads.map(|load| trial.stop(load).records).concat(), ..)
}

fn churn(trial: &mut Trial) -> Result<Value> {
    let loads = start_loads(trial);
    let mut leavers = Vec::new();
    let outcome = disturb(trial, &mut leavers);
    let waits = stop_loads(trial, loads);
    outcome?;
    let calm = trial.note(&format!("calm {}", json!({ "all": waits.all, "failures": waits.failures })));
    for node in leavers {
        trial.ring.wait_exit(node, SETTLE_LIMIT)?;
    }
    let whole_after_s = verify(trial, calm)?;
    Ok(json!({ "waits": waits, "whole_after_s": whole_after_s }))
}

fn disturb(trial: &mut Trial, leavers: &mut Vec<usize>) -> Result<()> {
    let events = (trial.seconds.as_secs() / EVENT_EVERY.as_secs()).max(1);
    for event in 0..events {
        trial.watch(EVENT_EVERY / 2, None)?;
        let node = trial.ring.any_member()?;
        let host = trial.ring.nodes[node].spec.host.clone();
        let what = match event % 4 {
            0 | 2 => format!("join node {}", trial.ring.add(&host)?),
            1 => {
                trial.ring.leave(node)?;
                leavers.push(node);
                format!("leave node {node}")
            }
            _ => {
                trial.ring.kill(node);
                format!("kill node {node}")
            }
        };
        trial.note(&what);
        trial.watch(EVENT_EVERY / 2, None)?;
        if event == events / 2 {
            let nodes = &trial.ring.nodes;
            let victims: Vec<usize> =
                (0..nodes.len()).filter(|&node| nodes[node].spec.host == host).collect();
            trial.note(&format!("kill {host}"));
            trial.ring.kill_all(&victims);
            leavers.retain(|node| !victims.contains(node));
        }
    }
    Ok(())
}

/// The kill comes in the middle of load, so that writes are cut off at every stage.
fn kill_all(trial: &mut Trial) -> Result<Value> {
    let (loads, members) = (start_loads(trial), trial.ring.members());
    std::thread::sleep(EVENT_EVERY);
    trial.note("kill every node");
    trial.ring.kill_all(&members);
    stop_loads(trial, loads);
    let restarted = trial.note("restart");
    members.iter().try_for_each(|&node| trial.ring.restart(node))?;
    trial.ring.wait_ready(SETTLE_LIMIT)?;
    let ready_after_s = clock::seconds(trial.note("ready") - restarted);
    Ok(json!({ "ready_after_s": ready_after_s, "whole_after_s": verify(trial, restarted)? }))
}

/// Returns how many seconds after `since` the ring was whole.
fn verify(trial: &mut Trial, since: clock::Micros) -> Result<f64> {
    trial.ring.wait_whole(SETTLE_LIMIT)?;
    let whole = trial.note("whole");
    trial.read_back(trial.history.keys_held())?;
    Ok(clock::seconds(whole - since))
}
