//! The `ringkeep` commands that talk to a running node over HTTP.

mod backup;
mod check;
mod checkpoint;
mod compression;
mod count;
mod delete;
mod erase;
mod export;
mod feed;
mod http;
mod import;
mod input;
mod leave;
mod progress;
mod record;
mod recover;
mod retry;
mod ring;
mod status;
mod words;

use std::io::{self, IsTerminal, Write};
use std::process::ExitCode;
use std::time::{Duration, Instant};

pub use backup::{Line, Seen, vouch_for_output};
pub use check::{WALK_TIME_MAX, walk};
pub use http::{Client, ConnectOptions, HttpError, Reply, Request};
pub use input::{Format, InputOptions, Pair, Parsed, Reader};
pub use words::{describe_peer, print_json_lines};

/// For connections to close. Work that blocks, such as a search for a name, is left behind.
const SHUTDOWN_WAIT: Duration = Duration::from_millis(200);

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Print a key's value; exits 1 if there is none
    #[command(after_help = "Examples:
  ringkeep get /books/OL1M
  ringkeep get cover/17 > cover.jpg
  ringkeep get --json /books/OL1M      # with its version")]
    Get(Call<record::Get>),
    /// Store a value under a key
    #[command(after_help = "Examples:
  ringkeep put /books/OL1M '{\"title\": \"Kokoro\"}'
  ringkeep put cover/17 < cover.jpg
  ringkeep put --if-absent lock/import me")]
    Put(Call<record::Put>),
    /// Remove a key, whether or not it exists, or many keys
    #[command(after_help = "Examples:
  ringkeep delete /books/OL1M
  ringkeep delete --prefix spam/ --dry-run
  ringkeep delete --from keys.txt")]
    Delete(Call<delete::Args>),
    /// Delete keys, and remove their values from every node now; exits 4 if some holder is away or unfinished
    #[command(after_help = "Examples:
  ringkeep erase /books/OL1M cover/17
  ringkeep erase /books/OL1M --archive changes                  # from a follower's archive too
  ringkeep erase /books/OL1M --archive changes --archive-only

It can't be undone, and reaches no export or backup. A deleted value leaves the nodes within two days anyway.")]
    Erase(Call<erase::Args>),
    /// Print the number of records
    #[command(after_help = "Examples:\n  ringkeep count\n  ringkeep count --prefix /books/")]
    Count(Call<count::Args>),
    /// Say which nodes hold a key
    #[command(after_help = "Example:\n  ringkeep locate /books/OL1M")]
    Locate(Call<record::Locate>),
    /// Say what a node holds, and whether anything needs attention
    #[command(after_help = "Examples:
  ringkeep status
  ringkeep status --ranges --node http://127.0.0.1:7403")]
    Status(Call<status::Args>),
    /// Walk the whole ring; exits 0 only if every range is on its full count of hosts, in step
    #[command(after_help = "Examples:
  ringkeep check
  ringkeep check --wait 120      # give a ring that is changing two minutes to settle")]
    Check(Call<check::Args>),
    /// Sum up the whole ring through any node; exits 0 only if every range has a quorum
    #[command(after_help = "Examples:\n  ringkeep ring\n  ringkeep ring --json | jq .top_deleters")]
    Ring(Call<ring::Args>),
    /// Hand a node's ranges over, and wait until it has stopped
    #[command(after_help = "Example:\n  ringkeep leave --node http://127.0.0.1:7403")]
    Leave(Call<leave::Args>),
    /// Rebuild ranges that have lost their quorum for good; this may lose writes
    #[command(after_help = "Examples:
  ringkeep check      # first see who the ranges wait for, and ask their owners
  ringkeep recover --data ./founder --gone 1a2b3c4d,5e6f7a8b")]
    Recover(Call<recover::Args>),
    /// Load records from JSON Lines, CSV or TSV, plain or compressed
    #[command(after_help = "Examples:
  ringkeep import backup.jsonl.gz
  ringkeep import --key-field isbn books.csv
  ringkeep import --key-field key ol_dump_editions.txt.gz
  ringkeep import --key-field isbn_13 --key-prefix isbn/ --value-field key ol_dump_editions.txt.gz
  ringkeep import --prefix /books/ --if-absent backup.jsonl.gz
  ringkeep import --dry-run --key-field isbn books.csv | head

