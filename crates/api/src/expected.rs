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
/// Bad memory may have changed a record while its answer waited, so this checks it, unless a [stint](crate::stint) just has.
pub(crate) fn expect<T: Expected>(answer: Answer) -> Result<T, Failure> {
    let response = answer?;
    if !response.is_sound() {
        let has_written = matches!(response, Response::Written(_) | Response::Bundle(_));
        return Err(if has_written { Failure::OutcomeUnknown } else { Failure::Unavailable });
    }
    match response.split_age() {
        (response, None) => T::take(response),
        (response, Some(age)) => T::take_aged(response, age),
    }
    .ok_or(Failure::OutcomeUnknown)
}

#[test]
fn a_record_that_has_changed_since_it_was_checked_reaches_no_reply() {
    let sound = Record::new("key".into(), "value".into(), "1".parse().unwrap()).with_sum();
    let failures = |record: Record| {
        let previous = Some(record.clone());
        let changes = |records, replaced| {
            Response::Changes(Ok(Changes {
                records,
                replaced,
                reread: Vec::new(),
                forgotten_until: ringkeep_core::Tick(0),
                now: None,
                lagging: Vec::new(),
                is_caught_up: true,
                cursor: ringkeep_core::Cursor {
                    lineage: ringkeep_core::Lineage(1),
                    serial: 0,
                    steps: Vec::new(),
                },
            }))
        };
        [
            changes(vec![record.clone()], Vec::new()),
            changes(Vec::new(), vec![record.clone()]),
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
    assert_eq!(failures(sound.clone()), [None; 6]);
    let (refused, unknown) = (Some(Failure::Unavailable), Some(Failure::OutcomeUnknown));
    let altered = Record { value: "walue".into(), ..sound };
    assert_eq!(failures(altered), [refused, refused, refused, refused, refused, unknown]);
}
