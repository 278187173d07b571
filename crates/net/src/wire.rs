//! Byte layouts that datagrams and streams share. Numbers are big-endian.

use std::net::{IpAddr, Ipv6Addr, SocketAddr};

use minicbor::{Decode, Encode};
use ringkeep_core::{Boot, Contact};

use crate::keys::{Credential, Notice};

/// In the banner of a connection. Raised only for a change that older nodes can't skip over.
pub const WIRE_VERSION: u8 = 1;
/// The longest encoded message that is carried.
pub const PACKET_LEN_MAX: usize = 4 << 20;

/// The high half of the boot of a node that only looks for a place on the ring, and will throw its key away.
pub const SCOUTS_MARK: u64 = 0x5c07_5c07;

pub type AddrBytes = [u8; 18];
pub type Salt = [u8; 16];

/// The first sealed byte of every payload. A reader skips the kinds that it doesn't know.
pub mod frame {
    pub const PACKET: u8 = 0;
    pub const CONTROL: u8 = 1;
    pub const FRAGMENT: u8 = 2;
    pub const PIECE: u8 = 3;
    pub const ACK: u8 = 4;
}

/// What transports say to each other.
#[derive(Debug, Encode, Decode)]
pub enum Control {
    /// Opens a path through the sender's NAT.
    #[n(0)]
    Ping,
    #[n(1)]
    Notices(#[n(0)] Vec<Notice>),
    /// The receiver's datagrams arrive from this address.
    #[n(2)]
    Seen(#[n(0)] IpAddr),
    #[n(4)]
    PleaseProbe(#[n(0)] Contact, #[n(1)] u64),
    #[n(5)]
    Probe(#[n(0)] u64),
    /// Asks the receiver to send that number to that address, from new ports.
    #[n(6)]
    PleaseKnock(#[n(0)] SocketAddr, #[n(1)] u64),
    #[n(7)]
    Knocking(#[n(0)] u64),
    #[n(8)]
    ShowCredential,
    // Release 0.4.1 sends a number 9, which needs no answer.
}

/// The classes of long messages. A request never waits behind a copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Encode, Decode)]
#[cbor(index_only)]
pub enum Lane {
    #[n(0)]
    Requests,
    #[n(1)]
    Bulk,
    #[n(2)]
    Probe,
}

/// All that a stranger needs to open a stream.
#[derive(Clone, Copy)]
pub struct Introduction {
    pub salt: Salt,
    pub credential: Credential,
    pub boot: Boot,
    /// Where the sender believes that it is.
    pub addr: SocketAddr,
}

impl Introduction {
    pub const LEN: usize = size_of::<Salt>() + Credential::LEN + 8 + size_of::<AddrBytes>();

    pub fn write(&self, out: &mut Vec<u8>) {
        out.extend(self.salt);
        self.credential.write(out);
        out.extend(self.boot.0.to_be_bytes());
        out.extend(addr_bytes(self.addr));
    }

    pub fn read(bytes: &mut &[u8]) -> Option<Introduction> {
        Some(Introduction {
            salt: take(bytes)?,
            credential: Credential::read(bytes)?,
            boot: Boot(u64::from_be_bytes(take(bytes)?)),
            addr: addr_from(take(bytes)?),
        })
    }
}

pub fn take<const N: usize>(bytes: &mut &[u8]) -> Option<[u8; N]> {
    let (first, rest) = bytes.split_first_chunk()?;
    *bytes = rest;
    Some(*first)
}

pub fn ip_bytes(ip: IpAddr) -> [u8; 16] {
    match ip {
        IpAddr::V4(ip) => ip.to_ipv6_mapped().octets(),
        IpAddr::V6(ip) => ip.octets(),
    }
}

pub fn addr_bytes(addr: SocketAddr) -> AddrBytes {
    let mut bytes = [0; 18];
    bytes[..16].copy_from_slice(&ip_bytes(addr.ip()));
    bytes[16..].copy_from_slice(&addr.port().to_be_bytes());
    bytes
}

pub fn addr_from([ip @ .., high, low]: AddrBytes) -> SocketAddr {
    SocketAddr::new(Ipv6Addr::from(ip).to_canonical(), u16::from_be_bytes([high, low]))
}

/// A socket for both families shows an IPv4 peer under an IPv6 alias.
pub fn canonical(mut addr: SocketAddr) -> SocketAddr {
    addr.set_ip(addr.ip().to_canonical());
    addr
}
