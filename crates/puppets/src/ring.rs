//! The members' protocol. They share one true table, and reach each other at once.

use std::collections::{BTreeMap, VecDeque};
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use bytes::Bytes;
use parking_lot::Mutex;
use ringkeep_core::wire::ring::{News, Spread};
use ringkeep_core::{
    Boot, Config, Contact, Directory, Id, Lineage, Message, Node, NodeKey, OverlayMessage, Packet, Peer,
    PeerInfo, PlacedRange, Position, Row, Sender, SharedRing, Span, Store, StoreError, Table, Time, Transmit,
    codec, found_ranges,
};
use rustc_hash::FxHashMap;

pub const LINEAGE: Lineage = Lineage(1);
pub const REPLICAS: u8 = 7;
pub const UNUSED_LIFE: Duration = Duration::from_secs(60);
/// A member that the real node has called has timers for so long, as a long answer waits for its uplink.
const BUSY_TIME: Duration = Duration::from_millis(300);
/// On each side. Successor lists are shorter.
const NEIGHBOURS: usize = 24;
/// Of a spread that is for its receiver alone.
const LEAF: u8 = 32;

/// As long as that of a volunteer who names no host.
pub fn record(key: NodeKey, addr: std::net::SocketAddr) -> Peer {
    let machine = fastrand::u64(..);
    let named = PeerInfo::new(
        Contact { key, addr },
        Boot(fastrand::u64(1..)),
        format!("machine-{:012x}", machine >> 16),
    );
    let mut record = PeerInfo { machine: Some(machine), ..named };
    // All are equally far apart, so a range is on its first seven successors.
    record.set_position(Position { point: [50; 4], height: 60, remoteness: 200 });
    Peer::new(record)
}

#[derive(Clone, Default)]
struct Rows(Arc<Mutex<BTreeMap<Row, Option<Bytes>>>>);

impl Store for Rows {
    fn get(&self, row: Row) -> Result<Option<Bytes>, StoreError> {
        Ok(self.0.lock().get(&row).cloned().flatten())
    }

    fn scan(
        &self,
        table: Table,
        span: Span,
        visit: &mut dyn FnMut(Id, Bytes) -> ControlFlow<()>,
    ) -> Result<(), StoreError> {
        let rows = self.0.lock();
        let within = rows.range(Row { table, id: span.first }..=Row { table, id: span.last });
        _ = within
            .filter_map(|(row, value)| Some((row.id, value.clone()?)))
            .try_for_each(|(id, it)| visit(id, it));
        Ok(())
    }
}

struct Member {
    node: Node,
    rows: Rows,
    sender: Sender,
    /// By the real node.
    called_at: Time,
    is_neighbour: bool,
}

pub struct Ring {
    /// In ID order.
    peers: Vec<Peer>,
    /// The rosters are those of the ring as it began.
    first_peers: Vec<Peer>,
    shared: SharedRing,
    members: FxHashMap<Id, Member>,
    inbox: VecDeque<(Id, Sender, Packet)>,
    real: Option<Contact>,
    /// What the real node and its neighbours have announced.
    news: Vec<News>,
}

fn place_in(peers: &[Peer], id: Id) -> Result<usize, usize> {
    peers.binary_search_by_key(&id, |peer| peer.id())
}

fn packet_of(message: OverlayMessage) -> Packet {
    Packet { lineage: Some(LINEAGE), messages: vec![message.into()] }
}

impl Ring {
    pub fn new(mut peers: Vec<Peer>) -> Ring {
        peers.sort_by_key(|peer| peer.id());
        let (shared, first_peers) = (SharedRing::new(peers.clone()), peers.clone());
        let (members, inbox, real, news) = Default::default();
        Ring { peers, first_peers, shared, members, inbox, real, news }
    }

    pub fn len(&self) -> usize {
        self.peers.len()
    }

    pub fn get(&self, id: Id) -> Option<&Peer> {
        Some(&self.peers[place_in(&self.peers, id).ok()?])
    }

