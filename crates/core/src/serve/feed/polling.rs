//! When a place is polled and for whom, and what becomes of the reply.

use std::collections::BTreeMap;
use std::time::Duration;

use smallvec::SmallVec;

use super::places::{SHORT_PAGE_LEN, TOOK_MAX, Trip};
use super::rounding::share;
use super::{Feed, Session};
use crate::serve::Env;
use crate::serve::arrivals::ComingPage;
use crate::serve::search::Search;
use crate::types::{Id, Interest, Neighbourhood, PAGE_LEN_MAX, REPLACED_LIFE, Sender, Span, Time, ms, secs};
use crate::wire::{ChangePage, Class, Poll, Polled, Read, Report, Route};

/// A poll that has had no answer for so long is drawn up anew, for whoever follows by then.
const TRIP_TIME_MAX: Duration = secs(4);
/// The most polls in flight for followers that are catching up.
const HURRIED_MAX: usize = 256;
/// A page that is cut short is followed by one so many times as long.
const GROWTH: usize = 16;

impl Feed {
    pub(super) fn poll_due(&mut self, env: &mut Env) {
        let (now, lap) = (env.cx.now, self.lap(env));
        while let Some(first) = self.places.first_due(now) {
            let mut retry_at = now;
            if !env.cx.has_room_or_defers(Class::Request, &mut retry_at) {
                self.places.wake_at(first, now + env.cx.jitter(lap.max(retry_at - now)));
                continue;
            }
            if let Some(look_at) =
                self.places.get(first).trip.as_ref().and_then(|it| it.coming?.next_look(env))
            {
                self.await_page(first, look_at);
                continue;
            }
            if self.places.get(first).trip.as_ref().is_some_and(|trip| now >= trip.give_up_at) {
                self.end_trip(first);
                self.places.get(first).len_max = SHORT_PAGE_LEN;
            }
            if self.places.get(first).trip.is_none() {
                self.places.cut_by_table(env, first, lap);
                self.begin(env, first, false);
            } else {
                self.places.send(env, first, lap);
            }
        }
    }

    /// Polls for the next follower whose turn it is, and for all that are close to it.
    fn begin(&mut self, env: &mut Env, first: Id, is_hurried: bool) {
        let (now, lap, place, room) = (env.cx.now, self.lap(env), self.places.span(first), self.room());
        let last_leader = self.places.get(first).leader;
        let (put_off, resume_at) = Some(self.places.get(first).put_off.clone())
            .filter(|it| it.1 > now)
            .unwrap_or((SmallVec::new(), Time::NEVER));
        let in_turn = self.sessions.range(last_leader + 1..).chain(self.sessions.range(..=last_leader));
        let able = in_turn
            .filter(|(id, it)| it.is_read_for() && !put_off.contains(id))
            .map(|(id, it)| (*id, &it.follower))
            .filter(|(_, it)| it.queued_len() < room || it.urges(place));
        let is_due = |read_at: Option<Time>| read_at.is_none_or(|at| at + lap <= now);
        let leader = able.clone().find(|(_, it)| is_due(it.read_at(place)) || it.urges(place));
        let Some((leader, (span, mut since), follower)) =
            leader.and_then(|(id, it)| Some((id, it.wanted(place, now, &mut env.cx.rng)?, it)))
        else {
            let due_at = able.filter_map(|(_, it)| it.read_at(place)).min().map(|at| at + lap);
            return self
                .places
                .wake_at(first, due_at.unwrap_or_else(|| now + env.cx.jitter(lap)).min(resume_at));
        };
        let spare = room.saturating_sub(follower.queued_len() + follower.awaited_len);
        let (mut riders, mut interest) = (SmallVec::from_slice(&[leader]), follower.interest.clone());
        for (id, follower) in able.filter(|(id, _)| *id != leader) {
            if let Some(shared) = follower.share(span, since) {
                (since, interest) = (shared, both(&interest, &follower.interest));
                riders.push(id);
            }
        }
        let place = self.places.get(first);
        let extra_len = (place.len_max - SHORT_PAGE_LEN).min(spare);
        place.leader = leader;
        self.sessions.entry(leader).and_modify(|session| session.follower.awaited_len += extra_len);
        self.hurried += usize::from(is_hurried);
        let len_max = (SHORT_PAGE_LEN + extra_len) as u32;
        let poll = Poll { tag: env.cx.next_serial(), span, since, len_max, interest };
        let (give_up_at, search) = (now + TRIP_TIME_MAX, Search::default());
        self.places.begin_trip(
            first,
            Trip { poll, riders, sent_at: now, give_up_at, coming: None, is_hurried, search },
        );
        self.places.send(env, first, lap);
    }

