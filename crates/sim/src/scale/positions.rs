//! The positions that the nodes of a large ring would have learned as it grew.

use ringkeep_core::placement::{Sample, better_position, fit_position};
use ringkeep_core::{PeerInfo, Position};

use crate::{MS, Settings};

/// A newcomer pings its successors, and a later survey random nodes.
const FIRST_LANDMARKS: usize = 18;
const LANDMARKS: usize = 32;
/// For each join.
const REVIEWS: usize = 3;

/// Runs the nodes' own fit on round trips drawn from the network, in the order of joining.
pub(super) fn learn(nodes: &mut [&mut PeerInfo], settings: &Settings, rng: &mut fastrand::Rng) {
    rng.shuffle(nodes);
    let mut positions = vec![Position::default()];
    let survey = |node: usize, count: usize, positions: &[Position], rng: &mut fastrand::Rng| {
        let sample = |_| {
            let landmark = rng.usize(..positions.len());
            let (here, there) = (nodes[node].contact.addr, nodes[landmark].contact.addr);
            let took = settings.one_way(rng, here, there) + settings.one_way(rng, there, here);
            (landmark != node)
                .then(|| Sample { landmark: positions[landmark], round_trip_ms: took as f32 / MS as f32 })
        };
        (0..count).filter_map(sample).collect::<Vec<Sample>>()
    };
    for newcomer in 1..nodes.len() {
        let samples = survey(newcomer, FIRST_LANDMARKS, &positions, rng);
        positions.extend(fit_position(&samples));
        for _ in 0..REVIEWS {
            let node = rng.usize(..positions.len());
            let samples = survey(node, LANDMARKS, &positions, rng);
            positions[node] = better_position(positions[node], &samples).unwrap_or(positions[node]);
        }
    }
    nodes.iter_mut().zip(positions).for_each(|(node, position)| node.set_position(position));
}
