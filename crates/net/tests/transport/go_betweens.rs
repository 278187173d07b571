use ringkeep_core::wire::{Command, Submit, ToOrderer};
use ringkeep_core::{Boot, Change, Message, Packet, Sender, Vote, Write, codec};

use crate::ring::{FOR_EVER, Node, Ring};

fn put(len: usize) -> Vec<u8> {
    let command = Command::Write(Write::new("k".into(), Change::Put(vec![7; len].into()), Vec::new()));
    let submit =
        Submit { serial: 1, open_from: 1, orderer: (Boot(2), 1), command, expiry: None, resend: None };
    codec::encode(&Message::from(ToOrderer::Submit(submit)))
}

async fn hand_over(message: Message, from: &Node, to: &Node) -> (Sender, Option<Message>) {
    from.tell(to.contact(), &Packet { lineage: None, messages: vec![message] });
    tokio::select! {
        (sender, mut packet) = to.next_packet() => (sender, packet.messages.pop()),
        () = from.idle() => unreachable!(),
    }
}

#[tokio::test]
async fn a_read_only_go_between_passes_a_write_on_only_as_it_was_sent() {
    let ring = Ring::found();
    let (writer, orderer, other) = (ring.join().await, &ring.founder, ring.join().await);
    let volunteer = ring.newcomer(&ring.authority.invite_read_only(FOR_EVER), |_| {});
    volunteer.hello(orderer.local_addr()).await.unwrap();
    let arrives = async |via, to, from, message: &[u8]| {
        hand_over(Message::Relayed { from, message: message.to_vec() }, via, to).await.1.is_some()
    };
    // A datagram and a stream.
    for len in [100, 100_000] {
        let asked = Message::Relay { to: orderer.contact(), message: put(len) };
        let (from, Some(Message::Relay { mut message, .. })) = hand_over(asked, &writer, &volunteer).await
        else {
            panic!("the go-between got no write");
        };
        assert_eq!(codec::encode(&codec::decode::<Message>(&message).unwrap()), put(len));
        assert!(arrives(&volunteer, orderer, from, &message).await);
        assert!(!arrives(&volunteer, &other, from, &message).await);
        assert!(!arrives(&volunteer, orderer, Sender { boot: Boot(1), ..from }, &message).await);
        message[80] ^= 1;
        assert!(!arrives(&volunteer, orderer, from, &message).await);

        // With no endorsement.
        assert!(!arrives(&volunteer, orderer, from, &put(len)).await);
        assert!(!arrives(&other, orderer, from, &put(len)).await);
    }
}

#[tokio::test]
async fn a_go_between_casts_no_other_nodes_vote() {
    let ring = Ring::found();
    let (member, orderer, liar) = (ring.join().await, &ring.founder, ring.join().await);
    let vote =
        |seq| codec::encode(&Message::from(ToOrderer::Accepted { seq, vote: Vote::fresh(1), salt: None }));
    let asked = Message::Relay { to: orderer.contact(), message: vote(1) };
    let (from, Some(Message::Relay { message, .. })) = hand_over(asked, &member, &liar).await else {
        panic!("the go-between got no vote");
    };
    assert_eq!(Vec::from_iter(Message::relayed_in(&message).map(|it| codec::encode(&it))), [vote(1)]);
    let changed = [&vote(2), &message[vote(1).len()..]].concat();
    for (message, arrives) in [(vote(1), false), (changed, false), (message, true)] {
        let (_, passed) = hand_over(Message::Relayed { from, message }, &liar, orderer).await;
        assert_eq!(passed.is_some(), arrives);
    }
}
