//! `ringkeep require-version`.

use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use ringkeep_client::{HttpError, Request, WALK_TIME_MAX, describe_peer};
use ringkeep_core::Release;
use ringkeep_json::{Peer, Ring, Switch};
use ringkeep_net::{Decree, Notice};

use crate::authority::declare_growth;
use crate::process::say;
use crate::signer::{Signer, SignerArgs};
use crate::vouching::vouch_for_recoveries;

const POLL: Duration = Duration::from_secs(1);
const NAMED_MAX: usize = 10;
pub const NOT_UPGRADED: &str = "the node at --node runs an older release; upgrade it, or name another";

#[derive(Debug, clap::Args)]
#[command(after_help = "Example:
  ringkeep require-version 0.5.1 --data ./founder

Nodes of earlier versions hand their ranges over, take no more, and ask to be upgraded. They keep what no other \
host can take.

From 0.5.0 on, the command waits until they hold none and no older gateway calls, and then shuts them out until they are upgraded. \
That turns on the protections that `ringkeep status` lists. No node can then go back to an earlier version.")]
pub struct Args {
    /// The earliest version that may take part. It can be raised later, but not lowered
    #[arg(value_name = "VERSION")]
    release: Release,
    /// Go on even if over a third of the nodes are older or don't answer, so that the rest may have to take all their ranges,
    /// and shut out older gateways that are in use
    #[arg(long)]
    now: bool,
    /// How long to wait for the handover. The same command waits again
    #[arg(long, value_name = "TIME", default_value = "1h", value_parser = humantime::parse_duration)]
    wait: Duration,
    #[command(flatten)]
    signer: SignerArgs,
}

pub async fn run(Args { release, now, wait, signer }: Args) -> anyhow::Result<()> {
    // A mistyped version could never be taken back.
    ensure!(
        release <= Release::CURRENT,
        "this command is version {}, and can't require a later one",
        Release::CURRENT
    );
    let signer = Signer::new(&signer)?;
    let notices = signer.notices().await?;
    let required = notices.iter().filter_map(|notice| match notice.decree() {
        Some(Decree::RequireRelease(release)) => Some(release),
        _ => None,
    });
    let required = required.max();
    if let Some(required) = required.filter(|required| *required > release) {
        say!("The ring already requires {required} or later, and that cannot be lowered.");
        return Ok(());
    }

    let ring = survey(&signer).await?;
    let shuts_out = release >= Release::SWITCH;
    ensure!(!shuts_out || signer.release().await? >= Some(release), NOT_UPGRADED);
    if !now && required != Some(release) {
        ensure_few_are_older(&ring, release)?;
    }
    signer.decree(Decree::RequireRelease(release)).await?;
    let (older, nodes) = (count_older(&ring, release), ring.nodes);
    say!("The ring gives ranges only to {release} or later from now on. {older} of {nodes} nodes are older.");
    if shuts_out {
        let barrier = Barrier {
            signer: &signer,
            release,
            began: Instant::now(),
            wait,
            drops_gateways: now,
            gateways: Vec::new(),
        };
        barrier.shut_out_older(is_past_switch(&notices, release)).await?;
        declare_growth(&signer).await?;
    }
    Ok(())
}

pub fn is_past_switch(notices: &[Notice], switch: Release) -> bool {
    notices.iter().any(|notice| matches!(notice.decree(), Some(Decree::ShutOutBefore(it)) if it >= switch))
}

fn ensure_few_are_older(ring: &Ring, release: Release) -> anyhow::Result<()> {
    let (older, nodes) = (count_older(ring, release), ring.nodes);
    ensure!(3 * older <= nodes, "{older} of {nodes} nodes are older; wait for their upgrades, or pass --now");
    let absent = ring.lost_nodes.max(ring.unreachable_nodes);
    ensure!(
        ring.ranges_without_quorum == 0 && 3 * (older + absent) <= nodes + absent,
        "nothing was changed: too much of the ring doesn't answer the node at --node, and may be older; \
         see `ringkeep ring`, then run this again, or with --now"
    );
    Ok(())
}

/// A shut-out can't be undone, and begins messages that older nodes misread. So it waits until no roster names one,
/// and no owner would seat one again.
struct Barrier<'a> {
    signer: &'a Signer,
    release: Release,
    began: Instant,
    wait: Duration,
    drops_gateways: bool,
    /// Those that have been named.
    gateways: Vec<Peer>,
}

