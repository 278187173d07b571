//! What the ring tells the layers above it about one ID.

use minicbor::{Decode, Encode};

use crate::types::{Id, Peer, Span, fingerprint};

/// The range that holds an ID, and the nodes that could hold the range.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub struct Neighbourhood {
    /// The range is the IDs after this, up to the first successor's.
    #[n(0)]
    pub predecessor: Id,
    /// Never empty. Live nodes clockwise from the ID, until two more hosts than placement chooses from have
    /// an open node here, or the ring ends. A node whose host has an open node earlier is left out.
    #[n(1)]
    pub successors: Vec<Peer>,
}

impl Neighbourhood {
    /// It changes with the predecessor, and with any successor's record.
    pub(crate) fn print(&self) -> u32 {
        let record = |peer: &Peer| {
            let parts = [peer.id().0, peer.boot.0.into(), peer.incarnation.into()];
            Id::of_key(parts.map(u128::to_le_bytes).as_flattened())
        };
        fingerprint(self.successors.iter().map(record).chain([self.predecessor]))
    }

    pub(crate) fn covers(&self, id: Id) -> bool {
        id.is_within(self.predecessor, self.successors[0].id())
    }
}

impl Span {
    /// The part of this span that lies, unbroken, around `id` within a node's range.
    pub(crate) fn part_in(self, range: &Neighbourhood, id: Id) -> Option<Span> {
        let arc = Span::of_arc(range.predecessor, range.successors.first()?.id());
        arc.into_iter().find(|part| part.contains(id))?.overlap(self)
    }
}
