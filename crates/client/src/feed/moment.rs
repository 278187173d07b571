//! A place in every range's order of changes, by which a later put can tell whether its key was written since.

use std::collections::BTreeMap;
use std::time::Duration;

use percent_encoding::{NON_ALPHANUMERIC, percent_encode};
use ringkeep_core::{Cursor, FeedStart, Id, Since, Span, Tick};
use ringkeep_json::{Blob, Changes, ChangesRequest, FeedPlace, cursor_text, parse_cursor};

use super::source::Source;
use crate::backup::Seen;
use crate::http::{Client, HttpError, Request};

pub struct Moment {
    cursor: Cursor,
    /// The ticks of the deletions and sets' changes that are above the cursor, and yet no later than this moment.
    ticks: BTreeMap<Id, u64>,
}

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
        Some(Moment { cursor, ticks: BTreeMap::new() })
    }

    /// Moves it past every change so far. In a large ring, a cursor is rounded down to before some of them.
    pub async fn catch_up(
        &mut self,
        client: &Client,
        prefix: &Blob,
        patience: Duration,
    ) -> anyhow::Result<()> {
        // By its own serial, the node that gave the cursor would go on from the ticks that it has not rounded.
        let mut cursor = cursor_text(&Cursor { serial: !self.cursor.serial, ..self.cursor.clone() });
        let (mut source, mut continues) = (Source::new(client), false);
        loop {
            let request = ChangesRequest {
                cursor: Some(cursor),
                prefix: Some(prefix.clone()),
                values: Some(false),
                continues: Some(continues),
                ..ChangesRequest::default()
            };
            let reply = source.next(request, patience).await?;
            self.ticks.extend(reply.changes.iter().filter_map(|it| Some((Id::of_key(&it.key.0), it.tick?))));
            if reply.caught_up {
                return Ok(());
            }
            (cursor, continues) = (reply.cursor, true);
        }
    }

    /// The condition that the key has been missing ever since. There is none if its range was down.
    pub fn absence(&self, key: &[u8]) -> Option<Seen> {
        let Since::Tick { tick, .. } = self.place(key).0 else { return None };
        Some(Seen::AbsentSince(tick.0))
    }

    /// Those whose ranges gave no tick.
    pub fn spans_down(&self) -> Vec<Span> {
        let steps = &self.cursor.steps;
        let lasts = steps.iter().skip(1).map(|(next, _)| next.previous()).chain([Id::MAX]);
        let down = steps.iter().zip(lasts).filter(|((_, since), _)| !matches!(since, Since::Tick { .. }));
        down.map(|((first, _), last)| Span::new(*first, last)).collect()
    }

    pub fn ticks(&self) -> impl Iterator<Item = Tick> {
        let tick =
            |(_, since): &(Id, Since)| if let Since::Tick { tick, .. } = since { Some(*tick) } else { None };
        self.cursor.steps.iter().filter_map(tick)
    }

    pub fn place(&self, key: &[u8]) -> FeedPlace {
        let (steps, id) = (&self.cursor.steps, Id::of_key(key));
        let mut since = steps[steps.partition_point(|(first, _)| *first <= id) - 1].1;
        if let (Since::Tick { tick, .. }, Some(&own)) = (&mut since, self.ticks.get(&id)) {
            *tick = Tick(own).max(*tick);
        }
        FeedPlace(since)
    }

    /// A place after all writes, which only a recovery of the key's range makes void. Ticks may go back in one.
    pub fn until_a_recovery(&self, key: &[u8]) -> FeedPlace {
        let mut place = self.place(key);
        if let Since::Tick { tick, era, .. } = &mut place.0 {
            (*tick, *era) = (Tick(u64::MAX), None);
        }
        place
    }
}
