//! Which of several random IDs a new node should take.

use ringkeep_core::Id;

/// Nodes that join together can't see each other, and would all crowd into the best place in a small ring.
/// So a node compares only one candidate for every this many nodes.
const NODES_A_CHOICE: u128 = 12;

/// An ID, and the nodes on each side of it.
#[derive(Clone, Copy, Debug)]
pub struct Site {
    pub before: Id,
    pub id: Id,
    pub after: Id,
}

impl Site {
    /// The distance to the nearer node.
    pub fn room(&self) -> u128 {
        self.before.distance_to(self.id).min(self.id.distance_to(self.after))
    }

    /// How many ranges like this one would fill the ring.
    fn implied_ring_size(&self) -> u128 {
        u128::MAX.checked_div(self.before.distance_to(self.after)).unwrap_or(1)
    }
}

/// The site that best splits a long range. `sites` must be in random order.
pub fn choose_site(sites: &[Site]) -> Option<Id> {
    let mut sizes: Vec<_> = sites.iter().map(Site::implied_ring_size).collect();
    sizes.sort_unstable();
    let choices = (sizes.get(sizes.len() / 2)? / NODES_A_CHOICE).clamp(1, sites.len() as u128);
    sites[..choices as usize].iter().max_by_key(|site| site.room()).map(|site| site.id)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sites at these hundredths of a range, in an even ring.
    fn sites(nodes: u128, hundredths: [u128; 3]) -> [Site; 3] {
        let length = u128::MAX / nodes;
        hundredths.map(|at| Site { before: Id(0), id: Id(length / 100 * at), after: Id(length) })
    }

    #[test]
    fn in_a_large_ring_the_roomiest_site_wins() {
        let sites = sites(1000, [5, 45, 90]);
        assert_eq!(choose_site(&sites), Some(sites[1].id));
    }

    #[test]
    fn in_a_small_ring_nodes_do_not_crowd_into_the_middle() {
        let sites = sites(3, [5, 45, 90]);
        assert_eq!(choose_site(&sites), Some(sites[0].id));
    }
}
