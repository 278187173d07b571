//! A ring of real `ringkeep` processes on this machine, or this machine's part of a larger one.

mod gateways;
mod observe;
mod process;
pub mod status;
mod usage;

use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::ops::Range;
use std::path::PathBuf;
use std::process::ExitStatus;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::seq::IndexedRandom;
pub use ringkeep_net::{BadLine, Emulation, Wan};
use ringkeep_net::{DELAY_LINE_ENV, DelayLine, EMULATE_ENV, Ports};

use crate::links::{Conditions, Links};
use crate::priority::urgently;
use crate::targets::{Endpoint, Targets};
pub use process::{NodeSpec, Process, Signal};
pub use usage::{Cost, Meter, Reading, Usage};

const DELAY_LINE_PIPE: &str = "delay-line";
const SEEDS: usize = 3;
const JOIN_LIMIT: Duration = Duration::from_secs(120);
const JOIN_WAVE_MAX: usize = 64;

pub fn emulation_of(wan: Wan) -> Emulation {
    Emulation { wan: Some(wan), ..Emulation::default() }
}

/// A random one, so that clusters side by side never meet.
pub fn own_loopback() -> Ipv4Addr {
    Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), 1)
}

#[derive(Clone, Debug)]
pub struct RingOptions {
    pub binary: PathBuf,
    /// Holds `nodeN/` and `nodeN.log` for each node. It is left in place afterwards.
    pub dir: PathBuf,
    pub replicas: u8,
    /// Of the peer ports. By default [`own_loopback`].
    pub ip: IpAddr,
    /// Of the client ports. By default `ip` if that is a loopback address, or else 127.0.0.1.
    pub client_ip: Option<IpAddr>,
    /// Each node takes the next three free ports from here up.
    pub base_port: u16,
    /// Set `watch` in it if it is to change, as it does for [`Ring::cut`].
    pub emulation: Option<Emulation>,
    /// The share of nodes that are behind an emulated NAT, as far as that leaves three open.
    pub hidden_share: f64,
    /// Gives each node a network namespace of its own, and links with these conditions.
    pub links: Option<Conditions>,
    /// Where the [`DelayLine`] of each machine takes bundles from the others.
    pub bundle_port: Option<u16>,
    pub args: Vec<String>,
    pub env: Vec<(String, String)>,
    /// Lists for `taskset -c`, given to the nodes in turn.
    pub cpus: Vec<String>,
    /// A file to keep the node list in, for generators in other processes.
    pub node_list: Option<PathBuf>,
}

impl RingOptions {
    pub fn new(binary: impl Into<PathBuf>, dir: impl Into<PathBuf>) -> RingOptions {
        RingOptions {
            binary: binary.into(),
            dir: dir.into(),
            replicas: 7,
            ip: own_loopback().into(),
            client_ip: None,
            base_port: 15000,
            emulation: None,
            hidden_share: 0.0,
            links: None,
            bundle_port: None,
            args: Vec::new(),
            env: Vec::new(),
            cpus: Vec::new(),
            node_list: None,
        }
    }
}

pub struct Node {
    pub spec: NodeSpec,
    /// `None` before it starts and after a kill.
    pub process: Option<Process>,
    /// Whether it was told to stop or to leave.
    dismissed: bool,
    /// Whether an emulated NAT lets in only answers.
    pub is_hidden: bool,
}

/// Nodes are numbered in the order they were made, and keep their numbers. Dropping it kills them all.
pub struct Ring {
    pub options: RingOptions,
    pub nodes: Vec<Node>,
    pub invitation: PathBuf,
    pub links: Option<Links>,
    /// If there are any, load enters by these nodes alone.
    pub gateways: Vec<usize>,
    /// A gateway that has clients of its own, and is none of [`Ring::targets`].
    pub private_gateway: Option<usize>,
    /// Nodes elsewhere. If there are none, newcomers join through this ring's own.
    seeds: Vec<SocketAddr>,
    targets: Targets,
    next_port: u16,
    commands: Vec<Process>,
    delay_line: Option<DelayLine>,
}

