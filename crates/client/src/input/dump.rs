//! Records from Open Library's dumps: rows of type, key, revision, date and JSON, with no header.
//!
//! The JSON repeats the other four cells, so it alone is the value.

use super::cells::{DELIMITERS, Dialect};
use super::{InputOptions, Pair, Parsed, json};

/// How the file is delimited, if this is a row of a dump. A spreadsheet may have saved it again.
pub fn recognise(text: &str) -> Option<Dialect> {
    let mut dialects =
        DELIMITERS.map(|delimiter| Dialect { delimiter, quotes: true, padded: false }).into_iter();
    dialects.find(|dialect| dialect.split_alone(text).is_some_and(|cells| key_and_json(&cells).is_some()))
}

pub fn record(dialect: Dialect, text: &str, options: &InputOptions) -> Result<Parsed, String> {
    let cells = dialect.split_alone(text).unwrap_or_default();
    let (key, record) =
        key_and_json(&cells).ok_or("its cells are not a type, key, revision, date and JSON")?;
    match (options.key_field.as_deref(), options.value_field.as_deref()) {
        (None | Some("key" | "2"), None) => json::validate(record)
            .map(|()| Parsed::Records(vec![Pair { key: key.into(), value: record.into() }])),
        (field, value_field) => {
            json::whole(record, field.filter(|&field| field != "2").unwrap_or("key"), value_field)
        }
    }
}

fn key_and_json(cells: &[String]) -> Option<(&str, &str)> {
    let [kind, key, _, _, record, rest @ ..] = cells else { return None };
    let is_dump = kind.starts_with("/type/") && record.starts_with('{') && rest.iter().all(String::is_empty);
    is_dump.then_some((key, record.trim()))
}
