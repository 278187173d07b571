//! A transport's guards, tried by a member whose datagrams are made by hand, as a changed program's would be.

use std::net::UdpSocket;

use ringkeep_core::wire::{Cargo, Command, Envelope, Label, Letter, Pass, Submit, ToOrderer, ToParcels};
use ringkeep_core::{Change, Id, Message, Peer, PeerInfo, Write, codec};

use super::*;
use crate::keys::{Authority, Decree, Invitation, Subject, Terms};
use crate::session::{DATAGRAM_LEN_MAX, Output, name_of, wrap};
use crate::wire::{Control, frame};

const TERMS: Terms = Terms { replicas: 3, lineage: None, expires: None };
/// By then a member leaves its credential out.
const LATER: Tick = 60 * TICKS_A_SECOND;

struct Scene {
    authority: Authority,
    node: Transport,
    caller: Sessions,
    boot: Boot,
    socket: UdpSocket,
    _folder: tempfile::TempDir,
}

fn socket() -> UdpSocket {
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    socket.set_read_timeout(Some(Duration::from_millis(300))).unwrap();
    socket
}

impl Scene {
    /// The node's table lists the caller, and they have not met.
    fn new(invite: fn(&Authority, Terms) -> Invitation) -> Scene {
        let (folder, authority, socket) = (tempfile::tempdir().unwrap(), Authority::found(3), socket());
        let founder = Identity::found(&folder.path().join("node"), &authority).unwrap();
        let mut caller = Identity::create(&folder.path().join("caller"), &invite(&authority, TERMS)).unwrap();
        (caller.ring_secret, caller.ledger) = (founder.ring_secret, founder.ledger.clone());
        let boot = crate::session::draw_boot(&caller.key());
        let mut caller = Sessions::new(Membership::new(caller), boot, socket.local_addr().unwrap());
        let node = Transport::bind(TransportConfig::new(founder, ([127, 0, 0, 1], 0).into())).unwrap();
        let listed = [(node.contact(), node.boot()), (caller.me, boot)];
        let table =
            Directory::of(listed.map(|(contact, boot)| Peer::new(PeerInfo::new(contact, boot, ""))).into());
        node.set_directory(table.clone());
        caller.set_directory(table, 1);
        Scene { authority, node, caller, boot, socket, _folder: folder }
    }

    /// With no credential, even if the caller is read-only.
    fn seal(&mut self, message: Message) -> Vec<u8> {
        let mut unmarked = serde_json::to_value(self.caller.membership.identity()).unwrap();
        unmarked["credential"]["grant"]["expires"] = u64::MAX.into();
        let unmarked = Membership::new(serde_json::from_value(unmarked).unwrap());
        let genuine = std::mem::replace(&mut self.caller.membership, unmarked);
        let datagram = self.seal_frame(frame::PACKET, &packet(message).encode(DATAGRAM_LEN_MAX)[0]);
        self.caller.membership = genuine;
        datagram
    }

    fn seal_frame(&mut self, kind: u8, payload: &[u8]) -> Vec<u8> {
        let to = self.node.contact();
        self.caller.prepare(&to, DATAGRAM_LEN_MAX, LATER).unwrap();
        self.caller.draft(&to, None, &[kind], payload, LATER).unwrap().seal()
    }

    fn show_credential(&mut self) -> Vec<(Sender, Packet)> {
        self.caller.offer_credential(&self.node.contact().key, LATER);
        let datagram = self.seal_frame(frame::CONTROL, &codec::encode(&Control::Ping));
        self.send(&datagram)
    }

    /// Returns what the node hands to its protocol.
    fn send(&self, datagram: &[u8]) -> Vec<(Sender, Packet)> {
        let (before, mut packets) = (self.node.traffic().datagrams_received, Vec::new());
        self.socket.send_to(datagram, self.node.local_addr()).unwrap();
        while self.node.traffic().datagrams_received == before {
            while let Some(Incoming::Packet(from, packet)) = self.node.try_recv() {
                packets.push((from, packet));
            }
        }
        packets
    }

