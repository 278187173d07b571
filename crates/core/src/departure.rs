//! Stopping without failing anyone's request: for good (a leave), or before a restart.

use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::event::Stop;
use crate::id::{Id, Span};
use crate::local::Local;
use crate::overlay::Overlay;
use crate::owner::Owner;
use crate::peer::{Intake, place};
use crate::roster::hosts_min;
use crate::routes::ROUTE_LIFE;
use crate::time::{Time, ms, secs};

/// How long a node that is shutting down waits for others to take its claims, and then for its clients.
const SHUTDOWN_PATIENCE: Duration = ms(1500);
/// How long a leave waits for a seat that this node has agreed to take.
const OFFER_LIFE: Duration = secs(20);
const REMINDER_LIFE: Duration = secs(3);
/// A fellow member that was heard this lately counts as a host that could stay.
const HEARD_LIFE: Duration = secs(15);
const OFFERS_MAX: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "without this node the ring would have fewer than {hosts_needed} hosts; add a node on another host first"
)]
pub struct CannotLeave {
    pub hosts_needed: usize,
}

/// The seats that may be on their way to this node. A seal can't be undone, so a roster that names a node
/// which has left starts a member short.
pub(crate) struct Offers {
    /// Until when each inviter's is waited for.
    open: FxHashMap<Id, Time>,
    began_empty: bool,
    has_had_seat: bool,
    has_run_before: bool,
}

impl Offers {
    pub fn new(has_had_seat: bool, has_run_before: bool) -> Offers {
        Offers { open: FxHashMap::default(), began_empty: !has_had_seat, has_had_seat, has_run_before }
    }

    /// Whether seats may have been lost with the disk. Only a first run that has been seated knows that none were.
    fn may_be_forgotten(&self, overlay: &Overlay) -> bool {
        self.began_empty && (!self.has_had_seat || overlay.has_heard_of_another_run())
    }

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
        self.has_had_seat = true;
    }

    /// A node that is cut off can't be told of a seat, so that time doesn't count.
    fn prolong(&mut self, now: Time) {
        let open = self.open.values_mut().filter(|until| **until > now);
        open.for_each(|until| *until = (now + OFFER_LIFE / 2).max(*until));
    }

    fn are_open(&self, now: Time) -> bool {
        self.open.values().any(|until| *until > now)
    }
}

pub(crate) enum Departure {
    /// Waits until every range has been taken off this node.
    Leaving { since: Time },
    /// Off the ring, but still there to redirect writes that were routed before others heard.
    Lingering { until: Time, give_up_at: Time, stop: Stop },
}

impl Departure {
    pub fn leave(local: &Local) -> Result<Departure, CannotLeave> {
        let hosts_needed = hosts_min(local.cx.config.replicas);
        // Just after a join or a cut, the successor list alone may be short of hosts.
        let mut known = local.overlay.known_peers();
        known.extend(local.overlay.successors());
        let seats = local.disk.slots.held(Span::ALL).flat_map(|(_, holding)| &holding.roster.seats);
        let alive =
            seats.filter(|seat| local.cx.links.heard_within(seat.id(), local.cx.now, HEARD_LIFE).is_some());
        known.extend(alive.map(|seat| local.latest(seat)));
        let others = place(&known, hosts_needed, |peer| !peer.intake.is_closed() && !local.is_me(peer));
        let is_needed = others.len() < hosts_needed && local.disk.slots.holds_any();
        if is_needed {
            Err(CannotLeave { hosts_needed })
        } else {
            Ok(Departure::Leaving { since: local.cx.now })
        }
    }

    pub fn shut_down(local: &mut Local) -> Departure {
        local.overlay.depart(&mut local.cx);
        let until = local.wake_after((6 * local.cx.links.stranger_timeout()).clamp(ms(200), secs(2)));
        Departure::Lingering { until, give_up_at: until + SHUTDOWN_PATIENCE, stop: Stop::ShutDown }
    }

    pub fn is_leave(&self) -> bool {
        !matches!(self, Departure::Lingering { stop: Stop::ShutDown, .. })
    }

    pub fn refuses_clients(&self, now: Time) -> bool {
        matches!(self, Departure::Lingering { until, .. } if now >= *until)
    }

    /// Returns the reason to stop, once it is time.
    pub fn advance(&mut self, local: &mut Local, owner: &Owner, has_clients: bool) -> Option<Stop> {
        if local.overlay.successors().is_empty() {
            local.offers.prolong(local.cx.now);
            // Nor can rosters that name an earlier run find it meanwhile.
            if let Departure::Leaving { since } = self
                && (local.offers.has_run_before || local.overlay.has_heard_of_another_run())
            {
                *since = local.cx.now;
            }
        }
        let (now, has_seats) = (local.cx.now, local.disk.slots.holds_any());
        local.offers.has_had_seat |= has_seats;
        match self {
            Departure::Leaving { .. } if has_seats || local.offers.are_open(now) => None,
            // Rosters that name an earlier run need time to find this one.
            Departure::Leaving { since }
                if local.offers.may_be_forgotten(&local.overlay) && now - *since < OFFER_LIFE =>
            {
                None
            }
            Departure::Leaving { .. } => {
                local.overlay.depart(&mut local.cx);
                let until = local.wake_after(ROUTE_LIFE + secs(1));
                *self = Departure::Lingering {
                    until,
                    give_up_at: until + local.cx.config.deadline,
                    stop: Stop::Left,
                };
                None
            }
            // A seat has come, or is still coming: one that was offered just before the leave, or that a wiped disk forgot.
            // Its roster may have no quorum without this node, and can follow its address only on the ring.
            Departure::Lingering { stop: Stop::Left, until, .. }
                if has_seats || now >= *until && local.offers.are_open(now) =>
            {
                local.overlay.come_back(&mut local.cx);
                *self = Departure::Leaving { since: now };
                None
            }
            Departure::Lingering { until, give_up_at, stop } => {
                let is_needed = has_clients || !owner.is_idle();
                local.wake_after(ms(50));
                (local.is_due(*until) && !is_needed || local.is_due(*give_up_at)).then(|| stop.clone())
            }
        }
    }
}
