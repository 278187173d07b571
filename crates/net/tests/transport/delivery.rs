use std::net::{TcpListener, UdpSocket};
use std::time::Instant;

use ringkeep_core::{Contact, Packet, Sender, Transmit};
use ringkeep_net::{Incoming, PACKET_LEN_MAX, Reachability};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net;

use crate::ring::{Node, Ring, message, packet, run_until};

#[tokio::test]
async fn packets_of_every_size_arrive_in_both_families() {
    for listen in ["127.0.0.1:0", "[::1]:0"].map(|addr| addr.parse().unwrap()) {
        let ring = Ring::found_with(|config| config.listen = listen);
        let node = ring.join_with(|config| config.listen = listen).await;
        for len in [0, 600, 5000, 59_000, 61_000, 1 << 20, PACKET_LEN_MAX - 100] {
            let from = node.deliver(&ring.founder, &packet(len)).await;
            assert_eq!(from, Sender::new(node.contact(), node.boot()));
            assert_eq!(ring.founder.deliver(&node, &packet(len)).await.contact, ring.founder.contact());
        }
        let traffic = node.traffic();
        assert_eq!((traffic.addresses_met, traffic.first_contacts), (1, 1));
        assert_eq!((traffic.rejected, traffic.dropped), (0, 0));
    }
}

#[tokio::test]
async fn a_stranger_is_reached_with_one_datagram() {
    let ring = Ring::found();
    let (first, second) = (ring.join().await, ring.join().await);
    first.deliver(&second, &packet(600)).await;
    assert_eq!((first.traffic().datagrams_sent, second.traffic().datagrams_sent), (1, 0));
}

#[tokio::test]
async fn many_messages_keep_their_order() {
    let ring = Ring::found();
    let node = ring.join().await;
    for bulk in [false, true] {
        let sent = Packet { lineage: None, messages: (0..150).map(|_| message(600)).collect() };
        node.send(Transmit { to: ring.founder.contact(), packet: sent.clone(), bulk });
        let mut arrived = Vec::new();
        while arrived.len() < sent.messages.len() {
            arrived.extend(ring.founder.next_packet().await.1.messages);
        }
        assert!(arrived == sent.messages);
    }
}

#[tokio::test]
async fn nothing_is_lost_when_either_side_has_restarted() {
    let ring = Ring::found();
    let (mut first, mut second) = (ring.join().await, ring.join().await);
    for len in [100, 200_000, 100] {
        first.deliver(&second, &packet(len)).await;
        second.deliver(&first, &packet(len)).await;
        second = second.restart().await;
        first.deliver(&second, &packet(len)).await;
        first = first.restart().await;
        assert_eq!(first.deliver(&second, &packet(len)).await.boot, first.boot());
    }
}

#[tokio::test]
async fn a_copy_of_a_node_is_heard_by_the_original() {
    let ring = Ring::found();
    let node = ring.join().await;
    let twin = Node::start(node.path.clone(), |_| {});
    let from = twin.deliver(&node, &packet(10)).await;
    assert_eq!((from.contact.key, from.boot), (node.contact().key, twin.boot()));
}

#[tokio::test]
async fn a_gateway_gets_large_packets_without_taking_connections() {
    let ring = Ring::found();
    let gateway = ring.join().await;
    // Stands in for a NAT: datagrams pass both ways, and connections only outwards.
    let (inside, listener) = loop {
        let listener = net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        if let Ok(socket) = net::UdpSocket::bind(listener.local_addr().unwrap()).await {
            break (socket, listener);
        }
    };
    let inner = inside.local_addr().unwrap();
    let outside = net::UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let (mapped, home, seed) =
        (outside.local_addr().unwrap(), gateway.local_addr(), ring.founder.local_addr());
    tokio::spawn(async move {
        let (mut up, mut down) = ([0; 2048], [0; 2048]);
        loop {
            tokio::select! {
                Ok(len) = inside.recv(&mut up) => outside.send_to(&up[..len], seed).await.unwrap(),
                Ok(len) = outside.recv(&mut down) => inside.send_to(&down[..len], home).await.unwrap(),
            };
        }
    });
    tokio::spawn(async move {
        let (mut accepted, _) = listener.accept().await.unwrap();
        tokio::io::copy_bidirectional(&mut accepted, &mut net::TcpStream::connect(seed).await.unwrap()).await
    });

    gateway.tell(Contact { addr: inner, ..ring.founder.contact() }, &packet(10));
    let (from, _) = ring.founder.next_packet().await;
    assert_eq!(from.contact.addr, mapped);
    let large = packet(1 << 20);
    ring.founder.tell(from.contact, &large);
    tokio::select! {
        (_, arrived) = gateway.next_packet() => assert!(arrived == large),
        () = ring.founder.idle() => unreachable!(),
    }
    gateway.tell(Contact { addr: inner, ..ring.founder.contact() }, &large);
    assert_eq!(ring.founder.next_packet().await.0, from);
}

