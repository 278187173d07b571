//! One search for a young state of a key: at its hub if it is hot, and then at one member after another, the nearest first.

use std::iter::once;
use std::time::Duration;

use smallvec::SmallVec;

use super::Client;
use crate::context::inflow::Inflow;
use crate::context::links::backoff;
use crate::context::uplink::DATAGRAMS_LEN_MAX;
use crate::rules::ages::Now;
use crate::serve::Env;
use crate::serve::agenda::Timed;
use crate::serve::arrivals::{self, LOOK_INTERVAL, Outlook};
use crate::serve::paths::Path;
use crate::serve::search::{Candidate, Search};
use crate::types::{Contact, Failure, Id, Record, Sender, Time, majority, ms};
use crate::wire::{Class, Peek, Route, ToEntry, ToMember};

/// After so many members have failed it, its clients need a plain get as well.
const MISSES_MAX: i8 = 2;
/// Under a lasting flood, its clients are refused after this round though nobody has been asked.
const ROUND_WITHOUT_ROOM_MAX: u32 = 2;
/// A reader that must wait for longer than this to learn of a loss may ask two members at once.
const FAR: Duration = ms(100);
/// Routes this long bend, so positions can be off by [`POSITION_ERROR`]. The few readers with no nearer member make the tail.
const REMOTE: Duration = ms(175);
const POSITION_ERROR: Duration = ms(80);
/// What a state may age on its way here, by two clocks.
const WAY_AGE: Duration = ms(500);

pub(super) struct Waiter {
    pub client: Client,
    /// Whether it has a place in the admission window.
    pub is_counted: bool,
    /// How its plain get has ended. That stands once every member has been asked.
    pub failure: Option<Failure>,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Stage {
    Seeking,
    /// Plain gets have begun too, and the first answer counts.
    Racing,
    /// They are slow or have failed, so every node that may have a copy has been asked so many times.
    Canvassing(u32),
}

/// How the wait for a long record stands.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Wait {
    GoesOn,
    /// It is arriving, and will be too late.
    TooLong,
    Over,
}

/// The node that has offered a long record, where the transport can tell how that is coming on.
#[derive(Clone, Copy)]
struct Source {
    contact: Contact,
    /// When it was asked, and when it will be late. Not yet, while a plain get may bring the record.
    asked: Option<(Time, Time)>,
}

pub(super) struct Errand {
    pub peek: Peek,
    pub max_age: Duration,
    /// None if a hub is only keeping its own copy young.
    pub waiters: SmallVec<[Waiter; 1]>,
    pub began: Now,
    pub era: u32,
    /// The record that `peek.have` names.
    pub cached: Option<Record>,
    pub stage: Stage,
    /// The bytes of a long record that it has asked for.
    pub awaited_len: usize,
    source: Option<Source>,
    search: Search,
    /// While it is awaited, with when it was asked.
    hub: Option<(Id, Time)>,
    /// It stays once the hub is late.
    asked_hub: Option<Id>,
    misses: i8,
    has_route: bool,
    /// Not while the uplink has kept its canvass from asking. A full uplink is also what refuses the plain get.
    pub has_done_its_best: bool,
    pub wake_at: Time,
}

impl Timed for Errand {
    fn wake_at(&self) -> Time {
        self.wake_at
    }
}

fn patience(path: &Path) -> Duration {
    path.patience().unwrap_or(path.timeout)
}

impl Errand {
    pub fn new(
        env: &mut Env,
        id: Id,
        max_age: Duration,
        began: Now,
        cached: Option<Record>,
        readers: Option<u16>,
    ) -> Errand {
        let peek = Peek {
            tag: env.cx.next_serial(),
            id,
            max_age_ms: max_age.saturating_sub(WAY_AGE).as_millis() as u32,
            assumed: 0,
            len_max: DATAGRAMS_LEN_MAX as u32,
            readers,
            have: cached.as_ref().map(|it| it.version),
        };
        let (waiters, search, hub, misses, has_route, awaited_len) = Default::default();
        let (era, stage, wake_at) = (env.cx.cache_era, Stage::Seeking, env.cx.now);
        Errand {
            peek,
            max_age,
            waiters,
            began,
            era,
            cached,
            stage,
            awaited_len,
            source: None,
            search,
            hub,
            asked_hub: None,
            misses,
            has_route,
            has_done_its_best: true,
            wake_at,
        }
    }

    pub fn ask_hub(&mut self, env: &mut Env, hub: &Contact, path: Path) {
        env.cx.send(hub, ToEntry::Peek(self.peek));
        self.asked_hub = Some(hub.id());
        (self.hub, self.wake_at) = (Some((hub.id(), env.cx.now)), env.cx.now + patience(&path));
    }

