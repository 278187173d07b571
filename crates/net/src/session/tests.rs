//! Sessions joined by hand, so that a test can record, alter, repeat and misdirect datagrams.

use std::collections::VecDeque;

use ringkeep_core::{NodeKey, PeerInfo, Sender};
use tempfile::TempDir;

use super::*;
use crate::flow;
use crate::keys::{Authority, Decree, Identity, Subject, Terms};

type Datagram = (SocketAddr, Vec<u8>);

const ELSEWHERE: SocketAddr =
    SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::new(192, 0, 2, 99)), 9);

struct Ring {
    folder: TempDir,
    authority: Authority,
    secret: Secret,
}

#[derive(Default)]
struct Outcome {
    is_rejected: bool,
    packets: Vec<(Sender, Vec<u8>)>,
    sent: Vec<Datagram>,
}

impl Ring {
    fn new() -> Ring {
        Ring {
            folder: tempfile::tempdir().unwrap(),
            authority: Authority::found(3),
            secret: Secret::random(),
        }
    }

    /// Starts node `number`, or another run of it.
    fn start(&self, number: u8) -> Sessions {
        let path = self.folder.path().join(number.to_string());
        let invitation = self.authority.invite(Terms { replicas: 3, lineage: None, expires: None });
        let identity = Identity::load(&path).or_else(|_| Identity::create(&path, &invitation)).unwrap();
        let mut membership = Membership::new(identity);
        membership.enter(self.secret).unwrap();
        Sessions::new(membership, Boot(fastrand::u64(1..)), ([192, 0, 2, number], 7402).into())
    }
}

impl Sessions {
    fn sealed(&mut self, to: Contact, payload: &[u8], now: Tick) -> Vec<Vec<u8>> {
        let mut datagrams = Vec::new();
        let emit = |datagram: &[u8]| datagrams.push(datagram.to_vec());
        let room = self.prepare(&to, DATAGRAM_LEN_MAX, now).unwrap();
        assert!(Sessions::fits(payload.len(), room));
        self.seal(&to, (frame::PACKET, payload), room, now, emit).unwrap();
        datagrams
    }

    fn one(&mut self, to: Contact, payload: &[u8]) -> Vec<u8> {
        self.sealed(to, payload, 1).remove(0)
    }

    fn hear(&mut self, source: SocketAddr, datagram: &[u8]) -> Outcome {
        let mut outcome = Outcome::default();
        let opened = self.open(source, datagram, 1, &mut |output| match output {
            Output::Frame { from, kind: frame::PACKET, payload, .. } => {
                outcome.packets.push((from, payload.to_vec()))
            }
            Output::Frame { .. } => {}
            Output::Datagram { to, bytes } => outcome.sent.push((to, bytes.to_vec())),
        });
        Outcome { is_rejected: opened.is_none(), ..outcome }
    }
}

impl Outcome {
    fn payloads(&self) -> Vec<&[u8]> {
        self.packets.iter().map(|(_, payload)| &payload[..]).collect()
    }

    fn is_ignored(&self) -> bool {
        self.is_rejected && self.packets.is_empty() && self.sent.is_empty()
    }
}

fn warm_pair(ring: &Ring) -> (Sessions, Sessions) {
    let (mut a, mut b) = (ring.start(1), ring.start(2));
    assert_eq!(b.hear(a.me.addr, &a.one(b.me, b"ask")).payloads(), [b"ask"]);
    for _ in 0..2 {
        assert_eq!(a.hear(b.me.addr, &b.one(a.me, b"reply")).payloads(), [b"reply"]);
        assert_eq!(b.hear(a.me.addr, &a.one(b.me, b"again")).payloads(), [b"again"]);
    }
    (a, b)
}

/// Delivers a datagram that earns a challenge, and then the proof.
fn after_proof(from: &mut Sessions, source: SocketAddr, to: &mut Sessions, datagram: &[u8]) -> Outcome {
    let challenged = to.hear(source, datagram);
    assert!(challenged.packets.is_empty());
    let [(target, challenge)] = &challenged.sent[..] else { panic!("expected one challenge") };
    assert!(*target == source && challenge.len() < datagram.len());
    to.hear(source, &from.hear(to.me.addr, challenge).sent[0].1)
}

