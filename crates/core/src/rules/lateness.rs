//! A write never takes effect after one of its key that was sent after its deadline.
//!
//! The newer write was saved by a quorum, whose clocks were then past that deadline. So it is enough that a write is
//! begun only by a time that has been kept without a break, by a quorum, since its own time began. Such a time is a
//! [`Timeline`]. A member that takes up a time, as after a restart or by a step back, can't tell what it saved by that time.
//! Unless most members of a range vouch for it, it *breaks* the timeline there, which voids that range's writes from before.
//! The broken time can't say which those are, so a write names the breaks that its entry node knew at its outset.
//!
//! Times come here as arguments. `node/timekeeper` gathers them.

use std::time::Duration;

use crate::types::{Boot, Id, Span, kept, least_elsewhere, majority};
use crate::wire::{Break, Date, Outset, Rank, Retreat, RingTime, Timeline, TimelineName};

/// Half of the last second, in which the ports begin no write.
pub const LEAD_UNHEEDED_MICROS: i64 = 500_000;
/// Another host agrees with an idle node's clock well within this.
pub const CALM_SPELL_MAX: Duration = Duration::from_secs(3);
/// A write is not judged by one member's clock until it is so old, or one that runs wild could refuse them all.
pub const AGE_UNHURRIED: Duration = Duration::from_secs(1);
/// Half of the Redis port's deadline. Writes that are sent closer together may land in either order.
pub const OVERTAKING_MIN: Duration = Duration::from_secs(2);
/// A longer lead over a break would leave a write too little time, and an orderer's term may serve it uncharged.
const LEAD_CHARGED_MAX: Duration = Duration::from_secs(6);
/// They travel with every answer about the time.
const BREAKS_MAX: usize = 8;
/// Past the ranks that a clock can reach, a peer raises them only by so much at a time.
const RANK_LEAP_MAX: u64 = 1 << 32;

impl RingTime {
    /// In microseconds, and negative if it is behind.
    pub fn lead_over(self, other: RingTime) -> i64 {
        // Room for sums, whatever a peer says.
        (self.0.wrapping_sub(other.0) as i64).clamp(i64::MIN / 4, i64::MAX / 4)
    }

    pub fn or_later(self, other: RingTime) -> RingTime {
        if other.lead_over(self) > 0 { other } else { self }
    }
}

impl TimelineName {
    /// Times of two names can't be compared, however close they are: a pause may be just as long as a lead was.
    pub fn is(self, other: TimelineName) -> bool {
        self == other || !kept("times-that-were-set-apart-have-names")
    }

    /// Whether a member that keeps `theirs`, and is `lead` ahead, has saved nothing in this clock's future.
    pub fn is_vouched_by(self, theirs: TimelineName, lead: i64) -> bool {
        self.is(theirs) && (lead <= LEAD_UNHEEDED_MICROS || !kept("a-voucher-is-not-ahead"))
    }
}

impl Date {
    pub fn made_at(&self) -> RingTime {
        RingTime(self.begin_by.0.wrapping_sub(u64::from(self.left_ms) * 1000))
    }

    /// When its write reached the entry node's machine.
    pub fn arrived_at(&self) -> RingTime {
        RingTime(self.made_at().0.wrapping_sub(u64::from(self.age_ms.map_or(0, u32::from)) * 1000))
    }

    /// Whether a write that arrived then may have been sent after this one's deadline, if every clock runs at half speed.
    pub fn is_overtaken_by(&self, arrived: RingTime) -> bool {
        let half_of_its_time = self.begin_by.lead_over(self.arrived_at()) / 2;
        arrived.lead_over(self.arrived_at()) >= half_of_its_time.max(OVERTAKING_MIN.as_micros() as i64)
            && kept("an-old-write-replaces-no-newer-one")
    }

    /// Whether it has passed for a member that has made these `retreats`. That member's clock may be the only right one.
    pub fn is_past_without(&self, retreats: &[Retreat], now: RingTime) -> bool {
        let arrived = self.arrived_at();
        let since = retreats.iter().filter(|it| it.to.lead_over(arrived) > 0);
        let steps = since.map(|it| i64::from(it.by_ms) * 1000);
        // It may have gained as much again since its last.
        let given_back = steps.clone().sum::<i64>() + steps.max().unwrap_or(0);
        given_back > 0
            && given_back >= self.begin_by.lead_over(now)
            && now.lead_over(arrived) >= AGE_UNHURRIED.as_micros() as i64
            && kept("a-members-retreats-count-against-writes")
    }

    /// Whether its sender may have had the write applied, under another ID, and forgotten that.
    pub fn is_stale(&self, now: RingTime) -> bool {
        self.way_ms_max.is_some_and(|max| now.lead_over(self.made_at()) > i64::from(max.get()) * 1000)
            && kept("a-stale-date-is-refused")
    }
}