impl Ring {
    /// Founds a ring and grows it. Node `i` is on host `host{i % hosts}`. Returns once all are ready.
    pub fn start(options: RingOptions, nodes: usize, hosts: usize) -> Result<Ring> {
        let mut ring = Ring::found(options, "host0")?;
        while ring.nodes.len() < nodes {
            // No node is ready before there are three hosts.
            let size = (ring.nodes.len() * 2).clamp(3, ring.nodes.len() + JOIN_WAVE_MAX).min(nodes);
            for index in ring.nodes.len()..size {
                ring.add(&format!("host{}", index % hosts))?;
            }
            ring.wait_ready(JOIN_LIMIT)?;
        }
        ring.wait_ready(JOIN_LIMIT)?;
        Ok(ring)
    }

    /// Runs `init` and `invite`, and starts node 0.
    pub fn found(options: RingOptions, host: &str) -> Result<Ring> {
        let invitation = options.dir.join("invitation");
        let mut ring = Ring::attach(options, invitation, Vec::new())?;
        let founder = ring.create(host)?;
        let (data, invitation) =
            (ring.nodes[founder].spec.data.to_string_lossy(), ring.invitation.to_string_lossy());
        ring.run(&["init", "--data", &data, "--replicas", &ring.options.replicas.to_string()])?;
        ring.run(&["invite", "--data", &data, "--out", &invitation])?;
        ring.nodes[founder].spec.invite = None;
        ring.restart(founder)?;
        Ok(ring)
    }

    /// No nodes yet. Those that are added join a ring that exists.
    pub fn attach(mut options: RingOptions, invitation: PathBuf, seeds: Vec<SocketAddr>) -> Result<Ring> {
        if options.hidden_share > 0.0 {
            options.emulation.get_or_insert_default().watch = true;
        }
        let RingOptions { binary, dir, base_port, .. } = &options;
        ensure!(binary.is_file(), "{} does not exist; run `cargo build --release`", binary.display());
        std::fs::create_dir_all(dir).with_context(|| format!("cannot create {}", dir.display()))?;
        let (next_port, targets) = (*base_port, Targets::default());
        let is_wan = options.emulation.as_ref().is_some_and(|emulation| emulation.wan.is_some());
        let delay_line = is_wan.then(|| {
            urgently(|| DelayLine::start(&dir.join(DELAY_LINE_PIPE), options.ip, options.bundle_port))
        });
        let delay_line =
            delay_line.transpose().with_context(|| format!("cannot start a delay line on {}", options.ip))?;
        let ring = Ring {
            links: options.links.clone().map(Links::new),
            options,
            nodes: Vec::new(),
            gateways: Vec::new(),
            private_gateway: None,
            invitation,
            seeds,
            targets,
            next_port,
            commands: Vec::new(),
            delay_line,
        };
        ring.write_emulation()?;
        Ok(ring)
    }

    /// Follows the nodes as they start and stop.
    pub fn targets(&self) -> Targets {
        self.targets.clone()
    }

    /// Starts a new node, and does not wait for it.
    pub fn add(&mut self, host: &str) -> Result<usize> {
        let node = self.create(host)?;
        self.restart(node)?;
        Ok(node)
    }

    /// A new node whose spec can be altered before [`Ring::restart`] starts it.
    pub fn create(&mut self, host: &str) -> Result<usize> {
        let index = self.nodes.len();
        let (endpoint, peer, namespace) = self.take_addresses()?;
        let (hidden, open): (Vec<_>, Vec<_>) =
            self.members().into_iter().partition(|it| self.nodes[*it].is_hidden);
        let hidden_max = self.options.hidden_share * (hidden.len() + open.len() + 1) as f64;
        let is_hidden = open.len() + self.seeds.len() >= SEEDS && (hidden.len() + 1) as f64 <= hidden_max;
        let mut join = self.seeds.clone();
        if join.is_empty() {
            join = open.into_iter().map(|node| self.nodes[node].spec.peer).collect();
        }
        let RingOptions { binary, dir, args, env, cpus, emulation, .. } = &self.options;
        let emulate =
            emulation.as_ref().map(|_| (EMULATE_ENV.into(), self.emulation_path().display().to_string()));
        let line = self
            .delay_line
            .as_ref()
            .map(|_| (DELAY_LINE_ENV.into(), dir.join(DELAY_LINE_PIPE).display().to_string()));
        let spec = NodeSpec {
            binary: binary.clone(),
            data: dir.join(format!("node{index}")),
            log: dir.join(format!("node{index}.log")),
            endpoint,
            peer,
            host: host.to_owned(),
            invite: Some(self.invitation.clone()),
            join: join.sample(&mut rand::rng(), SEEDS).copied().collect(),
            args: args.clone(),
            env: env.iter().cloned().chain(emulate).chain(line).collect(),
            cpus: cpus.iter().cycle().nth(index).cloned(),
            namespace,
        };
        self.nodes.push(Node { spec, process: None, dismissed: false, is_hidden });
        Ok(index)
    }

