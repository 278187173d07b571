//! Carries long messages on QUIC, for the trial in `journal/transport-trial.md`. It is off unless [`QUIC_ENV`] is set
//! on every node, as it lost that trial.
//!
//! Its packets travel in sealed datagrams, which say who the peer is. So every node shows TLS the same certificate.

mod yielding;

use std::sync::Arc;
use std::time::{Duration, Instant};

use aws_lc_rs::signature::Ed25519KeyPair;
use bytes::Bytes;
use quinn_proto::congestion::{BbrConfig, ControllerFactory, CubicConfig};
use quinn_proto::{
    ClientConfig, Connection, ConnectionHandle, DatagramEvent, Dir, Endpoint, Event, ServerConfig,
    StreamEvent, StreamId, TransportConfig,
};
use ringkeep_core::{Contact, Queue, Uplink};
use rustc_hash::FxHashMap;
use rustls::RootCertStore;
use rustls::pki_types::PrivatePkcs8KeyDer;
use yielding::Yielding;

use crate::wire::{Lane, PACKET_LEN_MAX};

/// `cubic`, `bbr` or `yielding`.
pub const QUIC_ENV: &str = "RINGKEEP_QUIC";
const NAME: &str = "ringkeep";
const RATE_GUESS: u64 = 1_150_000;
const WINDOW_FIRST: u64 = 80_000;

pub struct Quic {
    endpoint: Endpoint,
    /// For values, and for copies.
    clients: [ClientConfig; 2],
    links: FxHashMap<ConnectionHandle, Link>,
}

struct Link {
    connection: Connection,
    peer: Contact,
    /// `None` if the peer dialled.
    lane: Option<Lane>,
    /// Each begins with its frame kind, and has a stream once one could be opened.
    outgoing: Vec<(Bytes, Option<StreamId>)>,
    unsent: u64,
    waiting_since: Option<Instant>,
    incoming: FxHashMap<StreamId, Vec<u8>>,
}

fn transport(controller: &str, lane: Lane) -> Arc<TransportConfig> {
    let factory: Arc<dyn ControllerFactory + Send + Sync> = match controller {
        "cubic" => Arc::new(CubicConfig::default().initial_window(WINDOW_FIRST).clone()),
        "bbr" => Arc::new(BbrConfig::default().initial_window(WINDOW_FIRST).clone()),
        _ => Arc::new(Yielding::new(if lane == Lane::Bulk { 0.004 } else { 0.030 })),
    };
    let mut config = TransportConfig::default();
    config
        .congestion_controller_factory(factory)
        .initial_mtu(1232)
        .mtu_discovery_config(None)
        .initial_rtt(Duration::from_millis(150))
        .packet_threshold(1000)
        .time_threshold(1.5)
        .send_fairness(false)
        .send_window(64 << 20)
        .stream_receive_window((2 * PACKET_LEN_MAX as u32).into())
        .max_concurrent_uni_streams(1024u32.into());
    Arc::new(config)
}

impl Quic {
    pub fn new(controller: &str) -> Result<Quic, Box<dyn std::error::Error + Send + Sync>> {
        let key = Ed25519KeyPair::from_seed_unchecked(&[0; 32])?.to_pkcs8v1()?.as_ref().to_vec();
        let signer = rcgen::KeyPair::try_from(&key[..])?;
        let certificate = rcgen::CertificateParams::new([NAME.into()])?.self_signed(&signer)?.der().clone();
        let mut roots = RootCertStore::empty();
        roots.add(certificate.clone())?;
        let mut server =
            ServerConfig::with_single_cert(vec![certificate], PrivatePkcs8KeyDer::from(key).into())?;
        server.transport_config(transport(controller, Lane::Requests));
        let client = ClientConfig::with_root_certificates(Arc::new(roots))?;
        Ok(Quic {
            endpoint: Endpoint::new(Arc::default(), Some(Arc::new(server)), false, None),
            clients: [Lane::Requests, Lane::Bulk]
                .map(|lane| client.clone().transport_config(transport(controller, lane)).clone()),
            links: FxHashMap::default(),
        })
    }

    fn add(
        &mut self,
        (handle, connection): (ConnectionHandle, Connection),
        peer: Contact,
        lane: Option<Lane>,
    ) {
        self.links.insert(
            handle,
            Link {
                connection,
                peer,
                lane,
                outgoing: Vec::new(),
                unsent: 0,
                waiting_since: None,
                incoming: FxHashMap::default(),
            },
        );
    }

    pub fn enqueue(&mut self, to: Contact, lane: Lane, kind: u8, bytes: &[u8], now: Instant) -> Option<()> {
        let is_its = |link: &Link| (link.peer, link.lane) == (to, Some(lane)) && !link.connection.is_closed();
        if !self.links.values().any(is_its) {
            let dialled =
                self.endpoint.connect(now, self.clients[lane as usize].clone(), to.addr, NAME).ok()?;
            self.add(dialled, to, Some(lane));
        }
        let link = self.links.values_mut().find(|link| is_its(link))?;
        let message = Bytes::from([&[kind], bytes].concat());
        if link.outgoing.iter().all(|(other, _)| *other != message) {
            link.waiting_since = link.waiting_since.filter(|_| link.unsent > 0).or(Some(now));
            link.unsent += message.len() as u64;
            link.outgoing.push((message, None));
        }
        Some(())
    }

