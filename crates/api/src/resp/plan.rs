//! What a command comes to, and the refusals that commands share.

use std::time::Duration;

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

    /// A write is refused, as it would likely be made from an old read, or be missed by the next.
    pub fn allow_age(&mut self, max_age: Duration) -> Result<(), Reply> {
        let actions = match self {
            Plan::Keys(_, actions) => &mut actions[..],
            Plan::Set(_, get) => std::slice::from_mut(get),
            _ => &mut [],
        };
        let refusal = || {
            Reply::error("READONLY this connection has sent READONLY; send READWRITE, or write on another")
        };
        actions
            .iter_mut()
            .try_for_each(|action| action.max_age_mut().map(|it| *it = max_age).ok_or_else(refusal))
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
