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
/// Bad memory may have changed a record while its answer waited, so this checks it, unless a [`Stint`] just has.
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

/// A shorter value costs too little to hash for each get that shares it.
const SHARED_CHECK_LEN_MIN: usize = 1 << 10;

/// A run of replies that are made with no wait between them. It must not be kept across one.
///
/// Gets that share an answer come one after another, so a long record is hashed once for all those of a stint.
#[derive(Default)]
pub(crate) struct Stint {
    /// The latest long record, and whether it was sound.
    checked: Option<(Record, bool)>,
}

impl Stint {
    /// Checks a get's long record, and takes its sum off. The answer must go straight on to [`expect`].
    pub fn check(&mut self, mut answer: Answer) -> Answer {
        let found = match &mut answer {
            Ok(Response::Aged(_, found)) => found,
            Ok(found) => found,
            Err(_) => return answer,
        };
        if let Response::Value(Some(record)) = found
            && record.value.len() >= SHARED_CHECK_LEN_MIN
        {
            self.checked.take_if(|(checked, _)| !is_same_in_memory(checked, record));
            if !self.checked.get_or_insert_with(|| (record.clone(), record.is_sound())).1 {
                return Err(Failure::Unavailable);
            }
            record.sum = None;
        }
        answer
    }
}

fn is_same_in_memory(one: &Record, other: &Record) -> bool {
    std::ptr::eq(&one.value[..], &other.value[..])
        && (&one.key, one.version, one.kind, one.sum) == (&other.key, other.version, other.kind, other.sum)
}

#[test]
fn a_stint_hashes_a_shared_record_once_and_takes_no_other_for_it() {
    let value = vec![b'v'; SHARED_CHECK_LEN_MIN];
    let sound = Record::new("key".into(), value.clone().into(), "1".parse().unwrap()).with_sum();
    let passes = |stint: &mut Stint, record: &Record| {
        let answer = stint.check(Ok(Response::Value(Some(record.clone()))));
        assert!(matches!(answer, Ok(Response::Value(Some(Record { sum: None, .. }))) | Err(_)));
        answer.is_ok()
    };
    let other_value = Record { value: value.to_ascii_uppercase().into(), ..sound.clone() };
    let other_version = Record { version: "2".parse().unwrap(), ..sound.clone() };
    for altered in [other_value, other_version] {
        let mut stint = Stint::default();
        let verdicts = [&sound, &altered, &altered, &sound].map(|record| passes(&mut stint, record));
        assert_eq!(verdicts, [true, false, false, true]);
        // Only a record that is not hashed again could pass by a false verdict.
        assert!(passes(&mut Stint { checked: Some((altered.clone(), true)) }, &altered));
    }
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
