//! Where a record with no authority may be stored. This is all of copying that safety rests on.

use std::collections::BTreeMap;

use crate::replica::env::Env;
use crate::replica::{aside, dropped};
use crate::rules::{Cell, Slot};
use crate::types::{Contact, Id, Record, Span, Stamp, digest_of, kept};
use crate::wire::{Dates, Unproven};

/// A short name for one version of one key. If two collide, a record stays wrong until the sweep mends it.
pub(super) fn fingerprint(id: Id, record: &Record) -> u32 {
    digest_of(id, record.name()) as u32
}

/// The parts of a span that take loose records, each with the floor above which a key's state counts.
///
/// A node answers for nothing where it has no seat. Where it is hollow, it answers only for the writes that it
/// has accepted, unless it owns the span: an orderer compares its whole copy with a quorum's, and then trusts it.
pub(super) fn open_parts(env: &Env, span: Span) -> Vec<(Span, Option<Stamp>)> {
    let open = |(part, slot)| match slot {
        None | Some(Slot::Fence(_)) => Some((part, None)),
        Some(Slot::Held(held)) => {
            let is_orderer = held.roster.orderer(held.promised).1 == env.cx.me.boot;
            let is_open = (held.hollow || !kept("a-copy-spares-full-members"))
                && !(is_orderer && kept("a-copy-spares-an-orderer"));
            is_open.then_some((part, Some(held.floor)))
        }
    };
    env.disk.slots.parts(span).into_iter().filter_map(open).collect()
}

/// Records under no slot pass for salvaged ones, and are kept. Where there are none, a fence that refuses nothing
/// shows, after a restart too, that those to come are spare copies.
pub(crate) fn mark_as_spare(env: &mut Env, span: Span) {
    for (part, _) in env.disk.slots.parts(span).into_iter().filter(|(_, slot)| slot.is_none()) {
        if env.disk.summary(part).is_some_and(|own| own.count == 0) {
            env.disk.slots.set(part, Slot::Fence(0));
        }
    }
}

