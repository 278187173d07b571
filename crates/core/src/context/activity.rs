//! Counts of the last five to ten minutes' requests, for [`Vitals`].
//!
//! Writers are counted by the orderers that they write to, so a vandal's own node has no say in it.

use std::cmp::Reverse;
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::pace::RealTime;
use crate::types::{Contact, HostCondition, NodeKey, RequestCounts, Vitals, Writer, secs};

const PERIOD: Duration = secs(300);
const WRITERS_KEPT: usize = 64;
const WRITERS_TOLD: usize = 4;

#[derive(Default)]
struct Period {
    began: RealTime,
    requests: RequestCounts,
    writers: FxHashMap<NodeKey, Writer>,
}

#[derive(Default)]
pub(crate) struct Activity {
    host: HostCondition,
    previous: Period,
    current: Period,
}

impl Activity {
    pub fn new(began: RealTime) -> Activity {
        let period = || Period { began, ..Period::default() };
        Activity { previous: period(), current: period(), ..Activity::default() }
    }

    pub fn tidy(&mut self, now: RealTime) {
        if now - self.current.began >= PERIOD {
            self.previous = std::mem::replace(&mut self.current, Period { began: now, ..Period::default() });
        }
    }

    pub fn note_host(&mut self, host: HostCondition) {
        self.current.requests = self.current.requests.plus(host.new_requests);
        self.host = HostCondition { new_requests: RequestCounts::default(), ..host };
    }

    /// Misra and Gries's count of frequent items: with no room for a newcomer, everyone loses one. So a count
    /// is never too high, and is too low by at most one part in [`WRITERS_KEPT`] of all writes.
    pub fn note_write(&mut self, entry: Contact, is_delete: bool) {
        let writers = &mut self.current.writers;
        if writers.len() >= WRITERS_KEPT && !writers.contains_key(&entry.key) {
            return writers.retain(|_, writer| {
                *(if writer.puts > 0 { &mut writer.puts } else { &mut writer.deletes }) -= 1;
                writer.puts + writer.deletes > 0
            });
        }
        let writer =
            writers.entry(entry.key).or_insert(Writer { entry, puts: 0, deletes: 0, invitation: None });
        *(if is_delete { &mut writer.deletes } else { &mut writer.puts }) += 1;
    }

    pub fn vitals(&self, now: RealTime) -> Vitals {
        let mut writers = self.previous.writers.clone();
        for (key, recent) in &self.current.writers {
            let writer = writers.entry(*key).or_insert(Writer { puts: 0, deletes: 0, ..*recent });
            (writer.puts, writer.deletes) = (writer.puts + recent.puts, writer.deletes + recent.deletes);
        }
        let mut writers: Vec<Writer> = writers.into_values().collect();
        writers.sort_by_key(|writer| Reverse(writer.deletes));
        let deleters = writers.iter().take(WRITERS_TOLD).filter(|writer| writer.deletes > 0).count();
        writers[deleters..].sort_by_key(|writer| Reverse(writer.puts));
        writers.truncate(deleters + WRITERS_TOLD);
        Vitals {
            host: self.host.clone(),
            seconds: (now - self.previous.began).as_secs() as u32,
            requests: self.previous.requests.plus(self.current.requests),
            writers,
            guests: Vec::new(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::test_peer;

    #[test]
    fn a_steady_deleter_stands_out_from_a_crowd_and_is_forgotten_later() {
        let (mut activity, start) = (Activity::default(), RealTime::default());
        let vandal = test_peer(255, "").contact;
        for write in 0..2000u32 {
            activity.note_write(test_peer((write % 250) as u8, "").contact, write % 50 == 0);
            if write % 20 == 0 {
                activity.note_write(vandal, true);
            }
        }
        activity.tidy(start + PERIOD);
        let first = activity.vitals(start + PERIOD).writers[0];
        assert!(first.entry == vandal && (65..=100).contains(&first.deletes), "{first:?}");
        activity.tidy(start + 2 * PERIOD);
        assert!(activity.vitals(start + 2 * PERIOD).writers.is_empty());
    }
}
