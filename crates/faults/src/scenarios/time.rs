//! Nodes for which time jumps.

use std::time::Duration;

use anyhow::{Result, ensure};
use ringkeep_load::Action;

use crate::system::WallClock;
use crate::trial::Trial;
use crate::wire::Pending;

const PAST_THE_DEADLINE_SECONDS: u64 = 12;

pub fn owner_paused(trial: &mut Trial) -> Result<()> {
    trial.begin(6)?;
    let owner = trial.ring_order_from_longest()?[0];
    let (start, end) = trial.range_of(owner)?;
    let keys = trial.new_keys(&start, &end, 60);
    let others = trial.all_but(&[owner]);
    for _ in 0..trial.scaled(1, 3) {
        trial.put_all(&[owner], &keys)?;
        trial.get_all(&[owner], &keys)?;
        trial.pause(owner);
        // These wait in the paused owner's peer socket.
        let mut queued = trial.force(others[0], &keys[..20], || Action::Put(rand::random()))?;
        let replaced = trial.await_healed_among(&others, Duration::ZERO).and_then(|()| {
            trial.put_all(&others, &keys)?;
            trial.delete_all(&others, &keys[50..])
        });
        // Even after a failure, or the history would lack writes that were applied.
        trial.collect(std::mem::take(&mut queued));
        replaced?;
        // And these on its client port, where all that it remembers is stale.
        queued.extend(trial.force(owner, &keys[20..], || Action::Get)?);
        queued.extend(trial.force(owner, &keys[20..30], || Action::Put(rand::random()))?);
        trial.resume(owner);
        trial.collect(queued);
        trial.get_all(&others, &keys)?;
        trial.await_healed()?;
    }
    Ok(())
}

pub fn clocks(trial: &mut Trial) -> Result<()> {
    const OFFSETS: [&str; 4] = ["+5h", "-7h", "+10y", "-20y"];
    let mut clocks = Vec::new();
    for _ in 0..6 {
        let node = trial.create()?;
        let clock = WallClock::new(trial.path(&format!("node{node}.clock")))?;
        trial.spec(node).env.extend(clock.environment()?);
        trial.start(node)?;
        clocks.push((node, clock));
    }
    trial.begin(7)?;
    for round in 0..trial.scaled(2, OFFSETS.len()) {
        trial.note("move the clocks");
        for (node, clock) in &clocks {
            clock.set(OFFSETS[(node + round) % OFFSETS.len()])?;
        }
        trial.run_for(4);
        // A node that starts with a wrong clock, after a run with another.
        let (node, _) = clocks[round + 1];
        trial.kill(&[node]);
        trial.start_and_question(node, &trial.sample_keys())?;
        trial.await_healed()?;
    }
    // A newcomer whose clock is decades behind, through seeds whose clocks are wrong too.
    let (node, clock) = (trial.create()?, WallClock::new(trial.path("newcomer.clock"))?);
    clock.set("-20y")?;
    trial.spec(node).env.extend(clock.environment()?);
    trial.start(node)
}

/// Clients give up on a sleeping entry node, and write again elsewhere. It then wakes and reads its sockets.
pub fn late_writes(trial: &mut Trial) -> Result<()> {
    trial.begin(5)?;
    let (sleeper, others, keys) = (4, trial.all_but(&[4]), trial.new_keys("", "", 24));
    trial.put_all(&[sleeper], &keys)?;
    trial.pause(sleeper);
    let mut abandoned = trial.force(sleeper, &keys[..16], || Action::Put(rand::random()))?;
    abandoned.extend(trial.force(sleeper, &keys[16..], || Action::Delete)?);
    trial.run_for(PAST_THE_DEADLINE_SECONDS);
    trial.put_all(&others, &keys)?;
    trial.resume(sleeper);
    // They stay out of the history, so the reads at the end must find no trace of them.
    let applied =
        abandoned.into_iter().map(Pending::finish).filter(|record| record.failure().is_none()).count();
    ensure!(applied == 0, "{applied} writes began after their deadline (promise 4)");
    Ok(())
}
