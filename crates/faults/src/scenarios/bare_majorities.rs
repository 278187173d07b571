//! Ranges that are left with no member to spare.

use std::fs;

use anyhow::Result;

use super::power::ask;
use super::recovery::recover_intact;
use crate::audit::Service;
use crate::trial::Trial;

fn wipe(trial: &mut Trial, node: usize) -> Result<()> {
    trial.kill(&[node]);
    Ok(fs::remove_dir_all(trial.spec(node).data.join("store"))?)
}

/// Of the two that acknowledged some writes, one comes back empty and the other on an older disk.
pub fn old_beside_blank(trial: &mut Trial) -> Result<()> {
    trial.begin(3)?;
    let (blank, old, laggard, keys) = (0, 1, 2, trial.new_keys("", "", 60));
    trial.put_all(&[blank], &keys[20..])?;
    trial.stop_traffic();
    trial.expect(Service::Honest);
    trial.isolate(&[laggard])?;
    let before = trial.snapshot(old)?;
    trial.put_all(&[blank], &keys[..40])?;
    trial.delete_all(&[blank], &keys[40..])?;
    let after = trial.snapshot(old)?;
    trial.restore(old, &before)?;
    wipe(trial, blank)?;
    trial.mend_cuts()?;
    [blank, old].into_iter().try_for_each(|node| trial.start(node))?;
    trial.run_for(6);
    ask(trial, &[old, laggard], &keys)?;
    // The operator finds the right disk.
    trial.restore(old, &after)?;
    trial.start(old)?;
    recover_intact(trial, &[blank])?;
    trial.await_healed()?;
    trial.get_all(&[laggard], &keys)
}

/// The ring's first three nodes meet again, apart from the rest: one that was off, one from a backup of that time,
/// and one that has since lost its disk, and with it the fences that showed their rosters to have ended.
pub fn ended_roster(trial: &mut Trial) -> Result<()> {
    trial.begin(3)?;
    let (wiped, old, away, keys) = (0, 1, 2, trial.new_keys("", "", 60));
    trial.put_all(&[wiped], &keys)?;
    trial.await_in_step()?;
    trial.kill(&[away]);
    let backup = trial.snapshot(old)?;
    (0..7).try_for_each(|_| trial.join().map(drop))?;
    trial.await_healed()?;
    trial.delete_all(&trial.members(), &keys)?;
    trial.restore(old, &backup)?;
    trial.await_healed()?;
    wipe(trial, wiped)?;
    trial.start(wiped)?;
    trial.await_healed()?;
    trial.expect(Service::Honest);
    trial.isolate(&[wiped, old, away])?;
    [old, away].into_iter().try_for_each(|node| trial.start(node))?;
    trial.run_for(4);
    ask(trial, &[away], &keys)?;
    trial.mend_cuts()
}

/// With three hosts, nobody can take the dead node's seat.
pub fn reboots_beside_the_dead(trial: &mut Trial) -> Result<()> {
    trial.begin(3)?;
    trial.kill(&[2]);
    trial.run_for(30);
    trial.stop_traffic();
    trial.expect(Service::Honest);
    for nodes in [&[1][..], &[0], &[0, 1]] {
        let keys = trial.new_keys("", "", 60);
        trial.put_all(&[0, 1], &keys)?;
        trial.kill(nodes);
        nodes.iter().try_for_each(|&node| trial.start(node))?;
        trial.get_all(&[0, 1], &keys)?;
    }
    trial.start(2)
}
