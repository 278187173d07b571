//! `follow`, `history` and `revert`: reading the change feed, and the archive that is kept of it.

mod archive;
pub mod follow;
pub mod history;
mod index;
pub mod revert;

use std::time::{Duration, Instant, SystemTime};

use anyhow::Context;
use ringkeep_core::{Cursor, FeedStart, Since};
use ringkeep_json::{Blob, CHANGES_LIMIT_MAX, Change, Changes, ChangesRequest, IdSpan, parse_cursor};
use serde::{Deserialize, Serialize};

use crate::http::{Client, Request};
use crate::retry::backoff;
use crate::words;

const TROUBLE_INTERVAL: Duration = Duration::from_secs(10);
/// Longer than a node takes to poll every range.
const LAP_TIME: Duration = Duration::from_secs(5);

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

/// The changes that were made before a command began.
struct Backlog {
    prefix: Option<Blob>,
    began: SystemTime,
    last_seen: Instant,
    /// A cursor that was taken after the command began.
    mark: Option<Cursor>,
}

impl Backlog {
    fn until_now(prefix: Option<Blob>) -> Backlog {
        Backlog { prefix, began: SystemTime::now(), last_seen: Instant::now(), mark: None }
    }

    /// A busy ring always has news, so it also ends once a whole lap has brought only later changes, and the reply has
    /// passed a mark. Neither will do alone: this machine's clock may be wrong, and a large ring's mark is rounded down.
    async fn ends_with(&mut self, client: &Client, reply: &Changes) -> anyhow::Result<bool> {
        if !reply.reread.is_empty() || reply.changes.iter().any(|change| change.moment() < Some(self.began)) {
            self.last_seen = Instant::now();
        }
        if !reply.has_news() || self.last_seen.elapsed() <= LAP_TIME {
            return Ok(!reply.has_news());
        }
        if self.mark.is_none() {
            let request = ChangesRequest { prefix: self.prefix.clone(), ..ChangesRequest::default() };
            self.mark = read_cursor(&next_changes(client, request, client.timeout()).await?);
        }
        let cursors = read_cursor(reply).zip(self.mark.as_ref());
        Ok(cursors.is_some_and(|(cursor, mark)| has_passed(&cursor, mark, &reply.lagging)))
    }
}

fn read_cursor(reply: &Changes) -> Option<Cursor> {
    if let Ok(FeedStart::At(cursor)) = parse_cursor(Some(&reply.cursor)) { Some(cursor) } else { None }
}

/// Whether a cursor is as far on as a mark, wherever changes are not held up.
fn has_passed(cursor: &Cursor, mark: &Cursor, lagging: &[IdSpan]) -> bool {
    let place = |of: &Cursor, id| match of.steps[of.steps.partition_point(|(first, _)| *first <= id) - 1].1 {
        Since::Tick { tick, recovered_at } => Some((recovered_at, tick)),
        _ => None,
    };
    let steps = cursor.steps.iter().chain(&mark.steps).map(|(first, _)| *first);
    steps
        .chain(lagging.iter().map(|span| span.last.0.next()))
        .filter(|id| !lagging.iter().any(|span| (span.first.0..=span.last.0).contains(id)))
        .all(|id| place(cursor, id) >= place(mark, id))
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
