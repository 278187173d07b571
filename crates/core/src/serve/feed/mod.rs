//! The change feed at the node that is followed. It shares nothing with the serving of other requests.
//!
//! While anybody follows, each orderer's span, a [`places::Place`], is polled once a *lap*. [`polling`] makes one poll do
//! for all followers that are close to one another. Its page waits in each [`follower`]'s queue for the next request.
//! A cursor that this node has just given finds that queue. Any other begins from its steps, which [`rounding`] made.

mod follower;
mod places;
mod polling;
mod queue;
mod rounding;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use self::follower::{Follower, Frontier, push_joined};
use self::places::Places;
use self::queue::Spans;
use super::Env;
use crate::context::pace::RealTime;
use crate::types::{
    Answer, Changes, Cursor, Event, Failure, FeedRefusal, FeedStart, Follow, Gate, Id, Interest, Lineage,
    Record, Response, Since, Span, Ticket, Time, ms, secs,
};

/// A lap takes so long for each node of the ring, within these bounds. Each costs a volunteer a round of heartbeats.
const LAP_A_NODE: Duration = ms(50);
const LAP_MIN: Duration = ms(200);
const LAP_MAX: Duration = secs(3);
/// A reply that is not full waits one part in so many of a lap for more.
const LINGER_PARTS: u32 = 20;
/// Stale pages are polled again on so many beats a lap, and given half a beat later. Followers thus share those polls too.
const BEATS: u32 = 4;
/// For the last polls of a lap.
const LAP_SLACK: Duration = ms(500);
/// The longest that a request waits to learn that there is nothing new.
const WAIT_MAX: Duration = secs(6);
const REVIEW_GAP: Duration = ms(100);
/// Nothing more is read for a follower that has been away so long.
const ABSENCE_MAX: Duration = secs(10);
/// Its exact place is kept so long.
const MEMORY: Duration = secs(600);
/// Polls stop while a follower's queue has its share of this, and pages are dropped at twice that.
const QUEUES_LEN: usize = 32 << 20;
const QUEUE_LEN_MAX: usize = 8 << 20;
/// Followers times ranges. Each takes about 300 bytes.
const FOLLOWED_MAX: usize = 1 << 18;
const FOLLOWERS_MAX: usize = 256;
/// The last that is named takes in all after it.
const LAGGING_MAX: usize = 1000;

struct Session {
    follower: Follower,
    state: State,
}

enum State {
    Asking(Asking),
    /// It has no cursor while its start is unfinished.
    Away {
        cursor: Option<Cursor>,
        since: Time,
        has_only_started: bool,
    },
}

struct Asking {
    ticket: Ticket,
    client: usize,
    lineage: Lineage,
    limit: usize,
    is_start: bool,
    /// A span that is read from then on has all that was acknowledged before the request.
    came_at: Time,
    /// Every ID before it has been, or is silent.
    unchecked: Option<Id>,
    /// When stale pages are polled again. `None` once that has begun.
    urge_at: Option<Time>,
    linger_until: Time,
    answer_by: RealTime,
}

#[derive(Default)]
pub(crate) struct Feed {
    sessions: BTreeMap<u64, Session>,
    /// The followers that have been away for long, the latest last.
    absent: VecDeque<(Cursor, Interest, (Frontier, Spans), Time)>,
    places: Places,
    /// How many polls in flight followed hard on another.
    hurried: usize,
    has_news: bool,
    review_at: Time,
}

impl Feed {
    fn lap(&self, env: &Env) -> Duration {
        (LAP_A_NODE * env.ring.listed_peer_count().max(self.places.len()) as u32).clamp(LAP_MIN, LAP_MAX)
    }

    /// The pages that have those keys are read anew, and so are those that are on their way.
    pub fn drop_values(&mut self, ids: &[Id], now: Time) {
        for id in ids {
            if let Some(first) = self.places.first_of(*id).filter(|first| self.end_trip(*first).is_some()) {
                self.places.wake_at(first, now);
            }
        }
        for Session { follower, .. } in self.sessions.values_mut() {
            ids.iter().for_each(|id| follower.drop_value(*id));
        }
    }

