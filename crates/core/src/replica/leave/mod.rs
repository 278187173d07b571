//! Stopping without failing anyone's request: for good (a leave), or before a restart.

use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::context::routes::ROUTE_LIFE;
use crate::placement;
use crate::replica::clearance::Clearance;
use crate::replica::disk::{Barrier, Meta};
use crate::replica::env::Env;
use crate::replica::transfer::has_orphans;
use crate::types::{Id, Intake, Peer, Roster, Span, Stop, Time, hosts_min, ms, secs};

/// How long a node that is shutting down waits for others to take its claims, and then for its clients.
const SHUTDOWN_PATIENCE: Duration = ms(1500);
/// How long a leave waits for a seat that this node has agreed to take. By then the seal shows to a
/// clearance, or its orderer has been silent for long enough to be replaced.
const OFFER_LIFE: Duration = secs(10);
const REMINDER_LIFE: Duration = secs(3);
/// A fellow member that was heard this lately counts as a host that could stay.
const HEARD_LIFE: Duration = secs(15);
/// How long a node that has left waits for its disk to say so. If that fails, its neighbours go on calling it away.
const LAST_SYNC_MAX: Duration = secs(5);
const OFFERS_MAX: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CannotLeave {
    #[error(
        "without this node the ring would have fewer than {hosts_needed} hosts, of those that it has reached; \
        add a node on another host first, or try again if this one has only just started"
    )]
    TooFewHosts { hosts_needed: usize },
    #[error(
        "the other hosts are too full to take this node's ranges; give one more room, or add a node on another host first"
    )]
    NoRoom,
    #[error(
        "this node relays for members whose ports are closed, and they need two other hosts whose ports are open; \
         open a port on another host first, or add a node that has one"
    )]
    TooFewRelays,
    #[error(
        "this node has not reached the ring, so it can't tell whether a range needs it; give it a seed that \
         answers with --join, or just stop it if it has never been on the ring"
    )]
    NotJoined,
}

/// The seats that may be on their way to this node. A seal can't be undone, so a roster that names a node
/// which has left starts a member short.
#[derive(Default)]
pub(crate) struct Offers {
    /// Until when each inviter's is waited for.
    open: FxHashMap<Id, Time>,
}

impl Offers {
    /// A node that takes no ranges is invited only by stale news, or by a member whose seal names it.
    pub fn note_invite(&mut self, from: Id, intake: Intake, now: Time) {
        let life = if intake == Intake::Open { OFFER_LIFE } else { REMINDER_LIFE };
        self.open.retain(|_, until| *until > now);
        if self.open.len() < OFFERS_MAX {
            let until = self.open.entry(from).or_insert(now);
            *until = (now + life).max(*until);
        }
    }

    pub fn note_installed(&mut self, by: Id) {
        self.open.remove(&by);
    }

    fn are_open(&self, now: Time) -> bool {
        self.open.values().any(|until| *until > now)
    }
}

pub(crate) enum Departure {
    /// Waits until every range has been taken off this node, and then checks that no roster names it.
    Leaving { clearance: Option<Clearance>, was_blocked: bool },
    /// Off the ring, but still there to redirect writes that were routed before others heard.
    Lingering { until: Time, give_up_at: Time, stop: Stop },
    /// It takes no more part in any range. Once `saved` is synced no later run will either, and it may say so.
    Left { saved: Barrier, give_up_at: Time },
}

impl Departure {
    const LEAVING: Departure = Departure::Leaving { clearance: None, was_blocked: false };

    /// The end of a leave that a crash broke off. A node that has seats has run an earlier release since.
    pub fn resume(env: &mut Env) -> Option<Departure> {
        env.disk.meta::<bool>(Meta::HasLeft).filter(|has_left| *has_left)?;
        if env.disk.slots.holds_any() {
            env.disk.set_meta(Meta::HasLeft, &false);
            return None;
        }
        env.ring.depart(env.cx);
        Some(Departure::left(env))
    }

    fn left(env: &mut Env) -> Departure {
        env.disk.set_meta(Meta::HasLeft, &true);
        env.cx.wake_after(ms(50));
        Departure::Left { saved: env.disk.full_barrier(), give_up_at: env.cx.now + LAST_SYNC_MAX }
    }

    pub fn leave(env: &Env) -> Result<Departure, CannotLeave> {
        if !env.ring.is_joined() && !env.cx.config.gateway {
            return Err(CannotLeave::NotJoined);
        }
        let others = OtherNodes::of(env);
        let has_room = |roster: &Roster| {
            let is_holder = |peer: &Peer| peer.intake == Intake::Full && roster.seat_of(peer.id()).is_some();
            others.are_enough(|peer| peer.intake == Intake::Open || is_holder(peer))
        };
        let mut current = env.disk.slots.held(Span::ALL).filter(|(_, holding)| holding.superseded.is_none());
        if env.disk.slots.holds_any() && !others.are_enough(|peer| !peer.intake.is_closed()) {
            return Err(CannotLeave::TooFewHosts { hosts_needed: others.hosts_needed });
        } else if !current.all(|(_, holding)| has_room(&holding.roster)) {
            return Err(CannotLeave::NoRoom);
        }
        Ok(Departure::LEAVING)
    }

