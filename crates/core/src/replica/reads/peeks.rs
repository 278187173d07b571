//! A member's answers to gets that allow an age. They need no ballot, seat or sync: the vouch is the whole proof.

use super::Reads;
use super::heat::Treatment;
use crate::replica::env::Env;
use crate::rules::past::Place;
use crate::types::{Contact, Mode, Record, codec, fingerprint};
use crate::wire::{Glimpse, Peek, Peeked, Read, Route, ToEntry};

impl Reads {
    pub fn peek(&mut self, env: &mut Env, from: &Contact, peek: Peek) {
        let Peek { tag, id, readers, .. } = peek;
        // Both kinds of get load the one line, and make a key hot together.
        let read = Read { readers, may_be_shed: readers.is_none(), ..Read::of_route(tag, id, false) };
        let (treatment, grant) = match env.cx.links.policy().meters_uplink {
            true => self.heat.admit(env.cx, from.id(), &read, env.ring.listed_peer_count(), false),
            false => (Treatment::Answer, None),
        };
        let glimpse = match treatment {
            Treatment::Ignore => return env.cx.modes.note(Mode::SpentKey),
            Treatment::Refuse => Glimpse::Elsewhere(None),
            // An answer would wait in the queue, and another member may have room.
            _ if self.is_full(env) && from.key != env.cx.me.contact.key => Glimpse::Elsewhere(None),
            _ => self.glimpse(env, from, &peek),
        };
        match &glimpse {
            Glimpse::Vouched { content, record, .. } => {
                self.heat.charge_for(env.cx, &read, Some(*content), record.as_ref(), 0)
            }
            other => self.heat.charge_for(env.cx, &read, None, None, codec::encoded_len(other)),
        }
        env.cx.send(from, ToEntry::Peeked(Peeked { tag, glimpse, direct: grant.map(|it| it.direct) }));
    }

    fn glimpse(&mut self, env: &mut Env, from: &Contact, peek: &Peek) -> Glimpse {
        let found = env.disk.past.find(peek.id, &env.herald.lore.known).zip(env.cx.both_clocks());
        self.wishes.note(env, peek, found.as_ref().and_then(|((since, _), now)| since.elapsed(*now)));
        let vouched = found.and_then(|((since, place), now)| {
            let record = match place {
                Place::Earlier(record) => record,
                Place::Unchanged => env.disk.cell(peek.id)?.record.and_then(Record::for_readers),
            };
            env.cx.answer_peek(from, peek, (since, now), record)
        });
        vouched.unwrap_or_else(|| {
            let is_assumed =
                |it: &Route| fingerprint(it.roster.seats.iter().map(|seat| seat.id())) == peek.assumed;
            match env.known_route(peek.id) {
                Some(route) if !is_assumed(&route) => Glimpse::Elsewhere(Some(route.into())),
                Some(_) if env.disk.slots.holding(peek.id).is_some() => Glimpse::Unvouched,
                _ => Glimpse::Elsewhere(None),
            }
        })
    }
}
