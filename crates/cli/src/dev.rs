//! `ringkeep dev`: a whole ring on loopback.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::net::Ipv4Addr;
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use ringkeep_client::Client;
use ringkeep_core::{REPLICAS_DEFAULT, REPLICAS_MIN};
use ringkeep_json::Status;
use ringkeep_net::Identity;
use ringkeep_node::Folder;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::fleet::{Fleet, Layout, Member};
use crate::process::{interruption, say};
use crate::ring;

const NODES_DEFAULT: u16 = 8;
const SEEDS: usize = 3;
const POLL: Duration = Duration::from_millis(100);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(15);

#[derive(Debug, clap::Args)]
#[command(after_help = "Examples:
  ringkeep dev
  ringkeep dev --nodes 16 --hosts 4 --replicas 3 --dir /tmp/ring --base-port 9000

Node i serves HTTP on 127.0.0.1:P+3i, the Redis protocol on P+3i+1 and peers on P+3i+2.
Ctrl-C stops every node, and the same DIR brings the data back.")]
pub struct Args {
    /// How many nodes, each a process [default: 8]. Those already in DIR always start
    #[arg(long, env = "RINGKEEP_NODES", value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    nodes: Option<u16>,
    /// How many host labels to spread them over [default: as last time in DIR, or one each]
    #[arg(long, env = "RINGKEEP_HOSTS", value_name = "H", value_parser = clap::value_parser!(u16).range(1..))]
    hosts: Option<u16>,
    /// Copies of each record [default: 7]
    #[arg(long, env = "RINGKEEP_REPLICAS", value_name = "R", value_parser = ring::replicas_parser())]
    replicas: Option<u8>,
    /// Where the nodes keep their data and logs
    #[arg(long, env = "RINGKEEP_DIR", default_value = "ringkeep-dev")]
    pub dir: PathBuf,
    /// The first of the 3N ports that the nodes use
    #[arg(long, env = "RINGKEEP_BASE_PORT", value_name = "P", default_value_t = 7400,
          value_parser = clap::value_parser!(u16).range(1..))]
    base_port: u16,
    /// Further flags for every `ringkeep node`
    #[arg(last = true, value_name = "NODE FLAGS")]
    node_flags: Vec<OsString>,
}

/// The flags that the nodes' own folders don't remember.
#[derive(Serialize, Deserialize)]
struct Settings {
    format: u32,
    hosts: Option<NonZero<u16>>,
}

impl Settings {
    const FILE: &str = "dev.json";
    const FORMAT: u32 = 1;

    fn load(args: &Args) -> anyhow::Result<Settings> {
        let path = args.dir.join(Settings::FILE);
        if args.hosts.is_some() || !path.exists() {
            return Ok(Settings { format: Settings::FORMAT, hosts: args.hosts.and_then(NonZero::new) });
        }
        let saved = std::fs::read(&path).ok().and_then(|json| serde_json::from_slice::<Settings>(&json).ok());
        saved
            .filter(|saved| saved.format == Settings::FORMAT)
            .with_context(|| format!("cannot read {}; give --hosts, which replaces it", path.display()))
    }

    fn save(&self, dir: &Path) -> anyhow::Result<()> {
        let path = dir.join(Settings::FILE);
        std::fs::write(&path, serde_json::to_vec(self)?)
            .with_context(|| format!("cannot write {}", path.display()))
    }
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let interruption = interruption()?;
    let ip = Ipv4Addr::LOCALHOST.into();
    let layout = Layout {
        dir: args.dir.clone(),
        base_port: args.base_port,
        client_ip: ip,
        listen_ip: ip,
        advertise_ip: None,
    };
    let (founder, invitation) = (Layout::data(&args.dir, 0), args.dir.join("ring.invite"));
    let nodes = args.nodes.max(count_folders(&args.dir)).unwrap_or(NODES_DEFAULT);
    let settings = Settings::load(&args)?;
    let hosts = settings.hosts.map_or(nodes, NonZero::get).min(nodes);
    let replicas = choose_replicas(&args, nodes, hosts, &invitation)?;
    let members = members(&args, &layout, nodes, hosts, &invitation)?;
    let ports = crate::node::client_ports(&members.first().context("every node has left this ring")?.flags)?;
    let token_file = ports.token_file.as_deref().or(ports.read_token_file.as_deref());
    let clients: Vec<_> =
        members.iter().map(|member| Client::at(member.http, token_file)).collect::<Result<_, _>>()?;
    let mut fleet = Fleet::new(&args.dir, members)?;
    settings.save(&args.dir)?;
    if !invitation.exists() {
        if !founder.exists() {
            Folder::init(&founder, replicas)?;
        }
        let authority = crate::signer::load_authority(&founder)?;
        authority.invite(ring::terms_of(&authority, &founder, None)?).save(&invitation)?;
    }

