//! One sender and its peers on a model network, in steps of a millisecond.

use std::cell::Cell;
use std::collections::BTreeMap;

use ringkeep_core::{Contact, NodeKey};

use super::link::{Link, MBIT};
use super::upload::Upload;
use crate::flow::{Ack, Next, Receiver, Seconds, Sender};
use crate::wire::Lane;

pub const STEP: Seconds = 0.001;
/// What sealing and the headers below add to a frame.
const OVERHEAD: usize = 34 + 42;
pub const CHUNK: usize = 100_000;

pub struct Peer {
    round_trip: Seconds,
    pub downlink: Link,
    receiver: Receiver,
    /// When each message was whole, and its length.
    pub got: Vec<(Seconds, usize)>,
    pub is_dead: bool,
}

enum Packet {
    Piece(usize, Vec<u8>),
    Ack(usize, Ack),
}

pub struct Net {
    pub now: Seconds,
    pub sender: Sender,
    pub uplink: Link,
    loss: f64,
    /// The longest that the sender waits for a processor, and when it next has one.
    pub starvation: Seconds,
    runs_at: Seconds,
    /// Of pieces, which stay in order. Under load it acts as more delay.
    pub ordered_jitter: Seconds,
    /// Of a radio hop behind the uplink: how often a second it stalls, and for how long at most.
    pub stalls: (f64, Seconds),
    pub radio: Link,
    /// The share of all packets that come late, and by how much.
    pub late: (f64, Seconds),
    /// By what share the peers' clocks run faster than the sender's.
    pub drift: f64,
    pub upload: Option<Upload>,
    pub peers: Vec<Peer>,
    packets: BTreeMap<(u64, u64), Packet>,
    serial: u64,
    /// The uplink's wait at every step.
    pub waits: Vec<Seconds>,
    pub rng: fastrand::Rng,
    jitter_rng: fastrand::Rng,
}

thread_local! {
    /// Of each [`Net`] that this test makes.
    pub static SEED: Cell<u64> = const { Cell::new(0) };
}

pub fn contact(peer: usize) -> Contact {
    let [high, low] = (peer as u16).to_be_bytes();
    let mut key = [low; 32];
    key[1] = high;
    Contact { key: NodeKey(key), addr: ([192, 0, 2, low], 1).into() }
}

pub fn filler(seed: u64, len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    fastrand::Rng::with_seed(seed).fill(&mut bytes);
    bytes[..8].copy_from_slice(&seed.to_be_bytes());
    bytes
}

impl Net {
    pub fn new(uplink: Link, loss: f64, round_trips: &[Seconds]) -> Net {
        let mut net = Net {
            now: 1.0,
            sender: Sender::new(None),
            uplink,
            loss,
            starvation: 0.0,
            runs_at: 0.0,
            ordered_jitter: 0.0,
            stalls: (0.0, 0.0),
            radio: Link::new(f64::INFINITY, 1.0),
            late: (0.0, 0.0),
            drift: 0.0,
            upload: None,
            peers: Vec::new(),
            packets: BTreeMap::new(),
            serial: 0,
            waits: Vec::new(),
            rng: fastrand::Rng::with_seed(7 + 1000 * SEED.get()),
            jitter_rng: fastrand::Rng::with_seed(8 + 1000 * SEED.get()),
        };
        round_trips.iter().for_each(|round_trip| net.add_peer(*round_trip));
        net
    }

    pub fn add_peer(&mut self, round_trip: Seconds) {
        let (downlink, receiver) = (Link::new(1000.0, 1.0), Receiver::default());
        self.peers.push(Peer { round_trip, downlink, receiver, got: Vec::new(), is_dead: false });
    }

    pub fn send(&mut self, peer: usize, lane: Lane, len: usize) {
        self.sender.enqueue(contact(peer), lane, 0, filler(self.rng.u64(..), len), self.now);
    }

    fn post(&mut self, left: Seconds, peer: usize, packet: Packet) {
        let mut due = left + self.peers[peer].round_trip / 2.0 + 0.005 * self.rng.f64();
        if self.late.0 > 0.0 && self.rng.f64() < self.late.0 {
            due += self.late.1;
        }
        self.serial += 1;
        if self.rng.f64() >= self.loss && !self.peers[peer].is_dead {
            self.packets.insert((due.to_bits(), self.serial), packet);
        }
    }