    /// Starts a node from its spec, after killing it if it runs.
    pub fn restart(&mut self, node: usize) -> Result<()> {
        self.kill(node);
        if self.nodes[node].is_hidden {
            self.write_emulation()?;
        }
        let takes_load =
            self.gateways.contains(&node) || self.gateways.is_empty() && self.private_gateway != Some(node);
        let node = &mut self.nodes[node];
        (node.process, node.dismissed) = (Some(node.spec.spawn()?), false);
        if takes_load {
            self.targets.add(node.spec.endpoint);
        }
        self.publish()
    }

    pub fn restart_at_new_address(&mut self, node: usize) -> Result<()> {
        self.kill(node);
        let addresses = self.take_addresses()?;
        let spec = &mut self.nodes[node].spec;
        (spec.endpoint, spec.peer, spec.namespace) = addresses;
        self.restart(node)
    }

    /// SIGKILL. Its data folder stays.
    pub fn kill(&mut self, node: usize) {
        self.kill_all(&[node]);
    }

    /// Signals them all before it waits for any.
    pub fn kill_all(&mut self, nodes: &[usize]) {
        for &node in nodes {
            if self.nodes[node].process.is_some() {
                self.targets.mark_killed(self.nodes[node].spec.endpoint);
            }
        }
        // A generator must find the mark by the time that its connection breaks.
        let _ = self.publish();
        nodes.iter().for_each(|&node| self.signal(node, Signal::KILL));
        nodes.iter().for_each(|&node| self.nodes[node].process = None);
    }

    /// Load goes on entering through it until a probe of its readiness fails.
    pub fn pause(&mut self, node: usize) {
        self.signal(node, Signal::STOP);
    }

    pub fn resume(&mut self, node: usize) {
        self.signal(node, Signal::CONT);
    }

    /// SIGTERM. Does not wait.
    pub fn terminate(&mut self, node: usize) {
        self.dismiss(node);
        self.signal(node, Signal::TERM);
    }

    /// Runs `ringkeep leave` in the background.
    pub fn leave(&mut self, node: usize) -> Result<()> {
        self.dismiss(node);
        let log = std::fs::File::options().create(true).append(true).open(&self.nodes[node].spec.log)?;
        let mut command = Process::command();
        command.arg(&self.options.binary).args(["leave", "--node", &self.url(node)]);
        command.stdout(log.try_clone()?).stderr(log);
        self.commands.retain_mut(|command| command.exit_status().is_none());
        self.commands.push(Process::spawn(command)?);
        Ok(())
    }

    pub fn wait_exit(&mut self, node: usize, limit: Duration) -> Result<ExitStatus> {
        let Node { spec, process, .. } = &mut self.nodes[node];
        let status = process.as_mut().context("the node was not running")?.wait(limit);
        status.with_context(|| format!("node {node} still runs after {limit:?}:\n{}", spec.log_tail()))
    }

    /// Loses everything that the first nodes send to the second. Call it twice for a cut both ways.
    pub fn cut(&mut self, from: &[usize], to: &[usize]) -> Result<()> {
        let ports =
            |nodes: &[usize]| Ports::Many(nodes.iter().map(|&n| self.nodes[n].spec.peer.port()).collect());
        let block = (ports(from), ports(to));
        self.emulate(|emulation| emulation.blocked.push(block))
    }

