//! What clients ask of a node, and what they get back.

use std::time::Duration;

use bytes::Bytes;
use minicbor::{Decode, Encode};

use crate::types::{
    Changes, Contact, Doubts, Edit, Edited, Erasure, ErasureState, FeedRefusal, Filter, Follow, Id, LeftOut,
    Members, Peer, Rank, Record, RecoveryOrder, Since, Span, Status, Tag, TagRefusal, Tick, Version, Warrant,
};

pub const KEY_LEN_MAX: usize = 1024;
pub const VALUE_LEN_MAX: usize = 1 << 20;
const BUNDLED_LEN_MAX: usize = 8 << 10;
/// The greatest age that a get may allow.
pub const MAX_AGE_MAX: Duration = Duration::from_secs(86_400);

/// How many keys the ring has for records of its own.
pub const RESERVED_KEYS: u8 = 18;

/// It is too long for a client of any release to name. Scans and counts leave its record out.
pub fn reserved_key(index: u8) -> Bytes {
    [u8::MAX; KEY_LEN_MAX].into_iter().chain([index]).collect()
}

pub fn is_reserved(key: &[u8]) -> bool {
    key.len() == KEY_LEN_MAX + 1 && key.starts_with(&[u8::MAX; KEY_LEN_MAX])
}

/// What must hold of a key for a write to be applied.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub enum Condition {
    #[n(0)]
    Absent,
    #[n(1)]
    Present,
    #[n(2)]
    VersionIn(#[n(0)] Vec<Version>),
    /// Also holds of an absent key.
    #[n(3)]
    VersionNotIn(#[n(0)] Vec<Version>),
    #[n(4)]
    ValueIs(#[cbor(n(0), with = "crate::types::codec::blob")] Bytes),
    /// The key is absent, and has had no change above this tick. Only its orderer can judge the second part.
    #[n(5)]
    AbsentSince(#[n(0)] Tick),
}

impl Condition {
    pub fn holds(&self, current: Option<&Record>) -> bool {
        match self {
            Condition::Absent | Condition::AbsentSince(_) => current.is_none(),
            Condition::Present => current.is_some(),
            Condition::VersionIn(versions) => {
                current.is_some_and(|record| versions.contains(&record.version))
            }
            Condition::VersionNotIn(versions) => {
                current.is_none_or(|record| !versions.contains(&record.version))
            }
            Condition::ValueIs(value) => current.is_some_and(|record| record.value == value),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub enum Change {
    #[n(0)]
    Put(#[cbor(n(0), with = "crate::types::codec::blob")] Bytes),
    #[n(1)]
    Delete,
    /// Replaces whatever the key holds, as a put does.
    #[n(2)]
    PutSet(#[n(0)] Members),
    #[n(3)]
    Edit(#[n(0)] Edit),
}

impl Change {
    /// The whole value that it stores, if it brings one.
    pub fn value(&self) -> Option<&Bytes> {
        match self {
            Change::Put(value) | Change::PutSet(Members(value)) => Some(value),
            Change::Delete | Change::Edit(_) => None,
        }
    }

    pub fn payload_len(&self) -> usize {
        if let Change::Edit(edit) = self { edit.payload_len() } else { self.value().map_or(0, Bytes::len) }
    }

    pub fn may_take_room(&self) -> bool {
        if let Change::Edit(edit) = self { !edit.only_removes() } else { self.value().is_some() }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Write {
    #[cbor(n(0), with = "crate::types::codec::blob")]
    pub key: Bytes,
    #[n(1)]
    pub change: Change,
    /// All must hold.
    #[n(2)]
    pub conditions: Vec<Condition>,
    #[n(3)]
    pub wants_previous: bool,
    /// The first condition counts only against a long value, and only a short one is returned.
    #[cbor(n(4), default, skip_if = "crate::types::codec::is_false")]
    pub spares_long: bool,
    /// Of all the writes to its key with this tag, at most one takes effect.
    #[n(5)]
    pub tag: Option<Tag>,
    /// The name of the client's token, of up to [`WRITER_LEN_MAX`](crate::WRITER_LEN_MAX) bytes.
    #[n(6)]
    pub writer: Option<Box<str>>,
    /// How many earlier commands of that writer it stands for as well.
    #[cbor(n(7), default, skip_if = "crate::types::codec::is_zero")]
    pub merged: u32,
    /// One more condition: the key has had no write since, not even one that found its work done.
    /// Release 0.4.0 skips it.
    #[n(8)]
    pub unwritten_since: Option<Box<Since>>,
    /// Once this is withdrawn, the entry node sends the write no more. It stays in that node.
    #[cbor(skip)]
    pub warrant: Warrant,
}

impl Write {
    pub fn new(key: Bytes, change: Change, conditions: Vec<Condition>) -> Write {
        Write {
            key,
            change,
            conditions,
            wants_previous: false,
            spares_long: false,
            tag: None,
            writer: None,
            merged: 0,
            unwritten_since: None,
            warrant: Warrant::default(),
        }
    }

    /// A long value has a way of its own, and so has an old value on its way back.
    pub fn may_be_bundled(&self) -> bool {
        self.change.payload_len() <= BUNDLED_LEN_MAX && !self.wants_previous
    }

    pub fn is_conditional(&self) -> bool {
        !self.conditions.is_empty() || self.unwritten_since.is_some()
    }

    /// The tick above which its key must have had no change.
    pub fn absent_since(&self) -> Option<Tick> {
        let tick = |it: &Condition| if let Condition::AbsentSince(tick) = it { Some(*tick) } else { None };
        self.conditions.iter().filter_map(tick).min()
    }

    /// Whether it takes the old record for a plain value, which a set is not.
    pub fn misreads(&self, current: Option<&Record>) -> bool {
        let compares = || self.conditions.iter().any(|condition| matches!(condition, Condition::ValueIs(_)));
        current.is_some_and(Record::is_set) && (self.wants_previous || compares())
    }

    pub fn applies_to(&self, current: Option<&Record>) -> bool {
        let is_waived = self.spares_long && current.is_none_or(Record::is_short);
        !self.misreads(current)
            && self.conditions.iter().skip(is_waived.into()).all(|condition| condition.holds(current))
    }

    /// The record that its answer carries.
    pub fn previous<'a>(&self, current: Option<&'a Record>) -> Option<&'a Record> {
        current.filter(|record| self.wants_previous && (!self.spares_long || record.is_short()))
    }
}

/// A page ends with the record that takes it to this length.
pub const PAGE_LEN_MAX: usize = 512 << 10;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Request {
    /// Answered by [`Response::Value`] or [`Response::Ranked`].
    Get { key: Bytes },
    /// A get that can do without the value. Answered by [`Response::Value`], or by [`Response::Long`].
    Measure { key: Bytes },
    /// Either of those, which allows a state that the key has had within `max_age`. Answered by [`Response::Aged`], or
    /// as the plain one is.
    Aged { key: Bytes, max_age: Duration, wants_value: bool },
    /// Answered by [`Response::Written`].
    Write(Write),
    /// Writes that take effect one by one, and in any order. Neighbours in the list that share a range share their
    /// messages. Answered by [`Response::Bundle`], or by a failure that is every write's.
    Bundle(Vec<Write>),
    /// The next records of a span in ID order, from its first ID. Answered by [`Response::Page`].
    Scan { span: Span, limit: u32, keys_only: bool, filter: Filter },
    /// Answered by [`Response::Changes`].
    Follow(Follow),
    /// Answered by [`Response::Located`].
    Locate { id: Id, by_fingers: bool },
    /// This node's status, or another's. Answered by [`Response::Status`].
    Inspect(Option<Contact>),
    /// Passes an operator's order on to the node that it names. The caller must have checked the operator's authority.
    /// Answered by [`Response::Ordered`] or [`Response::Doubts`].
    Recover(Box<RecoveryOrder>),
    /// Gives a node an order, or asks how it is getting on. Answered by [`Response::Erasing`].
    Erase(Contact, Erasure),
}

impl Request {
    /// A get or a measure, which is plain if it allows no age.
    pub fn read(key: Bytes, max_age: Duration, wants_value: bool) -> Request {
        match (max_age, wants_value) {
            (Duration::ZERO, true) => Request::Get { key },
            (Duration::ZERO, false) => Request::Measure { key },
            _ => Request::Aged { key, max_age, wants_value },
        }
    }

    /// A bundle goes by its first.
    pub fn key(&self) -> Option<&Bytes> {
        match self {
            Request::Get { key }
            | Request::Measure { key }
            | Request::Aged { key, .. }
            | Request::Write(Write { key, .. }) => Some(key),
            Request::Bundle(writes) => writes.first().map(|first| &first.key),
            _ => None,
        }
    }

    pub fn writes(&self) -> &[Write] {
        match self {
            Request::Write(write) => std::slice::from_ref(write),
            Request::Bundle(writes) => writes,
            _ => &[],
        }
    }

    pub fn is_write(&self) -> bool {
        !self.writes().is_empty()
    }

    /// As opposed to an operator's.
    pub fn is_for_records(&self) -> bool {
        self.key().is_some() || matches!(self, Request::Scan { .. })
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Response {
    Value(Option<Record>),
    /// The same, for a caller that must know which of two overlapping gets has the later state.
    Ranked(Option<Record>, Rank),
    /// The key has a value of that length, which was not fetched.
    Long {
        version: Version,
        len: usize,
    },
    /// What a plain get would have answered at some moment, no longer ago than that.
    Aged(Duration, Box<Response>),
    Written(Written),
    /// For each of its writes, in their order.
    Bundle(Vec<Answer>),
    Page(Page),
    Changes(Result<Changes, FeedRefusal>),
    Located(Located),
    Status(Box<Status>),
    /// Only the nodes' statuses show what came of an order that was taken.
    Ordered {
        is_taken: bool,
    },
    /// An order like this one was given up, as it did not say what to do with these keys.
    Doubts(Doubts),
    Erasing(ErasureState),
}

impl Response {
    pub(crate) fn found(record: Option<Record>, rank: Option<Rank>) -> Response {
        match rank {
            Some(rank) => Response::Ranked(record, rank),
            None => Response::Value(record),
        }
    }

    /// Whether each of its records still matches its sum.
    pub fn is_sound(&self) -> bool {
        match self {
            Response::Value(record) | Response::Ranked(record, _) => record.iter().all(Record::is_sound),
            Response::Aged(_, response) => response.is_sound(),
            Response::Written(written) => written.previous.iter().all(Record::is_sound),
            Response::Bundle(answers) => answers.iter().flatten().all(Response::is_sound),
            Response::Page(Page { records, .. }) => records.iter().all(Record::is_sound),
            Response::Changes(Ok(Changes { records, replaced, .. })) => {
                records.iter().chain(replaced).all(Record::is_sound)
            }
            _ => true,
        }
    }

    /// Takes its rank off, if it has one.
    pub fn split_rank(self) -> (Response, Option<Rank>) {
        match self {
            Response::Ranked(record, rank) => (Response::Value(record), Some(rank)),
            response => (response, None),
        }
    }

    /// The bytes of stored values that it carries, if it is about one key.
    pub fn value_len(&self) -> usize {
        match self {
            Response::Value(Some(record))
            | Response::Ranked(Some(record), _)
            | Response::Written(Written { previous: Some(record), .. }) => record.value.len(),
            Response::Aged(_, response) => response.value_len(),
            _ => 0,
        }
    }

    /// Takes its age off, if it has one.
    pub fn split_age(self) -> (Response, Option<Duration>) {
        match self {
            Response::Aged(age, response) => (*response, Some(age)),
            response => (response, None),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Written {
    /// False if a condition failed.
    #[n(0)]
    pub applied: bool,
    /// The key's version afterwards.
    #[n(1)]
    pub version: Option<Version>,
    /// Whether the key existed before.
    #[n(2)]
    pub existed: Option<bool>,
    /// The record before, if it was asked for.
    #[n(3)]
    pub previous: Option<Record>,
    /// With this, `applied` says only whether the key changed.
    #[n(4)]
    pub edited: Option<Edited>,
}

impl Written {
    /// Whether the client is told that its write was turned down, as by a failed condition.
    pub fn is_rejection(&self) -> bool {
        !self.applied && self.edited.is_none_or(|edited| matches!(edited, Edited::Refused(_)))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Page {
    /// May be empty although more follow. With `keys_only`, the values are empty.
    #[n(0)]
    pub records: Vec<Record>,
    /// The first ID not covered, or `None` at the end of the span.
    #[n(1)]
    pub next: Option<Id>,
    /// `None` until the filter has been applied.
    #[n(2)]
    pub left_out: Option<LeftOut>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Located {
    /// The ID's clockwise successor.
    pub owner: Peer,
    /// Where the owner's range starts.
    pub predecessor: Id,
    /// The nodes that the ring calls for.
    pub replicas: Vec<Peer>,
    pub hops: u32,
}

/// Every failure but [`Failure::OutcomeUnknown`] means that a write was not applied, and never will be. None speaks
/// for the other tries of a tagged write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    #[error("keys are 1 to {KEY_LEN_MAX} bytes")]
    KeyLength,
    #[error("values are at most {VALUE_LEN_MAX} bytes")]
    ValueLength,
    #[error("this node has not joined the ring yet; try again, or use another node")]
    NotJoined,
    #[error(
        "the ring takes no such request until its records are on three hosts; add nodes on other hosts, give \
         --host to each machine of a LAN or VPN, or run a lone node, with --replicas 1 and no --join"
    )]
    TooFewHosts,
    #[error("too many requests are in flight, and {0}; slow down and try again")]
    Overloaded(super::Gate),
    #[error(
        "the request waited too long for this node, and was not begun; send it again, with fewer ahead of it on its connection"
    )]
    Overdue,
    #[error(
        "too few of the key's replicas answered in time; try again, and if it lasts run `ringkeep check`"
    )]
    Unavailable,
    #[error(
        "the line from the key's replicas to this node is too slow to carry its value by the deadline; use a node on \
         a faster line, or raise --deadline (--resp-deadline for Redis)"
    )]
    SlowLine,
    #[error(
        "a node that holds this key is at its disk cap, and no other has room; add a node, or raise --max-disk"
    )]
    NoRoom,
    #[error("this node joined with a read-only invitation; write through another node")]
    ReadOnly,
    #[error("this node is stopping; use another node")]
    Stopping,
    #[error(
        "the key's owner fell silent, and the write may yet take effect, even after a read; a conditional write settles it"
    )]
    OutcomeUnknown,
    #[error(transparent)]
    Tag(TagRefusal),
}

pub type Answer = Result<Response, Failure>;

/// Matches an answer to its request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(pub u64);