    /// Reads all that the node has sent. Returns whether it asked for the credential.
    fn hear(&mut self) -> bool {
        let (mut bytes, mut is_asked) = ([0; 2000], false);
        while let Ok((len, source)) = self.socket.recv_from(&mut bytes) {
            self.caller.open(source, &bytes[..len], LATER, &mut |output| {
                if let Output::Frame { kind: frame::CONTROL, payload, .. } = output {
                    is_asked |= matches!(codec::decode(payload), Some(Control::ShowCredential));
                }
            });
        }
        is_asked
    }
}

fn packet(message: Message) -> Packet {
    Packet { lineage: None, messages: vec![message] }
}

fn submit() -> Submit {
    let command = Command::Write(Write::new("k".into(), Change::Delete, Vec::new()));
    Submit { serial: 1, open_from: 1, orderer: (Boot(2), 1), command, expiry: None, resend: None }
}

#[tokio::test]
async fn a_write_waits_for_its_senders_credential_and_a_get_does_not() {
    let (write, label) = (
        Message::from(ToOrderer::Submit(submit())),
        Label { key: Id(1), digest: Id(2), len: 1, piece_len: 1 },
    );
    let erasure = ringkeep_core::Erasure { number: 1, ids: vec![Id(1)], is_of_memory: false };
    let writes = [
        Message::Relay { to: Scene::new(Authority::invite).caller.me, message: codec::encode(&write) },
        ToParcels::Cover { label, letter: Letter::Submit(submit()).into() }.into(),
        write,
        ringkeep_core::wire::ToEntry::Erase { tag: 1, erasure }.into(),
    ];
    for (write, is_read_only) in writes.iter().flat_map(|write| [(write, true), (write, false)]) {
        let mut scene =
            Scene::new(if is_read_only { Authority::invite_read_only } else { Authority::invite });
        let get = scene.seal(ToOrderer::GetMany { batch: 1, ids: vec![Id(1)] }.into());
        assert_eq!(scene.send(&get).len(), 1);
        let datagram = scene.seal(write.clone());
        assert_eq!(scene.send(&datagram), []);
        assert!(scene.hear());
        let from = Sender { is_read_only, ..Sender::new(scene.caller.me, scene.boot) };
        assert_eq!(scene.show_credential(), [(from, packet(write.clone()))]);
    }
}

#[tokio::test]
async fn a_members_first_write_to_a_peer_brings_its_credential_unasked() {
    let mut scene = Scene::new(Authority::invite);
    let tell = |scene: &mut Scene, message| {
        let before = scene.node.traffic().bytes_sent;
        scene.node.send(Transmit { to: scene.caller.me, packet: packet(message), bulk: false });
        let len = scene.node.traffic().bytes_sent - before;
        scene.hear();
        let reply = scene.seal(Message::DirectPathWorks);
        scene.send(&reply);
        len as usize
    };
    tell(&mut scene, Message::DirectPathWorks);
    let [first, second] = [(); 2].map(|()| tell(&mut scene, ToOrderer::Submit(submit()).into()));
    assert!(first > second + crate::keys::Credential::LEN, "{first}, {second}");
}

#[tokio::test]
async fn a_read_only_member_that_lies_as_a_go_between_is_not_believed() {
    let mut scene = Scene::new(Authority::invite_read_only);
    let other = Sender::new(Scene::new(Authority::invite).caller.me, Boot(1));
    let bare = codec::encode(&Message::from(ToOrderer::Submit(submit())));
    let mut endorsed = bare.clone();
    scene.caller.endorse(&scene.node.contact().key, &mut endorsed, true, LATER);
    for from in [other, Sender::new(scene.caller.me, scene.boot)] {
        for message in [bare.clone(), endorsed.clone()] {
            let datagram = scene.seal(Message::Relayed { from, message });
            let packets = [scene.send(&datagram), scene.show_credential()].concat();
            assert!(packets.iter().all(|(_, it)| it.messages.is_empty()), "its write passed for another's");
        }
    }
    assert_eq!(scene.node.traffic().rejected, 4);
}

