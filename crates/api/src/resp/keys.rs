//! What the commands that touch keys ask of the ring.

use std::time::Duration;

use bytes::Bytes;
use ringkeep_core::{Change, Condition, Failure, Write};
use smallvec::smallvec;

use super::plan::{NO_EXPIRY, Plan, Planned, unsupported, wrong_arity};
use super::reply::{Reply, SYNTAX_ERROR, Shape};
use crate::sequencer::Action;
use crate::service::{check_key, write};

/// Copies an argument, so that whoever keeps it doesn't pin the connection's whole buffer.
fn detach(arg: &[u8]) -> Bytes {
    Bytes::copy_from_slice(arg)
}

pub(super) fn put(args: &[Bytes]) -> Change {
    Change::Put(detach(&args[1]))
}

fn each_key(shape: Shape, keys: &[Bytes], action: impl Fn(Bytes) -> Action) -> Planned {
    keys.iter().try_for_each(|key| check_key(key))?;
    Ok(Plan::Keys(shape, keys.iter().map(|key| action(detach(key))).collect()))
}

pub(super) fn gets(shape: Shape, keys: &[Bytes]) -> Planned {
    let read = if matches!(shape, Shape::Value | Shape::Values) { Action::Get } else { Action::Measure };
    each_key(shape, keys, |key| read(key, Duration::ZERO))
}

pub(super) fn deletes(keys: &[Bytes]) -> Planned {
    each_key(Shape::CountDeleted, keys, |key| Action::Write(write(key, Change::Delete, Vec::new())))
}

pub(super) fn delete_if_equal(args: &[Bytes]) -> Planned {
    one(Shape::CountApplied, args, Change::Delete, Some(Condition::ValueIs(detach(&args[1]))))
}

pub(super) fn delete_on_condition(args: &[Bytes]) -> Planned {
    match args {
        [_] => deletes(args),
        [key, option, value] => match &option.to_ascii_lowercase()[..] {
            b"ifeq" => delete_if_equal(&[key.clone(), value.clone()]),
            b"ifne" | b"ifdeq" | b"ifdne" => Err(unsupported(option, "use IFEQ")),
            _ => Err(SYNTAX_ERROR),
        },
        _ => Err(wrong_arity("delex")),
    }
}

pub(super) fn one(shape: Shape, args: &[Bytes], change: Change, condition: Option<Condition>) -> Planned {
    check_key(&args[0])?;
    let write = write(detach(&args[0]), change, Vec::from_iter(condition));
    Ok(Plan::Keys(
        shape,
        smallvec![Action::Write(Write { wants_previous: shape == Shape::Previous, ..write })],
    ))
}

/// A `SET` with no option has only one answer, so no client can take its `ERR` for another.
pub(super) fn plain_set_refusal(limit: Failure) -> Reply {
    Reply::error(format!("ERR {limit}"))
}

pub(super) fn set(args: &[Bytes]) -> Planned {
    if let [key, _] = args {
        check_key(key).map_err(plain_set_refusal)?;
    }
    let (mut shape, mut condition) = (Shape::OkIfApplied, None);
    let mut options = args[2..].iter();
    while let Some(option) = options.next() {
        let wanted = match &option.to_ascii_lowercase()[..] {
            b"nx" => Condition::Absent,
            b"xx" => Condition::Present,
            b"ifeq" => Condition::ValueIs(detach(options.next().ok_or(SYNTAX_ERROR)?)),
            b"get" => {
                shape = Shape::Previous;
                continue;
            }
            b"keepttl" => continue,
            b"ex" | b"px" | b"exat" | b"pxat" => return Err(unsupported(option, NO_EXPIRY)),
            b"ifne" | b"ifdeq" | b"ifdne" => return Err(unsupported(option, "use IFEQ")),
            _ => return Err(SYNTAX_ERROR),
        };
        if *condition.get_or_insert_with(|| wanted.clone()) != wanted {
            return Err(SYNTAX_ERROR);
        }
    }
    one(shape, args, put(args), condition)
}