    pub fn directory(&self) -> Directory {
        Directory::of(Vec::from_iter(self.real.and_then(|real| self.get(real.id())).cloned()))
    }

    fn is_neighbour(&self, id: Id) -> bool {
        let place = |id| place_in(&self.peers, id).unwrap_or_else(|place| place);
        let gap = self.real.map(|real| place(real.id()).abs_diff(place(id)));
        gap.is_some_and(|gap| gap.min(self.len() - gap) <= NEIGHBOURS)
    }

    pub fn hear_real_node(&mut self, to: Id, mut from: Sender, packet: Packet) {
        from.contact.addr.set_port(crate::REAL_PORT);
        self.real = Some(from.contact);
        self.inbox.push_back((to, from, packet));
    }

    fn wake(&mut self, id: Id, now: Time) -> Option<&mut Member> {
        let (me, is_neighbour) = (self.get(id)?, self.is_neighbour(id));
        if !self.members.contains_key(&id) {
            let config = Config::new((**me).clone(), REPLICAS, fastrand::u64(..));
            let shared_ring = Some(self.shared.clone());
            let config = Config { shared_ring, table_capacity: usize::MAX, ..config };
            let (sender, rows) = (Sender::new(me.contact, me.boot), self.first_rows(&config));
            let mut node = Node::new(config, Box::new(rows.clone()), now).ok()?;
            node.set_wall_clock(now, UNIX_EPOCH.elapsed().ok()?);
            self.members.insert(id, Member { node, rows, sender, called_at: Time(0), is_neighbour });
        }
        let member = self.members.get_mut(&id)?;
        member.is_neighbour = is_neighbour;
        Some(member)
    }

    fn first_rows(&self, config: &Config) -> Rows {
        let (count, peer) =
            (self.first_peers.len(), |place| &self.first_peers[place % self.first_peers.len()]);
        let place = count + place_in(&self.first_peers, config.me.id()).unwrap_or_else(|place| place);
        let roster = |owner: usize| Vec::from_iter((owner..owner + usize::from(REPLICAS)).map(peer).cloned());
        let mut held =
            Vec::from_iter((place - NEIGHBOURS..=place).map(|owner| (peer(owner - 1).id(), roster(owner))));
        held.retain(|(_, members)| members.iter().any(|member| member.id() == config.me.id()));
        let ranges = held.iter().flat_map(|(start, members)| {
            Span::of_arc(*start, members[0].id()).into_iter().map(|span| PlacedRange {
                span,
                members,
                records: &[],
            })
        });
        Rows(Arc::new(Mutex::new((*found_ranges(config, Some(LINEAGE), &Vec::from_iter(ranges))).clone())))
    }

    /// Sends a batch of news. The real node is as likely to have to pass it on as it would be in the whole tree.
    pub fn churn(&mut self, deaths: usize, newcomers: Vec<Peer>, now: Time) {
        let mut news = std::mem::take(&mut self.news);
        let dead = (0..deaths)
            .map(|_| &self.peers[fastrand::usize(..self.len())])
            .filter(|it| !self.is_neighbour(it.id()));
        news.extend(dead.map(|peer| News::Dead {
            has_left: None,
            id: peer.id(),
            incarnation: peer.incarnation,
            departed: false,
        }));
        news.extend(newcomers.into_iter().filter(|peer| !self.is_neighbour(peer.id())).map(News::Alive));
        for piece in &news {
            let (id, record) = match piece {
                News::Alive(peer) => (peer.id(), Some(peer.clone())),
                News::Dead { id, .. } => (*id, None),
                News::Brief(_) => continue,
            };
            self.peers.splice(place_in(&self.peers, id).map_or_else(|at| at..at, |at| at..at + 1), record);
        }
        let Some(real) = self.real else { return self.shared = SharedRing::new(self.peers.clone()) };
        if !news.is_empty() {
            self.shared = SharedRing::new(self.peers.clone());
            let (salt, news) = (fastrand::u32(..), codec::Shared::new(news));
            let spread = |number, digits| {
                packet_of(OverlayMessage::Spread(
                    number,
                    Spread { salt, digits, must: false, news: news.clone() },
                ))
            };
            let teller = &self.peers[fastrand::usize(..self.len())];
            let teller = Sender::new(teller.contact, teller.boot);
            self.members
                .values_mut()
                .for_each(|member| member.node.handle_packet(now, teller, spread(0, LEAF)));
            let draw = fastrand::usize(..self.len());
            let digits = (2..=4).find(|digits| draw < 1 << (4 * digits) && self.len() > 1 << (4 * digits));
            self.inbox.push_back((real.id(), teller, spread(salt | 1, digits.unwrap_or(LEAF))));
        }
        let place = self.len() + place_in(&self.peers, real.id()).unwrap_or_else(|place| place);
        let neighbours =
            (place - NEIGHBOURS..=place + NEIGHBOURS).map(|place| self.peers[place % self.len()].id());
        for id in Vec::from_iter(neighbours.filter(|id| *id != real.id())) {
            self.wake(id, now);
        }
    }

