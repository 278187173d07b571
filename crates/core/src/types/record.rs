//! What a key holds.

use std::fmt;
use std::str::FromStr;

use bytes::Bytes;
use minicbor::bytes::ByteSlice;
use minicbor::{Decode, Decoder, Encode};

use crate::types::Boot;

const SHORT_VALUE_LEN_MAX: usize = 3000;

/// Names the request that wrote a value. It is the record's ETag.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
pub struct Version {
    #[n(0)]
    pub boot: Boot,
    #[n(1)]
    pub serial: u64,
}

impl Version {
    pub fn bits(self) -> u128 {
        u128::from(self.boot.0) << 64 | u128::from(self.serial)
    }
}

impl fmt::Display for Version {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", self.bits())
    }
}

impl FromStr for Version {
    type Err = std::num::ParseIntError;

    fn from_str(hex: &str) -> Result<Version, Self::Err> {
        u128::from_str_radix(hex, 16)
            .map(|bits| Version { boot: Boot((bits >> 64) as u64), serial: bits as u64 })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Encode)]
pub struct Record {
    #[cbor(n(0), with = "crate::types::codec::blob")]
    pub key: Bytes,
    #[cbor(n(1), with = "crate::types::codec::blob")]
    pub value: Bytes,
    #[n(2)]
    pub version: Version,
}

/// The key and the value share one buffer, so that a copy of a cached record touches less memory.
impl<'b, C> Decode<'b, C> for Record {
    fn decode(decoder: &mut Decoder<'b>, _: &mut C) -> Result<Record, minicbor::decode::Error> {
        #[derive(Decode)]
        struct Borrowed<'b>(#[b(0)] &'b ByteSlice, #[b(1)] &'b ByteSlice, #[n(2)] Version);

        let Borrowed(key, value, version) = decoder.decode()?;
        let mut both = Bytes::from([&key[..], value].concat());
        Ok(Record { key: both.split_to(key.len()), value: both, version })
    }
}

impl Record {
    pub fn new(key: Bytes, value: Bytes, version: Version) -> Record {
        Record { key, value, version }
    }

    /// What members compare, in digests, listings and fetches. Clients compare versions.
    pub fn name(&self) -> Version {
        self.version
    }

    pub(crate) fn len(&self) -> usize {
        self.key.len() + self.value.len()
    }

    /// Whether its value travels in datagrams, for which an owner makes room.
    pub fn is_short(&self) -> bool {
        self.value.len() <= SHORT_VALUE_LEN_MAX
    }
}
