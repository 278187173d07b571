//! How IDs and raw bytes are written in JSON.

use std::fmt;
use std::str::FromStr;

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use ringkeep_core::Id;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use serde_untagged::UntaggedEnumVisitor;
use utoipa::openapi::{RefOr, Schema};
use utoipa::{PartialSchema, ToSchema};

/// A point on the ring, as 32 hex digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema)]
#[serde(try_from = "String", into = "String")]
#[schema(value_type = String, pattern = "^[0-9a-fA-F]{32}$")]
pub struct RingId(pub Id);

#[derive(Debug, thiserror::Error)]
#[error("an ID is exactly 32 hex digits")]
pub struct BadId;

impl FromStr for RingId {
    type Err = BadId;

    fn from_str(hex: &str) -> Result<RingId, BadId> {
        let well_formed = hex.len() == 32 && hex.bytes().all(|digit| digit.is_ascii_hexdigit());
        hex.parse().ok().filter(|_| well_formed).map(RingId).ok_or(BadId)
    }
}

impl TryFrom<String> for RingId {
    type Error = BadId;

    fn try_from(hex: String) -> Result<RingId, BadId> {
        hex.parse()
    }
}

impl From<RingId> for String {
    fn from(id: RingId) -> String {
        id.to_string()
    }
}

impl fmt::Display for RingId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Any bytes: a string if they are UTF-8, and `{"base64": "..."}` if not. Input may use either form.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Blob(pub Bytes);

impl ToSchema for Blob {}

impl PartialSchema for Blob {
    fn schema() -> RefOr<Schema> {
        BlobText::schema()
    }
}

/// Bytes, as UTF-8 text or in base64.
#[derive(Serialize, ToSchema)]
#[serde(untagged)]
enum BlobText<'a> {
    Utf8(&'a str),
    Binary(#[schema(inline)] Binary),
}

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Binary {
    base64: String,
}

/// Not derived, since an untagged enum first copies whatever JSON stands in its place, however large.
impl<'de> Deserialize<'de> for Blob {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Blob, D::Error> {
        UntaggedEnumVisitor::new()
            .expecting(r#"a string or {"base64": "..."}"#)
            .string(|text| Ok(Blob(Bytes::copy_from_slice(text.as_bytes()))))
            .map(|map| {
                let Binary { base64 } = map.deserialize()?;
                decode_base64(&base64).map(Blob)
            })
            .deserialize(deserializer)
    }
}

pub(crate) fn decode_base64<E: de::Error>(text: &str) -> Result<Bytes, E> {
    BASE64_STANDARD.decode(text).map(Bytes::from).map_err(E::custom)
}

impl Blob {
    /// For bytes that are no text even when they happen to be UTF-8, which would take six characters each.
    pub fn serialize_as_base64<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Binary { base64: BASE64_STANDARD.encode(&self.0) }.serialize(serializer)
    }
}

impl Serialize for Blob {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let binary = |_| BlobText::Binary(Binary { base64: BASE64_STANDARD.encode(&self.0) });
        str::from_utf8(&self.0).map_or_else(binary, BlobText::Utf8).serialize(serializer)
    }
}
