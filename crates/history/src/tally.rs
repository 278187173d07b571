//! Checks the history of a counter that only grows by one, or of the size of a set that only gains new members.
//!
//! Each answer names its own place in the order, so no search is needed.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Told {
    /// An increment, and the count that it made.
    Made(u64),
    Read(u64),
    /// An increment that may take effect at any later time.
    Unknown,
}

#[derive(Clone, Copy, Debug)]
pub struct Op {
    pub sent: u64,
    pub ended: u64,
    pub told: Told,
}

/// Leave out the increments that were refused.
pub fn check(ops: &[Op]) -> Result<(), String> {
    let mut unknown = Vec::from_iter(ops.iter().filter(|op| op.told == Told::Unknown).map(|op| op.sent));
    unknown.sort_unstable_by_key(|&sent| std::cmp::Reverse(sent));
    let place = |op: &Op| match op.told {
        Told::Made(count) => Some((count, false, op.sent, op.ended)),
        Told::Read(count) => Some((count, true, op.sent, op.ended)),
        Told::Unknown => None,
    };
    let mut known = Vec::from_iter(ops.iter().filter_map(place));
    known.sort_unstable();
    // The count so far, and the earliest moment at which all that precedes can have happened.
    let (mut count, mut earliest) = (0, 0);
    for (seen, is_read, sent, ended) in known {
        if !is_read && seen <= count {
            return Err(format!("two increments made {seen}"));
        }
        for missing in count + 1..seen + u64::from(is_read) {
            earliest = earliest.max(unknown.pop().ok_or(format!("no increment can have made {missing}"))?);
        }
        (count, earliest) = (seen, earliest.max(sent));
        if ended < earliest {
            return Err(format!(
                "{seen} was told at {ended}, before what precedes it was sent, at {earliest}"
            ));
        }
    }
    Ok(())
}

#[test]
fn a_lost_a_doubled_and_a_stale_count_are_found() {
    use Told::{Made, Read, Unknown};
    let in_turn = |told: &[Told]| {
        check(&Vec::from_iter(told.iter().zip(0..).map(|(&told, at)| Op { sent: at, ended: at, told })))
    };
    assert!(in_turn(&[Read(0), Made(1), Unknown, Read(1), Unknown, Made(3), Read(4)]).is_ok());
    for wrong in [[Made(1), Made(1), Read(1)], [Made(1), Made(3), Read(3)], [Made(1), Made(2), Read(1)]] {
        assert!(in_turn(&wrong).is_err(), "{wrong:?}");
    }
    assert!(in_turn(&[Read(1), Unknown]).is_err());
}