If it is interrupted, the same command carries on where it stopped.")]
    Import(Call<import::Args>),
    /// Write every record as JSON Lines, which import reads back
    #[command(after_help = "Examples:
  ringkeep export --out backup.jsonl.gz
  ringkeep export --out tuesday.jsonl.gz --since backup.jsonl.gz
  ringkeep export --part 3/64 --name 2027-01-08 --out backup-3.jsonl.gz
  ringkeep export --out backup.jsonl.gz --skip-unavailable    # while some range has no quorum
  ringkeep export --keys-only | wc -l

If it is interrupted, the same command with --out carries on where it stopped.")]
    Export(Call<export::Args>),
    /// List the keys that differ from a backup; exits 4 if any do
    #[command(after_help = "Examples:
  ringkeep diff backup.jsonl.gz --prefix /books/
  ringkeep diff backup.jsonl.gz --prefix /books/ --undo > undo.jsonl    # then import it")]
    Diff(Call<export::diff::Args>),
    /// Print the ring's changes as JSON Lines, as they happen
    #[command(after_help = "Examples:
  ringkeep follow --prefix /books/
  ringkeep follow --out changes --quiet      # keeps them for history and revert
  ringkeep follow --out changes --all        # begins with every record

With --out, the same command carries on where it stopped.")]
    Follow(Call<feed::follow::Args>),
    /// Print the states of a key that `follow --out` has kept, oldest first; exits 1 if there are none
    #[command(after_help = "Example:\n  ringkeep history /books/OL1M --archive changes")]
    History(Call<feed::history::Args>),
    /// Undo one writer's changes, but no later edit; exits 4 if the archive may have missed an earlier value
    #[command(after_help = "Examples:
  ringkeep revert --archive changes --writer coverbot --since 2h --dry-run
  ringkeep revert --archive changes --writer coverbot --since 2027-01-08T09:30:00Z")]
    Revert(Call<feed::revert::Args>),
    /// Check that exports match their manifests, and that none is missing; needs no node
    #[command(after_help = "Example:\n  ringkeep verify backup-*.jsonl.gz")]
    Verify(backup::verify::Args),
}

/// A command's own arguments, and those that every command takes.
#[derive(Debug, clap::Args)]
pub struct Call<A: clap::Args> {
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    args: A,
    #[command(flatten)]
    connect: ConnectOptions,
}

/// How a command ended, as its exit code.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Exit {
    Done = 0,
    MissingKey = 1,
    /// No record was changed, and none will be.
    Failed = 2,
    /// A write got no clear answer, or a command failed after some of its writes.
    OutcomeUnknown = 3,
    /// `check` or `verify` found a problem, `diff` a difference, `import` left lines out or `export` ranges, `revert` is in doubt, `erase` is incomplete, or `recover` left a range lost.
    Problems = 4,
    ConditionFailed = 5,
    Interrupted = 130,
}

