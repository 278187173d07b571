//! Overlays joined by an in-memory network, with a clock that jumps to the next event.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::context::Context;
use crate::context::config::Config;
use crate::ring::selection::Selection;
use crate::ring::table::Table;
use crate::ring::{Overlay, OverlayEvent};
use crate::types::{
    Boot, Contact, Id, Neighbourhood, NodeKey, Peer, PeerInfo, Sender, SharedRing, Time, ms, record_hash,
};
use crate::wire::Message;
use crate::wire::ring::OverlayMessage;

/// IP and UDP headers, and the transport's envelope.
const DATAGRAM_OVERHEAD: usize = 75;
const KINDS_SAMPLING: u64 = 16;
const DATAGRAM_PAYLOAD: usize = 1200;

pub struct Process {
    pub cx: Context,
    pub overlay: Overlay,
    pub is_up: bool,
    pub paused_until: Time,
    pub remembered: Vec<Contact>,
    pub losses: usize,
    pub bytes_sent: usize,
    pub datagrams_sent: usize,
    pub packets_heard: usize,
    pub spreads_heard: usize,
    pub wakeups: usize,
    timer: Time,
}

/// The one-way delay between two processes, or `None` if the path is cut.
pub type Paths = Box<dyn Fn(usize, usize) -> Option<Duration>>;

pub struct Net {
    pub now: Time,
    pub nodes: Vec<Process>,
    pub paths: Paths,
    pub loss: f64,
    /// A process whose router lends a port for each peer. Its own port is forwarded, unless it is a gateway.
    pub behind_nat: Option<usize>,
    pub table_capacity: usize,
    pub shared_ring: Option<SharedRing>,
    pub rng: fastrand::Rng,
    /// By tag: the answer, its hops and when it came.
    pub found: BTreeMap<u64, (Option<Neighbourhood>, u32, Time)>,
    /// If set, the bytes sent are counted here by the kind of message.
    pub kinds: Option<BTreeMap<String, usize>>,
    /// Timers have no parcel.
    queue: BinaryHeap<Reverse<(Time, usize, Option<u64>)>>,
    parcels: FxHashMap<u64, (Sender, Contact, Vec<Message>)>,
    parcels_sent: u64,
}

pub fn flat(_: usize, _: usize) -> Option<Duration> {
    Some(ms(40))
}

fn address(index: usize) -> SocketAddr {
    (Ipv4Addr::from_bits(index as u32), 7000).into()
}

fn port_lent_for(index: usize) -> u16 {
    10_000 + index as u16
}

fn index_of(addr: SocketAddr) -> usize {
    let SocketAddr::V4(addr) = addr else { unreachable!("made by `address`") };
    addr.ip().to_bits() as usize
}

impl Net {
    pub fn new(seed: u64, table_capacity: usize) -> Net {
        Net {
            now: Time(1),
            nodes: Vec::new(),
            paths: Box::new(flat),
            loss: 0.005,
            behind_nat: None,
            table_capacity,
            shared_ring: None,
            rng: fastrand::Rng::with_seed(seed),
            found: BTreeMap::new(),
            kinds: None,
            queue: BinaryHeap::new(),
            parcels: FxHashMap::default(),
            parcels_sent: 0,
        }
    }

    /// A ring that starts out converged.
    pub fn settled(seed: u64, table_capacity: usize, count: usize) -> Net {
        let mut net = Net::new(seed, table_capacity);
        let configs: Vec<Config> = (0..count).map(|index| net.config(index)).collect();
        net.shared_ring = Some(SharedRing::new(configs.iter().map(|it| Peer::new(it.me.clone())).collect()));
        for config in configs {
            net.start(Config { shared_ring: net.shared_ring.clone(), ..config }, Vec::new(), false);
        }
        net
    }

