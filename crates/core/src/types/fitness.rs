//! What a node's record says of its line.

use std::fmt;

use crate::types::{Features, PeerInfo};

// Among the features, which every node passes on whole.
const SLOW: Features = Features(1 << 17);
const UNFIT: Features = Features(1 << 18);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fitness {
    Good,
    /// The node orders no writes, if another member can.
    Slow,
    /// It has long been slow, and also gives up its seats outside its own range.
    Unfit,
}

impl fmt::Display for Fitness {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Fitness::Good => "this node answers as promptly as its fellows again, and takes its work back",
            Fitness::Slow => "this node answers much later than its fellows, so they order its range's writes for now",
            Fitness::Unfit => "this node has long answered much later than its fellows, so it keeps only its own range for now",
        })
    }
}

impl PeerInfo {
    pub fn fitness(&self) -> Fitness {
        match (self.supports(SLOW), self.supports(UNFIT)) {
            (_, true) => Fitness::Unfit,
            (true, false) => Fitness::Slow,
            (false, false) => Fitness::Good,
        }
    }

    pub(crate) fn set_fitness(&mut self, fitness: Fitness) {
        let flags = [0, SLOW.0, UNFIT.0][fitness as usize];
        if let Some(profile) = &mut self.profile {
            profile.features.0 = profile.features.0 & !(SLOW.0 | UNFIT.0) | flags;
        }
    }
}
