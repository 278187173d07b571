//! The members, and who holds each range.

use std::net::SocketAddr;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use ringkeep_core::placement::{self, Sample, better_position, fit_position};
use ringkeep_core::wire::Route;
use ringkeep_core::{
    Ballot, Id, Intake, Peer, PeerInfo, Position, Roster, RosterInfo, Span, TickBounds, fingerprint,
};
use ringkeep_history::Dataset;
use ringkeep_net::{Cast, Identity, Puppet, Wan};

use super::archive::Archive;
use super::wheel::Tally;
use super::{FIRST_PORT, Options, Socket};
use crate::ip_of;
use crate::ring::{self, REPLICAS};

/// This member has a real transport, to admit the gateway, and holds nothing.
pub const SEED: usize = 0;
const GATEWAYS_REGION: usize = 0;
/// More than placement looks at.
const SUCCESSORS: usize = 64;
/// What a byte takes of the default upload cap.
pub const BYTE_TIME: Duration = Duration::from_micros(1);
/// Members share so many machines, which stand still for so long at a time.
const MACHINES: u64 = 170;
const STALL_MICROS: u64 = 20_000;
const BAD_MACHINE_PARTS: u64 = 17;
const BAD_MACHINE_STALLS: u8 = 4;

pub struct Range {
    pub seats: Vec<usize>,
    pub fingerprint: u32,
    pub route: Route,
}

impl Range {
    pub fn orderer(&self) -> usize {
        self.seats[usize::from(self.route.ballot.seat)]
    }
}

/// A member's number is its place in ID order.
pub struct Stage {
    pub peers: Vec<Peer>,
    pub puppets: Vec<Mutex<Puppet>>,
    pub archive: Archive,
    pub sockets: Vec<Socket>,
    pub wan: Wan,
    pub tally: Mutex<Tally>,
    pub has_met_gateway: AtomicBool,
    /// The age by which the gateway's line will have carried the flows that have been sent.
    pub line_clear_at: Mutex<Duration>,
    /// The same for each member's own flows. What overtook many pieces would make them pass for replays.
    pub member_clear_at: Vec<Mutex<Duration>>,
    /// And for the copies that it sends of the bundles that it orders.
    pub copies_clear_at: Vec<Mutex<Duration>>,
    /// And for its short replies.
    replies_clear_at: Vec<Mutex<Duration>>,
    pub hot_keys: u64,
    ids: Vec<Id>,
    regions: Vec<usize>,
    /// By their successors. The first one's has a second span, which comes last.
    ranges: Vec<Range>,
    origin: Instant,
    lateness_ms: f64,
    stolen_percent: u8,
}

/// By the nodes' own fit. The first few thousand also measure again, as the ring grows.
fn positions(wan: &Wan, regions: &[usize]) -> Vec<Position> {
    let survey = |node: usize, count: usize, all: &[Position]| {
        let trip =
            |it: usize| 2000.0 * wan.one_way(regions[node], regions[it], fastrand::f64()).as_secs_f32();
        let landmarks = (0..count).map(|_| fastrand::usize(..all.len())).filter(|it| *it != node);
        Vec::from_iter(landmarks.map(|it| Sample { landmark: all[it], round_trip_ms: trip(it) }))
    };
    let mut all = vec![Position::default()];
    for newcomer in 1..regions.len() {
        all.push(fit_position(&survey(newcomer, 18, &all)).unwrap_or_default());
        for node in (0..if newcomer < 3000 { 3 } else { 0 }).map(|_| fastrand::usize(..newcomer)) {
            all[node] = better_position(all[node], &survey(node, 32, &all)).unwrap_or(all[node]);
        }
    }
    all
}

fn range_of(peers: &[Peer], ids: &[Id], place: usize) -> Range {
    let successor = place % peers.len();
    let clockwise = (successor..successor + SUCCESSORS).map(|it| &peers[it % peers.len()]);
    let members = placement::replicas(clockwise, REPLICAS.into(), |it| !it.intake.is_closed());
    let orderer = placement::orderers(&members)[0];
    let lead = members.iter().take_while(|it| *it != orderer).count() as u8;
    let ballot = Ballot { epoch: 1, round: 1, seat: lead, boot: orderer.boot };
    let seats = members.iter().map(|member| ids.partition_point(|id| *id < member.id())).collect();
    let fingerprint = fingerprint(members.iter().map(|it| it.id()));
    let roster = RosterInfo { anchor: ids[successor], lead, ..RosterInfo::first(members) };
    let roster = Roster::new(roster.with_ticks(Some(TickBounds::default())));
    let arc = Span::of_arc(ids[(successor + ids.len() - 1) % ids.len()], ids[successor]);
    let span = arc[place / peers.len()];
    Range { seats, fingerprint, route: Route { span, roster, ballot } }
}

