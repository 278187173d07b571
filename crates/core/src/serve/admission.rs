//! Keeps the requests in flight in proportion to what the ring has lately finished, and refuses what can't begin in time.
//!
//! Work that waits in the network is sent again when its timer fires, which is how overload feeds on itself.
//! Work that waits here costs nothing, and can still be refused honestly.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;

use crate::context::pace::RealTime;
use crate::context::ring_clock::Due;
use crate::serve::Env;
use crate::serve::stuck::{Load, Stuck};
use crate::serve::write::Target;
use crate::types::{Failure, Gate, Hold, Id, Request, Ticket, ms};
use crate::wire::Class;

/// The window holds what the ring finishes in this time and so many round trips.
const WINDOW_TIME: Duration = ms(60);
const WINDOW_ROUND_TRIPS: u32 = 2;
const ORDERERS_SAMPLED: usize = 16;
/// A period is that time, and this much more.
const PERIOD_SLACK: Duration = ms(190);
/// It also has a fixed part, for slow disks and first bursts, which is halved so many times at most.
const HALVINGS_MAX: u32 = 4;
/// In a lane, that part has a further place for so many of the ring's members.
const MEMBERS_A_PLACE: usize = 4;
/// What a request's first messages have beside its value, which the transport paces if it is long.
const REQUEST_LEN: usize = 800;
const UNPACED_LEN_MAX: usize = 3_500;
/// Only the least window's requests begin while they would wait longer than this for the uplink.
const UPLINK_WAIT_MAX: Duration = ms(20);
/// A request joins the queue only if it should begin within this time, and this part of its own.
const EXPECTED_WAIT_MAX: Duration = ms(1000);
const EXPECTED_WAIT_PARTS: u32 = 3;
/// It is refused if it has not begun within this part, so that the rest is enough to learn its outcome.
const WAIT_PARTS: u32 = 2;
/// A key with so many writes under way is busy, and more of them never join the line.
const BUSY_KEY_WRITES: usize = 8;
/// One key's writes may take one part in so many of the node's requests.
const KEY_PARTS: usize = 16;

/// The requests that wait to begin.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Line {
    pub len: u32,
    /// How far apart they begin, or zero while none has had to wait for long.
    pub gap_nanos: u32,
}

impl Line {
    /// Whether a request that has so much time should be refused at once.
    pub fn is_too_long(self, time_left: Duration) -> bool {
        let wait = Duration::from_nanos(u64::from(self.len) * u64::from(self.gap_nanos));
        wait > EXPECTED_WAIT_MAX.min(time_left / EXPECTED_WAIT_PARTS)
    }

    /// How many requests one client may have here, so that it never makes the line too long by itself.
    pub fn share(self) -> usize {
        (EXPECTED_WAIT_MAX.as_nanos() as usize / 2)
            .checked_div(self.gap_nanos as usize)
            .unwrap_or(usize::MAX)
            .max(1)
    }
}

#[derive(Default)]
struct Period {
    number: u64,
    served: Vec<Id>,
    in_flight: usize,
    /// What left the queue by starting.
    started: usize,
    finished: usize,
    /// Those of them that were served, but had begun before the previous period.
    slow: usize,
}

/// What a request that has begun counts against.
#[derive(Clone, Copy, PartialEq)]
enum Room {
    Window,
    FurtherWrites,
    Operators,
    Peeks,
    /// Pages and long bundles. They wait for one home's uplink, and no narrower window would make them quicker.
    Transfers,
    StuckRange,
}

struct Begun {
    room: Room,
    period: u64,
    key: Option<Id>,
    load: Load,
    /// Across an internet, where an orderer combines a key's writes.
    is_combinable: bool,
}

