//! The layout of TCP connections: a magic, the wire version and a kind, then frames with a length.

use std::io;
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncReadExt};

use crate::crypto::{Cipher, TAG_LEN};
use crate::wire::{PACKET_LEN_MAX, WIRE_VERSION};

const MAGIC: [u8; 4] = *b"RKNP";
pub const HELLO: u8 = 0;
pub const STREAM: u8 = 1;
pub const KNOCK: u8 = 2;
pub const SEALED_LEN_MAX: usize = 1 + PACKET_LEN_MAX + TAG_LEN;
/// For a hello, and for a stream's first frame.
pub const OPENING_TIMEOUT: Duration = Duration::from_secs(5);
/// A welcome can bring megabytes of notices, so each part of this length has that time again. All of a newcomer's
/// seeds send theirs at once, and share its line.
const PART_LEN: usize = 4 << 10;

pub fn invalid(why: &'static str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, why)
}

pub async fn within<T, E: From<io::Error>>(
    limit: Duration,
    work: impl Future<Output = Result<T, E>>,
) -> Result<T, E> {
    tokio::time::timeout(limit, work)
        .await
        .unwrap_or_else(|_| Err(io::Error::from(io::ErrorKind::TimedOut).into()))
}

/// Every version begins a connection with these six bytes.
pub fn banner(kind: u8) -> Vec<u8> {
    [&MAGIC[..], &[WIRE_VERSION, kind]].concat()
}

/// Returns the version and the kind.
pub async fn read_banner(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<(u8, u8)> {
    let mut banner = [0; 6];
    stream.read_exact(&mut banner).await?;
    let [magic @ .., version, kind] = banner;
    (magic == MAGIC)
        .then_some((version, kind))
        .ok_or_else(|| invalid("that is not a Ringkeep node's peer port"))
}

pub fn with_len(body: &[u8]) -> Vec<u8> {
    [&(body.len() as u32).to_be_bytes()[..], body].concat()
}

pub async fn read_len(stream: &mut (impl AsyncRead + Unpin), len_max: usize) -> io::Result<usize> {
    let len = stream.read_u32().await? as usize;
    if len <= len_max { Ok(len) } else { Err(invalid("a frame is too long")) }
}

pub async fn read_frame(stream: &mut (impl AsyncRead + Unpin), len_max: usize) -> io::Result<Vec<u8>> {
    let len = read_len(stream, len_max).await?;
    read_bytes(stream, len).await
}

pub async fn read_in_parts(stream: &mut (impl AsyncRead + Unpin), len: usize) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    while bytes.len() < len {
        bytes.extend(within(OPENING_TIMEOUT, read_bytes(stream, PART_LEN.min(len - bytes.len()))).await?);
    }
    Ok(bytes)
}

/// The longest that [`read_in_parts`] takes.
pub fn time_for_parts(len: usize) -> Duration {
    OPENING_TIMEOUT * len.div_ceil(PART_LEN) as u32
}

/// Takes memory only as bytes arrive.
async fn read_bytes(stream: &mut (impl AsyncRead + Unpin), len: usize) -> io::Result<Vec<u8>> {
    let mut frame = Vec::with_capacity(len.min(64 << 10));
    let read = stream.take(len as u64).read_to_end(&mut frame).await?;
    if read == len { Ok(frame) } else { Err(io::ErrorKind::UnexpectedEof.into()) }
}

/// One direction of a stream. Frames are numbered, so none can be dropped, repeated or moved.
pub struct FrameCipher {
    cipher: Cipher,
    counter: u32,
    sealed_bytes: u64,
}

impl FrameCipher {
    pub fn new(cipher: Cipher) -> FrameCipher {
        FrameCipher { cipher, counter: 0, sealed_bytes: 0 }
    }

    /// Whether the key has done enough, and the next frame belongs on a new stream.
    pub fn is_spent(&self) -> bool {
        self.counter >= 1 << 22 || self.sealed_bytes >= 1 << 36
    }

    pub fn seal(&mut self, kind: u8, payload: &[u8]) -> Vec<u8> {
        let len = 1 + payload.len() + TAG_LEN;
        let mut frame = Vec::with_capacity(4 + len);
        frame.extend((len as u32).to_be_bytes());
        frame.push(kind);
        frame.extend_from_slice(payload);
        self.cipher.seal((0, self.counter), &mut frame, 4);
        self.counter += 1;
        self.sealed_bytes += len as u64;
        frame
    }

    pub fn open<'a>(&mut self, frame: &'a mut [u8]) -> io::Result<(u8, &'a [u8])> {
        let plain = self.cipher.open((0, self.counter), &(frame.len() as u32).to_be_bytes(), frame);
        let (kind, payload) =
            plain.and_then(<[u8]>::split_first).ok_or_else(|| invalid("a frame is not authentic"))?;
        self.counter = self.counter.checked_add(1).ok_or_else(|| invalid("a stream is too long"))?;
        Ok((*kind, payload))
    }
}