#[tokio::test]
async fn the_upload_cap_holds_across_peers_and_lets_requests_pass() {
    const RATE: u64 = 500_000;
    let ring = Ring::found_with(|config| config.bulk_rate = Some(RATE));
    let nodes = [ring.join().await, ring.join().await];
    let (start, before) = (Instant::now(), ring.founder.traffic().bytes_sent);
    for node in &nodes {
        ring.founder.send(Transmit { to: node.contact(), packet: packet(400_000), bulk: true });
    }
    ring.founder.deliver(&nodes[0], &packet(100_000)).await;
    for node in &nodes {
        assert!(node.next_packet().await.1.encoded_len() > 400_000);
        let bulk_sent = ring.founder.traffic().bytes_sent - before - 100_000;
        assert!((bulk_sent as f64) < RATE as f64 * (start.elapsed().as_secs_f64() + 0.02));
    }
}

#[tokio::test]
async fn queues_to_a_silent_peer_are_bounded() {
    let ring = Ring::found();
    let mut silent = ring.join().await.contact();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    silent.addr = listener.local_addr().unwrap();
    for _ in 0..40 {
        ring.founder.tell(silent, &packet(1 << 20));
    }
    assert_eq!(ring.founder.traffic().dropped, 9);
}

#[tokio::test]
async fn rubbish_is_counted_and_does_no_harm() {
    let ring = Ring::found();
    let (node, addr) = (ring.join().await, ring.founder.local_addr());
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    for len in 0..100 {
        socket.send_to(&vec![0x11; len * 10], addr).unwrap();
    }
    for rubbish in
        [&b"GET / HTTP/1.1\r\n\r\n"[..], b"RKNP\x01\x00\xff\xff\xff\xff", b"RKNP\x01\x00\0\0\0\x01x"]
    {
        net::TcpStream::connect(addr).await.unwrap().write_all(rubbish).await.unwrap();
    }
    run_until(&[&ring.founder], || ring.founder.traffic().rejected == 103).await;
    node.deliver(&ring.founder, &packet(10)).await;
}

#[tokio::test]
async fn silent_connections_make_way_for_a_member() {
    let ring = Ring::found();
    let mut silent = Vec::new();
    for _ in 0..260 {
        silent.push(net::TcpStream::connect(ring.founder.local_addr()).await.unwrap());
    }
    assert_eq!(silent[0].read(&mut [0]).await.unwrap(), 0);
    ring.join().await.deliver(&ring.founder, &packet(100_000)).await;
    assert!(silent[259].try_read(&mut [0]).is_err(), "the newest is still open, so no timeout made the room");
}

#[tokio::test]
async fn a_recorded_stream_is_refused() {
    let ring = Ring::found();
    let (node, sent) = (ring.join().await, packet(100_000));
    let recorder = net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let to = Contact { addr: recorder.local_addr().unwrap(), ..ring.founder.contact() };
    node.send(Transmit { to, packet: sent.clone(), bulk: true });
    let (mut stream, mut recording) = (recorder.accept().await.unwrap().0, Vec::new());
    stream.shutdown().await.unwrap();
    stream.read_to_end(&mut recording).await.unwrap();

    let mut first = net::TcpStream::connect(ring.founder.local_addr()).await.unwrap();
    first.write_all(&recording).await.unwrap();
    assert!(ring.founder.next_packet().await.1 == sent);
    let mut again = net::TcpStream::connect(ring.founder.local_addr()).await.unwrap();
    again.write_all(&recording[..1000]).await.unwrap();
    assert_eq!(run_until(&[&ring.founder], || ring.founder.traffic().rejected == 1).await, [[]]);
}

