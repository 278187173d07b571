//! Notices a `#` in a request's target. Hyper cuts it off unseen, so a request for the key `a#b` would reach `a`.
//!
//! This looks at the raw bytes, and doesn't know where a body ends, or which of the requests read so far is being served.
//! So the first request for that very target is refused, and ends its connection. That errs on the safe side, and needs
//! no second HTTP parser.

use std::collections::VecDeque;
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::pin::Pin;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll, ready};

use axum::http::Uri;
use memchr::{memchr, memmem, memrchr};
use tokio::io::{AsyncRead, ReadBuf};

use super::HEADER_BYTES_MAX;

const AFTER_TARGET: &[u8] = b" HTTP/1.";
/// More request lines than hyper reads ahead.
const CUT_MAX: usize = HEADER_BYTES_MAX / 4;

#[derive(Default)]
pub(super) struct Fragments(Mutex<Seen>);

#[derive(Default)]
struct Seen {
    /// The latest bytes, from where a target that has not ended could begin.
    tail: Vec<u8>,
    /// The hashes of targets, as hyper will have cut them.
    cut: VecDeque<u64>,
    hasher: RandomState,
}

impl Fragments {
    fn lock(&self) -> MutexGuard<'_, Seen> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Whether a request on this connection came with a fragment after this target.
    pub fn follow(&self, target: &Uri) -> bool {
        let Seen { cut, hasher, .. } = &*self.lock();
        !cut.is_empty() && cut.contains(&hasher.hash_one(target))
    }

    fn scan(&self, bytes: &[u8]) {
        let Seen { tail, cut, hasher } = &mut *self.lock();
        tail.extend_from_slice(bytes);
        let mut start = 0;
        for end in memmem::find_iter(tail, AFTER_TARGET) {
            let target = &tail[memrchr(b' ', &tail[..end]).map_or(0, |space| space + 1)..end];
            if memchr(b'#', target).is_some()
                && let Ok(target) = Uri::try_from(target)
            {
                cut.push_back(hasher.hash_one(target));
            }
            start = end + AFTER_TARGET.len();
        }
        cut.drain(..cut.len().saturating_sub(CUT_MAX));
        // A target has a space before it, and the last space may be the one after it.
        let rest = &tail[memrchr(b'\n', tail).unwrap_or(0).max(start)..];
        let last = memrchr(b' ', rest).unwrap_or(rest.len());
        let has_ended = AFTER_TARGET.starts_with(&rest[last..]);
        let kept = &rest[memrchr(b' ', &rest[..last]).filter(|_| has_ended).unwrap_or(last)..];
        // Hyper may read a little past its limit.
        *tail = if kept.len() <= 2 * HEADER_BYTES_MAX { kept.to_vec() } else { Vec::new() };
    }

    pub fn watch<R>(&self, reader: R) -> Watched<'_, R> {
        Watched { reader, fragments: self }
    }
}

pub(super) struct Watched<'a, R> {
    reader: R,
    fragments: &'a Fragments,
}

impl<R: AsyncRead + Unpin> AsyncRead for Watched<'_, R> {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buf: &mut ReadBuf) -> Poll<io::Result<()>> {
        let filled = buf.filled().len();
        ready!(Pin::new(&mut self.reader).poll_read(cx, buf))?;
        self.fragments.scan(&buf.filled()[filled..]);
        Poll::Ready(Ok(()))
    }
}

#[test]
fn a_fragment_is_seen_however_its_line_is_split() {
    let bytes =
        b"PUT /a HTTP/1.1\r\nContent-Length: 6\r\n\r\nx /a#bGET /c?d#e HTTP/1.1\r\n\r\nGET /f# HTTP/1.0\n\n";
    for size in 1..=bytes.len() {
        let fragments = Fragments::default();
        bytes.chunks(size).for_each(|chunk| fragments.scan(chunk));
        let seen = ["/a", "/c?d", "/f", "/f", "/c"].map(|target| fragments.follow(&Uri::from_static(target)));
        assert_eq!(seen, [false, true, true, true, false], "{size}");
    }
}
