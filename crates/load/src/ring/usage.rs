//! What a node costs its machine.

use std::collections::BTreeMap;
use std::fs;
use std::net::SocketAddr;
use std::time::Instant;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use super::Ring;
use crate::http;

/// IPv4 and UDP.
const PACKET_HEADER_LEN: f64 = 28.0;

#[derive(Clone, Copy, Debug)]
pub struct Usage {
    /// Of the threads that still run.
    pub cpu_seconds: f64,
    pub rss_mib: f64,
    pub rss_peak_mib: f64,
    /// With each shared page divided among those that share it.
    pub pss_mib: f64,
    /// Not backed by a file: the heap and the stacks.
    pub anonymous_mib: f64,
}

impl Usage {
    pub fn of(pid: u32) -> Result<Usage> {
        let first_number = |text: &str| text.split_whitespace().next()?.parse::<f64>().ok();
        let read = |file| fs::read_to_string(format!("/proc/{pid}/{file}"));
        let status = read("status")? + &read("smaps_rollup")?;
        let mib = |field| {
            let kib = status.lines().find_map(|line| first_number(line.strip_prefix(field)?));
            kib.map(|kib| kib / 1024.0).with_context(|| format!("process {pid} has ended"))
        };
        let nanos: f64 = fs::read_dir(format!("/proc/{pid}/task"))?
            .filter_map(|thread| {
                first_number(&fs::read_to_string(thread.ok()?.path().join("schedstat")).ok()?)
            })
            .sum();
        Ok(Usage {
            cpu_seconds: nanos / 1e9,
            rss_mib: mib("VmRSS:")?,
            rss_peak_mib: mib("VmHWM:")?,
            pss_mib: mib("Pss:")?,
            anonymous_mib: mib("Anonymous:")?,
        })
    }
}

/// Where to read one run of one node.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Meter {
    pid: u32,
    http: SocketAddr,
}

/// A node's counters at one time.
pub struct Reading {
    time: Instant,
    usage: Usage,
    metrics: String,
}

/// What one node cost between two readings.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Cost {
    /// With IP and UDP headers.
    pub sent_bytes_per_second: f64,
    pub sent_payload_bytes_per_second: f64,
    pub sent_packets_per_second: f64,
    /// Part of the payload.
    pub copied_bytes_per_second: f64,
    pub addresses_met_in_30s: f64,
    pub cpu_percent: f64,
    pub rss_mib: f64,
    pub pss_mib: f64,
    pub anonymous_mib: f64,
}

impl Reading {
    /// Of those that answer.
    pub fn take(meters: Vec<Meter>) -> BTreeMap<Meter, Reading> {
        let read = |meter: Meter| {
            let metrics = http::get_text(meter.http, "/metrics").ok()?;
            Some((meter, Reading { time: Instant::now(), usage: Usage::of(meter.pid).ok()?, metrics }))
        };
        meters.into_iter().filter_map(read).collect()
    }

    fn metric(&self, name: &str) -> Option<f64> {
        self.metrics.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')?.parse().ok())
    }

    fn since(&self, before: &Reading) -> Option<Cost> {
        let seconds = (self.time - before.time).as_secs_f64();
        let rate = |name| Some((self.metric(name)? - before.metric(name)?) / seconds);
        let (bytes, packets) =
            (rate("ringkeep_peer_sent_bytes_total")?, rate("ringkeep_peer_sent_packets_total")?);
        Some(Cost {
            sent_bytes_per_second: bytes + packets * PACKET_HEADER_LEN,
            sent_payload_bytes_per_second: bytes,
            sent_packets_per_second: packets,
            copied_bytes_per_second: rate("ringkeep_copy_sent_bytes_total")?,
            addresses_met_in_30s: self.metric("ringkeep_peer_addresses_met")?,
            cpu_percent: 100.0 * (self.usage.cpu_seconds - before.usage.cpu_seconds) / seconds,
            rss_mib: self.usage.rss_mib,
            pss_mib: self.usage.pss_mib,
            anonymous_mib: self.usage.anonymous_mib,
        })
    }
}

impl Cost {
    /// Of each node that ran throughout.
    pub fn between(before: &BTreeMap<Meter, Reading>, after: &BTreeMap<Meter, Reading>) -> Vec<Cost> {
        after.iter().filter_map(|(meter, reading)| reading.since(before.get(meter)?)).collect()
    }

    /// The median, mean and greatest of each figure.
    pub fn spreads(costs: &[Cost]) -> serde_json::Value {
        let mut columns = BTreeMap::<String, Vec<f64>>::new();
        for cost in costs {
            let figures: BTreeMap<String, f64> =
                serde_json::from_value(serde_json::json!(cost)).unwrap_or_default();
            figures.into_iter().for_each(|(name, figure)| columns.entry(name).or_default().push(figure));
        }
        columns.into_iter().map(|(name, figures)| (name, crate::bench::spread(figures))).collect()
    }
}

impl Ring {
    /// Of each member.
    pub fn usage(&self) -> Result<Vec<Usage>> {
        let processes = self.members().into_iter().filter_map(|node| self.nodes[node].process.as_ref());
        processes.map(|process| Usage::of(process.pid())).collect()
    }

    /// Of each member.
    pub fn meters(&self) -> Vec<Meter> {
        self.meters_of(&self.members())
    }

    pub fn meters_of(&self, nodes: &[usize]) -> Vec<Meter> {
        let nodes = nodes.iter().map(|&node| &self.nodes[node]);
        nodes
            .filter_map(|node| {
                Some(Meter { pid: node.process.as_ref()?.pid(), http: node.spec.endpoint.http })
            })
            .collect()
    }
}
