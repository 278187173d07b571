//! Turns a write's idempotency key into its tag.

use std::time::Duration;

use axum::http::{HeaderMap, HeaderValue, StatusCode};
use bytes::Bytes;
use ringkeep_core::{Failure, TAG_LIFE, Tag, Write, least_elsewhere};
use ringkeep_json::tries::{
    FIRST_TRY_HEADER, IDEMPOTENCY_HEADER, IDEMPOTENCY_KEY_HEADER, IDEMPOTENCY_KEY_LEN_MAX, NO_TRAILS,
};
use ringkeep_node::{Deadline, Handle, Moment};
use serde::Deserialize;
use serde::de::IgnoredAny;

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
        // The core counts it on this node's clock too, so it needs no allowance.
        let time_to_begin = deadline.begin_by - deadline.arrived;
        let Some(millis) = headers.get(FIRST_TRY_HEADER) else {
            return Ok(Tries { look_back: TAG_LIFE + time_to_begin, are_tracked: false });
        };
        let millis = millis.to_str().ok().and_then(|text| text.parse::<u64>().ok());
        let (millis, fence) = millis.zip(fence).ok_or_else(|| {
            Refusal::bad_request(format!("{FIRST_TRY_HEADER} takes milliseconds, and needs a fence"))
        })?;
        let age = Duration::from_millis(millis).saturating_sub(least_elsewhere(fence - deadline.arrived));
        Ok(Tries { look_back: age + time_to_begin, are_tracked: true })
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

/// What decides between "not applied" and "unknown", if a write is refused as a whole.
pub(super) struct Past {
    arrived: Moment,
    is_tracked: bool,
    has_key: bool,
    is_batch: bool,
    /// Once it has been read.
    pub body: Option<Bytes>,
}

impl Past {
    pub fn of(headers: &HeaderMap, is_batch: bool, arrived: Moment) -> Past {
        let [is_tracked, has_key] =
            [FIRST_TRY_HEADER, IDEMPOTENCY_KEY_HEADER].map(|it| headers.contains_key(it));
        Past { arrived, is_tracked, has_key, is_batch, body: None }
    }

    pub fn judge(self, refusal: Refusal, node: &Handle) -> Refusal {
        let batch_has_keys = || self.body.as_deref().is_none_or(has_keyed_items);
        let may_be_unseen = || !self.is_tracked && (self.has_key || self.is_batch && batch_has_keys());
        match refusal.says_not_applied() {
            true if node.may_have_forgotten(self.arrived) => Failure::OutcomeUnknown.into(),
            true if may_be_unseen() => refusal.for_all_tries(),
            _ => refusal,
        }
    }
}

fn has_keyed_items(body: &[u8]) -> bool {
    #[derive(Deserialize)]
    struct Item {
        idempotency_key: Option<IgnoredAny>,
    }
    #[derive(Deserialize)]
    struct Batch {
        records: Vec<Item>,
    }
    serde_json::from_slice(body)
        .is_ok_and(|Batch { records }| records.iter().any(|it| it.idempotency_key.is_some()))
}

pub(super) fn tell_life(headers: &mut HeaderMap) {
    headers.insert(IDEMPOTENCY_HEADER, TAG_LIFE.as_secs().into());
}

impl Refusal {
    /// An orderer of 0.4.1 may refuse a key that another has taken.
    fn says_not_applied(&self) -> bool {
        self.0.status == StatusCode::SERVICE_UNAVAILABLE || self.0.code == NO_TRAILS
    }

    /// A proxy may have made an earlier try, so "not applied" could be untrue of the write.
    pub(super) fn for_all_tries(self) -> Refusal {
        if !self.says_not_applied() {
            return self;
        }
        let detail =
            format!("this try was not applied, though an earlier one may have been: {}", self.0.detail);
        Refusal::new(StatusCode::GATEWAY_TIMEOUT, &self.0.code, detail)
    }
}
