//! Packets, and what a node does with them. The first byte of an input to [`feed`] says when the packet
//! arrives in the life of a small ring, and the second says who sends it to whom.

use std::collections::{BTreeMap, VecDeque};
use std::ops::ControlFlow;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use ringkeep_core::*;

const NODES: usize = 4;
const STEPS: u8 = 40;
const STEP_MICROS: u64 = 200_000;
/// A node whose timers fire 60 ms late takes itself to be short of processor time, and slows its upkeep.
const TICK_MICROS: usize = 50_000;
/// Far more than any step of a healthy ring needs.
const DELIVERIES_A_STEP_MAX: usize = 100_000;

/// What decodes, encodes to something that decodes the same.
pub fn decode(input: &[u8]) {
    if let Ok(packet) = Packet::decode(input) {
        assert_eq!(Packet::decode(&packet.encode(usize::MAX)[0]).unwrap(), packet);
    }
}

pub fn packets() -> Vec<Vec<u8>> {
    seeds().into_iter().map(|seed| seed[2..].to_vec()).collect()
}

/// One message of each size that the ring sends when left alone.
pub fn seeds() -> Vec<Vec<u8>> {
    let mut ring = Ring::new();
    (0..STEPS).for_each(|step| ring.step(step));
    assert!(ring.writes_applied > 0, "the ring never took a write");
    ring.samples.into_values().collect()
}

/// A member that lies can do harm, but no packet may crash a node or start an endless exchange.
pub fn feed(input: &[u8]) {
    run(input, 12);
}

/// How often the ring changes rosters in 5 s, once it has had 15 s to get over a packet.
pub fn late_roster_changes(input: &[u8]) -> Option<u64> {
    let (mut ring, next) = run(input, 75)?;
    let before = ring.roster_changes();
    (next..next + 25).for_each(|step| ring.step(step));
    Some(ring.roster_changes().saturating_sub(before))
}

/// Runs a ring until some steps after the packet, and returns it with its next step.
fn run(input: &[u8], steps: u8) -> Option<(Ring, u8)> {
    let [when, route, bytes @ ..] = input else { return None };
    let packet = Packet::decode(bytes).ok()?;
    let (mut ring, when, route) = (Ring::new(), when % STEPS, usize::from(*route));
    (0..when).for_each(|step| ring.step(step));
    ring.wire.push_back((route / NODES % NODES, route % NODES, packet));
    (when..when + steps).for_each(|step| ring.step(step));
    Some((ring, when + steps))
}

#[derive(Clone, Default)]
struct Memory(Arc<Mutex<BTreeMap<Row, Bytes>>>);

impl Memory {
    fn commit(&self, batch: &Batch) {
        let mut rows = self.0.lock().unwrap();
        for (row, value) in batch.iter() {
            match value {
                Some(value) => rows.insert(*row, value.clone()),
                None => rows.remove(row),
            };
        }
    }
}

impl Store for Memory {
    fn get(&self, row: Row) -> Result<Option<Bytes>, StoreError> {
        Ok(self.0.lock().unwrap().get(&row).cloned())
    }

    fn scan(
        &self,
        table: Table,
        span: Span,
        visit: &mut dyn FnMut(Id, Bytes) -> ControlFlow<()>,
    ) -> Result<(), StoreError> {
        let rows = self.0.lock().unwrap().clone();
        let mut rows = rows.range(Row { table, id: span.first }..=Row { table, id: span.last });
        let _ = rows.try_for_each(|(row, value)| visit(row.id, value.clone()));
        Ok(())
    }
}

fn sender(index: usize) -> Sender {
    let (byte, port) = (index as u8 * 60 + 10, index as u16 + 1);
    Sender::new(Contact { key: NodeKey([byte; 32]), addr: ([127, 0, 0, 1], port).into() }, Boot(port.into()))
}

/// Nodes in memory, with instant disks and no network delay. Every run is the same.
struct Ring {
    /// `None` once stopped.
    nodes: Vec<Option<(Node, Memory)>>,
    wire: VecDeque<(usize, usize, Packet)>,
    samples: BTreeMap<usize, Vec<u8>>,
    writes_applied: usize,
}

