//! The `ringkeep` commands that talk to a running node over HTTP.

use std::process::ExitCode;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Say what a node holds, and whether anything needs attention
    Status,
}

pub fn run(_command: Command) -> ExitCode {
    todo!()
}