    /// Returns false if there is none to ask, or enough have failed.
    pub fn ask_next_member(&mut self, env: &mut Env) -> bool {
        if self.search.nodes.is_empty() && self.search.recall(env, self.peek.id) {
            self.sort();
        }
        let Some(path) = self.ask_one(env) else { return false };
        let (nodes, wait) = (&self.search.nodes, patience(&path));
        let to_next = nodes.iter().find(|it| it.is_unasked()).and_then(|it| it.path.round_trip);
        let to_quorum = nodes.get(majority(nodes.len()) - 1).and_then(|it| it.path.round_trip);
        self.wake_at = env.cx.now + wait;
        // A second try would end later than a plain get.
        if wait > FAR
            && self.misses == 0
            && to_next.zip(to_quorum).is_some_and(|(next, quorum)| wait + next > quorum)
        {
            self.misses += 1;
            self.wake_at = env.cx.now + self.ask_one(env).map_or(wait, |it| patience(&it));
            if let Some(nearest) = path.round_trip.filter(|it| *it > REMOTE) {
                self.ask_unmeasured_within(env, nearest + POSITION_ERROR);
            }
        }
        self.misses < MISSES_MAX
    }

    /// A measured round trip is no guess. It may hold a queue, which more answers would lengthen.
    fn ask_unmeasured_within(&mut self, env: &mut Env, bound: Duration) {
        for node in self.search.nodes.iter_mut().filter(|it| it.is_seated && it.is_unasked()) {
            if node.path.round_trip.is_some_and(|it| it < bound) && !env.cx.links.is_measured(node.id()) {
                node.ask(env, ToMember::Peek(self.peek));
            }
        }
    }

    fn sort(&mut self) {
        let id = self.peek.id;
        self.search.nodes.sort_unstable_by_key(|it| (!it.is_seated, it.path.rank(it.id(), id)));
        self.peek.assumed = self.search.assumed;
    }

    fn ask_one(&mut self, env: &mut Env) -> Option<Path> {
        let node = self.search.nodes.iter_mut().find(|it| it.is_unasked())?;
        node.ask(env, ToMember::Peek(self.peek));
        Some(node.path)
    }

    /// The hub or member that was last asked has nothing, or is late. Returns as [`Errand::ask_next_member`].
    pub fn go_on(&mut self, env: &mut Env) -> bool {
        self.misses += i8::from(self.hub.take().is_none());
        self.ask_next_member(env)
    }

    /// Returns whether the sender was the last that the errand waited for.
    pub fn note_answer(&mut self, env: &mut Env, from: &Sender) -> bool {
        if let Some((_, asked_at)) = self.hub.filter(|(hub, _)| *hub == from.id()) {
            env.cx.note_reply(from, asked_at);
            return true;
        }
        let was_awaited = self.search.nodes.iter().any(|it| it.is_awaited && it.id() == from.id());
        self.search.note_answer(env, from);
        was_awaited && self.search.nodes.iter().all(|it| !it.is_awaited || it.is_late(env.cx.now))
    }

    pub fn has_asked(&self, id: Id) -> bool {
        self.asked_hub == Some(id) || self.is_member(id)
    }

    pub fn is_member(&self, id: Id) -> bool {
        self.search.nodes.iter().any(|it| it.id() == id)
    }

    pub fn add_route(&mut self, env: &mut Env, route: &Route) {
        env.hints.learn(route, env.cx.now);
        self.search.add_route(env, route);
        self.sort();
        match self.stage {
            // A wrong guess at the members says nothing of their copies.
            Stage::Seeking => self.misses -= i8::from(!std::mem::replace(&mut self.has_route, true)),
            Stage::Racing => _ = self.ask_one(env),
            Stage::Canvassing(_) => while self.ask_one(env).is_some() {},
        }
    }

    pub fn ask_for_long(&mut self, env: &mut Env, from: &Contact, len: usize) {
        if self.stage != Stage::Seeking && arrivals::shows(env, len) {
            (self.awaited_len, self.wake_at) = (len, env.cx.now + LOOK_INTERVAL);
            self.source = Some(Source { contact: *from, asked: None });
        } else {
            self.ask_for_long_now(env, from, len);
        }
    }

    fn ask_for_long_now(&mut self, env: &mut Env, from: &Contact, len: usize) {
        let peek = Peek { len_max: len as u32, ..self.peek };
        match self.is_member(from.id()) {
            true => env.cx.send(from, ToMember::Peek(peek)),
            false => env.cx.send(from, ToEntry::Peek(peek)),
        }
        let wait = env.cx.links.timeout(from.id()) + env.cx.budget.transfer_time(2 * len);
        (self.awaited_len, self.wake_at) = (len, env.cx.now + wait);
        self.source = None;
        if arrivals::shows(env, len) {
            self.source = Some(Source { contact: *from, asked: Some((env.cx.now, self.wake_at)) });
            self.wake_at = env.cx.now + LOOK_INTERVAL;
        }
    }

