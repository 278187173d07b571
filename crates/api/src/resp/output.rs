//! Replies that are encoded and not yet sent. Long values are shared, since a copy that grows by doubling would take
//! several times what its lease covers.

use std::collections::VecDeque;
use std::io::{self, IoSlice};

use bytes::{Buf, BufMut, Bytes, BytesMut};

use crate::memory::ALLOWANCE;
use crate::outflow::{Sums, altered};
use crate::stint::print;

/// Below this, a copy costs less than a write of its own.
pub(super) const SHARED_MIN: usize = 64 << 10;

/// A thousand replies may share it, so it has one print where `text` has sums.
struct LongValue {
    /// How many bytes of text come before it, since the connection began.
    place: u64,
    /// Its last byte is in the text.
    unsent: Bytes,
    whole: Bytes,
    print: u64,
}

#[derive(Default)]
pub(super) struct Output {
    /// All but the long values.
    pub text: BytesMut,
    text_sent: u64,
    sums: Sums,
    values: VecDeque<LongValue>,
    values_len: usize,
    /// Whether `text` has grown past what an idle connection may keep.
    has_grown: bool,
}

impl Output {
    /// Its last byte goes out only if all the rest were still those of its print.
    pub fn share(&mut self, whole: Bytes, print: u64) {
        let (place, last) = (self.text_sent + self.text.len() as u64, whole.len() - 1);
        self.text.put_u8(whole[last]);
        self.values_len += last;
        self.values.push_back(LongValue { place, unsent: whole.slice(..last), whole, print });
    }

    pub fn remaining(&self) -> usize {
        self.values_len + self.text.len()
    }

    pub fn has_remaining(&self) -> bool {
        self.remaining() > 0
    }

    /// What may go out next. After an error the connection must be closed.
    pub fn chunk(&self) -> io::Result<&[u8]> {
        let len = match self.values.front() {
            Some(value) if value.place == self.text_sent => return Ok(&value.unsent),
            Some(value) => (value.place - self.text_sent) as usize,
            None => self.text.len(),
        };
        Ok(&self.text[..len.min(self.sums.check(&[IoSlice::new(&self.text)])?)])
    }

    /// So much of [`Output::chunk`] has gone out. After an error the connection must be closed.
    pub fn advance(&mut self, count: usize) -> io::Result<()> {
        if let Some(value) = self.values.front_mut().filter(|value| value.place == self.text_sent) {
            value.unsent.advance(count);
            self.values_len -= count;
            return match self.values.pop_front_if(|value| value.unsent.is_empty()) {
                Some(value) if print(&value.whole) != value.print => Err(altered()),
                _ => Ok(()),
            };
        }
        self.has_grown |= self.text.len() > ALLOWANCE / 4;
        self.sums.advance(&[IoSlice::new(&self.text)], count);
        self.text.advance(count);
        self.text_sent += count as u64;
        if self.text.is_empty() && self.has_grown {
            *self = Output::default();
        }
        Ok(())
    }

    /// What is left now waits for the client.
    pub fn hold(&mut self) {
        self.sums.cover(&[IoSlice::new(&self.text)], 0);
    }
}
