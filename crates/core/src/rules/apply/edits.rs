//! What an edit makes of a key's value.

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64;

use crate::types::{Edit, Edited, Members, Misfit, Record, RecordKind, SET_LEN_MAX, Version, parse_integer};

pub(super) enum Next {
    Same,
    Absent,
    Value(Record),
}

/// One that `follows_another` writer's change makes a new state even if it finds its work done.
pub(super) fn edit(
    key: &Bytes,
    id: Version,
    edit: &Edit,
    live: Option<&Record>,
    follows_another: bool,
) -> (Next, Edited) {
    let edited = match edit {
        Edit::Increment(step) => increment(key, version_after(id, live), *step, live),
        Edit::Members { add, remove } => {
            change_members(key, version_after(id, live), add, remove, live, follows_another)
        }
    };
    edited.unwrap_or_else(|misfit| (Next::Same, Edited::Refused(misfit)))
}

/// Two orderers may apply one edit to different values. Only one of those is chosen, but caches and digests may meet both.
fn version_after(id: Version, live: Option<&Record>) -> Version {
    let old = live.map_or(0, |it| it.version.bits());
    Version { serial: xxh3_64([id.bits(), old].map(u128::to_be_bytes).as_flattened()), ..id }
}

fn increment(
    key: &Bytes,
    version: Version,
    step: i64,
    live: Option<&Record>,
) -> Result<(Next, Edited), Misfit> {
    let old = match live {
        None => 0,
        Some(record) if record.is_set() => return Err(Misfit::IsSet),
        Some(record) => parse_integer(&record.value).ok_or(Misfit::NotInteger)?,
    };
    let sum = old.checked_add(step).ok_or(Misfit::Overflow)?;
    Ok((Next::Value(Record::new(key.clone(), sum.to_string().into(), version)), Edited::Number(sum)))
}

fn change_members(
    key: &Bytes,
    version: Version,
    add: &Members,
    remove: &Members,
    live: Option<&Record>,
    follows_another: bool,
) -> Result<(Next, Edited), Misfit> {
    if live.is_some_and(|record| !record.is_set()) {
        return Err(Misfit::IsPlain);
    }
    let (mut members, remove) =
        (live.map_or(Vec::new(), |it| Members::within(&it.value)), Members::within(&remove.0));
    let (before, mut add) = (members.len(), Members::within(&add.0));
    add.retain(|member| members.binary_search(member).is_err() && remove.binary_search(member).is_err());
    members.retain(|member| remove.binary_search(member).is_err());
    let (added, removed) = (add.len() as u32, (before - members.len()) as u32);
    members.extend(add);
    let edited = Edited::Members { added, removed, count: members.len() as u32 };
    let next = match () {
        _ if added + removed == 0 && !follows_another => Next::Same,
        _ if members.is_empty() => Next::Absent,
        _ => Next::Value(set(key, version, Members::new(members).0)?),
    };
    Ok((next, edited))
}

pub(super) fn set(key: &Bytes, version: Version, value: Bytes) -> Result<Record, Misfit> {
    if value.len() > SET_LEN_MAX {
        return Err(Misfit::SetTooLarge);
    }
    Ok(Record { kind: RecordKind::Set, ..Record::new(key.clone(), value, version.for_a_set()) })
}
