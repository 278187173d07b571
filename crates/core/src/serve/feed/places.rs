//! The ring as the feed polls it: one place for each orderer's span, with at most one poll in flight.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::rounding::share;
use crate::context::links::backoff;
use crate::serve::arrivals::ComingPage;
use crate::serve::search::{Search, likely_orderers};
use crate::serve::{Env, paths};
use crate::types::{Contact, Id, Span, Time, ms, secs};
use crate::wire::{Poll, Read, ToOrderer};

/// A page of this length still goes in datagrams.
pub(super) const SHORT_PAGE_LEN: usize = 2500;
/// A place that has not answered for so long is named as lagging.
const SILENCE_MAX: Duration = secs(2);
/// A poll that took longer was lost, or waited.
pub(super) const TOOK_MAX: Duration = ms(600);
const RETRY_MIN: Duration = ms(500);
/// Timers are rounded to this, so that a gateway sends many polls each time that it wakes.
const TIMER_STEP: u64 = 4000;

pub(super) struct Place {
    pub last: Id,
    pub orderer: Option<Contact>,
    /// What to ask for next, going by its last page.
    pub len_max: usize,
    /// The follower whose wish was polled last. They take turns.
    pub leader: u64,
    /// Followers that wait for the orderer's upload cap, and until when. The others are polled for meanwhile.
    pub put_off: (SmallVec<[u64; 2]>, Time),
    pub trip: Option<Box<Trip>>,
    /// How long its last poll took. That includes the orderer's way to its quorum, which nothing else measures.
    pub took: Duration,
    unanswered_since: Option<Time>,
    tries: u32,
    wake_at: Time,
}

/// A poll in flight.
pub(super) struct Trip {
    pub poll: Poll,
    /// The followers that its page is for. The first is the leader.
    pub riders: SmallVec<[u64; 2]>,
    pub sent_at: Time,
    pub give_up_at: Time,
    pub coming: Option<ComingPage>,
    /// Whether it follows hard on the place's last one.
    pub is_hurried: bool,
    pub search: Search,
}

/// They tile the ring while anybody follows, and there are none otherwise.
#[derive(Default)]
pub(super) struct Places {
    by_first: BTreeMap<Id, Place>,
    timers: BTreeSet<(Time, Id)>,
    /// Those with a poll in flight, by its tag.
    asked: FxHashMap<u64, Id>,
    /// Those that have been sent a poll more than once since their last answer.
    troubled: BTreeSet<Id>,
}

impl Place {
    fn new(last: Id, wake_at: Time) -> Place {
        let (orderer, leader, put_off, trip, took, unanswered_since, tries) = Default::default();
        Place {
            last,
            orderer,
            len_max: SHORT_PAGE_LEN,
            leader,
            put_off,
            trip,
            took,
            unanswered_since,
            tries,
            wake_at,
        }
    }

    fn is_silent(&self, now: Time) -> bool {
        self.unanswered_since.is_some_and(|since| now - since >= SILENCE_MAX)
    }
}

impl Places {
    pub fn len(&self) -> usize {
        self.by_first.len()
    }

    /// Begins a lap of the ring at `origin`, unless one is under way.
    pub fn open(&mut self, origin: Id, now: Time, lap: Duration) {
        if self.by_first.is_empty() {
            self.insert(origin, Place::new(Id::MAX, now));
            if origin != Id::MIN {
                let wake_at = now + lap.mul_f64(share(Span::new(origin, Id::MAX)));
                self.insert(Id::MIN, Place::new(origin.previous(), wake_at));
            }
        }
    }

    fn insert(&mut self, first: Id, place: Place) {
        self.timers.insert((place.wake_at, first));
        self.by_first.insert(first, place);
    }

    fn remove(&mut self, first: Id) {
        self.by_first.remove(&first).inspect(|place| _ = self.timers.remove(&(place.wake_at, first)));
        self.troubled.remove(&first);
    }

    pub fn get(&mut self, first: Id) -> &mut Place {
        self.by_first.get_mut(&first).expect("timers and tags name places")
    }

    pub fn span(&self, first: Id) -> Span {
        Span::new(first, self.by_first[&first].last)
    }

    /// The first ID of that ID's place.
    pub fn first_of(&self, id: Id) -> Option<Id> {
        self.by_first.range(..=id).next_back().map(|(first, _)| *first)
    }

    pub fn asked(&self, tag: u64) -> Option<Id> {
        self.asked.get(&tag).copied()
    }

    pub fn wake_at(&mut self, first: Id, at: Time) {
        let before = std::mem::replace(&mut self.get(first).wake_at, at);
        self.timers.remove(&(before, first));
        self.timers.insert((at, first));
    }

    /// Makes the places of a span due, but for those with a poll in flight.
    pub fn wake(&mut self, span: Span, now: Time) {
        let places =
            self.by_first.range(..=span.last).rev().take_while(|(_, place)| place.last >= span.first);
        for first in Vec::from_iter(places.filter(|(_, place)| place.trip.is_none()).map(|(first, _)| *first))
        {
            self.wake_at(first, now);
        }
    }

    pub fn first_due(&self, now: Time) -> Option<Id> {
        self.timers.first().filter(|(at, _)| *at <= now).map(|(_, first)| *first)
    }

    pub fn next_timer(&self) -> Time {
        let rounded = |at: Time| Time(at.0.checked_next_multiple_of(TIMER_STEP).unwrap_or(at.0));
        self.timers.first().map_or(Time::NEVER, |(at, _)| rounded(*at))
    }

    /// The last ID of the place that holds this one, if that place is silent.
    pub fn silent_until(&self, id: Id, now: Time) -> Option<Id> {
        let (_, place) = self.by_first.range(..=id).next_back()?;
        place.is_silent(now).then_some(place.last)
    }

