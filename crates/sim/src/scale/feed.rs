//! Followers of the change feed at one gateway, and how long each put took to reach them.

use ringkeep_core::{Changes, FeedStart, Follow, Interest, Request};
use ringkeep_history::{Action, Dataset, History, Key, Outcome, WriteId};
use rustc_hash::FxHashMap;
use serde::Serialize;

use super::report::Spread;
use crate::{MS, Micros};

pub(super) struct Follower {
    pub machine: usize,
    start: FeedStart,
    /// When each key's states came. `None` is a deletion.
    arrivals: FxHashMap<Key, Vec<(Micros, Option<WriteId>)>>,
    /// When it sent the latest request that found nothing new.
    pub caught_up_at: Micros,
    asked_at: Micros,
    figures: FeedFigures,
}

#[derive(Default, Serialize)]
pub struct FeedFigures {
    pub changes: usize,
    /// From a put's reply until a follower had it, or a later state of its key.
    pub delay_ms: Spread,
    pub missed: usize,
    pub spans_sent_whole: usize,
    pub cursor_steps_max: usize,
}

impl Follower {
    pub fn new(machine: usize) -> Follower {
        let (arrivals, caught_up_at, asked_at, figures) = Default::default();
        Follower { machine, start: FeedStart::Now, arrivals, caught_up_at, asked_at, figures }
    }

    pub fn request(&mut self, now: Micros) -> Request {
        self.asked_at = now;
        Request::Follow(Follow {
            client: 0,
            start: self.start.clone(),
            interest: Interest::default(),
            limit: 10_000,
            continues: true,
        })
    }

    pub fn take_changes(&mut self, dataset: Dataset, now: Micros, changes: Changes) {
        if changes.records.is_empty() && changes.reread.is_empty() && changes.lagging.is_empty() {
            self.caught_up_at = self.asked_at;
        }
        self.figures.changes += changes.records.len();
        self.figures.spans_sent_whole += changes.reread.len();
        self.figures.cursor_steps_max = self.figures.cursor_steps_max.max(changes.cursor.steps.len());
        for record in changes.records {
            let number =
                str::from_utf8(&record.key).ok().and_then(|name| name.rsplit('-').next()?.parse().ok());
            let key = number.expect("a data set's names end with their keys");
            self.arrivals.entry(key).or_default().push((now, dataset.identify(key, &record.value)));
        }
        self.start = FeedStart::At(changes.cursor);
    }
}

/// Over all followers, for the puts that were sent from `began` on.
pub(super) fn judge(followers: &[Follower], history: &History, began: Micros) -> FeedFigures {
    let applied = history.records.iter().filter(|record| record.outcome == Outcome::Applied);
    let puts =
        applied.filter_map(|it| if let Action::Put(write) = it.action { Some((write, it)) } else { None });
    let puts: FxHashMap<WriteId, _> = puts.collect();
    let (mut figures, mut delays) = (FeedFigures::default(), Vec::new());
    for follower in followers {
        for put in puts.values().filter(|put| put.sent >= began) {
            let is_earlier = |write: WriteId| puts.get(&write).is_some_and(|other| other.done() < put.sent);
            let mut arrivals = follower.arrivals.get(&put.key).into_iter().flatten();
            match arrivals.find(|(at, write)| *at > put.sent && !write.is_some_and(is_earlier)) {
                Some((at, _)) => delays.push(at.saturating_sub(put.done()) as f64 / MS as f64),
                None => figures.missed += 1,
            }
        }
        figures.changes += follower.figures.changes;
        figures.spans_sent_whole += follower.figures.spans_sent_whole;
        figures.cursor_steps_max = figures.cursor_steps_max.max(follower.figures.cursor_steps_max);
    }
    FeedFigures { delay_ms: Spread::of(delays.into_iter()), ..figures }
}