    pub(super) fn end_trip(&mut self, first: Id) -> Option<Box<Trip>> {
        let trip = self.places.take_trip(first)?;
        let extra_len = trip.poll.len_max as usize - SHORT_PAGE_LEN;
        self.sessions.entry(trip.riders[0]).and_modify(|session| session.follower.awaited_len -= extra_len);
        self.hurried -= usize::from(trip.is_hurried);
        Some(trip)
    }

    pub fn handle_polled(&mut self, env: &mut Env, from: &Sender, tag: u64, reply: Polled) {
        let Some(first) = self.places.asked(tag) else { return };
        match reply {
            Polled::Page(page) => self.take_page(env, from, first, &page),
            Polled::Refused(route) => self.follow_route(env, first, route.as_ref()),
            Polled::NoTrails => {}
            Polled::Later { wait_ms } => self.put_off(env, first, ms(wait_ms.into()).min(TRIP_TIME_MAX)),
            Polled::Coming { len } => {
                let (page, due_at) = ComingPage::new(env, from.id(), len);
                self.places.get(first).trip.iter_mut().for_each(|it| it.coming = Some(page));
                self.places.note_answer(first);
                self.await_page(first, due_at);
            }
        }
    }

    fn await_page(&mut self, first: Id, until: Time) {
        self.places.wake_at(first, until);
        self.places.get(first).trip.iter_mut().for_each(|it| it.give_up_at = until + TRIP_TIME_MAX);
    }

    /// The orderer's upload cap or line holds up this poll's followers, and no others.
    fn put_off(&mut self, env: &Env, first: Id, wait: Duration) {
        let (Some(trip), now) = (self.end_trip(first), env.cx.now) else { return };
        let (waiting, until) = &mut self.places.get(first).put_off;
        waiting.retain(|_| *until > now);
        waiting.extend(trip.riders);
        *until = now + wait;
        self.places.note_answer(first);
        self.places.wake_at(first, now);
    }

    fn take_page(&mut self, env: &mut Env, from: &Sender, first: Id, page: &ChangePage) {
        let Some(asked) = self.places.get(first).trip.as_ref().map(|trip| trip.poll.span) else { return };
        let (last, ordered) = (page.cut_at.unwrap_or(asked.last), page.ordered.unwrap_or(asked));
        let ids = Vec::from_iter(page.records.iter().map(|record| Id::of_key(&record.key)));
        let is_in_order = ids.is_sorted_by(|one, next| one < next);
        if !is_in_order || !asked.contains(last) || !ordered.covers(Span::new(asked.first, last)) {
            return;
        }
        let (Some(trip), room) = (self.end_trip(first), self.room()) else { return };
        // Its orderer may hear of an erasure later than this node.
        let (age, now) = (env.cx.now - trip.sent_at + 2 * REPLACED_LIFE, env.cx.pace.real_now());
        let replaced = page.replaced.iter().flatten().map(|it| (Id::of_key(&it.key), it));
        let replaced = BTreeMap::from_iter(replaced.filter(|(id, _)| !env.cx.erased.bars(*id, age, now)));
        let (covered, mut was_urged) = (Span::new(asked.first, last), false);
        for rider in &trip.riders {
            let Some(Session { follower, .. }) = self.sessions.get_mut(rider) else { continue };
            was_urged |= follower.urges(covered);
            // A page with no room is as good as lost.
            match follower.queued_len() < 2 * room || ids.is_empty() {
                true => follower.take_page((covered, trip.poll.since), trip.sent_at, page, (&ids, &replaced)),
                false => follower.drop_urged(covered),
            }
        }
        self.has_news = true;
        let first = self.places.fit(first, ordered, from.contact, env.cx.now);
        self.places.get(first).took = (env.cx.now - trip.sent_at).min(TOOK_MAX);
        let len: usize = page.records.iter().chain(page.replaced.iter().flatten()).map(|it| it.len()).sum();
        let is_cut_short = last < asked.last.min(ordered.last);
        let len_max = if is_cut_short { GROWTH * trip.poll.len_max as usize } else { 2 * len };
        // A second look at what has been read, or another follower's page, says nothing of how much is left.
        let len_min = if was_urged || self.places.get(first).put_off.1 > trip.sent_at {
            self.places.get(first).len_max
        } else {
            SHORT_PAGE_LEN
        };
        self.places.get(first).len_max = len_max.clamp(len_min, PAGE_LEN_MAX);
        self.go_on(env, first, &trip.riders);
    }

