//! Rule 25 for the notes that a node has saved. No digest covers them, so after a start they are only its disk's word.
//! They count once another member has the same, on its own disk or in memory.

use super::{DroppedNotes, Link, excerpt_of};
use crate::context::Context;
use crate::types::{Id, Record, Sum, Time, codec};
use crate::wire::{NotesHash, Stretch, ToMember, ToOrderer};

impl DroppedNotes {
    /// The saved notes end somewhere among those of the key's record, and at another place on each disk.
    pub fn extend_hearsay(&mut self, now: Time, id: Id, tip: &Record) {
        let Some(hearsay) = &mut self.hearsay else { return };
        hearsay.revive(id);
        if hearsay.keys.contains_key(&id) {
            hearsay.absorb(id, tip, now);
        }
    }

    /// The writes up to a salt that the disk had notes of.
    pub(super) fn unchecked(&mut self, id: Id, salt: u64) -> Option<Stretch> {
        let (chain, _) = self.hearsay.as_mut()?.longest_chain_to(id, salt)?;
        Some(Stretch { id, from: chain.salt, to: salt })
    }

    /// What to ask a fellow about the writes that led to a salt.
    pub fn questions(&mut self, id: Id, salt: u64) -> impl Iterator<Item = ToMember> + use<> {
        self.unchecked(id, salt).map(ToMember::CheckNotes).into_iter().chain([ToMember::Recall { id, salt }])
    }

    /// As much of the end of a stretch as this memory has, and an excerpt of it.
    fn hash_notes(&mut self, now: Time, Stretch { id, from, to }: Stretch) -> Option<(NotesHash, Record)> {
        let (chain, end) = self.longest_chain_to(id, to)?;
        let start = chain.len_at_any(from).filter(|start| *start <= end);
        let stretch = Stretch { id, from: if start.is_some() { from } else { chain.salt }, to };
        let (excerpt, is_floor_old) = chain.excerpt(now, to, start.unwrap_or(0)..end);
        let floors = excerpt.trail.as_ref().map(|trail| (trail.floor(), trail.birth_floor()))?;
        let notes = excerpt_of(to, Default::default(), excerpt.notes().collect());
        Some((
            NotesHash { stretch, hash: Sum::of_all([codec::encode(&notes)]), floors, is_floor_old },
            excerpt,
        ))
    }

    pub fn check(&mut self, now: Time, stretch: Stretch) -> Vec<ToOrderer> {
        let saved = self.hearsay.as_mut().and_then(|hearsay| hearsay.hash_notes(now, stretch));
        let hashes = saved.into_iter().chain(self.hash_notes(now, stretch));
        hashes.map(|(hash, _)| ToOrderer::NotesChecked(hash)).collect()
    }

    /// Of what lies before the notes, it believes only what both say.
    pub fn take_check(&mut self, cx: &mut Context, theirs: NotesHash) {
        let own = self.hearsay.as_mut().and_then(|hearsay| hearsay.hash_notes(cx.now, theirs.stretch));
        let is_alike = |(own, _): &(NotesHash, _)| (own.stretch, own.hash) == (theirs.stretch, theirs.hash);
        let Some((own, excerpt)) = own.filter(is_alike) else { return };
        let floors = (own.floors.0.max(theirs.floors.0), own.floors.1.max(theirs.floors.1));
        let excerpt = excerpt_of(own.stretch.to, floors, excerpt.notes().collect());
        self.take_excerpt(
            cx,
            own.stretch.id,
            (&excerpt, own.is_floor_old && theirs.is_floor_old),
            Vec::new(),
        );
    }

    /// The saved old records alone, for a fellow that asks about the writes that led to a salt.
    pub(super) fn saved_swaps(&mut self, now: Time, id: Id, salt: u64) -> Option<ToOrderer> {
        let ToOrderer::Recalled { swapped, .. } = self.hearsay.as_mut()?.excerpt(now, id, salt)? else {
            return None;
        };
        let excerpt = excerpt_of(salt, Default::default(), Vec::new());
        (!swapped.is_empty()).then_some(ToOrderer::Recalled { id, excerpt, swapped, is_floor_old: false })
    }

    pub(super) fn saved_swap(&self, id: Id, swap: &Link) -> Option<&Record> {
        let (chain, len) = self.hearsay.as_ref()?.chain_at(id, swap.salt)?;
        chain.links[len.checked_sub(1)?].previous.as_deref()
    }
}
