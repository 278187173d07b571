//! When a table first listed the nodes that it had not missed. Each may have just started, or have been behind a cut.

use std::collections::VecDeque;

use super::absent::RETURN_LIFE;
use crate::types::{Id, Time};

const STRANGERS_MAX: usize = 512;

/// The earliest first.
#[derive(Clone, Default)]
pub(super) struct Strangers(VecDeque<(Id, Time)>);

impl Strangers {
    pub fn note_listed(&mut self, id: Id, now: Time) {
        if self.0.len() == STRANGERS_MAX {
            self.0.pop_front();
        }
        self.0.push_back((id, now));
    }

    pub fn was_met_since(&self, id: Id, then: Time) -> bool {
        self.0.iter().rev().take_while(|(_, at)| *at >= then).any(|(met, _)| *met == id)
    }

    pub fn expire(&mut self, now: Time) {
        self.0.drain(..self.0.partition_point(|(_, at)| now - *at >= RETURN_LIFE));
        self.0.shrink_to(2 * self.0.len());
    }
}