#[test]
fn introductions_stop_once_acknowledged_until_the_peer_may_have_forgotten() {
    let (mut a, b) = warm_pair(&Ring::new());
    assert_eq!(a.one(b.me, b"").len(), 34);
    assert_eq!(a.sealed(b.me, b"", PEER_LIFE / 2)[0].len(), 34);
    assert_eq!(a.sealed(b.me, b"", PEER_LIFE)[0].len(), 276);
}

fn xor(left: &[u8], right: &[u8]) -> Vec<u8> {
    left.iter().zip(right).map(|(left, right)| left ^ right).collect()
}

#[test]
fn a_repeated_counter_repeats_no_keystream() {
    let (mut a, b) = warm_pair(&Ring::new());
    let datagrams = [[1; 64], [2; 64]].map(|payload| {
        a.peer(&b.me.key, 1).unwrap().counter = 9;
        a.one(b.me, &payload)
    });
    assert_eq!(datagrams[0][..13], datagrams[1][..13]);
    let (_, cipher) = a.begin_stream(&b.me.key, 1).unwrap();
    let frames = [[1; 64], [2; 64]].map(|payload| {
        let mut frame = payload.to_vec();
        cipher.seal((0, 9), &mut frame, 0);
        frame
    });
    for [one, other] in [datagrams, frames] {
        assert!(!xor(&one, &other).windows(8).any(|window| window == [1 ^ 2; 8]));
    }
}

#[test]
fn a_recording_does_not_bring_back_a_replaced_session() {
    let ring = Ring::new();
    let (mut a, mut b) = warm_pair(&ring);
    a.peer(&b.me.key, 1).unwrap().is_acknowledged = false;
    let recorded = a.one(b.me, b"old");
    a.peer(&b.me.key, 1).unwrap().renew_session();
    assert_eq!(b.hear(a.me.addr, &a.one(b.me, b"new")).payloads(), [b"new"]);
    let challenged = b.hear(a.me.addr, &recorded);
    let proof = a.hear(b.me.addr, &challenged.sent[0].1).sent.remove(0).1;
    assert!(challenged.packets.is_empty() && b.hear(a.me.addr, &proof).packets.is_empty());
}

#[test]
fn the_payload_is_hidden_and_no_byte_can_be_changed() {
    let ring = Ring::new();
    let (mut a, mut b) = warm_pair(&ring);
    let mut stranger = ring.start(3);
    for sender in [&mut a, &mut stranger] {
        let datagram = sender.one(b.me, b"catalog record");
        assert!(!datagram.windows(7).any(|window| window == b"catalog"));
        for at in 0..datagram.len() {
            let mut altered = datagram.clone();
            altered[at] ^= 1;
            assert!(b.hear(sender.me.addr, &altered).packets.is_empty());
            assert!(b.hear(sender.me.addr, &datagram[..at]).packets.is_empty());
        }
        assert_eq!(b.hear(sender.me.addr, &datagram).payloads(), [b"catalog record"]);
    }
}

#[test]
fn reordered_datagrams_arrive_once_each() {
    let ring = Ring::new();
    let (mut a, mut b) = (ring.start(1), ring.start(2));
    let datagrams: Vec<Vec<u8>> =
        (0..100).map(|number| a.sealed(b.me, &[number], 1 + Tick::from(number)).remove(0)).collect();
    for (number, datagram) in datagrams.iter().enumerate().rev() {
        assert_eq!(b.hear(a.me.addr, datagram).payloads(), [[number as u8]]);
        assert!(b.hear(a.me.addr, datagram).is_ignored());
        assert!(b.hear(ELSEWHERE, datagram).is_ignored());
    }
}

#[test]
fn a_reflected_or_misdirected_datagram_is_not_delivered() {
    let ring = Ring::new();
    let (mut a, b, mut c) = (ring.start(1), ring.start(2), ring.start(3));
    let first = a.one(b.me, b"x");
    assert!(a.hear(b.me.addr, &first).is_ignored());
    assert!(c.hear(a.me.addr, &first).is_ignored());
    assert_eq!(c.first_contacts, 0);
    let to_itself = a.one(a.me, b"x");
    assert!(a.hear(a.me.addr, &to_itself).is_ignored());

    let (mut a, mut b) = warm_pair(&ring);
    let warm = a.one(b.me, b"x");
    let reflected = a.hear(b.me.addr, &warm);
    assert!(reflected.packets.is_empty() && b.hear(a.me.addr, &reflected.sent[0].1).is_ignored());
}

