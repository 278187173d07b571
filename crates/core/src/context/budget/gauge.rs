//! Learns how fast the uplink is, from the queue that sending builds in it.
//!
//! Now and then a ping goes to a neighbour, behind all else that was sent. What its round trip has over the usual is the
//! time that it queued, so two pings show how many bytes left between them, and in what time.

use std::collections::VecDeque;
use std::time::Duration;

use crate::types::{Id, Time, ms, secs};

/// Bytes a second. Nothing is known of the line yet, so this lies between the slowest and the fastest.
pub(super) const RATE_FIRST: f64 = 500_000.0;
/// A node that sends less than this is not what fills a line.
const RATE_MIN: f64 = 32_000.0;
/// The rate grows to this many times what has got through.
const HEADROOM: f64 = 3.0;
/// In this much time at full use, the rate grows to twice the limit that was found, and ever faster after that.
const REGROWTH: f64 = 3.0;
/// The same for a limit that may have been a long stall.
const REGROWTH_IN_DOUBT: f64 = 0.75;
/// No shortage of processors holds a node with lanes to less than this.
const STALLED_RATE_MIN: f64 = 2_000_000.0;
/// A longer queue is soon more than a modem holds.
const STALLED_QUEUE_MAX: Duration = ms(300);
const PEAK_LIFE: Duration = secs(10);
const LIMIT_LIFE: Duration = secs(60);
/// A node that sends too little to ping for this long would never find out that its line has mended.
const QUIET: Duration = secs(1);
const QUEUE_MAX: Duration = ms(50);
/// How many rounds a ping may lose, at both ends, where processors are short.
const ROUNDS_A_PING: u32 = 8;
/// Where processors are short, several pings running may meet a stall. A queue outlasts it.
const STALL_MAX: Duration = secs(1);
/// A line that reorders may hold several pings running for this long.
const JITTER_MAX: Duration = ms(120);
/// A stall delays each later ping less. A queue that grows by this much in so many spans running is none.
const RISE_MIN: Duration = ms(10);
const RISES_MIN: u32 = 3;
/// Of pings. It is the only sign of a line that drops what it can't carry, and keeps no queue.
const LOSS_MAX: f64 = 0.4;
const LOSSES_IN_A_ROW_MAX: usize = 3;
/// At this share of what got through, a queue of this node's own plainly drains.
const DEEP_CUT: f64 = 0.7;
const PING_GAP: Duration = ms(25);
const BYTES_PER_PING: u64 = 16_000;
/// While messages wait, pings take this part of the rate at most.
const PING_SHARE: f64 = 0.02;
const PING_LEN: f64 = 75.0;
/// With so many unanswered, the line may be dropping most of what it is given. Each answer makes up for a few.
const SILENT_PINGS: usize = 32;
const PINGS_PER_ANSWER_MAX: usize = 3;
const PINGS_MAX: usize = 128;
/// Within less, jitter would spoil a rate, and pings may pass each other.
const SPAN_MIN: Duration = ms(100);
const BASE_PERIOD: Duration = secs(5);
const BASES_MAX: usize = 16;
/// One neighbour's own queue must not pass for this node's.
pub(crate) const NEIGHBOURS: usize = 3;

#[derive(Clone, Copy)]
struct Ping {
    to: Id,
    echo: u32,
    /// [`Time::NEVER`] once its answer would tell nothing.
    sent_at: Time,
    /// All that had been sent by then.
    total: u64,
}

#[derive(Clone, Copy)]
struct Sample {
    ping: Ping,
    queue: Duration,
}

/// The shortest round trip to a neighbour, in this period and the last.
struct Base {
    to: Id,
    least: [Duration; 2],
    since: Time,
}

/// What got through when the line was last full.
struct Limit {
    rate: f64,
    found_at: Time,
    /// How many times running.
    cuts: i32,
    /// The seconds of queue that there should have been just after that.
    queue: f64,
    /// Seconds of calm since, weighted by how much of the rate was used.
    calm: f64,
    /// Whether a node with lanes had just been sending over twice as much.
    is_in_doubt: bool,
}

