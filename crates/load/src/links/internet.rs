//! Carries a packet through its sender's uplink, across the world, and through its receiver's downlink.

use std::collections::BTreeMap;
use std::f64::consts::SQRT_2;
use std::net::{IpAddr, Ipv4Addr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use ringkeep_wan::{Lateness, Queue, Wan};
use tun_tap::Iface;

use crate::priority::urgently;

const DESTINATION: std::ops::Range<usize> = 16..20;
const HOMES_IN_A_BLOCK: usize = 250;
/// Its multiples spread evenly from the first on, so a few homes already follow the regions' shares.
const GOLDEN_RATIO: f64 = 0.618_033_988_749_895;

#[derive(Clone, Debug)]
pub struct Conditions {
    pub wan: Wan,
    /// Zero means no cap.
    pub downlink_mbit_s: f64,
    /// Of each uplink and downlink: a packet that would wait longer is dropped.
    pub buffer: Duration,
}

impl Conditions {
    /// The delays stay, so that nodes never learn distances which later turn out false.
    pub fn lifted(&self) -> Conditions {
        let wan = Wan { loss_percent: 0.0, uplink_mbit_s: 0.0, uplinks: Vec::new(), ..self.wan.clone() };
        Conditions { wan, downlink_mbit_s: 0.0, ..*self }
    }
}

/// Each of the first 250 homes is in a /16 of its own, as if with another provider.
pub fn address(home: usize) -> Ipv4Addr {
    Ipv4Addr::new(10, 1 + (home % HOMES_IN_A_BLOCK) as u8, (home / HOMES_IN_A_BLOCK) as u8, 1)
}

fn home_at(ip: IpAddr) -> Option<usize> {
    let IpAddr::V4(ip) = ip else { return None };
    let [10, low @ 1..=255, high, 1] = ip.octets() else { return None };
    Some(usize::from(high) * HOMES_IN_A_BLOCK + usize::from(low) - 1)
}

pub struct Internet {
    state: Mutex<State>,
    sooner: Condvar,
    origin: Instant,
}

struct State {
    conditions: Conditions,
    lines: Vec<Line>,
    /// By when each ends its present leg.
    packets: BTreeMap<(Duration, u64), Packet>,
    serial: u64,
    lateness: Lateness,
    stopped: bool,
}

/// One home's connection.
struct Line {
    device: Arc<Iface>,
    region: usize,
    uplink: Queue,
    downlink: Queue,
    /// When its last packet to each home arrives. Jitter does not reorder a path.
    arrivals: BTreeMap<usize, Duration>,
    sent_bytes: u64,
}

struct Packet {
    to: usize,
    leg: Leg,
    bytes: Vec<u8>,
}

enum Leg {
    Abroad,
    Downlink,
}

impl Internet {
    pub(super) fn start(conditions: Conditions) -> Arc<Internet> {
        let (lines, packets, lateness) = Default::default();
        let state = Mutex::new(State { conditions, lines, packets, serial: 0, lateness, stopped: false });
        let internet = Arc::new(Internet { state, sooner: Condvar::new(), origin: Instant::now() });
        internet.spawn(Internet::deliver);
        internet
    }

    /// The device is that of the next [`address`].
    pub(super) fn connect(self: &Arc<Self>, device: Iface) {
        let (mut state, device) = (self.state.lock(), Arc::new(device));
        let home = state.lines.len();
        let region = state.conditions.wan.region(((home + 1) as f64 * GOLDEN_RATIO).fract());
        let (uplink, downlink, arrivals) = Default::default();
        state.lines.push(Line { device: device.clone(), region, uplink, downlink, arrivals, sent_bytes: 0 });
        self.spawn(move |internet| {
            let mut buffer = [0; super::MTU];
            while let Ok(len) = device.recv(&mut buffer) {
                internet.accept(home, buffer[..len].to_vec());
            }
        });
    }

    pub(super) fn stop(&self) {
        self.state.lock().stopped = true;
        self.sooner.notify_one();
    }

    pub fn set(&self, conditions: Conditions) {
        self.state.lock().conditions = conditions;
    }

    pub fn region(&self, ip: IpAddr) -> Option<usize> {
        Some(self.state.lock().lines.get(home_at(ip)?)?.region)
    }

    /// How long a packet of that home's other traffic would now wait for the uplink.
    pub fn uplink_wait(&self, ip: IpAddr) -> Option<Duration> {
        Some(self.state.lock().lines.get(home_at(ip)?)?.uplink.wait(self.origin.elapsed()))
    }

    /// By all homes so far, headers included.
    pub fn sent_bytes(&self) -> u64 {
        self.state.lock().lines.iter().map(|line| line.sent_bytes).sum()
    }

    pub(crate) fn take_lateness(&self) -> Lateness {
        std::mem::take(&mut self.state.lock().lateness)
    }

    fn spawn(self: &Arc<Self>, work: impl FnOnce(&Internet) + Send + 'static) {
        let internet = self.clone();
        urgently(|| std::thread::spawn(move || work(&internet)));
    }

    fn accept(&self, from: usize, bytes: Vec<u8>) {
        let ip = bytes.get(DESTINATION).filter(|_| bytes[0] >> 4 == 4).and_then(<[u8]>::first_chunk::<4>);
        let Some(to) = ip.and_then(|ip| home_at((*ip).into())) else { return };
        let mut state = self.state.lock();
        let Some(arrival) = state.send(from, to, bytes.len(), self.origin.elapsed()) else { return };
        if state.packets.first_key_value().is_none_or(|((first, _), _)| arrival < *first) {
            self.sooner.notify_one();
        }
        state.hold(arrival, Packet { to, leg: Leg::Abroad, bytes });
    }

    fn deliver(&self) {
        let (mut state, mut arrived) = (self.state.lock(), Vec::new());
        while !state.stopped {
            let now = self.origin.elapsed();
            while let Some(first) = state.packets.first_entry().filter(|first| first.key().0 <= now) {
                let ((due, _), packet) = first.remove_entry();
                state.lateness.record(now, due);
                match packet.leg {
                    Leg::Abroad => state.receive(due, packet),
                    Leg::Downlink => arrived.push((state.lines[packet.to].device.clone(), packet.bytes)),
                }
            }
            match state.packets.first_key_value() {
                _ if !arrived.is_empty() => MutexGuard::unlocked(&mut state, || {
                    // One that the kernel refuses is one more lost packet.
                    arrived.drain(..).for_each(|(device, bytes)| _ = device.send(&bytes));
                }),
                Some((&(due, _), _)) => _ = self.sooner.wait_until(&mut state, self.origin + due),
                None => self.sooner.wait(&mut state),
            }
        }
    }
}

impl State {
    /// When a packet reaches the receiver's downlink, unless it is lost.
    fn send(&mut self, from: usize, to: usize, len: usize, now: Duration) -> Option<Duration> {
        let Conditions { wan, buffer, .. } = &self.conditions;
        let (region, line) = (self.lines.get(to)?.region, &mut self.lines[from]);
        line.sent_bytes += len as u64;
        if line.uplink.wait(now) > *buffer {
            return None;
        }
        let left = line.uplink.push(now, len, wan.uplink(((from + 1) as f64 * SQRT_2).fract()));
        let arrival = line.arrivals.entry(to).or_default();
        *arrival = (*arrival).max(left + wan.one_way(line.region, region, rand::random()));
        (!wan.loses(rand::random())).then_some(*arrival)
    }

    fn receive(&mut self, now: Duration, packet: Packet) {
        let downlink = &mut self.lines[packet.to].downlink;
        if downlink.wait(now) <= self.conditions.buffer {
            let through = downlink.push(now, packet.bytes.len(), self.conditions.downlink_mbit_s);
            self.hold(through, Packet { leg: Leg::Downlink, ..packet });
        }
    }

    fn hold(&mut self, until: Duration, packet: Packet) {
        self.serial += 1;
        self.packets.insert((until, self.serial), packet);
    }
}
