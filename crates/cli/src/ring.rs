//! `ringkeep init`, `ringkeep found` and `ringkeep invite`.

use std::fs::Metadata;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, ensure};
use clap::builder::TypedValueParser;
use ringkeep_client::{Client, ConnectOptions};
use ringkeep_core::{Lineage, REPLICAS_DEFAULT, REPLICAS_MAX, REPLICAS_MIN};
use ringkeep_net::{Authority, Decree, Identity, Invitation, Ledger, Notice, Terms};
use ringkeep_node::Folder;

use crate::process::say;
use crate::signer::{Signer, load_authority, notices_at};
use crate::{account, issued};

pub fn replicas_parser() -> impl TypedValueParser<Value = u8> {
    clap::value_parser!(u8).range(1..=i64::from(REPLICAS_MAX)).try_map(|count| match count {
        2 => Err("two copies survive no loss; use 3 or more, or 1 for a lone node"),
        _ => Ok(count),
    })
}

#[derive(Debug, clap::Args)]
#[command(after_help = "Example:
  ringkeep init --data ./founder
  ringkeep node --data ./founder")]
pub struct InitArgs {
    /// A new or empty folder for the first node
    #[arg(long, env = "RINGKEEP_DATA", value_name = "DIR")]
    pub data: PathBuf,
    /// Copies of each record, each on another host: 3 or more, or 1 for a lone node. It can be raised later, but not lowered
    #[arg(long, env = "RINGKEEP_REPLICAS", value_name = "R", default_value_t = REPLICAS_DEFAULT,
          value_parser = replicas_parser())]
    replicas: u8,
}

pub fn init(args: &InitArgs) -> anyhow::Result<()> {
    let authority = Folder::init(&args.data, args.replicas)?;
    let data = args.data.display();
    say!("Founded ring {}, with --replicas {}.", authority.ring(), args.replicas);
    say!("Back up {}: without it nobody new can be invited.", args.data.join(Authority::FILE).display());
    if args.replicas >= REPLICAS_MIN {
        say!("The ring takes writes once it has nodes on three hosts.");
        say!("On a LAN or VPN, give each node --host with its machine's name.");
    } else {
        say!("This node serves alone. It admits no other member until `ringkeep raise-replicas 3`.");
    }
    say!("\nNext:\n  ringkeep invite --data {data} --out ring.invite\n  ringkeep node --data {data}");
    Ok(())
}

#[derive(Debug, clap::Args)]
#[command(after_help = "Examples:
  ringkeep found --data ./founder
  docker exec ringkeep /ringkeep found

`init` does this by itself. It is needed again if the folder is moved to another machine or container, or the machine \
restarts, before the ring has had three hosts. Never run it on a backup of a ring that has taken writes: start that \
with --join.")]
pub struct FoundArgs {
    /// The folder that `ringkeep init` made. Its node may be running, or not
    #[arg(long, env = "RINGKEEP_DATA", value_name = "DIR")]
    data: PathBuf,
}

pub fn found(args: &FoundArgs) -> anyhow::Result<()> {
    Folder::permit_founding(&args.data)?;
    say!("The node in {} may found its archive once, until this machine restarts.", args.data.display());
    Ok(())
}

#[derive(Debug, clap::Args)]
#[command(after_help = "Examples:
  ringkeep invite --data ./founder --out ring.invite
  ringkeep invite --data ./founder --out workshop.invite --expires 7days
  ringkeep invite --data ./founder --out public.invite --read-only")]
pub struct InviteArgs {
    /// The folder that holds the authority key. Its node may be running, or not
    #[arg(long, env = "RINGKEEP_DATA", value_name = "DIR")]
    data: PathBuf,
    /// Where to write the invitation. Whoever has the file can join, so send it privately
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// How long it admits new nodes, such as 12h or 1year, or `never`. Nodes that have joined stay
    #[arg(long, value_name = "TIME", default_value = "90days", value_parser = lifetime)]
    expires: Lifetime,
    /// Its nodes store and serve like any other, but their clients can't write
    #[arg(long)]
    read_only: bool,
    // For a key folder, which hears of no retirement, and may have been made before the ring had its lineage.
    #[command(flatten)]
    connect: ConnectOptions,
}

#[derive(Clone, Debug)]
struct Lifetime(Option<Duration>);

fn lifetime(text: &str) -> Result<Lifetime, &'static str> {
    const CENTURY: u64 = 100 * 366 * 24 * 3600;
    if text == "never" {
        return Ok(Lifetime(None));
    }
    let time = humantime::parse_duration(text).ok().filter(|time| (1..=CENTURY).contains(&time.as_secs()));
    time.map(|time| Lifetime(Some(time))).ok_or("expected a time from 1s to 100years, or `never`")
}

