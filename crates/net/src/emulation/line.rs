//! Holds the delayed datagrams of all a machine's nodes, so that no node has to wake up to send one.
//!
//! Nodes write into a named pipe, which wakes nobody. One thread empties it at every tick, and what is due
//! leaves from the line's own sockets, behind a label that names the sender. If lines on several machines share a port
//! number, they pass datagrams to each other in bundles, and the receiver's line holds them for the rest of
//! their delay.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read, Write};
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use parking_lot::Mutex;
use ringkeep_wan::Lateness;
use rustc_hash::FxHashMap;
use rustix::fs::{Mode, OFlags};
use rustix::time::{ClockId, clock_gettime};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::transport::udp::{Route, Run, Udp};
use crate::wire::{AddrBytes, addr_bytes, addr_from, take};

/// Names the pipe of a [`DelayLine`]. Without it, a node holds its delayed datagrams itself.
pub const DELAY_LINE_ENV: &str = "RINGKEEP_DELAY_LINE";

type Micros = u64;

const TICK: Micros = 1000;
const SLOT: Micros = TICK / 8;
const PIPE_LEN: usize = 1 << 20;
const SOCKET_BUFFER_LEN: usize = 32 << 20;
const HELD_BYTES_MAX: usize = 256 << 20;
/// A bundle leaves once it is this long.
const BUNDLE_LEN: usize = 24 << 10;
const BUNDLES_A_TICK: usize = 4096;
/// Fewer letters than this in a tick are not worth waking other threads for.
const SHARED_LETTERS_MIN: usize = 32;
const CORES_A_CARRIER: usize = 2;
const CARRIERS_MAX: usize = 8;
const TICKS_QUEUED_MAX: usize = 1000;
/// Begins a label. No wire version begins a datagram with it.
const LABEL: u8 = 0;
const LABEL_LEN: usize = 1 + size_of::<AddrBytes>();

/// On a clock that all of a machine's processes share.
fn now() -> Micros {
    let time = clock_gettime(ClockId::Monotonic);
    time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1000
}

/// The true source and the bytes of a datagram, if it came by a delay line.
pub fn unlabel(source: SocketAddr, bytes: &mut [u8]) -> (SocketAddr, &mut [u8]) {
    match bytes.first_chunk::<LABEL_LEN>() {
        Some(&[LABEL, ref from @ ..]) => (addr_from(*from), &mut bytes[LABEL_LEN..]),
        _ => (source, bytes),
    }
}

struct Letter<'a> {
    due: Micros,
    to: AddrBytes,
    labelled: &'a [u8],
}

impl<'a> Letter<'a> {
    const HEAD_LEN: usize = size_of::<Micros>() + size_of::<AddrBytes>() + size_of::<u16>();

    /// Its time is written as counted from `origin`.
    fn write(&self, origin: Micros, out: &mut Vec<u8>) {
        out.extend(self.due.saturating_sub(origin).to_be_bytes());
        out.extend(self.to);
        out.extend((self.labelled.len() as u16).to_be_bytes());
        out.extend_from_slice(self.labelled);
    }

