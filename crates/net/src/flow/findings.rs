//! What queues have shown of the uplink's rate. Any one of them may have been at a peer, or someone else's.

use ringkeep_core::NodeKey;

use super::Seconds;

const AGREEING: usize = 3;
/// A link delivers the same rate every time. Crowds and noise don't.
pub const SPREAD_MAX: f64 = 1.15;
const KEPT: usize = 6;
const LIFE: Seconds = 600.0;

#[derive(Default)]
pub struct Findings {
    /// The newest first.
    bottlenecks: Vec<(NodeKey, f64, Seconds)>,
    /// The last rates of two paths, calm or not.
    rates: [(Option<NodeKey>, f64); 2],
}

impl Findings {
    /// Returns the last rate on another path.
    pub fn note_rate(&mut self, peer: NodeKey, rate: f64) -> f64 {
        let other = self.rates[usize::from(self.rates[0].0 == Some(peer))];
        self.rates = [(Some(peer), rate), other];
        other.1
    }

    pub fn note_calm(&mut self, peer: NodeKey, rate: f64) {
        if rate > self.rates[0].1.max(self.rates[1].1) {
            self.note_rate(peer, rate);
        }
        self.bottlenecks.retain(|(_, found, _)| rate < found * SPREAD_MAX * SPREAD_MAX);
    }

    pub fn note_bottleneck(&mut self, peer: NodeKey, rate: f64, now: Seconds) {
        // One long copy must not crowd out what other peers found.
        if let Some(at) = (0..self.bottlenecks.len()).filter(|at| self.bottlenecks[*at].0 == peer).nth(1) {
            self.bottlenecks.remove(at);
        }
        self.bottlenecks.truncate(KEPT - 1);
        self.bottlenecks.insert(0, (peer, rate, now));
    }

    /// The rate at which queues on the way to different peers have agreed.
    pub fn confirmed(&self, now: Seconds) -> Option<f64> {
        let rates = || self.bottlenecks.iter().filter(|(.., at)| now < at + LIFE).map(|(_, rate, _)| *rate);
        let is_agreed =
            |low: &f64| rates().filter(|rate| (*low..low * SPREAD_MAX).contains(rate)).count() >= AGREEING;
        rates().filter(is_agreed).max_by(f64::total_cmp)
    }
}
