//! Whether this node's line is so much worse than its fellows' that it should be spared work.
//!
//! At a sign of trouble, the node tries its line with the likeness of a write: it sends ballast to its successors, and
//! half must return it in time. If it keeps failing that *trial* while most of them pass theirs, it publishes the
//! verdict, so that entry nodes know too. Trials need no load, so a line can't seem well only because it is spared.

mod score;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;

use self::score::{STREAK, Score};
use crate::context::Context;
use crate::placement;
use crate::ring::Overlay;
use crate::types::{Contact, Fitness, Id, Notice, Peer, Roster, Sender, Time, ms, secs};
use crate::wire::Sounding;

const FELLOWS: usize = 6;
/// Three datagrams. A line of 128 kbit/s can't carry enough of them in time, either way, and one of 1 Mbit/s does.
static BALLAST: [u8; 3300] = [0; 3300];
/// No distance explains a longer wait for a quorum.
pub(crate) const QUORUM_TIME_MAX: Duration = ms(400);
/// A spared line has longer, or one that is only narrow and far away would end up unfit.
const SPARED_TIME_MAX: Duration = ms(500);
/// Bytes a second. An uplink that is full at a higher rate has too much work, and is not slow.
const CHOKED_RATE: u64 = 480_000;
/// A line that may stand in for a choked one is faster than this.
const SWIFT_RATE: u64 = 250_000;
/// What half of a trial's ballast and one echo take at that rate.
const SWIFT_WAIT_MAX: Duration = ms(4 * 3300 * 1000 / SWIFT_RATE);
/// Between the trials of a streak, and between questions.
const GAP: Duration = ms(250);
/// After a pass or two, which a lossy line has by luck, and after a choke, which tries nothing.
const SHORT_REST: Duration = secs(1);
/// After a failure that led nowhere. Also how long a trial speaks for a line, and fellows have to answer.
const REST: Duration = secs(5);
/// After a choke, if no fellows were found to do better. Each inquiry has them all send ballast, some of it over this very
/// line, which would keep an overload going.
const CHOKED_REST: Duration = secs(30);

#[derive(Default)]
enum Stage {
    #[default]
    Idle,
    Due(Time),
    Trial {
        tag: u64,
        began: Time,
        awaited: Vec<Peer>,
        /// What each echo so far has taken beyond the usual round trip.
        waits: Vec<Duration>,
    },
    /// A first trial has failed, and the fellows are asked about theirs.
    Inquiry {
        ask_at: Time,
        give_up_at: Time,
        well: FxHashMap<Id, Duration>,
    },
}

#[derive(Default)]
pub(crate) struct LineJudge {
    stage: Stage,
    score: Score,
    /// When the last trial ended, and how long it took.
    last: (Time, Duration),
    /// Whether it ran out of time. A line that is only choked delivers all that it is given.
    pub was_late: bool,
    /// Whether its ballast hardly queued.
    is_swift: bool,
    /// No sign of trouble starts a trial before this.
    rest_until: Time,
    /// Twice what the well fellows took, since nobody is slow whose fellows are nearly so.
    allowance: Duration,
    set_back_at: Option<Time>,
    choked_at: Option<Time>,
    /// The last fellow to say that it was choked, and when.
    choked_fellow: Option<(Id, Time)>,
    /// The members of the ranges that have choked it. They need not be its fellows, and must try their lines too.
    heirs: BTreeMap<Id, Contact>,
}

fn fellows(cx: &Context, ring: &Overlay) -> Vec<Peer> {
    placement::distinct_hosts(&ring.successors(), FELLOWS, |peer| !peer.shares_host(&cx.me))
}

/// A line that carries so much is not slow. What is late there waits behind this node's own work, as it would anywhere.
fn is_busy(cx: &Context) -> bool {
    cx.budget.usual() >= CHOKED_RATE
}

impl LineJudge {
    /// Only the writes that this node would order again say anything of the load that it is spared.
    pub fn note_write(&mut self, cx: &Context, ring: &Overlay, roster: &Roster, is_own: bool) {
        if is_own && self.was_choked_within(cx.now, REST) {
            self.heirs.extend(roster.seats.iter().filter(|it| !cx.is_me(it)).map(|it| (it.id(), it.contact)));
        } else if is_own {
            self.heirs.clear();
        }
        let is_well = |seat: &&Peer| cx.is_me(seat) || ring.latest(cx, seat).fitness() == Fitness::Good;
        let first = || placement::orderers_if_well(&roster.seats).into_iter().find(is_well);
        let is_spared = cx.me.fitness() != Fitness::Good && first().is_some_and(|it| cx.is_me(it));
        self.score.writes = self.score.writes.saturating_add(is_spared.into());
    }