pub fn run(command: Command) -> ExitCode {
    let exit = match command {
        Command::Get(call) => call.run(record::get),
        Command::Put(call) => call.run(record::put),
        Command::Delete(call) => call.run(delete::run),
        Command::Erase(call) => call.run(erase::run),
        Command::Count(call) => call.run(count::run),
        Command::Locate(call) => call.run(record::locate),
        Command::Status(call) => call.run(status::run),
        Command::Check(call) => call.run(check::run),
        Command::Ring(call) => call.run(ring::run),
        Command::Leave(call) => call.run(leave::run),
        Command::Recover(call) => call.run(recover::run),
        Command::Import(call) => marking_success(call.run(import::run)),
        Command::Export(call) if call.args.prints_records() => marking_end(call.run(export::run)),
        Command::Export(call) => call.run(export::run),
        Command::Diff(call) if call.args.undo => marking_end(call.run(export::diff::run)),
        Command::Diff(call) => call.run(export::diff::run),
        Command::Follow(call) => call.run(feed::follow::run),
        Command::History(call) => call.run(feed::history::run),
        Command::Revert(call) => marking_success(call.run(feed::revert::run)),
        Command::Verify(args) => backup::verify::run(args),
    };
    ExitCode::from(exit.unwrap_or_else(|error| report(&error)) as u8)
}

impl<A: clap::Args> Call<A> {
    fn run(self, command: impl AsyncFnOnce(Client, A, bool) -> anyhow::Result<Exit>) -> anyhow::Result<Exit> {
        let client = Client::new(&self.connect)?;
        let ended = block_on(command(client.clone(), self.args, self.json));
        Ok(settle(&client, ended.unwrap_or_else(|error| report(&error))))
    }
}

/// A pipe hides the exit code, so a failure ends in half a line.
fn marking_end(ended: anyhow::Result<Exit>) -> anyhow::Result<Exit> {
    if !matches!(ended, Ok(Exit::Done | Exit::Problems)) && !io::stdout().is_terminal() {
        let _ = io::stdout().write_all(b"{").and_then(|()| io::stdout().flush());
    }
    marking_success(ended)
}

/// For a command whose output `import` may read, as that of a dry run.
fn marking_success(ended: anyhow::Result<Exit>) -> anyhow::Result<Exit> {
    if matches!(ended, Ok(Exit::Done)) {
        vouch_for_output();
    }
    ended
}

/// The one place that acts on what a command's writes may have done. Its runtime has ended, and its connections with that.
fn settle(client: &Client, exit: Exit) -> Exit {
    let doubt = client.doubt_at_exit();
    if let Some(left) = doubt.and_then(|until| until.checked_duration_since(Instant::now()))
        && (exit == Exit::Interrupted || !matches!(block_on(wait_out(left)), Ok(true)))
    {
        let seconds = doubt.map_or(0, |until| (until - Instant::now()).as_secs() + 1);
        words::note(&format!(
            "Writes that got no answer may yet land: wait {seconds} s before writing their keys."
        ));
        return Exit::Interrupted;
    }
    match exit {
        Exit::Failed if doubt.is_some() || client.has_changed_records() => Exit::OutcomeUnknown,
        exit => exit,
    }
}

/// Returns whether the time has passed, and not an interrupt ended the wait.
async fn wait_out(time: Duration) -> anyhow::Result<bool> {
    let mut interrupts = retry::Interrupts::catch()?;
    words::note(&format!(
        "Waiting {} s, until no write that got no answer can still begin.",
        time.as_secs() + 1
    ));
    Ok(tokio::time::timeout(time, interrupts.next()).await.is_err())
}

fn block_on<T>(work: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build()?;
    let result = runtime.block_on(work);
    runtime.shutdown_timeout(SHUTDOWN_WAIT);
    result
}

fn report(error: &anyhow::Error) -> Exit {
    // Whoever closed the pipe, such as `head`, has what they wanted.
    if error.downcast_ref::<io::Error>().is_none_or(|error| error.kind() != io::ErrorKind::BrokenPipe) {
        words::note(&format!("error: {error:#}"));
    }
    match error.downcast_ref::<HttpError>() {
        Some(error) if error.status() == Some(412) => Exit::ConditionFailed,
        _ => Exit::Failed,
    }
}

#[cfg(test)]
mod tests {
    use clap::Subcommand;

    #[test]
    fn the_flags_do_not_clash() {
        super::Command::augment_subcommands(clap::Command::new("ringkeep")).debug_assert();
    }
}