/// A request counts against the window for two periods at most.
#[derive(Default)]
pub(super) struct Admission {
    queue: VecDeque<Queued>,
    /// The bytes of the queue's values.
    pub held_len: usize,
    previous: Period,
    current: Period,
    period: Duration,
    period_ends: RealTime,
    /// How often the window's fixed part has been halved, as requests were slow.
    halvings: u32,
    /// Whether the previous period began far more than the one before it.
    was_opening: bool,
    open: FxHashMap<Ticket, Begun>,
    /// How many of those are each key's combinable writes.
    writes: FxHashMap<Id, usize>,
    /// And how many are in each [`Room`].
    occupants: [usize; Room::StuckRange as usize + 1],
    stuck: Stuck,
    /// Whether the queue has had to wait since it was last empty.
    is_blocked: bool,
    /// Whether this machine has held a request up, and not the ring or the line, since that was last asked.
    pub was_outrun: bool,
    /// Of each kind, the latest get that joined a blocked queue and is still there, and its deadline.
    leaders: FxHashMap<(Bytes, u32), (Ticket, RealTime)>,
    /// The gets that came before a leader began, and so can share its answer.
    followers: FxHashMap<Ticket, Vec<Ticket>>,
}

pub(super) enum Decision {
    Start,
    Refuse(Failure),
}

pub(crate) struct Queued {
    pub ticket: Ticket,
    pub request: Request,
    /// The ID of the request's key.
    pub key: Option<Id>,
    pub arrived: RealTime,
    /// For a write. It is no later than the deadline.
    pub begin_by: Due,
    pub deadline: RealTime,
    /// All of its time, with what it spent in its port.
    pub allowed: Duration,
}

impl Queued {
    /// Gets of one kind may share an answer. That may be a failure, so they have one key and about as much time.
    fn kind_of_get(&self) -> Option<(Bytes, u32)> {
        let Request::Get { key } = &self.request else { return None };
        let millis = (self.deadline - self.arrived).as_millis().min(u32::MAX.into());
        // The fourth power parts each doubling in four.
        Some((key.clone(), millis.pow(4).checked_ilog2().unwrap_or(0)))
    }

    /// A get that allows an age needs no quorum, so it is not held to its range's state, and says nothing of it.
    fn key(&self) -> Option<Id> {
        self.key.filter(|_| !matches!(self.request, Request::Aged { .. }))
    }

    fn begin_by(&self) -> RealTime {
        self.arrived + (self.deadline - self.arrived) / WAIT_PARTS
    }
}

pub(crate) fn value_len(request: &Request) -> usize {
    request.writes().iter().map(|write| write.change.payload_len()).sum()
}

impl Admission {
    fn outpaces_previous_period(&self) -> bool {
        self.current.started > 2 * self.previous.started
    }

    /// Whether the window and the uplink's rate are still growing to meet a new load.
    fn is_opening(&self) -> bool {
        self.halvings == 0 && (self.was_opening || self.outpaces_previous_period())
    }

    pub fn has_line(&self) -> bool {
        !self.queue.is_empty()
    }

    /// A burst's pace is judged once it has had a period, and has stopped rising. Requests that have waited only for
    /// the node to run say nothing of that pace.
    pub fn line(&self, now: RealTime) -> Line {
        let is_standing = self.is_blocked
            && !self.is_opening()
            && self.queue.front().is_some_and(|first| now - first.arrived > self.period);
        let started = self.previous.started.max(self.current.started).max(1);
        let gap = if is_standing { self.period / started as u32 } else { Duration::ZERO };
        Line { len: self.queue.len() as u32, gap_nanos: gap.as_nanos().try_into().unwrap_or(u32::MAX) }
    }

