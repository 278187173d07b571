//! Network coordinates, from which any two nodes' round trip can be estimated.

use std::time::Duration;

use minicbor::{Decode, Encode};

pub const DIMENSIONS: usize = 4;

/// A point in a space whose distances are round trips, and a height above it, as in Vivaldi. In milliseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Encode, Decode)]
pub struct Position {
    #[n(0)]
    pub point: [i16; DIMENSIONS],
    /// What the node's own line adds to every round trip.
    #[n(1)]
    pub height: u16,
    /// How far the rest of the ring is: a mean of round trips in which the longest count most.
    #[n(2)]
    pub remoteness: u16,
}

impl Position {
    /// The part of a round trip that lies between the two nodes' own lines.
    pub fn distance_ms(self, other: Position) -> u32 {
        self.distance_squared(other).sqrt() as u32
    }

    pub(crate) fn distance_squared(self, other: Position) -> f32 {
        let gaps = self.point.into_iter().zip(other.point).map(|(a, b)| f32::from(a) - f32::from(b));
        gaps.map(|gap| gap * gap).sum()
    }

    pub fn round_trip_ms(self, other: Position) -> u32 {
        self.distance_ms(other) + u32::from(self.height) + u32::from(other.height)
    }

    pub fn round_trip_to(self, other: Position) -> Duration {
        Duration::from_millis(self.round_trip_ms(other).into())
    }
}
