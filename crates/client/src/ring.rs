//! `ring`: the whole ring at a glance.

use std::collections::BTreeMap;
use std::time::Duration;

use indicatif::{HumanBytes, HumanDuration};
use ringkeep_json::{LostNode, Ring, Writer};

use crate::Exit;
use crate::check::{WALK_TIME_MAX, describe_losses, describe_lost};
use crate::http::{Client, Request};
use crate::progress::Progress;
use crate::words::{self, count, print_json, print_lines};

const SHOWN_MAX: usize = 10;
const WRITERS_SHOWN: usize = 3;

#[derive(Debug, clap::Args)]
#[group(id = "ring-summary")]
pub struct Args {}

pub async fn run(client: Client, _: Args, json: bool) -> anyhow::Result<Exit> {
    let mut progress = Progress::spinner();
    progress.update(None, "walking the ring".into());
    let ring: Ring =
        client.send(&Request { patience: WALK_TIME_MAX, ..Request::get("/v1/ring") }).await?.json()?;
    progress.finish();
    if json { print_json(&ring) } else { print_lines(&describe(&ring)) }?;
    Ok(if ring.ok { Exit::Done } else { Exit::Problems })
}

fn tally(counts: &BTreeMap<String, u64>) -> String {
    let mut counts: Vec<_> = counts.iter().collect();
    counts.sort_by_key(|(_, nodes)| std::cmp::Reverse(**nodes));
    let shown =
        counts.iter().take(SHOWN_MAX).map(|(name, nodes)| format!("{name} ({})", count(**nodes, "node")));
    shown.chain((counts.len() > SHOWN_MAX).then(|| "and more".into())).collect::<Vec<_>>().join(", ")
}

fn writer(Writer { node, invitation, puts, deletes }: &Writer) -> String {
    let invitation = invitation.as_ref().map(|id| format!(", invitation {id}")).unwrap_or_default();
    format!(
        "{}{invitation}: {}, {}",
        words::describe_peer(node),
        count(*puts, "put"),
        count(*deletes, "delete")
    )
}

fn describe(ring: &Ring) -> Vec<String> {
    let mut lines = Vec::new();
    let mut row =
        |name: &str, text: String| lines.extend((!text.is_empty()).then(|| format!("{name:<10}{text}")));
    let (nodes, hosts) = (count(ring.nodes, "node"), count(ring.hosts, "host"));
    let Ring { unreachable_nodes: silent, lost_nodes: gone, full_nodes: full, .. } = ring;
    row(
        "nodes",
        format!("{nodes} on {hosts}; {silent} not answering, {gone} lost in the last hour, {full} full"),
    );
    if ring.hidden_nodes > 0 {
        row("hidden", format!("{} called through relays", count(ring.hidden_nodes, "node")));
    }
    for (place, LostNode { node, seconds_ago, shut_down, .. }) in ring.lost.iter().take(SHOWN_MAX).enumerate()
    {
        let how = if *shut_down { "shut down" } else { "fell silent" };
        let ago = HumanDuration(Duration::from_secs(*seconds_ago));
        row(if place == 0 { "lost" } else { "" }, format!("{}, which {how} {ago} ago", words::peer(node)));
    }
    row("versions", tally(&ring.versions));
    row("zones", tally(&ring.zones));
    row(
        "records",
        format!(
            "{}{}",
            if ring.no_quorum.is_empty() { "" } else { "at least " },
            words::records(ring.keys, ring.bytes)
        ),
    );
    let (used, room) = (ring.disk_used_bytes, ring.disk_room_bytes);
    let percent = 100.0 * used as f64 / (used as f64 + room as f64).max(1.0);
    row("space", format!("{} used, {} to spare: {percent:.0}% full", HumanBytes(used), HumanBytes(room)));
    if ring.deleted_bytes > 0 {
        row("", words::deleted_names(ring.deleted_bytes));
    }
    let Ring {
        ranges,
        ranges_short_of_copies: short,
        ranges_at_risk: at_risk,
        ranges_without_quorum: lost,
        ..
    } = ring;
    let lacks_hosts = ring.hosts < ring.replicas.into();
    let short = if lacks_hosts { "all".into() } else { short.to_string() };
    row(
        "ranges",
        format!("{ranges}; {short} short of copies, {at_risk} one loss from stopping, {lost} with no quorum"),
    );
    row(
        "trails",
        match ring.ranges_without_trails {
            0 if ring.trails => "kept".into(),
            0 => "not known".into(),
            some => format!("not yet kept in {}", count(some, "range")),
        },
    );
    let Ring { gets_per_second: gets, writes_per_second: writes, failures_per_second: failures, .. } = ring;
    row(
        "requests",
        format!("{gets:.1} gets, {writes:.1} writes and {failures:.2} failures a second, in recent minutes"),
    );
    for (name, top) in [("writing", &ring.top_writers), ("deleting", &ring.top_deleters)] {
        for (place, it) in top.iter().take(WRITERS_SHOWN).enumerate() {
            row(if place == 0 { name } else { "" }, writer(it));
        }
    }
    if lacks_hosts {
        lines.push(format!(
            "With {hosts}, no range can have its {} copies. Bring lost nodes back, or add nodes on other hosts.",
            ring.replicas
        ));
    }
    lines.extend(describe_losses(&ring.worst_losses).filter(|_| ring.ok));
    lines.extend(ring.no_quorum.iter().take(SHOWN_MAX).flat_map(describe_lost));
    for (ranges, words) in
        [(ring.ranges_awaiting_hosts, "reads or writes"), (ring.ranges_refusing_writes, "writes")]
    {
        if ranges > 0 {
            lines.push(format!("There are no {words} in {}, for want of hosts.", count(ranges, "range")));
        }
    }
    if ring.ranges_without_quorum > 0 {
        lines.push(
            "Some keys can't be read or written. `ringkeep check` names every node that is waited for."
                .into(),
        );
    }
    if ring.nodes_needing_attention > 0 {
        lines.push(format!(
            "A person is needed for {}; --json lists up to 100:",
            count(ring.nodes_needing_attention, "node")
        ));
    }
    let attention = ring.attention.iter().take(SHOWN_MAX);
    lines.extend(attention.map(|it| format!("- {}: {}", words::peer(&it.node), it.problems.join(" "))));
    lines
}
