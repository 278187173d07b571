//! Replies that are encoded and not yet sent. Long values are shared, since a copy that grows by doubling would take
//! several times what its lease covers.

use std::collections::VecDeque;
use std::io;

use bytes::{Buf, BufMut, Bytes, BytesMut};

use crate::memory::ALLOWANCE;
use crate::stint::print;

/// Below this, a copy costs less than a write of its own.
pub(super) const SHARED_MIN: usize = 64 << 10;

struct Chunk {
    unsent: Bytes,
    /// If it is a long value but for its last byte, all of that, and its print.
    value: Option<(Bytes, u64)>,
}

#[derive(Default)]
pub(super) struct Output {
    /// These go out before `tail`.
    chunks: VecDeque<Chunk>,
    chunks_len: usize,
    pub tail: BytesMut,
    /// Whether `tail` has grown past what an idle connection may keep.
    has_grown: bool,
}

impl Output {
    /// Its last byte goes out only if all the rest were still those of its print.
    pub fn share(&mut self, value: Bytes, print: u64) {
        let (head, last) = (Bytes::copy_from_slice(&self.tail), value.len() - 1);
        self.has_grown |= self.tail.len() > ALLOWANCE / 4;
        self.tail.clear();
        self.tail.put_u8(value[last]);
        self.chunks_len += head.len() + last;
        self.chunks.extend((!head.is_empty()).then_some(Chunk { unsent: head, value: None }));
        self.chunks.push_back(Chunk { unsent: value.slice(..last), value: Some((value, print)) });
    }

    pub fn remaining(&self) -> usize {
        self.chunks_len + self.tail.len()
    }

    pub fn has_remaining(&self) -> bool {
        self.remaining() > 0
    }

    pub fn chunk(&self) -> &[u8] {
        self.chunks.front().map_or(&self.tail, |chunk| &chunk.unsent)
    }

    /// So much of [`Output::chunk`] has gone out. After an error the connection must be closed.
    pub fn advance(&mut self, count: usize) -> io::Result<()> {
        if let Some(chunk) = self.chunks.front_mut() {
            chunk.unsent.advance(count);
            self.chunks_len -= count;
            return match self.chunks.pop_front_if(|chunk| chunk.unsent.is_empty()).and_then(|it| it.value) {
                Some((value, was)) if print(&value) != was => Err(io::ErrorKind::InvalidData.into()),
                _ => Ok(()),
            };
        }
        self.has_grown |= self.tail.len() > ALLOWANCE / 4;
        self.tail.advance(count);
        if self.tail.is_empty() && self.has_grown {
            *self = Output::default();
        }
        Ok(())
    }
}