    /// For the process that will have this index, on a host of its own.
    pub fn config(&mut self, index: usize) -> Config {
        let key = NodeKey(std::array::from_fn(|_| self.rng.u8(..)));
        let me = PeerInfo::new(
            Contact { key, addr: address(index) },
            Boot(self.rng.u64(1..)),
            format!("host-{index}"),
        );
        Config {
            table_capacity: self.table_capacity,
            shared_ring: self.shared_ring.clone(),
            ..Config::new(me, 7, self.rng.u64(..))
        }
    }

    pub fn start(&mut self, config: Config, remembered: Vec<Contact>, may_stand_alone: bool) -> usize {
        let index = index_of(config.me.contact.addr);
        let mut cx = Context::new(config, self.now);
        let overlay = Overlay::new(&mut cx, remembered.clone(), may_stand_alone);
        let process = Process {
            cx,
            overlay,
            is_up: true,
            paused_until: self.now,
            remembered,
            losses: 0,
            bytes_sent: 0,
            datagrams_sent: 0,
            packets_heard: 0,
            spreads_heard: 0,
            wakeups: 0,
            timer: Time::NEVER,
        };
        match self.nodes.get_mut(index) {
            Some(old) => *old = process,
            None => self.nodes.push(process),
        }
        self.with(index, |_, _| {});
        index
    }

    /// Founds a ring if there is no seed.
    pub fn join(&mut self, seed: Option<usize>, edit: impl FnOnce(&mut Config)) -> usize {
        let mut config = self.config(self.nodes.len());
        edit(&mut config);
        let index = self.start(config, Vec::new(), seed.is_none());
        if let Some(seed) = seed {
            self.offer_seed(index, seed);
        }
        index
    }

    pub fn offer_seed(&mut self, index: usize, seed: usize) {
        let seed = self.peer(seed).contact;
        self.with(index, |overlay, cx| overlay.add_seed(cx, seed));
    }

    /// Runs a node's folder again at the address of `at`, with a low guess at its incarnation.
    pub fn rerun(&mut self, index: usize, at: usize) -> usize {
        let mut config = self.config(at);
        config.me.contact.key = self.peer(index).contact.key;
        config.me.host.clone_from(&self.peer(index).host);
        config.me.incarnation = 0;
        self.start(config, self.nodes[index].remembered.clone(), true)
    }

    pub fn peer(&self, index: usize) -> Peer {
        self.nodes[index].cx.me.clone()
    }

    pub fn with(&mut self, index: usize, act: impl FnOnce(&mut Overlay, &mut Context)) {
        let node = &mut self.nodes[index];
        node.cx.now = self.now;
        act(&mut node.overlay, &mut node.cx);
        while let Some(event) = node.overlay.poll_event() {
            match event {
                OverlayEvent::Found { tag, result, hops } => {
                    assert!(self.found.insert(tag, (result, hops, self.now)).is_none(), "one answer each");
                }
                OverlayEvent::Lost => node.losses += 1,
                OverlayEvent::NeighboursChanged => {}
            }
        }
        if let Some(remembered) = node.overlay.poll_remembered() {
            node.remembered = remembered;
        }
        node.is_up &= node.cx.events.is_empty();
        let mut from = Sender::new(node.cx.me.contact, node.cx.me.boot);
        for ((to, _), messages) in std::mem::take(&mut node.cx.outbox) {
            let len: usize = messages.iter().map(crate::types::codec::encoded_len).sum();
            node.datagrams_sent += len.div_ceil(DATAGRAM_PAYLOAD);
            node.bytes_sent += len + len.div_ceil(DATAGRAM_PAYLOAD) * DATAGRAM_OVERHEAD;
            if let Some(kinds) =
                self.kinds.as_mut().filter(|_| self.parcels_sent.is_multiple_of(KINDS_SAMPLING))
            {
                for message in &messages {
                    let text = format!("{message:?}");
                    let kind =
                        text.trim_start_matches("Overlay(").split(|it: char| !it.is_alphabetic()).next();
                    let bytes = KINDS_SAMPLING as usize * crate::types::codec::encoded_len(message);
                    *kinds.entry(kind.unwrap_or_default().into()).or_default() += bytes;
                }
            }
            let target = index_of(to.addr);
            if self.behind_nat == Some(index) {
                from.contact.addr.set_port(port_lent_for(target));
            }
            if let Some(delay) = (self.paths)(index, target).filter(|_| self.rng.f64() >= self.loss) {
                self.parcels_sent += 1;
                self.parcels.insert(self.parcels_sent, (from, to, messages));
                let arrival = self.now + delay + Duration::from_micros(self.rng.u64(..5000));
                self.queue.push(Reverse((arrival, target, Some(self.parcels_sent))));
            }
        }
        let timer = node.overlay.next_timer().max(self.now);
        if std::mem::replace(&mut node.timer, timer) != timer {
            self.queue.push(Reverse((timer, index, None)));
        }
    }

