//! Faults of a website's gateway itself.

use anyhow::{Context, Result};

use crate::trial::Trial;

/// Longer than a deadline.
const OUTAGE_SECONDS: u64 = 13;

pub fn stops(trial: &mut Trial) -> Result<()> {
    trial.begin(9)?;
    let gateway = trial.ring.private_gateway.context("the scenario has no website")?;
    for _ in 0..trial.scaled(1, 3) {
        trial.expect_available_except_through(&[gateway]);
        trial.pause(gateway);
        trial.run_for(OUTAGE_SECONDS);
        trial.resume(gateway);
        trial.await_website()?;

        trial.expect_available_except_through(&[gateway]);
        trial.isolate(&[gateway])?;
        trial.run_for(OUTAGE_SECONDS);
        trial.mend_cuts()?;
        trial.await_website()?;

        trial.expect_available_except_through(&[gateway]);
        trial.restart_website()?;
        trial.await_website()?;
    }
    Ok(())
}
