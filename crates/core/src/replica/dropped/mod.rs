//! A member's memory of the notes that busy keys' trails have dropped. Sixteen notes can last less than a write's way
//! to its orderer, let alone a change of orderer.
//!
//! A trail's salt is the sum of its notes' hashes, so each note leads from one salt to the next. Notes count only
//! while they lead without a gap to the record in hand. So one that was never chosen is never believed.
//!
//! It also keeps the old records that swaps were answered with, which no trail has.

mod gaps;
mod hearsay;
mod inquiries;
mod saved;
mod stubs;
mod words;

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use rustc_hash::FxHashMap;

pub(super) use self::gaps::{answer_recall, close_gaps, look_for_gap, speaker};
pub(crate) use self::saved::key_of_saved_swap;
use crate::context::Context;
use crate::rules::apply::Recalled;
use crate::rules::seconding::floors_over;
use crate::types::{
    Boot, Id, Note, Past, Record, Tag, Tick, Time, Trail, Version, kept, least_elsewhere, secs,
};
use crate::wire::ToOrderer;

/// Accepts that are lost or overtaken leave gaps, which their late copies close.
const CHAINS_MAX: usize = 4;
/// A late accept, or a new orderer's state, is looked for this far back from a chain's end.
const SEARCH_MAX: usize = 1024;
/// Half a second of the busiest key's writes.
const EXCERPT_NOTES: usize = 256;
const EXCERPT_SWAPS_LEN_MAX: usize = 64 << 10;
/// A write's own resends come within seconds, and its client's within a minute. So there is more room for tags.
const TAGGED_ROOM_TIMES: usize = 16;
/// About what a note takes of the memory.
const NOTE_LEN: usize = 160;
/// Late accepts have closed most gaps by then.
const ASK_GAP: Duration = secs(2);

#[derive(Default)]
pub(crate) struct DroppedNotes {
    /// For each key, the oldest chain first.
    keys: FxHashMap<Id, Vec<Chain>>,
    /// About the number of notes, with records counted by their size: in chains with no tag, and in the others.
    lens: [usize; 2],
    /// For the keys that have no notes left.
    stubs: stubs::Stubs,
    gaps: gaps::Gaps,
    inquiries: inquiries::Inquiries,
    saved: saved::Saved,
    words: words::Words,
    /// What the disk had at the start, until another member has the same.
    hearsay: Option<Box<DroppedNotes>>,
}

#[derive(Clone)]
struct Link {
    note: Note,
    /// With this note.
    salt: u64,
    /// The record that it was answered with.
    previous: Option<Box<Record>>,
    seen_at: Time,
}

/// Writes to one key that followed each other.
struct Chain {
    /// Before the first.
    salt: u64,
    /// No earlier write with a tag had a higher tick.
    floor: Tick,
    /// Every earlier write was born below it.
    birth_floor: Tick,
    /// Every earlier write with a tag had been sent by then. `None` if that is known to be long ago.
    tagged_by: Option<Time>,
    /// When its last link to be forgotten was seen, or else when it began.
    since: Time,
    links: VecDeque<Link>,
    /// How many of them have each of [`clues`], so that a new write costs no search.
    index: FxHashMap<u64, u32>,
}

fn clues(id: Version, tag_name: Option<u64>) -> impl Iterator<Item = u64> {
    [id.boot.0 ^ id.serial].into_iter().chain(tag_name)
}

/// Notes as the trail of a record that has nothing else.
fn excerpt_of(salt: u64, (floor, birth_floor): (Tick, Tick), notes: Vec<Note>) -> Record {
    let record = Record::grave(Default::default(), Version { boot: Boot(0), serial: 0 });
    record.with_trail(Trail::of_excerpt(salt, floor, birth_floor), notes)
}

impl Link {
    fn weight(&self) -> usize {
        1 + self.previous.as_ref().map_or(0, |record| 1 + record.len() / NOTE_LEN)
    }

    fn clues(&self) -> impl Iterator<Item = u64> + use<> {
        clues(self.note.id, self.note.tag.map(|tag| tag.name()))
    }
}

impl Chain {
    fn new(salt: u64, (floor, birth_floor): (Tick, Tick), since: Time) -> Chain {
        let (links, index) = Default::default();
        Chain { salt, floor, birth_floor, tagged_by: Some(since), since, links, index }
    }