    pub fn run(&mut self, span: Duration) {
        let end = self.now + span;
        while let Some(&Reverse((at, index, parcel))) = self.queue.peek().filter(|next| next.0.0 <= end) {
            self.queue.pop();
            self.now = at;
            let node = &mut self.nodes[index];
            if node.paused_until > at {
                self.queue.push(Reverse((node.paused_until, index, parcel)));
                continue;
            }
            match parcel.and_then(|parcel| self.parcels.remove(&parcel)) {
                Some((from, to, _))
                    if self.behind_nat == Some(index)
                        && to.addr.port() != port_lent_for(index_of(from.contact.addr))
                        && (node.cx.config.gateway || to != node.cx.me.contact) => {}
                Some((from, to, messages)) if node.is_up && to.key == node.cx.me.contact.key => {
                    node.packets_heard += 1;
                    node.spreads_heard += messages
                        .iter()
                        .filter(|it| matches!(it, Message::Overlay(OverlayMessage::Spread(..))))
                        .count();
                    self.with(index, |overlay, cx| {
                        cx.links.note_heard_directly(&from, cx.now);
                        messages.into_iter().for_each(|message| deliver(overlay, cx, &from, message));
                    });
                }
                None if node.is_up && node.timer <= at => {
                    node.timer = Time::NEVER;
                    node.wakeups += 1;
                    self.with(index, Overlay::handle_timer);
                }
                _ => {}
            }
        }
        self.now = end;
    }

    /// The live members' indices, in ring order.
    pub fn members(&self) -> Vec<usize> {
        let is_member =
            |index: &usize| self.nodes[*index].is_up && !self.nodes[*index].overlay.chord.is_gateway;
        let mut members: Vec<usize> = (0..self.nodes.len()).filter(is_member).collect();
        members.sort_by_key(|index| self.nodes[*index].cx.me.id());
        members
    }

    pub fn ring(&self) -> Vec<Peer> {
        self.members().into_iter().map(|index| self.peer(index)).collect()
    }

    /// Whether every member has the true neighbourhood, and the true table if it keeps a whole one.
    pub fn is_converged(&self) -> bool {
        let ring = self.ring();
        self.members().into_iter().all(|index| {
            let Process { cx, overlay, .. } = &self.nodes[index];
            overlay.own_neighbourhood(cx, cx.me.id()) == Some(truth(&ring, cx.me.id()))
                && (self.table_capacity < ring.len() || overlay.known_peers() == ring)
        })
    }

    /// How many members have a table that differs from the true one. Quick for large rings.
    pub fn wrong_tables(&self) -> usize {
        let sum = self.ring().iter().map(record_hash).fold(0, |sum, print| sum ^ print);
        let is_right = |table: &Table| {
            (0..=u8::MAX).all(|shard| table.is_whole(shard))
                && (0..=u8::MAX).fold(0, |sum, shard| sum ^ table.sum(shard)) == sum
        };
        self.members().into_iter().filter(|index| !is_right(&self.nodes[*index].overlay.table)).count()
    }

