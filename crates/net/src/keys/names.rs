//! The public names of rings, authorities and invitations, shown as hex.

use std::fmt;
use std::str::FromStr;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

macro_rules! name {
    ($(#[$doc:meta])* $name:ident, $len:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode, Serialize, Deserialize)]
        #[cbor(transparent)]
        #[serde(transparent)]
        pub struct $name(
            #[cbor(n(0), with = "minicbor::bytes")]
            #[serde(with = "hex")]
            pub(crate) [u8; $len],
        );

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.pad(&hex::encode(self.0))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, f)
            }
        }

        impl FromStr for $name {
            type Err = hex::FromHexError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                hex::FromHex::from_hex(text).map($name)
            }
        }
    };
}

name!(
    /// The public key of the ring's first authority.
    RingId,
    32
);
name!(
    /// An authority's public key.
    AuthorityId,
    32
);
name!(
    /// The start of an invitation's public key.
    InvitationId,
    8
);

impl RingId {
    pub fn founder(self) -> AuthorityId {
        AuthorityId(self.0)
    }
}

impl From<InvitationId> for u64 {
    fn from(id: InvitationId) -> u64 {
        u64::from_be_bytes(id.0)
    }
}
