//! What a node's record says of its version and its whereabouts.

use std::fmt;
use std::net::{IpAddr, SocketAddr};

use minicbor::{Decode, Encode};

use crate::types::Position;

/// What a node's version can do that others may not, one bit each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct Features(#[n(0)] pub u64);

impl Features {
    /// Seated alone, it grows its range as soon as there are hosts, whatever count of copies is signed.
    pub const GROWS_TO_THREE: Features = Features(1 << 26);
    /// A seat that was stored without it has never been in a roster that keeps trails.
    pub const TRAILS: Features = Features(1 << 28);

    /// All that this version has. Release 0.4.1 looks for each of these bits, and takes a node that lacks one for older.
    pub const CURRENT: Features =
        Features::of_bits(&[12, 13, 16, 20, 24, 25, 26, 27, 28, 35, 38, 47, 48, 49, 53]);

    const fn of_bits(bits: &[u8]) -> Features {
        match bits {
            [] => Features(0),
            [first, rest @ ..] => Features(1 << *first | Features::of_bits(rest).0),
        }
    }

    pub fn includes(self, others: Features) -> bool {
        self.0 & others.0 == others.0
    }
}

/// A version of Ringkeep, with a byte for each of its three numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
#[cbor(transparent)]
pub struct Release(#[n(0)] pub u32);

impl Release {
    /// A ring that requires this one keeps trails. A new ring does from its start.
    pub const TRAILS: Release = Release(4 << 8);
    /// The earliest that shares a ring with this one.
    pub const OLDEST_FELLOW: Release = Release(4 << 8 | 1);
    /// See [`crate::Config::requires_0_5`].
    pub const SWITCH: Release = Release(5 << 8);
    /// See [`crate::Config::requires_0_5_1`].
    pub const SWITCH_0_5_1: Release = Release(5 << 8 | 1);
    /// A new ring starts past it.
    pub const LAST_SWITCH: Release = Release::SWITCH_0_5_1;
    pub const CURRENT: Release = Release(
        number(env!("CARGO_PKG_VERSION_MAJOR")) << 16
            | number(env!("CARGO_PKG_VERSION_MINOR")) << 8
            | number(env!("CARGO_PKG_VERSION_PATCH")),
    );
}

const fn number(digits: &str) -> u32 {
    let Ok(byte) = u8::from_str_radix(digits, 10) else { panic!("a version's numbers are below 256") };
    byte as u32
}

/// That of the nodes which don't say.
impl Default for Release {
    fn default() -> Release {
        Release(1 << 8)
    }
}

impl std::str::FromStr for Release {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Release, Self::Err> {
        match text.split('.').map(str::parse).collect::<Result<Vec<u8>, _>>().as_deref() {
            Ok(&[major, minor, patch]) => Ok(Release(u32::from_be_bytes([0, major, minor, patch]))),
            _ => Err("expected a version such as 0.4.0"),
        }
    }
}

impl fmt::Display for Release {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [_, major, minor, patch] = self.0.to_be_bytes();
        write!(f, "{major}.{minor}.{patch}")
    }
}

/// Like the rest of a record, it changes only together with the incarnation or the boot.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Profile {
    #[n(0)]
    pub features: Features,
    /// `None` until the node has measured it.
    #[n(1)]
    pub position: Option<Position>,
    /// The label of a failure domain that is wider than a host.
    #[n(2)]
    pub zone: Option<Box<str>>,
    #[cbor(n(3), default)]
    pub release: Release,
    /// Where a hidden node is called.
    #[n(4)]
    pub relays: Option<Vec<SocketAddr>>,
    /// The machine ID of a node whose host was named. Earlier releases take one in the record itself for no name.
    #[n(5)]
    pub machine: Option<u64>,
    /// The private address at which its LAN called it, before it learned its router's.
    #[n(6)]
    pub lan_ip: Option<IpAddr>,
    /// Without this, an orderer of release 0.4.1 would tell hosts apart by that address.
    #[n(7)]
    pub is_lan_no_host: Option<bool>,
}

impl Default for Profile {
    fn default() -> Profile {
        Profile {
            features: Features::CURRENT,
            position: None,
            zone: None,
            release: Release::CURRENT,
            relays: None,
            machine: None,
            lan_ip: None,
            is_lan_no_host: None,
        }
    }
}