    /// It takes two reviews in a row, as a node is also closed while its disk stalls.
    pub fn must_give_way(&mut self, env: &Env) -> bool {
        let Departure::Leaving { was_blocked, .. } = self else { return false };
        let is_blocked = is_blocked(env);
        std::mem::replace(was_blocked, is_blocked) && is_blocked
    }

    pub fn clearance(&mut self) -> Option<&mut Clearance> {
        match self {
            Departure::Leaving { clearance, .. } => clearance.as_mut(),
            Departure::Lingering { .. } | Departure::Left { .. } => None,
        }
    }

    pub fn shut_down(env: &mut Env) -> Departure {
        env.ring.depart(env.cx);
        let until = env.cx.wake_after((6 * env.cx.links.stranger_timeout()).clamp(ms(200), secs(2)));
        Departure::Lingering { until, give_up_at: until + SHUTDOWN_PATIENCE, stop: Stop::ShutDown }
    }

    pub fn is_leave(&self) -> bool {
        !matches!(self, Departure::Lingering { stop: Stop::ShutDown, .. })
    }

    pub fn is_off_ring(&self) -> bool {
        !matches!(self, Departure::Leaving { .. })
    }

    pub fn has_left(&self) -> bool {
        matches!(self, Departure::Left { .. })
    }

    pub fn refuses_clients(&self, now: Time) -> bool {
        self.has_left() || matches!(self, Departure::Lingering { until, .. } if now >= *until)
    }

    /// Returns the reason to stop, once it is time.
    pub fn advance(
        &mut self,
        env: &mut Env,
        offers: &Offers,
        is_needed: bool,
        has_spares: bool,
    ) -> Option<Stop> {
        let (now, has_seats) = (env.cx.now, env.disk.slots.holds_any());
        match self {
            Departure::Leaving { clearance, .. } if has_seats || offers.are_open(now) => {
                *clearance = None;
                None
            }
            // Salvaged records may be last copies, and nothing could read them once this node has left.
            Departure::Leaving { clearance: None, .. } if has_orphans(env) => None,
            Departure::Leaving { clearance, .. } => {
                let is_clear = env.cx.config.gateway
                    || clearance.get_or_insert_with(|| Clearance::begin(env)).pursue(env);
                clearance.iter_mut().for_each(|clearance| clearance.say_why_a_leave_waits(env));
                if !is_clear || has_spares || is_blocked(env) || env.cx.has_tenants {
                    return None;
                }
                env.ring.leave(env.cx);
                let until = env.cx.wake_after(ROUTE_LIFE + secs(1));
                *self = Departure::Lingering {
                    until,
                    give_up_at: until + env.cx.config.deadline,
                    stop: Stop::Left,
                };
                None
            }
            // A seat has come, or is still coming: one that was offered just before the leave, or that a wiped disk forgot.
            // Its roster may have no quorum without this node, and can follow its address only on the ring.
            Departure::Lingering { stop: Stop::Left, until, .. }
                if has_seats || now >= *until && offers.are_open(now) =>
            {
                env.ring.come_back(env.cx);
                *self = Departure::LEAVING;
                None
            }
            Departure::Lingering { until, give_up_at, stop } => {
                env.cx.wake_after(ms(50));
                let is_needed = is_needed || *stop == Stop::Left && env.dropped.is_in_demand(now);
                let is_over = env.cx.is_due(*until) && !is_needed || env.cx.is_due(*give_up_at);
                if is_over && *stop == Stop::Left && !env.cx.config.gateway {
                    *self = Departure::left(env);
                    return None;
                }
                is_over.then(|| stop.clone())
            }
            Departure::Left { saved, give_up_at } => {
                env.cx.wake_after(ms(50));
                (!env.disk.is_synced(*saved) && now >= *give_up_at).then_some(Stop::Left)
            }
        }
    }
}

/// Whether others began to leave at the same time, and the ring can't spare this node as well. The higher IDs stay,
/// even if they hold nothing any more.
fn is_blocked(env: &Env) -> bool {
    let (others, me) = (OtherNodes::of(env), env.cx.me.id());
    let is_leaver = |peer: &Peer| peer.intake == Intake::Closed;
    !env.cx.config.gateway
        && !others.are_enough(|peer| !peer.intake.is_closed() || is_leaver(peer) && peer.id() > me)
        && others.are_enough(|peer| peer.intake != Intake::Spent)
}

/// The nodes that could keep a leaver's ranges.
struct OtherNodes {
    peers: Vec<Peer>,
    hosts_needed: usize,
}

impl OtherNodes {
    /// Just after a cut, fellow members are heard before the ring lists them again.
    fn of(env: &Env) -> OtherNodes {
        let seats = env.disk.slots.held(Span::ALL).flat_map(|(_, holding)| &holding.roster.seats);
        let heard =
            seats.filter(|seat| env.cx.links.heard_within(seat.id(), env.cx.now, HEARD_LIFE).is_some());
        let peers = heard.map(|seat| env.latest(seat)).chain(env.ring.known_peers());
        OtherNodes {
            peers: peers.filter(|peer| !env.cx.is_me(peer)).collect(),
            hosts_needed: hosts_min(env.cx.config.replicas),
        }
    }

    fn are_enough(&self, counts: impl Fn(&Peer) -> bool) -> bool {
        placement::distinct_hosts(&self.peers, self.hosts_needed, counts).len() == self.hosts_needed
    }
}
