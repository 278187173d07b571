//! Records from JSON Lines.

use std::borrow::Cow;
use std::fmt;

use ringkeep_core::{Misfit, SET_LEN_MAX, Version};
use ringkeep_json::{Blob, Value};
use serde::de::{Deserialize, Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;

use super::{Pair, Parsed};
use crate::backup::{Change, Seen};

/// The most that one line may turn into, since each of its keys gets a copy of the value.
const COPIES_LEN_MAX: usize = 32 << 20;
const ODD_CONDITION: &str = "its condition is not one that `diff --undo` writes";

/// A line of `{"key": ..., "value": ...}`, as `export` writes it.
pub fn key_and_value(text: &str, wants_keys: bool) -> Result<Parsed, String> {
    let fields = Fields::parse(text)?;
    let field = |name| {
        let missing = || format!("it has no field {name:?}; pass --key-field NAME to store whole lines");
        fields.get(name)?.ok_or_else(missing)
    };
    let key = field("key")?;
    let key = binary(key)?.map_or_else(|| key_text(key, "key"), Ok)?;
    let change = fields.get("change")?.map(|change| serde_json::from_str::<Change>(change.get())).transpose();
    let change = change.map_err(|_| would_be_lost("change"))?;
    let raw = |name| fields.get(name).map(|field| field.map(RawValue::get));
    let seen = match (fields.get("if_version")?, raw("if_absent")?, raw("if_absent_since")?.map(str::parse)) {
        _ if change.is_none() => None,
        (None, None, None) => None,
        (None, Some("true"), None) if change != Some(Change::Deleted) => Some(Seen::UNDATED),
        (None, None, Some(Ok(tick))) if change != Some(Change::Deleted) => Some(Seen::AbsentSince(tick)),
        (Some(version), None, None) if let Some(version) = string(version)? => Some(Seen::Version(version)),
        _ => return Err(ODD_CONDITION.into()),
    };
    let place =
        raw("if_unwritten_since")?.map(serde_json::from_str).transpose().map_err(|_| ODD_CONDITION)?;
    // Listings carry each record's version, which the ring assigns afresh.
    let is_version = |text: String| text.parse().is_ok_and(|version: Version| version.to_string() == text);
    let has_version = fields.get("version")?.map(string).transpose()?.flatten().is_some_and(is_version);
    let is_marked_set = raw("is_set")? == Some("true")
        && fields.get("value")?.is_some_and(|it| is_wrapper(it, "set_members"));
    let is_known = |name: &str| match name {
        "key" | "change" => true,
        "is_set" => is_marked_set,
        "value" => change != Some(Change::Deleted),
        "version" => has_version && change != Some(Change::Deleted),
        "if_version" | "if_absent" | "if_absent_since" | "if_unwritten_since" => seen.is_some(),
        _ => false,
    };
    let needs_value = change != Some(Change::Deleted) && (!wants_keys || fields.get("value")?.is_some());
    let value = needs_value.then(|| value_of(field("value")?)).transpose()?;
    let (is_set, value) = (value.as_ref().is_some_and(|it| it.is_set), value.map(|it| it.bytes.into()));
    if let Some((name, _)) = fields.0.iter().find(|(name, _)| !is_known(&name.0)) {
        return Err(would_be_lost(&name.0));
    }
    let parsed = match value {
        _ if change.is_some() => {
            Parsed::Change { key, value, seen, place, is_addition: change == Some(Change::Added) }
        }
        Some(value) => Parsed::Records(vec![Pair { key, value }]),
        None => Parsed::Deletion(key),
    };
    Ok(if is_set { Parsed::OfSet(parsed.into()) } else { parsed })
}

fn value_of(json: &RawValue) -> Result<Value, String> {
    if is_wrapper(json, "set_members") {
        let set: Value =
            serde_json::from_str(json.get()).map_err(|error| format!("its set is not valid: {error}"))?;
        return if set.bytes.len() <= SET_LEN_MAX { Ok(set) } else { Err(Misfit::SetTooLarge.to_string()) };
    }
    match binary(json)? {
        Some(bytes) => Ok(Value::plain(bytes)),
        None if json.get() == "null" => Err("its value is null".into()),
        None => text_or_json(json).map(Value::plain),
    }
}

fn would_be_lost(field: &str) -> String {
    format!("its field {field:?} would be lost; pass --key-field key to store whole lines")
}

pub fn validate(text: &str) -> Result<(), String> {
    Fields::parse(text).map(drop)
}

/// A JSON object, kept byte for byte, or one of its fields, under each key that `key_field` leads to.
pub fn whole(text: &str, key_field: &str, value_field: Option<&str>) -> Result<Parsed, String> {
    let fields = Fields::parse(text)?;
    let mut keys = Vec::new();
    for found in fields.find(key_field)? {
        for key in items(found).unwrap_or_else(|| vec![found]).into_iter().filter(|key| key.get() != "null") {
            keys.push(key_text(key, key_field)?);
        }
    }
    keys.sort_unstable();
    keys.dedup();
    if keys.is_empty() {
        return Ok(Parsed::Keyless(format!("it has no field {key_field:?}, or an empty one")));
    }
    let value = match value_field {
        None => text.trim().into(),
        Some(field) => match fields.find(field)?[..] {
            [value] if value.get() != "null" => text_or_json(value)?,
            [] | [_] => return Err(format!("it has no field {field:?}")),
            _ => return Err(format!("it has the field {field:?} several times; name an item, as in a.0.b")),
        },
    };
    if keys.len() * value.len() > COPIES_LEN_MAX {
        return Err(format!(
            "its {} keys would each get a copy of {} bytes; index it with --value-field",
            keys.len(),
            value.len()
        ));
    }
    let values = std::iter::repeat_n(value, keys.len());
    Ok(Parsed::Records(keys.into_iter().zip(values).map(|(key, value)| Pair { key, value }).collect()))
}

fn items(json: &RawValue) -> Option<Vec<&RawValue>> {
    json.get().starts_with('[').then(|| serde_json::from_str(json.get()).ok())?
}

/// What lies at a dotted path. In an array, a number picks one item, `*` all, and a name looks in each.
fn descend<'a>(json: &'a RawValue, path: &str) -> Result<Vec<&'a RawValue>, String> {
    let Some(items) = items(json) else {
        return Fields::parse(json.get()).map_or(Ok(Vec::new()), |fields| fields.find(path));
    };
    let (step, rest) = path.split_once('.').map_or((path, None), |(step, rest)| (step, Some(rest)));
    // MARC's `001` is a name.
    let index = step.parse::<usize>().ok().filter(|index| index.to_string() == step);
    let (items, rest): (Vec<_>, _) = match index {
        Some(index) => (items.get(index).copied().into_iter().collect(), rest),
        None if step == "*" => (items, rest),
        None => (items.into_iter().filter(|item| item.get().starts_with('{')).collect(), Some(path)),
    };
    let Some(rest) = rest else { return Ok(items) };
    Ok(items.into_iter().map(|item| descend(item, rest)).collect::<Result<Vec<_>, _>>()?.concat())
}

