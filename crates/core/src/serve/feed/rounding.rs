//! Fits a follower's place in every range into a cursor. Rounding down is safe, and costs repeats.

use crate::types::{CURSOR_STEPS_MAX, Era, Id, Since, Span, Tick};

/// So many fit a URL, and are never rounded.
pub(super) const STEPS_SHORT: usize = 128;
/// A cursor is longer than that only if it would otherwise repeat more seconds of the whole ring's changes.
const REPEATS_MAX: f64 = 30.0;
const TOLERANCE_MIN: f64 = 0.002;
/// What it costs to send a span again whole, in seconds of its changes.
const REREAD_COST: f64 = 1e6;

/// The share of the ring that a span is.
pub(super) fn share(span: Span) -> f64 {
    ((span.last.0 - span.first.0) >> 64) as u64 as f64 / u64::MAX as f64
}

/// `places` must tile the ring. A full reply holds `reply_seconds` of the ring's changes, and most of the next must be
/// new, or a follower that goes from node to node would never catch up.
pub(super) fn round_down(places: &[(Span, Since)], reply_seconds: f64) -> Vec<(Id, Since)> {
    let repeats_max = REPEATS_MAX.min(reply_seconds / 4.0);
    let mut steps = Vec::from_iter(places.iter().map(|(span, since)| (span.first, *since)));
    let mut tolerance = TOLERANCE_MIN;
    while steps.len() > STEPS_SHORT {
        let (fewer, repeats) = join(places, tolerance);
        if repeats > repeats_max && steps.len() <= CURSOR_STEPS_MAX {
            break;
        }
        (steps, tolerance) = (fewer, 4.0 * tolerance);
    }
    steps
}

/// Joins neighbours while each step repeats no more than `tolerance`. Also returns what all of them repeat.
fn join(places: &[(Span, Since)], tolerance: f64) -> (Vec<(Id, Since)>, f64) {
    let (mut steps, mut total) = (Vec::<(Id, Since)>::new(), 0.0);
    let (mut width, mut repeats) = (0.0, 0.0);
    for &(span, since) in places {
        if let Some((_, step)) = steps.last_mut() {
            let lower = lowest(*step, since);
            let more = width * gap(*step, lower) + share(span) * gap(since, lower);
            if repeats + more <= tolerance {
                (*step, width, repeats, total) = (lower, width + share(span), repeats + more, total + more);
                continue;
            }
        }
        steps.push((span.first, since));
        (width, repeats) = (share(span), 0.0);
    }
    (steps, total)
}

pub(super) fn era(since: Since) -> Option<Era> {
    if let Since::Tick { era, .. } = since { era } else { None }
}

/// The two ticks, if they can be compared.
pub(super) fn ticks(one: Since, other: Since) -> Option<(Tick, Tick)> {
    match (one, other) {
        (Since::Tick { tick, recovered_at, .. }, Since::Tick { tick: theirs, recovered_at: same, .. }) => {
            // Between two eras, a step must hide none that either span has begun since.
            let hides_none =
                |(one, other): (Era, Era)| one == other || one.across(other).is_well_before(tick.min(theirs));
            (recovered_at == same && era(one).zip(era(other)).is_none_or(hides_none))
                .then_some((tick, theirs))
        }
        _ => None,
    }
}

/// What brings all that either lacks.
pub(super) fn lowest(one: Since, other: Since) -> Since {
    match one.min(other) {
        lower if one == Since::Now || other == Since::Now => lower,
        Since::Tick { tick, recovered_at, .. } if ticks(one, other).is_some() => Since::Tick {
            tick,
            recovered_at,
            era: era(one).zip(era(other)).map(|(one, other)| one.across(other)),
        },
        _ => Since::Ever,
    }
}

pub(super) fn gap(since: Since, lower: Since) -> f64 {
    match ticks(since, lower) {
        Some((high, low)) => (high - low).as_secs_f64(),
        None if since == lower => 0.0,
        None => REREAD_COST,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(seconds: f64, recovered_at: u64) -> Since {
        Since::Tick {
            tick: Tick(1 << 50) + std::time::Duration::from_secs_f64(seconds),
            recovered_at,
            era: Some(Era::default()),
        }
    }

    /// The steps for so many ranges, and the seconds of the ring's changes that they repeat.
    fn rounded(ranges: u128, since: impl FnMut(u128) -> Since) -> (usize, f64) {
        rounded_for(f64::INFINITY, ranges, since)
    }

    fn rounded_for(reply_seconds: f64, ranges: u128, mut since: impl FnMut(u128) -> Since) -> (usize, f64) {
        let width = u128::MAX / ranges;
        let span =
            |n| Span::new(Id(n * width), if n + 1 == ranges { Id::MAX } else { Id((n + 1) * width - 1) });
        let places = Vec::from_iter((0..ranges).map(|n| (span(n), since(n))));
        let steps = round_down(&places, reply_seconds);
        let repeats = places.iter().map(|&(span, exact)| {
            let (_, step) = steps[steps.partition_point(|(first, _)| *first <= span.first) - 1];
            assert_eq!(lowest(exact, step), step, "a step is ahead of a range");
            share(span) * gap(exact, step)
        });
        (steps.len(), repeats.sum())
    }

    #[test]
    fn a_small_ring_is_not_rounded() {
        assert_eq!(rounded(128, |n| at(n as f64, 0)), (128, 0.0));
    }

    #[test]
    fn ranges_that_are_down_ahead_or_recovered_leave_a_cursor_short() {
        let mut rng = fastrand::Rng::with_seed(1);
        let (steps, repeats) = rounded(20_000, |n| match n {
            _ if n % 4000 == 7 => at(0.0, 0),
            _ if n % 4000 == 900 => at(86_400.0, 9),
            _ if n % 60 == 0 => at(86_400.0 + 600.0 * rng.f64(), 0),
            _ => at(86_400.0 + 3.0 * rng.f64(), 0),
        });
        assert!(steps <= STEPS_SHORT && repeats <= REPEATS_MAX, "{steps} steps repeat {repeats} s");
    }

    #[test]
    fn eras_share_a_step_only_once_they_are_old() {
        let in_era = |began: u64, seconds: u64| {
            let [began, tick] = [began, seconds].map(|it| Tick(1 << 50) + crate::types::secs(it));
            Since::Tick {
                tick,
                recovered_at: 0,
                era: Some(Era::default().next(began, crate::types::Boot(1))),
            }
        };
        assert_eq!(lowest(at(0.0, 0), in_era(10, 9000)), Since::Ever);
        let (steps, repeats) = rounded(20_000, |n| in_era(n as u64 % 100, 9000));
        assert!(steps <= STEPS_SHORT && repeats == 0.0, "{steps} steps repeat {repeats} s");
    }

    #[test]
    fn most_of_a_busy_rings_next_reply_is_new() {
        let (_, repeats) = rounded_for(5.0, 250, |n| at((n * 7 % 20) as f64, 0));
        assert!(repeats < 2.5, "{repeats} s are repeated");
    }

    #[test]
    fn an_outage_makes_it_longer_and_nothing_too_long() {
        let (steps, repeats) = rounded(20_000, |n| at(if n % 143 == 0 { 0.0 } else { 3600.0 }, 0));
        assert!(steps > STEPS_SHORT && repeats <= REPEATS_MAX, "{steps} steps repeat {repeats} s");
        assert!(rounded(20_000, |n| at(0.0, n as u64)).0 <= CURSOR_STEPS_MAX);
    }
}
