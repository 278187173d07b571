//! What every benchmark shares: its ring, its history, and the report of how it was run.

use std::fmt::Write as _;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Args;
use ringkeep_core::Id;
use ringkeep_wan::Lateness;
use serde_json::{Value, json};

use super::RATE_PER_NODE;
use crate::churn::{self, Churn};
use crate::cli::values;
use crate::clock::{self, Micros};
use crate::links::Conditions;
use crate::load::until_answered;
use crate::ring::Emulation;
use crate::ring::status::Range;
use crate::summary::{FINE, Figures};
use crate::targets::Targets;
use crate::{
    Dataset, History, Intent, Key, Load, LoadOptions, Protocol, Ring, RingOptions, Summary, Workload,
};

pub const SETTLE_LIMIT: Duration = Duration::from_secs(300);
pub const WARM_UP: Duration = Duration::from_secs(10);
/// Enough requests in flight that each sync of each node covers many.
const BULK_WINDOW_PER_NODE: usize = 256;
const RATE_PER_THREAD: f64 = 15_000.0;
const CHOSEN_KEYS_FROM: Key = 1 << 50;

/// Where one of these is not given, the benchmark has its own default, which its report shows.
#[derive(Args, Default)]
pub struct Setup {
    /// The ringkeep program [default: the one beside this one]
    #[arg(long, value_name = "FILE")]
    binary: Option<PathBuf>,
    /// Where to make a folder for the ring. It must be on a real disk, and is removed unless the run fails
    #[arg(long, default_value = "target")]
    dir: PathBuf,
    /// Keep the folder, with the logs, the history, each second's figures and the events
    #[arg(long)]
    keep: bool,
    #[arg(long, value_parser = values::count)]
    pub(super) nodes: Option<usize>,
    #[arg(long, value_parser = values::count)]
    hosts: Option<usize>,
    #[arg(long)]
    replicas: Option<u8>,
    /// The share of nodes whose port is closed, as if by a NAT
    #[arg(long, value_name = "SHARE", default_value_t = 0.0, value_parser = ringkeep_wan::parse_share)]
    hidden: f64,
    /// Send all requests through this many gateways in the first region, with 1 Gbit/s each
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u8))]
    gateways: u8,
    /// The cores of the gateways, as for `taskset -c`. Given again, they go to the gateways in turn
    #[arg(long, value_name = "LIST", requires = "gateways")]
    gateway_cpus: Vec<String>,
    /// Redis connections from each thread to each node, for gets and for writes. A reply waits for those before it
    #[arg(long, default_value = "16", value_parser = values::count)]
    connections: usize,
    /// The load's threads [default: 2, and more for a high rate through gateways]
    #[arg(long, value_parser = values::count)]
    load_threads: Option<usize>,
    /// Records to preload
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..1 << 40))]
    keys: Option<u64>,
    /// Bytes in a value: one length, or a range
    #[arg(long, value_parser = values::value_len)]
    value_len: Option<values::ValueLen>,
    /// Requests a second
    #[arg(long, value_parser = values::rate)]
    rate: Option<f64>,
    /// How long to measure
    #[arg(long, value_parser = values::seconds)]
    seconds: Option<Duration>,
    #[arg(long, value_enum)]
    protocol: Option<Protocol>,
    #[command(flatten)]
    ages: crate::Ages,
    /// Names the keys and values [default: a new one]
    #[arg(long)]
    seed: Option<u64>,
    /// Passed to every `ringkeep node`
    #[arg(last = true)]
    node_args: Vec<String>,
}

/// A benchmark's defaults.
pub struct Shape {
    pub nodes: usize,
    /// By default, one for each node.
    pub hosts: Option<usize>,
    pub replicas: u8,
    pub keys: u64,
    /// By default, 200 to 800.
    pub value_len: Option<usize>,
    /// By default, [`RATE_PER_NODE`] for each node.
    pub rate: Option<f64>,
    pub seconds: u64,
    pub protocol: Protocol,
    pub network: Network,
    pub cpus: Option<String>,
    pub node_args: &'static [&'static str],
}

pub enum Network {
    Loopback,
    /// If it has `watch` set, it is lifted for the preload and for [`Trial::fill`].
    Emulated(Emulation),
    /// They start out [lifted](Conditions::lifted).
    Links(Conditions),
}

