//! Rule R7: which of the copies of one version a recovery takes its bytes from.

use minicbor::{Decode, Encode};

use super::Trace;
use crate::rules::agreement::{Word, in_place_of};
use crate::types::{Hashes, Record, Version, kept};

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
    #[n(2)] exact_name: Version,
    #[n(3)] is_trimmed: bool,
}

impl Testimony {
    pub fn of(record: &Record, credit: Credit) -> Testimony {
        let is_trimmed = record.notes().next().is_none();
        Testimony { hashes: record.hashes(), credit, exact_name: record.exact_name(), is_trimmed }
    }
}

/// Of copies that differ in their notes at most. A recovery may lose notes anyway, so a trimmed copy breaks a tie.
fn with_agreed_notes<'a>(holders: &[&'a Trace]) -> Option<&'a Trace> {
    let words = || holders.iter().filter_map(|it| Some((*it, it.bytes?)));
    let rank = |own: Testimony| {
        (words().filter(|(_, it)| it.exact_name == own.exact_name).count(), own.credit, own.is_trimmed)
    };
    let (trace, best) = words().max_by_key(|(_, it)| rank(*it))?;
    words().all(|(_, it)| it.exact_name == best.exact_name || rank(it) < rank(best)).then_some(trace)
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
    with_agreed_notes(&holders).filter(|_| is_believed)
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
        self.record == other.record && hashes.is_none_or(|(own, other)| own.exact_name == other.exact_name)
    }
}
