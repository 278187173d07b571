//! `check`: the whole ring, as one node finds it by walking.

use std::time::{Duration, Instant};

use ringkeep_json::{Altered, Check, Domain, FindingKind, Loss, LostRange, Peer, RecoveryRisk, Survivor};

use crate::Exit;
use crate::http::{Client, HttpError, Request};
use crate::progress::Progress;
use crate::words::{self, count, print_json, print_lines};

pub const WALK_TIME_MAX: Duration = Duration::from_secs(300);
const FINDINGS_SHOWN: usize = 20;
const SILENT_SHOWN: usize = 5;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Walk again until all is well, for at most this long
    #[arg(long, value_name = "SECONDS", default_value_t = 0)]
    wait: u32,
    /// Pass if every range can be read. In a large ring, some range is always on the move
    #[arg(long)]
    quorum_only: bool,
}

pub async fn walk(client: &Client) -> Result<Check, HttpError> {
    client.send(&Request { patience: WALK_TIME_MAX, ..Request::get("/v1/check") }).await?.json()
}

pub async fn run(client: Client, args: Args, json: bool) -> anyhow::Result<Exit> {
    let give_up = Instant::now() + Duration::from_secs(args.wait.into());
    let passes = |check: &Check| check.ok || args.quorum_only && check.serves_every_range();
    let mut progress = Progress::spinner();
    progress.update(None, "walking the ring".into());
    let check = loop {
        let may_wait = || Instant::now() < give_up;
        match walk(&client).await {
            Ok(check) if !passes(&check) && may_wait() => {
                progress
                    .update(None, format!("waiting for {} to clear", count(check.problem_count, "problem")));
            }
            Err(error) if error.is_passing() && may_wait() => {}
            result => break result?,
        }
        tokio::time::sleep(Duration::from_millis(500)).await;
    };
    progress.finish();
    if json { print_json(&check) } else { print_lines(&describe(&check)) }?;
    Ok(if passes(&check) { Exit::Done } else { Exit::Problems })
}

fn describe(check: &Check) -> Vec<String> {
    let mut lines = vec![format!(
        "{} on {} answered, holding {}{}.",
        count(check.nodes, "node"),
        count(check.hosts, "host"),
        if check.totals_are_partial { "at least " } else { "" },
        words::records(check.keys, check.bytes)
    )];
    if check.totals_are_partial {
        lines.push("That total is partial: some ranges could not be counted.".into());
    }
    lines.extend(check.altered.iter().take(FINDINGS_SHOWN).map(|Altered { node, records }| {
        format!(
            "Warning: the disk or memory of {} has altered {}.",
            words::peer(node),
            count(*records, "record")
        )
    }));
    if check.ok {
        let hosts = check.hosts.min(check.replicas.into());
        lines.push(format!("The ring is whole, and every range is in step on {}.", count(hosts, "host")));
        if check.awaiting_better_place > 0 {
            let ranges = count(check.awaiting_better_place, "range");
            lines
                .push(format!("Some copies of {ranges} will move to better-placed nodes, at a gentle pace."));
        }
        lines.extend(describe_losses(&check.worst_losses));
        return lines;
    }
    lines.push(format!(
        "Found {}; {} fine.",
        count(check.problem_count, "problem"),
        match check.healthy_ranges {
            1 => "1 range is".into(),
            number => count(number, "range") + " are",
        }
    ));
    lines.extend(
        check
            .unreachable
            .iter()
            .take(SILENT_SHOWN)
            .map(|peer| format!("- {} doesn't answer.", words::peer(peer))),
    );
    if let Some(more @ 1..) = check.unreachable.len().checked_sub(SILENT_SHOWN) {
        lines.push(format!("- and {more} more, which --json lists"));
    }
    lines.extend(check.no_quorum.iter().flat_map(describe_lost));
    let is_named = |kind| kind == FindingKind::NoQuorum && !check.no_quorum.is_empty();
    let others: Vec<_> = check.problems.iter().filter(|finding| !is_named(finding.kind)).collect();
    lines.extend(others.iter().take(FINDINGS_SHOWN).map(|finding| format!("- {}", finding.detail)));
    if others.len() > FINDINGS_SHOWN {
        lines.push("- and more, which --json lists".into());
    }
    lines.extend(describe_losses(&check.worst_losses).filter(|_| check.no_quorum.is_empty()));
    lines.push(if check.no_quorum.is_empty() && check.replicas >= 3 && check.hosts < 3 {
        "The ring needs three hosts. Add nodes on other hosts, or bring back those that are down. \
         The machines of a LAN or VPN count as one until each node has --host with its machine's name.".into()
    } else if check.no_quorum.is_empty() {
        "The ring mends what joins, leaves and crashes cause. See whether this lasts: `ringkeep check --wait 120`.".into()
    } else {
        advice(&check.no_quorum)
    });
    lines
}

