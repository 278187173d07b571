//! Replies that are encoded and not yet sent. Long values are shared, since a copy that grows by doubling would take
//! several times what its lease covers.

use std::collections::VecDeque;

use bytes::{Buf, Bytes, BytesMut};

use crate::memory::ALLOWANCE;

/// Below this, a copy costs less than a write of its own.
pub(super) const SHARED_MIN: usize = 64 << 10;

#[derive(Default)]
pub(super) struct Output {
    /// These go out before `tail`.
    chunks: VecDeque<Bytes>,
    chunks_len: usize,
    pub tail: BytesMut,
    /// Whether `tail` has grown past what an idle connection may keep.
    has_grown: bool,
}

impl Output {
    pub fn share(&mut self, value: Bytes) {
        let head = Bytes::copy_from_slice(&self.tail);
        self.has_grown |= self.tail.len() > ALLOWANCE / 4;
        self.tail.clear();
        self.chunks_len += head.len() + value.len();
        self.chunks.extend([head, value].into_iter().filter(|chunk| !chunk.is_empty()));
    }
}

impl Buf for Output {
    fn remaining(&self) -> usize {
        self.chunks_len + self.tail.len()
    }

    fn chunk(&self) -> &[u8] {
        self.chunks.front().map_or(&self.tail, |chunk| chunk)
    }

    fn advance(&mut self, mut count: usize) {
        while let Some(chunk) = self.chunks.pop_front_if(|chunk| chunk.len() <= count) {
            count -= chunk.len();
            self.chunks_len -= chunk.len();
        }
        if let Some(chunk) = self.chunks.front_mut() {
            chunk.advance(count);
            self.chunks_len -= count;
            return;
        }
        self.has_grown |= self.tail.len() > ALLOWANCE / 4;
        self.tail.advance(count);
        if self.tail.is_empty() && self.has_grown {
            *self = Output::default();
        }
    }
}