    /// Some work of this node's is late. A machine that is short of processor time is late for that.
    pub fn suspect(&mut self, cx: &mut Context) {
        let may_try = cx.now >= self.rest_until && !cx.pace.is_slowed();
        if matches!(self.stage, Stage::Idle) && may_try {
            self.stage = Stage::Due(cx.wake_after(Duration::ZERO));
        }
    }

    /// A write has had to be sent again, to this node or by it. Once may be a lost packet.
    pub fn note_setback(&mut self, cx: &mut Context) {
        match self.set_back_at.map(|at| cx.now - at).filter(|age| *age < REST) {
            Some(age) if age >= GAP => self.suspect(cx),
            Some(_) => {}
            None => self.set_back_at = Some(cx.now),
        }
    }

    /// The uplink has no room for a write. Ballast goes ahead of writes, and would show nothing of that.
    pub fn note_refusal(&mut self, cx: &mut Context) {
        if cx.budget.rate() < CHOKED_RATE && !is_busy(cx) {
            self.choked_at = Some(cx.now);
            if self.score.streak > 0 {
                self.rest_until = cx.now;
            }
            self.suspect(cx);
        }
    }

    fn was_choked_within(&self, now: Time, age: Duration) -> bool {
        self.choked_at.is_some_and(|at| now - at < age)
    }

    /// Whether this node should take no range that another can keep.
    pub fn is_shaky(&self, cx: &Context) -> bool {
        cx.me.fitness() != Fitness::Good || self.score.streak < 0 || self.was_choked_within(cx.now, REST)
    }

    /// An orderer offers its range. If the load has just choked it, it would choke a line that is not swift, so that is
    /// slow too.
    pub fn note_offer(&mut self, cx: &mut Context, ring: &mut Overlay, orderer: Id) {
        let has_choked = self.choked_fellow.is_some_and(|(id, at)| id == orderer && cx.now - at < REST)
            && ring.peer(orderer).is_some_and(|orderer| orderer.fitness() != Fitness::Good);
        if has_choked && !self.is_swift && cx.now - self.last.0 < 2 * REST && cx.me.fitness() == Fitness::Good
        {
            (self.choked_at, self.score.streak) = (Some(cx.now), -2 * STREAK);
            self.judge(cx, ring, 1);
        }
    }

    pub fn handle(&mut self, cx: &mut Context, ring: &mut Overlay, from: &Sender, message: Sounding) {
        let is_choked = self.was_choked_within(cx.now, REST);
        match (message, &mut self.stage) {
            (Sounding::Call { tag, ballast }, _) => {
                cx.send_direct(&from.contact, Sounding::Echo { tag, ballast })
            }
            (Sounding::Echo { tag: echoed, .. }, Stage::Trial { tag, began, awaited, waits })
                if echoed == *tag =>
            {
                let usual = awaited
                    .extract_if(.., |it| it.id() == from.id())
                    .map(|it| cx.links.least_round_trip(&it));
                waits.extend(
                    usual.map(|usual| (cx.now - *began).saturating_sub(usual.unwrap_or(Duration::MAX))),
                );
            }
            (Sounding::AreYouWell { is_choked }, _) => {
                self.choked_fellow = is_choked.then_some((from.id(), cx.now)).or(self.choked_fellow);
                let (ended, took) = self.last;
                if self.score.streak > 0 && cx.now - ended <= REST + SPARED_TIME_MAX {
                    cx.send(
                        &from.contact,
                        Sounding::Well { took_ms: took.as_millis() as u16, is_swift: self.is_swift },
                    );
                } else {
                    self.suspect(cx);
                }
            }
            (Sounding::Well { took_ms, is_swift }, Stage::Inquiry { well, give_up_at, .. })
                if is_swift || !is_choked =>
            {
                // On a line that is full, few answers get through.
                well.insert(from.id(), ms(took_ms.into()));
                *give_up_at = cx.now + REST;
            }
            _ => {}
        }
        self.advance(cx, ring);
    }