pub fn is_intact(range: &LostRange) -> bool {
    range.recovery_risk == RecoveryRisk::NoneUnlessRestored
}

fn has_unsought_caches(range: &LostRange) -> bool {
    range.cached.is_none() && !is_intact(range)
}

/// Whether an earlier release would have a recovery pass over caches that it needs.
pub fn awaits_upgrade(range: &LostRange) -> bool {
    !range.must_upgrade.is_empty() || has_unsought_caches(range)
}

fn advice(lost: &[LostRange]) -> String {
    let steps = [
        (
            lost.iter().any(|range| !range.waiting_for.is_empty() || range.survivors.is_empty()),
            "Bring back the nodes that are waited for.",
        ),
        (
            lost.iter().any(is_intact),
            "If no disk was put back to an older copy, `ringkeep recover --intact` brings back every range that \
             has an intact majority.",
        ),
        (
            !lost.iter().all(is_intact),
            "Only if the missing copies are gone for good, run `ringkeep recover` and name their nodes with --gone.",
        ),
    ];
    steps.into_iter().filter_map(|(applies, step)| applies.then_some(step)).collect::<Vec<_>>().join(" ")
}

pub fn describe_losses(losses: &[Loss]) -> impl Iterator<Item = String> {
    let kind = |loss: &Loss| match loss.domain {
        Domain::Host => ("host", "host"),
        Domain::Zone => ("zone", "zone"),
        Domain::Provider => ("provider's network", "the network"),
        Domain::Region => ("region", "the region around"),
    };
    let survived: Vec<_> =
        losses.iter().filter(|loss| loss.ranges_without_quorum == 0).map(|loss| kind(loss).0).collect();
    let survives = (!survived.is_empty())
        .then(|| format!("It would survive the loss of any one {}.", survived.join(" or ")));
    survives.into_iter().chain(losses.iter().filter(|loss| loss.ranges_without_quorum > 0).map(move |loss| {
        let (nodes, ranges) = (count(loss.nodes, "node"), count(loss.ranges_without_quorum, "range"));
        format!(
            "The loss of {} {:?}, with {nodes}, would leave {ranges} without a quorum.",
            kind(loss).1,
            loss.name
        )
    }))
}

pub fn describe_lost(range: &LostRange) -> Vec<String> {
    let mut lines = vec![format!("- Range {} has no quorum.", words::arc(range.start, range.end))];
    lines.extend(range.waiting_for.iter().map(|peer| format!("    waits for  {}", words::peer(peer))));
    lines.extend(range.survivors.iter().map(|survivor| {
        let is_among = |peers: &[Peer]| peers.iter().any(|peer| peer.id == survivor.node.id);
        let standing = match (is_among(&range.blank), is_among(&range.restarted)) {
            _ if is_among(&range.half_recovered) => "; bound to a recovery that has not ended",
            (true, _) => "; no vote, after a lost disk or a long absence",
            (false, true) => "; restarted",
            (false, false) => "",
        };
        let (node, records) = (words::peer(&survivor.node), count(survivor.keys, "record"));
        format!("    copy on    {node}, with {records}{standing}")
    }));
    lines.extend(range.loose.iter().map(|Survivor { node, keys, .. }| {
        format!("    loose on   {}, up to {}", words::peer(node), count(*keys, "record"))
    }));
    let cached = range.cached.as_deref().unwrap_or_default();
    lines.extend(cached.iter().map(|peer| format!("    cached on  {}", words::peer(peer))));
    if range.survivors.is_empty() && range.loose.is_empty() && cached.is_empty() {
        lines.push("    no node that answers has a copy".into());
    }
    let recovery = match range.recovery_risk {
        _ if range.is_recovering => "is under way",
        RecoveryRisk::AllRecords if !cached.is_empty() => {
            "has only those spare records, which may be old, few or none"
        }
        RecoveryRisk::AllRecords if !range.loose.is_empty() => {
            "keeps only those loose records, which may be few or none"
        }
        risk => risk.words(),
    };
    lines.push(format!("    recovery   {recovery}"));
    lines.extend(range.must_upgrade.iter().map(|peer| {
        format!("    upgrade    {} first: it would do the recovery, and reads no caches", words::peer(peer))
    }));
    if has_unsought_caches(range) {
        lines.push(
            "    upgrade    the --node first, or name one of 0.5.1: this one looks for no caches".into(),
        );
    }
    lines
}