#[test]
fn a_recording_from_a_false_address_earns_that_address_only_a_short_challenge() {
    let ring = Ring::new();
    let (mut a, mut b) = warm_pair(&ring);
    for datagram in [a.one(b.me, b""), ring.start(3).one(b.me, b"")] {
        let outcome = b.hear(ELSEWHERE, &datagram);
        let [(_, challenge)] = &outcome.sent[..] else { panic!("expected one challenge") };
        assert!(outcome.packets.is_empty() && challenge.len() < datagram.len());
        for (to, proof) in a.hear(ELSEWHERE, challenge).sent {
            assert_eq!(to, b.me.addr);
            assert!(a.hear(ELSEWHERE, challenge).sent.is_empty());
            // The cookie is good only from the address that it was made for.
            assert!(b.hear(([192, 0, 2, 98], 9).into(), &proof).sent.iter().all(|(_, sent)| sent.len() < 42));
        }
    }
}

#[test]
fn a_sender_behind_a_nat_is_heard_after_its_proof() {
    let ring = Ring::new();
    let (mut a, mut b) = (ring.start(1), ring.start(2));
    let datagram = a.one(b.me, b"x");
    let outcome = after_proof(&mut a, ELSEWHERE, &mut b, &datagram);
    assert_eq!((outcome.packets[0].0.contact.addr, outcome.payloads()), (ELSEWHERE, vec![&b"x"[..]]));
    assert_eq!(b.hear(ELSEWHERE, &a.one(b.me, b"y")).payloads(), [b"y"]);
}

#[test]
fn a_receiver_that_forgot_the_session_still_gets_the_message() {
    let (mut a, mut b) = warm_pair(&Ring::new());
    b.forget_all();
    let (source, datagram) = (a.me.addr, a.one(b.me, b"x"));
    assert_eq!(after_proof(&mut a, source, &mut b, &datagram).payloads(), [b"x"]);
}

#[test]
fn a_recording_of_a_twin_is_not_taken_for_a_live_one() {
    let ring = Ring::new();
    let (mut twin, mut original) = (ring.start(1), ring.start(1));
    let (addr, datagram) = (twin.me.addr, twin.one(original.me, b"x"));
    let proof = twin.hear(addr, &original.hear(addr, &datagram).sent[0].1).sent.remove(0).1;
    assert_eq!(original.hear(addr, &proof).packets[0].0.boot, twin.boot);
    let mut restarted = ring.start(1);
    assert!(
        restarted.hear(addr, &datagram).packets.is_empty() && restarted.hear(addr, &proof).packets.is_empty()
    );
}

#[test]
fn restarts_and_forgetting_each_bring_a_new_key() {
    let ring = Ring::new();
    let (mut a, mut b) = (ring.start(1), ring.start(2));
    let mut datagrams = vec![a.one(b.me, &[0; 32]), ring.start(1).one(b.me, &[0; 32])];
    a.forget_all();
    datagrams.push(a.one(b.me, &[0; 32]));
    let mut keystreams = std::collections::BTreeSet::new();
    for datagram in &datagrams {
        assert_eq!(datagram[1..5], releases::FIRST_COUNTER.to_be_bytes());
        assert!(keystreams.insert(datagram[datagram.len() - 48..][..32].to_vec()));
        assert_eq!(b.hear(a.me.addr, datagram).payloads(), [[0; 32]]);
    }
}

#[test]
fn neither_the_ring_secret_nor_an_invitation_is_enough_alone() {
    let ring = Ring::new();
    let mut b = ring.start(2);
    let mut uninvited = Ring { secret: ring.secret, ..Ring::new() }.start(1);
    assert!(b.hear(uninvited.me.addr, &uninvited.one(b.me, b"x")).is_ignored());
    let mut unadmitted = Ring { secret: Secret::random(), ..ring }.start(3);
    assert!(b.hear(unadmitted.me.addr, &unadmitted.one(b.me, b"x")).is_ignored());
}

