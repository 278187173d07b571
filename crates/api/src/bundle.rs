//! Writes of one batch that go to the node as one request, and so are one call of its sequencer.

use ringkeep_core::{Answer, Failure, Request, Response};
use ringkeep_node::Deadline;

use crate::sequencer::{Action, Tag};

/// No other command of its sequencer has any of its keys.
pub(crate) struct Bundle {
    pub writes: Vec<(Tag, Action)>,
    pub deadline: Deadline,
}

impl Bundle {
    pub fn bytes(&self) -> usize {
        self.writes.iter().map(|(_, write)| write.bytes()).sum()
    }

    pub fn request(&self) -> Request {
        let write =
            |(_, it): &(Tag, Action)| if let Action::Write(write) = it { Some(write.clone()) } else { None };
        Request::Bundle(self.writes.iter().filter_map(write).collect())
    }

    /// Each write with its part of the node's answer.
    pub fn share(self, answer: Answer) -> impl Iterator<Item = ((Tag, Action), Answer)> {
        let answers = match answer {
            Ok(Response::Bundle(answers)) if answers.len() == self.writes.len() => answers,
            Ok(_) => vec![Err(Failure::OutcomeUnknown); self.writes.len()],
            Err(failure) => vec![Err(failure); self.writes.len()],
        };
        self.writes.into_iter().zip(answers)
    }
}
