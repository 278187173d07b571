//! How old the input in hand may be.
//!
//! While a process is stopped, packets pile up in its sockets, and nothing in them says for how long.

use std::collections::VecDeque;
use std::time::Duration;

use super::pace::RealTime;
use crate::types::secs;

/// How long a node must run after a pause before it is taken to have read all that piled up.
const DRAIN_TIME: Duration = secs(2);
const PAUSES_MAX: usize = 64;

#[derive(Default)]
pub(crate) struct Backlog {
    /// When each recent pause began, and when what piled up during it will have been read.
    pauses: VecDeque<(RealTime, RealTime)>,
}

impl Backlog {
    pub fn note_pause(&mut self, began: RealTime, ended: RealTime) {
        self.pauses.retain(|(_, drained_at)| *drained_at > began);
        self.pauses.iter_mut().for_each(|(_, drained_at)| *drained_at = *drained_at + (ended - began));
        if self.pauses.len() == PAUSES_MAX {
            self.pauses.pop_back();
        }
        self.pauses.push_back((began, ended + DRAIN_TIME));
    }

    /// The earliest time at which a message that is read now may have reached this machine.
    pub fn oldest_arrival(&self, now: RealTime) -> RealTime {
        self.pauses.iter().find(|(_, drained_at)| now < *drained_at).map_or(now, |(began, _)| *began)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_second_pause_does_not_hide_the_first() {
        let at = |seconds| RealTime::default() + secs(seconds);
        let mut backlog = Backlog::default();
        backlog.note_pause(at(10), at(30));
        backlog.note_pause(at(31), at(40));
        assert_eq!([40, 41, 42].map(|now| backlog.oldest_arrival(at(now))), [at(10), at(31), at(42)]);
    }
}