    /// The first few members whose own neighbourhood or table is wrong.
    fn astray(&self) -> String {
        let ring = self.ring();
        let ids = |found: Neighbourhood| {
            (
                found.predecessor,
                found.successors.iter().map(|it| (it.id(), it.incarnation)).collect::<Vec<_>>(),
            )
        };
        let lines = self.members().into_iter().filter_map(|index| {
            let Process { cx, overlay, .. } = &self.nodes[index];
            let has = overlay.own_neighbourhood(cx, cx.me.id()).map(ids);
            let wants = ids(truth(&ring, cx.me.id()));
            let known = overlay.known_peers();
            let only = |these: &[Peer], those: &[Peer]| {
                these
                    .iter()
                    .filter(|it| !those.contains(it))
                    .map(|it| (it.id(), it.incarnation))
                    .take(3)
                    .collect::<Vec<_>>()
            };
            (has.as_ref() != Some(&wants) || (self.table_capacity >= ring.len() && known != ring)).then(
                || {
                    format!(
                        "{index} lacks {:?}, keeps {:?}\n  has {has:?}\n  wants {wants:?}\n",
                        only(&ring, &known),
                        only(&known, &ring)
                    )
                },
            )
        });
        lines.take(3).collect()
    }

    /// Runs until `is_done`, and gives the time that it took.
    #[track_caller]
    pub fn run_until(&mut self, limit: Duration, is_done: impl Fn(&Net) -> bool) -> Duration {
        let start = self.now;
        while !is_done(self) {
            assert!(self.now - start < limit, "not done within {limit:?}; astray:\n{}", self.astray());
            self.run(ms(100));
        }
        self.now - start
    }

    /// Looks random IDs up from these nodes at once, checks the owners, and gives each one's hops and wait.
    #[track_caller]
    pub fn look_up(&mut self, askers: &[usize], by_fingers: bool) -> Vec<(u32, Duration)> {
        let (ring, start) = (self.ring(), self.now);
        let ids: Vec<Id> = askers.iter().map(|_| Id(self.rng.u128(..))).collect();
        for (tag, (asker, id)) in askers.iter().zip(&ids).enumerate() {
            self.with(*asker, |overlay, cx| overlay.lookup(cx, tag as u64, *id, by_fingers));
        }
        self.run_until(ms(6000), |net| net.found.len() == ids.len());
        let later = self.ring();
        let answers = std::mem::take(&mut self.found).into_values().zip(ids);
        answers
            .map(|((result, hops, at), id)| {
                // The owner may have published its position meanwhile.
                let owners = [&ring, &later].map(|ring| truth(ring, id).successors[0].clone());
                assert!(owners.contains(&result.expect("an answer").successors[0]), "the owner of {id:?}");
                (hops, at - start)
            })
            .collect()
    }

    pub fn losses(&self) -> usize {
        self.nodes.iter().map(|node| node.losses).sum()
    }
}

pub fn truth(ring: &[Peer], id: Id) -> Neighbourhood {
    let (before, after) = ring.split_at(ring.partition_point(|peer| peer.id() < id));
    let predecessor = before.last().or(after.last()).expect("a ring").id();
    Neighbourhood { predecessor, successors: Selection::of(7, 0, after.iter().chain(before)).peers }
}

/// What a node does with a message before its overlay sees it.
fn deliver(overlay: &mut Overlay, cx: &mut Context, from: &Sender, message: Message) {
    match message {
        Message::Overlay(message) => overlay.handle_message(cx, from, message),
        Message::Relay { to, message } => cx.send_direct(&to, Message::Relayed { from: *from, message }),
        Message::Relayed { from: origin, message } => {
            cx.links.note_relayed(&origin, from.contact, cx.now);
            deliver(overlay, cx, &origin, minicbor::decode(&message).expect("a message"));
        }
        _ => unreachable!("only the overlay runs here"),
    }
}