    /// Returns what is sent to the real node, and by whom.
    pub fn advance(&mut self, now: Time) -> Vec<(Id, Transmit)> {
        let due = self.members.iter().filter(|(_, it)| {
            (it.is_neighbour || now - it.called_at < BUSY_TIME) && it.node.next_timer() <= now
        });
        for id in Vec::from_iter(due.map(|(id, _)| *id)) {
            self.act(id, now, |node| node.handle_timer(now));
        }
        let mut for_real = Vec::new();
        while let Some((id, from, mut packet)) = self.inbox.pop_front() {
            if let Some(to) = self.real.filter(|real| real.id() == id) {
                for_real.push((from.id(), Transmit { to, packet, bulk: false }));
                continue;
            }
            if self.real.is_some_and(|real| real.key == from.contact.key) {
                self.wake(id, now).into_iter().for_each(|member| member.called_at = now);
            }
            packet.messages.retain(|message| !self.takes_as_news(id, from, message));
            self.act(id, now, |node| node.handle_packet(now, from, packet));
        }
        for_real
    }

    /// News would wake every member. It is acknowledged here, and goes into the next batch.
    fn takes_as_news(&mut self, id: Id, from: Sender, message: &Message) -> bool {
        let (Message::Overlay(OverlayMessage::Spread(number, spread)), Some(to)) = (message, self.get(id))
        else {
            return false;
        };
        let (to, taken) =
            (Sender::new(to.contact, to.boot), packet_of(OverlayMessage::Spreading(*number, true)));
        self.inbox.push_back((from.id(), to, taken));
        let is_new = |news: &&News| matches!(news, News::Alive(peer) if self.get(peer.id()) != Some(peer));
        let news = Vec::from_iter(spread.news.iter().filter(is_new).filter(|_| spread.digits <= 1).cloned());
        self.news.extend(news);
        true
    }

    fn act(&mut self, id: Id, now: Time, input: impl FnOnce(&mut Node)) {
        let Some(Member { node, rows, sender, is_neighbour, .. }) = self.wake(id, now) else { return };
        input(node);
        node.flush(now);
        while let Some(batch) = node.poll_batch() {
            rows.0.lock().extend((*batch).clone());
            node.handle_synced(now);
            node.flush(now);
        }
        while node.poll_event().is_some() {}
        let (sender, is_neighbour) = (*sender, *is_neighbour);
        for Transmit { to, packet, .. } in node.poll_transmits() {
            // Each member greets a few others as it starts, which would soon wake all.
            let is_hop = |message: &Message| matches!(message, Message::Overlay(OverlayMessage::Lookup(_, query)) if query.asker.is_some());
            if is_neighbour || self.is_neighbour(to.id()) || packet.messages.iter().any(is_hop) {
                self.inbox.push_back((to.id(), sender, packet));
            }
        }
    }
}
