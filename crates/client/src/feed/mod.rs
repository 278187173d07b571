//! `follow`, `history` and `revert`: reading the change feed, and the archive that is kept of it.

mod archive;
pub mod follow;
pub mod history;
mod index;
pub mod revert;

use std::time::{Duration, Instant};

use anyhow::Context;
use ringkeep_json::{CHANGES_LIMIT_MAX, Change, Changes, ChangesRequest, IdSpan};
use serde::{Deserialize, Serialize};

use crate::http::{Client, Request};
use crate::retry::backoff;
use crate::words;

const TROUBLE_INTERVAL: Duration = Duration::from_secs(10);

/// A line of `follow`'s output, and of an archive.
enum Line {
    Change(Change),
    /// The keys of that span are to be dropped. Those that remain follow.
    Reread(IdSpan),
}

#[derive(Serialize, Deserialize)]
struct Reread {
    reread: IdSpan,
}

impl Line {
    fn parse(line: &[u8]) -> serde_json::Result<Line> {
        match line.starts_with(br#"{"reread""#) {
            true => serde_json::from_slice(line).map(|Reread { reread }| Line::Reread(reread)),
            false => serde_json::from_slice(line).map(Line::Change),
        }
    }

    fn write(&self, out: &mut Vec<u8>) {
        let written = match self {
            Line::Change(change) => serde_json::to_writer(&mut *out, change),
            &Line::Reread(reread) => serde_json::to_writer(&mut *out, &Reread { reread }),
        };
        written.expect("the API's types always serialize");
        out.push(b'\n');
    }

    fn all_of(changes: Vec<Change>, reread: Vec<IdSpan>) -> impl Iterator<Item = Line> {
        reread.into_iter().map(Line::Reread).chain(changes.into_iter().map(Line::Change))
    }
}

/// Asks until a node answers, or `patience` has run out.
async fn next_changes(
    client: &Client,
    request: ChangesRequest,
    patience: Duration,
) -> anyhow::Result<Changes> {
    let wait = Duration::from_secs_f64(request.wait.unwrap_or(0.0));
    let request = Request::post("/v1/changes", &ChangesRequest { limit: Some(CHANGES_LIMIT_MAX), ..request });
    let request = Request { is_write: false, patience: wait, ..request };
    let (began, mut complain_at, mut failures) = (Instant::now(), Instant::now(), 0);
    loop {
        match client.send(&request).await.and_then(|reply| reply.json()) {
            Err(error) if error.is_passing() && began.elapsed() < patience => {
                if failures > 0 && Instant::now() >= complain_at {
                    words::note(&format!("Still trying: {error}"));
                    complain_at = Instant::now() + TROUBLE_INTERVAL;
                }
                tokio::time::sleep(backoff(failures)).await;
                failures += 1;
            }
            changes => return changes.context("can't read the ring's changes"),
        }
    }
}

fn describe_lag(lagging: &[IdSpan]) -> String {
    let first = lagging.first().map_or(String::new(), |span| words::arc(span.first, span.last));
    let spans = words::count(lagging.len() as u64, "span");
    format!("The changes of {spans} are held up, first {first}; `ringkeep check` says whether any is down.")
}
