//! What a record remembers of the writes that led to it, so that any orderer can tell a resent one from a new one.

use std::time::Duration;

use minicbor::data::Type;
use minicbor::{Decode, Decoder, Encode, Encoder, decode, encode};

use super::encoded::EncodedList;
use crate::types::codec::Shared;
use crate::types::{Edited, Record, Sum, Tick, Version, WriteTag, codec, kept};

/// What a trail may add to a record that is no longer written. A longer one loses its notes.
pub const RESTING_TRAIL_LEN_MAX: usize = 50;
/// The longest name that fits beside the rest.
pub const WRITER_LEN_MAX: usize = 20;
const NOTES_MAX: usize = 16;

/// How much is remembered, and for how long. No answer's rightness depends on these, if all nodes have the same.
#[derive(Clone, Debug, PartialEq)]
pub struct TrailTuning {
    /// The most writes that a record's trail names.
    pub notes_max: usize,
    /// An older note goes at its key's next write.
    pub note_life: Duration,
    /// How long a member remembers the notes of a busy key.
    pub dropped_life: Duration,
    /// The most that it remembers, of all keys. Keys with tagged writes have 16 times as much.
    pub dropped_max: usize,
    /// The longest that a deleted key's name stays, by the orderers' ticks.
    pub grave_life: Duration,
    /// How far ahead of its ticks an orderer sets the ceiling. The next orderer's leap by up to this.
    pub ceiling_lead: Duration,
}

