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
///
/// Every record comes this way to its reply, and bad memory may have changed it while the answer waited for its turn.
pub(crate) fn expect<T: Expected>(answer: Answer) -> Result<T, Failure> {
    match checked(answer)?.split_age() {
        (response, None) => T::take(response),
        (response, Some(age)) => T::take_aged(response, age),
    }
    .ok_or(Failure::OutcomeUnknown)
}

fn checked(answer: Answer) -> Answer {
    match answer? {
        response if response.is_sound() => Ok(response),
        Response::Written(_) | Response::Bundle(_) => Err(Failure::OutcomeUnknown),
        _ => Err(Failure::Unavailable),
    }
}

/// For an answer that many gets share. Its record is checked now and loses its sum, so that it is not hashed for each.
pub(crate) fn checked_once(answer: Answer) -> Answer {
    let mut response = checked(answer)?;
    let found = match &mut response {
        Response::Aged(_, found) => found,
        found => found,
    };
    if let Response::Value(Some(record)) = found {
        record.sum = None;
    }
    Ok(response)
}

#[test]
fn a_record_that_many_gets_share_is_checked_once() {
    let sound = Record::new("key".into(), "value".into(), "1".parse().unwrap()).with_sum();
    let shared = |record| checked_once(Ok(Response::Value(Some(record))));
    assert!(matches!(shared(sound.clone()), Ok(Response::Value(Some(Record { sum: None, .. })))));
    assert_eq!(shared(Record { value: "walue".into(), ..sound }), Err(Failure::Unavailable));
}

#[test]
fn a_record_that_has_changed_since_it_was_checked_reaches_no_reply() {
    let sound = Record::new("key".into(), "value".into(), "1".parse().unwrap()).with_sum();
    let failures = |record: Record| {
        let previous = Some(record.clone());
        [
            Response::Value(previous.clone()),
            Response::Aged(Duration::ZERO, Box::new(Response::Value(previous.clone()))),
            Response::Page(Page { records: vec![record], next: None, left_out: None }),
            Response::Written(Written {
                applied: true,
                version: None,
                existed: None,
                previous,
                edited: None,
            }),
        ]
        .map(|response| expect::<Response>(Ok(response)).err())
    };
    assert_eq!(failures(sound.clone()), [None; 4]);
    let (refused, unknown) = (Some(Failure::Unavailable), Some(Failure::OutcomeUnknown));
    assert_eq!(failures(Record { value: "walue".into(), ..sound }), [refused, refused, refused, unknown]);
}
