//! `status`: one node, in plain words.

use ringkeep_json::{Peer, Phase, Process, Range, Status};

use crate::Exit;
use crate::http::{Client, Request};
use crate::words::{self, count, print_json, print_lines};

#[derive(Debug, clap::Args)]
pub struct Args {
    /// List each range that the node holds
    #[arg(long)]
    ranges: bool,
}

pub async fn run(client: Client, args: Args, json: bool) -> anyhow::Result<Exit> {
    let reply = client.send(&Request::get("/v1/status?probe=true")).await?;
    if json {
        print_json(&reply.json::<serde_json::Value>()?)?;
        return Ok(Exit::Done);
    }
    let status: Status = reply.json()?;
    let mut lines = describe(&status);
    if args.ranges {
        lines.push(String::new());
        lines.extend(status.ranges.iter().map(describe_range));
    }
    print_lines(&lines)?;
    Ok(Exit::Done)
}

pub fn holdings<'a>(ranges: impl IntoIterator<Item = &'a Range>) -> String {
    let (mut number, mut keys, mut bytes) = (0, 0, 0);
    for range in ranges {
        (number, keys, bytes) = (number + 1, keys + range.keys, bytes + range.bytes);
    }
    format!("{} in {}", words::records(keys, bytes), count(number, "range"))
}

fn describe(status: &Status) -> Vec<String> {
    let is_gateway = status.process.as_ref().is_some_and(|process| process.gateway);
    let state = match (status.leaving, status.ready) {
        (true, _) => "is leaving the ring",
        (false, true) if is_gateway => "is a gateway and takes requests",
        (false, true) => "is in the ring and takes requests",
        (false, false) => "takes no requests at present",
    };
    let deleted_bytes = status.ranges.iter().map(|range| range.deleted_bytes).fold(0, u64::saturating_add);
    let mut lines = vec![
        format!("Node {} at {}, on host {}, {state}.", words::short(status.id), status.addr, status.host),
        format!("It holds {}.", holdings(&status.ranges)),
        format!(
            "It knows of {}. The ring keeps each record on {}.",
            count(status.known_peers.into(), "node"),
            count(status.replicas.into(), "host")
        ),
    ];
    lines.extend((deleted_bytes > 0).then(|| words::deleted_names(deleted_bytes)));
    for (phase, activity) in [
        (Phase::Copying, "Still receiving"),
        (Phase::HandingOver, "Handing over"),
        (Phase::Moving, "Changing members"),
    ] {
        let ranges: Vec<&Range> = status.ranges.iter().filter(|range| range.phase == phase).collect();
        if !ranges.is_empty() {
            lines.push(format!("{activity}: {}.", holdings(ranges)));
        }
    }
    lines.extend(status.process.iter().flat_map(use_of_caps));
    lines.extend(status.process.iter().flat_map(describe_relaying));
    if status.ready && !(status.takes_ranges || status.leaving || is_gateway) {
        lines.push("It takes no new ranges, to stay within its caps.".into());
    }
    if let Some(process) = status.process.as_ref().filter(|it| !it.awaiting_switch.is_empty()) {
        let command = format!("ringkeep require-version {}", process.version);
        lines.push(format!("These protections begin once the ring's operator has run `{command}`:"));
        lines.extend(process.awaiting_switch.iter().map(|protection| format!("  - {protection}")));
    }
    if status.problems.is_empty() {
        lines.push("Nothing needs attention.".into());
    } else {
        lines.push("Needs attention:".into());
        lines.extend(status.problems.iter().map(|problem| format!("  - {problem}")));
    }
    lines
}

fn use_of_caps(process: &Process) -> Vec<String> {
    let size = |bytes: u64| indicatif::DecimalBytes(bytes).to_string();
    let rate = |bytes: u64| format!("{:.2} Mbit/s", bytes as f64 / 125_000.0);
    let of = |cap: Option<String>| cap.map_or(", with no cap".into(), |cap| format!(", of {cap} allowed"));
    let disk = format!("Disk: {}{}.", size(process.disk_bytes), of(process.disk_cap_bytes.map(size)));
    let upload = process.sent_bytes_per_second.map(|sent| {
        let cap = process
            .upload_cap_bytes_per_second
            .map(|cap| format!("; copies and exports may take {}", rate(cap)));
        format!("Upload: {} in the last minute{}.", rate(sent), cap.unwrap_or(", with no cap".into()))
    });
    let month = (process.month_sent_bytes).map(|sent| {
        format!("Traffic: {} sent in 30 days{}.", size(sent), of(process.traffic_cap_bytes.map(size)))
    });
    [Some(disk), upload, month].into_iter().flatten().collect()
}

fn describe_relaying(Process { relaying, .. }: &Process) -> Vec<String> {
    let size = |bytes: u64| indicatif::DecimalBytes(bytes).to_string();
    let listed =
        |peers: &[Peer]| peers.iter().map(|peer| format!("  - {}", words::peer(peer))).collect::<Vec<_>>();
    let mut lines = Vec::new();
    if !relaying.relays.is_empty() {
        let (relays, sent) = (count(relaying.relays.len() as u64, "relay"), size(relaying.relayed_bytes));
        lines.push(format!(
            "Peers reach it through {relays}. It has sent {sent} through relays since it started."
        ));
        lines.extend(listed(&relaying.relays));
        lines.extend(
            relaying.advice.iter().map(|advice| format!("That is enough. Directly, {advice}, if you can.")),
        );
    }
    if !relaying.tenants.is_empty() {
        let (tenants, passed) =
            (count(relaying.tenants.len() as u64, "node"), size(relaying.forwarded_bytes));
        let shed = size(relaying.shed_bytes);
        lines.push(format!(
            "It relays for {tenants}. Since it started it has passed on {passed}, and shed {shed}."
        ));
        lines.extend(listed(&relaying.tenants));
    }
    lines
}

fn describe_range(range: &Range) -> String {
    let phase = match range.phase {
        Phase::Settled => "settled",
        Phase::Moving => "changing members",
        Phase::Copying => "still receiving",
        Phase::HandingOver => "handing over",
        Phase::Founding => "waiting for more hosts",
        Phase::NoQuorum => "NO QUORUM",
    };
    let role = if range.owning { "orderer" } else { "replica" };
    let records = words::records(range.keys, range.bytes);
    format!("{}  {role:7}  {records:34}  {phase}", words::arc(range.start, range.end))
}