    /// Whether no fresh tag can be among its first `len` links, or before them.
    fn has_only_old_tags(&self, len: usize, now: Time) -> bool {
        let is_old =
            |seen_at| least_elsewhere(now - seen_at) >= Past::RECENT_AGE || !kept("a-forgotten-tag-must-age");
        let mut links = self.links.range(..len * self.class()).rev();
        self.tagged_by.is_none_or(is_old)
            && links.find(|link| link.note.tag.is_some()).is_none_or(|link| is_old(link.seen_at))
    }

    /// Its place in [`DroppedNotes::lens`]. Each tag is one more clue.
    fn class(&self) -> usize {
        (self.index.len() > self.links.len()).into()
    }

    fn push(&mut self, link: Link) {
        link.clues().for_each(|clue| *self.index.entry(clue).or_default() += 1);
        self.links.push_back(link);
    }

    fn unlist(&mut self, link: &Link) {
        for clue in link.clues() {
            let count = self.index.remove(&clue).filter(|count| *count > 1);
            self.index.extend(count.map(|count| (clue, count - 1)));
        }
    }

    /// How many links lead to that salt.
    fn len_at(&self, salt: u64) -> Option<usize> {
        let back = self.links.iter().rev().take(SEARCH_MAX).position(|link| link.salt == salt);
        back.map(|back| self.links.len() - back).or((self.salt == salt).then_some(0))
    }

    /// The same, however far back it is.
    fn len_at_any(&self, salt: u64) -> Option<usize> {
        let last = self.links.iter().rposition(|link| link.salt == salt);
        last.map(|last| last + 1).or((self.salt == salt).then_some(0))
    }

    /// Some of its links as an excerpt, and whether every tag before them is old.
    fn excerpt(&self, now: Time, salt: u64, Range { start, end }: Range<usize>) -> (Record, bool) {
        let earlier = self.links.range(..start).map(|link| &link.note);
        let floors = earlier.fold((self.floor, self.birth_floor), floors_over);
        let notes = self.links.range(start..end).map(|link| link.note.clone()).collect();
        (excerpt_of(salt, floors, notes), self.has_only_old_tags(start, now))
    }

    /// Takes in links that begin at `salt`, in place of any rivals. Returns how many were news, if they fit.
    fn graft(&mut self, salt: u64, links: &[Link]) -> Option<usize> {
        let start = self.len_at(salt)?;
        let known =
            self.links.range(start..).zip(links).take_while(|(own, new)| own.salt == new.salt).count();
        // A key that is purged and written again begins at the same salt, above a higher floor.
        if start + known == 0 {
            return None;
        }
        if known < links.len() {
            self.links.split_off(start + known).iter().for_each(|rival| self.unlist(rival));
        }
        links[known..].iter().for_each(|link| self.push(link.clone()));
        Some(links.len() - known)
    }

    /// Tags above `past` stay.
    fn forget_until(&mut self, time: Time, past: Option<Tick>) {
        let is_wanted = |note: &Note| note.tag.is_some() && past.is_some_and(|past| past < note.tick);
        while let Some(link) = self.links.pop_front_if(|link| link.seen_at <= time && !is_wanted(&link.note))
        {
            self.unlist(&link);
            (self.salt, self.since) = (link.salt, link.seen_at);
            self.tagged_by = self.tagged_by.max(link.note.tag.map(|_| link.seen_at));
            (self.floor, self.birth_floor) = floors_over((self.floor, self.birth_floor), &link.note);
        }
        self.links.shrink_to(2 * self.links.len());
        self.index.shrink_to(2 * self.index.len());
    }
}

impl DroppedNotes {
    /// Call it with each state that an orderer sends, and the one that this member had, if that has been swept.
    pub fn observe(&mut self, cx: &Context, id: Id, old: Option<&Record>, new: Option<&Record>) {
        let tuning = &cx.config.trails;
        let is_busy = |trail: &Trail| {
            trail.note_count() >= tuning.notes_max
                || trail.last_tick() - trail.floor() < tuning.dropped_life / 2
        };
        let Some(new) = new.filter(|new| new.trail.as_deref().is_some_and(is_busy)) else { return };
        self.revive(id);
        if let Some(old) = old.filter(|old| self.chain_to(id, old).is_none()) {
            self.absorb(id, old, cx.now);
        }
        self.absorb(id, new, cx.now);
        if let Some(roomy) = [new].into_iter().chain(old).find(|it| !it.has_full_trail(tuning.notes_max)) {
            self.note_old_floor(id, roomy, cx.now);
        }
        self.make_room(cx);
    }

