//! How long readers would wait for a quorum of a roster.
//!
//! IDs are random, so a range's candidates are a fair sample of where nodes are. They stand in for its readers,
//! which spares the ring from agreeing on a map.

use super::HOSTS_MAX;
use super::set::Set;
use crate::types::{Position, majority};

/// Milliseconds, for each reader. The width is fixed, so that the compiler works on all readers at once.
type Waits = [i16; HOSTS_MAX];

const WAIT_MAX: u32 = 4000;

pub(super) struct Distances {
    /// By candidate.
    waits: [Waits; HOSTS_MAX],
    readers: usize,
    quorum: usize,
}

impl Distances {
    pub fn new(positions: &[Position], replicas: usize) -> Distances {
        let mut waits = [[0; HOSTS_MAX]; HOSTS_MAX];
        for (row, member) in waits.iter_mut().zip(positions) {
            for (wait, reader) in row.iter_mut().zip(positions) {
                // A reader's own line costs the same whatever the roster.
                *wait = (member.distance_ms(*reader) + u32::from(member.height)).min(WAIT_MAX) as i16;
            }
        }
        Distances { waits, readers: positions.len(), quorum: majority(replicas) }
    }

    /// The root mean square over readers, in which the far ones count most.
    pub fn wait(&self, seats: Set) -> f32 {
        self.waits_with_one_more(seats.without(0))(0)
    }

    /// [`Distances::wait`] for these seats and any one candidate more.
    pub fn waits_with_one_more(&self, seats: Set) -> impl Fn(usize) -> f32 {
        // Each reader's nearest members, in order.
        let mut nearest = [[WAIT_MAX as i16; HOSTS_MAX]; HOSTS_MAX / 2 + 1];
        for mut farther in seats.iter().map(|seat| self.waits[seat]) {
            for rank in &mut nearest[..self.quorum] {
                for (held, offered) in rank.iter_mut().zip(&mut farther) {
                    (*held, *offered) = ((*held).min(*offered), (*held).max(*offered));
                }
            }
        }
        let (least, most) = (nearest[self.quorum - 2], nearest[self.quorum - 1]);
        move |candidate| {
            let wait = |reader: usize| self.waits[candidate][reader].min(most[reader]).max(least[reader]);
            let squares: i32 = (0..HOSTS_MAX).map(|reader| i32::from(wait(reader)).pow(2)).sum();
            (squares as f32 / self.readers as f32).sqrt()
        }
    }
}
