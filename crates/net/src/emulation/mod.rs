//! An emulated network for tests and benchmarks. Each node delays or drops what it sends.

mod line;
mod plan;

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

pub use line::{DELAY_LINE_ENV, DelayLine, unlabel};
use line::{Inlet, Letters};
use parking_lot::{Mutex, MutexGuard};
pub use plan::{BadLine, EMULATE_ENV, Emulation, Ports, RegionBy};
use ringkeep_wan::Queue;
pub use ringkeep_wan::Wan;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};

const WATCH_INTERVAL: Duration = Duration::from_millis(100);
/// How long a NAT lets in answers.
const MAPPING_LIFE: Duration = Duration::from_secs(30);
const DELAYED_MAX: usize = 65_536;
/// Of IPv4 and UDP.
const HEADERS_LEN: usize = 28;

pub struct Emulator {
    state: Mutex<State>,
    sooner: Notify,
    line: Option<Inlet>,
}

struct State {
    path: PathBuf,
    plan: Emulation,
    stamp: (u64, SystemTime),
    checked: Instant,
    origin: Instant,
    uplink: Queue,
    delayed: BTreeMap<(Instant, u64), (SocketAddr, Vec<u8>)>,
    serial: u64,
    /// When a hidden node last sent to each address.
    mappings: BTreeMap<SocketAddr, Instant>,
}

fn stamp(path: &Path) -> io::Result<(u64, SystemTime)> {
    let metadata = path.metadata()?;
    Ok((metadata.ino(), metadata.modified()?))
}

fn blame(variable: &str, path: &Path) -> impl Fn(io::Error) -> io::Error + Copy {
    move |error| io::Error::new(error.kind(), format!("{variable} names {path:?}: {error}"))
}

impl State {
    fn follow_file(&mut self) -> io::Result<()> {
        let stamp = stamp(&self.path)?;
        if stamp != self.stamp {
            self.plan = Emulation { watch: true, ..Emulation::read(&self.path)? };
            self.stamp = stamp;
        }
        Ok(())
    }

    fn one_way(&self, from: SocketAddr, to: SocketAddr) -> Duration {
        let plan = &self.plan;
        let line = plan.line_of(from);
        let late = if fastrand::u8(..100) < line.late_percent { line.late_ms } else { 0 };
        let slow =
            if plan.is_slow(from) { plan.slow_ms } else { 0.0 } + f64::from(line.delay_ms) + f64::from(late);
        let across = |wan: &Wan| wan.one_way(plan.region_of(from), plan.region_of(to), fastrand::f64());
        Duration::from_secs_f64(slow / 1000.0) + plan.wan.as_ref().map_or(Duration::ZERO, across)
    }

    fn is_lost(&self, from: SocketAddr) -> bool {
        fastrand::u8(..100) < self.plan.line_of(from).loss_percent
            || self.plan.wan.as_ref().is_some_and(|wan| wan.loses(fastrand::f64()))
    }

    /// When the last of these bytes has left the node.
    fn occupy_uplink(&mut self, from: SocketAddr, len: usize, now: Instant) -> Instant {
        let mbit_s = self.plan.uplink_of(from);
        self.origin + self.uplink.push(now - self.origin, len + HEADERS_LEN, mbit_s)
    }
}

impl Emulator {
    pub fn load(path: PathBuf, delay_line: Option<&Path>) -> io::Result<Emulator> {
        let line =
            delay_line.map(|pipe| Inlet::open(pipe).map_err(blame(DELAY_LINE_ENV, pipe))).transpose()?;
        let named = blame(EMULATE_ENV, &path);
        let (stamp, plan) = (stamp(&path).map_err(named)?, Emulation::read(&path).map_err(named)?);
        let now = Instant::now();
        let state = State {
            path,
            plan,
            stamp,
            checked: now,
            origin: now,
            uplink: Queue::default(),
            delayed: BTreeMap::new(),
            serial: 0,
            mappings: BTreeMap::new(),
        };
        Ok(Emulator { state: Mutex::new(state), sooner: Notify::new(), line })
    }

