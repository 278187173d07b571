//! A transport on a loopback port. The first byte chooses a datagram, a TCP connection or a sealed frame,
//! and whether the rest stands alone or is laid over a real recording, by exclusive or.

use std::io::Read;
use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::time::Duration;

use ringkeep_core::{Contact, Message, Packet, Transmit};
use ringkeep_net::{Authority, Identity, Transport, TransportConfig};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::runtime::Runtime;

const ANY_PORT: (Ipv4Addr, u16) = (Ipv4Addr::LOCALHOST, 0);
const PIECE_KIND_AT: usize = 17;
const PATIENCE: Duration = Duration::from_secs(20);

struct Rig {
    target: Transport,
    member: Transport,
    socket: UdpSocket,
    /// A first datagram, a hello and the start of a stream, all from the member to the target.
    recordings: [Vec<u8>; 3],
    runtime: Runtime,
    _folder: tempfile::TempDir,
}

thread_local!(static RIG: Rig = Rig::new());

pub fn seeds() -> Vec<Vec<u8>> {
    let overlays = (0..3).map(|kind| [&[kind | 4][..], &[0; 400], &[1]].concat());
    let plain: [&[u8]; 8] = [
        b"\x00\x10\0\0\0\x01sessionidand a sealed body, with its tag",
        b"\x01RKNP\x01\x00\0\0\0\x04\x82\x41\x80\xf6",
        b"\x02RKNP\x01\x01",
        b"\x03\x01\x82\x00\x80",
        b"\x03\x01\x82\x01\x81\x80",
        b"\x03\x02\x00\x00\x02piece",
        b"\x03\x03flow\0\0\0\x01\0\x01\0\0\0\x01\0\0\x80\xf6",
        b"\x03\x04flow\0\0\0\x01all seenwhen",
    ];
    overlays.chain(plain.map(Vec::from)).collect()
}

/// Nothing but a member's own bytes is delivered, and every connection ends.
pub fn feed(input: &[u8]) {
    let Some((&choice, bytes)) = input.split_first() else { return };
    RIG.with(|rig| rig.runtime.block_on(rig.feed(usize::from(choice & 3), choice & 4 != 0, bytes)));
}

/// A request for a probe (control message 4) names an address to dial, which must not be left to chance.
/// Fragments and pieces could add up to one, so they carry only packets. A kind has three bits.
fn stays_here(frame: &[u8]) -> bool {
    matches!(frame, [0 | 4..8, ..] | [1, 0x82, 0..=3 | 5, ..] | [2, 0, ..])
        || frame[0] == 3 && matches!(frame.get(PIECE_KIND_AT), Some(0 | 0x80))
}

fn relay(to: Contact, len: usize) -> Transmit {
    let packet = Packet { lineage: None, messages: vec![Message::Relay { to, message: vec![7; len] }] };
    Transmit { to, packet, bulk: false }
}

impl Rig {
    fn new() -> Rig {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let (folder, authority) = (tempfile::tempdir().unwrap(), Authority::found(3));
        let invitation = authority.invite(ringkeep_net::Terms { replicas: 3, lineage: None, expires: None });
        let bind = |identity| Transport::bind(TransportConfig::new(identity, ANY_PORT.into())).unwrap();
        let socket = UdpSocket::bind(ANY_PORT).unwrap();
        let (target, member, recordings) = runtime.block_on(async {
            let target = bind(Identity::found(&folder.path().join("target"), &authority).unwrap());
            let member = bind(Identity::create(&folder.path().join("member"), &invitation).unwrap());
            member.hello(target.local_addr()).await.unwrap();
            let at = |addr| Contact { addr, ..target.contact() };
            member.send(relay(at(socket.local_addr().unwrap()), 10));
            let mut datagram = vec![0; 2000];
            let len = socket.recv(&mut datagram).unwrap();
            datagram.truncate(len);
            let hello = record_stream(async |addr| drop(member.hello(addr).await)).await;
            let stream = record_stream(async |addr| member.send(relay(at(addr), 100_000))).await;
            (target, member, [datagram, hello, stream])
        });
        Rig { target, member, socket, recordings, runtime, _folder: folder }
    }

    async fn feed(&self, kind: usize, is_overlay: bool, bytes: &[u8]) {
        let (addr, mut bytes) = (self.target.local_addr(), bytes.to_vec());
        let recording = self.recordings.get(kind);
        if let Some(recording) = recording.filter(|_| is_overlay) {
            bytes.iter_mut().zip(recording).for_each(|(byte, recorded)| *byte ^= recorded);
            bytes.truncate(recording.len());
        }
        match (kind, &bytes[..]) {
            (0, _) => drop(self.socket.send_to(&bytes, addr)),
            (1 | 2, _) => tokio::time::timeout(PATIENCE, converse(addr, &bytes)).await.expect("it hangs up"),
            (_, sealed @ [frame, payload @ ..]) if stays_here(sealed) => {
                self.member.send_frame(&self.target.contact(), *frame, payload)
            }
            _ => {}
        }
        tokio::task::yield_now().await;
        while self.member.try_recv().is_some() {}
        while let Some(incoming) = self.target.try_recv() {
            if let ringkeep_net::Incoming::Packet(from, packet) = incoming {
                assert_eq!(from.contact.key, self.member.contact().key);
                let is_genuine =
                    matches!(&packet.messages[..], [Message::Relay { message, .. }] if *message == [7; 10]);
                assert!(is_genuine || recording.is_none(), "a stranger's bytes were delivered: {packet:?}");
            }
        }
    }
}

async fn converse(addr: SocketAddr, bytes: &[u8]) {
    let mut stream = tokio::net::TcpStream::connect(addr).await.unwrap();
    // A reset in place of a lingering close, or a long run uses up the ports.
    stream.set_zero_linger().unwrap();
    // The transport may hang up first.
    let _ = stream.write_all(bytes).await;
    let _ = stream.shutdown().await;
    let _ = stream.read_to_end(&mut Vec::new()).await;
}

/// The first bytes that `dial` sends to the address that it is given.
async fn record_stream(dial: impl AsyncFnOnce(SocketAddr)) -> Vec<u8> {
    let listener = TcpListener::bind(ANY_PORT).unwrap();
    let addr = listener.local_addr().unwrap();
    let recording = tokio::task::spawn_blocking(move || {
        let mut bytes = vec![0; 1000];
        let len = listener.accept().unwrap().0.read(&mut bytes).unwrap();
        bytes[..len].to_vec()
    });
    dial(addr).await;
    recording.await.unwrap()
}
