//! Rule 25: one disk's word does not make bytes true.
//!
//! A run guards what it has once read, and is seated only with records that match a quorum's. So a fresh member's
//! records are as they were written. Those of a member that has restarted are whatever its disk says, with every hash
//! there, and count only beside another member's.

use crate::types::{Hashes, kept};

/// What one member says of a record.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Word<T> {
    pub says: T,
    pub is_fresh: bool,
}

/// How many of the members say so, and whether one of those is fresh.
fn support<T: PartialEq>(words: &[Word<T>], says: &T) -> (usize, bool) {
    let alike = || words.iter().filter(|word| word.says == *says);
    (alike().count(), alike().any(|word| word.is_fresh))
}

/// Whether more than one restarted member's word is behind it.
pub fn is_seconded<T: PartialEq>(words: &[Word<T>], says: &T) -> bool {
    !matches!(support(words, says), (0 | 1, false)) || !kept("a-restarted-disk-needs-a-second")
}

/// Among words on one version, one from each member: what has more support than anything else.
pub fn prevailing<T: PartialEq>(words: &[Word<T>]) -> Option<&T> {
    let best = &words.iter().max_by_key(|word| support(words, &word.says))?.says;
    let is_rival = |word: &Word<T>| word.says != *best && support(words, &word.says) == support(words, best);
    (!words.iter().any(is_rival) || !kept("a-tie-of-bytes-waits")).then_some(best)
}

/// What should stand where a member has `own`, by the words of all members on the key. Only those that hold the same
/// version have a say, so no newer one is outvoted. `None` while they are evenly split on its bytes.
pub fn in_place_of(words: &[Word<Hashes>], own: Hashes) -> Option<Hashes> {
    let holders = || words.iter().filter(|word| word.says.has_version_of(&own));
    let sums = Vec::from_iter(holders().map(|word| Word { says: word.says.sum, is_fresh: word.is_fresh }));
    let sum = if kept("most-holders-decide-the-bytes") { *prevailing(&sums)? } else { return Some(own) };
    let right = || holders().filter(|word| word.says.sum == sum);
    let alike = Vec::from_iter(right().filter(|word| word.says.has_history_of(&own)).copied());
    // A tie on the trail alone is not worth an outage.
    let fallback = if own.sum == sum { Some(own) } else { right().next().map(|word| word.says) };
    prevailing(&alike).copied().or(fallback)
}
