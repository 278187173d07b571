//! Takes from an answer the kind of response that its request calls for.

use ringkeep_core::{Answer, Failure, Located, Page, Record, Response, Status, Written};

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

/// An answer of the wrong kind tells nothing about what happened.
pub(crate) fn expect<T: Expected>(answer: Answer) -> Result<T, Failure> {
    T::take(answer?).ok_or(Failure::OutcomeUnknown)
}