    pub fn waiting_records(&mut self) -> impl Iterator<Item = &mut Record> {
        self.sessions.values_mut().flat_map(|session| session.follower.waiting_records())
    }

    fn room(&self) -> usize {
        QUEUE_LEN_MAX.min(QUEUES_LEN / self.sessions.len().max(1))
    }

    /// Returns the answer, unless an event will bring it within `time_left`.
    pub fn submit(
        &mut self,
        env: &mut Env,
        (ticket, lineage): (Ticket, Option<Lineage>),
        follow: Follow,
        time_left: Duration,
    ) -> Option<Answer> {
        let refusal = |why| Some(Ok(Response::Changes(Err(why))));
        let is_joined = env.ring.is_joined() && super::may_read(env.cx);
        let Some(lineage) = lineage.filter(|_| is_joined) else {
            return Some(Err(if is_joined { Failure::TooFewHosts } else { Failure::NotJoined }));
        };
        match &follow.start {
            FeedStart::At(cursor) if !cursor.is_well_formed() => return refusal(FeedRefusal::DamagedCursor),
            FeedStart::At(cursor) if cursor.lineage != lineage => return refusal(FeedRefusal::ForeignCursor),
            _ => {}
        }
        let (now, lap) = (env.cx.now, self.lap(env));
        let mut asking = Asking {
            ticket,
            client: follow.client,
            lineage,
            limit: follow.limit.max(1) as usize,
            is_start: follow.start == FeedStart::Now,
            came_at: if follow.start == FeedStart::Now { Time(0) } else { now + Duration::from_micros(1) },
            unchecked: Some(Id::MIN),
            urge_at: Some(now),
            linger_until: now + lap / LINGER_PARTS,
            answer_by: env.cx.pace.real_now() + WAIT_MAX.min(time_left * 3 / 4),
        };
        self.has_news = true;
        let resumed = self.sessions.extract_if(.., |_, session| session.is_resumed_by(&follow)).next();
        if let Some((mut id, Session { mut follower, .. })) = resumed {
            if asking.is_start {
                // It may be another client's. Under a new name, the polls in flight are not for it either.
                (id, follower) = (env.cx.next_serial(), follower.skip_queue());
            } else if !follow.continues {
                follower.come_back(asking.came_at);
                let beat = lap / BEATS;
                let urge_at = Time(asking.came_at.0.next_multiple_of(beat.as_micros() as u64));
                (asking.urge_at, asking.linger_until) = (Some(urge_at), urge_at + beat / 2);
            }
            self.sessions.insert(id, Session { follower, state: State::Asking(asking) });
            return None;
        }
        if !self.make_room(env) && !self.turn_one_out(env, follow.client) {
            return Some(Err(Failure::Overloaded(Gate::Followers)));
        }
        let (given, owed) = self.frontier(&follow);
        let owed = owed.filter(|_| follow.continues).unwrap_or_else(|| Spans::from_iter([Span::ALL.range()]));
        let follower = Follower::new(follow.interest, given, owed);
        self.places.open(follower.furthest_behind(), now, lap);
        // It may never come back to this node, so one reply should bring it a whole lap.
        let asking = Asking { came_at: Time(0), linger_until: now + lap + LAP_SLACK, ..asking };
        self.sessions.insert(env.cx.next_serial(), Session { follower, state: State::Asking(asking) });
        None
    }

    /// Also what it was owed, if it has been here before.
    fn frontier(&mut self, follow: &Follow) -> (Frontier, Option<Spans>) {
        let cursor = match &follow.start {
            FeedStart::Now => return (Frontier::from_iter([(Span::ALL.range(), Since::Now)]), None),
            FeedStart::Beginning => return (Frontier::from_iter([(Span::ALL.range(), Since::Ever)]), None),
            FeedStart::At(cursor) => cursor,
        };
        // Its exact place may have moved on over changes that it had no interest in.
        let known =
            self.absent.iter().position(|(last, same, ..)| last == cursor && *same == follow.interest);
        if let Some((.., (exact, owed), _)) = known.and_then(|at| self.absent.remove(at)) {
            return (exact, Some(owed));
        }
        let lasts = cursor.steps.iter().skip(1).map(|(next, _)| next.previous()).chain([Id::MAX]);
        (cursor.steps.iter().zip(lasts).map(|((first, since), last)| (*first..=last, *since)).collect(), None)
    }