#[test]
fn fragments_fit_the_link_and_join_in_any_order() {
    let (mut a, mut b) = warm_pair(&Ring::new());
    let payload: Vec<u8> = (0..FRAGMENTED_LEN_MAX).map(|at| at as u8).collect();
    for now in [1, PEER_LIFE] {
        let mut datagrams = [a.sealed(b.me, &payload, now), a.sealed(b.me, &payload[1..], now)].concat();
        assert!(datagrams.iter().all(|datagram| datagram.len() <= DATAGRAM_LEN_MAX));
        fastrand::shuffle(&mut datagrams);
        let mut wholes: Vec<_> =
            datagrams.iter().flat_map(|datagram| b.hear(a.me.addr, datagram).packets).collect();
        wholes.sort_by_key(|(_, whole)| whole.len());
        assert!(wholes.len() == 2 && wholes[0].1 == payload[1..] && wholes[1].1 == payload);
    }
}

fn list(listed: &[&Sessions]) -> Directory {
    let record = |node: &&Sessions| ringkeep_core::Peer::new(PeerInfo::new(node.me, node.boot, ""));
    Directory::of(listed.iter().map(record).collect())
}

fn listed_pair(ring: &Ring) -> (Sessions, Sessions) {
    let (mut a, mut b) = (ring.start(1), ring.start(2));
    let directory = list(&[&a, &b]);
    a.set_directory(directory.clone(), 1);
    b.set_directory(directory, 1);
    (a, b)
}

const LATER: Tick = 1 + LISTED_AFTER;

#[test]
fn members_in_each_others_tables_show_no_credentials() {
    let (mut a, mut b) = listed_pair(&Ring::new());
    assert_eq!(a.one(b.me, b"").len(), 276, "tables may not list a newcomer yet");
    let first = a.sealed(b.me, b"x", LATER).remove(0);
    assert_eq!(first.len(), 58 + 1);
    assert!(b.hear(ELSEWHERE, &first).packets.is_empty());
    assert_eq!(b.hear(a.me.addr, &first).packets, [(Sender::new(a.me, a.boot), b"x".to_vec())]);
    assert!(b.hear(a.me.addr, &first).is_ignored());
    let reply = b.sealed(a.me, b"y", LATER).remove(0);
    assert_eq!((reply.len(), a.hear(b.me.addr, &reply).payloads()), (58 + 1, vec![&b"y"[..]]));
    assert_eq!(a.sealed(b.me, b"", LATER)[0].len(), 34);
    assert_eq!((a.acquaintances(1).len(), b.acquaintances(1).len()), (1, 1), "no credential was checked");
}

#[test]
fn only_a_place_in_the_table_spares_an_expected_peer_the_check_of_its_credential() {
    let ring = Ring::new();
    let (mut a, mut b) = listed_pair(&ring);
    assert!(b.expect(&a.me.key, 1) && !b.expect(&a.me.key, 1));
    assert_eq!(b.hear(a.me.addr, &a.one(b.me, b"x")).payloads(), [b"x"]);
    assert_eq!(b.invitation_of(&a.me.key), None);
    b.require_credential(&a.me.key, 1);
    assert_eq!(b.hear(a.me.addr, &a.one(b.me, b"y")).payloads(), [b"y"]);
    assert!(b.invitation_of(&a.me.key).is_some());

    let mut uninvited = Ring { secret: ring.secret, ..Ring::new() }.start(3);
    assert!(b.expect(&uninvited.me.key, 1));
    assert!(b.hear(uninvited.me.addr, &uninvited.one(b.me, b"x")).is_ignored());
}

#[test]
fn a_credential_is_asked_of_whoever_is_not_listed() {
    let ring = Ring::new();
    let (mut a, mut b) = listed_pair(&ring);
    b.set_directory(list(&[&b]), 1);
    let (source, first) = (a.me.addr, a.sealed(b.me, b"x", LATER).remove(0));
    assert_eq!(after_proof(&mut a, source, &mut b, &first).payloads(), [b"x"]);

    let mut uninvited = Ring { secret: ring.secret, ..Ring::new() }.start(3);
    uninvited.set_directory(list(&[&uninvited, &b]), 1);
    let (source, first) = (uninvited.me.addr, uninvited.sealed(b.me, b"x", LATER).remove(0));
    assert!(after_proof(&mut uninvited, source, &mut b, &first).is_ignored());
}

