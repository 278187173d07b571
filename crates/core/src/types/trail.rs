//! What a record remembers of the writes that led to it, so that any orderer can tell a resent one from a new one.

use std::time::Duration;

use minicbor::{Decode, Encode};

use crate::types::{Tick, Version, WriteTag, codec};

/// What a trail may add to a record that is no longer written. A longer one loses its notes.
pub const RESTING_TRAIL_LEN_MAX: usize = 50;
/// The longest name that fits beside the rest.
pub const WRITER_LEN_MAX: usize = 20;

/// How much is remembered, and for how long. No answer's rightness depends on these.
#[derive(Clone, Debug, PartialEq)]
pub struct TrailTuning {
    /// The most writes that a record's trail names.
    pub notes_max: usize,
    /// An older note goes at its key's next write.
    pub note_life: Duration,
    /// The longest that a deleted key's name stays, by the owners' ticks.
    pub grave_life: Duration,
    /// How far ahead of its ticks an owner sets the ceiling. The next owner's leap by up to this.
    pub ceiling_lead: Duration,
}

impl Default for TrailTuning {
    fn default() -> TrailTuning {
        TrailTuning {
            notes_max: 16,
            note_life: Duration::from_secs(60),
            // Under three days, though the ticks be an hour ahead.
            grave_life: Duration::from_secs(71 * 3600),
            ceiling_lead: Duration::from_secs(600),
        }
    }
}

/// One write, and what it was told.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Note {
    pub id: Version,
    pub tick: Tick,
    /// False if a condition failed.
    pub applied: bool,
    pub existed: bool,
    /// The key's afterwards.
    pub version: Option<Version>,
    pub tag: Option<WriteTag>,
    /// The numbers that an operation answers with.
    pub result: Vec<i64>,
}

impl Note {
    pub(crate) fn hash(&self) -> u64 {
        let words = [self.id.boot.0, self.id.serial, self.tick.0, self.applied.into()];
        xxhash_rust::xxh3::xxh3_64(words.map(u64::to_be_bytes).as_flattened())
    }
}

/// A note without what its record says already. That of a plain last write takes two bytes.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Encode, Decode)]
#[rustfmt::skip]
struct BriefNote {
    #[n(0)] flags: u8,
    #[n(1)] tag: Option<WriteTag>,
    /// Unless it is the trail's.
    #[n(2)] tick: Option<Tick>,
    /// Unless it is the record's version.
    #[n(3)] id: Option<Version>,
    /// Unless it is the ID, or there is none.
    #[n(4)] version: Option<Version>,
    #[cbor(n(5), default, skip_if = "Vec::is_empty")] result: Vec<i64>,
}

/// Microseconds. The ten minutes that ticks may leap then take three bytes.
const LEAD_UNIT: i64 = 10_000;
const APPLIED: u8 = 1;
const EXISTED: u8 = 2;
const EXISTS: u8 = 4;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Encode, Decode)]
#[rustfmt::skip]
pub struct Trail {
    /// That of the last change. A failed condition is none.
    #[n(0)] pub tick: Tick,
    /// The sum of the hashes of all notes, dropped ones too.
    #[n(1)] pub salt: u64,
    /// No note above it has been dropped.
    #[n(2)] pub floor: Tick,
    /// The oldest first.
    #[n(3)] notes: Vec<BriefNote>,
    /// The name of the token that made the last change.
    #[n(4)] pub writer: Option<Box<str>>,
    /// Since the key was last absent with no grave.
    #[cbor(n(5), default, skip_if = "codec::is_zero")] pub earlier_changes: u64,
    /// How far the tick was ahead of the members' clocks, in [`LEAD_UNIT`]s.
    #[cbor(n(6), default, skip_if = "codec::is_zero")] lead: i64,
}

impl Trail {
    /// For a key that has none.
    pub fn above(floor: Tick) -> Trail {
        Trail { floor, ..Trail::default() }
    }

    /// `existed` is for a record that was written before it had a trail.
    pub(crate) fn note_change(&mut self, tick: Tick, time: Tick, writer: Option<Box<str>>, existed: bool) {
        self.earlier_changes = self.earlier_changes.saturating_add((existed || self.tick > Tick(0)).into());
        (self.tick, self.writer, self.lead) = (tick, writer, tick.0.wrapping_sub(time.0) as i64 / LEAD_UNIT);
    }

    /// That of the last change by the members' clocks, if it has seen one.
    pub fn time(&self) -> Option<Tick> {
        let time = self.tick.0.wrapping_add_signed(self.lead.saturating_mul(-LEAD_UNIT));
        (self.tick > Tick(0)).then_some(Tick(time))
    }

    /// `own` is its record's version.
    pub(super) fn notes(&self, own: Version) -> impl Iterator<Item = Note> {
        self.notes.iter().map(move |brief| {
            let (id, has) = (brief.id.unwrap_or(own), |flag| brief.flags & flag != 0);
            Note {
                id,
                tick: brief.tick.unwrap_or(self.tick),
                applied: has(APPLIED),
                existed: has(EXISTED),
                version: has(EXISTS).then(|| brief.version.unwrap_or(id)),
                tag: brief.tag,
                result: brief.result.clone(),
            }
        })
    }

    pub(super) fn with_notes(self, notes: Vec<Note>, own: Version) -> Trail {
        let flag = |is_set, flag| if is_set { flag } else { 0 };
        let brief = |Note { id, tick, applied, existed, version, tag, result }| BriefNote {
            flags: flag(applied, APPLIED) | flag(existed, EXISTED) | flag(version.is_some(), EXISTS),
            tag,
            tick: (tick != self.tick).then_some(tick),
            id: (id != own).then_some(id),
            version: version.filter(|version| *version != id),
            result,
        };
        Trail { notes: notes.into_iter().map(brief).collect(), ..self }
    }

    /// At or above the tick of every write to the key so far.
    pub fn last_tick(&self) -> Tick {
        self.notes.last().map_or(self.floor, |last| last.tick.unwrap_or(self.tick))
    }

    pub fn is_too_long_to_rest(&self) -> bool {
        !self.notes.is_empty() && codec::encoded_len(self) > RESTING_TRAIL_LEN_MAX
    }

    /// It knows less, and says so. The salt stays, so members need not agree on when to do this.
    pub fn without_notes(&self) -> Trail {
        Trail { floor: self.last_tick(), notes: Vec::new(), writer: self.writer.clone(), ..*self }
    }
}
