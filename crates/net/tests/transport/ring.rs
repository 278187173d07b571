//! A few transports of one ring, and packets to send between them.

use std::cell::Cell;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use ringkeep_core::{Contact, Lineage, Message, NodeKey, Packet, Sender, Transmit};
use ringkeep_net::{Authority, Identity, Incoming, Invitation, Terms, Transport, TransportConfig};
use tokio::time::{sleep, timeout};

pub const PATIENCE: Duration = Duration::from_secs(20);
pub const FOR_EVER: Terms = Terms { replicas: 3, lineage: None, expires: None };

pub struct Ring {
    pub authority: Authority,
    pub invitation: Invitation,
    pub founder: Node,
    pub folder: tempfile::TempDir,
    count: Cell<u32>,
}

pub struct Node {
    pub transport: Transport,
    pub path: PathBuf,
}

impl std::ops::Deref for Node {
    type Target = Transport;
    fn deref(&self) -> &Transport {
        &self.transport
    }
}

impl Ring {
    pub fn found() -> Ring {
        Ring::found_with(|_| {})
    }

    pub fn found_with(adjust: impl FnOnce(&mut TransportConfig)) -> Ring {
        let (folder, authority) = (tempfile::tempdir().unwrap(), Authority::found(3));
        let path = folder.path().join("founder");
        Identity::found(&path, &authority).unwrap();
        let founder = Node::start(path, adjust);
        Ring { invitation: authority.invite(FOR_EVER), authority, founder, folder, count: Cell::new(0) }
    }

    /// A node that has not said hello yet.
    pub fn newcomer(&self, invitation: &Invitation, adjust: impl FnOnce(&mut TransportConfig)) -> Node {
        let path = self.folder.path().join(self.count.replace(self.count.get() + 1).to_string());
        Identity::create(&path, invitation).unwrap();
        Node::start(path, adjust)
    }

    pub async fn join(&self) -> Node {
        self.join_with(|_| {}).await
    }

    pub async fn join_with(&self, adjust: impl FnOnce(&mut TransportConfig)) -> Node {
        let node = self.newcomer(&self.invitation, adjust);
        node.hello(self.founder.contact().addr).await.unwrap();
        node
    }
}

impl Node {
    pub fn start(path: PathBuf, adjust: impl FnOnce(&mut TransportConfig)) -> Node {
        let mut config = TransportConfig::new(Identity::load(&path).unwrap(), ([127, 0, 0, 1], 0).into());
        config.emulate = None;
        adjust(&mut config);
        Node { transport: Transport::bind(config).unwrap(), path }
    }

    pub async fn restart(self) -> Node {
        let (listen, Node { transport, path }) = (self.local_addr(), self);
        transport.close().await;
        Node::start(path, |config| config.listen = listen)
    }

    pub fn tell(&self, to: Contact, packet: &Packet) {
        self.send(Transmit { to, packet: packet.clone(), bulk: false });
    }

    pub async fn next(&self) -> Incoming {
        timeout(PATIENCE, self.recv()).await.expect("something arrives")
    }

    pub async fn next_packet(&self) -> (Sender, Packet) {
        match self.next().await {
            Incoming::Packet(from, packet) => (from, packet),
            other => panic!("expected a packet, got {other:?}"),
        }
    }

    /// Keeps receiving, as a running node does, and expects nothing.
    pub async fn idle(&self) {
        panic!("unexpected {:?}", self.recv().await);
    }

    /// Sends a packet, and checks that it is the next to arrive.
    pub async fn deliver(&self, to: &Node, packet: &Packet) -> Sender {
        self.tell(to.contact(), packet);
        let (from, arrived) = tokio::select! {
            arrived = to.next_packet() => arrived,
            () = self.idle() => unreachable!(),
        };
        assert!(arrived == *packet, "another packet arrived");
        from
    }
}

pub fn message(len: usize) -> Message {
    let to = Contact { key: NodeKey([7; 32]), addr: SocketAddr::from(([127, 0, 0, 1], 1)) };
    Message::Relay { to, message: std::iter::repeat_with(|| fastrand::u8(..)).take(len).collect() }
}

pub fn packet(len: usize) -> Packet {
    Packet { lineage: Some(Lineage(9)), messages: vec![message(len)] }
}

/// Keeps the nodes receiving until the condition holds, and returns what each of them got.
pub async fn run_until(nodes: &[&Node], mut is_done: impl FnMut() -> bool) -> Vec<Vec<Incoming>> {
    let mut got: Vec<Vec<Incoming>> = nodes.iter().map(|_| Vec::new()).collect();
    let run = async {
        loop {
            for (node, got) in nodes.iter().zip(&mut got) {
                got.extend(std::iter::from_fn(|| node.try_recv()));
            }
            if is_done() {
                break;
            }
            sleep(Duration::from_millis(5)).await;
        }
    };
    timeout(PATIENCE, run).await.expect("the condition comes to hold");
    got
}
