//! Lists the nodes that a revoked invitation has, so that it can get no more.
//!
//! No seed is needed to make a node: the invitation and any past member's key will do. Such a node looks like one that
//! was admitted in time and has been away since. So both are refused, until the operator vouches for the latter.

use anyhow::ensure;
use ringkeep_core::Id;
use ringkeep_net::{Decree, InvitationId};

use super::census::Census;
use super::revoker::Revoker;
use crate::process::say;
use crate::require_version::survey;

/// So many fit in a record, beside the notices before them.
const ROLL_MAX: usize = 40_000;

#[derive(Debug, clap::Args)]
#[group(skip)]
pub struct Args {
    /// Also keep this node or gateway, though it is not seen. It may be added at any time
    #[arg(long, value_name = "NODE_ID", value_parser = whole_id, conflicts_with = "shut_out_nodes")]
    keep: Vec<Id>,
    /// Keep every node that is not seen. Whoever has the invitation and a past member's key can then make more
    #[arg(long, conflicts_with_all = ["keep", "shut_out_nodes"])]
    keep_unseen: bool,
}

fn whole_id(text: &str) -> Result<Id, &'static str> {
    text.parse()
        .ok()
        .filter(|_| text.len() == 32)
        .ok_or("expected all 32 hexadecimal digits, as that node's status gives them")
}

impl Args {
    pub async fn close(
        self,
        signer: &Revoker,
        census: &Census,
        invitation: InvitationId,
    ) -> anyhow::Result<()> {
        if self.keep_unseen {
            return Ok(());
        } else if !census.is_past_switch() {
            say!(
                "With a past member's key it can still make nodes. Run this again after `ringkeep require-version 0.5.0`."
            );
            return Ok(());
        }
        for &node in &self.keep {
            signer.revoke(Decree::Enrol(node)).await?;
            say!("Node {node} stays.");
        }
        if !census.has_decree(Decree::CloseRoll(invitation)) {
            // A later look, so that neither a node which came back meanwhile nor one which went is left out.
            let is_whole = survey(signer).await?.ranges_without_quorum == 0;
            let later = Census::take(signer).await?;
            ensure!(
                is_whole,
                "it admits nobody new, but with a past member's key it can still make nodes: some range has no \
                 quorum, so its nodes can't all be listed. See `ringkeep check`, then run this again"
            );
            let mut roll = Vec::from_iter(census.roll_of(invitation).chain(later.roll_of(invitation)));
            roll.sort();
            roll.dedup();
            ensure!(
                roll.len() <= ROLL_MAX,
                "it admits nobody new, but has over {ROLL_MAX} nodes, which is too many to list"
            );
            signer.send(signer.authority.sign_roll(invitation, roll)).await?;
        }
        say!(
            "The nodes and gateways that were seen then stay. Any other is refused, and its status says how to --keep it."
        );
        Ok(())
    }
}