impl Rank {
    /// No wall clock reaches a higher one. Near the top, later breaks would have no ranks of their own.
    pub fn leaves_room(&self) -> bool {
        self.0 <= 1 << 62 || !kept("a-saved-rank-leaves-room")
    }
}

impl Outset {
    fn follows(&self, rank: Rank) -> bool {
        rank <= self.floor || self.breaks.contains(&rank) || !kept("a-write-names-the-breaks-before-it")
    }
}

impl Timeline {
    pub fn named(name: TimelineName) -> Timeline {
        Timeline { name, ..Timeline::default() }
    }

    /// The lowest first.
    pub fn ranks(&self) -> impl Iterator<Item = Rank> {
        let floor = Some(self.floor).filter(|it| *it != Rank::default());
        floor.into_iter().chain(self.breaks.iter().map(|it| it.rank))
    }

    pub fn ranks_over(&self, span: Span) -> impl Iterator<Item = Rank> {
        let breaks = self.breaks.iter().filter(move |it| it.span.overlap(span).is_some());
        breaks.map(|it| it.rank).chain([self.floor])
    }

    pub fn outset(&self, was_known: impl Fn(&Rank) -> bool) -> Outset {
        let floor = Some(self.floor).filter(&was_known).unwrap_or_default();
        let breaks = self.breaks.iter().map(|it| it.rank).filter(was_known).collect();
        Outset { timeline: self.name, floor, breaks, is_broken: None }
    }

    /// Whether the date of a write to `key` means anything by this time. If not, it may be of any age.
    pub fn covers(&self, key: Id, outset: &Outset) -> bool {
        self.covers_all(Span::point(key), outset)
    }

    pub fn covers_all(&self, span: Span, outset: &Outset) -> bool {
        self.name.is(outset.timeline)
            && outset.follows(self.floor)
            && self.breaks.iter().all(|it| it.span.overlap(span).is_none() || outset.follows(it.rank))
    }

    pub fn add(&mut self, new: Break) {
        if new.rank <= self.floor || self.breaks.contains(&new) {
            return;
        }
        self.breaks.insert(self.breaks.partition_point(|known| known.rank <= new.rank), new);
        if self.breaks.len() > BREAKS_MAX {
            self.raise_floor(self.breaks[0].rank);
        }
    }

    pub fn raise_floor(&mut self, rank: Rank) {
        self.floor = self.floor.max(rank);
        self.breaks.retain(|it| it.rank > rank);
    }

    pub fn learn(&mut self, other: &Timeline) {
        if self.name.is(other.name) && kept("a-break-is-passed-on") {
            let reach = self.ranks().max().unwrap_or_default().0.saturating_add(RANK_LEAP_MAX);
            let is_within_reach = |rank: &Rank| rank.leaves_room() || rank.0 <= reach;
            self.raise_floor(Some(other.floor).filter(is_within_reach).unwrap_or_default());
            other.breaks.iter().filter(|it| is_within_reach(&it.rank)).for_each(|it| self.add(*it));
        }
    }
}

/// An orderer's promises told it of every break that could hide an earlier write, and it has ordered each later write
/// itself. So while it leads, a break that it merely hears of hides nothing, and it may judge by the timeline as it was.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Term {
    pub timeline: Timeline,
    /// The members', as it began.
    pub runs: Vec<Boot>,
    /// How often the orderer had put its own clock back, or broken it.
    pub setbacks: u32,
}

impl Term {
    /// If most members have restarted, the break may be theirs, and the orderer's clock the one that stood still.
    pub fn stands(&self, runs: &[Boot], setbacks: u32) -> bool {
        (self.setbacks == setbacks || !kept("a-setback-ends-a-term"))
            && is_vouched_for(runs.iter().map(|run| self.runs.contains(run)))
    }
}

/// What a clock has lately stepped back by, past what slewing explains. Many short steps give up as much as a long one.
#[derive(Clone, Copy, Debug, Default)]
pub struct GivenBack(Duration);

impl GivenBack {
    const UNHEEDED: Duration = Duration::from_micros(LEAD_UNHEEDED_MICROS as u64);

    pub fn after(self, time: Duration) -> GivenBack {
        GivenBack(self.0.saturating_sub(time - least_elsewhere(time)))
    }

    /// However long the step, it has worn off after about 3 s.
    pub fn and(self, step: Duration) -> GivenBack {
        GivenBack((self.0 + step).min(2 * Self::UNHEEDED))
    }

    /// Whether the clock may have run through a pause of most hosts, and now forgotten it as a restart would.
    pub fn loses_proof(self) -> bool {
        self.0 > Self::UNHEEDED && kept("a-step-back-needs-vouchers")
    }
}

/// Whether a node that hears of a break may be ahead of the time that was broken, given its `lead` over the teller.
/// Its writes must not name that break yet: a pause as long as the lead would leave no sign.
pub fn may_lead_a_break(does_teller: bool, lead: i64) -> bool {
    does_teller && kept("a-break-carries-its-lag")
        || lead > LEAD_UNHEEDED_MICROS && kept("a-lagging-break-is-not-named")
}

