//! A hash of a few numbers, for where two nodes must get the same result. A hash map's may change with its library.

/// Every release must give the same result.
pub(crate) fn mix(words: impl IntoIterator<Item = u64>) -> u64 {
    let step = |hash: u64, word| hash.wrapping_add(word).wrapping_mul(0xf135_7aea_2e62_a9c5);
    words.into_iter().fold(0, step).rotate_left(26)
}