impl Default for Shape {
    fn default() -> Shape {
        Shape {
            nodes: 500,
            hosts: None,
            replicas: 7,
            keys: 50_000,
            value_len: None,
            rate: None,
            seconds: 60,
            protocol: Protocol::Http,
            network: Network::Loopback,
            cpus: None,
            node_args: &[],
        }
    }
}

pub struct Trial {
    pub ring: Ring,
    pub hosts: usize,
    /// For `catalog`, with no end.
    pub options: LoadOptions,
    /// How long to measure.
    pub seconds: Duration,
    pub history: History,
    began: Micros,
    events: String,
    /// For each measurement, the share of the machine's CPU time that anything used.
    busy: Vec<f64>,
    /// For each measurement on an emulated network.
    late: Vec<Lateness>,
}

/// The folder is removed afterwards if the report says `passed`.
pub fn in_new_folder(parent: &Path, keep: bool, run: impl FnOnce(&Path) -> Result<Value>) -> Result<Value> {
    let dir =
        std::fs::create_dir_all(parent).and_then(|()| tempfile::TempDir::with_prefix_in("bench-", parent));
    let mut dir = dir.with_context(|| format!("cannot make a folder in {}", parent.display()))?;
    let report = run(dir.path());
    if keep || !report.as_ref().is_ok_and(|report| report["passed"] == true) {
        dir.disable_cleanup(true);
        eprintln!("kept {}", dir.path().display());
    }
    report
}

impl Setup {
    /// With every default of the benchmark.
    pub fn plain(binary: Option<PathBuf>, dir: PathBuf) -> Setup {
        Setup { binary, dir, ..Setup::default() }
    }

    /// Forms and preloads a ring, runs `measure`, and checks all that it added to the history.
    pub fn run(&self, shape: Shape, measure: impl FnOnce(&mut Trial) -> Result<Value>) -> Result<Value> {
        in_new_folder(&self.dir, self.keep, |dir| self.run_in(dir.to_owned(), shape, measure))
    }

