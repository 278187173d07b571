//! Turns a write's idempotency key into its tag.

use std::time::Duration;

use axum::http::{HeaderMap, HeaderValue, StatusCode};
use ringkeep_core::{TAG_LIFE, Tag, Write, least_elsewhere};
use ringkeep_json::tries::{
    FIRST_TRY_HEADER, IDEMPOTENCY_HEADER, IDEMPOTENCY_KEY_HEADER, IDEMPOTENCY_KEY_LEN_MAX,
};
use ringkeep_node::{Deadline, Moment};

use super::refusal::Refusal;

/// What a request says of its writes' earlier tries.
#[derive(Clone, Copy)]
pub(super) struct Tries {
    /// From the last moment at which a write may be begun.
    look_back: Duration,
    /// Whether the client keeps track of them itself.
    are_tracked: bool,
}

impl Tries {
    pub fn of(headers: &HeaderMap, deadline: Deadline, fence: Option<Moment>) -> Result<Tries, Refusal> {
        let Some(millis) = headers.get(FIRST_TRY_HEADER) else {
            return Ok(Tries {
                look_back: TAG_LIFE + (deadline.begin_by - deadline.arrived),
                are_tracked: false,
            });
        };
        let millis = millis.to_str().ok().and_then(|text| text.parse::<u32>().ok());
        let (millis, fence) = millis.zip(fence).ok_or_else(|| {
            Refusal::bad_request(format!("{FIRST_TRY_HEADER} takes milliseconds, and needs a fence"))
        })?;
        let unused = least_elsewhere(fence - deadline.begin_by);
        Ok(Tries {
            look_back: Duration::from_millis(millis.into()).saturating_sub(unused),
            are_tracked: true,
        })
    }

    pub fn tag(self, write: Write, name: Option<&[u8]>) -> Result<Write, Refusal> {
        if name.is_some_and(|name| !(1..=IDEMPOTENCY_KEY_LEN_MAX).contains(&name.len())) {
            return Err(Refusal::bad_request(format!(
                "an idempotency key is 1 to {IDEMPOTENCY_KEY_LEN_MAX} bytes"
            )));
        }
        Ok(Write { tag: name.map(|name| Tag::new(name, &write, self.look_back)), ..write })
    }

    /// Whether a write with that key may be a later try, unknown to its client.
    pub fn may_be_unseen(self, name: &Option<String>) -> bool {
        name.is_some() && !self.are_tracked
    }
}

pub(super) fn name_in(headers: &HeaderMap) -> Result<Option<&[u8]>, Refusal> {
    let mut names = headers.get_all(IDEMPOTENCY_KEY_HEADER).into_iter().map(HeaderValue::as_bytes);
    match (names.next(), names.next()) {
        (name, None) => Ok(name),
        _ => Err(Refusal::bad_request("send one Idempotency-Key at most")),
    }
}

/// The same as [`Tries::may_be_unseen`], of a request for one key.
pub(super) fn may_be_unseen(headers: &HeaderMap) -> bool {
    headers.contains_key(IDEMPOTENCY_KEY_HEADER) && !headers.contains_key(FIRST_TRY_HEADER)
}

pub(super) fn tell_life(headers: &mut HeaderMap) {
    headers.insert(IDEMPOTENCY_HEADER, TAG_LIFE.as_secs().into());
}

impl Refusal {
    /// A proxy may have made an earlier try, so "not applied" could be untrue of the write.
    pub(super) fn for_all_tries(self, may_be_unseen: bool) -> Refusal {
        if !may_be_unseen || self.0.status != StatusCode::SERVICE_UNAVAILABLE {
            return self;
        }
        let detail =
            format!("this try was not applied, though an earlier one may have been: {}", self.0.detail);
        Refusal::new(StatusCode::GATEWAY_TIMEOUT, &self.0.code, detail)
    }
}
