//! What a key's writes have changed, so that an accept can [leave out the rest](crate::wire::Omission).

use crate::context::uplink::DATAGRAMS_LEN_MAX;
use crate::types::{Change, Edit, Members, Record, Tick, Write};
use crate::wire::{Accept, Command};

/// From one state of a key to a later one.
#[derive(Clone, Default)]
pub(super) struct Stride {
    /// The last tick of the first.
    pub since: Option<Tick>,
    /// The members that edits have named. `None` if the value has changed in any other way.
    named: Option<Vec<Members>>,
}

impl Stride {
    pub fn of(command: &Command, tip: Option<&Record>, next: Option<&Record>) -> Stride {
        let named = tip.zip(next).and_then(|(tip, next)| match command {
            _ if tip.version == next.version => Some(Vec::new()),
            Command::Write(Write { change: Change::Edit(Edit::Members { add, remove }), .. }) => {
                (tip.is_set() && next.is_set()).then(|| vec![add.clone(), remove.clone()])
            }
            _ => None,
        });
        Stride { since: tip.and_then(|tip| Some(tip.trail.as_ref()?.last_tick())), named }
    }

    pub fn followed_by(&self, next: &Stride) -> Stride {
        let named = self.named.as_ref().zip(next.named.as_ref());
        Stride { since: self.since, named: named.map(|(first, then)| [&first[..], then].concat()) }
    }

    /// Whether the value can be left out.
    pub fn is_slight(&self, value_len: usize) -> bool {
        // A long value goes down a chain of the members, and a difference to each.
        let len_max = DATAGRAMS_LEN_MAX.max(value_len / 8);
        self.since.is_some()
            && self
                .named
                .as_ref()
                .is_some_and(|named| named.iter().map(|it| it.0.len()).sum::<usize>() <= len_max)
    }

    /// For a member that has any state on the way. `None` if that would save too little.
    pub fn abridge(&self, accept: &Accept, is_widest: bool) -> Option<Accept> {
        let record = accept.record.as_ref()?;
        let named = self.named.as_deref().filter(|_| self.is_slight(record.value.len()));
        (named.is_some() || record.is_short()).then(|| accept.abridged(self.since?, named, is_widest))?
    }
}
