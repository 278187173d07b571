//! Records from JSON Lines.

use std::borrow::Cow;
use std::fmt;

use ringkeep_json::Blob;
use serde::de::{Deserialize, Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;

use super::Pair;

/// A line of `{"key": ..., "value": ...}`, as `export` writes it.
pub fn key_and_value(text: &str) -> Result<Pair, String> {
    let fields = Fields::parse(text)?;
    let field = |name| {
        let missing = || format!("it has no field {name:?}; pass --key-field NAME to store whole lines");
        fields.get(name)?.ok_or_else(missing)
    };
    let (key, value) = (field("key")?, field("value")?);
    let key = binary(key)?.map_or_else(|| key_text(key, "key"), Ok)?;
    let value = match binary(value)? {
        Some(bytes) => bytes,
        None if value.get() == "null" => return Err("its value is null".into()),
        None => string(value)?.unwrap_or_else(|| value.get().to_owned()).into_bytes(),
    };
    // Listings carry each record's version, which the ring assigns afresh.
    const KNOWN: [&str; 3] = ["key", "value", "version"];
    match fields.0.iter().find(|(name, _)| !KNOWN.contains(&&*name.0)) {
        Some((name, _)) => {
            Err(format!("its field {:?} would be lost; pass --key-field key to store whole lines", name.0))
        }
        None => Ok(Pair { key, value }),
    }
}

pub fn validate(text: &str) -> Result<(), String> {
    Fields::parse(text).map(drop)
}

/// A whole JSON object, kept byte for byte under one of its fields.
pub fn whole(text: &str, field: &str) -> Result<Pair, String> {
    let key = Fields::parse(text)?.nested(field)?.ok_or_else(|| format!("it has no field {field:?}"))?;
    Ok(Pair { key: key_text(key, field)?, value: text.trim().into() })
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

/// The bytes of `{"base64": "..."}`, if that is what this is.
fn binary(json: &RawValue) -> Result<Option<Vec<u8>>, String> {
    let is_wrapper = |fields: Fields| matches!(&fields.0[..], [(name, _)] if name.0 == "base64");
    if !json.get().starts_with('{') || !Fields::parse(json.get()).is_ok_and(is_wrapper) {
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

    /// The field with exactly this name, or else the one at this dotted path.
    fn nested(&self, path: &str) -> Result<Option<&'a RawValue>, String> {
        match (self.get(path)?, path.split_once('.')) {
            (None, Some((outer, inner))) => match self.get(outer)?.map(|json| Fields::parse(json.get())) {
                Some(Ok(fields)) => fields.nested(inner),
                _ => Ok(None),
            },
            (found, _) => Ok(found),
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
