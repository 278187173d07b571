//! Rule 26 for the excerpts that other members send. Each waits here for a second member's.

use std::time::Duration;

use rustc_hash::FxHashMap;

use super::{DroppedNotes, excerpt_of};
use crate::context::Context;
use crate::rules::seconding::Excerpt;
use crate::types::{Id, Record, Time, codec, kept, secs};

/// A member that closes a gap asks all its fellows in turn within this time.
const LIFE: Duration = secs(15);
const LEN_MAX: usize = 8 << 20;

struct Word {
    speaker: Id,
    excerpt: Record,
    is_floor_old: bool,
    swapped: Vec<(u64, Record)>,
}

#[derive(Default)]
pub(super) struct Words {
    /// By key and salt. The older half goes once the younger has filled up or grown old.
    halves: [FxHashMap<(Id, u64), Vec<Word>>; 2],
    /// Of the younger.
    len: usize,
    since: Time,
}

fn spell_out(excerpt: &Record, is_floor_old: bool) -> Excerpt {
    let floors = excerpt.trail.as_ref().map(|trail| (trail.floor(), trail.birth_floor()));
    Excerpt { notes: excerpt.notes().collect(), floors: floors.unwrap_or_default(), is_floor_old }
}

impl Words {
    pub fn tidy(&mut self, now: Time) {
        if self.len > LEN_MAX || now - self.since >= LIFE {
            let [younger, _] = std::mem::take(&mut self.halves);
            *self = Words { halves: [Default::default(), younger], len: 0, since: now };
        }
    }

    /// Returns the most that another speaker has said too, and every old record that was sent.
    fn hear(&mut self, now: Time, key: (Id, u64), word: Word) -> Option<(Excerpt, Vec<(u64, Record)>)> {
        self.tidy(now);
        let own = spell_out(&word.excerpt, word.is_floor_old);
        let others = || {
            let words = self.halves.iter().filter_map(|half| half.get(&key)).flatten();
            words.filter(|other| other.speaker != word.speaker)
        };
        let shared = others().map(|other| own.shared_with(&spell_out(&other.excerpt, other.is_floor_old)));
        let most = shared.max_by_key(|it| (it.notes.len(), it.is_floor_old, std::cmp::Reverse(it.floors)));
        let most =
            most.map(|most| (most, others().chain([&word]).flat_map(|it| it.swapped.clone()).collect()));
        self.len += size_of::<Word>() + codec::encoded_len(&(&word.excerpt, &word.swapped));
        let words = self.halves[0].entry(key).or_default();
        words.retain(|other| other.speaker != word.speaker);
        words.push(word);
        most
    }
}

impl DroppedNotes {
    /// For another member's excerpt. The speaker is `None` if it needs no second.
    pub fn hear_excerpt(
        &mut self,
        cx: &mut Context,
        (id, speaker): (Id, Option<Id>),
        (excerpt, is_floor_old): (Record, bool),
        swapped: Vec<(u64, Record)>,
    ) {
        let Some(speaker) = speaker.filter(|_| kept("an-excerpt-needs-a-second")) else {
            return self.take_excerpt(cx, id, (&excerpt, is_floor_old), swapped);
        };
        self.take_swaps(cx, id, swapped.clone());
        let Some(trail) = excerpt.trail.as_deref().filter(|it| it.note_count() > 0 || is_floor_old) else {
            return;
        };
        let (salt, word) = (trail.salt, Word { speaker, excerpt, is_floor_old, swapped });
        if let Some((shared, swapped)) = self.words.hear(cx.now, (id, salt), word) {
            let excerpt = excerpt_of(salt, shared.floors, shared.notes);
            self.take_excerpt(cx, id, (&excerpt, shared.is_floor_old), swapped);
        }
    }
}
