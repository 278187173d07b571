//! A client's own name for a write, by which any node knows a later try of it.

use std::time::Duration;

use minicbor::bytes::ByteArray;
use minicbor::{Decode, Encode};
use xxhash_rust::xxh3::xxh3_64;

use crate::types::{Write, codec};

/// A try that reaches a node within this time of the first is never applied as well.
pub const TAG_LIFE: Duration = Duration::from_secs(30);
/// A look back that doesn't fit, and must not be underrated.
const FOR_EVER: u32 = u32::MAX;

/// Eight bytes of the hash of a client's name for its write, and four of the hash of the request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Encode, Decode)]
#[cbor(transparent)]
pub struct WriteTag(pub ByteArray<12>);

impl WriteTag {
    pub fn name(self) -> u64 {
        u64::from_be_bytes(*self.0.first_chunk().expect("eight bytes of twelve"))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub struct Tag {
    #[n(0)] pub print: WriteTag,
    /// The first try was sent no longer than this before the present one expires.
    #[n(1)] look_back_ms: u32,
}

impl Tag {
    pub fn new(name: &[u8], write: &Write, look_back: Duration) -> Tag {
        let request = xxh3_64(&codec::encode(&(&write.change, &write.conditions))) as u32;
        let print = [&xxh3_64(name).to_be_bytes()[..], &request.to_be_bytes()].concat();
        let print: [u8; 12] = print.try_into().expect("eight bytes and four");
        let look_back_ms = look_back.as_micros().div_ceil(1000).try_into().unwrap_or(FOR_EVER);
        Tag { print: WriteTag(print.into()), look_back_ms }
    }

    pub(crate) fn expiring_sooner_by(self, time: Duration) -> Tag {
        match self.look_back_ms {
            FOR_EVER => self,
            millis => Tag { look_back_ms: millis.saturating_sub(time.as_millis() as u32), ..self },
        }
    }

    pub fn look_back(self) -> Duration {
        match self.look_back_ms {
            FOR_EVER => Duration::MAX,
            millis => Duration::from_millis(millis.into()),
        }
    }
}

/// Why one try of a tagged write was not applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, thiserror::Error)]
#[cbor(index_only)]
#[rustfmt::skip]
pub enum TagRefusal {
    #[error("another write to this key had this idempotency key; give each write a new one")]
    #[n(0)] Reused,
    #[error(
        "the key's replicas can't yet tell whether an earlier try with this idempotency key took effect; try again"
    )]
    #[n(1)] CannotTell,
    #[error(
        "this key's range takes no idempotency keys, sets or counters yet; upgrade every node, and run `ringkeep require-version 0.4.0`"
    )]
    #[n(2)] NoTrails,
}

/// Release 0.3.0 skips the fields that it doesn't know, and would apply every try.
impl codec::Marked for Write {
    fn would_mislead(&self) -> bool {
        self.tag.is_some()
    }
}

#[test]
fn a_look_back_that_does_not_fit_is_never_shortened() {
    let tag = Tag { print: WriteTag([0; 12].into()), look_back_ms: FOR_EVER };
    assert_eq!(tag.expiring_sooner_by(TAG_LIFE).look_back(), Duration::MAX);
}
