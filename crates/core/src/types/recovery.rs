//! An operator's order to recover a span. It is a conditional write: it says what the operator was shown.

use std::time::Duration;

use minicbor::bytes::ByteVec;
use minicbor::{Decode, Encode};

use crate::types::codec::is_zero;
use crate::types::{Boot, Contact, Id, Mandate, PeerInfo, Progress, Span, Tick, kept};

/// Far more epochs than the missing members can go through by themselves.
pub(crate) const RECOVERY_LEAP: u64 = 1 << 32;
/// The start of 2026, in seconds since 1970.
const LEAPS_BEGAN: u64 = 1_767_225_600;
/// A clock that is wrong by decades must leave room for later epochs.
const LEAPS_MAX: u64 = 1 << 30;
/// No clock dates a recovery later. One node's word counts up to here, which leaves room to outrank it.
pub const UNSIGNED_EPOCH_MAX: u64 = LEAPS_MAX * RECOVERY_LEAP;
const CLOCK_GAP_MAX: Duration = Duration::from_secs(60);

/// When a recovery was ordered, by its operator's clock, or later. An intact one gets some earlier time.
pub(crate) fn time_of_recovery(recovered_at: u64) -> Tick {
    Tick(0) + Duration::from_secs(LEAPS_BEGAN + recovered_at / RECOVERY_LEAP)
}

/// What a recovery could lose. The gravest comes last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(index_only)]
pub enum Risk {
    #[n(0)]
    NoneUnlessRestored,
    #[n(1)]
    AcknowledgedWrites,
    #[n(2)]
    AllRecords,
}

/// How a lost span would be recovered, by what one walk of the ring found.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct RecoveryPlan {
    /// The node that is to do it.
    #[n(0)]
    pub agent: Contact,
    /// The run of it that was seen, and its [clock](crate::Stock::clock) then.
    #[n(1)]
    pub seen: (Boot, u64),
    /// The span's newest epoch.
    #[n(2)]
    pub epoch: u64,
    /// The highest epoch on any disk.
    #[n(3)]
    pub epoch_max: u64,
    /// Those that hold it under that epoch. Each must take part.
    #[n(4)]
    pub members: Vec<Id>,
    /// Whether a key is taken from whichever copy has it newest, even one that counts for nothing.
    #[n(5)]
    pub merges: bool,
    /// The other nodes whose records are then read. Each must answer.
    #[n(6)]
    pub others: Vec<Contact>,
    #[n(7)]
    pub risk: Risk,
    /// The runs of those others. Another run may have another disk.
    #[cbor(n(8), default)]
    pub runs: Vec<Boot>,
    /// The members that have every record. One that loses its disk is soon a member again, but not of these.
    #[cbor(n(9), default, skip_if = "Vec::is_empty")]
    pub full_members: Vec<Id>,
    /// The middle two of the hosts' wall clocks, in seconds since 1970. Release 0.4.0 tells none.
    #[n(10)]
    pub clocks: Option<(u64, u64)>,
    /// Each copy's run, and how far its disk had come.
    #[cbor(n(11), default, skip_if = "Vec::is_empty")]
    pub disks: Vec<(Id, Boot, Progress)>,
}

/// What the ring's authority signs.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct RecoveryOrder {
    #[n(0)]
    pub span: Span,
    #[n(1)]
    pub plan: RecoveryPlan,
    /// Whether to go ahead only as long as that loses nothing.
    #[n(2)]
    pub is_intact: bool,
    /// The least epoch of the recovered roster.
    #[n(3)]
    pub epoch_min: u64,
    /// Without it, a recovery that finds keys in doubt changes nothing, and the next such order is answered with them.
    #[n(4)]
    pub doubtful: Option<Doubtful>,
    /// How many of their names that answer is to skip.
    #[cbor(n(5), default, skip_if = "is_zero")]
    pub names_had: u32,
    /// See [`RecoveryOrder::signed`]. Release 0.5.0 neither makes nor passes on any.
    #[n(6)]
    pub mandate: Option<Mandate>,
}

/// What to do with a key that may have been deleted, as one that only a cache has or that a damaged disk lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(index_only)]
pub enum Doubtful {
    #[n(0)]
    Keep,
    #[n(1)]
    SetAside,
}

/// A span's keys of that kind.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Doubts {
    #[n(0)]
    pub count: u64,
    /// How many of them had been deleted, as far as the counts in the disk's digests show.
    #[n(1)]
    pub deleted: u64,
    /// Some of their names.
    #[n(2)]
    pub keys: Vec<ByteVec>,
}

impl RecoveryOrder {
    /// It leaves room below the highest epoch that a roster may have.
    pub(crate) const EPOCH_MAX: u64 = 3 << 61;
    /// From when its agent was seen, until the first roll call must have ended. A span that nobody held may have come
    /// back since, and left no trace there.
    pub(crate) const LIFE: Duration = Duration::from_secs(90);
    /// How long a node stands still with no word from the agent, unless it has pledged. After that it seals nothing.
    pub(crate) const LEASE: Duration = Duration::from_secs(10);
    /// An agent that has not run for so long acts on no order. A hold may take one lease to come, and lasts another.
    pub const SILENCE_MAX: Duration = Self::LIFE.saturating_add(Self::LEASE.saturating_mul(2));

