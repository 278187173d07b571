//! Clients that send each write again, with its idempotency key, until it has an answer.

use anyhow::{Result, ensure};
use ringkeep_load::{LoadOptions, Workload};

use crate::audit::RETRYING;
use crate::trial::Trial;

/// Each is written far more often than its trail has room for.
const KEYS: u64 = 12;
/// Longer than a client waits for one reply.
const OUTAGE_SECONDS: u64 = 6;

/// With their trails, the writes of a long range fill an internet's usual uplink.
pub fn on_wide_lines(trial: &mut Trial) -> Result<()> {
    trial.ring.emulate(|emulation| emulation.wan.iter_mut().for_each(|wan| wan.set_uplink(100.0)))?;
    through_faults(trial)
}

pub fn through_faults(trial: &mut Trial) -> Result<()> {
    trial.begin(5)?;
    let workload = Workload { ranking: Some((0..KEYS).collect()), new_share: 0.0, ..Workload::conditional() };
    trial.add_load(LoadOptions { retries: true, generator: RETRYING, ..trial.load_options(workload, 300.0) });
    trial.run_for(3);
    for _ in 0..trial.scaled(1, 4) {
        let owner = trial.ring_order_from_longest()?[0];
        trial.kill(&[owner]);
        trial.run_for(OUTAGE_SECONDS);
        trial.start(owner)?;
        trial.await_healed()?;
        trial.pause(owner);
        trial.run_for(OUTAGE_SECONDS);
        trial.resume(owner);
        trial.await_healed()?;
        trial.expect_available_except_through(&[owner]);
        trial.isolate(&[owner])?;
        trial.run_for(OUTAGE_SECONDS);
        trial.mend_cuts()?;
        trial.await_healed()?;
        trial.join()?;
        trial.await_healed()?;
        trial.leave(&[owner])?;
        trial.await_healed()?;
    }
    trial.stop_traffic();
    let writes =
        trial.history.records.iter().filter(|record| record.generator == RETRYING && !record.is_get());
    let retried = writes.filter(|record| record.took > 2_000_000).count();
    trial.note(format!("{retried} writes outlasted their first try"));
    ensure!(retried > 0, "no write was sent again");
    Ok(())
}
