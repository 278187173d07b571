//! Plays a ring of any size for one real gateway.
//!
//! Each member has its own address, key, session, region and position, and ranges are placed as the product does.
//! Delay and loss are those of `wan.json`, with the gateway in its first region. Reads and writes are answered from one
//! shared archive, with the messages that real members send. The overlay's messages go to [real nodes](crate::ring).
//! Replies queue for their member's uplink, machines stand still now and then, and the busiest keys are hot, as if the
//! rest of the ring read them too. There is no churn, no long write, and no check of a write's conditions.

mod archive;
mod members;
mod stage;
mod wheel;

use std::io::IoSliceMut;
use std::net::{IpAddr, Ipv4Addr, UdpSocket};
use std::path::PathBuf;
use std::sync::mpsc;
use std::time::Duration;

use anyhow::Result;
use quinn_udp::{BATCH_SIZE, RecvMeta, UdpSocketState};
use ringkeep_core::{Id, Message, Packet, Release, Sender, Time};
use ringkeep_net::{Cast, Incoming, Transport, TransportConfig};

use self::stage::{SEED, Stage};
use self::wheel::Wheel;
use crate::ring::{LINEAGE, REPLICAS, Ring};

/// Each thread listens on a port of its own, from this one up.
const FIRST_PORT: u16 = 7402;
const BUFFER_LEN: usize = 32 << 20;
const READ_LEN_MAX: usize = 1 << 16;
const REST: Duration = Duration::from_micros(500);

#[derive(clap::Args)]
pub struct Options {
    folder: PathBuf,
    #[arg(long, default_value_t = 20_000)]
    members: usize,
    /// The load tool's, whose preload the members hold
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, default_value_t = 5_000_000)]
    keys: u64,
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..=64))]
    threads: u16,
    /// A busy machine's further delay of each reply: the mean of an exponential draw
    #[arg(long, default_value_t = 0.0)]
    lateness_ms: f64,
    /// So many of the load tool's busiest keys are hot
    #[arg(long, default_value_t = 0)]
    hot_keys: u64,
    /// The percentage of its time that a machine stands still. One machine in 17 does so four times as much.
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u8).range(..25))]
    stolen_percent: u8,
    /// Play a ring that has not made the switch to 0.5.0, and so takes a gateway of 0.4.1
    #[arg(long)]
    before_switch: bool,
}

type ForOverlay = mpsc::Sender<(Id, Sender, Packet)>;

struct Socket {
    udp: UdpSocket,
    state: UdpSocketState,
}

impl Socket {
    fn bind(port: u16) -> Result<Socket> {
        let udp = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, port))?;
        let state = UdpSocketState::new((&udp).into())?;
        state.set_recv_buffer_size((&udp).into(), BUFFER_LEN)?;
        state.set_send_buffer_size((&udp).into(), BUFFER_LEN)?;
        Ok(Socket { udp, state })
    }
}

fn serve(stage: &'static Stage, socket: &Socket, overlay: &ForOverlay) {
    let (mut wheel, mut bytes) = (Wheel::new(stage), vec![0; BATCH_SIZE * READ_LEN_MAX]);
    let mut buffers = Vec::from_iter(bytes.chunks_mut(READ_LEN_MAX).map(IoSliceMut::new));
    let mut metas = [RecvMeta::default(); BATCH_SIZE];
    loop {
        let count = socket.state.recv((&socket.udp).into(), &mut buffers, &mut metas).unwrap_or(0);
        for (buffer, meta) in buffers.iter().zip(&metas[..count]) {
            let Some(IpAddr::V4(ip)) = meta.dst_ip else { continue };
            for datagram in buffer[..meta.len].chunks(meta.stride.max(1)) {
                members::hear(stage, &mut wheel, ip, (meta.addr, datagram), overlay);
            }
        }
        wheel.turn();
        if count < BATCH_SIZE {
            std::thread::sleep(REST);
        }
    }
}

/// They have rosters of their own and none of the archive, so they must neither hear of a range nor speak of one.
fn is_for_real_nodes(message: &Message) -> bool {
    matches!(message, Message::Overlay(_) | Message::Time(_) | Message::Postmark(_))
}

/// Prints its counts for each line that it reads, and ends with its input.
pub async fn run(options: Options) -> Result<()> {
    let release = if options.before_switch { Release::OLDEST_FELLOW } else { Release::SWITCH };
    let cast = Cast::new(&options.folder, REPLICAS, LINEAGE, release);
    let (stage, seed_identity) = Stage::new(&options, &cast)?;
    let stage: &Stage = Box::leak(stage.into());
    let (boot, addr) = (stage.peers[SEED].boot, stage.peers[SEED].contact.addr);
    let config = TransportConfig::new(seed_identity, addr);
    let seed = Transport::bind(TransportConfig { boot, advertise: Some(addr), ..config })?;

    let (overlay, inbox) = mpsc::channel();
    for socket in &stage.sockets {
        let overlay = overlay.clone();
        std::thread::Builder::new().name("puppets".into()).spawn(move || serve(stage, socket, &overlay))?;
    }
    std::thread::spawn(move || {
        std::io::stdin().lines().for_each(|_| println!("{}", stage.tally.lock().report()));
        std::process::exit(0);
    });
    cast.invitation.save(&options.folder.join("invitation"))?;
    println!("{addr}");

    let (mut ring, mut wheel) = (Ring::new(stage.peers.clone()), Wheel::new(stage));
    loop {
        tokio::time::sleep(Duration::from_millis(2)).await;
        while let Some(Incoming::Packet(from, mut packet)) = seed.try_recv() {
            packet.messages.retain(is_for_real_nodes);
            ring.hear_real_node(stage.peers[SEED].id(), from, packet);
        }
        inbox.try_iter().for_each(|(to, from, packet)| ring.hear_real_node(to, from, packet));
        for (from, mut transmit) in ring.advance(Time(0) + stage.age()) {
            transmit.packet.messages.retain(is_for_real_nodes);
            match stage.successor(from) {
                SEED => seed.send(transmit),
                member => wheel.send(member, &transmit.to, stage.gateways_way(member), &transmit.packet),
            }
        }
        wheel.turn();
    }
}
