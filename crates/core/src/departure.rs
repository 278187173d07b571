//! Stopping without failing anyone's request: for good (a leave), or before a restart.

use std::time::Duration;

use crate::event::Stop;
use crate::local::Local;
use crate::owner::Owner;
use crate::peer::place;
use crate::roster::hosts_min;
use crate::routes::ROUTE_LIFE;
use crate::time::{Time, ms, secs};

/// How long a node that is shutting down waits for others to take its claims, and then for its clients.
const SHUTDOWN_PATIENCE: Duration = ms(1500);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "without this node the ring would have fewer than {hosts_needed} hosts; add a node on another host first"
)]
pub struct CannotLeave {
    pub hosts_needed: usize,
}

pub(crate) enum Departure {
    /// Waits until every range has been taken off this node.
    Leaving,
    /// Off the ring, but still there to redirect writes that were routed before others heard.
    Lingering { until: Time, give_up_at: Time, stop: Stop },
}

impl Departure {
    pub fn leave(local: &Local) -> Result<Departure, CannotLeave> {
        let hosts_needed = hosts_min(local.cx.config.replicas);
        let others = place(&local.overlay.successors(), hosts_needed, |peer| {
            !peer.intake.is_closed() && !local.is_me(peer)
        });
        let is_needed = others.len() < hosts_needed && local.disk.slots.holds_any();
        if is_needed { Err(CannotLeave { hosts_needed }) } else { Ok(Departure::Leaving) }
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
        match self {
            Departure::Leaving if local.disk.slots.holds_any() => None,
            Departure::Leaving => {
                local.overlay.depart(&mut local.cx);
                let until = local.wake_after(ROUTE_LIFE + secs(1));
                *self = Departure::Lingering {
                    until,
                    give_up_at: until + local.cx.config.deadline,
                    stop: Stop::Left,
                };
                None
            }
            Departure::Lingering { until, give_up_at, stop } => {
                // A seat that was offered just before the leave may have arrived since.
                let is_needed =
                    has_clients || !owner.is_idle() || *stop == Stop::Left && local.disk.slots.holds_any();
                local.wake_after(ms(50));
                (local.is_due(*until) && !is_needed || local.is_due(*give_up_at)).then(|| stop.clone())
            }
        }
    }
}
