//! Waits and errors for each second, by when requests were due. Small, and mergeable across machines.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{Read, Write};
use std::ops::RangeBounds;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

use crate::archive::{read_frame, write_frame};
use crate::clock::{Micros, SECOND};
use crate::history::{Failure, Outcome, Record};

const HEADER: &[u8] = b"ringkeep-summary 1\n";
/// Keys of this rank and beyond are cold.
const HOT_KEYS: u64 = 1000;

/// Significant digits of a histogram. One gives steps of 3 to 6%, and two of under 1%.
pub const COARSE: u8 = 1;
pub const FINE: u8 = 2;
const EXACT: u8 = 3;

/// Requests of one kind. A failed one counts as infinitely slow.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Waits {
    #[serde(with = "packed")]
    answered: Histogram<u32>,
    failed: u64,
    /// Answered, but after more than a second.
    slow: u64,
}

impl Waits {
    fn new(digits: u8) -> Waits {
        Waits { answered: Histogram::new(digits).expect("the digits are in range"), failed: 0, slow: 0 }
    }

    fn add(&mut self, other: &Waits) {
        for step in other.answered.iter_recorded() {
            let middle = other.answered.median_equivalent(step.value_iterated_to());
            self.answered.record_n(middle, step.count_at_value()).expect("the histogram grows");
        }
        self.failed += other.failed;
        self.slow += other.slow;
    }

    fn percentiles(&self) -> Percentiles {
        let count = self.answered.len() + self.failed;
        let at = |quantile: f64| {
            let (rank, answered) = ((quantile * count as f64).ceil(), self.answered.len() as f64);
            if count == 0 || rank > answered {
                return f64::INFINITY;
            }
            self.answered.median_equivalent(self.answered.value_at_quantile((rank - 0.5) / answered)) as f64
                / 1e3
        };
        Percentiles {
            count,
            failed: self.failed,
            p50_ms: at(0.5),
            p99_ms: at(0.99),
            p999_ms: at(0.999),
            max_ms: at(1.0),
        }
    }
}

/// In JSON, an infinite wait is `null`, and so is that of no requests.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Percentiles {
    pub count: u64,
    pub failed: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
}

#[derive(Clone, Debug, Serialize)]
pub struct Figures {
    pub all: Percentiles,
    pub gets: Percentiles,
    pub cold_gets: Percentiles,
    pub writes: Percentiles,
    pub failed_or_over_1s_percent: f64,
    pub failures: BTreeMap<Failure, u64>,
    /// Left out of every other figure.
    pub lost_with_entry_node: u64,
    pub garbled: u64,
    /// The furthest that a generator fell behind its schedule. Waits include it.
    pub generator_late_max_ms: f64,
}

