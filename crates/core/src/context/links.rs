//! What this node has measured of its paths to others: round trips, last contact, and detours.

use std::time::Duration;

use rustc_hash::FxHashMap;

use super::demand::Demand;
use super::policy::Policy;
use crate::types::{Boot, Contact, Id, PeerInfo, Position, Recent, Sender, Time, Tuning, ms, prefetch, secs};

const DETOUR_LIFE: Duration = secs(20);
const REPLY_DETOUR_LIFE: Duration = ms(500);
/// A node that relays to this one is told whether it was heard directly this lately. It is told the same no more often.
const VOUCHING_INTERVAL: Duration = ms(250);
/// Relayed copies that were already on their way must not start a new detour.
const VOUCHING_LIFE: Duration = secs(1);
const VOUCHINGS_LEN: usize = 128;
const SILENCE_MIN: Duration = secs(20);
const UNRESPONSIVE_LIFE: Duration = secs(10);
const FULL_LINE_LIFE: Duration = secs(3);
const TIMEOUT_MIN: Duration = ms(25);
const TIMEOUT_MAX: Duration = secs(2);
const TIMEOUT_UNMEASURED: Duration = ms(400);
/// No path is longer. A later reply has waited in a queue, or for the end of a pause.
const PATH_MAX: Duration = ms(500);
const LEAST_PERIOD: Duration = ms(400);
/// A node that measures so many round trips in a period is busy, and may be what keeps a queue standing.
const BUSY_SAMPLES: u32 = 100;
const LEAST_PERIOD_BUSY: Duration = secs(1);
/// Until it is taken for an internet, a network gets a hot key's whole flood, which fills its members' lines for seconds.
const LEAST_PERIOD_FLOODED: Duration = ms(100);
/// A round trip of up to so many of a strained node's rounds may be all queue, however long that goes on.
const ROUNDS_A_TRIP: u32 = 16;
/// With rounds this long, a request is far likelier to be late than cut off.
const HEAVY_STRAIN: Duration = ms(10);

/// A smoothed round trip and its variation, as TCP keeps them, in microseconds.
#[derive(Clone, Copy)]
struct Estimate {
    mean: u32,
    variation: u32,
}

impl Estimate {
    fn update(estimate: &mut Option<Estimate>, sample: u32) {
        *estimate = Some(match *estimate {
            None => Estimate { mean: sample, variation: sample / 8 },
            Some(old) => Estimate {
                mean: (7 * old.mean + sample) / 8,
                variation: (3 * old.variation + old.mean.abs_diff(sample)) / 4,
            },
        });
    }

    fn timeout(self, variations: u32) -> Duration {
        (Duration::from_micros((self.mean + variations * self.variation).into()) + TIMEOUT_MIN)
            .min(TIMEOUT_MAX)
    }
}

/// The shortest round trip of late, in microseconds. Queues hardly move it, and a new path soon does.
#[derive(Clone, Copy)]
struct Least {
    current: u32,
    previous: u32,
    since: Time,
}

impl Least {
    fn update(least: &mut Option<Least>, sample: u32, now: Time, period: Duration) -> u32 {
        let least = least.get_or_insert(Least { current: sample, previous: sample, since: now });
        if now - least.since > period {
            *least = Least { current: sample, previous: least.current, since: now };
        }
        least.current = least.current.min(sample);
        least.get()
    }

    fn get(self) -> u32 {
        self.current.min(self.previous)
    }
}

/// Doubles a timeout for each try that has failed, up to a point.
pub(crate) fn backoff(timeout: Duration, tries: u32) -> Duration {
    (timeout * (1 << tries.min(6))).min(TIMEOUT_MAX.max(timeout))
}

#[derive(Clone, Copy, Default)]
struct Link {
    estimate: Option<Estimate>,
    /// When a reply that is later than the timeout may next count as a round trip.
    may_grow_at: Time,
    least: Option<Least>,
    heard: Option<Time>,
    /// The run that was heard last.
    boot: Boot,
    /// When that run was first heard after another.
    run_changed: Option<Time>,
    /// The end of its last silence.
    heard_since: Option<Time>,
    heard_directly: Option<Time>,
    /// When it last answered a request.
    replied: Option<Time>,
    /// When it last left a request unanswered, if it has not been heard since.
    unanswered: Option<Time>,
    /// When another node finished a write that it had left unanswered, if it has replied to nothing since.
    passed_over: Option<Time>,
    /// Until when its line is taken to be full, by its own word.
    full_until: Time,
}

/// What this node and another have told each other of the direct path between them.
#[derive(Clone, Copy, Default)]
struct Vouching {
    next_at: Time,
    /// By this node's last word.
    has_worked: bool,
    works_until: Time,
}

