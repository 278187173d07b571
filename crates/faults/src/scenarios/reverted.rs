//! A virtual machine that is put back to a snapshot, memory and all.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use ringkeep_load::Action;

use crate::audit::Service;
use crate::memory::Snapshot;
use crate::trial::Trial;

/// A snapshot can't be had of a node that is at work, nor restored once it has opened another file.
const TRIES: usize = 5;

/// The reverted node never restarts, and has forgotten writes that it acknowledged. The only peer that
/// knows of them is cut off, so only its own clock can give it away.
pub fn with_its_memory(trial: &mut Trial) -> Result<()> {
    let [witness, reverted, absent] = [0, 1, 2];
    trial.begin(3)?;
    trial.stop_traffic();
    let keys = trial.new_keys("", "", 60);
    for _ in 0..TRIES {
        trial.put_all(&[witness], &keys[20..])?;
        // Its store comes to rest, and it stops counting as newly started.
        trial.run_for(25);
        trial.expect(Service::Honest);
        trial.isolate(&[absent])?;
        let pid = trial.ring.nodes[reverted].process.as_ref().context("the node is not running")?.pid();
        halt(trial, reverted);
        let snapshot = Snapshot::take(pid, &trial.spec(reverted).data);
        trial.resume(reverted);
        trial.run_for(3);
        trial.put_all(&[witness], &keys[..40])?;
        trial.delete_all(&[witness], &keys[40..])?;
        halt(trial, reverted);
        // In one step, so that the witness and the absent node never meet.
        trial.ring.options.emulation.iter_mut().for_each(|emulation| emulation.blocked.clear());
        trial.isolate(&[witness])?;
        let is_restored = match snapshot {
            Ok(snapshot) => snapshot.restore()?,
            Err(error) => {
                trial.note(format!("no snapshot: {error:#}"));
                false
            }
        };
        trial.note(format!("restored: {is_restored}"));
        trial.resume(reverted);
        for _ in 0..2 {
            trial.run_for(5);
            let pending = trial.force(absent, &keys, || Action::Get)?;
            trial.collect(pending);
        }
        trial.mend_cuts()?;
        trial.await_healed()?;
        if is_restored {
            return Ok(());
        }
    }
    bail!("in {TRIES} tries, no snapshot could be taken and restored")
}

fn halt(trial: &mut Trial, node: usize) {
    trial.pause(node);
    // Its threads take a moment to stop.
    std::thread::sleep(Duration::from_millis(100));
}
