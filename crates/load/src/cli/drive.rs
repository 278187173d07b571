//! The commands that send requests to a ring.

use std::fs::File;
use std::path::PathBuf;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Args;
use ringkeep_core::Id;
use serde_json::{Value, json};

use super::values::{self, ValueLen, WorkloadName};
use crate::archive::{Archive, Frame, Writer};
use crate::clock::{self, Micros, SECOND};
use crate::collect::Shipment;
use crate::summary::{self, Figures};
use crate::{Dataset, Endpoint, History, Key, Load, LoadOptions, Protocol, Summary, Targets, Workload};

/// The history lists them.
const RANGE_KEYS_MAX: usize = 10_000;
const SAVE_EVERY: Duration = Duration::from_millis(250);
const REPORT_EVERY: Duration = Duration::from_secs(10);

#[derive(Args)]
struct Generator {
    /// Entry nodes, by HTTP address. The Redis protocol is taken to be on the next port
    #[arg(long, value_name = "IP:PORT", value_delimiter = ',', default_value = "127.0.0.1:7400")]
    nodes: Vec<Endpoint>,
    /// A file of entry nodes, one `HTTP_ADDR [RESP_ADDR]` a line, that is followed as it changes
    #[arg(long, value_name = "FILE", conflicts_with = "nodes")]
    node_list: Option<PathBuf>,
    /// A file whose first line is the nodes' token
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// Names the run's keys and values. Use one for all of a run's commands, and a new one for each run
    #[arg(long)]
    seed: u64,
    /// How many records the run preloads, over all generators
    #[arg(long, default_value_t = 100_000, value_parser = clap::value_parser!(u64).range(1..1 << 40))]
    keys: u64,
    /// Bytes in a value: one length, or a range
    #[arg(long, default_value = "200-800", value_parser = values::value_len)]
    value_len: ValueLen,
    /// This generator's number, from 0
    #[arg(long, default_value_t = 0)]
    index: u16,
    /// How many generators share the run
    #[arg(long, default_value_t = 1)]
    count: u16,
    #[arg(long, default_value = "1", value_parser = values::count)]
    threads: usize,
    /// A new file for what was sent and got
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// Also send the history to these collectors as it grows. All generators must list the same, in order
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', requires = "history")]
    collectors: Vec<String>,
}

impl Generator {
    fn prepare(&self, workload: Workload, rate: f64) -> Result<(Targets, LoadOptions)> {
        ensure!(self.index < self.count, "--index must be below --count");
        let targets = match &self.node_list {
            Some(path) => Targets::from_file(path)?,
            None => Targets::new(self.nodes.iter().copied()),
        };
        let read = |path: &PathBuf| {
            std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
        };
        let token = self.token_file.as_ref().map(read).transpose()?;
        let options = LoadOptions {
            threads: self.threads,
            generator: self.index,
            token: token.and_then(|text| Some(text.lines().next()?.trim().to_owned())),
            ..LoadOptions::new(self.value_len.apply(Dataset::new(self.seed, self.keys)), workload, rate)
        };
        Ok((targets, options))
    }

    fn share_of_preload(&self) -> impl Iterator<Item = Key> + use<> {
        (self.index.into()..self.keys).step_by(self.count.into())
    }

    fn record(&self, dataset: &Dataset) -> Result<Recorder> {
        let begin = |path: &PathBuf| {
            anyhow::Ok((Writer::create(path, dataset)?, Shipment::start(path, &self.collectors)))
        };
        self.history.as_ref().map(begin).transpose().map(Recorder)
    }
}

/// Saves and ships the history, if that was asked for.
struct Recorder(Option<(Writer<File>, Shipment)>);

impl Recorder {
    fn write(&mut self, frame: &Frame) -> Result<()> {
        self.0.as_mut().map_or(Ok(()), |(writer, _)| writer.write(frame))
    }

    fn save(&mut self, history: &History) -> Result<()> {
        self.0.as_mut().map_or(Ok(()), |(writer, _)| writer.write_records(&history.records))
    }

    fn finish(self, mut report: Value) -> Result<Value> {
        let leads = self.0.map(|(_, shipment)| shipment.finish()).transpose()?;
        if let Some(lead) = leads.iter().flatten().next() {
            report["clock_ahead_of_first_collector_ms"] = json!(lead);
        }
        Ok(report)
    }
}

#[derive(Args)]
pub struct Preload {
    #[command(flatten)]
    generator: Generator,
    /// Writes in flight
    #[arg(long, default_value = "512", value_parser = values::count)]
    window: usize,
}

impl Preload {
    pub fn run(self) -> Result<Value> {
        let (targets, options) = self.generator.prepare(Workload::catalog(), 1.0)?;
        let (mut recorder, start) = (self.generator.record(&options.dataset)?, Instant::now());
        let options = LoadOptions { window: self.window, ..options };
        let unknown = crate::preload(&targets, &options, self.generator.share_of_preload())?;
        recorder.save(&unknown)?;
        recorder.finish(json!({
            "keys": self.generator.share_of_preload().count(),
            "seconds": start.elapsed().as_secs_f64(),
            "unknown_outcomes": unknown.records.len(),
        }))
    }
}