    fn followers_max(&self, env: &Env) -> usize {
        (FOLLOWED_MAX / env.ring.listed_peer_count().max(self.places.len()).max(1)).clamp(4, FOLLOWERS_MAX)
    }

    /// For one more follower. The one that has been away for longest gives way.
    fn make_room(&mut self, env: &Env) -> bool {
        if self.sessions.len() >= self.followers_max(env) {
            let away = self.sessions.iter().filter_map(|(id, session)| Some((session.away_since()?, *id)));
            let Some((_, id)) = away.min() else { return false };
            self.set_aside(env, id);
        }
        true
    }

    /// Refuses the newest follower of the client that has most, if that leaves it no fewer than the `newcomer`.
    fn turn_one_out(&mut self, env: &mut Env, newcomer: usize) -> bool {
        let mut by_client = BTreeMap::<usize, Vec<(u64, Ticket)>>::new();
        for (id, session) in &self.sessions {
            if let State::Asking(asking) = &session.state {
                by_client.entry(asking.client).or_default().push((*id, asking.ticket));
            }
        }
        let own = by_client.get(&newcomer).map_or(0, Vec::len);
        let most = by_client.into_values().max_by_key(Vec::len).filter(|most| most.len() > own + 1);
        let Some((id, ticket)) = most.and_then(|mut most| most.pop()) else { return false };
        self.sessions.remove(&id);
        env.cx.events.push_back(Event::Answer(ticket, Err(Failure::Overloaded(Gate::Followers))));
        true
    }

    fn set_aside(&mut self, env: &Env, id: u64) {
        if let Some(Session { follower, state: State::Away { cursor: Some(cursor), .. } }) =
            self.sessions.remove(&id)
        {
            self.absent.push_back((cursor, follower.interest.clone(), follower.into_frontier(), env.cx.now));
            self.absent.drain(..self.absent.len().saturating_sub(self.followers_max(env)));
        }
    }

    /// Gives the answers that inputs have made ready. Returns whether it had to look.
    pub fn advance(&mut self, env: &mut Env) -> bool {
        if !std::mem::take(&mut self.has_news) {
            return false;
        }
        let (now, room) = (env.cx.now, self.room());
        self.review_at = now + ABSENCE_MAX / 10;
        for Session { follower, state } in self.sessions.values_mut() {
            let State::Asking(asking) = state else { continue };
            asking.refresh(now, follower, &mut self.places, room);
            if !asking.is_ready(env, follower, &self.places, room) {
                let next_step = asking.urge_at.unwrap_or(asking.linger_until);
                let lingers = Some(next_step).filter(|until| *until > now).unwrap_or(Time::NEVER);
                let overdue_at = env.cx.pace.paced(asking.answer_by);
                self.review_at = self.review_at.min(now + REVIEW_GAP).min(lingers).min(overdue_at);
                continue;
            }
            let (ticket, changes) = (asking.ticket, asking.answer(env, follower, &self.places));
            let cursor = changes.as_ref().ok().map(|it| it.cursor.clone());
            *state =
                State::Away { has_only_started: asking.is_start && cursor.is_some(), cursor, since: now };
            env.cx.events.push_back(Event::Answer(ticket, changes.map(|it| Response::Changes(Ok(it)))));
        }
        let is_gone =
            |session: &Session| session.away_since().is_some_and(|since| now - since >= ABSENCE_MAX);
        for id in Vec::from_iter(self.sessions.iter().filter(|(_, it)| is_gone(it)).map(|(id, _)| *id)) {
            self.set_aside(env, id);
        }
        self.absent.retain(|(.., since)| now - *since < MEMORY);
        if self.sessions.is_empty() {
            (self.places, self.hurried, self.review_at) = (Places::default(), 0, now + MEMORY);
        }
        true
    }

    pub fn next_timer(&self) -> Time {
        let is_idle = self.sessions.is_empty() && self.absent.is_empty();
        if is_idle { Time::NEVER } else { self.review_at.min(self.places.next_timer()) }
    }

