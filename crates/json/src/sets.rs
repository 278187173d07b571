//! Values of either kind, and the edits of sets and counters.

use bytes::Bytes;
use ringkeep_core::{Change, Checksum, Edit, Id, Members, VALUE_LEN_MAX};
use serde::de::SeqAccess;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use serde_untagged::UntaggedEnumVisitor;
use utoipa::openapi::{RefOr, Schema};
use utoipa::{PartialSchema, ToSchema};

use crate::Blob;
use crate::scalars::decode_base64;

/// What a key holds: bytes as in a [`Blob`], or `{"set_members": [...]}`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Value {
    pub bytes: Bytes,
    pub is_set: bool,
}

#[derive(Serialize, ToSchema)]
struct SetText {
    #[schema(min_items = 1)]
    set_members: Vec<Blob>,
}

/// Members as they are read, without a buffer for each.
#[derive(Default)]
struct MemberList {
    bytes: Vec<u8>,
    ends: Vec<u32>,
}

impl<'de> Deserialize<'de> for MemberList {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<MemberList, D::Error> {
        let visitor = UntaggedEnumVisitor::new().expecting("a list of members").seq(|mut items| {
            let mut list = MemberList::default();
            while let Some(Blob(member)) = items.next_element()? {
                list.bytes.extend(member);
                list.ends.push(list.bytes.len() as u32);
                if list.bytes.len() + list.ends.len() > VALUE_LEN_MAX {
                    while let Some(de::IgnoredAny) = items.next_element()? {}
                    return Ok(MemberList {
                        bytes: vec![0; VALUE_LEN_MAX],
                        ends: vec![VALUE_LEN_MAX as u32],
                    });
                }
            }
            Ok(list)
        });
        visitor.deserialize(deserializer)
    }
}

/// Any number of members, in any order.
///
/// A list that is longer than any value is not kept or sorted. It is read as one member that is too long as well, so that
/// the check of its length refuses that item, and not its whole batch.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(from = "MemberList")]
pub struct Set(pub Members);

impl From<MemberList> for Set {
    fn from(MemberList { bytes, ends }: MemberList) -> Set {
        let starts = std::iter::once(&0).chain(&ends);
        Set(Members::new(starts.zip(&ends).map(|(&start, &end)| &bytes[start as usize..end as usize])))
    }
}

impl Serialize for Set {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        members_of(&self.0.0).serialize(serializer)
    }
}

pub fn members_of(value: &Bytes) -> Vec<Blob> {
    Members::within(value).into_iter().map(|member| Blob(value.slice_ref(member))).collect()
}

impl Value {
    pub fn plain(bytes: impl Into<Bytes>) -> Value {
        Value { bytes: bytes.into(), is_set: false }
    }

    pub fn of(record: &ringkeep_core::Record) -> Value {
        Value { bytes: record.value.clone(), is_set: record.is_set() }
    }

    pub fn checksum(&self, id: Id) -> Checksum {
        Checksum::of_kind(id, self.is_set, &self.bytes)
    }

    pub fn into_put(self) -> Change {
        if self.is_set { Change::PutSet(Members(self.bytes)) } else { Change::Put(self.bytes) }
    }
}

/// For fields, since utoipa takes any type that is called `Value` for arbitrary JSON.
pub(crate) type Content = Value;

impl ToSchema for Value {
    fn name() -> std::borrow::Cow<'static, str> {
        "Content".into()
    }
}

impl PartialSchema for Value {
    fn schema() -> RefOr<Schema> {
        // Generated clients can't read one choice within another.
        let RefOr::T(Schema::OneOf(mut forms)) = Blob::schema() else { unreachable!("a blob has two forms") };
        forms.items.push(SetText::schema());
        forms.description = Some("Bytes, as UTF-8 text or in base64, or the members of a set.".into());
        Schema::OneOf(forms).into()
    }
}

impl Serialize for Value {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.is_set {
            true => SetText { set_members: members_of(&self.bytes) }.serialize(serializer),
            false => Blob(self.bytes.clone()).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Value {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Value, D::Error> {
        #[derive(Deserialize)]
        #[serde(deny_unknown_fields)]
        struct Wrapper {
            base64: Option<String>,
            set_members: Option<Set>,
        }
        const FORMS: &str = r#"a string, {"base64": "..."} or {"set_members": [...]} with a member or more"#;
        UntaggedEnumVisitor::new()
            .expecting(FORMS)
            .string(|text| Ok(Value::plain(Bytes::copy_from_slice(text.as_bytes()))))
            .map(|map| match map.deserialize()? {
                Wrapper { base64: Some(text), set_members: None } => decode_base64(&text).map(Value::plain),
                Wrapper { base64: None, set_members: Some(Set(Members(bytes))) }
                    if !Members::within(&bytes).is_empty() =>
                {
                    Ok(Value { bytes, is_set: true })
                }
                _ => Err(de::Error::custom(format_args!("expected {FORMS}"))),
            })
            .deserialize(deserializer)
    }
}

/// Either `increment`, or one or both of `add` and `remove`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Patch {
    /// Added to a decimal integer of 64 bits, or to 0 if the key is missing.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub increment: Option<i64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<Blob>>)]
    pub add: Option<Set>,
    /// A member that is in both lists is removed.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<Blob>>)]
    pub remove: Option<Set>,
}

impl Patch {
    pub fn into_edit(self) -> Option<Edit> {
        let members = |set: Option<Set>| set.map_or_else(|| Members::new([]), |Set(members)| members);
        match (self.increment, self.add, self.remove) {
            (Some(step), None, None) => Some(Edit::Increment(step)),
            (Some(_), ..) | (None, None, None) => None,
            (None, add, remove) => Some(Edit::Members { add: members(add), remove: members(remove) }),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(untagged)]
pub enum Patched {
    Counter { value: i64 },
    Set { added: u32, removed: u32, count: u32 },
}

/// Not atomic. Edits of one key take effect in the order given.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BatchPatch {
    #[schema(max_items = 1000)]
    #[serde(deserialize_with = "crate::records::capped")]
    pub records: Vec<KeyPatch>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct KeyPatch {
    pub key: Blob,
    pub patch: Patch,
    /// As the `Idempotency-Key` header of a single write.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(min_length = 1, max_length = 255)]
    pub idempotency_key: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SetPage {
    /// In byte order.
    pub members: Vec<Blob>,
    /// Of the whole set.
    pub count: usize,
    /// The next page's `after`, or null at the end.
    pub next: Option<Blob>,
}
