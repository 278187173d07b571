//! What a write makes of a key's state, and what it is told once that state is chosen.
//!
//! Where a roster keeps trails, the state itself says which writes led to it. So a write takes effect at most once,
//! however many orderers it is sent to.

mod tags;
#[cfg(test)]
mod tests;

use crate::types::{Change, Note, Record, TagRefusal, Tick, Trail, Version, Write, Written, kept};

/// What all attempts at one write share.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Origin {
    pub id: Version,
    /// It is applied only above this. `None` promises that no other attempt is ever applied.
    pub born: Option<Tick>,
}

impl Origin {
    /// For a write that goes to one run of one orderer, whose sessions drop its repeats.
    pub fn sent_once(id: Version) -> Origin {
        Origin { id, born: None }
    }
}

/// Where an orderer stands as it applies a write.
#[derive(Clone, Copy, Debug)]
pub struct Turn {
    pub tick: Tick,
    /// By the members' clocks. Ticks may be far from it.
    pub time: Tick,
    /// The span's.
    pub horizon: Tick,
    /// Earlier notes are dropped.
    pub notes_from: Tick,
    pub notes_max: usize,
    /// For a tagged write: a tick that was closed before its first try was sent, if one is known.
    pub tags_from: Option<Tick>,
}

/// Why this attempt changes nothing. None says anything of the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Declined {
    /// Its note may have been dropped, or the old value that it asks for is gone.
    Forgotten,
    /// The orderer has yet to reach its birth.
    Early,
    Tag(TagRefusal),
}

/// A key's next state, and the answer.
pub type Applied = (Option<Record>, Written);

/// For a roster that keeps no trails.
pub fn apply_without_trail(write: &Write, id: Version, tip: Option<Record>) -> Applied {
    let live = tip.clone().and_then(Record::for_readers);
    let (applied, previous) = (write.applies_to(live.as_ref()), write.previous(live.as_ref()).cloned());
    let next = match &write.change {
        _ if !applied => tip,
        Change::Put(value) => Some(Record::new(write.key.clone(), value.clone(), id)),
        Change::Delete => None,
    };
    let version = next.as_ref().filter(|record| !record.is_grave()).map(|record| record.version);
    (next, Written { applied, version, existed: Some(live.is_some()), previous })
}

pub fn apply(write: &Write, origin: Origin, tip: Option<Record>, turn: Turn) -> Result<Applied, Declined> {
    let Origin { id, born } = origin;
    let mut notes: Vec<Note> = tip.iter().flat_map(Record::notes).collect();
    if let Some(note) = notes.iter().find(|note| note.id == id && kept("a-noted-write-is-only-answered")) {
        return Ok((tip, answer_again(write, note)?));
    }
    let floor = if kept("an-absent-keys-floor-is-the-horizon") { turn.horizon } else { Tick::default() };
    let mut trail = tip.as_ref().and_then(|tip| tip.trail.as_deref().cloned()).unwrap_or(Trail::above(floor));
    if let Some(tag) = write.tag {
        let earlier = tags::earlier_try(tag, notes.iter().cloned(), trail.floor, turn.tags_from);
        if let Some(note) = earlier.map_err(Declined::Tag)? {
            return Ok((tip, answer_again(write, &note)?));
        }
    }
    let tick = turn.tick.max(trail.last_tick());
    match born {
        Some(born) if born < trail.floor && kept("no-write-from-below-the-floor") => {
            return Err(Declined::Forgotten);
        }
        Some(born) if born >= tick && kept("a-write-ticks-after-its-birth") => return Err(Declined::Early),
        _ => {}
    }

    let (next, written) = apply_without_trail(write, id, tip);
    let (Written { applied, version, .. }, existed) = (&written, written.existed == Some(true));
    if *applied && (existed || version.is_some()) {
        trail.note_change(tick, turn.time, write.writer.clone(), existed);
    } else if !kept("a-write-that-changes-nothing-is-noted") {
        return Ok((next, written));
    }
    let tag = write.tag.map(|tag| tag.print);
    let note = Note { id, tick, applied: *applied, existed, version: *version, tag, result: Vec::new() };
    add_note(&mut trail, &mut notes, note, turn);
    let grave = || kept("a-delete-leaves-a-grave").then(|| Record::grave(write.key.clone(), id));
    Ok((next.or_else(grave).map(|record| record.with_trail(trail, notes)), written))
}

fn answer_again(write: &Write, note: &Note) -> Result<Written, Declined> {
    let Note { applied, version, existed, .. } = *note;
    match write.wants_previous && existed {
        true => Err(Declined::Forgotten),
        false => Ok(Written { applied, version, existed: Some(existed), previous: None }),
    }
}

fn add_note(trail: &mut Trail, notes: &mut Vec<Note>, note: Note, turn: Turn) {
    let stale = notes.partition_point(|note| note.tick < turn.notes_from);
    trail.salt = trail.salt.wrapping_add(note.hash());
    notes.push(note);
    let dropped = notes.drain(..stale.max(notes.len().saturating_sub(turn.notes_max))).next_back();
    if let Some(last) = dropped.filter(|_| kept("a-dropped-note-raises-the-floor")) {
        trail.floor = last.tick;
    }
}

/// Whether a record is a grave that the horizon stands in for.
pub fn may_purge(record: &Record, horizon: Tick) -> bool {
    let is_covered = record.trail.as_ref().is_none_or(|trail| trail.last_tick() <= horizon);
    record.is_grave() && (is_covered || !kept("a-purge-stays-under-the-horizon"))
}