impl Figures {
    /// Of the records that were due in this time.
    pub fn of<'a>(records: impl IntoIterator<Item = &'a Record>, due: impl RangeBounds<Micros>) -> Figures {
        let mut tally = Tally::new(EXACT);
        records
            .into_iter()
            .filter(|record| due.contains(&record.due()))
            .for_each(|record| tally.record(record));
        tally.figures()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Tally {
    hot_gets: Waits,
    cold_gets: Waits,
    writes: Waits,
    failures: BTreeMap<Failure, u64>,
    lost_with_entry_node: u64,
    garbled: u64,
    late_max_ms: u32,
}

impl Tally {
    fn new(digits: u8) -> Tally {
        Tally {
            hot_gets: Waits::new(digits),
            cold_gets: Waits::new(digits),
            writes: Waits::new(digits),
            failures: BTreeMap::new(),
            lost_with_entry_node: 0,
            garbled: 0,
            late_max_ms: 0,
        }
    }

    fn record(&mut self, record: &Record) {
        self.late_max_ms = self.late_max_ms.max(record.late / 1000);
        let waits = match (record.is_get(), record.key < HOT_KEYS) {
            (true, true) => &mut self.hot_gets,
            (true, false) => &mut self.cold_gets,
            (false, _) => &mut self.writes,
        };
        match record.outcome {
            _ if record.entry_killed => self.lost_with_entry_node += 1,
            Outcome::Failed(failure) => {
                waits.failed += 1;
                *self.failures.entry(failure).or_default() += 1;
            }
            Outcome::Garbled => {
                waits.failed += 1;
                self.garbled += 1;
            }
            _ => {
                waits.answered.record(record.wait()).expect("the histogram grows");
                waits.slow += u64::from(record.wait() > SECOND);
            }
        }
    }

    fn add(&mut self, other: &Tally) {
        self.hot_gets.add(&other.hot_gets);
        self.cold_gets.add(&other.cold_gets);
        self.writes.add(&other.writes);
        other
            .failures
            .iter()
            .for_each(|(failure, count)| *self.failures.entry(*failure).or_default() += count);
        self.lost_with_entry_node += other.lost_with_entry_node;
        self.garbled += other.garbled;
        self.late_max_ms = self.late_max_ms.max(other.late_max_ms);
    }

    fn figures(&self) -> Figures {
        let mut gets = self.hot_gets.clone();
        gets.add(&self.cold_gets);
        let mut all = gets.clone();
        all.add(&self.writes);
        let count = all.answered.len() + all.failed;
        Figures {
            all: all.percentiles(),
            gets: gets.percentiles(),
            cold_gets: self.cold_gets.percentiles(),
            writes: self.writes.percentiles(),
            failed_or_over_1s_percent: 100.0 * (all.failed + all.slow) as f64 / count.max(1) as f64,
            failures: self.failures.clone(),
            lost_with_entry_node: self.lost_with_entry_node,
            garbled: self.garbled,
            generator_late_max_ms: self.late_max_ms.into(),
        }
    }
}

#[derive(Clone, Debug)]
pub struct Summary {
    digits: u8,
    /// By Unix time.
    seconds: BTreeMap<u64, Tally>,
}

impl Summary {
    pub fn new(digits: u8) -> Summary {
        Summary { digits, seconds: BTreeMap::new() }
    }

    pub fn record(&mut self, records: &[Record]) {
        records.iter().for_each(|record| self.second(record.due() / SECOND).record(record));
    }

    pub fn add(&mut self, other: &Summary) {
        other.seconds.iter().for_each(|(second, tally)| self.second(*second).add(tally));
    }

    pub fn figures(&self, seconds: impl RangeBounds<u64>) -> Figures {
        let mut total = Tally::new(EXACT);
        self.seconds
            .iter()
            .filter(|(second, _)| seconds.contains(second))
            .for_each(|(_, tally)| total.add(tally));
        total.figures()
    }

    /// JSON Lines: the [`Figures`] of each second, with its Unix `time`.
    pub fn save_series(&self, path: &Path) -> Result<()> {
        let line = |(second, tally): (&u64, &Tally)| {
            let mut figures = serde_json::json!(tally.figures());
            figures["time"] = (*second).into();
            format!("{figures}\n")
        };
        let lines: String = self.seconds.iter().map(line).collect();
        std::fs::write(path, lines).with_context(|| format!("cannot write {}", path.display()))
    }

    /// Replaces the file in one step.
    pub fn save(&self, path: &Path) -> Result<()> {
        let save = || {
            let draft = path.with_added_extension("new");
            let mut file = File::create(&draft)?;
            file.write_all(HEADER)?;
            write_frame(&mut file, &(self.digits, &self.seconds))?;
            anyhow::Ok(std::fs::rename(draft, path)?)
        };
        save().with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn load(path: &Path) -> Result<Summary> {
        let load = || {
            let (mut file, mut header) = (File::open(path)?, [0; HEADER.len()]);
            ensure!(
                file.read_exact(&mut header).is_ok() && header == HEADER,
                "not a summary in this version's format"
            );
            let (digits, seconds) = read_frame(&mut file, &mut false)?.context("it is cut short")?;
            anyhow::Ok(Summary { digits, seconds })
        };
        load().with_context(|| format!("cannot read {}", path.display()))
    }

    fn second(&mut self, second: u64) -> &mut Tally {
        self.seconds.entry(second).or_insert_with(|| Tally::new(self.digits))
    }
}

/// A histogram as its digits and the counts of its steps. Runs of zeros are left to gzip.
mod packed {
    use hdrhistogram::Histogram;
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub fn serialize<S: Serializer>(histogram: &Histogram<u32>, serializer: S) -> Result<S::Ok, S::Error> {
        let (first, last) = (histogram.min(), histogram.max());
        let steps = std::iter::successors(Some(first), |wait| Some(histogram.next_non_equivalent(*wait)));
        let counts: Vec<u32> =
            steps.take_while(|wait| *wait <= last).map(|wait| histogram.count_at(wait)).collect();
        (histogram.sigfig(), first, counts).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Histogram<u32>, D::Error> {
        let (digits, mut wait, counts) = <(u8, u64, Vec<u32>)>::deserialize(deserializer)?;
        let mut histogram = Histogram::new(digits).map_err(D::Error::custom)?;
        for count in counts {
            if count > 0 {
                histogram.record_n(wait, count).map_err(D::Error::custom)?;
            }
            wait = histogram.next_non_equivalent(wait);
        }
        Ok(histogram)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::Xoshiro256PlusPlus;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::history::Action;

    fn get(sent: Micros, took: u32, outcome: Outcome) -> Record {
        Record {
            key: 0,
            action: Action::Get,
            outcome,
            sent,
            late: 0,
            took,
            entry: 0,
            generator: 0,
            entry_killed: false,
        }
    }

    #[test]
    fn failures_are_infinitely_slow_unless_the_entry_node_was_killed() {
        let failed = get(9000, 1, Outcome::Failed(Failure::Refused));
        let mut records = vec![Record { late: 1000, ..get(9000, 1000, Outcome::Absent) }; 99];
        records.extend([failed, Record { entry_killed: true, ..failed }]);
        let figures = Figures::of(&records, ..);
        assert_eq!(
            (figures.gets.p99_ms, figures.gets.max_ms, figures.lost_with_entry_node),
            (2.0, f64::INFINITY, 1)
        );
        records.push(failed);
        assert_eq!(Figures::of(&records, ..).gets.p99_ms, f64::INFINITY);
    }

    #[test]
    fn a_quarter_of_an_hour_is_small_and_merges() {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(1);
        let records: Vec<Record> = (0..900 * 340)
            .map(|serial| Record {
                key: rng.random_range(0..2 * HOT_KEYS),
                action: if rng.random_ratio(8, 68) { Action::Delete } else { Action::Get },
                ..get(serial * SECOND / 340, rng.random_range(25_000..450_000), Outcome::Applied)
            })
            .collect();
        let mut summary = Summary::new(COARSE);
        summary.record(&records);
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("summary");
        summary.save(&path).unwrap();
        let len = path.metadata().unwrap().len();
        assert!(len < 100_000, "{len} bytes");

        let mut merged = Summary::new(FINE);
        (0..2).for_each(|_| merged.add(&Summary::load(&path).unwrap()));
        let (merged, exact) = (merged.figures(..).all, Figures::of(&records, ..).all);
        assert_eq!(merged.count, 2 * exact.count);
        assert!((merged.p99_ms / exact.p99_ms - 1.0).abs() < 0.04, "{merged:?} against {exact:?}");
    }
}
