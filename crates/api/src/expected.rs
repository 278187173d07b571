//! Takes from an answer the kind of response that its request calls for.

use std::time::Duration;

use ringkeep_core::{
    Answer, Changes, ErasureState, Failure, FeedRefusal, Located, Page, Record, Response, Status, Version,
    Written,
};

/// What one kind of request is answered with.
pub(crate) trait Expected: Sized {
    fn take(response: Response) -> Option<Self>;

    /// For the answer to a get that allowed an age.
    fn take_aged(response: Response, _age: Duration) -> Option<Self> {
        Self::take(response)
    }
}

macro_rules! expected {
    ($($variant:ident => $type:ty),*) => {$(
        impl Expected for $type {
            fn take(response: Response) -> Option<Self> {
                match response {
                    Response::$variant(inner) => Some(inner),
                    _ => None,
                }
            }
        }
    )*};
}

expected!(Value => Option<Record>, Written => Written, Page => Page, Located => Located, Status => Box<Status>);
expected!(Changes => Result<Changes, FeedRefusal>, Erasing => ErasureState);

/// A response, and its age if it came from a copy.
pub(crate) struct Dated<T>(pub T, pub Option<Duration>);

impl<T: Expected> Expected for Dated<T> {
    fn take(response: Response) -> Option<Self> {
        Some(Dated(T::take(response)?, None))
    }

    fn take_aged(response: Response, age: Duration) -> Option<Self> {
        Some(Dated(T::take(response)?, Some(age)))
    }
}

impl Expected for Response {
    fn take(response: Response) -> Option<Self> {
        Some(response)
    }
}

/// What a read has shown of a record, whose value it may not have brought.
pub(crate) struct Measure {
    pub version: Version,
    pub len: usize,
}

impl Measure {
    /// `None` for the answer to anything but a plain read.
    pub fn of(response: &Response) -> Option<Option<Measure>> {
        match response {
            Response::Value(record) => {
                Some(record.as_ref().map(|it| Measure { version: it.version, len: it.value.len() }))
            }
            &Response::Long { version, len } => Some(Some(Measure { version, len })),
            _ => None,
        }
    }
}

impl Expected for Option<Measure> {
    fn take(response: Response) -> Option<Self> {
        Measure::of(&response)
    }
}

/// An answer of the wrong kind tells nothing about what happened.
pub(crate) fn expect<T: Expected>(answer: Answer) -> Result<T, Failure> {
    match answer?.split_age() {
        (response, None) => T::take(response),
        (response, Some(age)) => T::take_aged(response, age),
    }
    .ok_or(Failure::OutcomeUnknown)
}
