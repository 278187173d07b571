//! A hidden node's side: finding relays, renewing their leases, and replacing those that fall silent.

use std::time::Duration;

use rustc_hash::FxHashMap;

use super::choice::{RELAYS, RELAYS_MIN, choose_relays, could_relay, is_exposed, relay_cost, share_a_line};
use crate::context::Context;
use crate::ring::Overlay;
use crate::types::{Id, Peer, RelayLack, Time, ms, secs};
use crate::wire::Relaying;

/// Until a dead relay is missed, strangers lose some of their first datagrams.
const RENEWAL: Duration = secs(2);
const RETRY_MIN: Duration = ms(200);
/// So many unanswered renewals in a row make a relay silent.
const TRIES: u32 = 4;
/// A silent relay that can't be replaced stays in the record for so many, lest a lossy one keep the ring in news.
const TRIES_LISTED: u32 = TRIES + 2;
/// And is asked for so many, unless it is among the last that the node had.
const TRIES_KEPT: u32 = TRIES + 30;
/// A search that has no offer waits for this long, since a stranger may be much farther than the peers that are known.
const SEARCH_TIME_MAX: Duration = secs(2);
const SEARCH_GAP_MIN: Duration = ms(250);
const SEARCH_GAP_PRESSING_MAX: Duration = secs(4);
const SEARCH_GAP_MAX: Duration = secs(30);
pub const NEAREST_ASKED: usize = 6;
/// They are reached even through a router whose table is full.
const STEADY_ASKED: usize = 3;
const STEADY: Duration = secs(3);
/// One that has refused or ignored a search makes way for others for this long.
const SNUB_LIFE: Duration = secs(60);

struct Hire {
    peer: Peer,
    is_granted: bool,
    is_retiring: bool,
    /// The renewals since its last answer.
    tries: u32,
    asked_at: Time,
    due: Time,
}

impl Hire {
    fn is_silent(&self) -> bool {
        self.tries > TRIES
    }

    /// Whether no other is sought in its place.
    fn is_kept(&self) -> bool {
        !self.is_silent() && !self.is_retiring
    }

    fn is_sound(&self) -> bool {
        self.is_granted && !self.is_silent()
    }
}

struct Search {
    began: Time,
    /// Once it has an offer.
    ends: Time,
    unanswered: Vec<Peer>,
    offers: Vec<(Duration, Peer)>,
    refusals: usize,
}

impl Search {
    fn due(&self) -> Time {
        match (self.unanswered.is_empty(), self.offers.is_empty()) {
            (true, _) => self.began,
            (false, true) => self.ends.max(self.began + SEARCH_TIME_MAX),
            (false, false) => self.ends,
        }
    }
}

#[derive(Default)]
pub(super) struct Hiring {
    /// In the order of the record.
    hires: Vec<Hire>,
    search: Option<Search>,
    search_at: Time,
    search_gap: Duration,
    snubbed: FxHashMap<Id, Time>,
    /// Why the last search found no more, if there has been one.
    obstacle: Option<RelayLack>,
}

impl Hiring {
    /// For a node that starts with relays in its record.
    pub fn of(relays: &[Peer], now: Time) -> Hiring {
        let hire = |peer: &Peer| Hire {
            peer: peer.clone(),
            is_granted: true,
            is_retiring: false,
            tries: 0,
            asked_at: now,
            due: now,
        };
        Hiring { hires: relays.iter().map(hire).collect(), ..Hiring::default() }
    }

    fn those(&self, test: impl Fn(&Hire) -> bool) -> Vec<Peer> {
        self.hires.iter().filter(|hire| test(hire)).map(|hire| hire.peer.clone()).collect()
    }

    pub fn sound(&self) -> Vec<Peer> {
        self.those(Hire::is_sound)
    }

    /// Those whom it must call directly.
    pub fn callees(&self) -> Vec<Id> {
        let asked = self.search.iter().flat_map(|search| &search.unanswered);
        self.hires.iter().map(|hire| &hire.peer).chain(asked).map(|peer| peer.id()).collect()
    }

    pub fn lack(&self) -> Option<RelayLack> {
        (self.sound().len() < RELAYS_MIN).then(|| self.obstacle.unwrap_or(RelayLack::Looking))
    }