/// Adds `records` to a span and removes those with `stale` fingerprints, wherever that changes nothing that counts.
/// A chunk may be late, or its source behind, so it changes no key that is dated later. `None` if the records are cold.
pub(super) fn store(
    env: &mut Env,
    span: Span,
    (records, dates): (&[Record], Option<&Dates>),
    stale: &[u32],
    (unproven, sources): (Option<Unproven>, &[Contact]),
) -> Option<()> {
    let date_of = |place| dates.map(|dates| *dates.above.get(&place).unwrap_or(&dates.floor));
    let mut arrived: BTreeMap<Id, _> = (records.iter().enumerate())
        .map(|(place, record)| (Id::of_key(&record.key), (Some(record.clone()), date_of(place))))
        .collect();
    for (part, floor) in open_parts(env, span) {
        let mut own = env.disk.dated_cells(part)?;
        let is_stale = |id: Id, record: &Record| stale.contains(&fingerprint(id, record));
        let mut changes: BTreeMap<Id, _> = (own.iter())
            .filter(|(id, (cell, _))| cell.record.as_ref().is_some_and(|record| is_stale(**id, record)))
            .map(|(id, _)| (*id, (None, dates.map(|dates| dates.floor))))
            .collect();
        changes.extend(arrived.extract_if(part.range(), |_, _| true));
        for (id, (new, date)) in changes {
            let (Cell { stamp, record: old }, own_date) = own.remove(&id).unwrap_or_default();
            let is_older = date.is_some_and(|date| date < own_date.unwrap_or(stamp));
            let counts = floor.is_some_and(|floor| stamp > floor) && kept("a-copy-spares-accepted-writes");
            if !counts && !is_older {
                aside::keep_if_unproven(env, unproven, (id, stamp), old.as_ref(), new.as_ref());
                new.iter().for_each(|record| dropped::look_for_gap(env, id, record, sources));
                env.disk.copy_record(id, old.as_ref(), new, date);
                env.disk.swept.remove(id..=id);
            }
        }
    }
    Some(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replica::env::Bench;
    use crate::rules::Holding;
    use crate::types::{Boot, Peer, PeerInfo, Roster, RosterInfo, Version, test_peer};

    fn record(serial: u64) -> Record {
        Record::new("k".into(), "v".into(), Version { boot: Boot(1), serial })
    }

    fn dated(seq: u64) -> Dates {
        Dates { floor: Stamp { seq, ..Stamp::first(5) }, above: BTreeMap::new() }
    }

    /// A seat for the bench's node, under that node or another.
    fn seat(is_orderer: bool, hollow: bool) -> Slot {
        let other = Peer::new(PeerInfo { boot: Boot(2), ..(*test_peer(2, "b")).clone() });
        let (seats, lead) = (vec![test_peer(1, "a"), other], u8::from(!is_orderer));
        let info = RosterInfo { epoch: 5, lead, ..RosterInfo::first(seats) };
        Slot::Held(Holding::new(Roster::new(info), hollow))
    }

    /// The version that a key is left with, when a chunk with no dates brings version 2 or says that the key has none.
    fn after_a_chunk(slot: &Slot, own: Cell, is_deleted: bool) -> Option<u64> {
        let (mut bench, id) = (Bench::new(), Id::of_key(b"k"));
        let env = &mut bench.env();
        env.disk.slots.set(Span::ALL, slot.clone());
        env.disk.put_cell(id, None, own);
        let arrived = if is_deleted { Vec::new() } else { vec![record(2)] };
        store(env, Span::ALL, (&arrived, None), &[fingerprint(id, &record(1))], (None, &[]));
        env.disk.cell(id)?.record.map(|record| record.version.serial)
    }

    fn outcomes(slot: Slot, stamp: Stamp, record: Option<Record>) -> [Option<u64>; 2] {
        [false, true]
            .map(|is_deleted| after_a_chunk(&slot, Cell { stamp, record: record.clone() }, is_deleted))
    }

    #[test]
    fn a_chunk_replaces_what_counts_for_nothing() {
        for slot in [Slot::Fence(4), seat(false, true)] {
            assert_eq!(outcomes(slot, Stamp::first(4), Some(record(1))), [Some(2), None]);
        }
    }

    #[test]
    fn a_late_chunk_neither_replaces_nor_removes_a_record_from_a_later_one() {
        let (mut bench, id) = (Bench::new(), Id::of_key(b"k"));
        let env = &mut bench.env();
        let later = Dates { above: [(0, dated(7).floor)].into(), ..dated(1) };
        store(env, Span::ALL, (&[record(2)], Some(&later)), &[], (None, &[]));
        store(env, Span::ALL, (&[record(1)], Some(&dated(3))), &[], (None, &[]));
        store(env, Span::ALL, (&[], Some(&dated(3))), &[fingerprint(id, &record(2))], (None, &[]));
        let (cell, date) = env.disk.dated_cells(Span::ALL).unwrap().remove(&id).unwrap();
        assert_eq!((cell.record, date), (Some(record(2)), Some(dated(7).floor)));
    }

    #[test]
    fn a_late_chunk_changes_nothing_at_a_full_member_or_an_orderer() {
        for slot in [seat(false, false), seat(true, true)] {
            assert_eq!(outcomes(slot, Stamp::default(), Some(record(1))), [Some(1); 2]);
        }
    }

    #[test]
    fn a_chunk_undoes_no_put_or_delete_that_a_hollow_member_has_accepted() {
        let accepted = Stamp { seq: 1, ..Stamp::first(5) };
        assert_eq!(outcomes(seat(false, true), accepted, Some(record(1))), [Some(1); 2]);
        assert_eq!(outcomes(seat(false, true), accepted, None), [None; 2]);
    }
}
