//! `leave`: starts the handover, and follows it until the node has stopped.

use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use hyper::Method;
use ringkeep_json::{AWAITS_ROOM, HAS_SET_ASIDE, LACKS_HEIRS, Phase, Status};
use serde_json::json;

use crate::Exit;
use crate::http::{Client, HttpError, Request};
use crate::progress::Progress;
use crate::status::holdings;
use crate::words::{self, print_json, print_lines};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How many times `--timeout` a leave may be held up, before the command stops following it.
const HELD_UP_TIMEOUTS: u32 = 4;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Return once the handover has begun
    #[arg(long)]
    no_wait: bool,
}

pub async fn run(client: Client, args: Args, json: bool) -> anyhow::Result<Exit> {
    ensure!(client.node_count() == 1, "name the one node that is to leave with --node");
    let first: Status = client.send(&Request::new(Method::POST, "/v1/leave")).await?.json()?;
    let (id, name) = (first.id, words::short(first.id));
    words::note(&format!(
        "Node {name} is handing over {}. It carries on if you stop this command.",
        holdings(&first.ranges)
    ));
    let last = if args.no_wait { first } else { follow(&client, first).await? };
    if last.process.as_ref().is_some_and(|process| process.has_authority_key) {
        words::note(
            "Keep the data folder: it has an authority key, and with none the ring can neither invite nor recover. \
             `ringkeep authority backup` copies it.",
        );
    }
    if !args.no_wait {
        ensure!(!last.has_set_aside, "node {name} has left the ring and stopped, but {HAS_SET_ASIDE}");
        if last.problems.iter().any(|problem| problem.contains("store.damaged")) {
            words::note(
                "Its damaged store may have the last copy of some records. Keep the data folder, and tell the ring's operator.",
            );
        }
    }
    if json {
        print_json(&json!({ "id": id, "left": !args.no_wait }))?;
    } else if !args.no_wait {
        print_lines(&[format!("Node {name} has left the ring and stopped.")])?;
    }
    Ok(Exit::Done)
}

/// What keeps the node from leaving, and may need a person. A copy can rightly take days, so it is not among these.
fn hindrance(status: &Status) -> Option<&'static str> {
    if status.ranges.iter().any(|range| range.phase == Phase::NoQuorum) {
        Some("One of its ranges has no quorum. `ringkeep check` says what to do.")
    } else if status.problems.iter().any(|problem| problem == LACKS_HEIRS) {
        Some(LACKS_HEIRS)
    } else if status.ranges.is_empty() && status.leave_waits {
        Some(
            "A range near it doesn't answer, or one that it has a spare copy of. The node's log names it, and `ringkeep check` says what to do.",
        )
    } else {
        None
    }
}

async fn follow(client: &Client, mut last: Status) -> anyhow::Result<Status> {
    let weight = |status: &Status| status.ranges.iter().map(|range| range.bytes + 1).sum::<u64>() as f64;
    let whole = weight(&last).max(1.0);
    let mut progress = Progress::bar();
    let patience = HELD_UP_TIMEOUTS * client.timeout();
    let (mut unhindered_at, mut answered_at) = (Instant::now(), Instant::now());
    loop {
        match hindrance(&last) {
            Some(why) => ensure!(
                unhindered_at.elapsed() < patience,
                "the node is still leaving, and is held up. {why} Keep it running, with its data."
            ),
            None => unhindered_at = Instant::now(),
        }
        let state = match (last.ranges.is_empty(), last.leave_waits) {
            (true, true) => "waits for word from the ranges near it".into(),
            (true, false) => "holds nothing, and is finishing its requests".into(),
            (false, _) => format!("still holds {}", holdings(&last.ranges)),
        };
        progress.update(Some(1.0 - weight(&last) / whole), state.clone());
        tokio::time::sleep(POLL_INTERVAL).await;
        let has_left = last.process.as_ref().is_some_and(|process| process.has_left == Some(true));
        match client.status().await {
            Ok(status) if status.id == last.id && status.leaving => {
                ensure!(!status.awaits_room(), "the node is still leaving, and is held up. {AWAITS_ROOM}");
                for problem in status.problems.iter().filter(|problem| !last.problems.contains(problem)) {
                    progress.note(problem);
                }
                (last, answered_at) = (status, Instant::now());
            }
            // Its proxy speaks for a node that has stopped.
            Err(HttpError::Foreign { .. }) if has_left => return Ok(last),
            Err(error)
                if error.is_passing()
                    && !matches!(error, HttpError::Unreachable { .. })
                    && answered_at.elapsed() < patience => {}
            _ if has_left => return Ok(last),
            Ok(_) => bail!(
                "the node is staying: it restarted before it had left, or gave way to another node's leave; run `ringkeep leave` again"
            ),
            Err(_) => bail!(
                "lost touch with the node, which {state}; keep its data, and see its log for whether it left"
            ),
        }
    }
}