#[derive(Clone, Default)]
pub(crate) struct Links {
    links: Recent<Id, Link>,
    tuning: Tuning,
    pub(super) demand: Demand,
    /// This node's own, as the ring has last set it.
    pub position: Option<Position>,
    /// Over all peers, for strangers.
    overall: Option<Estimate>,
    /// By how much round trips exceed what positions allow for, as they do under load.
    unpredicted: Option<Estimate>,
    /// See [`Links::usual_lateness`].
    lateness: Duration,
    /// The mean of each peer's shortest round trip, which load does not move.
    unloaded: Option<Estimate>,
    /// See [`crate::Node::set_strain`]. Round trips hold queues for as long as it lasts.
    pub strain: Duration,
    /// The round trips that were measured since a time, and until when they showed the node to be busy.
    samples: (u32, Time),
    busy_until: Time,
    flooded_until: Time,
    /// Whether any packet has come since this was last taken.
    pub has_heard: bool,
    detours: FxHashMap<Id, (Contact, Time)>,
    vouchings: Recent<Id, Vouching>,
}

impl Links {
    pub fn new(tuning: &Tuning) -> Links {
        Links { tuning: tuning.clone(), ..Links::default() }
    }

    /// For a lane's, which measures its own peers. The rest only the node finds out.
    pub fn follow(&mut self, node: &Links) {
        (self.position, self.strain, self.unpredicted) = (node.position, node.strain, node.unpredicted);
        self.detours.clone_from(&node.detours);
    }

    fn get(&self, id: Id) -> Link {
        self.links.peek(&id).copied().unwrap_or_default()
    }

    /// See [`prefetch`].
    pub fn warm(&self, id: Id) {
        self.links.peek(&id).into_iter().for_each(prefetch);
    }

    fn touch(&mut self, id: Id) -> &mut Link {
        self.links.touch(id, self.demand.scale(self.tuning.link_generation_len), Link::default, |_| 1)
    }

    fn note_heard(&mut self, from: &Sender, now: Time) -> &mut Link {
        let link = self.touch(from.id());
        if link.heard.is_some() && link.boot != from.boot {
            link.run_changed = Some(now);
        }
        if link.heard.is_none_or(|at| now - at > SILENCE_MIN) {
            link.heard_since = Some(now);
        }
        (link.heard, link.boot, link.unanswered) = (Some(now), from.boot, None);
        link
    }

    /// Returns whether it has just been found to have restarted.
    pub fn note_heard_directly(&mut self, from: &Sender, now: Time) -> bool {
        self.has_heard = true;
        let link = self.note_heard(from, now);
        link.heard_directly = Some(now);
        link.run_changed == Some(now)
    }

    /// When that run of a node was last heard, unless another has been since.
    pub fn heard_at(&self, id: Id, boot: Boot) -> Option<Time> {
        Some(self.get(id)).filter(|link| link.boot == boot)?.heard
    }

    /// Whether a node was heard before that time, and has ended no long silence since.
    pub fn was_heard_around(&self, id: Id, then: Time) -> bool {
        let link = self.get(id);
        link.heard_since.is_some_and(|since| since < then)
            && link.heard.is_some_and(|at| then - at <= SILENCE_MIN)
    }

    /// Whether two runs of a node have just been heard. Either may be the earlier, by a late packet.
    pub fn has_changed_run_within(&self, id: Id, now: Time, age_max: Duration) -> bool {
        self.get(id).run_changed.is_some_and(|at| now - at < age_max)
    }

    /// The run of a node that was heard last, if that was within `age_max`.
    pub fn heard_within(&self, id: Id, now: Time, age_max: Duration) -> Option<Boot> {
        let link = self.get(id);
        link.heard.is_some_and(|at| now - at < age_max).then_some(link.boot)
    }

    /// Replies to a relayed message go back the same way. If the sender can be heard directly too, the detour is brief.
    pub fn note_relayed(&mut self, from: &Sender, via: Contact, now: Time) {
        let id = from.id();
        let is_heard_directly =
            self.note_heard(from, now).heard_directly.is_some_and(|at| now - at < DETOUR_LIFE);
        if self.vouchings.peek(&id).is_none_or(|vouching| now >= vouching.works_until) {
            self.add_detour(id, via, now, if is_heard_directly { REPLY_DETOUR_LIFE } else { DETOUR_LIFE });
        }
    }