#[tokio::test]
async fn a_gateways_reader_hands_over_no_write_to_pass_on_before_its_senders_credential() {
    let mut scene = Scene::new(Authority::invite_read_only);
    let message = codec::encode(&Message::from(ToOrderer::Submit(submit())));
    let write = Message::Relay { to: Scene::new(Authority::invite).caller.me, message };
    let (datagram, mut hatches) = (scene.seal(write.clone()), scene.node.hatches(1).unwrap());
    scene.socket.send_to(&datagram, scene.node.local_addr()).unwrap();
    while scene.node.traffic().datagrams_received == 0 {
        hatches[0].read(|_, packet| panic!("{packet:?} was not held"));
    }
    let from = Sender { is_read_only: true, ..Sender::new(scene.caller.me, scene.boot) };
    assert_eq!(scene.show_credential(), [(from, packet(write))]);
}

#[tokio::test]
async fn a_datagram_that_was_decrypted_ahead_is_still_refused_as_a_replay_or_a_forgery() {
    let mut scene = Scene::new(Authority::invite);
    let mut hatch = scene.node.hatches(1).unwrap().remove(0);
    let mut heard = |scene: &Scene, datagram: &[u8]| {
        let before = scene.node.traffic().datagrams_received;
        scene.socket.send_to(datagram, scene.node.local_addr()).unwrap();
        let mut count = 0;
        while scene.node.traffic().datagrams_received == before {
            hatch.read(|_, _| count += 1);
        }
        count
    };
    let datagrams = [(); 5].map(|()| scene.seal(Message::DirectPathWorks));
    let mut forged = datagrams[4].clone();
    *forged.last_mut().unwrap() ^= 1;
    let sent = datagrams[..4].iter().chain([&datagrams[3], &forged, &datagrams[4]]);
    assert_eq!(Vec::from_iter(sent.map(|it| heard(&scene, it))), [1, 1, 1, 1, 0, 0, 1]);
}

/// Makes the node a relay. Returns its tenant, and a pass to that.
fn take_tenant(scene: &Scene) -> (Contact, UdpSocket, Pass) {
    let home = socket();
    let tenant = Contact { key: crate::keys::Candidate::new().key(), addr: home.local_addr().unwrap() };
    scene.node.set_duties(Duties::of_relay(vec![tenant], 1 << 20));
    let to = name_of(&tenant.key);
    (tenant, home, Pass { to, cargo: Cargo::Value, open_port: None, onward: None, origin: None })
}

/// Whether a relay passes a caller's datagram on to its tenant, before and after the caller is shut out.
fn is_forwarded(disguise: fn(&mut [u8])) -> [bool; 2] {
    let mut scene = Scene::new(Authority::invite);
    let (_, _home, pass) = take_tenant(&scene);
    scene.show_credential();
    [(); 2].map(|()| {
        let (mut datagram, before) =
            (scene.seal(Message::DirectPathWorks), scene.node.traffic().forwarded_bytes);
        disguise(&mut datagram);
        scene.send(&wrap(scene.caller.membership.ring_mac().unwrap(), &Envelope::Pass(pass), &datagram));
        let shut_out = Decree::ShutOut(Subject::Node(scene.caller.me.id()));
        scene.node.publish(scene.authority.sign_decree(shut_out)).unwrap();
        scene.show_credential();
        scene.node.traffic().forwarded_bytes > before
    })
}

