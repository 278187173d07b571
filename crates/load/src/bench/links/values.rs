//! Long puts beside the usual load.

use std::time::Duration;

use anyhow::Result;
use serde_json::{Value, json};

use super::span::Span;
use crate::bench::trial::Trial;
use crate::summary::Figures;
use crate::{Dataset, LoadOptions, Workload};

const NODES_PER_PUT_A_SECOND: f64 = 48.0;
const LENGTHS: [(&str, usize); 2] = [("64_kib", 64 << 10), ("1_mib", 1 << 20)];

pub fn measure(trial: &mut Trial, rate: Option<f64>) -> Result<Value> {
    let rate = rate.unwrap_or(trial.ring.members().len() as f64 / NODES_PER_PUT_A_SECOND);
    let mut report = json!({ "rate": rate });
    let mut histories = Vec::new();
    for (name, len) in LENGTHS {
        let dataset = Dataset::new(trial.options.dataset.seed + len as u64, 0).with_value_len(len);
        let options = LoadOptions { dataset, workload: Workload::inserts(), rate, ..trial.options.clone() };
        let (span, load) =
            (Span::begin(trial, &format!("puts of {len} bytes")), trial.start(options.clone()));
        trial.watch(trial.seconds, None)?;
        let history = load.stop();
        let waits = Figures::of(&history.records, ..);
        let answered = history.records.iter().filter(|record| record.failure().is_none());
        let figures = json!({
            "puts": waits.writes,
            "failures": waits.failures,
            "slowest_answered_ms": answered.map(|record| record.wait() / 1000).max(),
        });
        report[name] = span.end(trial, figures);
        histories.push((history, options));
    }
    for (mut history, options) in histories {
        // One at a time for every few nodes, or the reads would choke the links.
        let options = LoadOptions { window: trial.ring.members().len().div_ceil(4), ..options };
        history.extend(crate::read_back(&trial.ring.targets(), &options, history.keys_written())?);
        let verdict = crate::check(&history, Duration::ZERO);
        eprintln!("long values: {verdict}");
        if !verdict.passed() {
            report["passed"] = false.into();
        }
    }
    Ok(report)
}
