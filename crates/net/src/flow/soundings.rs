//! Measures an uplink that is busy with values for many peers, as under an import into a large ring.
//!
//! Each such path is over before its gauge could judge it. So a few near peers are sent *soundings* meanwhile: probes
//! that wait in the same queue as the values. A buffer that is too short to show in them is told by all paths' losses.

use super::Seconds;
use super::gauge::LOSSES_MAX;
use super::path::Path;

/// Fewer are each busy for long enough.
const CROWD: usize = 16;
/// A queue is the uplink's only if all of them meet it.
const SOUNDED: usize = 3;
const GAP: Seconds = 0.008;
const PERIOD: Seconds = 0.1;
const SILENCE_MAX: Seconds = 1.0;
/// By then, most losses are known.
const LOSS_LAG: Seconds = 0.6;
/// How far the rate may run ahead of what gets through, but for a while after a flood.
const LEAD: f64 = 1.5;
const WARY_FOR: Seconds = 30.0;

/// What all paths have carried so far.
#[derive(Clone, Copy, Default)]
pub struct Totals {
    pub bytes: f64,
    /// With short messages, which nobody acknowledges.
    pub bytes_through: f64,
    pub pieces_acked: u64,
    pub pieces_lost: u64,
}

#[derive(Default)]
pub struct Soundings {
    period: (Seconds, Totals),
    /// Bytes a second in the last periods, the latest first.
    through: [f64; 4],
    /// `None` unless the uplink is busy.
    due_at: Option<Seconds>,
    turn: usize,
    flooded_at: Option<Seconds>,
}

impl Soundings {
    /// `rate` is the uplink's. Returns the bytes a second that got through, if that rate floods it.
    pub fn review(
        &mut self,
        paths: &mut [Path],
        totals: Totals,
        (rate, last_value_at): (f64, Seconds),
        now: Seconds,
    ) -> Option<f64> {
        (now >= self.period.0 + PERIOD).then_some(())?;
        let (began, before) = std::mem::replace(&mut self.period, (now, totals));
        let sent = (totals.bytes - before.bytes) / (now - began);
        let is_busy = paths.len() >= CROWD && last_value_at > began && 2.0 * sent >= rate;
        self.due_at = is_busy.then_some(now);
        choose(paths, if is_busy { SOUNDED } else { 0 }, now);

        let lost = totals.pieces_lost - before.pieces_lost;
        let known = lost + totals.pieces_acked.saturating_sub(before.pieces_acked);
        let is_losing = lost * u64::from(u64::BITS) >= u64::from(LOSSES_MAX) * known.max(u64::BITS.into());
        self.through.rotate_right(1);
        self.through[0] = (totals.bytes_through - before.bytes_through) / (now - began);
        let is_news = self.flooded_at.is_none_or(|at| began > at + LOSS_LAG);
        (is_busy && is_news && is_losing).then(|| {
            self.flooded_at = Some(now);
            self.steady_through()
        })
    }

    /// The place of the path that is to be sounded now.
    pub fn take_due(&mut self, paths: &[Path], now: Seconds) -> Option<usize> {
        self.due_at.filter(|at| now >= *at)?;
        (self.due_at, self.turn) = (Some(now + GAP), (self.turn + 1) % SOUNDED);
        paths.iter().enumerate().filter(|(_, path)| path.is_sounded).nth(self.turn).map(|(place, _)| place)
    }

    /// The most that the rate may grow to. No one path sees enough pieces to tell that a calm queue is dropping them.
    pub fn ceiling(&self, now: Seconds) -> f64 {
        let is_wary = self.flooded_at.is_some_and(|at| now < at + WARY_FOR);
        self.due_at
            .map_or(f64::INFINITY, |_| if is_wary { self.steady_through() } else { LEAD * self.through[0] })
    }

    /// A few percent too high, as short pieces count in full. That lets a wary rate creep up.
    fn steady_through(&self) -> f64 {
        self.through.iter().sum::<f64>() / self.through.len() as f64
    }
}

/// Whether a queue that one sounded path has met is further on, as another is calm beside it.
pub fn is_any_calm(paths: &[Path], now: Seconds) -> bool {
    paths.iter().any(|path| path.is_sounded && path.calm.is_some_and(|(at, _)| now < at + PERIOD))
}

/// Those that answer stay, as their gauges know the delay without a queue.
fn choose(paths: &mut [Path], wanted: usize, now: Seconds) {
    let answers = |path: &Path| path.pieces_acked > 0 && now < path.waiting_since + SILENCE_MAX;
    paths.iter_mut().for_each(|path| path.is_sounded &= path.in_flight() == 0 || answers(path));
    for _ in paths.iter().filter(|path| path.is_sounded).count()..wanted {
        let others = paths.iter_mut().filter(|path| !path.is_sounded && answers(path));
        if let Some(nearest) = others.min_by(|one, other| one.round_trip().total_cmp(&other.round_trip())) {
            nearest.is_sounded = true;
        }
    }
}