    pub fn handle_timer(&mut self, env: &mut Env) {
        self.has_news |= env.cx.now >= self.review_at;
        self.poll_due(env);
    }
}

impl Session {
    /// A client that asks for no values may want no more than its first cursor, as an import does.
    fn is_read_for(&self) -> bool {
        !(self.follower.interest.keys_only
            && matches!(self.state, State::Away { has_only_started: true, .. }))
    }

    fn away_since(&self) -> Option<Time> {
        if let State::Away { since, .. } = self.state { Some(since) } else { None }
    }

    /// Only by its latest cursor. Whoever brings an earlier one may have seen later states than its queue has.
    fn is_resumed_by(&self, follow: &Follow) -> bool {
        let is_its_turn = match (&self.state, &follow.start) {
            (State::Away { cursor: Some(cursor), .. }, FeedStart::At(given)) => cursor == given,
            (State::Away { cursor: None, .. }, FeedStart::Now) => true,
            _ => false,
        };
        is_its_turn && self.follower.interest == follow.interest
    }
}

impl Asking {
    /// Has the stale pages that the reply needs polled again.
    fn refresh(&mut self, now: Time, follower: &mut Follower, places: &mut Places, room: usize) {
        if follower.urges(Span::ALL) {
            places.silent(now).for_each(|span| follower.drop_urged(span));
        }
        let is_due = match self.urge_at {
            Some(at) => now >= at || follower.is_behind(self.limit, room),
            None => !follower.urges(Span::ALL) && !follower.has_news(),
        };
        if is_due {
            self.urge_at = None;
            follower.urge(self.limit).into_iter().for_each(|span| places.wake(span, now));
        }
    }

    fn is_ready(&mut self, env: &Env, follower: &Follower, places: &Places, room: usize) -> bool {
        let now = env.cx.now;
        // A range that is changing orderers is waited for at the start, or it would be sent whole.
        let is_excused = |id| places.silent_until(id, now).filter(|_| !self.is_start);
        self.unchecked =
            self.unchecked.and_then(|from| follower.first_unread(from, self.came_at, is_excused));
        let has_enough = now >= self.linger_until || follower.can_fill(self.limit, room);
        self.unchecked.is_none()
            || now >= env.cx.pace.paced(self.answer_by)
            || !self.is_start && follower.has_news() && has_enough
    }

    fn answer(&self, env: &mut Env, follower: &mut Follower, places: &Places) -> Result<Changes, Failure> {
        // A new gateway may take longer than one request to ask 20,000 ranges. The next request carries on.
        let has_unasked = || {
            follower.first_unread(Id::MIN, self.came_at, |id| places.silent_until(id, env.cx.now)).is_some()
        };
        if self.is_start && (has_unasked() || !follower.settle_start()) {
            return Err(Failure::Unavailable);
        }
        let (records, reread) = if self.is_start { Default::default() } else { follower.give(self.limit) };
        let mut lagging = Vec::new();
        let is_empty = records.is_empty() && reread.is_empty();
        if is_empty {
            follower.unread(Span::ALL, self.came_at).for_each(|span| push_joined(&mut lagging, span));
        } else {
            places.silent(env.cx.now).for_each(|span| push_joined(&mut lagging, span));
        }
        if let Some(&Span { last, .. }) = lagging.get(LAGGING_MAX..).and_then(<[Span]>::last) {
            lagging.truncate(LAGGING_MAX);
            lagging[LAGGING_MAX - 1].last = last;
        }
        let (serial, steps) = (env.cx.next_serial(), follower.steps(env.cx.now));
        // A span that is unread and not silent is only waiting for a slow line, so the follower should not stop yet.
        let is_caught_up = if is_empty { self.unchecked.is_none() } else { follower.is_owed_only(&lagging) };
        let (records, replaced): (_, Vec<_>) = records.into_iter().map(|it| (it.record, it.replaced)).unzip();
        Ok(Changes {
            records,
            replaced: replaced.into_iter().flatten().collect(),
            reread,
            forgotten_until: follower.forgotten_until,
            now: follower.date.map(|(date, at)| date + (env.cx.now - at)),
            lagging,
            is_caught_up,
            cursor: Cursor { lineage: self.lineage, serial, steps },
        })
    }
}
