//! Marks order an owner's writes against its death, so that its successor can prove some of them void.

use minicbor::{Decode, Encode};

use crate::types::{Ballot, Boot, kept};

/// How far above a void proof's mark it speaks for, in microseconds: a beat's interval, and the time that news
/// of a death takes. It must be no more than the owner's own version bars.
pub(crate) const REACH: u64 = 20_000_000;

/// Microseconds since 1970, or more. Only their order matters.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(transparent)]
pub struct Mark(pub u64);

impl Mark {
    pub(crate) fn reach(self) -> Mark {
        Mark(self.0.saturating_add(REACH))
    }
}

/// Where one attempt at a write stands in its owner's life.
#[derive(Clone, Copy, Debug, PartialEq, Encode, Decode)]
#[rustfmt::skip]
pub struct Postmark {
    #[n(0)] pub mark: Mark,
    /// The ballot that the sender believes the owner to hold, if it knows of any.
    #[n(1)] pub ballot: Option<Ballot>,
}

/// One run was the last to write a span, and sent nothing with a higher mark.
#[derive(Clone, Copy, Debug, PartialEq, Encode, Decode)]
#[rustfmt::skip]
pub struct LastWriter {
    #[n(0)] pub owner: Boot,
    #[n(1)] pub mark: Mark,
}

/// A quorum has every key of a span under `ballot`, in states that the last writer's mark holds for.
#[derive(Clone, Copy, Debug, PartialEq, Encode, Decode)]
#[rustfmt::skip]
pub struct VoidProof {
    #[n(0)] pub last_writer: LastWriter,
    #[n(1)] pub ballot: Ballot,
}

impl VoidProof {
    /// Whether a write that was sent to the run `owner` is void for ever.
    pub fn voids(&self, owner: Boot, postmark: Postmark) -> bool {
        let LastWriter { owner: late_owner, mark } = self.last_writer;
        let was_not_inherited = (owner == late_owner || !kept("a-void-proof-names-its-owner"))
            && (postmark.mark > mark || !kept("an-inherited-write-is-not-void"));
        let is_barred = (postmark.mark <= mark.reach() || !kept("a-void-proof-has-a-reach"))
            && (postmark.ballot < Some(self.ballot) || !kept("a-void-proof-spares-later-ballots"));
        was_not_inherited && is_barred
    }
}
