//! What a request and its reply cost, between 100 transports on one thread.
//!
//! `cargo run --release -p ringkeep-net --example cost [IP]`
//!
//! Give one of this machine's addresses other than loopback, to have the datagrams and flows of a real network.

mod measure;

use std::error::Error;
use std::net::IpAddr;
use std::time::Duration;

use measure::{NODES, PAYLOAD_LEN, Usage, pairs};
use ringkeep_core::{Directory, Message, Packet, Peer, PeerInfo, Transmit};
use ringkeep_net::{Authority, Identity, Incoming, Terms, Transport, TransportConfig};

/// Until then a node shows its credential, since tables may not list it yet.
const LISTED_AFTER: Duration = Duration::from_secs(31);

async fn exchange(from: &Transport, to: &Transport, count: usize, len: usize) {
    let message = Message::Relay { to: to.contact(), message: vec![7; len] };
    let packet = Packet { lineage: None, messages: vec![message; count] };
    from.send(Transmit { to: to.contact(), packet, bulk: false });
    let mut returned = 0;
    while returned < count {
        tokio::select! {
            biased;
            Incoming::Packet(_, packet) = from.recv() => returned += packet.messages.len(),
            Incoming::Packet(sender, packet) = to.recv() => to.send(Transmit { to: sender.contact, packet, bulk: false }),
        }
    }
}

fn record(node: &Transport) -> Peer {
    Peer::new(PeerInfo::new(node.contact(), node.boot(), ""))
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let (folder, authority) = (tempfile::tempdir()?, Authority::found(3));
    let invitation = authority.invite(Terms { replicas: 3, lineage: None, expires: None });
    let ip: IpAddr = std::env::args().nth(1).as_deref().unwrap_or("127.0.0.1").parse()?;
    let bind = |identity| Transport::bind(TransportConfig::new(identity, (ip, 0).into()));
    let mut nodes = vec![bind(Identity::found(&folder.path().join("0"), &authority)?)?];
    for number in 1..NODES {
        let node = bind(Identity::create(&folder.path().join(number.to_string()), &invitation)?)?;
        node.hello(nodes[0].local_addr()).await?;
        nodes.push(node);
    }
    let usage = || {
        let sent = nodes.iter().map(Transport::traffic).map(|it| (it.datagrams_sent, it.bytes_sent));
        Usage::now(sent.fold((0, 0), |sum, one| (sum.0 + one.0, sum.1 + one.1)))
    };
    // The message's own fields take about 50 bytes.
    let len = PAYLOAD_LEN - 50;
    let (strangers, members): (Vec<_>, Vec<_>) = pairs().partition(|(from, to)| (from + to) % 2 == 0);
    let measure = async |name, pairs: &[(usize, usize)], rounds, count| {
        let before = usage();
        for &(from, to) in (0..rounds).flat_map(|_| pairs) {
            exchange(&nodes[from], &nodes[to], count, len).await;
        }
        usage().report(before, name, rounds * count * pairs.len());
    };
    measure("first contact, unlisted", &strangers, 1, 1).await;
    let directory = Directory::of(nodes.iter().map(record).collect());
    nodes.iter().for_each(|node| node.set_directory(directory.clone()));
    tokio::time::sleep(LISTED_AFTER).await;
    measure("first contact, listed", &members, 1, 1).await;
    measure("warm", &members, 20, 1).await;
    measure("warm, 32 in flight", &members, 4, 32).await;
    let before = usage();
    for _ in 0..500 {
        exchange(&nodes[0], &nodes[1], 1, 1 << 20).await;
    }
    usage().report(before, "1 MiB", 500);
    Ok(())
}