#[tokio::test]
async fn after_a_shut_out_a_relay_keeps_a_strangers_datagram_until_it_has_met_the_caller() {
    for is_first_relay in [false, true] {
        let mut scene = Scene::new(Authority::invite);
        let (tenant, home, pass) = take_tenant(&scene);
        scene.node.publish(scene.authority.sign_decree(Decree::ShutOut(Subject::Node(Id(1))))).unwrap();
        scene.caller.prepare(&tenant, DATAGRAM_LEN_MAX, LATER).unwrap();
        let datagram = scene.caller.draft(&tenant, None, &[frame::PACKET], &[], LATER).unwrap().seal();
        let pass = Pass { origin: is_first_relay.then_some(tenant.addr), ..pass };
        scene.send(&wrap(scene.caller.membership.ring_mac().unwrap(), &Envelope::Pass(pass), &datagram));
        assert!(scene.hear() && scene.node.traffic().forwarded_bytes == 0);
        scene.show_credential();
        assert!(home.recv(&mut [0; 2000]).unwrap() > datagram.len());
    }
}

#[tokio::test]
async fn a_relay_forwards_nothing_in_the_name_of_a_node_that_is_shut_out() {
    assert_eq!(is_forwarded(|_| {}), [true, false]);
}

#[tokio::test]
async fn a_node_that_is_shut_out_spends_no_relays_budget_under_a_false_name() {
    assert_eq!(is_forwarded(rename), [true, false]);
}

/// A datagram's sender comes after its form and its counter.
fn rename(datagram: &mut [u8]) {
    datagram[5] ^= 1;
}

#[tokio::test]
async fn a_flow_from_before_a_move_does_not_undo_it() {
    let mut scene = Scene::new(Authority::invite);
    scene.node.shared.state.lock().votes.is_open = true;
    let mut address_once_seen_at = |last: u8| {
        let seen = Control::Seen([203, 0, 113, last].into());
        let datagram = scene.seal_frame(frame::CONTROL, &codec::encode(&seen));
        scene.send(&datagram);
        scene.node.contact().addr.ip()
    };
    let expected = [1, 2, 2, 3].map(|last| std::net::IpAddr::from([203, 0, 113, last]));
    assert_eq!([1, 2, 1, 3].map(&mut address_once_seen_at), expected);
}

/// Returns the nonce that the node awaits in its peers' probes.
fn move_node(scene: &mut Scene) -> u64 {
    scene.node.shared.state.lock().votes.is_open = true;
    for last in [1, 2] {
        let seen = codec::encode(&Control::Seen([203, 0, 113, last].into()));
        let datagram = scene.seal_frame(frame::CONTROL, &seen);
        scene.send(&datagram);
    }
    scene.node.shared.state.lock().votes.nonce_of_move().unwrap()
}

#[tokio::test]
async fn a_datagram_by_a_stale_flow_does_not_displace_the_flow_that_was_opened_after_a_move() {
    let mut scene = Scene::new(Authority::invite);
    let (nonce, mut other_socket) = (move_node(&mut scene), socket());
    let (stale, new) = (scene.socket.local_addr().unwrap(), other_socket.local_addr().unwrap());
    let mut way_after = |control| {
        std::mem::swap(&mut scene.socket, &mut other_socket);
        scene.caller.offer_credential(&scene.node.contact().key, LATER);
        let datagram = scene.seal_frame(frame::CONTROL, &codec::encode(&control));
        scene.send(&datagram);
        let shared = &scene.node.shared;
        shared.state.lock().around_stale_flows(scene.caller.me, shared.now()).addr
    };
    let controls = [Control::Probe(!nonce), Control::Ping, Control::Probe(nonce), Control::Ping];
    assert_eq!(controls.map(&mut way_after), [new, stale, new, new]);
}

#[tokio::test]
async fn a_closing_waits_for_the_last_handle_that_keeps_the_port() {
    let Scene { node, .. } = Scene::new(Authority::invite);
    let (addr, handle) = (node.local_addr(), node.clone());
    let shared = Arc::downgrade(&handle.shared);
    let mut closing = std::pin::pin!(node.close());
    let is_early = tokio::time::timeout(Duration::from_millis(200), &mut closing).await.is_ok();
    assert!(!is_early && UdpSocket::bind(addr).is_err());
    drop(handle);
    closing.await;
    assert_eq!(shared.strong_count(), 0);
}
