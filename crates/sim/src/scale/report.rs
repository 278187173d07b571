//! The figures of a large run.

use std::ops::Range;
use std::time::Duration;

use ringkeep_history::{Action, History, Record};
use serde::Serialize;

use super::Options;
use super::churn::{Counts, Kill};
use super::feed::FeedFigures;
use super::fleet::Fleet;
use super::ordeal::{self, Ended, Stage};
use super::shard::{CUT_OFF, PROBE};
use crate::{MS, Micros, SECOND, Settings, seconds};

/// Keys of a lower rank than this are cold.
const HOT_KEYS: u64 = 1_000;
const TIMELINE_ROWS_MAX: u64 = 30;
/// How long a ring has to get over a cut.
pub(super) const CUT_GRACE: Micros = 10 * SECOND;
/// And over its end.
const HEALING: Micros = 45 * SECOND;

#[derive(Default, Serialize)]
pub struct Report {
    options: Option<Options>,
    pub gets: Waits,
    pub cold_gets: Waits,
    /// With `--max-age`: the gets that a quorum answered, or that failed, and the ages of the others' answers.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub plain_gets: Option<Waits>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub age_ms: Option<Spread>,
    pub writes: Waits,
    pub failed_or_over_1_s_percent: f64,
    /// The same outside a cut, in its first 10 s.
    pub at_first_percent: Option<f64>,
    /// Of the requests that entered outside a cut, from 10 s into it until a deadline before it heals.
    /// A blow to the hottest key counts as a cut.
    pub served_percent: Option<f64>,
    /// The gets among those.
    pub gets_during_cut: Option<Waits>,
    /// Those that entered inside the cut in that time.
    pub cut_off_gets: Option<Waits>,
    pub after_cut: Option<AfterCut>,
    /// Those of an ordeal.
    pub stages: Vec<Stage>,
    /// Requests whose entry node was killed. They are in no other figure.
    pub entry_killed: usize,
    pub after_kill: Option<AfterKill>,
    /// Each node's, over windows of up to 30 s.
    pub bytes_sent_per_s: Spread,
    pub bytes_sent_per_s_copying_aside: Spread,
    pub datagrams_sent_per_s: Spread,
    pub addresses_met_in_window: Spread,
    /// Gateways are in none of those four.
    pub gateway_bytes_sent_per_s: Spread,
    pub gateway_datagrams_sent_per_s: Spread,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub feed: Option<FeedFigures>,
    /// The same two for the nodes whose port is open, which relay for the rest.
    pub open_bytes_sent_per_s_copying_aside: Spread,
    pub open_addresses_met_in_window: Spread,
    pub finger_hops: Hops,
    pub churn: Counts,
    pub roster_changes: u64,
    /// Counted from the end of the load and the churn.
    pub recovery: Recovery,
    /// Rows of: the second, gets' p50 and p99, writes' p50 and p99, and failed requests.
    pub timeline: Vec<String>,
    pub operations_checked: usize,
    /// Promises that were broken.
    pub faults: Vec<String>,
}

/// A failed request is infinitely slow, which JSON shows as null.
#[derive(Default, Serialize)]
pub struct Waits {
    pub count: usize,
    pub failed: usize,
    /// Of those that failed.
    pub unknown: usize,
    pub over_1_s: usize,
    pub ms: Spread,
}

#[derive(Default, Serialize)]
pub struct Spread {
    pub p50: f64,
    pub mean: f64,
    pub p99: f64,
    pub max: f64,
}

#[derive(Default, Serialize)]
pub struct Hops {
    pub mean: f64,
    pub max: u32,
    pub log2_nodes: f64,
    pub right: u32,
    pub wrong: u32,
    pub failed: u32,
}

#[derive(Default, Serialize)]
pub struct Recovery {
    pub ring_right_after_s: Option<f64>,
    pub replicas_right_after_s: Option<f64>,
    #[serde(skip)]
    pub(super) fault: Option<String>,
}

#[derive(Serialize)]
pub struct AfterCut {
    /// Of all requests in the 45 s after the healing.
    pub failed_or_over_1_s_percent: f64,
    /// The same for the rest of the run.
    pub later_percent: f64,
    /// The mean that a node sent about membership, from the healing on.
    pub news_bytes: u64,
}

#[derive(Serialize)]
pub struct AfterKill {
    pub gets_before: Waits,
    pub writes_before: Waits,
    pub gets_in_first_3_s: Waits,
    pub writes_from_3_s_on: Waits,
    /// Of keys in dead orderers' ranges that nobody is writing.
    pub probe_gets: Waits,
    pub probe_writes: Waits,
    /// For each probed range, from the kill to its first acknowledged write.
    pub writes_resume_ms: Spread,
}

impl Spread {
    pub(super) fn of(values: impl Iterator<Item = f64>) -> Spread {
        let mut values: Vec<f64> = values.collect();
        values.sort_unstable_by(f64::total_cmp);
        let round = |value: f64| (value * 10.0).round() / 10.0;
        let mean = values.iter().sum::<f64>() / values.len().max(1) as f64;
        let at = |percent: usize| {
            let value = values.get((values.len() * percent).div_ceil(100).saturating_sub(1));
            value.copied().map_or(0.0, round)
        };
        Spread { p50: at(50), mean: round(mean), p99: at(99), max: at(100) }
    }
}

