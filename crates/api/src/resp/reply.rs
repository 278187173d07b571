//! Replies, and how they are made from the ring's answers.

use std::borrow::Cow;

use bytes::{BufMut, Bytes, BytesMut};
use ringkeep_core::{Answer, Edited, Failure, Misfit, Record, Response, TagRefusal, Version, Written};

use super::output::{Output, SHARED_MIN};
use crate::expected::{Measure, expect};
use crate::stint::Stint;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Dialect {
    Resp2 = 2,
    Resp3 = 3,
}

#[derive(Clone, Debug, PartialEq)]
pub(super) enum Reply {
    Simple(&'static str),
    /// Starts with its code, and holds no line break. phpredis returns false for `ERR`, as it does for a missing key,
    /// so that code is not for a command that Redis would have run.
    Error(Cow<'static, str>),
    Integer(i64),
    Bulk(Bytes),
    Null,
    Array(Vec<Reply>),
    /// Strings that are encoded already, since a reply for each would take ten times the room of a short one.
    Members {
        count: usize,
        encoded: Bytes,
        is_set: bool,
    },
    Map(Vec<(&'static str, Reply)>),
}

pub(super) const OK: Reply = Reply::Simple("OK");
pub(super) const SYNTAX_ERROR: Reply = Reply::Error(Cow::Borrowed("ERR syntax error"));

impl Reply {
    pub fn error(text: impl Into<Cow<'static, str>>) -> Reply {
        Reply::Error(text.into())
    }

    pub fn text(text: impl Into<Bytes>) -> Reply {
        Reply::Bulk(text.into())
    }

    pub fn members<'a>(members: impl Iterator<Item = &'a [u8]>, is_set: bool) -> Reply {
        let mut encoded = BytesMut::new();
        let count = members.map(|member| bulk(&mut encoded, member)).count();
        Reply::Members { count, encoded: Bytes::copy_from_slice(&encoded), is_set }
    }

    /// go-redis sends a whole pipeline again, with the writes that were applied, if its first reply starts with
    /// `TRYAGAIN` and a space.
    pub fn forestall_resending(&mut self) {
        if let Reply::Error(text) = self
            && let Some(reason) = text.strip_prefix("TRYAGAIN ")
        {
            *text = format!("TRYAGAIN\t{reason}").into();
        }
    }

    /// About how much memory it holds.
    pub fn size(&self) -> usize {
        size_of::<Reply>()
            + match self {
                Reply::Error(text) => text.len(),
                Reply::Bulk(bytes) | Reply::Members { encoded: bytes, .. } => bytes.len(),
                Reply::Array(items) => items.iter().map(Reply::size).sum(),
                Reply::Map(pairs) => pairs.iter().map(|(_, value)| value.size()).sum(),
                Reply::Simple(_) | Reply::Integer(_) | Reply::Null => 0,
            }
    }

    /// Of its stored bytes. That of a whole is the sum of its parts'.
    pub fn print(&self, stint: &mut Stint) -> u64 {
        match self {
            Reply::Bulk(bytes) | Reply::Members { encoded: bytes, .. } => stint.print(bytes),
            Reply::Array(items) => items.iter().fold(0, |sum, item| sum.wrapping_add(item.print(stint))),
            _ => 0,
        }
    }

    pub fn encode(&self, dialect: Dialect, output: &mut Output, stint: &mut Stint) {
        let out = &mut output.text;
        match (self, dialect) {
            (Reply::Simple(text), _) => line(out, b'+', text),
            (Reply::Error(text), _) => line(out, b'-', text),
            (Reply::Integer(value), _) => number(out, b':', *value),
            (Reply::Bulk(bytes), _) if bytes.len() >= SHARED_MIN => {
                number(out, b'$', bytes.len());
                output.share(bytes.clone(), stint.print(bytes));
                output.text.put_slice(b"\r\n");
            }
            (Reply::Bulk(bytes), _) => bulk(out, bytes),
            (Reply::Null, Dialect::Resp2) => line(out, b'$', "-1"),
            (Reply::Null, Dialect::Resp3) => line(out, b'_', ""),
            (Reply::Members { count, encoded, is_set }, _) => {
                number(out, if *is_set && dialect == Dialect::Resp3 { b'~' } else { b'*' }, *count);
                if encoded.len() < SHARED_MIN {
                    out.put_slice(encoded)
                } else {
                    output.share(encoded.clone(), stint.print(encoded))
                }
            }
            (Reply::Array(items), _) => {
                number(out, b'*', items.len());
                items.iter().for_each(|item| item.encode(dialect, output, stint));
            }
            (Reply::Map(pairs), _) => {
                match dialect {
                    Dialect::Resp2 => number(out, b'*', pairs.len() * 2),
                    Dialect::Resp3 => number(out, b'%', pairs.len()),
                }
                for (name, value) in pairs {
                    bulk(&mut output.text, name.as_bytes());
                    value.encode(dialect, output, stint);
                }
            }
        }
    }
}

fn line(out: &mut BytesMut, kind: u8, text: &str) {
    out.put_u8(kind);
    out.put_slice(text.as_bytes());
    out.put_slice(b"\r\n");
}

fn number(out: &mut BytesMut, kind: u8, value: impl itoa::Integer) {
    line(out, kind, itoa::Buffer::new().format(value));
}

fn bulk(out: &mut BytesMut, bytes: &[u8]) {
    number(out, b'$', bytes.len());
    out.reserve(bytes.len() + 2);
    out.put_slice(bytes);
    out.put_slice(b"\r\n");
}

/// A client's word, made safe to quote in an error.
pub(super) fn quote(word: &[u8]) -> String {
    format!("'{}'", word[..word.len().min(64)].escape_ascii())
}

impl From<Failure> for Reply {
    fn from(failure: Failure) -> Reply {
        let code = match failure {
            Failure::KeyLength | Failure::ValueLength | Failure::SlowLine => "LIMIT",
            Failure::Tag(TagRefusal::NoTrails) => "UNSUPPORTED",
            Failure::ReadOnly => "NOPERM",
            Failure::OutcomeUnknown => "UNKNOWN",
            _ => "TRYAGAIN",
        };
        Reply::error(format!("{code} {failure}"))
    }
}

/// What a command makes of the answers for its keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Shape {
    Value,
    Values,
    Length,
    Type,
    CountFound,
    OkIfApplied,
    CountApplied,
    CountDeleted,
    Previous,
    Edited,
}

pub(super) fn type_name(version: Version) -> &'static str {
    if version.is_of_a_set() { "set" } else { "string" }
}

impl Shape {
    /// The part of the reply that one key gives.
    pub fn part(self, answer: Answer) -> Result<Reply, Failure> {
        if let Ok(Response::Written(Written { edited: Some(Edited::Refused(misfit)), .. })) = answer {
            return Ok(misfit.into());
        }
        let value = |record: Option<Record>| match record {
            Some(record) if !record.is_set() => Reply::Bulk(record.value),
            Some(_) if self != Shape::Values => Misfit::IsSet.into(),
            _ => Reply::Null,
        };
        let count = |counts: bool| Reply::Integer(counts.into());
        let read = expect::<Option<Record>>;
        let measure = expect::<Option<Measure>>;
        let written = expect::<Written>;
        Ok(match self {
            Shape::Value | Shape::Values => value(read(answer)?),
            Shape::Length => match measure(answer)? {
                Some(it) if it.version.is_of_a_set() => Misfit::IsSet.into(),
                found => Reply::Integer(found.map_or(0, |it| it.len as i64)),
            },
            Shape::Type => Reply::Simple(measure(answer)?.map_or("none", |it| type_name(it.version))),
            Shape::CountFound => count(measure(answer)?.is_some()),
            Shape::OkIfApplied => {
                if written(answer)?.applied {
                    OK
                } else {
                    Reply::Null
                }
            }
            Shape::CountApplied => count(written(answer)?.applied),
            Shape::CountDeleted => count(written(answer)?.existed == Some(true)),
            Shape::Previous => value(written(answer)?.previous),
            Shape::Edited => Reply::Integer(match written(answer)?.edited {
                Some(Edited::Number(sum)) => sum,
                Some(Edited::Members { added, removed, .. }) => (added + removed).into(),
                _ => return Err(Failure::OutcomeUnknown),
            }),
        })
    }

    pub fn writes(self) -> bool {
        matches!(
            self,
            Shape::OkIfApplied | Shape::CountApplied | Shape::CountDeleted | Shape::Previous | Shape::Edited
        )
    }
}