#[tokio::test]
async fn a_node_on_every_address_learns_one_from_its_first_hello() {
    let ring = Ring::found_with(|config| config.listen = "[::]:0".parse().unwrap());
    let seed = ([127, 0, 0, 1], ring.founder.local_addr().port()).into();
    let node = ring.newcomer(&ring.invitation, |config| config.listen = "0.0.0.0:0".parse().unwrap());
    let greeting = node.hello(seed).await.unwrap();
    assert_eq!(greeting.seen_as, ([127, 0, 0, 1], node.local_addr().port()).into());
    assert_eq!(node.next().await, Incoming::AddressChanged(greeting.seen_as));
    assert_eq!(ring.founder.next().await, Incoming::AddressChanged(seed));
    assert_eq!(greeting.contact, ring.founder.contact());
    assert_eq!(node.deliver(&ring.founder, &packet(10)).await.contact, node.contact());
    ring.founder.deliver(&node, &packet(100_000)).await;
}

#[tokio::test]
async fn reachability_is_tested_by_a_peer_that_the_node_never_called() {
    let ring = Ring::found();
    let (other, node) = (ring.join().await, ring.join().await);
    let unforwarded = UdpSocket::bind("127.0.0.1:0").unwrap();
    let hidden = ring.join_with(|config| config.advertise = unforwarded.local_addr().ok()).await;
    other.deliver(&ring.founder, &packet(1)).await;
    let check = async {
        let seed = ring.founder.local_addr();
        assert_eq!(node.check_reachable(seed).await.unwrap(), Reachability { udp: true, tcp: true });
        assert_eq!(other.traffic().addresses_met, 2);
        assert_eq!(hidden.check_reachable(seed).await.unwrap(), Reachability { udp: false, tcp: false });
    };
    tokio::select! {
        () = check => {}
        _ = async { tokio::join!(other.idle(), ring.founder.idle()) } => unreachable!(),
    }
}

#[tokio::test]
async fn a_gateways_reader_takes_few_long_datagrams_in_one_turn() {
    let ring = Ring::found();
    let node = ring.join().await;
    node.deliver(&ring.founder, &packet(1)).await;
    ring.founder.deliver(&node, &packet(1)).await;
    // The system may grant less, and the socket then drops the rest.
    rustix::net::sockopt::set_socket_recv_buffer_size_force(ring.founder.socket(), 16 << 20).ok();
    let packet = Packet { lineage: None, messages: vec![message(700); 60] };
    node.hatches(1).unwrap()[0].send(vec![Transmit { to: ring.founder.contact(), packet, bulk: false }; 100]);
    let mut len = 0;
    ring.founder.hatches(1).unwrap()[0].read(|_, packet| len += 700 * packet.messages.len());
    assert!((1..1 << 20).contains(&len), "{len}");
}

#[tokio::test]
async fn hatches_share_the_port_and_deliver_each_datagram_once() {
    let (ring, mut nodes) = (Ring::found(), Vec::new());
    for _ in 0..12 {
        let node = ring.join().await;
        node.deliver(&ring.founder, &packet(1)).await;
        ring.founder.deliver(&node, &packet(1)).await;
        nodes.push(node);
    }
    let (mut hatches, mut counts) = (ring.founder.hatches(4).unwrap(), [0; 4]);
    assert!(std::net::UdpSocket::bind(ring.founder.local_addr()).is_err());
    // From the second round on, a hatch decrypts ahead.
    for round in 1..=3 {
        let transmit = Transmit { to: ring.founder.contact(), packet: packet(round), bulk: false };
        nodes.iter().for_each(|node| node.send(transmit.clone()));
        let (mut heard, began) = (Vec::new(), std::time::Instant::now());
        while heard.len() < nodes.len() && began.elapsed().as_secs() < 10 {
            for (hatch, count) in hatches.iter_mut().zip(&mut counts) {
                hatch.read(|from, packet| {
                    assert_eq!(packet, transmit.packet);
                    *count += 1;
                    heard.push(from.contact.key);
                });
            }
        }
        let mut sent = Vec::from_iter(nodes.iter().map(|node| node.contact().key));
        sent.sort();
        heard.sort();
        assert_eq!(heard, sent);
    }
    assert!(counts.iter().filter(|count| **count > 0).count() > 1, "{counts:?}");
}
