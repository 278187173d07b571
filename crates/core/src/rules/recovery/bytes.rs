//! Rule R7: which of the copies of one version a recovery takes its bytes from.

use minicbor::{Decode, Encode};

use super::Trace;
use crate::rules::agreement::{Word, in_place_of};
use crate::types::{Hashes, kept};

/// How far a copy's bytes can be believed. The best comes last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
#[cbor(index_only)]
#[rustfmt::skip]
pub enum Credit {
    /// Its own disk's index shows that some record of its bucket has been altered.
    #[n(0)] Suspect,
    #[n(1)] Salvaged,
    #[n(2)] Restarted,
    /// This run has matched a sweep there.
    #[n(3)] Swept,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Encode, Decode)]
#[rustfmt::skip]
pub struct Testimony {
    #[n(0)] pub hashes: Hashes,
    #[n(1)] pub credit: Credit,
}

/// What the holders of its version have in its place. A tie goes to the better credit. `None` if nothing shows which is true.
fn judged<'a>(traces: &'a [Trace], own: &'a Trace) -> Option<&'a Trace> {
    let Some(Testimony { hashes, .. }) = own.bytes.filter(|_| kept("a-recovery-compares-bytes")) else {
        return Some(own);
    };
    let among = |least: Credit| {
        let believed = traces.iter().filter_map(|it| it.bytes).filter(|it| it.credit >= least);
        let words = believed.map(|it| Word { says: it.hashes, is_fresh: it.credit == Credit::Swept });
        in_place_of(&Vec::from_iter(words), hashes)
    };
    let due = [Credit::Suspect, Credit::Salvaged, Credit::Restarted].into_iter().find_map(among)?;
    let holders = Vec::from_iter(traces.iter().filter(|it| it.bytes.is_some_and(|it| it.hashes == due)));
    let is_believed = holders.len() > 1 || holders.first()?.bytes?.credit > Credit::Suspect;
    is_believed.then(|| holders[0])
}

/// Each copy's trace with its own dates and the record that it should have, and whether that is in doubt.
pub fn mended(traces: &[Trace]) -> Vec<(Trace, bool)> {
    let mend = |own: &Trace| match judged(traces, own) {
        Some(due) => (Trace { stamp: own.stamp, date: own.date, as_of: own.as_of, ..*due }, false),
        None => (*own, true),
    };
    traces.iter().map(mend).collect()
}

impl Trace {
    pub fn has_record_of(&self, other: &Trace) -> bool {
        let hashes = self.bytes.zip(other.bytes).filter(|_| kept("a-recovery-compares-bytes"));
        self.record == other.record && hashes.is_none_or(|(own, other)| own.hashes == other.hashes)
    }
}
