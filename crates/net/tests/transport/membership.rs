use std::time::{Duration, SystemTime};

use ringkeep_core::{Boot, Contact, NodeKey, Release, codec};
use ringkeep_net::{
    Authority, Decree, Emulation, HelloError, Identity, Incoming, Invitation, InvitationId, Refusal, Subject,
    Terms, Transport, TransportConfig, Unauthorized, WIRE_VERSION,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::emulation::flat;
use crate::ring::{FOR_EVER, Node, Ring, packet, run_until};

async fn refusal(node: &Node, seed: &Node) -> Option<Refusal> {
    match node.hello(seed.local_addr()).await {
        Ok(_) => None,
        Err(HelloError::Refused(refusal)) => Some(refusal),
        Err(error) => panic!("{error}"),
    }
}

async fn admission(ring: &Ring, invitation: &Invitation) -> Option<Refusal> {
    refusal(&ring.newcomer(invitation, |_| {}), &ring.founder).await
}

fn decree(authority: &Authority, at: &Node, decree: Decree) -> Result<(), Unauthorized> {
    at.publish(authority.sign_decree(decree))
}

fn retire(key: &Authority, by: &Authority, at: &Node, kept: &[InvitationId]) -> Result<(), Unauthorized> {
    at.publish(by.sign_retirement(key.id(), &at.notices(), kept.to_vec()))
}

#[tokio::test]
async fn outsiders_are_refused_by_name_and_are_not_heard() {
    let (ring, foreign) = (Ring::found(), Ring::found());
    assert_eq!(refusal(&foreign.founder, &ring.founder).await, Some(Refusal::AnotherRing));
    assert_eq!(admission(&ring, &ring.authority.another().invite(FOR_EVER)).await, Some(Refusal::NotInvited));
    let expired = ring.authority.invite(Terms { expires: Some(SystemTime::now()), ..FOR_EVER });
    assert_eq!(admission(&ring, &expired).await, Some(Refusal::InvitationExpired));
    let expires = Some(SystemTime::now() + Duration::from_secs(3600));
    assert_eq!(admission(&ring, &ring.authority.invite(Terms { expires, ..FOR_EVER })).await, None);

    // A datagram, fragments and a stream.
    for len in [10, 3000, 100_000] {
        let (foreign, due) = (Ring::found(), ring.founder.traffic().rejected + 1);
        foreign.founder.tell(ring.founder.contact(), &packet(len));
        assert_eq!(run_until(&[&ring.founder], || ring.founder.traffic().rejected >= due).await, [[]]);
    }
}

#[tokio::test]
async fn a_second_founding_with_the_same_authority_key_is_another_ring() {
    let ring = Ring::found();
    let path = ring.folder.path().join("second");
    Identity::found(&path, &ring.authority).unwrap();
    assert_eq!(refusal(&Node::start(path, |_| {}), &ring.founder).await, Some(Refusal::AnotherRing));
}

#[tokio::test]
async fn another_wire_version_is_refused_by_name_on_both_sides() {
    let ring = Ring::found();
    let later = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let answer = async {
        let (mut stream, _) = later.accept().await.unwrap();
        stream.write_all(b"RKNP\x09\x00").await.unwrap();
        stream
    };
    let (said, _stream) = tokio::join!(ring.founder.hello(later.local_addr().unwrap()), answer);
    let expected = Refusal::IncompatibleVersion { ours: WIRE_VERSION, theirs: 9 };
    assert!(matches!(said, Err(HelloError::Refused(refusal)) if refusal == expected));

    let (mut stream, mut reply) = (TcpStream::connect(ring.founder.local_addr()).await.unwrap(), Vec::new());
    stream.write_all(b"RKNP\x09\x00 and whatever a later version says").await.unwrap();
    stream.read_to_end(&mut reply).await.unwrap();
    assert_eq!(reply, [b'R', b'K', b'N', b'P', WIRE_VERSION, 0]);
}

/// The seed's refusal of a newcomer whose hello has only so many of its fields.
async fn refusal_of_short_hello(ring: &Ring, fields: u64) -> Option<Refusal> {
    use minicbor::bytes::ByteVec;
    use minicbor::{Decode, Encode};
    #[derive(Encode, Decode)]
    struct Request(#[n(0)] ByteVec);
    #[derive(Decode)]
    enum Reply {
        #[n(0)]
        Refused(#[n(0)] Refusal),
        #[n(1)]
        Welcome,
    }

    let (newcomer, tap) =
        (ring.newcomer(&ring.invitation, |_| {}), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let overhear = async {
        let (mut stream, mut banner) = (tap.accept().await.unwrap().0, [0; 6]);
        stream.read_exact(&mut banner).await.unwrap();
        let mut request = vec![0; stream.read_u32().await.unwrap() as usize];
        stream.read_exact(&mut request).await.unwrap();
        (banner, minicbor::decode::<Request>(&request).unwrap())
    };
    let (_, (banner, Request(hello))) = tokio::join!(newcomer.hello(tap.local_addr().unwrap()), overhear);
    let mut reader = minicbor::Decoder::new(&hello);
    reader.array().unwrap();
    (0..fields).for_each(|_| reader.skip().unwrap());
    let short = [&[0x80 + fields as u8], &hello[1..reader.position()]].concat();
    let request = codec::encode(&Request(short.into()));

    let (mut stream, mut reply) = (TcpStream::connect(ring.founder.local_addr()).await.unwrap(), Vec::new());
    stream.write_all(&[&banner[..], &(request.len() as u32).to_be_bytes(), &request].concat()).await.unwrap();
    stream.read_to_end(&mut reply).await.unwrap();
    match minicbor::decode(&reply[10..]).unwrap() {
        Reply::Refused(refusal) => Some(refusal),
        Reply::Welcome => None,
    }
}

#[tokio::test]
async fn a_hello_of_0_3_0_is_refused_and_reported_and_so_is_one_of_0_4_1_after_the_switch() {
    let (of_0_2, of_0_3, of_0_4) = (3, 6, 7);
    for (is_past_switch, fields, is_refused) in
        [(false, of_0_2, true), (false, of_0_3, true), (false, of_0_4, false), (true, of_0_4, true)]
    {
        let ring = Ring::found_with(|config| {
            let mut key = serde_json::to_value(&config.identity).unwrap();
            key["ledger"]["notices"].as_array_mut().unwrap().truncate(2 + usize::from(is_past_switch));
            config.identity = serde_json::from_value(key).unwrap();
        });
        let refusal = refusal_of_short_hello(&ring, fields).await;
        assert_eq!(refusal.is_some(), is_refused, "{fields} fields: {refusal:?}");
        if let Some(refusal) = refusal {
            assert!(refusal.to_string().contains("upgrade"), "{refusal}");
            assert_eq!(ring.founder.next().await, Incoming::Outdated([127, 0, 0, 1].into()));
        }
    }
}

#[tokio::test]
async fn a_member_that_a_switch_has_shut_out_is_welcomed_so_that_it_calls_and_a_gateway_is_not() {
    let ring = Ring::found();
    let (member, gateway) = (ring.join().await, ring.join_with(|config| config.is_gateway = true).await);
    decree(&ring.authority, &ring.founder, Decree::ShutOutBefore("255.0.0".parse().unwrap())).unwrap();
    // It finds that for itself, in the welcome of a seed of its own release.
    assert_eq!(refusal(&member, &ring.founder).await, Some(Refusal::Outdated));
    assert!(matches!(refusal(&gateway, &ring.founder).await, Some(Refusal::IncompatibleVersion { .. })));
    assert_eq!([member.why_put_out(), gateway.why_put_out()], [const { Some(Refusal::Outdated) }; 2]);
}

#[tokio::test]
async fn so_is_an_outdated_member_that_is_off_its_roll_but_not_one_that_is_shut_out_by_name() {
    let ring = Ring::found();
    let (unseen, named) = (ring.join().await, ring.join().await);
    ring.founder.publish(ring.authority.sign_roll(ring.invitation.id(), Vec::new())).unwrap();
    decree(&ring.authority, &ring.founder, Decree::ShutOut(Subject::Node(named.contact().id()))).unwrap();
    decree(&ring.authority, &ring.founder, Decree::ShutOutBefore("255.0.0".parse().unwrap())).unwrap();
    // Only a welcome leads to that finding.
    assert_eq!(refusal(&unseen, &ring.founder).await, Some(Refusal::Outdated));
    assert_eq!(refusal(&named, &ring.founder).await, Some(Refusal::NodeRevoked));
}

#[tokio::test]
async fn a_revoked_invitation_admits_nobody_new_and_its_members_stay() {
    let ring = Ring::found();
    let member = ring.join().await;
    decree(&ring.authority, &ring.founder, Decree::RevokeInvitation(ring.invitation.id())).unwrap();
    assert_eq!(admission(&ring, &ring.invitation).await, Some(Refusal::InvitationRevoked));

    let member = member.restart().await;
    assert_eq!(refusal(&member, &ring.founder).await, None);
    member.deliver(&ring.founder, &packet(10)).await;
    assert!(member.notices_saved(crate::ring::PATIENCE).await);
    let (member, newcomer) = (member.restart().await, ring.newcomer(&ring.invitation, |_| {}));
    assert_eq!(refusal(&newcomer, &member).await, Some(Refusal::InvitationRevoked));
}

#[tokio::test]
async fn notices_spread_with_ordinary_traffic_and_outlive_a_restart() {
    let ring = Ring::found();
    // An emulated WAN with no delay, for its short datagrams.
    let path = ring.folder.path().join("net.json");
    Emulation { wan: flat(0.0, 0.0), ..Emulation::default() }.write(&path).unwrap();
    let mut nodes = Vec::new();
    for _ in 0..6 {
        nodes.push(ring.join_with(|config| config.emulate = Some(path.clone())).await);
    }
    // Too many for a few fragments.
    for _ in 0..70 {
        decree(&ring.authority, &nodes[0], Decree::RevokeInvitation(ring.authority.invite(FOR_EVER).id()))
            .unwrap();
    }
    decree(&ring.authority, &nodes[5], Decree::RaiseReplicas(9)).unwrap();
    let all: Vec<&Node> = nodes.iter().collect();
    let got = run_until(&all, || {
        nodes.windows(2).for_each(|pair| pair[0].tell(pair[1].contact(), &packet(1)));
        nodes.iter().all(|node| node.notices().len() == 75)
    });
    for (got, node) in got.await.iter().zip(&nodes) {
        assert_eq!(got.iter().filter(|incoming| **incoming == Incoming::ReplicasRaised(9)).count(), 1);
        assert!(node.notices_saved(crate::ring::PATIENCE).await);
        assert_eq!(Identity::load(&node.path).unwrap().replicas(), 9);
        assert!(node.traffic().bytes_received > 10_000);
    }
}

#[tokio::test]
async fn a_revoked_node_is_told_and_heard_until_it_is_shut_out() {
    for by_invitation in [false, true] {
        let ring = Ring::found();
        let node = ring.join().await;
        let subject = if by_invitation {
            Subject::Invitation(ring.invitation.id())
        } else {
            Subject::Node(node.contact().id())
        };
        node.deliver(&ring.founder, &packet(10)).await;
        decree(&ring.authority, &ring.founder, Decree::Drain(subject)).unwrap();
        assert_eq!(node.next().await, Incoming::Revoked);
        let node = node.restart().await;
        assert_eq!(node.next().await, Incoming::Revoked);
        node.deliver(&ring.founder, &packet(100_000)).await;

        decree(&ring.authority, &ring.founder, Decree::ShutOut(subject)).unwrap();
        assert_eq!(refusal(&node, &ring.founder).await, Some(Refusal::NodeRevoked));
        node.tell(ring.founder.contact(), &packet(10));
        node.tell(ring.founder.contact(), &packet(100_000));
        assert_eq!(run_until(&[&ring.founder], || ring.founder.traffic().rejected >= 2).await, [[]]);
    }
}

#[tokio::test]
async fn a_node_that_was_shut_out_unheard_learns_so_from_its_next_datagram() {
    for has_met in [false, true] {
        let ring = Ring::found();
        let node = ring.join().await;
        if has_met {
            node.deliver(&ring.founder, &packet(10)).await;
        }
        decree(&ring.authority, &ring.founder, Decree::ShutOut(Subject::Node(node.contact().id()))).unwrap();
        node.tell(ring.founder.contact(), &packet(10));
        assert_eq!(run_until(&[&ring.founder, &node], || node.is_put_out()).await[0], []);
    }
}

#[tokio::test]
async fn an_authority_key_is_replaced_and_its_members_stay() {
    let ring = Ring::found();
    let (old, new, member) = (&ring.authority, ring.authority.another(), ring.join().await);
    let kept = [ring.invitation.id(), Identity::load(&ring.founder.path).unwrap().invitation()];
    assert_eq!(retire(old, old, &ring.founder, &kept), Err(Unauthorized::LastAuthority));
    assert_eq!(decree(&new, &ring.founder, Decree::AddAuthority(new.id())), Err(Unauthorized::Unsigned));
    decree(old, &ring.founder, Decree::AddAuthority(new.id())).unwrap();
    retire(old, &new, &ring.founder, &kept).unwrap();

    assert_eq!(decree(old, &ring.founder, Decree::RaiseReplicas(9)), Err(Unauthorized::Retired));
    assert!(ring.founder.verify_order(&old.sign_order(ring.founder.boot(), b"x")).is_err());
    assert_eq!(admission(&ring, &ring.invitation).await, Some(Refusal::InvitationRevoked));
    let newcomer = ring.newcomer(&new.invite(FOR_EVER), |_| {});
    assert_eq!(refusal(&newcomer, &ring.founder).await, None);
    assert_eq!(refusal(&member, &newcomer).await, None);
    member.deliver(&newcomer, &packet(10)).await;
}

#[tokio::test]
async fn a_retirement_undoes_what_a_thief_signed_elsewhere() {
    let ring = Ring::found();
    let (old, new, thief) = (&ring.authority, ring.authority.another(), ring.authority.another());
    let misled = ring.join().await;
    decree(old, &misled, Decree::AddAuthority(thief.id())).unwrap();
    decree(&thief, &misled, Decree::RevokeInvitation(ring.invitation.id())).unwrap();
    decree(old, &ring.founder, Decree::AddAuthority(new.id())).unwrap();
    let kept = [ring.invitation.id(), Identity::load(&ring.founder.path).unwrap().invitation()];
    retire(old, &new, &ring.founder, &kept).unwrap();
    let rightful = ring.founder.notices();
    assert_eq!(refusal(&ring.founder, &misled).await, None);
    assert_eq!(refusal(&misled, &ring.founder).await, None);
    assert_eq!((misled.notices(), ring.founder.notices()), (rightful.clone(), rightful));
}

/// To the founder, this is just the case above.
#[tokio::test]
#[should_panic(expected = "the revocation was undone")]
async fn stated_limit_a_revocation_that_only_absent_nodes_have_outlives_its_key() {
    let ring = Ring::found();
    let (old, new, absent) = (&ring.authority, ring.authority.another(), ring.join().await);
    let revocation = Decree::ShutOut(Subject::Node(ring.join().await.contact().id()));
    decree(old, &absent, revocation).unwrap();
    decree(old, &ring.founder, Decree::AddAuthority(new.id())).unwrap();
    let kept = [ring.invitation.id(), Identity::load(&ring.founder.path).unwrap().invitation()];
    retire(old, &new, &ring.founder, &kept).unwrap();
    assert_eq!((refusal(&ring.founder, &absent).await, refusal(&absent, &ring.founder).await), (None, None));
    assert!(
        ring.founder.notices().iter().any(|it| it.decree() == Some(revocation)),
        "the revocation was undone"
    );
}

#[tokio::test]
async fn a_retired_key_shuts_nobody_out() {
    let ring = Ring::found();
    let (old, new) = (&ring.authority, ring.authority.another());
    decree(old, &ring.founder, Decree::AddAuthority(new.id())).unwrap();
    let kept = [ring.invitation.id(), Identity::load(&ring.founder.path).unwrap().invitation()];
    retire(old, &new, &ring.founder, &kept).unwrap();
    let everyone = Decree::ShutOut(Subject::Invitation(ring.invitation.id()));
    assert_eq!(decree(old, &ring.founder, everyone), Err(Unauthorized::Retired));
}

#[tokio::test]
async fn a_retired_keys_unlisted_invitations_lapse_even_for_one_who_has_the_rings_secret() {
    let ring = Ring::found();
    let (old, new, unlisted) = (&ring.authority, ring.authority.another(), ring.authority.invite(FOR_EVER));
    let insider = ring.newcomer(&unlisted, |_| {});
    assert_eq!(refusal(&insider, &ring.founder).await, None);
    insider.deliver(&ring.founder, &packet(100_000)).await;
    decree(old, &ring.founder, Decree::AddAuthority(new.id())).unwrap();
    retire(old, &new, &ring.founder, &[Identity::load(&ring.founder.path).unwrap().invitation()]).unwrap();

    assert_eq!(refusal(&insider, &ring.founder).await, Some(Refusal::NodeRevoked));
    assert_eq!(insider.next().await, Incoming::PutOut(true));
    // The second goes on the stream that is already open.
    for len in [10, 100_000] {
        let rejected = ring.founder.traffic().rejected;
        insider.tell(ring.founder.contact(), &packet(len));
        let got = run_until(&[&ring.founder, &insider], || ring.founder.traffic().rejected > rejected).await;
        assert_eq!(got[0], []);
    }

    retire(old, &new, &ring.founder, &[unlisted.id()]).unwrap();
    let insider = insider.restart().await;
    assert_eq!(refusal(&insider, &ring.founder).await, None);
    assert_eq!(insider.next().await, Incoming::PutOut(false));
    insider.deliver(&ring.founder, &packet(10)).await;
}

#[tokio::test]
async fn an_order_works_once_and_for_one_run_of_one_node() {
    let ring = Ring::found();
    let boot = ring.founder.boot();
    let signed = ring.authority.sign_order(boot, b"recover");
    let altered = [&signed[..], b"!"].concat();
    let (elsewhere, foreign) =
        (ring.authority.sign_order(Boot(1), b"x"), Authority::found(3).sign_order(boot, b"x"));
    for wrong in [&altered[..], &signed[..70], &[], &elsewhere, &foreign] {
        assert_eq!(ring.founder.verify_order(wrong), Err(Unauthorized::ForeignOrder));
    }
    assert_eq!(ring.founder.verify_order(&signed).unwrap(), b"recover");
    assert_eq!(ring.founder.verify_order(&signed), Err(Unauthorized::Repeated));
}

#[tokio::test]
async fn a_read_only_invitation_marks_all_that_its_nodes_send_and_still_expires() {
    let ring = Ring::found();
    for (invitation, is_read_only) in
        [(ring.authority.invite_read_only(FOR_EVER), true), (ring.invitation.clone(), false)]
    {
        let node = ring.newcomer(&invitation, |_| {});
        node.hello(ring.founder.contact().addr).await.unwrap();
        for len in [10, 10, 100_000] {
            assert_eq!(node.deliver(&ring.founder, &packet(len)).await.is_read_only, is_read_only);
        }
    }
    let expired = ring.authority.invite_read_only(Terms { expires: Some(SystemTime::now()), ..FOR_EVER });
    assert_eq!(admission(&ring, &expired).await, Some(Refusal::InvitationExpired));
}

#[tokio::test]
async fn a_notice_that_cannot_be_saved_is_in_force_and_is_saved_once_it_can_be() {
    let ring = Ring::found();
    let (path, count) = (&ring.founder.path, ring.founder.notices().len());
    std::fs::remove_file(path).unwrap();
    std::fs::create_dir(path).unwrap();
    decree(&ring.authority, &ring.founder, Decree::RevokeInvitation(ring.invitation.id())).unwrap();
    assert!(!ring.founder.notices_saved(std::time::Duration::from_millis(200)).await);
    assert_eq!(admission(&ring, &ring.invitation).await, Some(Refusal::InvitationRevoked));
    std::fs::remove_dir(path).unwrap();
    assert!(ring.founder.notices_saved(crate::ring::PATIENCE).await);
    assert_eq!(Identity::load(path).unwrap().notices().len(), count + 1);
}

/// A member that was invited with a key that the founder has not heard of, by way of another such key.
async fn member_of_a_newer_key(ring: &Ring) -> Node {
    let (second, third, seed) = (ring.authority.another(), ring.authority.another(), ring.join().await);
    decree(&ring.authority, &seed, Decree::AddAuthority(second.id())).unwrap();
    decree(&second, &seed, Decree::AddAuthority(third.id())).unwrap();
    let member = ring.newcomer(&third.invite(FOR_EVER), |_| {});
    assert_eq!(refusal(&member, &seed).await, None);
    member
}

#[tokio::test]
async fn a_seed_learns_of_a_newer_key_from_the_hello_of_its_member() {
    let ring = Ring::found();
    let member = member_of_a_newer_key(&ring).await;
    assert_eq!(refusal(&member, &ring.founder).await, None);
    member.deliver(&ring.founder, &packet(10)).await;
}

#[tokio::test]
async fn a_node_learns_of_a_newer_key_from_the_datagrams_of_its_member() {
    let ring = Ring::found();
    let member = member_of_a_newer_key(&ring).await;
    member.tell(ring.founder.contact(), &packet(10));
    run_until(&[&ring.founder], || ring.founder.notices() == member.notices()).await;
}

#[tokio::test]
async fn neither_a_hello_nor_one_more_notice_costs_the_whole_list() {
    let ring = Ring::found();
    let revoke = |at: &Node| {
        decree(&ring.authority, at, Decree::RevokeInvitation(ring.authority.invite(FOR_EVER).id())).unwrap()
    };
    (0..200).for_each(|_| revoke(&ring.founder));
    let (near, away) = (ring.join().await, ring.join().await);
    near.deliver(&ring.founder, &packet(1)).await;
    let all = [&ring.founder, &near, &away];
    let sent = || all.iter().map(|node| node.traffic().bytes_sent).sum::<u64>();
    let before = sent();

    assert_eq!(refusal(&near, &ring.founder).await, None);
    revoke(&ring.founder);
    run_until(&all, || near.notices() == ring.founder.notices()).await;
    assert!(near.notices_saved(crate::ring::PATIENCE).await);
    // The push missed this one, so only its digest shows that it is behind.
    near.tell(away.contact(), &packet(1));
    run_until(&all, || away.notices() == ring.founder.notices()).await;
    assert!(sent() - before < 10_000, "{} bytes", sent() - before);
}

#[tokio::test]
async fn a_seed_that_was_away_admits_nobody_with_an_invitation_that_was_revoked_meanwhile() {
    let ring = Ring::found();
    let seed = ring.join_with(|config| config.remembered_peers = vec![ring.founder.contact()]).await;
    decree(&ring.authority, &ring.founder, Decree::RevokeInvitation(ring.invitation.id())).unwrap();
    assert_eq!(refusal(&ring.newcomer(&ring.authority.invite(FOR_EVER), |_| {}), &seed).await, None);
    let late = ring.newcomer(&ring.invitation, |_| {});
    assert_eq!(refusal(&late, &seed).await, Some(Refusal::InvitationRevoked));
}

/// Plays a member by whose clock every invitation has expired.
async fn member_with_a_later_clock() -> Contact {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let contact = Contact { key: NodeKey([7; 32]), addr: listener.local_addr().unwrap() };
    let refusal = codec::encode(&(0, (Refusal::InvitationExpired,)));
    let reply = [&b"RKNP"[..], &[WIRE_VERSION, 0], &(refusal.len() as u32).to_be_bytes(), &refusal].concat();
    tokio::spawn(async move {
        while let Ok((mut stream, _)) = listener.accept().await {
            let _ = stream.write_all(&reply).await;
            let _ = stream.read_to_end(&mut Vec::new()).await;
        }
    });
    contact
}

#[tokio::test]
async fn two_members_clocks_outvote_the_seeds_and_one_does_not() {
    let (ring, later) = (Ring::found(), member_with_a_later_clock().await);
    for (other, verdict) in [
        (member_with_a_later_clock().await, Some(Refusal::InvitationExpired)),
        (ring.founder.contact(), None),
    ] {
        let seed = ring.join_with(|config| config.remembered_peers = vec![later, other]).await;
        assert_eq!(refusal(&ring.newcomer(&ring.invitation, |_| {}), &seed).await, verdict);
    }
}

/// The played members answer first, as they check no signature.
#[tokio::test]
async fn two_wrong_clocks_that_answer_first_refuse_no_valid_invitation() {
    let ring = Ring::found();
    for _ in 0..8 {
        let fellows =
            [member_with_a_later_clock().await, member_with_a_later_clock().await, ring.founder.contact()];
        let seed = ring.join_with(|config| config.remembered_peers = fellows.into()).await;
        assert_eq!(refusal(&ring.newcomer(&ring.invitation, |_| {}), &seed).await, None);
    }
}

#[tokio::test]
async fn a_seed_whose_fellows_are_all_silent_still_admits() {
    let (ring, silent) = (Ring::found(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let fellow = Contact { key: NodeKey([7; 32]), addr: silent.local_addr().unwrap() };
    let seed = ring.join_with(|config| config.remembered_peers = vec![fellow]).await;
    assert_eq!(refusal(&ring.newcomer(&ring.invitation, |_| {}), &seed).await, None);
}

/// So a hash of that secret in the invitation would not tell it from a true seed.
#[tokio::test]
async fn stated_limit_a_revoked_member_that_keeps_apart_admits_with_the_true_secret() {
    let ring = Ring::found();
    let past = ring.join().await;
    decree(&ring.authority, &ring.founder, Decree::ShutOut(Subject::Node(past.contact().id()))).unwrap();
    let newcomer = ring.newcomer(&ring.authority.invite(FOR_EVER), |_| {});
    assert_eq!(refusal(&newcomer, &past).await, None);
    // With any other secret, it would be refused as of another ring.
    assert_eq!(refusal(&newcomer, &ring.founder).await, None);
}

#[tokio::test]
#[should_panic(expected = "OtherCount")]
async fn known_issue_a_last_survivor_that_missed_a_raise_admits_with_a_later_invitation() {
    let ring = Ring::found();
    let survivor = ring.join().await;
    decree(&ring.authority, &ring.founder, Decree::RaiseReplicas(5)).unwrap();
    let newcomer = ring.newcomer(&ring.authority.invite(Terms { replicas: 5, ..FOR_EVER }), |_| {});
    assert_eq!(refusal(&newcomer, &survivor).await, None);
}

/// The seed is a past member's folder, kept from the ring. To the founder, its newcomer looks just like the sleeper.
#[tokio::test]
async fn a_past_members_key_makes_no_node_with_a_revoked_invitation() {
    let ring = Ring::found();
    let (past, member, sleeper) = (ring.join().await, ring.join().await, ring.join().await);
    let invitation = ring.invitation.id();
    decree(&ring.authority, &ring.founder, Decree::RevokeInvitation(invitation)).unwrap();
    ring.founder.publish(ring.authority.sign_roll(invitation, vec![member.contact().id()])).unwrap();
    let late = ring.newcomer(&ring.invitation, |_| {});
    assert_eq!(refusal(&late, &past).await, None);
    // A datagram, and a stream.
    for len in [10, 100_000] {
        let due = ring.founder.traffic().rejected + 1;
        late.tell(ring.founder.contact(), &packet(len));
        assert_eq!(run_until(&[&ring.founder], || ring.founder.traffic().rejected >= due).await, [[]]);
    }
    for unseen in [&late, &sleeper] {
        let node = unseen.contact().id();
        assert_eq!(refusal(unseen, &ring.founder).await, Some(Refusal::OffRoll { invitation, node }));
    }
    assert_eq!(refusal(&member, &ring.founder).await, None);
    member.deliver(&ring.founder, &packet(10)).await;

    assert_eq!(sleeper.next().await, Incoming::PutOut(true));
    decree(&ring.authority, &ring.founder, Decree::Enrol(sleeper.contact().id())).unwrap();
    assert_eq!(refusal(&sleeper, &ring.founder).await, None);
    assert_eq!(sleeper.next().await, Incoming::PutOut(false));
    sleeper.deliver(&ring.founder, &packet(10)).await;
}

/// The thief's node has been kept from the ring.
#[tokio::test]
async fn a_retired_key_cannot_strike_back() {
    for is_older_stolen in [true, false] {
        let ring = Ring::found();
        let (older, newer) = (&ring.authority, &ring.authority.another());
        let (stolen, rightful) = if is_older_stolen { (older, newer) } else { (newer, older) };
        decree(older, &ring.founder, Decree::AddAuthority(newer.id())).unwrap();
        let thiefs = ring.join().await;
        let kept = [ring.invitation.id(), Identity::load(&ring.founder.path).unwrap().invitation()];
        retire(stolen, rightful, &ring.founder, &kept).unwrap();
        retire(rightful, stolen, &thiefs, &kept).unwrap();
        assert_eq!(refusal(&ring.founder, &thiefs).await, None);
        assert_eq!(decree(rightful, &ring.founder, Decree::RaiseReplicas(5)), Ok(()));
        assert_eq!(decree(stolen, &ring.founder, Decree::RaiseReplicas(7)), Err(Unauthorized::Retired));
    }
}

#[tokio::test]
async fn a_member_confirms_no_notice_before_it_has_gone_to_its_disk() {
    let ring = Ring::found();
    let member = ring.join().await;
    member.deliver(&ring.founder, &packet(10)).await;
    // It never yields, so the task that saves can't run meanwhile.
    let is_confirmed = || {
        member.tell(ring.founder.contact(), &packet(10));
        while ring.founder.try_recv().is_none() {}
        ring.founder.acquaintances().iter().all(|peer| peer.has_same_notices)
    };
    assert!(is_confirmed());
    for node in [&ring.founder, &member] {
        decree(&ring.authority, node, Decree::RevokeInvitation(ring.invitation.id())).unwrap();
    }
    assert!(!is_confirmed());
    assert!(member.notices_saved(crate::ring::PATIENCE).await && is_confirmed());
}

#[tokio::test]
async fn in_a_ring_with_no_log_a_member_confirms_no_notice_that_it_failed_to_save() {
    let ring = Ring::found();
    let member = ring.join().await;
    let path = member.path.clone();
    let [founder, member] = [&ring.founder.path, &path].map(|path| {
        let mut key = serde_json::to_value(Identity::load(path).unwrap()).unwrap();
        key["ledger"]["notices"].as_array_mut().unwrap().truncate(1);
        // It has lost its path too, so no save succeeds.
        let config = TransportConfig::new(serde_json::from_value(key).unwrap(), ([127, 0, 0, 1], 0).into());
        Node { transport: Transport::bind(config).unwrap(), path: path.clone() }
    });
    let is_confirmed = async || {
        member.deliver(&founder, &packet(10)).await;
        founder.acquaintances().iter().all(|peer| peer.has_same_notices)
    };
    assert!(is_confirmed().await);
    for (order, has_log) in [
        (Decree::RevokeInvitation(ring.invitation.id()), false),
        (Decree::RequireRelease(Release::OLDEST_FELLOW), true),
    ] {
        [&founder, &member].iter().for_each(|node| decree(&ring.authority, node, order).unwrap());
        for node in [&founder, &member].into_iter().filter(|_| has_log) {
            assert_eq!(node.next().await, Incoming::ReleaseRequired);
        }
        assert!(!member.notices_saved(Duration::from_secs(3)).await);
        let began = std::time::Instant::now();
        while is_confirmed().await != has_log {
            assert!(has_log && began.elapsed() < crate::ring::PATIENCE, "with a log: {has_log}");
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    }
}

#[tokio::test]
async fn a_ring_with_as_many_notices_as_it_can_hold_admits_a_node() {
    let ring = Ring::found();
    let shut_out = |id| Decree::ShutOut(Subject::Node(ringkeep_core::Id(u128::MAX - id)));
    let refused = (0..).find_map(|id| decree(&ring.authority, &ring.founder, shut_out(id)).err());
    assert_eq!((refused, ring.founder.notices().len()), (Some(Unauthorized::Full), 16_384));
    let member = ring.join().await.restart().await;
    assert!(member.notices() == ring.founder.notices());
    member.deliver(&ring.founder, &packet(10)).await;
}

#[tokio::test]
async fn a_welcome_with_many_notices_may_take_its_time_on_a_slow_line() {
    welcome_in_six_seconds(4000).await;
}

/// That is a third of 160 kbit/s, or less.
#[tokio::test]
async fn a_welcome_may_share_a_slow_line_with_those_of_other_seeds() {
    welcome_in_six_seconds(250).await;
}

async fn welcome_in_six_seconds(notices: u128) {
    let ring = Ring::found();
    for id in 0..notices {
        decree(&ring.authority, &ring.founder, Decree::ShutOut(Subject::Node(ringkeep_core::Id(id))))
            .unwrap();
    }
    let (newcomer, line) =
        (ring.newcomer(&ring.invitation, |_| {}), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let carry_in_six_seconds = async {
        let (mut near, mut far) =
            (line.accept().await?.0, TcpStream::connect(ring.founder.local_addr()).await?);
        let ((mut from_seed, mut to_seed), mut reply) = (far.split(), Vec::new());
        tokio::select! {
            _ = tokio::io::copy(&mut near, &mut to_seed) => {}
            _ = from_seed.read_to_end(&mut reply) => {}
        }
        for part in reply.chunks(reply.len().div_ceil(12)) {
            tokio::time::sleep(Duration::from_millis(500)).await;
            near.write_all(part).await?;
        }
        std::io::Result::Ok(())
    };
    tokio::join!(newcomer.hello(line.local_addr().unwrap()), carry_in_six_seconds).0.unwrap();
    assert!(newcomer.notices() == ring.founder.notices());
}
