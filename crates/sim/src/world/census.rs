//! What kinds of message a world sends, from a sample.

use std::collections::BTreeMap;

use ringkeep_core::Message;

/// One packet in so many is looked at.
pub(super) const SAMPLING: u64 = 16;

/// Counts of messages, by the name of their kind.
#[derive(Default)]
pub(crate) struct Census(pub BTreeMap<String, u64>);

impl Census {
    pub fn count(&mut self, message: &Message) {
        let text = format!("{message:?}");
        let mut words = text.split(|letter: char| !letter.is_alphabetic()).filter(|word| !word.is_empty());
        let kind = words.nth(usize::from(!text.starts_with("Relay"))).unwrap_or_default();
        *self.0.entry(kind.into()).or_default() += SAMPLING;
    }
}
