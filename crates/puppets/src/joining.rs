//! Plays every other member of a very large ring, for one real node to join.
//!
//! A member is the product's own [`Node`](ringkeep_core::Node) and [`Transport`], made when it is first called.
//! Only the real node's neighbours have timers. All that is sent to the real node crosses its downlink.

use std::collections::BTreeMap;
use std::io::IoSliceMut;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use quinn_udp::{RecvMeta, UdpSocketState};
use ringkeep_core::{Id, Packet, Release, Time, Transmit, codec};
use ringkeep_net::{Cast, Identity, Incoming, Transport, TransportConfig, Wan};
use ringkeep_wan::Queue;
use rustc_hash::FxHashMap;

use crate::ip_of;
use crate::ring::{self, LINEAGE, REPLICAS, Ring, UNUSED_LIFE};

/// The port in members' records. One socket takes it for all, and passes each datagram on to the next port.
const FRONT_PORT: u16 = 7402;
const DOWNLINK_MBIT_S: f64 = 10.0;
const DOWNLINK_BUFFER: Duration = Duration::from_millis(100);
const HEADERS_LEN: usize = 62;
/// 5% of the members go in an hour, and as many join.
const MEAN_LIFE: Duration = Duration::from_secs(20 * 3600);
const NEWS_GAP: Duration = Duration::from_millis(400);

#[derive(clap::Args)]
pub struct Options {
    members: usize,
    folder: PathBuf,
    /// Of the real node
    real_ip: IpAddr,
}

struct Crowd {
    ring: Ring,
    cast: Cast,
    identities: FxHashMap<IpAddr, Identity>,
    transports: FxHashMap<Id, (Transport, Time)>,
    downlink: Queue,
    /// By their arrival.
    in_flight: BTreeMap<(Time, u64), (Id, Transmit)>,
    wan: Wan,
}

impl Crowd {
    fn newcomer(&mut self) -> ringkeep_core::Peer {
        let ip = IpAddr::from(ip_of(self.identities.len()));
        let identity = self.cast.admit();
        let record = ring::record(identity.key(), (ip, FRONT_PORT).into());
        self.identities.insert(ip, identity);
        record
    }

    fn transport(&mut self, id: Id, now: Time) -> Result<&Transport> {
        let record = self.ring.get(id).context("it has gone")?;
        if !self.transports.contains_key(&id) {
            let ip = record.contact.addr.ip();
            let config = TransportConfig::new(self.identities[&ip].clone(), (ip, FRONT_PORT + 1).into());
            let advertise = Some(record.contact.addr);
            let transport = Transport::bind(TransportConfig { boot: record.boot, advertise, ..config })?;
            transport.set_directory(self.ring.directory());
            self.transports.insert(id, (transport, now));
        }
        let (transport, used_at) = self.transports.get_mut(&id).expect("it is bound");
        *used_at = now;
        Ok(transport)
    }

    /// A real transport packs short messages together, so this counts a few headers too many.
    fn send(&mut self, from: Id, Transmit { to, packet, bulk }: Transmit, now: Time) {
        let region = self.wan.region(from.0 as u32 as f64 / f64::from(u32::MAX));
        let round_trip = 2 * self.wan.one_way(0, region, fastrand::f64());
        for message in packet.messages.into_iter().filter(|_| !self.wan.loses(fastrand::f64())) {
            let packet = Packet { lineage: packet.lineage, messages: vec![message] };
            let place = self.in_flight.len() as u64;
            self.in_flight.insert((now + round_trip, place), (from, Transmit { to, packet, bulk }));
        }
    }

    fn cross_downlink(&mut self, now: Time) {
        const QUEUED: u64 = u64::MAX;
        while let Some(first) = self.in_flight.first_entry().filter(|first| first.key().0 <= now) {
            let ((at, place), (from, transmit)) = first.remove_entry();
            if place == QUEUED {
                self.transport(from, now).into_iter().for_each(|transport| transport.send(transmit.clone()));
            } else if self.downlink.wait(at - Time(0)) < DOWNLINK_BUFFER {
                let len = codec::encoded_len(&transmit.packet.messages) + HEADERS_LEN;
                let arrival = Time(0) + self.downlink.push(at - Time(0), len, DOWNLINK_MBIT_S);
                self.in_flight.insert((arrival, QUEUED), (from, transmit));
            }
        }
    }

    fn churn(&mut self, now: Time) {
        let odds = NEWS_GAP.div_duration_f64(MEAN_LIFE);
        let [deaths, joins] =
            [(); 2].map(|()| (0..self.ring.len()).filter(|_| fastrand::f64() < odds).count());
        let newcomers = (0..joins).map(|_| self.newcomer()).collect();
        self.ring.churn(deaths, newcomers, now);
    }
}

pub async fn run(Options { members, folder, real_ip }: Options) -> Result<()> {
    let cast = Cast::new(&folder, REPLICAS, LINEAGE, Release::CURRENT);
    let (ring, wan) = (Ring::new(Vec::new()), Wan::assumed());
    let (identities, transports, downlink, in_flight) = Default::default();
    let mut crowd = Crowd { ring, cast, identities, transports, downlink, in_flight, wan };
    let members = Vec::from_iter((0..members).map(|_| crowd.newcomer()));
    let seed = members.first().context("a ring needs members")?.id();
    crowd.ring = Ring::new(members);

    let (front, back) = (UdpSocket::bind(("0.0.0.0", FRONT_PORT))?, UdpSocket::bind((real_ip, 0))?);
    let (front_state, mut buffer) = (UdpSocketState::new((&front).into())?, vec![0; 1 << 16]);
    let (origin, mut news_at) = (Instant::now(), Time(0));
    crowd.cast.invitation.save(&folder.join("invitation"))?;
    println!("{}", crowd.transport(seed, Time(0))?.local_addr());
    loop {
        tokio::time::sleep(Duration::from_millis(1)).await;
        let (now, mut meta) = (Time(0) + origin.elapsed(), [RecvMeta::default()]);
        while front_state.recv((&front).into(), &mut [IoSliceMut::new(&mut buffer)], &mut meta).is_ok() {
            let Some((&ip, identity)) = meta[0].dst_ip.and_then(|ip| crowd.identities.get_key_value(&ip))
            else {
                continue;
            };
            if crowd.transport(identity.key().id(), now).is_ok() && !crowd.wan.loses(fastrand::f64()) {
                for datagram in buffer[..meta[0].len].chunks(meta[0].stride) {
                    back.send_to(datagram, SocketAddr::new(ip, FRONT_PORT + 1))?;
                }
            }
        }
        for (id, (transport, used_at)) in &mut crowd.transports {
            while let Some(Incoming::Packet(from, packet)) = transport.try_recv() {
                *used_at = now;
                crowd.ring.hear_real_node(*id, from, packet);
            }
        }
        if news_at <= now {
            news_at = now + NEWS_GAP;
            crowd.churn(now);
            crowd.transports.retain(|id, (_, used_at)| *id == seed || now - *used_at < UNUSED_LIFE);
        }
        crowd.ring.advance(now).into_iter().for_each(|(from, transmit)| crowd.send(from, transmit, now));
        crowd.cross_downlink(now);
    }
}
