//! Whether this node's line is so much worse than its fellows' that it should be spared work.
//!
//! A heartbeat that is lost or answered late is a *lag*, and counts against both ends. Each node tells its fellows, in
//! beats and their answers, how often it lags. One that does so far more often than they do publishes that verdict, so
//! that entry nodes know too.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};

use crate::context::Context;
use crate::replica::disk::Slots;
use crate::ring::Overlay;
use crate::types::{Fitness, Id, Mode, Notice, Peer, Span, Time, ms, secs};
use crate::wire::Lag;

/// Two or three rounds of beats, and many more while they lag.
const WINDOW: Duration = secs(10);
const LAGS_MAX: usize = 1024;
/// A node must lag so many times as often as its fellows, and so many times more, that chance condemns nobody.
const RATIO_MIN: u32 = 3;
const EXCESS_MIN: u32 = 10;
/// Any line loses a packet now and then, so a late answer counts for more.
const LATE_WEIGHT: u32 = 4;
/// With more fellows than this, the worst are left out of a verdict too.
const FEW_FELLOWS: u32 = 3;
/// The lags of a pause or a cut all come at once, when it ends. And the fellows' figures take a while to arrive.
const SPREAD_MIN: Duration = secs(3);
/// Figures are in this many parts of a lag.
const PARTS: u32 = 16;
/// Bytes a second, and half of the slowest line that is expected to do an owner's work.
const CHOKED_RATE: u64 = 64_000;
const CHOKE_GAP: Duration = ms(500);
/// A whole round of beats.
const PROBATION_WHEN_IDLE: Duration = secs(6);
const PROBATION_MIN: Duration = secs(300);
const PROBATION_MAX: Duration = secs(3600);

struct Sample {
    fellow: Id,
    /// That of the round.
    tag: u64,
    at: Time,
    weight: u32,
}

/// The lags with one fellow.
struct Edge {
    weight: u32,
    newest: Time,
    is_lasting: bool,
}

#[derive(PartialEq)]
enum Standing {
    Good,
    /// Enough to keep a verdict while writes come, and not to reach one.
    Doubtful,
    Bad,
}

#[derive(Default)]
pub(crate) struct LineJudge {
    /// Newest first.
    lags: VecDeque<Sample>,
    /// This node's lags for each fellow, if any. The worst quarter are left out, as they may be the ones at fault.
    pub figure: Option<u16>,
    fellows_figures: FxHashMap<Id, (u16, Time)>,
    changed_at: Option<Time>,
    troubled_at: Time,
    written_at: Time,
    choked_at: Time,
    /// A line may be well only because it is spared. So while writes come it waits, and twice as long after a relapse.
    probation: Duration,
}

impl LineJudge {
    pub fn note_write(&mut self, now: Time) {
        self.written_at = now;
    }

    pub fn note_lag(&mut self, cx: &Context, fellow: Id, tag: u64, lag: Lag) {
        // A round's repeats have the next tag.
        let is_new = self.lags.iter().all(|lag| lag.fellow != fellow || lag.tag.abs_diff(tag) > 1);
        if is_new && fellow != cx.me.id() {
            self.lags.truncate(LAGS_MAX - 1);
            let weight = if lag == Lag::Late { LATE_WEIGHT } else { 1 };
            self.lags.push_front(Sample { fellow, tag, at: cx.now, weight });
        }
    }

    /// The uplink has no room for a write. Heartbeats go ahead of writes, and may show nothing of that.
    pub fn note_refusal(&mut self, cx: &mut Context, members: &[Peer]) {
        if cx.budget.rate() < CHOKED_RATE && cx.now - self.choked_at >= CHOKE_GAP {
            self.choked_at = cx.now;
            let [tag, _for_repeats] = [(); 2].map(|()| cx.next_serial());
            members.iter().for_each(|member| self.note_lag(cx, member.id(), tag, Lag::Late));
        }
    }

    pub fn note_figure(&mut self, cx: &Context, fellow: Id, figure: Option<u16>) {
        if let Some(figure) = figure.filter(|_| fellow != cx.me.id()) {
            self.fellows_figures.insert(fellow, (figure, cx.now));
        }
    }

