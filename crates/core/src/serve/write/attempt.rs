//! One attempt at a forwarded request: it names one run of one node, which applies it at most once.

use std::time::Duration;

use super::scans::PassedPage;
use super::target::Target;
use crate::rules::proof::receipts::Receipts;
use crate::serve::{Env, paths};
use crate::types::{Boot, Sender, Time, ms, secs};
use crate::wire::{Expiry, Report, Resend};

const ORDERER_SILENCE_MAX: Duration = secs(3);

#[derive(Clone, Debug)]
pub(super) struct Attempt {
    pub serial: u64,
    pub orderer: Target,
    /// Without this, a write goes nowhere else until the orderer has refused it.
    pub resend: Option<Resend>,
    /// The members that have told this node directly that they have synced the write.
    pub receipts: Option<Box<Receipts>>,
    /// Whether one of them has shown that its orderer turned the write down.
    pub is_rejected: bool,
    pub passed_page: Option<Box<PassedPage>>,
    /// Only a write has one.
    pub expiry: Option<Expiry>,
    /// How long before its write's deadline that is.
    pub withheld: Duration,
    pub sent_at: Time,
    pub resent_at: Time,
    /// Whether the members have been seen to follow another orderer.
    pub is_overtaken: bool,
    /// And under a later ballot, so that it is no stale word.
    pub is_outvoted: bool,
}

impl Attempt {
    pub fn new(
        env: &Env,
        serial: u64,
        orderer: Target,
        expiry: Option<Expiry>,
        resend: Option<Resend>,
    ) -> Attempt {
        let (sent_at, resent_at, receipts) = (env.cx.now, env.cx.now, None);
        Attempt {
            serial,
            orderer,
            resend,
            receipts,
            expiry,
            withheld: Duration::ZERO,
            sent_at,
            resent_at,
            is_overtaken: false,
            is_outvoted: false,
            is_rejected: false,
            passed_page: None,
        }
    }

    /// Takes in a member's word on who owns the key.
    pub fn handle_report(&mut self, from: &Sender, report: &Report) {
        self.orderer.follow(from);
        let route = report.route.as_ref().filter(|route| route.roster.is_well_formed());
        let other = route.filter(|route| route.roster.orderer(route.ballot).1 != self.orderer.boot);
        self.is_overtaken |= other.is_some();
        self.is_outvoted |= other.is_some_and(|route| Some(route.ballot) > self.orderer.ballot);
    }

    /// When the orderer was last heard from, or else when the attempt began.
    pub fn heard_at(&self, env: &Env) -> Time {
        env.cx.links.heard_at(self.orderer.id(), self.orderer.boot).unwrap_or_default().max(self.sent_at)
    }

    /// The silent orderer, if it went to an heir ahead of the change.
    pub fn stands_by_for(&self) -> Option<Boot> {
        self.resend?.silent
    }

    /// Whether the members follow another orderer, and this one has been silent for several timeouts. A read, which
    /// can go anywhere, needs only to have had no answer: a deaf orderer is still heard.
    pub fn is_deserted(&self, env: &Env) -> bool {
        let is_read = self.expiry.is_none();
        let silence =
            env.cx.now - if is_read && self.is_outvoted { self.sent_at } else { self.heard_at(env) };
        self.is_overtaken && silence > ms(200) + 3 * paths::timeout(env, self.orderer.id())
    }

    /// An orderer that has only stalled will yet say what became of the write.
    pub fn is_past_hope(&self, env: &Env) -> bool {
        env.cx.now - self.heard_at(env) > ORDERER_SILENCE_MAX
            || env.ring.dead_since(self.orderer.id()).is_some()
    }
}
