//! The states that an entry node has lately been told, for its own clients and for those whose hub it is.

use std::time::Duration;

use crate::context::Context;
use crate::rules::ages::Since;
use crate::rules::past::Held;
use crate::types::{Id, Recent, Record, Time, secs};

/// Of one generation, over all of a gateway's lanes.
const GATEWAY_BUDGET: usize = 96 << 20;
/// What a key costs in the table, beyond what its record does.
const ENTRY_COST: usize = 100;
/// A longer record would push too many others out.
const RECORD_PARTS: usize = 8;
/// What nobody has read for twice as long is dropped, so a deleted value leaves an idle node too.
const GENERATION_LIFE: Duration = secs(600);

#[derive(Default)]
pub(super) struct Cache {
    states: Recent<Id, (Since, Held)>,
    /// The [`Context::cache_era`] of them all.
    era: u32,
    age_at: Time,
}

fn cost((_, held): &(Since, Held)) -> usize {
    ENTRY_COST + held.cost()
}

fn budget(cx: &Context) -> usize {
    match cx.config.gateway {
        true => GATEWAY_BUDGET / cx.config.tuning.lanes.max(1),
        false => cx.demand.scale(cx.config.tuning.entry_cache_budget),
    }
}

impl Cache {
    /// However old it is.
    pub fn get(&mut self, cx: &Context, id: Id) -> Option<(Since, Option<Record>)> {
        self.follow_era(cx);
        let (since, held) = self.states.keep(id, budget(cx), cost)?;
        Some((*since, held.get(id)?))
    }

    /// For a state that was asked for in that era.
    pub fn put(&mut self, cx: &mut Context, era: u32, id: Id, since: Since, record: Option<&Record>) {
        self.follow_era(cx);
        let Some(now) = cx.both_clocks().filter(|_| era == self.era) else { return };
        let is_younger =
            |(known, _): &(Since, Held)| known.elapsed(now).is_some_and(|it| Some(it) < since.elapsed(now));
        if self.states.peek(&id).is_some_and(is_younger) {
            return;
        }
        self.states.remove(&id, cost);
        if record.is_none_or(|it| it.len() < budget(cx) / RECORD_PARTS) {
            self.states.touch(id, budget(cx), || (since, Held::new(id, record.cloned())), cost);
        }
    }

    pub fn forget(&mut self, id: Id) {
        self.states.remove(&id, cost);
    }

    fn follow_era(&mut self, cx: &Context) {
        if std::mem::replace(&mut self.era, cx.cache_era) != cx.cache_era {
            self.states = Recent::default();
        }
    }

    pub fn tidy(&mut self, cx: &Context) {
        self.follow_era(cx);
        if cx.now >= self.age_at {
            self.age_at = cx.now + GENERATION_LIFE;
            self.states.age();
        }
    }

    pub fn records_mut(&mut self) -> impl Iterator<Item = &mut Record> {
        self.states.values_mut().flat_map(|(_, held)| &mut held.record)
    }
}
