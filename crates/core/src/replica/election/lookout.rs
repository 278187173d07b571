//! Only a range's successor knows its neighbourhood at first hand. It tells the member that orders the range of each
//! change, so that one needs neither lookups nor a table that is right.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::replica::env::Env;
use crate::types::{Ballot, Contact, Id, Neighbourhood, Time, ms};
use crate::wire::ToOrderer;

const TELLING_GAP: Duration = ms(700);
/// The claim may have been split or merged since. If not, its next beat brings another watch.
const TELLINGS_MAX: u32 = 4;
const WATCHES_MAX: usize = 256;

struct Watch {
    orderer: Contact,
    ballot: Ballot,
    print: u32,
    tell_at: Time,
    tellings: u32,
}

#[derive(Default)]
pub(super) struct Lookout {
    watches: BTreeMap<Id, Watch>,
    /// This node's neighbourhood when it last looked, and its hash.
    seen: Option<(Neighbourhood, u32)>,
}

impl Lookout {
    pub fn watch(&mut self, env: &mut Env, orderer: Contact, at: Id, ballot: Ballot, print: u32) {
        if self.watches.len() >= WATCHES_MAX {
            self.watches.clear();
        }
        let old = self.watches.get(&at);
        if old.is_none_or(|old| old.ballot <= ballot) {
            let tell_at = old.map_or(env.cx.now, |old| old.tell_at);
            self.watches.insert(at, Watch { orderer, ballot, print, tell_at, tellings: 0 });
        }
    }

    pub fn tell_of_changes(&mut self, env: &mut Env) {
        self.watches.retain(|&at, watch| {
            let around = env.ring.own_neighbourhood(env.cx, at);
            let print = around.as_ref().map(|around| {
                self.seen.take_if(|(seen, _)| seen != around);
                self.seen.get_or_insert_with(|| (around.clone(), around.print())).1
            });
            let is_current = env.disk.slots.holding(at).is_some_and(|(_, it)| it.promised <= watch.ballot);
            if is_current && print != Some(watch.print) && env.cx.now >= watch.tell_at {
                (watch.tell_at, watch.tellings) = (env.cx.now + TELLING_GAP, watch.tellings + 1);
                env.cx.send(&watch.orderer, ToOrderer::Neighbours { at, around });
            }
            is_current && watch.tellings < TELLINGS_MAX
        });
    }
}
