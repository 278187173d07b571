//! Tells from one-way delays whether a queue is building on a path.
//!
//! The two clocks differ by an unknown offset, which drops out against the least delay seen. Queues on the way
//! back don't show, and random loss says nothing. A receiver's clock that runs fast looks like a queue. So while the
//! clocks drift, none counts for more than it adds to the round trip, which one clock measures. One that
//! runs slow hides a queue, so once the drift is beyond doubt, the round trip alone counts.

use super::{Seconds, micros};

/// Less than this is jitter.
const RISING: Seconds = 0.004;
const CALM: Seconds = 0.012;
const QUEUED: Seconds = 0.022;
/// A queue must outlast this, and these many samples. What a stalled machine lets go at once does not.
const QUEUED_FOR: (Seconds, u32) = (0.010, 3);
/// Over less, the rate through a short queue can't be told.
const STANDING_SPAN_MIN: Seconds = 0.05;
const ALLOWANCE_MAX: Seconds = 0.03;
const SHORT_QUEUE_MEMORY: Seconds = 2.0;
/// No rate is measured across a longer pause.
const GAP_MAX: Seconds = 0.25;
/// The least delay is forgotten after one or two of these, in case the route has changed.
const BASE_EPOCH: Seconds = 15.0;
/// Clocks have drifted if the least round trip is so much longer than the least delays of its two ways.
const DRIFT_MAX: Seconds = 0.006;
/// No queue or jitter passes for so much drift.
const DRIFT_SURE: Seconds = 0.1;
/// So many losses among the last 64 pieces are no longer chance: a short buffer or a policer is dropping them.
pub const LOSSES_MAX: u32 = 6;

/// The moment at which a piece was sent, and the bytes sent up to then.
#[derive(Clone, Copy, Debug, Default)]
pub struct Mark {
    pub at: Seconds,
    pub on_path: f64,
    pub on_uplink: f64,
}

#[derive(Clone, Copy, Debug)]
struct Sample {
    sent: Mark,
    queue: Seconds,
}

/// Bytes a second that got through.
#[derive(Clone, Copy, Debug)]
pub struct Delivery {
    pub on_path: f64,
    pub on_uplink: f64,
}

pub enum Verdict {
    Calm(Delivery),
    Congested(Delivery),
}

/// In this epoch and the last.
#[derive(Clone, Copy)]
struct Least([Seconds; 2]);

impl Default for Least {
    fn default() -> Least {
        Least([Seconds::INFINITY; 2])
    }
}

impl Least {
    fn with(&mut self, delay: Seconds, begins_epoch: bool) -> Seconds {
        let [current, last] = self.0;
        self.0 = if begins_epoch { [delay, current] } else { [current.min(delay), last] };
        self.0[0].min(self.0[1])
    }
}

/// The delay of a path with no queue.
#[derive(Clone, Copy, Default)]
struct Base {
    /// The first delay seen, in microseconds. The others are counted from it.
    offset: Option<u32>,
    out: Least,
    back: Least,
    round_trip: Least,
    epoch_ends: Seconds,
    /// Jitter that keeps packets in order adds a delay that no slowing removes.
    allowance: Seconds,
    /// When a short queue was last met, and the most that got through it since it first came.
    short_queue: Option<(Seconds, f64)>,
}

#[derive(Default)]
pub struct Gauge {
    base: Base,
    last_sent_at: Seconds,
    cut_at: Seconds,
    calm_since: Option<Sample>,
    rising_since: Option<Sample>,
    queued_since: Option<(Sample, u32)>,
    /// One bit for each of the last pieces, set if it was lost.
    fates: u64,
    /// Two samples, of which the older is at least half of `fates` and [`STANDING_SPAN_MIN`] ago.
    history: [Option<Sample>; 2],
    since_history: u32,
}

impl Sample {
    /// The pieces between two samples left the bottleneck in the time between theirs.
    fn span_from(self, earlier: Sample) -> Seconds {
        (self.sent.at + self.queue) - (earlier.sent.at + earlier.queue)
    }

    fn delivery_since(self, earlier: Sample, share: f64) -> Delivery {
        let rate = |bytes: f64| share * bytes / self.span_from(earlier).max(1e-4);
        Delivery {
            on_path: rate(self.sent.on_path - earlier.sent.on_path),
            on_uplink: rate(self.sent.on_uplink - earlier.sent.on_uplink),
        }
    }
}

