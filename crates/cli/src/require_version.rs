//! `ringkeep require-version`.

use anyhow::ensure;
use ringkeep_client::{Request, WALK_TIME_MAX};
use ringkeep_core::Release;
use ringkeep_json::Ring;
use ringkeep_net::Decree;

use crate::process::say;
use crate::signer::{Signer, SignerArgs};

#[derive(Debug, clap::Args)]
#[command(after_help = "Example:
  ringkeep require-version 0.4.0 --data ./founder

Nodes of earlier versions hand their ranges over, take no more, and ask to be upgraded. They keep what no other \
host can take, and go on serving their clients.

From 0.4.0 on, ranges also keep trails of their writes, and the ring stores its revocations. No node can then go back \
to 0.3.0.")]
pub struct Args {
    /// The earliest version that may hold ranges. It can be raised later, but not lowered
    #[arg(value_name = "VERSION")]
    release: Release,
    /// Go on even if over a third of the nodes are older or don't answer, so that the rest may have to take all their ranges
    #[arg(long)]
    now: bool,
    #[command(flatten)]
    signer: SignerArgs,
}

pub async fn run(Args { release, now, signer }: Args) -> anyhow::Result<()> {
    // A mistyped version could never be taken back.
    ensure!(
        release <= Release::CURRENT,
        "this command is version {}, and can't require a later one",
        Release::CURRENT
    );
    let signer = Signer::new(&signer)?;
    let required = signer.notices().await?.into_iter().filter_map(|notice| match notice.decree() {
        Some(Decree::RequireRelease(release)) => Some(release),
        _ => None,
    });
    let required = required.fold(release, Release::max);
    if release < required {
        say!("The ring already requires {required} or later, and that cannot be lowered.");
        return Ok(());
    }

    let ring = survey(&signer).await?;
    let (older, nodes) = (count_older(&ring, release), ring.nodes);
    if !now {
        ensure!(
            3 * older <= nodes,
            "{older} of {nodes} nodes are older; wait for their upgrades, or pass --now"
        );
        let absent = ring.lost_nodes.max(ring.unreachable_nodes);
        ensure!(
            ring.ranges_without_quorum == 0 && 3 * (older + absent) <= nodes + absent,
            "nothing was changed: too much of the ring doesn't answer the node at --node, and may be older; \
             see `ringkeep ring`, then run this again, or with --now"
        );
    }
    signer.decree(Decree::RequireRelease(release)).await?;
    say!("The ring requires {release} or later from now on. {older} of {nodes} nodes are older.");
    Ok(())
}

pub async fn survey(signer: &Signer) -> anyhow::Result<Ring> {
    let request = Request { patience: WALK_TIME_MAX, ..Request::get("/v1/ring") };
    Ok(signer.client.send(&request).await?.json()?)
}

/// Of the nodes that answered.
pub fn count_older(ring: &Ring, release: Release) -> u64 {
    let is_older = |version: &str| version.parse().is_ok_and(|version: Release| version < release);
    ring.versions.iter().filter(|(version, _)| is_older(version)).map(|(_, count)| count).sum()
}
