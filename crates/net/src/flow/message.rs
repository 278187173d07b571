//! One message on its way: which of its pieces to send next, and whether enough have arrived.

use std::collections::VecDeque;

use super::Seconds;
use super::layout::{PIECE_LEN, Shape};
use crate::wire::Lane;

/// A loss before these last groups is made good while the rest is still being sent.
const GUARDED_GROUPS: usize = 16;

pub struct Message {
    pub number: u16,
    pub lane: Lane,
    pub kind: u8,
    pub bytes: Vec<u8>,
    pub since: Seconds,
    /// The indexes to send, the lost ones first.
    due: VecDeque<u16>,
    is_acked: Vec<bool>,
    open_groups: usize,
    pub is_begun: bool,
}

impl Message {
    pub fn new(number: u16, lane: Lane, kind: u8, bytes: Vec<u8>, since: Seconds, is_far: bool) -> Message {
        let shape = Shape { len: bytes.len() };
        let (pieces, groups) = (shape.pieces(), shape.groups());
        // Parity spares a value the round trip that a lost piece would cost. A copy has other chunks to get on with.
        let guarded = if lane == Lane::Requests && is_far { groups.min(GUARDED_GROUPS) } else { 0 };
        let due = (0..pieces).chain(pieces + groups - guarded..pieces + groups).map(|it| it as u16).collect();
        let is_acked = vec![false; pieces + groups];
        Message { number, lane, kind, bytes, since, due, is_acked, open_groups: groups, is_begun: false }
    }

    pub fn shape(&self) -> Shape {
        Shape { len: self.bytes.len() }
    }

    pub fn pieces_due(&self) -> usize {
        self.due.len()
    }

    pub fn has_arrived(&self) -> bool {
        self.open_groups == 0
    }

    /// Whether the receiver has a group's pieces, or can work them out.
    fn is_settled(&self, group: usize) -> bool {
        let lacking = self.shape().members(group).filter(|index| !self.is_acked[*index]).count();
        lacking <= usize::from(self.is_acked[self.shape().pieces() + group])
    }

    pub fn pop_due(&mut self) -> Option<usize> {
        let index = self.due.pop_front()?;
        self.is_begun = true;
        self.skip_needless();
        Some(index.into())
    }

    fn skip_needless(&mut self) {
        while self.due.front().is_some_and(|index| self.is_settled(self.shape().group_of((*index).into()))) {
            self.due.pop_front();
        }
    }

    pub fn write_piece(&self, index: usize, out: &mut Vec<u8>) {
        let (shape, start) = (self.shape(), out.len());
        if index < shape.pieces() {
            out.extend_from_slice(&self.bytes[shape.bytes_of(index)]);
        } else {
            out.resize(start + PIECE_LEN, 0);
            shape.add_group(shape.group_of(index), &self.bytes, &mut out[start..]);
        }
    }

    pub fn note_acked(&mut self, index: usize) {
        let group = self.shape().group_of(index);
        let was_settled = self.is_settled(group);
        self.is_acked[index] = true;
        self.open_groups -= usize::from(!was_settled && self.is_settled(group));
        self.skip_needless();
    }

    pub fn note_lost(&mut self, index: usize) {
        if index < self.shape().pieces() {
            self.due.push_front(index as u16);
            self.skip_needless();
        }
    }
}
