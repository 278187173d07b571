//! Runs one machine's nodes: a whole local ring, or a part of a ring on many machines.

use std::collections::HashSet;
use std::fs::File;
use std::io::Write;
use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use serde_json::{Value, json};
use tokio::signal::unix::SignalKind;

use super::costs::CostLog;
use super::values::{self, NetworkFile};
use crate::churn::{self, Churn, Style};
use crate::clock::{self, Micros};
use crate::load::Prober;
use crate::ring::{Emulation, Ring, RingOptions};

#[derive(Args)]
pub struct Host {
    /// The ringkeep program [default: the one beside this one]
    #[arg(long, value_name = "FILE")]
    binary: Option<PathBuf>,
    /// A new folder, for the nodes' data and logs, the node list (`nodes`), `events` and `pid`
    #[arg(long)]
    dir: PathBuf,
    /// Join the ring that this invitation is for. Without it, a ring is founded, and DIR/invitation written
    #[arg(long, value_name = "FILE", requires = "join")]
    invite: Option<PathBuf>,
    /// Peer addresses of seeds. Each node is given three of them at random
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', value_parser = values::address)]
    join: Vec<SocketAddr>,
    /// Run this folder, which `ringkeep init` made, as node 0
    #[arg(long, value_name = "DIR", requires = "invite")]
    founder: Option<PathBuf>,
    #[arg(long, default_value_t = 7, conflicts_with = "invite")]
    replicas: u8,
    #[arg(long, default_value = "16", value_parser = values::count)]
    nodes: usize,
    /// Host labels, given to the nodes in turn [default: one for each node]
    #[arg(long = "host", value_name = "LABEL", value_delimiter = ',')]
    labels: Vec<String>,
    /// The address that peers reach this machine at
    #[arg(long, default_value = "127.0.0.1")]
    ip: IpAddr,
    /// The client ports' address. Nodes serve other machines only with a token file [default: loopback]
    #[arg(long)]
    client_ip: Option<IpAddr>,
    /// Node i has HTTP on port P+3i, the Redis protocol on P+3i+1 and peers on P+3i+2, if those are free
    #[arg(long, value_name = "P", default_value_t = 7400)]
    base_port: u16,
    /// Emulate the delays, loss and uplinks of an internet of eight regions
    #[arg(long)]
    wan: bool,
    #[command(flatten)]
    network: NetworkFile,
    /// Put all of these machines' nodes in these regions of the network. Give every machine the same list
    /// [default: each node draws a region]
    #[arg(long, value_name = "HOST=REGION", value_delimiter = ',', value_parser = values::machine)]
    machines: Vec<(IpAddr, String)>,
    /// The share of nodes whose port is closed, as if by a NAT
    #[arg(long, value_name = "SHARE", default_value_t = 0.0, value_parser = ringkeep_wan::parse_share)]
    hidden: f64,
    /// This often, add each node's traffic, addresses met, CPU and memory to DIR/costs.jsonl
    #[arg(long, value_name = "SECONDS", value_parser = values::seconds)]
    costs_every: Option<Duration>,
    /// Pass emulated datagrams between machines in bundles, on this UDP port. Give every machine the same
    #[arg(long, value_name = "PORT", value_parser = clap::value_parser!(u16).range(1..))]
    bundle_port: Option<u16>,
    /// Spread the nodes' starts over this time
    #[arg(long, value_name = "SECONDS", default_value = "5", value_parser = values::seconds)]
    start_over: Duration,
    /// A list of none, steady or rough. One with @TIME (Unix seconds or +SECONDS) starts then. Of the
    /// others, the first starts at once, and SIGUSR2 steps to the next
    #[arg(long, value_name = "STYLE[@TIME]", value_delimiter = ',', value_parser = phase)]
    churn: Vec<(Option<Micros>, Style)>,
    /// How many nodes join in a burst. SIGUSR1 starts one
    #[arg(long, value_name = "NODES", default_value_t = 0)]
    burst: usize,
    /// Also start a burst at this time
    #[arg(long, value_name = "TIME", value_parser = values::time)]
    burst_at: Option<Micros>,
    #[arg(long, value_name = "SECONDS", default_value = "60", value_parser = values::seconds)]
    burst_over: Duration,
    /// The one seed that a burst joins through [default: the first of --join, or else the oldest node here]
    #[arg(long, value_name = "HOST:PORT", value_parser = values::address)]
    burst_seed: Option<SocketAddr>,
    /// Passed to every `ringkeep node`
    #[arg(last = true)]
    node_args: Vec<String>,
}

fn phase(text: &str) -> Result<(Option<Micros>, Style)> {
    let (style, time) = text.split_once('@').unzip();
    let style = clap::ValueEnum::from_str(style.unwrap_or(text), true).map_err(anyhow::Error::msg)?;
    Ok((time.map(values::time).transpose()?, style))
}

/// When each of `count` nodes starts: once in each equal part of the time.
fn stagger(count: usize, over: Duration) -> impl Iterator<Item = Micros> {
    let now = clock::now();
    (0..count).map(move |nth| {
        now + clock::micros(over.mul_f64((nth as f64 + rand::random::<f64>()) / count as f64))
    })
}

