//! Bad memory may change a value while it waits in a port. So its record is checked against its sum as a reply is made of
//! it. The reply keeps a *print*, which is a quicker hash, and is checked against that as it leaves.

use bytes::Bytes;
use ringkeep_core::{Answer, Failure, Record, Response};
use rustc_hash::FxHashMap;

/// A shorter value costs too little to hash for each get that shares it.
const SHARED_CHECK_LEN_MIN: usize = 1 << 10;

pub(crate) fn print(bytes: &[u8]) -> u64 {
    xxhash_rust::xxh3::xxh3_64(bytes)
}

/// A run of work with no wait in it, in which a long value is hashed once for all the gets that share it. It must not be
/// kept across a wait.
#[derive(Default)]
pub(crate) struct Stint {
    /// The latest long record, and whether it was sound. Those who share an answer come one after another.
    checked: Option<(Record, bool)>,
    /// By their addresses and lengths. It holds each value, so that no other takes its place.
    prints: FxHashMap<(usize, usize), (Bytes, u64)>,
}

impl Stint {
    /// Checks a get's long record, and takes its sum off. The answer must go straight on to [`expect`](crate::expected::expect).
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

    pub fn print(&mut self, value: &Bytes) -> u64 {
        if value.len() < SHARED_CHECK_LEN_MIN {
            return print(value);
        }
        let place = (value.as_ptr().addr(), value.len());
        self.prints.entry(place).or_insert_with(|| (value.clone(), print(value))).1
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
        assert!(passes(&mut Stint { checked: Some((altered.clone(), true)), ..stint }, &altered));
    }
}
