//! Signs decrees, and hands them to a running ring.

use std::path::{Path, PathBuf};

use anyhow::Context;
use ringkeep_client::{Client, ConnectOptions, HttpError, Request};
use ringkeep_core::Release;
use ringkeep_json::{Announced, Blob, Order};
use ringkeep_net::{Authority, Decree, Notice};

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
        notices_at(&self.client).await
    }

    /// That of the node.
    pub async fn release(&self) -> Result<Option<Release>, HttpError> {
        Ok(self.client.status().await?.process.and_then(|process| process.version.parse().ok()))
    }

    pub async fn decree(&self, decree: Decree) -> Result<(), HttpError> {
        self.announce(&self.authority.sign_decree(decree), false).await.map(drop)
    }

    pub async fn announce(&self, notice: &Notice, is_forced: bool) -> Result<Announced, HttpError> {
        let order = Blob(serde_json::to_vec(notice).expect("a notice always serializes").into());
        self.client.send(&Request::post("/v1/announce", &Order { order, now: is_forced })).await?.json()
    }
}

pub async fn notices_at(client: &Client) -> anyhow::Result<Vec<Notice>> {
    Ok(client.send(&Request::get("/v1/notices")).await?.json()?)
}

pub fn load_authority(data: &Path) -> anyhow::Result<Authority> {
    Authority::load(&data.join(Authority::FILE)).context(
        "--data must name the folder that `ringkeep init` made, or one with a copy of its authority key",
    )
}