impl Host {
    pub fn run(mut self) -> Result<Value> {
        let (stops, bursts) =
            (super::count_stop_signals()?, super::count_signals(&[SignalKind::user_defined1()])?);
        let steps = super::count_signals(&[SignalKind::user_defined2()])?;
        steps.fetch_add(1, Relaxed);
        let mut ring = self.open()?;
        let mut events = File::create(self.dir.join("events"))?;
        let mut note = |event: &str| {
            eprintln!("{event}");
            writeln!(
                events,
                "{:.3} {}",
                clock::seconds(clock::now()),
                event.lines().next().unwrap_or_default()
            )
        };
        std::fs::write(self.dir.join("pid"), format!("{}\n", std::process::id()))?;
        note("start")?;
        // Each with its own seed, if it is part of a burst.
        let mut starts: Vec<_> =
            stagger(self.nodes - ring.nodes.len(), self.start_over).map(|at| (at, None)).collect();
        let mut awaited = Some(Prober::start(&ring.targets(), None));
        let mut churn = Churn::new(Style::None, rand::random());
        let mut crashes = 0;
        let mut costs =
            self.costs_every.map(|every| CostLog::start(&self.dir.join("costs.jsonl"), every)).transpose()?;
        let (mut late_max_ms, mut late_seconds) = (0, HashSet::new());
        self.churn.sort_by_key(|(time, _)| *time);
        while stops.load(Relaxed) == 0 {
            std::thread::sleep(churn::TICK);
            let now = clock::now();
            for (_, seed) in starts.extract_if(.., |(at, _)| *at <= now) {
                let node = ring.create(&self.label(ring.nodes.len()))?;
                if let Some(seed) = seed {
                    ring.nodes[node].spec.join = vec![seed];
                }
                ring.restart(node)?;
            }
            let live = ring.targets().live();
            if awaited.take_if(|_| starts.is_empty() && live.iter().all(|(_, ready)| *ready)).is_some() {
                note(&format!("ready {}", live.len()))?;
            }
            if bursts.swap(0, Relaxed) > 0 || self.burst_at.take_if(|at| *at <= now).is_some() {
                let oldest = ring.members().first().map(|&node| ring.nodes[node].spec.peer);
                let seed = self.burst_seed.or(self.join.first().copied()).or(oldest);
                starts.extend(stagger(self.burst, self.burst_over).map(|at| (at, seed)));
                awaited = Some(Prober::start(&ring.targets(), None));
                note("burst")?;
            }
            for (at, _) in self.churn.iter_mut().filter(|(at, _)| at.is_none()).take(steps.swap(0, Relaxed)) {
                *at = Some(now);
            }
            for (_, style) in self.churn.extract_if(.., |(at, _)| at.is_some_and(|at| at <= now)) {
                churn.style = style;
                if ring.options.emulation.as_ref().is_some_and(|emulation| emulation.watch) {
                    ring.emulate(|emulation| style.impair(emulation))?;
                }
                note(&format!("churn {style:?}").to_lowercase())?;
            }
            churn.tick(&mut ring, now)?.iter().try_for_each(|event| note(event))?;
            if let Some(late) = ring.take_lateness().filter(|late| late.seconds > 0) {
                late_max_ms = late_max_ms.max(late.max_ms);
                if late_seconds.insert(now / clock::SECOND) {
                    note(&format!("emulation late by {} ms", late.max_ms))?;
                }
            }
            if let Some(costs) = &mut costs {
                costs.tick(&ring);
            }
            if let Err(error) = ring.ensure_no_crash() {
                crashes += 1;
                note(&format!("crash {error}"))?;
                ensure!(!ring.members().is_empty() || !starts.is_empty(), "every node has ended");
            }
        }
        Ok(json!({
            "passed": crashes == 0,
            "nodes": ring.members().len(),
            "departures": churn.departures,
            "crashes": crashes,
            "emulation_late": { "max_ms": late_max_ms, "seconds": late_seconds.len() },
        }))
    }

    fn open(&self) -> Result<Ring> {
        let is_new = self.dir.read_dir().map_or(true, |mut entries| entries.next().is_none());
        ensure!(is_new, "{} is not empty; give a new --dir", self.dir.display());
        let is_wan = self.wan || self.network.is_given();
        ensure!(is_wan || self.bundle_port.is_none(), "--bundle-port needs --wan or --network");
        ensure!(is_wan || self.machines.is_empty(), "--machines needs --wan or --network");
        let wan = self.network.wan();
        let place = |(ip, name): &(IpAddr, String)| {
            Ok((*ip, wan.region_named(name).with_context(|| format!("the network has no region {name:?}"))?))
        };
        let machines = self.machines.iter().map(place).collect::<Result<_>>()?;
        let watch = self.churn.iter().any(|(_, style)| *style == Style::Rough);
        let network = is_wan.then(|| self.network.emulation()).or(watch.then(Emulation::default));
        let options = RingOptions {
            replicas: self.replicas,
            ip: self.ip,
            client_ip: self.client_ip,
            base_port: self.base_port,
            emulation: network.map(|network| Emulation { watch, machines, ..network }),
            hidden_share: self.hidden,
            bundle_port: self.bundle_port,
            args: self.node_args.clone(),
            node_list: Some(self.dir.join("nodes")),
            ..RingOptions::new(values::binary(&self.binary)?, &self.dir)
        };
        let Some(invitation) = &self.invite else { return Ring::found(options, &self.label(0)) };
        ensure!(
            invitation.is_file(),
            "{} does not exist; `ringkeep invite` writes one",
            invitation.display()
        );
        let mut ring = Ring::attach(options, invitation.clone(), self.join.clone())?;
        if let Some(data) = &self.founder {
            let node = ring.create(&self.label(0))?;
            let spec = &mut ring.nodes[node].spec;
            (spec.data, spec.invite, spec.join) = (data.clone(), None, Vec::new());
            ring.restart(node)?;
        }
        Ok(ring)
    }

    fn label(&self, node: usize) -> String {
        self.labels.iter().cycle().nth(node).cloned().unwrap_or_else(|| format!("{}-{node}", self.ip))
    }
}
