//! Commands that use the authority key to change a running ring.

use std::fs::{self, DirBuilder};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use ringkeep_core::{REPLICAS_MIN, Release};
use ringkeep_net::{Authority, Decree};
use ringkeep_node::Folder;

use crate::process::say;
use crate::require_version::{NOT_UPGRADED, is_past_switch, survey};
use crate::ring::replicas_parser;
use crate::signer::{Signer, SignerArgs, load_authority};
use crate::{account, retire};

#[derive(Debug, clap::Args)]
#[command(after_help = "Example:\n  ringkeep raise-replicas 9 --data ./founder && ringkeep check --wait 600")]
pub struct RaiseArgs {
    /// The new number of copies of each record
    #[arg(value_name = "R", value_parser = replicas_parser())]
    replicas: u8,
    #[command(flatten)]
    signer: SignerArgs,
}

pub async fn raise_replicas(args: RaiseArgs) -> anyhow::Result<()> {
    let signer = Signer::new(&args.signer)?;
    let current = signer.client.status().await?.replicas;
    ensure!(args.replicas >= current, "the ring keeps {current} copies, and that cannot be lowered");
    // A raise makes the only copy of a range pass for an old disk, unless this release has seated it.
    if args.replicas >= REPLICAS_MIN && signed_replicas(&signer).await? < REPLICAS_MIN {
        let ring = survey(&signer).await?;
        ensure!(
            ring.ranges_without_quorum == 0,
            "nothing was changed: some ranges are not served, and may have only one copy; see `ringkeep check`"
        );
        let unseated =
            ring.ranges_seated_by_0_3.with_context(|| format!("nothing was changed: {NOT_UPGRADED}"))?;
        ensure!(
            unseated == 0,
            "nothing was changed: some only copies are still as 0.3.0 left them; run this again once `ringkeep check` passes"
        );
    }
    signer.decree(Decree::RaiseReplicas(args.replicas)).await?;
    say!("The ring keeps {} copies from now on. `ringkeep check` passes once they are made.", args.replicas);
    if current < REPLICAS_MIN && args.replicas >= REPLICAS_MIN {
        say!("It admits new members, and takes no writes until its records are on three hosts.");
    }
    declare_growth(&signer).await
}

/// Until this is signed, a node can't refute an edited disk that claims to have the only copy of a range.
/// Once it is, no range with under three seats serves or grows.
pub async fn declare_growth(signer: &Signer) -> anyhow::Result<()> {
    let notices = signer.notices().await?;
    if !is_past_switch(&notices, Release::SWITCH)
        || notices.iter().any(|notice| notice.decree() == Some(Decree::Grown))
    {
        return Ok(());
    }
    let ring = survey(signer).await?;
    if ring.replicas < REPLICAS_MIN {
        return Ok(());
    } else if ring.ranges_under_three_copies.is_none() {
        say!(
            "Run this again through a node of 0.5.1 or later, so that no disk can pass for a range's only copy."
        );
    } else if ring.ok && ring.ranges_under_three_copies == Some(0) {
        signer.decree(Decree::Grown).await?;
        say!(
            "Every range has three copies or more, so no disk can pass for a range's only copy from now on."
        );
    } else {
        say!(
            "Run this again once `ringkeep check` passes, so that no disk can pass for a range's only copy."
        );
    }
    Ok(())
}

async fn signed_replicas(signer: &Signer) -> anyhow::Result<u8> {
    let counts = signer.notices().await?.into_iter().filter_map(|notice| match notice.decree() {
        Some(Decree::RaiseReplicas(count)) => Some(count),
        _ => None,
    });
    Ok(counts.fold(signer.authority.replicas(), u8::max))
}

#[derive(Debug, clap::Subcommand)]
#[command(after_help = "Examples:
  ringkeep authority backup --data ./founder --out /media/stick/ringkeep
  ringkeep authority add --data ./founder --out ./second     # a key for another person

To replace a key, add a new one, and retire the old one with it:
  ringkeep authority retire \"$(ringkeep authority id --data ./founder)\" --data ./second")]
pub enum Command {
    /// Print the key's ID
    Id {
        /// The folder that holds the authority key
        #[arg(long, env = "RINGKEEP_DATA", value_name = "DIR")]
        data: PathBuf,
    },
    /// Copy the key to a new folder, which then serves as --data for invite, revoke and recover
    Backup {
        /// The folder that holds the authority key
        #[arg(long, env = "RINGKEEP_DATA", value_name = "DIR")]
        data: PathBuf,
        /// A folder that does not exist yet
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
    },
    /// Make another key with the same powers, and tell the ring
    Add {
        /// A folder that does not exist yet
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
        #[command(flatten)]
        signer: SignerArgs,
    },
    /// Tell the ring to stop trusting a key, and those of its invitations that no ring node uses
    Retire(retire::Args),
}

pub async fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Id { data } => say!("{}", load_authority(&data)?.id()),
        Command::Backup { data, out } => {
            write_key_folder(&load_authority(&data)?, &data, &out)?;
            say!("Copied the authority key to {}. Whoever has it controls the ring.", out.display());
        }
        Command::Add { out, signer: args } => {
            let signer = Signer::new(&args)?;
            signer.client.status().await?;
            let added = signer.authority.another();
            write_key_folder(&added, &args.data, &out)?;
            match signer.decree(Decree::AddAuthority(added.id())).await {
                // A folder that was left would pass for a spare key.
                Err(refusal) if refusal.status().is_some() && !refusal.may_have_applied() => {
                    fs::remove_dir_all(&out)
                        .with_context(|| format!("{refusal}; delete {}", out.display()))?;
                    return Err(refusal).context("no key was added");
                }
                told => {
                    told.with_context(|| format!("the ring has not confirmed the key in {}", out.display()))?
                }
            }
            say!("The ring now also trusts key {}, in {}.", added.id(), out.display());
        }
        Command::Retire(args) => retire::run(args).await?,
    }
    Ok(())
}

fn write_key_folder(authority: &Authority, from: &Path, out: &Path) -> anyhow::Result<()> {
    DirBuilder::new().mode(0o700).create(out).with_context(|| format!("cannot create {}", out.display()))?;
    authority.save(&out.join(Authority::FILE))?;
    Folder::mark_as_key_folder(out, Folder::lineage(from)?)?;
    let written = out.read_dir()?.flatten().map(|file| file.path()).chain([out.into()]);
    written.for_each(|path| account::give_to_owner_of(from, &path));
    Ok(())
}
