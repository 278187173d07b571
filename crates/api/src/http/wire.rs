//! Stands between the HTTP/2 library and a socket.
//!
//! Left alone, the library reads all that has come, so that old requests would share the date of new ones. And it
//! makes a system call for each reply. Here it gets one read at a time, and its writes gather until the turn ends.

use std::io;
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll, ready};

use bytes::{Buf, BytesMut};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::paths::{PREFACE_LEN, Paths};
use super::unsent::Ledger;
use crate::listener::Stream;
use crate::outflow::{Checked, altered};

const UNSENT_LEN_FIRST: usize = 4 << 10;
const UNSENT_LEN_MAX: usize = 48 << 10;
/// After so long a read, more is likely to wait.
const FLOOD_LEN: usize = 4 << 10;

pub(super) struct Wire<'a>(Mutex<Ends<'a>>);

struct Ends<'a> {
    stream: Checked<&'a mut dyn Stream>,
    ledger: Arc<Ledger>,
    /// What was read to tell the protocol.
    opening: &'a [u8],
    gate: Gate,
    read_len: u64,
    last_read_len: usize,
    paths: Paths,
    unsent: BytesMut,
}

#[derive(PartialEq)]
enum Gate {
    Open,
    Shut,
    /// The library has used up the last read, and asks for another.
    Wanted,
}

impl<'a> Wire<'a> {
    pub fn new(stream: &'a mut dyn Stream, opening: &'a [u8], ledger: Arc<Ledger>) -> Wire<'a> {
        let (paths, unsent) = Default::default();
        Wire(Mutex::new(Ends {
            stream: Checked::new(stream),
            ledger,
            opening,
            gate: Gate::Open,
            read_len: 0,
            last_read_len: 0,
            paths,
            unsent,
        }))
    }

    fn lock(&self) -> MutexGuard<'_, Ends<'a>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// If the library was waiting for this, the caller must poll it again. Tells whether the last read was long.
    pub fn allow_read(&self) -> Option<bool> {
        let ends = &mut *self.lock();
        (ends.gate == Gate::Wanted).then(|| {
            ends.gate = Gate::Open;
            ends.last_read_len >= FLOOD_LEN
        })
    }

    pub fn first_fragment(&self) -> Option<u32> {
        self.lock().paths.first_fragment
    }

    pub fn unfinished_head_len(&self) -> usize {
        self.lock().paths.unfinished_len()
    }

    pub fn unsent_len(&self) -> usize {
        self.lock().unsent.len()
    }

    pub fn poll_send(&self, cx: &mut Context) -> Poll<io::Result<()>> {
        let ends = &mut *self.lock();
        if ends.ledger.has_altered() {
            return Poll::Ready(Err(altered()));
        }
        while !ends.unsent.is_empty() {
            match ready!(Pin::new(&mut ends.stream).poll_write(cx, &ends.unsent))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                count => ends.unsent.advance(count),
            }
        }
        ends.unsent = BytesMut::new();
        Pin::new(&mut ends.stream).poll_flush(cx)
    }
}

impl AsyncRead for &Wire<'_> {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, buf: &mut ReadBuf) -> Poll<io::Result<()>> {
        let (ends, filled) = (&mut *self.lock(), buf.filled().len());
        if ends.gate != Gate::Open {
            ends.gate = Gate::Wanted;
            return Poll::Pending;
        }
        match ends.opening {
            [] => ready!(Pin::new(&mut ends.stream).poll_read(cx, buf))?,
            _ => ready!(Pin::new(&mut ends.opening).poll_read(cx, buf))?,
        }
        let read = &buf.filled()[filled..];
        ends.paths.note(read);
        (ends.read_len, ends.last_read_len) = (ends.read_len + read.len() as u64, read.len());
        if ends.read_len > PREFACE_LEN as u64 {
            ends.gate = Gate::Shut;
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for &Wire<'_> {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        if self.unsent_len() >= UNSENT_LEN_MAX {
            ready!(self.poll_send(cx))?;
        }
        let (unsent, bytes) = (&mut self.lock().unsent, &bytes[..bytes.len().min(UNSENT_LEN_MAX)]);
        unsent.reserve(UNSENT_LEN_FIRST.saturating_sub(unsent.len()));
        unsent.extend_from_slice(bytes);
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.poll_send(cx)
    }
}