fn millis(time: Micros) -> f64 {
    time as f64 / MS as f64
}

impl Waits {
    pub(super) fn of(records: &[&Record], test: impl Fn(&Record) -> bool) -> Waits {
        let wait = |record: &&Record| record.failure().map_or(millis(record.wait()), |_| f64::INFINITY);
        let waits: Vec<f64> = records.iter().filter(|record| test(record)).map(wait).collect();
        let failed = waits.iter().filter(|wait| wait.is_infinite()).count();
        let over_1_s = waits.iter().filter(|&&wait| wait > 1_000.0).count() - failed;
        let unknown = records
            .iter()
            .filter(|it| test(it) && it.failure() == Some(ringkeep_history::Failure::Unknown))
            .count();
        Waits { count: waits.len(), failed, unknown, over_1_s, ms: Spread::of(waits.into_iter()) }
    }

    pub(super) fn failed_or_over_1_s_percent(&self) -> f64 {
        100.0 * (self.failed + self.over_1_s) as f64 / self.count.max(1) as f64
    }
}

/// What each node sent and met in a stretch of time.
pub(super) struct Window {
    began: Micros,
    /// Bytes a second, datagrams a second, addresses, and bytes a second less those that copied ranges.
    nodes: Vec<[f64; 4]>,
    open_nodes: Vec<[f64; 4]>,
    gateways: Vec<[f64; 4]>,
}

impl Window {
    pub fn open(fleet: &mut Fleet) -> Window {
        let machines = fleet.shards.iter_mut().flat_map(|shard| &mut shard.world.machines);
        for uplink in machines.filter_map(|machine| machine.uplink.as_mut()) {
            (uplink.bytes, uplink.bulk_bytes, uplink.datagrams) = (0, 0, 0);
            uplink.met.clear();
        }
        Window { began: fleet.now(), nodes: Vec::new(), open_nodes: Vec::new(), gateways: Vec::new() }
    }

    pub fn close(mut self, fleet: &mut Fleet) -> Window {
        let length = seconds(fleet.now() - self.began);
        let machines = fleet.shards.iter().flat_map(|shard| &shard.world.machines);
        for machine in machines.filter(|machine| machine.is_running()) {
            let Some(u) = &machine.uplink else { continue };
            let openings = u.openings_per_s(length, fleet.places.len());
            let rows = if machine.gateway { &mut self.gateways } else { &mut self.nodes };
            rows.push([
                u.bytes as f64 / length + openings,
                u.datagrams as f64 / length,
                u.met.len() as f64,
                (u.bytes - u.bulk_bytes) as f64 / length + openings,
            ]);
            self.open_nodes.extend(self.nodes.last().filter(|_| !machine.gateway && !machine.is_hidden()));
        }
        self
    }
}

