//! A home line that has gone bad, and not dead.

use crate::uplink::{DATAGRAM_OVERHEAD, Lane, Shape};
use crate::{MS, Micros, SECOND};

/// What a throttled line holds. It drops the rest.
const BUFFER: Micros = 100 * MS;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Line {
    #[default]
    Good,
    /// All that the machine sends waits this long in the modem.
    Bloated(Micros),
    /// It loses this share of the packets, each way.
    Lossy(f32),
    /// It carries so many bytes a second, each way.
    Throttled(u64),
    /// Of what the machine sends, this share is lost, and the rest waits this long.
    Faint(f32, Micros),
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Way {
    Out,
    In,
}

impl Line {
    /// When a packet that reaches the line `at` that time is through it, if ever. `free_at` is by [`Way`].
    pub(crate) fn carry(
        self,
        (way, free_at): (Way, &mut [Micros; 2]),
        at: Micros,
        len: impl Fn() -> usize,
        rng: &mut fastrand::Rng,
    ) -> Option<Micros> {
        // A packet is lost with any of its datagrams, but a flow makes good most of its losses.
        let datagrams = || {
            Some(Shape::of(len() - DATAGRAM_OVERHEAD, false))
                .filter(|it| it.lane == Lane::Datagram)
                .map_or(1, |it| it.datagrams)
        };
        let mut survives = |share: f32| rng.f32() < (1.0 - share).powi(datagrams() as i32);
        match self {
            Line::Bloated(wait) if way == Way::Out => Some(at + wait),
            Line::Faint(share, wait) if way == Way::Out => survives(share).then_some(at + wait),
            Line::Good | Line::Bloated(_) | Line::Faint(..) => Some(at),
            Line::Lossy(share) => survives(share).then_some(at),
            Line::Throttled(rate) => {
                let free_at = &mut free_at[way as usize];
                (*free_at <= at + BUFFER).then(|| {
                    *free_at = at.max(*free_at) + len() as u64 * SECOND / rate;
                    *free_at
                })
            }
        }
    }
}
