//! Holds one thread's sealed datagrams until they would have reached the gateway.

use std::net::SocketAddr;
use std::time::Duration;

use quinn_udp::Transmit;
use ringkeep_core::{Contact, Packet};

use super::FIRST_PORT;
use super::stage::Stage;

/// Of a millisecond each. No request waits longer.
const SLOTS: usize = 16_384;

/// Flows keep to the default upload cap.
const PIECE_GAP: Duration = Duration::from_micros(1200);
/// Together they keep to a gateway's line of 1 Gbit/s.
const PIECE_TIME: Duration = Duration::from_micros(10);

/// "Out" and "in" are as the gateway sees them.
#[derive(Default)]
pub struct Tally {
    pub datagrams_out: u64,
    pub bytes_out: u64,
    datagrams_in: u64,
    bytes_in: u64,
    pub reads: u64,
    pub records: u64,
    pub submits: u64,
    /// The most by which a thread has fallen behind since the last report.
    late_ms: usize,
}

impl Tally {
    fn add(&mut self, other: Tally) {
        self.datagrams_out += other.datagrams_out;
        self.bytes_out += other.bytes_out;
        self.datagrams_in += other.datagrams_in;
        self.bytes_in += other.bytes_in;
        self.reads += other.reads;
        self.records += other.records;
        self.submits += other.submits;
        self.late_ms = self.late_ms.max(other.late_ms);
    }

    pub fn report(&mut self) -> serde_json::Value {
        serde_json::json!({
            "datagrams_out": self.datagrams_out, "bytes_out": self.bytes_out,
            "datagrams_in": self.datagrams_in, "bytes_in": self.bytes_in,
            "reads": self.reads, "records": self.records, "submits": self.submits,
            "late_ms": std::mem::take(&mut self.late_ms),
        })
    }
}

#[derive(Clone, Default)]
struct Slot {
    /// Each datagram's member, address and length.
    labels: Vec<(usize, SocketAddr, usize)>,
    bytes: Vec<u8>,
}

pub struct Wheel {
    stage: &'static Stage,
    slots: Vec<Slot>,
    done_ms: usize,
    pub tally: Tally,
}

impl Wheel {
    pub fn new(stage: &'static Stage) -> Wheel {
        let (slots, done_ms) = (vec![Slot::default(); SLOTS], stage.age().as_millis() as usize);
        Wheel { stage, slots, done_ms, tally: Tally::default() }
    }

    /// `spent` is the time that has passed, by then, since the gateway sent what this answers.
    pub fn put(&mut self, member: usize, to: SocketAddr, spent: Duration, datagram: &[u8]) {
        let due_ms = (self.stage.age() + spent + self.stage.gateways_way(member)).as_millis() as usize;
        let slot = &mut self.slots[due_ms.clamp(self.done_ms + 1, self.done_ms + SLOTS - 1) % SLOTS];
        slot.labels.push((member, to, datagram.len()));
        slot.bytes.extend_from_slice(datagram);
    }

    pub fn send(&mut self, member: usize, to: &Contact, spent: Duration, packet: &Packet) {
        let (stage, mut is_first) = (self.stage, true);
        let mut own_clear_at = stage.member_clear_at[member].lock();
        let mut spent = spent.max(own_clear_at.saturating_sub(stage.age()));
        stage.puppets[member].lock().seal(to, packet, stage.age(), |datagram, must_arrive| {
            if must_arrive {
                let (mut clear_at, now) = (stage.line_clear_at.lock(), stage.age());
                *clear_at = now.max(*clear_at) + PIECE_TIME;
                spent += if std::mem::take(&mut is_first) { *clear_at - now } else { PIECE_GAP };
                *own_clear_at = now + spent;
            } else {
                spent += stage.queueing(member, datagram.len());
            }
            if must_arrive || !stage.loses_one() {
                self.put(member, to.addr, spent, datagram);
            }
        });
    }

    /// Sends what is due.
    pub fn turn(&mut self) {
        let now_ms = self.stage.age().as_millis() as usize;
        self.tally.late_ms = now_ms - self.done_ms;
        while self.done_ms < now_ms {
            self.done_ms += 1;
            let Slot { labels, bytes } = &mut self.slots[self.done_ms % SLOTS];
            let mut rest = &bytes[..];
            for (member, destination, len) in labels.drain(..) {
                let (contents, from);
                ((contents, rest), from) = (rest.split_at(len), self.stage.peers[member].contact.addr);
                let socket = &self.stage.sockets[usize::from(from.port() - FIRST_PORT)];
                let transmit = Transmit {
                    destination,
                    ecn: None,
                    contents,
                    segment_size: None,
                    src_ip: Some(from.ip()),
                };
                // One that is not sent is lost.
                _ = socket.state.try_send((&socket.udp).into(), &transmit);
                self.tally.datagrams_in += 1;
                self.tally.bytes_in += len as u64;
            }
            bytes.clear();
        }
        self.stage.tally.lock().add(std::mem::take(&mut self.tally));
    }
}