    /// Some requests neither wait nor count against the window: an operator's, those of a [`Stuck`] range, further
    /// writes of a key, which its orderer combines, transfers, and a few gets that allow an age, which cost one short datagram.
    /// The excess of one key or range is refused, or it would fill the line.
    pub fn lets_pass(&mut self, env: &Env, queued: &Queued) -> Result<bool, Failure> {
        self.keep_period(env);
        let (key, few) = (queued.key(), env.cx.config.tuning.admission_window);
        let writes = key.and_then(|id| self.writes.get(&id).copied()).unwrap_or(0);
        let (occupants, load) = (self.occupants, Load::of(&queued.request));
        let has_few = |room: Room| occupants[room as usize] < few;
        let may_transfer = || occupants[Room::Transfers as usize] < few + env.ring.listed_peer_count();
        let room = match (&queued.request, key) {
            (Request::Write(_), _) if writes >= env.cx.config.requests_max / KEY_PARTS => {
                return Err(Failure::Overloaded(Gate::Key));
            }
            (_, Some(id)) if self.stuck.take(env, id, load)? => Room::StuckRange,
            (Request::Write(_), _)
                if writes >= BUSY_KEY_WRITES || writes > 0 && has_few(Room::FurtherWrites) =>
            {
                Room::FurtherWrites
            }
            (Request::Aged { .. }, _) if self.is_blocked && has_few(Room::Peeks) => Room::Peeks,
            (Request::Scan { .. }, _) if env.cx.config.gateway && may_transfer() => Room::Transfers,
            (Request::Bundle(_), _) if load.len > UNPACED_LEN_MAX && may_transfer() => Room::Transfers,
            (request, _) if request.is_for_records() => return Ok(false),
            _ if has_few(Room::Operators) => Room::Operators,
            _ => return Ok(false),
        };
        self.note_begun(env, queued, key, room);
        Ok(true)
    }

    fn note_begun(&mut self, env: &Env, queued: &Queued, key: Option<Id>, room: Room) {
        let is_combinable = matches!(queued.request, Request::Write(_)) && env.cx.links.policy().paces_writes;
        if let Some(id) = key.filter(|_| is_combinable) {
            *self.writes.entry(id).or_default() += 1;
        }
        self.occupants[room as usize] += 1;
        if room == Room::Window {
            self.current.in_flight += 1;
            self.current.started += 1;
        }
        let (period, load) = (self.current.number, Load::of(&queued.request));
        self.open.insert(queued.ticket, Begun { room, period, key, load, is_combinable });
    }

    /// A hot key takes one place in the queue, however many get it.
    pub fn enqueue(&mut self, queued: Queued) -> Result<(), Failure> {
        let kind = self.is_blocked.then(|| queued.kind_of_get()).flatten();
        if let Some(&(leader, deadline)) = kind.as_ref().and_then(|kind| self.leaders.get(kind))
            && deadline <= queued.deadline
        {
            self.followers.entry(leader).or_default().push(queued.ticket);
            return Ok(());
        }
        if self.line(queued.arrived).is_too_long(queued.deadline - queued.arrived) {
            return Err(Failure::Overloaded(Gate::Line));
        }
        self.leaders.extend(kind.map(|kind| (kind, (queued.ticket, queued.deadline))));
        self.held_len += value_len(&queued.request);
        self.queue.push_back(queued);
        Ok(())
    }

    fn pop(&mut self, decision: Decision) -> Option<(Decision, Queued)> {
        let queued = self.queue.pop_front()?;
        self.note_gone(&queued);
        Some((decision, queued))
    }

    fn note_gone(&mut self, queued: &Queued) {
        self.held_len -= value_len(&queued.request);
        self.is_blocked &= !self.queue.is_empty();
        if !self.leaders.is_empty()
            && let Some(kind) = queued.kind_of_get()
        {
            self.leaders.remove(&kind);
        }
    }

    pub fn take_followers(&mut self, leader: Ticket) -> Vec<Ticket> {
        self.followers.remove(&leader).unwrap_or_default()
    }