    let life = async {
        say!(
            "starting {} nodes on {hosts} hosts in {}, with --replicas {replicas}",
            fleet.members.len(),
            args.dir.display()
        );
        for at in 0..fleet.members.len() {
            fleet.start(at)?;
        }
        tokio::select! {
            () = wait_until_settled(&clients), if ports.tls_cert.is_none() => {}
            // Only the user knows the name on the certificate, and who signed it.
            () = async {}, if ports.tls_cert.is_some() => {}
            Some((at, status)) = fleet.exit() => bail!("{}", fleet.members[at].describe_exit(status)),
        }
        if ports.tls_cert.is_some() {
            let port = args.base_port;
            say!(
                "started, with TLS. To wait for the ring:\n  {} check --wait 60 --node https://NAME:{port}",
                program()
            );
        } else {
            welcome(&fleet.members, layout.member(nodes).ok(), &invitation, token_file)?;
        }
        while let Some((at, status)) = fleet.exit().await {
            let member = &fleet.members[at];
            say!("{}", member.describe_exit(status));
            if !Folder::has_left(&member.data).unwrap_or(false) {
                say!("To bring it back:\n  {}", command_line(member));
            }
        }
        anyhow::Ok(())
    };
    let result = tokio::select! {
        biased;
        () = interruption => Ok(()),
        result = life => result,
    };
    fleet.stop().await;
    result
}

/// Up to the last that exists.
fn count_folders(dir: &Path) -> Option<u16> {
    let folders = std::fs::read_dir(dir).into_iter().flatten().flatten();
    let indexes =
        folders.filter_map(|folder| folder.file_name().to_str()?.strip_prefix("node")?.parse().ok());
    indexes.max().map(|last: u16| last.saturating_add(1))
}

fn choose_replicas(args: &Args, nodes: u16, hosts: u16, invitation: &Path) -> anyhow::Result<u8> {
    let mut replicas = args.replicas.unwrap_or(REPLICAS_DEFAULT);
    if invitation.exists() {
        let founder = Identity::load(&Layout::data(&args.dir, 0).join(Identity::FILE));
        let invited = ringkeep_net::Invitation::load(invitation)?.terms().replicas;
        replicas = founder.map_or(invited, |founder| founder.replicas());
        ensure!(
            args.replicas.is_none_or(|wanted| wanted == replicas),
            "the ring in {} has --replicas {replicas}; choose another --dir for a new ring",
            args.dir.display()
        );
    }
    ensure!(
        replicas >= REPLICAS_MIN || nodes == 1 || count_folders(&args.dir) > Some(1),
        "one copy is for a lone node; use --nodes 1, or three copies, which `ringkeep raise-replicas 3` gives a running node"
    );
    ensure!(
        hosts >= 3 || replicas < REPLICAS_MIN && nodes == 1,
        "a ring takes no writes until it has three hosts; raise --nodes and --hosts, or use --nodes 1 --replicas 1"
    );
    Ok(replicas)
}

fn members(
    args: &Args,
    layout: &Layout,
    nodes: u16,
    hosts: u16,
    invitation: &Path,
) -> anyhow::Result<Vec<Member>> {
    let mut members = (0..nodes).map(|index| layout.member(index)).collect::<anyhow::Result<Vec<_>>>()?;
    members.retain(|member| !Folder::has_left(&member.data).unwrap_or(false));
    let seeds: Vec<_> = members.iter().map(|member| member.peer).take(SEEDS).collect();
    for member in &mut members {
        member.flag("--host", format!("host{}", member.index % hosts));
        member.flag("--invite", invitation);
        let peer = member.peer;
        for seed in seeds.iter().filter(|&&seed| seed != peer) {
            member.flag("--join", seed.to_string());
        }
        member.flags.extend_from_slice(&args.node_flags);
    }
    Ok(members)
}