    /// What the record should name. `None` while that is about to change, or when the fault is most likely this node's.
    pub fn listing(&self) -> Option<Vec<Peer>> {
        let is_pending = |hire: &Hire| !hire.is_granted && hire.tries < 2;
        let is_changing = self.search.is_some() || self.hires.iter().any(is_pending);
        let listed = self.those(|hire| hire.is_granted && hire.tries <= TRIES_LISTED);
        (!is_changing && self.hires.iter().any(Hire::is_sound)).then_some(listed)
    }

    pub fn next_timer(&self) -> Time {
        let search = self.search.as_ref().map_or(self.search_at, Search::due);
        self.hires.iter().map(|hire| hire.due).fold(search, Time::min)
    }

    pub fn handle_terms(
        &mut self,
        cx: &mut Context,
        from: Id,
        binds: bool,
        tenants: Option<u8>,
        is_retiring: bool,
    ) {
        if binds && let Some(at) = self.hires.iter().position(|hire| hire.peer.id() == from) {
            if tenants.is_some() {
                let hire = &mut self.hires[at];
                if hire.tries > 0 {
                    cx.links.note_reply(from, cx.pace.stretch(cx.now - hire.asked_at));
                }
                (hire.is_granted, hire.tries, hire.due) = (true, 0, cx.now + cx.jitter(RENEWAL));
                if !std::mem::replace(&mut hire.is_retiring, is_retiring) && is_retiring {
                    self.hasten_search(cx.now);
                }
            } else {
                self.snubbed.insert(from, cx.now);
                if self.hires.remove(at).is_granted {
                    self.hasten_search(cx.now);
                }
            }
        } else if let Some(search) = self.search.as_mut().filter(|_| !binds)
            && let Some(at) = search.unanswered.iter().position(|peer| peer.id() == from)
        {
            let peer = search.unanswered.remove(at);
            cx.note_round_trip(from, search.began);
            match tenants {
                Some(tenants) => {
                    search.offers.push((relay_cost(cx.now - search.began, tenants.into()), peer))
                }
                None => {
                    search.refusals += 1;
                    self.snubbed.insert(from, cx.now);
                }
            }
        }
    }

    fn hasten_search(&mut self, now: Time) {
        (self.search_at, self.search_gap) = (now, Duration::ZERO);
    }

    pub fn advance(&mut self, cx: &mut Context, ring: &Overlay, is_on_ring: bool) {
        self.follow_records(cx, ring);
        if let Some(search) = self.search.take_if(|search| search.due() <= cx.now) {
            self.end_search(cx, search);
        }
        let sound = self.sound();
        let is_pressing = is_on_ring && sound.len() < RELAYS;
        let (now, mut has_lost_one) = (cx.now, false);
        for hire in self.hires.iter_mut().filter(|hire| hire.due <= now) {
            if hire.tries == 0 {
                hire.asked_at = now;
            }
            hire.tries = hire.tries.saturating_add(1);
            has_lost_one |= hire.is_granted && hire.tries == TRIES + 1;
            let wait =
                if hire.is_silent() { RENEWAL } else { cx.links.timeout_for(&hire.peer).max(RETRY_MIN) };
            hire.due = cx.now + wait;
            // A relay that has restarted must not turn its own tenants away for newcomers.
            cx.send_direct(&hire.peer.contact, Relaying::Ask { binds: true, is_pressing: is_on_ring });
        }
        if has_lost_one {
            self.hasten_search(cx.now);
        }
        self.let_go(cx);
        if self.search.is_none() && cx.now >= self.search_at {
            self.begin_search(cx, ring, is_pressing);
        }
    }

    fn follow_records(&mut self, cx: &Context, ring: &Overlay) {
        for hire in &mut self.hires {
            hire.peer = ring.latest(cx, &hire.peer);
        }
        let before = self.hires.len();
        self.hires.retain(|hire| could_relay(&hire.peer, &cx.me));
        if self.hires.len() < before {
            self.hasten_search(cx.now);
        }
    }

