//! `ringkeep host`: many nodes on one machine.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::net::IpAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{bail, ensure};
use ringkeep_node::Folder;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{Instant, sleep_until};

use crate::config_file::ConfigFile;
use crate::fleet::{Fleet, Layout, Member};
use crate::process::{interruption, say};

const RESTART_WAIT_MIN: Duration = Duration::from_secs(1);
const RESTART_WAIT_MAX: Duration = Duration::from_secs(60);

#[derive(Debug, clap::Args)]
#[command(after_help = "Examples:
  ringkeep host --dir /srv/ringkeep --nodes 16 --invite ring.invite --join seed.example.org:7402
  ringkeep host --dir /srv/ringkeep --nodes 16 --join seed.example.org:7402 -- --max-disk 50GB
  ringkeep init --data ring/node0 && ringkeep invite --data ring/node0 --out ring.invite &&
    ringkeep host --dir ring --nodes 16 --invite ring.invite --advertise-ip 192.0.2.7   # a new ring

Node i keeps its data in DIR/nodeI and its log in DIR/nodeI.log. It serves HTTP on port P+3i, the Redis \
protocol on P+3i+1 and peers on P+3i+2. DIR/nodes.json lists every node's addresses and process ID.
Caps such as --max-disk apply to each node. SIGHUP is passed on to every node.")]
pub struct Args {
    /// The folder for the nodes' folders
    #[arg(long, env = "RINGKEEP_DIR")]
    pub dir: PathBuf,
    /// How many nodes to run
    #[arg(long, env = "RINGKEEP_NODES", value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    nodes: u16,
    /// The first of the 3N ports that they use
    #[arg(long, env = "RINGKEEP_BASE_PORT", value_name = "P", default_value_t = 7400,
          value_parser = clap::value_parser!(u16).range(1..))]
    base_port: u16,
    /// An invitation, for the nodes that have yet to join
    #[arg(long, env = "RINGKEEP_INVITE", value_name = "FILE")]
    invite: Option<PathBuf>,
    /// The peer port of a node to join through. Repeat it for several [default: this host's first node]
    #[arg(long, env = "RINGKEEP_JOIN", value_name = "ADDR", value_delimiter = ',')]
    join: Vec<String>,
    /// Names the failure domain that all these nodes share [default: this machine]
    #[arg(long, env = "RINGKEEP_HOST", value_name = "LABEL")]
    host: Option<String>,
    /// The IP address on which to listen for peers
    #[arg(long, env = "RINGKEEP_LISTEN_IP", value_name = "IP", default_value = "0.0.0.0")]
    listen_ip: IpAddr,
    /// The IP address at which peers reach this host [default: what peers see]
    #[arg(long, env = "RINGKEEP_ADVERTISE_IP", value_name = "IP")]
    advertise_ip: Option<IpAddr>,
    /// The IP address of the client ports. Any but loopback needs `-- --token-file FILE`, and TLS or --allow-plaintext
    #[arg(long, env = "RINGKEEP_CLIENT_IP", value_name = "IP", default_value = "127.0.0.1")]
    client_ip: IpAddr,
    /// The pause between the starts of nodes that have yet to join
    #[arg(long, env = "RINGKEEP_STAGGER", value_name = "TIME", default_value = "500ms", value_parser = stagger)]
    stagger: Duration,
    /// Leave a node down if it crashes or is killed
    #[arg(long, env = "RINGKEEP_NO_RESTART")]
    no_restart: bool,
    #[command(flatten)]
    config: ConfigFile,
    /// Further flags for every `ringkeep node`
    #[arg(last = true, value_name = "NODE FLAGS")]
    node_flags: Vec<OsString>,
}

fn stagger(text: &str) -> Result<Duration, &'static str> {
    let pause = humantime::parse_duration(text).ok().filter(|pause| pause.as_secs() <= 3600);
    pause.ok_or("expected a time from 0s to 1h")
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let interruption = interruption()?;
    let mut fleet = Fleet::new(&args.dir, members(&args)?)?;
    say!("running {} nodes, which {} lists", fleet.members.len(), args.dir.join("nodes.json").display());
    let result = tokio::select! {
        result = supervise(&mut fleet, &args) => result,
        () = interruption => Ok(()),
    };
    fleet.stop().await;
    result
}

