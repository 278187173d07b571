//! The checks that end every scenario.

use std::collections::{BTreeMap, HashSet};
use std::fmt::Write as _;
use std::time::Duration;

use anyhow::{Result, ensure};
use ringkeep_load::{Outcome, Record, clock, http};

use super::{HEALING, Service, Trial};

const EXAMPLES_MAX: usize = 8;

#[derive(Clone, Copy, Debug, Default)]
pub struct Figures {
    pub requests: usize,
    pub failed: usize,
    /// The requests that broke a promise by failing or by being late.
    pub broken: usize,
    pub range_moves: u64,
    pub slowest_healing: Duration,
}

impl Trial {
    /// Stops the traffic, and waits for equal digests and for `ringkeep check` to agree.
    pub fn await_in_step(&mut self) -> Result<()> {
        self.stop_traffic();
        self.within(HEALING, "equal digests, and `check` passes (promise 8)", |trial| {
            let survey = trial.survey()?;
            survey.check_placement().and(survey.check_digests())?;
            trial.ring.run(&["check", "--node", &trial.ring.url(trial.ring.any_member()?)]).map(drop)
        })
    }

    /// Reads every key back. The answers are judged with the rest of the history.
    fn read_back(&mut self) -> Result<()> {
        let start = self.history.records.len();
        self.get_all(&self.members(), &self.history.keys_held())?;
        let found =
            self.history.records[start..].iter().filter(|record| matches!(record.outcome, Outcome::Found(_)));
        let found = found.map(|record| record.key).collect::<HashSet<_>>().len() as u64;
        self.note(format!("read {found} records back"));
        let held = if self.is_on_internet { self.survey_at_rest() } else { self.survey() }?.keys();
        ensure!(
            held == found,
            "the ring holds {held} records, but {found} were read back (promises 2 and 3)"
        );
        Ok(())
    }

    /// Judges the trial, given how its script ended. Whatever has failed, the keys are read back and the history judged.
    /// Returns a report of all that was wrong, which is empty for a pass.
    pub fn conclude(mut self, script: Result<()>) -> (Figures, String) {
        let mut report = String::new();
        self.note_failure(script, &mut report);
        let healing = self.await_healed().and_then(|()| self.await_in_step());
        self.note_failure(healing, &mut report);
        self.stop_traffic();
        let website = self.close_website();
        self.note_failure(website, &mut report);
        let reading = self.ring.any_member().and_then(|_| self.read_back());
        self.note_failure(reading, &mut report);
        let crash = self.ring.ensure_no_crash();
        self.note_failure(crash, &mut report);
        let broken = self.judge_history(&mut report);
        for node in 0..self.ring.nodes.len() {
            if let Some((_, panic)) = self.log_of(node).split_once("panicked") {
                let _ = writeln!(report, "node {node} panicked{}", panic.lines().take(2).collect::<String>());
            }
        }
        if !report.is_empty() {
            let _ = ringkeep_load::archive::save(&self.history, &self.path("history"));
            let heading = format!("Seconds from Unix time {:.2}:", clock::seconds(self.started));
            let _ = std::fs::write(self.path("report.txt"), format!("{report}\n{heading}\n{}", self.diary));
        }
        let records = &self.history.records;
        let failed = records.iter().filter(|record| record.failure().is_some()).count();
        let Trial { range_moves, slowest_healing, .. } = self;
        (Figures { requests: records.len(), failed, broken, range_moves, slowest_healing }, report)
    }

    /// Keeps the statuses as the first failure found them. A fault may still be in force, so later requests may fail.
    fn note_failure(&mut self, step: Result<()>, report: &mut String) {
        let Err(error) = step else { return };
        if report.is_empty() {
            self.note("failed");
            self.save_statuses();
            self.members().into_iter().for_each(|node| self.ring.resume(node));
        }
        self.expect(Service::Honest);
        let _ = writeln!(report, "{error:#}");
    }

    /// Returns how many requests broke a promise.
    fn judge_history(&self, report: &mut String) -> usize {
        let verdict = ringkeep_load::check(&self.history, Duration::ZERO);
        if !verdict.passed() {
            let _ = writeln!(report, "promises 1 to 5, a linearizable history: {verdict}");
        }
        if !self.shirkers.is_empty() {
            let _ = writeln!(report, "promise 9, no node turns clients away: broken by {:?}", self.shirkers);
        }
        let mut broken = BTreeMap::<_, Vec<&Record>>::new();
        let edits = self.website.iter().flat_map(|website| website.edits());
        for record in self.history.records.iter().chain(edits) {
            if let Some(promise) = self.timeline.broken_by(record) {
                broken.entry(promise).or_default().push(record);
            }
        }
        for (promise, records) in &mut broken {
            records.sort_by_key(|record| record.sent);
            let _ = writeln!(report, "{promise}: broken by {} requests", records.len());
            let examples = records.iter().step_by(records.len().div_ceil(EXAMPLES_MAX));
            examples.for_each(|record| *report += &self.describe(record));
        }
        broken.values().map(Vec::len).sum()
    }

    fn describe(&self, record: &Record) -> String {
        let Record { action, outcome, .. } = record;
        let name = self.history.dataset.name(record.key);
        let id = crate::survey::id_of_key(&name);
        let entry = (0..self.ring.nodes.len()).rfind(|&node| self.port(node) == record.entry);
        let entry = entry.map_or("no node".into(), |node| format!("node {node}"));
        let (sent, done) = (self.age(record.sent), self.age(record.done()));
        let reason = self.reasons.of(record).map(|it| format!(" {it:.90?}")).unwrap_or_default();
        format!(
            "  {sent:.2} to {done:.2} s, {entry}: {outcome:?}{reason}, for {action:?} of {name} ({id:.8})\n"
        )
    }

    fn save_statuses(&mut self) {
        for node in self.members() {
            if let Ok(status) = http::get_text(self.spec(node).endpoint.http, "/v1/status") {
                let _ = std::fs::write(self.path(&format!("node{node}.status.json")), status);
            }
        }
    }
}
