//! Signs for the ring's past recoveries, whose word would otherwise stop spreading.

use anyhow::Context;
use ringkeep_client::walk;
use ringkeep_core::Span;

use crate::signer::Signer;

const SPANS_PER_NOTICE: usize = 128;

/// For those from before 0.5.1, and those that a retired key ordered.
pub async fn vouch_for_recoveries(signer: &Signer) -> anyhow::Result<()> {
    let work = async {
        let past = walk(&signer.client).await?.recoveries;
        let words = Vec::from_iter(past.iter().map(|it| (Span::new(it.first.0, it.last.0), it.epoch)));
        for words in words.chunks(SPANS_PER_NOTICE) {
            signer.announce(&signer.authority.sign_past_recoveries(words), false).await?;
        }
        anyhow::Ok(())
    };
    work.await.context("the ring's past recoveries are not signed for yet; run this command again")
}