pub(super) struct Gauge {
    /// Bytes a second.
    pub rate: f64,
    pub total: u64,
    /// Pings wait about so long for a processor at each step, which says nothing of the line.
    pub strain: Duration,
    /// Pings and their answers then pass other threads and a crowded socket, whose stalls no strain shows.
    pub has_lanes: bool,
    /// About the most that has lately got through with no queue, and when.
    peak: (f64, Time),
    limit: Option<Limit>,
    pings: VecDeque<Ping>,
    last_ping: (Time, u64),
    unanswered: usize,
    bases: Vec<Base>,
    ways: Vec<(Id, u64)>,
    /// What the latest pings have shown, the newest first.
    queues: Vec<Duration>,
    /// When the latest ping was sent that met no queue.
    clear_at: Time,
    span_start: Option<Sample>,
    /// In how many spans running the queue has grown.
    rises: u32,
    loss: f64,
}

impl Default for Gauge {
    fn default() -> Gauge {
        let (total, limit, pings, last_ping, unanswered, bases, queues, span_start, loss) =
            Default::default();
        Gauge {
            rate: RATE_FIRST,
            strain: Duration::ZERO,
            has_lanes: false,
            peak: (0.0, Time(0)),
            total,
            limit,
            pings,
            last_ping,
            unanswered,
            bases,
            ways: Vec::new(),
            queues,
            clear_at: Time(0),
            span_start,
            rises: 0,
            loss,
        }
    }
}

impl Gauge {
    /// By time alone, as a node that has nobody to ping gets no samples.
    pub fn forget_old_limit(&mut self, now: Time) {
        let is_quiet = now - self.last_ping.0 > QUIET;
        if self.limit.as_ref().is_some_and(|limit| now - limit.found_at > LIMIT_LIFE || is_quiet) {
            self.forget_limit();
        }
    }

    pub fn forget_limit(&mut self) {
        if self.limit.take().is_some() {
            self.rate = self.rate.max(RATE_FIRST);
        }
    }

    pub fn wants_ping(&self, now: Time, is_full: bool) -> bool {
        let (at, total) = self.last_ping;
        // A queue takes several pings to confirm, and overflows meanwhile.
        let is_suspect = self.queues.first().is_some_and(|queue| *queue > QUEUE_MAX);
        let bytes = if is_full || is_suspect { (PING_LEN / PING_SHARE) as u64 } else { BYTES_PER_PING };
        now - at >= PING_GAP && self.total - total >= bytes
    }

    /// Whether a neighbour has left more than one ping unanswered, and has answered none since.
    pub fn is_ignored_by(&self, to: Id, now: Time, timeout: Duration) -> bool {
        self.pings.iter().filter(|ping| ping.to == to && now - ping.sent_at > timeout).nth(1).is_some()
    }

    pub fn note_ping(&mut self, now: Time, to: Id, echo: u32) {
        if self.pings.len() == PINGS_MAX {
            self.pings.pop_front();
        }
        self.pings.push_back(Ping { to, echo, sent_at: now, total: self.total });
        self.last_ping = (now, self.total);
        self.unanswered += 1;
        if self.unanswered >= SILENT_PINGS
            && let Some(first) = self.pings.iter().rev().nth(SILENT_PINGS - 1).filter(|it| it.sent_at < now)
        {
            self.unanswered = 0;
            let sent = (self.total - first.total) as f64 / (now - first.sent_at).as_secs_f64();
            if sent > RATE_MIN {
                self.cut(now, sent, 1.0);
            }
        }
    }

    /// Call it before each ping. `way` stands for the relays between the two nodes. A longer way is no queue.
    pub fn note_way(&mut self, to: Id, way: u64) {
        let known = self.ways.iter().position(|it| it.0 == to).map(|at| self.ways.remove(at));
        if known.is_some_and(|(_, old)| old != way) {
            self.bases.retain(|base| base.to != to);
            self.pings.iter_mut().filter(|it| it.to == to).for_each(|ping| ping.sent_at = Time::NEVER);
        }
        self.ways.truncate(BASES_MAX);
        self.ways.insert(0, (to, way));
    }