fn members(args: &Args) -> anyhow::Result<Vec<Member>> {
    let Args { base_port, client_ip, listen_ip, advertise_ip, .. } = *args;
    let layout = Layout { dir: args.dir.clone(), base_port, client_ip, listen_ip, advertise_ip };
    let all = (0..args.nodes).map(|index| layout.member(index)).collect::<anyhow::Result<Vec<_>>>()?;
    let has_left = |member: &Member| Folder::has_left(&member.data).unwrap_or(false);
    let first = all.iter().find(|it| it.data.exists() && !has_left(it)).unwrap_or(&all[0]).clone();
    // Nodes join in order.
    let last_to_have_run = all.iter().rfind(|it| it.data.exists() || it.log.exists()).map(|it| it.index);
    ensure!(
        first.data.exists() || !args.join.is_empty(),
        "give --invite and --join, or found a ring with `ringkeep init --data {}`",
        first.data.display()
    );
    // Nodes that met over loopback would give other hosts their loopback addresses.
    ensure!(
        !args.join.is_empty() || !first.peer.ip().is_unspecified(),
        "with no --join, nobody can tell these nodes their address; give --advertise-ip or --listen-ip"
    );
    let mut members = Vec::new();
    for mut member in all.into_iter().filter(|it| !has_left(it)) {
        let index = member.index;
        if !member.data.exists() && args.invite.is_none() {
            ensure!(
                first.data.exists() && Some(index) <= last_to_have_run,
                "node {index} has yet to join; give --invite"
            );
            say!(
                "node {index} is not started, as its folder is gone; with --invite, a new node takes its place"
            );
            continue;
        }
        args.invite.iter().for_each(|invitation| member.flag("--invite", invitation));
        args.host.iter().for_each(|host| member.flag("--host", host));
        args.join.iter().for_each(|seed| member.flag("--join", seed));
        if args.join.is_empty() && index != first.index {
            member.flag("--join", first.peer.to_string());
        }
        member.flags.extend_from_slice(&args.node_flags);
        members.push(member);
    }
    Ok(members)
}

/// Ends when no node is running or due to start.
async fn supervise(fleet: &mut Fleet, args: &Args) -> anyhow::Result<()> {
    let (mut due, began, mut joins) = (BTreeSet::new(), Instant::now(), 0);
    for (at, member) in fleet.members.iter().enumerate() {
        let is_new = !member.data.exists();
        due.insert((if is_new { began + args.stagger * joins } else { began }, at));
        joins += u32::from(is_new);
    }
    // Each node's last start, and how long to wait should it crash.
    let mut history = vec![(began, RESTART_WAIT_MIN); fleet.members.len()];
    let mut failures = 0;
    let mut hang_ups = signal(SignalKind::hangup())?;
    while !due.is_empty() || fleet.members.iter().any(|member| member.pid.is_some()) {
        let next = due.first().copied();
        let (start_at, starter) = next.unwrap_or((began, 0));
        let failed = tokio::select! {
            () = sleep_until(start_at), if next.is_some() => {
                due.pop_first();
                history[starter].0 = Instant::now();
                let Err(error) = fleet.start(starter) else { continue };
                say!("node {} failed: {error:#}", fleet.members[starter].index);
                starter
            }
            Some((at, status)) = fleet.exit() => {
                say!("{}", fleet.members[at].describe_exit(status));
                if status.success() {
                    continue;
                }
                at
            }
            _ = hang_ups.recv() => {
                fleet.hang_up();
                continue;
            }
        };
        if args.no_restart {
            failures += 1;
            continue;
        }
        let (started, wait) = &mut history[failed];
        if started.elapsed() > RESTART_WAIT_MAX {
            *wait = RESTART_WAIT_MIN;
        }
        due.insert((Instant::now() + *wait, failed));
        *wait = (*wait * 2).min(RESTART_WAIT_MAX);
    }
    if failures > 0 {
        bail!("no node is running, and {failures} of them failed");
    }
    Ok(())
}
