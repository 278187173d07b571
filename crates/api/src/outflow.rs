//! Bytes that a client is slow to take wait in a port's buffers, where bad memory may change them. So whatever a write
//! leaves behind is summed, in pieces, and each piece is checked just before it goes. A client that keeps up costs nothing.

use std::collections::VecDeque;
use std::io::{self, IoSlice};
use std::ops::Range;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use crc32fast::Hasher;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// One is summed again at each try, and has a write of its own.
const PIECE_LEN_MAX: usize = 64 << 10;

#[derive(Default)]
struct Piece {
    len: usize,
    sum: u32,
}

/// Those of the first bytes that wait. Each call is given all that wait by then.
#[derive(Default)]
pub(crate) struct Sums {
    pieces: VecDeque<Piece>,
    len: usize,
}

/// Goes on from `sum`, which is zero at first.
fn add_up(sum: u32, buffers: &[IoSlice], mut places: Range<usize>) -> u32 {
    let mut hasher = Hasher::new_with_initial(sum);
    for buffer in buffers {
        hasher.update(&buffer[places.start.min(buffer.len())..places.end.min(buffer.len())]);
        places = places.start.saturating_sub(buffer.len())..places.end.saturating_sub(buffer.len());
    }
    hasher.finalize()
}

/// A connection that meets this must be closed.
pub(crate) fn altered() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "a reply has changed in memory")
}

impl Sums {
    /// Takes in the bytes that are new. The first `sent` have gone, and had no sums.
    pub fn cover(&mut self, waiting: &[IoSlice], sent: usize) {
        let end = waiting.iter().map(|buffer| buffer.len()).sum::<usize>();
        while let start = sent + self.len
            && start < end
        {
            let Piece { len, sum } = self.pieces.pop_back_if(|it| it.len < PIECE_LEN_MAX).unwrap_or_default();
            let more = (PIECE_LEN_MAX - len).min(end - start);
            self.pieces.push_back(Piece { len: len + more, sum: add_up(sum, waiting, start..start + more) });
            self.len += more;
        }
    }

    /// How many may be written now.
    pub fn check(&self, waiting: &[IoSlice]) -> io::Result<usize> {
        match self.pieces.front() {
            Some(first) if add_up(0, waiting, 0..first.len) != first.sum => Err(altered()),
            first => Ok(first.map_or(usize::MAX, |first| first.len)),
        }
    }

    /// Straight after a check, and a write of so many.
    pub fn advance(&mut self, waiting: &[IoSlice], sent: usize) {
        let Some(Piece { len, .. }) = self.pieces.pop_front() else { return };
        self.len -= sent;
        if sent < len {
            self.pieces.push_front(Piece { len: len - sent, sum: add_up(0, waiting, sent..len) });
        }
    }
}

/// For a library that offers all that waits with each write, and tries one whenever it has more.
pub(crate) struct Checked<S> {
    stream: S,
    sums: Sums,
}

impl<S> Checked<S> {
    pub fn new(stream: S) -> Checked<S> {
        Checked { stream, sums: Sums::default() }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Checked<S> {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buf: &mut ReadBuf) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(cx, buf)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Checked<S> {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        waiting: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let Checked { stream, sums } = &mut *self;
        if sums.pieces.is_empty() {
            let written = Pin::new(stream).poll_write_vectored(cx, waiting)?;
            sums.cover(waiting, if let Poll::Ready(sent) = written { sent } else { 0 });
            return written.map(Ok);
        }
        sums.cover(waiting, 0);
        let first = waiting.iter().find(|buffer| !buffer.is_empty()).map_or(&[][..], |buffer| buffer);
        let sent = ready!(Pin::new(stream).poll_write(cx, &first[..first.len().min(sums.check(waiting)?)]))?;
        sums.advance(waiting, sent);
        Poll::Ready(Ok(sent))
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    /// A writer adds bytes, and a reader takes some, at random. Gives whether all came, after a bit that waited was flipped.
    fn pass_through(seed: u64, flips: bool) -> bool {
        let mut random = fastrand::Rng::with_seed(seed);
        let (writer, mut reader) = tokio::io::duplex(random.usize(1000..100_000));
        let (mut writer, mut given, mut waiting, mut taken) = (Checked::new(writer), vec![], vec![], vec![]);
        let mut is_flip_due = flips;
        while given.len() < 1 << 20 || taken.len() < given.len() {
            let more = if given.len() < 1 << 20 { random.usize(..150_000) } else { 0 };
            waiting.extend((0..more).map(|_| random.u8(..)).inspect(|byte| given.push(*byte)));
            let (first, second) = waiting.split_at(random.usize(..=waiting.len()));
            match writer.write_vectored(&[first, second].map(IoSlice::new)).now_or_never() {
                Some(Ok(sent)) => drop(waiting.drain(..sent)),
                Some(Err(_)) => return false,
                None => {}
            }
            if !waiting.is_empty() && given.len() > 1 << 19 && std::mem::take(&mut is_flip_due) {
                let place = random.usize(..waiting.len());
                waiting[place] ^= 1 << random.u8(..8);
            }
            (&mut reader).take(random.u64(..50_000)).read_to_end(&mut taken).now_or_never();
            assert!(given.starts_with(&taken), "seed {seed}: a changed byte was sent");
        }
        true
    }

    #[test]
    fn bytes_that_wait_are_all_sent_unless_one_has_changed_and_that_never_is() {
        for seed in 0..40 {
            assert_eq!([false, true].map(|flips| pass_through(seed, flips)), [true, false], "seed {seed}");
        }
    }
}