    /// Whether a node that relays to this one is heard directly too, if it is time to tell it. Congestion starts
    /// detours, and their copies would keep up the congestion.
    pub fn judge_path(&mut self, id: Id, now: Time) -> Option<bool> {
        let works = self.get(id).heard_directly.is_some_and(|at| now - at <= VOUCHING_INTERVAL);
        let vouching = self.vouchings.touch(id, VOUCHINGS_LEN, Vouching::default, |_| 1);
        (now >= vouching.next_at || works && !vouching.has_worked).then(|| {
            (vouching.next_at, vouching.has_worked) = (now + VOUCHING_INTERVAL, works);
            works
        })
    }

    pub fn note_path_works(&mut self, id: Id, now: Time) {
        self.clear_detour(id);
        self.vouchings.touch(id, VOUCHINGS_LEN, Vouching::default, |_| 1).works_until = now + VOUCHING_LIFE;
    }

    pub fn note_unanswered(&mut self, id: Id, now: Time) {
        self.touch(id).unanswered = Some(now);
    }

    pub fn is_unresponsive(&self, id: Id, now: Time) -> bool {
        self.get(id).unanswered.is_some_and(|at| now - at < UNRESPONSIVE_LIFE)
    }

    pub fn note_passed_over(&mut self, id: Id, now: Time) {
        self.touch(id).passed_over = Some(now);
    }

    /// Whether it may be deaf, though it is heard.
    pub fn was_passed_over(&self, id: Id, now: Time) -> bool {
        self.get(id).passed_over.is_some_and(|at| now - at < UNRESPONSIVE_LIFE)
    }

    pub fn note_full_line(&mut self, id: Id, now: Time) {
        self.touch(id).full_until = now + FULL_LINE_LIFE;
    }

    pub fn has_full_line(&self, id: Id, now: Time) -> bool {
        now < self.get(id).full_until
    }

    pub fn is_heavily_strained(&self) -> bool {
        self.strain >= HEAVY_STRAIN
    }

    /// Whether a node that has not replied is most likely only waiting for its line, or for a processor as this one does.
    pub fn seems_only_slow(&self, id: Id, now: Time) -> bool {
        self.is_heavily_strained() && self.heard_directly_within(id, now, REPLY_DETOUR_LIFE)
            || self.has_full_line(id, now)
    }

    /// Whether messages have just gone both ways, so that a late answer is no sign of a cut.
    pub fn has_just_replied(&self, id: Id, now: Time) -> bool {
        self.get(id).replied.is_some_and(|at| now - at < REPLY_DETOUR_LIFE)
    }

    pub fn last_heard_directly(&self, id: Id) -> Option<Time> {
        self.get(id).heard_directly
    }

    pub fn heard_directly_within(&self, id: Id, now: Time, age_max: Duration) -> bool {
        self.last_heard_directly(id).is_some_and(|at| now - at < age_max)
    }

    /// When any message last came from a node, directly or by relay.
    pub fn last_heard(&self, id: Id) -> Option<Time> {
        self.get(id).heard
    }

    /// Round trips are in real time. Timeouts are waited on the protocol's clock, and so stretch with it.
    pub fn note_round_trip(&mut self, id: Id, took: Duration) {
        if took > PATH_MAX { self.note_reply(id, took) } else { self.add_sample(id, took) }
    }

    fn add_sample(&mut self, id: Id, took: Duration) {
        let sample = took.min(TIMEOUT_MAX).as_micros() as u32;
        Estimate::update(&mut self.overall, sample);
        let link = self.touch(id);
        Estimate::update(&mut link.estimate, sample);
        (link.passed_over, link.replied) = (None, link.heard);
        // The reply has just been heard.
        let (now, mut least) = (link.heard.unwrap_or_default(), link.least);
        let (period, is_explained) = (self.least_period(now), took <= ROUNDS_A_TRIP * self.strain);
        if let Some(least) = least.as_mut().filter(|_| is_explained) {
            least.since = now;
        }
        if least.is_some() || period == LEAST_PERIOD && !is_explained || !self.is_on_one_network() {
            Estimate::update(&mut self.unloaded, Least::update(&mut least, sample, now, period));
            self.touch(id).least = least;
        }
    }

    /// How long a link's round trips must all be longer before its path is taken to be.
    fn least_period(&mut self, now: Time) -> Duration {
        self.samples =
            if now - self.samples.1 > LEAST_PERIOD { (1, now) } else { (self.samples.0 + 1, self.samples.1) };
        if self.samples.0 >= BUSY_SAMPLES {
            self.busy_until = now + LEAST_PERIOD_BUSY;
        }
        if now < self.flooded_until && self.is_on_one_network() {
            LEAST_PERIOD_FLOODED
        } else if now < self.busy_until {
            LEAST_PERIOD_BUSY
        } else {
            LEAST_PERIOD
        }
    }