    /// Works out this node's figure, and how it stands against its fellows'.
    fn weigh(&mut self, fellows: u32) -> Standing {
        let mut edges: FxHashMap<Id, Edge> = FxHashMap::default();
        for lag in &self.lags {
            let edge =
                edges.entry(lag.fellow).or_insert(Edge { weight: 0, newest: lag.at, is_lasting: false });
            (edge.weight, edge.is_lasting) = (edge.weight + lag.weight, edge.newest - lag.at >= SPREAD_MIN);
        }
        let mut edges: Vec<Edge> = edges.into_values().collect();
        edges.sort_by_key(|edge| Reverse((edge.weight, edge.is_lasting)));
        let worst = fellows.div_ceil(4) as usize;
        let sum = |skipped| edges.iter().skip(skipped).map(|edge| edge.weight).sum::<u32>();
        self.figure = Some((PARTS * sum(worst) / fellows.max(1)) as u16).filter(|figure| *figure > 0);

        let figures = || self.fellows_figures.values().map(|(figure, _)| u32::from(*figure));
        let (usual, troubled) =
            (figures().sum::<u32>() / PARTS, figures().filter(|it| 2 * it >= PARTS).count());
        let excused = if fellows > FEW_FELLOWS { worst } else { 0 };
        let is_lasting = edges.iter().filter(|edge| edge.is_lasting).count() > excused.min(1);
        let excess_min = EXCESS_MIN.min(LATE_WEIGHT + 2 * fellows);
        if is_lasting
            && sum(excused) >= RATIO_MIN * usual + excess_min
            && 4 * troubled <= edges.len().max(fellows as usize)
        {
            Standing::Bad
        } else if sum(0) > usual + fellows.max(LATE_WEIGHT) {
            Standing::Doubtful
        } else {
            Standing::Good
        }
    }

    pub fn review(&mut self, cx: &mut Context, ring: &mut Overlay, slots: &Slots) {
        let (now, line) = (cx.now, cx.me.fitness());
        self.lags.retain(|lag| now - lag.at < WINDOW);
        self.fellows_figures.retain(|_, (_, at)| now - *at < WINDOW);
        if self.lags.is_empty() && line == Fitness::Good {
            self.figure = None;
            return;
        }
        let fellows = count_fellows(cx, slots);
        let standing = self.weigh(fellows);
        let is_busy = now - self.written_at < WINDOW || fellows == 0;
        let is_troubled = standing == Standing::Bad || standing == Standing::Doubtful && is_busy;
        if let Some(newest) = self.lags.front().filter(|_| is_troubled) {
            self.troubled_at = newest.at;
        }
        let is_bad = standing == Standing::Bad && now - self.troubled_at < SPREAD_MIN;
        let is_on_probation =
            now - self.troubled_at < if is_busy { self.probation } else { PROBATION_WHEN_IDLE };
        let lasted = self.changed_at.map_or(Duration::MAX, |at| now - at);
        let next = match line {
            // A machine that is short of processor time lags for that, and the ring needs no more news from it.
            Fitness::Good if is_bad && !cx.pace.is_slowed() => {
                let doubled = if lasted < self.probation { 2 * self.probation } else { Duration::ZERO };
                self.probation = doubled.clamp(PROBATION_MIN, PROBATION_MAX);
                cx.modes.note(Mode::SlowLine);
                Fitness::Slow
            }
            Fitness::Slow if is_bad && lasted >= cx.config.tuning.unfit_after => {
                cx.modes.note(Mode::UnfitLine);
                Fitness::Unfit
            }
            Fitness::Slow | Fitness::Unfit if !is_on_probation => Fitness::Good,
            _ => return,
        };
        self.changed_at = Some(now);
        cx.notify(Notice::Fitness(next));
        ring.publish_fitness(cx, next);
    }
}

/// The nodes that this one trades beats with.
fn count_fellows(cx: &Context, slots: &Slots) -> u32 {
    let mut fellows = FxHashSet::default();
    for (_, held) in slots.held(Span::ALL).filter(|(_, held)| held.superseded.is_none()) {
        let owner = held.roster.owner(held.promised).0;
        let ends = if cx.is_me(owner) { &held.roster.seats[..] } else { std::slice::from_ref(owner) };
        fellows.extend(ends.iter().filter(|end| !cx.is_me(end)).map(|end| end.id()));
    }
    fellows.len() as u32
}