#[test]
fn a_silent_gateway_is_named_for_an_hour_and_a_dropped_member_for_two_minutes() {
    let ring = Ring::new();
    let (mut dropped, mut member) = listed_pair(&ring);
    let mut gateway = ring.start(3);
    for caller in [&mut dropped, &mut gateway] {
        assert_eq!(member.hear(caller.me.addr, &caller.one(member.me, b"x")).payloads(), [b"x"]);
    }
    member.tidy(1);
    member.set_directory(list(&[&member]), 1);
    let named = [119, 121, 3599, 3601].map(|seconds| {
        let now = seconds * TICKS_A_SECOND;
        member.tidy(now);
        [dropped.me, gateway.me].map(|peer| member.guests(now).iter().any(|it| it.contact == peer))
    });
    assert_eq!(named, [[true, true], [false, true], [false, true], [false, false]]);
}

#[test]
fn a_listed_member_shows_its_credential_when_that_is_required() {
    for has_met in [false, true] {
        let (mut a, mut b) = listed_pair(&Ring::new());
        if has_met {
            b.hear(a.me.addr, &a.sealed(b.me, b"x", LATER)[0]);
            a.hear(b.me.addr, &b.sealed(a.me, b"y", LATER)[0]);
        }
        assert!(b.require_credential(&a.me.key, 1));
        let (source, answer) = (a.me.addr, a.sealed(b.me, b"z", LATER).remove(0));
        assert_eq!(after_proof(&mut a, source, &mut b, &answer).payloads(), [b"z"]);
        assert_eq!(b.acquaintances(1).len(), 2);
    }
}

#[test]
fn a_place_in_the_table_does_not_save_a_node_whose_invitation_is_shut_out() {
    let ring = Ring::new();
    let (mut a, mut b) = listed_pair(&ring);
    assert_eq!(b.hear(a.me.addr, &a.sealed(b.me, b"x", LATER)[0]).payloads(), [b"x"]);
    let subject = Subject::Invitation(a.membership.credential().invitation());
    assert_eq!(b.membership.learn(ring.authority.sign_decree(Decree::ShutOut(subject))), Ok(true));
    let (source, next) = (a.me.addr, a.sealed(b.me, b"y", LATER).remove(0));
    let outcome = after_proof(&mut a, source, &mut b, &next);
    let [(_, dismissal)] = &outcome.sent[..] else { panic!("expected one dismissal") };
    assert!(outcome.is_rejected && outcome.packets.is_empty() && dismissal.len() < Form::Short.overhead());
    // It earns no reply, and leads only to where the node was sending.
    assert!(a.hear(([192, 0, 2, 9], 9).into(), dismissal).sent.is_empty());
    assert_eq!(a.dismissed_by, Some(b.me.addr));
}

#[test]
fn a_peer_that_the_table_shows_restarted_needs_no_challenge() {
    let ring = Ring::new();
    let (mut a, _) = warm_pair(&ring);
    let mut b = ring.start(2);
    a.set_directory(list(&[&a, &b]), 1);
    assert_eq!(b.hear(a.me.addr, &a.sealed(b.me, b"x", 100)[0]).payloads(), [b"x"]);
}

#[test]
fn a_burst_for_a_stranger_carries_two_openings() {
    let (mut a, mut b) = listed_pair(&Ring::new());
    let burst: Vec<_> = (0..4).map(|number| a.one(b.me, &[number])).collect();
    assert_eq!(burst.iter().map(Vec::len).collect::<Vec<_>>(), [277, 277, 35, 35]);
    assert!(b.hear(a.me.addr, &burst[3]).packets.is_empty());
    assert_eq!(b.hear(a.me.addr, &burst[1]).payloads(), [[3], [1]]);
}

/// Each sends the other a heartbeat and a record five times a second. Returns the tick of the last record lost.
fn converse(a: &mut Sessions, b: &mut Sessions, mut passes: impl FnMut(usize) -> bool) -> Tick {
    let mut last_loss = 0;
    let mut tell = |from: &mut Sessions, to: &mut Sessions, now| {
        for len in [20, 1100] {
            let mut is_whole = false;
            for datagram in from.sealed(to.me, &vec![7; len], now).iter().filter(|it| passes(it.len())) {
                to.open(from.me.addr, datagram, now, &mut |it| {
                    is_whole |= matches!(it, Output::Frame { .. })
                });
            }
            last_loss = if is_whole { last_loss } else { now };
        }
    };
    for now in (2..3000).step_by(2) {
        tell(a, b, now);
        tell(b, a, now);
    }
    last_loss
}

