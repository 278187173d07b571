//! The frames of a flow: pieces one way, and acknowledgements the other.

use std::ops::Range;

use crate::session::ROOM_MAX;
use crate::wire::take;

const HEADER_LEN: usize = 4 + 4 + 2 + 4 + 2 + 1;
pub const PIECE_LEN: usize = ROOM_MAX - HEADER_LEN;
/// How many pieces share one parity piece.
pub const GROUP_LEN: usize = 16;
const WANTS_ACK: u8 = 0x80;

/// How a message is cut up. Its own pieces are numbered first, and then one of parity for each group of them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Shape {
    pub len: usize,
}

impl Shape {
    pub fn pieces(self) -> usize {
        self.len.div_ceil(PIECE_LEN)
    }

    pub fn groups(self) -> usize {
        self.pieces().div_ceil(GROUP_LEN)
    }

    pub fn group_of(self, index: usize) -> usize {
        index.checked_sub(self.pieces()).unwrap_or(index / GROUP_LEN)
    }

    pub fn members(self, group: usize) -> Range<usize> {
        group * GROUP_LEN..self.pieces().min((group + 1) * GROUP_LEN)
    }

    pub fn bytes_of(self, index: usize) -> Range<usize> {
        index * PIECE_LEN..self.len.min((index + 1) * PIECE_LEN)
    }

    /// Adds a group's pieces to `sum`, by exclusive or.
    pub fn add_group(self, group: usize, message: &[u8], sum: &mut [u8]) {
        for index in self.members(group) {
            sum.iter_mut().zip(&message[self.bytes_of(index)]).for_each(|(sum, byte)| *sum ^= byte);
        }
    }
}

/// Precedes a piece's bytes. A probe belongs to a message of no length.
#[derive(Clone, Copy, Debug, Default)]
pub struct Header {
    pub flow: u32,
    /// Counts all that the flow sends, so a piece that is sent again has a new one.
    pub serial: u32,
    pub message: u16,
    pub shape: Shape,
    pub index: usize,
    /// The frame kind of the whole message.
    pub kind: u8,
    pub wants_ack: bool,
}

impl Header {
    pub fn write(&self, out: &mut Vec<u8>) {
        out.extend(self.flow.to_be_bytes());
        out.extend(self.serial.to_be_bytes());
        out.extend(self.message.to_be_bytes());
        out.extend((self.shape.len as u32).to_be_bytes());
        out.extend((self.index as u16).to_be_bytes());
        out.push(self.kind | if self.wants_ack { WANTS_ACK } else { 0 });
    }

    pub fn read(bytes: &mut &[u8]) -> Option<Header> {
        let (flow, serial) = (u32::from_be_bytes(take(bytes)?), u32::from_be_bytes(take(bytes)?));
        let message = u16::from_be_bytes(take(bytes)?);
        let shape = Shape { len: u32::from_be_bytes(take(bytes)?) as usize };
        let (index, [flags]) = (u16::from_be_bytes(take(bytes)?).into(), take(bytes)?);
        let (kind, wants_ack) = (flags & !WANTS_ACK, flags & WANTS_ACK != 0);
        Some(Header { flow, serial, message, shape, index, kind, wants_ack })
    }
}

/// Any padding may follow.
pub fn write_probe(flow: u32, serial: u32, wants_ack: bool, out: &mut Vec<u8>) {
    Header { flow, serial, wants_ack, ..Header::default() }.write(out);
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Ack {
    pub flow: u32,
    pub newest: u32,
    /// Bit `n` is set if `newest - n` has arrived.
    pub seen: u64,
    /// When `newest` arrived, in microseconds on the receiver's own clock.
    pub arrived: u32,
}

impl Ack {
    /// `None` if the serial is too old or too new to be covered.
    pub fn has(&self, serial: u32) -> Option<bool> {
        Some(self.seen.checked_shr(self.newest.checked_sub(serial)?)? & 1 == 1)
    }

    pub fn to_bytes(self) -> Vec<u8> {
        let [flow, newest, arrived] = [self.flow, self.newest, self.arrived].map(u32::to_be_bytes);
        [&flow[..], &newest, &self.seen.to_be_bytes(), &arrived].concat()
    }

    pub fn read(mut bytes: &[u8]) -> Option<Ack> {
        let bytes = &mut bytes;
        Some(Ack {
            flow: u32::from_be_bytes(take(bytes)?),
            newest: u32::from_be_bytes(take(bytes)?),
            seen: u64::from_be_bytes(take(bytes)?),
            arrived: u32::from_be_bytes(take(bytes)?),
        })
    }
}
