//! Sends one command's revocations. One that the ring can't store still spreads, and must not hold up the next.

use std::cell::Cell;
use std::ops::Deref;

use anyhow::{Context, ensure};
use ringkeep_client::HttpError;
use ringkeep_net::Decree;

use crate::require_version::begin_notice_log;
use crate::signer::{Signer, SignerArgs};

const UNSTORED: &str = "run this again once the ring takes writes";

pub struct Revoker {
    signer: Signer,
    /// A node that stores one stores the earlier ones with it.
    last: Cell<Option<Decree>>,
    /// Why the last was not stored.
    unstored: Cell<Option<HttpError>>,
}

impl Deref for Revoker {
    type Target = Signer;

    fn deref(&self) -> &Signer {
        &self.signer
    }
}

impl Revoker {
    pub fn new(args: &SignerArgs) -> anyhow::Result<Revoker> {
        Ok(Revoker { signer: Signer::new(args)?, last: Cell::new(None), unstored: Cell::new(None) })
    }

    pub async fn revoke(&self, decree: Decree) -> Result<(), HttpError> {
        self.last.set(Some(decree));
        match self.signer.decree(decree).await {
            Err(error) if !error.has_code("not_stored") => return Err(error),
            stored => self.unstored.set(stored.err()),
        }
        Ok(())
    }

    /// Fails unless the ring has stored them all.
    pub async fn finish(self) -> anyhow::Result<()> {
        self.unstored.take().map_or(Ok(()), Err).context(UNSTORED)?;
        ensure!(
            self.signer.stores_revocations().await?,
            "the revocation is in force, but the node at --node runs 0.3.0, and does not store it in the ring; \
             run this again through an upgraded node"
        );
        if begin_notice_log(&self.signer).await.context(UNSTORED)?
            && let Some(last) = self.last.get()
        {
            self.signer.decree(last).await.context(UNSTORED)?;
        }
        Ok(())
    }
}