    pub fn look(&mut self, env: &mut Env) -> Wait {
        let Some(Source { contact, asked }) = self.source else { return Wait::Over };
        let len = self.awaited_len;
        self.wake_at = env.cx.now + LOOK_INTERVAL;
        let Some((asked_at, timeout_at)) = asked else {
            let is_on_its_way = |member: &Candidate| {
                let mut copies = arrivals::from(env, member.id(), len);
                copies.any(|it| arrivals::is_moving(env, it) && !self.is_too_late(env, it))
            };
            if self.waiters.iter().any(|it| it.failure.is_some())
                || !self.search.nodes.iter().any(is_on_its_way)
            {
                self.ask_for_long_now(env, &contact, len);
            }
            return Wait::GoesOn;
        };
        match arrivals::from(env, contact.id(), len).find(|it| arrivals::may_answer(env, it, asked_at)) {
            None if env.cx.now < timeout_at => Wait::GoesOn,
            Some(copy) if arrivals::is_moving(env, copy) => match self.is_too_late(env, copy) {
                true => Wait::TooLong,
                false => Wait::GoesOn,
            },
            _ => {
                self.source = None;
                Wait::Over
            }
        }
    }

    fn is_too_late(&self, env: &Env, copy: &Inflow) -> bool {
        let outlook = Outlook::of(env, once(copy), once(copy));
        outlook
            .is_some_and(|outlook| self.waiters.iter().any(|it| outlook.may_be_late(env, it.client.deadline)))
    }

    pub fn race(&mut self, env: &Env) {
        (self.stage, self.wake_at) = (Stage::Racing, env.cx.now + env.cx.links.stranger_timeout());
    }

    /// In an outage the table names new nodes, and the copies are with whichever members are left.
    pub fn canvass(&mut self, env: &mut Env) {
        let round = if let Stage::Canvassing(round) = self.stage { round + 1 } else { 0 };
        if round > 0 || env.ring.weather().is_cut_off() {
            self.search.widen(env, self.peek.id);
        }
        let has_room = env.cx.budget.has_room(Class::Request);
        self.has_done_its_best = has_room || round >= ROUND_WITHOUT_ROOM_MAX;
        if has_room {
            let may_have = |it: &&mut Candidate| !it.has_answered || round > 0 && it.is_seated;
            self.search
                .nodes
                .iter_mut()
                .filter(may_have)
                .for_each(|it| it.ask(env, ToMember::Peek(self.peek)));
        }
        self.stage = Stage::Canvassing(round);
        let wait = backoff(env.cx.links.stranger_timeout(), round);
        self.wake_at = env.cx.now + env.cx.budget.wait(Class::Request) + wait;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::serve::bench::{Bench, key, node};
    use crate::wire::{AsOf, RingTime, TimelineName};

    fn errand(bench: &mut Bench) -> Errand {
        let ring = AsOf { time: RingTime(0), timeline: TimelineName(0) };
        Errand::new(&mut bench.env(), key(), ms(5000), Now { ring, steady_micros: 0 }, None, None)
    }

    fn first_asked(trips_ms: [u64; 7], measured: &[u8]) -> Vec<u8> {
        let mut bench = Bench::new();
        let mut errand = errand(&mut bench);
        errand.search.recall(&mut bench.env(), key());
        for (member, trip) in errand.search.nodes.iter_mut().zip(trips_ms) {
            member.path.round_trip = Some(ms(trip));
        }
        measured
            .iter()
            .for_each(|it| bench.cx.links.note_reply(node(*it).id(), ms(trips_ms[usize::from(*it)])));
        assert!(errand.ask_next_member(&mut bench.env()));
        bench.sent().into_iter().map(|(to, _)| to).collect()
    }

    #[test]
    fn only_a_remote_reader_asks_all_the_members_that_positions_may_have_misplaced() {
        assert_eq!(first_asked([150, 160, 170, 180, 190, 200, 300], &[]), [0, 1]);
        let remote = [220, 225, 230, 250, 290, 310, 320];
        assert_eq!(first_asked(remote, &[]), [0, 1, 2, 3, 4]);
        assert_eq!(first_asked(remote, &[0, 1, 2, 4]), [0, 1, 3]);
    }

    #[test]
    fn a_canvass_that_a_full_uplink_held_back_does_not_count_until_the_third() {
        let mut bench = Bench::new();
        let mut errand = errand(&mut bench);
        errand.canvass(&mut bench.env());
        assert!(errand.has_done_its_best);
        errand.race(&bench.env());
        bench.cx.budget.expect(100_000);
        let rounds = [(); 3].map(|()| {
            errand.canvass(&mut bench.env());
            errand.has_done_its_best
        });
        assert_eq!(rounds, [false, false, true]);
    }
}
