//! Many records at a time: listings and batches.

use serde::de::SeqAccess;
use serde::{Deserialize, Deserializer, Serialize};
use serde_untagged::UntaggedEnumVisitor;
use utoipa::{IntoParams, ToSchema};

use super::sets::Content;
use super::{Blob, Patched, Problem, RingId};

pub const BATCH_ITEMS_MAX: usize = 1000;
/// Room for the largest record, even if JSON spends six characters on each of its bytes.
pub const BATCH_BODY_MAX: usize = 8 << 20;
pub const LIST_LIMIT_MAX: u32 = 10_000;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ListQuery {
    /// The first ID to list: the last page's `next`, or the start of a part. Defaults to the lowest ID.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cursor: Option<RingId>,
    /// The last ID to list. Defaults to the highest ID.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub last: Option<RingId>,
    /// The most records in the page. Defaults to 1,000.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[param(minimum = 1, maximum = 10_000)]
    pub limit: Option<u32>,
    /// Whether to send values as well as keys.
    #[serde(default)]
    #[param(required = false)]
    pub values: bool,
    /// Only keys that start with this.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub prefix: Option<String>,
}

/// The parameters of `GET /v1/keys`, and the records that the client has already.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields, default)]
pub struct ListRequest {
    pub cursor: Option<RingId>,
    pub last: Option<RingId>,
    pub limit: Option<u32>,
    pub values: bool,
    pub prefix: Blob,
    /// Up to 10,000 fingerprints, end to end: for each record, the first 3 bytes of its checksum. That is the
    /// first half of the SHA-256 of its key's ID, as 16 bytes, and then its value. For a set, the ID is inverted, and the
    /// value is its members in byte order as a CBOR array of byte strings.
    #[serde(serialize_with = "optional_base64")]
    pub known: Option<Blob>,
}

fn optional_base64<S: serde::Serializer>(blob: &Option<Blob>, serializer: S) -> Result<S::Ok, S::Error> {
    match blob {
        Some(blob) => blob.serialize_as_base64(serializer),
        None => serializer.serialize_none(),
    }
}

/// Which of the `known` records the ring holds unchanged, among the IDs that the page covers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct LeftOut {
    /// A bit for each fingerprint, from the lowest bit of the first byte.
    #[serde(serialize_with = "Blob::serialize_as_base64")]
    pub matched: Blob,
    /// The first half of the SHA-256 of their checksums, in ID order. If the client's own copies give another,
    /// two fingerprints have collided, and it must ask again without `known`.
    pub checksum: RingId,
}

impl From<ringkeep_core::LeftOut> for LeftOut {
    fn from(left_out: ringkeep_core::LeftOut) -> LeftOut {
        LeftOut { matched: Blob(left_out.matched), checksum: RingId(left_out.checksum.0) }
    }
}

impl From<LeftOut> for ringkeep_core::LeftOut {
    fn from(LeftOut { matched, checksum }: LeftOut) -> ringkeep_core::LeftOut {
        ringkeep_core::LeftOut { matched: matched.0, checksum: ringkeep_core::Checksum(checksum.0) }
    }
}

/// Records in the order of their keys' IDs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Listing {
    /// May be short or empty although more follow.
    pub records: Vec<Record>,
    /// The next page's `cursor`, or null at the end.
    pub next: Option<RingId>,
    /// Present if the request had `known`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub left_out: Option<LeftOut>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Record {
    pub key: Blob,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub value: Option<Content>,
    /// The ETag, without its quotes.
    pub version: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BatchGet {
    #[schema(max_items = 1000)]
    #[serde(deserialize_with = "capped")]
    pub keys: Vec<Blob>,
}

/// Not atomic. Puts to one key take effect in the order given.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BatchPut {
    #[schema(max_items = 1000)]
    #[serde(deserialize_with = "capped")]
    pub records: Vec<Put>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Put {
    pub key: Blob,
    pub value: Content,
    /// Write only over this version.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub if_version: Option<String>,
    /// Write only if the key is missing.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub if_absent: bool,
    /// Write only if the key has been missing ever since the deletion that had this `tick` in the change feed. It also
    /// fails once the ring has forgotten that deletion.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub if_absent_since: Option<u64>,
    /// Only if the key has had no write since this place, which `ringkeep diff --undo` gives, not even one that changed
    /// nothing.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub if_unwritten_since: Option<crate::FeedPlace>,
    /// As the `Idempotency-Key` header of a single write.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(min_length = 1, max_length = 255)]
    pub idempotency_key: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BatchDelete {
    #[schema(max_items = 1000)]
    #[serde(deserialize_with = "capped")]
    pub records: Vec<Delete>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Delete {
    pub key: Blob,
    /// Delete only this version.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub if_version: Option<String>,
    /// As a put's.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub if_unwritten_since: Option<crate::FeedPlace>,
    /// As the `Idempotency-Key` header of a single write.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(min_length = 1, max_length = 255)]
    pub idempotency_key: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct BatchReply {
    /// One for each item, in order.
    pub results: Vec<Outcome>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Outcome {
    /// What the same request alone would have got: 200, 201, 204, 404, 409, 412, 413, 414, 422, 501, 503 or 504.
    pub status: u16,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub value: Option<Content>,
    /// The ETag, without its quotes.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub version: Option<String>,
    /// If a get allowed an age: that of its answer, in seconds.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub age: Option<u64>,
    /// What a patch replies.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub patched: Option<Patched>,
    /// Present if `status` is 400 or more.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub problem: Option<Problem>,
}

/// Keeps one item more than a batch may have: enough to refuse it, without holding millions of tiny items.
pub(crate) fn capped<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    deserializer: D,
) -> Result<Vec<T>, D::Error> {
    UntaggedEnumVisitor::new()
        .seq(|mut list| {
            let mut items = Vec::new();
            while let Some(item) = list.next_element()? {
                if items.len() <= BATCH_ITEMS_MAX {
                    items.push(item);
                }
            }
            Ok(items)
        })
        .deserialize(deserializer)
}
