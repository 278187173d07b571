//! Sends one command's revocations. One that the ring can't store still spreads, and must not hold up the next.

use std::cell::RefCell;
use std::ops::Deref;

use anyhow::Context;
use ringkeep_client::HttpError;
use ringkeep_net::{Decree, Notice};

use crate::signer::{Signer, SignerArgs};

const UNSTORED: &str = "run this again once the ring takes writes";

pub struct Revoker {
    signer: Signer,
    sent: RefCell<Vec<(Notice, Result<(), HttpError>)>>,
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
        self.send(self.authority.sign_decree(decree)).await
    }

    pub async fn send(&self, notice: Notice) -> Result<(), HttpError> {
        match self.signer.announce(&notice, false).await {
            Err(error) if !error.has_code("not_stored") => return Err(error),
            reply => self.sent.borrow_mut().push((notice, reply.map(drop))),
        }
        Ok(())
    }

    /// Fails unless the ring has stored them all. If it took the last, it is given the earlier failures again.
    pub async fn finish(self) -> anyhow::Result<()> {
        for (age, (notice, mut reply)) in self.sent.take().into_iter().rev().enumerate() {
            if age > 0 && reply.is_err() {
                reply = self.signer.announce(&notice, false).await.map(drop);
            }
            reply.context(UNSTORED)?;
        }
        Ok(())
    }
}
