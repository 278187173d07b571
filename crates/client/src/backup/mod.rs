//! Exports at rest: their lines, their manifests, and reading them back in ID order.

mod chain;
pub mod dependents;
mod file;
mod known;
mod manifest;
mod marks;
mod missing;
mod nothing;
pub mod verify;

use std::ffi::OsString;
use std::fmt;
use std::str::FromStr;

pub use chain::{Backup, Lines};
pub use file::Pinned;
pub use known::Known;
pub use manifest::{COARSE_STRETCHES_MAX, Earlier, Manifest, STRETCHES_MAX, STRETCHES_MEMORY, Seam, Trust};
pub use marks::{LineSum, MARK, Marks};
pub use missing::Missing;
pub use nothing::{is_vouched_for, vouch_for_output};
use ringkeep_core::{Id, KEY_LEN_MAX, Span};
use ringkeep_json::{Blob, FeedPlace, Value};
use serde::{Deserialize, Serialize};

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Line {
    pub key: Blob,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub value: Option<Value>,
    /// Only in a file of changes, which can thus never pass for a whole export.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub change: Option<Change>,
    /// Only in an undo file.
    #[serde(flatten, skip_deserializing)]
    pub seen: Option<Seen>,
    /// Beside `seen`, which a write that finds its work done leaves true.
    #[serde(skip_serializing_if = "Option::is_none", skip_deserializing)]
    if_unwritten_since: Option<FeedPlace>,
    /// Makes release 0.3.0 refuse the line, which would otherwise store the set's JSON as text.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_set: bool,
}

/// How `diff` found a record. The line that undoes it applies only while it is still so.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, minicbor::Encode, minicbor::Decode)]
pub enum Seen {
    #[serde(rename = "if_version")]
    #[n(0)]
    Version(#[n(0)] String),
    /// Missing ever since this tick of the change feed.
    #[serde(rename = "if_absent_since")]
    #[n(1)]
    AbsentSince(#[n(0)] u64),
}

impl Seen {
    /// Missing in a ring that noted no deletions, or by the word of an earlier release.
    /// Nothing can show that it has stayed so, and its line is not sent.
    pub const UNDATED: Seen = Seen::AbsentSince(0);
}

impl Line {
    pub fn new(key: Blob, value: Option<Value>, change: Option<Change>, seen: Option<Seen>) -> Line {
        Line {
            is_set: value.as_ref().is_some_and(|value| value.is_set),
            key,
            value,
            change,
            seen,
            if_unwritten_since: None,
        }
    }

    pub fn if_unwritten_since(self, place: Option<FeedPlace>) -> Line {
        Line { if_unwritten_since: place, ..self }
    }

    pub fn write(&self, out: &mut Vec<u8>) {
        serde_json::to_writer(&mut *out, self).expect("blobs always serialize");
        out.push(b'\n');
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Change {
    Added,
    Changed,
    Deleted,
}

/// How many records of the ring, and of an earlier export, fell under each head.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Counts {
    pub added: u64,
    pub changed: u64,
    pub deleted: u64,
    pub unchanged: u64,
}

impl Counts {
    pub fn note(&mut self, change: Option<Change>) {
        *match change {
            Some(Change::Added) => &mut self.added,
            Some(Change::Changed) => &mut self.changed,
            Some(Change::Deleted) => &mut self.deleted,
            None => &mut self.unchanged,
        } += 1;
    }

    pub fn add(&mut self, more: Counts) {
        self.added += more.added;
        self.changed += more.changed;
        self.deleted += more.deleted;
        self.unchanged += more.unchanged;
    }

    pub fn differences(&self) -> u64 {
        self.added + self.changed + self.deleted
    }
}

impl fmt::Display for Counts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [added, changed, deleted, unchanged] =
            [self.added, self.changed, self.deleted, self.unchanged].map(indicatif::HumanCount);
        write!(f, "{added} added, {changed} changed, {deleted} deleted, {unchanged} unchanged")
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Part {
    pub number: u32,
    pub of: u32,
}

impl FromStr for Part {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Part, Self::Err> {
        text.split_once('/')
            .and_then(|(number, of)| Some(Part { number: number.parse().ok()?, of: of.parse().ok()? }))
            .filter(|part| (1..=part.of).contains(&part.number))
            .ok_or("give I/N with I from 1 to N, as in 3/64")
    }
}

impl TryFrom<String> for Part {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Part, Self::Error> {
        text.parse()
    }
}

impl fmt::Display for Part {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.number, self.of)
    }
}

impl From<Part> for String {
    fn from(part: Part) -> String {
        part.to_string()
    }
}

impl Part {
    pub const WHOLE: Part = Part { number: 1, of: 1 };

