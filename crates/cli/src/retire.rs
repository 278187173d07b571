//! `ringkeep authority retire`.
//!
//! A thief can sign invitations with the key for ever, so the retirement names those that still count.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use ringkeep_client::walk;
use ringkeep_core::Release;
use ringkeep_net::{AuthorityId, Decree, InvitationId, Notice};

use crate::process::say;
use crate::revoke::invitation_id;
use crate::signer::{Signer, SignerArgs};
use crate::vouching::vouch_for_recoveries;

/// A notice takes longer to reach every node of a large ring.
const SPREAD_WAIT: Duration = Duration::from_secs(120);
/// Two nodes that each lack a notice take a few seconds to mend it.
const SPREAD_WAIT_IN_HASTE: Duration = Duration::from_secs(5);
const LOG_IS_LOST: &str = "The ring must store a retirement, so if a range has lost its quorum for good, run `ringkeep recover` first";
const POLL: Duration = Duration::from_secs(1);
const WAY_ROUND: &str = "If it can't wait, pass --now, and then repeat any recent `revoke`";

#[derive(Debug, clap::Args)]
pub struct Args {
    /// As `ringkeep authority id` prints it
    id: AuthorityId,
    /// Also keep the nodes of this invitation, a file or an ID: gateways, or nodes that are switched off.
    /// Retiring the key again adds to the list
    #[arg(long, value_name = "INVITATION")]
    keep: Vec<String>,
    /// Go on although some nodes don't answer, which may shut them out, or revocations keep coming,
    /// which may undo a recent one
    #[arg(long)]
    now: bool,
    #[command(flatten)]
    signer: SignerArgs,
}

/// The invitations that stay, each with its count of nodes in the ring.
async fn survey(
    signer: &Signer,
    keep: &[InvitationId],
    now: bool,
) -> anyhow::Result<BTreeMap<InvitationId, u64>> {
    let check = walk(&signer.client).await?;
    let has_met_all = check.unreachable.is_empty() && check.invitations.iter().all(|used| used.id.is_some());
    ensure!(
        now || check.no_quorum.is_empty() && has_met_all,
        "some of the ring's nodes don't answer the node at --node, and might be shut out; \
         see `ringkeep check`, then run this again, or with --now"
    );
    let in_use = check.invitations.iter().filter_map(|used| Some((used.id.as_ref()?, used.nodes)));
    let in_use = in_use.map(|(id, nodes)| Ok((id.parse()?, nodes)));
    keep.iter().map(|id| Ok((*id, 0))).chain(in_use).collect()
}

/// The node refuses a retirement that would undo a notice, and by then has learnt that one, so another try keeps it.
async fn retire(
    signer: &Signer,
    key: AuthorityId,
    keep: &[InvitationId],
    now: bool,
) -> anyhow::Result<BTreeMap<InvitationId, u64>> {
    let (patience, mut first_refusal) = (if now { SPREAD_WAIT_IN_HASTE } else { SPREAD_WAIT }, None);
    let begin_waiting = || {
        say!("Waiting for the ring's notices to reach every node...");
        Instant::now()
    };
    loop {
        let staying = survey(signer, keep, now).await?;
        let retirement = signer.authority.sign_retirement(
            key,
            &signer.notices().await?,
            staying.keys().copied().collect(),
        );
        let Err(error) = signer.announce(&retirement, false).await else { return Ok(staying) };
        if error.has_code("notices_differ")
            && first_refusal.get_or_insert_with(begin_waiting).elapsed() < patience
        {
            tokio::time::sleep(POLL).await;
        } else if error.has_code("bad_order") {
            return Err(error.into());
        } else if !error.has_code("notices_differ") && !error.has_code("mixed_ring") {
            bail!("{error}. {LOG_IS_LOST}");
        } else if now {
            signer.announce(&retirement, true).await?;
            say!(
                "Went on although the ring's nodes may have other orders, so repeat any recent `revoke`, \
                 `raise-replicas`, `require-version` or `authority add` with a current key."
            );
            return Ok(staying);
        } else {
            bail!("{error}. {WAY_ROUND}");
        }
    }
}

pub async fn run(Args { id, keep, now, signer }: Args) -> anyhow::Result<()> {
    let signer = Signer::new(&signer)?;
    ensure!(
        id != signer.authority.id(),
        "a key cannot retire itself, or the ring might be left with none; \
         make another with `ringkeep authority add`, and pass its folder as --data"
    );
    let keys_in = |notices: &[Notice]| -> Vec<AuthorityId> {
        let added = notices.iter().filter_map(|notice| match notice.decree() {
            Some(Decree::AddAuthority(key)) => Some(key),
            _ => None,
        });
        added.chain([signer.authority.ring().founder()]).collect()
    };
    ensure!(
        keys_in(&signer.notices().await?).contains(&id),
        "{id} is no key of this ring; `ringkeep authority id` prints a key's ID"
    );

    ensure!(
        !now || signer.release().await? >= Some(Release::SWITCH),
        "the node at --node runs a release before 0.5.0, where --now could split the ring; upgrade it, or name another"
    );

    let keep = keep.iter().map(|it| invitation_id(it, &signer)).collect::<anyhow::Result<Vec<_>>>()?;
    let mut staying = retire(&signer, id, &keep, now).await?;
    // What an earlier retirement kept stays too, and a thief may have signed that one.
    let notices = signer.notices().await?;
    let retirements = notices.iter().filter(|notice| notice.decree() == Some(Decree::RetireAuthority(id)));
    for invitation in retirements.filter_map(Notice::kept_invitations).flatten() {
        staying.entry(invitation).or_default();
    }

    say!("The ring no longer trusts key {id}. The nodes of these invitations stay:");
    for (invitation, nodes) in staying {
        say!("  {invitation}  {nodes} in the ring");
    }
    say!("These keys still govern it:");
    let is_retired =
        |key| notices.iter().map(Notice::decree).any(|it| it == Some(Decree::RetireAuthority(key)));
    for key in keys_in(&notices).into_iter().filter(|&key| key != id && !is_retired(key)) {
        say!("  {key}");
    }
    say!("If the key was stolen, retire any key that you don't know, and for any such invitation run");
    say!("  ringkeep revoke invitation ID --shut-out-nodes");
    if id == signer.authority.ring().founder() {
        say!(
            "One that you never wrote is the founder's own, which `init` made. /v1/invitations lists each one's nodes."
        );
    }
    vouch_for_recoveries(&signer).await
}
