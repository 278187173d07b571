//! Takes from an answer the kind of response that its request calls for.

use ringkeep_core::{
    Answer, Changes, Failure, FeedRefusal, Located, Page, Record, Response, Status, Version, Written,
};

/// What one kind of request is answered with.
pub(crate) trait Expected: Sized {
    fn take(response: Response) -> Option<Self>;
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
expected!(Changes => Result<Changes, FeedRefusal>);

/// What a read has shown of a record, whose value it may not have brought.
pub(crate) struct Measure {
    pub version: Version,
    pub len: usize,
}

impl Measure {
    /// `None` for the answer to anything but a read.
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
    T::take(answer?).ok_or(Failure::OutcomeUnknown)
}