    /// Ends every cut.
    pub fn heal(&mut self) -> Result<()> {
        self.emulate(|emulation| emulation.blocked.clear())
    }

    pub fn emulate(&mut self, edit: impl FnOnce(&mut Emulation)) -> Result<()> {
        let emulation = self.options.emulation.as_mut().filter(|emulation| emulation.watch);
        edit(emulation.context("the ring was not started with an emulation that has `watch` set")?);
        self.write_emulation()
    }

    /// The nodes that were started, and not killed or told to stop since. Not the gateways.
    pub fn members(&self) -> Vec<usize> {
        let is_running = |&n: &usize| self.nodes[n].process.is_some() && !self.nodes[n].dismissed;
        let is_gateway = |node| self.gateways.contains(&node) || self.private_gateway == Some(node);
        self.all().filter(is_running).filter(|&node| !is_gateway(node)).collect()
    }

    pub fn on_host(&self, host: &str) -> Vec<usize> {
        self.members().into_iter().filter(|&node| self.nodes[node].spec.host == host).collect()
    }

    pub fn url(&self, node: usize) -> String {
        format!("http://{}", self.nodes[node].spec.endpoint.http)
    }

    /// Runs a `ringkeep` command. Returns its standard output, or an error with all that it printed.
    pub fn run(&self, args: &[&str]) -> Result<String> {
        let output = Process::command().arg(&self.options.binary).args(args).output();
        let output = output.with_context(|| format!("cannot run {}", self.options.binary.display()))?;
        let (stdout, stderr) =
            (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
        ensure!(
            output.status.success(),
            "`ringkeep {}`: {}\n{stdout}{stderr}",
            args.join(" "),
            output.status
        );
        Ok(stdout.into_owned())
    }

    fn all(&self) -> Range<usize> {
        0..self.nodes.len()
    }

    fn signal(&mut self, node: usize, signal: Signal) {
        if let Some(process) = &mut self.nodes[node].process {
            process.signal(signal);
        }
    }

    fn dismiss(&mut self, node: usize) {
        self.nodes[node].dismissed = true;
        self.targets.remove(self.nodes[node].spec.endpoint);
        let _ = self.publish();
    }

    fn publish(&self) -> Result<()> {
        self.options.node_list.as_ref().map_or(Ok(()), |path| self.targets.save(path))
    }

    fn emulation_path(&self) -> PathBuf {
        self.options.dir.join("emulation.json")
    }

    fn write_emulation(&self) -> Result<()> {
        let Some(emulation) = &self.options.emulation else { return Ok(()) };
        let hidden =
            self.nodes.iter().filter(|node| node.is_hidden).map(|node| node.spec.peer.port()).collect();
        Emulation { hidden, ..emulation.clone() }
            .write(&self.emulation_path())
            .context("cannot write the emulation file")
    }

    /// For clients and for peers, and the namespace that they are in.
    fn take_addresses(&mut self) -> Result<(Endpoint, SocketAddr, Option<PathBuf>)> {
        let (endpoint, peer) = self.take_ports()?;
        let Some(links) = &mut self.links else { return Ok((endpoint, peer, None)) };
        let home = links.add_home(endpoint)?;
        Ok((endpoint, (home.ip, peer.port()).into(), Some(home.namespace)))
    }

    fn take_ports(&mut self) -> Result<(Endpoint, SocketAddr)> {
        let RingOptions { ip, client_ip, .. } = self.options;
        let client_ip = client_ip.unwrap_or(if ip.is_loopback() { ip } else { Ipv4Addr::LOCALHOST.into() });
        loop {
            let port = self.next_port;
            self.next_port = port.checked_add(3).with_context(|| format!("no port is free on {ip}"))?;
            let [http, resp, peer] =
                [(client_ip, port), (client_ip, port + 1), (ip, port + 2)].map(SocketAddr::from);
            if [http, resp, peer].iter().all(|addr| TcpListener::bind(addr).is_ok())
                && UdpSocket::bind(peer).is_ok()
            {
                return Ok((Endpoint { http, resp }, peer));
            }
        }
    }
}