    fn run_in(
        &self,
        dir: PathBuf,
        shape: Shape,
        measure: impl FnOnce(&mut Trial) -> Result<Value>,
    ) -> Result<Value> {
        let nodes = self.nodes.unwrap_or(shape.nodes);
        let hosts = self.hosts.or(shape.hosts).unwrap_or(nodes).min(nodes);
        let dataset = Dataset::new(self.seed.unwrap_or(rand::random::<u32>().into()), shape.keys);
        let usual = shape.value_len.map_or(dataset, |len| dataset.with_value_len(len));
        let dataset = self.value_len.map_or(usual, |len| len.apply(usual));
        // The default counts would fill the disk with large values, so they shrink to as many bytes.
        let scale = (usual.value_len_max as f64 / dataset.value_len_max as f64).min(1.0);
        let dataset =
            Dataset { keys: self.keys.unwrap_or((shape.keys as f64 * scale).ceil() as u64), ..dataset };
        let rate = self.rate.unwrap_or(scale * shape.rate.unwrap_or(RATE_PER_NODE * nodes as f64));
        let options = LoadOptions {
            protocol: self.protocol.unwrap_or(shape.protocol),
            threads: self.load_threads.unwrap_or(match self.gateways {
                0 => 2,
                _ => ((rate / RATE_PER_THREAD) as usize).max(2),
            }),
            connections: self.connections,
            ages: self.ages,
            window: match shape.network {
                Network::Loopback => 2048,
                Network::Emulated(_) => 8 * nodes,
                Network::Links(_) => BULK_WINDOW_PER_NODE * nodes,
            },
            ..LoadOptions::new(dataset, Workload::catalog(), rate)
        };
        let mut ring_options = RingOptions {
            replicas: self.replicas.unwrap_or(shape.replicas),
            hidden_share: self.hidden,
            cpus: shape.cpus.into_iter().collect(),
            args: shape
                .node_args
                .iter()
                .map(|arg| arg.to_string())
                .chain(self.node_args.iter().cloned())
                .collect(),
            ..RingOptions::new(values::binary(&self.binary)?, dir)
        };
        let (began, busy_before) =
            (clock::now(), busy_during(|| std::thread::sleep(Duration::from_millis(500))).1);
        eprintln!("starting {nodes} nodes in {}", ring_options.dir.display());
        match &shape.network {
            Network::Emulated(emulation) => ring_options.emulation = Some(emulation.clone()),
            Network::Links(conditions) => ring_options.links = Some(conditions.lifted()),
            Network::Loopback => {}
        }
        let mut trial = Trial {
            ring: Ring::start(ring_options, nodes, hosts)?,
            hosts,
            seconds: self.seconds.unwrap_or(Duration::from_secs(shape.seconds)),
            history: History::new(dataset),
            options,
            began,
            events: String::new(),
            busy: Vec::new(),
            late: Vec::new(),
        };
        trial.ring.wait_whole(SETTLE_LIMIT)?;
        let formed = trial.note("formed");
        trial.write_in_bulk(|targets, options| crate::preload(targets, options, 0..dataset.keys))?;
        let preloaded = trial.note("preloaded");
        for gateway in 0..self.gateways.into() {
            trial.ring.open_gateway(self.gateway_cpus.iter().cycle().nth(gateway).cloned())?;
        }
        let figures = measure(&mut trial).and_then(|figures| trial.ring.ensure_no_crash().map(|()| figures));
        trial.ring.kill_all(&[trial.ring.members(), trial.ring.gateways.clone()].concat());
        let verdict = crate::check(&trial.history, Duration::ZERO);
        eprintln!("{verdict}");
        let passed = verdict.passed() && figures.as_ref().is_ok_and(|figures| figures["passed"] != false);
        if self.keep || !passed {
            trial.save()?;
        }
        let mut report = figures?;
        report["passed"] = passed.into();
        report["check"] = verdict.to_json();
        if let Some(max_ms) = trial.late.iter().map(|late| late.max_ms).max() {
            let seconds: u64 = trial.late.iter().map(|late| late.seconds).sum();
            report["emulation_late"] = json!({ "max_ms": max_ms, "seconds": seconds });
        }
        report["setup"] = json!({
            "nodes": nodes,
            "hosts": hosts,
            "gateways": self.gateways,
            "replicas": trial.ring.options.replicas,
            "dataset": dataset,
            "rate": rate,
            "seconds": trial.seconds.as_secs_f64(),
            "protocol": trial.options.protocol,
            "forming_s": clock::seconds(formed - began).round(),
            "preload_s": clock::seconds(preloaded - formed).round(),
            "machine_busy_percent": { "before": busy_before, "during": super::spread(trial.busy) },
        });
        Ok(report)
    }
}

impl Trial {
    /// Runs `write` at full speed, if the emulated network can be lifted.
    fn write_in_bulk(&mut self, write: impl FnOnce(&Targets, &LoadOptions) -> Result<History>) -> Result<()> {
        let usual = self.ring.options.emulation.clone().filter(|emulation| emulation.watch);
        let mut options = self.options.clone();
        if usual.is_some() {
            self.ring.emulate(|emulation| emulation.wan = None)?;
            options.window = BULK_WINDOW_PER_NODE * self.ring.nodes.len();
        }
        self.history.extend(write(&self.ring.targets(), &options)?);
        let Some(usual) = usual else { return Ok(()) };
        self.ring.wait_whole(SETTLE_LIMIT)?;
        self.ring.emulate(|emulation| *emulation = usual)?;
        // The nodes must learn the round trips again.
        std::thread::sleep(WARM_UP);
        Ok(())
    }

    /// Goes back to the easy conditions that real links started with.
    pub fn lift_links(&self) {
        if let Some((links, lifted)) = self.ring.links.as_ref().zip(self.ring.options.links.clone()) {
            links.internet.set(lifted);
        }
    }

    /// Returns the time.
    pub fn note(&mut self, event: &str) -> Micros {
        let now = clock::now();
        eprintln!("{:7.1} s  {event}", clock::seconds(now - self.began));
        let _ = writeln!(self.events, "{:.3} {event}", clock::seconds(now));
        now
    }

    pub fn start(&self, options: LoadOptions) -> Load {
        Load::start(&self.ring.targets(), options)
    }

