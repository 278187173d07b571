//! Network cuts between peers. Clients still reach every node.

use std::collections::HashSet;
use std::time::Duration;

use anyhow::{Result, ensure};
use ringkeep_load::Action;

use crate::audit::Service;
use crate::survey::id_of_key;
use crate::trial::{HEALING, Trial};

/// Longer than a request's deadline.
const CUT_SECONDS: u64 = 14;
const OWN_NETWORK: &str = "this machine's network";

fn question(trial: &mut Trial, node: usize) -> Result<()> {
    let pending = trial.force(node, &trial.sample_keys(), || Action::Get)?;
    trial.collect(pending);
    Ok(())
}

/// A key must stay available through the side that has a majority of its replicas.
fn expect_majorities(trial: &mut Trial, side: &[usize]) -> Result<()> {
    let (survey, dataset) = (trial.survey_at_rest()?, trial.history.dataset);
    let ids: HashSet<_> = trial.survey_of(side)?.nodes.into_iter().map(|node| node.id).collect();
    let ports: Vec<_> = side.iter().map(|&node| trial.port(node)).collect();
    trial.expect(Service::AvailableTo(Box::new(move |record| {
        let holders = survey.holders(&id_of_key(&dataset.name(record.key)));
        let is_on_side = 2 * holders.iter().filter(|node| ids.contains(&node.id)).count() > holders.len();
        is_on_side == ports.contains(&record.entry)
    })));
    Ok(())
}

pub fn one_node(trial: &mut Trial) -> Result<()> {
    trial.begin(6)?;
    let node = trial.ring_order_from_longest()?[0];
    trial.expect_available_except_through(&[node]);
    trial.isolate(&[node])?;
    trial.await_healed_among(&trial.all_but(&[node]), Duration::ZERO)?;
    question(trial, node)?;
    trial.mend_cuts()?;
    question(trial, node)
}

pub fn half(trial: &mut Trial) -> Result<()> {
    trial.begin(12)?;
    let order = trial.ring_order()?;
    let (arc, comb) = (order[..6].to_vec(), order.iter().copied().step_by(2).collect());
    for side in [comb, arc].iter().take(trial.scaled(1, 2)) {
        expect_majorities(trial, side)?;
        trial.isolate(side)?;
        trial.run_for(trial.scaled(CUT_SECONDS, 3 * CUT_SECONDS));
        trial.mend_cuts()?;
        trial.await_healed()?;
    }
    Ok(())
}

/// Most of one range's members are cut off, each alone. Other ranges go on.
pub fn shown_everywhere(trial: &mut Trial) -> Result<()> {
    trial.begin(9)?;
    trial.await_in_step()?;
    let order = trial.ring_order_from_longest()?;
    let (lost, rest) = order.split_at(2);
    trial.cut(&lost[..1], &order[1..])?;
    trial.cut(&lost[1..], rest)?;
    let all_say = |trial: &mut Trial, nodes: &[usize], words: &str| {
        nodes.iter().try_for_each(|&node| {
            let said = String::from_utf8(trial.command(node, &["status"])?.stdout)?;
            let blames_itself = said.contains(OWN_NETWORK) && words != OWN_NETWORK;
            ensure!(said.contains(words) && !blames_itself, "node {node} said: {said}");
            Ok(())
        })
    };
    trial.run_for(CUT_SECONDS);
    for _ in 0..2 {
        all_say(trial, rest, "no quorum")?;
        all_say(trial, lost, OWN_NETWORK)?;
    }
    trial.mend_cuts()?;
    trial
        .within(HEALING, "no node needs attention", |trial| all_say(trial, &order, "Nothing needs attention"))
}

pub fn one_way(trial: &mut Trial) -> Result<()> {
    trial.begin(8)?;
    let order = trial.ring_order_from_longest()?;
    let (node, others) = order.split_at(1);
    for (from, to) in [(others, node), (node, others)] {
        trial.expect_available_except_through(node);
        trial.cut_one_way(from, to)?;
        trial.run_for(4);
        question(trial, node[0])?;
        trial.mend_cuts()?;
        trial.await_healed()?;
    }
    if !trial.short {
        expect_majorities(trial, &order[..4])?;
        trial.cut_one_way(&order[..4], &order[4..])?;
        trial.run_for(CUT_SECONDS);
        trial.mend_cuts()?;
    }
    Ok(())
}

pub fn neighbours(trial: &mut Trial) -> Result<()> {
    trial.begin(8)?;
    trial.await_best_places()?;
    let order = trial.ring_order_from_longest()?;
    trial.cut(&order[..1], &order[1..2])?;
    trial.run_for(10);
    trial.expect(Service::Flawless);
    let before = trial.counters()?;
    trial.run_for(trial.scaled(15, 60));
    let after = trial.counters()?;
    let (changes, claims) = (after.roster_changes - before.roster_changes, after.claims - before.claims);
    ensure!(
        changes + claims == 0,
        "the ring flaps: {changes} roster changes and {claims} claims in a steady cut"
    );
    trial.mend_cuts()
}

pub fn outlasting_the_seeds(trial: &mut Trial) -> Result<()> {
    trial.begin(11)?;
    let (side, seed) = ([1, 2, 3, 4, 5], trial.spec(0).peer);
    trial.expect(Service::Honest);
    trial.isolate(&side)?;
    trial.run_for(30);
    trial.kill(&[0]);
    trial.run_for(120);
    // What the nodes know of the other side must be on their disks.
    for node in trial.members() {
        trial.stop(node)?;
        trial.spec(node).join = vec![seed];
        trial.start(node)?;
        trial.run_for(2);
    }
    trial.run_for(60);
    trial.mend_cuts()
}