    /// One key has many of this node's open requests, and its answers are late.
    pub fn note_flood(&mut self, now: Time) {
        self.flooded_until = now + LEAST_PERIOD;
    }

    /// For a request that may have been sent again. The reply is taken for the first copy's, within reason,
    /// so that timeouts that are too short do grow. They grow once in each timeout, or the flood of late replies
    /// that follows a cut would leave every one at its longest.
    pub fn note_reply(&mut self, id: Id, since_first_copy: Duration) {
        let timeout = self.timeout(id);
        if since_first_copy > timeout {
            let link = self.touch(id);
            let now = link.heard.unwrap_or_default();
            if now < link.may_grow_at {
                return;
            }
            link.may_grow_at = now + timeout;
        }
        self.add_sample(id, since_first_copy.min(2 * timeout));
    }

    /// Whether the node is on this one's own network, as far as can be told.
    pub fn is_near(&self, id: Id) -> bool {
        match self.get(id).least {
            Some(own) => Duration::from_micros(own.get().into()) < self.tuning.near,
            None => self.is_on_one_network(),
        }
    }

    pub fn policy(&self) -> Policy {
        if self.is_on_one_network() { Policy::ONE_NETWORK } else { Policy::INTERNET }
    }

    fn is_on_one_network(&self) -> bool {
        self.unloaded.is_some_and(|all| Duration::from_micros(all.mean.into()) < self.tuning.near)
    }

    /// Whether round trips have lately been longer than their paths by so much.
    pub fn has_queues_of(&self, wait: Duration) -> bool {
        self.overall
            .is_some_and(|all| Duration::from_micros(all.mean.into()) > self.usual_round_trip() + wait)
    }

    /// With no queue on the way.
    pub fn usual_round_trip(&self) -> Duration {
        self.unloaded.map_or(Duration::ZERO, |all| Duration::from_micros(all.mean.into()))
    }

    /// How long to wait for a node's reply before asking again.
    pub fn timeout(&self, id: Id) -> Duration {
        self.get(id).estimate.map_or_else(|| self.stranger_timeout(), |own| self.eased(own.timeout(4)))
    }

    /// As [`Links::timeout`], but a near stranger is told from a far one by its position.
    pub fn timeout_for(&self, peer: &PeerInfo) -> Duration {
        match self.predict(peer).filter(|_| self.get(peer.id()).estimate.is_none()) {
            Some(predicted) => {
                let queueing = self.unpredicted.map_or(TIMEOUT_MIN, |excess| excess.timeout(2));
                (predicted * 5 / 4 + TIMEOUT_MIN + queueing).min(TIMEOUT_MAX)
            }
            None => self.timeout(peer.id()),
        }
    }

    /// The round trip to another node: as measured, or else as the two positions have it.
    pub fn round_trip(&self, peer: &PeerInfo) -> Option<Duration> {
        let measured = self.get(peer.id()).estimate.map(|own| Duration::from_micros(own.mean.into()));
        measured.or_else(|| self.predict(peer))
    }

    pub fn is_measured(&self, id: Id) -> bool {
        self.get(id).estimate.is_some()
    }

    /// The lesser of what was measured and what the positions have, which a queue is slowest to move.
    pub fn least_round_trip(&self, peer: &PeerInfo) -> Option<Duration> {
        let measured = self.get(peer.id()).least.map(|least| Duration::from_micros(least.get().into()));
        measured.into_iter().chain(self.predict(peer)).min()
    }

    /// The shortest recent round trip to each node that has been measured.
    pub fn shortest_round_trips(&self) -> impl Iterator<Item = (Id, Duration)> {
        self.links
            .iter()
            .filter_map(|(id, link)| Some((*id, Duration::from_micros(link.least?.get().into()))))
    }

    pub fn note_prediction_error(&mut self, peer: &PeerInfo, took: Duration) {
        if let Some(predicted) = self.predict(peer) {
            let excess = took.min(TIMEOUT_MAX).saturating_sub(predicted * 5 / 4);
            Estimate::update(&mut self.unpredicted, excess.as_micros() as u32);
        }
    }

    /// Takes in by how much a reply has missed its expected round trip.
    pub fn note_lateness(&mut self, late: Duration) {
        let step = self.lateness / 24 + ms(1) / 2;
        self.lateness = match late > self.lateness {
            true => (self.lateness + 3 * step).min(TIMEOUT_MAX),
            false => self.lateness.saturating_sub(step),
        };
    }

    /// The lateness that one reply in four exceeds, while this node is short of processor time. A node whose line is
    /// only slow does well to ask more members.
    pub fn usual_lateness(&self) -> Duration {
        if self.strain.is_zero() { Duration::ZERO } else { self.lateness }
    }

