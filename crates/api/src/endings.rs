//! What a sequence's write that did not take effect is told, and what follows for the later ones of its key.

use std::collections::HashMap;

use bytes::Bytes;
use ringkeep_core::{Answer, Failure, Response, TagRefusal, Write, Written};
use ringkeep_node::{Deadline, Handle};

use crate::sequencer::Action;

pub(crate) struct Endings {
    node: Handle,
    /// In a batch, the keys with a write that another try of the batch may apply.
    unsettled: Option<HashMap<Bytes, Failure>>,
}

impl Endings {
    pub fn new(node: Handle) -> Endings {
        Endings { node, unsettled: None }
    }

    pub fn of_batch(node: Handle) -> Endings {
        Endings { node, unsettled: Some(HashMap::new()) }
    }

    /// Returns the client's answer.
    pub fn settle(&mut self, action: &Action, deadline: Deadline, answer: Answer) -> Answer {
        if action.is_get() || matches!(answer, Ok(Response::Written(Written { applied: true, .. }))) {
            return answer;
        }
        let answer = if self.node.may_have_forgotten(deadline.arrived) {
            Err(Failure::OutcomeUnknown)
        } else {
            answer
        };
        let bar = match answer {
            Ok(_) | Err(Failure::ValueLength | Failure::Tag(TagRefusal::Reused)) => return answer,
            Err(Failure::OutcomeUnknown) => Failure::Unavailable,
            Err(failure) => failure,
        };
        if let Some(unsettled) = &mut self.unsettled {
            unsettled.insert(action.key().clone(), bar);
        }
        answer
    }

    /// Why a write must not begin. The next try would only replay it, after applying the one that should precede it.
    pub fn bar_to(&self, action: &Action) -> Option<Failure> {
        let Action::Write(Write { key, tag: Some(_), .. }) = action else { return None };
        self.unsettled.as_ref()?.get(key).copied()
    }
}
