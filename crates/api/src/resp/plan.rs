//! What a command comes to, and the refusals that commands share.

use smallvec::SmallVec;

use super::reply::{Reply, Shape, quote};
use super::scan::Scan;
use super::sets::Question;
use crate::sequencer::Action;

pub(super) enum Plan {
    Reply(Reply),
    Keys(Shape, SmallVec<[Action; 1]>),
    /// The action is a get of its key.
    Set(Question, Action),
    Scan(Scan),
    /// Sends the reply, and then closes the connection.
    Quit(Reply),
}

impl Plan {
    pub fn writes(&self) -> bool {
        matches!(self, Plan::Keys(shape, _) if shape.writes())
    }
}

pub(super) type Planned = Result<Plan, Reply>;

pub(super) fn wrong_arity(name: &str) -> Reply {
    Reply::error(format!("ERR wrong number of arguments for '{name}' command"))
}

pub(super) const NO_EXPIRY: &str = "records never expire";

pub(super) fn unsupported(name: &[u8], reason: &str) -> Reply {
    Reply::error(format!("UNSUPPORTED {} is not supported: {reason}", quote(name)))
}
