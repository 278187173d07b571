//! The commands of sets and counters.

use std::time::Duration;

use bytes::Bytes;
use ringkeep_core::{Answer, Change, Edit, Failure, Members, Misfit, Record, parse_integer};

use super::glob::glob_matches;
use super::keys::one;
use super::plan::{Plan, Planned};
use super::reply::{Reply, SYNTAX_ERROR, Shape};
use super::scan::{parse_count, parse_pattern};
use crate::expected::expect;
use crate::sequencer::Action;
use crate::service::check_key;

/// Matching may take a step for each pair of bytes, on the thread that serves every client.
const MATCH_STEPS_MAX: usize = 32 << 20;

impl From<Misfit> for Reply {
    fn from(misfit: Misfit) -> Reply {
        match misfit {
            Misfit::IsSet | Misfit::IsPlain => {
                Reply::error("WRONGTYPE Operation against a key holding the wrong kind of value")
            }
            Misfit::NotInteger => Reply::error("ERR value is not an integer or out of range"),
            Misfit::Overflow => Reply::error("ERR increment or decrement would overflow"),
            Misfit::SetTooLarge => Reply::error(format!("LIMIT {misfit}")),
        }
    }
}

/// `INCR` and `INCRBY` with a `sign` of 1, and `DECR` and `DECRBY` with -1.
pub(super) fn increment(args: &[Bytes], sign: i64) -> Planned {
    let step = args.get(1).map_or(Some(1), |step| parse_integer(step)).ok_or(Misfit::NotInteger)?;
    let step = step.checked_mul(sign).ok_or(Reply::error("ERR decrement would overflow"))?;
    one(Shape::Edited, args, Change::Edit(Edit::Increment(step)), None)
}

pub(super) fn change_members(args: &[Bytes], adds: bool) -> Planned {
    let (named, none) = (Members::new(args[1..].iter().map(|member| &member[..])), Members::new([]));
    let (add, remove) = if adds { (named, none) } else { (none, named) };
    one(Shape::Edited, args, Change::Edit(Edit::Members { add, remove }), None)
}

/// What a command wants to know of a set.
pub(super) enum Question {
    Members,
    Count,
    Has(Vec<u8>),
    /// One call lists it all, as in Redis for a small set, since every call would read it all.
    Scan {
        pattern: Option<Bytes>,
    },
}

impl Question {
    pub fn about(self, key: &[u8]) -> Planned {
        check_key(key)?;
        Ok(Plan::Set(self, Action::Get(Bytes::copy_from_slice(key), Duration::ZERO)))
    }

    pub fn held_len(&self) -> usize {
        match self {
            Question::Has(member) => member.len(),
            Question::Scan { pattern: Some(pattern) } => pattern.len(),
            _ => 0,
        }
    }

    /// The most that its reply takes, for a set of so many bytes.
    pub fn steps(&self, set_len: usize) -> usize {
        match self {
            Question::Count => 0,
            Question::Scan { pattern: Some(pattern) } => set_len * pattern.len(),
            _ => set_len,
        }
    }

    pub fn reply(&self, answer: Answer) -> Result<Reply, Failure> {
        let value = match expect::<Option<Record>>(answer)? {
            Some(record) if !record.is_set() => return Ok(Misfit::IsPlain.into()),
            record => record.map(|record| record.value).unwrap_or_default(),
        };
        let mut members = Members::each_in(&value);
        Ok(match self {
            Question::Members => Reply::members(members, true),
            Question::Count => Reply::Integer(Members::count_in(&value) as i64),
            Question::Has(member) => Reply::Integer(members.any(|it| it == member).into()),
            Question::Scan { .. } if self.steps(value.len()) > MATCH_STEPS_MAX => {
                Reply::error("LIMIT the pattern is too long for so large a set")
            }
            Question::Scan { pattern } => {
                let matches = |member: &&[u8]| pattern.as_ref().is_none_or(|it| glob_matches(it, member));
                Reply::Array(vec![Reply::text("0"), Reply::members(members.filter(matches), false)])
            }
        })
    }
}

pub(super) fn scan(args: &[Bytes]) -> Planned {
    super::parser::parse_number::<u64>(&args[1]).ok_or(Reply::error("ERR invalid cursor"))?;
    let mut pattern = None;
    for option in args[2..].chunks(2) {
        let [name, value] = option else { return Err(SYNTAX_ERROR) };
        match &name.to_ascii_lowercase()[..] {
            b"match" => pattern = Some(parse_pattern(value)?),
            b"count" => drop(parse_count(value)?),
            _ => return Err(SYNTAX_ERROR),
        }
    }
    Question::Scan { pattern }.about(&args[0])
}