    /// Takes nothing from `bytes` unless they hold a whole letter.
    fn read(origin: Micros, bytes: &mut &'a [u8]) -> Option<Letter<'a>> {
        let mut rest = *bytes;
        let due = origin.saturating_add(u64::from_be_bytes(take(&mut rest)?));
        let (to, len) = (take(&mut rest)?, u16::from_be_bytes(take(&mut rest)?));
        let labelled = rest.split_off(..usize::from(len))?;
        *bytes = rest;
        Some(Letter { due, to, labelled })
    }

    fn all_in(origin: Micros, mut bytes: &'a [u8]) -> impl Iterator<Item = Letter<'a>> {
        std::iter::from_fn(move || Letter::read(origin, &mut bytes))
    }

    /// Names its sender and its receiver together.
    fn pair(&self) -> u64 {
        xxh3_64_with_seed(self.labelled.get(..LABEL_LEN).unwrap_or_default(), xxh3_64(&self.to))
    }
}

/// What a node writes into the pipe at once.
#[derive(Default)]
pub struct Letters(Vec<u8>);

impl Letters {
    /// A longer write could be split, and mix with another node's.
    pub fn has_room_for(&self, datagram: &[u8]) -> bool {
        self.0.len() + Letter::HEAD_LEN + LABEL_LEN + datagram.len() <= rustix::pipe::PIPE_BUF
    }

    pub fn add(&mut self, from: SocketAddr, to: SocketAddr, delay: Duration, datagram: &[u8]) {
        let labelled = &[&[LABEL][..], &addr_bytes(from), datagram].concat();
        self.0.reserve(Letter::HEAD_LEN + labelled.len());
        Letter { due: now() + delay.as_micros() as u64, to: addr_bytes(to), labelled }.write(0, &mut self.0);
    }
}

/// A node's end of the pipe.
pub struct Inlet(File);

impl Inlet {
    pub fn open(path: &Path) -> io::Result<Inlet> {
        let flags = OFlags::WRONLY | OFlags::NONBLOCK | OFlags::CLOEXEC;
        Ok(Inlet(rustix::fs::open(path, flags, Mode::empty())?.into()))
    }

    /// Empties `letters`. If the line has no room for them, each datagram is given back with its receiver and delay.
    pub fn post(&self, letters: &mut Letters, mut give_back: impl FnMut(SocketAddr, Duration, &[u8])) {
        if !letters.0.is_empty() && (&self.0).write(&letters.0).is_err() {
            for Letter { due, to, labelled } in Letter::all_in(0, &letters.0) {
                let delay = Duration::from_micros(due.saturating_sub(now()));
                give_back(addr_from(to), delay, &labelled[LABEL_LEN..]);
            }
        }
        letters.0.clear();
    }
}

/// Runs until it is dropped. Only a node that emulates a network can read what it sends.
pub struct DelayLine {
    _stop: mpsc::Sender<()>,
    lateness: Arc<Mutex<Lateness>>,
}

impl DelayLine {
    /// Makes a pipe at `path`, for the nodes whose peer ports are on `ip`. With a `bundle_port`, every other
    /// machine must have a line on that port too.
    pub fn start(path: &Path, ip: IpAddr, bundle_port: Option<u16>) -> io::Result<DelayLine> {
        let socket = bind(ip, bundle_port.unwrap_or(0))?;
        rustix::fs::mkfifoat(rustix::fs::CWD, path, Mode::RUSR | Mode::WUSR)?;
        let pipe = rustix::fs::open(path, OFlags::RDWR | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty())?;
        // With a shorter pipe, nodes only hold more datagrams themselves.
        let _ = rustix::pipe::fcntl_setpipe_size(&pipe, PIPE_LEN);
        let (held, bundles, lateness) = Default::default();
        let count = std::thread::available_parallelism()?.get().div_ceil(CORES_A_CARRIER).min(CARRIERS_MAX);
        let carriers =
            (0..count).map(|_| start_carrier(ip, Arc::clone(&lateness))).collect::<io::Result<_>>()?;
        let mut line = Line {
            socket,
            outlet: Udp::new(bind(ip, 0)?)?,
            ip,
            bundle_port,
            held,
            bundles,
            carriers,
            lateness: Arc::clone(&lateness),
        };
        let (stop, stopped) = mpsc::channel();
        std::thread::Builder::new().name("delay line".into()).spawn(move || {
            let (pipe, mut unread, mut buffer) = (File::from(pipe), Vec::new(), vec![0; 1 << 16]);
            while stopped.recv_timeout(Duration::from_micros(TICK)) == Err(RecvTimeoutError::Timeout) {
                if line.held.bytes < HELD_BYTES_MAX {
                    line.read_pipe(&pipe, &mut unread);
                    line.read_bundles(&mut buffer);
                }
                line.send_due();
            }
        })?;
        Ok(DelayLine { _stop: stop, lateness })
    }

    /// Since the last call.
    pub fn take_lateness(&self) -> Lateness {
        std::mem::take(&mut self.lateness.lock())
    }
}

fn bind(ip: IpAddr, port: u16) -> io::Result<UdpSocket> {
    let socket = UdpSocket::bind((ip, port))?;
    socket.set_nonblocking(true)?;
    socket2::SockRef::from(&socket).set_recv_buffer_size(SOCKET_BUFFER_LEN)?;
    socket2::SockRef::from(&socket).set_send_buffer_size(SOCKET_BUFFER_LEN)?;
    Ok(socket)
}

/// A thread that sends some pairs' letters. One alone falls behind at about 100,000 a second.
fn start_carrier(ip: IpAddr, lateness: Arc<Mutex<Lateness>>) -> io::Result<mpsc::SyncSender<Vec<u8>>> {
    let (outlet, (carrier, ticks)) =
        (Udp::new(bind(ip, 0)?)?, mpsc::sync_channel::<Vec<u8>>(TICKS_QUEUED_MAX));
    let carry = move || ticks.iter().for_each(|letters| deliver(&outlet, &letters, &lateness));
    std::thread::Builder::new().name("line carrier".into()).spawn(carry)?;
    Ok(carrier)
}

/// One call can take a receiver's letters that are equally long, so they are sorted by that. A pair's keep their order.
fn deliver(outlet: &Udp, letters: &[u8], lateness: &Mutex<Lateness>) {
    let mut letters: Vec<(u32, Letter)> = Letter::all_in(0, letters).map(|letter| (0, letter)).collect();
    letters.sort_by_key(|(_, letter)| letter.due);
    let mut turns = FxHashMap::with_capacity_and_hasher(letters.len(), Default::default());
    for (turn, letter) in &mut letters {
        *turn = *turns.entry(letter.pair()).and_modify(|turn| *turn += 1).or_insert(0);
    }
    letters.sort_by_cached_key(|(turn, letter)| (xxh3_64(&letter.to), *turn, Reverse(letter.labelled.len())));
    let (mut run, mut times) = (Run::default(), Vec::with_capacity(letters.len()));
    run.is_open = true;
    for (_, Letter { to, labelled, .. }) in &letters {
        note_failure(outlet.push(&mut run, Route { to: addr_from(*to), from: None }, labelled));
        times.push(now());
    }
    note_failure(outlet.flush(&mut run));
    let mut lateness = lateness.lock();
    for ((_, letter), sent) in letters.iter().zip(times) {
        lateness.record(Duration::from_micros(sent), Duration::from_micros(letter.due));
    }
}

#[derive(Default)]
struct Held {
    /// Written letters, by the slot in which they fall due.
    slots: BTreeMap<Micros, Vec<u8>>,
    bytes: usize,
}

impl Held {
    fn push(&mut self, letter: &Letter) {
        self.bytes += Letter::HEAD_LEN + letter.labelled.len();
        letter.write(0, self.slots.entry(letter.due / SLOT).or_default());
    }

    fn take_due(&mut self, horizon: Micros) -> Vec<u8> {
        let due =
            Vec::from_iter(self.slots.extract_if(..horizon / SLOT, |_, _| true).map(|it| it.1)).concat();
        self.bytes -= due.len();
        due
    }
}

/// What waits to go to one other machine.
struct Bundle {
    letters: Vec<u8>,
    first_due: Micros,
}

struct Line {
    /// For bundles.
    socket: UdpSocket,
    outlet: Udp,
    ip: IpAddr,
    bundle_port: Option<u16>,
    held: Held,
    bundles: FxHashMap<SocketAddr, Bundle>,
    carriers: Vec<mpsc::SyncSender<Vec<u8>>>,
    lateness: Arc<Mutex<Lateness>>,
}

impl Line {
    fn read_pipe(&mut self, pipe: &File, unread: &mut Vec<u8>) {
        // An empty pipe ends this with an error, and what was read stays.
        let _ = pipe.take(PIPE_LEN as u64).read_to_end(unread);
        let mut rest = &unread[..];
        while let Some(letter) = Letter::read(0, &mut rest) {
            let ip = addr_from(letter.to).ip();
            match self.bundle_port.filter(|_| ip != self.ip) {
                Some(port) => self.bundle(SocketAddr::new(ip, port), &letter),
                None => self.held.push(&letter),
            }
        }
        unread.drain(..unread.len() - rest.len());
    }

    fn bundle(&mut self, line: SocketAddr, letter: &Letter) {
        let bundle =
            self.bundles.entry(line).or_insert(Bundle { letters: Vec::new(), first_due: letter.due });
        bundle.first_due = bundle.first_due.min(letter.due);
        letter.write(0, &mut bundle.letters);
        if bundle.letters.len() >= BUNDLE_LEN {
            send_bundle(&self.socket, line, bundle);
            self.bundles.remove(&line);
        }
    }

    fn read_bundles(&mut self, buffer: &mut [u8]) {
        for _ in 0..BUNDLES_A_TICK {
            let Some(Ok(len)) = self.bundle_port.map(|_| self.socket.recv(buffer)) else { return };
            // On average it has waited half a tick to be read.
            let letters = Letter::all_in(now() - TICK / 2, &buffer[..len]);
            letters.take_while(|it| addr_from(it.to).ip() == self.ip).for_each(|it| self.held.push(&it));
        }
    }

    /// A letter leaves at the tick nearest to its time, and a bundle a tick before its first letter would.
    fn send_due(&mut self) {
        let horizon = now() + TICK / 2;
        for (line, bundle) in self.bundles.extract_if(|_, bundle| bundle.first_due <= horizon + TICK) {
            send_bundle(&self.socket, line, &bundle);
        }
        let due = self.held.take_due(horizon);
        if Letter::all_in(0, &due).nth(SHARED_LETTERS_MIN).is_none() {
            return deliver(&self.outlet, &due, &self.lateness);
        }
        let mut shares = vec![Vec::new(); self.carriers.len()];
        for letter in Letter::all_in(0, &due) {
            letter.write(0, &mut shares[letter.pair() as usize % self.carriers.len()]);
        }
        for (carrier, share) in self.carriers.iter().zip(shares).filter(|(_, share)| !share.is_empty()) {
            carrier.send(share).expect("a carrier outlives its line");
        }
    }
}

fn send_bundle(socket: &UdpSocket, line: SocketAddr, bundle: &Bundle) {
    let (now, mut bytes) = (now(), Vec::with_capacity(bundle.letters.len()));
    Letter::all_in(0, &bundle.letters).for_each(|letter| letter.write(now, &mut bytes));
    note_failure(socket.send_to(&bytes, line).map(drop));
}

fn note_failure(sent: io::Result<()>) {
    if let Err(error) = sent {
        tracing::debug!(%error, "a delayed datagram was not sent");
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::*;

    #[test]
    fn a_burst_reaches_its_receiver_whole() {
        let (folder, ip) = (tempfile::tempdir().unwrap(), IpAddr::from([127, 0, 0, 1]));
        let receiver = UdpSocket::bind((ip, 0)).unwrap();
        receiver.set_read_timeout(Some(Duration::from_secs(20))).unwrap();
        let _line = DelayLine::start(&folder.path().join("line"), ip, None).unwrap();
        let (to, count, mut bytes) =
            (receiver.local_addr().unwrap(), 2 * SHARED_LETTERS_MIN as u8, Vec::new());
        (0..count).for_each(|number| {
            Letter { due: 0, to: addr_bytes(to), labelled: &[number] }.write(0, &mut bytes)
        });
        Inlet::open(&folder.path().join("line")).unwrap().0.write_all(&bytes).unwrap();
        for number in 0..count {
            let mut byte = [0];
            assert_eq!((receiver.recv(&mut byte).unwrap(), byte), (1, [number]));
        }
    }

    #[test]
    fn bundled_datagrams_keep_their_senders_and_their_own_delays() {
        let folder = tempfile::tempdir().unwrap();
        let [near, far] = [1, 2].map(|last| IpAddr::from([127, 200, fastrand::u8(..), last]));
        let receiver = UdpSocket::bind((far, 0)).unwrap();
        receiver.set_read_timeout(Some(Duration::from_secs(20))).unwrap();
        let (to, port) = (receiver.local_addr().unwrap(), Some(7000));
        let _near = DelayLine::start(&folder.path().join("near"), near, port).unwrap();
        let _far = DelayLine::start(&folder.path().join("far"), far, port).unwrap();
        let (inlet, start) = (Inlet::open(&folder.path().join("near")).unwrap(), Instant::now());
        // Enough to fill a bundle, and to begin another. A sender's port is its delay.
        let delays = (1..=12).map(|step| step * 30);
        let mut letters = Letters::default();
        for ms in delays.clone().rev() {
            letters.add((near, ms).into(), to, Duration::from_millis(ms.into()), &[ms as u8; 3000]);
            inlet.post(&mut letters, |_, _, _| panic!("the pipe is full"));
        }
        assert!(!letters.has_room_for(&[0; 5000]));
        let (mut buffer, mut senders) = ([0; 4000], Vec::new());
        for _ in delays.clone() {
            let (len, line) = receiver.recv_from(&mut buffer).unwrap();
            let (from, datagram) = unlabel(line, &mut buffer[..len]);
            assert_eq!((line.ip(), from.ip(), &*datagram), (far, near, &[from.port() as u8; 3000][..]));
            assert!(start.elapsed().as_millis() + 1 >= from.port().into(), "{from} came early");
            senders.push(from.port());
        }
        senders.sort_unstable();
        assert_eq!(senders, delays.collect::<Vec<_>>());
    }
}