    /// Call it before looking at a key's chains.
    fn revive(&mut self, id: Id) {
        self.keys.extend(self.stubs.take(id).map(|chains| (id, chains)));
    }

    /// Takes in that every tag before a record's notes is old.
    fn note_old_floor(&mut self, id: Id, record: &Record, now: Time) {
        let Some(trail) = record.trail.as_deref() else { return };
        let salt = record.notes().fold(trail.salt, |salt, note| salt.wrapping_sub(note.hash()));
        let chains = self.keys.entry(id).or_default();
        if !chains.iter().any(|chain| chain.len_at(salt).is_some()) && chains.len() < CHAINS_MAX {
            chains.insert(0, Chain::new(salt, (trail.floor(), trail.birth_floor()), now));
        }
        chains
            .iter_mut()
            .filter(|chain| chain.len_at(salt).is_some())
            .for_each(|chain| chain.tagged_by = None);
    }

    /// For an excerpt that is believed.
    fn take_excerpt(
        &mut self,
        cx: &mut Context,
        id: Id,
        (excerpt, is_floor_old): (&Record, bool),
        swapped: Vec<(u64, Record)>,
    ) {
        self.take_in(cx, id, excerpt, swapped);
        if is_floor_old {
            self.note_old_floor(id, excerpt, cx.now);
        }
        self.follow_excerpt(cx, id);
    }

    /// For an accept with swaps.
    pub fn take_in(&mut self, cx: &Context, id: Id, record: &Record, swapped: Vec<(u64, Record)>) {
        self.revive(id);
        self.absorb(id, record, cx.now);
        self.take_swaps(cx, id, swapped);
    }

    /// An old record needs no second, as its swap's note has its sum.
    fn take_swaps(&mut self, cx: &Context, id: Id, swapped: Vec<(u64, Record)>) {
        let Some(chains) = self.keys.get_mut(&id) else { return };
        for (salt, record) in swapped {
            for chain in chains.iter_mut() {
                if let Some(last) = chain.len_at(salt).and_then(|len| len.checked_sub(1))
                    && chain.links[last].note.was_answered_with(&record)
                {
                    chain.links[last].previous = Some(record.clone().into());
                    self.lens[chain.class()] += chain.links[last].weight() - 1;
                }
            }
        }
        self.make_room(cx);
    }

    /// The salt from which on this node knows every write that led to `tip`, and how many those are.
    pub fn known_since(&mut self, now: Time, id: Id, tip: &Record) -> Option<(u64, usize)> {
        self.revive(id);
        self.extend_hearsay(now, id, tip);
        self.absorb(id, tip, now);
        self.chain_to(id, tip).map(|(chain, len)| (chain.salt, len))
    }

    /// The last writes that led to a salt, and the swaps among the key's latest writes.
    pub fn excerpt(&mut self, now: Time, id: Id, salt: u64) -> Option<ToOrderer> {
        let (chain, end) = self.longest_chain_to(id, salt)?;
        let (excerpt, is_floor_old) = chain.excerpt(now, salt, end.saturating_sub(EXCERPT_NOTES)..end);
        let mut room = EXCERPT_SWAPS_LEN_MAX;
        let swapped = chain
            .links
            .iter()
            .rev()
            .take(SEARCH_MAX)
            .filter_map(|link| Some((link.salt, link.previous.as_deref()?.clone())));
        let swapped =
            swapped.take_while(|(_, old)| room.checked_sub(old.len()).inspect(|left| room = *left).is_some());
        Some(ToOrderer::Recalled { id, excerpt, swapped: swapped.collect(), is_floor_old })
    }

    fn longest_chain_to(&mut self, id: Id, salt: u64) -> Option<(&Chain, usize)> {
        self.revive(id);
        let ends = self.keys.get(&id)?.iter().filter_map(|chain| Some((chain, chain.len_at_any(salt)?)));
        ends.max_by_key(|(_, end)| *end)
    }

