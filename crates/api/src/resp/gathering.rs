//! A reply that is put together as the answers for its keys come in.

use std::time::Duration;

use ringkeep_core::{Answer, Failure};
use ringkeep_node::Deadline;

use super::reply::{Reply, Shape};
use super::sets::Question;
use crate::memory::STRAINED_BYTES;
use crate::service::value_bytes;

/// A command that ran out of time with less than both of these served was not too long: the ring was in trouble.
const MANY_KEYS: usize = 1000;
const MANY_BYTES: usize = 1 << 20;

pub(super) struct Gathering {
    pub shape: Shape,
    /// Takes the place of the shape.
    pub question: Option<Question>,
    deadline: Deadline,
    keys: usize,
    missing: usize,
    so_far: Reply,
    failure: Option<Failure>,
    served: usize,
    served_bytes: usize,
    /// How long after the command's arrival a key was last served.
    served_after: Duration,
    is_too_large: bool,
}

impl Gathering {
    pub fn new(shape: Shape, keys: usize, deadline: Deadline) -> Gathering {
        Gathering {
            shape,
            question: None,
            deadline,
            keys,
            missing: keys,
            so_far: if shape == Shape::Values { Reply::Array(vec![Reply::Null; keys]) } else { Reply::Null },
            failure: None,
            served: 0,
            served_bytes: 0,
            served_after: Duration::ZERO,
            is_too_large: false,
        }
    }

    pub fn part(&mut self, answer: Answer) -> Result<Reply, Failure> {
        self.served_bytes += value_bytes(&answer);
        match &self.question {
            Some(question) => question.reply(answer),
            None => self.shape.part(answer),
        }
    }

    /// There was no room for the command to hold so much. Past the limit, that is nobody else's doing.
    pub fn note_no_room(&mut self, bytes: usize) {
        self.is_too_large |= bytes > STRAINED_BYTES;
    }

    /// Returns the reply once every key has its part.
    pub fn add(&mut self, place: usize, part: Result<Reply, Failure>) -> Option<Reply> {
        self.served += usize::from(part.is_ok());
        if part.is_ok() && self.keys > 1 {
            self.served_after = self.deadline.arrived.elapsed();
        }
        match (part, &mut self.so_far) {
            (Err(_), _) if self.failure == Some(Failure::OutcomeUnknown) => {}
            (Err(failure), _) => self.failure = Some(failure),
            (Ok(part), Reply::Array(parts)) => parts[place] = part,
            (Ok(Reply::Integer(more)), Reply::Integer(sum)) => *sum += more,
            (Ok(part), whole) => *whole = part,
        }
        self.missing -= 1;
        (self.missing == 0).then(|| match self.failure {
            None => std::mem::replace(&mut self.so_far, Reply::Null),
            Some(failure) => self.refusal(failure),
        })
    }

    /// A command that would fail again for its own length must not be told to try again.
    fn refusal(&self, failure: Failure) -> Reply {
        let Gathering { served, keys, deadline, .. } = self;
        let was_being_served = self.served_after > (deadline.begin_by - deadline.arrived) * 9 / 10;
        let is_too_slow = was_being_served && (*served >= MANY_KEYS || self.served_bytes >= MANY_BYTES);
        let too_slow =
            || format!("only {served} of {keys} keys fit in --resp-deadline; send fewer at a time");
        let partly = "UNKNOWN the command took effect on only some of its keys";
        Reply::error(match self.shape.writes() {
            true if is_too_slow => format!("{partly}: {}", too_slow()),
            true if *served > 0 => format!("{partly}: {failure}"),
            false if self.is_too_large => {
                format!(
                    "LIMIT the command and its reply take over {} MiB; send fewer keys at a time",
                    STRAINED_BYTES >> 20
                )
            }
            false if is_too_slow => format!("LIMIT {}", too_slow()),
            _ => return failure.into(),
        })
    }
}
