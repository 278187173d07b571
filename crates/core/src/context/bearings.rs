//! How far the places that this node has heard from really are.
//!
//! Routes bend, so no positions fit them all: from Oceania, South Asia can seem 80 ms farther than it is. What one
//! node of a place has shown holds for its neighbours too.

use std::time::Duration;

use crate::types::Position;

const PLACES_MAX: usize = 48;

#[derive(Clone, Copy)]
struct Place {
    landmark: Position,
    round_trip_ms: i32,
}

/// The place that was last heard from comes last.
#[derive(Clone, Default)]
pub(super) struct Bearings(Vec<Place>);

impl Bearings {
    fn nearest(&self, to: Position, within_ms: f32) -> Option<usize> {
        let squares = self.0.iter().map(|it| it.landmark.distance_squared(to)).enumerate();
        squares.filter(|(_, it)| *it < within_ms * within_ms).min_by(|a, b| a.1.total_cmp(&b.1)).map(|(at, _)| at)
    }

    pub fn note(&mut self, own: Position, landmark: Position, took: Duration) {
        let mut round_trip_ms = took.as_millis() as i32;
        if let Some(at) = self.nearest(landmark, crate::dial(4) as f32) {
            // A queue or a loss only ever adds, so a longer trip is believed slowly.
            let expected = self.0.remove(at).corrected(own, landmark);
            round_trip_ms = round_trip_ms.min(expected + (round_trip_ms - expected) / 4);
        } else if self.0.len() == PLACES_MAX {
            self.0.remove(0);
        }
        self.0.push(Place { landmark, round_trip_ms });
    }

    pub fn round_trip(&self, own: Position, other: Position) -> Duration {
        match self.nearest(other, crate::dial(5) as f32) {
            Some(at) => Duration::from_millis(self.0[at].corrected(own, other) as u64),
            None => own.round_trip_to(other),
        }
    }
}

impl Place {
    /// Positions are seldom off by half, and one slow node must not hide its neighbours.
    fn corrected(self, own: Position, other: Position) -> i32 {
        let predicted = own.round_trip_ms(other) as i32;
        let excess = self.round_trip_ms - own.round_trip_ms(self.landmark) as i32;
        predicted + excess.clamp(-predicted / 2, predicted / 2)
    }
}
