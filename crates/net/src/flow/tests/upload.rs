//! A household's endless TCP upload, under CUBIC (RFC 9438).

use std::collections::VecDeque;

use super::link::Link;
use crate::flow::Seconds;

const SEGMENT_LEN: usize = 1500;
const BETA: f64 = 0.7;
const C: f64 = 0.4;

pub struct Upload {
    round_trip: Seconds,
    /// In segments, as are the next two.
    window: f64,
    reno_window: f64,
    /// The window before the last loss, and when that was.
    loss: Option<(f64, Seconds)>,
    /// For each segment: when its fate will be known, when it was sent, and whether it got through.
    flights: VecDeque<(Seconds, Seconds, bool)>,
    last_left: Seconds,
    pub delivered: f64,
}

impl Upload {
    pub fn new(round_trip: Seconds) -> Upload {
        Upload {
            round_trip,
            window: 10.0,
            reno_window: 10.0,
            loss: None,
            flights: VecDeque::new(),
            last_left: 0.0,
            delivered: 0.0,
        }
    }

    pub fn step(&mut self, link: &mut Link, now: Seconds) {
        while let Some((_, sent_at, got_through)) = self.flights.pop_front_if(|(at, ..)| *at <= now) {
            self.delivered += if got_through { SEGMENT_LEN as f64 } else { 0.0 };
            match self.loss {
                Some((_, lost_at)) if sent_at < lost_at => {}
                _ if !got_through => {
                    self.loss = Some((self.window, now));
                    self.window = (BETA * self.window).max(2.0);
                    self.reno_window = self.window;
                }
                None => self.window += 1.0,
                Some((peak, lost_at)) => {
                    let cubic = C * (now - lost_at - (peak * (1.0 - BETA) / C).cbrt()).powi(3) + peak;
                    self.reno_window += 3.0 * (1.0 - BETA) / (1.0 + BETA) / self.window;
                    self.window = self
                        .reno_window
                        .max(self.window + ((cubic - self.window) / self.window).clamp(0.0, 0.5));
                }
            }
        }
        while self.flights.len() < self.window as usize {
            let left = link.pass(0, SEGMENT_LEN, now);
            self.last_left = left.unwrap_or(self.last_left.max(now));
            self.flights.push_back((self.last_left + self.round_trip, now, left.is_some()));
        }
    }
}
