//! Writes that an orderer on a bad line may have got to only some members.
//!
//! The others then disagree with them, and a get of that key can prove nothing without the orderer. So a member keeps
//! the latest writes as they came, and passes one on when a get says who lacks it. To the receiver that is the
//! orderer's own message, late and by a relay, so no rule is touched.

use std::time::Duration;

use crate::replica::env::Env;
use crate::types::{Id, Recent, Record, Sender, Time, codec, secs};
use crate::wire::{Accept, Class, Message, Passage, ToMember};

/// By then the write has been given up, and the copy would only pass for a sign of its orderer's life.
const LIFE: Duration = secs(12);
/// In each of the cache's two generations.
const WRITES_MAX: usize = 256;
const LEN_MAX: usize = 4096;

#[derive(Default)]
pub(super) struct Strays(Recent<Id, (Sender, Accept, Time)>);

impl Strays {
    /// A long value goes down a chain of the members, who ask each other for what they miss. A bundle would push all else out.
    pub fn keep(&mut self, env: &Env, orderer: &Sender, accept: &Accept) {
        let len = accept.record.as_ref().map_or(0, Record::len);
        let is_latest = |(_, kept, _): &(_, Accept, _)| kept.order.stamp() < accept.order.stamp();
        if env.cx.links.policy().passes_writes_on
            && len <= LEN_MAX
            && !accept.is_bundled
            && self.0.peek(&accept.id).is_none_or(is_latest)
        {
            self.0.remove(&accept.id, |_| 1);
            let accept = Accept { receipts: Vec::new(), ..accept.clone() };
            self.0.touch(accept.id, WRITES_MAX, || (*orderer, accept, env.cx.now), |_| 1);
        }
    }

    /// Sends the key's latest write to the seats in a bit set. It does so once, however many gets ask.
    pub fn pass_on(&mut self, env: &mut Env, id: Id, seats: u32) {
        let Some((orderer, accept, _)) = self.0.peek(&id).filter(|(.., at)| env.cx.now - *at < LIFE) else {
            return;
        };
        let Some(route) = env.known_route(id).filter(|route| route.ballot == accept.order.ballot) else {
            return;
        };
        let behind = route.roster.seats.iter().zip(0..u32::BITS).filter(|(_, seat)| seats >> seat & 1 == 1);
        if behind.clone().any(|(peer, _)| env.cx.is_me(peer)) || !env.cx.budget.has_room(Class::Request) {
            return;
        }
        // From 0.5.1 on a relayed message needs its sender's endorsement, and only a member may pass an accept on.
        let passage = env.cx.config.requires_0_5_1.then(|| Passage::FromOrderer(*orderer).into());
        let accept = Message::from(ToMember::Accept(Accept { passage, ..accept.clone() }.into()));
        let message = match env.cx.config.requires_0_5_1 {
            true => accept,
            false => Message::Relayed { from: *orderer, message: codec::encode(&accept) },
        };
        for (peer, _) in behind.filter(|(peer, _)| peer.id() != orderer.id()) {
            env.cx.send_direct(&env.latest_contact(peer), message.clone());
        }
        self.0.remove(&id, |_| 1);
    }
}

/// Passes an accept on at once, if its orderer asks for that. Returns who sent it first.
pub(super) fn follow_passage(env: &mut Env, from: &Sender, accept: &mut Accept) -> Option<Sender> {
    let Some(passage) = accept.passage.take() else { return Some(*from) };
    let roster = env.known_route(accept.id).map(|route| route.roster);
    match *passage {
        Passage::FromOrderer(orderer) => roster?.seat_of(from.id()).map(|_| orderer),
        Passage::ToSeat(seat) => {
            let roster = roster.filter(|roster| roster.epoch == accept.order.ballot.epoch);
            if let Some(next) = roster.as_ref().and_then(|roster| roster.seats.get(usize::from(seat))) {
                let copy = Accept { passage: Some(Passage::FromOrderer(*from).into()), ..accept.clone() };
                env.cx.send(&env.latest_contact(next), ToMember::Accept(copy.into()));
            }
            Some(*from)
        }
    }
}