    /// The answers that are due would measure a pause of this node.
    pub fn forget_samples(&mut self) {
        (self.queues, self.span_start) = Default::default();
        self.pings.iter_mut().for_each(|ping| ping.sent_at = Time::NEVER);
    }

    /// Whether the ping was the gauge's own.
    pub fn handle_pong(&mut self, now: Time, from: Id, echo: u32) -> bool {
        let at = self.pings.iter().position(|ping| (ping.to, ping.echo) == (from, echo));
        let Some(ping) = at.and_then(|at| self.pings.remove(at)) else { return false };
        if ping.sent_at == Time::NEVER {
            return true;
        }
        self.unanswered = self.unanswered.saturating_sub(PINGS_PER_ANSWER_MAX);
        let cut_at = self.limit.as_ref().map_or(Time(0), |limit| limit.found_at);
        // A neighbour that is dead answers no later ping, and so counts for nothing. One that was cut off counts for little.
        let earlier =
            self.pings.iter_mut().filter(|it| it.to == from && it.sent_at + SPAN_MIN < ping.sent_at);
        let lost =
            earlier.map(|it| std::mem::replace(&mut it.sent_at, Time::NEVER)).filter(|at| *at >= cut_at);
        (0..lost.count().min(LOSSES_IN_A_ROW_MAX)).for_each(|_| self.loss += (1.0 - self.loss) / 16.0);
        self.loss -= self.loss / 16.0;
        let took = now - ping.sent_at;
        let queue = took - self.base(now, from, took);
        if ping.sent_at >= cut_at {
            self.judge(now, Sample { ping, queue });
        }
        true
    }

    fn base(&mut self, now: Time, to: Id, took: Duration) -> Duration {
        let known = self.bases.iter().position(|base| base.to == to).map(|at| self.bases.remove(at));
        // A queue makes the usual neighbours seem far, and others are tried. Their first answers have waited in it too.
        let standing =
            if let [a, b, c] = self.queues[..] { c.clamp(a.min(b), a.max(b)) } else { Duration::ZERO };
        let mut base = known.unwrap_or(Base { to, least: [took.saturating_sub(standing); 2], since: now });
        if now - base.since > BASE_PERIOD {
            (base.least, base.since) = ([took, base.least[0]], now);
        }
        base.least[0] = base.least[0].min(took);
        let least = base.least[0].min(base.least[1]);
        self.bases.truncate(BASES_MAX);
        self.bases.insert(0, base);
        least
    }

    fn judge(&mut self, now: Time, sample: Sample) {
        let Sample { ping, queue } = sample;
        // Much later pings have passed it, so it waited at its neighbour, as for the end of a pause.
        if ping.sent_at + STALL_MAX < self.clear_at {
            return;
        }
        let queue_max = QUEUE_MAX + ROUNDS_A_PING * self.strain;
        if queue <= queue_max && !(self.has_lanes && self.loss > LOSS_MAX) {
            self.clear_at = self.clear_at.max(ping.sent_at);
        }
        self.queues.truncate(NEIGHBOURS - 1);
        let shared_queue = self.queues.iter().copied().fold(queue, Duration::min);
        self.queues.insert(0, queue);
        let start = *self.span_start.get_or_insert(sample);
        let span = (ping.sent_at + queue) - (start.ping.sent_at + start.queue);
        if span < SPAN_MIN || ping.sent_at <= start.ping.sent_at {
            return;
        }
        self.span_start = Some(sample);
        let bytes = (ping.total - start.ping.total) as f64;
        let delivered = bytes / span.as_secs_f64();
        let sent = bytes / (ping.sent_at - start.ping.sent_at).as_secs_f64();
        self.rises = if queue > start.queue.max(queue_max) + RISE_MIN { self.rises + 1 } else { 0 };
        let is_draining = delivered > 1.1 * sent;
        if shared_queue <= queue_max && self.loss <= LOSS_MAX {
            self.grow(now, delivered, span);
        } else if !is_draining && self.is_foreign(shared_queue) {
            self.bases.iter_mut().flat_map(|base| &mut base.least).for_each(|least| *least += shared_queue);
            (self.queues, self.span_start) = Default::default();
        } else if sent > RATE_MIN
            && (!is_draining || self.limit.is_none())
            && !self.is_unmoved(shared_queue)
            && !self.may_be_chance(ping, shared_queue, delivered)
        {
            let sent_since =
                (self.total - ping.total) as f64 / delivered - (now - ping.sent_at).as_secs_f64();
            self.cut(now, delivered, shared_queue.as_secs_f64() + sent_since.max(0.0));
        }
    }