    fn make_room(&mut self, cx: &Context) {
        for (class, times) in [1, TAGGED_ROOM_TIMES].into_iter().enumerate() {
            while self.lens[class] > times * cx.config.trails.dropped_max {
                let chains = self.keys.values().flatten().filter(|chain| chain.class() == class);
                let oldest =
                    chains.filter_map(|chain| Some(chain.links.front()?.seen_at)).min().unwrap_or(cx.now);
                self.forget_until(oldest + (cx.now - oldest) / 4, |chain| chain.class() == class, |_| None);
            }
        }
    }

    fn absorb(&mut self, id: Id, record: &Record, seen_at: Time) {
        let Some(trail) = record.trail.as_deref().filter(|trail| trail.note_count() > 0) else { return };
        // Nearly always it is one write past the key's only chain, which has its other notes.
        if let Some([chain]) = self.keys.get_mut(&id).map(Vec::as_mut_slice)
            && let Some(((before, note), last)) = record.last_step().zip(chain.links.back())
            && before == last.salt
            && chain.links.len() + 1 >= trail.note_count()
        {
            chain.push(Link { note, salt: trail.salt, previous: None, seen_at });
            self.lens[chain.class()] += 1;
            return;
        }
        let mut links =
            Vec::from_iter(record.notes().map(|note| Link { note, salt: 0, previous: None, seen_at }));
        let mut salt = trail.salt;
        for link in links.iter_mut().rev() {
            (link.salt, salt) = (salt, salt.wrapping_sub(link.note.hash()));
        }
        let chains = self.keys.entry(id).or_default();
        let fit =
            chains.iter_mut().enumerate().rev().find_map(|(at, it)| Some((at, it.graft(salt, &links)?)));
        let (at, added) = fit.unwrap_or_else(|| {
            let mut chain = Chain::new(salt, (trail.floor(), trail.birth_floor()), seen_at);
            links.into_iter().for_each(|link| chain.push(link));
            // The shortest is soonest fetched again, and may be only a late copy of an excerpt.
            let shortest = (0..chains.len()).min_by_key(|at| chains[*at].links.len());
            if let Some(at) = shortest.filter(|_| chains.len() >= CHAINS_MAX) {
                chains.remove(at);
            }
            chains.push(chain);
            (chains.len() - 1, trail.note_count())
        });
        let mut grown = chains.remove(at);
        self.lens[grown.class()] += added;
        chains.retain_mut(|later| {
            if grown.len_at(later.salt).is_none() {
                return true;
            }
            grown.tagged_by = grown.tagged_by.min(later.tagged_by);
            !later.links.is_empty() && grown.graft(later.salt, later.links.make_contiguous()).is_none()
        });
        chains.push(grown);
    }

    /// The longest that leads to a record, and how much of it does.
    fn chain_to(&self, id: Id, record: &Record) -> Option<(&Chain, usize)> {
        self.chain_at(id, record.trail.as_ref()?.salt)
    }

    fn chain_at(&self, id: Id, salt: u64) -> Option<(&Chain, usize)> {
        let chains = self.keys.get(&id)?;
        let leads = |chain: &Chain| match kept("remembered-notes-lead-to-the-tip") {
            true => chain.len_at(salt),
            false => Some(chain.links.len()),
        };
        chains.iter().filter_map(|chain| Some((chain, leads(chain)?))).max_by_key(|(_, len)| *len)
    }

    /// What is remembered of a write, among those that led to `tip`.
    pub fn recall(
        &mut self,
        now: Time,
        (id, tip): (Id, &Record),
        write: Version,
        tag: Option<Tag>,
    ) -> Option<Recalled> {
        self.revive(id);
        let is_known = |memory: &DroppedNotes| memory.keys.contains_key(&id);
        if (is_known(self) || self.hearsay.as_deref().is_some_and(is_known))
            && self.chain_to(id, tip).is_none()
        {
            self.absorb(id, tip, now);
        }
        let ((chain, len), name) = (self.chain_to(id, tip)?, tag.map(|tag| tag.print.name()));
        let (floor, is_floor_old) = self.inquiries.floor(now, (id, name), chain, len);
        let is_meant =
            |note: &Note| note.id == write || name.is_some() && note.tag.map(|it| it.name()) == name;
        let len = if clues(write, name).any(|clue| chain.index.contains_key(&clue)) { len } else { 0 };
        let links = || chain.links.range(..len).filter(|link| is_meant(&link.note));
        let own = links().find(|link| link.note.id == write);
        Some(Recalled {
            notes: links().map(|link| link.note.clone()).collect(),
            previous: own
                .and_then(|link| link.previous.as_deref().or_else(|| self.saved_swap(id, link)))
                .cloned(),
            floor,
            is_floor_old,
            birth_floor: chain.birth_floor,
        })
    }

