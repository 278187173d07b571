//! Notices a `#` in a request's target. Hyper cuts it off unseen, so a request for the key `a#b` would reach `a`.
//!
//! This follows hyper through the raw bytes, only to find where each request begins. Hyper judges what they mean.

use std::io;
use std::pin::Pin;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll, ready};

use axum::http::Method;
use bytes::{Buf, BytesMut};
use memchr::memchr;
use tokio::io::{AsyncRead, ReadBuf};

use super::HEADER_BYTES_MAX;
use super::heads::HeadRoom;

/// More than hyper reads ahead.
const AHEAD_LEN_MAX: usize = 4 * HEADER_BYTES_MAX;
/// An idle connection keeps no more.
const IDLE_CAPACITY_MAX: usize = 4 << 10;

#[derive(Default)]
pub(super) struct Fragments(Mutex<Stream>);

#[derive(Default)]
struct Stream {
    /// What has been read from `place` on.
    ahead: BytesMut,
    place: Place,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Place {
    #[default]
    RequestLine,
    /// Before a body of this length, or a chunked one. Trailers are headers before no body.
    Headers(Option<u64>),
    Body {
        left: u64,
        is_chunk: bool,
    },
    ChunkSize,
    Lost,
}

impl Stream {
    fn line(&self) -> Option<&[u8]> {
        memchr(b'\n', &self.ahead).map(|end| &self.ahead[..=end])
    }

    /// Passes over what has come, up to the next request.
    fn advance(&mut self) {
        while let Some((len, place)) = self.step() {
            self.ahead.advance(len);
            self.place = place;
        }
    }

    fn step(&self) -> Option<(usize, Place)> {
        if let Place::Body { left, is_chunk } = self.place {
            let len = left.min(self.ahead.len() as u64);
            return match left {
                0 => Some((0, if is_chunk { Place::ChunkSize } else { Place::RequestLine })),
                _ => (len > 0).then_some((len as usize, Place::Body { left: left - len, is_chunk })),
            };
        }
        let line = self.line()?;
        let next = match (self.place, line.trim_ascii().is_empty()) {
            (Place::RequestLine, true) | (Place::Headers(_), false) => self.place,
            (Place::Headers(Some(left)), true) => Place::Body { left, is_chunk: false },
            (Place::Headers(None), true) => Place::ChunkSize,
            (Place::ChunkSize, _) => match chunk_size(line) {
                Some(0) => Place::Headers(Some(0)),
                Some(size) => Place::Body { left: size.saturating_add("\r\n".len() as u64), is_chunk: true },
                None => Place::Lost,
            },
            _ => return None,
        };
        Some((line.len(), next))
    }
}

fn chunk_size(line: &[u8]) -> Option<u64> {
    let digits = line.split(|byte| !byte.is_ascii_hexdigit()).next()?;
    u64::from_str_radix(str::from_utf8(digits).ok()?, 16).ok()
}

impl Fragments {
    fn lock(&self) -> MutexGuard<'_, Stream> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Whether the request that hyper has just read may have had a fragment. A chunked one has no `body_len`.
    pub fn is_in_next(&self, method: &Method, body_len: Option<u64>) -> bool {
        let stream = &mut *self.lock();
        let is_plain = |line: &[u8]| line.starts_with(method.as_str().as_bytes()) && !line.contains(&b'#');
        let is_plain = stream.place == Place::RequestLine && stream.line().is_some_and(is_plain);
        stream.place = if is_plain { Place::Headers(body_len) } else { Place::Lost };
        let was_long = stream.ahead.len() > IDLE_CAPACITY_MAX;
        stream.advance();
        if was_long && stream.ahead.len() <= IDLE_CAPACITY_MAX {
            stream.ahead = stream.ahead[..].into();
        }
        !is_plain
    }

    fn note(&self, mut bytes: &[u8]) {
        let stream = &mut *self.lock();
        if let Place::Body { left, .. } = &mut stream.place {
            let len = (*left).min(bytes.len() as u64);
            (*left, bytes) = (*left - len, &bytes[len as usize..]);
        }
        stream.ahead.extend_from_slice(bytes);
        stream.advance();
        if stream.ahead.len() > AHEAD_LEN_MAX {
            *stream = Stream { place: Place::Lost, ..Stream::default() };
        }
    }

    pub fn watch<'a, 'p, R>(&'a self, reader: R, head_room: &'a HeadRoom<'p>) -> Watched<'a, 'p, R> {
        Watched { reader, fragments: self, head_room }
    }
}

pub(super) struct Watched<'a, 'p, R> {
    reader: R,
    fragments: &'a Fragments,
    head_room: &'a HeadRoom<'p>,
}

impl<R: AsyncRead + Unpin> AsyncRead for Watched<'_, '_, R> {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buf: &mut ReadBuf) -> Poll<io::Result<()>> {
        // Hyper reads on only once it has used all that it can, so what is still ahead is part of a head.
        if !self.head_room.may_hold(self.fragments.lock().ahead.len(), cx.waker()) {
            return Poll::Ready(Err(io::ErrorKind::OutOfMemory.into()));
        }
        let filled = buf.filled().len();
        ready!(Pin::new(&mut self.reader).poll_read(cx, buf))?;
        self.fragments.note(&buf.filled()[filled..]);
        Poll::Ready(Ok(()))
    }
}

#[test]
fn only_a_request_line_has_a_fragment_however_the_bytes_are_split() {
    let bytes = b"PUT /a HTTP/1.1\r\nContent-Length: 17\r\n\r\nGET /a#b HTTP/1.1\
        GET /a HTTP/1.1\nReferer: /a#b HTTP/1.1\n\n\r\n\
        PUT /a HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n\
        15;x=#\r\n\r\n\r\nGET /a#b HTTP/1.1\r\n1 \r\n0\r\n0\r\nTrailer: #\r\n\r\n\
        GET /a HTTP/1.1\r\n\r\nGET /c?d#e HTTP/1.1\r\n\r\n";
    let get = || (Method::GET, Some(0));
    for size in 1..=bytes.len() {
        let (fragments, mut reads) = (Fragments::default(), bytes.chunks(size));
        let requests = [(Method::PUT, Some(17)), get(), (Method::PUT, None), get(), get()];
        let seen = requests.map(|(method, body_len)| {
            let has_come = |stream: &Stream| stream.place == Place::RequestLine && stream.line().is_some();
            while !has_come(&fragments.lock()) {
                fragments.note(reads.next().unwrap());
            }
            fragments.is_in_next(&method, body_len)
        });
        assert_eq!(seen, [false, false, false, false, true], "{size}");
    }
}