    fn predict(&self, peer: &PeerInfo) -> Option<Duration> {
        Some(self.position?.round_trip_to(peer.position()?))
    }

    /// A write takes up to two round trips and a sync, however steady each round trip is.
    pub fn write_timeout(&self, orderer: Id) -> Duration {
        let two_round_trips =
            self.overall.map_or(Duration::ZERO, |all| 2 * Duration::from_micros(all.mean.into()));
        (two_round_trips + 2 * TIMEOUT_MIN).max(self.timeout(orderer)).max(self.stranger_timeout())
    }

    pub fn stranger_timeout(&self) -> Duration {
        self.overall.map_or(TIMEOUT_UNMEASURED, |all| self.eased(all.timeout(3)))
    }

    /// Replies come in bunches to a node that is short of processor time, and asking again would make it shorter.
    fn eased(&self, timeout: Duration) -> Duration {
        (timeout + 4 * self.strain).min(TIMEOUT_MAX)
    }

    /// For a while, messages to `id` also go through `via`.
    pub fn set_detour(&mut self, id: Id, via: Contact, now: Time) {
        self.add_detour(id, via, now, DETOUR_LIFE);
    }

    fn add_detour(&mut self, id: Id, via: Contact, now: Time, life: Duration) {
        if self.detours.len() >= self.tuning.link_generation_len {
            self.detours.retain(|_, (_, until)| *until > now);
        }
        // A node that reaches this one may itself be out of its reach.
        let is_in_reach = |via: &Contact| self.detour(via.id(), now).is_none();
        let via = self.detour(id, now).filter(|old| is_in_reach(old) && !is_in_reach(&via)).unwrap_or(via);
        if self.detours.len() < self.tuning.link_generation_len && via.id() != id {
            let (_, until) = *self.detours.entry(id).or_insert((via, now));
            self.detours.insert(id, (via, until.max(now + life)));
        }
    }

    pub fn detours_at(&self, now: Time) -> usize {
        self.detours.values().filter(|(_, until)| *until > now).count()
    }

    pub fn clear_detour(&mut self, id: Id) {
        self.detours.remove(&id);
    }

    pub fn detour(&self, id: Id, now: Time) -> Option<Contact> {
        self.detours.get(&id).filter(|(_, until)| *until > now).map(|(via, _)| *via)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a node that was on one network still thinks so, after round trips of 50 ms for so long.
    fn stays_near(strain: Duration, gap: Duration, time: Duration) -> bool {
        let peer = crate::types::test_peer(1, "");
        let (from, mut links) = (Sender::new(peer.contact, peer.boot), Links::new(&Tuning::default()));
        links.note_round_trip(from.id(), ms(1));
        links.strain = strain;
        for step in 0..time.div_duration_f32(gap) as u32 {
            links.note_heard_directly(&from, Time(0) + step * gap);
            links.note_round_trip(from.id(), ms(50));
        }
        links.is_on_one_network()
    }

    #[test]
    fn a_queue_is_not_distance_but_a_new_path_is() {
        assert!(stays_near(ms(5), ms(1), secs(300)) && stays_near(Duration::ZERO, ms(1), ms(1900)));
        assert!(!stays_near(ms(1), ms(1), secs(3)) && !stays_near(Duration::ZERO, ms(50), secs(1)));
    }

    #[test]
    fn the_answers_of_a_node_that_was_paused_leave_timeouts_short() {
        let mut links = Links::new(&Tuning::default());
        links.note_round_trip(Id(1), ms(1));
        (1..12).for_each(|waited| links.note_round_trip(Id(1), secs(waited)));
        assert!(links.write_timeout(Id(1)) < ms(100), "{:?}", links.write_timeout(Id(1)));
    }

    #[test]
    fn late_replies_after_a_cut_leave_timeouts_short_but_a_slow_path_lengthens_them() {
        let peer = crate::types::test_peer(1, "");
        let (from, mut links) = (
            Sender { contact: peer.contact, boot: peer.boot, is_read_only: false },
            Links::new(&Tuning::default()),
        );
        let mut reply = |at: Duration, took| {
            links.note_heard_directly(&from, Time(0) + at);
            links.note_reply(from.id(), took);
            links.timeout(from.id()).max(links.stranger_timeout())
        };
        reply(ms(0), ms(1));
        assert!((0..500).all(|_| reply(secs(20), secs(3)) < ms(100)));
        assert!((0..100).any(|step| reply(secs(30) + step * ms(20), ms(700)) > ms(700)));
    }
}
