//! Word of recoveries, which every node keeps and passes on.

use std::collections::BTreeMap;

use minicbor::{Decode, Encode};

use super::{Command, Letter, Message, ToElection, ToEntry, ToMember, ToOrderer, ToParcels};
use crate::types::{Id, Mandate, Span};

#[derive(Clone, Debug, PartialEq, Encode, Decode)]
#[rustfmt::skip]
pub enum Tidings {
    /// Of all that the sender knows.
    #[n(0)] Digest(#[n(0)] u32),
    /// The sender's digest for each 256th of the ring where it knows of any. It asks for those that differ.
    #[n(1)] Sectors(#[n(0)] BTreeMap<u8, u32>),
    /// Spans, the epochs at which they were recovered, and the proof. Once the ring requires 0.5.1, only that counts.
    #[n(2)] News(#[n(0)] Vec<(Span, u64)>, #[cbor(n(1), default, skip_if = "Vec::is_empty")] Vec<Mandate>),
    /// The same, for the spans that the rest of its packet is about. It is in each of that packet's datagrams.
    /// What the receiver can't check still binds that packet.
    #[n(3)] Preface(#[n(0)] Vec<(Span, u64)>, #[cbor(n(1), default, skip_if = "Vec::is_empty")] Vec<Mandate>),
    /// Word that the sender can't prove. No roster that it would end may answer the requests in the rest of its packet,
    /// and it has no other effect.
    #[n(4)] Caveat(#[n(0)] Vec<(Span, u64)>),
}

impl Message {
    /// The spans for which it asks for an answer to a client, or for a vote toward one.
    pub(crate) fn asks_about(&self) -> Vec<Span> {
        match self {
            Message::Member(ToMember::Read(read)) => vec![Span::point(read.id)],
            Message::Member(ToMember::Peek(peek)) | Message::Entry(ToEntry::Peek(peek)) => {
                vec![Span::point(peek.id)]
            }
            Message::Member(ToMember::Accept(accept)) => vec![Span::point(accept.id)],
            Message::Member(ToMember::Accepts(accepts)) => {
                accepts.iter().map(|it| Span::point(it.id)).collect()
            }
            Message::Election(ToElection::Beat { order, .. }) => vec![order.span],
            Message::Orderer(ToOrderer::Submit(submit)) => match &submit.command {
                Command::Scan { span, .. } => vec![*span],
                Command::Get(id) => vec![Span::point(*id)],
                command => command.writes().map(|write| Span::point(Id::of_key(&write.key))).collect(),
            },
            Message::Orderer(ToOrderer::GetMany { ids, .. }) => {
                ids.iter().copied().map(Span::point).collect()
            }
            Message::Orderer(ToOrderer::Poll(poll)) => vec![poll.span],
            Message::Entry(ToEntry::Ask { id, .. }) => vec![Span::point(*id)],
            Message::Parcel(ToParcels::Cover { label, .. }) => vec![Span::point(label.key)],
            _ => Vec::new(),
        }
    }

    /// The same, but only for the sender's own clients. An orderer speaks for everyone's.
    pub(crate) fn requests_about(&self) -> Vec<Span> {
        match self {
            Message::Member(ToMember::Accept(_) | ToMember::Accepts(_)) | Message::Election(_) => Vec::new(),
            Message::Parcel(ToParcels::Cover { letter, .. }) if matches!(**letter, Letter::Accept(_)) => {
                Vec::new()
            }
            _ => self.asks_about(),
        }
    }

    /// Whether it must reach the receiver ahead of the rest of its packet.
    pub fn is_head(&self) -> bool {
        matches!(self, Message::Postmark(_) | Message::Tidings(Tidings::Preface(..) | Tidings::Caveat(_)))
    }
}

#[test]
fn every_datagram_with_a_request_has_the_preface_however_long_the_request() {
    use super::{Packet, Postmark};
    let preface = Tidings::Preface(vec![(Span::ALL, 1 << 40)], Vec::new());
    let heads = [Message::Postmark(Postmark::new(None, None)), preface.into()];
    let requests = (0..12).map(|len| ToOrderer::GetMany { batch: 1, ids: vec![Span::ALL.last; len] }.into());
    let packet = Packet { lineage: None, messages: heads.iter().cloned().chain(requests).collect() };
    let datagrams = Vec::from_iter(packet.encode(120).iter().map(|it| Packet::decode(it).unwrap().messages));
    assert!(datagrams.len() > 5 && datagrams.iter().all(|messages| messages.starts_with(&heads)));
    assert_eq!(Vec::from_iter(datagrams.iter().flat_map(|it| it[2..].to_vec())), packet.messages[2..]);
}