    /// Whether late pings must go on for longer before they set a limit unlike any that is known. What got through
    /// beside a stall or jitter is only what was sent, and would leave less than the node needs. A fast node with
    /// lanes meets stalls all the time, and loses answers in them, so it waits before every cut.
    fn may_be_chance(&self, ping: Ping, queue: Duration, delivered: f64) -> bool {
        let is_unlikely = self.limit.as_ref().is_none_or(|limit| delivered < limit.rate / 2.0)
            && self.loss <= LOSS_MAX
            && (queue < JITTER_MAX || !self.strain.is_zero() && self.rises < RISES_MIN);
        (is_unlikely || self.is_prone_to_stalls(ping.sent_at) && queue < STALLED_QUEUE_MAX)
            && ping.sent_at - self.clear_at < STALL_MAX
    }

    fn is_prone_to_stalls(&self, now: Time) -> bool {
        self.has_lanes && self.peak.0 > STALLED_RATE_MIN && now - self.peak.1 < PEAK_LIFE
    }

    /// Whether a queue has neither grown nor overflowed since the last cut. It is then draining, or is not this node's.
    fn is_unmoved(&self, queue: Duration) -> bool {
        let last_cut = self.limit.as_ref().filter(|limit| limit.cuts > 0 && self.loss < LOSS_MAX / 2.0);
        last_cut.is_some_and(|limit| queue.as_secs_f64() < limit.queue + QUEUE_MAX.as_secs_f64())
    }

    /// Whether a queue stays level though the rate is well under what got through, as behind a household's upload.
    fn is_foreign(&self, queue: Duration) -> bool {
        let is_level =
            self.queues.len() == NEIGHBOURS && self.queues.iter().all(|it| *it < queue + QUEUE_MAX / 2);
        is_level
            && self.is_unmoved(queue)
            && self.limit.as_ref().is_some_and(|it| self.rate < DEEP_CUT * it.rate)
    }

    fn grow(&mut self, now: Time, delivered: f64, span: Duration) {
        let mut ceiling = HEADROOM * delivered;
        if delivered > 0.75 * self.peak.0 || now - self.peak.1 > PEAK_LIFE {
            self.peak = (delivered, now);
        }
        if let Some(limit) = &mut self.limit {
            limit.calm += span.as_secs_f64() * (delivered / self.rate).min(1.0).powi(2);
            limit.cuts = 0;
            let regrowth = if limit.is_in_doubt { REGROWTH_IN_DOUBT } else { REGROWTH };
            ceiling = ceiling.min(0.9 * limit.rate * (limit.calm / regrowth).powi(2).exp2());
        }
        self.rate = self.rate.max(ceiling);
    }

    /// Leaves room for the queue, of so many seconds, to drain in about one. A line whose queue is full drops bytes that
    /// seem to have got through, so each further cut is deeper.
    fn cut(&mut self, now: Time, delivered: f64, queue: f64) {
        let cuts = self.limit.as_ref().map_or(0, |limit| limit.cuts) + 1;
        let rate = (delivered * (1.0 - self.loss)).min(self.rate);
        self.rate = (rate * (1.0 - queue).min(0.9f64.powi(cuts)).max(0.5)).max(RATE_MIN);
        let is_in_doubt = self.is_prone_to_stalls(now) && self.peak.0 > 2.0 * rate;
        self.limit = Some(Limit { rate, found_at: now, cuts, queue, calm: 0.0, is_in_doubt });
        (self.queues, self.span_start, self.loss) = Default::default();
    }
}