    pub fn silent(&self, now: Time) -> impl Iterator<Item = Span> {
        let silent = self.troubled.iter().filter(move |first| self.by_first[first].is_silent(now));
        silent.map(|first| self.span(*first))
    }

    /// Ends a place at `last`, and makes the rest another. It must have no poll in flight.
    pub fn cut(&mut self, first: Id, last: Id, wake_at: Time) {
        let place = self.get(first);
        if (first..place.last).contains(&last) {
            let rest = Place::new(std::mem::replace(&mut place.last, last), wake_at);
            self.insert(last.next(), rest);
        }
    }

    /// A place of which nothing is known ends at the next node. The rest is due in its turn, which spreads the lap out.
    pub fn cut_by_table(&mut self, env: &Env, first: Id, lap: Duration) {
        let &mut Place { orderer, wake_at, .. } = self.get(first);
        let around = orderer.is_none().then(|| env.ring.guess(env.cx, first)).flatten();
        if let Some(last) = around.map(|around| around.successors[0].id()).filter(|last| *last >= first) {
            self.cut(first, last, wake_at + lap.mul_f64(share(Span::new(first, last))));
        }
    }

    /// Makes a place that has just answered what its orderer says it is, as far as no poll is in the way. Returns
    /// its first ID.
    pub fn fit(&mut self, mut first: Id, ordered: Span, orderer: Contact, now: Time) -> Id {
        if ordered.first > first {
            self.cut(first, ordered.first.previous(), now);
            self.wake_at(first, now);
            first = ordered.first;
        }
        self.cut(first, ordered.last, now);
        let is_joinable = |(first, place): &(&Id, &Place)| {
            place.trip.is_none() && ordered.covers(Span::new(**first, place.last))
        };
        while let Some((&before, _)) = self.by_first.range(..first).next_back().filter(is_joinable) {
            self.get(before).last = self.get(first).last;
            self.remove(std::mem::replace(&mut first, before));
        }
        while let Some((&after, _)) = self.by_first.range(first..).nth(1).filter(is_joinable) {
            self.get(first).last = self.get(after).last;
            self.remove(after);
        }
        self.get(first).orderer = Some(orderer);
        self.note_answer(first);
        first
    }

    pub fn note_answer(&mut self, first: Id) {
        let place = self.get(first);
        if std::mem::take(&mut place.tries) > 1 {
            self.troubled.remove(&first);
        }
        self.get(first).unanswered_since = None;
    }

    pub fn begin_trip(&mut self, first: Id, trip: Trip) {
        self.asked.insert(trip.poll.tag, first);
        self.get(first).trip = Some(Box::new(trip));
    }

    pub fn take_trip(&mut self, first: Id) -> Option<Box<Trip>> {
        self.get(first).trip.take().inspect(|trip| _ = self.asked.remove(&trip.poll.tag))
    }

    /// Sends a place's poll, or sends it again. From the third try on, its members are asked who orders it.
    pub fn send(&mut self, env: &mut Env, first: Id, lap: Duration) {
        let Place { trip: Some(trip), orderer, took, tries, unanswered_since, .. } = self.get(first) else {
            return;
        };
        let (tag, span) = (trip.poll.tag, trip.poll.span);
        if *tries > 0 || orderer.is_none() {
            *orderer =
                named_orderer(env, span.first).or(*orderer).or_else(|| guessed_orderer(env, span.first));
        }
        if let Some(orderer) = orderer {
            env.cx.send(orderer, ToOrderer::Poll(trip.poll.clone()));
            paths::send_by_relay(env, trip.search.answered(), orderer, ToOrderer::Poll(trip.poll.clone()));
        }
        if *tries >= 2 || orderer.is_none() {
            // It may be several ranges, of which only the first is down.
            let id = match *tries % 4 {
                0 | 2 => span.first,
                1 => Id(env.cx.rng.u128(span.first.0..=span.last.0)),
                _ => span.last,
            };
            if !trip.search.recall(env, id) || *tries % 8 == 4 {
                trip.search.look_up(env, tag, id);
            }
            trip.search.add_others_if_misled(env, id);
            trip.search
                .canvass(env, Read::of_route(tag, id, id == span.first && orderer.is_some()), |_| true);
        }
        let timeout =
            orderer.map_or(env.cx.links.stranger_timeout(), |it| env.cx.links.write_timeout(it.id()));
        let timeout = timeout.max(*took * 3 / 2).max(lap / 4);
        let wait =
            backoff(timeout, *tries / 2).min(RETRY_MIN.max(timeout)).max(lap * (*tries / 4).min(4) / 4);
        unanswered_since.get_or_insert(env.cx.now);
        *tries += 1;
        if *tries == 2 {
            self.troubled.insert(first);
        }
        self.wake_at(first, env.cx.now + wait);
    }

    /// Sends the poll at once to another orderer that has been heard of.
    pub fn redirect(&mut self, env: &mut Env, first: Id) {
        let Place { trip: Some(trip), orderer, .. } = self.get(first) else { return };
        if let Some(named) = named_orderer(env, trip.poll.span.first).filter(|it| Some(*it) != *orderer) {
            *orderer = Some(named);
            env.cx.send(&named, ToOrderer::Poll(trip.poll.clone()));
        }
    }
}

fn named_orderer(env: &Env, id: Id) -> Option<Contact> {
    env.likely_route(id).map(|route| env.latest_contact(route.roster.orderer(route.ballot).0))
}

fn guessed_orderer(env: &Env, id: Id) -> Option<Contact> {
    likely_orderers(env, &env.ring.guess(env.cx, id)?).first().map(|peer| peer.contact)
}
