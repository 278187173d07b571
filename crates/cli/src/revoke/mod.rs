//! `ringkeep revoke`.

mod census;
mod revoker;
mod roll;

use std::io::{self, IsTerminal};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use ringkeep_client::{Client, HttpError, Request, walk};
use ringkeep_core::{Id, Span};
use ringkeep_json::{Location, RingId};
use ringkeep_net::{Decree, Invitation, InvitationId, Subject};
use tokio::time::{sleep, timeout};

use crate::issued;
use crate::process::say;
use crate::signer::{Signer, SignerArgs};
use census::Census;
use revoker::Revoker;

const POLL: Duration = Duration::from_millis(500);
const ENTRY_REVOKED: &str = "that stops the node at --node too; name another with --node";
const NODES_STAY: &str = "stopped at the order to admit nobody new, so no node is told to leave or shut out";

#[derive(Debug, clap::Subcommand)]
#[command(after_help = "Examples:
  ringkeep revoke invitation ring.invite --data ./founder
  ringkeep revoke invitation stolen.invite --shut-out-nodes --data ./founder
  ringkeep revoke node 3fa1c07e --data ./founder
  ringkeep revoke node 3fa1c07e --with-invitation --data ./founder    # a vandal, who could otherwise join again")]
pub enum Command {
    /// Stop an invitation from making any new node. Those that are seen in the ring stay
    Invitation {
        /// The invitation's file, or the ID that `ringkeep invite` printed
        invitation: String,
        /// Also tell the nodes that joined with it to leave
        #[arg(long)]
        drain_nodes: bool,
        /// Also tell those nodes to leave, wait until they have, and then shut them out
        #[arg(long, conflicts_with = "drain_nodes")]
        shut_out_nodes: bool,
        /// Revoke an ID that no node is seen to use, and that was not written with this --data
        #[arg(long)]
        unseen: bool,
        #[command(flatten)]
        roll: roll::Args,
        #[command(flatten)]
        handover: Handover,
        #[command(flatten)]
        signer: SignerArgs,
    },
    /// Have a node hand its ranges over, and then shut it out
    Node {
        /// The node's ID, or its first 8 digits as `ringkeep status`, `check` and `ring` print them
        #[arg(value_parser = id_span)]
        id: Span,
        /// Also revoke the invitation that it joined with, and shut that one's other nodes out once they have
        /// handed over [default: ask, on a terminal]
        #[arg(long)]
        with_invitation: bool,
        /// Revoke a whole ID that the ring does not know, as of a node that has long been down
        #[arg(long)]
        unseen: bool,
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
    async fn drain(&self, signer: &Revoker, subject: Subject) -> anyhow::Result<()> {
        if self.now {
            return Ok(());
        }
        let entry = signer.client.status().await?.id;
        let told = signer.revoke(Decree::Drain(subject)).await;
        told.context("stopped at the order to hand over, so its shut-out was not sent")?;
        say!("Waiting for the handover...");
        let mut reason = "the node at --node has not finished a walk of the ring".to_owned();
        let drained = async {
            loop {
                reason = match find_obstacle(signer, subject, entry).await {
                    Ok(None) => return Ok(()),
                    Ok(Some(obstacle)) => obstacle.into(),
                    Err(error) if error.is::<HttpError>() => error.to_string(),
                    Err(error) => return Err(error),
                };
                sleep(POLL).await;
            }
        };
        timeout(self.wait, drained).await.ok().with_context(|| {
            format!(
                "the handover has not ended, so no node is shut out yet: {reason}; \
                 see `ringkeep check`, then run this again, or with --now"
            )
        })?
    }

    async fn shut_out_invitees(&self, signer: &Revoker, id: InvitationId) -> anyhow::Result<()> {
        let nodes = Subject::Invitation(id);
        self.drain(signer, nodes).await?;
        signer.revoke(Decree::ShutOut(nodes)).await?;
        say!("Whoever joined with invitation {id} is shut out.");
        Ok(())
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
        Command::Invitation {
            invitation,
            drain_nodes,
            shut_out_nodes,
            unseen,
            roll,
            handover,
            signer: args,
        } => {
            ensure!(shut_out_nodes || !handover.now, "--now goes with --shut-out-nodes");
            let signer = Revoker::new(&args)?;
            let id = invitation_id(&invitation, &signer)?;
            let nodes = Subject::Invitation(id);
            let is_real = unseen || Path::new(&invitation).exists() || issued::includes(&args.data, id);
            ensure!(
                is_real || !Census::take(&signer).await?.lacks(nodes),
                "invitation {id} is not known: no node is seen to use it, and {} has no note of it. \
                 If the ID is right, pass --unseen",
                args.data.display()
            );
            // A walk of a large ring takes a while, and this may be urgent.
            stop_admitting(&signer, id).await.context(NODES_STAY)?;
            let census = Census::take(&signer).await?;
            census.tell_invitees(id, None);
            if drain_nodes || shut_out_nodes {
                census.tell_set_aside(nodes);
            }
            if drain_nodes {
                signer.revoke(Decree::Drain(nodes)).await?;
                say!("Its nodes are leaving. Finish with --shut-out-nodes, which waits until they have.");
            } else if shut_out_nodes {
                handover.shut_out_invitees(&signer, id).await?;
            }
            if !shut_out_nodes {
                roll.close(&signer, &census, id).await?;
            }
            signer.finish().await
        }
        Command::Node { id, with_invitation, unseen, handover, signer } => {
            let signer = Revoker::new(&signer)?;
            let census = Census::take(&signer).await?;
            let id = node_id(&signer.client, &census, id).await?;
            ensure!(
                unseen || !census.lacks(Subject::Node(id)),
                "node {id} is not known to the ring. If the ID is right, pass --unseen"
            );
            revoke_node(&signer, &census, id, with_invitation, handover).await?;
            signer.finish().await
        }
    }
}

async fn stop_admitting(signer: &Revoker, id: InvitationId) -> anyhow::Result<()> {
    signer.revoke(Decree::RevokeInvitation(id)).await?;
    say!("Invitation {id} admits nobody new.");
    Ok(())
}

async fn revoke_node(
    signer: &Revoker,
    census: &Census,
    id: Id,
    with_invitation: bool,
    handover: Handover,
) -> anyhow::Result<()> {
    let entry = signer.client.status().await?.id.0;
    ensure!(entry != id, ENTRY_REVOKED);
    let invitation = census.invitation_of(id);
    let is_entrys_too = invitation == census.invitation_of(entry);
    if let Some(invitation) = invitation {
        say!("It joined with invitation {invitation}.");
        census.tell_invitees(invitation, Some(id));
    }
    let doomed = match invitation {
        _ if with_invitation => {
            let invitation = invitation.context("its invitation is not known; try another --node")?;
            ensure!(!is_entrys_too, ENTRY_REVOKED);
            Some(invitation)
        }
        Some(invitation) if !is_entrys_too && is_invitation_wanted_too()? => Some(invitation),
        _ => None,
    };
    if let Some(invitation) = doomed {
        stop_admitting(signer, invitation).await.context(NODES_STAY)?;
    }

    let node = Subject::Node(id);
    census.tell_set_aside(doomed.map_or(node, Subject::Invitation));
    handover.drain(signer, node).await?;
    signer.revoke(Decree::ShutOut(node)).await?;
    say!("Node {id} is shut out.");
    match (doomed, invitation) {
        // They may be many, so --now is not for them.
        (Some(invitation), _) => {
            Handover { now: false, ..handover }.shut_out_invitees(signer, invitation).await.with_context(
                || format!("finish with `ringkeep revoke invitation {invitation} --shut-out-nodes`"),
            )?
        }
        (None, Some(invitation)) => {
            say!("Its holder can join again, unless you run `ringkeep revoke invitation {invitation}`.")
        }
        (None, None) => say!("Its invitation is not known. If that is still valid, revoke it too."),
    }
    Ok(())
}

fn is_invitation_wanted_too() -> io::Result<bool> {
    if !(io::stdin().is_terminal() && io::stdout().is_terminal()) {
        return Ok(false);
    }
    say!("Revoke that invitation too, and shut out all who joined with it? [y/N]");
    let mut answer = String::new();
    io::stdin().read_line(&mut answer)?;
    Ok(matches!(&*answer.trim().to_lowercase(), "y" | "yes"))
}

pub fn invitation_id(file_or_id: &str, signer: &Signer) -> anyhow::Result<InvitationId> {
    if !Path::new(file_or_id).exists() {
        return file_or_id.parse().ok().with_context(|| format!("{file_or_id} is neither a file nor an ID"));
    }
    let invitation = Invitation::load(Path::new(file_or_id))?;
    ensure!(invitation.ring() == signer.authority.ring(), "{file_or_id} is an invitation to another ring");
    Ok(invitation.id())
}

/// The one node or gateway in `span`. A whole ID stands for itself.
async fn node_id(client: &Client, census: &Census, span: Span) -> anyhow::Result<Id> {
    if span.first == span.last {
        return Ok(span.first);
    }
    let live = locate(client, span.first).await?.owner.id.0;
    let next = locate(client, live.next()).await?.owner.id.0;
    let mut found = census.ids_in(span).chain([live, next]).filter(|&id| span.contains(id));
    let id = found
        .next()
        .context("no known node's ID starts with those digits; for one that is down, give all 32")?;
    if let Some(other) = found.find(|&other| other != id) {
        bail!("both {id} and {other} start so; give more digits");
    }
    say!("That is node {id}.");
    Ok(id)
}

async fn locate(client: &Client, id: Id) -> anyhow::Result<Location> {
    Ok(client.send(&Request::get(format!("/v1/ids/{id}"))).await?.json()?)
}

/// Why `subject` may still be needed. A shut-out can't be undone, so what is not known counts against it.
async fn find_obstacle(
    signer: &Signer,
    subject: Subject,
    entry: RingId,
) -> anyhow::Result<Option<&'static str>> {
    const IS_NAMED: &str = "the ring or some range still counts on a revoked node";
    // A lookup costs much less than a walk.
    if let Subject::Node(id) = subject
        && locate(&signer.client, id).await?.owner.id.0 == id
    {
        return Ok(Some(IS_NAMED));
    }
    let check = walk(&signer.client).await?;
    ensure!(check.revoked.iter().all(|node| node.id != entry), ENTRY_REVOKED);
    // The walk's list of revoked nodes has only those whose credentials it has seen.
    let knows_all = !check.invitations.is_empty() && check.invitations.iter().all(|used| used.id.is_some());
    let (is_named, may_be_named) = match subject {
        Subject::Invitation(_) => (!check.revoked.is_empty(), !knows_all),
        Subject::Node(id) => (
            check.revoked.iter().chain(&check.unreachable).any(|node| node.id.0 == id),
            !knows_all && Census::take(signer).await?.may_be_in_ring(id),
        ),
    };
    let obstacles = [
        (!check.no_quorum.is_empty(), "some range has no quorum, and may be waiting for a revoked node"),
        (is_named, IS_NAMED),
        (may_be_named, "the node at --node has not met every node that the ring counts on, so try another"),
    ];
    Ok(obstacles.into_iter().find_map(|(applies, words)| applies.then_some(words)))
}