impl Default for TrailTuning {
    fn default() -> TrailTuning {
        TrailTuning {
            notes_max: NOTES_MAX,
            note_life: Duration::from_secs(60),
            dropped_life: Duration::from_secs(75),
            dropped_max: 1 << 15,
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
    /// Above the write's birth, if it had one. Set it by [`Note::birth_bound`].
    pub born_below: Option<Tick>,
    /// False if a condition failed.
    pub applied: bool,
    pub existed: bool,
    /// The key's afterwards.
    pub version: Option<Version>,
    pub tag: Option<WriteTag>,
    pub edited: Option<Edited>,
    /// From the switch on, that of the old record which it was answered with.
    pub previous: Option<Sum>,
}

impl Note {
    /// It lies a whole number of steps below the tick, which is short to store.
    pub fn birth_bound(birth: Tick, tick: Tick) -> Tick {
        let steps = (tick.0.saturating_sub(birth.0).saturating_sub(1) / BIRTH_STEP).min(BIRTH_STEPS_MAX);
        Tick(tick.0 - steps * BIRTH_STEP)
    }

    /// Before the switch, nothing shows which old record it was.
    pub(crate) fn was_answered_with(&self, record: &Record) -> bool {
        self.existed && self.previous.is_none_or(|sum| sum == record.sum())
            || !kept("a-swaps-old-record-matches-its-note")
    }

    pub(crate) fn hash(&self) -> u64 {
        let words = [self.id.boot.0, self.id.serial, self.tick.0, self.applied.into()];
        xxhash_rust::xxh3::xxh3_64(words.map(u64::to_be_bytes).as_flattened())
    }
}

/// A note without what its record says already. That of a plain last write takes two bytes.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Encode, Decode)]
#[rustfmt::skip]
struct BriefNote {
    /// Above the three flags: one more than the steps from its tick down to the bound on its birth, if it has one.
    #[n(0)] flags: u32,
    #[n(1)] tag: Option<WriteTag>,
    /// Unless it is the trail's.
    #[n(2)] tick: Option<Tick>,
    /// Unless it is the record's version.
    #[n(3)] id: Option<Version>,
    /// Unless it is the ID, or there is none.
    #[n(4)] version: Option<Version>,
    #[n(5)] edited: Option<Edited>,
    #[n(6)] previous: Option<Sum>,
}

/// Microseconds. The ten minutes that ticks may leap then take three bytes.
const LEAD_UNIT: i64 = 10_000;
const APPLIED: u32 = 1;
const EXISTED: u32 = 2;
const EXISTS: u32 = 4;
const FLAG_BITS: u32 = 3;
/// In microseconds.
const BIRTH_STEP: u64 = 125_000;
const BIRTH_STEPS_MAX: u64 = 1 << 28;

/// The states between the last that was chosen and the first that still has its note.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Encode, Decode)]
#[rustfmt::skip]
pub struct Ancestors {
    /// The last tick of the chosen one.
    #[n(0)] pub since: Tick,
    /// The low half of each.
    #[n(1)] pub salts: Vec<u32>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Encode, Decode)]
#[rustfmt::skip]
pub struct Trail {
    /// That of the last change. A failed condition is none.
    #[n(0)] pub tick: Tick,
    /// The sum of the hashes of all notes, dropped ones too.
    #[n(1)] pub salt: u64,
    /// Unless it is the tick, as it mostly is once the notes have gone.
    #[n(2)] floor: Option<Tick>,
    /// The oldest first.
    #[n(3)] notes: EncodedList<BriefNote>,
    /// The name of the token that made the last change.
    #[n(4)] pub writer: Option<Box<str>>,
    /// Since the key was last absent with no grave.
    #[cbor(n(5), default, skip_if = "codec::is_zero")] pub earlier_changes: u64,
    /// How far the tick was ahead of the members' clocks, in [`LEAD_UNIT`]s.
    #[cbor(n(6), default, skip_if = "codec::is_zero")] lead: i64,
    /// Unless it is the floor.
    #[n(7)] birth_floor: Option<Tick>,
    /// Only where notes were dropped before their writes were chosen, as on a very busy key.
    #[n(8)] pub unchosen: Option<Ancestors>,
    /// From 0.5.1's switch on: by how many seconds the time may be off, if nothing showed which clock was right.
    #[n(9)] pub time_doubt: Option<u32>,
}

impl Trail {
    /// For a key that has none.
    pub fn above(floor: Tick) -> Trail {
        Trail { floor: Some(floor), ..Trail::default() }
    }

    /// No note above it has been dropped.
    pub fn floor(&self) -> Tick {
        self.floor.unwrap_or(self.tick)
    }

    /// For notes that are taken from a longer history.
    pub(crate) fn of_excerpt(salt: u64, floor: Tick, birth_floor: Tick) -> Trail {
        Trail { salt, floor: Some(floor), birth_floor: Some(birth_floor), ..Trail::default() }
    }

    /// `existed` is for a record that was written before it had a trail.
    pub(crate) fn note_change(&mut self, tick: Tick, time: Tick, writer: Option<Box<str>>, existed: bool) {
        self.floor = Some(self.floor());
        self.earlier_changes = self.earlier_changes.saturating_add((existed || self.tick > Tick(0)).into());
        (self.tick, self.writer, self.lead) = (tick, writer, tick.0.wrapping_sub(time.0) as i64 / LEAD_UNIT);
    }

    /// Followers see them as a gap.
    pub(crate) fn count_unseen_changes(&mut self, count: u64) {
        self.earlier_changes = self.earlier_changes.saturating_add(count);
    }

    /// Removing members from a deleted key is no wish to delete it. So the deletion stays its writer's, after a gap.
    pub(crate) fn note_idle_removal(&mut self, tick: Tick) {
        self.note_change(tick, self.time().unwrap_or(tick), self.writer.clone(), false);
        self.count_unseen_changes(1);
    }

    /// That of the last change by the members' clocks, if it has seen one.
    pub fn time(&self) -> Option<Tick> {
        let time = self.tick.0.wrapping_add_signed(self.lead.saturating_mul(-LEAD_UNIT));
        (self.tick > Tick(0)).then_some(Tick(time))
    }

    /// Every write whose note has been dropped was born below it. Ticks leap ahead of the clocks that births follow,
    /// so the floor itself would bar new writes for minutes.
    pub fn birth_floor(&self) -> Tick {
        self.birth_floor.unwrap_or(self.floor())
    }

    /// `notes` are the oldest. A floor below `stale` bars no write that is still wanted.
    pub(crate) fn raise_floors_over(&mut self, notes: &[Note], stale: Tick) {
        let Some(last) = notes.last() else { return };
        let births = notes.iter().filter_map(|note| note.born_below);
        let births = births.filter(|_| kept("a-dropped-note-raises-the-birth-floor"));
        let birth_floor = births.fold(self.birth_floor(), Tick::max);
        self.floor = Some(last.tick);
        self.birth_floor = Some(birth_floor).filter(|it| *it < last.tick && last.tick >= stale);
    }

    pub fn note_count(&self) -> usize {
        self.notes.len()
    }

    pub(super) fn notes_len(&self) -> usize {
        self.notes.encoded_len()
    }

    /// `own` is its record's version.
    pub(super) fn notes(&self, own: Version) -> impl Iterator<Item = Note> {
        self.notes.iter().map(move |brief| self.spell_out(brief, own))
    }

    pub(super) fn last_note(&self, own: Version) -> Option<Note> {
        self.notes.last().map(|brief| self.spell_out(brief, own))
    }

    fn spell_out(&self, brief: BriefNote, own: Version) -> Note {
        let (id, has) = (brief.id.unwrap_or(own), |flag| brief.flags & flag != 0);
        let (tick, steps) = (brief.tick.unwrap_or(self.tick), (brief.flags >> FLAG_BITS).checked_sub(1));
        Note {
            id,
            tick,
            born_below: steps.map(|steps| Tick(tick.0.saturating_sub(u64::from(steps) * BIRTH_STEP))),
            applied: has(APPLIED),
            existed: has(EXISTED),
            version: has(EXISTS).then(|| brief.version.unwrap_or(id)),
            tag: brief.tag,
            edited: brief.edited,
            previous: brief.previous,
        }
    }

    pub(super) fn with_notes(self, notes: Vec<Note>, own: Version) -> Trail {
        let flag = |is_set, flag| if is_set { flag } else { 0 };
        let brief =
            |Note { id, tick, born_below, applied, existed, version, tag, edited, previous }| BriefNote {
                flags: flag(applied, APPLIED)
                    | flag(existed, EXISTED)
                    | flag(version.is_some(), EXISTS)
                    | born_below
                        .map_or(0, |below| (((tick.0 - below.0) / BIRTH_STEP) as u32 + 1) << FLAG_BITS),
                tag,
                tick: (tick != self.tick).then_some(tick),
                id: (id != own).then_some(id),
                version: version.filter(|version| *version != id),
                edited,
                previous,
            };
        Trail { notes: notes.into_iter().map(brief).collect(), ..self }
    }

    /// At or above the tick of every write to the key so far.
    pub fn last_tick(&self) -> Tick {
        self.notes.last().map_or(self.floor(), |last| last.tick.unwrap_or(self.tick))
    }

    /// What stays the same when notes are dropped, but for the writer.
    pub(super) fn lasting_words(&self) -> [u64; 5] {
        [self.salt, self.tick.0, self.last_tick().0, self.earlier_changes, self.lead as u64]
    }

    /// What goes when notes are dropped, but for the unchosen states, which one state is sent with and without.
    pub(super) fn passing_fields(&self) -> impl Encode<()> {
        (self.floor(), self.birth_floor(), &self.notes)
    }

    pub fn is_too_long_to_rest(&self) -> bool {
        !self.notes.is_empty() && codec::encode_within(self, &mut [0; RESTING_TRAIL_LEN_MAX]).is_none()
    }

    /// It knows less, and says so. The salt stays, so members need not agree on when to do this.
    pub fn without_notes(&self) -> Trail {
        Trail {
            floor: Some(self.last_tick()).filter(|floor| *floor != self.tick),
            birth_floor: None,
            notes: EncodedList::default(),
            writer: self.writer.clone(),
            unchosen: None,
            ..*self
        }
    }
}

/// A trail as a record holds it. One that has no notes to lose, and is still too long to rest, is packed into bytes.
pub(super) struct HeldTrail(pub Shared<Trail>);

/// They share a word of 128 bits: a tick until 2112, a floor 17 years above it, and a lead of a week either way.
const TICK_BITS: u32 = 52;
const RISE_BITS: u32 = 49;

impl Trail {
    /// `None` if some field doesn't fit.
    fn packed(&self) -> Option<Vec<u8>> {
        let rise = self.floor().0.checked_sub(self.tick.0)?;
        let word =
            (i128::from(self.lead) << RISE_BITS | i128::from(rise)) << TICK_BITS | i128::from(self.tick.0);
        let (changes, writer) = (self.earlier_changes as u32, self.writer.as_deref().unwrap_or_default());
        let bytes =
            [&word.to_be_bytes()[..], &self.salt.to_be_bytes(), &changes.to_be_bytes(), writer.as_bytes()]
                .concat();
        (Trail::unpacked(&bytes)? == *self).then_some(bytes)
    }

    fn unpacked(bytes: &[u8]) -> Option<Trail> {
        let (word, bytes) = bytes.split_first_chunk()?;
        let (salt, bytes) = bytes.split_first_chunk()?;
        let (changes, writer) = bytes.split_first_chunk()?;
        let word = i128::from_be_bytes(*word);
        let (tick, rise) = (word as u64 % (1 << TICK_BITS), (word >> TICK_BITS) as u64 % (1 << RISE_BITS));
        Some(Trail {
            tick: Tick(tick),
            salt: u64::from_be_bytes(*salt),
            floor: (rise > 0).then_some(Tick(tick + rise)),
            writer: Some(str::from_utf8(writer).ok()?.into()),
            earlier_changes: u32::from_be_bytes(*changes).into(),
            lead: (word >> (TICK_BITS + RISE_BITS)) as i64,
            ..Trail::default()
        })
    }
}

impl<C> Encode<C> for HeldTrail {
    fn encode<W: encode::Write>(
        &self,
        encoder: &mut Encoder<W>,
        _: &mut C,
    ) -> Result<(), encode::Error<W::Error>> {
        let is_long = self.0.notes.is_empty() && codec::encoded_len(&self.0) > RESTING_TRAIL_LEN_MAX;
        match is_long.then(|| self.0.packed()).flatten() {
            Some(bytes) => encoder.bytes(&bytes)?.ok(),
            None => encoder.encode(&self.0)?.ok(),
        }
    }
}

impl<'b, C> Decode<'b, C> for HeldTrail {
    fn decode(decoder: &mut Decoder<'b>, _: &mut C) -> Result<HeldTrail, decode::Error> {
        if decoder.datatype()? != Type::Bytes {
            return decoder.decode().map(HeldTrail);
        }
        let trail = Trail::unpacked(decoder.bytes()?)
            .ok_or_else(|| decode::Error::message("a packed trail is malformed"))?;
        Ok(HeldTrail(Shared::new(trail)))
    }
}
