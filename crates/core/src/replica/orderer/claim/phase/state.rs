//! The phases of a claim, and which may follow which.

use std::time::Duration;

use crate::rules::{Promises, Resolve, Votes};
use crate::types::{Contact, Roster, Time};

#[derive(Clone, Debug)]
pub enum Phase {
    Preparing(Preparing),
    Leading,
    Sealing(Seal),
    HandingOver(Handover),
}

#[derive(Clone, Debug)]
pub struct Handover {
    pub heir: Contact,
    /// When the heir is asked, even with writes in flight, if the line is failing.
    pub drain_until: Time,
    /// `None` until the heir has been asked.
    pub resend_at: Option<Time>,
    /// How long the heir has, once it is asked.
    pub patience: Duration,
    pub give_up_at: Time,
}

impl Phase {
    /// Nothing follows a seal: members may have taken it, so only a higher ballot may write again.
    pub fn may_become(&self, next: &Phase) -> bool {
        use Phase::*;
        matches!(
            (self, next),
            (Preparing(_), Leading | Sealing(_))
                | (Leading, Sealing(_) | HandingOver(_))
                | (HandingOver(_), Leading)
        )
    }
}

#[derive(Clone, Debug)]
pub struct Seal {
    pub next: Roster,
    /// When this claim drew the roster up, unless it just found it.
    pub drawn_at: Option<Time>,
    pub chosen_at: Option<Time>,
    pub resolve: Resolve,
    /// When the members are next asked to confirm it, if they must.
    pub confirm_at: Time,
}

impl Seal {
    pub fn drawn(next: Roster, now: Time) -> Seal {
        Seal {
            resolve: Resolve::of_drawn(&next),
            next,
            drawn_at: Some(now),
            chosen_at: None,
            confirm_at: now,
        }
    }

    /// One that an earlier orderer began.
    pub fn found(next: Roster) -> Seal {
        // A member that went back to 0.3.0 may have sealed the first roster with trails again. Its bounds were zero.
        let next = match next.has_lost_its_ticks() {
            true => Roster::new((*next).clone().with_ticks(Some(Default::default()))),
            false => next,
        };
        Seal { next, drawn_at: None, chosen_at: None, resolve: Resolve::Firm, confirm_at: Time::NEVER }
    }
}

#[derive(Clone, Debug)]
pub struct Preparing {
    pub tag: u64,
    pub promises: Promises,
    /// Also those whose promises were passed over.
    pub answered: Votes,
    pub resend_at: Time,
    pub began: Time,
}
