//! A controller for quinn that follows queueing delay, bears random loss, and starts with a long window.

use std::any::Any;
use std::sync::Arc;
use std::time::{Duration, Instant};

use quinn_proto::RttEstimator;
use quinn_proto::congestion::{Controller, ControllerFactory};

const WINDOW_FIRST: f64 = 80_000.0;
const WINDOW_MIN: f64 = 2_600.0;
/// A loss in a queue of this many seconds is the queue's work.
const STANDING: f64 = 0.004;
const LOSS_MAX: f64 = 0.09;

#[derive(Clone)]
pub struct Yielding {
    /// Seconds of queue.
    target: f64,
    window: f64,
    is_starting: bool,
    base: Duration,
    round: Option<Round>,
}

#[derive(Clone)]
struct Round {
    began: Instant,
    least: Duration,
    acked: f64,
    lost: f64,
}

impl Yielding {
    pub fn new(target: f64) -> Yielding {
        Yielding { target, window: WINDOW_FIRST, is_starting: true, base: Duration::MAX, round: None }
    }

    fn judge(&mut self, round: Round, now: Instant, is_app_limited: bool) {
        let (base, queue) = (self.base.as_secs_f64(), (round.least - self.base).as_secs_f64());
        let is_dropping =
            round.lost > LOSS_MAX * round.acked.max(WINDOW_FIRST) || round.lost > 0.0 && queue > STANDING;
        if self.is_starting {
            if is_dropping || queue > self.target {
                self.is_starting = false;
                self.window = self.window.min(round.acked / (now - round.began).as_secs_f64() * base);
            }
        } else if is_dropping {
            self.window *= 0.7;
        } else if queue > self.target || !is_app_limited {
            self.window *= 1.0 + ((self.target - queue) / (base + queue)).clamp(-0.5, 0.25);
        }
        self.window = self.window.max(WINDOW_MIN);
    }
}

impl Controller for Yielding {
    fn on_ack(&mut self, now: Instant, sent: Instant, bytes: u64, is_app_limited: bool, _: &RttEstimator) {
        let took = now - sent;
        self.base = self.base.min(took);
        let round = self.round.get_or_insert(Round { began: now, least: took, acked: 0.0, lost: 0.0 });
        (round.least, round.acked) = (round.least.min(took), round.acked + bytes as f64);
        if self.is_starting && !is_app_limited && (took - self.base).as_secs_f64() < self.target {
            self.window += bytes as f64;
        }
        if let Some(round) = self.round.take_if(|round| sent > round.began) {
            self.judge(round, now, is_app_limited);
        }
    }

    fn on_congestion_event(&mut self, _: Instant, _: Instant, _: bool, lost_bytes: u64) {
        self.round.iter_mut().for_each(|round| round.lost += lost_bytes as f64);
    }

    fn on_mtu_update(&mut self, _: u16) {}

    fn window(&self) -> u64 {
        self.window as u64
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn initial_window(&self) -> u64 {
        WINDOW_FIRST as u64
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

impl ControllerFactory for Yielding {
    fn build(self: Arc<Self>, _: Instant, _: u16) -> Box<dyn Controller> {
        self.clone_box()
    }
}
