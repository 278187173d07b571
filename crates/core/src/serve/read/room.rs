//! Bounds the bytes of records that a node has asked for, before they arrive.
//!
//! Nobody knows a record's length beforehand. So only the first few gets ask for it however long it is. The others
//! learn the length from the reports, and wait their turn if that is more than they had room for.

use std::collections::VecDeque;

use crate::context::Context;
use crate::context::pace::RealTime;
use crate::types::{KEY_LEN_MAX, VALUE_LEN_MAX, ms};

pub(super) const RECORD_LEN_MAX: usize = KEY_LEN_MAX + VALUE_LEN_MAX;
const MIDDLING_LEN: usize = 16 << 10;

#[derive(Default)]
pub(super) struct Room {
    lent: usize,
    /// What gets have brought in the driver's latest round, which it has had no chance to pass on.
    brought: (usize, RealTime),
    /// Each get's tag, and its record's length.
    waiting: VecDeque<(u64, usize)>,
}

impl Room {
    fn used(&mut self, cx: &Context) -> usize {
        let now = cx.pace.real_now();
        if self.brought.1 != now {
            self.brought = (0, now);
        }
        self.lent + self.brought.0 + cx.undelivered_len
    }

    /// For a get that begins. A quarter is left to those that know what they need.
    pub fn lend_on_a_guess(&mut self, cx: &Context) -> usize {
        let len = match 4 * self.used(cx) / cx.config.tuning.entry_awaited_len_max {
            _ if !self.waiting.is_empty() => 0,
            0 | 1 => RECORD_LEN_MAX,
            2 => MIDDLING_LEN,
            _ => 0,
        };
        self.lent += len;
        len
    }

    pub fn ask(&mut self, tag: u64, len: usize) {
        self.waiting.push_back((tag, len));
    }

    /// The get whose turn has come, and what it is lent.
    pub fn lend_next(&mut self, cx: &mut Context) -> Option<(u64, usize)> {
        self.waiting.front()?;
        if self.used(cx) >= cx.config.tuning.entry_awaited_len_max {
            // Nothing else says when the driver has passed its answers on.
            cx.wake_after(ms(5));
            return None;
        }
        self.waiting.pop_front().inspect(|(_, len)| self.lent += len)
    }

    pub fn take_back(&mut self, len: usize) {
        self.lent -= len;
    }

    pub fn note_brought(&mut self, len: usize) {
        self.brought.0 += len;
    }
}
