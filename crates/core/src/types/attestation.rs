//! Rule 25, for a roster that few of its seats were sealed into: its proof that it was chosen.
//!
//! Each node gives its orderers a key, which they keep only in memory. So no edit of a stopped disk can make a sum fit.

use minicbor::{Decode, Encode};

use crate::types::{Id, RosterInfo, Secret, Span, Sum, codec};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct AttestingKey(#[n(0)] u64);

#[derive(Clone, Default, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct Attestation(#[n(0)] Option<Box<Sums>>);

#[derive(Clone, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
struct Sums {
    /// What was sealed.
    #[n(0)] span: Span,
    #[n(1)] by_seat: Vec<Option<u32>>,
}

/// Seals lack it, and so do rosters that earlier releases pass on. Those are still the same roster.
impl PartialEq for Attestation {
    fn eq(&self, _: &Attestation) -> bool {
        true
    }
}

impl Attestation {
    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }
}

impl Secret {
    pub fn attesting_key(&self) -> AttestingKey {
        AttestingKey(Sum::of_all([&self.0[..], b"attesting"]).bits() as u64)
    }
}

impl RosterInfo {
    fn sum_under(&self, key: AttestingKey, span: Span) -> u32 {
        let bare = RosterInfo { attestation: Attestation::default(), ..self.clone() };
        Sum::of_all([&key.0.to_be_bytes()[..], &codec::encode(&(span, bare))]).bits() as u32
    }

    /// Only for a roster whose seal of that span is chosen.
    pub fn attested(&self, span: Span, key_of: impl Fn(Id) -> Option<AttestingKey>) -> RosterInfo {
        let sums = self.seats.iter().map(|seat| Some(self.sum_under(key_of(seat.id())?, span)));
        let attestation = Attestation(Some(Box::new(Sums { span, by_seat: sums.collect() })));
        RosterInfo { attestation, ..self.clone() }
    }

    /// Whether that node, with its own key, can tell that this roster was chosen for all of the span.
    pub fn is_attested_to(&self, node: Id, key: impl FnOnce() -> AttestingKey, span: Span) -> bool {
        self.attestation.0.as_deref().zip(self.seat_of(node)).is_some_and(|(sums, seat)| {
            let sum = sums.by_seat.get(usize::from(seat)).copied().flatten();
            sums.span.covers(span) && sum.is_some_and(|sum| sum == self.sum_under(key(), sums.span))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::{Boot, Peer, PeerInfo, TickBounds, test_peer};

    const SPAN: Span = Span { first: Id(10), last: Id(19) };

    fn key_of(node: Id) -> AttestingKey {
        Secret([node.0 as u8; 32]).attesting_key()
    }

    fn attested() -> RosterInfo {
        let seats = (1..=3).map(|key| test_peer(key, "a")).collect();
        RosterInfo::first(seats).attested(SPAN, |node| Some(key_of(node)))
    }

    fn convinces(roster: &RosterInfo, span: Span) -> bool {
        let stored: RosterInfo = codec::decode(&codec::encode(roster)).unwrap();
        stored.seats.iter().any(|seat| stored.is_attested_to(seat.id(), || key_of(seat.id()), span))
    }

    #[test]
    fn it_holds_for_any_part_of_its_span_and_no_more() {
        let spans =
            [(10, 19), (12, 12), (9, 19), (10, 20)].map(|(first, last)| Span::new(Id(first), Id(last)));
        assert_eq!(spans.map(|span| convinces(&attested(), span)), [true, true, false, false]);
    }

    #[test]
    fn no_edit_keeps_it() {
        let edits: [fn(&mut RosterInfo); 10] = [
            |it| it.epoch += 1,
            |it| it.nonce += 1,
            |it| it.lead += 1,
            |it| it.serving = false,
            |it| it.recovered_at = 1,
            |it| it.ticks = Some(TickBounds::default()),
            |it| it.seats.truncate(2),
            |it| it.seats[2] = Peer::new(PeerInfo { boot: Boot(99), ..(*it.seats[2]).clone() }),
            |it| it.attestation.0.as_mut().unwrap().span = Span::ALL,
            // An editor has the key of its own node.
            |it| *it = it.attested(SPAN, |_| Some(key_of(Id(0)))),
        ];
        for (nth, edit) in edits.into_iter().enumerate() {
            let mut roster = attested();
            edit(&mut roster);
            assert!(!convinces(&roster, SPAN), "edit {nth}");
        }
    }
}
