//! Writes that are in flight when their key's orderer goes.

use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result};
use ringkeep_load::{LoadOptions, Protocol, Workload};

use crate::trial::Trial;

const BUSY_KEY_WRITES: f64 = 200.0;

/// No write may fail, or end unknown.
pub fn replaced(trial: &mut Trial) -> Result<()> {
    trial.begin(9)?;
    let owner = trial.ring_order_from_longest()?[0];
    let (start, end) = trial.range_of(owner)?;
    let keys = trial.new_keys(&start, &end, 21);
    trial.put_all(&[owner], &keys)?;
    trial.forbid_unknown_outcomes();
    let puts = Workload {
        write_share: 1.0,
        new_share: 0.0,
        delete_share: 0.0,
        swap_share: 0.0,
        ..Workload::conditional()
    };
    let busy = trial.load_options(Workload { ranking: Some(keys[..1].into()), ..puts }, BUSY_KEY_WRITES);
    trial.add_load(LoadOptions { protocol: Protocol::Http, generator: 50, ..busy });
    trial.add_traffic(Protocol::Http, keys[1..].to_vec(), 100.0);
    trial.run_for(2);
    for _ in 0..trial.scaled(1, 4) {
        for away in [Duration::ZERO, Duration::from_secs(3)] {
            trial.kill(&[owner]);
            sleep(away);
            trial.start(owner)?;
            // It takes its range back by a handover.
            trial.await_healed()?;
        }
        trial.pause(owner);
        trial.run_for(2);
        trial.resume(owner);
        trial.await_healed()?;
    }
    let order = trial.ring_order()?;
    let heir = order.iter().cycle().skip_while(|node| **node != owner).nth(1).context("a ring of one")?;
    trial.leave(&[owner])?;
    trial.await_healed()?;
    trial.stop(*heir)?;
    trial.start(*heir)?;
    trial.await_healed()
}
