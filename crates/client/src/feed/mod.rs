//! `follow`, `history` and `revert`: reading the change feed, and the archive that is kept of it.

mod archive;
mod cases;
mod clocks;
mod coverage;
pub mod follow;
pub mod history;
mod index;
mod moment;
mod receipts;
pub mod revert;
pub mod scrub;
mod source;

pub(crate) use moment::Moment;
use std::time::{Duration, SystemTime};

use ringkeep_json::{Change, Changes, IdSpan};
use serde::{Deserialize, Serialize};

use crate::words;

const TROUBLE_INTERVAL: Duration = Duration::from_secs(10);

/// A line of `follow`'s output, and of an archive.
enum Line {
    Change(Change),
    /// The keys of that span are to be dropped. Those that remain follow.
    Reread(Reread),
}

#[derive(Serialize, Deserialize)]
struct Reread {
    #[serde(rename = "reread")]
    span: IdSpan,
    /// Deletions up to this time may be missing. Release 0.4.0 doesn't say.
    #[serde(skip_serializing_if = "Option::is_none")]
    forgotten_until: Option<String>,
}

impl Reread {
    fn forgotten_until(&self) -> Option<SystemTime> {
        humantime::parse_rfc3339(self.forgotten_until.as_ref()?).ok()
    }
}

impl Line {
    fn parse(line: &[u8]) -> serde_json::Result<Line> {
        match line.starts_with(br#"{"reread""#) {
            true => serde_json::from_slice(line).map(Line::Reread),
            false => serde_json::from_slice(line).map(Line::Change),
        }
    }

    fn write(&self, out: &mut Vec<u8>) {
        let written = match self {
            Line::Change(change) => serde_json::to_writer(&mut *out, change),
            Line::Reread(reread) => serde_json::to_writer(&mut *out, reread),
        };
        written.expect("the API's types always serialize");
        out.push(b'\n');
    }

    fn take_from(reply: &mut Changes) -> impl Iterator<Item = Line> {
        let reread = |span| Line::Reread(Reread { span, forgotten_until: reply.forgotten_until.clone() });
        let changes = reply.replaced.drain(..).chain(reply.changes.drain(..));
        reply.reread.drain(..).map(reread).chain(changes.map(Line::Change))
    }
}

fn describe_lag(lagging: &[IdSpan]) -> String {
    let first = lagging.first().map_or(String::new(), |span| words::arc(span.first, span.last));
    let spans = words::count(lagging.len() as u64, "span");
    format!("The changes of {spans} are held up, first {first}; `ringkeep check` says whether any is down.")
}