    /// By the fractions, since the spans' ends are rounded.
    fn covers(self, other: Part) -> bool {
        let [own, of, theirs, of_theirs] = [self.number, self.of, other.number, other.of].map(u64::from);
        (own - 1) * of_theirs <= (theirs - 1) * of && theirs * of <= own * of_theirs
    }

    pub fn span(self) -> Span {
        let start = |index: u32| Id(u128::MAX / u128::from(self.of) * u128::from(index));
        let last = if self.number == self.of { Id::MAX } else { start(self.number).previous() };
        Span::new(start(self.number - 1), last)
    }
}

/// Which records an export is about.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Scope {
    pub part: Part,
    pub prefix: Blob,
}

impl Scope {
    pub fn covers(&self, other: &Scope) -> bool {
        self.part.covers(other.part) && other.prefix.0.starts_with(&self.prefix.0)
    }
}

impl fmt::Display for Scope {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "part {}", self.part)?;
        match self.prefix.0.is_empty() {
            true => Ok(()),
            false => write!(f, " of the keys under {}", crate::words::quoted(&self.prefix.0)),
        }
    }
}

#[derive(Clone, Debug, clap::Args)]
pub struct ScopeOptions {
    /// Only the Ith of N equal parts of the ring, counting from 1 [default: all, or the earlier export's]
    #[arg(long, value_name = "I/N")]
    part: Option<Part>,
    /// Only keys that start with P [default: all, or the earlier export's]
    #[arg(long, value_name = "P", value_parser = prefix_parser())]
    prefix: Option<Blob>,
}

impl ScopeOptions {
    pub fn or(&self, earlier: Option<&Scope>) -> Scope {
        Scope {
            part: self.part.or(earlier.map(|scope| scope.part)).unwrap_or(Part::WHOLE),
            prefix: self.prefix.clone().or(earlier.map(|scope| scope.prefix.clone())).unwrap_or_default(),
        }
    }
}

pub fn prefix_parser() -> impl clap::builder::TypedValueParser<Value = Blob> {
    use clap::builder::TypedValueParser;
    clap::builder::OsStringValueParser::new().try_map(|prefix: OsString| match prefix.len() {
        // An unset shell variable must not reach the whole archive.
        0 => Err("it is empty, which would be every key".into()),
        1..=KEY_LEN_MAX => Ok(Blob(prefix.into_encoded_bytes().into())),
        _ => Err(format!("keys are at most {KEY_LEN_MAX} bytes")),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_parts_cover_the_ring_once() {
        for of in [1, 2, 3, 7, 64, 1000] {
            let spans: Vec<Span> = (1..=of).map(|number| Part { number, of }.span()).collect();
            assert_eq!((spans[0].first, spans[spans.len() - 1].last), (Id::MIN, Id::MAX));
            assert!(spans.windows(2).all(|pair| pair[0].abuts(pair[1])));
        }
    }

    #[test]
    fn a_part_covers_its_own_parts_and_no_others() {
        let covered = |number| Part { number: 2, of: 3 }.covers(Part { number, of: 12 });
        assert_eq!((1..=12).filter(|&number| covered(number)).collect::<Vec<_>>(), [5, 6, 7, 8]);
    }

    #[test]
    fn parts_count_from_one() {
        for bad in ["0/4", "5/4", "1/0", "2", "a/b"] {
            assert!(bad.parse::<Part>().is_err(), "{bad}");
        }
    }
}