    /// Stops a load, keeps its records for the check, and returns a copy.
    pub fn stop(&mut self, load: Load) -> History {
        let history = load.stop();
        self.history.extend(history.clone());
        history
    }

    /// Stops a load, and gives the figures of its requests that were due from this time on.
    pub fn figures(&mut self, load: Load, from: Micros) -> Figures {
        Figures::of(&self.stop(load).records, from..)
    }

    /// Lets time pass.
    pub fn watch(&mut self, time: Duration, mut churn: Option<&mut Churn>) -> Result<()> {
        let end = clock::now() + clock::micros(time);
        self.measuring(|trial| {
            while clock::now() < end {
                std::thread::sleep(clock::until(end).min(churn::TICK));
                trial.ring.ensure_no_crash()?;
                let events =
                    churn.as_mut().map(|churn| churn.tick(&mut trial.ring, clock::now())).transpose()?;
                events.iter().flatten().for_each(|event| _ = trial.note(event));
            }
            Ok(())
        })
    }

    /// Notes how busy the machine was meanwhile, and how late the emulation ran.
    pub fn measuring<T>(&mut self, work: impl FnOnce(&mut Trial) -> T) -> T {
        self.ring.take_lateness();
        let (result, busy) = busy_during(|| work(self));
        self.late.extend(self.ring.take_lateness().inspect(warn_if_late));
        self.busy.push(busy);
        result
    }

    /// The range that a node owns.
    pub fn range_of(&self, node: usize) -> Result<Range> {
        let status = self.ring.status(node)?;
        status
            .ranges
            .into_iter()
            .find(|range| range.end == status.id)
            .context("a node holds no range of its own")
    }

    /// Writes new keys that all fall in one range, and returns them.
    pub fn fill(&mut self, range: &Range, count: usize) -> Result<Vec<Key>> {
        let (start, end): (Id, Id) = (range.start.parse()?, range.end.parse()?);
        let dataset = self.options.dataset;
        let from = rand::random_range(CHOSEN_KEYS_FROM..2 * CHOSEN_KEYS_FROM);
        let keys: Vec<Key> = crate::keys_within(dataset, (start, end), from..).take(count).collect();
        let id = self.ring.locate(self.ring.any_member()?, &dataset.name(keys[0]))?.key_id;
        anyhow::ensure!(
            range.contains(&id),
            "this ringkeep hashes keys in another way than this ringkeep-load"
        );
        self.write_in_bulk(|targets, options| {
            until_answered(targets, options, keys.iter().copied(), Intent::Create(1))
        })?;
        Ok(keys)
    }

    pub fn read_back(&mut self, keys: Vec<Key>) -> Result<()> {
        let count = keys.len();
        self.history.extend(crate::read_back(&self.ring.targets(), &self.options, keys)?);
        self.note(&format!("read {count} keys back"));
        Ok(())
    }

    fn save(&self) -> Result<()> {
        let (dir, mut summary) = (&self.ring.options.dir, Summary::new(FINE));
        summary.record(&self.history.records);
        summary.save_series(&dir.join("series.jsonl"))?;
        std::fs::write(dir.join("events"), &self.events)?;
        crate::archive::save(&self.history, &dir.join("history"))
    }
}

fn warn_if_late(Lateness { seconds, max_ms, .. }: &Lateness) {
    if *seconds > 0 {
        eprintln!(
            "warning: in {seconds} of those seconds the emulated network ran late, by up to {max_ms} ms"
        );
    }
}

/// The percentage of the whole machine's CPU time that was used while `work` ran.
fn busy_during<T>(work: impl FnOnce() -> T) -> (T, f64) {
    let sample = || {
        let stat = std::fs::read_to_string("/proc/stat").unwrap_or_default();
        let ticks: Vec<f64> =
            stat.split_whitespace().skip(1).take(8).filter_map(|n| n.parse().ok()).collect();
        (ticks.iter().sum::<f64>(), ticks.iter().skip(3).take(2).sum::<f64>())
    };
    let ((all_before, idle_before), result, (all, idle)) = (sample(), work(), sample());
    (result, (100.0 * (1.0 - (idle - idle_before) / (all - all_before).max(1.0))).round())
}
