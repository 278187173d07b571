//! Where a record with no authority may be stored. This is all of copying that safety rests on.

use std::collections::BTreeMap;

use crate::replica::env::Env;
use crate::rules::Slot;
use crate::types::{Id, Record, Span, Stamp, Summary, kept};

/// A short name for one version of one key. If two collide, a record stays wrong until the sweep mends it.
pub(super) fn fingerprint(id: Id, record: &Record) -> u32 {
    Summary::of(id, record).digest as u32
}

/// The parts of a span that take loose records, each with the floor above which a key's state counts.
///
/// A node answers for nothing where it has no seat. Where it is hollow, it answers only for the writes that it
/// has accepted, unless it owns the span: an owner compares its whole copy with a quorum's, and then trusts it.
pub(super) fn open_parts(env: &Env, span: Span) -> Vec<(Span, Option<Stamp>)> {
    let open = |(part, slot)| match slot {
        None | Some(Slot::Fence(_)) => Some((part, None)),
        Some(Slot::Held(held)) => {
            let is_owner = held.roster.owner(held.promised).1 == env.cx.me.boot;
            let is_open = (held.hollow || !kept("a-copy-spares-full-members"))
                && !(is_owner && kept("a-copy-spares-an-owner"));
            is_open.then_some((part, Some(held.floor)))
        }
    };
    env.disk.slots.parts(span).into_iter().filter_map(open).collect()
}

/// Records under no slot pass for salvaged ones, and are kept. A fence that refuses nothing shows, after a restart
/// too, that these are spare copies.
pub(super) fn mark_as_spare(env: &mut Env, span: Span) {
    for (part, _) in env.disk.slots.parts(span).into_iter().filter(|(_, slot)| slot.is_none()) {
        env.disk.slots.set(part, Slot::Fence(0));
    }
}

/// Adds `records` to a span and removes those with `stale` fingerprints, wherever that changes nothing that counts.
pub(super) fn store(env: &mut Env, span: Span, records: &[Record], stale: &[u32]) {
    let mut arrived: BTreeMap<Id, Record> =
        records.iter().map(|record| (Id::of_key(&record.key), record.clone())).collect();
    for (part, floor) in open_parts(env, span) {
        let mut own: BTreeMap<Id, (Stamp, Option<Record>)> =
            env.disk.tombstones(part).map(|(id, stamp)| (id, (stamp, None))).collect();
        own.extend(env.disk.records(part).into_iter().map(|(id, stamp, record)| (id, (stamp, Some(record)))));

        let is_stale = |id: Id, record: &Record| stale.contains(&fingerprint(id, record));
        let mut changes: BTreeMap<Id, Option<Record>> = (own.iter())
            .filter(|(id, (_, record))| record.as_ref().is_some_and(|record| is_stale(**id, record)))
            .map(|(id, _)| (*id, None))
            .collect();
        changes.extend(arrived.extract_if(part.range(), |_, _| true).map(|(id, record)| (id, Some(record))));
        for (id, new) in changes {
            let (stamp, old) = own.remove(&id).unwrap_or_default();
            if floor.is_none_or(|floor| stamp <= floor) || !kept("a-copy-spares-accepted-writes") {
                env.disk.replace_record(id, old.as_ref(), new.map(|record| (Stamp::default(), record)));
            }
        }
    }
}
