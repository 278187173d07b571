//! Sends one command's revocations. One that the ring can't store still spreads, and must not hold up the next.

use std::cell::RefCell;
use std::ops::Deref;

use anyhow::{Context, ensure};
use ringkeep_client::HttpError;
use ringkeep_json::Announced;
use ringkeep_net::Decree;

use crate::signer::{Signer, SignerArgs};

const UNSTORED: &str = "run this again once the ring takes writes";

pub struct Revoker {
    signer: Signer,
    /// Each may have gone through another node, so only its own reply says what came of it.
    sent: RefCell<Vec<(Decree, Result<Announced, HttpError>)>>,
}

impl Deref for Revoker {
    type Target = Signer;

    fn deref(&self) -> &Signer {
        &self.signer
    }
}

impl Revoker {
    pub fn new(args: &SignerArgs) -> anyhow::Result<Revoker> {
        Ok(Revoker { signer: Signer::new(args)?, sent: RefCell::default() })
    }

    pub async fn revoke(&self, decree: Decree) -> Result<(), HttpError> {
        match self.signer.announce(&self.authority.sign_decree(decree), false).await {
            Err(error) if !error.has_code("not_stored") => return Err(error),
            reply => self.sent.borrow_mut().push((decree, reply)),
        }
        Ok(())
    }

    /// Fails unless the ring has stored them all. If it took the last, it is given the earlier failures again.
    pub async fn finish(self) -> anyhow::Result<()> {
        for (age, (decree, mut reply)) in self.sent.take().into_iter().rev().enumerate() {
            if age > 0 && reply.is_err() {
                reply = self.signer.announce(&self.authority.sign_decree(decree), false).await;
            }
            ensure!(
                reply.context(UNSTORED)?.stored,
                "the revocation is in force, but the node at --node runs 0.3.0, and does not store it in the ring; \
                 run this again through an upgraded node"
            );
        }
        Ok(())
    }
}
