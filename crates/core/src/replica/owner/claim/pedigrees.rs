//! The pedigrees that an owner attaches to its writes and sweeps, where its roster keeps them.

use super::Claim;
use crate::replica::env::Env;
use crate::types::{Absences, Id, Pedigree, Record};
use crate::wire::{Accept, Contents, Order};

impl Claim {
    pub fn pedigree_of_tip(&self, env: &Env, id: Id, tip: Option<&Record>) -> Option<Pedigree> {
        let (_, holding) = self.roster.keeps_pedigrees().then(|| env.disk.slots.holding(id))??;
        Some(holding.pedigree_of_tip(self.ballot, tip, env.disk.pedigree_of_tombstone(id)))
    }

    /// Writes a key's tip again, for a member that differs.
    pub fn rewrite(&self, env: &mut Env, tag: u64, (id, tip): (Id, Option<Record>)) -> Accept {
        let pedigree = self.pedigree_of_tip(env, id, tip.as_ref());
        let leg = Some(env.logbooks.own(&self.roster, self.ballot).standstill());
        Accept { pedigree, leg, ..Accept::new(self.order(self.span, tag), id, tip) }
    }

    pub fn absences_for(&self, env: &Env, order: Order, contents: &Contents) -> Option<Absences> {
        self.roster.keeps_pedigrees().then(|| {
            let earlier = env.disk.slots.held(self.span).map(|(_, held)| held.settled_under(self.ballot));
            let settled = earlier.fold(self.settled(env), u64::max);
            Absences::of(
                order.stamp(),
                settled,
                env.disk.pedigrees_of_tombstones(order.span),
                matches!(contents, Contents::Records { .. }),
            )
        })
    }

    /// The latest sequence number from which on a quorum has matched this node's copy in every key.
    fn settled(&self, env: &Env) -> u64 {
        let has_quorum = |seq: &u64| {
            let matched =
                self.followers.iter().filter(|it| it.matched_from >= *seq || env.cx.is_me(&it.peer));
            let votes = matched.filter(|it| !it.is_blank).filter_map(|it| self.roster.vote_of(&it.peer));
            self.has_written(votes.collect())
        };
        self.followers.iter().map(|follower| follower.matched_from).filter(has_quorum).max().unwrap_or(0)
    }
}
