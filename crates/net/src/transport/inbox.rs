//! What waits for the caller: mostly packets from streams, which hold their room until they are taken.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::Waker;

use ringkeep_core::Sender;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::Incoming;

const STREAM_BYTES_MAX: usize = 2 * crate::wire::PACKET_LEN_MAX;
const PACKETS_MAX: usize = 1024;

pub struct Inbox {
    queue: VecDeque<(Incoming, Option<OwnedSemaphorePermit>)>,
    pub room: Arc<Semaphore>,
    pub waker: Option<Waker>,
    /// Gathers datagrams' packets, for a reader that decodes them once it has let go of the lock.
    pub undecoded: Option<Undecoded>,
}

/// Packets' bytes, end to end.
#[derive(Default)]
pub struct Undecoded {
    lens: Vec<(Sender, usize)>,
    bytes: Vec<u8>,
}

impl Undecoded {
    pub fn push(&mut self, from: Sender, packet: &[u8]) {
        self.lens.push((from, packet.len()));
        self.bytes.extend_from_slice(packet);
    }

    pub fn bytes_len(&self) -> usize {
        self.bytes.len()
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = (Sender, &[u8])> {
        let mut rest = &self.bytes[..];
        self.lens.iter().map(move |(from, len)| (*from, rest.split_off(..*len).expect("it was pushed")))
    }

    pub fn clear(&mut self) {
        self.lens.clear();
        self.bytes.clear();
    }
}

impl Default for Inbox {
    fn default() -> Inbox {
        Inbox {
            queue: VecDeque::new(),
            room: Arc::new(Semaphore::new(STREAM_BYTES_MAX)),
            waker: None,
            undecoded: None,
        }
    }
}

impl Inbox {
    /// Only a caller that is not receiving lets it fill with datagrams.
    pub fn is_full(&self) -> bool {
        self.queue.len() >= PACKETS_MAX
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn push(&mut self, incoming: Incoming) {
        self.push_holding(incoming, None);
    }

    /// An address that was left before the caller heard of it is never announced.
    pub fn push_address(&mut self, addr: std::net::SocketAddr) {
        self.queue.retain(|(incoming, _)| !matches!(incoming, Incoming::AddressChanged(_)));
        self.push(Incoming::AddressChanged(addr));
    }

    pub fn push_holding(&mut self, incoming: Incoming, room: Option<OwnedSemaphorePermit>) {
        self.queue.push_back((incoming, room));
        if let Some(waker) = self.waker.take() {
            waker.wake();
        }
    }

    pub fn pop(&mut self) -> Option<Incoming> {
        self.queue.pop_front().map(|(incoming, _)| incoming)
    }
}
