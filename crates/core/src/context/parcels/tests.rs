//! Eight nodes that pass parcels in memory: an entry node, the orderer, and six more members.

use super::*;
use crate::context::config::Config;
use crate::types::PeerInfo;
use crate::types::{Ballot, Boot, Record, Span, Version, test_peer};
use crate::wire::{Accept, Order, ToMember};

const LEN: usize = 1 << 20;

struct Net {
    nodes: Vec<Context>,
    dead: Option<usize>,
    piece_bytes_sent: Vec<usize>,
    /// Each value that came out of a cover, by receiver.
    opened: Vec<(usize, Bytes)>,
}

fn value() -> Bytes {
    (0..LEN).map(|index| (index % 251) as u8).collect()
}

fn letter() -> Letter {
    let record = Record::new("key".into(), value(), Version { boot: Boot(1), serial: 1 });
    let order = Order { span: Span::ALL, ballot: Ballot::first(1), tag: 1 };
    Letter::Accept(Box::new(Accept::new(order, Id(1), Some(record))))
}

impl Net {
    fn new(dead: Option<usize>) -> Net {
        let node =
            |number| Context::new(Config::new(PeerInfo::clone(&test_peer(number, "host")), 7, 0), Time(0));
        Net { nodes: (0..8).map(node).collect(), dead, piece_bytes_sent: vec![0; 8], opened: Vec::new() }
    }

    /// Has a node send its letter to the `covered` nodes, and the value to all the later ones.
    fn send(&mut self, from: usize, covered: std::ops::Range<usize>) {
        let peers: Vec<Peer> = self.nodes.iter().map(|node| node.me.clone()).collect();
        let cx = &mut self.nodes[from];
        let parcel = Parcel::new(cx, Id(1), &value()).unwrap();
        peers[covered].iter().for_each(|to| cx.send(&to.contact, Parcel::wrap(Some(&parcel), letter())));
        parcel.spread(cx, &peers[from + 1..]);
    }

    fn settle(&mut self, mut tamper: impl FnMut(&mut ToParcels)) {
        while let Some(from) = self.nodes.iter().position(|node| !node.outbox.is_empty()) {
            let sender = Sender::new(self.nodes[from].me.contact, self.nodes[from].me.boot);
            for ((contact, _), messages) in std::mem::take(&mut self.nodes[from].outbox) {
                let to = self.nodes.iter().position(|node| node.me.contact == contact).unwrap();
                for message in messages.into_iter().filter(|_| self.dead != Some(to)) {
                    let Message::Parcel(mut message) = message else { panic!("{message:?}") };
                    tamper(&mut message);
                    if let ToParcels::Piece { bytes, .. } = &message {
                        self.piece_bytes_sent[from] += bytes.len();
                    }
                    for (_, opened) in handle(&mut self.nodes[to], &sender, message) {
                        let Message::Member(ToMember::Accept(accept)) = opened else { panic!() };
                        self.opened.push((to, accept.record.unwrap().value));
                    }
                }
            }
        }
        self.nodes.iter_mut().for_each(|node| node.now = node.now + secs(1));
    }

    fn put(&mut self) {
        self.send(0, 1..2);
        self.settle(|_| ());
        self.send(1, 2..8);
        self.settle(|_| ());
    }

    fn receivers(&self) -> Vec<usize> {
        assert!(self.opened.iter().all(|(_, opened)| *opened == value()));
        (0..8).filter(|node| self.opened.iter().any(|(to, _)| to == node)).collect()
    }
}

#[test]
fn no_uplink_carries_more_than_one_copy_however_often_the_letters_go() {
    let mut net = Net::new(None);
    net.put();
    net.put();
    assert_eq!(net.receivers(), [1, 2, 3, 4, 5, 6, 7]);
    assert_eq!(net.piece_bytes_sent, [LEN, LEN, LEN, LEN, LEN, LEN, LEN, 0]);
}

#[test]
fn members_behind_a_dead_one_ask_the_orderer() {
    let mut net = Net::new(Some(4));
    net.put();
    assert_eq!(net.receivers(), [1, 2, 3]);
    net.put();
    assert_eq!(net.receivers(), [1, 2, 3, 5, 6, 7]);
}

#[test]
fn a_value_that_is_not_what_its_label_says_is_never_opened() {
    let mut net = Net::new(None);
    net.send(0, 1..2);
    net.settle(|message| {
        if let ToParcels::Piece { index: 9, bytes, .. } = message {
            *bytes = vec![0; bytes.len()].into();
        }
    });
    assert!(net.receivers().is_empty());
}

#[test]
fn unfinished_parcels_take_bounded_room() {
    let (mut parcels, len_max) = (Parcels::default(), 4 * LEN);
    let label = |number| Label { key: Id(number), digest: Id(0), len: LEN as u32, piece_len: 1 << 14 };
    assert_eq!((0..9).filter(|number| parcels.open(label(*number), Time(0), len_max).is_some()).count(), 4);
    assert!(parcels.open(label(9), Time(0) + LIFE, len_max).is_some());
    assert!(parcels.open(Label { piece_len: 0, ..label(10) }, Time(0) + LIFE, len_max).is_none());
}

#[test]
fn an_unfinished_parcel_makes_room_unless_its_pieces_are_coming() {
    let cx = &mut Net::new(None).nodes[0];
    cx.config.tuning.parcels_len_max = 2 * LEN;
    let label = |number| Label { key: Id(number), digest: Id(0), len: LEN as u32, piece_len: 1 << 14 };
    let from = Sender::new(test_peer(9, "a").contact, Boot(1));
    for second in [0, 2] {
        cx.now = Time(0) + secs(second);
        take_piece(cx, &from, label(0), second as u32, value().slice(..1 << 14), None).unwrap();
        take_cover(cx, &from, label(1), letter());
    }
    let opens = [2, 3].map(|number| cx.parcels.open(label(number), Time(0) + secs(2), 2 * LEN).is_some());
    assert_eq!(opens, [true, false]);
    assert!(cx.parcels.0.contains_key(&label(0)));
}

#[test]
fn a_node_keeps_only_so_many_of_the_values_that_it_has_put() {
    let cx = &mut Net::new(None).nodes[0];
    cx.config.tuning.parcels_len_max = 4 * LEN;
    let value = value();
    (0..10).for_each(|key| _ = Parcel::new(cx, Id(key), &value).unwrap().spread(cx, &[]));
    assert_eq!(cx.parcels.0.len(), 4);
}

#[test]
fn a_cover_decodes_though_its_record_had_a_sum() {
    let Letter::Accept(mut accept) = letter() else { unreachable!() };
    accept.record = accept.record.map(Record::with_sum);
    let parcel = Parcel::new(&Net::new(None).nodes[0], Id(1), &value());
    let cover = Parcel::wrap(parcel.as_ref(), Letter::Accept(accept));
    assert_eq!(crate::types::codec::decode(&crate::types::codec::encode(&cover)), Some(cover));
}
