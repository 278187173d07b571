//! The `ringkeep` command.

mod account;
mod authority;
mod config_file;
mod dev;
mod fleet;
mod host;
mod issued;
mod node;
mod process;
mod require_version;
mod retire;
mod revoke;
mod ring;
mod set_aside;
mod signer;
mod vouching;

use std::io::{self, Write};
use std::path::Path;
use std::process::ExitCode;

use clap::{CommandFactory, Parser};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Exit code 1 is for a missing key.
const FAILURE: u8 = 2;
/// No restart can help a node that has left, and the systemd unit knows this code.
const HAS_LEFT: u8 = 6;

#[derive(Parser)]
#[command(
    name = "ringkeep",
    version,
    about,
    max_term_width = 110,
    after_help = "To try it:
  ringkeep dev                   # a ring on this machine
  ringkeep put greeting hello    # in another terminal
  ringkeep get greeting

`ringkeep COMMAND --help` gives examples."
)]
enum Command {
    /// Start a ring on this machine, to try Ringkeep or develop against it
    Dev(dev::Args),
    /// Found a ring: its authority key and its first node
    Init(ring::InitArgs),
    /// Let a new ring's first node go on, if it was moved or its machine restarted after `init`
    Found(ring::FoundArgs),
    /// Write an invitation, with which any number of nodes may join
    Invite(ring::InviteArgs),
    /// Run one node
    Node(Box<node::Args>),
    /// Run many nodes on one host, each as its own process
    Host(Box<host::Args>),
    #[command(flatten)]
    Client(Box<ringkeep_client::Command>),
    /// Revoke an invitation or a node
    #[command(subcommand)]
    Revoke(revoke::Command),
    /// Keep more copies of each record, on a running ring
    RaiseReplicas(authority::RaiseArgs),
    /// Have nodes of earlier versions hand their ranges over, and then shut them out
    RequireVersion(require_version::Args),
    /// Back up, add or retire authority keys
    #[command(subcommand)]
    Authority(authority::Command),
    /// Write the records that a recovery passed over, as JSON Lines
    SetAside(set_aside::Args),
    /// Print a shell's completion script
    #[command(after_help = "Example:
  ringkeep completions bash > ~/.local/share/bash-completion/completions/ringkeep")]
    Completions { shell: clap_complete::Shell },
}

impl Command {
    fn folder_written(&self) -> Option<&Path> {
        Some(match self {
            Command::Dev(args) => &args.dir,
            Command::Init(args) => &args.data,
            Command::Node(args) => &args.node.data,
            Command::Host(args) => &args.dir,
            Command::SetAside(args) => &args.data,
            _ => return None,
        })
    }
}

fn main() -> ExitCode {
    #[cfg(all(target_env = "gnu", target_feature = "crt-static"))]
    process::use_built_in_name_services();
    run().unwrap_or_else(|error| {
        let _ = writeln!(io::stderr(), "error: {error:#}");
        let has_left = matches!(error.downcast_ref(), Some(ringkeep_node::Error::Left(_)));
        ExitCode::from(if has_left { HAS_LEFT } else { FAILURE })
    })
}

fn run() -> anyhow::Result<ExitCode> {
    let arguments = config_file::expand(Command::command(), std::env::args_os().collect())?;
    let command = Command::parse_from(arguments);
    command.folder_written().into_iter().for_each(account::adopt_owner_of);
    if !matches!(command, Command::Node(_)) {
        let warnings = tracing_subscriber::fmt().with_writer(io::stderr).without_time().with_target(false);
        warnings.log_internal_errors(false).with_max_level(tracing::Level::WARN).init();
    }
    match command {
        Command::Dev(args) => process::block_on(dev::run(args))?,
        Command::Init(args) => ring::init(&args)?,
        Command::Found(args) => ring::found(&args)?,
        Command::Invite(args) => process::block_on(ring::invite(args))?,
        Command::Node(args) => {
            process::block_on_resting(args.port_threads(), ringkeep_node::rest_ports, node::run(*args))?
        }
        Command::Host(args) => process::block_on(host::run(*args))?,
        Command::Client(command) => return Ok(ringkeep_client::run(*command)),
        Command::Revoke(command) => process::block_on(revoke::run(command))?,
        Command::RequireVersion(args) => process::block_on(require_version::run(args))?,
        Command::RaiseReplicas(args) => process::block_on(authority::raise_replicas(args))?,
        Command::Authority(command) => process::block_on(authority::run(command))?,
        Command::SetAside(args) => set_aside::run(&args)?,
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Command::command(), "ringkeep", &mut script);
            io::stdout().write_all(&script)?;
        }
    }
    Ok(ExitCode::SUCCESS)
}

#[test]
fn the_flags_do_not_clash() {
    Command::command().debug_assert();
}
