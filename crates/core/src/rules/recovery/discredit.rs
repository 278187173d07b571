//! Rule R8: a key is in doubt if its outcome rests on one restarted disk which something shows to be altered.
//!
//! Any other state that one disk alone has is believed, as it may be the last copy of an acknowledged write.

use super::{Survivors, Trace};
use crate::rules::Slot;
use crate::types::{Stamp, kept};

impl<'a> Survivors<'a> {
    /// The copy whose word on a key is not to be taken, if that changes the outcome. `is_altered` says which nodes have
    /// found changes on their own disks.
    pub fn discredited(&self, traces: &[Trace], is_altered: &[bool], intact_only: bool) -> Option<usize> {
        let newest = self.newest(traces, intact_only)?;
        let is_fresh = |place: usize| {
            let (node, slot) = self.0[place];
            slot.and_then(Slot::holding).and_then(|held| held.vote(node)).is_some_and(|vote| vote.fresh)
        };
        let (rest, others) = self.without(newest, traces);
        let outcome = rest.newest(&others, intact_only).and_then(|place| others[place].record);
        let is_refuted = || {
            let mut rivals = (0..traces.len()).filter(|place| !is_altered[*place] || is_fresh(*place));
            self.is_above_its_promise(newest, traces) || rivals.any(|it| self.refutes(it, newest, traces))
        };
        let is_discredited = is_altered[newest] && kept("an-altered-disk-needs-a-second")
            || is_refuted() && kept("a-refuted-stamp-needs-a-second");
        (outcome != traces[newest].record && !is_fresh(newest) && is_discredited).then_some(newest)
    }

    /// As if that node had nothing.
    pub fn without(&self, place: usize, traces: &[Trace]) -> (Survivors<'a>, Vec<Trace>) {
        let (mut rest, mut traces) = (self.clone(), traces.to_vec());
        (rest.0[place].1, traces[place]) = (None, Trace::default());
        (rest, traces)
    }

    fn is_above_its_promise(&self, place: usize, traces: &[Trace]) -> bool {
        self.0[place].1.and_then(Slot::holding).is_some_and(|it| traces[place].stamp.ballot > it.promised)
    }

    /// The first and last stamps at which a copy says that the key had its state.
    fn tenure(&self, place: usize, traces: &[Trace]) -> Option<(Stamp, Stamp)> {
        let own = &traces[place];
        let date = self.date(self.0[place].1, own).max(own.as_of)?;
        // A sweep takes a tombstone's stamp away, and early releases copied records with none.
        let since = Some(own.date.unwrap_or(own.stamp)).filter(|it| *it > Stamp::salvaged());
        Some((since.unwrap_or(date), date))
    }

    /// Whether one ballot can't have left both copies as they are, and no third contradicts the rival too.
    fn refutes(&self, rival: usize, place: usize, traces: &[Trace]) -> bool {
        let tenure = |it| self.tenure(it, traces);
        let Some(((since, date), (rivals_since, rivals_date))) = tenure(place).zip(tenure(rival)) else {
            return false;
        };
        let own = &traces[place];
        // An orderer has each of its writes before any other member does.
        let (node, slot) = self.0[rival];
        let is_its_orderer = slot.and_then(Slot::holding).is_some_and(|held| {
            let (orderer, boot) = held.roster.orderer(date.ballot);
            (orderer.id(), boot, held.roster.epoch) == (node.id(), node.boot, date.ballot.epoch)
        });
        let is_borne_out = (0..traces.len()).any(|it| {
            it != place
                && traces[it].record == own.record
                && tenure(it).is_some_and(|it| it.1 >= rivals_since)
        });
        traces[rival].record != own.record
            && rivals_date.ballot == date.ballot
            && (since <= rivals_date || is_its_orderer)
            // An intact recovery passes damaged copies over, so the newest that it heeds may be older than they are.
            && (rivals_since <= date || !kept("a-later-state-refutes-nothing"))
            && !is_borne_out
    }
}
