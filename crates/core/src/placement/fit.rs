//! Finding a node's position from its round trips to nodes that have one.
//!
//! Unlike in Vivaldi, a node is fitted to the others' published positions, and not to moving ones. They
//! anchor the space, so a position stays true for as long as the node's paths do.

use std::array::from_fn;

use crate::types::{DIMENSIONS, Position};

const STEPS: usize = 80;
/// A sample that is off by more pulls no harder, as some paths fit no space and some positions are wrong.
const OUTLIER_MS: f32 = 8.0;
/// A published position stands until its mean error is this much and half again above the best one's.
const GAIN_MIN_MS: f32 = 8.0;
/// A landmark with a shorter round trip is a neighbour, and one that seems farther by as much again is misplaced.
const NEIGHBOUR_MS: f32 = 50.0;

#[derive(Clone, Copy, Debug)]
pub struct Sample {
    pub landmark: Position,
    pub round_trip_ms: f32,
}

impl Sample {
    /// Near landmarks count for more, since zones rest on short distances.
    fn weight(&self) -> f32 {
        1.0 / (self.round_trip_ms + 50.0)
    }

    fn excess_over(&self, position: Position) -> f32 {
        self.round_trip_ms - position.round_trip_ms(self.landmark) as f32
    }
}

fn mean_error(position: Position, samples: &[Sample]) -> f32 {
    let errors = samples.iter().map(|sample| sample.excess_over(position).abs() * sample.weight());
    errors.sum::<f32>() / samples.iter().map(Sample::weight).sum::<f32>()
}

/// `None` if there are no samples. It descends from several starts, as one may end in a mirror image. Nothing is
/// random, so that neighbours whose landmarks leave a choice make the same one.
pub fn fit_position(samples: &[Sample]) -> Option<Position> {
    let mut nearest = samples.to_vec();
    nearest.sort_by(|a, b| a.round_trip_ms.total_cmp(&b.round_trip_ms));
    let fits = nearest.iter().cycle().take(DIMENSIONS).enumerate().map(|(turn, start)| {
        let offset = |axis| start.round_trip_ms * if axis == turn { 0.25 } else { 0.02 };
        let point = from_fn(|axis| f32::from(start.landmark.point[axis]) + offset(axis));
        descend(point, (nearest[0].round_trip_ms / 2.0).min(15.0), samples)
    });
    let judged = fits.map(|fit| (fit, mean_error(fit, samples)));
    judged.reduce(|best, next| if next.1 + 1.0 < best.1 { next } else { best }).map(|(fit, _)| fit)
}

fn descend(mut point: [f32; DIMENSIONS], mut height: f32, samples: &[Sample]) -> Position {
    for _ in 0..STEPS {
        let (mut push, mut lift, mut weights) = ([0.0; DIMENSIONS], 0.0, 0.0);
        for sample in samples {
            let away: [f32; DIMENSIONS] =
                from_fn(|axis| point[axis] - f32::from(sample.landmark.point[axis]));
            let distance = away.iter().map(|gap| gap * gap).sum::<f32>().sqrt().max(0.01);
            let excess = sample.round_trip_ms - distance - height - f32::from(sample.landmark.height);
            let weight = sample.weight() / excess.abs().max(OUTLIER_MS);
            push = from_fn(|axis| push[axis] + weight * excess * away[axis] / distance);
            (lift, weights) = (lift + weight * excess, weights + weight);
        }
        point = from_fn(|axis| point[axis] + 1.2 * push[axis] / weights);
        height = (height + 0.3 * lift / weights).max(0.0);
    }
    Position {
        point: point.map(|at| at.round() as i16),
        height: height.round() as u16,
        remoteness: remoteness(samples),
    }
}

fn remoteness(samples: &[Sample]) -> u16 {
    // A landmark's own slow line is as far from everyone.
    let reach = |sample: &Sample| (sample.round_trip_ms - f32::from(sample.landmark.height)).max(0.0);
    let fourth_powers: f32 = samples.iter().map(|sample| (reach(sample) * reach(sample)).powi(2)).sum();
    (fourth_powers / samples.len() as f32).sqrt().sqrt() as u16
}

/// A position to publish in place of the present one, if the samples leave no doubt that it is better.
pub fn better_position(present: Position, samples: &[Sample]) -> Option<Position> {
    // What all round trips have gained alike may be a queue, and copying is what fills queues.
    let mut excesses: Vec<f32> = samples.iter().map(|sample| sample.excess_over(present)).collect();
    excesses.sort_by(f32::total_cmp);
    let queue = *excesses.get(excesses.len() / 2)? as u16;
    let queued = Position { height: present.height.saturating_add(queue), ..present };
    let error = mean_error(present, samples).min(mean_error(queued, samples));
    let best = (error > GAIN_MIN_MS).then(|| fit_position(samples))??;
    let best_error = mean_error(best, samples);
    let is_plain = error > 1.5 * best_error + GAIN_MIN_MS;
    let joins_neighbours =
        is_region_split(present, samples) && best.distance_ms(present) as f32 > NEIGHBOUR_MS;
    (is_plain || (joins_neighbours && best_error < error)).then_some(best)
}

/// The nodes of one region can settle on two points that mirror each other. If the halves are about equal, none
/// gains much by a move, yet the region would count as two zones.
fn is_region_split(position: Position, samples: &[Sample]) -> bool {
    let neighbours = samples.iter().filter(|sample| sample.round_trip_ms < NEIGHBOUR_MS);
    let misplaced = neighbours.clone().filter(|sample| sample.excess_over(position) < -NEIGHBOUR_MS).count();
    misplaced > 1 && 3 * misplaced >= neighbours.count()
}
