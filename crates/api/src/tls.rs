//! Keeps a socket's dates true of the plaintext that TLS makes of its bytes.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncBufRead, AsyncRead, AsyncWrite, ReadBuf};
use tokio_rustls::server::TlsStream;

use crate::listener::Stream;

/// Its last two bytes are the length of the record's body.
const HEADER_LEN: u8 = 5;

/// Gives only plaintext that the socket's latest read completed. Left alone, the library reads on until its caller's
/// buffer is full, and old requests would get the date of whatever came after them.
pub(crate) struct ReadByRead<S>(pub TlsStream<S>);

impl<S: Stream> AsyncRead for ReadByRead<S> {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buf: &mut ReadBuf) -> Poll<io::Result<()>> {
        loop {
            let plain = ready!(Pin::new(&mut self.0).poll_fill_buf(cx))?;
            let len = plain.len().min(buf.remaining());
            buf.put_slice(&plain[..len]);
            Pin::new(&mut self.0).consume(len);
            if len == 0 || self.0.get_ref().1.wants_read() {
                return Poll::Ready(Ok(()));
            }
        }
    }
}

impl<S: Stream> AsyncWrite for ReadByRead<S> {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, buf: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write(cx, buf)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        bufs: &[io::IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write_vectored(cx, bufs)
    }

    fn is_write_vectored(&self) -> bool {
        self.0.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(cx)
    }
}

/// Follows the records in a socket's bytes. The ports see nothing of one until it is whole, and so would not know how
/// long its first parts had waited.
#[derive(Default)]
pub(crate) struct Records {
    header_read: u8,
    body_left: u16,
    /// The longest that a part of the unfinished record waited for the node.
    waited: Duration,
}

impl Records {
    /// Takes in a read whose bytes have `waited`. Returns the wait of the record that they go on with.
    pub fn pass(&mut self, mut bytes: &[u8], waited: Duration) -> Duration {
        let earlier = self.waited;
        while let [first, rest @ ..] = bytes {
            self.waited = self.waited.max(waited);
            if self.header_read < HEADER_LEN {
                self.header_read += 1;
                (self.body_left, bytes) = (self.body_left << 8 | u16::from(*first), rest);
            } else {
                let len = bytes.len().min(self.body_left.into());
                (self.body_left, bytes) = (self.body_left - len as u16, &bytes[len..]);
            }
            if self.header_read == HEADER_LEN && self.body_left == 0 {
                *self = Records::default();
            }
        }
        earlier
    }
}