    /// A relay is let go only once another has taken its place, or is sure not to be needed.
    fn let_go(&mut self, cx: &Context) {
        let best = choose_relays(&cx.me, &self.those(|hire| hire.is_granted && hire.is_kept()));
        let has_none = !self.hires.iter().any(Hire::is_sound);
        self.hires.retain(|hire| match (hire.is_granted, hire.is_silent()) {
            (false, is_silent) => !is_silent,
            (true, false) if hire.is_retiring => best.len() < RELAYS_MIN,
            (true, false) => best.iter().any(|peer| peer.id() == hire.peer.id()),
            (true, true) => has_none || best.len() < RELAYS && hire.tries <= TRIES_KEPT,
        });
        // The record must never name more.
        while self.hires.iter().filter(|hire| hire.is_granted).count() > RELAYS
            && let Some(at) = self
                .hires
                .iter()
                .position(Hire::is_silent)
                .or(self.hires.iter().position(|it| it.is_retiring))
        {
            self.hires.remove(at);
        }
    }

    fn begin_search(&mut self, cx: &mut Context, ring: &Overlay, is_pressing: bool) {
        let kept = self.those(Hire::is_kept);
        let gap_max = if kept.len() < RELAYS_MIN { SEARCH_GAP_PRESSING_MAX } else { SEARCH_GAP_MAX };
        self.search_gap = (2 * self.search_gap).clamp(SEARCH_GAP_MIN, gap_max);
        self.search_at = cx.now + cx.jitter(self.search_gap);
        if kept.len() >= RELAYS && !is_exposed(&cx.me, &kept) {
            return;
        }
        let asked = self.candidates(cx, ring, &kept);
        let Some(wait) = asked.iter().map(|peer| cx.links.timeout_for(peer)).max() else {
            self.obstacle = ring.is_joined().then_some(RelayLack::FewOpenHosts);
            return;
        };
        for peer in &asked {
            cx.send_direct(&peer.contact, Relaying::Ask { binds: false, is_pressing });
        }
        let (began, ends) = (cx.now, cx.now + wait.max(RETRY_MIN));
        self.search = Some(Search { began, ends, unanswered: asked, offers: Vec::new(), refusals: 0 });
    }

    fn candidates(&mut self, cx: &mut Context, ring: &Overlay, kept: &[Peer]) -> Vec<Peer> {
        self.snubbed.retain(|_, at| cx.now - *at < SNUB_LIFE);
        let mut pool = ring.sample(&mut cx.rng);
        pool.retain(|peer| {
            could_relay(peer, &cx.me)
                && self.hires.iter().all(|hire| hire.peer.id() != peer.id())
                && !kept.iter().any(|relay| share_a_line(relay, peer))
        });
        pool.sort_by_cached_key(|peer| {
            (self.snubbed.get(&peer.id()).copied(), cx.links.round_trip(peer).unwrap_or(Duration::MAX))
        });
        let mut asked = choose_relays(&cx.me, kept.iter().chain(&pool));
        asked.retain(|peer| !kept.contains(peer));
        // A node that has three looks only for one that is elsewhere.
        if kept.len() < RELAYS {
            let is_steady = |peer: &&Peer| cx.links.heard_directly_within(peer.id(), cx.now, STEADY);
            for peer in
                pool.iter().take(NEAREST_ASKED).chain(pool.iter().filter(is_steady).take(STEADY_ASKED))
            {
                if !asked.contains(peer) {
                    asked.push(peer.clone());
                }
            }
        }
        asked
    }

    fn end_search(&mut self, cx: &Context, Search { unanswered, mut offers, refusals, .. }: Search) {
        // The record is brought up to date between searches.
        self.search_at = self.search_at.max(cx.now + SEARCH_GAP_MIN);
        self.snubbed.extend(unanswered.iter().map(|peer| (peer.id(), cx.now)));
        offers.sort_by_key(|(cost, _)| *cost);
        self.obstacle = match (offers.is_empty(), refusals) {
            (false, _) => None,
            (true, 0) => Some(RelayLack::FewOpenHosts),
            (true, _) => Some(RelayLack::AllFull),
        };
        let kept = self.those(Hire::is_kept);
        for peer in choose_relays(&cx.me, kept.iter().chain(offers.iter().map(|(_, peer)| peer))) {
            if self.hires.iter().all(|hire| hire.peer.id() != peer.id()) {
                self.hires.push(Hire {
                    peer,
                    is_granted: false,
                    is_retiring: false,
                    tries: 0,
                    asked_at: cx.now,
                    due: cx.now,
                });
            }
        }
    }
}
