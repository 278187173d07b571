//! Checks a history for linearizability, key by key.
//!
//! porcupine-rs searches a short history whole. Its search is exponential in the number of overlapping
//! operations, so a long one is first put in order by [`witness`], and porcupine replays that order. If no
//! order is found, porcupine is shown a [`culprits`] part of the history, which it must reject. A mistake
//! in finding the order can therefore only leave a key undecided. Gets that allowed an age come last, in [`ages`].

mod ages;
mod culprits;
mod model;
#[cfg(test)]
mod tests;
mod witness;

use std::fmt;
use std::time::Duration;

use porcupine_rs::CheckResult;
use rayon::prelude::*;

use crate::clock::{self, Micros};
use crate::dataset::{Dataset, Key};
use crate::history::{History, Outcome, Record};
use model::Op;

/// Histories up to this length are searched whole, without first looking for an order.
const SHORT: usize = 10;
/// A search's memory grows with the length of the history.
const SEARCH_LEN_MAX: usize = 4000;
const SEARCH_LIMIT: Duration = Duration::from_secs(10);
const FINDINGS_SHOWN: usize = 5;
const EVIDENCE_MAX: usize = 40;

/// A key whose records could not be shown to be linearizable.
#[derive(Clone, Debug)]
pub struct Finding {
    pub key: Key,
    pub name: String,
    /// The records that show it, oldest first.
    pub evidence: Vec<Record>,
}

/// Prints as a report with evidence.
#[derive(Clone, Debug, Default)]
pub struct Verdict {
    pub keys: usize,
    pub operations: usize,
    pub violations: Vec<Finding>,
    /// Neither an order nor a proof that there is none was found for these. That is no pass.
    pub undecided: Vec<Finding>,
}

impl Verdict {
    pub fn passed(&self) -> bool {
        self.violations.is_empty() && self.undecided.is_empty()
    }

    pub fn to_json(&self) -> serde_json::Value {
        serde_json::json!({
            "linearizable": self.passed(),
            "keys": self.keys,
            "operations": self.operations,
            "violations": self.violations.len(),
            "undecided": self.undecided.len(),
        })
    }

    fn merge(mut self, other: Verdict) -> Verdict {
        self.keys += other.keys;
        self.operations += other.operations;
        self.violations.extend(other.violations);
        self.undecided.extend(other.undecided);
        self
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Verdict { keys, operations, violations, undecided } = self;
        write!(f, "{operations} operations on {keys} keys: ")?;
        if self.passed() {
            return write!(f, "linearizable");
        }
        write!(f, "{} keys not linearizable, {} undecided", violations.len(), undecided.len())?;
        for (label, findings) in [("not linearizable", violations), ("undecided", undecided)] {
            for Finding { name, evidence, .. } in findings.iter().take(FINDINGS_SHOWN) {
                write!(f, "\nkey {name} is {label} (write 0 is the preload):")?;
                for record in evidence.iter().take(EVIDENCE_MAX) {
                    let Record { action, outcome, generator, entry, .. } = record;
                    let (sent, done) = (clock::seconds(record.sent), clock::seconds(record.done()));
                    write!(f, "\n  {sent:.6} to {done:.6}  {action:x?} -> {outcome:x?}")?;
                    write!(f, "  (generator {generator}, port {entry})")?;
                }
            }
        }
        Ok(())
    }
}

/// `skew` is the most that any two generators' clocks differ. Each operation is widened by half of it at
/// both ends, so skew up to that never causes a false alarm, and misordering within it goes unseen.
pub fn check(history: &History, skew: Duration) -> Verdict {
    let margin = clock::micros(skew).div_ceil(2);
    let mut records: Vec<&Record> = history.records.iter().collect();
    records.par_sort_unstable_by_key(|record| (record.key, record.sent));
    records
        .par_chunk_by(|a, b| a.key == b.key)
        .map(|records| check_key(&history.dataset, records, margin))
        .reduce(Verdict::default, Verdict::merge)
}

fn check_key(dataset: &Dataset, records: &[&Record], margin: Micros) -> Verdict {
    let key = records[0].key;
    let finding = |evidence| vec![Finding { key, name: dataset.name(key), evidence }];
    let mut verdict = Verdict { keys: 1, operations: records.len(), ..Verdict::default() };
    if let Some(garbled) = records.iter().find(|record| record.outcome == Outcome::Garbled) {
        verdict.violations = finding(vec![**garbled]);
        return verdict;
    }
    let ops = records.iter().enumerate().filter_map(|(at, record)| Op::new(at, record, margin));
    let (aged, ops): (Vec<Op>, Vec<Op>) = ops.partition(|op| records[op.record].is_aged());
    let (result, evidence) = match decide(dataset.initial(key), &ops) {
        (CheckResult::Ok, _) if !aged.is_empty() => ages::judge(dataset.initial(key), ops, aged),
        verdict => verdict,
    };
    let evidence = evidence.iter().map(|op| *records[op.record]).collect();
    match result {
        CheckResult::Ok => {}
        CheckResult::Illegal => verdict.violations = finding(evidence),
        CheckResult::Unknown => verdict.undecided = finding(evidence),
    }
    verdict
}

/// An order that porcupine accepts, or else where the search for one was stuck.
fn order_of(initial: model::State, ops: &[Op]) -> Result<Vec<usize>, Option<witness::Stuck>> {
    let order = witness::find(initial, ops)?;
    if model::accepts(initial, ops, &order) { Ok(order) } else { Err(None) }
}

fn decide(initial: model::State, ops: &[Op]) -> (CheckResult, Vec<Op>) {
    if ops.len() <= SHORT {
        let result = model::search(initial, ops, None);
        return if result == CheckResult::Ok { (result, Vec::new()) } else { (result, ops.to_vec()) };
    }
    let Err(stuck) = order_of(initial, ops) else { return (CheckResult::Ok, Vec::new()) };
    let mut parts = stuck.map_or(Vec::new(), |stuck| culprits::find(ops, stuck));
    let search = |ops: &[Op]| {
        let fits = ops.len() <= SEARCH_LEN_MAX;
        if fits { model::search(initial, ops, Some(SEARCH_LIMIT)) } else { CheckResult::Unknown }
    };
    match parts.iter().position(|part| search(part) == CheckResult::Illegal) {
        Some(at) => (CheckResult::Illegal, parts.swap_remove(at)),
        None if witness::find_by_trial(initial, ops)
            .is_some_and(|order| model::accepts(initial, ops, &order)) =>
        {
            (CheckResult::Ok, Vec::new())
        }
        None => (search(ops), parts.pop().unwrap_or_default()),
    }
}
