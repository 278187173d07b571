//! The last choice of holders. A claim steers at each answer and each timer, and its candidates seldom change.

use std::sync::Arc;

use crate::placement;
use crate::types::Peer;

#[derive(Clone, Debug, Default)]
pub struct Seating {
    candidates: Vec<Peer>,
    count: u8,
    holders: Vec<Peer>,
}

impl Seating {
    /// As [`placement::replicas`], of nodes that are all eligible.
    pub fn choose<'a>(&mut self, clockwise: impl Iterator<Item = &'a Peer> + Clone, count: u8) -> &[Peer] {
        // Records that are equal may yet differ in their positions.
        let address = |peer: &Peer| Arc::as_ptr(&peer.0);
        if count != self.count || !clockwise.clone().map(address).eq(self.candidates.iter().map(address)) {
            (self.candidates, self.count) = (clockwise.cloned().collect(), count);
            self.holders = placement::replicas(&self.candidates, count.into(), |_| true);
        }
        &self.holders
    }
}

#[test]
fn a_choice_follows_a_record_that_has_only_gained_its_profile() {
    use crate::types::{Fitness, test_peer};
    let mut ring = Vec::from_iter((1..=5).map(|key| test_peer(key, &key.to_string())));
    let mut seating = Seating::default();
    assert_eq!(seating.choose(ring.iter(), 3), &ring[..3]);
    let mut unfit = (*ring[1]).clone();
    unfit.set_fitness(Fitness::Unfit);
    assert_eq!(unfit, *ring[1]);
    ring[1] = Peer::new(unfit);
    assert!(!seating.choose(ring.iter(), 3).contains(&ring[1]));
    assert_eq!(seating.choose(ring.iter(), 5), ring);
}
