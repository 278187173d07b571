use ringkeep_core::wire::{Command, Submit, ToOwner};
use ringkeep_core::{Boot, Change, Message, Packet, Sender, Write, codec};
use ringkeep_net::TransportConfig;

use crate::ring::{FOR_EVER, Node, Ring};

fn put(len: usize) -> Vec<u8> {
    let command = Command::Write(Write::new("k".into(), Change::Put(vec![7; len].into()), Vec::new()));
    let submit = Submit { serial: 1, open_from: 1, owner: (Boot(2), 1), command, expiry: None, resend: None };
    codec::encode(&Message::from(ToOwner::Submit(submit)))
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
    let (writer, owner, other) = (ring.join().await, &ring.founder, ring.join().await);
    let volunteer = ring.newcomer(&ring.authority.invite_read_only(FOR_EVER), |_| {});
    volunteer.hello(owner.local_addr()).await.unwrap();
    let arrives = async |via, to, from, message: &[u8]| {
        hand_over(Message::Relayed { from, message: message.to_vec() }, via, to).await.1.is_some()
    };
    // A datagram and a stream.
    for len in [100, 100_000] {
        let asked = Message::Relay { to: owner.contact(), message: put(len) };
        let (from, Some(Message::Relay { mut message, .. })) = hand_over(asked, &writer, &volunteer).await
        else {
            panic!("the go-between got no write");
        };
        assert_eq!(codec::encode(&codec::decode::<Message>(&message).unwrap()), put(len));
        assert!(arrives(&volunteer, owner, from, &message).await);
        assert!(!arrives(&volunteer, &other, from, &message).await);
        assert!(!arrives(&volunteer, owner, Sender { boot: Boot(1), ..from }, &message).await);
        message[80] ^= 1;
        assert!(!arrives(&volunteer, owner, from, &message).await);

        // With no endorsement.
        assert!(!arrives(&volunteer, owner, from, &put(len)).await);
        assert!(arrives(&other, owner, from, &put(len)).await);
    }
}

/// Its boot loses this release's mark.
fn make_older(config: &mut TransportConfig) {
    config.boot.0 = !config.boot.0;
}

async fn is_believed_with_no_endorsement(writer: &Node, via: &Node, owner: &Node) -> bool {
    let from = Sender::new(writer.contact(), writer.boot());
    hand_over(Message::Relayed { from, message: put(100) }, via, owner).await.1.is_some()
}

async fn older_volunteer(ring: &Ring) -> Node {
    let volunteer = ring.newcomer(&ring.authority.invite_read_only(FOR_EVER), make_older);
    volunteer.hello(ring.founder.local_addr()).await.unwrap();
    volunteer
}

#[tokio::test]
async fn an_older_nodes_write_passes_a_read_only_go_between_only_while_the_owner_knows_such_a_node() {
    let ring = Ring::found();
    let (owner, volunteer) = (&ring.founder, older_volunteer(&ring).await);
    let (older, newer) = (ring.join_with(make_older).await, ring.join().await);
    let scout = ring.join_with(TransportConfig::mark_as_scout).await;
    for node in [&volunteer, &newer, &scout] {
        hand_over(Message::DirectPathWorks, node, owner).await;
        assert!(!is_believed_with_no_endorsement(node, &volunteer, owner).await);
    }

    hand_over(Message::DirectPathWorks, &older, owner).await;
    assert!(is_believed_with_no_endorsement(&older, &volunteer, owner).await);
    assert!(!is_believed_with_no_endorsement(&newer, &volunteer, owner).await);

    let from = Sender::new(older.contact(), older.boot());
    hand_over(Message::DirectPathWorks, &older.restart().await, owner).await;
    assert_eq!(hand_over(Message::Relayed { from, message: put(100) }, &volunteer, owner).await.1, None);
}

#[tokio::test]
#[should_panic(expected = "the write was dropped")]
async fn known_issue_an_owner_that_has_met_no_older_node_takes_its_write_from_a_read_only_go_between() {
    let ring = Ring::found();
    let (older, volunteer) = (ring.join_with(make_older).await, older_volunteer(&ring).await);
    assert!(
        is_believed_with_no_endorsement(&older, &volunteer, &ring.join().await).await,
        "the write was dropped"
    );
}
