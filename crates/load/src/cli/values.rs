//! Values that several commands take.

use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use ringkeep_core::Id;
use ringkeep_wan::Wan;

use crate::clock::{self, Micros};
use crate::dataset::{Dataset, VALUE_LEN_MAX, VALUE_LEN_MIN};
use crate::ring::{self, Emulation};
use crate::workload::Workload;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum WorkloadName {
    /// 60 gets to 8 writes; gets Zipf 0.99, writes Zipf 0.6, with new keys and deletes
    Catalog,
    /// `catalog` with writes at Zipf 0.99
    Contended,
    /// `catalog` with gets at Zipf 1.2
    Flash,
    /// 88% gets and 12% updates, both Zipf 0.99
    Rivals,
    /// Half writes, and half of those conditional
    Conditional,
    /// 88% gets and 12% updates, spread evenly
    Uniform,
    /// Half gets and half writes, spread evenly
    Half,
    /// Only puts of new keys
    Inserts,
}

impl From<WorkloadName> for Workload {
    fn from(name: WorkloadName) -> Workload {
        match name {
            WorkloadName::Catalog => Workload::catalog(),
            WorkloadName::Contended => Workload::contended(),
            WorkloadName::Flash => Workload::flash(),
            WorkloadName::Rivals => Workload::rivals(),
            WorkloadName::Conditional => Workload::conditional(),
            WorkloadName::Uniform => Workload::uniform(),
            WorkloadName::Half => Workload::half(),
            WorkloadName::Inserts => Workload::inserts(),
        }
    }
}

#[derive(Clone, Debug, clap::Args)]
pub struct NetworkFile {
    /// The internet to emulate: a JSON file of regions, shares, round trips, jitter, loss and uplink. It implies
    /// --wan [default: eight assumed regions]
    #[arg(long, value_name = "FILE", value_parser = |path: &str| Wan::read(path))]
    network: Option<Wan>,
}

impl NetworkFile {
    pub fn is_given(&self) -> bool {
        self.network.is_some()
    }

    pub fn emulation(&self) -> Emulation {
        ring::emulation_of(self.wan())
    }

    pub fn wan(&self) -> Wan {
        self.network.clone().unwrap_or_else(Wan::assumed)
    }
}

#[derive(Clone, Copy, Debug)]
pub struct ValueLen(usize, usize);

impl ValueLen {
    pub fn apply(self, dataset: Dataset) -> Dataset {
        Dataset { value_len_min: self.0, value_len_max: self.1, ..dataset }
    }
}

/// `500` or `200-800`.
pub fn value_len(text: &str) -> Result<ValueLen> {
    let (min, max) = text.split_once('-').unwrap_or((text, text));
    let (min, max) = (min.parse()?, max.parse()?);
    ensure!(
        VALUE_LEN_MIN <= min && min <= max && max <= VALUE_LEN_MAX,
        "values are {VALUE_LEN_MIN} to {VALUE_LEN_MAX} bytes"
    );
    Ok(ValueLen(min, max))
}

pub fn seconds(text: &str) -> Result<Duration> {
    let seconds: f64 = text.parse()?;
    ensure!((0.0..1e10).contains(&seconds), "it must be a number of seconds, 0 or more");
    Ok(Duration::from_secs_f64(seconds))
}

/// Unix seconds, or `+SECONDS` from now.
pub fn time(text: &str) -> Result<Micros> {
    let origin = if text.starts_with('+') { clock::now() } else { 0 };
    Ok(origin + clock::micros(seconds(text)?))
}

pub fn rate(text: &str) -> Result<f64> {
    let rate = text.parse()?;
    ensure!((0.001..=1e8).contains(&rate), "it must be 0.001 to 100,000,000 requests a second");
    Ok(rate)
}

/// Zero means no cap.
pub fn mbit_s(text: &str) -> Result<f64> {
    let rate = text.parse()?;
    ensure!(rate == 0.0 || (0.001..=1e6).contains(&rate), "it must be 0, or 0.001 to 1,000,000 Mbit/s");
    Ok(rate)
}

pub fn address(text: &str) -> Result<SocketAddr> {
    text.to_socket_addrs()?.min().context("it has no address")
}

/// `START..END`, as `ringkeep status --json` gives a range's bounds.
pub fn id_range(text: &str) -> Result<(Id, Id)> {
    let (start, end) = text.split_once("..").context("it must be START..END")?;
    Ok((start.parse()?, end.parse()?))
}

/// `HOST=REGION`.
pub fn machine(text: &str) -> Result<(IpAddr, String)> {
    let (host, region) = text.split_once('=').context("it must be HOST=REGION")?;
    Ok((address(&format!("{host}:0"))?.ip(), region.to_owned()))
}

pub fn count(text: &str) -> Result<usize> {
    let count = text.parse()?;
    ensure!(count > 0, "it must be 1 or more");
    Ok(count)
}

/// The given path, or `ringkeep` beside this program.
pub fn binary(given: &Option<PathBuf>) -> Result<PathBuf> {
    let beside = || Ok(std::env::current_exe().context("pass --binary")?.with_file_name("ringkeep"));
    given.clone().map_or_else(beside, Ok)
}
