//! The change feed.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use ringkeep_core::{Cursor, FeedRefusal, FeedStart, Since, Span, Tick, codec};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::{Blob, RingId};

pub const CHANGES_LIMIT_MAX: u32 = 10_000;
pub const CHANGES_WAIT_MAX: f64 = 300.0;
/// The cursor that begins with every record.
pub const CURSOR_ALL: &str = "all";
const CURSOR_FORMAT: u8 = 1;
/// The last second of the year 9999.
const TIME_MAX: Duration = Duration::from_secs(253_402_300_799);

#[derive(Clone, Debug, Default, PartialEq, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ChangesQuery {
    /// The last reply's, from any node of the ring. `all` begins with every record. With none, the reply has no
    /// changes, and a cursor for now.
    pub cursor: Option<String>,
    /// Only keys that start with this.
    pub prefix: Option<String>,
    /// Whether to send values as well as keys. Defaults to true.
    pub values: Option<bool>,
    /// The most changes in the reply. Defaults to 1,000.
    #[param(minimum = 1, maximum = 10_000)]
    pub limit: Option<u32>,
    /// How many seconds to wait for a change, if there is none yet. Defaults to 0.
    #[param(minimum = 0, maximum = 300)]
    pub wait: Option<f64>,
    /// Says that no reply has been applied since the one that gave this cursor. The node then sends what it has read
    /// ahead without polling it again. Defaults to false.
    pub continues: Option<bool>,
}

/// The parameters of `GET /v1/changes`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields, default)]
pub struct ChangesRequest {
    pub cursor: Option<String>,
    pub prefix: Option<Blob>,
    pub values: Option<bool>,
    pub limit: Option<u32>,
    pub wait: Option<f64>,
    pub continues: Option<bool>,
}

/// If all three lists are empty, the follower has every change that was acknowledged before it asked.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Changes {
    /// Each key's are in order. One that was soon replaced may be left out, and one may be repeated.
    pub changes: Vec<Change>,
    /// For an archive, and not to be applied: earlier states of some of those keys, which another writer soon replaced.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub replaced: Vec<Change>,
    /// For the next request.
    pub cursor: String,
    /// Spans whose changes are held up, as when they have no quorum. They follow later.
    pub lagging: Vec<IdSpan>,
    /// Spans whose changes can't be told, as after a recovery. `changes` has all of their records, so drop the keys
    /// whose IDs lie in these before applying it.
    pub reread: Vec<IdSpan>,
    /// Deletions up to this time, in RFC 3339, may be forgotten, and so left out of a `reread`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub forgotten_until: Option<String>,
    /// In RFC 3339, by the clocks that date changes, to within a few seconds.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub now: Option<String>,
    /// But for what lags, the follower now has every change that was acknowledged before its last request without
    /// `continues`. A busy ring may never give an empty reply, but it comes to say this.
    pub caught_up: bool,
}

impl Changes {
    pub fn has_news(&self) -> bool {
        !self.changes.is_empty() || !self.reread.is_empty()
    }
}

/// A key's new state.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Change {
    pub key: Blob,
    /// The ETag, without its quotes. A deletion has one too.
    pub version: String,
    /// By the clocks of the key's replicas, in RFC 3339. Null if it was written before the ring recorded changes.
    pub time: Option<String>,
    /// By how many seconds that may be off, where the replicas' clocks disagreed and nothing showed which was right.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub time_doubt: Option<u32>,
    /// The name of the token that wrote it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub writer: Option<String>,
    /// Counts the key's changes, so a gap shows that some were left out. It is 1 if the key was missing before.
    pub revision: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub value: Option<crate::sets::Content>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub deleted: bool,
    /// It is from the reply's `replaced`, and so may be older than a state that was given before.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub replaced: bool,
    /// The place of a deletion, or of a set's change, in its range's order. The former is for a put's `if_absent_since`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tick: Option<u64>,
}

impl Change {
    pub fn new(record: ringkeep_core::Record, has_value: bool) -> Change {
        let (trail, deleted) = (record.trail.as_deref(), record.is_grave());
        Change {
            version: record.version.to_string(),
            time: trail.and_then(|trail| trail.time()).map(time_text),
            time_doubt: trail.and_then(|trail| trail.time_doubt),
            writer: trail.and_then(|trail| trail.writer.as_deref()).map(String::from),
            revision: trail.map_or(0, |trail| trail.earlier_changes).saturating_add(1),
            value: (has_value && !deleted).then(|| crate::Value::of(&record)),
            tick: (deleted || record.is_set()).then(|| record.changed_at().0),
            key: Blob(record.key),
            deleted,
            replaced: false,
        }
    }

    pub fn moment(&self) -> Option<SystemTime> {
        humantime::parse_rfc3339(self.time.as_ref()?).ok()
    }

    /// The earliest and the latest at which it may have been made.
    pub fn moments(&self) -> Option<[SystemTime; 2]> {
        let (moment, doubt) = (self.moment()?, Duration::from_secs(self.time_doubt.unwrap_or(0).into()));
        Some([moment - doubt, moment + doubt])
    }

    pub fn may_be_from(&self, time: SystemTime) -> bool {
        self.moments().is_some_and(|[_, latest]| latest >= time)
    }
}

/// The IDs from `first` to `last`, both included. A key's ID is the first half of its SHA-256.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct IdSpan {
    pub first: RingId,
    pub last: RingId,
}

impl From<Span> for IdSpan {
    fn from(span: Span) -> IdSpan {
        IdSpan { first: RingId(span.first), last: RingId(span.last) }
    }
}

pub fn time_text(time: Tick) -> String {
    humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_micros(time.0).min(TIME_MAX)).to_string()
}

/// One key's place in a cursor, for a write's `if_unwritten_since`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct FeedPlace(pub Since);

impl From<FeedPlace> for String {
    fn from(place: FeedPlace) -> String {
        BASE64_URL_SAFE_NO_PAD.encode(codec::encode(&place.0))
    }
}

impl TryFrom<String> for FeedPlace {
    type Error = &'static str;

    fn try_from(text: String) -> Result<FeedPlace, Self::Error> {
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(text).ok();
        let since = bytes.and_then(|bytes| codec::decode(&bytes));
        since.map(FeedPlace).ok_or("that place is not one that `diff --undo` writes")
    }
}

pub fn cursor_text(cursor: &Cursor) -> String {
    let mut bytes = [&[CURSOR_FORMAT][..], &codec::encode(cursor)].concat();
    bytes.extend(crc32fast::hash(&bytes).to_be_bytes());
    BASE64_URL_SAFE_NO_PAD.encode(bytes)
}

/// An empty cursor is a damaged one. Taken for none, it would skip changes unseen.
pub fn parse_cursor(text: Option<&str>) -> Result<FeedStart, FeedRefusal> {
    let parse = |text: &str| {
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(text).ok()?;
        let (body, crc) = bytes.split_last_chunk()?;
        let encoded =
            body.strip_prefix(&[CURSOR_FORMAT]).filter(|_| crc32fast::hash(body).to_be_bytes() == *crc)?;
        codec::decode(encoded).filter(Cursor::is_well_formed)
    };
    match text {
        None => Ok(FeedStart::Now),
        Some(CURSOR_ALL) => Ok(FeedStart::Beginning),
        Some(text) => parse(text).map(FeedStart::At).ok_or(FeedRefusal::DamagedCursor),
    }
}