impl Base {
    fn queue(&mut self, sent_at: Seconds, arrived: u32, round_trip: Seconds) -> Seconds {
        let raw = arrived.wrapping_sub(micros(sent_at));
        let delay = f64::from(raw.wrapping_sub(*self.offset.get_or_insert(raw)) as i32) / 1e6;
        let begins_epoch = sent_at >= self.epoch_ends;
        if begins_epoch {
            self.epoch_ends = sent_at + BASE_EPOCH;
            self.allowance *= 0.9;
        }
        let least_out = self.out.with(delay, begins_epoch);
        let least_back = self.back.with(round_trip - delay, begins_epoch);
        let least_round_trip = self.round_trip.with(round_trip, begins_epoch);
        let (by_delay, by_round_trip) = (delay - least_out, round_trip - least_round_trip);
        let queue = match least_round_trip - (least_out + least_back) {
            ..=DRIFT_MAX => by_delay,
            ..=DRIFT_SURE => by_delay.min(by_round_trip),
            _ => by_round_trip,
        };
        (queue - self.allowance).max(0.0)
    }

    /// Amid noise, a short queue that comes back at a much lower rate is not one. Elsewhere it is someone else's.
    fn note_queue(&mut self, sample: Sample, delivered: f64, is_noisy: bool) {
        let recent = self.short_queue.filter(|(at, _)| sample.sent.at < at + SHORT_QUEUE_MEMORY);
        let best = recent.map_or(delivered, |(_, best)| best.max(delivered));
        self.short_queue = (sample.queue < 2.0 * QUEUED).then_some((sample.sent.at, best));
        if is_noisy && self.short_queue.is_some() && delivered < 0.6 * best {
            self.allowance = (self.allowance + CALM).min(ALLOWANCE_MAX);
        }
    }
}

impl Gauge {
    pub fn note_fate(&mut self, sent_at: Seconds, is_lost: bool) {
        if sent_at <= self.cut_at {
            return;
        }
        self.fates = self.fates << 1 | u64::from(is_lost);
        self.since_history += 1;
    }

    pub fn is_losing(&self) -> bool {
        self.fates.count_ones() >= LOSSES_MAX
    }

    /// How long a piece waited on its way, given that its acknowledgement has just come.
    pub fn queue(&mut self, sent: Mark, arrived: u32, now: Seconds) -> Seconds {
        self.base.queue(sent.at, arrived, now - sent.at)
    }

    /// What was sent before `cut_at` has been answered for. A calm spell is judged once it has lasted `spell`.
    /// A queue that `is_standing` counts however short it is.
    pub fn judge(
        &mut self,
        sent: Mark,
        queue: Seconds,
        cut_at: Seconds,
        spell: Seconds,
        is_standing: bool,
        is_noisy: bool,
    ) -> Option<Verdict> {
        let sample = Sample { sent, queue };
        if sent.at <= cut_at {
            *self = Gauge { base: self.base, cut_at, ..Gauge::default() };
            return None;
        }
        if sent.at > std::mem::replace(&mut self.last_sent_at, sent.at) + GAP_MAX {
            (self.calm_since, self.rising_since, self.queued_since) = (None, None, None);
            self.history = [None; 2];
        }
        let is_spanned = |last: &Sample| sent.at >= last.sent.at + STANDING_SPAN_MIN;
        if self.history[0].is_none_or(|last| self.since_history >= u64::BITS / 2 && is_spanned(&last)) {
            (self.history, self.since_history) = ([Some(sample), self.history[0]], 0);
        }
        let through = 1.0 - f64::from(self.fates.count_ones()) / f64::from(u64::BITS);
        if self.is_losing()
            && let Some(earlier) = self.history[1]
        {
            return Some(Verdict::Congested(sample.delivery_since(earlier, through)));
        }

        self.calm_since = self.calm_since.or(Some(sample)).filter(|_| sample.queue < QUEUED);
        self.rising_since = self.rising_since.or(Some(sample)).filter(|_| sample.queue > RISING);
        let (first, count) = self.queued_since.unwrap_or((sample, 0));
        self.queued_since = (sample.queue >= QUEUED).then_some((first, count + 1));
        if self.queued_since.is_some()
            && (sample.span_from(first) >= QUEUED_FOR.0 && count + 1 >= QUEUED_FOR.1)
        {
            let delivery = sample.delivery_since(self.rising_since?, 1.0);
            self.base.note_queue(sample, delivery.on_uplink, is_noisy);
            return Some(Verdict::Congested(delivery));
        }
        if is_standing {
            let earlier = self.history[1].or(self.history[0]).filter(is_spanned)?;
            return Some(Verdict::Congested(sample.delivery_since(earlier, 1.0)));
        }
        let began =
            self.calm_since.filter(|began| sample.queue < CALM && sent.at >= began.sent.at + spell)?;
        self.calm_since = Some(sample);
        // Jitter must not pass for speed.
        let began = Sample { queue: began.queue.min(sample.queue), ..began };
        Some(Verdict::Calm(sample.delivery_since(began, through)))
    }
}
