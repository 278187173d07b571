//! A batch's writes whose keys lie close together go to the node as one request, and on to their orderer as a bundle.

use ringkeep_core::Id;

use crate::sequencer::{Action, Tag};

/// Fewer writes gain less from a bundle than from the members' receipts.
const WRITES_MIN: usize = 4;
/// Of keys and values. An orderer's uplink takes three copies or more, and other ranges' bundles wait meanwhile.
const BYTES_MAX: usize = 96 << 10;
/// The widest arc that `import` sends together. The node parts it where the ranges end, and a cut here would add another.
const RANGES_MAX: u128 = 2;

/// An item of a batch, with its place there.
pub(super) type Item = (Tag, Action);

fn len_of(action: &Action) -> usize {
    let Action::Write(write) = action else { return 0 };
    write.key.len() + write.change.payload_len()
}

/// Returns the bundles, and the other items in their order. Those include all of a key that has several.
pub(super) fn sort_out(items: Vec<Item>, ranges: usize) -> (Vec<Vec<Item>>, Vec<Item>) {
    let may_share = |action: &Action| matches!(action, Action::Write(write) if write.may_be_bundled());
    if ranges == 0 || !items.iter().any(|(_, action)| may_share(action)) {
        return (Vec::new(), items);
    }
    let mut order = Vec::from_iter(items.iter().zip(0..).map(|((_, it), at)| (Id::of_key(it.key()), at)));
    order.sort_unstable();
    let (mut groups, mut first, mut bytes) = (Vec::<Vec<usize>>::new(), Id::MIN, 0);
    for same_key in order.chunk_by(|a, b| a.0 == b.0) {
        let &[(id, at)] = same_key else { continue };
        let (_, action): &Item = &items[at];
        if !may_share(action) {
            continue;
        }
        bytes += len_of(action);
        let fits = bytes <= BYTES_MAX && first.distance_to(id) / RANGES_MAX <= u128::MAX / ranges as u128;
        match groups.last_mut().filter(|_| fits) {
            Some(group) => group.push(at),
            None => {
                (first, bytes) = (id, len_of(action));
                groups.push(vec![at]);
            }
        }
    }
    let mut items = Vec::from_iter(items.into_iter().map(Some));
    let take = |group: &Vec<usize>| group.iter().filter_map(|at| items[*at].take()).collect();
    let bundles = groups.iter().filter(|group| group.len() >= WRITES_MIN).map(take).collect();
    (bundles, items.into_iter().flatten().collect())
}

#[cfg(test)]
mod tests {
    use ringkeep_core::{Change, Write};

    use super::*;

    /// The places of the items in each bundle, and of the others.
    fn sorted_out(puts: &[(usize, usize)], ranges: usize) -> (Vec<Vec<u32>>, Vec<u32>) {
        let put = |&(key, len): &(usize, usize)| {
            Action::Write(Write::new(key.to_string().into(), Change::Put(vec![0; len].into()), Vec::new()))
        };
        let places = |items: Vec<Item>| Vec::from_iter(items.into_iter().map(|((_, place), _)| place));
        let (bundles, others) =
            sort_out((0..).map(|place| (0, place)).zip(puts.iter().map(put)).collect(), ranges);
        (bundles.into_iter().map(places).collect(), places(others))
    }

    #[test]
    fn a_repeated_key_and_a_long_value_are_left_to_the_sequencer_in_their_order() {
        let (mut bundles, others) =
            sorted_out(&[(1, 9), (2, 9), (3, 9), (2, 9), (4, 20_000), (5, 9), (6, 9)], 1);
        bundles[0].sort_unstable();
        assert_eq!((bundles, others), (vec![vec![0, 2, 5, 6]], vec![1, 3, 4]));
    }

    #[test]
    fn a_bundle_is_no_wider_than_two_ranges_and_no_longer_than_its_limit() {
        let puts = |len| Vec::from_iter((0..500).map(|key| (key, len)));
        let counts = [(9, 1), (9, 20), (9, 20_000), (9, 0), (1000, 1), (3000, 1)]
            .map(|(len, ranges)| sorted_out(&puts(len), ranges).0.len());
        assert_eq!(counts, [1, 10, 0, 0, 6, 16]);
    }
}