    pub fn advance(&mut self, cx: &mut Context, ring: &mut Overlay) {
        let [is_choked, was_choked] = [GAP, REST].map(|age| self.was_choked_within(cx.now, age));
        match &mut self.stage {
            Stage::Due(at) if cx.is_due(*at) => self.begin_trial(cx, ring, is_choked),
            Stage::Idle | Stage::Due(_) => {}
            Stage::Trial { began, awaited, waits, .. } => {
                // To come back it takes more than half, so that a line at the limit does not flap.
                let (time_max, margin) = match cx.me.fitness() {
                    Fitness::Good => (QUORUM_TIME_MAX, 0),
                    _ => (SPARED_TIME_MAX, 1),
                };
                // A call to a hidden fellow takes a leg more, and so does its answer to a hidden node.
                let is_relayed = awaited.iter().any(|fellow| fellow.is_hidden());
                let legs = 2 + u32::from(is_relayed) + u32::from(is_relayed && cx.me.is_hidden());
                let is_late = cx.is_due(*began + (time_max * legs / 2).max(self.allowance));
                if is_choked || is_late || waits.len() >= awaited.len() + margin {
                    self.is_swift = waits.iter().sum::<Duration>() < SWIFT_WAIT_MAX * waits.len() as u32
                        && cx.budget.rate() >= SWIFT_RATE;
                    (self.last, self.was_late) = ((cx.now, cx.now - *began), is_late);
                    // The fewer echoes, the less likely it is bad luck.
                    let needed = (waits.len() + awaited.len()).div_ceil(2);
                    let missed = (STREAK as usize * needed.saturating_sub(waits.len())).div_ceil(needed);
                    let demerits =
                        if is_choked { STREAK - 1 } else { i32::from(is_late) * missed.max(1) as i32 };
                    self.judge(cx, ring, demerits);
                }
            }
            Stage::Inquiry { ask_at, give_up_at, well } => {
                let fellows = fellows(cx, ring);
                let mut times: Vec<Duration> =
                    fellows.iter().filter_map(|it| well.get(&it.id())).copied().collect();
                times.sort_unstable();
                if let Some(took) = times.get(fellows.len() / 2) {
                    // The trouble may have been a cut, which these answers show to be over.
                    (self.allowance, self.stage) = (2 * *took, Stage::Due(cx.wake_after(Duration::ZERO)));
                } else if cx.now >= *give_up_at {
                    let rest = if was_choked { CHOKED_REST } else { REST };
                    (self.stage, self.score.streak, self.rest_until) = (Stage::Idle, 0, cx.now + rest);
                } else if cx.is_due(*ask_at) {
                    *ask_at = cx.wake_after(GAP);
                    let is_new = |id: &Id| !well.contains_key(id) && fellows.iter().all(|it| it.id() != *id);
                    for (_, heir) in self.heirs.iter().filter(|(id, _)| was_choked && is_new(id)) {
                        cx.send(heir, Sounding::AreYouWell { is_choked: true });
                    }
                    for fellow in fellows.iter().filter(|it| !well.contains_key(&it.id())) {
                        cx.send(&fellow.contact, Sounding::AreYouWell { is_choked: was_choked });
                    }
                }
            }
        }
    }

    fn begin_trial(&mut self, cx: &mut Context, ring: &mut Overlay, is_choked: bool) {
        let (tag, awaited) = (cx.next_serial(), fellows(cx, ring));
        if awaited.is_empty() {
            // A line may be so bad that all seem dead.
            let is_good = cx.me.fitness() == Fitness::Good;
            self.stage = if is_good { Stage::Idle } else { Stage::Due(cx.wake_after(REST)) };
            self.score.streak = 0;
            return;
        }
        for fellow in awaited.iter().filter(|_| !is_choked) {
            cx.send_direct(&fellow.contact, Sounding::Call { tag, ballast: Bytes::from_static(&BALLAST) });
        }
        self.stage = Stage::Trial { tag, began: cx.now, awaited, waits: Vec::new() };
        self.advance(cx, ring);
    }

    fn judge(&mut self, cx: &mut Context, ring: &mut Overlay, demerits: i32) {
        if demerits > 0 && cx.me.fitness() == Fitness::Good && is_busy(cx) {
            (self.stage, self.score.streak, self.rest_until) = (Stage::Idle, 0, cx.now + SHORT_REST);
            return;
        }
        let (now, before, is_first) = (cx.now, cx.me.fitness(), self.score.streak >= 0);
        let verdict = self.score.add(cx, demerits, self.was_choked_within(now, REST));
        self.stage = match (verdict, self.score.streak) {
            (Fitness::Good, passes @ 0..) => {
                let rest = if passes < STREAK { SHORT_REST } else { REST };
                (self.rest_until, self.allowance) = (now + rest, Duration::ZERO);
                Stage::Idle
            }
            (Fitness::Good, _) if is_first => Stage::Inquiry {
                ask_at: cx.wake_after(Duration::ZERO),
                give_up_at: now + REST,
                well: FxHashMap::default(),
            },
            (Fitness::Good, _) => Stage::Due(cx.wake_after(GAP.saturating_sub(self.last.1))),
            _ if self.was_choked_within(now, GAP) => Stage::Due(cx.wake_after(SHORT_REST)),
            _ => Stage::Due(cx.wake_after(if self.score.is_mending() { GAP } else { REST })),
        };
        if verdict != before {
            cx.notify(Notice::Fitness(verdict));
            ring.publish_fitness(cx, verdict);
        }
    }
}