    fn forget_until(
        &mut self,
        time: Time,
        is_meant: impl Fn(&Chain) -> bool,
        past: impl Fn(Id) -> Option<Tick>,
    ) {
        self.keys.retain(|id, chains| {
            chains.iter_mut().filter(|it| is_meant(it)).for_each(|chain| chain.forget_until(time, past(*id)));
            chains.retain(|chain| !chain.links.is_empty() || time - chain.since < stubs::LIFE);
            let has_notes = chains.iter().any(|chain| !chain.links.is_empty());
            if !has_notes && !chains.is_empty() {
                self.stubs.keep(*id, chains);
            }
            has_notes
        });
        self.keys.shrink_to(2 * self.keys.len());
        self.lens = [0; 2];
        for chain in self.keys.values().flatten() {
            self.lens[chain.class()] += chain.links.iter().map(Link::weight).sum::<usize>();
        }
    }

    /// `past` gives a key's stored one. A new orderer has no later date for a tag until it has taken its own samples.
    pub fn tidy(&mut self, cx: &Context, past: impl Fn(Id) -> Option<Tick>) {
        self.hearsay.iter_mut().for_each(|hearsay| hearsay.forget_old(cx, &past));
        self.forget_old(cx, past);
    }

    fn forget_old(&mut self, cx: &Context, past: impl Fn(Id) -> Option<Tick>) {
        if let Some(time) = cx.now.0.checked_sub(cx.config.trails.dropped_life.as_micros() as u64) {
            self.forget_until(Time(time), |_| true, &past);
        }
        self.inquiries.tidy(cx.now);
        self.words.tidy(cx.now);
        self.stubs.tidy(cx.now, |id| past(id).is_some());
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replica::env::Bench;
    use crate::rules::apply::{Declined, Origin, Turn, apply};
    use crate::types::{Birth, Change, TagRefusal, Write};

    /// A state, and the writes that led to it. Each is born at its serial.
    type State = (Option<Record>, Vec<u64>);

    fn version(serial: u64) -> Version {
        Version { boot: Boot(1), serial }
    }

    fn write(tip: &State, serial: u64) -> State {
        write_tagged(tip, serial, false)
    }

    fn turn(serial: u64) -> Turn {
        let (tick, zero) = (Tick(serial + 1), Tick(0));
        Turn {
            tick,
            horizon: zero,
            notes_from: zero,
            notes_max: 3,
            births_until: tick,
            timeline: Default::default(),
            tags_from: Some(tick),
            past: zero,
            is_tag_fresh: false,
            time: tick,
            time_doubt: None,
        }
    }

    fn origin(serial: u64) -> Origin {
        let birth = Some(Birth { at: Tick(serial), recovered_at: 0 });
        Origin { birth, ..Origin::sent_once(version(serial)) }
    }

    fn put(tag: Option<u64>) -> Write {
        let put = Write::new("k".into(), Change::Put("v".into()), Vec::new());
        Write { tag: tag.map(|name| Tag::new(&name.to_be_bytes(), &put, Default::default())), ..put }
    }

    fn write_tagged(tip: &State, serial: u64, has_tag: bool) -> State {
        let applied = apply(&put(has_tag.then_some(serial)), origin(serial), tip.0.clone(), turn(serial));
        (applied.unwrap().0, [&tip.1[..], &[serial]].concat())
    }

    fn recall(memory: &mut DroppedNotes, tip: &State, serial: u64) -> Option<Recalled> {
        memory.recall(Time(0), (Id(1), tip.0.as_ref()?), version(serial), None)
    }

    #[test]
    fn whatever_is_lost_overtaken_or_unchosen_a_write_is_recalled_rightly_or_lies_below_the_floor() {
        let mut recalled = 0;
        for seed in 0..200 {
            let (mut rng, mut cx, mut memory) =
                (fastrand::Rng::with_seed(seed), Bench::new().cx, DroppedNotes::default());
            cx.config.trails.dropped_max = rng.usize(4..60);
            let (mut states, mut fellow) = (vec![State::default()], DroppedNotes::default());
            for serial in 1..60 {
                cx.now = Time(serial);
                let lately = |rng: &mut fastrand::Rng, states: &[State]| {
                    let back = if rng.u8(..6) == 0 { rng.usize(..8) } else { 0 };
                    states[(states.len() - 1).saturating_sub(back)].clone()
                };
                states.push(write(&lately(&mut rng, &states), serial));
                if rng.bool() {
                    memory.observe(&cx, Id(1), None, lately(&mut rng, &states).0.as_ref());
                }
                let tip = lately(&mut rng, &states);
                fellow.observe(&cx, Id(1), None, lately(&mut rng, &states).0.as_ref());
                let since = tip.0.as_ref().and_then(|tip| memory.known_since(cx.now, Id(1), tip));
                if let Some(ToOrderer::Recalled { excerpt, .. }) = since
                    .and_then(|(salt, _)| fellow.excerpt(cx.now, Id(1), salt))
                    .filter(|_| rng.u8(..9) == 0)
                {
                    memory.take_in(&cx, Id(1), &excerpt, Vec::new());
                }
                for earlier in 1..serial {
                    let Some(Recalled { notes, birth_floor, .. }) = recall(&mut memory, &tip, earlier) else {
                        break;
                    };
                    let is_applied = tip.1.contains(&earlier);
                    assert!(
                        notes.len() == usize::from(is_applied) || is_applied && Tick(earlier) < birth_floor,
                        "seed {seed}"
                    );
                    recalled += notes.len();
                }
            }
        }
        assert!(recalled > 50_000, "{recalled}");
    }

    #[test]
    fn a_flood_of_writes_with_no_tags_leaves_the_tagged_their_room() {
        let (mut cx, mut memory, mut tips) =
            (Bench::new().cx, DroppedNotes::default(), [State::default(), State::default()]);
        cx.config.trails.dropped_max = 20;
        let knows_the_first = |memory: &mut DroppedNotes, key: usize, tip: &State| {
            let recalled =
                memory.recall(Time(0), (Id(key as u128), tip.0.as_ref().unwrap()), version(1), None);
            recalled.is_some_and(|recalled| !recalled.notes.is_empty())
        };
        for serial in 1..=400 {
            cx.now = Time(serial);
            for (key, tip) in tips.iter_mut().enumerate() {
                *tip = write_tagged(tip, serial, key == 1);
                memory.observe(&cx, Id(key as u128), None, tip.0.as_ref());
            }
            let is_known = [0, 1].map(|key| knows_the_first(&mut memory, key, &tips[key]));
            assert!(serial < 3 || is_known == [serial <= 20, serial <= 320], "{serial}: {is_known:?}");
        }
    }

    #[test]
    fn an_old_tag_goes_only_under_the_stored_past() {
        let (mut cx, mut memory, mut tip) = (Bench::new().cx, DroppedNotes::default(), State::default());
        for serial in 1..=12 {
            tip = write_tagged(&tip, serial, true);
            memory.observe(&cx, Id(1), None, tip.0.as_ref());
        }
        cx.now = cx.now + 2 * cx.config.trails.dropped_life;
        let mut floor_after = |past| {
            memory.tidy(&cx, |_| past);
            recall(&mut memory, &tip, 1).map(|recalled| recalled.floor)
        };
        let pasts = [Some(Tick(0)), Some(Tick(5)), None];
        assert_eq!(pasts.map(&mut floor_after), pasts);
    }

    #[test]
    fn a_fresh_tag_is_refused_while_its_first_try_could_have_been_forgotten() {
        let (mut cx, mut memory, mut tip) = (Bench::new().cx, DroppedNotes::default(), State::default());
        (cx.config.trails.notes_max, cx.config.trails.dropped_max) = (turn(0).notes_max, 1);
        for serial in 1..=40 {
            cx.now = Time(serial);
            tip = write_tagged(&tip, serial, true);
            memory.observe(&cx, Id(1), None, tip.0.as_ref());
        }
        let mut recalled_after =
            |wait| memory.recall(cx.now + wait, (Id(1), tip.0.as_ref().unwrap()), version(41), None).unwrap();
        let refusal = |tag, recalled| {
            let turn = Turn { is_tag_fresh: true, tags_from: Some(Tick(1)), ..turn(41) };
            apply(&put(Some(tag)), Origin { recalled, ..origin(41) }, tip.0.clone(), turn).err()
        };
        let cannot_tell = Some(Declined::Tag(TagRefusal::CannotTell));
        assert_eq!(refusal(1, None), cannot_tell);
        assert_eq!(refusal(1, Some(recalled_after(Past::RECENT_AGE / 2))), cannot_tell);
        assert_eq!(refusal(41, Some(recalled_after(Past::RECENT_AGE * 2))), None);
    }

    #[test]
    fn no_answer_about_a_tag_lets_a_second_try_be_applied() {
        let mut helped = 0;
        for seed in 0..300 {
            let (mut rng, mut cx) = (fastrand::Rng::with_seed(seed), Bench::new().cx);
            (cx.config.trails.notes_max, cx.config.trails.dropped_max) = (turn(0).notes_max, rng.usize(1..6));
            let [mut orderer, mut fellow] = [(); 2].map(|_| DroppedNotes::default());
            let mut states = vec![write_tagged(&State::default(), 1, true)];
            for serial in 2..40 {
                cx.now = Time(serial);
                let lately = |rng: &mut fastrand::Rng, states: &[State]| {
                    let back = if rng.u8(..6) == 0 { rng.usize(..8) } else { 0 };
                    states[(states.len() - 1).saturating_sub(back)].clone()
                };
                states.push(write_tagged(&lately(&mut rng, &states), serial, true));
                fellow.observe(&cx, Id(1), None, lately(&mut rng, &states).0.as_ref());
                let (Some(tip), applied) = lately(&mut rng, &states) else { unreachable!() };
                for name in (1..40).filter(|_| serial % 5 == 0) {
                    let (write, key) = (put(Some(name)), (Id(1), &tip));
                    let is_taken = |orderer: &mut DroppedNotes| {
                        let recalled = orderer.recall(cx.now, key, version(99), write.tag);
                        let turn = Turn { is_tag_fresh: true, tags_from: Some(Tick(0)), ..turn(99) };
                        let applied =
                            apply(&write, Origin { recalled, ..origin(99) }, Some(tip.clone()), turn);
                        applied.is_ok_and(|(next, _)| next.as_ref() != Some(&tip))
                    };
                    orderer.known_since(cx.now, Id(1), &tip);
                    let was_taken = is_taken(&mut orderer);
                    // Otherwise an answer from under an earlier tip is left.
                    if rng.bool()
                        && let Some(asked) =
                            orderer.inquire(key, write.tag.unwrap().print.name(), Time::NEVER)
                        && let Some(ToOrderer::Untried { question, floor, is_floor_old }) =
                            fellow.deny_tag(cx.now, asked)
                    {
                        orderer.take_denial(None, question, floor, is_floor_old);
                    }
                    assert!(!is_taken(&mut orderer) || !applied.contains(&name), "seed {seed}");
                    helped += usize::from(!was_taken && is_taken(&mut orderer));
                }
            }
        }
        assert!(helped > 5_000, "{helped}");
    }

    #[test]
    fn a_run_of_gaps_does_not_push_out_the_long_chain_before_it() {
        let (cx, mut memory, mut states) = (Bench::new().cx, DroppedNotes::default(), vec![State::default()]);
        (1..=200).for_each(|serial| states.push(write(states.last().unwrap(), serial)));
        for seen in (1..100).chain((100..=200).step_by(10)) {
            memory.observe(&cx, Id(1), None, states[seen].0.as_ref());
        }
        assert!(!recall(&mut memory, &states[100], 1).unwrap().notes.is_empty());
    }

    #[test]
    fn a_late_accept_closes_its_gap() {
        let (cx, mut memory, mut states) = (Bench::new().cx, DroppedNotes::default(), vec![State::default()]);
        (1..=12).for_each(|serial| states.push(write(states.last().unwrap(), serial)));
        let mut knows_the_first = |seen: &[usize]| {
            seen.iter().for_each(|at| memory.observe(&cx, Id(1), None, states[*at].0.as_ref()));
            !recall(&mut memory, &states[12], 1).unwrap().notes.is_empty()
        };
        assert_eq!([&[3, 12][..], &[9], &[6]].map(&mut knows_the_first), [false, false, true]);
    }
}