    /// Returns the messages that are now whole.
    pub fn receive(&mut self, from: Contact, packet: &[u8], now: Instant) -> Vec<Vec<u8>> {
        let mut unsent = Vec::new();
        match self.endpoint.handle(now, from.addr, None, None, packet.into(), &mut unsent) {
            Some(DatagramEvent::NewConnection(incoming)) => {
                if let Ok(accepted) = self.endpoint.accept(incoming, now, &mut unsent, None) {
                    self.add(accepted, from, None);
                }
            }
            Some(DatagramEvent::ConnectionEvent(handle, event)) => {
                if let Some(link) = self.links.get_mut(&handle).filter(|link| link.peer.key == from.key) {
                    link.connection.handle_event(event);
                    return link.read();
                }
            }
            _ => {}
        }
        Vec::new()
    }

    /// Returns the packets that are due, and when more will be.
    pub fn poll(&mut self, now: Instant) -> (Vec<(Contact, Vec<u8>)>, Option<Instant>) {
        let mut packets = Vec::new();
        // Values go one after another, since the connections share an uplink.
        let waiting = self.links.iter().filter(|(_, link)| {
            link.lane == Some(Lane::Requests) && link.unsent > 0 && !link.connection.is_handshaking()
        });
        let turn = waiting.min_by_key(|(_, link)| link.waiting_since).map(|(handle, _)| *handle);
        for (handle, link) in &mut self.links {
            if link.connection.poll_timeout().is_some_and(|due| due <= now) {
                link.connection.handle_timeout(now);
            }
            while let Some(event) = link.connection.poll_endpoint_events() {
                self.endpoint
                    .handle_event(*handle, event)
                    .into_iter()
                    .for_each(|it| link.connection.handle_event(it));
            }
            if link.lane == Some(Lane::Bulk) || turn == Some(*handle) {
                link.write();
            }
            let mut packet = Vec::new();
            while link.connection.poll_transmit(now, 1, &mut packet).is_some() {
                link.unsent = link.unsent.saturating_sub(packet.len() as u64).max(
                    link.outgoing
                        .iter()
                        .filter(|(_, stream)| stream.is_none())
                        .map(|(it, _)| it.len() as u64)
                        .sum(),
                );
                packets.push((link.peer, std::mem::take(&mut packet)));
            }
        }
        self.links.retain(|_, link| !link.connection.is_drained());
        let is_turn_over = turn.is_some_and(|it| self.links.get(&it).is_none_or(|link| link.unsent == 0));
        if is_turn_over {
            return (packets, Some(now));
        }
        (packets, self.links.values_mut().filter_map(|link| link.connection.poll_timeout()).min())
    }

    /// No connection knows the uplink's rate.
    pub fn uplink(&self) -> Uplink {
        let links = |lane| {
            self.links.values().filter(move |link| link.lane == Some(lane) && !link.outgoing.is_empty())
        };
        let queue =
            |lane| Queue { rate: RATE_GUESS, unsent_bytes: links(lane).map(|link| link.unsent).sum() };
        let receivers = links(Lane::Requests).map(|link| link.peer.id()).collect();
        Uplink { values: queue(Lane::Requests), copies: queue(Lane::Bulk), receivers }
    }
}

impl Link {
    fn write(&mut self) {
        for (message, stream) in self.outgoing.iter_mut().filter(|(_, stream)| stream.is_none()) {
            let Some(id) = self.connection.streams().open(Dir::Uni) else { return };
            let mut sending = self.connection.send_stream(*stream.insert(id));
            let _ = sending.set_priority(-(message.len().ilog2() as i32));
            let _ = sending.write_chunks(&mut [message.clone()]);
            let _ = sending.finish();
        }
    }

    fn read(&mut self) -> Vec<Vec<u8>> {
        while let Some(event) = self.connection.poll() {
            if let Event::Stream(StreamEvent::Finished { id }) = event {
                self.outgoing.retain(|(_, stream)| *stream != Some(id));
            }
        }
        while let Some(id) = self.connection.streams().accept(Dir::Uni) {
            self.incoming.insert(id, Vec::new());
        }
        let is_whole = |id: &StreamId, bytes: &mut Vec<u8>| {
            let mut stream = self.connection.recv_stream(*id);
            let Ok(mut chunks) = stream.read(true) else { return false };
            let is_whole = loop {
                match chunks.next(usize::MAX) {
                    Ok(Some(chunk)) => bytes.extend(chunk.bytes),
                    end => break end.is_ok(),
                }
            };
            let _ = chunks.finalize();
            is_whole
        };
        self.incoming.extract_if(is_whole).map(|(_, bytes)| bytes).collect()
    }
}