    /// After a page. A follower that is behind goes on at once, as far as that holds no other up.
    fn go_on(&mut self, env: &mut Env, first: Id, served: &[u64]) {
        let (now, lap, place, room) = (env.cx.now, self.lap(env), self.places.span(first), self.room());
        let mut is_hurried = self.sessions.values().any(|session| session.follower.urges(place));
        let mut wake_at = if is_hurried { now } else { now + lap };
        for (id, session) in
            self.sessions.iter().filter(|(_, it)| it.is_read_for() && it.follower.queued_len() < room)
        {
            match session.follower.read_at(place).map(|at| at + lap).filter(|due_at| *due_at > now) {
                Some(due_at) => wake_at = wake_at.min(due_at),
                None => is_hurried |= self.hurried < HURRIED_MAX || !served.contains(id),
            }
        }
        match is_hurried && env.cx.budget.has_room(Class::Request) {
            true => self.begin(env, first, true),
            false => self.places.wake_at(first, wake_at),
        }
    }

    /// A member's answer to a search for the orderer, or to something else.
    pub fn handle_report(&mut self, env: &mut Env, from: &Sender, report: &Report) {
        let Some(first) = self.places.asked(report.tag) else { return };
        if let Some(trip) = &mut self.places.get(first).trip {
            trip.search.note_answer(env, from);
            let routes = report.route.iter().filter(|route| route.roster.is_well_formed());
            routes.for_each(|route| trip.search.add_route(env, route));
        }
        self.follow_route(env, first, report.route.as_ref());
    }

    fn follow_route(&mut self, env: &mut Env, first: Id, route: Option<&Route>) {
        let Some(route) = route else { return };
        env.hints.learn(route, env.cx.now);
        let place = self.places.span(first);
        match place.overlap(route.span).filter(|part| *part != place) {
            Some(part) => self.divide(env, first, &[part.last, part.first.previous()]),
            None => self.places.redirect(env, first),
        }
    }

    /// Cuts a place after each of some IDs, the highest first, and begins again with every part.
    fn divide(&mut self, env: &Env, first: Id, lasts: &[Id]) {
        self.end_trip(first);
        lasts.iter().for_each(|last| self.places.cut(first, *last, env.cx.now));
        self.places.get(first).orderer = None;
        self.places.wake_at(first, env.cx.now);
    }

    /// The end of a lookup, which may be another role's.
    pub fn handle_found(&mut self, env: &mut Env, tag: u64, found: &Option<Neighbourhood>) {
        let Some(first) = self.places.asked(tag) else { return };
        let place = self.places.span(first);
        let last = found.as_ref().filter(|it| it.covers(first)).map(|around| around.successors[0].id());
        if let Some(last) = last.filter(|last| (first..place.last).contains(last)) {
            // With no table, halving finds the ranges in few round trips.
            let is_wide = share(place) > 8.0 * share(Span::new(first, last));
            self.divide(env, first, &[if is_wide { place.middle().max(last) } else { last }, last]);
        } else if let Some(trip) = &mut self.places.get(first).trip {
            trip.search.add_found(env, found);
            trip.search.canvass(env, Read::of_route(tag, trip.poll.span.first, false), |it| it.is_unasked());
        }
    }
}

fn both(one: &Interest, other: &Interest) -> Interest {
    let shared = one.prefix.iter().zip(&other.prefix).take_while(|(one, other)| one == other).count();
    Interest { prefix: one.prefix.slice(..shared), keys_only: one.keys_only && other.keys_only }
}
