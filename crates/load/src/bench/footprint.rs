//! What a node costs a volunteer.

use std::time::Instant;

use anyhow::Result;
use clap::Args;
use serde_json::{Value, json};

use super::spread;
use super::trial::{Setup, Shape, Trial};
use crate::{LoadOptions, Workload, clock};

/// IPv4 and UDP.
const PACKET_HEADER_LEN: f64 = 28.0;

/// The ring rests for `--seconds`, and is then measured for as long.
#[derive(Args)]
pub struct Idle {
    #[command(flatten)]
    setup: Setup,
}

impl Idle {
    pub fn run(self) -> Result<Value> {
        self.setup.run(Shape { keys: 1000, seconds: 30, ..Shape::default() }, |trial| {
            trial.watch(trial.seconds, None)?;
            let (traffic_before, before, start) = (traffic(trial)?, trial.ring.usage()?, Instant::now());
            trial.watch(trial.seconds, None)?;
            let (after, seconds) = (trial.ring.usage()?, start.elapsed().as_secs_f64());
            let traffic = traffic(trial)?;
            let rates = || traffic.iter().zip(&traffic_before).map(|(to, from)| [1, 2].map(|n| (to[n] - from[n]) / (to[0] - from[0])));
            let cpu = after.iter().zip(&before).map(|(to, from)| (to.cpu_seconds - from.cpu_seconds) / seconds);
            Ok(json!({
                "sent_bytes_per_second": spread(rates().map(|[bytes, packets]| bytes + packets * PACKET_HEADER_LEN)),
                "sent_payload_bytes_per_second": spread(rates().map(|[bytes, _]| bytes)),
                "sent_packets_per_second": spread(rates().map(|[_, packets]| packets)),
                "cpu_percent": spread(cpu.map(|share| share * 100.0)),
                "rss_mib": spread(after.iter().map(|usage| usage.rss_mib)),
                "pss_mib": spread(after.iter().map(|usage| usage.pss_mib)),
                "anonymous_mib": spread(after.iter().map(|usage| usage.anonymous_mib)),
            }))
        })
    }
}

/// For each node: the time, and the bytes and packets that it has sent.
fn traffic(trial: &Trial) -> Result<Vec<[f64; 3]>> {
    let sample = |node| {
        let sent = |unit| trial.ring.metric(node, &format!("ringkeep_peer_sent_{unit}_total"));
        Ok([clock::seconds(clock::now()), sent("bytes")?, sent("packets")?])
    };
    trial.ring.members().into_iter().map(sample).collect()
}

/// Three nodes with three copies, so that each holds every record.
#[derive(Args)]
pub struct Memory {
    #[command(flatten)]
    setup: Setup,
}

impl Memory {
    pub fn run(self) -> Result<Value> {
        self.setup.run(Shape { nodes: 3, replicas: 3, keys: 700_000, ..Shape::default() }, |trial| {
            let loaded = trial.ring.usage()?;
            let load = trial.start(LoadOptions { workload: Workload::uniform(), ..trial.options.clone() });
            trial.watch(trial.seconds, None)?;
            trial.stop(load);
            let serving = trial.ring.usage()?;
            let held = |node| Ok(trial.ring.status(node)?.ranges.iter().map(|range| range.keys as f64).sum());
            Ok(json!({
                "records_held": spread(trial.ring.members().into_iter().map(held).collect::<Result<Vec<_>>>()?),
                "rss_mib": spread(serving.iter().map(|usage| usage.rss_mib)),
                "rss_just_after_preload_mib": spread(loaded.iter().map(|usage| usage.rss_mib)),
                "rss_peak_mib": spread(serving.iter().map(|usage| usage.rss_peak_mib)),
            }))
        })
    }
}