impl Report {
    pub(super) fn new(
        options: &Options,
        history: &History,
        began: Micros,
        windows: &[Window],
        stages: &[Ended],
        kill: Option<&Kill>,
        news_bytes: u64,
    ) -> Report {
        // A blow falls as the measured time begins, and hits the requests that are in flight hardest.
        let is_measured = |record: &Record| {
            if options.hottest.is_some() { record.done() >= began } else { record.sent >= began }
        };
        let measured =
            history.records.iter().filter(|record| is_measured(record) && record.generator != CUT_OFF);
        let (killed, measured): (Vec<_>, Vec<&Record>) = measured.partition(|record| record.entry_killed);
        let (probes, load): (Vec<_>, Vec<&Record>) =
            measured.into_iter().partition(|record| record.generator == PROBE);
        let (gets, writes): (Vec<_>, Vec<&Record>) = load.iter().partition(|record| record.is_get());
        let all = Waits::of(&load, |_| true);
        // A request that is still open when the cut heals would pass for served.
        let deadline = Settings::default().deadline.as_micros() as Micros;
        let cut = began + CUT_GRACE
            ..options.cut_length().map_or(Micros::MAX, |length| (began + length).saturating_sub(deadline));
        let is_cut = stages.is_empty()
            && (options.cut > 0 || !options.cut_region.is_empty() || options.hottest.is_some());
        let during_cut = Waits::of(&load, |record| is_cut && cut.contains(&record.sent));
        let after_cut = |length: Micros| {
            let (healed, later) = (began + length, began + length + HEALING);
            let percent = |time: Range<Micros>| {
                Waits::of(&load, |record| time.contains(&record.sent)).failed_or_over_1_s_percent()
            };
            AfterCut {
                failed_or_over_1_s_percent: percent(healed..later),
                later_percent: percent(later..Micros::MAX),
                news_bytes: news_bytes / u64::from(options.nodes),
            }
        };
        let per_node =
            |figure: usize| Spread::of(windows.iter().flat_map(|w| &w.nodes).map(|node| node[figure]));
        let per_open_node =
            |figure: usize| Spread::of(windows.iter().flat_map(|w| &w.open_nodes).map(|it| it[figure]));
        let per_gateway =
            |figure: usize| Spread::of(windows.iter().flat_map(|w| &w.gateways).map(|it| it[figure]));
        let step = options.seconds.div_ceil(TIMELINE_ROWS_MAX);
        let row = |second: u64| {
            let within = |record: &Record| {
                (second..second + step).contains(&(record.sent.saturating_sub(began) / SECOND))
            };
            let (gets, writes) = (Waits::of(&gets, within), Waits::of(&writes, within));
            let failed = gets.failed + writes.failed;
            format!("{second} {} {} {} {} {failed}", gets.ms.p50, gets.ms.p99, writes.ms.p50, writes.ms.p99)
        };
        let age = |get: &&Record| {
            if let Action::AgedGet { millis } = get.action { Some(millis.into()) } else { None }
        };
        let is_cut_off = |it: &Record| it.generator == CUT_OFF && it.is_get() && cut.contains(&it.sent);
        Report {
            options: Some(options.clone()),
            gets: Waits::of(&gets, |_| true),
            cold_gets: Waits::of(&gets, |record| record.key >= HOT_KEYS),
            plain_gets: options.max_age.map(|_| Waits::of(&gets, |get| !get.is_aged())),
            age_ms: options.max_age.map(|_| Spread::of(gets.iter().filter_map(age))),
            cut_off_gets: is_cut.then(|| Waits::of(&Vec::from_iter(&history.records), is_cut_off)),
            writes: Waits::of(&writes, |_| true),
            failed_or_over_1_s_percent: all.failed_or_over_1_s_percent(),
            at_first_percent: is_cut
                .then(|| Waits::of(&load, |record| record.sent < cut.start).failed_or_over_1_s_percent()),
            served_percent: (during_cut.count > 0)
                .then(|| 100.0 * (during_cut.count - during_cut.failed) as f64 / during_cut.count as f64),
            gets_during_cut: is_cut.then(|| Waits::of(&gets, |get| cut.contains(&get.sent))),
            after_cut: options.cut_length().filter(|_| is_cut).map(after_cut),
            stages: ordeal::judge(stages, &load),
            entry_killed: killed.len(),
            after_kill: kill.map(|kill| AfterKill::new(kill, &gets, &writes, &probes)),
            bytes_sent_per_s: per_node(0),
            bytes_sent_per_s_copying_aside: per_node(3),
            datagrams_sent_per_s: per_node(1),
            addresses_met_in_window: per_node(2),
            open_bytes_sent_per_s_copying_aside: per_open_node(3),
            open_addresses_met_in_window: per_open_node(2),
            gateway_bytes_sent_per_s: per_gateway(0),
            gateway_datagrams_sent_per_s: per_gateway(1),
            timeline: (0..options.seconds)
                .step_by(step as usize)
                .filter(|_| all.count > 0)
                .map(row)
                .collect(),
            ..Report::default()
        }
    }

    pub(super) fn conclude(
        &mut self,
        history: &History,
        roster_changes: u64,
        churn: Counts,
        mut recovery: Recovery,
        hops: Hops,
    ) {
        let verdict = ringkeep_history::check(history, Duration::ZERO);
        self.faults.extend((!verdict.passed()).then(|| format!("promise 1: {verdict}")));
        self.faults.extend(recovery.fault.take());
        if let Some(missed @ 1..) = self.feed.as_ref().map(|feed| feed.missed) {
            self.faults.push(format!("promise 12: followers missed {missed} puts"));
        }
        for stage in &self.stages {
            self.faults.extend(stage.misses.iter().map(|miss| format!("{:?}: {miss}", stage.trial)));
        }
        if hops.wrong > 0 || hops.right == 0 || hops.mean > hops.log2_nodes {
            self.faults.push("promise 7: lookups by fingers are wrong or too long".into());
        }
        self.operations_checked = verdict.operations;
        (self.roster_changes, self.churn, self.recovery, self.finger_hops) =
            (roster_changes, churn, recovery, hops);
    }
}

impl AfterKill {
    fn new(kill: &Kill, gets: &[&Record], writes: &[&Record], probes: &[&Record]) -> AfterKill {
        let resumes = |&(_, key): &(u64, u64)| {
            let done =
                probes.iter().filter(|put| put.key == key && put.failure().is_none()).map(|put| put.done());
            done.min().map_or(f64::INFINITY, |done| millis(done - kill.at))
        };
        let later = kill.at + 3 * SECOND;
        AfterKill {
            gets_before: Waits::of(gets, |get| get.sent + SECOND < kill.at),
            writes_before: Waits::of(writes, |write| write.sent + SECOND < kill.at),
            gets_in_first_3_s: Waits::of(gets, |get| (kill.at..later).contains(&get.sent)),
            writes_from_3_s_on: Waits::of(writes, |write| write.sent >= later),
            probe_gets: Waits::of(probes, Record::is_get),
            probe_writes: Waits::of(probes, |probe| !probe.is_get()),
            writes_resume_ms: Spread::of(kill.probes.iter().map(resumes)),
        }
    }
}
