//! Nodes that join, leave, stop and die.

use std::time::Duration;

use anyhow::{Result, ensure};

use crate::audit::Service;
use crate::trial::{HEALING, Trial};

/// 500 joins a minute.
const JOIN_GAP: Duration = Duration::from_millis(120);

pub fn join_storm(trial: &mut Trial) -> Result<()> {
    trial.begin(8)?;
    let seed = trial.spec(0).peer;
    let mut newcomer = 0;
    for _ in 0..trial.scaled(20, 120) {
        newcomer = trial.create()?;
        trial.spec(newcomer).join = vec![seed];
        trial.start(newcomer)?;
        std::thread::sleep(JOIN_GAP);
    }
    trial.ring.wait_ready(HEALING)?;
    trial.kill(&[0]);
    trial.await_healed()?;
    // Its command line names only the dead seed.
    trial.kill(&[newcomer]);
    trial.start_and_question(newcomer, &trial.sample_keys())
}

/// With 12 of 17 nodes on one host, at least three neighbours in a row are on it.
pub fn host_destroyed(trial: &mut Trial) -> Result<()> {
    trial.begin(5)?;
    for _ in 0..12 {
        trial.ring.add("large")?;
    }
    trial.await_healed()?;
    trial.run_for(2);
    trial.kill(&trial.ring.on_host("large"));
    Ok(())
}

pub fn replace_all(trial: &mut Trial) -> Result<()> {
    trial.begin(8)?;
    for original in trial.members() {
        trial.join()?;
        if original % 2 == 0 {
            trial.ring.wait_ready(HEALING)?;
            trial.kill(&[original]);
        } else {
            trial.leave(&[original])?;
        }
        trial.await_healed()?;
    }
    Ok(())
}

pub fn leave_together(trial: &mut Trial) -> Result<()> {
    trial.begin(12)?;
    for _ in 0..2 {
        let order = trial.ring_order_from_longest()?;
        trial.leave(&order[..4])?;
    }
    Ok(())
}

/// An operator's script: on to the next node as soon as the last is ready.
pub fn rolling_restart(trial: &mut Trial) -> Result<()> {
    trial.begin(9)?;
    for _ in 0..trial.scaled(1, 3) {
        for node in trial.ring_order()? {
            trial.stop(node)?;
            trial.start_and_question(node, &trial.sample_keys())?;
        }
    }
    Ok(())
}

pub fn kill_all(trial: &mut Trial) -> Result<()> {
    trial.begin(8)?;
    let nodes = trial.members();
    for _ in 0..trial.scaled(1, 4) {
        trial.expect(Service::Honest);
        trial.kill(&nodes);
        nodes[1..].iter().try_for_each(|&node| trial.start(node))?;
        trial.start_and_question(nodes[0], &trial.sample_keys())?;
        trial.await_healed()?;
        trial.run_for(2);
    }
    Ok(())
}

/// A few keys are written while the node is away.
pub fn reboot(trial: &mut Trial) -> Result<()> {
    trial.begin(10)?;
    trial.await_best_places()?;
    trial.stop_traffic();
    trial.await_in_step()?;
    let node = trial.ring_order_from_longest()?[0];
    let held: u64 = trial.status(node)?.ranges.iter().map(|range| range.bytes).sum();
    trial.stop(node)?;
    let before = trial.counters()?.copied_bytes_received;
    trial.run_for(trial.scaled(20, 120));
    trial.put_all(&trial.members(), &[0, 1, 2])?;
    trial.start(node)?;
    trial.await_healed()?;
    trial.await_in_step()?;
    let copied = trial.counters()?.copied_bytes_received - before;
    trial.note(format!("{copied} bytes were copied, and the node holds {held}"));
    ensure!(100 * copied <= held, "{copied} bytes were copied for a node that held {held}");
    Ok(())
}