    fn current(&self) -> MutexGuard<'_, State> {
        let mut state = self.state.lock();
        if state.plan.watch && state.checked.elapsed() >= WATCH_INTERVAL {
            state.checked = Instant::now();
            if let Err(error) = state.follow_file() {
                tracing::warn!(%error, "keeping the last emulated network");
            }
        }
        state
    }

    pub fn is_wan(&self) -> bool {
        self.current().plan.wan.is_some()
    }

    pub fn is_hidden(&self, local: SocketAddr) -> bool {
        self.current().plan.hidden.contains(&local.port())
    }

    pub fn lets_in(&self, local: SocketAddr, source: SocketAddr) -> bool {
        !self.is_hidden(local)
            || self.state.lock().mappings.get(&source).is_some_and(|at| at.elapsed() < MAPPING_LIFE)
    }

    pub fn sack(&self) -> Sack<'_> {
        Sack { emulator: self, letters: Letters::default() }
    }

    /// How long a datagram takes, unless it is lost.
    fn delay(&self, from: SocketAddr, to: SocketAddr, len: usize) -> Option<Duration> {
        let (mut state, now) = (self.current(), Instant::now());
        if state.plan.hidden.contains(&from.port()) {
            state.mappings.insert(to, now);
        }
        if state.plan.is_blocked(from, to) || state.uplink.wait(now - state.origin) > Queue::BUFFER {
            return None;
        }
        let due = state.occupy_uplink(from, len, now) + state.one_way(from, to);
        (!state.is_lost(from) && state.delayed.len() < DELAYED_MAX).then(|| due - now)
    }

    fn keep(&self, to: SocketAddr, delay: Duration, datagram: &[u8]) {
        let (mut state, due) = (self.state.lock(), Instant::now() + delay);
        if state.delayed.first_key_value().is_none_or(|((first, _), _)| due < *first) {
            self.sooner.notify_one();
        }
        state.serial += 1;
        let place = (due, state.serial);
        state.delayed.insert(place, (to, datagram.to_vec()));
    }

    /// Waits for a kept datagram to fall due.
    pub async fn next_due(&self) -> (SocketAddr, Vec<u8>) {
        loop {
            let first = match self.state.lock().delayed.first_entry() {
                Some(first) if first.key().0 <= Instant::now() => return first.remove(),
                first => first.map(|first| first.key().0),
            };
            match first {
                Some(due) => tokio::select! {
                    () = sleep_until(due) => {}
                    () = self.sooner.notified() => {}
                },
                None => self.sooner.notified().await,
            }
        }
    }

    /// `None` if a NAT on this machine stops TCP between the two, or a block in either direction.
    pub fn round_trip(&self, from: SocketAddr, to: SocketAddr) -> Option<Duration> {
        let state = self.current();
        let is_blocked = state.plan.is_blocked(from, to) || state.plan.is_blocked(to, from);
        let is_hidden = to.ip() == from.ip() && state.plan.hidden.contains(&to.port());
        (!is_blocked && !is_hidden).then(|| state.one_way(from, to) + state.one_way(to, from))
    }
}

/// Gathers datagrams for the delay line, until it is full or dropped.
pub struct Sack<'a> {
    emulator: &'a Emulator,
    letters: Letters,
}

impl Sack<'_> {
    /// Drops or keeps a datagram. Returns true if it should be sent at once instead.
    pub fn passes(&mut self, from: SocketAddr, to: SocketAddr, datagram: &[u8]) -> bool {
        let Some(delay) = self.emulator.delay(from, to, datagram.len()) else { return false };
        if delay.is_zero() {
            return true;
        }
        if !self.letters.has_room_for(datagram) {
            self.post();
        }
        if self.emulator.line.is_some() && self.letters.has_room_for(datagram) {
            self.letters.add(from, to, delay, datagram);
        } else {
            self.emulator.keep(to, delay, datagram);
        }
        false
    }

    fn post(&mut self) {
        if let Some(line) = &self.emulator.line {
            line.post(&mut self.letters, |to, delay, datagram| self.emulator.keep(to, delay, datagram));
        }
    }
}

impl Drop for Sack<'_> {
    fn drop(&mut self) {
        self.post();
    }
}
