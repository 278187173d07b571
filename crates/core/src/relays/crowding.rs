//! Finds out whether the router's table is full. Flows that are in it go on working then, and new ones don't.
//!
//! Strangers are hailed both directly and through a steady peer. One that is dead, or beyond a cut, answers neither.
//! A partial cut looks just like a full table, so the driver tries new flows to steady peers between the two tests.

use std::time::Duration;

use super::choice::could_relay;
use crate::context::Context;
use crate::ring::Overlay;
use crate::types::{Contact, Id, Time, secs};
use crate::wire::Relaying;

const STRANGERS: usize = 8;
const STRANGER_AFTER: Duration = secs(30);
const STEADY: Duration = secs(2);
const HAILS: u8 = 3;
const HAIL_GAP: Duration = secs(1);
/// So many strangers must answer only by the detour, in two tests running.
const SHUT_OUT_MIN: usize = 4;
const CONFIRM_AFTER: Duration = secs(5);
const REST: Duration = secs(60);

struct Stranger {
    contact: Contact,
    answered_directly: bool,
    answered_by_detour: bool,
}

pub(super) struct Crowding {
    rng: fastrand::Rng,
    strangers: Vec<Stranger>,
    hails: u8,
    next_at: Time,
    /// Whether there is reason for a test, apart from many detours.
    is_suspected: bool,
    pub has_found_once: bool,
}

impl Crowding {
    pub fn new(seed: u64) -> Crowding {
        let (rng, strangers) = (fastrand::Rng::with_seed(seed), Vec::new());
        Crowding { rng, strangers, hails: 0, next_at: Time(0), is_suspected: false, has_found_once: false }
    }

    pub fn suspect(&mut self) {
        self.is_suspected = true;
    }

    pub fn handle_hailed(&mut self, from: Id, is_direct: bool) {
        for stranger in self.strangers.iter_mut().filter(|it| it.contact.id() == from) {
            *if is_direct { &mut stranger.answered_directly } else { &mut stranger.answered_by_detour } =
                true;
        }
    }

    /// Says when strangers have twice been found shut out.
    pub fn tick(&mut self, cx: &mut Context, ring: &Overlay) -> bool {
        if cx.now < self.next_at {
            return false;
        }
        if self.strangers.is_empty() {
            self.begin(cx, ring);
        } else if self.hails == HAILS {
            return self.judge(cx.now);
        }
        if !self.strangers.is_empty() {
            self.hail(cx, ring);
        }
        false
    }

    fn begin(&mut self, cx: &mut Context, ring: &Overlay) {
        let has_signs = std::mem::take(&mut self.is_suspected) || cx.links.detours_at(cx.now) >= SHUT_OUT_MIN;
        if !has_signs {
            return;
        }
        let mut peers = ring.sample(&mut self.rng);
        peers.retain(|peer| {
            could_relay(peer, &cx.me) && !cx.links.heard_directly_within(peer.id(), cx.now, STRANGER_AFTER)
        });
        peers.sort_by_key(|peer| cx.links.last_heard_directly(peer.id()));
        let stranger = |contact| Stranger { contact, answered_directly: false, answered_by_detour: false };
        if peers.len() >= SHUT_OUT_MIN {
            self.strangers = peers.iter().take(STRANGERS).map(|peer| stranger(peer.contact)).collect();
        } else {
            (self.next_at, self.has_found_once) = (cx.now + REST, false);
        }
    }

    fn hail(&mut self, cx: &mut Context, ring: &Overlay) {
        (self.hails, self.next_at) = (self.hails + 1, cx.now + HAIL_GAP);
        let mut steady = ring.sample(&mut self.rng);
        steady.retain(|peer| !peer.is_hidden() && cx.links.heard_directly_within(peer.id(), cx.now, STEADY));
        for stranger in self.strangers.iter().filter(|it| !it.answered_directly) {
            cx.send_direct(&stranger.contact, Relaying::Hail { is_direct: true });
            // A detour that is not needed would last a while.
            if let Some(via) =
                self.rng.choice(&steady).filter(|_| self.hails > 1 && !stranger.answered_by_detour)
            {
                cx.send_via(&via.contact, &stranger.contact, Relaying::Hail { is_direct: false });
            }
        }
    }

    fn judge(&mut self, now: Time) -> bool {
        let shut_out = self.strangers.drain(..).filter(|it| it.answered_by_detour && !it.answered_directly);
        let is_full = shut_out.count() >= SHUT_OUT_MIN;
        let is_confirmed = is_full && self.has_found_once;
        self.has_found_once = is_full && !is_confirmed;
        (self.hails, self.is_suspected) = (0, self.has_found_once);
        self.next_at = now + if self.has_found_once { CONFIRM_AFTER } else { REST };
        is_confirmed
    }
}
