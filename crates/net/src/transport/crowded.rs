//! Measures a gateway's socket against 20,000 peers, which a few threads play. It checks no speed.
//!
//! `RATE=290000 cargo test --release -p ringkeep-net --lib crowded -- --ignored --nocapture`

use std::net::{IpAddr, Ipv4Addr, UdpSocket};
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

use ringkeep_core::wire::ToOrderer;
use ringkeep_core::{Boot, Contact, Directory, Id, Packet, Peer, PeerInfo, Transmit};
use rustix::time::{ClockId, clock_gettime};

use super::udp::{Batch, Route, Udp};
use super::{Transport, TransportConfig};
use crate::keys::{Authority, Candidate, Identity, Membership, Terms};
use crate::session::{DATAGRAM_LEN_MAX, Output, Sessions};
use crate::wire::frame;

const THREADS: u8 = 4;
const PEERS_A_THREAD: u16 = 5000;
const READERS: usize = 2;
const DATAGRAMS_A_ROUND: u32 = 100;
const TIME: Duration = Duration::from_secs(3);
const GAP: Duration = Duration::from_millis(1);

fn packet() -> Packet {
    Packet {
        lineage: None,
        messages: vec![ToOrderer::GetMany { batch: u64::MAX, ids: vec![Id(u128::MAX); 3] }.into()],
    }
}

/// Repeats a step that says how many datagrams it took. Returns those, and the thread's microseconds.
fn repeat(until: Instant, mut step: impl FnMut() -> usize) -> (f64, f64) {
    let count: usize = std::iter::from_fn(|| (Instant::now() < until).then(&mut step)).sum();
    let used = clock_gettime(ClockId::ThreadCPUTime);
    (count as f64, used.tv_sec as f64 * 1e6 + used.tv_nsec as f64 / 1e3)
}

fn answer(udp: &Udp, peers: &mut [Sessions], gateway: &Transport, until: Instant) {
    let to = gateway.contact();
    let (mut batch, reply) = (Batch::default(), packet().encode(DATAGRAM_LEN_MAX).remove(0));
    while Instant::now() < until {
        udp.read(&mut batch).unwrap_or_else(|_| sleep(GAP));
        for it in batch.datagrams() {
            let Some(IpAddr::V4(ip)) = it.local_ip else { continue };
            let (peer, back) =
                (&mut peers[ip.to_bits() as u16 as usize], Route { to: it.source, from: it.local_ip });
            let (now, send) = (gateway.shared.now(), |bytes: &[u8]| drop(udp.send(back, bytes, bytes.len())));
            peer.open(it.source, it.bytes, now, &mut |output| {
                if let Output::Datagram { bytes, .. } = output {
                    send(bytes);
                }
            });
            let room = peer.prepare(&to, DATAGRAM_LEN_MAX, now).unwrap();
            peer.seal(&to, (frame::PACKET, &reply), room, now, send);
        }
    }
}

#[tokio::test]
#[ignore = "a measurement"]
async fn a_gateway_meets_a_large_ring() {
    let (folder, authority) = (tempfile::tempdir().unwrap(), Authority::found(3));
    let path = folder.path().join("key");
    let invitation = authority.invite(Terms { replicas: 3, lineage: None, expires: None });
    let config =
        TransportConfig::new(Identity::found(&path, &authority).unwrap(), (Ipv4Addr::LOCALHOST, 0).into());
    let gateway = &Transport::bind(TransportConfig { is_gateway: true, ..config }).unwrap();
    let secret = gateway.shared.state.lock().sessions.membership.ring_secret().unwrap();
    let mut crowds = Vec::from_iter((0..THREADS).map(|thread| {
        let socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)).unwrap();
        socket2::SockRef::from(&socket).set_recv_buffer_size(32 << 20).unwrap();
        let peers = Vec::from_iter((0..PEERS_A_THREAD).map(u16::to_be_bytes).map(|[high, low]| {
            let mut identity = Identity::draft(&path, &invitation, Candidate::new());
            identity.ring_secret = Some(secret);
            let addr = ([127, 1 + thread, high, low], socket.local_addr().unwrap().port());
            let mut peer = Sessions::new(Membership::new(identity), Boot(1), addr.into());
            peer.prepare(&gateway.contact(), DATAGRAM_LEN_MAX, 1);
            peer
        }));
        (Udp::new(socket).unwrap(), peers)
    }));
    let contacts = &Vec::from_iter(crowds.iter().flat_map(|(_, peers)| peers).map(|peer| peer.me));
    let record = |contact: &Contact| Peer::new(PeerInfo::new(*contact, Boot(1), ""));
    gateway.set_directory(Directory::of(contacts.iter().map(record).collect()));
    tokio::time::sleep(4 * TIME).await;
    let rate: u32 = std::env::var("RATE").map_or(290_000, |it| it.parse().unwrap());
    for name in ["first", "second", "third"] {
        let until = Instant::now() + TIME;
        let send = move || {
            let ask =
                |_| Transmit { to: *fastrand::choice(contacts).unwrap(), packet: packet(), bulk: false };
            let mut due = Instant::now();
            repeat(until, || {
                gateway.send_all((0..DATAGRAMS_A_ROUND).map(ask).collect());
                due += Duration::from_secs(THREADS.into()) * DATAGRAMS_A_ROUND / rate;
                sleep(due - Instant::now());
                DATAGRAMS_A_ROUND as usize
            })
        };
        let read = move || {
            let mut reader = gateway.reader();
            repeat(until, || {
                let (packets, has_more) = reader.read();
                sleep(if has_more { Duration::ZERO } else { GAP });
                packets.len()
            })
        };
        scope(|scope| {
            for (udp, peers) in &mut crowds {
                scope.spawn(move || answer(udp, peers, gateway, until));
            }
            let senders = Vec::from_iter((0..THREADS).map(|_| scope.spawn(send)));
            let readers = Vec::from_iter((0..READERS).map(|_| scope.spawn(read)));
            let mut looks = 0.0;
            let (locked, _) = repeat(until, || {
                sleep(GAP);
                looks += 1.0;
                gateway.shared.state.is_locked().into()
            });
            print!("{name} {TIME:?}: locked {:.0}%", 100.0 * locked / looks);
            for (verb, threads) in [("sent", senders), ("read", readers)] {
                let each = threads.into_iter().map(|thread| thread.join().unwrap());
                let (count, micros) = each.fold((0.0, 0.0), |sum, one| (sum.0 + one.0, sum.1 + one.1));
                print!(", {verb} {:.0} a second at {:.1} µs", count / TIME.as_secs_f64(), micros / count);
            }
            println!();
        });
    }
}