impl Stage {
    /// With the seed's identity.
    pub fn new(options: &Options, cast: &Cast) -> Result<(Stage, Identity)> {
        ensure!(options.members >= SUCCESSORS, "it takes at least {SUCCESSORS} members");
        let mut identities = Vec::from_iter((0..options.members).map(|_| cast.admit()));
        identities.sort_by_key(|it| it.key().id());
        let wan = Wan::assumed();
        let regions = Vec::from_iter(identities.iter().map(|_| wan.region(fastrand::f64())));
        let peers =
            Vec::from_iter(positions(&wan, &regions).into_iter().enumerate().map(|(at, position)| {
                let (port, intake) = match at {
                    SEED => (FIRST_PORT - 1, Intake::Closed),
                    _ => (FIRST_PORT + (at % usize::from(options.threads)) as u16, Intake::Open),
                };
                let mut info =
                    (*ring::record(identities[at].key(), SocketAddr::from((ip_of(at), port)))).clone();
                info.set_position(position);
                Peer::new(PeerInfo { intake, ..info })
            }));
        let (ids, seed) = (Vec::from_iter(peers.iter().map(|it| it.id())), identities[SEED].clone());
        let stage = Stage {
            puppets: identities.into_iter().zip(&peers).map(|(it, me)| Puppet::new(it, me).into()).collect(),
            archive: Archive::new(Dataset::new(options.seed, options.keys), !options.before_switch),
            sockets: (0..options.threads).map(|it| Socket::bind(FIRST_PORT + it)).collect::<Result<_>>()?,
            ranges: (0..=peers.len()).map(|place| range_of(&peers, &ids, place)).collect(),
            tally: Mutex::default(),
            has_met_gateway: false.into(),
            line_clear_at: Mutex::default(),
            member_clear_at: Vec::from_iter((0..options.members).map(|_| Mutex::default())),
            copies_clear_at: Vec::from_iter((0..options.members).map(|_| Mutex::default())),
            replies_clear_at: Vec::from_iter((0..options.members).map(|_| Mutex::default())),
            hot_keys: options.hot_keys,
            stolen_percent: options.stolen_percent,
            origin: Instant::now(),
            lateness_ms: options.lateness_ms,
            peers,
            wan,
            ids,
            regions,
        };
        Ok((stage, seed))
    }

    pub fn age(&self) -> Duration {
        self.origin.elapsed()
    }

    pub fn successor(&self, id: Id) -> usize {
        self.ids.partition_point(|it| *it < id) % self.ids.len()
    }

    pub fn range(&self, id: Id) -> &Range {
        &self.ranges[self.ids.partition_point(|it| *it < id)]
    }

    /// One draw of the delay between two members.
    pub fn way(&self, from: usize, to: usize) -> Duration {
        match from == to {
            true => Duration::ZERO,
            false => self.wan.one_way(self.regions[from], self.regions[to], fastrand::f64()),
        }
    }

    pub fn gateways_way(&self, member: usize) -> Duration {
        self.wan.one_way(GATEWAYS_REGION, self.regions[member], fastrand::f64())
    }

    pub fn lateness(&self) -> Duration {
        Duration::from_secs_f64(self.lateness_ms / 1000.0 * (1.0 - fastrand::f64()).recip().ln())
    }

    /// How long a member's machine will still stand still, at some time from now.
    pub fn stall(&self, member: usize, from_now: Duration) -> Duration {
        let (machine, at) = (member as u64 % MACHINES, (self.age() + from_now).as_micros() as u64);
        let times = if machine % BAD_MACHINE_PARTS == 0 { BAD_MACHINE_STALLS } else { 1 };
        let is_stalled = |slot: &u64| {
            fastrand::Rng::with_seed(slot * MACHINES + machine).u8(..100) < times * self.stolen_percent
        };
        let last = (at / STALL_MICROS..).take_while(is_stalled).last();
        Duration::from_micros(last.map_or(0, |slot| (slot + 1) * STALL_MICROS - at))
    }

    /// Until a short reply has left its member's uplink, behind the earlier ones.
    pub fn queueing(&self, member: usize, len: usize) -> Duration {
        let (mut clear_at, now) = (self.replies_clear_at[member].lock(), self.age());
        *clear_at = now.max(*clear_at) + BYTE_TIME * len as u32;
        *clear_at - now
    }

    pub fn loses_one(&self) -> bool {
        self.wan.loses(fastrand::f64())
    }
}
