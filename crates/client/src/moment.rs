//! A place in every range's order of changes, by which a later put can tell whether a missing key was deleted since.

use percent_encoding::{NON_ALPHANUMERIC, percent_encode};
use ringkeep_core::{Cursor, FeedStart, Id, Since};
use ringkeep_json::{Changes, parse_cursor};

use crate::backup::Seen;
use crate::http::{Client, HttpError, Request};

pub struct Moment(Cursor);

impl Moment {
    /// The feed's cursor for now. A confined token needs the `prefix`.
    pub async fn ask(client: &Client, prefix: &[u8]) -> Result<String, HttpError> {
        let mut path = String::from("/v1/changes?values=false");
        if let Some(text) = prefix.utf8_chunks().next().map(|it| it.valid()).filter(|it| !it.is_empty()) {
            path += &format!("&prefix={}", percent_encode(text.as_bytes(), NON_ALPHANUMERIC));
        }
        Ok(client.send(&Request::get(path)).await?.json::<Changes>()?.cursor)
    }

    pub fn of(cursor: &str) -> Option<Moment> {
        let Ok(FeedStart::At(cursor)) = parse_cursor(Some(cursor)) else { return None };
        Some(Moment(cursor))
    }

    /// The condition that the key has been missing ever since. There is none if its range was down.
    pub fn absence(&self, key: &[u8]) -> Option<Seen> {
        let (steps, id) = (&self.0.steps, Id::of_key(key));
        match steps[steps.partition_point(|(first, _)| *first <= id) - 1].1 {
            Since::Tick { tick, .. } => Some(Seen::AbsentSince(tick.0)),
            _ => None,
        }
    }
}