    /// Drops the requests that have waited too long, wherever they are in the queue.
    pub fn expire(&mut self, env: &mut Env) -> Vec<Ticket> {
        let mut is_late = |queued: &Queued| env.cx.has_passed(queued.begin_by());
        if !self.queue.iter().any(&mut is_late) {
            return Vec::new();
        }
        let late: VecDeque<Queued>;
        (late, self.queue) = self.queue.drain(..).partition(is_late);
        late.iter().inspect(|queued| self.note_gone(queued)).map(|queued| queued.ticket).collect()
    }

    fn keep_period(&mut self, env: &Env) {
        if env.cx.pace.real_now() < self.period_ends {
            return;
        }
        let Period { finished, slow, .. } = self.current;
        self.halvings = match 4 * slow > finished {
            true => (self.halvings + 1).min(HALVINGS_MAX),
            false => self.halvings.saturating_sub(u32::from(slow == 0)),
        };
        let way = (WINDOW_ROUND_TRIPS * env.cx.links.usual_round_trip()).max(self.way_of_writes(env));
        self.period = WINDOW_TIME + way + PERIOD_SLACK;
        self.period_ends = env.cx.pace.real_now() + self.period;
        let overdue = self.open.values().filter(|it| it.period < self.current.number).filter_map(|it| it.key);
        let served = self.previous.served.iter().chain(&self.current.served).copied();
        let open = self.open.values().filter_map(|it| Some((it.key?, it.load)));
        self.stuck = Stuck::find(env, overdue, served, open);
        self.was_opening = self.outpaces_previous_period();
        let next = Period { number: self.current.number + 1, ..Period::default() };
        self.previous = std::mem::replace(&mut self.current, next);
    }

    /// The mean round trip to the orderers of a few writes under way. Writes measure none, so a node that sends little
    /// else knows only those to its nearest peers.
    fn way_of_writes(&self, env: &Env) -> Duration {
        let keys =
            self.open.values().filter(|it| it.load.len > 0).filter_map(|it| it.key).take(ORDERERS_SAMPLED);
        let way = |key| env.cx.links.least_round_trip(&Target::likely_orderer(env, key)?.peer);
        let ways = Vec::from_iter(keys.filter_map(way));
        ways.iter().sum::<Duration>() / ways.len().max(1) as u32
    }

    /// By the time that slow answers had halved the window, a first flood would be seconds deep. A light load is
    /// spared, as the few requests that meet a dead orderer would fill so narrow a window.
    fn is_swamped(&self, env: &Env) -> bool {
        let load = self.previous.in_flight + self.current.in_flight + self.queue.len();
        2 * load > env.cx.config.tuning.admission_window
            && env.cx.links.is_heavily_strained()
            && env.cx.links.policy().meters_uplink
    }

    fn window(&self, env: &Env) -> usize {
        let finished = self.previous.finished.max(self.current.finished) as u128;
        let links = &env.cx.links;
        let earned = if self.is_opening() && links.policy().meters_uplink && !links.has_queues_of(WINDOW_TIME)
        {
            // So it doubles with each round trip.
            (self.previous.finished + self.current.finished) as u128
        } else {
            finished * self.period.saturating_sub(PERIOD_SLACK).as_micros() / self.period.as_micros().max(1)
        };
        let halvings = if self.is_swamped(env) { HALVINGS_MAX } else { self.halvings };
        // A few requests for each member crowd no ring, however slow its answers. Only a lane is kept from crowding itself.
        let unnoticed = env.cx.starts_left.map_or(0, |_| env.ring.listed_peer_count() / MEMBERS_A_PLACE);
        (env.cx.config.tuning.admission_window + unnoticed).div_ceil(1 << halvings) + earned as usize
    }