#[test]
fn a_path_that_drops_long_datagrams_gets_short_ones_within_seconds() {
    let ring = Ring::new();
    let (mut a, mut b) = warm_pair(&ring);
    assert!((1..4 * TICKS_A_SECOND).contains(&converse(&mut a, &mut b, |len| len <= 1000)));
    assert!(!a.own_link.is_narrow(3000), "one path does not show whose link it is");
}

/// Delivers datagrams, and all that they give rise to, as transports would. `passes` is given the receiver and a length.
fn exchange(
    nodes: &mut [(Sessions, flow::Receiver)],
    sent: impl IntoIterator<Item = (usize, usize, Vec<u8>)>,
    now: Tick,
    mut passes: impl FnMut(usize, usize) -> bool,
) {
    let mut queue: VecDeque<_> = sent.into_iter().collect();
    while let Some((from, to, datagram)) = queue.pop_front() {
        let (sender, (node, flows), mut ack) = (nodes[from].0.me, &mut nodes[to], None);
        if passes(to, datagram.len()) {
            node.open(sender.addr, &datagram, now, &mut |output| match output {
                Output::Datagram { bytes, .. } => queue.push_back((to, from, bytes.to_vec())),
                Output::Frame { kind: frame::PIECE, payload, .. } => {
                    ack = flows.take(sender.key, payload, 0.0).unwrap().ack
                }
                Output::Frame { .. } => {}
            });
        }
        if let Some(ack) = ack {
            let emit = |bytes: &[u8]| queue.push_back((to, from, bytes.to_vec()));
            node.seal(&sender, (frame::ACK, &ack.to_bytes()), ROOM_MAX, now, emit);
        }
    }
}

/// Two nodes keep sending a third heartbeats and records, and it answers. Returns whether each ever blamed its own link.
fn blames(ticks: Tick, mut passes: impl FnMut(usize, usize, Tick) -> bool) -> [bool; 3] {
    let (ring, mut blames) = (Ring::new(), [false; 3]);
    let mut nodes = [1, 2, 3].map(|number| (ring.start(number), flow::Receiver::default()));
    for now in 1..ticks {
        for (from, to, len) in [1, 2].into_iter().flat_map(|it| [(it, 0, 20), (it, 0, 1100), (0, it, 0)]) {
            let contact = nodes[to].0.me;
            let sent = nodes[from].0.sealed(contact, &vec![7; len], now).into_iter().map(|it| (from, to, it));
            exchange(&mut nodes, sent, now, |to, len| passes(to, len, now));
        }
        (0..3).for_each(|at| blames[at] |= nodes[at].0.own_link.is_narrow(now));
    }
    blames
}

#[test]
fn only_the_node_behind_a_narrow_link_blames_its_own() {
    assert_eq!(blames(100, |to, len, _| to != 0 || len <= 1000), [true, false, false]);
}

#[test]
fn three_lost_records_only_earn_a_peer_one_sounding() {
    let (a, b) = warm_pair(&Ring::new());
    let mut nodes = [a, b].map(|node| (node, flow::Receiver::default()));
    let (contacts, mut long) = ([nodes[0].0.me, nodes[1].0.me], 0);
    for now in (10..200).step_by(10) {
        if now < 40 {
            nodes[0].0.sealed(contacts[1], &[7; 1100], now);
        }
        for (from, to, now) in [(0, 1, now), (1, 0, now + 8)] {
            let heartbeat = nodes[from].0.sealed(contacts[to], b"", now).remove(0);
            exchange(&mut nodes, [(from, to, heartbeat)], now, |_, len| {
                long += usize::from(len > NARROW_LEN_MAX);
                true
            });
        }
        assert_eq!(nodes[0].0.prepare(&contacts[1], DATAGRAM_LEN_MAX, now + 8), Some(ROOM_MAX));
    }
    assert_eq!(long, 6);
}

#[test]
fn a_full_queue_that_favours_short_datagrams_raises_no_alarm() {
    let (mut room, mut last) = (0, 0);
    let blames = blames(3000, |to, len, now| {
        if std::mem::replace(&mut last, now) != now {
            room = if now % 50 == 0 { 5000 } else { 700 };
        }
        to != 0 || usize::checked_sub(room, len).inspect(|left| room = *left).is_some()
    });
    assert_eq!(blames, [false; 3]);
}