    pub fn step(&mut self) {
        self.now += STEP;
        while let Some(first) = self.packets.first_entry().filter(|first| first.key().0 <= self.now.to_bits())
        {
            match first.remove_entry() {
                (_, Packet::Ack(peer, ack)) => self.sender.handle_ack(contact(peer).key, &ack, self.now),
                ((due, _), Packet::Piece(peer, piece)) => self.receive(peer, &piece, f64::from_bits(due)),
            }
        }
        if self.stalls.0 > 0.0 && self.rng.f64() < self.stalls.0 * STEP {
            self.radio.free_at = self.radio.free_at.max(self.now + self.stalls.1 * self.rng.f64());
        }
        if let Some(upload) = &mut self.upload {
            upload.step(&mut self.uplink, self.now);
        }
        let mut piece = Vec::new();
        let runs = self.now >= self.runs_at;
        if runs && self.starvation > 0.0 {
            self.runs_at = self.now + self.starvation * self.rng.f64();
        }
        while runs && let Next::Piece(to, _) = self.sender.next(self.now, &mut piece) {
            let len = piece.len() + OVERHEAD;
            let jitter = self.ordered_jitter * self.jitter_rng.f64();
            let peer = usize::from(u16::from_le_bytes([to.key.0[0], to.key.0[1]]));
            let left = self.uplink.pass(1 + peer, len, self.now);
            if let Some(left) = left.and_then(|left| self.radio.pass(0, len, left + jitter)) {
                self.post(left, peer, Packet::Piece(peer, piece.clone()));
            }
        }
        self.waits.push((self.uplink.free_at - self.now).max(0.0));
    }

    fn receive(&mut self, index: usize, piece: &[u8], due: Seconds) {
        let peer = &mut self.peers[index];
        let Some(arrived) = peer.downlink.pass(0, piece.len() + OVERHEAD, due) else { return };
        // Its clock is far from the sender's, and about to wrap.
        let by_its_clock = arrived * (1.0 + self.drift) + 4290.0;
        let receipt = peer.receiver.take(NodeKey([99; 32]), piece, by_its_clock).unwrap();
        if let Some((_, bytes)) = receipt.message {
            assert!(bytes == filler(u64::from_be_bytes(bytes[..8].try_into().unwrap()), bytes.len()));
            peer.got.push((arrived, bytes.len()));
        }
        if let Some(ack) = receipt.ack {
            self.post(arrived, index, Packet::Ack(index, Ack::read(&ack.to_bytes()).unwrap()));
        }
    }

    pub fn run(&mut self, seconds: Seconds) {
        (0..(seconds / STEP) as usize).for_each(|_| self.step());
    }

    /// Keeps chunks on order for every peer. Returns the Mbit/s that each got.
    pub fn copy(&mut self, seconds: Seconds, mut meanwhile: impl FnMut(&mut Net)) -> Vec<f64> {
        let began = self.now;
        let mut ordered: Vec<usize> = self.peers.iter().map(|peer| peer.got.len()).collect();
        while self.now < began + seconds {
            for (peer, ordered) in ordered.iter_mut().enumerate() {
                let window = 2 + (self.uplink.rate.min(self.peers[peer].downlink.rate) as usize) / CHUNK;
                if *ordered < self.peers[peer].got.len() + window {
                    *ordered += 1;
                    self.send(peer, Lane::Bulk, CHUNK);
                }
            }
            meanwhile(self);
            self.step();
        }
        let bytes =
            |peer: &Peer| peer.got.iter().filter(|(at, _)| *at > began).map(|(_, len)| len).sum::<usize>();
        self.peers.iter().map(|peer| bytes(peer) as f64 / seconds / MBIT).collect()
    }

    pub fn wait_at(&self, share: f64) -> Seconds {
        let mut waits = self.waits.clone();
        waits.sort_by(f64::total_cmp);
        waits[((waits.len() - 1) as f64 * share) as usize]
    }
}
