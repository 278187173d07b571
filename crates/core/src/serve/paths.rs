//! The choice of a path: which of a key's members to ask first, how long to wait, and whom to send through
//! when the direct way seems cut. It is all guesswork, and a wrong guess costs only time.

use std::time::Duration;

use super::Env;
use crate::types::{Contact, Id, Peer, majority, ms};
use crate::wire::Message;

/// With replies this late, spare messages mostly lengthen the queue for the processor that they all wait in.
const LATENESS_MAX: Duration = ms(35);

/// What this node expects of the way to another.
#[derive(Clone, Copy, Debug)]
pub(super) struct Path {
    /// As measured, or as the two nodes' positions have it.
    pub round_trip: Option<Duration>,
    /// How long to wait for a reply before taking it for lost.
    pub timeout: Duration,
    patience: Option<Duration>,
    is_congested: bool,
    /// Whether a round trip costs less than the work of a spare message.
    pub is_near: bool,
    pub is_unresponsive: bool,
    /// The other node has lately said so of its line.
    pub is_full: bool,
}

fn patience(round_trip: Duration, usual_lateness: Duration) -> Duration {
    round_trip + (round_trip / 7 + ms(20)).max(2 * usual_lateness)
}

impl Path {
    pub fn to(env: &Env, node: &Peer) -> Path {
        if env.cx.is_me(node) {
            let timeout = Duration::ZERO;
            return Path {
                round_trip: Some(timeout),
                timeout,
                patience: Some(patience(timeout, timeout)),
                is_congested: false,
                is_near: true,
                is_unresponsive: false,
                is_full: false,
            };
        }
        let links = &env.cx.links;
        let (round_trip, lateness) = (links.round_trip(node), links.usual_lateness());
        Path {
            round_trip,
            // It allows for the queue already, so a slowed clock must not stretch it.
            patience: round_trip.map(|round_trip| env.cx.pace.shrink(patience(round_trip, lateness))),
            is_congested: lateness > LATENESS_MAX,
            timeout: links.timeout_for(node),
            is_near: links.is_near(node.id()),
            is_unresponsive: links.is_unresponsive(node.id(), env.cx.now) || env.ring.is_absent(node.id()),
            is_full: links.has_full_line(node.id(), env.cx.now),
        }
    }

    /// When a reply is late enough to ask another node too. That is cheap, so it comes well before the timeout.
    pub fn patience(&self) -> Option<Duration> {
        self.patience
    }

    /// Sorts a key's members with the best to ask first. Near ones fall in an order that depends on the key,
    /// which spreads a range's reads over them all.
    pub fn rank(&self, node: Id, key: Id) -> impl Ord + use<> {
        let is_remote = self.round_trip != Some(Duration::ZERO);
        let distance = if self.is_near { Duration::ZERO } else { self.round_trip.unwrap_or(Duration::MAX) };
        (is_remote, self.is_unresponsive, distance, (node.0 as u32 ^ key.0 as u32).wrapping_mul(0x9e37_79b9))
    }
}

/// How many of a key's members a get asks at first, best first.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Fanout {
    pub asked: usize,
    /// Those that send the record, and not only its stamp.
    pub sources: usize,
    /// Whether even the nearest member is too far away to be asked twice in good time.
    pub is_far: bool,
}

impl Fanout {
    /// The ranks of the sources. The second is as good as any in the quorum, and has seen a later moment than the first.
    pub fn pick_sources(
        self,
        members: usize,
        rng: &mut fastrand::Rng,
    ) -> impl Iterator<Item = usize> + use<> {
        let quorum = majority(members).min(members);
        let is_pair = self.sources == 2 && quorum >= 2;
        let first = if is_pair && self.is_far { rng.usize(..quorum / 2) } else { 0 };
        let second = if is_pair { rng.usize(quorum / 2..quorum) } else { 1 };
        [first, second].into_iter().chain(2..members).take(self.sources.min(members))
    }