#[test]
fn a_long_queue_raises_no_alarm_and_the_path_is_found_wide() {
    let (a, b) = warm_pair(&Ring::new());
    let mut nodes = [a, b].map(|node| (node, flow::Receiver::default()));
    let (contacts, mut modem) = ([nodes[0].0.me, nodes[1].0.me], VecDeque::new());
    for now in 2..3000 {
        // Records are rare enough for each to have been forgotten by the time that the next arrives.
        let len = if now % 70 == 0 { 1100 } else { 20 };
        modem.extend(nodes[0].0.sealed(contacts[1], &vec![7; len], now).into_iter().map(|it| (now + 25, it)));
        let mut due = vec![(1, 0, nodes[1].0.sealed(contacts[0], b"", now).remove(0))];
        due.extend(std::iter::from_fn(|| modem.pop_front_if(|it| it.0 <= now)).map(|(_, it)| (0, 1, it)));
        exchange(&mut nodes, due, now, |_, _| true);
        assert!(!nodes[1].0.known(&contacts[0].key).unwrap().width.is_narrow(now), "it asked for short ones");
    }
    assert_eq!(nodes[0].0.prepare(&contacts[1], DATAGRAM_LEN_MAX, 3000), Some(ROOM_MAX));
}

#[test]
fn random_loss_is_not_taken_for_a_narrow_path() {
    let (mut a, mut b) = warm_pair(&Ring::new());
    let mut rng = fastrand::Rng::with_seed(1);
    converse(&mut a, &mut b, |_| rng.u8(..5) > 0);
    assert_eq!(a.prepare(&b.me, DATAGRAM_LEN_MAX, 3000), Some(ROOM_MAX));
}

#[test]
fn a_key_of_small_order_gets_no_session() {
    let to = Contact { key: NodeKey([0; 32]), addr: ELSEWHERE };
    assert!(Ring::new().start(1).prepare(&to, DATAGRAM_LEN_MAX, 1).is_none());
}

#[test]
fn a_full_table_holds_six_megabytes() {
    assert!(PEERS_MAX * (size_of::<Peer>() + size_of::<(u64, Tick)>()) < 6_300_000);
}

#[test]
fn a_run_of_0_5_0_is_heard_until_the_switch_of_0_5_1() {
    use ringkeep_core::Release;
    let ring = Ring::new();
    for oldest in [Release::SWITCH, Release::SWITCH_0_5_1] {
        for counter in [releases::FIRST_COUNTER_OF_0_5_0, 0xf000_0008, releases::FIRST_COUNTER] {
            let (mut a, mut b) = (ring.start(1), ring.start(2));
            b.membership.learn(ring.authority.sign_decree(Decree::ShutOutBefore(oldest))).unwrap();
            a.peer(&b.me.key, 1).unwrap().counter = counter;
            let release = if counter == releases::FIRST_COUNTER { Release::CURRENT } else { Release::SWITCH };
            assert_eq!(b.hear(a.me.addr, &a.one(b.me, b"ask")).payloads() == [b"ask"], release >= oldest);
            assert_eq!(b.release_of(&a.me.key, 1), Some(release));

            let preface = a.begin_stream(&b.me.key, 1).unwrap().0.try_into().unwrap();
            let mut introduction = b.accept_stream(&preface, 1).unwrap().0;
            assert_eq!(introduction.release(), Release::CURRENT);
            introduction.salt = [7; 16];
            assert_eq!(introduction.release(), Release::SWITCH);
        }
    }
}

