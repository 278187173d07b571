//! An accept can leave out what its member has already: a trail's earlier notes, and most or all of a long value.
//!
//! The member puts the record together again before anything else looks at it, and a hash shows that it is the orderer's.
//! So no rule of the protocol depends on this.

use minicbor::{Decode, Encode};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::Accept;
use crate::types::{Members, Record, Tick, codec};

#[derive(Clone, Debug, PartialEq, Encode, Decode)]
#[rustfmt::skip]
pub struct Omission {
    /// Of the whole record.
    #[n(0)] hash: u64,
    /// How many come before those that are sent.
    #[n(1)] notes: u32,
    /// Whether it fits every state since the last that the member voted for. If not, a longer one may yet fit.
    #[n(2)] pub is_widest: bool,
    /// With this, the value is left out.
    #[n(3)] difference: Option<Difference>,
}

/// What has become of the members that edits have named. With none, the value is the same, and need be no set.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
#[rustfmt::skip]
struct Difference {
    #[n(0)] present: Members,
    #[n(1)] absent: Members,
}

/// An earlier release would store what is left as the record.
impl codec::Marked for Box<Accept> {
    fn would_mislead(&self) -> bool {
        self.omission.is_some()
    }
}

fn hash_of(record: &Record) -> u64 {
    xxh3_64_with_seed(&record.value, codec::with_encoded(&record.trail, |trail| xxh3_64(&trail)))
}

impl Difference {
    fn of(value: &[u8], named: &[Members]) -> Difference {
        let members = if named.is_empty() { Vec::new() } else { Members::within(value) };
        let named = named.iter().flat_map(|members| Members::each_in(&members.0));
        let (present, absent): (Vec<_>, Vec<_>) = named.partition(|it| members.binary_search(it).is_ok());
        Difference { present: Members::new(present), absent: Members::new(absent) }
    }

    fn applied_to(&self, base: &Record) -> bytes::Bytes {
        let (present, absent) = (Members::within(&self.present.0), Members::within(&self.absent.0));
        if present.is_empty() && absent.is_empty() {
            return base.value.clone();
        }
        Members::new(
            Members::each_in(&base.value).filter(|it| absent.binary_search(it).is_err()).chain(present),
        )
        .0
    }
}

impl Accept {
    /// For a member that has the notes up to `since`, and a value that differs only in the members `named`, if given.
    pub fn abridged(&self, since: Tick, named: Option<&[Members]>, is_widest: bool) -> Option<Accept> {
        let record = self.record.as_ref()?;
        let trail = record.trail.as_deref()?;
        let sent = Vec::from_iter(record.notes().filter(|note| note.tick > since));
        let notes = (trail.note_count() - sent.len()) as u32;
        let difference = named.map(|named| Difference::of(&record.value, named));
        let difference =
            difference.filter(|it| codec::encoded_len(it) + size_of::<u128>() < record.value.len());
        if notes == 0 && difference.is_none() {
            return None;
        }
        let rest = if difference.is_some() { record.clone().without_value() } else { record.clone() };
        let rest = rest.with_trail(trail.clone(), sent);
        let omission = Omission { hash: hash_of(record), notes, is_widest, difference };
        Some(Accept { record: Some(rest), omission: Some(omission.into()), ..self.clone() })
    }

    /// Fills in what was left out from the member's own record. `None`, and no change, if that doesn't have it.
    pub fn restore(&mut self, base: Option<&Record>) -> Option<()> {
        let Some(omission) = &self.omission else { return Some(()) };
        let (rest, base) = (self.record.as_ref()?, base?);
        let first_sent = rest.notes().next().map_or(Tick(u64::MAX), |note| note.tick);
        let mut notes = Vec::from_iter(base.notes().filter(|note| note.tick < first_sent));
        notes.drain(..notes.len().checked_sub(omission.notes as usize)?);
        notes.extend(rest.notes());
        let value = omission.difference.as_ref().map_or(rest.value.clone(), |it| it.applied_to(base));
        let record = Record { value, ..rest.clone() }.with_trail(rest.trail.as_deref()?.clone(), notes);
        (hash_of(&record) == omission.hash).then(|| (self.record, self.omission) = (Some(record), None))
    }
}