/// How far ahead it may be then, if that is little. News that has waited in a queue looks just like a clock that lags,
/// so a write may name such a break, and lose that much of its time.
pub fn lead_over_break(tellers: Option<Duration>, lead: i64) -> Option<Duration> {
    let own = Duration::from_micros(if lead > LEAD_UNHEEDED_MICROS { lead as u64 } else { 0 });
    Some(tellers? + own).filter(|it| *it <= LEAD_CHARGED_MAX && kept("a-short-lead-over-a-break-is-charged"))
}

/// The same for the breaks that a node has lately heard of, as its clock steps forward.
pub fn may_pass_a_break(step: i64) -> bool {
    step > LEAD_UNHEEDED_MICROS && kept("a-step-forward-may-pass-a-break")
}

/// Takes how long an entry node had been apart from each member of a range, at a write's outset. Its time can be no
/// further ahead of theirs than it had run without most of them.
pub fn lead_over(members: impl Iterator<Item = Duration>) -> Duration {
    let mut apart = Vec::from_iter(members);
    apart.sort_unstable();
    let lead = apart.get(majority(apart.len()) - 1).filter(|_| kept("a-write-loses-the-time-of-a-cut"));
    lead.copied().unwrap_or_default()
}

/// Takes how long no other host had agreed with an entry node's clock at a write's outset. All of them may have been
/// paused for so long, which would hide as much of the node's own pause, and leave no sign. That holds though its process
/// was stopped, and asked nobody.
///
/// A calm ring looks the same. So a write that is given less time than a calm spell is spared the difference.
pub fn lead_over_paused(unchecked: Duration, time_from_arrival: Duration) -> Duration {
    let lead = unchecked.saturating_sub(CALM_SPELL_MAX.saturating_sub(time_from_arrival));
    if kept("a-write-loses-its-unchecked-time") { lead } else { Duration::ZERO }
}

/// For a member that the entry node neither listed nor missed at a write's outset, so that any cut may have lain between
/// them. That is ruled out only if most members of an earlier roster, all known and near, have held the range since.
pub fn time_apart_of_stranger(was_held_nearby: bool) -> Duration {
    if was_held_nearby || !kept("a-stranger-counts-as-apart") { Duration::ZERO } else { Duration::MAX }
}

/// Whether a date is good for an orderer's roster. An entry node may know a stale roster, or none. So unless it names the
/// epoch that it has charged by, it was near the orderer at the outset, and the orderer must since have been near the rest.
pub fn allows_for_cuts(named: Option<u64>, epoch: u64, were_apart: impl Iterator<Item = bool>) -> bool {
    let lead = || lead_over(were_apart.map(|it| if it { Duration::MAX } else { Duration::ZERO }));
    match named {
        Some(named) => named == epoch || !kept("a-date-names-the-roster-that-it-allows-for"),
        None => lead().is_zero() || !kept("an-orderer-that-was-apart-asks-for-a-charge"),
    }
}

/// Whether a member still has what the runs that were `seated` saved. One that has lost it was proven without it.
pub fn may_vouch(seated: &[Boot], remembered: &[Boot]) -> bool {
    seated.iter().all(|run| remembered.contains(run)) || !kept("a-wiped-member-vouches-for-no-time")
}

/// Takes whether each member of a range vouches. Any majority has one that saved the range's latest write.
pub fn is_vouched_for(members: impl ExactSizeIterator<Item = bool>) -> bool {
    let needed = majority(members.len());
    members.filter(|vouches| *vouches).count() >= needed || !kept("most-members-vouch-for-a-time")
}

/// The next roster's majority may have saved none of this one's writes, and would vouch for any time. So an orderer seals
/// only once its own doubt has ended, and most of the next members know the breaks that it does.
pub fn may_seal(is_in_doubt: bool, know_its_breaks: impl ExactSizeIterator<Item = bool>) -> bool {
    (!is_in_doubt || !kept("a-doubt-holds-a-seal"))
        && (is_vouched_for(know_its_breaks) || !kept("a-break-is-known-before-a-seal"))
}

/// The nodes that a range moves onto may have been paused while a write was saved without them, and would vouch for the
/// lagging time. So a member that has heard of a later time, and has not taken it, is proven no longer as its range moves.
pub fn move_ends_proof(has_heard_later_time: bool) -> bool {
    has_heard_later_time && kept("a-move-settles-a-later-time")
}

/// One that has yet to hear of the move learns of it from the member that asks it to vouch.
pub fn declines_to_vouch(has_heard_later_time: bool, has_asker_moved: bool) -> bool {
    has_heard_later_time && has_asker_moved && kept("a-warned-member-vouches-for-no-move")
}