fn text_or_json(json: &RawValue) -> Result<Vec<u8>, String> {
    Ok(string(json)?.unwrap_or_else(|| json.get().to_owned()).into_bytes())
}

fn string(json: &RawValue) -> Result<Option<String>, String> {
    let parsed = json.get().starts_with('"').then(|| serde_json::from_str(json.get()));
    parsed.transpose().map_err(|_| "it has a \\u escape that is half a character".into())
}

fn key_text(json: &RawValue, field: &str) -> Result<Vec<u8>, String> {
    match string(json)? {
        Some(text) => Ok(text.into_bytes()),
        None if json.get().starts_with(|c: char| c == '-' || c.is_ascii_digit()) => Ok(json.get().into()),
        None => Err(format!("its field {field:?} is not a string or a number")),
    }
}

fn is_wrapper(json: &RawValue, field: &str) -> bool {
    let has_only_that = |fields: Fields| matches!(&fields.0[..], [(name, _)] if name.0 == field);
    json.get().starts_with('{') && Fields::parse(json.get()).is_ok_and(has_only_that)
}

/// The bytes of `{"base64": "..."}`, if that is what this is.
fn binary(json: &RawValue) -> Result<Option<Vec<u8>>, String> {
    if !is_wrapper(json, "base64") {
        return Ok(None);
    }
    let Blob(bytes) = serde_json::from_str(json.get()).map_err(|_| "its base64 is not valid")?;
    Ok(Some(bytes.into()))
}

#[derive(serde::Deserialize)]
struct Name<'a>(#[serde(borrow)] Cow<'a, str>);

/// An object's fields with their text untouched, and with repeated names kept.
struct Fields<'a>(Vec<(Name<'a>, &'a RawValue)>);

impl<'a> Fields<'a> {
    fn parse(text: &'a str) -> Result<Fields<'a>, String> {
        if !text.trim_start().starts_with('{') {
            return Err("it is not a JSON object".into());
        }
        serde_json::from_str(text).map_err(|error| {
            let message = error.to_string();
            let cause = message.split(" at line ").next().unwrap_or_default();
            format!("it is not valid JSON: {cause} at column {}", error.column())
        })
    }

    fn get(&self, wanted: &str) -> Result<Option<&'a RawValue>, String> {
        let mut found = self.0.iter().filter(|(name, _)| name.0 == wanted).map(|(_, value)| *value);
        match (found.next(), found.next()) {
            (first, None) => Ok(first),
            _ => Err(format!("it has the field {wanted:?} twice")),
        }
    }

    /// The field with exactly this name, or else those at this dotted path.
    fn find(&self, path: &str) -> Result<Vec<&'a RawValue>, String> {
        match (self.get(path)?, path.split_once('.')) {
            (None, Some((outer, inner))) => {
                self.get(outer)?.map_or(Ok(Vec::new()), |json| descend(json, inner))
            }
            (found, _) => Ok(Vec::from_iter(found)),
        }
    }
}

impl<'de> Deserialize<'de> for Fields<'de> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Fields<'de>, D::Error> {
        deserializer.deserialize_map(Fields(Vec::new()))
    }
}

impl<'de> Visitor<'de> for Fields<'de> {
    type Value = Fields<'de>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut map: A) -> Result<Fields<'de>, A::Error> {
        while let Some(field) = map.next_entry()? {
            self.0.push(field);
        }
        Ok(self)
    }
}