async fn wait_until_settled(clients: &[Client]) {
    let mut next_progress = Instant::now() + PROGRESS_INTERVAL;
    while let Err(why) = check_settled(clients).await {
        if Instant::now() >= next_progress {
            say!("still waiting: {why}");
            next_progress += PROGRESS_INTERVAL;
        }
        sleep(POLL).await;
    }
}

/// Whether each node has its own range, and each range all its copies.
async fn check_settled(clients: &[Client]) -> anyhow::Result<()> {
    let mut nodes: Vec<Status> = Vec::new();
    for client in clients {
        let node = client.status().await?;
        ensure!(node.ready, "{} has not joined. {}", node.addr, node.problems.join(" "));
        ensure!(node.ranges.iter().all(|range| range.settled), "{} has ranges on the move", node.addr);
        nodes.push(node);
    }
    let hosts: BTreeSet<_> = nodes.iter().map(|node| &node.host).collect();
    let mut copies = BTreeMap::new();
    for range in nodes.iter().flat_map(|node| &node.ranges) {
        *copies.entry((range.start.0, range.end.0)).or_insert(0) += 1;
    }
    let mut ids: Vec<_> = nodes.iter().map(|node| node.id.0).collect();
    ids.sort();
    let wanted = nodes.iter().map(|node| node.replicas.into()).min().unwrap_or(0).min(hosts.len());
    let rightful = ids.iter().zip(ids.iter().cycle().skip(1)).map(|(&start, &end)| ((start, end), wanted));
    // A node that is short of disk space takes no ranges, and one that was started by hand is not ours to count.
    let is_countable = nodes.iter().all(|node| {
        node.takes_ranges && node.successors.iter().all(|successor| ids.contains(&successor.id.0))
    });
    ensure!(!is_countable || copies == rightful.collect(), "the ranges have yet to reach their hosts");
    Ok(())
}

fn welcome(
    members: &[Member],
    newcomer: Option<Member>,
    invitation: &Path,
    token_file: Option<&Path>,
) -> anyhow::Result<()> {
    let (first, last) = members.first().zip(members.last()).context("every node has left this ring")?;
    let (http, pid) = (first.http, last.pid.unwrap_or_default());
    say!("ready: {} nodes, and a status page at http://{http}/", members.len());
    say!("\nTry, in another terminal:");
    let (mut curl, mut redis, mut check) = ("curl", "redis-cli", String::from("check"));
    if let Some(file) = token_file.map(|file| quoted(&file.to_string_lossy())) {
        say!("  TOKEN=$(grep -m 1 '^[^#]' {file})");
        (curl, redis) = ("curl --oauth2-bearer \"$TOKEN\"", "REDISCLI_AUTH=$TOKEN redis-cli");
        check = format!("check --token-file {file}");
    }
    say!("  {curl} -X PUT -d hello http://{http}/v1/keys/greeting");
    say!("  {curl} http://{}/v1/keys/greeting", last.http);
    say!("  {redis} -p {} GET greeting", first.resp.port());
    say!("  {} {check} --node http://{http}", program());
    say!("\nCrash a node:\n  kill -9 {pid}");
    if let Some(mut newcomer) = newcomer {
        newcomer.flag("--host", format!("host{}", newcomer.index));
        newcomer.flag("--invite", invitation);
        newcomer.flag("--join", first.peer.to_string());
        say!("\nAdd a node:\n  {}", command_line(&newcomer));
    }
    say!("\nCtrl-C stops the ring.");
    Ok(())
}

fn command_line(member: &Member) -> String {
    let flags: Vec<_> = member.flags.iter().map(|flag| quoted(&flag.to_string_lossy())).collect();
    format!("{} node {}", program(), flags.join(" "))
}

/// As it was called, since under `cargo run` it is not on the PATH.
fn program() -> String {
    quoted(&std::env::args_os().next().unwrap_or_default().to_string_lossy())
}

fn quoted(word: &str) -> String {
    shlex::try_quote(word).unwrap_or_default().into_owned()
}
