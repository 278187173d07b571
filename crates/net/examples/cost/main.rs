//! What a request and its reply cost, between 100 transports on one thread.
//!
//! `cargo run --release -p ringkeep-net --example cost`

mod measure;

use std::error::Error;

use measure::{NODES, PAYLOAD_LEN, Usage, pairs};
use ringkeep_core::{Message, Packet, Transmit};
use ringkeep_net::{Authority, Identity, Incoming, Terms, Transport, TransportConfig};

async fn take(node: &Transport, count: usize, is_echo: bool) {
    let mut taken = 0;
    while taken < count {
        if let Incoming::Packet(from, packet) = node.recv().await {
            taken += packet.messages.len();
            if is_echo {
                node.send(Transmit { to: from.contact, packet, bulk: false });
            }
        }
    }
}

async fn exchange(from: &Transport, to: &Transport, count: usize, len: usize) {
    let message = Message::Relay { to: to.contact(), message: vec![7; len] };
    let packet = Packet { lineage: None, messages: vec![message; count] };
    from.send(Transmit { to: to.contact(), packet, bulk: false });
    take(to, count, true).await;
    take(from, count, false).await;
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let (folder, authority) = (tempfile::tempdir()?, Authority::found(3));
    let invitation = authority.invite(Terms { replicas: 3, lineage: None, expires: None });
    let bind = |identity| Transport::bind(TransportConfig::new(identity, ([127, 0, 0, 1], 0).into()));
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
    for (name, rounds, count, len) in
        [("first contact", 1, 1, len), ("warm", 10, 1, len), ("warm, 32 in flight", 2, 32, len)]
    {
        let before = usage();
        for (from, to) in (0..rounds).flat_map(|_| pairs()) {
            exchange(&nodes[from], &nodes[to], count, len).await;
        }
        usage().report(before, name, rounds * count * pairs().count());
    }
    let before = usage();
    for _ in 0..500 {
        exchange(&nodes[0], &nodes[1], 1, 1 << 20).await;
    }
    usage().report(before, "1 MiB on a stream", 500);
    Ok(())
}