    /// Decides the oldest request, if it can be.
    pub fn poll(&mut self, env: &mut Env) -> Option<(Decision, Queued)> {
        let (first, now) = (self.queue.front()?, env.cx.pace.real_now());
        let (key, begin_by, load) = (first.key(), first.begin_by(), Load::of(&first.request));
        let arrived = first.arrived;
        self.keep_period(env);
        if now >= begin_by {
            return self.pop(Decision::Refuse(Failure::Overloaded(Gate::Line)));
        }
        match key.map(|id| self.stuck.take(env, id, load)) {
            Some(Ok(true)) => return self.start(env, key, Room::StuckRange),
            Some(Err(failure)) => return self.pop(Decision::Refuse(failure)),
            _ => {}
        }
        let uplink_wait = env.cx.budget.wait(Class::Request);
        let in_flight = self.previous.in_flight + self.current.in_flight;
        let hold = if uplink_wait > UPLINK_WAIT_MAX
            && in_flight >= env.cx.config.tuning.admission_window.div_ceil(1 << HALVINGS_MAX)
        {
            env.cx.wake_after(uplink_wait - UPLINK_WAIT_MAX);
            Hold::Uplink
        } else if in_flight >= self.window(env) {
            if self.is_swamped(env) { Hold::Processor } else { Hold::Window }
        } else if env.cx.starts_left == Some(0) {
            Hold::Sending
        } else {
            env.cx.delays.line_wait += now - arrived;
            env.cx.starts_left = env.cx.starts_left.map(|left| left - 1);
            let answers_itself = env.cx.is_lone() && env.cx.links.usual_round_trip().is_zero();
            if env.cx.links.policy().meters_uplink && !answers_itself {
                env.cx.budget.expect(REQUEST_LEN + load.len.min(UNPACED_LEN_MAX));
            }
            return self.start(env, key, Room::Window);
        };
        env.cx.delays.holds[hold as usize] += 1;
        env.cx.has_passed(self.period_ends.min(begin_by));
        self.is_blocked = true;
        self.was_outrun |= matches!(hold, Hold::Processor | Hold::Sending);
        None
    }

    fn start(&mut self, env: &Env, key: Option<Id>, room: Room) -> Option<(Decision, Queued)> {
        self.pop(Decision::Start).inspect(|(_, queued)| self.note_begun(env, queued, key, room))
    }

