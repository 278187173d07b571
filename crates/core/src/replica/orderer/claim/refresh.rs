//! Gets of a range whose newcomers still wait for their copies.
//!
//! A get can count a newcomer only for a key that it has been sent. Once no other member is left to spare, the orderer
//! writes each key again as it is read, and the newcomers report again as they take it. That is half a round trip more
//! than a plain get, where asking the orderer after the members would be two.

use super::sweeps::state::Pulling;
use super::{Claim, Follower};
use crate::replica::env::Env;
use crate::replica::orderer::{Orderer, claim_at};
use crate::types::{Id, Sender, majority};
use crate::wire::{Class, Command, Submit, ToOrderer};

impl Claim {
    /// How many members with every record a quorum could lose, if some newcomer could stand in for them.
    fn spare_beside_newcomers(&self, env: &Env) -> Option<isize> {
        let is_newcomer = |it: &Follower| it.sweeps.pulling == Pulling::UnderWay && !it.is_silent(env);
        let ready = || self.followers.iter().filter(|follower| follower.is_ready(env)).count();
        let has_newcomer = self.followers.iter().any(is_newcomer);
        has_newcomer.then(|| ready() as isize - majority(self.followers.len()) as isize)
    }
}

impl Orderer {
    /// Takes in that this node has been asked, as a member, what a key holds.
    pub fn note_read(&mut self, env: &mut Env, id: Id) {
        let Some(claim) = claim_at(&mut self.claims, id) else { return };
        let Some(spare @ ..=0) = claim.spare_beside_newcomers(env) else { return };
        let Some(cell) = env.disk.cell(id) else { return };
        let is_long = cell.record.is_some_and(|it| !env.cx.config.tuning.is_short(&it));
        if cell.stamp.ballot != claim.ballot
            && (spare < 0 || !is_long)
            && claim.takes_requests()
            && claim.catch_up.knows(id)
            && env.cx.budget.has_room(Class::Request)
        {
            let (me, serial) = (Sender::new(env.cx.me.contact, env.cx.me.boot), env.cx.next_serial());
            let (orderer, command) = ((me.boot, env.cx.me.incarnation), Command::Get(id));
            let submit = Submit { serial, open_from: serial, orderer, command, expiry: None, resend: None };
            self.handle(env, &me, ToOrderer::Submit(submit));
        }
    }
}
