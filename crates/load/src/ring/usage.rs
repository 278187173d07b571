//! What a node costs its machine.

use std::fs;

use anyhow::{Context, Result};

use super::Ring;
use crate::http;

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

impl Ring {
    /// Of each member.
    pub fn usage(&self) -> Result<Vec<Usage>> {
        let processes = self.members().into_iter().filter_map(|node| self.nodes[node].process.as_ref());
        processes.map(|process| Usage::of(process.pid())).collect()
    }

    /// A figure without labels from `/metrics`.
    pub fn metric(&self, node: usize, name: &str) -> Result<f64> {
        let page = http::get_text(self.nodes[node].spec.endpoint.http, "/metrics")?;
        let value = page.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')?.parse().ok());
        value.with_context(|| format!("/metrics has no {name}"))
    }
}
