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
        if !crate::x(8)
            || count != self.count
            || !clockwise.clone().map(address).eq(self.candidates.iter().map(address))
        {
            (self.candidates, self.count) = (clockwise.cloned().collect(), count);
            self.holders = placement::replicas(&self.candidates, count.into(), |_| true);
        }
        &self.holders
    }
}