impl Barrier<'_> {
    async fn shut_out_older(mut self, is_begun: bool) -> anyhow::Result<()> {
        if !is_begun {
            self.until_clear(|switch| switch.nodes_seating_older).await.context("nobody is shut out yet")?;
        }
        self.drops_gateways = true;
        if self.release >= Release::SWITCH_0_5_1 {
            vouch_for_recoveries(self.signer).await?;
        }
        self.signer.decree(Decree::ShutOutBefore(self.release)).await?;
        let everywhere = self.until_clear(|switch| switch.nodes_serving_older).await;
        everywhere.context("the order to shut older nodes out is in force, and spreading")?;
        say!(
            "The ring requires {} or later. Older nodes and gateways are refused until they are upgraded.",
            self.release
        );
        Ok(())
    }

    async fn until_clear(&mut self, count_unaware: fn(&Switch) -> u64) -> anyhow::Result<()> {
        let mut told = None;
        loop {
            let asked = Instant::now();
            let obstacle = match survey(self.signer).await {
                Ok(ring) => {
                    let switch = ring.switch.as_ref().context(NOT_UPGRADED)?;
                    let counted = switch.version.as_deref().map_or(Ok(Release::SWITCH), str::parse);
                    ensure!(counted.is_ok_and(|counted| counted >= self.release), NOT_UPGRADED);
                    let spared = if self.drops_gateways { &[] } else { &switch.older_gateways[..] };
                    self.name_gateways(switch);
                    find_obstacle(ring.ranges_without_quorum, switch, count_unaware(switch), spared)
                }
                Err(error) if error.is::<HttpError>() => {
                    Some(("the node at --node fails", error.to_string()))
                }
                Err(error) => return Err(error),
            };
            let Some((obstacle, detail)) = obstacle else { return Ok(()) };
            if self.began.elapsed() >= self.wait {
                bail!("{obstacle}: {detail}. Then run this again");
            } else if told.replace(obstacle) != Some(obstacle) {
                say!("Waiting, as {obstacle}: {detail}.");
            }
            // A walk of a large ring is costly.
            tokio::time::sleep(POLL.max(asked.elapsed())).await;
        }
    }

    fn name_gateways(&mut self, switch: &Switch) {
        for gateway in &switch.older_gateways {
            if self.drops_gateways && self.gateways.iter().all(|named| named.id != gateway.id) {
                say!("The ring will refuse {} until it is upgraded.", describe_peer(gateway));
                self.gateways.push(gateway.clone());
            }
        }
    }
}

/// With what the operator can do about it.
fn find_obstacle(
    without_quorum: u64,
    switch: &Switch,
    unaware: u64,
    gateways: &[Peer],
) -> Option<(&'static str, String)> {
    let name = |peers: &[Peer]| Vec::from_iter(peers.iter().take(NAMED_MAX).map(describe_peer)).join(", ");
    if without_quorum > 0 {
        Some(("some range has no quorum, and may need an older node", "see `ringkeep check`".into()))
    } else if switch.ranges_on_older_nodes > 0 {
        let named = name(&switch.older_holders);
        let cure = "If no other host can take them, upgrade those nodes, or add hosts";
        Some((
            "older nodes hold ranges",
            format!("{} in all, on {named}. {cure}", switch.ranges_on_older_nodes),
        ))
    } else if !gateways.is_empty() {
        let cure = "Upgrade them, or pass --now to shut them out";
        Some(("older gateways have called in the last two minutes", format!("{}. {cure}", name(gateways))))
    } else {
        (unaware > 0).then(|| ("some nodes have yet to hear the order", format!("{unaware} in all")))
    }
}

pub async fn survey(signer: &Signer) -> anyhow::Result<Ring> {
    let request = Request { patience: WALK_TIME_MAX, ..Request::get("/v1/ring") };
    Ok(signer.client.send(&request).await?.json()?)
}

/// Of the nodes that answered.
fn count_older(ring: &Ring, release: Release) -> u64 {
    let is_older = |version: &str| version.parse().is_ok_and(|version: Release| version < release);
    ring.versions.iter().filter(|(version, _)| is_older(version)).map(|(_, count)| count).sum()
}

#[test]
fn each_doubt_holds_the_switch_back() {
    let clear = Switch::default();
    assert_eq!(find_obstacle(0, &clear, 0, &[]), None);
    let held = Switch { ranges_on_older_nodes: 1, ..Switch::default() };
    assert!(
        [(1, &clear, 0), (0, &held, 0), (0, &clear, 1)]
            .iter()
            .all(|it| find_obstacle(it.0, it.1, it.2, &[]).is_some())
    );
    let gateway =
        Peer { id: ringkeep_json::RingId(ringkeep_core::Id::MIN), addr: String::new(), host: String::new() };
    assert!(find_obstacle(0, &clear, 0, &[gateway]).is_some());
}
