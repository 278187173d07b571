//! Bringing a quorum nearer to the readers that are farthest from one.
//!
//! Remoteness judges each seat alone, but seats that are each fairly central can all lie far from one part of the world.
//! So a range's candidates stand in for the ring's readers. See journal/decisions/seats-for-far-readers.md.

use smallvec::{SmallVec, smallvec};

use super::HOSTS_MAX;
use super::set::Set;
use super::zones::Zones;
use crate::types::{Position, majority};

/// A shorter way to a quorum is no part of the tail of waits, and not worth the copies that mending it would take.
const FAR_MS: i16 = 200;
/// For each millisecond more that the farthest reader waits, against one of a member's remoteness.
const COST_PER_MS: u32 = 2;
/// So that not even the farthest reader outweighs a slow line.
const TRIP_MAX_MS: u32 = 600;

/// Each reader's round trip, less its own line, which no seat makes up for.
type Trips = [i16; HOSTS_MAX];

pub(super) struct Readers {
    /// To each candidate.
    trips: SmallVec<[Trips; HOSTS_MAX]>,
}

impl Readers {
    pub fn new(positions: &[Position]) -> Readers {
        let trips_to = |seat: &Position| {
            let trip = |reader: &Position| reader.distance_ms(*seat) + u32::from(seat.height);
            std::array::from_fn(|reader| positions.get(reader).map_or(0, trip).min(TRIP_MAX_MS) as i16)
        };
        Readers { trips: positions.iter().map(trips_to).collect() }
    }

    /// The seats after the one exchange that gains most, if any gains. It crowds no zone, and spares the first seat.
    pub fn exchange_one(&self, seats: Set, zones: &Zones, own_cost: impl Fn(usize) -> u32) -> Set {
        let (trip, reader) = self.farthest_from_quorum(seats);
        if trip <= FAR_MS {
            return seats;
        }
        let cost = |seats: Set| {
            let excess = self.farthest_from_quorum(seats).0.max(FAR_MS) - FAR_MS;
            COST_PER_MS * excess as u32 + seats.iter().map(&own_cost).sum::<u32>()
        };
        let is_nearer = |index: usize| self.trips[index][reader] < trip;
        let nearer = Set::of(self.trips.len(), |index| is_nearer(index) && !seats.has(index));
        let (crowding, mut best) = (zones.cost(seats), (cost(seats), seats));
        for far in seats.iter().skip(1).filter(|seat| !is_nearer(*seat)) {
            for other in nearer.iter().map(|near| seats.without(far).with(near)) {
                let cost = cost(other);
                if cost < best.0 && zones.cost(other) <= crowding {
                    best = (cost, other);
                }
            }
        }
        best.1
    }

    /// The longest of the readers' round trips to a quorum, and whose it is.
    fn farthest_from_quorum(&self, seats: Set) -> (i16, usize) {
        // Each reader's nearest seats are sorted side by side, which a processor does for many at once.
        let mut nearest: SmallVec<[Trips; 4]> = smallvec![[i16::MAX; HOSTS_MAX]; majority(seats.len())];
        for mut trips in seats.iter().map(|seat| self.trips[seat]) {
            for row in &mut nearest {
                for (nearer, farther) in row.iter_mut().zip(&mut trips) {
                    (*nearer, *farther) = ((*nearer).min(*farther), (*nearer).max(*farther));
                }
            }
        }
        nearest[nearest.len() - 1].into_iter().zip(0..).max().unwrap_or_default()
    }
}