pub async fn invite(args: InviteArgs) -> anyhow::Result<()> {
    let is_replaceable =
        |file: Metadata| file.is_file() && (file.len() == 0 || Invitation::load(&args.out).is_ok());
    ensure!(
        std::fs::metadata(&args.out).map_or(true, is_replaceable),
        "{} exists and is not an invitation; choose another name",
        args.out.display()
    );
    let expires = args.expires.0.map(|lifetime| SystemTime::now() + lifetime);
    let mut authority = load_authority(&args.data)?;
    let notices = notices_in_reach(&args).await;
    let retirement = Some(Decree::RetireAuthority(authority.id()));
    ensure!(
        notices.iter().all(|notice| notice.decree() != retirement),
        "this key was retired, and its invitations admit nobody; use its replacement"
    );
    let mut terms = terms_of(&authority, &args.data, expires)?;
    if terms.lineage.is_none() && !args.data.join(Identity::FILE).exists() {
        let signer = Signer { authority, client: Client::new(&args.connect)? };
        terms.lineage = Some(learn_lineage(&signer, &args.data).await.context(
            "this copy of the key does not know the ring's lineage, without which an invitation could lead into a \
             second archive; name a node of the ring with --node",
        )?);
        authority = signer.authority;
    }
    let invitation = if args.read_only { authority.invite_read_only(terms) } else { authority.invite(terms) };
    invitation.save(&args.out)?;
    account::give_to_owner_of(&args.data, &args.out);
    // The key may be on a stick that can't be written to. `revoke` then takes the file, or --unseen.
    let _ = issued::note(&args.data, invitation.id());
    let until =
        expires.map_or("for ever".into(), |at| format!("until {}", humantime::format_rfc3339_seconds(at)));
    let kind = if args.read_only { "read-only nodes" } else { "nodes" };
    say!("Wrote invitation {}, which admits {kind} {until}. To join:", invitation.id());
    say!("  ringkeep node --data DIR --invite {} --join HOST:7402", args.out.display());
    if notices.is_empty() {
        say!(
            "It admits nobody if this key has been retired. To have that checked, name a running node with --node."
        );
    }
    Ok(())
}

/// Those of the folder's own node, and of a node that was named. The key may be on a machine with no network.
async fn notices_in_reach(args: &InviteArgs) -> Vec<Notice> {
    let own = Identity::load(&args.data.join(Identity::FILE));
    let mut notices = own.map(|identity| identity.notices().to_vec()).unwrap_or_default();
    if args.connect.names_a_node()
        && let Ok(client) = Client::new(&args.connect)
    {
        notices.extend(notices_at(&client).await.unwrap_or_default());
    }
    notices
}

pub fn terms_of(authority: &Authority, data: &Path, expires: Option<SystemTime>) -> anyhow::Result<Terms> {
    let identity = data.join(Identity::FILE);
    let replicas =
        if identity.exists() { Identity::load(&identity)?.replicas() } else { authority.replicas() };
    Ok(Terms { replicas, lineage: Folder::lineage(data)?, expires })
}

/// Fails unless the node obeys this key. It may be its ring's last, so its notices are read where it has any.
async fn check_ring(signer: &Signer) -> anyhow::Result<()> {
    let (notices, idle) = (signer.notices().await?, Decree::RaiseReplicas(signer.authority.replicas()));
    if notices.is_empty() {
        return Ok(signer.decree(idle).await?);
    }
    let mut ledger = Ledger::new(signer.authority.ring());
    notices.into_iter().for_each(|notice| _ = ledger.insert(notice));
    ensure!(!ledger.notices().is_empty(), "that node belongs to another ring");
    ledger.insert(signer.authority.sign_decree(idle))?;
    Ok(())
}

async fn learn_lineage(signer: &Signer, data: &Path) -> anyhow::Result<Lineage> {
    ensure!(signer.client.node_count() == 1, "name only one");
    check_ring(signer).await?;
    let lineage = signer.client.status().await?.lineage;
    let lineage = lineage.context("the ring has none yet, so invite from the founder's folder")?;
    let lineage = Lineage(u64::from_str_radix(&lineage, 16)?);
    // On a stick that can't be written to, the next invitation asks again.
    if Folder::mark_as_key_folder(data, Some(lineage)).is_ok() {
        account::give_to_owner_of(data, &data.join("state.json"));
    }
    Ok(lineage)
}
