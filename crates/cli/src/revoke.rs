//! `ringkeep revoke`.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use ringkeep_api::json::{Location, Status};
use ringkeep_client::{Client, Request};
use ringkeep_core::Id;
use ringkeep_net::{Decree, Invitation, InvitationId, Subject};
use tokio::time::{sleep, timeout};

use crate::authority::{Signer, SignerArgs};
use crate::process::say;

const POLL: Duration = Duration::from_millis(500);

#[derive(Debug, clap::Subcommand)]
#[command(after_help = "Examples:
  ringkeep revoke invitation ring.invite --data ./founder
  ringkeep revoke node 3fa1c07e5b9d42a68c1e0f7a2b4d6e80 --data ./founder")]
pub enum Command {
    /// Stop an invitation from admitting anyone new
    Invitation {
        /// The invitation's file, or the ID that `ringkeep invite` printed
        invitation: String,
        /// Also tell the nodes that joined with it to leave
        #[arg(long)]
        drain_nodes: bool,
        /// Also cut those nodes off. Drain them first and wait for `ringkeep check`, or ranges may be lost
        #[arg(long, conflicts_with = "drain_nodes")]
        shut_out_nodes: bool,
        #[command(flatten)]
        signer: SignerArgs,
    },
    /// Have a node hand its ranges over, and then shut it out
    Node {
        /// The node's ID, as `ringkeep status` prints it
        #[arg(value_parser = node_id)]
        id: Id,
        /// How long to wait for the handover. The same command waits again
        #[arg(long, value_name = "TIME", default_value = "1h", value_parser = humantime::parse_duration)]
        wait: Duration,
        /// Shut it out at once, as if it had crashed. For a node that does not obey
        #[arg(long)]
        now: bool,
        #[command(flatten)]
        signer: SignerArgs,
    },
}

fn node_id(text: &str) -> Result<Id, &'static str> {
    text.parse().ok().filter(|_| text.len() == 32).ok_or("expected 32 hexadecimal digits")
}

pub async fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Invitation { invitation, drain_nodes, shut_out_nodes, signer } => {
            let signer = Signer::new(&signer)?;
            let id = invitation_id(&invitation, &signer)?;
            signer.decree(Decree::RevokeInvitation(id)).await?;
            say!("Invitation {id} admits nobody new.");
            if drain_nodes {
                signer.decree(Decree::Drain(Subject::Invitation(id))).await?;
                say!("Its nodes are leaving. Once `ringkeep check` passes, finish with --shut-out-nodes.");
            } else if shut_out_nodes {
                signer.decree(Decree::ShutOut(Subject::Invitation(id))).await?;
                say!("Its nodes are shut out.");
            }
        }
        Command::Node { id, wait, now, signer } => {
            let signer = Signer::new(&signer)?;
            if !now {
                drain(&signer, id, wait).await?;
            }
            signer.decree(Decree::ShutOut(Subject::Node(id))).await?;
            say!("Node {id} is shut out. If it still has a valid invitation, revoke that too.");
        }
    }
    Ok(())
}

fn invitation_id(file_or_id: &str, signer: &Signer) -> anyhow::Result<InvitationId> {
    if !Path::new(file_or_id).exists() {
        return file_or_id.parse().ok().with_context(|| format!("{file_or_id} is neither a file nor an ID"));
    }
    let invitation = Invitation::load(Path::new(file_or_id))?;
    ensure!(invitation.ring() == signer.authority.ring(), "{file_or_id} is an invitation to another ring");
    Ok(invitation.id())
}

async fn drain(signer: &Signer, id: Id, wait: Duration) -> anyhow::Result<()> {
    let location = locate(&signer.client, id).await?;
    if location.owner.id.0 != id {
        say!("No live node has the ID {id}. It may be down, or have left.");
    } else if signer.client.status().await?.id.0 == id {
        bail!("that is the node at --node, which will stop; name another with --node");
    }
    signer.decree(Decree::Drain(Subject::Node(id))).await?;
    say!("Waiting until no range depends on it...");
    let drained = async {
        while !is_drained(&signer.client, id).await.unwrap_or(false) {
            sleep(POLL).await;
        }
    };
    timeout(wait, drained).await.ok().context(
        "the node has been told to leave, but still holds ranges and is not shut out; \
         see `ringkeep check`, then run this again, or with --now",
    )
}

async fn locate(client: &Client, id: Id) -> anyhow::Result<Location> {
    Ok(client.send(&Request::get(format!("/v1/ids/{id}"))).await?.json()?)
}

/// A node that is merely down still sits in rosters, which its two neighbours share between them.
async fn is_drained(client: &Client, id: Id) -> anyhow::Result<bool> {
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
