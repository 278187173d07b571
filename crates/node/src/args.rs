//! The flags of a node, apart from its client ports.

use std::path::PathBuf;
use std::time::Duration;

use bytesize::ByteSize;

use crate::storage::DISK_CAP_MIN;

#[derive(Clone, Debug, clap::Args)]
#[group(id = "ring-node")]
pub struct Args {
    /// The node's data folder
    #[arg(long, env = "RINGKEEP_DATA", value_name = "DIR")]
    pub data: PathBuf,

    /// An invitation to the ring. Needed only while DIR is empty
    #[arg(long, env = "RINGKEEP_INVITE", value_name = "FILE")]
    pub invite: Option<PathBuf>,

    /// The peer port of a node to join through. Repeat it for several. Needed only while DIR is empty
    #[arg(long, env = "RINGKEEP_JOIN", value_name = "ADDR", value_delimiter = ',', value_parser = address)]
    pub join: Vec<String>,

    /// Where to listen for peers: one port number, UDP and TCP
    #[arg(long, env = "RINGKEEP_LISTEN", value_name = "ADDR", default_value = "0.0.0.0:7402",
          value_parser = address)]
    pub listen: String,

    /// The address at which peers reach this node [default: what peers see]
    #[arg(long, env = "RINGKEEP_ADVERTISE", value_name = "ADDR", value_parser = address)]
    pub advertise: Option<String>,

    /// Ask the router, by PCP, NAT-PMP or UPnP, to forward the peer port
    #[arg(long, env = "RINGKEEP_MAP_PORT")]
    pub map_port: bool,

    /// Names the failure domain: no range keeps two copies on one host [default: nodes count as one host
    /// if they share a machine or an IP address]
    #[arg(long, env = "RINGKEEP_HOST", value_name = "LABEL", value_parser = label)]
    pub host: Option<String>,

    /// Names a wider failure domain than a host, such as a campus or a provider. No zone gets a quorum of a range
    /// while others have room [default: zones are measured]
    #[arg(long, env = "RINGKEEP_ZONE", value_name = "LABEL", value_parser = label)]
    pub zone: Option<String>,

    /// Megabits a second for copying ranges and serving exports [default: 8, and no cap on loopback]
    #[arg(long, env = "RINGKEEP_MAX_UPLOAD", value_name = "MBIT", value_parser = megabits)]
    pub max_upload: Option<u64>,

    /// The most to send to peers in 30 days, such as 100GB. Near it the node declines ranges, and then hands them over
    #[arg(long, env = "RINGKEEP_MAX_TRAFFIC", value_name = "SIZE", value_parser = traffic_cap)]
    pub max_traffic: Option<u64>,

    /// The most that DIR may hold, such as 500MB or 2TB. Near it the node declines ranges, then sheds them, and last refuses puts
    #[arg(long, env = "RINGKEEP_MAX_DISK", value_name = "SIZE", default_value = "20GB", value_parser = disk_cap)]
    pub max_disk: u64,

    /// Serve clients but hold no data, for a machine that peers cannot reach
    #[arg(long, env = "RINGKEEP_GATEWAY")]
    pub gateway: bool,

    /// No longer has any effect
    #[arg(long, env = "RINGKEEP_TABLE_CAPACITY", value_name = "N", hide = true)]
    pub table_capacity: Option<String>,

    /// How many IDs a new node compares, to take the one that best evens out the ring
    #[arg(long, env = "RINGKEEP_ID_CHOICES", value_name = "N", default_value_t = 32, help_heading = "Tuning",
          value_parser = clap::value_parser!(u16).range(1..=1024))]
    pub id_choices: u16,

    /// The longest that a request may take
    #[arg(long, env = "RINGKEEP_DEADLINE", value_name = "TIME", default_value = "10s", help_heading = "Tuning",
          value_parser = parse_deadline)]
    pub deadline: Duration,
}

fn address(text: &str) -> Result<String, &'static str> {
    match text.rsplit_once(':') {
        Some((host, port)) if !host.is_empty() && !host.contains('/') && port.parse::<u16>().is_ok() => {
            Ok(text.into())
        }
        _ => Err("expected HOST:PORT, such as seed.example.org:7402 or [2001:db8::1]:7402"),
    }
}

fn label(text: &str) -> Result<String, &'static str> {
    let is_fit = (1..=64).contains(&text.len()) && !text.contains(char::is_control);
    is_fit.then(|| text.into()).ok_or("expected 1 to 64 bytes, with no control characters")
}

/// In bytes a second.
fn megabits(text: &str) -> Result<u64, &'static str> {
    let megabits = text.parse().ok().filter(|megabits| (0.1..=1e6).contains(megabits));
    megabits.map(|megabits: f64| (megabits * 125_000.0) as u64).ok_or("expected a number from 0.1 to 1000000")
}

fn disk_cap(text: &str) -> Result<u64, String> {
    let cap = text.parse().ok().map(|ByteSize(bytes)| bytes).filter(|&bytes| bytes >= DISK_CAP_MIN);
    cap.ok_or_else(|| format!("expected a size of at least {}, such as 20GB", ByteSize(DISK_CAP_MIN)))
}

fn traffic_cap(text: &str) -> Result<u64, &'static str> {
    // A bare `100` most likely meant gigabytes.
    let cap = text.parse().ok().map(|ByteSize(bytes)| bytes).filter(|&bytes| bytes >= 100_000);
    cap.ok_or("expected a size with its unit, such as 100GB")
}

pub fn parse_deadline(text: &str) -> Result<Duration, &'static str> {
    let deadline = humantime::parse_duration(text).ok().filter(|time| (1..=600).contains(&time.as_secs()));
    deadline.ok_or("expected a time from 1s to 10m")
}
