//! Gets that allow an age, beside plain gets and writes of the same keys. The history's check holds each to its age.

use std::collections::HashSet;

use anyhow::{Result, ensure};
use ringkeep_load::{Action, Protocol, Record};

use crate::audit::Service;
use crate::survey::id_of_key;
use crate::trial::Trial;

const LONG_AGE_SECONDS: u32 = 600;
/// Longer than the other gets' ages.
const FAULT_SECONDS: u64 = 13;

/// Runs another scenario's script.
pub fn during(trial: &mut Trial, script: fn(&mut Trial) -> Result<()>) -> Result<()> {
    trial.allows_ages = true;
    script(trial)?;
    trial.stop_traffic();
    // Only an answer over HTTP tells whether a copy gave it.
    let is_from_a_copy =
        |it: &&Record| it.is_aged() && it.generator < crate::audit::REDIS && it.failure().is_none();
    let count = trial.history.records.iter().filter(is_from_a_copy).count();
    ensure!(count >= 100, "only {count} answers came from copies");
    Ok(())
}

pub fn through_outages(trial: &mut Trial) -> Result<()> {
    during(trial, |trial| {
        trial.begin(12)?;
        let order = trial.ring_order_from_longest()?;
        trial.expect(Service::Honest);
        trial.pause(order[0]);
        trial.run_for(FAULT_SECONDS);
        trial.resume(order[0]);
        trial.await_healed()?;

        trial.add_aged_gets(Protocol::Http, trial.history.dataset.keys, LONG_AGE_SECONDS);
        let side = Vec::from_iter(order.into_iter().step_by(2));
        expect_any_copy_to_answer(trial, &side)?;
        trial.isolate(&side)?;
        trial.run_for(FAULT_SECONDS);
        trial.mend_cuts()?;
        trial.await_healed()
    })
}

/// A get that allows a long age must be served on either side, if its key has a member there.
fn expect_any_copy_to_answer(trial: &mut Trial, side: &[usize]) -> Result<()> {
    let (survey, dataset) = (trial.survey_at_rest()?, trial.history.dataset);
    // Every member has then had a vouch.
    trial.run_for(6);
    let ids: HashSet<_> = trial.survey_of(side)?.nodes.into_iter().map(|node| node.id).collect();
    let ports = Vec::from_iter(side.iter().map(|&node| trial.port(node)));
    let must_be_served = move |record: &Record| {
        let holders = survey.holders(&id_of_key(&dataset.name(record.key)));
        record.action == Action::AgedGet { millis: 1000 * LONG_AGE_SECONDS }
            && holders.iter().any(|node| ids.contains(&node.id) == ports.contains(&record.entry))
    };
    trial.expect(Service::AvailableTo(Box::new(must_be_served)));
    Ok(())
}
