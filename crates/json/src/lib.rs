//! Every JSON shape of the HTTP port. Any request may fail with a [`Problem`].
//!
//! | request | body or query | reply |
//! | --- | --- | --- |
//! | `GET`, `PUT`, `DELETE /v1/keys/{key}` | the value's bytes | 200 with the bytes; 201 or 204; 204 |
//! | `GET /v1/keys` | [`ListQuery`] | [`Listing`] |
//! | `POST /v1/list` | [`ListRequest`] | [`Listing`] |
//! | `GET`, `POST /v1/changes` | [`ChangesQuery`]; [`ChangesRequest`] | [`Changes`] |
//! | `POST /v1/batch/get` | [`BatchGet`] | [`BatchReply`] |
//! | `POST /v1/batch/put` | [`BatchPut`] | [`BatchReply`] |
//! | `POST /v1/batch/delete` | [`BatchDelete`] | [`BatchReply`] |
//! | `GET /v1/locate/{key}` | `?route=fingers` | [`Location`] |
//! | `GET /v1/ids/{id}` | `?route=fingers` | [`Location`] of an ID |
//! | `GET /v1/status` | | [`Status`] |
//! | `GET /v1/peers` | | [`Peers`] |
//! | `GET /v1/peers/{id}/status` | | [`Status`] of that node |
//! | `GET /v1/check` | | [`Check`], with 200 whatever it found |
//! | `GET /v1/ring` | | [`Ring`], likewise |
//! | `GET /v1/invitations` | | an array of [`Invitees`], likewise |
//! | `POST /v1/erase` | [`Erase`] | [`Erased`] |
//! | `POST /v1/leave` | | 202 with [`Status`], or 409 |
//! | `POST /v1/recover` | [`Recover`] | 202, or 200 with [`Doubts`] |
//! | `GET /v1/notices` | | an array of the signed orders in force |
//! | `POST /v1/announce` | [`Order`] | [`Announced`] |

mod changes;
mod check;
mod erasing;
pub mod fence;
pub mod receipt;
mod records;
mod ring;
mod scalars;
mod sets;
mod status;
pub mod tries;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

pub use changes::{
    CHANGES_LIMIT_MAX, CHANGES_WAIT_MAX, CURSOR_ALL, Change, Changes, ChangesQuery, ChangesRequest,
    FeedPlace, IdSpan, cursor_text, parse_cursor, time_text,
};
pub use check::{
    Altered, Bounds, Check, Domain, Finding, FindingKind, InvitationUse, Loss, LostRange, PastRecovery,
    RecoveryRisk, Survivor,
};
pub use erasing::{Erase, Erased, Holder};
pub use records::{
    BATCH_BODY_MAX, BATCH_ITEMS_MAX, BatchDelete, BatchGet, BatchPut, BatchReply, Delete, LIST_LIMIT_MAX,
    LeftOut, ListQuery, ListRequest, Listing, Outcome, Put, Record,
};
pub use ring::{Attention, Invitees, LostNode, Ring, Switch, Writer};
pub use scalars::{BadId, Blob, RingId};
pub use sets::{BatchPatch, KeyPatch, Patch, Patched, Set, SetPage, Value, members_of};
pub use status::{
    AWAITS_ROOM, Counters, HAS_SET_ASIDE, LACKS_HEIRS, Location, NOT_READY, Outage, Peer, Peers, Phase,
    Position, Process, Range, Status, problems,
};

/// The code of a get whose value its node would be too long in receiving, however often it were asked.
pub const SLOW_LINE: &str = "slow_line";

/// An error, as `application/problem+json` (RFC 9457).
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Problem {
    pub status: u16,
    pub title: String,
    /// The cause and the cure.
    pub detail: String,
    /// A stable name for programs, such as `no_such_key`, `overloaded` or `outcome_unknown`.
    pub code: String,
}

/// What a client's token may do.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Token {
    /// Recorded as the writer of its changes.
    pub name: Option<String>,
    pub may_write: bool,
    /// With any, it reaches only the keys that begin with one.
    pub prefixes: Vec<Blob>,
    /// As in the status, which a confined token can't read.
    pub lineage: String,
}

/// Rebuilds the IDs from `first` to `last` from the replicas that still answer. It may lose writes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Recover {
    pub first: RingId,
    pub last: RingId,
    /// Only if a majority of its disks is intact. It then loses nothing, unless one of them is an older copy.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub intact: bool,
    /// The authority's signed order, which repeats the fields above and names the copies to use.
    pub order: Blob,
}

/// The keys for which a recovery stopped: a damaged disk may have seen them deleted, or may merely have lost them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Doubts {
    pub count: u64,
    /// How many of them had been deleted, as far as that disk's counts show.
    pub deleted: u64,
    /// The next of their names, after as many as the order says that it has.
    pub keys: Vec<Blob>,
}

/// An order to spread through the ring, such as a revocation.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Order {
    /// Signed by the ring's authority.
    pub order: Blob,
    /// Takes a retirement even if it undoes revocations that it does not list.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub now: bool,
}

/// The reply to an [`Order`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Announced {
    /// Another node of the ring has the order too, if there is any.
    pub confirmed: bool,
    /// No retirement of a key can undo it, if it is a revocation.
    #[serde(default)]
    pub stored: bool,
}

/// A request with this header is served only by a node whose [`Status::lineage`] it gives, which repeats it in the
/// reply. Others answer 421.
pub const LINEAGE_HEADER: &str = "ringkeep-lineage";
/// A request's header with the ID of the key in its path, which a proxy may have rewritten.
pub const KEY_ID_HEADER: &str = "ringkeep-key-id";
/// Lets a get be answered with a state that its key has had within so many seconds.
pub const MAX_AGE_HEADER: &str = "ringkeep-max-age";
/// Shortens a read's deadline to so many milliseconds.
pub const TIMEOUT_HEADER: &str = "ringkeep-timeout";
