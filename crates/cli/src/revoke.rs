//! `ringkeep revoke`.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, ensure};
use ringkeep_client::{Client, HttpError, Request, walk};
use ringkeep_core::{Id, Span};
use ringkeep_json::{Location, RingId, Status};
use ringkeep_net::{Decree, Invitation, InvitationId, Subject};
use tokio::time::{sleep, timeout};

use crate::authority::{Signer, SignerArgs};
use crate::process::say;

const POLL: Duration = Duration::from_millis(500);
const ENTRY_REVOKED: &str = "that stops the node at --node too; name another with --node";

#[derive(Debug, clap::Subcommand)]
#[command(after_help = "Examples:
  ringkeep revoke invitation ring.invite --data ./founder
  ringkeep revoke invitation stolen.invite --shut-out-nodes --data ./founder
  ringkeep revoke node 3fa1c07e --data ./founder")]
pub enum Command {
    /// Stop an invitation from admitting anyone new
    Invitation {
        /// The invitation's file, or the ID that `ringkeep invite` printed
        invitation: String,
        /// Also tell the nodes that joined with it to leave
        #[arg(long)]
        drain_nodes: bool,
        /// Also tell those nodes to leave, wait until they have, and then shut them out
        #[arg(long, conflicts_with = "drain_nodes")]
        shut_out_nodes: bool,
        #[command(flatten)]
        handover: Handover,
        #[command(flatten)]
        signer: SignerArgs,
    },
    /// Have a node hand its ranges over, and then shut it out
    Node {
        /// The node's ID, or its first 8 digits as `ringkeep status` and `check` print them
        #[arg(value_parser = id_span)]
        id: Span,
        #[command(flatten)]
        handover: Handover,
        #[command(flatten)]
        signer: SignerArgs,
    },
}

#[derive(Debug, clap::Args)]
pub struct Handover {
    /// How long to wait for the handover. The same command waits again
    #[arg(long, value_name = "TIME", default_value = "1h", value_parser = humantime::parse_duration)]
    wait: Duration,
    /// Shut out with no handover, which the ring takes as a crash. For nodes that do not obey
    #[arg(long)]
    now: bool,
}

impl Handover {
    /// Tells `subject` to leave, and waits until no range depends on it.
    async fn drain(
        &self,
        signer: &Signer,
        subject: Subject,
        is_drained: impl AsyncFn() -> anyhow::Result<bool>,
    ) -> anyhow::Result<()> {
        if self.now {
            return Ok(());
        }
        signer.decree(Decree::Drain(subject)).await?;
        say!("Waiting for the handover...");
        let drained = async {
            loop {
                match is_drained().await {
                    Ok(true) => return Ok(()),
                    Err(error) if !error.is::<HttpError>() => return Err(error),
                    _ => sleep(POLL).await,
                }
            }
        };
        timeout(self.wait, drained).await.ok().context(
            "the handover has not ended, so no node is shut out yet; \
             see `ringkeep check`, then run this again, or with --now",
        )?
    }
}

/// The IDs that start with these digits.
fn id_span(text: &str) -> Result<Span, &'static str> {
    let bound = |padded: String| padded.parse::<Id>().ok().filter(|_| (8..=32).contains(&text.len()));
    let bounds = bound(format!("{text:0<32}")).zip(bound(format!("{text:f<32}")));
    bounds.map(|(first, last)| Span::new(first, last)).ok_or("expected 8 to 32 hexadecimal digits")
}

pub async fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Invitation { invitation, drain_nodes, shut_out_nodes, handover, signer } => {
            ensure!(shut_out_nodes || !handover.now, "--now goes with --shut-out-nodes");
            let signer = Signer::new(&signer)?;
            let id = invitation_id(&invitation, &signer)?;
            let nodes = Subject::Invitation(id);
            signer.decree(Decree::RevokeInvitation(id)).await?;
            say!("Invitation {id} admits nobody new.");
            if drain_nodes {
                signer.decree(Decree::Drain(nodes)).await?;
                say!("Its nodes are leaving. Finish with --shut-out-nodes, which waits until they have.");
            } else if shut_out_nodes {
                let entry = signer.client.status().await?.id;
                handover.drain(&signer, nodes, async || have_all_left(&signer.client, entry).await).await?;
                signer.decree(Decree::ShutOut(nodes)).await?;
                say!("Its nodes are shut out.");
            }
        }
        Command::Node { id, handover, signer } => {
            let signer = Signer::new(&signer)?;
            let id = node_id(&signer.client, id).await?;
            ensure!(signer.client.status().await?.id.0 != id, ENTRY_REVOKED);
            let node = Subject::Node(id);
            handover.drain(&signer, node, async || has_left(&signer.client, id).await).await?;
            signer.decree(Decree::ShutOut(node)).await?;
            say!("Node {id} is shut out. If it still has a valid invitation, revoke that too.");
        }
    }
    Ok(())
}

pub fn invitation_id(file_or_id: &str, signer: &Signer) -> anyhow::Result<InvitationId> {
    if !Path::new(file_or_id).exists() {
        return file_or_id.parse().ok().with_context(|| format!("{file_or_id} is neither a file nor an ID"));
    }
    let invitation = Invitation::load(Path::new(file_or_id))?;
    ensure!(invitation.ring() == signer.authority.ring(), "{file_or_id} is an invitation to another ring");
    Ok(invitation.id())
}

/// The one live node in `span`. A whole ID may also name a node that is down.
async fn node_id(client: &Client, span: Span) -> anyhow::Result<Id> {
    let found = locate(client, span.first).await?.owner.id.0;
    if !span.contains(found) {
        ensure!(
            span.first == span.last,
            "no live node's ID starts with those digits; for a node that is down, give all 32"
        );
        say!("No live node has the ID {}. It may be down, or have left.", span.first);
        return Ok(span.first);
    }
    let next = locate(client, found.next()).await?.owner.id.0;
    ensure!(next == found || !span.contains(next), "both {found} and {next} start so; give more digits");
    say!("That is node {found}.");
    Ok(found)
}

/// Whether the ring is rid of every revoked node. A range with no quorum might be waiting for one.
async fn have_all_left(client: &Client, entry: RingId) -> anyhow::Result<bool> {
    let check = walk(client).await?;
    ensure!(check.revoked.iter().all(|node| node.id != entry), ENTRY_REVOKED);
    Ok(check.revoked.is_empty() && check.no_quorum.is_empty())
}

async fn locate(client: &Client, id: Id) -> anyhow::Result<Location> {
    Ok(client.send(&Request::get(format!("/v1/ids/{id}"))).await?.json()?)
}

/// A node that is merely down still sits in rosters, which its two neighbours share between them.
async fn has_left(client: &Client, id: Id) -> anyhow::Result<bool> {
    let location = locate(client, id).await?;
    if location.owner.id.0 == id {
        return Ok(false);
    }
    for neighbour in [location.owner.id.0, location.range_start.0] {
        let status: Status =
            client.send(&Request::get(format!("/v1/peers/{neighbour}/status"))).await?.json()?;
        if status
            .ranges
            .iter()
            .any(|range| !range.settled || range.members.iter().any(|peer| peer.id.0 == id))
        {
            return Ok(false);
        }
    }
    Ok(true)
}