#[test]
fn a_run_that_a_switch_has_shut_out_is_dismissed_in_words_that_it_can_read() {
    use ringkeep_core::{Lineage, Release};
    let ring = Ring::new();
    let (mut a, mut b) = (ring.start(1), ring.start(2));
    (a.boot, b.lineage) = (Boot(!draw_boot(&a.me.key).0), Some(Lineage(7)));
    a.peer(&b.me.key, 1).unwrap().counter = 0;
    let mut call = |b: &mut Sessions, now| {
        assert!(b.hear(a.me.addr, &a.one(b.me, b"ask")).is_rejected);
        let (caller, mut heard) = (b.outdated.take().unwrap(), Vec::new());
        let from = b.me.addr;
        b.dismiss(caller, now, |datagram| heard.extend(a.hear(from, datagram).packets));
        (Vec::from_iter(heard.iter().map(|(_, packet)| hex::encode(packet))), a.dismissed_by.take().is_some())
    };
    assert_eq!(call(&mut b, 1), (vec![], false), "with no switch, it may hold live seats");
    b.membership.learn(ring.authority.sign_decree(Decree::ShutOutBefore(Release::SWITCH))).unwrap();
    // These bytes stop 0.4.1 and 0.5.0 in the scenario `upgrade-old-quorum`.
    let frozen = "07820481820b8282500000000000000000000000000000000050ffffffffffffffffffffffffffffffff1bffffffffffffffff";
    assert_eq!(call(&mut b, 1), (vec![frozen.into()], true));
    assert_eq!(call(&mut b, 2), (vec![], false));
    assert_eq!(call(&mut b, 9).0.len(), 1);
}

#[test]
fn an_older_run_that_is_off_its_roll_is_dismissed_too_and_gains_no_session() {
    use ringkeep_core::{Lineage, Packet, Release};
    for (is_known, is_older) in [(false, true), (true, true), (false, false), (true, false)] {
        let ring = Ring::new();
        let (mut a, mut b) = (ring.start(1), ring.start(2));
        (a.boot, b.lineage) = (draw_boot(&a.me.key), Some(Lineage(7)));
        if is_older {
            a.peer(&b.me.key, 1).unwrap().counter = 0;
        }
        if is_known {
            assert_eq!(b.hear(a.me.addr, &a.one(b.me, b"ask")).payloads(), [b"ask"]);
            assert_eq!(a.hear(b.me.addr, &b.one(a.me, b"reply")).payloads(), [b"reply"]);
        }
        b.membership.learn(ring.authority.sign_decree(Decree::ShutOutBefore(Release::SWITCH))).unwrap();
        b.membership
            .learn(ring.authority.sign_roll(a.membership.credential().invitation(), Vec::new()))
            .unwrap();
        let datagram = a.one(b.me, b"ask");
        let mut forged = datagram.clone();
        *forged.last_mut().unwrap() ^= 1;
        assert!(b.hear(a.me.addr, &forged).is_rejected && b.outdated.is_none());
        let outcome = b.hear(a.me.addr, &datagram);
        assert!(outcome.is_rejected && outcome.packets.is_empty());
        let (from, mut heard) = (b.me.addr, Vec::new());
        if let Some(caller) = b.outdated.take() {
            b.dismiss(caller, 1, |it| heard.extend(a.hear(from, it).packets.into_iter().map(|it| it.1)));
        }
        let dismissal = Packet::dismissal(Lineage(7)).encode(DATAGRAM_LEN_MAX);
        assert_eq!(heard, if is_older { dismissal } else { Vec::new() });
        assert_eq!(b.known(&a.me.key).is_some(), is_known);
    }
}

#[test]
fn a_run_before_0_4_1_is_never_heard_nor_one_of_0_4_1_after_the_switch() {
    use ringkeep_core::Release;
    let ring = Ring::new();
    let is_heard = |is_past_switch: bool, is_marked: bool, first_counter: Option<u32>| {
        let (mut a, mut b) = (ring.start(1), ring.start(2));
        if is_past_switch {
            b.membership.learn(ring.authority.sign_decree(Decree::ShutOutBefore(Release::SWITCH))).unwrap();
        }
        let marked = draw_boot(&a.me.key);
        a.boot = if is_marked { marked } else { Boot(!marked.0) };
        first_counter.into_iter().for_each(|first| a.peer(&b.me.key, 1).unwrap().counter = first);
        let is_heard = b.hear(a.me.addr, &a.one(b.me, b"ask")).payloads() == [b"ask"];
        assert_eq!((b.outdated.is_none(), b.live_peers(1).len()), (is_heard, usize::from(is_heard)));
        assert_eq!(Vec::from_iter(b.guests(1).iter().map(|it| it.is_older)), [first_counter.is_some()]);
        is_heard
    };
    for is_past_switch in [false, true] {
        assert!(is_heard(is_past_switch, true, None));
        for counter in [0, (1 << 31) + 8] {
            assert!(!is_heard(is_past_switch, false, Some(counter)));
            assert_eq!(is_heard(is_past_switch, true, Some(counter)), !is_past_switch);
        }
    }
}
