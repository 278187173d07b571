//! Which of several random IDs a new node should take.

use ringkeep_core::Id;

/// Nodes that join together can't see each other, and would all crowd into the best place in a small ring.
/// So a node compares only one candidate for every this many nodes.
const NODES_A_CHOICE: u128 = 12;
/// Enough to tell roughly how large the ring is.
const SITES_MIN: usize = 3;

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

/// How many sites are worth comparing, in a ring of the size that these suggest.
fn choices(sites: &[Site]) -> usize {
    let mut sizes: Vec<_> = sites.iter().map(Site::implied_ring_size).collect();
    sizes.sort_unstable();
    let size = sizes.get(sizes.len() / 2).unwrap_or(&0);
    usize::try_from(size / NODES_A_CHOICE).unwrap_or(usize::MAX).max(1)
}

/// How many to have looked up in all. A small ring has few nodes to answer them, and may have thousands asking.
pub fn sites_wanted(sites: &[Site]) -> usize {
    choices(sites).max(SITES_MIN)
}

/// The site that best splits a long range. `sites` must be in random order.
pub fn choose_site(sites: &[Site]) -> Option<Id> {
    sites.iter().take(choices(sites)).max_by_key(|site| site.room()).map(|site| site.id)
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
    fn only_as_many_sites_are_looked_up_as_will_be_compared() {
        let wanted = [3, 30, 125, 1205].map(|nodes| sites_wanted(&sites(nodes, [5, 45, 90])));
        assert_eq!((sites_wanted(&[]), wanted), (3, [3, 3, 10, 100]));
    }

    #[test]
    fn in_a_small_ring_nodes_do_not_crowd_into_the_middle() {
        let sites = sites(3, [5, 45, 90]);
        assert_eq!(choose_site(&sites), Some(sites[0].id));
    }
}
