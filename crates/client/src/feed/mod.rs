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
mod sums;

pub(crate) use moment::Moment;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::time::{Duration, SystemTime};

use ringkeep_json::{Change, Changes, IdSpan};
use serde::{Deserialize, Serialize};

use crate::words;
use sums::Sum;

const TROUBLE_INTERVAL: Duration = Duration::from_secs(10);
/// No line that `follow` writes is longer.
const LINE_LEN_MAX: u64 = 8 << 20;
const BEFORE_KEY: &[u8] = br#"{"key":"#;
const BEFORE_SPAN: &[u8] = br#"{"reread""#;

/// A line of `follow`'s output, and of an archive.
#[derive(Serialize)]
#[serde(untagged)]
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
    /// Reads an archive's next line into `bytes`, which are empty at the file's end. `None` if it is damaged.
    fn read(file: &mut BufReader<File>, bytes: &mut Vec<u8>) -> io::Result<Option<Line>> {
        bytes.clear();
        file.take(LINE_LEN_MAX).read_until(b'\n', bytes)?;
        let line = match bytes.starts_with(BEFORE_SPAN) {
            true => sums::parse(bytes).map(Line::Reread),
            false => sums::parse(bytes).map(Line::Change),
        };
        if line.is_none() {
            // The damage may have taken the line's end, and the next line is none the worse for that.
            let starts = [BEFORE_KEY, BEFORE_SPAN].map(|start| memchr::memmem::find_iter(bytes, start));
            let next =
                starts.into_iter().flatten().find(|&at| at > 0 && sums::check(&bytes[at..]) == Sum::Right);
            if let Some(at) = next {
                file.seek_relative(at as i64 - bytes.len() as i64)?;
                bytes.truncate(at);
            }
        }
        Ok(line)
    }

    /// As it is printed, with no sum.
    fn write(&self, out: &mut Vec<u8>) {
        serde_json::to_writer(&mut *out, self).expect("the API's types always serialize");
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
