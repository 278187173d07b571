//! Notices a queue that stays short because it drops packets, as a cable modem's does.
//!
//! Behind such a queue, a household's TCP upload backs off for a copy that looks only at long delays. So the least delay
//! of a short window is watched, over all paths together. Jitter hardly raises that, and a queue at the uplink does.

use super::Seconds;

/// A managed queue drops packets from 5 ms on, so this must be less.
const STANDING: Seconds = 0.003;
const WINDOW: Seconds = 0.05;
const WINDOW_SAMPLES_MIN: u32 = 4;
/// A queue that drops only beyond this is long enough to be seen without help.
const SHORT: Seconds = 0.04;
/// A loss is known this long after the delay that went with it.
const LOSS_LAG: Seconds = 0.2;
/// A queue is taken for managed once pieces in it are lost this many times as often as others.
const LOSS_RATIO: f64 = 11.0;
const CALM_PIECES_REMEMBERED: f64 = 4000.0;
/// On a line without noise, delays lie within this and one packet's time.
const JITTER_USUAL: Seconds = 0.0065;
const PACKET_LEN: f64 = 1500.0;
/// A far upload can't reach so many bytes a second while it loses this share. On a slower line it may be the cause.
const FAST: f64 = 750_000.0;
const LOSSY: f64 = 0.002;
const MANAGED_FOR: Seconds = 15.0;

#[derive(Clone, Copy)]
struct Window {
    began: Seconds,
    least: Seconds,
    most: Seconds,
    samples: u32,
}

#[derive(Default)]
pub struct Strain {
    pub pieces_lost: u64,
    /// One bit for each of the last pieces, set if it was lost.
    fates: u64,
    window: Option<Window>,
    /// The least delay of any window since the last cut. What stays through a cut is not this node's to drain.
    floor: Option<Seconds>,
    /// How far the delays in one window lie apart.
    jitter: Option<Seconds>,
    standing_since: Option<Seconds>,
    /// Until then, a loss may be the work of a short queue.
    queued_until: Seconds,
    /// Those of `fates` that were lost in such a queue.
    drops: u64,
    calm_pieces: f64,
    calm_losses: f64,
    managed_until: Seconds,
    /// Since the last cut.
    has_dropped: bool,
}

impl Strain {
    pub fn note_cut(&mut self) {
        (self.window, self.floor, self.standing_since) = (None, None, None);
        self.has_dropped = false;
    }

    pub fn note_fate(&mut self, is_lost: bool, now: Seconds) {
        self.pieces_lost += u64::from(is_lost);
        (self.fates, self.drops) = (self.fates << 1 | u64::from(is_lost), self.drops << 1);
        if now >= self.queued_until {
            let kept = 1.0 - 1.0 / CALM_PIECES_REMEMBERED;
            self.calm_pieces = kept * self.calm_pieces + 1.0;
            self.calm_losses = kept * self.calm_losses + f64::from(u8::from(is_lost));
        } else if is_lost {
            self.drops |= 1;
            // A path is lossy until many pieces have shown otherwise.
            let by_chance = (self.calm_losses + 2.0) / (self.calm_pieces + 100.0);
            if f64::from(self.drops.count_ones()) / f64::from(u64::BITS) > LOSS_RATIO * by_chance {
                (self.managed_until, self.has_dropped) = (now + MANAGED_FOR, self.floor.is_some());
            }
        }
    }

    pub fn note_delay(&mut self, delay: Seconds, now: Seconds) {
        let window = self.window.get_or_insert(Window { began: now, least: delay, most: delay, samples: 0 });
        (window.least, window.most) = (window.least.min(delay), window.most.max(delay));
        window.samples += 1;
        let is_whole = |it: &mut Window| now >= it.began + WINDOW && it.samples >= WINDOW_SAMPLES_MIN;
        let Some(Window { began, least, most, .. }) = self.window.take_if(is_whole) else { return };
        let jitter = self.jitter.map_or(most - least, |mean| mean + (most - least - mean) / 16.0);
        let floor = self.floor.map_or(least, |floor| floor.min(least));
        (self.jitter, self.floor) = (Some(jitter), Some(floor));
        let margin = STANDING.max(1.2 * jitter);
        self.standing_since = self.standing_since.or(Some(began)).filter(|_| least > floor + margin);
        if (STANDING.max(0.6 * jitter)..SHORT).contains(&least) {
            self.queued_until = now + LOSS_LAG;
        }
    }

    /// Whether the bottleneck has lately dropped pieces from a short queue.
    pub fn is_managed(&self, now: Seconds) -> bool {
        now < self.managed_until
    }

    /// Whether a queue has dropped a piece since the last cut, or has stood for longer than a stalled radio takes to catch up.
    pub fn is_standing(&self, now: Seconds) -> bool {
        let windows = if self.is_managed(now) { 2.0 } else { 5.0 };
        self.has_dropped || self.standing_since.is_some_and(|since| now >= since + windows * WINDOW)
    }

    /// Whether over a third of the last pieces were lost.
    pub fn is_flooded(&self) -> bool {
        3 * self.fates.count_ones() > u64::BITS
    }

    /// Whether delays on a line of that rate vary too much to show a short queue.
    pub fn is_noisy(&self, rate: f64) -> bool {
        self.jitter.is_none_or(|jitter| jitter > JITTER_USUAL + PACKET_LEN / rate)
    }

    /// Whether more is lost with no queue than a far upload causes on a line of that rate.
    pub fn is_lossy(&self, rate: f64) -> bool {
        rate > FAST && self.calm_losses > 1.0 + LOSSY * self.calm_pieces
    }

    pub fn is_beyond_jitter(&self, delay: Seconds) -> bool {
        delay > 1.5 * self.jitter.unwrap_or(0.0)
    }
}