    pub fn note_finished(&mut self, ticket: Ticket, is_served: bool) {
        let Some(Begun { room, period, key, load, is_combinable }) = self.open.remove(&ticket) else {
            return;
        };
        if let Some(id) = key {
            if is_combinable && let Entry::Occupied(mut writes) = self.writes.entry(id) {
                *writes.get_mut() -= 1;
                if *writes.get() == 0 {
                    writes.remove();
                }
            }
            if is_served {
                self.current.served.push(id);
                self.stuck.note_served(id);
            } else {
                self.stuck.note_failed(id, load);
            }
        }
        self.occupants[room as usize] -= 1;
        if room == Room::Window {
            self.current.finished += usize::from(is_served);
            match self.current.number - period {
                0 => self.current.in_flight -= 1,
                1 => self.previous.in_flight -= 1,
                _ => self.current.slow += usize::from(is_served),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::serve::bench::{Bench, node};
    use crate::types::{Change, Time, Write, secs};

    const DEADLINE: Duration = secs(4);

    fn queued(ticket: Ticket, request: Request, arrived: RealTime, deadline: RealTime) -> Queued {
        let key = request.key().map(|key| Id::of_key(key));
        Queued { ticket, request, key, arrived, begin_by: Due::default(), deadline, allowed: Duration::ZERO }
    }

    #[derive(Default)]
    struct Tally {
        served: usize,
        refused_at_once: usize,
        refused_later: usize,
        longest: Duration,
    }

    /// Offers so many requests each millisecond to a ring that finishes one in each, in the order that they began.
    fn offer(rate_at: impl Fn(u64) -> usize, counted_from_ms: u64) -> Tally {
        let (mut bench, mut admission, mut tally) = (Bench::new(), Admission::default(), Tally::default());
        bench.cx.links.note_round_trip(crate::types::Id(1), ms(1));
        let (mut ring, mut tickets) = (VecDeque::<Queued>::new(), 0..);
        for millis in 0..20_000 {
            if millis == counted_from_ms {
                tally = Tally::default();
            }
            bench.cx.pace.advance(Time(0) + ms(millis));
            let arrived = bench.cx.pace.real_now();
            for ticket in tickets.by_ref().take(rate_at(millis)).map(Ticket) {
                let queued = queued(ticket, Request::Inspect(None), arrived, arrived + DEADLINE);
                tally.refused_at_once += usize::from(admission.enqueue(queued).is_err());
            }
            while let Some((decision, queued)) = admission.poll(&mut bench.env()) {
                match decision {
                    Decision::Start => ring.push_back(queued),
                    Decision::Refuse(_) => tally.refused_later += 1,
                }
            }
            if let Some(done) = ring.pop_front() {
                admission.note_finished(done.ticket, true);
                (tally.served, tally.longest) = (tally.served + 1, tally.longest.max(arrived - done.arrived));
            }
        }
        tally
    }

    #[test]
    fn five_times_what_a_ring_can_do_keeps_it_busy_and_the_rest_is_refused_at_once() {
        let tally = offer(|_| 5, 5_000);
        assert_eq!((tally.served, tally.refused_later), (15_000, 0));
        assert!(tally.longest < DEADLINE / 2, "{:?}", tally.longest);
    }

    #[test]
    fn a_get_shares_the_answer_of_one_that_waits_but_never_of_one_that_has_begun() {
        let (mut bench, mut admission) = (Bench::new(), Admission::default());
        bench.cx.config.tuning.admission_window = 1;
        let arrived = bench.cx.pace.real_now();
        let mut get = |admission: &mut Admission, ticket, time| {
            let (request, deadline) = (Request::Get { key: "k".into() }, arrived + secs(time));
            admission.enqueue(queued(Ticket(ticket), request, arrived, deadline)).unwrap();
            std::iter::from_fn(|| admission.poll(&mut bench.env())).count()
        };
        // The fifth must be answered sooner than the third.
        let begun =
            [(1, 4), (2, 4), (3, 4), (4, 4), (5, 3)].map(|(ticket, time)| get(&mut admission, ticket, time));
        assert_eq!(begun, [1, 0, 0, 0, 0]);
        assert_eq!([1, 3].map(|leader| admission.take_followers(Ticket(leader))), [vec![], vec![Ticket(4)]]);
        admission.current.finished = 100;
        // The sixth has more time than the fifth, and must not fail with it.
        assert_eq!((get(&mut admission, 6, 4), get(&mut admission, 7, 4)), (3, 1));
        assert_eq!([3, 5].map(|leader| admission.take_followers(Ticket(leader))), [vec![Ticket(6)], vec![]]);
    }

    #[test]
    fn a_few_scans_at_a_gateway_take_no_place_in_the_window() {
        let (mut bench, mut admission) = (Bench::new(), Admission::default());
        (bench.cx.config.gateway, bench.cx.config.tuning.admission_window) = (true, 2);
        let arrived = bench.cx.pace.real_now();
        let mut passes = |admission: &mut Admission, ticket| {
            let scan = Request::Scan {
                span: crate::types::Span::ALL,
                limit: 1,
                keys_only: false,
                filter: Default::default(),
            };
            admission
                .lets_pass(&bench.env(), &queued(Ticket(ticket), scan, arrived, arrived + DEADLINE))
                .unwrap()
        };
        assert_eq!([0, 1, 2].map(|ticket| passes(&mut admission, ticket)), [true, true, false]);
        admission.note_finished(Ticket(0), true);
        assert!(passes(&mut admission, 3) && admission.current.in_flight == 0);
    }

    #[test]
    fn writes_to_far_orderers_are_not_slow_at_a_node_that_measures_only_near_peers() {
        let (mut bench, mut admission, mut ring) = (Bench::new(), Admission::default(), VecDeque::new());
        bench.cx.links.note_round_trip(node(0).id(), ms(300));
        (0..100).for_each(|_| bench.cx.links.note_round_trip(Id(1), ms(10)));
        for ticket in (0..2500).map(Ticket) {
            bench.go_to(Time(0) + ms(2 * ticket.0));
            let arrived = bench.cx.pace.real_now();
            while let Some((_, ticket)) = ring.pop_front_if(|(ends, _)| *ends <= arrived) {
                admission.note_finished(ticket, true);
            }
            let write = Write::new("k".into(), Change::Put("value".into()), Vec::new());
            let queued = queued(ticket, Request::Bundle(vec![write]), arrived, arrived + DEADLINE);
            admission.enqueue(queued).unwrap();
            let begun = std::iter::from_fn(|| admission.poll(&mut bench.env()));
            ring.extend(begun.map(|(_, queued)| (arrived + ms(450), queued.ticket)));
            bench.cx.budget.spend(&mut bench.cx.outbox, true);
        }
        assert_eq!((admission.halvings, admission.queue.len()), (0, 0));
    }

    #[test]
    fn a_long_bundle_takes_no_place_in_the_window() {
        let (mut bench, mut admission) = (Bench::new(), Admission::default());
        bench.cx.config.tuning.admission_window = 2;
        let arrived = bench.cx.pace.real_now();
        let passed = [(0, 100), (1, 5000), (2, 5000), (3, 5000)].map(|(ticket, len)| {
            let write = Write::new("k".into(), Change::Put(vec![0; len].into()), Vec::new());
            let queued = queued(Ticket(ticket), Request::Bundle(vec![write]), arrived, arrived + DEADLINE);
            admission.lets_pass(&bench.env(), &queued).unwrap()
        });
        assert_eq!((passed, admission.current.in_flight), ([false, true, true, false], 0));
    }

    #[test]
    fn a_few_gets_that_allow_an_age_pass_a_blocked_line() {
        let (mut bench, mut admission) = (Bench::new(), Admission::default());
        bench.cx.config.tuning.admission_window = 2;
        let arrived = bench.cx.pace.real_now();
        let get = |ticket: u64, age| {
            let request = Request::read(ticket.to_string().into(), secs(age), true);
            queued(Ticket(ticket), request, arrived, arrived + DEADLINE)
        };
        (0..3).for_each(|ticket| admission.enqueue(get(ticket, 0)).unwrap());
        assert_eq!(std::iter::from_fn(|| admission.poll(&mut bench.env())).count(), 2);
        let passed = [(3, 0), (4, 10), (5, 10), (6, 10)]
            .map(|(ticket, age)| admission.lets_pass(&bench.env(), &get(ticket, age)).unwrap());
        assert_eq!(passed, [false, true, true, false]);
        admission.note_finished(Ticket(4), true);
        assert_eq!(admission.lets_pass(&bench.env(), &get(6, 10)), Ok(true));
    }

    #[test]
    fn a_stall_between_taking_requests_and_beginning_them_refuses_none() {
        let (mut bench, mut admission) = (Bench::new(), Admission::default());
        for ticket in (0..50).map(Ticket) {
            bench.cx.pace.advance(Time(0) + ms(if ticket.0 < 40 { 0 } else { 400 }));
            let (request, arrived) = (Request::Get { key: "k".into() }, bench.cx.pace.real_now());
            let deadline = arrived + DEADLINE;
            let queued = queued(ticket, request, arrived, deadline);
            assert_eq!(admission.lets_pass(&bench.env(), &queued), Ok(false));
            assert_eq!(admission.enqueue(queued), Ok(()));
        }
    }

    #[test]
    fn a_shortage_of_processor_time_narrows_the_window_only_under_a_flood() {
        let window = |count| {
            let (mut bench, mut admission) = (Bench::new(), Admission::default());
            bench.cx.links.strain = ms(20);
            let arrived = bench.cx.pace.real_now();
            for ticket in (0..count).map(Ticket) {
                let (request, deadline) = (Request::Inspect(None), arrived + DEADLINE);
                admission.enqueue(queued(ticket, request, arrived, deadline)).unwrap();
            }
            admission.window(&bench.env())
        };
        assert_eq!([window(100), window(1000)], [256, 16]);
    }

    #[test]
    fn a_lane_begins_only_what_its_shift_allows_and_keeps_the_rest_in_line() {
        let (mut bench, mut admission) = (Bench::new(), Admission::default());
        let arrived = bench.cx.pace.real_now();
        for ticket in (0..10).map(Ticket) {
            admission.enqueue(queued(ticket, Request::Inspect(None), arrived, arrived + DEADLINE)).unwrap();
        }
        let begun = [4, 0, 9].map(|allowed| {
            bench.cx.starts_left = Some(allowed);
            let decisions = std::iter::from_fn(|| admission.poll(&mut bench.env()));
            decisions.filter(|(decision, _)| matches!(decision, Decision::Start)).count()
        });
        assert_eq!(begun, [4, 0, 6]);
    }

    #[test]
    fn only_a_line_that_waits_for_this_machine_says_that_it_is_outrun() {
        let is_outrun = |strain, starts_left| {
            let (mut bench, mut admission) = (Bench::new(), Admission::default());
            (bench.cx.links.strain, bench.cx.starts_left) = (ms(strain), Some(starts_left));
            let arrived = bench.cx.pace.real_now();
            for ticket in (0..1000).map(Ticket) {
                admission
                    .enqueue(queued(ticket, Request::Inspect(None), arrived, arrived + DEADLINE))
                    .unwrap();
            }
            while admission.poll(&mut bench.env()).is_some() {}
            admission.has_line().then_some(admission.was_outrun)
        };
        assert_eq!([is_outrun(0, 4), is_outrun(20, 999), is_outrun(0, 999)], [true, true, false].map(Some));
    }

    #[test]
    fn a_burst_that_can_finish_in_time_is_not_refused() {
        assert_eq!(offer(|millis| if millis == 0 { 2_000 } else { 0 }, 0).served, 2_000);
    }

    #[test]
    fn a_whole_sites_load_may_come_at_once_across_an_internet() {
        let (mut bench, mut admission, round_trip) = (Bench::new(), Admission::default(), ms(150));
        bench.cx.links.note_round_trip(crate::types::Id(1), round_trip);
        let (mut ring, mut tickets) = (VecDeque::new(), (0..).map(Ticket));
        for millis in 0..3_000 {
            bench.cx.pace.advance(Time(0) + ms(millis));
            let arrived = bench.cx.pace.real_now();
            while let Some((_, ticket)) = ring.pop_front_if(|(ends, _)| *ends <= arrived) {
                admission.note_finished(ticket, true);
            }
            for ticket in tickets.by_ref().take(68) {
                let (request, deadline) = (Request::Inspect(None), arrived + DEADLINE);
                let queued = queued(ticket, request, arrived, deadline);
                assert_eq!(admission.enqueue(queued), Ok(()), "at {millis} ms");
            }
            while let Some((decision, queued)) = admission.poll(&mut bench.env()) {
                assert!(matches!(decision, Decision::Start), "at {millis} ms");
                ring.push_back((arrived + round_trip, queued.ticket));
                // The line takes all that it is given.
                bench.cx.budget.spend(&mut bench.cx.outbox, true);
            }
        }
        assert!(admission.queue.is_empty());
    }

    #[test]
    fn nothing_is_refused_or_waits_soon_after_a_flood() {
        let tally = offer(|millis| if millis < 10_000 { 5 } else { millis as usize % 2 }, 14_000);
        assert_eq!((tally.refused_at_once, tally.refused_later, tally.longest), (0, 0, Duration::ZERO));
    }
}
