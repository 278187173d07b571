//! The file that describes an emulated network. Every process that reads it draws the same network.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::path::Path;

use ringkeep_wan::{DELAY_MS_MAX, Wan};
use serde::{Deserialize, Serialize};

/// Names the file of an [`Emulation`]. Without it, nothing is emulated.
pub const EMULATE_ENV: &str = "RINGKEEP_EMULATE";

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Emulation {
    pub wan: Option<Wan>,
    pub region_by: RegionBy,
    /// Those whose regions are not drawn, each with its index in the network's lists.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub machines: BTreeMap<IpAddr, usize>,
    /// The share of nodes that send everything `slow_ms` late.
    pub slow_percent: f64,
    pub slow_ms: f64,
    /// The share of pairs that can't talk, in either direction.
    pub cut_pair_percent: f64,
    /// One-way blocks, from the first peer ports to the second.
    pub blocked: Vec<(Ports, Ports)>,
    /// By peer port.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub bad_lines: BTreeMap<u16, BadLine>,
    /// The peer ports of the nodes that are behind a NAT, which lets in only answers.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub hidden: BTreeSet<u16>,
    /// Whether to follow changes to the file, which then take up to 100 ms.
    pub watch: bool,
}

/// What befalls all that one node sends, beyond what the network does.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct BadLine {
    pub delay_ms: u16,
    pub loss_percent: u8,
    /// In place of its uplink, unless zero.
    pub kbit_s: u32,
    /// The share that are overtaken, as they come `late_ms` later.
    pub late_percent: u8,
    pub late_ms: u16,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum RegionBy {
    /// A region for each node.
    #[default]
    Addr,
    /// A region for each machine.
    Ip,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Ports {
    One(u16),
    Many(Vec<u16>),
}

impl Ports {
    fn contains(&self, port: u16) -> bool {
        match self {
            Ports::One(one) => *one == port,
            Ports::Many(many) => many.contains(&port),
        }
    }
}

impl Emulation {
    pub fn read(path: &Path) -> io::Result<Emulation> {
        let emulation: Emulation = serde_json::from_slice(&std::fs::read(path)?)?;
        emulation.check().map_err(|why| io::Error::new(io::ErrorKind::InvalidData, why))?;
        Ok(emulation)
    }

    /// Replaces the file in one step, so that a watching node never reads half of it.
    pub fn write(&self, path: &Path) -> io::Result<()> {
        let draft = path.with_extension("draft");
        std::fs::write(&draft, serde_json::to_vec(self)?)?;
        std::fs::rename(draft, path)
    }

    fn check(&self) -> Result<(), &'static str> {
        if !(0.0..=DELAY_MS_MAX).contains(&self.slow_ms) {
            return Err("slow_ms must be 0 to 600,000");
        }
        if self
            .machines
            .values()
            .any(|region| self.wan.as_ref().is_some_and(|wan| *region >= wan.share.len()))
        {
            return Err("machines names a region that wan lacks");
        }
        self.wan.as_ref().map_or(Ok(()), Wan::check)
    }

    /// The index in [`Wan::regions`] of the node with this peer address, or 0 if there is no `wan`.
    pub fn region_of(&self, addr: SocketAddr) -> usize {
        let Some(wan) = &self.wan else { return 0 };
        let port = if self.region_by == RegionBy::Ip { 0 } else { addr.port() };
        let drawn = || wan.region(draw(0, &[SocketAddr::new(addr.ip(), port)]));
        self.machines.get(&addr.ip()).copied().unwrap_or_else(drawn)
    }

    /// In Mbit/s. Zero means no cap.
    pub fn uplink_of(&self, addr: SocketAddr) -> f64 {
        match self.line_of(addr).kbit_s {
            0 => self.wan.as_ref().map_or(0.0, |wan| wan.uplink(draw(3, &[addr]))),
            kbit_s => f64::from(kbit_s) / 1000.0,
        }
    }

    pub fn line_of(&self, addr: SocketAddr) -> BadLine {
        self.bad_lines.get(&addr.port()).copied().unwrap_or_default()
    }

    pub fn is_slow(&self, addr: SocketAddr) -> bool {
        draw(1, &[addr]) * 100.0 < self.slow_percent
    }

    /// Whether everything from one peer address to another is lost.
    pub fn is_blocked(&self, from: SocketAddr, to: SocketAddr) -> bool {
        self.blocked
            .iter()
            .any(|(senders, receivers)| senders.contains(from.port()) && receivers.contains(to.port()))
            || draw(2, &[from.min(to), from.max(to)]) * 100.0 < self.cut_pair_percent
    }
}

/// A number from 0 up to 1 that depends on the arguments alone.
fn draw(purpose: u64, addrs: &[SocketAddr]) -> f64 {
    let hash = addrs.iter().fold(purpose, |seed, addr| {
        xxhash_rust::xxh3::xxh3_64_with_seed(&crate::wire::addr_bytes(*addr), seed)
    });
    (hash >> 11) as f64 / (1u64 << 53) as f64
}
