//! `ringkeep authority retire`.
//!
//! A thief can sign invitations with the key for ever, so the retirement names those that still count.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use ringkeep_client::{Client, describe_peer, walk};
use ringkeep_json::Check;
use ringkeep_net::{AuthorityId, Decree, Notice, Subject};

use crate::process::say;
use crate::revoke::invitation_id;
use crate::signer::{Signer, SignerArgs};

/// Two nodes that each lack a notice take a few seconds to mend it.
const SPREAD_WAIT: Duration = Duration::from_secs(5);
const POLL: Duration = Duration::from_secs(1);

#[derive(Debug, clap::Args)]
pub struct Args {
    /// As `ringkeep authority id` prints it
    id: AuthorityId,
    /// Also keep the nodes of this invitation, a file or an ID: gateways, or nodes that are switched off.
    /// Retiring the key again adds to the list
    #[arg(long, value_name = "INVITATION")]
    keep: Vec<String>,
    /// Go on although some of the ring's nodes can't be asked, or were lost in the last hour. They may be shut out, and a revocation that only they hold is lost
    #[arg(long)]
    now: bool,
    #[command(flatten)]
    signer: SignerArgs,
}

/// Walks the ring until every node that it knows of has answered, and holds the notices of the node at `--node`.
/// Even `now` leaves the live nodes time for that, since a ring with churn always needs it.
async fn survey(client: &Client, notices: &[Notice], now: bool) -> anyhow::Result<Check> {
    let is_shut_out =
        |node| notices.iter().any(|it| it.decree() == Some(Decree::ShutOut(Subject::Node(node))));
    let mut first_doubt = None;
    loop {
        let check = walk(client).await?;
        ensure!(
            !check.invitations.is_empty(),
            "the node at --node is too old to list invitations; upgrade it"
        );
        let has_met_all =
            check.unreachable.is_empty() && check.invitations.iter().all(|used| used.id.is_some());
        ensure!(
            now || check.no_quorum.is_empty() && has_met_all,
            "some of the ring's nodes don't answer the node at --node, and might be shut out, or hold a revocation that would be lost; \
             see `ringkeep check`, then run this again, or with --now"
        );
        let Some(node) = check.notices_in_doubt.iter().find(|node| !is_shut_out(node.id.0)) else {
            return Ok(check);
        };
        let has_waited = first_doubt.get_or_insert_with(Instant::now).elapsed() >= SPREAD_WAIT;
        if now && has_waited {
            return Ok(check);
        }
        ensure!(
            !has_waited,
            "node {} was lost in the last hour, or has other notices than the node at --node, so it may hold a revocation that \
             would be lost; run this again once it is back, or with --now and then repeat any recent `revoke`",
            describe_peer(node)
        );
        tokio::time::sleep(POLL).await;
    }
}

pub async fn run(Args { id, keep, now, signer }: Args) -> anyhow::Result<()> {
    let signer = Signer::new(&signer)?;
    ensure!(
        id != signer.authority.id(),
        "a key cannot retire itself, or the ring might be left with none; \
         make another with `ringkeep authority add`, and pass its folder as --data"
    );
    let notices = signer.notices().await?;
    let added = notices.iter().filter_map(|notice| match notice.decree() {
        Some(Decree::AddAuthority(key)) => Some(key),
        _ => None,
    });
    let keys: Vec<_> = added.chain([signer.authority.ring().founder()]).collect();
    ensure!(keys.contains(&id), "{id} is no key of this ring; `ringkeep authority id` prints a key's ID");

    let check = survey(&signer.client, &notices, now).await?;
    let in_use: Vec<_> =
        check.invitations.iter().filter_map(|used| Some((used.id.as_ref()?, used.nodes))).collect();
    let mut kept = in_use.iter().map(|(id, _)| id.parse()).collect::<Result<Vec<_>, _>>()?;
    for file_or_id in &keep {
        kept.push(invitation_id(file_or_id, &signer)?);
    }
    // What is left out is void for good, and the node may have lagged until the walk had it meet every other.
    // It answers a notice that it already has once a neighbour's are the same as its own.
    if let Some(known) = notices.last().filter(|_| !now) {
        signer
            .announce(known)
            .await
            .context("nothing was retired, as the node at --node may lack some notices")?;
    }
    let notices = signer.notices().await?;
    signer.announce(&signer.authority.sign_retirement(id, &notices, kept.clone())).await?;

    // What an earlier retirement kept stays too, and a thief may have signed that one.
    let earlier = notices.iter().filter(|notice| notice.decree() == Some(Decree::RetireAuthority(id)));
    kept.extend(earlier.filter_map(Notice::kept_invitations).flatten());
    let mut staying: BTreeMap<String, u64> = kept.iter().map(|kept| (kept.to_string(), 0)).collect();
    staying.extend(in_use.into_iter().map(|(invitation, nodes)| (invitation.clone(), nodes)));

    say!("The ring no longer trusts key {id}. The nodes of these invitations stay:");
    for (invitation, nodes) in staying {
        say!("  {invitation}  {nodes} in the ring");
    }
    say!("These keys still govern it:");
    let is_retired =
        |key| notices.iter().map(Notice::decree).any(|it| it == Some(Decree::RetireAuthority(key)));
    for key in keys.into_iter().filter(|&key| key != id && !is_retired(key)) {
        say!("  {key}");
    }
    say!("If the key was stolen, retire any key that you don't know, and for any such invitation run");
    say!("  ringkeep revoke invitation ID --shut-out-nodes");
    Ok(())
}
