//! A ring that 0.3.0 runs with one or two copies comes to keep three, while it serves.

use anyhow::Result;

use super::upgrade::order;
use crate::audit::Service;
use crate::trial::Trial;

const NODES: usize = 6;

pub fn node_by_node(trial: &mut Trial) -> Result<()> {
    migrate(trial, 1)
}

pub fn all_at_once(trial: &mut Trial) -> Result<()> {
    migrate(trial, NODES)
}

fn migrate(trial: &mut Trial, at_once: usize) -> Result<()> {
    trial.begin(NODES)?;
    let members = trial.members();
    // Nothing touches these again, so only the old release ever wrote them.
    let keys = trial.new_keys("", "", trial.scaled(2000, 50_000));
    trial.put_all(&members, &keys)?;
    trial.delete_all(&members, &keys[..200])?;
    // So few copies serve only while every one is up.
    trial.expect(Service::Honest);
    let key = trial.spec(0).data.display().to_string();
    // The command is of this release.
    trial.ring.options.binary = trial.binary.clone();
    for group in members.chunks(at_once) {
        order(trial, group[0], &["raise-replicas", "3", "--data", &key], Some("upgrade every node"))?;
        group.iter().for_each(|&node| trial.spec(node).binary = trial.binary.clone());
        // The second crash falls among the copies and changes of members that the first start began.
        for _ in 0..2 {
            trial.kill(group);
            group.iter().try_for_each(|&node| trial.start(node))?;
            std::thread::sleep(std::time::Duration::from_millis(rand::random_range(0..2500)));
        }
        trial.get_all(&members, &keys)?;
    }
    trial.ring.options.replicas = 3;
    trial.await_healed()?;
    trial.run_for(2);
    trial.kill(&members[..1]);
    Ok(())
}