#[derive(Args)]
pub struct Run {
    #[command(flatten)]
    generator: Generator,
    #[arg(long, value_enum, default_value = "catalog")]
    workload: WorkloadName,
    /// Use only preloaded keys whose IDs lie in this range, and at most 10,000 of them
    #[arg(long, value_name = "START..END", value_parser = values::id_range)]
    range: Option<(Id, Id)>,
    /// Requests a second, over all generators
    #[arg(long, default_value = "1000", value_parser = values::rate)]
    rate: f64,
    #[arg(long, value_enum, default_value = "http")]
    protocol: Protocol,
    #[command(flatten)]
    ages: crate::Ages,
    /// Give each write over HTTP an idempotency key, and send it through other nodes until it has an answer
    #[arg(long)]
    retry: bool,
    /// When to begin: Unix seconds, or +SECONDS from now [default: at once]
    #[arg(long, value_name = "TIME", value_parser = values::time)]
    start: Option<Micros>,
    /// How long to run. Ctrl-C or SIGTERM ends it early, and cleanly
    #[arg(long, default_value = "30", value_parser = values::seconds)]
    seconds: Duration,
    /// Redis connections from each thread to each node, for gets and for writes
    #[arg(long, default_value = "16", value_parser = values::count)]
    connections: usize,
    /// A file for each second's waits and errors, which `merge` reads. It is saved every 10 s
    #[arg(long, value_name = "FILE")]
    summary: Option<PathBuf>,
}

impl Run {
    pub fn run(self) -> Result<Value> {
        let rate = self.rate / f64::from(self.generator.count);
        let (targets, mut options) = self.generator.prepare(self.workload.into(), rate)?;
        if let Some(range) = self.range {
            let keys: Vec<Key> = crate::keys_within(options.dataset, range, 0..options.dataset.keys)
                .take(RANGE_KEYS_MAX)
                .collect();
            ensure!(!keys.is_empty(), "no preloaded key lies in --range");
            options.workload.ranking = Some(keys.into());
        }
        let late = self.start.map_or(0, |start| clock::now().saturating_sub(start) / SECOND);
        ensure!(late < 5, "--start was {late} s ago; give a time that every generator can make");
        let mut recorder = self.generator.record(&options.dataset)?;
        let (protocol, connections, start, duration) =
            (self.protocol, self.connections, self.start, Some(self.seconds));
        let stops = super::count_stop_signals()?;
        let load = Load::start(
            &targets,
            LoadOptions {
                protocol,
                connections,
                start,
                duration,
                retries: self.retry,
                ages: self.ages,
                ..options
            },
        );
        recorder.write(&Frame::Plan(load.plan().clone()))?;

        // The file is coarse so that it stays small.
        let (mut coarse, mut fine) = (Summary::new(summary::COARSE), Summary::new(summary::FINE));
        let mut reported = Instant::now();
        loop {
            std::thread::sleep(SAVE_EVERY);
            if stops.load(Ordering::Relaxed) > 0 {
                load.cease();
            }
            let (finished, history) = (load.is_finished(), load.drain());
            recorder.save(&history)?;
            coarse.record(&history.records);
            fine.record(&history.records);
            if finished || reported.elapsed() > REPORT_EVERY {
                reported = Instant::now();
                self.summary.as_ref().map_or(Ok(()), |path| coarse.save(path))?;
                let Figures { all, .. } = fine.figures(clock::now() / SECOND - REPORT_EVERY.as_secs()..);
                let (count, failed, ready) = (all.count, all.failed, targets.ready().len());
                eprintln!(
                    "last 10 s: {count} requests, {failed} failed, p99 {} ms, {ready} nodes ready",
                    all.p99_ms
                );
            }
            if finished {
                recorder.write(&Frame::End)?;
                let figures = fine.figures(..);
                ensure!(
                    figures.all.failed < figures.all.count,
                    "no request was answered: {:?}",
                    figures.failures
                );
                return recorder.finish(json!({ "passed": figures.garbled == 0, "figures": figures }));
            }
        }
    }
}

#[derive(Args)]
pub struct ReadBack {
    #[command(flatten)]
    generator: Generator,
    /// Histories, or folders of them, whose written keys are to be read
    #[arg(value_name = "HISTORY", required_unless_present = "preloaded")]
    written: Vec<PathBuf>,
    /// Skip keys that those histories show were read at or after this time
    #[arg(long, value_name = "TIME", value_parser = values::time)]
    unread_since: Option<Micros>,
    /// Also read this generator's share of the preloaded keys
    #[arg(long)]
    preloaded: bool,
    /// Gets in flight
    #[arg(long, default_value = "512", value_parser = values::count)]
    window: usize,
}

impl ReadBack {
    pub fn run(self) -> Result<Value> {
        ensure!(self.generator.history.is_some(), "pass --history: the answers are judged by `check`");
        let (targets, options) = self.generator.prepare(Workload::catalog(), 1.0)?;
        let mut keys: Vec<Key> = self.generator.share_of_preload().take_while(|_| self.preloaded).collect();
        if !self.written.is_empty() {
            let mut archive = Archive::load(&self.written)?;
            let dataset = archive.history.dataset;
            ensure!(
                dataset == options.dataset,
                "--seed, --keys or --value-len differs from the run's: {dataset:?}"
            );
            archive.presume_lost_writes();
            keys.extend(archive.history.keys_unread_since(self.unread_since.unwrap_or(Micros::MAX)));
        }
        keys.sort_unstable();
        keys.dedup();
        let (mut recorder, start) = (self.generator.record(&options.dataset)?, Instant::now());
        let history = crate::read_back(
            &targets,
            &LoadOptions { window: self.window, ..options },
            keys.iter().copied(),
        )?;
        recorder.save(&history)?;
        let retries = history.records.len() - keys.len();
        recorder.finish(
            json!({ "keys": keys.len(), "retries": retries, "seconds": start.elapsed().as_secs_f64() }),
        )
    }
}
