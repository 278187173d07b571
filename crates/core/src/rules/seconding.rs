//! Rule 26, for what an orderer is told of earlier writes. No record bears that out: a salt covers neither a note's tag
//! nor its result, and is easily made to fit. So it believes only as much as two members have said.

use crate::types::{Id, Note, Tick, kept};

/// The most that two members have said, where to believe less is always safe.
#[derive(Clone, Copy, Debug)]
pub struct Seconded<T> {
    believed: T,
    boldest: Option<(Id, T)>,
}

impl<T: Default> Default for Seconded<T> {
    fn default() -> Self {
        Seconded { believed: T::default(), boldest: None }
    }
}

impl<T: Copy + Ord> Seconded<T> {
    pub fn new(believed: T) -> Self {
        Seconded { believed, boldest: None }
    }

    pub fn believed(&self) -> T {
        self.believed
    }

    /// The speaker is `None` if it needs no second.
    pub fn hear(&mut self, speaker: Option<Id>, says: T) {
        let Some(speaker) = speaker.filter(|_| kept("a-bound-needs-two-words")) else {
            return self.believed = self.believed.max(says);
        };
        if let Some((_, boldest)) = self.boldest.filter(|(other, _)| *other != speaker) {
            self.believed = self.believed.max(says.min(boldest));
        }
        if self.boldest.is_none_or(|(_, boldest)| boldest < says) {
            self.boldest = Some((speaker, says));
        }
    }
}

/// The last writes that led to some state.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Excerpt {
    pub notes: Vec<Note>,
    /// No earlier write with a tag had a tick above the first, and all were born below the second.
    pub floors: (Tick, Tick),
    /// Whether every earlier tag is too old to be sent again.
    pub is_floor_old: bool,
}

/// The floors of an [`Excerpt`], once that note is no longer in it.
pub fn floors_over((floor, birth_floor): (Tick, Tick), note: &Note) -> (Tick, Tick) {
    (note.tag.map_or(floor, |_| note.tick), birth_floor.max(note.born_below.unwrap_or_default()))
}

impl Excerpt {
    fn end(&self, len: usize) -> Excerpt {
        let (dropped, notes) = self.notes.split_at(self.notes.len() - len);
        Excerpt {
            notes: notes.to_vec(),
            floors: dropped.iter().fold(self.floors, floors_over),
            is_floor_old: self.is_floor_old && dropped.iter().all(|note| note.tag.is_none()),
        }
    }

    /// What two excerpts of one state both say. It is true if either is.
    pub fn shared_with(&self, other: &Excerpt) -> Excerpt {
        let len = self.notes.iter().rev().zip(other.notes.iter().rev()).take_while(|(a, b)| a == b).count();
        let (own, other) = (self.end(len), other.end(len));
        Excerpt {
            notes: own.notes,
            floors: (own.floors.0.max(other.floors.0), own.floors.1.max(other.floors.1)),
            is_floor_old: own.is_floor_old && other.is_floor_old,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::{Boot, Change, Tag, Version, Write};

    /// Every list of up to `len_max` items.
    fn lists<T: Clone>(items: &[T], len_max: usize) -> Vec<Vec<T>> {
        let Some(shorter) = len_max.checked_sub(1).map(|len| lists(items, len)) else {
            return vec![Vec::new()];
        };
        let longer = shorter
            .iter()
            .flat_map(|list| items.iter().map(|it| [&list[..], std::slice::from_ref(it)].concat()));
        longer.chain([Vec::new()]).collect()
    }

    #[test]
    fn in_any_order_of_words_a_bound_is_the_second_speakers() {
        let words = Vec::from_iter((0..3).flat_map(|speaker| (1..4).map(move |says| (Id(speaker), says))));
        for heard in lists(&words, 5) {
            let mut bound = Seconded::new(0);
            heard.iter().for_each(|(speaker, says)| bound.hear(Some(*speaker), *says));
            let most = |speaker| heard.iter().filter(|it| it.0 == Id(speaker)).map(|it| it.1).max();
            let mut most = [0, 1, 2].map(|speaker| most(speaker).unwrap_or(0));
            most.sort_unstable();
            assert_eq!(bound.believed(), most[1], "{heard:?}");
        }
    }

    fn note(tick: u64, has_tag: bool) -> Note {
        let write = Write::new("k".into(), Change::Delete, Vec::new());
        let tag = has_tag.then(|| Tag::new(&tick.to_be_bytes(), &write, Default::default()).print);
        let (id, born_below) = (Version { boot: Boot(1), serial: tick }, Some(Tick(tick)));
        let (applied, existed, version, edited, previous) = Default::default();
        Note { id, tick: Tick(tick), born_below, applied, existed, version, tag, edited, previous }
    }

    /// The tags are old up to that tick.
    fn is_true(excerpt: &Excerpt, history: &[Note], old: Tick) -> bool {
        let Some(earlier) = history.strip_suffix(&excerpt.notes[..]) else { return false };
        let tagged = earlier.iter().filter(|note| note.tag.is_some()).map(|note| note.tick).max();
        tagged <= Some(excerpt.floors.0)
            && earlier.iter().all(|note| note.born_below <= Some(excerpt.floors.1))
            && (tagged <= Some(old) || !excerpt.is_floor_old)
    }

    #[test]
    fn whatever_a_liar_says_the_part_that_an_honest_member_shares_is_true() {
        let notes = Vec::from_iter((1..=3).flat_map(|tick| [false, true].map(|has_tag| note(tick, has_tag))));
        let floors = || (0..=3).flat_map(|floor| (0..=3).map(move |births| (Tick(floor), Tick(births))));
        let mut words = Vec::new();
        for (notes, is_floor_old) in lists(&notes, 3).iter().flat_map(|it| [(it, false), (it, true)]) {
            words.extend(floors().map(|floors| Excerpt { notes: notes.clone(), floors, is_floor_old }));
        }
        for (tags, old) in (0..8).flat_map(|tags| [(tags, Tick(0)), (tags, Tick(2))]) {
            let history = Vec::from_iter((1..=3).map(|tick| note(tick, tags >> (tick - 1) & 1 == 1)));
            for honest in words.iter().filter(|it| is_true(it, &history, old)) {
                assert_eq!(honest.shared_with(honest), *honest);
                for lie in words.iter().filter(|it| it.floors.0 == it.floors.1) {
                    assert!(is_true(&honest.shared_with(lie), &history, old), "{honest:?} {lie:?}");
                }
            }
        }
    }
}
