//! Signs decrees, and hands them to a running ring.

use std::path::PathBuf;

use anyhow::ensure;
use ringkeep_client::{Client, ConnectOptions, Request};
use ringkeep_json::{Announced, Blob, Order};
use ringkeep_net::{Authority, Decree, Notice};

use crate::ring::load_authority;

#[derive(Debug, clap::Args)]
pub struct SignerArgs {
    /// The folder that holds the authority key
    #[arg(long, env = "RINGKEEP_DATA", value_name = "DIR")]
    pub data: PathBuf,
    #[command(flatten)]
    pub connect: ConnectOptions,
}

/// An authority key, and a node through which its decrees reach the ring. The key never leaves this process.
pub struct Signer {
    pub authority: Authority,
    pub client: Client,
}

impl Signer {
    pub fn new(args: &SignerArgs) -> anyhow::Result<Signer> {
        Ok(Signer { authority: load_authority(&args.data)?, client: Client::new(&args.connect)? })
    }

    pub async fn notices(&self) -> anyhow::Result<Vec<Notice>> {
        Ok(self.client.send(&Request::get("/v1/notices")).await?.json()?)
    }

    pub async fn decree(&self, decree: Decree) -> anyhow::Result<()> {
        self.announce(&self.authority.sign_decree(decree)).await
    }

    pub async fn announce(&self, notice: &Notice) -> anyhow::Result<()> {
        let notice = serde_json::to_vec(notice)?;
        let reply =
            self.client.send(&Request::post("/v1/announce", &Order { order: Blob(notice.into()) })).await?;
        ensure!(
            reply.json().is_ok_and(|Announced { confirmed }| confirmed),
            "the node at --node has taken the order, but runs release 0.2.0, and can't tell whether another node has it; \
             run this again through an upgraded node"
        );
        Ok(())
    }
}
