//! `If-Match` and `If-None-Match`, by RFC 9110, section 13.

use axum::http::{HeaderMap, HeaderName, StatusCode, header};
use axum::response::{IntoResponse, Response};
use ringkeep_core::{Condition, Record, Version};

use super::refusal::Refusal;

/// They travel with the write, in what is usually one datagram.
const TAGS_MAX: usize = 64;

pub(super) struct Preconditions {
    pub if_match: Option<Condition>,
    pub if_none_match: Option<Condition>,
}

impl Preconditions {
    pub fn parse(headers: &HeaderMap) -> Result<Preconditions, Refusal> {
        let if_match = tags(headers, header::IF_MATCH)?.map(|tags| match tags {
            Tags::Any => Condition::Present,
            Tags::Listed { strong, .. } => Condition::VersionIn(strong),
        });
        let if_none_match = tags(headers, header::IF_NONE_MATCH)?.map(|tags| match tags {
            Tags::Any => Condition::Absent,
            Tags::Listed { strong, weak } => Condition::VersionNotIn([strong, weak].concat()),
        });
        Ok(Preconditions { if_match, if_none_match })
    }

    /// The reply to a read that they keep from its record.
    pub fn bar_read(self, request: &HeaderMap, record: Option<&Record>) -> Option<Response> {
        let fails =
            |condition: Option<Condition>| condition.is_some_and(|condition| !condition.holds(record));
        match fails(self.if_match) {
            true => Some(failure(request).into_response()),
            false => fails(self.if_none_match).then(|| StatusCode::NOT_MODIFIED.into_response()),
        }
    }

    pub fn all(self) -> Vec<Condition> {
        self.if_match.into_iter().chain(self.if_none_match).collect()
    }
}

/// A proxy that compresses a value weakens its ETag, so reading the record again would not help.
pub(super) fn failure(headers: &HeaderMap) -> Refusal {
    let mut refusal = Refusal::condition_failed();
    if matches!(tags(headers, header::IF_MATCH), Ok(Some(Tags::Listed { weak, .. })) if !weak.is_empty()) {
        refusal.0.detail =
            "a weak ETag never matches in If-Match; a proxy has added its W/, so take that off".into();
    }
    refusal
}

/// Tags are compared as text, so only the spelling that we send names a version.
pub(super) fn parse_version(text: &[u8]) -> Option<Version> {
    let version: Version = str::from_utf8(text).ok()?.parse().ok()?;
    (version.to_string().as_bytes() == text).then_some(version)
}

/// Tags that were never ours match nothing, and are left out.
enum Tags {
    Any,
    Listed { strong: Vec<Version>, weak: Vec<Version> },
}

fn tags(headers: &HeaderMap, name: HeaderName) -> Result<Option<Tags>, Refusal> {
    let lines: Vec<&[u8]> = headers.get_all(&name).iter().map(|line| line.as_bytes()).collect();
    if lines.is_empty() {
        return Ok(None);
    }
    parse_list(&lines.join(&b',')).map(Some).ok_or_else(|| {
        Refusal::bad_request(format!("{name} takes * or up to {TAGS_MAX} ETags, each with its double quotes"))
    })
}

fn parse_list(mut list: &[u8]) -> Option<Tags> {
    if list.trim_ascii() == b"*" {
        return Some(Tags::Any);
    }
    let (mut strong, mut weak) = (Vec::new(), Vec::new());
    while strong.len() + weak.len() <= TAGS_MAX {
        let (kind, quoted) = match list.trim_ascii_start() {
            [] => return Some(Tags::Listed { strong, weak }),
            [b',', rest @ ..] => {
                list = rest;
                continue;
            }
            [b'W', b'/', b'"', quoted @ ..] => (&mut weak, quoted),
            [b'"', quoted @ ..] => (&mut strong, quoted),
            _ => return None,
        };
        let end = quoted.iter().position(|&byte| byte == b'"')?;
        kind.extend(parse_version(&quoted[..end]));
        list = quoted[end + 1..].trim_ascii_start();
        if list.first().is_some_and(|&byte| byte != b',') {
            return None;
        }
    }
    None
}
