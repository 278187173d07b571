//! A long reply may wait for a slow client, and bad memory change it meanwhile. So its last byte goes only once the rest
//! has, and has been found as it was. Otherwise the reply is broken off, short of its stated length.

use std::io;

use axum::body::Body;
use axum::http::header;
use axum::response::Response;
use bytes::Bytes;
use futures_util::{FutureExt, StreamExt, stream};
use http_body_util::BodyExt;
use tokio::sync::oneshot;

use super::guard;
use crate::stint::print;

/// A socket takes a shorter one at once, and a second write would cost it too much.
pub(super) const LEN_MIN: usize = 64 << 10;

/// The HTTP libraries drop it once they have written it.
struct Most {
    bytes: Bytes,
    _is_held: oneshot::Sender<()>,
}

impl AsRef<[u8]> for Most {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// All but the last byte, and that byte once those have been dropped.
pub(super) fn part(body: Bytes) -> (Bytes, impl Future<Output = io::Result<Bytes>>) {
    let (was, last, (_is_held, dropped)) = (print(&body), body.len() - 1, oneshot::channel());
    let most = Bytes::from_owner(Most { bytes: body.slice(..last), _is_held });
    let last = async move {
        _ = dropped.await;
        let byte = Bytes::copy_from_slice(&body[last..]);
        (print(&body) == was).then_some(byte).ok_or(io::ErrorKind::InvalidData.into())
    };
    (most, last)
}

/// For HTTP/1.1.
pub(super) fn in_parts(response: Response) -> Response {
    if guard::size(&response) < LEN_MIN {
        return response;
    }
    let (mut head, body) = response.into_parts();
    let body =
        body.collect().now_or_never().and_then(Result::ok).expect("every reply is in memory").to_bytes();
    head.headers.entry(header::CONTENT_LENGTH).or_insert_with(|| body.len().into());
    let (most, last) = part(body);
    Response::from_parts(head, Body::from_stream(stream::iter([Ok(most)]).chain(stream::once(last))))
}