    /// Otherwise the members have every write, and only what counts as a vote is read.
    pub(crate) fn reads_every_copy(&self) -> bool {
        self.plan.merges && !self.is_intact
    }
}

impl RecoveryPlan {
    pub(crate) fn copies(&self) -> impl Iterator<Item = Id> {
        self.members.iter().copied().chain(self.others.iter().map(Contact::id))
    }

    /// Whether it lists a node only as some other run.
    pub(crate) fn lists_another_run(&self, node: &PeerInfo) -> bool {
        self.others.iter().zip(&self.runs).any(|(other, run)| other.id() == node.id() && *run != node.boot)
            || self.disks.iter().any(|(id, run, _)| *id == node.id() && *run != node.boot)
                && kept("a-listed-copy-keeps-its-disk")
    }

    /// Whether it lists a node's copy as it was before that disk had synced more than so many batches.
    pub(crate) fn was_shown_by(&self, node: Id, batches: u64) -> bool {
        self.disks.iter().any(|(id, _, shown)| *id == node && shown.batches <= batches)
            && !self.members.contains(&node)
            && kept("a-listed-copy-has-not-expired")
    }

    /// Whether a copy that was agreed on has since been emptied, damaged or put back.
    fn has_a_worse_disk_than(&self, agreed: &RecoveryPlan) -> bool {
        agreed.disks.iter().any(|(id, _, then)| {
            self.disks
                .iter()
                .any(|(other, _, now)| other == id && (then.life != now.life || then.is_beyond(*now)))
        }) && kept("a-listed-copy-keeps-its-disk")
    }

    /// A walk can't tell a node that is silent from one that had no records of the span after all: a status lists them
    /// only roughly. So the order still names that run, and the agent goes on only if it answers.
    fn with_others_of(&self, agreed: &RecoveryPlan) -> RecoveryPlan {
        let mut plan = self.clone();
        for (other, run) in agreed.others.iter().zip(&agreed.runs) {
            if plan.copies().all(|copy| copy != other.id()) {
                plan.others.push(*other);
                plan.runs.push(*run);
            }
        }
        // What counts is how far each disk had come when the operator was shown it.
        for shown in agreed.disks.iter().filter(|(id, ..)| plan.others.iter().any(|it| it.id() == *id)) {
            match plan.disks.iter_mut().find(|disk| disk.0 == shown.0) {
                Some(disk) => disk.2 = shown.2,
                None => plan.disks.push(*shown),
            }
        }
        plan
    }

    /// The time by the middle one of the hosts' clocks and the operator's. Or else how far the operator's is from it:
    /// either may be the wrong one.
    pub fn date(&self, operators: Duration, walk_time: Duration) -> Result<Duration, Duration> {
        let Some((low, high)) = self.clocks else { return Ok(operators) };
        let middle = operators.max(Duration::from_secs(low)).min(Duration::from_secs(high));
        let gap = middle.abs_diff(operators);
        if gap <= CLOCK_GAP_MAX.saturating_add(walk_time) { Ok(middle) } else { Err(gap) }
    }

    /// The order to carry this plan out, unless it is worse than the one that the operator agreed to, or the span has
    /// been recovered since.
    ///
    /// Two recoveries may share no node, so only a [date](Self::date) can tell which is the later. An intact
    /// one has none. It only carries its old roster on, and must give way to any recovery that has replaced that unseen.
    pub fn order(&self, span: Span, agreed: &RecoveryPlan, since_1970: Duration) -> Option<RecoveryOrder> {
        let plan = self.with_others_of(agreed);
        let is_agreed = self.risk <= agreed.risk
            && self.epoch.saturating_sub(agreed.epoch) < RECOVERY_LEAP
            && agreed
                .full_members
                .iter()
                .all(|id| self.epoch > agreed.epoch || self.full_members.contains(id))
            && !self.has_a_worse_disk_than(agreed)
            && agreed.copies().all(|agreed| plan.copies().any(|copy| copy == agreed));
        let by_clock = since_1970.as_secs().saturating_sub(LEAPS_BEGAN).min(LEAPS_MAX) * RECOVERY_LEAP;
        let by_clock = if kept("a-later-recovery-wins") { by_clock } else { 0 };
        let is_intact = agreed.risk == Risk::NoneUnlessRestored;
        let epoch_min = match is_intact && kept("an-intact-recovery-is-undated") {
            true => self.epoch_max.saturating_add(RECOVERY_LEAP),
            // A leap above an intact one and its random part, even if the epochs have run ahead of the clocks.
            false => by_clock.max(self.epoch_max.saturating_add(3 * RECOVERY_LEAP)),
        };
        (is_agreed || !kept("an-order-keeps-to-what-was-shown")).then_some(RecoveryOrder {
            span,
            plan,
            is_intact,
            epoch_min,
            doubtful: None,
            names_had: 0,
            mandate: None,
        })
    }
}