    /// On one network a retry is cheap and messages are not, so a bare quorum is asked. Across the internet a
    /// spare hides one loss, and any member is asked that may well answer before the quorum's last.
    pub fn over(paths: &[Path], is_far: bool) -> Fanout {
        let quorum = majority(paths.len());
        if paths.iter().all(|path| path.is_near) {
            return Fanout { asked: quorum, sources: 1, is_far: false };
        }
        let trips: Option<Vec<Duration>> = paths.iter().map(|path| path.round_trip).collect();
        let Some(trips) = trips.filter(|trips| trips.len() > 1) else {
            return Fanout { asked: paths.len(), sources: paths.len(), is_far: false };
        };
        if paths.iter().any(|path| path.is_congested) {
            return Fanout { asked: quorum, sources: 2, is_far: false };
        }
        let to_quorum = trips[quorum - 1];
        // A reader that is far from all the members has no time for second thoughts.
        if is_far || trips[0] > to_quorum / 2 {
            return Fanout { asked: paths.len(), sources: 2, is_far: true };
        }
        let rivals = trips.iter().filter(|trip| **trip <= to_quorum + to_quorum / 10).count();
        // One source will do if, when it fails, the next could still beat the farthest member.
        let has_slack =
            paths[0].patience().map(|patience| patience + trips[1]) <= trips.iter().copied().max();
        Fanout {
            asked: rivals.max(quorum + 1).min(paths.len()),
            sources: if has_slack { 1 } else { 2 },
            is_far: false,
        }
    }
}

/// Whether a node is this one, or so close that a round trip costs less than the work of a spare message.
pub(super) fn is_near(env: &Env, node: Id) -> bool {
    node == env.cx.me.id() || env.cx.links.is_near(node)
}

/// How long to wait for a node's reply before taking it for lost.
pub(super) fn timeout(env: &Env, node: Id) -> Duration {
    env.cx.links.timeout(node)
}

/// Sends a message through one of the `relays`, if any will do. Some pairs of homes can't reach each other.
pub(super) fn send_by_relay(
    env: &mut Env,
    relays: impl Iterator<Item = Contact>,
    to: &Contact,
    message: impl Into<Message>,
) {
    // A relayed message starts a detour, which doubles all that two nodes exchange.
    let (links, now) = (&env.cx.links, env.cx.now);
    if links.has_just_replied(to.id(), now)
        || links.seems_only_slow(to.id(), now)
        || env.ring.must_shed(env.cx)
    {
        return;
    }
    let me = env.cx.me.id();
    let relays: Vec<Contact> = relays.filter(|relay| ![me, to.id()].contains(&relay.id())).collect();
    if let Some(relay) = env.cx.rng.choice(relays).filter(|_| to.id() != me)
        && env.cx.links.take_relay_turn(to.id(), now)
    {
        env.cx.send_via(&relay, to, message);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fanout(trips: [u64; 7]) -> (usize, usize) {
        fanout_if(false, trips)
    }

    fn fanout_if(is_congested: bool, trips: [u64; 7]) -> (usize, usize) {
        let path = |trip| {
            let round_trip = (trip > 0).then_some(ms(trip));
            let patience = round_trip.map(|round_trip| patience(round_trip, Duration::ZERO));
            Path {
                round_trip,
                patience,
                is_congested,
                timeout: ms(400),
                is_near: trip == 1,
                is_full: false,
                is_unresponsive: false,
            }
        };
        let Fanout { asked, sources, .. } = Fanout::over(&trips.map(path), false);
        (asked, sources)
    }

    #[test]
    fn members_are_spared_only_where_a_loss_could_be_made_good_in_time() {
        assert_eq!(fanout([1; 7]), (4, 1));
        assert_eq!(fanout([25, 25, 45, 100, 160, 160, 240]), (5, 1));
        assert_eq!(fanout([25, 25, 45, 100, 100, 105, 240]), (6, 1));
        assert_eq!(fanout([40, 125, 125, 125, 180, 180, 180]), (5, 2));
        assert_eq!(fanout([80; 7]), (7, 2));
        assert_eq!(fanout([25, 25, 45, 100, 160, 160, 0]), (7, 7));
    }

    #[test]
    fn a_node_that_is_short_of_processor_time_asks_a_bare_quorum_once_most_replies_are_late() {
        let lateness = |strain, late_in_eight| {
            let mut links = crate::context::links::Links::default();
            links.strain = ms(strain);
            (0..400).for_each(|n| links.note_lateness(ms(if n % 8 < late_in_eight { 200 } else { 0 })));
            links.usual_lateness()
        };
        assert_eq!(
            [lateness(5, 4), lateness(5, 1), lateness(0, 8)].map(|it| it > LATENESS_MAX),
            [true, false, false]
        );
        assert!(patience(ms(80), lateness(5, 8)) > ms(280));
        assert_eq!(fanout_if(true, [80; 7]), (4, 2));
    }
}