impl Ring {
    fn new() -> Ring {
        let start = |index: usize| {
            let (Sender { contact, boot, .. }, host) = (sender(index), format!("host{index}"));
            let me = PeerInfo { incarnation: 0, ..PeerInfo::new(contact, boot, host) };
            let config = Config {
                tuning: ringkeep_core::Tuning { bucket_records_max: 4, ..Default::default() },
                copy_rate: None,
                ..Config::new(me, 3, boot.0)
            };
            let memory = Memory::default();
            if index == 0 {
                memory.commit(&Node::found(&config));
            }
            Some((Node::new(config, Box::new(memory.clone()), Time(0)).unwrap(), memory))
        };
        let nodes = (0..NODES).map(start).collect();
        Ring { nodes, wire: VecDeque::new(), samples: BTreeMap::new(), writes_applied: 0 }
    }

    /// Three nodes found the ring, a fourth joins later, and one then leaves. All send requests throughout.
    fn step(&mut self, step: u8) {
        let now = Time(u64::from(step) * STEP_MICROS);
        for index in 0..NODES {
            self.drive(index, now, |node| {
                match (index, step) {
                    (1 | 2, 0) | (3, 15) => node.handle_seed(now, sender(0).contact),
                    (1, 30) => drop(node.leave(now)),
                    _ => {}
                }
                node.handle_timer(now);
                node.handle_request(now, request(usize::from(step) * NODES + index));
            });
        }
        self.deliver(now);
        for now in (now.0..now.0 + STEP_MICROS).step_by(TICK_MICROS).skip(1).map(Time) {
            (0..NODES).for_each(|index| self.drive(index, now, |node| node.handle_timer(now)));
            self.deliver(now);
        }
    }

    fn deliver(&mut self, now: Time) {
        for _ in 0..DELIVERIES_A_STEP_MAX {
            let Some((from, to, packet)) = self.wire.pop_front() else { return };
            self.drive(to, now, |node| node.handle_packet(now, sender(from), packet));
        }
        panic!("an endless exchange: {:?}", self.wire.front());
    }

    fn roster_changes(&mut self) -> u64 {
        self.nodes.iter_mut().flatten().map(|(node, _)| node.status().counters.roster_changes).sum()
    }

    fn drive(&mut self, index: usize, now: Time, input: impl FnOnce(&mut Node)) {
        let Some((node, memory)) = &mut self.nodes[index] else { return };
        let step = (now.0 / STEP_MICROS) as u8;
        input(node);
        node.flush(now);
        while let Some(batch) = node.poll_batch() {
            memory.commit(&batch);
            node.handle_synced(now);
            node.flush(now);
        }
        for Transmit { to, packet, .. } in node.poll_transmits() {
            let Some(to) = (0..NODES).find(|&other| sender(other).contact == to) else { continue };
            for bytes in packet.encode(0) {
                let route = (index * NODES + to) as u8;
                self.samples.entry(bytes.len()).or_insert_with(|| [&[step, route], &bytes[..]].concat());
            }
            self.wire.push_back((index, to, packet));
        }
        for event in std::iter::from_fn(|| node.poll_event()).collect::<Vec<_>>() {
            match event {
                Event::Answer(_, Ok(Response::Written(_))) => self.writes_applied += 1,
                Event::Stop(_) => self.nodes[index] = None,
                _ => {}
            }
        }
    }
}

fn request(serial: usize) -> Request {
    let key = Bytes::from(vec![(serial % 23) as u8]);
    let write = |change, conditions| {
        Request::Write(Write { wants_previous: true, ..Write::new(key.clone(), change, conditions) })
    };
    match serial % 7 {
        0 | 1 => write(Change::Put(key.clone()), Vec::new()),
        2 => write(Change::Put(Bytes::new()), vec![Condition::ValueIs(key.clone())]),
        3 => write(Change::Delete, Vec::new()),
        4 => Request::Scan { span: Span::ALL, limit: 5, keys_only: false, filter: Default::default() },
        5 => Request::Locate { id: Id::of_key(&key), by_fingers: true },
        _ => Request::Get { key },
    }
}
