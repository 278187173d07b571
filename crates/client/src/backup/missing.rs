//! The spans that an export has left out.

use std::fmt;

use ringkeep_core::{Id, Span};
use ringkeep_json::IdSpan;
use serde::{Deserialize, Serialize};

use crate::words;

const NAMED_MAX: usize = 10;

/// In order, and no two abut.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Missing(Vec<IdSpan>);

impl Missing {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn spans(&self) -> impl Iterator<Item = Span> {
        self.0.iter().map(|it| Span { first: it.first.0, last: it.last.0 })
    }

    /// `span` comes after all the others.
    pub fn push(&mut self, span: Span) {
        match self.0.last_mut().filter(|before| before.last.0.next() == span.first) {
            Some(before) => before.last.0 = span.last,
            None => self.0.push(span.into()),
        }
    }

    pub fn contains(&self, id: Id) -> bool {
        self.0.get(self.0.partition_point(|it| it.last.0 < id)).is_some_and(|it| it.first.0 <= id)
    }

    pub fn covers(&self, other: &Missing) -> bool {
        other.spans().all(|theirs| self.spans().any(|own| own.covers(theirs)))
    }
}

impl fmt::Display for Missing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let share: f64 = self.spans().map(|it| it.first.distance_to(it.last) as f64 / u128::MAX as f64).sum();
        let named = Vec::from_iter(self.0.iter().take(NAMED_MAX).map(|it| words::arc(it.first, it.last)));
        write!(
            f,
            "{}% of the ring, which was unavailable: the IDs {}{}",
            (share * 1e4).ceil() / 100.0,
            named.join(", "),
            if self.0.len() > NAMED_MAX { ", and more" } else { "" }
        )
    }
}
